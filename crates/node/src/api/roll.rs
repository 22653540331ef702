//! Replaces every instance in turn: drain it, wait for a new process, and fill that.
//!
//! The drain lowers the wanted size by one and the fill raises it again. The leader makes up for anything else that is
//! lost meanwhile, and the roll only waits for that.
//!
//! It keeps nothing of its own. Its operations' keys say which roll they belong to, so the log has
//! all that it takes to resume one, from any host.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ferry_wire::InstanceId;
use ferry_wire::api::{Goal, InstanceStatus, Operation, Outcome, Status};
use ferry_wire::table::Version;

use super::{Client, Error};

const KEY_PREFIX: &str = "roll/";
const POLL_EVERY: Duration = Duration::from_millis(25);

pub struct Roll<'a> {
    client: &'a Client,
    /// The version of the table when it began, which names it.
    began: Version,
    /// How many instances served then.
    size: usize,
    /// The processes that it had drained before it was resumed, as far as the history goes back.
    drained: BTreeMap<InstanceId, u32>,
    /// Those that are still to be dealt with, in order.
    pub left: Vec<InstanceId>,
}

/// One operation of some roll.
struct Step {
    began: Version,
    size: usize,
    instance: InstanceId,
    /// The old one.
    process: u32,
    drained: bool,
}

impl Step {
    fn read(operation: &Operation) -> Option<Self> {
        let mut fields = operation.key.as_deref()?.strip_prefix(KEY_PREFIX)?.split('/');
        let (began, size) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        let process = fields.next()?.parse().ok()?;
        let (Goal::Drain(instance) | Goal::Fill(instance)) = operation.goal else { return None };
        let drained = operation.goal == Goal::Drain(instance) && operation.outcome == Some(Outcome::Complete);
        Some(Self { began, size, instance, process, drained })
    }
}

/// Whoever runs a roll.
pub trait Attendant {
    /// Follows an operation to its outcome.
    fn follow(&mut self, operation: &Operation) -> Result<Operation>;
    /// The instance is empty. This may replace it, or leave that to somebody else.
    fn restart(&mut self, instance: &InstanceStatus) -> Result<()>;
}

impl<'a> Roll<'a> {
    pub fn begin(client: &'a Client) -> Result<Self> {
        client.check_format()?;
        let status = client.status()?;
        Ok(Self::new(client, status.version, status.serving(), BTreeMap::new(), &status))
    }

    /// Carries on the last roll, with the instance that it had got to.
    pub fn resume(client: &'a Client) -> Result<Self> {
        client.check_format()?;
        let steps: Vec<_> = client.history()?.operations.iter().filter_map(Step::read).collect();
        let &Step { began, size, instance: current, process, .. } =
            steps.last().ok_or(Error::Rejected("--resume: no recent operation was part of a roll".into()))?;
        let drained = steps.iter().filter(|step| step.began == began && step.drained);
        let drained = drained.map(|step| (step.instance, step.process)).collect();
        let mut roll = Self::new(client, began, size, drained, &client.status()?);
        let is_whole = |status: Status| !status.size.drained.contains(&current) && status.serving() >= size;
        if roll.left.is_empty() && roll.has_joined(current, process)? && is_whole(client.status()?) {
            let reason = "--resume: the last roll has nothing left to do; begin another without it";
            bail!(Error::Rejected(reason.into()));
        }
        roll.left.retain(|&id| id != current);
        roll.left.insert(0, current);
        Ok(roll)
    }

    /// Spares go first, so that a build that cannot even start is found out where it costs nothing.
    fn new(
        client: &'a Client,
        began: Version,
        size: usize,
        drained: BTreeMap<InstanceId, u32>,
        status: &Status,
    ) -> Self {
        let mut roll = Self { client, began, size, drained, left: Vec::new() };
        let mut old: Vec<_> = status.instances.iter().filter(|instance| roll.is_old(instance)).collect();
        old.sort_by_key(|instance| instance.slots > 0);
        roll.left = old.iter().map(|instance| instance.id).collect();
        roll
    }

    /// `timeout` is for the new process to join, and again for the tier to be back at its size.
    pub fn replace(&self, id: InstanceId, timeout: Duration, attendant: &mut impl Attendant) -> Result<()> {
        let status = self.client.status()?;
        let old = match status.instances.iter().find(|instance| instance.id == id) {
            Some(old) if self.is_old(old) => {
                check_health(&status)?;
                self.achieve(Goal::Drain(id), old.process, attendant)?;
                attendant.restart(old)?;
                old.process
            }
            _ => *self.drained.get(&id).context("it is no longer in the tier")?,
        };
        let deadline = Instant::now() + timeout;
        while !self.has_joined(id, old)? {
            ensure!(Instant::now() < deadline, "no new process has joined as instance {id} in {timeout:?}");
            std::thread::sleep(POLL_EVERY);
        }
        if self.client.status()?.size.drained.contains(&id) {
            self.achieve(Goal::Fill(id), old, attendant)?;
        }
        let deadline = Instant::now() + timeout;
        while self.is_short(&self.client.status()?) {
            let size = self.size;
            ensure!(
                Instant::now() < deadline,
                "after {timeout:?}, fewer instances serve than the {size} that the roll began with; see `ferry status`"
            );
            std::thread::sleep(POLL_EVERY);
        }
        Ok(())
    }

    fn is_old(&self, instance: &InstanceStatus) -> bool {
        self.drained.get(&instance.id).is_none_or(|&old| instance.process == old)
    }

    fn has_joined(&self, id: InstanceId, old: u32) -> Result<bool> {
        let instances = self.client.status()?.instances;
        Ok(instances.iter().any(|it| it.id == id && it.ready && it.process != old))
    }

    /// An operator or the autoscaler may since have asked for fewer than it began with.
    fn is_short(&self, status: &Status) -> bool {
        status.serving() < self.size.min(status.size.wanted.into())
    }

    fn achieve(&self, goal: Goal, old: u32, attendant: &mut impl Attendant) -> Result<()> {
        let label = format!("{KEY_PREFIX}{}/{}/{old}/", self.began, self.size);
        let Operation { id, outcome, reason, .. } = attendant.follow(&self.client.begin_as(goal, &label)?)?;
        match outcome.context("an operation was left running")? {
            Outcome::Complete => Ok(()),
            Outcome::Replaced => bail!("operation {id} was replaced by another"),
            Outcome::RolledBack => bail!("operation {id} was rolled back: {}", reason.unwrap_or_default()),
        }
    }
}

/// A tier that is in trouble, perhaps from the last replacement, is not made smaller.
fn check_health(status: &Status) -> Result<()> {
    ensure!(status.orphaned_slots == 0, "{} slots have no owner", status.orphaned_slots);
    if let Some(lost) = status.instances.iter().find(|instance| !instance.reachable) {
        bail!("instance {} is unreachable", lost.id);
    }
    match status.operation.as_ref().filter(|operation| operation.outcome.is_none()) {
        Some(running) if Step::read(running).is_none() && !running.goal.is_automatic() => {
            bail!("operation {} is running", running.id)
        }
        _ => Ok(()),
    }
}
