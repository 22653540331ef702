//! Sends the pings that are due, a few in each turn, so that they neither delay packets nor swamp a next hop.
//!
//! A *call* is a pair of liveness probes, by which a move's destination finds out whether a next hop has answers to spare.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use ferry_wire::barrier_ping::BarrierPing;
use ferry_wire::{Owner, Time};

use super::health::RouterId;
use super::path::{FEW_PATHS, LAST_CHANCE, LivenessProbe, MAX_RETRANSMIT, MIN_RETRANSMIT, RETIRED, after};
use super::{NextHops, PATHS_PER_HOP, PathId, Pending};
use crate::membership::Membership;
use crate::{EgressPath, LIVENESS_PROBE_PORT};

/// A turn sends no more new barrier pings than this, and repeats no more, so that packets and answers are read in between.
const BARRIER_PINGS_PER_TURN: usize = 32;
const REPEATS_PER_TURN: usize = 8;
/// Even so they may take several times as long as a turn's packets. So after a full turn of new ones, a backlog of
/// packets gets up to so many turns to itself.
const TURNS_FOR_BACKLOG: u8 = 8;
/// Nor do repeats come closer than this on the whole, beyond a burst. They would swamp a host that is only slow.
const REPEAT_GAP: Duration = Duration::from_micros(250);
const REPEAT_BURST: Duration = Duration::from_millis(32);
/// An answer comes back through a switch that its address picks, and that one may have stopped. A hold has no time to
/// try one address after another. So during a move a barrier ping is repeated from up to so many at once.
const MOST_COPIES: usize = 8;

#[derive(Default)]
pub struct Pinger {
    /// Until then a move that has been released may still want answers.
    asks_until: Time,
    /// The next hops that are to be called.
    calls: VecDeque<SocketAddr>,
    /// What is left of the [`TURNS_FOR_BACKLOG`].
    turns_for_backlog: u8,
    /// When the repeats so far would have been sent, at one in each [`REPEAT_GAP`].
    repeated_until: Time,
    /// When that limit last kept a turn from repeating any.
    limited_at: Time,
}

impl Pinger {
    fn count_repeats(&mut self, now: Time, repeats: usize) {
        self.repeated_until = self.repeated_until.max(now) + REPEAT_GAP * repeats as u32;
    }

    /// Copies and calls leave half the burst to other next hops' repeats.
    fn has_room_for_extras(&self, now: Time) -> bool {
        self.repeated_until - now < REPEAT_BURST / 2
    }
}

/// What all the pings of one turn have in common.
struct Turn<'a> {
    now: Time,
    from: Owner,
    /// How many addresses the tier has in use, and how many it has retired.
    addresses: [usize; 2],
    /// How many paths await an answer.
    crowd: u32,
    membership: &'a mut Membership,
    send: &'a mut dyn FnMut(usize, BarrierPing),
}

impl Turn<'_> {
    fn send(&mut self, index: usize, EgressPath { via, port }: EgressPath, number: u64, source: u32) {
        let barrier_ping = BarrierPing { from: self.from, via, port, number, sent_at: self.now, source };
        (self.send)(index * PATHS_PER_HOP + usize::from(port), barrier_ping);
    }
}

impl NextHops {
    /// Barrier pings are repeated in this turn, though no slot may be moving.
    pub fn keep_asking(&mut self, now: Time) {
        self.pinger.asks_until = now;
    }

    /// No packet needs this turn more than the barrier pings do.
    pub fn note_no_backlog(&mut self) {
        self.pinger.turns_for_backlog = 0;
    }

    /// Whether a move wants answers.
    pub fn is_for_move(&self, now: Time) -> bool {
        self.usage.has_moves() || now <= self.pinger.asks_until
    }

    /// Has a barrier ping repeated, though its path is silent or an earlier move has given up on it.
    pub fn ask_again(&mut self, now: Time, pending: Pending) {
        self.change_path(pending.path, |path| path.repeat_though_silent(now));
    }

    pub fn ask_at_once(&mut self, pending: Pending) {
        self.change_path(pending.path, |path| path.wanted = true);
    }

    /// A call that is not answered makes no next hop silent. One that is silent already gets none.
    pub fn call(&mut self, via: SocketAddr) {
        if let Some(hop) = self.hop_mut(via).filter(|hop| !hop.is_silent())
            && !std::mem::replace(&mut hop.paths[LIVENESS_PROBE_PORT].is_called, true)
        {
            self.pinger.calls.push_back(via);
        }
    }

    pub fn has_answered_call(&self, via: SocketAddr, since: Time) -> bool {
        self.path(liveness_path(via)).is_some_and(|path| path.pair_answered_at >= Some(since))
    }

    /// Gives `send` each barrier ping that is due, with the position of its path, as the egress is flushed. Returns when
    /// more may be. The tier has so many `addresses` to send them from: those in use, and those that are retired.
    pub fn poll(
        &mut self,
        now: Time,
        from: Owner,
        addresses: [usize; 2],
        membership: &mut Membership,
        mut send: impl FnMut(usize, BarrierPing),
    ) -> Time {
        let probe_at = self.poll_probes(now, from, membership);
        let turn =
            &mut Turn { now, from, addresses, crowd: self.due.len() as u32, membership, send: &mut send };
        let may_repeat = self.pinger.repeated_until - now < REPEAT_BURST;
        if !may_repeat {
            self.pinger.limited_at = now;
        }
        if self.pinger.turns_for_backlog > 0 {
            self.pinger.turns_for_backlog -= 1;
        } else if self.due.first().is_some_and(|&(at, _)| now >= at) {
            self.send_new(turn);
            if may_repeat {
                self.send_repeats(turn);
            }
        }
        let call_at = self.poll_calls(turn);
        let ping_at = match self.due.first() {
            Some(&(at, _)) if at == Time::ZERO || may_repeat => at,
            Some(&(at, _)) => at.max(now + MIN_RETRANSMIT),
            None => Time::NEVER,
        };
        self.poll_report(now, membership).min(probe_at).min(call_at).min(ping_at)
    }

    fn send_new(&mut self, turn: &mut Turn) {
        let mut sent = 0;
        while sent < BARRIER_PINGS_PER_TURN
            && let Some(&(Time::ZERO, path)) = self.due.first()
        {
            sent += self.ping(turn, path).min(1);
        }
        self.pinger.turns_for_backlog = if sent == BARRIER_PINGS_PER_TURN { TURNS_FOR_BACKLOG } else { 0 };
    }

    /// Those that have been due for longest go first, so that no next hop's repeats can keep another's back for good.
    fn send_repeats(&mut self, turn: &mut Turn) {
        let first = (Time::from_nanos(1), EgressPath { via: ([0; 4], 0).into(), port: 0 }.into());
        let due = self.due.range(first..).take_while(|&&(at, _)| turn.now >= at).take(REPEATS_PER_TURN);
        let mut sent = 0;
        for (due_at, path) in due.copied().collect::<ArrayVec<_, REPEATS_PER_TURN>>() {
            if sent < REPEATS_PER_TURN {
                if due_at <= self.pinger.limited_at {
                    self.change_path(path, |path| path.note_put_off(turn.now - due_at));
                }
                let pings = self.ping(turn, path);
                self.pinger.count_repeats(turn.now, pings.min(1));
                sent += pings;
            }
        }
    }

    /// Sends the ping that is due on a path, and has its router judged, if it has one. Returns how many went, with its copies.
    fn ping(&mut self, turn: &mut Turn, id: PathId) -> usize {
        let EgressPath { via, port } = id.egress;
        let (pings, router) = match id.vni {
            Some(vni) => (self.probe_router(turn, (via, vni)), Some((via, vni))),
            None => {
                (self.send_barrier_ping(turn, id.egress), self.health.first_at(via).filter(|_| port == 0))
            }
        };
        let Some(router) = router else { return pings };
        let hop = &self.hops[self.positions[&via] / PATHS_PER_HOP];
        let path = id.vni.map_or(&hop.paths[0], |vni| &hop.routers[&vni]);
        let follow_up = self.health.note_ping(turn.now, router, (hop, path), turn.membership);
        // Like the router's own repeats, each round of these comes from another address.
        let source = after(path.source, 1);
        if follow_up.repeats {
            self.change_path(id, |path| path.repeat_though_silent(turn.now));
        }
        for other in follow_up.others {
            if self.pinger.has_room_for_extras(turn.now) {
                self.send_to_router(turn, other, 0, source);
                self.pinger.count_repeats(turn.now, 1);
            }
        }
        pings
    }

    fn probe_router(&mut self, turn: &mut Turn, router: RouterId) -> usize {
        let sent = self.change_path(PathId::to_further(router), |path| {
            path.note_sent(turn.now, path.sent + 1, turn.crowd, false, false, Duration::ZERO);
            (path.sent as u32, path.source)
        });
        sent.map(|(count, source)| self.send_to_router(turn, router, count, source)).into_iter().count()
    }

    /// A ping with a count of zero is on no path, and is not repeated.
    fn send_to_router(&self, turn: &mut Turn, (via, vni): RouterId, count: u32, source: u32) {
        let number = BarrierPing::number_in_vni(vni, count);
        turn.send(self.positions[&via] / PATHS_PER_HOP, liveness_path(via), number, source);
    }

    /// It sends none that was for a move that is over.
    fn send_barrier_ping(&mut self, turn: &mut Turn, id: EgressPath) -> usize {
        let (now, index, number) = (turn.now, self.positions[&id.via] / PATHS_PER_HOP, self.last_number + 1);
        if id.port > 0 && !self.is_for_move(now) {
            self.change_path(id, |path| (path.wanted, path.retransmit_at) = (false, None));
            return 0;
        }
        let is_urgent = self.is_for_move(now) && turn.crowd <= FEW_PATHS;
        let behind = self.hops[index].paths[LIVENESS_PROBE_PORT].unsent_since;
        let grace = self.probes.grace();
        let sent = self.change_path(id, |path| {
            let last = number + u64::from(path.wants_pair);
            let has_probed_liveness = path.liveness_probe.take().is_some_and(|it| it.has_one_left(behind));
            path.note_sent(now, last, turn.crowd, is_urgent, has_probed_liveness, grace);
            path.liveness_probe = (path.is_held_up && path.is_in_doubt).then_some(LivenessProbe { behind });
            (last, path.source, path.liveness_probe.is_some())
        });
        let Some((last, source, wants_liveness_probe)) = sent else { return 0 };
        (number..=last).for_each(|number| turn.send(index, id, number, source));
        self.last_number = last;
        self.note_liveness(now, index, turn.membership);
        let copies = self.send_copies(turn, index, id) + self.try_a_retired_address(turn, index, id);
        if wants_liveness_probe {
            self.last_number += 1;
            self.hops[index].paths[LIVENESS_PROBE_PORT].sent = self.last_number;
            turn.send(index, liveness_path(id.via), self.last_number, source);
        }
        1 + copies
    }

    /// Copies share a number, so the first answer counts, and its address is used from then on. A next hop may answer only
    /// the first, so the next repeat still goes from the next address.
    fn send_copies(&mut self, turn: &mut Turn, index: usize, id: EgressPath) -> usize {
        let (now, [in_use, retired], hop) = (turn.now, turn.addresses, &mut self.hops[index]);
        let path = &hop.paths[usize::from(id.port)];
        let may_copy = now >= hop.copied_until && self.pinger.has_room_for_extras(now);
        if !(may_copy && path.wants_copies(hop.are_copies_unanswered)) {
            return 0;
        }
        let retired = if path.unanswered_for >= LAST_CHANCE.start { retired } else { 0 };
        let (others, mut copies) = (spread(path.source, in_use).skip(1), 0);
        for source in others.chain(spread(path.source, retired).map(|it| it | RETIRED)) {
            turn.send(index, id, path.sent, source);
            copies += 1;
        }
        self.pinger.count_repeats(now, copies);
        hop.copied_until = path.due_at().min(now + MAX_RETRANSMIT);
        (hop.paths[0].copied_at, hop.are_copies_unanswered) = (Some(now), true);
        copies
    }

    /// A next hop that is silent here may answer another worker because only a retired address leads to a live switch.
    /// A silent path gets no other copies, so each of its pings then goes from one retired address too, each in turn.
    fn try_a_retired_address(&mut self, turn: &mut Turn, index: usize, id: EgressPath) -> usize {
        let (now, [_, retired], hop) = (turn.now, turn.addresses, &self.hops[index]);
        let path = &hop.paths[usize::from(id.port)];
        let is_silent_only_here = path.silent && now < hop.alive_elsewhere_until;
        if retired == 0 || !is_silent_only_here || !self.pinger.has_room_for_extras(now) {
            return 0;
        }
        turn.send(index, id, path.sent, path.source | RETIRED);
        self.pinger.count_repeats(now, 1);
        1
    }

    /// Calls count among the repeats. Returns when more may go.
    fn poll_calls(&mut self, turn: &mut Turn) -> Time {
        for _ in 0..REPEATS_PER_TURN / 2 {
            let has_room = self.pinger.has_room_for_extras(turn.now);
            let Some(via) = self.pinger.calls.pop_front_if(|_| has_room) else { break };
            let Some(index) = self.positions.get(&via).map(|first| first / PATHS_PER_HOP) else { continue };
            let path = &mut self.hops[index].paths[LIVENESS_PROBE_PORT];
            for _ in 0..2 {
                self.last_number += 1;
                turn.send(index, liveness_path(via), self.last_number, path.source);
            }
            (path.sent, path.source, path.is_called) = (self.last_number, after(path.source, 1), false);
            self.pinger.count_repeats(turn.now, 2);
            self.keep_asking(turn.now);
        }
        if self.pinger.calls.is_empty() { Time::NEVER } else { turn.now + MIN_RETRANSMIT }
    }
}

pub fn liveness_path(via: SocketAddr) -> EgressPath {
    EgressPath { via, port: LIVENESS_PROBE_PORT as u8 }
}

/// Up to [`MOST_COPIES`] of so many addresses, in even steps from this one on.
fn spread(source: u32, addresses: usize) -> impl Iterator<Item = u32> {
    let copies = addresses.min(MOST_COPIES);
    (0..copies).map(move |copy| after(source, copy * addresses / copies))
}
