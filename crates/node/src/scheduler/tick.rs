//! The host's tick: the shortest that leaves its cores some time to spare.
//!
//! Each doubling halves the number of turns, and so saves a tenth of a crowded host or more. It also adds to every packet's
//! delay. The tick lengthens at once, since a host that is full falls behind. It shortens only after a calm, and only if the
//! shorter one would leave enough for a rescale, so that it does not swing with one.

use std::time::Duration;

use ferry_wire::Time;

/// Nodes go this far by their own packet rates.
const SHORTEST: Duration = Duration::from_millis(2);
/// A packet waits for about a tick and a half, and a move may add as much again. All that must fit well within 50 ms.
pub const LONGEST: Duration = Duration::from_millis(8);
/// The share of the cores' time that is idle is measured over so many ticks.
const TICKS_PER_WINDOW: u32 = 16;
/// About what a turn costs a crowded host, however few packets it has: a call, some system calls, and a cold cache.
const TURN_COSTS: Duration = Duration::from_micros(110);
/// With less to spare than this, threads queue for cores for longer than a longer tick would make them wait.
const LEAST_SPARE: f32 = 0.08;
/// A tick is shortened only if that leaves this much.
const ENOUGH_SPARE: f32 = 0.2;
/// Threads that wake on their own timers need [`ENOUGH_SPARE`], and are left to those only with this much.
const AMPLE_SPARE: f32 = 0.45;
const CALM_FOR: Duration = Duration::from_secs(1);

pub struct Tick {
    length: Duration,
    /// When the window began, and for how long an average core had been idle by then.
    window: Option<(Time, Duration)>,
    spare: Option<f32>,
    calm_since: Time,
}

impl Tick {
    pub fn new(now: Time) -> Self {
        Self { length: Duration::ZERO, window: None, spare: None, calm_since: now }
    }

    pub fn length(&self) -> Duration {
        match crate::knob!("X_TICK", 0) { 0 => self.length, us if self.length > Duration::ZERO || self.window.is_some() => Duration::from_micros(us), _ => Duration::ZERO }
    }

    /// The share of the last window for which the cores were idle.
    pub fn spare(&self) -> Option<f32> {
        self.spare
    }

    /// `idle` is for how long an average core has been idle in all. It is not known while no thread has traffic.
    pub fn measure(&mut self, now: Time, idle: Option<Duration>, threads_per_core: f32) {
        let Some(idle) = idle else { return *self = Self::new(now) };
        let (since, before) = *self.window.get_or_insert((now, idle));
        if now - since < self.length.max(SHORTEST) * TICKS_PER_WINDOW {
            return;
        }
        self.window = Some((now, idle));
        let spare = *self.spare.insert((idle - before).div_duration_f32(now - since));
        let (shorter, needed) = if self.length > SHORTEST {
            (self.length / 2, ENOUGH_SPARE + threads_per_core * TURN_COSTS.div_duration_f32(self.length))
        } else {
            (Duration::ZERO, AMPLE_SPARE)
        };
        if spare < LEAST_SPARE {
            self.length = (self.length.max(SHORTEST) * 2).min(LONGEST);
        } else if spare < ENOUGH_SPARE {
            self.length = self.length.max(SHORTEST);
        }
        if spare < needed {
            self.calm_since = now;
        } else if now - self.calm_since >= CALM_FOR {
            (self.length, self.calm_since) = (shorter, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each change of the tick, with the millisecond in which it came. The host has eight threads for each core, and its
    /// spare share follows from the second and the tick.
    fn changes(seconds: u32, spare: impl Fn(u32, u128) -> f32) -> Vec<(u32, u128)> {
        let (mut tick, mut idle, mut changes) = (Tick::new(Time::ZERO), Duration::ZERO, Vec::new());
        for ms in 0..seconds * 1000 {
            let before = tick.length();
            idle += Duration::from_millis(1).mul_f32(spare(ms / 1000, before.as_millis()).max(0.0));
            tick.measure(Time::ZERO + Duration::from_millis(ms.into()), Some(idle), 8.0);
            changes.extend((tick.length() != before).then(|| (ms, tick.length().as_millis())));
        }
        changes
    }

    #[test]
    fn a_host_with_time_to_spare_has_no_tick_and_a_full_one_soon_has_the_longest() {
        assert_eq!(changes(20, |_, _| 0.3), []);
        assert_eq!(changes(20, |_, _| 0.15), [(32, 2)]);
        assert_eq!(changes(20, |_, _| 0.0), [(32, 4), (96, 8)]);
    }

    #[test]
    fn it_is_no_longer_than_the_load_needs_and_does_not_swing_with_a_rescale() {
        // The host is full for the first second, and a rescale later takes a tenth of it.
        let ticks = |at_longest: f32| {
            let spare = |second, tick_ms: u128| {
                let more_turns = 0.11 * (8.0 / tick_ms.max(2) as f32 - 1.0);
                let more_load = if second == 0 { 1.0 } else { 0.1 * f32::from((10..13).contains(&second)) };
                at_longest - more_turns - more_load
            };
            Vec::from_iter(changes(30, spare).into_iter().map(|(_, tick_ms)| tick_ms))
        };
        assert_eq!([0.25, 0.33, 0.55].map(ticks), [vec![4, 8], vec![4, 8, 4], vec![4, 8, 4, 2]]);
    }

    #[test]
    fn it_shortens_step_by_step_once_the_load_has_gone_and_ends_with_the_traffic() {
        let changes = changes(20, |second, _| if second < 1 { 0.0 } else { 0.8 });
        assert_eq!(changes[2..], [(2016, 4), (3040, 2), (4064, 0)]);
        let mut tick = Tick { length: LONGEST, spare: Some(0.1), ..Tick::new(Time::ZERO) };
        tick.measure(Time::ZERO, None, 0.0);
        assert_eq!((tick.length(), tick.spare()), (Duration::ZERO, None));
    }
}
