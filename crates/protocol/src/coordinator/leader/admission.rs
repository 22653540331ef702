//! Whether an operation may begin, and what it would move.

use std::collections::BTreeMap;

use ferry_wire::Owner;
use ferry_wire::api::{Goal, Plan, PlannedTransfer};
use ferry_wire::log::Record;

use super::context::LeaderContext;
use crate::coordinator::plan::fleet::{Fleet, Transfers};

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
    let (instances, workers, transfers) = plan(context, goal)?;
    if let Some(overload) = overload(context, &workers, &transfers).filter(|_| !force) {
        return Err(format!("{overload}; to do it anyway, give --force, or ?force=true in the API"));
    }
    Ok(vec![Record::Began { goal: goal.clone(), instances, key }])
}

/// How many instances a goal leaves serving, their workers, and what must move.
pub fn plan(context: &LeaderContext, goal: &Goal) -> Result<(u16, Vec<Owner>, Transfers), String> {
    let fleet = Fleet::new(context.now, context.cluster, context.detector);
    let instances = fleet.size_after(goal)?;
    let workers = fleet.choose(goal, instances)?;
    let transfers = fleet.plan(&workers)?;
    Ok((instances, workers, transfers))
}

/// Says so if a plan leaves fewer workers serving, and gives one of them more than it can carry. Any other plan
/// is let through, since an overloaded tier is rescued by just such plans.
fn overload(
    LeaderContext { cluster, detector, .. }: &LeaderContext,
    workers: &[Owner],
    transfers: &Transfers,
) -> Option<String> {
    if workers.len() >= cluster.holdings.keys().filter(|&&owner| cluster.is_member(owner)).count() {
        return None;
    }
    let mut busy = BTreeMap::<Owner, f64>::new();
    for (slot, placement) in cluster.table.placements() {
        *busy.entry(placement.owner).or_default() += detector.load(slot).busy();
    }
    for (&(source, destination), slots) in transfers {
        let moved: f64 = slots.iter().map(|&slot| detector.load(slot).busy()).sum();
        *busy.entry(source).or_default() -= moved;
        *busy.entry(destination).or_default() += moved;
    }
    let takers = transfers.keys().map(|(_, destination)| (destination.worker.instance(), busy[destination]));
    let (instance, busy) = takers.max_by(|a, b| a.1.total_cmp(&b.1)).filter(|&(_, busy)| busy > 1.0)?;
    Some(format!(
        "instance {instance} would be offered {:.0}% of what it can carry, and shed the excess",
        busy * 100.0
    ))
}

pub fn dry_run(context: &LeaderContext, goal: &Goal) -> Result<Plan, String> {
    let (_, workers, mut transfers) = plan(context, goal)?;
    let overload = overload(context, &workers, &transfers);
    let mut serving: Vec<_> = workers.iter().map(|owner| owner.worker.instance()).collect();
    serving.sort_unstable();
    serving.dedup();
    // The slots of a dead owner are inherited, and not moved.
    transfers.retain(|&(source, _), _| context.cluster.is_member(source));
    let mut sums = BTreeMap::new();
    for ((source, destination), slots) in transfers {
        let (from, to) = (source.worker.instance(), destination.worker.instance());
        let nothing = PlannedTransfer { from, to, slots: 0, flows: 0, packets_per_s: 0 };
        let sum = sums.entry((from, to)).or_insert(nothing);
        for load in slots.into_iter().map(|slot| context.detector.load(slot)) {
            sum.slots += 1;
            sum.flows += u64::from(load.flows);
            sum.packets_per_s += u64::from(load.packets_per_s);
        }
    }
    Ok(Plan { serving, transfers: sums.into_values().collect(), overload })
}
