//! Whether an operator's operation may begin, and what it would move.

use std::collections::BTreeMap;

use ferry_wire::api::{Goal, Plan, PlannedTransfer};
use ferry_wire::log::Record;

use super::context::LeaderContext;
use crate::coordinator::plan::choice::Proposal;
use crate::coordinator::plan::fleet::Fleet;

/// The records that begin an operator's operation, or why it is refused.
pub fn begin(
    context: &LeaderContext,
    goal: &Goal,
    force: bool,
    key: Option<String>,
) -> Result<Vec<Record>, String> {
    if goal.is_autoscale() {
        return Err("only the leader begins that; set `autoscale` in the configuration".into());
    }
    let (instances, Plan { ignored, overload, .. }) = plan(context, goal)?;
    if let Some(harm) = ignored.or(overload).filter(|_| !force) {
        return Err(Plan::needs_force(&harm));
    }
    let began = Record::Began { goal: goal.clone(), instances, key };
    Ok([began].into_iter().chain(force.then_some(Record::Forced)).collect())
}

pub fn dry_run(context: &LeaderContext, goal: &Goal) -> Result<Plan, String> {
    plan(context, goal).map(|(_, plan)| plan)
}

/// How many instances are to serve, and the plan, with the harm that it would do if it has to be forced.
fn plan(
    &LeaderContext { now, cluster, ref detector, .. }: &LeaderContext,
    goal: &Goal,
) -> Result<(u16, Plan), String> {
    let fleet = Fleet::new(now, cluster, detector);
    let instances = fleet.size_after(goal)?;
    let mut proposal = fleet.propose(goal, instances, true)?;
    // A shrink can leave an instance that a next hop ignores as it is, if the others can carry the flows.
    if instances < cluster.serving() && fleet.ignored_destinations(&proposal.transfers).next().is_some() {
        let is_harmless =
            |it: &Proposal| it.instances == instances && !it.leeway.ignored && fleet.overload(it).is_none();
        proposal = fleet.propose(goal, instances, false).ok().filter(is_harmless).unwrap_or(proposal);
    }
    let overload = fleet.overload(&proposal);
    let Proposal { workers, mut transfers, .. } = proposal;
    let ignored = fleet.name_ignored(fleet.ignored_destinations(&transfers));
    let ignored = ignored.map(|words| format!("{words}, so connections that moved there would be cut off"));
    let mut serving: Vec<_> = workers.iter().map(|owner| owner.worker.instance()).collect();
    serving.sort_unstable();
    serving.dedup();
    // The slots of a dead owner are inherited, and not moved.
    transfers.retain(|&(source, _), _| cluster.is_member(source));
    let mut sums = BTreeMap::new();
    for ((source, destination), slots) in transfers {
        let (from, to) = (source.worker.instance(), destination.worker.instance());
        let nothing = PlannedTransfer { from, to, slots: 0, flows: 0, packets_per_s: 0 };
        let sum = sums.entry((from, to)).or_insert(nothing);
        for load in slots.into_iter().map(|slot| detector.load(slot)) {
            sum.slots += 1;
            sum.flows += u64::from(load.flows);
            sum.packets_per_s += u64::from(load.packets_per_s);
        }
    }
    let warning = detector.echoes.warning(cluster).filter(|_| !sums.is_empty());
    Ok((instances, Plan { serving, transfers: sums.into_values().collect(), overload, ignored, warning }))
}
