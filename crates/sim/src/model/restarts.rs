//! A model of a log that is put back together with any number of its three witnesses. To the log that looks like a power cut.
//!
//! Worker 0 owns the slot at first. Worker 1 joins later, so a copy may be too old to list it. Time passes in steps of one
//! lease. The rules that [`witnesses`](super::witnesses) checks are taken for granted, so a switch's table also stands for
//! its position.
//!
//! A log stays trusted until its store restarts, whatever becomes of the coordinators, so the model has none.
//! A trusted leader may renew a lease with no switch's help, as it does when a switch that joins later stays with it.

use stateright::{Model, Property};

const SWITCHES: usize = 3;
const MAJORITY: usize = 2;
const WORKERS: usize = 2;
const RECORDS: usize = 4;

/// A bit for each switch.
type Nodes = u8;
const ALL_SWITCHES: Nodes = (1 << SWITCHES) - 1;

/// The rules of a restart, each by the way to break it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The log is trusted because its head says so, though its store has restarted since.
    TrustOutlivesRestart,
    RestartedWitnessVouches,
    /// The roll is called only once most witnesses have said that they have restarted, and not if one of them is silent.
    OneRestartedWitnessVouches,
    ResumeWithWorkerUnheard,
    ResumeWithSwitchUnheard,
    /// The log acts once it has heard every node that it lists, and logs nothing about those that it does not.
    RollCallAlone,
    TrustBeforeSwitchesHaveIt,
    RenewUntrusted,
    SwitchCrossesResumption,
    ResumeAtOnce,
    ReviveAtOnce,
    /// This is a rule for the operator: the switches are put back once more while the log runs on.
    SecondCopy,
}

#[derive(Clone, Copy, Debug)]
pub struct Restarts {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Record {
    /// Worker 1 joins.
    Join,
    /// Worker 0 is fenced.
    Fence,
    /// Worker 1 inherits.
    Inherit,
    Resume,
}

/// Each record says whether it came after the log was put back. A table is the log that it was made from.
type Log = Vec<(Record, bool)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    log: Log,
    is_put_back: bool,
    /// No lease has passed since then, or since a switch restarted.
    has_just_restarted: bool,
    leader: Leader,
    switches: [Switch; SWITCHES],
    workers: [Worker; WORKERS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Leader {
    #[default]
    Trusted,
    CallsTheRoll,
    /// It has logged the resumption, and waits for enough switches to have that.
    Resumes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Switch {
    table: Log,
    /// It has started from its disk,
    is_recovered: bool,
    /// and no leader has sent it a change since.
    is_unled: bool,
    /// For a lease after it has fetched a table, it revives nobody.
    waits: bool,
    /// Nor does it for a lease after its start, unless a leader has sent it a change.
    has_just_started: bool,
    /// It has heard of a later table, and could not take it.
    is_behind: bool,
    /// It has renewed a worker whose table the log lacks.
    knows_better: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Worker {
    table: Log,
    is_leased: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Append(Record),
    TellSwitch(usize),
    TellWorker(usize),
    CatchUp {
        switch: usize,
        worker: usize,
    },
    Revive(usize),
    Lapse(usize),
    /// For each worker, the switches that go on renewing it meanwhile.
    LeasePasses([Nodes; WORKERS]),
    RestartSwitch(usize),
    RestartLog,
    PutBack {
        records: usize,
        switches: Nodes,
    },
    Trust,
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

fn has(log: &Log, record: Record) -> bool {
    log.iter().any(|it| it.0 == record)
}

fn lists(log: &Log, worker: usize) -> bool {
    if worker == 0 { !has(log, Record::Fence) } else { has(log, Record::Join) }
}

/// It is unique, as a random number is.
fn resumption(log: &Log) -> Option<(usize, bool)> {
    log.iter().rposition(|it| it.0 == Record::Resume).map(|at| (at, log[at].1))
}

impl Switch {
    fn restart(&mut self) {
        (self.is_recovered, self.is_unled) = (true, true);
        self.has_just_started = true;
        (self.is_behind, self.knows_better) = (false, false);
    }

    /// A worker that the table does not list may have joined since, unless the table has passed its number.
    fn may_renew(&self, id: usize, worker: &Worker) -> bool {
        let joined_at = worker.table.iter().position(|it| it.0 == Record::Join);
        let may_be_new = id == 1 && joined_at >= Some(self.table.len());
        lists(&self.table, id) || may_be_new
    }
}

impl World {
    fn count(&self, test: impl Fn(&Switch) -> bool) -> usize {
        self.switches.iter().filter(|switch| test(switch)).count()
    }

    fn serves(&self, id: usize) -> bool {
        let Worker { table, is_leased } = &self.workers[id];
        *is_leased && if id == 0 { lists(table, 0) } else { has(table, Record::Inherit) }
    }
}

impl Restarts {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// `None` if the step cannot be taken.
    fn apply(&self, world: &mut World, action: Action) -> Option<()> {
        match action {
            Action::Append(record) => self.append(world, record)?,
            Action::TellSwitch(id) => {
                let switch = &mut world.switches[id];
                require(world.leader != Leader::CallsTheRoll || !switch.is_recovered)?;
                require(world.log.starts_with(&switch.table) && world.log != switch.table)?;
                (switch.table, switch.is_unled, switch.has_just_started) = (world.log.clone(), false, false);
            }
            Action::TellWorker(id) => {
                require(
                    world.leader != Leader::CallsTheRoll && world.log.starts_with(&world.workers[id].table),
                )?;
                require(id == 0 || lists(&world.log, id))?;
                world.workers[id].table = world.log.clone();
            }
            Action::CatchUp { switch, worker } => self.catch_up(world, switch, worker)?,
            Action::Revive(id) => self.revive(world, id)?,
            Action::Lapse(id) => world.workers[id].is_leased = false,
            Action::LeasePasses(renewing) => self.pass_a_lease(world, renewing)?,
            Action::RestartSwitch(id) => {
                require(world.is_put_back)?;
                world.switches[id].restart();
                world.has_just_restarted = true;
            }
            Action::RestartLog => {
                require(world.log.is_empty() && !world.is_put_back)?;
                world.leader = Leader::CallsTheRoll;
            }
            Action::PutBack { records, switches } => {
                require(records < world.log.len() && (!world.is_put_back || self.has(Flaw::SecondCopy)))?;
                if !std::mem::replace(&mut world.is_put_back, true) {
                    world.log.truncate(records);
                    if !self.has(Flaw::TrustOutlivesRestart) {
                        world.leader = Leader::CallsTheRoll;
                    }
                }
                for (_, switch) in (0..).zip(&mut world.switches).filter(|(id, _)| switches & 1 << id != 0) {
                    switch.table.truncate(records);
                    switch.restart();
                }
                world.has_just_restarted = true;
            }
            Action::Trust => self.trust(world)?,
        }
        Some(())
    }

    fn append(&self, world: &mut World, record: Record) -> Option<()> {
        let log = &world.log;
        let has_expired = !world.workers[0].is_leased && world.count(|it| !lists(&it.table, 0)) >= MAJORITY;
        let is_new = world.leader == Leader::Trusted && !has(log, record);
        require(log.len() < RECORDS)?;
        require(match (record, world.leader) {
            (Record::Join, _) => is_new && !world.is_put_back,
            (Record::Fence, _) => is_new && lists(log, 1),
            (Record::Inherit, _) => is_new && has(log, Record::Fence) && has_expired,
            (Record::Resume, Leader::CallsTheRoll) => {
                let agrees = |id: usize| !lists(log, id) || log.starts_with(&world.workers[id].table);
                let needed = if self.has(Flaw::ResumeWithSwitchUnheard) { MAJORITY } else { SWITCHES };
                world.count(|it| !it.knows_better && log.starts_with(&it.table)) >= needed
                    && ((0..WORKERS).all(agrees) || self.has(Flaw::ResumeWithWorkerUnheard))
                    && (!world.has_just_restarted || self.has(Flaw::ResumeAtOnce))
            }
            (Record::Resume, _) => false,
        })?;
        match record {
            Record::Resume if self.has(Flaw::RollCallAlone) => {
                world.leader = Leader::Trusted;
                return Some(());
            }
            Record::Resume => world.leader = Leader::Resumes,
            _ => {}
        }
        world.log.push((record, world.is_put_back));
        Some(())
    }

    fn trust(&self, world: &mut World) -> Option<()> {
        let vouches = |it: &Switch| {
            world.log.starts_with(&it.table) && (!it.is_recovered || self.has(Flaw::RestartedWitnessVouches))
        };
        let is_helped = self.has(Flaw::OneRestartedWitnessVouches)
            && world.count(|it| it.is_recovered && world.log.starts_with(&it.table)) > 0;
        let have_it = world.count(|it| it.table == world.log) >= MAJORITY;
        world.leader = match world.leader {
            Leader::CallsTheRoll if world.count(vouches) + usize::from(is_helped) >= MAJORITY => {
                Leader::Trusted
            }
            Leader::Resumes if have_it || self.has(Flaw::TrustBeforeSwitchesHaveIt) => Leader::Trusted,
            _ => return None,
        };
        Some(())
    }

    fn catch_up(&self, world: &mut World, switch: usize, worker: usize) -> Option<()> {
        let (switch, table) = (&mut world.switches[switch], &world.workers[worker].table);
        require(switch.is_recovered && table.len() > switch.table.len())?;
        require(resumption(table) == resumption(&switch.table) || self.has(Flaw::SwitchCrossesResumption))?;
        (switch.table, switch.waits) = (table.clone(), true);
        Some(())
    }

    fn revive(&self, world: &mut World, id: usize) -> Option<()> {
        let worker = &world.workers[id];
        let by_leader = world.leader == Leader::Trusted
            && lists(&world.log, id)
            && world.log.starts_with(&worker.table)
            && world.count(|it| world.log.starts_with(&it.table)) >= MAJORITY;
        let votes = |it: &Switch| {
            it.may_renew(id, worker)
                && !(it.is_behind && it.is_unled)
                && !it.waits
                && (!it.has_just_started || self.has(Flaw::ReviveAtOnce))
                && (!it.is_unled || it.table.len() >= worker.table.len())
                && (!it.is_recovered || lists(&it.table, id))
        };
        let by_switches =
            world.count(|it| votes(it) && !it.is_unled) >= MAJORITY || world.count(votes) == SWITCHES;
        require((by_leader || by_switches) && (id == 0 || !worker.table.is_empty()))?;
        world.workers[id].is_leased = true;
        Some(())
    }

    fn pass_a_lease(&self, world: &mut World, renewing: [Nodes; WORKERS]) -> Option<()> {
        let mut heard = Vec::new();
        for (id, voters) in renewing.into_iter().enumerate() {
            let worker = &world.workers[id];
            let voters = Vec::from_iter((0..SWITCHES).filter(|switch| voters & 1 << switch != 0));
            require(voters.iter().all(|&it| worker.is_leased && world.switches[it].may_renew(id, worker)))?;
            let by_leader = (world.leader == Leader::Trusted || self.has(Flaw::RenewUntrusted))
                && lists(&world.log, id)
                && world.log.starts_with(&worker.table);
            world.workers[id].is_leased &= by_leader || voters.len() >= MAJORITY;
            heard.extend(voters.into_iter().map(|switch| (switch, id)));
        }
        world.switches.iter_mut().for_each(|it| (it.waits, it.has_just_started) = (false, false));
        world.has_just_restarted = false;
        for (switch, worker) in heard {
            world.switches[switch].knows_better |= !world.log.starts_with(&world.workers[worker].table);
            // Such a switch fetches the table of a worker that asks it for a lease.
            if world.switches[switch].is_unled {
                self.catch_up(world, switch, worker);
                let switch = &mut world.switches[switch];
                switch.is_behind |= switch.table.len() < world.workers[worker].table.len();
            }
        }
        Some(())
    }
}

impl Model for Restarts {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        world.workers[0].is_leased = true;
        vec![world]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Record::Join, Record::Fence, Record::Inherit, Record::Resume].map(Append));
        actions.extend([RestartLog, Trust]);
        for switch in 0..SWITCHES {
            actions.extend([TellSwitch, RestartSwitch].map(|action| action(switch)));
            actions.extend((0..WORKERS).map(|worker| CatchUp { switch, worker }));
        }
        for worker in 0..WORKERS {
            actions.extend([TellWorker, Revive, Lapse].map(|action| action(worker)));
        }
        let majorities = [0b000, 0b011, 0b101, 0b110];
        for first in majorities {
            actions.extend(majorities.map(|second| LeasePasses([first, second])));
        }
        for records in 0..RECORDS {
            actions.extend((0..=ALL_SWITCHES).map(|switches| PutBack { records, switches }));
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        self.apply(&mut next, action)?;
        // Nothing else looks at this, so it would only multiply the states.
        if next.leader != Leader::CallsTheRoll {
            next.switches.iter_mut().for_each(|it| it.knows_better = false);
            next.has_just_restarted = false;
        }
        // They are alike.
        next.switches.sort();
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        vec![
            always("one owner", |_, world| !(world.serves(0) && world.serves(1))),
            sometimes("a log fails over after a power cut", |_, world| {
                world.log.first().is_some_and(|it| it.0 == Record::Resume) && world.serves(1)
            }),
            sometimes("switches serve a successor beside a log that lacks it", |_, world| {
                world.is_put_back
                    && world.log.is_empty()
                    && world.count(|it| it.is_unled) == SWITCHES
                    && world.count(|it| !it.waits) == SWITCHES
                    && world.serves(1)
            }),
        ]
    }
}
