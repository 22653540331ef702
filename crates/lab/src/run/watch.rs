//! Keeps asking how the tier is, so that a step finds its target without asking, and says so once a second.

use std::thread::Scope;
use std::time::Duration;

use anyhow::Result;
use ferry_node::sys::now;
use ferry_wire::Time;
use ferry_wire::api::InstanceStatus;
use parking_lot::{Condvar, Mutex};

use super::Notice;
use super::rig::Rig;
use super::usage;
use crate::recording::Census;
use crate::scenario::{LOG_MEMBERS, Target};
use crate::series::Series;
use crate::summary::grouped;

const CENSUS_EVERY: Duration = Duration::from_millis(250);
const LOG_SURVEY_EVERY: Duration = Duration::from_millis(250);
const COUNT_EVERY: Duration = Duration::from_secs(1);
const BARS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];

pub struct Watch<'a> {
    rig: &'a Rig<'a>,
    seen: Mutex<Seen>,
    woken: Condvar,
}

#[derive(Default)]
struct Seen {
    censuses: Vec<Census>,
    memory: Series,
    log_leader: Option<u8>,
    narrating_from: Option<Time>,
    stopped: bool,
}

/// Stops the watch's threads when it is dropped.
pub struct Stop<'a>(&'a Watch<'a>);

impl<'a> Watch<'a> {
    pub fn new(rig: &'a Rig) -> Self {
        Self { rig, seen: Mutex::default(), woken: Condvar::new() }
    }

    pub fn start(&'a self, scope: &'a Scope<'a, '_>) -> Stop<'a> {
        scope.spawn(|| self.repeat(CENSUS_EVERY, || self.take_census()));
        scope.spawn(|| self.repeat(Series::STEP, || self.weigh()));
        scope.spawn(|| self.repeat(COUNT_EVERY, || self.tick()));
        if self.rig.scenario.steps.iter().flat_map(|step| step.action.targets()).any(Target::is_in_the_log) {
            scope.spawn(|| self.follow_the_log());
        }
        Stop(self)
    }

    /// Says how the tier is once a second, with times that count from this one.
    pub fn narrate_from(&self, start: Option<Time>) {
        self.seen.lock().narrating_from = start;
    }

    pub fn say(&self, what: &str) {
        let narrating_from = self.seen.lock().narrating_from;
        if let Some(start) = narrating_from {
            (self.rig.options.say)(&format!("{:>8.3} s  {what}", (now() - start).as_secs_f64()));
        }
    }

    pub fn instances(&self) -> Vec<InstanceStatus> {
        self.seen.lock().censuses.last().map(|census| census.instances.clone()).unwrap_or_default()
    }

    pub fn log_leader(&self) -> Option<u8> {
        self.seen.lock().log_leader
    }

    pub fn censuses(&self) -> Vec<Census> {
        self.seen.lock().censuses.clone()
    }

    pub fn memory(&self) -> Series {
        self.seen.lock().memory.clone()
    }

    fn weigh(&self) {
        let Some(start) = self.seen.lock().narrating_from else { return };
        let bytes = usage::instances_memory(&self.rig.tier);
        self.seen.lock().memory.note(now() - start, bytes);
    }

    fn repeat(&self, every: Duration, work: impl Fn()) {
        while !self.seen.lock().stopped {
            work();
            self.woken.wait_while_for(&mut self.seen.lock(), |seen| !seen.stopped, every);
        }
    }

    fn take_census(&self) {
        if let Ok(status) = self.rig.client.clone().with_timeout(Duration::ZERO).status() {
            let pool_use = status.ports_used as f64 / status.ports.max(1) as f64;
            self.seen.lock().censuses.push(Census { at: now(), instances: status.instances, pool_use });
        }
    }

    fn follow_the_log(&self) -> Result<()> {
        let runtime = ferry_node::one_thread_runtime()?;
        let members: Vec<_> = (0..LOG_MEMBERS).map(|member| self.rig.tier.layout().log(member)).collect();
        let keys = self.rig.tier.folder().keys();
        let survey = || {
            let leader = runtime.block_on(ferry_node::log::leader(&members, &keys));
            self.seen.lock().log_leader = leader.ok().flatten().map(|member| member as u8);
        };
        self.repeat(LOG_SURVEY_EVERY, survey);
        Ok(())
    }

    fn tick(&self) {
        self.rig.hub.count();
        if self.rig.check_alive().is_err() {
            self.rig.notify.send(Notice::Crashed).ok();
        }
        let latest = self.seen.lock().censuses.last().cloned();
        match latest {
            Some(census) if now() - census.at < COUNT_EVERY => self.say(&self.picture(&census.instances)),
            Some(_) => self.say("no leader answers"),
            None => {}
        }
    }

    /// One bar for each instance's flows, and a dot for a spare.
    fn picture(&self, instances: &[InstanceStatus]) -> String {
        let tier = &self.rig.scenario.tier;
        let most = instances.iter().map(|instance| instance.flows).max().unwrap_or(0);
        let full = most.max(self.rig.scenario.traffic.flows / u64::from(tier.instances)) + 1;
        let bar = |id| match instances.iter().find(|instance| instance.id.0 == id && instance.reachable) {
            None => '×',
            Some(instance) if instance.slots == 0 => '·',
            Some(instance) => BARS[(instance.flows * BARS.len() as u64 / full) as usize],
        };
        let bars: String = (0..tier.instances + tier.spares).map(bar).collect();
        let flows = grouped(instances.iter().map(|instance| instance.flows).sum());
        let packets = grouped(instances.iter().map(|instance| instance.packets_per_s).sum());
        let busiest = instances.iter().map(|instance| instance.busy * 100.0).fold(0.0, f64::max);
        format!("  {bars}  {flows} flows, {packets} packets a second, {busiest:.0}% busy at most")
    }
}

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.seen.lock().stopped = true;
        self.0.woken.notify_all();
    }
}
