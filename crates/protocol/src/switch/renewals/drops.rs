//! What a switch tells workers of the packets that it has not carried, so that no flow [seems idle](crate::age::continuity) for that.

use ferry_wire::Time;
use ferry_wire::datagram::Dropped;

use crate::timing::Timing;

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
    /// While it is ready, since when it has been without standing still.
    ready_since: Option<Time>,
    /// It has been in the tier since before that could take a packet, and has not been out of service since.
    pub is_first_route: bool,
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

    /// It may have failed its health checks until now.
    pub fn note_stall(&mut self, now: Time) {
        if self.ready_since.is_some() {
            (self.ready_since, self.is_first_route) = (Some(now), false);
        }
    }

    /// A router has as long to take up a route as to leave one, and a packet from one router says nothing of the others. But
    /// no flow can have depended on a router before its first route.
    pub fn used_from(&self, now: Time, timing: &Timing) -> Time {
        let ready_since = self.ready_since.unwrap_or(now);
        if self.is_first_route { ready_since } else { ready_since + timing.router_leaves_within }
    }
}
