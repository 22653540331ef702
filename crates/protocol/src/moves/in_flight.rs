//! A source's last packets, on their way to the next hops. If it released while they were, the
//! destination's first packets could overtake them by a shorter path.
//!
//! So it waits for the answer to a marker on each path that the slots have used. Only where it knows
//! beforehand that none can come in time does a guard time stand in for one:
//!
//! | the path | the source releases | and gives up after `hold_deadline` and |
//! | --- | --- | --- |
//! | near | on the answer | one round trip, within the longest hold |
//! | far, and longer than the destination's | on the answer | one round trip: order comes before time |
//! | far, as the destination's is | on the answer, or after the guard | the rest of the longest hold |
//! | silent | on the answer, or after the guard | its last round trip or more, within the longest hold |

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::config::LONGEST_HOLD;

use crate::worker::next_hops::{NextHops, Pending};

/// Two far paths are alike if they differ by less than this, which is at most half of their guard.
const ALIKE: Duration = Duration::from_millis(10);
/// A hold waits for no longer one, since by then the leader would ask about the move, and so abort it.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(150);
/// A silent path may have grown since it was last measured, or never have been.
const SHORTEST_GUARD: Duration = Duration::from_millis(20);

pub struct InFlight {
    /// Each marker, and the guard that may stand in for its answer.
    markers: Vec<(Pending, Duration)>,
    /// The transit times of the destination's far paths.
    theirs: BTreeMap<SocketAddr, Duration>,
    /// `hold_deadline` and what the paths add to it, once that is settled.
    longest_hold: Option<Duration>,
}

impl InFlight {
    /// All that the moving slots have sent so far.
    pub fn mark(hops: &mut NextHops) -> Self {
        let markers = hops.mark().into_iter().map(|pending| (pending, Duration::MAX)).collect();
        Self { markers, theirs: BTreeMap::new(), longest_hold: None }
    }

    pub fn is_measured(&self, hops: &NextHops) -> bool {
        self.markers.iter().all(|&(pending, _)| hops.is_measured(pending))
    }

    pub fn compare_with(&mut self, theirs: &[(SocketAddr, Duration)]) {
        self.theirs = theirs.iter().copied().collect();
    }

    /// The first call settles how long to wait for each marker. Returns how long the hold may then last, which
    /// no later change of `hold_deadline` alters.
    pub fn plan(&mut self, hops: &NextHops, hold_deadline: Duration) -> Duration {
        let room = LONGEST_HOLD.saturating_sub(hold_deadline);
        let least = SHORTEST_GUARD.saturating_sub(hold_deadline / 2);
        let plan = |(pending, guard): &mut (Pending, Duration)| {
            let path = hops.outstanding(*pending)?;
            let theirs = self.theirs.get(&pending.via).copied().unwrap_or_default();
            let (extension, is_guarded) = match path.transit {
                None if path.silent => (path.round_trip.min(room).max(least), true),
                None => (path.round_trip.min(room), false),
                Some(own) if own.saturating_sub(theirs) < ALIKE => (room, true),
                Some(_) => (path.round_trip.min(LONGEST_ROUND_TRIP), false),
            };
            *guard = if is_guarded { hold_deadline / 2 + extension } else { Duration::MAX };
            Some(extension)
        };
        *self.longest_hold.get_or_insert_with(|| {
            hold_deadline + self.markers.iter_mut().filter_map(plan).max().unwrap_or_default()
        })
    }

    /// How long after its packets have left the source may release, unless more answers come.
    pub fn wait(&self, hops: &NextHops) -> Duration {
        let outstanding = self.markers.iter().filter(|&&(pending, _)| hops.outstanding(pending).is_some());
        outstanding.map(|&(_, guard)| guard).max().unwrap_or_default()
    }
}
