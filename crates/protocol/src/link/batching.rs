//! How far apart a link's part-filled bundles go.
//!
//! A datagram costs each end, and the network between them, as much as dozens of packets do. Whichever is short of time
//! needs the packets in fewer datagrams, and the sign of it is that datagrams queue: in the network, in a socket, or for a
//! shared core. So each end of a link wants a *gap* of a fixed multiple of the time that its input has lately queued. A
//! longer gap frees time, which shortens the queues, so the gap settles by itself at what the load requires. With time to
//! spare it is a fraction of a millisecond, and a link that has been idle for the gap sends at once.
//!
//! The links of one switch send their part-filled bundles [at the same moments](next_flush).

use std::ops::RangeInclusive;
use std::time::Duration;

use ferry_wire::{SwitchId, Time};

use crate::timing::Timing;

/// The gap is this many times the queueing delay.
const MULTIPLE: u32 = 16;
/// That is averaged over about this long.
const MEMORY: Duration = Duration::from_millis(100);
/// A longer delay counts as this. It may be a stall, which fewer datagrams would not have prevented.
const LONGEST_DELAY: Duration = Duration::from_millis(1);
/// A node is short of CPU if this share of its input queues for longer than any [tick](crate::moderation) explains.
const CROWDED_SHARE: f32 = 0.25;
/// Each of these that such a share exceeds doubles the default `linger`. A linger of 32 ms leaves no room for a hold, so the second
/// step comes only when the wait and a linger of 16 ms have used up the 50 ms of a pause anyway.
const CROWDED_DELAYS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(34)];
/// A gap stands for as many of those steps as it has multiples of this, which is more than any delay calls for.
const CROWDED_GAP: Duration = Duration::from_millis(50);
/// Two clocks drift apart by less than one part in this many.
const DRIFT: u32 = 1000;

/// From when a link with this `gap` may send its next part-filled bundle, and by when it should.
///
/// If each link kept its own time, every turn of a switch would send a few datagrams, with a system call of their own and
/// with the kernel's code out of the cache again. So the gap is rounded up to `linger`, or a half of that, or a quarter and so
/// on, and the link sends at multiples of that period. Links with different gaps then still meet. Each switch counts from
/// another moment, or all would send to a worker at once.
pub fn next_flush(
    flushed_at: Time,
    gap: Duration,
    switch: SwitchId,
    timing: &Timing,
) -> RangeInclusive<Time> {
    if !timing.is_large || gap.min(timing.linger).is_zero() {
        let gap = gap.min(timing.linger);
        // Sending a little early saves waking once for each link.
        return flushed_at + gap.saturating_sub(gap / 4)..=flushed_at + gap;
    }
    let steps = gap.as_millis() as u32 / CROWDED_GAP.as_millis() as u32;
    let linger = timing.crowded_linger.min(timing.linger * (2 * steps).max(1));
    let [longest, linger, gap] =
        [timing.crowded_linger, linger, gap.min(linger)].map(|it| it.as_nanos() as u64);
    let period = linger >> (linger / gap).ilog2();
    // Multiples of the golden ratio spread evenly, whichever ids are in use.
    let offset = (longest * u64::from(switch.0.wrapping_mul(40_503))) >> u16::BITS;
    let offset = if timing.tick.is_zero() { offset } else { timing.tick.as_nanos() as u64 * u64::from(switch.0 % 2) };
    let latest = flushed_at.as_nanos() + period;
    let due = Time::from_nanos(latest - (latest + offset) % period);
    due..=due
}

#[derive(Clone, Default)]
pub struct Batching {
    delay_s: f32,
    /// How much of its input has lately queued for over each of the [`CROWDED_DELAYS`].
    late_shares: [f32; CROWDED_DELAYS.len()],
    measured_at: Time,
    /// How long a switch that is short of CPU leaves its input unread. That much queueing is no sign of the shortage.
    pub tick: Duration,
}

impl Batching {
    pub fn measure(&mut self, now: Time, queued_for: Duration) {
        let weight = (now - std::mem::replace(&mut self.measured_at, now)).div_duration_f32(MEMORY).min(1.0);
        self.delay_s += weight * (queued_for.min(LONGEST_DELAY).as_secs_f32() - self.delay_s);
        for (share, delay) in self.late_shares.iter_mut().zip(CROWDED_DELAYS) {
            // One stall, however long, is no shortage of CPU.
            *share +=
                (weight * (f32::from(queued_for > self.tick + delay) - *share)).min(CROWDED_SHARE / 2.0);
        }
    }

    pub fn is_fresh(&self, now: Time) -> bool {
        now - self.measured_at < MEMORY
    }

    fn steps(&self) -> u32 {
        self.late_shares.iter().filter(|&&share| share > CROWDED_SHARE).count() as u32
    }

    /// For a switch. While its links send only every other `linger` or less often, it needs few turns in between.
    pub fn choose_tick(&mut self, now: Time, sends_datagrams: bool, timing: &Timing) -> Duration {
        let is_crowded = timing.crowded_linger > timing.linger && self.is_fresh(now) && self.steps() > 0;
        self.tick = if is_crowded && sends_datagrams { timing.linger / 2 } else { Duration::ZERO };
        self.tick
    }

    /// The gap that this input calls for.
    pub fn gap(&self) -> Duration {
        (Duration::from_micros((self.delay_s * 1e6) as u64) * MULTIPLE).max(CROWDED_GAP * self.steps())
    }

    /// The gap that a worker asks for. It takes only the first step, since its input also queues whenever it is behind.
    pub fn asked_gap(&self) -> Duration {
        self.gap().min(CROWDED_GAP)
    }
}

/// Tells how long datagrams from another host have queued, without knowing its clock or its distance: by how much longer
/// each has taken than the quickest (as in LEDBAT, RFC 6817). The quickest is slowly forgotten, since clocks drift.
#[derive(Clone, Default)]
pub struct Transit {
    /// When the last came, and the difference of the two clocks' readings for it.
    last: Option<(Time, u32)>,
    queued_for: Duration,
}

impl Transit {
    pub fn queued_for(&mut self, now: Time, sent_us: u32) -> Duration {
        let transit_us = wrapping_us(now).wrapping_sub(sent_us);
        if let Some((then, before_us)) = self.last.replace((now, transit_us)) {
            let longer_us = transit_us.wrapping_sub(before_us).cast_signed();
            let forgotten_ns = (now - then).as_nanos() as i64 / i64::from(DRIFT);
            let ns = self.queued_for.as_nanos() as i64 + i64::from(longer_us) * 1000 - forgotten_ns;
            self.queued_for = Duration::from_nanos(ns.max(0) as u64);
        }
        self.queued_for
    }
}

/// A clock's reading, as a bundle carries it.
pub fn wrapping_us(now: Time) -> u32 {
    (now.as_nanos() / 1000) as u32
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn large_tier(linger: Option<Duration>) -> Timing {
        let mut config = ferry_wire::ConfigFile::default().resolve([1, 2]).unwrap();
        (config.switches, config.timing.linger) = (200, linger);
        Timing::new(&ferry_wire::table::RoutingTable::new(0, config))
    }

    #[test]
    fn only_a_node_that_is_short_of_cpu_exceeds_the_default_linger_and_none_exceeds_one_that_is_set() {
        let waits_ms = |(queued_us, linger)| {
            let mut batching = Batching::default();
            (1..=10).for_each(|it| {
                batching.measure(Time::ZERO + MEMORY / 10 * it, Duration::from_micros(queued_us))
            });
            [batching.gap(), batching.asked_gap()].map(|gap| wait_ms(gap, linger))
        };
        let set = Some(Duration::from_millis(8));
        assert_eq!([(1500, None), (3000, None), (3000, set)].map(waits_ms), [[8; 2], [16; 2], [8; 2]]);
        assert_eq!(
            [(33_000, None), (90_000, None), (90_000, set)].map(waits_ms),
            [[16; 2], [32, 16], [8; 2]]
        );
    }

    #[test]
    fn one_stall_does_not_lengthen_the_linger() {
        let mut batching = Batching::default();
        batching.measure(Time::ZERO + MEMORY, MEMORY);
        assert_eq!(wait_ms(batching.gap(), None), 8);
    }

    #[test]
    fn a_switch_takes_fewer_turns_only_for_as_long_as_it_is_short_of_cpu() {
        let (mut batching, mut now, timing) = (Batching::default(), Time::ZERO, large_tier(None));
        let ticks_ms = [1, 3, 1].map(|waits_for_core_ms| {
            for _ in 0..200 {
                let wait =
                    batching.choose_tick(now, true, &timing) + Duration::from_millis(waits_for_core_ms);
                now = now + wait;
                batching.measure(now, wait);
            }
            batching.tick.as_millis()
        });
        assert_eq!(ticks_ms, [0, 4, 0]);
    }

    fn wait_ms(gap: Duration, linger: Option<Duration>) -> u128 {
        (*next_flush(Time::ZERO, gap, SwitchId(0), &large_tier(linger)).end() - Time::ZERO).as_millis()
    }

    #[test]
    fn the_links_of_a_switch_send_together_within_linger_and_other_switches_at_other_moments() {
        let timing @ Timing { linger, .. } = large_tier(None);
        let moments = |switch| {
            BTreeSet::from_iter((0..64).map(|link| {
                let (flushed_at, gap) = (Time::ZERO + linger / 64 * link, linger / 3 * (1 + link % 4));
                let due = *next_flush(flushed_at, gap, SwitchId(switch), &timing).end();
                assert!(due > flushed_at && due - flushed_at <= linger);
                due.as_nanos() % linger.as_nanos() as u64
            }))
        };
        assert!((0..200).all(|switch| moments(switch).len() == 2));
        assert_eq!(BTreeSet::from_iter((0..200).flat_map(moments)).len(), 400);
    }

    #[test]
    fn the_gap_follows_the_queue_and_not_the_distance_the_clocks_or_one_stall() {
        let (mut batching, mut transit, mut now) = (Batching::default(), Transit::default(), Time::ZERO);
        // The sender's clock is slow, and wraps.
        let mut clock_us = u32::MAX - 100_000;
        let mut gap_ms = |queues_us: &[u32], rounds| {
            for queue_us in queues_us.repeat(rounds) {
                (now, clock_us) = (now + Duration::from_millis(2), clock_us.wrapping_add(1999));
                batching.measure(now, transit.queued_for(now, clock_us.wrapping_sub(queue_us)));
            }
            batching.gap().as_secs_f32().mul_add(1000.0, 0.5) as u32
        };
        assert_eq!([gap_ms(&[0], 5000), gap_ms(&[0, 500], 200), gap_ms(&[0], 500)], [0, 4, 0]);
        assert_eq!(gap_ms(&[1_000_000, 0], 1), 0);
    }
}
