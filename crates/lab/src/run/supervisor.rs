//! Stops instances and switches with SIGTERM and starts them again. Nothing here is a fault, so it excuses nothing.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ferry_node::api::roll::{Attendant, Roll};
use ferry_node::local::{Disk, Process};
use ferry_wire::SwitchId;
use ferry_wire::api::{InstanceStatus, Operation, Status};

use super::Notice;
use super::rig::Rig;
use crate::scenario::Means;

/// For a process to exit, to join, or to be filled.
const TIMEOUT: Duration = Duration::from_secs(30);
/// Longer than a switch waits by itself for its traffic to leave, and for a leader.
const SWITCH_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Supervisor<'a>(pub &'a Rig<'a>);

impl Supervisor<'_> {
    pub fn terminate(&self, process: Process, restart_after: Option<Duration>) -> Result<()> {
        match process {
            Process::Switch(id) if self.stop_switches(&[id])?.is_empty() => return Ok(()),
            Process::Switch(_) => {}
            _ => self.0.tier.terminate(process, TIMEOUT)?,
        }
        let Some(pause) = restart_after else { return Ok(()) };
        thread::sleep(pause);
        self.0.restart(process, Disk::Kept)
    }

    /// The old switches go only once the new ones have traffic. One that is dead is forgotten instead.
    pub fn change_switches(&self, added: &[SwitchId], retired: &[SwitchId]) -> Result<()> {
        let Rig { tier, hub, client, notify, .. } = self.0;
        added.iter().try_for_each(|&id| self.0.restart(Process::Switch(id), Disk::Kept))?;
        for &id in added {
            self.await_switch(id, "has not joined", || {
                hub.has_joined(id) || tier.pid(Process::Switch(id)).is_none()
            })?;
        }
        self.0.retired.lock().extend(retired);
        let exited = self.stop_switches(retired)?;
        for &id in retired.iter().filter(|id| !exited.contains(id)) {
            notify.send(Notice::Readiness(id, false)).ok();
            self.await_switch(id, "cannot be forgotten", || client.forget(id).is_ok())?;
        }
        Ok(())
    }

    /// Returns those that have exited by themselves. Other steps may have killed the rest, before or meanwhile.
    fn stop_switches(&self, ids: &[SwitchId]) -> Result<Vec<SwitchId>> {
        let tier = &self.0.tier;
        let ask = |&id: &SwitchId| {
            let pid = tier.pid(Process::Switch(id))?;
            tier.ask_to_exit(Process::Switch(id)).ok().map(|()| (id, pid))
        };
        for (id, pid) in ids.iter().filter_map(ask).collect::<Vec<_>>() {
            self.await_switch(id, "has not exited", || tier.pid(Process::Switch(id)) != Some(pid))?;
        }
        Ok(ids.iter().copied().filter(|&id| tier.has_exited(Process::Switch(id))).collect())
    }

    fn await_switch(&self, id: SwitchId, complaint: &str, holds: impl Fn() -> bool) -> Result<()> {
        let deadline = Instant::now() + SWITCH_TIMEOUT;
        while !holds() {
            self.0.options.go_on()?;
            ensure!(Instant::now() < deadline, "after {SWITCH_TIMEOUT:?}, switch {id} {complaint}");
            thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    /// Fails unless every instance ends up a new process, with as many serving as before, or as the autoscaler wants.
    pub fn replace_all(&mut self, by: Means) -> Result<()> {
        let client = &self.0.client;
        let before = client.status()?;
        let is_new = |it: &&InstanceStatus| it.ready && u64::from(it.incarnation.0) > before.version;
        match by {
            Means::Command => {
                let client = &client.clone().with_force(true);
                let roll = Roll::begin(client)?;
                roll.left.iter().try_for_each(|&id| roll.replace(id, TIMEOUT, self))?;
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

    pub(super) fn until(&self, complaint: &str, holds: impl Fn(&Status) -> bool) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        while !holds(&self.0.client.status()?) {
            self.0.options.go_on()?;
            ensure!(Instant::now() < deadline, "after {TIMEOUT:?}, {complaint}");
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
