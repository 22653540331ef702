//! Every packet that has gone in and has not yet come out, in the order of sending.

use std::collections::VecDeque;
use std::hint::select_unpredictable;
use std::time::Duration;

use ferry_wire::{SwitchId, Time};
use foldhash::HashMap;

use super::{Direction, Flags, FlowId, Segment, resident};

/// A packet that is out for this long is moved aside, so that it holds up none of the rest. That counts
/// from when it went in: were it from when it should have, all would be overdue once the generator was
/// late, and the extra work would keep it late.
pub const OVERDUE_AFTER: Duration = Duration::from_millis(250);
/// An overdue packet is given up after this long, or if a list of this many is mostly still awaited.
pub const LOST_AFTER: Duration = Duration::from_secs(60);
const MAX_OVERDUE: usize = 1 << 22;
/// How exactly it is known when a packet went in.
const MILESTONE_EVERY: Duration = Duration::from_millis(1);
/// New entries are written to memory that was asked for this many entries before.
const WRITE_LEAD: usize = 16;
const BLOCK_SERIALS: u64 = u64::BITS as u64;

#[derive(Clone, Copy, Debug)]
#[repr(align(32))]
pub struct Entry {
    pub scheduled: Time,
    pub flow: FlowId,
    pub segment: Segment,
    /// The serial of the packet before this one in its flow and direction.
    pub previous: u32,
    pub switch: SwitchId,
    pub direction: Direction,
    pub fate: Fate,
}

impl Entry {
    const BLANK: Self = Self {
        scheduled: Time::NEVER,
        flow: FlowId(0),
        segment: Segment { seq: 0, ack: 0, filler_bytes: 0, flags: Flags::empty() },
        previous: 0,
        switch: SwitchId(0),
        direction: Direction::Request,
        fate: Fate::Settled,
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Awaited,
    /// Still awaited, but a refusal has come that may be its answer.
    Answered,
    /// Still awaited, but a later packet that took the same way in has come out.
    Overtaken,
    AnsweredAndOvertaken,
    Settled,
}

impl Fate {
    pub fn is_answered(self) -> bool {
        matches!(self, Self::Answered | Self::AnsweredAndOvertaken)
    }

    pub fn is_overtaken(self) -> bool {
        matches!(self, Self::Overtaken | Self::AnsweredAndOvertaken)
    }
}

/// Why a serial names no packet that is awaited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absent {
    NeverSent,
    Settled,
    /// It was settled, or it has been counted as lost already.
    Forgotten,
}

pub struct Ledger {
    /// Has every serial from `first_recent` up to `next_serial`, at its low bits.
    recent: Vec<Entry>,
    /// A bit for each of those, which takes the place of [`Fate::Settled`]. An entry is then only read when its packet comes
    /// out, and need not go back to memory. The bits of a block are cleared when its first serial is given out.
    settled: Vec<u64>,
    first_recent: u64,
    next_serial: u64,
    /// When all that was sent before each of some serials is overdue.
    milestones: VecDeque<(Time, u64)>,
    overdue_below: u64,
    overdue: Overdue,
    forgotten_below: u64,
    /// How many serials are no longer both recent and awaited.
    gone: u64,
    awaited_overdue: usize,
    /// Which packet comes after which, in the flows that have had one shed. To search a heavy flow's line for each would
    /// slow the runner, and a slow runner has longer lines.
    followers: HashMap<u32, u32>,
}

impl Ledger {
    /// Makes room for `pps` at once: growing under load would delay packets, and the tier would be blamed.
    pub fn new(pps: f64) -> Self {
        // A generator that is catching up goes faster.
        let (recent, settled) = ring((2.0 * pps * OVERDUE_AFTER.as_secs_f64()) as usize);
        Self {
            recent,
            settled,
            first_recent: 0,
            next_serial: 0,
            milestones: VecDeque::new(),
            overdue_below: 0,
            overdue: Overdue::new(),
            forgotten_below: 0,
            gone: 0,
            awaited_overdue: 0,
            followers: HashMap::default(),
        }
    }

    /// How many packets are awaited that are not overdue, and how many that are.
    pub fn awaited(&self) -> (usize, usize) {
        ((self.next_serial - self.gone) as usize, self.awaited_overdue)
    }

    #[inline]
    pub fn next_serial(&self) -> u64 {
        self.next_serial
    }

    #[inline(always)]
    pub fn push(&mut self, entry: Entry) {
        if self.next_serial.is_multiple_of(BLOCK_SERIALS) {
            self.begin_block();
        }
        let position = self.position(self.next_serial as u32);
        ferry_flows::prefetch::item(&self.recent, position + WRITE_LEAD);
        self.recent[position] = entry;
        self.next_serial += 1;
    }

    #[inline(never)]
    fn begin_block(&mut self) {
        if self.next_serial + BLOCK_SERIALS - self.first_recent > self.recent.len() as u64 {
            self.grow();
        }
        let (block, _) = self.bit(self.next_serial as u32);
        self.settled[block] = 0;
    }

    /// The entry of a packet to which nothing has happened: it is recent and awaited, no refusal has been taken for its
    /// answer, and it has neither been overtaken nor can it overtake.
    #[inline(always)]
    pub fn next_in_line(&self, serial: u32) -> Option<&Entry> {
        let entry = &self.recent[self.position(serial)];
        if !self.is_recent(serial) || self.is_marked(serial) || entry.fate != Fate::Awaited {
            return None;
        }
        // The bit of an older serial is in a cold line, and says nothing.
        let is_recent = self.is_recent(entry.previous);
        let previous = select_unpredictable(is_recent, entry.previous, serial);
        let may_overtake =
            (previous != serial) & !self.is_marked(previous) | !is_recent & (self.awaited_overdue > 0);
        (!may_overtake).then_some(entry)
    }

    /// The serial must be recent and awaited.
    #[inline(always)]
    pub fn settle_recent(&mut self, serial: u32) {
        let (block, bit) = self.bit(serial);
        self.settled[block] |= bit;
        self.gone += 1;
    }

    #[inline(always)]
    pub fn get(&mut self, serial: u32) -> Result<&mut Entry, Absent> {
        let entry = if self.is_recent(serial) {
            if self.is_marked(serial) {
                return Err(Absent::Settled);
            }
            let position = self.position(serial);
            &mut self.recent[position]
        } else {
            let position = self.find_overdue(serial)?;
            &mut self.overdue.entries[position]
        };
        if entry.fate == Fate::Settled { Err(Absent::Settled) } else { Ok(entry) }
    }

    /// The entry of a packet that is still awaited.
    pub fn peek(&self, serial: u32) -> Option<&Entry> {
        let entry = match self.is_recent(serial) {
            true if self.is_marked(serial) => return None,
            true => &self.recent[self.position(serial)],
            false => &self.overdue.entries[self.find_overdue(serial).ok()?],
        };
        (entry.fate != Fate::Settled).then_some(entry)
    }

    #[inline]
    pub fn prefetch(&self, serial: u32) {
        ferry_flows::prefetch::distant(std::slice::from_ref(self.guess(serial)), 0);
    }

    /// The entry of this serial if there is one, and otherwise any. Good only for deciding what to fetch.
    #[inline]
    pub fn guess(&self, serial: u32) -> &Entry {
        if self.awaited_overdue > 0
            && !self.is_recent(serial)
            && let Ok(position) = self.find_overdue(serial)
        {
            return &self.overdue.entries[position];
        }
        &self.recent[self.position(serial)]
    }

    /// Returns the entry as it was.
    #[inline(always)]
    pub fn settle(&mut self, serial: u32) -> Result<Entry, Absent> {
        let (is_recent, entry) = (self.is_recent(serial), self.get(serial)?);
        let before = *entry;
        if is_recent {
            self.settle_recent(serial);
        } else {
            entry.fate = Fate::Settled;
            self.awaited_overdue -= 1;
        }
        Ok(before)
    }

    /// Settles a packet that will never come out, and takes it out of its flow's line, whose `last` it may be.
    /// Otherwise a later one could overtake an earlier one unseen.
    pub fn strike_out(&mut self, serial: u32, last: &mut u32) {
        let Ok(Entry { previous, .. }) = self.settle(serial) else { return };
        if *last == serial {
            return *last = previous;
        }
        if self.followers.len() > 2 * (self.awaited().0 + self.awaited_overdue) {
            self.followers.clear();
        }
        self.note_followers(*last);
        if let Some(follower) = self.followers.remove(&serial)
            && let Ok(entry) = self.get(follower)
            && entry.previous == serial
        {
            entry.previous = previous;
            self.note_followers(follower);
        }
    }

    /// Goes back along a flow's line, as far as the part that has been noted before.
    fn note_followers(&mut self, mut later: u32) {
        while let Some(&Entry { previous, .. }) = self.peek(later)
            && previous != later
            && self.followers.insert(previous, later) != Some(later)
        {
            later = previous;
        }
    }

    pub fn oldest_recent(&self) -> Option<&Entry> {
        (self.first_recent < self.next_serial).then(|| &self.recent[self.position(self.first_recent as u32)])
    }

    /// Marks whatever should have come out before `entry` and has not.
    #[inline]
    pub fn overtake(&mut self, entry: &Entry) {
        let way_in = |entry: &Entry| (entry.flow, entry.direction, entry.switch);
        let mut serial = entry.previous;
        while let Ok(earlier) = self.get(serial)
            && !earlier.fate.is_overtaken()
            && way_in(earlier) == way_in(entry)
        {
            earlier.fate =
                if earlier.fate.is_answered() { Fate::AnsweredAndOvertaken } else { Fate::Overtaken };
            serial = earlier.previous;
        }
    }

    /// Takes a refusal as the answer to this packet, and returns the one that the next refusal would answer.
    pub fn answer(&mut self, serial: u32) -> u32 {
        let awaited = self.get(serial).ok().filter(|entry| entry.fate == Fate::Awaited);
        awaited.map_or(serial, |entry| {
            entry.fate = Fate::Answered;
            entry.previous
        })
    }

    /// A packet that a refusal was taken to answer has come out, or was shed. So the refusal was for one before it.
    #[cold]
    pub fn answer_earlier(&mut self, entry: &Entry) {
        let mut serial = entry.previous;
        while let Ok(earlier) = self.get(serial)
            && earlier.fate.is_answered()
            && earlier.previous != serial
        {
            serial = earlier.previous;
        }
        self.answer(serial);
    }

    /// The next packet to become overdue. It is still awaited.
    pub fn poll_overdue(&mut self, now: Time) -> Option<Entry> {
        self.pass_milestones(now);
        self.pass_settled();
        (self.first_recent < self.overdue_below).then(|| {
            let entry = self.recent[self.position(self.first_recent as u32)];
            self.overdue.push(self.first_recent, entry);
            self.first_recent += 1;
            self.gone += 1;
            self.awaited_overdue += 1;
            entry
        })
    }

    /// The next packet to be given up.
    pub fn poll_lost(&mut self, now: Time) -> Option<Entry> {
        if self.overdue.entries.len() >= MAX_OVERDUE && self.awaited_overdue <= MAX_OVERDUE / 2 {
            self.overdue.drop_settled();
        }
        loop {
            let (&serial, &entry) = self.overdue.serials.front().zip(self.overdue.entries.front())?;
            let patient = now < entry.scheduled + LOST_AFTER && self.overdue.entries.len() < MAX_OVERDUE;
            if entry.fate != Fate::Settled && patient {
                return None;
            }
            self.overdue.pop();
            if entry.fate != Fate::Settled {
                self.awaited_overdue -= 1;
                self.forgotten_below = serial + 1;
                return Some(entry);
            }
        }
    }

    fn pass_settled(&mut self) {
        while self.first_recent < self.next_serial {
            let (block, _) = self.bit(self.first_recent as u32);
            match (self.settled[block] >> (self.first_recent % BLOCK_SERIALS)).trailing_ones() {
                0 => return,
                settled => self.first_recent += u64::from(settled),
            }
        }
    }

    fn pass_milestones(&mut self, now: Time) {
        let overdue_at = now + OVERDUE_AFTER;
        if self.milestones.back().is_none_or(|&(last, _)| last + MILESTONE_EVERY <= overdue_at) {
            self.milestones.push_back((overdue_at, self.next_serial));
        }
        while let Some((_, serial)) = self.milestones.pop_front_if(|&mut (at, _)| at <= now) {
            self.overdue_below = serial;
        }
    }

    #[inline]
    fn position(&self, serial: u32) -> usize {
        serial as usize & (self.recent.len() - 1)
    }

    /// Where a serial is in `settled`.
    #[inline]
    fn bit(&self, serial: u32) -> (usize, u64) {
        (self.position(serial) / BLOCK_SERIALS as usize, 1 << (u64::from(serial) % BLOCK_SERIALS))
    }

    #[inline]
    fn is_marked(&self, serial: u32) -> bool {
        let (block, bit) = self.bit(serial);
        self.settled[block] & bit != 0
    }

    #[inline]
    fn is_recent(&self, serial: u32) -> bool {
        u64::from(serial.wrapping_sub(self.first_recent as u32)) < self.next_serial - self.first_recent
    }

    /// Takes `low_bits` for the latest serial that ends in them.
    #[inline(never)]
    fn find_overdue(&self, low_bits: u32) -> Result<usize, Absent> {
        let last = self.next_serial.checked_sub(1).ok_or(Absent::NeverSent)?;
        let serial =
            last.checked_sub((last as u32).wrapping_sub(low_bits).into()).ok_or(Absent::NeverSent)?;
        if serial < self.forgotten_below {
            return Err(Absent::Forgotten);
        }
        self.overdue.position(serial).ok_or(Absent::Settled)
    }

    #[cold]
    fn grow(&mut self) {
        let (larger, settled) = ring(2 * self.recent.len());
        let old = std::mem::replace(&mut self.recent, larger);
        let old_settled = std::mem::replace(&mut self.settled, settled);
        for serial in self.first_recent..self.next_serial {
            let (position, (block, _)) = (self.position(serial as u32), self.bit(serial as u32));
            self.recent[position] = old[position % old.len()];
            self.settled[block] = old_settled[block % old_settled.len()];
        }
    }
}

fn ring(least_entries: usize) -> (Vec<Entry>, Vec<u64>) {
    let entries = least_entries.next_power_of_two().max(BLOCK_SERIALS as usize);
    let mut ring = resident(entries, entries);
    ring.resize(entries, Entry::BLANK);
    (ring, vec![u64::MAX; entries / BLOCK_SERIALS as usize])
}

/// Some of the serials, in order. Finding one must be quick however many there are: a checker that
/// slowed down when packets were late would make more of them late.
struct Overdue {
    entries: VecDeque<Entry>,
    serials: VecDeque<u64>,
    popped: u64,
    /// For each block of serials from `first_block` on: which are here, and how many were pushed before them.
    blocks: VecDeque<(u64, u64)>,
    first_block: u64,
}

impl Overdue {
    /// Reserves address space only.
    fn new() -> Self {
        Self {
            entries: resident(0, MAX_OVERDUE + MAX_OVERDUE / 4).into(),
            serials: resident(0, MAX_OVERDUE + MAX_OVERDUE / 4).into(),
            popped: 0,
            blocks: VecDeque::with_capacity(MAX_OVERDUE),
            first_block: 0,
        }
    }

    fn push(&mut self, serial: u64, entry: Entry) {
        if self.blocks.is_empty() {
            self.first_block = serial / BLOCK_SERIALS;
        }
        let block = (serial / BLOCK_SERIALS - self.first_block) as usize;
        self.blocks.resize(block + 1, (0, self.popped + self.entries.len() as u64));
        self.blocks[block].0 |= 1 << (serial % BLOCK_SERIALS);
        self.entries.push_back(entry);
        self.serials.push_back(serial);
    }

    fn position(&self, serial: u64) -> Option<usize> {
        let &(here, before) =
            self.blocks.get((serial / BLOCK_SERIALS).checked_sub(self.first_block)? as usize)?;
        let bit = 1 << (serial % BLOCK_SERIALS);
        let position = (before + u64::from((here & (bit - 1)).count_ones())).checked_sub(self.popped);
        position.filter(|_| here & bit != 0).map(|position| position as usize)
    }

    #[cold]
    fn drop_settled(&mut self) {
        let all = self.serials.drain(..).zip(self.entries.drain(..));
        let awaited: Vec<_> = all.filter(|(_, entry)| entry.fate != Fate::Settled).collect();
        self.blocks.clear();
        awaited.into_iter().for_each(|(serial, entry)| self.push(serial, entry));
    }

    fn pop(&mut self) {
        self.entries.pop_front();
        self.serials.pop_front();
        self.popped += 1;
        if let Some(serial) = self.serials.front() {
            self.blocks.drain(..(serial / BLOCK_SERIALS - self.first_block) as usize);
            self.first_block = serial / BLOCK_SERIALS;
        } else {
            // Starting again from the front touches no new memory.
            self.entries.clear();
            self.serials.clear();
            self.blocks.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    fn awaited(flow: u32) -> Entry {
        Entry { scheduled: at(0), flow: FlowId(flow), fate: Fate::Awaited, ..Entry::BLANK }
    }

    #[test]
    fn a_packet_that_went_in_late_has_as_long_as_any_before_it_is_overdue() {
        let mut ledger = Ledger::new(100.0);
        ledger.push(awaited(7));
        let polled = [1000, 1249, 1250, 1251].map(|ms| ledger.poll_overdue(at(ms)).map(|entry| entry.flow));
        assert_eq!(polled, [None, None, Some(FlowId(7)), None]);
    }

    #[test]
    fn a_packet_is_not_given_up_because_millions_after_it_were_late() {
        let mut ledger = Ledger::new(10.0);
        for round in 0..5 {
            (0..1 << 20).for_each(|_| ledger.push(awaited(round)));
            for ms in [0, 250] {
                while ledger.poll_overdue(at(1000 * u64::from(round) + ms)).is_some() {}
            }
            assert!(ledger.poll_lost(at(5000)).is_none());
            assert!((1..1 << 20).all(|serial| ledger.settle(round << 20 | serial).is_ok()));
        }
        assert!((0..5).all(|round| ledger.settle(round << 20).is_ok_and(|it| it.flow == FlowId(round))));
        assert_eq!(ledger.settle(1).err(), Some(Absent::Settled));
    }

    /// A search of the line for each would take 40 billion steps.
    #[test]
    fn a_heavy_flows_shed_packets_leave_its_line_quickly_and_the_line_stays_whole() {
        let (mut ledger, mut last, began) = (Ledger::new(10.0), 299_999, std::time::Instant::now());
        (0..=last)
            .for_each(|serial: u32| ledger.push(Entry { previous: serial.saturating_sub(1), ..awaited(7) }));
        for serial in (0..=last).filter(|it| it % 10 != 0) {
            ledger.strike_out(serial, &mut last);
            assert!(began.elapsed() < Duration::from_secs(20), "only {serial} have left");
        }
        let newest = ledger.settle(last).unwrap();
        ledger.overtake(&newest);
        assert!((0..last).step_by(10).all(|serial| ledger.peek(serial).unwrap().fate.is_overtaken()));
    }

    #[test]
    fn more_packets_than_expected_are_each_settled_once() {
        let mut ledger = Ledger::new(10.0);
        for serial in 0..1000 {
            ledger.push(awaited(serial));
            while ledger.poll_overdue(at(serial.into())).is_some() {}
        }
        assert_eq!(ledger.awaited(), (250, 750));
        for serial in (0..1000).rev() {
            assert_eq!(ledger.settle(serial).map(|entry| entry.flow), Ok(FlowId(serial)));
            assert_eq!(ledger.settle(serial).err(), Some(Absent::Settled));
        }
        assert_eq!((ledger.awaited(), ledger.settle(1000).err()), ((0, 0), Some(Absent::NeverSent)));
    }
}
