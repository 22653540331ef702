//! The moments at which packets waited longest, and what those packets had in common.
//!
//! A spike on one worker points at that worker, and one on a few switches at a core that they share.
//! One that every path shows points at the host or the runner.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Case, milliseconds};
use crate::check::{Sample, ShardId, Span};
use crate::report::Spike;

const MOST_SPIKES: usize = 8;
/// Each stretch of this length has at most one.
const APART: Duration = Duration::from_millis(200);

/// The longest first.
pub(super) fn describe(case: &Case) -> Vec<Spike> {
    let slow = || case.recording.traffic.delays.samples.iter().filter(|sample| sample.switch.is_some());
    let stretch = |sample: &Sample| sample.scheduled.first.as_nanos() / APART.as_nanos() as u64;
    let mut worst = BTreeMap::<u64, &Sample>::new();
    for sample in slow() {
        let known = worst.entry(stretch(sample)).or_insert(sample);
        *known = std::cmp::max_by_key(*known, sample, |it| it.delay);
    }
    let mut worst = Vec::from_iter(worst.into_values());
    worst.sort_by_key(|sample| Reverse(sample.delay));
    if let Ok(dir) = std::env::var("X_TRACE") {
        let us = ferry_node::scheduler::trace::us;
        let shards = case.recording.config.edge.routes.first().map_or(1, |it| it.via.len());
        let mut text = format!("{}\n", us(case.recording.measured.first));
        for it in worst.iter().take(40) {
            let wait = Span::between(it.scheduled.first, it.scheduled.first + it.delay);
            let met = case.timeline.tenures(it.slot).iter().filter(|t| case.timeline.on_path(t, it.switch).meets(wait));
            let workers: Vec<_> = met.map(|t| t.owner.worker.to_string()).collect();
            text += &format!("{} {} {} {} {}\n", us(it.scheduled.first), it.delay.as_micros(), ShardId::of(it.slot, shards as u32).index, it.switch.unwrap(), workers.join(" "));
        }
        std::fs::write(format!("{dir}/worst"), text).unwrap();
    }
    worst.into_iter().take(MOST_SPIKES).map(|worst| spike(case, worst, slow())).collect()
}

/// Its packets are those that were out at the same time as the worst, for two thirds as long or more.
fn spike<'a>(case: &Case, worst: &Sample, slow: impl Iterator<Item = &'a Sample>) -> Spike {
    let wait = |sample: &Sample| Span::between(sample.scheduled.first, sample.scheduled.first + sample.delay);
    let (least, shards) =
        (worst.delay * 2 / 3, case.recording.config.edge.routes.first().map_or(1, |it| it.via.len()));
    let (mut switches, mut workers, mut next_hops) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let (mut packets, mut moving) = (0, 0);
    for sample in slow.filter(|it| it.delay >= least && wait(it).meets(wait(worst))) {
        let tenures = case.timeline.tenures(sample.slot).iter();
        let met = tenures.filter(|it| case.timeline.on_path(it, sample.switch).meets(wait(sample)));
        packets += 1;
        moving += u64::from(met.clone().count() > 1);
        workers.extend(met.map(|tenure| tenure.owner.worker));
        switches.extend(sample.switch);
        next_hops.insert(ShardId::of(sample.slot, shards as u32).index);
    }
    Spike {
        at_s: case.at_s(worst.scheduled.first),
        max_ms: milliseconds(worst.delay),
        packets,
        moving,
        switches: switches.len(),
        workers: workers.len(),
        next_hops: next_hops.len(),
    }
}
