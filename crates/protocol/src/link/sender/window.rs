//! Congestion control: how far a link's marks may run ahead of their echoes, and how fast.
//!
//! Heavy loss halves the window, and it grows as bundles arrive. A window that has been cut is also *paced*: it leaves
//! spread over a round trip, since a queue may be far shorter than its path. One that is smaller than a datagram
//! thus sends one every few round trips, which is how hundreds of switches can share a slow link.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use ferry_wire::Time;

use crate::timing::{STALL, Timing, before};

/// It grows by this part of what arrives.
const GROWTH: u64 = 16;
/// A path may lose this part of what it is sent, and so many datagrams more, before that is taken for a full queue.
const TOLERATED_LOSS: u64 = 16;
const TOLERATED_DATAGRAMS: u64 = 4;
/// How many reported gaps are remembered, in case they fill. A busy link that reorders has thousands in a second.
const KEPT_GAPS: usize = 4096;
/// A small tier waits less than this for a probe anyway, and any sooner its full links jam more often.
const EARLIEST_PROBE: Duration = Duration::from_millis(10);
/// A full window that has drawn no echo for two round trips and this long lets one more datagram go.
const ONE_MORE_AFTER: Duration = Duration::from_millis(5);
/// A turn that comes this late may still send all that fell due. So may one that has waited for the host's tick.
const SLACK: Duration = Duration::from_micros(100);

pub struct Window {
    /// How much the network has lately carried at once, and the last mark that was sent before that was halved.
    bytes: u64,
    halved_at: u64,
    /// What has lately been lost, beyond the part that is tolerated.
    missed_bytes: u64,
    /// In the order of their marks.
    gaps: VecDeque<Gap>,
    /// What has come after it was reported missing, and has yet to be set against a loss.
    late_bytes: u64,
    round_trip: Duration,
    /// The mark by which that is being measured, and when it was sent.
    timed: Option<(u64, Time)>,
    /// The same for any mark. Its echo may have been gathered, so it shows only that the round trip is no longer.
    bounding: Option<(u64, Time)>,
    /// When the last datagram went, if the window was cut then.
    spent_at: Time,
    /// When the next datagram may go.
    pub next_at: Time,
}

/// Marks that were reported missing.
struct Gap {
    marks: Range<u64>,
    /// How much of it has not come since.
    bytes: u64,
    /// The window that it halved, or zero.
    halved_bytes: u64,
}

impl Window {
    pub fn fx(&self) -> String { format!("cwnd={} crtt={:?}", self.bytes, self.round_trip) }
    pub fn new() -> Self {
        Self {
            bytes: u64::MAX,
            halved_at: 0,
            missed_bytes: 0,
            gaps: VecDeque::new(),
            late_bytes: 0,
            round_trip: Duration::ZERO,
            timed: None,
            bounding: None,
            spent_at: Time::ZERO,
            next_at: Time::ZERO,
        }
    }

    pub fn bytes(&self, timing: &Timing) -> u64 {
        self.bytes.min(timing.window_bytes)
    }

    /// How long it takes to carry so much.
    pub fn time_for(&self, bytes: u64) -> Duration {
        self.round_trip.mul_f64(bytes as f64 / self.bytes.max(1) as f64)
    }

    /// A worker echoes a full window at once. But the probes of many switches must not fill the link.
    pub fn echo_overdue_after(&self, timing: &Timing) -> Duration {
        let usual = timing.probe_after();
        let early = (self.round_trip * 2 + usual / 3).max(EARLIEST_PROBE);
        if self.bytes < timing.window_bytes { usual.min(early) } else { usual }
    }

    /// For a full window whose echo has been due since then. Never, unless it has been cut.
    pub fn one_more_at(&self, quiet_since: Time, timing: &Timing) -> Time {
        let at = quiet_since.max(self.spent_at) + self.round_trip * 2 + ONE_MORE_AFTER;
        if self.bytes < timing.window_bytes { at } else { Time::NEVER }
    }

    /// So many bytes are sent. The mark is urgent if the worker is asked to echo it at once.
    pub fn spend(&mut self, now: Time, bytes: usize, mark: u64, is_urgent: bool, timing: &Timing) {
        if self.bytes < timing.window_bytes {
            self.timed = self.timed.or(is_urgent.then_some((mark, now)));
            self.bounding.get_or_insert((mark, now));
            // Somewhat faster than a window in a round trip, or it could not be filled.
            let gap = self.round_trip.mul_f64(0.8 * bytes as f64 / self.bytes as f64);
            let since = self.next_at.max(before(now, SLACK + timing.tick));
            (self.spent_at, self.next_at) = (now, since + gap);
        }
    }

    pub fn handle_arrived(&mut self, now: Time, marks: Range<u64>, timing: &Timing) {
        let bytes = marks.end - marks.start;
        self.bytes = self.bytes(timing) + bytes.div_ceil(GROWTH);
        self.missed_bytes = self.missed_bytes.saturating_sub(bytes / TOLERATED_LOSS);
        // A pace that is far too slow keeps the window from filling, and so no mark would be urgent enough to correct it.
        // Twice the time leaves room for the queue that a full window makes.
        if let Some((_, sent_at)) = self.bounding.take_if(|(mark, _)| *mark <= marks.end)
            && self.timed.is_none()
        {
            self.round_trip = self.round_trip.min((now - sent_at) * 2);
        }
        // A link that has emptied takes its marks for arrived, and that is no measure.
        if let Some((mark, sent_at)) = self.timed.take_if(|(mark, _)| *mark <= marks.end)
            && mark > marks.start
        {
            self.round_trip = (now - sent_at).min(STALL);
        }
    }

    /// A queue on the way may have overflowed. If all that is lost came again as fast, little else would ever get through.
    /// But a path that only loses a datagram now and then must keep its window, or it could not carry its traffic.
    /// True if it has halved the window.
    pub fn handle_missed(
        &mut self,
        marks: Range<u64>,
        last_mark: u64,
        datagram_bytes: usize,
        timing: &Timing,
    ) -> bool {
        self.timed.take_if(|(mark, _)| *mark <= marks.end);
        let tolerated_bytes = TOLERATED_DATAGRAMS * datagram_bytes as u64;
        let mut gap = Gap { bytes: marks.end - marks.start, marks, halved_bytes: 0 };
        let excused_bytes = self.late_bytes.min(gap.bytes);
        self.late_bytes -= excused_bytes;
        self.missed_bytes = (self.missed_bytes + gap.bytes - excused_bytes).min(2 * tolerated_bytes);
        if self.missed_bytes > tolerated_bytes && gap.marks.end > self.halved_at {
            gap.halved_bytes = self.bytes(timing);
            (self.bytes, self.halved_at) = (timing.least_window_bytes.max(self.bytes(timing) / 2), last_mark);
        }
        if self.gaps.len() == KEPT_GAPS {
            self.gaps.pop_front();
        }
        let has_halved = gap.halved_bytes > 0;
        self.gaps.insert(self.gaps.partition_point(|it| it.marks.start <= gap.marks.start), gap);
        has_halved
    }

    /// If this mark was reported missing, it was only late, and no sign of a full queue. What its gap cost the window is
    /// given back, and later losses are set against it, so that only those count that never come. True if it was.
    pub fn handle_late(&mut self, mark: u64, datagram_bytes: usize, timing: &Timing) -> bool {
        let earlier = self.gaps.partition_point(|gap| gap.marks.start < mark);
        if let Some(gap) = self.gaps.range_mut(..earlier).next_back().filter(|gap| mark <= gap.marks.end) {
            let bytes = gap.bytes.min(datagram_bytes as u64);
            gap.bytes -= bytes;
            self.late_bytes = (self.late_bytes + bytes).min(timing.window_bytes / 4);
            if gap.bytes == 0 {
                self.bytes = self.bytes.max(std::mem::take(&mut gap.halved_bytes));
            }
            return true;
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::ConfigFile;
    use ferry_wire::table::RoutingTable;

    use super::*;

    const DATAGRAM: u64 = 1400;

    #[test]
    fn a_switch_that_keeps_to_a_tick_sends_a_ticks_worth_of_a_cut_window_in_each_turn() {
        let timing = Timing::new(&RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap()));
        let datagrams = [0, 8].map(|tick_ms| {
            let timing = Timing { tick: Duration::from_millis(tick_ms), ..timing };
            let (now, round_trip) = (Time::ZERO + Duration::from_secs(1), Duration::from_millis(10));
            let mut window = Window { bytes: 50 * DATAGRAM, round_trip, ..Window::new() };
            let spend = |&mark: &u64| {
                window.spend(now, DATAGRAM as usize, mark, false, &timing);
                window.next_at > now
            };
            (1..100).find(spend)
        });
        assert_eq!(datagrams, [Some(1), Some(51)]);
    }

    #[test]
    fn heavy_loss_halves_the_window_once_for_all_that_was_on_its_way() {
        let timing = Timing::new(&RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap()));
        let mut window = Window::new();
        let mut after_losing = |datagrams: Range<u64>, sent: u64| {
            let marks = datagrams.start * DATAGRAM..datagrams.end * DATAGRAM;
            window.handle_missed(marks, sent * DATAGRAM, DATAGRAM as usize, &timing);
            timing.window_bytes / window.bytes(&timing)
        };
        assert_eq!(after_losing(0..2, 100), 1);
        assert_eq!(after_losing(10..20, 100), 2);
        assert_eq!(after_losing(30..40, 150), 2);
        assert_eq!(after_losing(110..120, 200), 4);
    }
}
