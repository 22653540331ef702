//! Which routers the routes with a health check avoid.
//!
//! A *router* is a next hop in one VNI, and one can die while the others at that next hop live. The *first* router of a next
//! hop is the one that all its barrier pings and usual probes go to. Each *further* one has a path of its own, for probes only.
//!
//! Answers come back through the switches, so a worker that is cut off gets none from anybody. A router is therefore *down* only
//! if it stays silent after something else has answered. So that this is soon known, a worker that misses one router's answers
//! pings a few others.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use ferry_wire::event::Event;
use ferry_wire::{SlotId, Time};

use super::hop::Hop;
use super::path::{MAX_RETRANSMIT, Path};
use super::spread;
use crate::membership::Membership;

/// A router is in doubt once its pings have had no answer for this long.
const DOUBT_AFTER: Duration = MAX_RETRANSMIT;
/// After something else has answered, it has this long to do so too, which is time for two or three repeats.
const LAST_CHANCE: Duration = Duration::from_millis(250);
/// So many routers are pinged for one that is in doubt: some at its own next hop, and some anywhere.
const NEIGHBOURS_ASKED: usize = 2;
const OTHERS_ASKED: usize = 4;
/// Those anywhere serve all routers that are in doubt, so they are pinged no more often than this.
const ASK_OTHERS_EVERY: Duration = Duration::from_millis(50);
/// No more than this many routers are looked at to find them.
const MOST_LOOKED_AT: usize = 64;

/// A next hop, and a VNI.
pub type RouterId = (SocketAddr, u32);

#[derive(Default)]
pub struct Health {
    /// Each keeps its index for as long as it is there.
    routers: Vec<Router>,
    indices: BTreeMap<RouterId, usize>,
    free_indices: Vec<usize>,
    /// The VNI of each next hop's first router.
    firsts: BTreeMap<SocketAddr, u32>,
    /// The routers that are in doubt while nothing else has answered either, each with its `doubted_at`.
    undecided: BTreeSet<(Time, RouterId)>,
    /// When routers anywhere were last pinged, and the last of them.
    asked_others: Option<(Time, RouterId)>,
}

#[derive(Clone, Copy, Default)]
struct Router {
    /// The index of its next hop's first router, which may be its own.
    first: usize,
    /// When the last ping that it has answered was sent.
    alive_at: Option<Time>,
    doubted_at: Option<Time>,
    /// When the first answer came to any ping that was sent since then.
    others_heard_at: Option<Time>,
    down_since: Option<Time>,
    /// Only a first router has these: when the last ping was sent that any router at its next hop has answered,
    any_alive_at: Option<Time>,
    /// and since when all of them are taken to be down. A next hop may have too many to probe each in time.
    all_down_since: Option<Time>,
}

/// What must follow a ping that a router has been sent.
#[derive(Default)]
pub struct FollowUp {
    /// It must be repeated, though the router is silent already.
    pub repeats: bool,
    /// These are to get one ping each.
    pub others: Vec<RouterId>,
}

impl Health {
    /// From now on the routers are the `firsts` and those that are used. That has changed only for those that are `changed`,
    /// and there may be tens of thousands of others. Returns each router that may have become a further one, or ceased to be.
    pub fn configure(
        &mut self,
        firsts: BTreeMap<SocketAddr, u32>,
        mut changed: BTreeSet<RouterId>,
        is_used: impl Fn(RouterId) -> bool,
    ) -> BTreeSet<RouterId> {
        let old_firsts = std::mem::replace(&mut self.firsts, firsts);
        let new_firsts = Vec::from_iter(only_in(&self.firsts, &old_firsts));
        changed.extend(new_firsts.iter().copied().chain(only_in(&old_firsts, &self.firsts)));
        for &id in &changed {
            if is_used(id) || self.first_at(id.0) == Some(id) {
                self.indices.entry(id).or_insert_with(|| {
                    self.free_indices.pop().unwrap_or_else(|| {
                        self.routers.push(Router::default());
                        self.routers.len() - 1
                    })
                });
            } else if let Some(index) = self.indices.remove(&id) {
                let doubted_at = std::mem::take(&mut self.routers[index]).doubted_at;
                doubted_at.into_iter().for_each(|at| _ = self.undecided.remove(&(at, id)));
                self.free_indices.push(index);
            }
        }
        for id @ (via, _) in new_firsts {
            let first = self.indices[&id];
            for (_, &index) in self.indices.range((via, 0)..=(via, u32::MAX)) {
                (self.routers[index].first, self.routers[index].all_down_since) = (first, None);
            }
        }
        for (&(via, _), &index) in changed.iter().filter_map(|id| self.indices.get_key_value(id)) {
            self.routers[index].first = self.indices[&(via, self.firsts[&via])];
        }
        changed
    }

    /// The index by which a packet asks about this router.
    pub fn index_of(&self, id: RouterId) -> usize {
        self.indices[&id]
    }

    #[inline(always)]
    pub fn down_since(&self, index: usize) -> Option<Time> {
        self.routers[index].down_since.or(self.all_down_since(index))
    }

    /// Since when no router answers at this one's next hop.
    #[inline(always)]
    fn all_down_since(&self, index: usize) -> Option<Time> {
        self.routers[self.routers[index].first].all_down_since
    }

    /// Spreads the slots of a route's router that is down over its other `routers`. The other slots stay where they are. Takes
    /// and returns a position among them.
    ///
    /// If all are down, some may only have stopped answering pings, so the choice stays as it was at their last answer. If
    /// none has ever answered, the route avoids only the next hops at which no other router answers either.
    #[cold]
    pub fn fail_over(&self, routers: &[usize], slot: SlotId, own: usize) -> usize {
        let are_all_down = routers.iter().all(|&router| self.down_since(router).is_some());
        let last_answer = routers.iter().filter_map(|&router| self.routers[router].alive_at).max();
        let is_alive = |&at: &usize| match (are_all_down, last_answer) {
            (false, _) => self.down_since(routers[at]).is_none(),
            (true, Some(_)) => self.down_since(routers[at]) > last_answer,
            (true, None) => self.all_down_since(routers[at]).is_none(),
        };
        if is_alive(&own) {
            return own;
        }
        let mut alive = (0..routers.len()).filter(is_alive);
        alive.nth(spread::substitute(slot, alive.clone().count())).unwrap_or(own)
    }

    pub fn is_further(&self, id: RouterId) -> bool {
        self.indices.get(&id).is_some_and(|&index| self.routers[index].first != index)
    }

    /// The first router of a next hop, if it has any.
    pub fn first_at(&self, via: SocketAddr) -> Option<RouterId> {
        self.firsts.get(&via).map(|&vni| (via, vni))
    }

    /// When the last ping was sent that any router at this next hop has answered.
    pub fn any_alive_at(&self, via: SocketAddr) -> Option<Time> {
        self.first_router(via)?.any_alive_at
    }

    pub fn is_all_down(&self, via: SocketAddr) -> bool {
        self.first_router(via).is_some_and(|first| first.all_down_since.is_some())
    }

    fn first_router(&self, via: SocketAddr) -> Option<&Router> {
        Some(&self.routers[self.indices[&self.first_at(via)?]])
    }

    /// Judges a router by its path, down which a ping has just been sent.
    pub fn note_ping(
        &mut self,
        now: Time,
        id: RouterId,
        (hop, path): (&Hop, &Path),
        membership: &mut Membership,
    ) -> FollowUp {
        let index = self.indices[&id];
        let router = &mut self.routers[index];
        if router.down_since.is_some() || path.unanswered_for < DOUBT_AFTER {
            return FollowUp::default();
        }
        let is_new = router.doubted_at.is_none();
        let doubted_at = *router.doubted_at.get_or_insert(now);
        let mut follow_up = FollowUp::default();
        match router.others_heard_at {
            // A next hop that is over its limit on pings may leave a live router without any answer.
            Some(at) if path.silent && now >= at.max(hop.dropped_at()) + LAST_CHANCE => {
                router.down_since = Some(now);
                let first = router.first;
                if self.routers[first].any_alive_at < Some(doubted_at) {
                    self.routers[first].all_down_since.get_or_insert(now);
                }
                if first != index {
                    membership.note(now, Event::Router { via: id.0, vni: id.1, answers: false });
                }
                return follow_up;
            }
            Some(_) => follow_up.repeats = path.silent,
            // This worker is most likely cut off. The usual probes will show when that has ended.
            None if path.silent && !is_new => return follow_up,
            None => {
                self.undecided.insert((doubted_at, id));
                follow_up.others = self.choose_others(now);
            }
        }
        if self.routers[self.routers[index].first].any_alive_at < Some(doubted_at) {
            follow_up.others.extend(self.choose_neighbours(id));
        }
        follow_up
    }

    /// Takes in an answer to a ping that was sent then. `by` is the router that gave it, if it is one of these. Returns the routers
    /// whose last chance begins with it.
    pub fn note_answer(
        &mut self,
        now: Time,
        sent_at: Time,
        by: Option<RouterId>,
        membership: &mut Membership,
    ) -> Vec<RouterId> {
        if let Some((&id, &index)) = by.and_then(|id| self.indices.get_key_value(&id)) {
            let router = &mut self.routers[index];
            router.doubted_at.take().into_iter().for_each(|at| _ = self.undecided.remove(&(at, id)));
            (router.alive_at, router.others_heard_at) = (router.alive_at.max(Some(sent_at)), None);
            if router.down_since.take().is_some() && router.first != index {
                membership.note(now, Event::Router { via: id.0, vni: id.1, answers: true });
            }
            let first = router.first;
            let first = &mut self.routers[first];
            (first.any_alive_at, first.all_down_since) = (first.any_alive_at.max(Some(sent_at)), None);
        }
        let mut heard = Vec::new();
        while let Some(&(_, id)) = self.undecided.first().filter(|&&(since, _)| since <= sent_at) {
            self.undecided.pop_first();
            self.routers[self.indices[&id]].others_heard_at = Some(now);
            heard.push(id);
        }
        heard
    }

    fn choose_neighbours(&self, id @ (via, _): RouterId) -> Vec<RouterId> {
        let at_next_hop = self.indices.range(id..=(via, u32::MAX)).chain(self.indices.range((via, 0)..id));
        self.likely_to_answer(at_next_hop).take(NEIGHBOURS_ASKED).collect()
    }

    /// They take turns, since some may have died too.
    fn choose_others(&mut self, now: Time) -> Vec<RouterId> {
        if self.asked_others.is_some_and(|(at, _)| now < at + ASK_OTHERS_EVERY) {
            return Vec::new();
        }
        let from = self.asked_others.map_or(Unbounded, |(_, last)| Excluded(last));
        let in_turn = self.indices.range((from, Unbounded)).chain(&self.indices).take(self.indices.len());
        let others: Vec<_> = self.likely_to_answer(in_turn).take(OTHERS_ASKED).collect();
        self.asked_others = others.last().map(|&last| (now, last));
        others
    }

    fn likely_to_answer<'a>(
        &self,
        among: impl Iterator<Item = (&'a RouterId, &'a usize)>,
    ) -> impl Iterator<Item = RouterId> {
        let is_likely = |router: &Router| router.alive_at.is_some() && router.doubted_at.is_none();
        among
            .take(MOST_LOOKED_AT)
            .filter(move |&(_, &index)| is_likely(&self.routers[index]))
            .map(|(&id, _)| id)
    }
}

fn only_in(
    these: &BTreeMap<SocketAddr, u32>,
    those: &BTreeMap<SocketAddr, u32>,
) -> impl Iterator<Item = RouterId> {
    these.iter().filter(|&(via, vni)| those.get(via) != Some(vni)).map(|(&via, &vni)| (via, vni))
}
