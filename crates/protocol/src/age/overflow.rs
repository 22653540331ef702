//! A switch that stood still until its socket overflowed holds the watermark back for a while after it wakes.
//!
//! Say that a switch is frozen for 12 s, and its socket is full after the first. A DNS client that sends through it twice a
//! second then seems to have been idle for twice its timeout. If the watermark caught up as soon as the socket was empty,
//! that flow would end, and its next packet would get another port.
//!
//! The switch cannot tell whose packets were dropped. But a flow that is live sends again within its timeout. So the switch
//! reports the dropped packets as still waiting, for the longest timeout that can have run out wholly during the stall.
//! A flow with a longer timeout has lost no more than it could to any brief loss on its way.
//!
//! A dead switch loses packets in the same way, until the router has left it. It can report nothing, so each worker does this in its place once it is back.

use std::time::Duration;

use ferry_wire::config::Connectionless;
use ferry_wire::table::RoutingTable;
use ferry_wire::{Config, Incarnation, SwitchId, Time};
use litemap::LiteMap;

use crate::timing::{Timing, with_drift};

#[derive(Default)]
pub struct Overflow {
    began_at: Time,
    held_until: Time,
}

impl Overflow {
    /// The switch has stood still from `since` until now, and its host has dropped packets meanwhile.
    pub fn note(&mut self, now: Time, since: Time, config: &Config) {
        self.note_loss(now, since, config.timeouts.connectionless(), config.timing.router_leaves_within());
    }

    fn note_loss(
        &mut self,
        now: Time,
        since: Time,
        timeouts: Connectionless,
        router_leaves_within: Duration,
    ) {
        // Once the router has left, the flows' packets go through other switches.
        let lasted = (now - since).min(router_leaves_within);
        let timeouts = [timeouts.dns_ntp, timeouts.icmp, timeouts.udp];
        if let Some(timeout) = timeouts.into_iter().filter(|&timeout| timeout <= with_drift(lasted)).max() {
            self.began_at = self.holds_at(since).min(since);
            self.held_until = self.held_until.max(since + lasted + with_drift(timeout));
        }
    }

    /// The latest time that the watermark may reach for now.
    pub fn holds_at(&self, now: Time) -> Time {
        if now < self.held_until { self.began_at } else { Time::NEVER }
    }
}

/// A worker's account of the packets that switches lost while they were down.
#[derive(Default)]
pub struct Restarts {
    timeouts: Option<Connectionless>,
    /// Each switch's life in the table, and since when. It has been running since then, though this worker may not hear it.
    listed: LiteMap<SwitchId, (Incarnation, Time)>,
    /// When a life was last heard, and by when the next one ran. These have yet to be counted.
    gaps: Vec<(Time, Time)>,
    lost: Overflow,
}

impl Restarts {
    pub fn follow(&mut self, now: Time, table: &RoutingTable) {
        self.timeouts = Some(table.config.timeouts.connectionless());
        let known = |id, life| self.listed.get(&id).copied().filter(|it| it.0 == life).unwrap_or((life, now));
        self.listed = table.switches().map(|(id, it)| (id, known(id, it.incarnation))).collect();
    }

    /// A new life has spoken, and the one before it was last heard at this time.
    pub fn note(&mut self, switch: SwitchId, life: Incarnation, heard_at: Time) {
        let listed = self.listed.get(&switch).filter(|it| it.0 == life);
        self.gaps.push((heard_at, listed.map_or(Time::NEVER, |it| it.1.max(heard_at))));
    }

    /// The latest time that the watermark may reach for now.
    pub fn hold_at(&mut self, now: Time, timing: &Timing) -> Time {
        for (since, until) in self.gaps.drain(..) {
            if let Some(timeouts) = self.timeouts {
                self.lost.note_loss(until.min(now), since, timeouts, timing.router_leaves_within);
            }
        }
        self.lost.holds_at(now)
    }
}
