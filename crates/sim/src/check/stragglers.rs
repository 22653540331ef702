//! The one case in which time gives way to order: a destination keeps packets back for a next hop that is late to answer.
//!
//! No seed excuses that wait. A race that sets up a next hop which always answers late may ask for it to be excused.
//! Even then a delay is excused only after the release, only while the source asks for it, and only if the next hop really was
//! far, or its answers really were lost. It is a known issue all the same: see journal/bugs/late-answer.md.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ferry_protocol::LIVENESS_PROBE_PORT;
use ferry_wire::barrier_ping::BarrierPing;
use ferry_wire::config::MIN_HOLD_DEADLINE;
use ferry_wire::message::Transfer;
use ferry_wire::{Epoch, Owner, SlotId, Time};

use super::Checker;
use crate::ms;

/// Half a second, and the time between repeats of a barrier ping, by a slow clock.
const LONGEST_WAIT: Duration = ms(550);
/// For a next hop that has answered both echoes of a call from the move's destination, sent since the wait began.
const LONGEST_STALL: Duration = ms(6000);
const LONGEST_REPEAT: Duration = ms(110);

#[derive(Default)]
pub struct Stragglers {
    /// Whether a race expects a wait.
    pub is_wait_expected: bool,
    /// From the release until when each next hop was waited for, in each move.
    waits: BTreeMap<(SocketAddr, Epoch), (Time, Time)>,
    /// Those of the waits that the source still asks for, and since when.
    asked: BTreeMap<(SocketAddr, Epoch), Time>,
    /// Those that the source has asked to last for longer than [`LONGEST_WAIT`] in its last word, and had cause to.
    prolonged: BTreeSet<(SocketAddr, Epoch)>,
    /// The workers that left of their own accord, and so could have stayed for an answer.
    pub left: BTreeSet<Owner>,
    /// When each worker sent the last echo of a call that each next hop has answered.
    called_at: BTreeMap<(SocketAddr, Owner), Time>,
    /// Until when each next hop has had a reason to be late.
    late_until: BTreeMap<SocketAddr, Time>,
}

impl Stragglers {
    pub fn note_unanswered(&mut self, via: SocketAddr, until: Time) {
        self.note_late(via, until + LONGEST_REPEAT);
    }

    pub fn note_barrier_ping(&mut self, via: SocketAddr, sent: Time, arrives: Time) {
        if arrives - sent >= MIN_HOLD_DEADLINE {
            self.note_late(via, arrives);
        }
    }

    fn note_late(&mut self, via: SocketAddr, until: Time) {
        self.late_until.entry(via).and_modify(|it| *it = until.max(*it)).or_insert(until);
    }
}

impl Checker {
    /// A next hop has answered this. Its sender times the wait, and a slow clock makes that longer by `overrun`.
    pub fn note_answer(
        &mut self,
        now: Time,
        ping @ BarrierPing { from, via, port, .. }: BarrierPing,
        sent: Time,
        overrun: impl Fn(Duration) -> Duration,
    ) {
        if usize::from(port) != LIVENESS_PROBE_PORT
            || ping.in_vni().is_some()
            || self.stragglers.called_at.insert((via, from), sent) != Some(sent)
        {
            return;
        }
        for (id @ (of, epoch), since) in self.stragglers.asked.clone() {
            if (of, Some(from)) == (via, self.move_of(epoch).map(|it| it.destination))
                && let Some((_, until)) = self.stragglers.waits.get_mut(&id)
                && since <= sent
                && now < *until
            {
                *until = since + LONGEST_STALL + overrun(LONGEST_STALL);
            }
        }
    }

    pub fn follow_stragglers(&mut self, now: Time, epoch: Epoch, transfer: &Transfer) {
        if matches!(transfer, Transfer::Release(_)) {
            self.stragglers
                .waits
                .iter_mut()
                .filter(|((_, of), _)| *of == epoch)
                .for_each(|(_, wait)| wait.0 = now);
        }
        let Transfer::KeepBack { waits: asked, .. } = transfer else { return };
        let (waits, until) = (&mut self.stragglers.waits, now + self.loosest.hold_deadline + LONGEST_WAIT);
        for (_, wait) in waits.iter_mut().filter(|((via, of), _)| *of == epoch && !asked.contains_key(via)) {
            wait.1 = wait.1.min(now);
        }
        self.stragglers.asked.retain(|(via, of), _| *of != epoch || asked.contains_key(via));
        self.stragglers.prolonged.retain(|&(_, of)| of != epoch);
        for (&via, &left) in asked {
            let is_late =
                self.stragglers.late_until.get(&via).is_some_and(|&until| now <= until + LONGEST_REPEAT);
            let has_cause = is_late || self.troubles.disturbed(now);
            self.stragglers.prolonged.extend((left > LONGEST_WAIT && has_cause).then_some((via, epoch)));
            self.stragglers.asked.entry((via, epoch)).or_insert(now);
            waits.entry((via, epoch)).or_insert((Time::NEVER, until));
        }
    }

    /// For how much of its time in the tier, since it was accepted, a packet of this slot had to wait for this next hop.
    pub(super) fn held_for_order_for(
        &self,
        via: SocketAddr,
        slot: SlotId,
        accepted: Time,
        now: Time,
    ) -> Duration {
        if !self.stragglers.is_wait_expected {
            return Duration::ZERO;
        }
        let Stragglers { waits, late_until, .. } = &self.stragglers;
        let late_until = late_until.get(&via).map_or(Time::ZERO, |&until| until.min(now));
        // Answers to a source that is fenced are lost for good.
        let has_died = |source| !self.cluster.is_member(source) && !self.stragglers.left.contains(&source);
        let is_fenced = |epoch| self.move_of(epoch).is_some_and(|of| has_died(of.source));
        let is_unheard = |epoch| self.stragglers.prolonged.contains(&(via, epoch)) && is_fenced(epoch);
        let end = |epoch| if is_unheard(epoch) { now } else { late_until };
        let has_slot = |epoch| self.move_of(epoch).is_some_and(|of| of.slots.contains(&slot));
        let waits = waits.iter().filter(|&(&(of, epoch), _)| of == via && has_slot(epoch));
        waits
            .map(|(&(_, epoch), &(since, until))| until.min(end(epoch)) - since.max(accepted))
            .max()
            .unwrap_or_default()
    }
}
