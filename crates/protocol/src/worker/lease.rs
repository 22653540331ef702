//! A worker's right to serve. The leader can renew it, and so can a majority of the switches.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::datagram::Header;
use ferry_wire::event::Event;
use ferry_wire::message::News;
use ferry_wire::{Incarnation, NodeId, Peer, SwitchId, Time};

use crate::Datagrams;
use crate::membership::Membership;
use crate::pace::{Pace, majority};

/// A round of the switches is cut into this many steps, so that no packet waits behind a whole one.
const STEPS_PER_ROUND: u16 = 16;

pub struct Lease {
    until: Time,
    /// Until when the leader, and each switch, would let this worker serve.
    by_leader: Time,
    by_switch: Vec<Time>,
    /// The latest of those.
    by_any: Time,
    /// Whether a renewal has come since `until` was last worked out.
    renewed: bool,
    next_switch: u16,
    ask_switches_at: Time,
    ask_leader_at: Time,
    /// The switches to ask next, in their turn or out of it.
    due: BTreeSet<SwitchId>,
    /// Of each switch, the latest life that has sent a greeting.
    greeted_by: Vec<Incarnation>,
}

impl Lease {
    pub fn new(switches: u16) -> Self {
        Self {
            until: Time::ZERO,
            by_leader: Time::ZERO,
            by_switch: vec![Time::ZERO; switches.into()],
            by_any: Time::ZERO,
            renewed: false,
            next_switch: 0,
            ask_switches_at: Time::ZERO,
            ask_leader_at: Time::ZERO,
            due: BTreeSet::new(),
            greeted_by: vec![Incarnation(0); switches.into()],
        }
    }

    pub fn holds(&self, now: Time) -> bool {
        now < self.until
    }

    /// The switches whose last renewal has run out.
    pub fn silent_switches(&self, now: Time) -> Vec<SwitchId> {
        (0..).zip(&self.by_switch).filter(|&(_, &until)| until <= now).map(|(id, _)| SwitchId(id)).collect()
    }

    /// Counted from the request, not the answer: however late that is, the grantor's wait began later.
    pub fn handle_renewal(&mut self, by: NodeId, asked_at: Time, length: Duration) {
        let until = match by {
            NodeId::Coordinator(_) => Some(&mut self.by_leader),
            NodeId::Switch(switch) => self.by_switch.get_mut(switch.index()),
            NodeId::Worker(_) => None,
        };
        if let Some(until) = until {
            *until = (*until).max(asked_at + length);
            self.by_any = self.by_any.max(*until);
            self.renewed = true;
        }
    }

    /// Only a life that the log has can seal a datagram, so a greeting is as good as the table.
    pub fn handle_greeting(&mut self, switch: SwitchId, life: Incarnation) {
        if let Some(known) = self.greeted_by.get_mut(switch.index()) {
            *known = life.max(*known);
            self.due.insert(switch);
        }
    }

    pub fn poll(
        &mut self,
        now: Time,
        pace: &Pace,
        membership: &mut Membership,
        out: &mut Datagrams<(Peer, SocketAddr)>,
    ) -> Time {
        // Working the lease out takes a pass over the switches, which can wait while most of it is left.
        if self.renewed && self.until - now < pace.lease - pace.lease_round() {
            self.extend(now, membership);
        }
        // A worker that can send and not receive says so a round after its last renewal, not a whole lease.
        let leased =
            self.holds(now) && self.by_any - now > pace.lease - pace.lease_round() - pace.report() / 2;
        if now >= self.ask_leader_at {
            self.ask_leader_at = now + pace.report();
            membership.tell_coordinators(News::Worker {
                version: membership.version(),
                asked_at: now,
                leased,
            });
        }
        if now >= self.ask_switches_at {
            let switches = self.by_switch.len() as u16;
            let step = switches.div_ceil(STEPS_PER_ROUND);
            self.ask_switches_at = now + pace.lease_round() * step.into() / switches.into();
            for _ in 0..step {
                self.due.insert(SwitchId(self.next_switch));
                self.next_switch = (self.next_switch + 1) % switches;
            }
        }
        while let Some(switch) = self.due.pop_first() {
            let life = Peer { node: NodeId::Switch(switch), incarnation: self.greeted_by[switch.index()] };
            if let Some(to) = membership.path_to(life) {
                let asker = (membership.version(), membership.address());
                out.push(to, |out| Header::Ask { at: now, leased }.write_with(&asker, out));
            }
        }
        self.ask_leader_at.min(self.ask_switches_at)
    }

    fn extend(&mut self, now: Time, membership: &mut Membership) {
        self.renewed = false;
        let mut by_switch = self.by_switch.clone();
        let rank = by_switch.len() - majority(by_switch.len() as u16);
        let until = self.by_leader.max(*by_switch.select_nth_unstable(rank).1);
        if until > self.until.max(now) {
            // The leader may be about to fence a worker whose lease has lapsed, so it hears at once.
            if !self.holds(now) {
                self.ask_leader_at = now;
            }
            self.until = until;
            membership.note(now, Event::Leased { until });
        }
    }
}
