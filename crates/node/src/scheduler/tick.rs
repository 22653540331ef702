//! The host's tick: the shortest that its cores can nearly keep up with.
//!
//! Each halving doubles the number of turns, which takes a tenth of a crowded host or more, and takes nearly half off every
//! packet's delay. A tick that is somewhat too short does no harm. Threads then wait for their calls and take fewer and larger
//! turns, so the host finds the pace that it can keep within a turn or two, when a rescale begins for instance. The tick lengthens
//! only once they wait so long that a longer one would add nothing to the delay.

use std::time::Duration;

use ferry_wire::Time;

/// Nodes go this far by their own packet rates.
const SHORTEST: Duration = Duration::from_millis(2);
/// A packet waits for about a tick and a half, and a move may add as much again. All that must fit well within 50 ms.
pub const LONGEST: Duration = Duration::from_millis(8);
/// The cores' use is measured over so many ticks.
const TICKS_PER_WINDOW: u32 = 16;
/// About what a turn costs a crowded host, however few packets it has: a call, some system calls, and a cold cache.
const TURN_COSTS: Duration = Duration::from_micros(150);
/// A tick is halved if the idle time would pay for this share of the further turns.
const PAID_SHARE: f32 = 0.45;
/// Without a tick, threads wake on their own timers. They then need this share of the cores to be idle,
const IDLE_FOR_TIMERS: f32 = 0.2;
/// and are left to those again only with this much.
const AMPLE_IDLE: f32 = 0.45;
/// A tick is halved only after so long. That doubles whenever the shorter tick has not lasted as long, up to the second time.
const CALM_FOR: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(64)];

/// What an average core has done since the scheduler started.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub idle: Duration,
    /// How many threads it has called from the queue, and for how long those had been due in all.
    pub calls: f64,
    pub waits: Duration,
}

pub struct Tick {
    length: Duration,
    /// When the window began, and the usage by then.
    window: Option<(Time, Usage)>,
    spare: Option<f32>,
    calm_since: Time,
    calm_for: Duration,
    /// A shorter tick is on trial until then.
    tried_until: Time,
}

impl Tick {
    pub fn new(now: Time) -> Self {
        let (length, calm_for) = (Duration::ZERO, CALM_FOR[0]);
        Self { length, window: None, spare: None, calm_since: now, calm_for, tried_until: Time::ZERO }
    }

    pub fn length(&self) -> Duration {
        match crate::knob!("X_TICK", 0) { 0 => self.length, us if self.length > Duration::ZERO || self.window.is_some() => Duration::from_micros(us), _ => Duration::ZERO }
    }

    /// The share of the last window that other work could have had: the idle time, and the turns beyond those of the longest tick.
    pub fn spare(&self) -> Option<f32> {
        self.spare
    }

    /// The `usage` is not known while no thread has traffic. Only threads with traffic count in `threads_per_core`.
    pub fn measure(&mut self, now: Time, usage: Option<Usage>, threads_per_core: f32) {
        let Some(usage) = usage else { return *self = Self::new(now) };
        let (since, before) = *self.window.get_or_insert((now, usage));
        let window = now - since;
        if window < self.length.max(SHORTEST) * TICKS_PER_WINDOW {
            return;
        }
        self.window = Some((now, usage));
        let (idle, calls) =
            ((usage.idle - before.idle).div_duration_f32(window), (usage.calls - before.calls) as f32);
        let on_turns = |tick| threads_per_core * TURN_COSTS.div_duration_f32(tick);
        let on_further_turns = (calls * TURN_COSTS.div_duration_f32(window) - on_turns(LONGEST)).max(0.0);
        self.spare = Some(if self.length < LONGEST { idle + on_further_turns } else { idle });

        let is_too_short = match self.length {
            Duration::ZERO => idle < IDLE_FOR_TIMERS,
            // Cores that are never free call nobody.
            length => {
                idle < PAID_SHARE * on_turns(LONGEST) && usage.waits - before.waits >= length.mul_f32(calls)
            }
        };
        let (shorter, needs_idle) = match self.length {
            length if length > SHORTEST => (length / 2, PAID_SHARE * on_turns(length)),
            _ => (Duration::ZERO, AMPLE_IDLE),
        };
        if crate::knob!("X_TICK", 0) > 0 { self.length = self.length(); return; }
        if is_too_short {
            self.length = (self.length * 2).clamp(SHORTEST, LONGEST);
            if now < std::mem::take(&mut self.tried_until) {
                self.calm_for = (self.calm_for * 2).min(CALM_FOR[1]);
            }
        }
        if is_too_short || idle < needs_idle {
            self.calm_since = now;
        } else if now - self.calm_since >= self.calm_for {
            (self.length, self.calm_since, self.tried_until) = (shorter, now, now + CALM_FOR[0]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const THREADS_PER_CORE: f32 = 8.0;

    /// Each change of the tick with the millisecond in which it came, and the last spare share. Packets take a share of the
    /// host that follows from the second, and turns get what is left.
    fn changes(
        seconds: u32,
        turn_ms: f32,
        on_packets: impl Fn(u32) -> f32,
    ) -> (Vec<(u32, u128)>, Option<f32>) {
        let (mut tick, mut usage, mut changes) = (Tick::new(Time::ZERO), Usage::default(), Vec::new());
        let ms = |ms: f32| Duration::from_secs_f32(ms.max(0.0) / 1e3);
        for now_ms in 0..seconds * 1000 {
            let (before, left) = (tick.length(), 1.0 - on_packets(now_ms / 1000));
            let tick_ms = before.max(SHORTEST).as_millis() as f32;
            let calls = (THREADS_PER_CORE / tick_ms).min(left / turn_ms);
            usage.idle += ms(left - calls * turn_ms);
            usage.calls += f64::from(calls);
            usage.waits += ms(THREADS_PER_CORE - calls * tick_ms);
            tick.measure(Time::ZERO + Duration::from_millis(now_ms.into()), Some(usage), THREADS_PER_CORE);
            changes.extend((tick.length() != before).then(|| (now_ms, tick.length().as_millis())));
        }
        (changes, tick.spare())
    }

    #[test]
    fn a_host_with_time_to_spare_has_no_tick_and_a_full_one_soon_has_the_longest() {
        assert_eq!(changes(20, 0.15, |_| 0.1).0, []);
        assert_eq!(changes(20, 0.15, |_| 0.5).0, [(32, 2)]);
        assert_eq!(changes(20, 0.15, |_| 1.0).0, [(32, 2), (64, 4), (128, 8)]);
    }

    #[test]
    fn it_spends_idle_time_on_turns_and_does_not_swing_with_a_rescale() {
        // The host is full for the first second, and a rescale later takes a twentieth of it.
        let ticks = |at_rest: f32| {
            let on_packets = |second| {
                if second == 0 { 1.0 } else { at_rest + 0.05 * f32::from((10..13).contains(&second)) }
            };
            Vec::from_iter(changes(30, 0.15, on_packets).0[3..].iter().map(|&(_, tick_ms)| tick_ms))
        };
        assert_eq!([0.82, 0.75, 0.5].map(ticks), [vec![], vec![4], vec![4, 2]]);
    }

    #[test]
    fn the_turns_that_the_longest_tick_would_save_count_as_spare_time() {
        let spare_percent = |on_packets| (changes(5, 0.15, |_| on_packets).1.unwrap() * 100.0).round();
        assert_eq!([0.5, 0.75, 0.9].map(spare_percent), [35.0, 10.0, 0.0]);
    }

    #[test]
    fn a_shorter_tick_that_fails_is_tried_ever_less_often() {
        // Each trial meets a load that fills the host.
        let (mut tick, mut usage) = (Tick { length: LONGEST, ..Tick::new(Time::ZERO) }, Usage::default());
        let is_trial = |&tenth: &u32| {
            let (now, tenth) = (Time::ZERO + Duration::from_millis(100) * tenth, Duration::from_millis(100));
            usage.idle += if tick.length() == LONGEST { tenth / 10 } else { Duration::ZERO };
            tick.measure(now, Some(usage), THREADS_PER_CORE);
            tick.length() < LONGEST
        };
        assert_eq!(Vec::from_iter((0..700).filter(is_trial).map(|tenth| tenth / 10)), [1, 3, 7, 15, 31, 63]);
    }

    #[test]
    fn it_shortens_step_by_step_once_the_load_has_gone_and_ends_with_the_traffic() {
        let (changes, _) = changes(20, 0.05, |second| if second < 1 { 1.0 } else { 0.1 });
        assert_eq!(changes[3..], [(2048, 4), (3072, 2), (4096, 0)]);
        let mut tick = Tick { length: LONGEST, spare: Some(0.1), ..Tick::new(Time::ZERO) };
        tick.measure(Time::ZERO, None, 0.0);
        assert_eq!((tick.length(), tick.spare()), (Duration::ZERO, None));
    }
}
