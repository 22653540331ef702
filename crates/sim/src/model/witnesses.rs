//! A model of a log that is put back to an old copy, of three witnesses, and of switches that recover from their disks.
//!
//! It has no time: to wait out a lease is one step, and [`lease`](super::lease) shows that the wait is long enough.
//! The leader of the log as it was before the rewind may go on sending, as if its messages were late. In one run either
//! the log is put back or one switch's disk is, and any number of disks may be lost.

use stateright::{Model, Property};

const SWITCHES: usize = 3;
const MAJORITY: usize = 2;
const WORKERS: u8 = 3;
const RECORDS: usize = 3;

/// A bit for each worker.
type Workers = u8;

/// The rules of witnesses and of recovery, each by the way to break it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    StoreAnyPosition,
    FillEmptyDiskUnasked,
    SendTableUnstored,
    GrantUnstored,
    InheritUnstored,
    ReviveUnasked,
    CountFenceInMemory,
    RecoveredSwitchRevives,
}

#[derive(Clone, Copy, Debug)]
pub struct Witnesses {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Record {
    Fence(u8),
    /// The slot's owner is to hand it to this worker.
    Plan(u8),
    Inherit(u8),
}

/// Each record says whether it came after the rewind, so that it differs from all before, as their hashes do.
type Log = Vec<(Record, bool)>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    log: Log,
    /// The log as it was before the rewind.
    lost: Option<Log>,
    has_old_disk: bool,
    switches: [Switch; SWITCHES],
    /// The logs whose last records have taken effect.
    done: Vec<Log>,
    owning: Workers,
    leased: Workers,
    /// The owners that have had a successor serve in their place.
    succeeded: Workers,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Switch {
    position: Option<Log>,
    /// Whom its table has fenced, and whom the one on its disk has. None if there is no table.
    table: Option<Workers>,
    file: Option<Workers>,
    is_recovered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Append(Record),
    Rewind(usize),
    Store { switch: usize, by_old_leader: bool },
    SendTable { switch: usize, by_old_leader: bool },
    TakeEffect { by_old_leader: bool },
    Lapse(u8),
    Revive(u8),
    SaveTable(usize),
    Recover(usize),
    LoseDisk(usize),
    PutBackDisk(usize),
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

fn owner(log: &[(Record, bool)]) -> u8 {
    let named = log.iter().rev().find_map(|(record, _)| match *record {
        Record::Plan(to) | Record::Inherit(to) => Some(to),
        Record::Fence(_) => None,
    });
    named.unwrap_or(0)
}

fn fenced(log: &Log) -> Workers {
    log.iter().fold(0, |all, (record, _)| if let Record::Fence(it) = record { all | 1 << it } else { all })
}

impl World {
    fn count(&self, test: impl Fn(&Switch) -> bool) -> usize {
        self.switches.iter().filter(|switch| test(switch)).count()
    }

    fn is_stored(&self, log: &Log) -> bool {
        self.count(|it| it.position.as_ref().is_some_and(|position| position.starts_with(log))) >= MAJORITY
    }

    /// Whether most witnesses have a position, and one that this log has passed.
    fn is_vouched_for(&self, log: &Log) -> bool {
        self.count(|it| it.position.as_ref().is_some_and(|position| log.starts_with(position))) >= MAJORITY
    }

    fn log_of(&self, old_leader: bool) -> Option<Log> {
        if old_leader { self.lost.clone() } else { Some(self.log.clone()) }
    }
}

impl Witnesses {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// `None` if the step cannot be taken.
    fn apply(&self, world: &mut World, action: Action) -> Option<()> {
        match action {
            Action::Append(record) => self.append(world, record)?,
            Action::Rewind(records) => {
                require(world.lost.is_none() && !world.has_old_disk && records < world.log.len())?;
                world.lost = Some(world.log.clone());
                world.log.truncate(records);
            }
            Action::Store { switch, by_old_leader } => {
                let log = world.log_of(by_old_leader)?;
                require(match &world.switches[switch].position {
                    Some(position) => log.starts_with(position) || self.has(Flaw::StoreAnyPosition),
                    None => {
                        !by_old_leader && (world.is_vouched_for(&log) || self.has(Flaw::FillEmptyDiskUnasked))
                    }
                })?;
                world.switches[switch].position = Some(log);
            }
            Action::SendTable { switch, by_old_leader } => {
                let log = world.log_of(by_old_leader)?;
                // A leader goes by what the witnesses have told it, and does not count one that is ahead of it.
                let is_stored = world.count(|it| it.position.as_ref() == Some(&log)) >= MAJORITY;
                require(is_stored || self.has(Flaw::SendTableUnstored))?;
                let switch = &mut world.switches[switch];
                // A new process takes any table, and one that has joined takes only a later one.
                let known = switch.table.filter(|_| !switch.is_recovered).unwrap_or(0);
                require(switch.position.is_some() && known & !fenced(&log) == 0)?;
                (switch.table, switch.is_recovered) = (Some(fenced(&log)), false);
            }
            Action::TakeEffect { by_old_leader } => self.take_effect(world, world.log_of(by_old_leader)?)?,
            Action::Lapse(worker) => world.leased &= !(1 << worker),
            Action::Revive(worker) => self.revive(world, 1 << worker)?,
            Action::SaveTable(switch) => world.switches[switch].file = Some(world.switches[switch].table?),
            Action::Recover(switch) => {
                let switch = &mut world.switches[switch];
                (switch.table, switch.is_recovered) = (switch.file, true);
            }
            Action::LoseDisk(switch) => world.switches[switch] = Switch::default(),
            Action::PutBackDisk(switch) => {
                require(world.lost.is_none() && !std::mem::replace(&mut world.has_old_disk, true))?;
                world.switches[switch] = Switch { is_recovered: true, ..Switch::at_first() };
            }
        }
        Some(())
    }

    fn append(&self, world: &mut World, record: Record) -> Option<()> {
        let (log, from) = (&world.log, owner(&world.log));
        let is_open = log
            .last()
            .is_some_and(|(last, _)| !matches!(last, Record::Fence(_)) && !world.done.contains(log));
        let is_fenced = |worker: u8| fenced(log) & 1 << worker != 0;
        let knows = |it: &Switch| {
            let table = if self.has(Flaw::CountFenceInMemory) { it.table } else { it.file };
            table.is_some_and(|table| table & 1 << from != 0)
        };
        let has_expired = is_fenced(from) && world.leased & 1 << from == 0 && world.count(knows) >= MAJORITY;
        require(log.len() < RECORDS && !is_open)?;
        require(match record {
            Record::Fence(worker) => worker == from && !is_fenced(from),
            Record::Plan(to) => to != from && !is_fenced(to) && !is_fenced(from),
            Record::Inherit(to) => !is_fenced(to) && has_expired,
        })?;
        world.log.push((record, world.lost.is_some()));
        Some(())
    }

    fn take_effect(&self, world: &mut World, log: Log) -> Option<()> {
        let (&(record, _), before) = log.split_last()?;
        require(!world.done.contains(&log))?;
        match record {
            Record::Fence(_) => return None,
            Record::Plan(to) => {
                let source = 1 << owner(before);
                require(world.is_stored(&log) || self.has(Flaw::GrantUnstored))?;
                require(world.owning & world.leased & source != 0)?;
                (world.owning, world.leased) = (world.owning & !source | 1 << to, world.leased & !source);
            }
            Record::Inherit(to) => {
                require(world.is_stored(&log) || self.has(Flaw::InheritUnstored))?;
                // A spare may well have a lease already.
                world.succeeded |= world.owning & !(1 << to);
                (world.owning, world.leased) = (world.owning | 1 << to, world.leased | 1 << to);
            }
        }
        world.done.push(log);
        world.done.sort();
        Some(())
    }

    fn revive(&self, world: &mut World, worker: Workers) -> Option<()> {
        let by_leader = fenced(&world.log) & worker == 0
            && (world.is_vouched_for(&world.log) || self.has(Flaw::ReviveUnasked));
        let votes = |it: &Switch| it.table.is_some_and(|table| table & worker == 0);
        let counts = |it: &Switch| !it.is_recovered || self.has(Flaw::RecoveredSwitchRevives);
        let by_switches =
            world.count(|it| votes(it) && counts(it)) >= MAJORITY || world.count(votes) == SWITCHES;
        (world.owning & worker != 0 && (by_leader || by_switches)).then(|| world.leased |= worker)
    }
}

impl Switch {
    fn at_first() -> Self {
        Self { position: Some(Log::new()), table: Some(0), file: Some(0), is_recovered: false }
    }
}

impl Model for Witnesses {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let (log, done, switches) = (Log::new(), Vec::new(), std::array::from_fn(|_| Switch::at_first()));
        vec![World {
            log,
            lost: None,
            has_old_disk: false,
            switches,
            done,
            owning: 1,
            leased: 1,
            succeeded: 0,
        }]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((0..RECORDS).map(Rewind));
        for worker in 0..WORKERS {
            actions
                .extend([Record::Fence, Record::Plan, Record::Inherit].map(|record| Append(record(worker))));
            actions.extend([Lapse(worker), Revive(worker)]);
        }
        for by_old_leader in [false, true] {
            actions.push(TakeEffect { by_old_leader });
            for switch in 0..SWITCHES {
                actions.extend([Store { switch, by_old_leader }, SendTable { switch, by_old_leader }]);
            }
        }
        for switch in 0..SWITCHES {
            actions.extend([SaveTable, Recover, LoseDisk, PutBackDisk].map(|action| action(switch)));
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        self.apply(&mut next, action)?;
        // They are alike.
        next.switches.sort();
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        vec![
            always("one owner", |_, world| (world.owning & world.leased).count_ones() <= 1),
            always("no owner returns after its successor", |_, world| world.succeeded & world.leased == 0),
            sometimes("a log that has lost only what never took effect goes on", |_, world| {
                world.done.iter().any(|log| log.last().is_some_and(|&(_, is_after)| is_after))
            }),
            sometimes("a successor serves after every switch has recovered", |_, world| {
                world.succeeded != 0 && world.leased != 0 && world.count(|it| it.is_recovered) == SWITCHES
            }),
        ]
    }
}
