//! Which processes a step's target stands for at this moment. Nothing here waits.

use std::collections::BTreeSet;

use ferry_node::local::Process;
use ferry_wire::InstanceId;
use ferry_wire::log::Move;

use super::rig::Rig;
use super::saboteur::Saboteur;
use super::watch::Watch;
use crate::scenario::{Action, LOG_MEMBERS, Target};

pub struct Targets<'a> {
    pub rig: &'a Rig<'a>,
    pub watch: &'a Watch<'a>,
    pub saboteur: &'a Saboteur<'a>,
    /// The move that fired the step, or else one that runs.
    pub of: Option<&'a Move>,
    /// Decides between equals.
    pub luck: u64,
}

impl Targets<'_> {
    /// The action's `target` and its `from`, which is everything else unless it says otherwise.
    /// None if either does not exist just now.
    pub fn of(&self, action: &Action) -> Option<[BTreeSet<Process>; 2]> {
        let mut named = action.targets();
        let near = named.next().map_or(Some(BTreeSet::new()), |target| self.find(target))?;
        let far = match named.next() {
            Some(from) => self.find(from)?,
            None => self.rig.tier.layout().processes().filter(|process| !near.contains(process)).collect(),
        };
        Some([near, far])
    }

    fn find(&self, target: Target) -> Option<BTreeSet<Process>> {
        let all = |wanted: fn(&Process) -> bool| self.rig.tier.layout().processes().filter(wanted);
        let coordinators = || all(|process| matches!(process, Process::Coordinator(_)));
        let members = || all(|process| matches!(process, Process::Log(_)));
        let one = match target {
            Target::Source => self.of?.source.into(),
            Target::Destination => self.of?.destination.into(),
            Target::Leader => self.leader()?,
            Target::Follower => self.any_but(self.leader(), coordinators())?,
            Target::Log => self.any_but(self.log_leader(), members())?,
            Target::LogLeader => self.log_leader()?,
            Target::BusiestInstance => Process::Instance(self.busiest()?),
            Target::Instance(id) => Process::Instance(id),
            Target::Switch(id) => Process::Switch(id),
            Target::Coordinators => return Some(coordinators().collect()),
            Target::Switches => return Some(all(|process| matches!(process, Process::Switch(_))).collect()),
            Target::Spares => return Some(self.spares()),
            Target::LogMajority => return Some(self.log_majority()),
        };
        Some([one].into())
    }

    fn leader(&self) -> Option<Process> {
        self.rig.hub.leader().map(Process::Coordinator).filter(|&leader| self.saboteur.is_awake(leader))
    }

    fn log_leader(&self) -> Option<Process> {
        self.watch.log_leader().map(Process::Log).filter(|&leader| self.saboteur.is_awake(leader))
    }

    fn any_but(&self, leader: Option<Process>, all: impl Iterator<Item = Process>) -> Option<Process> {
        let others: Vec<_> =
            all.filter(|&other| Some(other) != leader && self.saboteur.is_awake(other)).collect();
        others.get(self.luck.checked_rem(others.len() as u64)? as usize).copied()
    }

    /// With the leader in it, which is the harder case.
    fn log_majority(&self) -> BTreeSet<Process> {
        let first = self.watch.log_leader().unwrap_or(self.luck as u8 % LOG_MEMBERS);
        (0..=LOG_MEMBERS / 2).map(|next| Process::Log((first + next) % LOG_MEMBERS)).collect()
    }

    /// The census may be a moment old, so the log says who still serves.
    fn busiest(&self) -> Option<InstanceId> {
        let serving = self.rig.hub.with_history(|history| history.serving());
        let census = self.watch.instances();
        let load =
            |id: &InstanceId| census.iter().find(|it| it.id == *id).map(|it| (it.packets_per_s, it.flows));
        serving.into_keys().filter(|&id| self.saboteur.is_awake(Process::Instance(id))).max_by_key(load)
    }

    fn spares(&self) -> BTreeSet<Process> {
        let serving = self.rig.hub.with_history(|history| history.serving());
        let spare = |process: &Process| matches!(process, Process::Instance(id) if !serving.contains_key(id));
        self.rig.nodes().filter(spare).collect()
    }
}
