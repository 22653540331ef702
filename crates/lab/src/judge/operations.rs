//! What each operation did, how long it took, and whether it is as complete as it says.

use std::time::Duration;

use ferry_node::local::Process;
use ferry_wire::api::{Goal, OperationId};
use ferry_wire::{InstanceId, SlotId, SwitchId, Time};

use super::outages::Death;
use super::parties::parties;
use super::{Case, ratio, seconds};
use crate::check::Span;
use crate::history::{Commit, Ending};
use crate::recording::{Harm, Request};
use crate::report::{Operation, Outcome, Report};
use crate::scenario::{Action, Expected};

/// The most that the busiest instance may hold after a complete operation, over the mean.
const MOST_IMBALANCE: f64 = 1.25;
/// With fewer flows an instance than this, they come and go faster than slots can follow, so slots are counted.
const ENOUGH_FLOWS: f64 = 1000.0;
/// How long an emptied instance may take to forget its flows.
const FORGETTING: Duration = Duration::from_millis(750);

pub(super) fn judge(case: &Case, report: &mut Report) {
    let scenario = &case.recording.scenario;
    for request in &case.recording.steps.requests {
        let verb = request.verb(scenario);
        let mut operation = Operation { verb, at_s: case.at_s(request.span.first), ..Operation::default() };
        let moving = case.recording.trace.busy.iter().filter(|(_, busy)| busy.span.meets(request.span));
        operation.cpu_s = seconds(moving.map(|(_, busy)| busy.on_moves).sum());
        let mut flaws = match request.answer {
            Some(Ok(id)) => follow(case, request, id, &mut operation),
            Some(Err(ref reason)) => {
                (operation.outcome, operation.reason) = (Outcome::Rejected, Some(reason.clone()));
                Vec::new()
            }
            None => Vec::new(),
        };
        let yielded = operation.outcome == Outcome::Replaced && gave_way_to_a_command(case, request);
        if !yielded && !admits(expected(case, request), operation.outcome) {
            let why = operation.reason.as_ref().map_or(String::new(), |reason| format!(": {reason}"));
            flaws.push(format!("was {}{why}", operation.outcome));
        }
        if let Some(limit) =
            scenario.expect.rescale_within.filter(|&limit| operation.settled_s > seconds(limit))
        {
            flaws.push(format!("settled in {:.3} s, and `rescale_within` is {limit:?}", operation.settled_s));
        }
        report
            .reasons
            .extend(flaws.iter().map(|flaw| format!("the {verb} at {:.3} s {flaw}", operation.at_s)));
        report.operations.push(operation);
    }
    let aborted: u64 = report.operations.iter().map(|operation| operation.aborted_moves).sum();
    let least = scenario.expect.min_aborted_moves;
    if aborted < least.into() {
        report.reasons.push(format!("{aborted} moves aborted, and `min_aborted_moves` is {least}"));
    }
}

fn expected(case: &Case, request: &Request) -> Expected {
    let scenario = &case.recording.scenario;
    let during = case.recording.steps.fired.iter().filter(|&&(_, at)| request.span.includes(at));
    let mut strikes =
        during.map(|&(index, _)| &scenario.steps[index]).filter(|step| !step.action.is_operation());
    let overridden = request
        .step
        .and_then(|step| scenario.steps[step].outcome)
        .or_else(|| strikes.find_map(|step| step.outcome));
    overridden.unwrap_or(scenario.expect.outcome)
}

/// The autoscaler must yield to an operator, and no scenario can know whether it will be at work just then.
fn gave_way_to_a_command(case: &Case, request: &Request) -> bool {
    let (None, Some(Ok(id))) = (request.step, &request.answer) else { return false };
    case.timeline.history.operation(id + 1).is_some_and(|next| !next.goal.is_autoscale())
}

fn admits(expected: Expected, outcome: Outcome) -> bool {
    match expected {
        Expected::Complete => outcome == Outcome::Complete,
        Expected::CompleteOrRolledBack => outcome != Outcome::Unfinished,
        Expected::RolledBack => outcome == Outcome::RolledBack,
        Expected::Rejected => outcome == Outcome::Rejected,
        Expected::Replaced => outcome == Outcome::Replaced,
    }
}

/// Fills in the figures of an operation that began, and returns what is wrong with its outcome.
fn follow(case: &Case, request: &Request, id: OperationId, operation: &mut Operation) -> Vec<String> {
    let history = &case.timeline.history;
    let commanded = request.span.first;
    if let Some(Goal::Autoscale { why, .. }) = history.operation(id).map(|logged| &logged.goal) {
        operation.why = Some(why.clone());
    }
    for logged in history.moves_of(id) {
        if let Some(why) = logged.aborted {
            operation.aborted_moves += 1;
            *operation.aborts.entry(why).or_default() += 1;
        } else if logged.flipped.is_some() {
            operation.moves += 1;
            operation.slots_moved += logged.of.slots.len() as u64;
            operation.flows_moved += logged.flows;
        }
    }
    operation.parties = parties(history.moves_of(id), commanded);
    let last_flip =
        history.moves_of(id).filter_map(|logged| logged.flipped).max_by_key(|commit| commit.version);
    operation.logged_s = last_flip.map_or(0.0, |commit| seconds(commit.at - commanded));
    let Some((logged, ending)) =
        history.operation(id).and_then(|logged| Some((logged, logged.ending.as_ref()?)))
    else {
        operation.settled_s = seconds(case.recording.measured.last - commanded);
        return Vec::new();
    };
    // The switches' own word counts, and so does the leader's, which comes later: by then nothing is forwarded.
    let settled = last_flip.map_or(ending.at, |commit| on_every_switch(case, commit).max(ending.at));
    operation.settled_s = seconds(settled.min(case.recording.measured.last.max(ending.at)) - commanded);
    operation.reason = ending.reason.clone();
    operation.instances = ending.serving.len();
    operation.outcome = ending.outcome.into();
    let balance = Balance::after(case, request, ending);
    (operation.flow_imbalance, operation.load_imbalance) = (balance.flows, balance.load);

    let mut flaws = Vec::new();
    if settled == Time::NEVER {
        flaws.push("never reached some switch that was in reach".into());
    }
    if operation.outcome == Outcome::Complete {
        let lacks = what_is_lacking(case, request, logged.instances, ending, &balance);
        flaws.extend(lacks.into_iter().map(|lack| format!("is not complete: {lack}")));
    }
    flaws
}

/// When the last switch had this commit, leaving out those that a step kept from it, and those that
/// were not of the tier just then.
pub(super) fn on_every_switch(case: &Case, commit: Commit) -> Time {
    let scenario = &case.recording.scenario;
    let waited = |id: SwitchId| {
        let gone = case.timeline.stays_until(id, commit.at, id.0 >= scenario.tier.switches)?;
        let (switch, learned) = (Process::Switch(id), case.timeline.learned(id, commit.version).min(gone));
        let out_of_reach = case.recording.faults.iter().any(|fault| match &fault.harm {
            Harm::Killed(process) | Harm::Frozen(process) => {
                let back = case.timeline.next_applied(id, fault.span.last);
                *process == switch
                    && Span::between(fault.span.first, back).meets(Span::between(commit.at, learned))
            }
            Harm::Detour { .. } => false,
            Harm::Links(links) => {
                let mut coordinators =
                    links.near.union(&links.far).filter(|p| matches!(p, Process::Coordinator(_)));
                fault.span.meets(Span::between(commit.at, learned))
                    && coordinators.any(|&coordinator| links.cut(switch, coordinator))
            }
        });
        (!out_of_reach).then_some(learned)
    };
    (0..scenario.switches_ever()).map(SwitchId).filter_map(waited).max().unwrap_or(commit.at)
}

fn what_is_lacking(
    case: &Case,
    request: &Request,
    planned: u16,
    ending: &Ending,
    balance: &Balance,
) -> Vec<String> {
    let asked = match request.step.map(|step| &case.recording.scenario.steps[step].action) {
        Some(&Action::Scale { to }) => to,
        _ => planned,
    };
    let mut lacks = Vec::new();
    if ending.serving.len() != usize::from(asked) {
        lacks.push(format!("{} instances serve, and not {asked}", ending.serving.len()));
    }
    if let Some(drained) = request.drained.filter(|drained| ending.serving.contains_key(drained)) {
        lacks.push(format!("instance {drained} still has slots"));
    }
    if let Some((instance, flows)) = left_behind(case, ending) {
        lacks.push(format!("instance {instance} has no slots, and still holds {flows} flows"));
    }
    let least = balance.divisible_load.map_or(balance.holdings, |load| load.min(balance.holdings));
    if least > MOST_IMBALANCE {
        let unit = balance.unit;
        lacks.push(format!("by {unit} and by load, the busiest has at least {least:.2} times the mean"));
    }
    lacks
}

/// An instance that has no slots and kept flows, though nothing was on its way to it.
fn left_behind(case: &Case, ending: &Ending) -> Option<(InstanceId, u64)> {
    let history = &case.timeline.history;
    let planned = history.moves.values().map(|logged| logged.planned);
    let inherited = history.inheritances.iter().map(|inheritance| inheritance.commit.at);
    let next_change = planned.chain(inherited).filter(|&at| at > ending.at).min().unwrap_or(Time::NEVER);
    let still = Span::between(ending.at + FORGETTING, next_change);
    let fenced = |instance| history.fenced.keys().any(|owner| owner.worker.instance() == instance);
    let readings = case
        .recording
        .trace
        .flows_in_memory
        .iter()
        .filter(|&&(at, _, flows)| still.includes(at) && flows > 0);
    let mut holders = readings.map(|&(_, worker, flows)| (worker.instance(), flows));
    holders.find(|&(instance, _)| !ending.serving.contains_key(&instance) && !fenced(instance))
}

/// The busiest instance over the mean.
struct Balance {
    flows: f64,
    /// Of flows or of slots, as `unit` says. It is 1 if the busiest has no more than the mean rounded up.
    holdings: f64,
    unit: &'static str,
    load: f64,
    /// The same, with a slot counted out if it is heavier than any plan could make up for. None with no load.
    divisible_load: Option<f64>,
}

impl Balance {
    fn after(case: &Case, request: &Request, ending: &Ending) -> Self {
        let packets = packets_by_slot(case, time_of_load(case, request.span, ending));
        let slots = ending.serving.values().map(|slots| slots.iter().map(|slot| packets[slot.index()]));
        let loads: Vec<(u64, u64)> =
            slots.map(|loads| (loads.clone().sum(), loads.max().unwrap_or(0))).collect();
        let mean = mean(loads.iter().map(|&(load, _)| load));
        let divisible = loads.iter().map(|&(load, heaviest)| {
            let indivisible = if heaviest as f64 > mean * (MOST_IMBALANCE - 1.0) { heaviest } else { 0 };
            let without = ratio((load - indivisible) as f64, mean - indivisible as f64 / loads.len() as f64);
            without.min(ratio(load as f64, mean))
        });
        let flows =
            most_and_mean(ending, |slot| request.flows_by_slot.get(slot.index()).copied().unwrap_or(0));
        let (unit, (most, usual)) =
            if flows.1 < ENOUGH_FLOWS { ("slots", most_and_mean(ending, |_| 1)) } else { ("flows", flows) };
        Self {
            flows: ratio(flows.0, flows.1),
            holdings: if most <= usual.ceil() { 1.0 } else { ratio(most, usual) },
            unit,
            load: ratio(loads.iter().map(|&(load, _)| load).max().unwrap_or(0) as f64, mean),
            divisible_load: (mean > 0.0).then(|| divisible.fold(0.0, f64::max)),
        }
    }
}

/// When the load is measured that an operation had to even out: during it, and from then until the next step.
///
/// A death ends its owner's flows, and their successors fall in other slots. An operation that ends before the tier can
/// know of the death has only the earlier load to go by. So then it is measured from the step before both until the death.
fn time_of_load(case: &Case, operation: Span, ending: &Ending) -> Span {
    let steps = || case.recording.steps.fired.iter().map(|&(_, at)| at);
    let is_unnoticed = |death: &&Death| {
        death.at <= ending.at
            && ending.serving.contains_key(&death.owner.worker.instance())
            && case.timeline.history.fenced.get(&death.owner).is_none_or(|&fenced| ending.at < fenced)
    };
    match case.deaths.iter().filter(is_unnoticed).map(|death| death.at).min() {
        Some(death) => {
            let step_before = steps().filter(|&at| at < death.min(operation.first)).max();
            Span::between(step_before.unwrap_or(case.recording.measured.first), death)
        }
        None => {
            Span::between(operation.first, steps().find(|&at| at > operation.last).unwrap_or(Time::NEVER))
        }
    }
}

/// Each slot's load as seen from outside.
fn packets_by_slot(case: &Case, window: Span) -> Vec<u64> {
    let mut packets = vec![0; case.recording.config.slots as usize];
    for sample in &case.recording.traffic.delays.samples {
        if window.includes(sample.scheduled.middle()) {
            packets[sample.slot.index()] += sample.count;
        }
    }
    packets
}

/// Of what the serving instances' slots weigh.
fn most_and_mean(ending: &Ending, weight: impl Fn(&SlotId) -> u64) -> (f64, f64) {
    let sums = || ending.serving.values().map(|slots| slots.iter().map(&weight).sum());
    (sums().max().unwrap_or(0) as f64, mean(sums()))
}

fn mean(values: impl ExactSizeIterator<Item = u64>) -> f64 {
    let count = values.len();
    ratio(values.sum::<u64>() as f64, count as f64)
}
