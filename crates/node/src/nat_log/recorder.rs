//! The NAT log's part on a worker's thread. It never waits for the disk, and tells the worker how far the disk has got.
//!
//! A worker whose new flows wait for their lines opens none while the disk has stalled. So its backlog can grow by little
//! more than a line for each open flow, and needs no limit. If new flows do not wait, what finds no room is lost, and counted.
//!
//! Once its lease has lapsed, a worker cannot tell whether a successor has its slots. So its entries wait, as its
//! packets do, for the next lease or for the fence.

use std::collections::{BTreeMap, BTreeSet, LinkedList};
use std::mem;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, SyncSender, TrySendError};
use std::thread::Thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ferry_flows::PortNote;
use ferry_protocol::TakenOver;
use ferry_wire::event::Event;
use ferry_wire::survey::Ends;
use ferry_wire::{Epoch, Identity, SlotId, Time, WorkerId};
use tracing::error;

use super::forwards::Forwards;
use super::listing::Listing;
use super::scribe::Scribe;
use super::spool::{self, Spool};
use super::troubles::Troubles;
use super::{Entry, recover};

/// A fifth of a second's worth, at ten thousand new connections a second. Unlike the backlog, the queue always takes its
/// memory, which is about 200 bytes for each.
const QUEUED_ENTRIES: usize = 1 << 12;
/// Unless new flows wait, so many are kept while the worker has no lease.
const UNLEASED_ENTRIES: usize = 1 << 16;
/// Unless new flows wait, so many more wait for a disk that has stalled. They take about 120 MB, and as much again in the spool.
const BACKLOG_ENTRIES: usize = 590_000 - QUEUED_ENTRIES;
/// A turn moves at most so many of them to the queue, which takes it under a millisecond.
const BACKLOG_STEP: usize = 1 << 13;
/// A worker that is behind may always have more to read, and then asks for a sync this often.
const LONGEST_PASS: Duration = Duration::from_millis(8);
const RECOVER_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// If a worker dies, about this much of its end is unknown.
const ALIVE_EVERY: Duration = Duration::from_millis(100);
const LIST_SLOTS_EVERY: Duration = Duration::from_secs(60);
/// How long a worker that exits waits for its disk. It has no flows by then, and the units allow five minutes.
const FAREWELL: Duration = Duration::from_mins(2);

pub struct Recorder {
    queue: SyncSender<(Time, Entry)>,
    /// What the queue has had no room for. A list grows without a pause for copying, and takes no memory while it is empty.
    backlog: LinkedList<(Time, Entry)>,
    pub(super) backlog_entries: usize,
    spool: Option<Spool>,
    pub troubles: Arc<Troubles>,
    pub forwards: Forwards,
    /// What moves have brought in this turn.
    pub taken_over: Vec<TakenOver>,
    identity: Identity,
    slots: BTreeSet<SlotId>,
    held: BTreeMap<Epoch, Vec<SlotId>>,
    leased_until: Time,
    /// The entries since then.
    unleased: Vec<(Time, Entry)>,
    /// Entries that the log does not yet say are missing. While there are any, nothing else is queued.
    lost: u64,
    alive_at: Time,
    list_at: Time,
    listing: Listing,
    /// How many entries it has queued.
    queued: u64,
    /// Whether every line is on the disk before its flow's first packet leaves, as the log is to say.
    pub precedes_packets: bool,
    /// Whether the worker is amid a pass over its switches' packets, whose new flows should share one sync.
    pub has_more_to_read: bool,
    /// When the worker's next turn is due, if it keeps to its host's tick.
    pub next_tick: Option<Time>,
 x: [bool;3],
    /// The time of the oldest entry that needs a sync soon, and for which none has been asked.
    pressing_since: Option<Time>,
    /// Its thread, if that must be told of new entries.
    scribe: Option<Thread>,
    /// The scribe drops the other end when it is done.
    farewell: Option<Receiver<()>>,
}

impl Recorder {
    /// `waits` says whether the worker's new flows wait for their lines.
    pub fn start(dir: &Path, worker: WorkerId, waits: bool) -> Result<Self> {
        let (queue, entries) = mpsc::sync_channel(QUEUED_ENTRIES);
        let (done, farewell) = mpsc::sync_channel(0);
        let troubles = Arc::new(Troubles { worker, waits, ..Troubles::default() });
        let mut scribe = Scribe::new(dir, troubles.clone()).with_context(|| {
            format!("--nat-log: cannot write in {}; choose another folder", dir.display())
        })?;
        // The log is better written without a spool than not at all.
        let spool = Spool::create(dir, worker).inspect_err(|error| {
            error!(%worker, %error, "cannot write in {}, so a kill would lose NAT log lines", spool::FOLDER);
            troubles.errors.fetch_add(1, Relaxed);
        });
        let (spool, progress) = spool.ok().unzip();
        scribe.progress = progress;
        let (dir, shared) = (dir.to_owned(), Arc::downgrade(&troubles));
        std::thread::Builder::new().name("nat log recovery".into()).spawn(move || {
            // A spool that another process holds now may be left behind at any time.
            while let (recovered, Some(troubles)) = (recover(&dir, None), shared.upgrade()) {
                if let Err(error) = recovered {
                    error!(%error, "cannot recover a dead worker's NAT log lines from {}", spool::FOLDER);
                    troubles.errors.fetch_add(1, Relaxed);
                }
                drop(troubles);
                std::thread::sleep(RECOVER_AGAIN_AFTER);
            }
        })?;
        let thread = std::thread::Builder::new().name(format!("nat log {worker}")).spawn(move || {
            scribe.run(&entries);
            drop(done);
        })?;
        let scribe = waits.then(|| thread.thread().clone());
        Ok(Self { farewell: Some(farewell), spool, scribe, ..Self::new(queue, troubles) })
    }

    pub(super) fn new(queue: SyncSender<(Time, Entry)>, troubles: Arc<Troubles>) -> Self {
        let xs = ['p','w','l'].map(|it| super::x(troubles.worker, it));
        Self {
            queue,
            backlog: LinkedList::new(),
            backlog_entries: BACKLOG_ENTRIES,
            spool: None,
            troubles,
            forwards: Forwards::default(),
            taken_over: Vec::new(),
            identity: Identity::default(),
            slots: BTreeSet::new(),
            held: BTreeMap::new(),
            leased_until: Time::ZERO,
            unleased: Vec::new(),
            lost: 0,
            alive_at: Time::ZERO,
            list_at: Time::ZERO,
            listing: Listing::default(),
            queued: 0,
            precedes_packets: false,
            has_more_to_read: false,
            next_tick: None,
 x: xs,
            pressing_since: None,
            scribe: None,
            farewell: None,
        }
    }

    /// Takes all that one turn of a worker brought, before its packets are sent. The tier has `slots_in_tier`.
    pub fn record(
        &mut self,
        now: Time,
        events: &[(Time, Event)],
        notes: impl Iterator<Item = PortNote>,
        slots_in_tier: u32,
    ) {
        self.queue_backlog();
        events.iter().for_each(|(at, event)| self.follow(*at, event));
        for TakenOver { at, slot, flow, has_ended } in mem::take(&mut self.taken_over) {
            self.send(at, Entry::StillOpen { slot, flow });
            if has_ended {
                self.send(at, Entry::Freed { slot, flow, cause: None });
            }
        }
        for PortNote { at, slot, flow, opened, cause, .. } in notes {
            self.send(
                at,
                if opened { Entry::Opened { slot, flow } } else { Entry::Freed { slot, flow, cause } },
            );
        }
        self.forwards.take_due(now, &self.slots).into_iter().for_each(|entry| self.send(now, entry));
        self.vouch(now, slots_in_tier);
        if self.spool.as_mut().is_some_and(|spool| spool.commit(self.troubles.saved.load(Relaxed)).is_err()) {
            self.troubles.errors.fetch_add(1, Relaxed);
        }
    }

    /// All that happened before this time is on the disk. Call it once a turn has been recorded, with the same `now`.
    pub fn synced_until(&mut self, now: Time) -> Time {
        if !self.troubles.waits {
            return Time::ZERO;
        }
        let mut turns = self.troubles.turns.lock();
        match turns.unsynced.back_mut() {
            _ if !self.unleased.is_empty() => {}
            Some((queued, until)) if *queued == self.queued => *until = now,
            _ => turns.unsynced.push_back((self.queued, now)),
        }
        drop(turns);
        let Troubles { saved, wanted, worker_looks_at_ns, .. } = &*self.troubles;
        if self
            .pressing_since
            .take_if(|since| self.x[0] || !self.has_more_to_read || now - *since >= LONGEST_PASS)
            .is_some()
        {
            // Flows that have missed one tick do not wait for another.
            let was_prompt = saved.load(Relaxed) >= wanted.load(Relaxed);
            worker_looks_at_ns
                .store(self.next_tick.filter(|_| was_prompt && !self.x[1] || self.x[2]).map_or(0, Time::as_nanos), Relaxed);
            wanted.store(self.queued, Relaxed);
        }
        self.scribe.iter().filter(|_| saved.load(Relaxed) < wanted.load(Relaxed)).for_each(Thread::unpark);
        self.troubles.synced_until()
    }

    /// Says that the log is whole so far, or how much it lacks, if that is due.
    fn vouch(&mut self, now: Time, slots_in_tier: u32) {
        // A backlog with no limit must not grow with time alone.
        if now < self.alive_at || now >= self.leased_until || self.troubles.waits && !self.backlog.is_empty()
        {
            return;
        }
        self.alive_at = now + ALIVE_EVERY;
        if self.lost == 0 && now < self.list_at {
            return self.send(now, Entry::Alive);
        }
        let has = Entry::Has {
            identity: Some(self.identity),
            slots: self.slots.iter().copied().collect(),
            of: slots_in_tier,
            lost: self.lost,
            precedes_packets: self.precedes_packets,
        };
        if self.try_queue(now, has) {
            if self.lost > 0 {
                self.forwards.repeat(&self.slots);
            }
            (self.lost, self.list_at) = (0, now + LIST_SLOTS_EVERY);
        }
    }

    /// Waits for the disk, once the worker has left. Fails if entries are missing and the log does not say so.
    pub fn finish(mut self) -> Result<()> {
        // This would wait for as long as the disk does.
        let hand_over = move || self.backlog.into_iter().all(|entry| self.queue.send(entry).is_ok());
        std::thread::Builder::new().name("nat log backlog".into()).spawn(hand_over)?;
        self.farewell.inspect(|done| _ = done.recv_timeout(FAREWELL));
        let unsaved = self.queued - self.troubles.saved.load(Relaxed);
        self.spool.take_if(|_| unsaved == 0).into_iter().for_each(Spool::remove);
        let lost = self.lost + unsaved;
        ensure!(
            lost == 0,
            "the NAT log of worker {} has lost its last {lost} entries; check the disk of --nat-log",
            self.troubles.worker
        );
        Ok(())
    }

    /// Goes on with the hourly listing of open flows, if a `step` is due. The turn must have been recorded.
    pub fn list_flows(&mut self, now: Time, step: impl FnOnce(SlotId, u32) -> (Vec<Ends>, Option<u32>)) {
        if now < self.leased_until
            && self.lost == 0
            && self.backlog.is_empty()
            && let Some((slot, flows)) = self.listing.step(now, step)
        {
            flows.into_iter().for_each(|flow| self.send(now, Entry::StillOpen { slot, flow }));
        }
    }

    fn follow(&mut self, at: Time, event: &Event) {
        match *event {
            Event::Leased { until } => {
                self.leased_until = until;
                mem::take(&mut self.unleased).into_iter().for_each(|(at, entry)| self.enqueue(at, entry));
            }
            Event::Joined { identity, .. } => self.identity = identity,
            Event::Fenced => self.end_life(at),
            Event::Serving { epoch, ref slots, inherited } => {
                self.slots.extend(slots);
                self.listing.add(at, slots, inherited);
                self.forwards.repeat(slots);
                self.send(
                    at,
                    Entry::Took { identity: self.identity, epoch, slots: slots.clone(), inherited },
                );
            }
            Event::Held { epoch, ref slots } => _ = self.held.insert(epoch, slots.clone()),
            Event::Resumed { epoch, .. } => _ = self.held.remove(&epoch),
            Event::Released { epoch } => {
                let slots = self.held.remove(&epoch).unwrap_or_default();
                slots.iter().for_each(|slot| _ = self.slots.remove(slot));
                self.listing.remove(&slots);
                self.send(at, Entry::Released { identity: self.identity, epoch, slots });
            }
            _ => {}
        }
    }

    fn end_life(&mut self, at: Time) {
        let slots = Vec::from_iter(mem::take(&mut self.slots));
        if !slots.is_empty() {
            self.enqueue(
                at.min(self.leased_until),
                Entry::Has {
                    identity: Some(self.identity),
                    slots: Vec::new(),
                    of: 0,
                    lost: 0,
                    precedes_packets: false,
                },
            );
            self.enqueue(at, Entry::Fenced { slots });
        }
        (self.held, self.unleased, self.listing) = Default::default();
        (self.leased_until, self.alive_at, self.list_at) = (Time::ZERO, Time::ZERO, Time::ZERO);
    }

    fn send(&mut self, at: Time, entry: Entry) {
        if at < self.leased_until {
            self.enqueue(at, entry);
        } else if self.troubles.waits || self.unleased.len() < UNLEASED_ENTRIES {
            self.unleased.push((at, entry));
        } else {
            self.count_loss();
        }
    }

    fn enqueue(&mut self, at: Time, entry: Entry) {
        if self.lost > 0 || !self.try_queue(at, entry) {
            self.count_loss();
        }
    }

    fn try_queue(&mut self, at: Time, entry: Entry) -> bool {
        let number = self.queued;
        // No packet waits for the end of a flow, and the spool keeps that through a kill.
        if !matches!(entry, Entry::Freed { .. }) {
            self.pressing_since.get_or_insert(at);
        }
        self.spool.iter_mut().for_each(|spool| spool.add(number, self.identity, at, &entry));
        let refused = if self.backlog.is_empty() { self.offer((at, entry)) } else { Some((at, entry)) };
        if refused.is_some() && !self.troubles.waits && self.backlog.len() >= self.backlog_entries {
            return false;
        }
        self.backlog.extend(refused);
        self.queued += 1;
        true
    }

    fn queue_backlog(&mut self) {
        for _ in 0..BACKLOG_STEP {
            let Some(first) = self.backlog.pop_front() else { return };
            if let Some(refused) = self.offer(first) {
                return self.backlog.push_front(refused);
            }
        }
    }

    /// Returns the entry if the queue has no room for it.
    fn offer(&self, entry: (Time, Entry)) -> Option<(Time, Entry)> {
        self.queue.try_send(entry).err().map(|(TrySendError::Full(it) | TrySendError::Disconnected(it))| it)
    }

    fn count_loss(&mut self) {
        self.lost += 1;
        self.troubles.lost.fetch_add(1, Relaxed);
    }
}
