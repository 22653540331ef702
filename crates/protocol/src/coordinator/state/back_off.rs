//! Which instances have failed lately. A host that has just crashed is likely to crash again, and would take its
//! new flows with it, so the tier leaves it empty for a while.
//!
//! The log says who is in back-off. The leader times it by its own clock and logs its end, so no two hosts' clocks
//! are compared, and a change of leader can only lengthen it.

mod stored;

use ferry_wire::api::Goal;
use ferry_wire::log::Record;
use ferry_wire::{InstanceId, NodeId, WorkerId};

pub use self::stored::Failures;
use super::ClusterState;

impl ClusterState {
    pub fn is_backed_off(&self, id: InstanceId) -> bool {
        self.failures.get(&id).is_some_and(|failures| failures.is_backed_off)
    }

    /// The first record ends an instance's back-off, and the second forgets its failures.
    pub(in crate::coordinator) fn forget_failures(&self, instance: InstanceId) -> Vec<Record> {
        let stayed_up =
            |it: &Failures| vec![Record::StayedUp { instance, since_unix_us: it.last_unix_us }; 2];
        self.failures.get(&instance).map(stayed_up).unwrap_or_default()
    }

    /// Takes a record before the rest of the cluster state does.
    pub(super) fn follow_failures(&mut self, record: &Record, unix_us: u64) {
        match *record {
            Record::Fenced { owner } if self.is_member(owner) => self.note_failure(owner.worker, unix_us),
            // It was restarted before it could be fenced. The first of the new process's workers shows that.
            Record::Joined { node: node @ NodeId::Worker(worker), applicant } => {
                let mut siblings =
                    self.table.workers().filter(|(it, _)| it.worker.instance() == worker.instance());
                let is_first = siblings.all(|(_, member)| member.applicant.process != applicant.process);
                drop(siblings);
                if is_first && self.table.members.contains_key(&node) {
                    self.note_failure(worker, unix_us);
                }
            }
            Record::StayedUp { instance, since_unix_us } => match self.failures.get_mut(&instance) {
                Some(failures) if failures.last_unix_us != since_unix_us => {}
                Some(failures) if failures.is_backed_off => failures.is_backed_off = false,
                _ => _ = self.failures.remove(&instance),
            },
            // An operator vouches for it.
            Record::Began { goal: Goal::Fill(id), .. } => {
                self.failures.entry(id).and_modify(|failures| failures.is_backed_off = false);
            }
            _ => {}
        }
    }

    /// An instance that was drained, or asked to exit, is expected to go away.
    fn note_failure(&mut self, worker: WorkerId, unix_us: u64) {
        let id = worker.instance();
        if !self.table.config.timing.back_off.is_zero()
            && !self.cordoned.contains_key(&id)
            && !self.leaving.iter().any(|owner| owner.worker.instance() == id)
        {
            let failures = self.failures.entry(id).or_default();
            let back_offs = failures.back_offs.saturating_add((!failures.is_backed_off).into());
            *failures = Failures { back_offs, is_backed_off: true, last_unix_us: unix_us };
        }
    }
}
