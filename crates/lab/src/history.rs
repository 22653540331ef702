//! What the log has recorded, and when a coordinator first knew of each record.

use std::collections::BTreeMap;

use ferry_wire::api::{Goal, OperationId, Outcome};
use ferry_wire::log::{Abort, Move, Record};
use ferry_wire::table::Version;
use ferry_wire::{Epoch, InstanceId, NodeId, Owner, SlotId, Time};

#[derive(Default)]
pub struct History {
    index: u64,
    /// Each slot's owner in the table, if it ever had one.
    owners: BTreeMap<SlotId, Owner>,
    operations: Vec<LoggedOperation>,
    pub moves: BTreeMap<Epoch, LoggedMove>,
    pub inheritances: Vec<Inheritance>,
    pub fenced: BTreeMap<Owner, Time>,
}

/// When the log had something, and a version of the table that has it too.
#[derive(Clone, Copy, Debug)]
pub struct Commit {
    pub at: Time,
    pub version: Version,
}

pub struct LoggedOperation {
    pub goal: Goal,
    pub instances: u16,
    pub ending: Option<Ending>,
}

pub struct Ending {
    pub at: Time,
    pub outcome: Outcome,
    pub reason: Option<String>,
    pub serving: Serving,
}

/// The slots of each instance that has any, and is not fenced.
pub type Serving = BTreeMap<InstanceId, Vec<SlotId>>;

pub struct LoggedMove {
    pub of: Move,
    pub operation: OperationId,
    pub planned: Time,
    pub granted: Option<Time>,
    pub flipped: Option<Commit>,
    pub flows: u64,
    pub aborted: Option<Abort>,
    /// When it flipped or rolled back.
    pub closed: Option<Time>,
}

pub struct Inheritance {
    pub commit: Commit,
    pub epoch: Epoch,
    pub successor: Owner,
    /// Each with the owner that it had before.
    pub slots: Vec<(SlotId, Option<Owner>)>,
}

impl History {
    /// Takes the next batch. Every coordinator tells of each, so one that is not new is ignored.
    pub fn apply(&mut self, index: u64, commit: Commit, records: &[Record]) {
        if index > self.index {
            self.index = index;
            records.iter().for_each(|record| self.apply_record(commit, record));
        }
    }

    pub fn operation(&self, id: OperationId) -> Option<&LoggedOperation> {
        self.operations.get(usize::try_from(id).ok()?.checked_sub(1)?)
    }

    pub fn last_operation(&self) -> OperationId {
        self.operations.len() as OperationId
    }

    pub fn moves_of(&self, id: OperationId) -> impl Iterator<Item = &LoggedMove> {
        self.moves.values().filter(move |logged| logged.operation == id)
    }

    /// The newest move that has neither flipped nor rolled back.
    pub fn running_move(&self) -> Option<&Move> {
        let open = |logged: &&LoggedMove| logged.closed.is_none();
        self.moves.values().rev().find(open).map(|logged| &logged.of)
    }

    pub fn serving(&self) -> Serving {
        let mut serving = Serving::new();
        for (&slot, owner) in self.owners.iter().filter(|(_, owner)| !self.fenced.contains_key(owner)) {
            serving.entry(owner.worker.instance()).or_default().push(slot);
        }
        serving
    }

    fn apply_record(&mut self, commit: Commit, record: &Record) {
        match *record {
            Record::Joined { node: NodeId::Worker(worker), .. } => {
                let parties = self.moves.values().map(|logged| &logged.of.destination);
                for owner in self.owners.values().chain(parties).filter(|owner| owner.worker == worker) {
                    self.fenced.entry(*owner).or_insert(commit.at);
                }
            }
            Record::Fenced { owner } => {
                self.fenced.entry(owner).or_insert(commit.at);
            }
            Record::Inherited { epoch, successor, ref slots } => {
                let slots = slots.iter().map(|&slot| (slot, self.owners.insert(slot, successor)));
                let inheritance = Inheritance { commit, epoch, successor, slots: slots.collect() };
                self.inheritances.push(inheritance);
            }
            Record::Began { ref goal, instances, .. } => {
                self.end(self.last_operation(), commit.at, Outcome::Replaced, None);
                self.operations.push(LoggedOperation { goal: goal.clone(), instances, ending: None });
            }
            Record::Ended { operation, outcome, ref reason } => {
                self.end(operation, commit.at, outcome, reason.clone());
            }
            Record::Planned(ref of) => self.plan(of, commit.at),
            Record::Granted { epoch } => self.amend(epoch, |logged| logged.granted = Some(commit.at)),
            Record::Flipped { epoch, flows, .. } => self.flip(epoch, flows, commit),
            Record::RolledBack { epoch, why, .. } => {
                self.amend(epoch, |logged| (logged.aborted, logged.closed) = (Some(why), Some(commit.at)));
            }
            _ => {}
        }
    }

    fn plan(&mut self, of: &Move, planned: Time) {
        let operation = self.last_operation();
        let logged = LoggedMove {
            of: of.clone(),
            operation,
            planned,
            granted: None,
            flipped: None,
            flows: 0,
            aborted: None,
            closed: None,
        };
        self.moves.insert(of.epoch, logged);
    }

    fn amend(&mut self, epoch: Epoch, change: impl FnOnce(&mut LoggedMove)) {
        self.moves.get_mut(&epoch).map(change);
    }

    fn flip(&mut self, epoch: Epoch, flows: u64, commit: Commit) {
        let Some(logged) = self.moves.get_mut(&epoch) else { return };
        (logged.flipped, logged.closed, logged.flows) = (Some(commit), Some(commit.at), flows);
        self.owners.extend(logged.of.slots.iter().map(|&slot| (slot, logged.of.destination)));
    }

    fn end(&mut self, id: OperationId, at: Time, outcome: Outcome, reason: Option<String>) {
        if self.operation(id).is_some_and(|operation| operation.ending.is_none()) {
            let ending = Ending { at, outcome, reason, serving: self.serving() };
            self.operations[id as usize - 1].ending = Some(ending);
        }
    }
}
