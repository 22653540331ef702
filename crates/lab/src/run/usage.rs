//! The processor time and memory of a tier's processes on this machine, from `/proc`.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_node::local::{Process, Tier};
use procfs::{CurrentSI, KernelStats};

use crate::recording::Usage;

pub struct Meter<'a> {
    tier: &'a Tier,
    /// What the first life of each process had used before traffic was measured.
    before: BTreeMap<Process, Duration>,
    ticks_before: [u64; 2],
    read: Vec<Usage>,
}

impl<'a> Meter<'a> {
    pub fn start(tier: &'a Tier) -> Self {
        let before = tier.processes().filter_map(|process| Some((process, cpu(&open(tier, process)?)?)));
        Self { tier, before: before.collect(), ticks_before: ticks(), read: Vec::new() }
    }

    /// Takes the last reading of this life of the process. Its figures go with it when it is killed.
    pub fn read(&mut self, process: Process) -> Option<()> {
        let entry = open(self.tier, process)?;
        let cpu = cpu(&entry)?.saturating_sub(self.before.remove(&process).unwrap_or_default());
        self.read.push(Usage { process, cpu, peak_rss_bytes: entry.status().ok()?.vmhwm? * 1024 });
        Some(())
    }

    pub fn finish(&mut self) -> Vec<Usage> {
        for process in self.tier.processes() {
            self.read(process);
        }
        std::mem::take(&mut self.read)
    }

    /// The share of the whole machine's processor time that has not been idle.
    pub fn busy(&self) -> f64 {
        let ticks = ticks();
        let [busy, idle] = [0, 1].map(|kind| ticks[kind].saturating_sub(self.ticks_before[kind]) as f64);
        busy / (busy + idle).max(1.0)
    }
}

/// The bytes that the instances on this machine have in memory: what is private to each, and once what they share.
///
/// They share their program and its libraries. `smaps` would be exact, but reading it stalls the process.
pub fn instances_memory(tier: &Tier) -> u64 {
    let instances = tier.processes().filter(|process| matches!(process, Process::Instance(_)));
    let (mut private_kib, mut shared_kib) = (0, 0);
    for status in instances.filter_map(|process| open(tier, process)?.status().ok()) {
        private_kib += status.rssanon.unwrap_or(0) + status.rssshmem.unwrap_or(0);
        shared_kib = status.rssfile.unwrap_or(0).max(shared_kib);
    }
    (private_kib + shared_kib) * 1024
}

fn open(tier: &Tier, process: Process) -> Option<procfs::process::Process> {
    procfs::process::Process::new(tier.pid(process)?.cast_signed()).ok()
}

fn cpu(entry: &procfs::process::Process) -> Option<Duration> {
    let stat = entry.stat().ok()?;
    Some(Duration::from_secs_f64((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64))
}

/// Busy, and idle.
fn ticks() -> [u64; 2] {
    let Ok(KernelStats { total, .. }) = KernelStats::current() else { return [0; 2] };
    let unasked: u64 = [total.irq, total.softirq, total.steal].into_iter().flatten().sum();
    [total.user + total.nice + total.system + unasked, total.idle + total.iowait.unwrap_or(0)]
}
