//! What a switch tells workers of the packets that it has not carried, so that no flow [seems idle](crate::age::continuity) for that.
//!
//! That includes the packets that never came, because the router had no route. A switch counts as a route only once it has been
//! ready, running and on the network for the router's hold time. Each [interruption](Drops::note_interruption) begins that time afresh.

use std::time::Duration;

use ferry_wire::datagram::Dropped;
use ferry_wire::table::RoutingTable;
use ferry_wire::{Epoch, Time};

use crate::timing::{Timing, before};

/// Linux may tell of a link's loss this much later.
const LINK_NOTICE_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Drops {
    /// The latest of packets that may have been for any worker,
    of_all: Dropped,
    /// the extent of those since [`Self::take_of_all`],
    untaken: Option<Dropped>,
    /// the latest on each link,
    by_link: Vec<Dropped>,
    /// and the latest of those.
    of_any_link: Dropped,
    /// While it is ready, since when it has been without an interruption.
    ready_since: Option<Time>,
    /// It has been in the tier since before that could take a packet, and has not been out of service since.
    pub is_first_route: bool,
    /// Of the first owners that it saw. Any but the first epoch's follow earlier ones, as in a restored tier.
    first_lineage: Option<Epoch>,
    /// While one of its host's links is down, since when that has been known.
    unplugged_at: Option<Time>,
}

impl Drops {
    /// Packets that came from `since` until now may have been dropped.
    pub fn note(&mut self, now: Time, since: Time) {
        self.of_all = Dropped { since, at: now };
        self.untaken = Some(Dropped { since: self.untaken.map_or(since, |it| it.since.min(since)), at: now });
    }

    pub fn take_of_all(&mut self) -> Option<Dropped> {
        self.untaken.take()
    }

    /// The same for one link, whose `oldest` packet has waited since then.
    pub fn note_on_link(&mut self, now: Time, link: u16, oldest: Time) {
        self.by_link.resize(self.by_link.len().max(usize::from(link) + 1), Dropped::default());
        self.of_any_link = Dropped { since: oldest.min(now), at: now };
        self.by_link[usize::from(link)] = self.of_any_link;
    }

    pub fn on(&self, link: Option<u16>) -> Dropped {
        self.or_of_all(link.and_then(|link| self.by_link.get(usize::from(link))).copied().unwrap_or_default())
    }

    pub fn on_any_link(&self) -> Dropped {
        self.or_of_all(self.of_any_link)
    }

    fn or_of_all(&self, dropped: Dropped) -> Dropped {
        std::cmp::max_by_key(dropped, self.of_all, |it| it.at)
    }

    pub fn note_readiness(&mut self, now: Time, is_ready: bool) {
        self.is_first_route &= is_ready || self.ready_since.is_none();
        self.ready_since = is_ready.then(|| self.ready_since.unwrap_or(now));
    }

    /// It may have failed its health checks until now, or been out of the router's reach.
    pub fn note_interruption(&mut self, now: Time) {
        if self.ready_since.is_some() {
            (self.ready_since, self.is_first_route) = (Some(now), false);
        }
    }

    pub fn note_owners(&mut self, table: &RoutingTable) {
        let dealt = || table.slots.first().filter(|it| it.epoch > Epoch(0)).map(|it| it.lineage);
        self.first_lineage = self.first_lineage.or_else(dealt);
    }

    pub fn note_links(&mut self, now: Time, has_changed: bool, is_any_down: bool) {
        if has_changed || self.unplugged_at.is_none() {
            self.note(now, before(now, LINK_NOTICE_DELAY));
            self.note_interruption(now);
            self.unplugged_at = is_any_down.then_some(now);
        }
    }

    /// The router may send to a link that is down for its hold time. And the switch is no route until the edge shows that it has
    /// another link. The latest packet from there came at `reached_at`.
    pub fn review_links(&mut self, now: Time, reached_at: Time, timing: &Timing) {
        let Some(unplugged_at) = self.unplugged_at else { return };
        if now - unplugged_at < timing.router_leaves_within {
            self.note(now, before(unplugged_at, LINK_NOTICE_DELAY).max(reached_at));
        }
        if reached_at <= unplugged_at {
            self.note_interruption(now);
        }
    }

    /// A router has as long to take up a route as to leave one, and a packet from one router says nothing of the others. But
    /// no flow can have depended on a router before the first route of a tier that has had no other flows.
    pub fn used_from(&self, now: Time, timing: &Timing) -> Time {
        let ready_since = self.ready_since.unwrap_or(now);
        let is_new_tier = self.first_lineage.is_none_or(|it| it == RoutingTable::FIRST_EPOCH);
        if self.is_first_route && is_new_tier {
            ready_since
        } else {
            ready_since + timing.router_leaves_within
        }
    }
}
