//! Whether the network under a link meets Ferry's requirements, as far as the link's own traffic shows.
//!
//! It is only reported: nothing is decided by it. A stall or a cut also loses datagrams and leaves a backlog, so each fault
//! must show more than once, while the worker is answering.

use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::api::LinkFault;

/// A fault is reported once it has shown at this many reviews, with less than [`REMEMBERED`] from each to the next.
const SIGHTINGS: u8 = 4;
const REMEMBERED: Duration = Duration::from_secs(10);
/// A link is too slow if its oldest packet is this old while it has more to send, and its worker has time to spare.
pub const LONGEST_BACKLOG: Duration = Duration::from_millis(250);

const FAULTS: [LinkFault; 3] = [LinkFault::Slow, LinkFault::Lossy, LinkFault::Reordering];

#[derive(Default)]
pub struct Fitness {
    /// For each of [`FAULTS`].
    sightings: [Sightings; 3],
    /// Since it was last taken.
    shortest_round_trip: Option<Duration>,
}

#[derive(Default)]
struct Sightings {
    is_new: bool,
    count: u8,
    last_at: Time,
}

impl Fitness {
    /// The link has seen a sign of this.
    pub fn note(&mut self, fault: LinkFault) {
        self.sightings[fault as usize].is_new = true;
    }

    #[inline]
    pub fn note_round_trip(&mut self, took: Duration) {
        self.shortest_round_trip = Some(self.shortest_round_trip.map_or(took, |it| it.min(took)));
    }

    /// None if nothing has been acknowledged since the last call.
    pub fn take_shortest_round_trip(&mut self) -> Option<Duration> {
        self.shortest_round_trip.take()
    }

    /// Counts what has been noted since the last call, unless the link has been `disturbed`. Returns the faults to report.
    pub fn review(&mut self, now: Time, is_disturbed: bool) -> impl Iterator<Item = LinkFault> {
        for it in &mut self.sightings {
            if now - it.last_at >= REMEMBERED {
                it.count = 0;
            }
            if std::mem::take(&mut it.is_new) && !is_disturbed {
                (it.count, it.last_at) = (it.count.saturating_add(1), now);
            }
        }
        let shown = FAULTS.map(|fault| self.sightings[fault as usize].count >= SIGHTINGS);
        FAULTS.into_iter().filter(move |&fault| shown[fault as usize])
    }
}
