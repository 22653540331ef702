//! Does harm to the tier, undoes it, and keeps the record of both. Faults may overlap in any way.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::process::Child;
use std::time::Duration;

use anyhow::Result;
use ferry_node::local::Process;
use ferry_node::sys::now;
use ferry_wire::event::Moment;

use super::rig::Rig;
use super::usage::Meter;
use crate::check::Span;
use crate::hooks::protocol::{Faults, Impairment};
use crate::recording::{Fault, Harm, Links, Usage};
use crate::scenario::Disk;

pub struct Saboteur<'a> {
    rig: &'a Rig<'a>,
    meter: Meter<'a>,
    /// Those in force have open spans.
    faults: Vec<Fault>,
    armed: BTreeSet<Moment>,
}

/// The faults of one step, as positions in the record.
pub type Blow = Range<usize>;

/// Killed processes. Each takes a while to give back its memory, and nobody should wait for that.
pub struct Dying(Vec<(Process, Child)>);

impl<'a> Saboteur<'a> {
    pub fn new(rig: &'a Rig) -> Self {
        Self { rig, meter: Meter::start(&rig.tier), faults: Vec::new(), armed: BTreeSet::new() }
    }

    pub fn is_awake(&self, process: Process) -> bool {
        !self.in_force().any(|harm| matches!(*harm, Harm::Killed(it) | Harm::Frozen(it) if it == process))
    }

    pub fn kill(&mut self, processes: &BTreeSet<Process>) -> Result<(Blow, Dying)> {
        let victims = self.running(processes);
        victims.iter().for_each(|&process| _ = self.meter.read(process));
        let blow = self.record(victims.iter().copied().map(Harm::Killed));
        let dying = victims.iter().map(|&process| Ok((process, self.rig.tier.shoot(process)?)));
        let dying = Dying(dying.collect::<Result<_>>()?);
        let frozen = |harm: &Harm| matches!(harm, Harm::Frozen(process) if victims.contains(process));
        self.faults.iter_mut().filter(|fault| frozen(&fault.harm)).for_each(Fault::end);
        Ok((blow, dying))
    }

    /// Takes the figures of a process that is about to exit.
    pub fn read_meter(&mut self, process: Process) {
        self.meter.read(process);
    }

    pub fn freeze(&mut self, processes: &BTreeSet<Process>) -> Result<Blow> {
        let victims = self.running(processes);
        let blow = self.record(victims.iter().copied().map(Harm::Frozen));
        victims.into_iter().try_for_each(|process| self.rig.tier.freeze(process))?;
        Ok(blow)
    }

    pub fn impair(&mut self, links: Links) -> Blow {
        let blow = self.record([Harm::Links(links)]);
        self.publish();
        self.await_faults();
        blow
    }

    /// The endpoints play these, and end them.
    pub fn note_detour(&mut self, instances: &BTreeSet<Process>, longest: Duration, span: Span) {
        self.faults
            .extend(instances.iter().map(|&from| Fault { harm: Harm::Detour { from, longest }, span }));
    }

    /// Ends these faults. A killed process is for the caller to [restart](Dying::restart).
    pub fn mend(&mut self, blow: Blow) -> Result<()> {
        for index in blow.filter(|&index| self.faults[index].span.is_open()).collect::<Vec<_>>() {
            self.faults[index].end();
            match self.faults[index].harm {
                Harm::Frozen(process) if self.is_awake(process) => self.rig.tier.thaw(process)?,
                Harm::Links(_) => self.publish(),
                Harm::Frozen(_) | Harm::Killed(_) | Harm::Detour { .. } => {}
            }
        }
        Ok(())
    }

    /// Sets traps at these moments, and at no others.
    pub fn arm(&mut self, moments: BTreeSet<Moment>) {
        let more = !moments.is_subset(&self.armed);
        if std::mem::replace(&mut self.armed, moments) != self.armed {
            self.publish();
        }
        if more {
            self.await_faults();
        }
    }

    /// Wakes and reconnects everything, so that the sweep can reach it. The dead stay dead.
    pub fn finish(mut self) -> Result<(Vec<Fault>, Vec<Usage>)> {
        self.arm(BTreeSet::new());
        for index in 0..self.faults.len() {
            if !matches!(self.faults[index].harm, Harm::Killed(_)) {
                self.mend(index..index + 1)?;
            }
        }
        Ok((self.faults, self.meter.finish()))
    }

    fn in_force(&self) -> impl Iterator<Item = &Harm> {
        self.faults.iter().filter(|fault| fault.span.is_open()).map(|fault| &fault.harm)
    }

    fn running(&self, processes: &BTreeSet<Process>) -> Vec<Process> {
        processes.iter().copied().filter(|&process| self.rig.tier.pid(process).is_some()).collect()
    }

    fn record(&mut self, harms: impl IntoIterator<Item = Harm>) -> Blow {
        let (first, span) = (self.faults.len(), Span::since(now()));
        self.faults.extend(harms.into_iter().map(|harm| Fault { harm, span }));
        first..self.faults.len()
    }

    /// Tells the relays and the nodes all that is in force.
    fn publish(&self) {
        let is_log = |process: Process| matches!(process, Process::Log(_));
        let processes = self.rig.tier.layout().processes();
        let all: Vec<_> = processes.map(|from| (from, self.links_from(from))).collect();
        let flat = all.iter().flat_map(|(from, links)| links.iter().map(|&(to, how)| (*from, to, how)));
        self.rig.relays.impair(flat.filter(|&(from, to, _)| is_log(from) || is_log(to)));
        let of_nodes = all.into_iter().filter(|&(from, _)| !is_log(from)).map(|(from, mut links)| {
            links.retain(|&(to, _)| !is_log(to));
            let armed = self.armed.iter().copied().filter(|&moment| can_reach(from, moment)).collect();
            (from, Faults { links, armed, ..self.rig.standing_faults(from) })
        });
        self.rig.hub.set_faults(of_nodes);
    }

    fn links_from(&self, from: Process) -> Vec<(Process, Impairment)> {
        let mut impaired = BTreeMap::new();
        for harm in self.in_force() {
            let Harm::Links(links) = harm else { continue };
            for to in links.receivers(from) {
                impaired.entry(to).and_modify(|how| *how = in_series(*how, links.how)).or_insert(links.how);
            }
        }
        impaired.into_iter().collect()
    }

    fn await_faults(&self) {
        self.rig.hub.await_faults(|process| self.is_awake(process));
    }
}

impl Dying {
    pub fn bury(&mut self) -> Result<()> {
        self.0.iter_mut().try_for_each(|(_, child)| Ok(child.wait().map(drop)?))
    }

    pub fn restart(mut self, rig: &Rig, disk: Disk) -> Result<()> {
        self.bury()?;
        self.0.into_iter().try_for_each(|(process, _)| rig.restart(process, disk))
    }
}

impl Fault {
    fn end(&mut self) {
        self.span.last = self.span.last.min(now());
    }
}

fn can_reach(process: Process, moment: Moment) -> bool {
    match moment {
        Moment::StateInTransit => matches!(process, Process::Instance(_)),
        _ => matches!(process, Process::Coordinator(_)),
    }
}

fn in_series(one: Impairment, other: Impairment) -> Impairment {
    let either = |one: f64, other: f64| 1.0 - (1.0 - one) * (1.0 - other);
    Impairment {
        loss: either(one.loss, other.loss),
        duplicate: either(one.duplicate, other.duplicate),
        reorder: either(one.reorder, other.reorder),
        delay: one.delay + other.delay,
    }
}
