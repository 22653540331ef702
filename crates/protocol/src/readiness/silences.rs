//! When each switch was silent, as the leader heard it. Until the router leaves such a switch, it swallows its share of packets.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::{SwitchId, Time};

use crate::timing::Timing;

#[derive(Default)]
pub struct Silences(BTreeMap<SwitchId, Heard>);

struct Heard {
    last_at: Time,
    /// When its last silence ended.
    returned_at: Option<Time>,
}

/// A switch that has missed two reports is silent.
fn longest_gap(lease: Duration) -> Duration {
    lease * 3 / 8
}

impl Silences {
    pub fn note_heard(&mut self, now: Time, switch: SwitchId, lease: Duration) {
        let heard = self.0.entry(switch).or_insert(Heard { last_at: now, returned_at: None });
        if now - std::mem::replace(&mut heard.last_at, now) > longest_gap(lease) {
            heard.returned_at = Some(now);
        }
    }

    pub fn is_heard(&self, now: Time, switch: SwitchId, timing: &Timing) -> bool {
        self.0.get(&switch).is_some_and(|it| now - it.last_at <= timing.silence())
    }

    /// Whether it was silent at some time `within` the recent past, and the router need not have left it by then.
    pub fn may_have_swallowed(
        &self,
        now: Time,
        switch: SwitchId,
        within: Duration,
        listening_since: Time,
        timing: &Timing,
    ) -> bool {
        let heard = self.0.get(&switch);
        let silent_for = now - heard.map_or(listening_since, |it| it.last_at);
        (longest_gap(timing.lease)..timing.router_leaves_within + within).contains(&silent_for)
            || heard.and_then(|it| it.returned_at).is_some_and(|at| now - at < within)
    }
}
