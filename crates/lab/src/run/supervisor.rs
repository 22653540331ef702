//! Stops instances with SIGTERM and starts them again. Nothing here is a fault, so it excuses nothing.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ferry_node::api::roll::{Attendant, Roll};
use ferry_node::local::{Disk, Process};
use ferry_wire::api::{InstanceStatus, Operation, Status};

use super::rig::Rig;
use crate::scenario::Means;

/// For a process to exit, to join, or to be filled.
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Supervisor<'a>(pub &'a Rig<'a>);

impl Supervisor<'_> {
    pub fn terminate(&self, process: Process, restart_after: Option<Duration>) -> Result<()> {
        self.0.tier.terminate(process, PATIENCE)?;
        let Some(pause) = restart_after else { return Ok(()) };
        thread::sleep(pause);
        self.0.tier.restart(process, Disk::Kept)
    }

    /// Fails unless every instance ends up a new process, with as many serving as before, or as the autoscaler wants.
    pub fn replace_all(&mut self, by: Means) -> Result<()> {
        let client = &self.0.client;
        let before = client.status()?;
        let is_new = |it: &&InstanceStatus| it.ready && u64::from(it.incarnation.0) > before.version;
        match by {
            Means::Command => {
                let roll = Roll::begin(client)?;
                roll.left.iter().try_for_each(|&id| roll.replace(id, PATIENCE, self))?;
            }
            // Like Kubernetes, it goes on to the next as soon as the last has joined.
            Means::Sigterm => before.instances.iter().try_for_each(|old| {
                self.restart(old)?;
                self.until("a new process has not joined", |now| {
                    now.instances.iter().filter(is_new).any(|it| it.id == old.id)
                })
            })?,
        }
        self.until("the tier is not back at its size", |now| {
            let at_rest = now.operation.as_ref().is_none_or(|operation| operation.outcome.is_some());
            let all_new = now.instances.iter().filter(is_new).count() == before.instances.len();
            let size =
                now.autoscale.as_ref().map_or(before.serving(), |it| it.wanted.min(it.available).into());
            at_rest && all_new && now.serving() == size
        })
    }

    fn until(&self, complaint: &str, holds: impl Fn(&Status) -> bool) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while !holds(&self.0.client.status()?) {
            self.0.options.go_on()?;
            ensure!(Instant::now() < deadline, "after {PATIENCE:?}, {complaint}");
            thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }
}

impl Attendant for Supervisor<'_> {
    fn follow(&mut self, operation: &Operation) -> Result<Operation> {
        Ok(self.0.client.wait(operation.id, |_| {})?)
    }

    fn restart(&mut self, instance: &InstanceStatus) -> Result<()> {
        self.0.options.go_on()?;
        self.terminate(Process::Instance(instance.id), Some(Duration::ZERO))
    }
}
