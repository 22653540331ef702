//! Congestion control: how far a link's marks may run ahead of their echoes, and how fast.
//!
//! Heavy loss halves the window, and it grows as bundles arrive. A window that has been cut is also *paced*: it leaves
//! spread over a round trip, since a queue may be far shorter than its path. One that is smaller than a datagram
//! thus sends one every few round trips, which is how hundreds of switches can share a slow link.

use std::ops::Range;
use std::time::Duration;

use ferry_wire::Time;

use crate::pace::{Pace, STALL};

/// It grows by this part of what arrives.
const GROWTH: u64 = 16;
/// A path may lose this part of what it is sent, and so many datagrams more, before that is taken for a full queue.
const TOLERATED_LOSS: u64 = 16;
const TOLERATED_DATAGRAMS: u64 = 4;
/// A turn that comes this late may still send all that fell due.
const SLACK: Duration = Duration::from_micros(100);

pub struct Window {
    /// How much the network has lately carried at once, and the last mark that was sent before that was halved.
    bytes: u64,
    halved_at: u64,
    /// What has lately been lost, beyond the part that is tolerated.
    missed_bytes: u64,
    round_trip: Duration,
    /// The mark by which that is being measured, and when it was sent.
    timed: Option<(u64, Time)>,
    /// When the next datagram may go.
    pub next_at: Time,
}

impl Window {
    pub fn new() -> Self {
        Self {
            bytes: u64::MAX,
            halved_at: 0,
            missed_bytes: 0,
            round_trip: Duration::ZERO,
            timed: None,
            next_at: Time::ZERO,
        }
    }

    pub fn bytes(&self, pace: &Pace) -> u64 {
        self.bytes.min(pace.window_bytes)
    }

    /// So many bytes are sent. The mark is given if the worker is asked to echo it at once.
    pub fn spend(&mut self, now: Time, bytes: usize, urgent_mark: Option<u64>, pace: &Pace) {
        if self.bytes < pace.window_bytes {
            self.timed = self.timed.or(urgent_mark.map(|mark| (mark, now)));
            // Somewhat faster than a window in a round trip, or it could not be filled.
            let gap = self.round_trip.mul_f64(0.8 * bytes as f64 / self.bytes as f64);
            let since = if now - self.next_at > SLACK {
                Time::ZERO + (now - Time::ZERO).saturating_sub(SLACK)
            } else {
                self.next_at
            };
            self.next_at = since + gap;
        }
    }

    pub fn handle_arrived(&mut self, now: Time, marks: Range<u64>, pace: &Pace) {
        let bytes = marks.end - marks.start;
        self.bytes = self.bytes(pace) + bytes.div_ceil(GROWTH);
        self.missed_bytes = self.missed_bytes.saturating_sub(bytes / TOLERATED_LOSS);
        // A link that has emptied takes its marks for arrived, and that is no measure.
        if let Some((mark, sent_at)) = self.timed.take_if(|(mark, _)| *mark <= marks.end)
            && mark > marks.start
        {
            self.round_trip = (now - sent_at).min(STALL);
        }
    }

    /// A queue on the way may have overflowed. If all that is lost came again as fast, little else would ever get through.
    /// But a path that only loses a datagram now and then must keep its window, or it could not carry its traffic.
    pub fn handle_missed(&mut self, marks: Range<u64>, last_mark: u64, datagram_bytes: usize, pace: &Pace) {
        self.timed.take_if(|(mark, _)| *mark <= marks.end);
        let tolerated_bytes = TOLERATED_DATAGRAMS * datagram_bytes as u64;
        self.missed_bytes = (self.missed_bytes + (marks.end - marks.start)).min(2 * tolerated_bytes);
        if self.missed_bytes > tolerated_bytes && marks.end > self.halved_at {
            (self.bytes, self.halved_at) = (pace.least_window_bytes.max(self.bytes(pace) / 2), last_mark);
        }
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::ConfigFile;
    use ferry_wire::table::Table;

    use super::*;

    const DATAGRAM: u64 = 1400;

    #[test]
    fn heavy_loss_halves_the_window_once_for_all_that_was_on_its_way() {
        let pace = Pace::new(&Table::new(0, ConfigFile::default().resolve([1, 2]).unwrap()));
        let mut window = Window::new();
        let mut after_losing = |datagrams: Range<u64>, sent: u64| {
            let marks = datagrams.start * DATAGRAM..datagrams.end * DATAGRAM;
            window.handle_missed(marks, sent * DATAGRAM, DATAGRAM as usize, &pace);
            pace.window_bytes / window.bytes(&pace)
        };
        assert_eq!(after_losing(0..2, 100), 1);
        assert_eq!(after_losing(10..20, 100), 2);
        assert_eq!(after_losing(30..40, 150), 2);
        assert_eq!(after_losing(110..120, 200), 4);
    }
}
