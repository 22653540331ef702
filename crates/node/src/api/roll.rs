//! Replaces every instance in turn: drain it, wait for a new process, and fill that.
//!
//! The drain lowers the wanted size by one and the fill raises it again. The leader makes up for anything else that is
//! lost meanwhile, and the roll only waits for that.
//!
//! It keeps nothing of its own. Its operations' keys say which roll they belong to, so the log has
//! all that it takes to resume one, from any host.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ferry_wire::InstanceId;
use ferry_wire::api::{Goal, InstanceStatus, Operation, Outcome, Status};
use ferry_wire::table::Version;

use super::{Client, Error};

const KEY_PREFIX: &str = "roll/";
/// Marks a step for an instance whose drain had lowered the wanted size already.
const WAS_DRAINED: &str = "drained";
/// The log keeps a failed instance's back-off until it returns. One that failed longer than this before a roll is taken to be gone.
const MAY_RETURN_FOR: Duration = Duration::from_hours(7 * 24);
/// Marks one for an instance that an operator's drain had also left cordoned.
const WAS_CORDONED: &str = "cordoned";
/// Marks the drain that has put that cordon back.
const CORDONED_AGAIN: &str = "recordoned";
const POLL_EVERY: Duration = Duration::from_millis(25);

pub struct Roll<'a> {
    client: &'a Client,
    /// The version of the table when it began, which names it.
    began: Version,
    /// How many instances served then.
    size: usize,
    /// The processes that it had drained before it was resumed, as far as the history goes back.
    drained: BTreeMap<InstanceId, u32>,
    /// The new processes that it has seen since it was begun or resumed.
    joined: RefCell<BTreeMap<InstanceId, u32>>,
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
    was_drained: bool,
    was_cordoned: bool,
    /// The roll has yet to put the cordon back.
    owes_cordon: bool,
}

impl Step {
    fn read(operation: &Operation) -> Option<Self> {
        let mut fields = operation.key.as_deref()?.strip_prefix(KEY_PREFIX)?.split('/');
        let (began, size) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        let process = fields.next()?.parse().ok()?;
        let note = fields.next();
        let instance = match operation.goal {
            Goal::Drain(instance) | Goal::Fill(instance) => instance,
            // It makes up for an instance that has not come back.
            _ => InstanceId(note?.parse().ok()?),
        };
        let drained = operation.goal == Goal::Drain(instance) && operation.outcome == Some(Outcome::Complete);
        let owes_cordon = note == Some(WAS_CORDONED);
        let was_cordoned = owes_cordon || note == Some(CORDONED_AGAIN);
        let was_drained = was_cordoned || note == Some(WAS_DRAINED);
        Some(Self { began, size, instance, process, drained, was_drained, was_cordoned, owes_cordon })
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
        if roll.left.is_empty()
            && roll.has_joined(current, process)?
            && is_whole(client.status()?)
            && roll.lifted_cordons()?.is_empty()
            && roll.finish()?.is_empty()
        {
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
        let mut roll = Self { client, began, size, drained, joined: RefCell::default(), left: Vec::new() };
        let new = status.instances.iter().filter(|instance| !roll.is_old(instance));
        roll.joined = RefCell::new(new.map(|instance| (instance.id, instance.process)).collect());
        let mut old: Vec<_> = status.instances.iter().filter(|instance| roll.is_old(instance)).collect();
        old.sort_by_key(|instance| instance.slots > 0);
        roll.left = old.iter().map(|instance| instance.id).collect();
        roll
    }

    /// `timeout` is for the new process to join, and again for the tier to be back at its size.
    ///
    /// An instance that does not come back stops the roll. If it is still away when that is resumed, a spare takes its place.
    pub fn replace(&self, id: InstanceId, timeout: Duration, attendant: &mut impl Attendant) -> Result<()> {
        let status = self.client.status()?;
        let listed = status.instances.iter().find(|instance| instance.id == id);
        let old = match listed {
            Some(old) if self.is_old(old) => {
                check_health(&status)?;
                self.check_replaced(&status)?;
                // One that has been given slots since its drain is still listed as drained.
                let lowers_size = old.slots > 0 && status.serving().max(2) <= status.size.wanted.into();
                let is_lifted = self.lifted_cordons()?.iter().any(|step| step.instance == id);
                let note = if is_lifted || old.cordoned && !self.was_drained_by_a_roll(id)? {
                    WAS_CORDONED
                } else if status.size.drained.contains(&id) && (old.cordoned || !lowers_size) {
                    WAS_DRAINED
                } else {
                    ""
                };
                self.achieve(Goal::Drain(id), old.process, note, attendant)?;
                attendant.restart(old)?;
                old.process
            }
            _ => *self.drained.get(&id).context("it is no longer in the tier")?,
        };
        let deadline = Instant::now() + timeout;
        while !self.has_joined(id, old)? && Instant::now() < deadline {
            std::thread::sleep(POLL_EVERY);
        }
        let status = self.client.status()?;
        let is_lost = listed.is_none() && status.instances.iter().all(|it| it.id != id);
        ensure!(
            self.has_replaced(id) || is_lost,
            "no new process has joined as instance {id} in {timeout:?}"
        );
        if status.size.drained.contains(&id) && self.was_drained_by_a_roll(id)? {
            match is_lost {
                true => self.achieve(Goal::Keep(status.size.wanted + 1), old, &id.to_string(), attendant)?,
                false => self.achieve(Goal::Fill(id), old, "", attendant)?,
            }
        }
        self.restore_cordons(attendant)?;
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

    /// Whether [`Self::replace`] saw a new process join.
    pub fn has_replaced(&self, id: InstanceId) -> bool {
        self.joined.borrow().contains_key(&id)
    }

    /// Checks that the new processes still run. Gives the instances that it passed over because they were out of the tier,
    /// and whose old processes may yet come back.
    pub fn finish(&self) -> Result<BTreeSet<InstanceId>> {
        let (history, status) = (self.client.history()?, self.client.status()?);
        self.check_replaced(&status)?;
        let steps = history.operations.iter().filter_map(|it| Some((it, Step::read(it)?)));
        let steps: Vec<_> = steps.filter(|(_, step)| step.began == self.began).collect();
        let since = steps.first().map_or(status.unix_us, |(operation, _)| operation.began_unix_us);
        let failed_over = history.failovers.iter().filter(|it| it.unix_us >= since).map(|it| it.instance);
        let age_s = status.unix_us.saturating_sub(since) / 1_000_000 + MAY_RETURN_FOR.as_secs();
        let failed = status.size.back_off.iter().filter(|it| it.failed_s_ago <= age_s).map(|it| it.instance);
        let unreached = failed_over.chain(failed).filter(|id| !self.drained.contains_key(id));
        let lost =
            steps.iter().filter(|(it, _)| matches!(it.goal, Goal::Keep(_))).map(|(_, step)| step.instance);
        let all = unreached.chain(lost).chain(self.left.iter().copied());
        Ok(all.filter(|&id| !self.has_replaced(id)).collect())
    }

    /// A failover may be over before the next restart is, so the status alone does not show that a new build crashes.
    fn check_replaced(&self, status: &Status) -> Result<()> {
        for (&id, &process) in self.joined.borrow().iter() {
            let still_runs = status.instances.iter().any(|it| it.id == id && it.process == process);
            ensure!(still_runs, "instance {id} has failed or stopped since it was replaced");
        }
        Ok(())
    }

    /// A restart lifts a cordon, and so does taking the flows of the only other instance. Neither was the operator's
    /// wish, so such an instance is drained again.
    fn restore_cordons(&self, attendant: &mut impl Attendant) -> Result<()> {
        for Step { instance, process, .. } in self.lifted_cordons()? {
            let wanted = self.client.status()?.size.wanted;
            self.achieve(Goal::Drain(instance), process, CORDONED_AGAIN, attendant)?;
            // A tier that was short may have filled it already.
            if self.client.status()?.size.wanted < wanted {
                self.achieve(Goal::Keep(wanted), process, &instance.to_string(), attendant)?;
            }
        }
        Ok(())
    }

    /// Its last steps for the instances that it found cordoned and that no longer are, unless a later command has put them to use.
    /// It also has those of an abandoned roll, for instances that are still empty.
    fn lifted_cordons(&self) -> Result<Vec<Step>> {
        let (operations, status) = (self.client.history()?.operations, self.client.status()?);
        let last_step = |instance: &InstanceStatus| {
            let step = Step::read(operations.iter().rfind(|operation| match operation.goal {
                Goal::Drain(id) | Goal::Fill(id) => id == instance.id,
                Goal::Scale(_) => instance.slots > 0,
                _ => false,
            })?)?;
            (step.began == self.began || step.owes_cordon && instance.slots == 0).then_some(step)
        };
        let steps = status.instances.iter().filter(|instance| !instance.cordoned).filter_map(last_step);
        Ok(steps.filter(|step| step.was_cordoned).collect())
    }

    /// If an operator drained it, it is to stay empty.
    fn was_drained_by_a_roll(&self, id: InstanceId) -> Result<bool> {
        let operations = self.client.history()?.operations;
        let mut drains = operations.iter().filter(|it| it.goal == Goal::Drain(id)).map(Step::read);
        Ok(drains.rfind(|step| step.as_ref().is_none_or(|it| !it.was_drained)).flatten().is_some())
    }

    fn is_old(&self, instance: &InstanceStatus) -> bool {
        self.drained.get(&instance.id).is_none_or(|&old| instance.process == old)
    }

    /// Also notes the new process.
    fn has_joined(&self, id: InstanceId, old: u32) -> Result<bool> {
        let instances = self.client.status()?.instances;
        let new = instances.iter().find(|it| it.id == id && it.ready && it.process != old);
        match new {
            Some(new) => self.joined.borrow_mut().insert(id, new.process),
            None => self.joined.borrow_mut().remove(&id),
        };
        Ok(new.is_some())
    }

    /// An operator or the autoscaler may since have asked for fewer than it began with.
    fn is_short(&self, status: &Status) -> bool {
        status.serving() < self.size.min(status.size.wanted.into())
    }

    fn achieve(&self, goal: Goal, old: u32, note: &str, attendant: &mut impl Attendant) -> Result<()> {
        let label = format!("{KEY_PREFIX}{}/{}/{old}/{note}/", self.began, self.size);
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
