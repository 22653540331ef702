//! The workers that were fenced while they had slots, and may only be paused.
//!
//! A paused machine can resume at any time, and then sends what it had in hand, from its old ports. So the table lists such a
//! worker until it is known to have stopped, and meanwhile its successors keep off every port that it may have used for UDP.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::table::{Applicant, PORT_ORDERS, RoutingTable, Version};
use crate::{InstanceId, Owner, SlotId, WorkerId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FencedWorker {
    pub worker: WorkerId,
    address: SocketAddr,
    process: u32,
    /// Each with its count of deaths while this worker had it, which says in what order that handed out its ports.
    #[serde(with = "crate::fixed")]
    pub slots: Vec<(SlotId, u8)>,
    /// The version in which it was known to send no more. Servers may answer its last packets for a hold-down.
    pub stopped_in: Option<Version>,
}

/// What the log learns of fenced workers, other than by a join.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum FencedNews {
    /// An operator says that its fenced workers will never run again.
    Stopped(InstanceId),
    /// The hold-down is over of all that had stopped by this version.
    HoldDownEnded(Version),
}

impl RoutingTable {
    /// The instances that have a fenced worker which may yet wake.
    pub fn instances_that_may_wake(&self) -> BTreeSet<InstanceId> {
        let running = self.fenced_workers.iter().filter(|it| it.stopped_in.is_none());
        running.map(|it| it.worker.instance()).collect()
    }

    /// Whether such a worker is a thread of a process that still has a member.
    pub fn may_wake_beside_a_member(&self, instance: InstanceId) -> bool {
        let running = self
            .fenced_workers
            .iter()
            .filter(|it| it.stopped_in.is_none() && it.worker.instance() == instance);
        let mut members = self.workers().filter(|(it, _)| it.worker.instance() == instance);
        members.any(|(_, member)| running.clone().any(|it| it.process == member.applicant.process))
    }

    /// The order in which each of those handed out each of its slots' ports.
    pub(crate) fn orders_that_may_wake(&self) -> BTreeSet<(SlotId, u8)> {
        let running = self.fenced_workers.iter().filter(|it| it.stopped_in.is_none());
        running.flat_map(|it| &it.slots).map(|&(slot, deaths)| (slot, deaths % PORT_ORDERS)).collect()
    }

    /// The workers that may yet wake and send, if this table's log is lost: those that are fenced, and those that have slots.
    /// Another history counts deaths afresh, so only each slot's order is kept.
    pub fn workers_that_may_outlive_log(&self) -> Vec<FencedWorker> {
        let mut owned = BTreeMap::<Owner, Vec<_>>::new();
        for ((slot, placement), &deaths) in self.placements().zip(&self.deaths) {
            owned.entry(placement.owner).or_default().push((slot, deaths));
        }
        let owners = owned.into_iter().filter_map(|(owner, slots)| {
            let Applicant { address, process, .. } = self.member(owner)?.applicant;
            Some(FencedWorker { worker: owner.worker, address, process, slots, stopped_in: None })
        });
        let fenced = self.fenced_workers.iter().filter(|it| it.stopped_in.is_none()).cloned();
        let mut all = Vec::from_iter(fenced.chain(owners));
        all.iter_mut().flat_map(|it| &mut it.slots).for_each(|(_, deaths)| *deaths %= PORT_ORDERS);
        all
    }

    /// Lists those of a later table of the lost log, in place of the backup's. Some may have joined this history already.
    pub(crate) fn take_lost_logs_workers(&mut self, workers: &[FencedWorker]) {
        self.fenced_workers = workers.to_vec();
        for (worker, joined) in
            Vec::from_iter(self.workers().map(|(it, member)| (it.worker, member.applicant)))
        {
            self.note_joined(worker, joined);
        }
    }

    pub(crate) fn note_fenced(&mut self, worker: WorkerId, had: Applicant, slots: &[SlotId]) {
        // An owner that had the order of a listed one has given no port to UDP. So the list has a bound.
        let listed = BTreeSet::from_iter(self.fenced_workers.iter().flat_map(|it| &it.slots).copied());
        let had_ports = |&(slot, deaths): &(SlotId, u8)| {
            let mut earlier = listed.range((slot, 0)..=(slot, u8::MAX)).map(|it| it.1);
            !earlier.any(|it| it != deaths && it % PORT_ORDERS == deaths % PORT_ORDERS)
        };
        let slots = slots.iter().filter_map(|&slot| Some((slot, *self.deaths.get(slot.index())?)));
        let slots = Vec::from_iter(slots.filter(had_ports));
        if !slots.is_empty() {
            let Applicant { address, process, .. } = had;
            self.fenced_workers.push(FencedWorker { worker, address, process, slots, stopped_in: None });
        }
    }

    /// A worker that joins again has dropped what it had in hand. And a process whose address another has taken has exited.
    pub(crate) fn note_joined(&mut self, worker: WorkerId, joined: Applicant) {
        let is_replaced = |it: &&FencedWorker| it.address == joined.address && it.process != joined.process;
        let replaced = self.fenced_workers.iter().filter(is_replaced);
        let exited = BTreeSet::from_iter(replaced.map(|it| (it.worker.instance(), it.process)));
        self.note_stopped(|it| {
            (it.worker, it.process) == (worker, joined.process)
                || exited.contains(&(it.worker.instance(), it.process))
        });
    }

    pub(crate) fn take_fenced_news(&mut self, news: FencedNews) {
        match news {
            FencedNews::Stopped(instance) => self.note_stopped(|it| it.worker.instance() == instance),
            FencedNews::HoldDownEnded(by) => {
                self.fenced_workers.retain(|it| it.stopped_in.is_none_or(|it| it > by))
            }
        }
    }

    fn note_stopped(&mut self, has_stopped: impl Fn(&FencedWorker) -> bool) {
        for fenced in self.fenced_workers.iter_mut().filter(|it| has_stopped(it)) {
            fenced.stopped_in.get_or_insert(self.version);
        }
    }
}
