//! Which of a link's datagrams are lost, and which have only been overtaken.
//!
//! A gap in the marks is taken for a loss once it has been open for twice as long as gaps have lately taken to fill.
//! On a path that keeps order none ever fills, since a retransmit has a new mark, so there nothing waits.
//!
//! A worker's gaps are between the bundles that it reads. A switch's are between one echo and the next, where the marks
//! of overtaken acks would lie.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use ferry_wire::Time;

/// Half of a pause. A datagram that comes later than this is as good as lost.
const LONGEST_WAIT: Duration = Duration::from_millis(25);

#[derive(Clone, Default)]
pub struct Gaps {
    /// Oldest first, each with when it opened. One that has been taken for lost is kept for a while, to see if it fills.
    open: VecDeque<(Range<u64>, Time)>,
    /// Those before this mark have been taken for lost.
    lost_before: u64,
    /// The wait that a late datagram last called for, and when. It halves with every second since.
    wait: (Duration, Time),
}

impl Gaps {
    pub fn open(&mut self, now: Time, marks: Range<u64>) {
        let is_over =
            |gap: &mut (Range<u64>, Time)| gap.0.start < self.lost_before && now - gap.1 > LONGEST_WAIT;
        while self.open.pop_front_if(is_over).is_some() {}
        self.insert(self.open.len(), marks, now);
    }

    /// These marks have come after a later one.
    pub fn fill(&mut self, now: Time, marks: &Range<u64>) {
        let position = self.open.partition_point(|(gap, _)| gap.end <= marks.start);
        let found = self.open.get(position).filter(|(gap, _)| gap.start < marks.end);
        let Some((gap, opened_at)) = found.cloned() else { return };
        self.open.remove(position);
        self.insert(position, marks.end..gap.end, opened_at);
        self.insert(position, gap.start..marks.start, opened_at);
        let wait = ((now - opened_at) * 2).min(LONGEST_WAIT);
        if now - opened_at <= LONGEST_WAIT && wait >= self.wait(now) {
            self.wait = (wait, now);
        }
    }

    fn insert(&mut self, position: usize, marks: Range<u64>, opened_at: Time) {
        // A probe takes one mark, and has no packets.
        if marks.end.saturating_sub(marks.start) > 1 {
            self.open.insert(position, (marks, opened_at));
        }
    }

    fn wait(&self, now: Time) -> Duration {
        let (wait, since) = self.wait;
        wait / (1 << (now - since).as_secs().min(31))
    }

    /// Whether any gap that holds this mark has been taken for a loss.
    pub fn has_given_up(&self, mark: u64) -> bool {
        mark <= self.lost_before
    }

    /// The first gap that may yet fill, and when it will be taken for a loss.
    pub fn in_doubt(&self, now: Time) -> Option<(Range<u64>, Time)> {
        let position = self.open.partition_point(|(gap, _)| gap.start < self.lost_before);
        self.open.get(position).map(|(gap, opened_at)| (gap.clone(), *opened_at + self.wait(now)))
    }

    /// The next gap that has not filled in time.
    pub fn poll_lost(&mut self, now: Time) -> Option<Range<u64>> {
        let (gap, _) = self.in_doubt(now).filter(|&(_, due)| due <= now)?;
        self.lost_before = gap.end;
        Some(gap)
    }
}
