//! Which next hops the routes with a health check avoid.
//!
//! A next hop has a router in each VNI, and one can die while the others live. So each VNI that checks a next hop has a
//! state of its own there. The first one's router gets the next hop's usual probes. The others' are probed from here.
//!
//! Answers come back through the switches, so a worker that is cut off gets none from anybody. A router is therefore *down*
//! only if it has left a probe and its repeats unanswered while some other ping was answered. If none was, nothing changes,
//! and the router is checked afresh as soon as another answers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::barrier_ping::BarrierPing;
use ferry_wire::event::Event;

use super::path::after;
use super::probes::PROBE_EVERY;
use super::{NextHops, PATHS_PER_HOP};
use crate::membership::Membership;

/// In a ping's `number`: it was sent from here, and the rest of the number is its VNI.
pub const HEALTH_CHECK: u64 = 1 << 63;
/// A check is so many pings, this far apart. It ends within 1.5 s of the last probe that was answered.
const PINGS: u32 = 5;
const REPEAT_EVERY: Duration = Duration::from_millis(88);
/// After so many, other routers are pinged, to learn whether answers still reach this worker,
const ASK_OTHERS_AFTER: u32 = 2;
/// up to so many at a time.
const MOST_OTHERS: usize = 8;
/// All VNIs share a next hop's limit on pings. So the further routers' probes come no closer than this,
const LEAST_GAP: Duration = Duration::from_millis(10);
/// and wait while so many of their checks are open.
const MOST_OPEN: usize = 2;
/// The checks that follow a cut begin this far apart.
const RECHECK_GAP: Duration = Duration::from_millis(1);
const STEPS_PER_TURN: usize = 8;

/// A next hop, and a VNI.
pub type RouterId = (SocketAddr, u32);

#[derive(Default)]
pub struct Health {
    routers: Vec<Router>,
    indices: BTreeMap<RouterId, usize>,
    /// When each open check takes its next step.
    steps: BTreeSet<(Time, RouterId)>,
    /// For each next hop with further routers: when one is next probed, and the VNI that the round has come to.
    turns: BTreeSet<(Time, RouterId)>,
    /// Those whose last check ended with no answer from anybody.
    undecided: BTreeSet<RouterId>,
    /// When the latest ping that anybody has answered was sent.
    heard_at: Time,
    /// When other routers were last pinged, and the last of them.
    asked_others: Option<(Time, RouterId)>,
}

#[derive(Clone, Copy, Default)]
struct Router {
    vni: u32,
    /// The index of its next hop's first router, which may be its own.
    first: usize,
    /// Whether one of its routes has another next hop. If not, there is nothing to decide.
    has_substitute: bool,
    /// When the last ping that it has answered was sent.
    alive_at: Option<Time>,
    /// Of a first router: likewise for all the routers of its next hop.
    any_alive_at: Option<Time>,
    /// Which of the tier's addresses its next ping comes from.
    source: u32,
    check: Option<Check>,
    /// When the check began that it has failed, if it has answered nothing since.
    failed_at: Option<Time>,
    down_since: Option<Time>,
}

#[derive(Clone, Copy)]
struct Check {
    began_at: Time,
    step_at: Time,
    pings: u32,
    /// Whether answers are known to have reached this worker meanwhile.
    is_heard: bool,
}

impl Health {
    /// Takes each router with whether it has a substitute. Its place in the list is its index from now on.
    pub fn configure(&mut self, routers: &[(RouterId, bool)]) {
        let mut firsts = BTreeMap::new();
        let carry_over = |(index, &(id, has_substitute)): (usize, &(RouterId, bool))| {
            let old = self.indices.get(&id).map_or_else(Router::default, |&at| self.routers[at]);
            Router { vni: id.1, first: *firsts.entry(id.0).or_insert(index), has_substitute, ..old }
        };
        self.routers = routers.iter().enumerate().map(carry_over).collect();
        self.indices = routers.iter().map(|&(id, _)| id).zip(0..).collect();
        self.steps.retain(|(_, id)| self.indices.contains_key(id));
        self.undecided.retain(|id| self.indices.contains_key(id));
        let further = self.indices.iter().filter(|&(_, &index)| self.routers[index].first != index);
        let mut shared: BTreeSet<_> = further.map(|(&(via, _), _)| via).collect();
        self.turns.retain(|(_, (via, _))| shared.remove(via));
        self.turns.extend(shared.into_iter().map(|via| (Time::ZERO, (via, 0))));
    }

    /// A next hop may have too many routers to check each in time. So all are down with the first, unless one has answered since.
    #[inline(always)]
    pub fn down_since(&self, index: usize) -> Option<Time> {
        let router = &self.routers[index];
        let first = &self.routers[router.first];
        router.down_since.or(first.down_since.filter(|_| first.any_alive_at < first.failed_at))
    }

    pub fn alive_at(&self, index: usize) -> Option<Time> {
        self.routers[index].alive_at
    }

    /// The first router of the same next hop.
    pub fn first(&self, index: usize) -> usize {
        self.routers[index].first
    }

    fn routers_at(&self, via: SocketAddr, from_vni: u32) -> impl Iterator<Item = (RouterId, usize)> {
        self.indices.range((via, from_vni)..=(via, u32::MAX)).map(|(&id, &index)| (id, index))
    }

    fn first_at(&self, via: SocketAddr) -> Option<RouterId> {
        self.routers_at(via, 0).next().map(|(_, index)| (via, self.routers[self.first(index)].vni))
    }

    /// A next hop's usual probe is about to be sent.
    pub(super) fn note_probe(&mut self, now: Time, via: SocketAddr) {
        if let Some(id) = self.first_at(via) {
            self.begin_check(now, id, false);
        }
    }

    /// False if that would tell nothing new.
    fn begin_check(&mut self, at: Time, id: RouterId, is_heard: bool) -> bool {
        let is_shared = self.routers_at(id.0, 0).nth(1).is_some();
        let router = &mut self.routers[self.indices[&id]];
        let is_needed = (router.has_substitute || is_shared)
            && router.check.is_none()
            && router.down_since.is_none()
            && !self.undecided.contains(&id);
        if is_needed {
            router.check = Some(Check { began_at: at, step_at: at, pings: 0, is_heard });
            self.steps.insert((at, id));
        }
        is_needed
    }

    /// A next hop has fallen silent. Its first router is not down before that, since the usual probes allow for a backlog
    /// and for the answers that a move has used up.
    pub(super) fn note_silence(&mut self, now: Time, via: SocketAddr) {
        if let Some(id) = self.first_at(via) {
            let router = &mut self.routers[self.indices[&id]];
            router.down_since = router.down_since.or(router.failed_at.map(|_| now));
        }
    }

    pub(super) fn note_answer(&mut self, now: Time, ping: &BarrierPing, membership: &mut Membership) {
        self.heard_at = self.heard_at.max(ping.sent_at);
        let id = match ping.number & HEALTH_CHECK {
            0 => self.first_at(ping.via),
            _ => Some((ping.via, ping.number as u32)),
        };
        let Some((&id, &index)) = id.and_then(|id| self.indices.get_key_value(&id)) else { return };
        let (router, sent_at) = (&mut self.routers[index], Some(ping.sent_at));
        if sent_at <= router.alive_at {
            return;
        }
        (router.alive_at, router.failed_at, router.source) = (sent_at, None, ping.source);
        if let Some(check) = router.check.take() {
            self.steps.remove(&(check.step_at, id));
        }
        let first = router.first;
        if router.down_since.take().is_some() && first != index {
            membership.note(now, Event::Router { via: id.0, vni: id.1, answers: true });
        }
        self.routers[first].any_alive_at = self.routers[first].any_alive_at.max(sent_at);
        self.undecided.remove(&id);
        for (nth, id) in (0..).zip(std::mem::take(&mut self.undecided)) {
            self.begin_check(now + RECHECK_GAP * nth, id, true);
        }
    }

    /// Unless it is answered, the next ping comes from another address, whose answer may go through another switch.
    fn ping(&mut self, id: RouterId, send: &mut impl FnMut(RouterId, u32)) {
        let source = &mut self.routers[self.indices[&id]].source;
        send(id, std::mem::replace(source, after(*source, 1)));
    }

    fn is_likely_to_answer(&self, id: RouterId, index: usize) -> bool {
        let Router { alive_at, check, failed_at, .. } = self.routers[index];
        alive_at.is_some() && check.is_none() && failed_at.is_none() && !self.undecided.contains(&id)
    }

    /// Pings a few routers, whichever check wants that. They take turns, since some may have died too.
    fn ask_others(&mut self, now: Time, send: &mut impl FnMut(RouterId, u32)) {
        if self.asked_others.is_some_and(|(at, _)| now < at + REPEAT_EVERY / 2) {
            return;
        }
        let from = self.asked_others.map_or(Unbounded, |(_, last)| Excluded(last));
        let in_turn = self.indices.range((from, Unbounded)).chain(&self.indices).take(self.indices.len());
        let others = in_turn.filter(|&(&id, &index)| self.is_likely_to_answer(id, index));
        for id in others.map(|(&id, _)| id).take(MOST_OTHERS).collect::<Vec<_>>() {
            self.ping(id, send);
            self.asked_others = Some((now, id));
        }
    }
}

impl NextHops {
    /// Gives `send` each router that is to be pinged, and the address to ping it from. Returns when more may be.
    pub fn poll_health(
        &mut self,
        now: Time,
        membership: &mut Membership,
        mut send: impl FnMut(RouterId, u32),
    ) -> Time {
        let pop_due = |timers: &mut BTreeSet<(Time, RouterId)>| {
            timers.first().filter(|&&(at, _)| now >= at)?;
            timers.pop_first().map(|(_, id)| id)
        };
        for _ in 0..STEPS_PER_TURN {
            if let Some(id) = pop_due(&mut self.health.steps) {
                self.step_check(now, id, membership, &mut send);
            } else if let Some(from) = pop_due(&mut self.health.turns) {
                self.probe_next_router(now, from, &mut send);
            } else {
                break;
            }
        }
        let timers = [&self.health.steps, &self.health.turns];
        timers.into_iter().filter_map(|it| Some(it.first()?.0)).min().unwrap_or(Time::NEVER)
    }

    fn probe_next_router(
        &mut self,
        now: Time,
        (via, from_vni): RouterId,
        send: &mut impl FnMut(RouterId, u32),
    ) {
        let gap_if_limited = self.probes.gap_if_limited().min(PROBE_EVERY / 2);
        let (health, hop) = (&mut self.health, &mut self.hops[self.positions[&via] / PATHS_PER_HOP]);
        let is_open =
            |id: &RouterId| health.indices.get(id).is_some_and(|&at| health.routers[at].check.is_some());
        hop.open_checks.retain(is_open);
        let next = health.routers_at(via, from_vni).find(|&(_, index)| health.first(index) != index);
        let turn = match next {
            _ if hop.open_checks.len() >= MOST_OPEN => (now + LEAST_GAP, (via, from_vni)),
            None => (now.max(hop.round_began_at + PROBE_EVERY), (via, 0)),
            Some((id, _)) => {
                if from_vni == 0 {
                    hop.round_began_at = now;
                }
                match health.begin_check(now, id, false) {
                    true => hop.open_checks.push(id),
                    false => health.ping(id, send),
                }
                let gap = if now < hop.limits_until { gap_if_limited } else { LEAST_GAP };
                (now + gap.max(LEAST_GAP), (via, id.1 + 1))
            }
        };
        health.turns.insert(turn);
    }

    fn step_check(
        &mut self,
        now: Time,
        id @ (via, vni): RouterId,
        membership: &mut Membership,
        send: &mut impl FnMut(RouterId, u32),
    ) {
        let (is_silent, health) = (!self.may_answer(via), &mut self.health);
        let index = health.indices[&id];
        let router = &mut health.routers[index];
        let Some(mut check) = router.check.take() else { return };
        let (is_first, any_alive_at) = (router.first == index, router.any_alive_at);
        // The usual probe is repeated until the next hop is silent.
        let is_left_to_probes = is_first && !is_silent;
        if check.pings == PINGS {
            router.failed_at = check.is_heard.then_some(check.began_at);
            router.down_since = (check.is_heard && !is_left_to_probes).then_some(now);
            if !check.is_heard {
                health.undecided.insert(id);
            } else if !is_first {
                membership.note(now, Event::Router { via, vni, answers: false });
            }
            return;
        }
        // An answer from the check's first moments may be the last before a cut.
        check.is_heard |= health.heard_at >= check.began_at + REPEAT_EVERY;
        router.check = Some(Check { step_at: now + REPEAT_EVERY, pings: check.pings + 1, ..check });
        health.steps.insert((now + REPEAT_EVERY, id));
        if !is_left_to_probes {
            health.ping(id, send);
        }
        if check.pings >= ASK_OTHERS_AFTER {
            if is_first && any_alive_at < Some(check.began_at) {
                let others = health.routers_at(via, 0).filter(|&(id, at)| health.is_likely_to_answer(id, at));
                for (id, _) in others.take(MOST_OTHERS).collect::<Vec<_>>() {
                    health.ping(id, send);
                }
            }
            if !check.is_heard {
                health.ask_others(now, send);
            }
        }
    }

    pub(super) fn handle_health_answer(
        &mut self,
        now: Time,
        ping: &BarrierPing,
        membership: &mut Membership,
    ) {
        let index = self.health.indices.get(&(ping.via, ping.number as u32));
        let check = index.and_then(|&index| self.health.routers[index].check);
        if check.is_some_and(|check| ping.sent_at >= check.began_at + REPEAT_EVERY) {
            self.hop_mut(ping.via).into_iter().for_each(|hop| hop.note_dropped_ping(now));
        }
        self.health.note_answer(now, ping, membership);
    }
}
