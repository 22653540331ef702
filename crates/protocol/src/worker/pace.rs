//! When a worker reads its packets and runs its timers, if it keeps to [its host's tick](crate::moderation).
//!
//! No step of a move waits for the tick. Messages wake a worker at once, and so do datagrams while it holds slots.

use std::time::Duration;

use ferry_wire::Time;

use super::{State, Worker};

/// Switches wake a worker whose packets are further apart than about this. Otherwise dozens would each send it a datagram for that.
const SHORTEST_LOOK: Duration = Duration::from_micros(100);

/// About how long a flip takes to reach most switches of a large tier.
const FORWARDS_LAST: Duration = Duration::from_millis(60);

/// Slots that a worker has just gained. Their packets are forwarded to it until the switches have the flip.
#[derive(Default)]
pub struct Gains {
    slots: usize,
    forwards_until: Time,
}

impl State {
    /// Whether nothing that a packet waits for depends on its timers.
    fn is_at_rest(&self, now: Time) -> bool {
        self.open_moves() == 0
            && !self.source.has_stragglers()
            && self.slots.waiting_bytes == 0
            && self.egress.held_for_order.bytes() == 0
            && !self.catch_up.is_under_way(now)
            && !self.has_backlog()
            && self.lease.holds(now)
    }
}

impl Worker {
    pub(super) fn next_read(&self, now: Time) -> Option<Time> {
        // A source forwards in its own turn, which is about when the destination has just had its own.
        let tick = self.moderation.workers_next_tick(now, now < self.gains.forwards_until)?;
        let state = self.state.as_ref().filter(|it| !it.source.is_holding() && !it.overload.is_pressed())?;
        Some(tick.min(state.rings.wake_at(now)))
    }

    pub(super) fn delay(&self) -> Duration {
        match &self.state {
            // A hold lasts until its barrier pings are answered, and the answers are datagrams.
            Some(state) if state.source.is_holding() => Duration::ZERO,
            // It must not rest for a whole tick while its switches have more for it.
            Some(state) if state.overload.is_pressed() => self.moderation.own_delay(),
            Some(state) if state.timing.is_large && state.slots.count() == 0 && state.open_moves() == 0 && crate::ab!("AB_IDLE", 0, state.cx.now) => self.moderation.delay.max(self.moderation.host_tick / 2),
            _ => self.moderation.delay,
        }
    }

    pub(super) fn next_look_at_rings(&self, now: Time) -> Option<Time> {
        let after = self.moderation.delay / 4;
        let has_many = self.state.as_ref().is_some_and(|state| state.timing.is_large);
        (has_many && after >= SHORTEST_LOOK).then(|| now + after)
    }

    /// Each timer would cost a turn of its own, with a cold cache.
    pub(super) fn put_off_to_tick(&mut self, now: Time, wake: Time) -> Time {
        let Some(state) = &self.state else { return wake };
        let slots = state.slots.count();
        if slots > std::mem::replace(&mut self.gains.slots, slots) {
            self.gains.forwards_until = now + FORWARDS_LAST;
        }
        self.next_read(now)
            .filter(|_| wake > now && state.is_at_rest(now))
            .map_or(wake, |tick| wake.max(tick))
    }
}
