//! The leader's answers to an operator.

use std::collections::BTreeMap;

use ferry_wire::api::{Goal, History, Operation, OperationId, Plan, PlannedTransfer, Request, Response};
use ferry_wire::log::Record;
use ferry_wire::{Config, NodeId, Owner, SwitchId};

use super::course::Course;
use super::fleet::{Fleet, Transfers};
use super::leader::Office;
use super::ledger::Ledger;
use super::view::{self, status, with_progress};

/// Answers a request that changes nothing, and gives back any other.
pub fn read(office: &Office, course: Option<&Course>, request: Request) -> Result<Response, Request> {
    let ledger = office.ledger;
    let with_progress = |operation| with_progress(operation, course);
    Ok(match request {
        Request::DryRun(goal) => dry_run(office, &goal).map_or_else(Response::Rejected, Response::Plan),
        Request::Operation(id) => recall(ledger, id, course),
        Request::Status => Response::Status(status(office, course)),
        Request::Slots => Response::Slots(view::slot_map(ledger)),
        Request::Overview => Response::Overview(Box::new(view::overview(office, course))),
        Request::History => Response::History(History {
            operations: ledger.operations.iter().map(with_progress).collect(),
            moves: ledger.past_moves.iter().cloned().collect(),
        }),
        Request::Query(..) => unreachable!("the coordinator passes queries on"),
        Request::Config => Response::Config(Box::new(ledger.config().clone())),
        Request::Begin { .. } | Request::Cancel { .. } | Request::Configure { .. } | Request::Forget(_) => {
            return Err(request);
        }
    })
}

fn recall(ledger: &Ledger, id: OperationId, course: Option<&Course>) -> Response {
    match ledger.operations.iter().find(|operation| operation.id == id) {
        Some(operation) => Response::Operation(with_progress(operation, course)),
        None => Response::Rejected(format!("there is no operation {id} among the recent ones")),
    }
}

/// The record that carries out a change, or else the answer to one that is refused or has been made already.
type Decision = Result<Record, Box<Response>>;

pub fn record(office: &Office, request: Request) -> Decision {
    match request {
        Request::Begin { goal, key } => begin(office, goal, key),
        Request::Cancel { key } => cancel(office.ledger, key),
        Request::Configure { expect, config, key } => configure(office.ledger, &expect, config, key),
        Request::Forget(switch) => forget(office, switch),
        _ => unreachable!("what changes nothing has been answered"),
    }
}

fn begin(office: &Office, goal: Goal, key: Option<String>) -> Decision {
    match office.ledger.operations.iter().find(|operation| key.is_some() && operation.key == key) {
        Some(earlier) if earlier.goal == goal => Err(Response::Operation(earlier.clone()).into()),
        Some(Operation { id, .. }) => {
            Err(rejected(format!("that key belongs to operation {id}, with another goal")))
        }
        None => {
            let (instances, ..) = plan(office, &goal).map_err(rejected)?;
            Ok(Record::Began { goal, instances, key })
        }
    }
}

fn cancel(ledger: &Ledger, key: Option<String>) -> Decision {
    match ledger.cancels.iter().find(|(earlier, _)| Some(earlier) == key.as_ref()) {
        Some(&(_, id)) => Err(recall(ledger, id, None).into()),
        None if ledger.running().is_none() => Err(rejected("no operation is running")),
        None => Ok(Record::Cancelled { key }),
    }
}

fn configure(ledger: &Ledger, expect: &Config, config: Box<Config>, key: Option<String>) -> Decision {
    if *config == *ledger.config() || key.as_ref().is_some_and(|key| ledger.configurations.contains(key)) {
        return Err(Response::Config(config).into());
    }
    ledger.validate_change(&config).map_err(rejected)?;
    if expect != ledger.config() {
        return Err(rejected("the configuration has changed since it was read; try again"));
    }
    Ok(Record::Configured { config, key })
}

fn forget(office: &Office, switch: SwitchId) -> Decision {
    let (ledger, node) = (office.ledger, NodeId::Switch(switch));
    let last = ledger.table.config.switches - 1;
    if switch.0 > last {
        return Err(rejected(format!(
            "there is no switch {switch}; this tier's are numbered from 0 to {last}"
        )));
    }
    if !ledger.table.members.contains_key(&node) {
        return Err(Response::Status(status(office, None)).into());
    }
    if office.watch.is_reachable(office.now, node, &ledger.pace()) {
        return Err(rejected(format!("{node} is running, or was a moment ago; stop it, and then try again")));
    }
    Ok(Record::Forgot { switch })
}

fn rejected(reason: impl ToString) -> Box<Response> {
    Box::new(Response::Rejected(reason.to_string()))
}

/// The answer to the request whose record is among these, now that the log has them.
pub fn outcome(office: &Office, records: &[Record]) -> Response {
    let ledger = office.ledger;
    let answer = records.iter().find_map(|record| match record {
        Record::Began { .. } | Record::Cancelled { .. } => {
            ledger.operations.back().cloned().map(Response::Operation)
        }
        Record::Forgot { .. } => Some(Response::Status(status(office, None))),
        _ => None,
    });
    answer.unwrap_or_else(|| Response::Config(Box::new(ledger.config().clone())))
}

/// How many instances a goal leaves serving, their workers, and what must move.
pub fn plan(office: &Office, goal: &Goal) -> Result<(u16, Vec<Owner>, Transfers), String> {
    let fleet = Fleet::new(office.now, office.ledger, office.watch);
    let instances = fleet.size_after(goal)?;
    let workers = fleet.choose(goal, instances)?;
    let transfers = fleet.plan(&workers)?;
    Ok((instances, workers, transfers))
}

fn dry_run(office: &Office, goal: &Goal) -> Result<Plan, String> {
    let (_, workers, mut transfers) = plan(office, goal)?;
    let mut serving: Vec<_> = workers.iter().map(|owner| owner.worker.instance()).collect();
    serving.sort_unstable();
    serving.dedup();
    // The slots of a dead owner are inherited, and not moved.
    transfers.retain(|&(source, _), _| office.ledger.is_member(source));
    let mut sums = BTreeMap::new();
    for ((source, destination), slots) in transfers {
        let (from, to) = (source.worker.instance(), destination.worker.instance());
        let nothing = PlannedTransfer { from, to, slots: 0, flows: 0, packets_per_s: 0 };
        let sum = sums.entry((from, to)).or_insert(nothing);
        for load in slots.into_iter().map(|slot| office.watch.load(slot)) {
            sum.slots += 1;
            sum.flows += u64::from(load.flows);
            sum.packets_per_s += u64::from(load.packets_per_s);
        }
    }
    Ok(Plan { serving, transfers: sums.into_values().collect() })
}
