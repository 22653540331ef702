//! A worker's rings, and the order in which it reads them.

use std::collections::VecDeque;
use std::sync::atomic::{Ordering, fence};

use ferry_wire::datagram::{Admit, Origin, Stamp};
use ferry_wire::{SwitchId, Time};

use crate::membership::directory::Directory;
use crate::ring::{Closed, Offer, Position, Reader, Ring};
use crate::slots::releases::Releases;

/// The most that a pass reads, for each packet that fits a turn. That is four turns of the smallest packets.
const WORDS_PER_PASS: u64 = 32;
/// Or this many turns of those that the last pass had. Otherwise a turn would have only a handful of large packets.
const TURNS_PER_PASS: u64 = 2;
/// A ring's runs are prefetched this many rings before they are read. Of a burst for many rings, many lines never arrive.
const RINGS_AHEAD: usize = 3;

#[derive(Default)]
pub struct Rings {
    /// By the id of the switch, each with the origin of its packets, but for when they arrived.
    pub(super) readers: Vec<Option<(Origin, Reader)>>,
    /// What is left of this pass: each switch, and how many words to leave unread.
    pub(super) pass: VecDeque<(SwitchId, u64)>,
    pub(super) leaves_some: bool,
    /// The addresses of the pass's runs that have yet to be prefetched.
    unfetched: VecDeque<std::ops::Range<usize>>,
    /// How many bytes have been prefetched and not read.
    fetched_bytes: usize,
    /// The words and the packets that this pass has read.
    pub(super) read: (u64, u64),
    /// Whether the pass has taken more than one turn, so that much may have been written since it began.
    pub is_pass_long: bool,
    /// One for each pass while there is a backlog, oldest first.
    looks: VecDeque<Look>,
    /// When the last pass began.
    looked_at: Time,
    /// Those that have been read in this turn.
    pub(super) unacknowledged: Vec<SwitchId>,
    /// Whether packets have been set aside whose switch is pressed.
    pub(super) is_pressed: bool,
    /// The rings are not read until then.
    pub(super) rest_until: Time,
}

/// Where each switch's backlog ended as a pass began.
struct Look {
    /// What the look before it did not have came after this.
    since: Time,
    ends: Vec<(SwitchId, u64)>,
}

impl Rings {
    pub fn count(&self) -> usize {
        self.readers.iter().flatten().count()
    }

    pub fn open(&mut self, switch: SwitchId, offer: &Offer, ring: Ring) {
        let (incarnation, link) = (offer.switch.incarnation, offer.link);
        let origin =
            Origin { switch, incarnation, link, bundle: 0, by_ring: true, arrived: Stamp::default() };
        self.readers.resize_with(self.readers.len().max(switch.index() + 1), || None);
        let known = &mut self.readers[switch.index()];
        if known.as_ref().is_none_or(|(known, _)| known.incarnation <= incarnation) {
            *known = Reader::new(ring).map(|reader| (origin, reader));
        }
    }

    /// Lets go of the rings of switches that have left.
    pub fn follow(&mut self, directory: &Directory) {
        for reader in &mut self.readers {
            reader.take_if(|&mut (Origin { switch, incarnation, .. }, _)| {
                directory.path_to_life(switch, incarnation).is_none()
            });
        }
    }

    /// Whether the last turn had no time for all that it found.
    pub fn have_backlog(&self) -> bool {
        self.leaves_some || !self.pass.is_empty()
    }

    /// About when the oldest packets of that backlog came. Never, if there is none.
    pub fn backlog_since(&self) -> Time {
        let since = self.looks.front().map_or(self.looked_at, |look| look.since);
        if self.have_backlog() { since } else { Time::NEVER }
    }

    /// As of the last look.
    pub fn unread_bytes(&self) -> usize {
        self.readers.iter().flatten().map(|(_, reader)| reader.unread() as usize * size_of::<u64>()).sum()
    }

    pub fn have_news(&self, now: Time) -> bool {
        now >= self.rest_until
            && (!self.pass.is_empty() || self.readers.iter().flatten().any(|(_, reader)| reader.has_news()))
    }

    /// A switch wakes only a worker that has read everything, so one that leaves its rings unread needs a timer.
    pub fn wake_at(&self, now: Time) -> Time {
        if now < self.rest_until { self.rest_until } else { Time::NEVER }
    }

    /// Has each switch wake this worker with whatever it writes next.
    pub fn ask_to_be_woken(&mut self) {
        self.readers.iter_mut().flatten().for_each(|(_, reader)| reader.ask_to_be_woken());
        fence(Ordering::SeqCst);
    }

    /// See [`Reader::set_aside`].
    pub fn set_aside(&mut self, switch: SwitchId, run: Position, packets: u128, wanted_at_once: bool) {
        if let Some((_, reader)) = &mut self.readers[switch.index()] {
            reader.set_aside(run, packets, wanted_at_once);
            self.is_pressed |= reader.is_pressed();
        }
    }

    /// The switch sees that, and takes back what has not been acknowledged.
    pub(super) fn close(&mut self, switch: SwitchId) {
        self.readers[switch.index()] = None;
    }

    pub(super) fn begin_pass(&mut self, releases: &mut Releases, now: Time, packets_per_turn: u64) {
        ferry_flows::Guess::turn_knobs();
        let (words, packets) = std::mem::take(&mut self.read);
        let most_words = packets_per_turn * WORDS_PER_PASS.max(TURNS_PER_PASS * words / packets.max(1));
        let since = std::mem::replace(&mut self.looked_at, now);
        (self.leaves_some, self.is_pass_long) = (false, false);
        self.readers.iter().flatten().for_each(|(_, reader)| reader.prefetch_position());
        for switch in (0..self.readers.len() as u16).map(SwitchId) {
            let Some((_, reader)) = &mut self.readers[switch.index()] else { continue };
            if let Some(version) = reader.take_version() {
                releases.handle_version(switch, version);
            }
            match reader.look() {
                Ok(0) => {}
                Ok(unread) => {
                    // A link that comes back to its ring must not queue all over again.
                    if reader.take_return() {
                        self.looks.clear();
                    }
                    self.pass.push_back((switch, unread));
                }
                Err(Closed) => self.close(switch),
            }
        }
        if self.pass.iter().map(|&(_, unread)| unread).sum::<u64>() > most_words {
            self.keep_to_oldest(since, most_words);
        } else {
            self.pass.iter_mut().for_each(|(_, leave)| *leave = 0);
            self.looks.clear();
        }
        self.unfetched.clear();
        self.unfetched.extend(self.pass.iter().filter_map(|&(switch, leave)| {
            let (_, reader) = self.readers[switch.index()].as_ref()?;
            Some(reader.addresses(reader.unread().saturating_sub(leave)))
        }));
        self.fetched_bytes = 0;
        self.note_read(0);
        (0..=RINGS_AHEAD).for_each(|position| self.prefetch(position));
    }

    /// Shares the pass out by what was there at the earliest look that still fills one. If it went by all that is
    /// unread, a switch whose traffic has ended would get ever less, and its last packets would wait several queues' lengths.
    fn keep_to_oldest(&mut self, since: Time, most_words: u64) {
        let reader = |switch: SwitchId| Some(&self.readers[switch.index()].as_ref()?.1);
        let look =
            self.pass.drain(..).filter_map(|(switch, _)| Some((switch, reader(switch)?.backlog_end())));
        self.looks.push_back(Look { since, ends: look.collect() });
        let due = |&(switch, end): &_| reader(switch).map_or(0, |it| it.backlog_before(end));
        while self.looks.pop_front_if(|look| look.ends.iter().map(due).sum::<u64>() <= most_words).is_some() {
        }
        let Some(Look { ends: oldest, .. }) = self.looks.front() else { return };
        let total = oldest.iter().map(due).sum::<u64>().max(1);
        self.pass.extend(oldest.iter().filter_map(|entry @ &(switch, _)| {
            Some((switch, reader(switch)?.unread().saturating_sub((due(entry) * most_words).div_ceil(total))))
        }));
        self.leaves_some = true;
    }

    /// Asks for so many more bytes of the pass.
    #[inline]
    pub fn prefetch_runs(&mut self, mut bytes: usize) {
        while bytes > 0
            && let Some(run) = self.unfetched.front_mut()
        {
            let (start, end) = (run.start, run.end.min(run.start + bytes));
            (start & !63..end).step_by(64).for_each(ferry_flows::Guess::distant_at);
            (run.start, bytes) = (end, bytes - (end - start));
            self.fetched_bytes += end - start;
            if end == run.end {
                self.unfetched.pop_front();
                if ferry_flows::Guess::knob(7) == 1 && self.unfetched.len().is_multiple_of(8) {
                    self.unfetched.iter().take(8).for_each(|run| ferry_flows::prefetch::distant_at(run.start));
                }
            }
        }
    }

    /// Keeps the prefetching ahead of the reading.
    #[inline]
    pub(super) fn note_read(&mut self, bytes: usize) {
        if ferry_flows::Guess::knob(3) == 0 {
            return;
        }
        if self.fetched_bytes < bytes + 4096 {
            self.prefetch_runs(bytes + 8192 - self.fetched_bytes);
        }
        self.fetched_bytes = self.fetched_bytes.saturating_sub(bytes);
    }

    /// For the ring at this position in the pass.
    #[inline]
    fn prefetch(&self, position: usize) {
        if ferry_flows::Guess::knob(3) == 0 && let Some(&(switch, leave)) = self.pass.get(position)
            && let Some((_, reader)) = &self.readers[switch.index()]
        {
            reader.prefetch_runs(reader.unread().saturating_sub(leave));
        }
    }

    /// Lets the switches forget what has been read in this turn, and not set aside.
    #[inline(never)]
    pub(super) fn acknowledge(
        &mut self,
        admit: impl Fn(SwitchId) -> Option<Admit>,
        releases_due: impl Fn(SwitchId) -> u32,
    ) {
        let read = || self.unacknowledged.iter().filter_map(|switch| self.readers[switch.index()].as_ref());
        read().for_each(|(_, reader)| reader.prefetch_receipts());
        for (origin, reader) in read() {
            reader.tell_releases(releases_due(origin.switch));
            reader.acknowledge(admit(origin.switch));
        }
        self.unacknowledged.clear();
    }

    /// The ring that has the pass's next run.
    #[inline]
    pub(super) fn next(&mut self) -> Option<&mut (Origin, Reader)> {
        loop {
            let &(switch, leave) = self.pass.front()?;
            let unread = self.readers[switch.index()].as_ref().map_or(0, |(_, reader)| reader.unread());
            if unread > leave {
                return self.readers[switch.index()].as_mut();
            }
            self.leaves_some |= unread > 0;
            self.pass.pop_front();
            self.prefetch(RINGS_AHEAD);
        }
    }
}
