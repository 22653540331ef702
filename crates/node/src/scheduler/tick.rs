//! The host's tick: the shortest that leaves its cores some time to spare.
//!
//! Each doubling halves the number of turns, and so saves a tenth of a crowded host or more. It also adds to every packet's
//! delay. The tick lengthens at once, since a host that is full falls behind. It shortens only after a long calm, and only if
//! the shorter one would leave enough, so that it does not swing with a rescale.

use std::time::Duration;

use ferry_wire::Time;

/// Nodes go this far by their own packet rates.
const SHORTEST: Duration = Duration::from_millis(2);
/// A packet waits for about a tick and a half, and a move may add as much again. All that must fit well within 50 ms.
pub const LONGEST: Duration = Duration::from_millis(8);
/// The share of the cores' time that is idle is measured over this.
const WINDOW: Duration = Duration::from_millis(100);
/// With less to spare than this, threads queue for cores for longer than a longer tick would make them wait.
const LEAST_SPARE: f32 = 0.2;
/// With this much, half the tick would still leave more than that.
const AMPLE_SPARE: f32 = 0.45;
const CALM_FOR: Duration = Duration::from_secs(3);

pub struct Tick {
    length: Duration,
    /// When the window began, and for how long an average core had been idle by then.
    window: Option<(Time, Duration)>,
    calm_since: Time,
}

impl Tick {
    pub fn new(now: Time) -> Self {
        Self { length: Duration::ZERO, window: None, calm_since: now }
    }

    pub fn length(&self) -> Duration {
        match crate::knob!("X_TICK", 0) { 0 => self.length, us if self.length > Duration::ZERO || self.window.is_some() => Duration::from_micros(us), _ => Duration::ZERO }
    }

    /// `idle` is for how long an average core has been idle in all. It is not known while no thread has traffic.
    pub fn measure(&mut self, now: Time, idle: Option<Duration>) {
        let Some(idle) = idle else { return *self = Self::new(now) };
        let (since, before) = *self.window.get_or_insert((now, idle));
        if now - since < WINDOW {
            return;
        }
        self.window = Some((now, idle));
        let spare = (idle - before).div_duration_f32(now - since);
        if spare < LEAST_SPARE {
            self.length = (self.length * 2).clamp(SHORTEST, LONGEST);
        }
        if spare < AMPLE_SPARE {
            self.calm_since = now;
        } else if now - self.calm_since >= CALM_FOR {
            self.calm_since = now;
            self.length = if self.length > SHORTEST { self.length / 2 } else { Duration::ZERO };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each change of the tick, with the second in which it came, on a host whose spare share follows from those two.
    fn changes(seconds: u32, spare: impl Fn(u32, u128) -> f32) -> Vec<(u32, u128)> {
        let (mut tick, mut idle, mut changes) = (Tick::new(Time::ZERO), Duration::ZERO, Vec::new());
        for window in 0..seconds * 10 {
            let before = tick.length();
            idle += WINDOW.mul_f32(spare(window / 10, before.as_millis()));
            tick.measure(Time::ZERO + WINDOW * window, Some(idle));
            changes.extend((tick.length() != before).then(|| (window / 10, tick.length().as_millis())));
        }
        changes
    }

    #[test]
    fn a_host_with_time_to_spare_has_no_tick_and_a_full_one_soon_has_the_longest() {
        assert_eq!(changes(20, |_, _| 0.3), []);
        assert_eq!(changes(20, |_, _| 0.0), [(0, 2), (0, 4), (0, 8)]);
    }

    #[test]
    fn it_is_no_longer_than_the_load_needs_and_does_not_swing_with_a_rescale() {
        let spare = |second, tick_ms| {
            let at_rest = [(0, 0.0), (2, 0.1), (4, 0.3), (8, 0.4)].into_iter().find(|it| it.0 == tick_ms);
            at_rest.unwrap().1 - if (10..13).contains(&second) { 0.15 } else { 0.0 }
        };
        assert_eq!(changes(30, spare), [(0, 2), (0, 4), (10, 8)]);
    }

    #[test]
    fn it_shortens_step_by_step_once_the_load_has_gone_and_ends_with_the_traffic() {
        let changes = changes(20, |second, _| if second < 1 { 0.0 } else { 0.8 });
        assert_eq!(changes[3..], [(3, 4), (6, 2), (9, 0)]);
        let mut tick = Tick { length: LONGEST, ..Tick::new(Time::ZERO) };
        tick.measure(Time::ZERO, None);
        assert_eq!(tick.length(), Duration::ZERO);
    }
}
