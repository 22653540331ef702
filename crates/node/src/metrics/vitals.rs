//! What a node's thread shows of itself, and how that is read.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ferry_flows::Discard;
use ferry_protocol::Counter;
use ferry_wire::event::Event;
use ferry_wire::{Epoch, NodeId, Time};

use super::Sheet;
use crate::counters::Snapshot;
use crate::sys;

/// A thread that has not published for this long is stuck. It does so several times a second.
const STUCK_AFTER: Duration = Duration::from_secs(5);
/// The promise is 50 ms.
const PAUSE_BOUNDS_US: [u64; 10] = [100, 200, 500, 1000, 2000, 5000, 10_000, 20_000, 50_000, 100_000];

pub struct Vitals {
    node: NodeId,
    counters: Arc<Snapshot>,
    published_ns: AtomicU64,
    /// Where the kernel shows how the node's thread has been scheduled.
    schedstat: OnceLock<PathBuf>,
    joined: AtomicBool,
    /// Kept apart from the counters, which are published too seldom for a router that waits for this.
    departing: AtomicBool,
    ready: AtomicBool,
    /// One for each bound, and one for what is above them all.
    pauses: [AtomicU64; PAUSE_BOUNDS_US.len() + 1],
    paused_us: AtomicU64,
    aborted_holds: AtomicU64,
    unconfirmed_moves: AtomicU64,
}

/// Keeps the vitals up to date, on the node's own thread.
pub struct Observer {
    pub vitals: Arc<Vitals>,
    held_since: BTreeMap<Epoch, Time>,
}

impl Observer {
    pub fn new(node: NodeId, counters: Arc<Snapshot>) -> Self {
        let vitals = Vitals {
            node,
            counters,
            published_ns: sys::now().as_nanos().into(),
            schedstat: OnceLock::new(),
            joined: false.into(),
            departing: false.into(),
            ready: false.into(),
            pauses: Default::default(),
            paused_us: 0.into(),
            aborted_holds: 0.into(),
            unconfirmed_moves: 0.into(),
        };
        Self { vitals: Arc::new(vitals), held_since: BTreeMap::new() }
    }

    pub fn note_publication(&self, now: Time) {
        self.vitals.published_ns.store(now.as_nanos(), Relaxed);
        self.vitals
            .schedstat
            .get_or_init(|| fs::canonicalize("/proc/thread-self/schedstat").unwrap_or_default());
    }

    pub fn note(&mut self, at: Time, event: &Event) {
        match *event {
            Event::Joined { .. } | Event::Fenced => {
                self.held_since.clear();
                self.vitals.joined.store(*event != Event::Fenced, Relaxed);
            }
            Event::Ready(ready) => self.vitals.ready.store(ready, Relaxed),
            Event::Departing(_) => self.vitals.departing.store(true, Relaxed),
            Event::Held { epoch, .. } => _ = self.held_since.insert(epoch, at),
            Event::Released { epoch } => self.end_pause(at, epoch),
            Event::Unconfirmed { .. } => _ = self.vitals.unconfirmed_moves.fetch_add(1, Relaxed),
            Event::Resumed { epoch, .. } => {
                self.vitals.aborted_holds.fetch_add(1, Relaxed);
                self.end_pause(at, epoch);
            }
            _ => {}
        }
    }

    fn end_pause(&mut self, at: Time, epoch: Epoch) {
        if let Some(since) = self.held_since.remove(&epoch) {
            let pause_us = (at - since).as_micros() as u64;
            self.vitals.pauses[PAUSE_BOUNDS_US.partition_point(|&bound| bound < pause_us)]
                .fetch_add(1, Relaxed);
            self.vitals.paused_us.fetch_add(pause_us, Relaxed);
        }
    }
}

impl Vitals {
    /// Fails only if a restart is the cure. A restart ends an instance's flows, and mends no network.
    pub fn health(&self) -> Result<(), String> {
        let silence = sys::now() - Time::from_nanos(self.published_ns.load(Relaxed));
        if silence < STUCK_AFTER {
            Ok(())
        } else {
            Err(format!("{} has stood still for {silence:.0?}", self.node))
        }
    }

    pub fn has_joined(&self) -> bool {
        self.joined.load(Relaxed)
    }

    pub fn readiness(&self) -> Result<(), String> {
        self.health()?;
        let is =
            |name| self.counters.latest().iter().any(|counter| counter.name == name && counter.value == 1);
        match self.node {
            NodeId::Switch(_) if self.departing.load(Relaxed) => Err(format!("{} is leaving", self.node)),
            NodeId::Switch(_) | NodeId::Worker(_) if !self.joined.load(Relaxed) => {
                Err(format!("{} has not joined the tier", self.node))
            }
            NodeId::Switch(_) if !self.ready.load(Relaxed) => {
                Err("the tier has no voters yet, or this switch hears no worker".into())
            }
            NodeId::Worker(_) if is("leaving") => Err(format!("{} is leaving", self.node)),
            NodeId::Worker(_) if !is("leased") => Err(format!("{} has no lease", self.node)),
            _ => Ok(()),
        }
    }

    /// For how long the node's thread has been ready to run while another had its core.
    fn core_wait(&self) -> Option<Duration> {
        let fields = fs::read_to_string(self.schedstat.get()?).ok()?;
        fields.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
    }

    pub fn write(&self, sheet: &mut Sheet) {
        let (subject, id): (_, &dyn Display) = match &self.node {
            NodeId::Coordinator(id) => ("coordinator", id),
            NodeId::Switch(id) => ("switch", id),
            NodeId::Worker(id) => ("worker", id),
        };
        for counter in with_zeros(self.node, self.counters.latest()) {
            match counter.reason {
                // Counters are whole numbers, and Prometheus wants seconds.
                Some(on) if counter.name == "busy_microseconds_total" => {
                    let seconds = counter.value as f64 / 1e6;
                    sheet.add(subject, "busy_seconds_total", &[(subject, id), ("on", &on)], seconds)
                }
                None if counter.name == "polling_microseconds_total" => {
                    sheet.add(subject, "polling_seconds_total", &[(subject, id)], counter.value as f64 / 1e6)
                }
                Some(reason) => {
                    sheet.add(subject, counter.name, &[(subject, id), ("reason", &reason)], counter.value)
                }
                None => sheet.add(subject, counter.name, &[(subject, id)], counter.value),
            }
        }
        let core_wait = self.core_wait().unwrap_or_default().as_secs_f64();
        sheet.add(subject, "core_wait_seconds_total", &[(subject, id)], core_wait);
        if let NodeId::Worker(_) = self.node {
            let seconds = |us| us as f64 / 1e6;
            let bounds = PAUSE_BOUNDS_US.map(seconds).into_iter().chain([f64::INFINITY]);
            let buckets = bounds.zip(self.pauses.iter().map(|count| count.load(Relaxed)));
            sheet.add_histogram(
                subject,
                "pause_seconds",
                &[(subject, id)],
                buckets,
                seconds(self.paused_us.load(Relaxed)),
            );
            sheet.add(subject, "aborted_holds_total", &[(subject, id)], self.aborted_holds.load(Relaxed));
            sheet.add(
                subject,
                "unconfirmed_moves_total",
                &[(subject, id)],
                self.unconfirmed_moves.load(Relaxed),
            );
        }
    }
}

/// Adds the reasons that have yet to occur. A rate cannot see the burst with which a series begins, so no alert would.
fn with_zeros(node: NodeId, mut counters: Vec<Counter>) -> Vec<Counter> {
    let (name, reasons) = match node {
        NodeId::Switch(_) => ("dropped_total", vec!["store_full"]),
        NodeId::Worker(_) => ("refused_total", Discard::ALL.map(Discard::name).into()),
        NodeId::Coordinator(_) => return counters,
    };
    for reason in reasons {
        if !counters.iter().any(|counter| (counter.name, counter.reason) == (name, Some(reason))) {
            counters.push(Counter { name, reason: Some(reason), value: 0 });
        }
    }
    counters
}
