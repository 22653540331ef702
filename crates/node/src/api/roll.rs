//! Replaces every instance in turn: drain it, wait for a new process, and fill that.
//!
//! It keeps nothing of its own. Its operations' keys say which roll they belong to, so the log has
//! all that it takes to resume one, from any host.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ferry_wire::InstanceId;
use ferry_wire::api::{Goal, InstanceStatus, Operation, Outcome, Status};
use ferry_wire::table::Version;

use super::{Client, Error};

const POLL_EVERY: Duration = Duration::from_millis(25);

pub struct Roll<'a> {
    client: &'a Client,
    /// An instance that joined after this version of the table counts as replaced.
    began: Version,
    /// How many instances served then.
    size: usize,
    /// Those that are still to be dealt with, in order.
    pub left: Vec<InstanceId>,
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
        let status = client.status()?;
        Ok(Self::new(client, status.version, status.serving(), &status))
    }

    /// Carries on the last roll, with the instance that it had got to.
    pub fn resume(client: &'a Client) -> Result<Self> {
        let read = |operation: Operation| {
            let mut fields = operation.key.as_deref()?.strip_prefix("roll/")?.split('/');
            let (Goal::Drain(id) | Goal::Fill(id)) = operation.goal else { return None };
            Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?, id))
        };
        let last = client.history()?.operations.into_iter().rev().find_map(read);
        let (began, size, current) =
            last.ok_or(Error::Rejected("--resume: no recent operation was part of a roll".into()))?;
        let mut roll = Self::new(client, began, size, &client.status()?);
        if roll.left.is_empty() && roll.is_replaced(current)? && !roll.is_short()? {
            let reason = "--resume: the last roll has nothing left to do; begin another without it";
            bail!(Error::Rejected(reason.into()));
        }
        roll.left.retain(|&id| id != current);
        roll.left.insert(0, current);
        Ok(roll)
    }

    /// Spares go first, so that a build that cannot even start is found out where it costs nothing.
    fn new(client: &'a Client, began: Version, size: usize, status: &Status) -> Self {
        let mut roll = Self { client, began, size, left: Vec::new() };
        let mut old: Vec<_> = status.instances.iter().filter(|instance| roll.is_old(instance)).collect();
        old.sort_by_key(|instance| instance.slots > 0);
        roll.left = old.iter().map(|instance| instance.id).collect();
        roll
    }

    /// `patience` is for the new process to join.
    pub fn replace(&self, id: InstanceId, patience: Duration, attendant: &mut impl Attendant) -> Result<()> {
        let status = self.client.status()?;
        if let Some(old) = status.instances.iter().find(|instance| instance.id == id && self.is_old(instance))
        {
            check_health(&status)?;
            self.achieve(Goal::Drain(id), attendant)?;
            attendant.restart(old)?;
        }
        let deadline = Instant::now() + patience;
        while !self.is_replaced(id)? {
            ensure!(Instant::now() < deadline, "no new process has joined as instance {id} in {patience:?}");
            std::thread::sleep(POLL_EVERY);
        }
        if self.is_short()? {
            self.achieve(Goal::Fill(id), attendant)?;
        }
        Ok(())
    }

    fn is_old(&self, instance: &InstanceStatus) -> bool {
        Version::from(instance.incarnation.0) <= self.began
    }

    fn is_replaced(&self, id: InstanceId) -> Result<bool> {
        let instances = self.client.status()?.instances;
        Ok(instances.iter().any(|instance| instance.id == id && instance.ready && !self.is_old(instance)))
    }

    fn is_short(&self) -> Result<bool> {
        Ok(self.client.status()?.serving() < self.size)
    }

    fn achieve(&self, goal: Goal, attendant: &mut impl Attendant) -> Result<()> {
        let label = format!("roll/{}/{}/", self.began, self.size);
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
        Some(Operation { id, key, .. }) if !key.as_ref().is_some_and(|key| key.starts_with("roll/")) => {
            bail!("operation {id} is running")
        }
        _ => Ok(()),
    }
}
