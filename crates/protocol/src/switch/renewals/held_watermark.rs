//! How a switch tells of its drops while format 9 is active, in which a renewal has no room for them: it holds the watermark back,
//! as if the dropped packets were still waiting.
//!
//! A worker of release 2c715550 ends flows by the watermark alone. So after a stall that has overflowed the socket, the hold lasts
//! for the longest timeout that can have run out wholly in that stall. A worker of this build takes any delay of over a lease for
//! a [loss](crate::age::continuity), so every other drop is reported as such a delay.

use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::config::Connectionless;
use ferry_wire::datagram::Dropped;

use crate::timing::{Timing, with_drift};

#[derive(Default)]
pub struct HeldWatermark {
    at: Time,
    until: Time,
}

impl HeldWatermark {
    /// For drops of packets that may have been for any worker.
    pub fn note(&mut self, Dropped { since, at }: Dropped, timeouts: Connectionless, timing: &Timing) {
        // Once the router has left, the flows' packets go through other switches.
        let lasted = (at - since).min(timing.router_leaves_within);
        let timeouts = [timeouts.dns_ntp, timeouts.icmp, timeouts.udp].into_iter();
        if let Some(timeout) = timeouts.filter(|&it| it <= with_drift(lasted)).max() {
            self.at = if since < self.until { self.at.min(since) } else { since };
            self.until = self.until.max(since + lasted + with_drift(timeout));
        }
    }

    /// The least wait to report to a worker that cannot be told of this `latest` drop.
    pub fn least_wait(&self, now: Time, latest: Option<Dropped>, timing: &Timing) -> Duration {
        let lease = with_drift(timing.lease);
        // A worker that misses every renewal in this time has found the switch silent for as long.
        let recent = latest.filter(|it| it.at > Time::ZERO && now - it.at < lease);
        let for_latest = recent.map_or(Duration::ZERO, |it| lease.max(now - it.since));
        if now < self.until { for_latest.max(now - self.at) } else { for_latest }
    }
}
