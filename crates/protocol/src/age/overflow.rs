//! A switch that stood still until its socket overflowed holds the watermark back for a while after it wakes.
//!
//! Say that a switch is frozen for 12 s, and its socket is full after the first. A DNS client that sends through it twice a
//! second then seems to have been idle for twice its timeout. If the watermark caught up as soon as the socket was empty,
//! that flow would end, and its next packet would get another port.
//!
//! The switch cannot tell whose packets were dropped. But a flow that is live sends again within its timeout. So the switch
//! reports the dropped packets as still waiting, for the longest timeout that can have run out wholly during the stall.
//! A flow with a longer timeout has lost no more than it could to any brief loss on its way.

use ferry_wire::{Config, Time};

use crate::timing::with_drift;

#[derive(Default)]
pub struct Overflow {
    began_at: Time,
    held_until: Time,
}

impl Overflow {
    /// The switch has stood still from `since` until now, and its host has dropped packets meanwhile.
    pub fn note(&mut self, now: Time, since: Time, config: &Config) {
        // Once the router has left, the flows' packets go through other switches.
        let lasted = (now - since).min(config.timing.router_leaves_within());
        let timeouts = [config.timeouts.dns_ntp, config.timeouts.icmp, config.timeouts.udp];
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
