//! What the nodes say is wrong with their paths to the workers. It is only shown: nothing is decided by it.

use std::collections::BTreeMap;

use ferry_wire::api::{LinkFault, NarrowPaths, UnfitLinks};
use ferry_wire::{InstanceId, NodeId, SwitchId, Time, WorkerId};

use crate::timing::Timing;

/// The last report of each node that has lately made one.
#[derive(Default)]
pub struct Paths(BTreeMap<NodeId, Report>);

struct Report {
    at: Time,
    narrow: Vec<(WorkerId, u16)>,
    stalled: Vec<WorkerId>,
    unfit: Vec<(WorkerId, LinkFault)>,
}

impl Paths {
    pub fn handle_news(
        &mut self,
        at: Time,
        from: NodeId,
        narrow: &[(WorkerId, u16)],
        stalled: &[WorkerId],
        unfit: &[(WorkerId, LinkFault)],
    ) {
        self.0.insert(
            from,
            Report { at, narrow: narrow.to_vec(), stalled: stalled.to_vec(), unfit: unfit.to_vec() },
        );
    }

    pub fn expire(&mut self, now: Time, timing: &Timing) {
        self.0.retain(|_, report| now - report.at < timing.silence());
    }

    pub fn narrow_to(&self, instance: InstanceId) -> Vec<NarrowPaths> {
        let mut groups = BTreeMap::new();
        for (&from, report) in &self.0 {
            for &(_, mtu) in report.narrow.iter().filter(|(to, _)| to.instance() == instance) {
                let none = || NarrowPaths { mtu, from_switches: Vec::new(), from_instances: Vec::new() };
                let group = groups.entry(mtu).or_insert_with(none);
                match from {
                    NodeId::Switch(id) => push_once(&mut group.from_switches, id),
                    NodeId::Worker(id) => push_once(&mut group.from_instances, id.instance()),
                    NodeId::Coordinator(_) => {}
                }
            }
        }
        groups.into_values().collect()
    }

    pub fn unfit_to(&self, instance: InstanceId) -> Vec<UnfitLinks> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (&from, report) in &self.0 {
            for &(to, fault) in &report.unfit {
                if let (NodeId::Switch(id), true) = (from, to.instance() == instance) {
                    push_once(groups.entry(fault).or_default(), id);
                }
            }
        }
        groups.into_iter().map(|(fault, from_switches)| UnfitLinks { fault, from_switches }).collect()
    }

    pub fn stalled_at(&self, instance: InstanceId) -> Vec<SwitchId> {
        let stalled = |(&from, report): (&NodeId, &Report)| match from {
            NodeId::Switch(id) if report.stalled.iter().any(|to| to.instance() == instance) => Some(id),
            _ => None,
        };
        self.0.iter().filter_map(stalled).collect()
    }
}

/// For items that come in order.
fn push_once<T: PartialEq>(list: &mut Vec<T>, item: T) {
    if list.last() != Some(&item) {
        list.push(item);
    }
}
