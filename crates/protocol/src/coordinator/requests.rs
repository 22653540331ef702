//! The leader's answers to an operator.

use std::collections::BTreeMap;

use ferry_wire::api::{Goal, History, OperationId, Plan, PlannedTransfer, Request, Response};
use ferry_wire::log::Record;
use ferry_wire::{NodeId, Owner};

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

/// The record that carries out a request, or else the answer to it.
pub fn record(office: &Office, request: Request) -> Result<Record, Box<Response>> {
    let ledger = office.ledger;
    let record = match request {
        Request::Begin { goal, key } => {
            if let Some(earlier) =
                ledger.operations.iter().find(|operation| key.is_some() && operation.key == key)
            {
                return Err(Box::new(match earlier.goal == goal {
                    true => Response::Operation(earlier.clone()),
                    false => Response::Rejected(format!(
                        "that key belongs to operation {}, with another goal",
                        earlier.id
                    )),
                }));
            }
            plan(office, &goal).map(|(instances, ..)| Record::Began { goal, instances, key })
        }
        Request::Configure { expect, config } => {
            let current = ledger.config();
            if *config == *current {
                return Err(Box::new(Response::Config(config)));
            }
            match ledger.validate_change(&config) {
                Err(error) => Err(error.to_string()),
                Ok(()) if *expect != *current => {
                    Err("the configuration has changed since it was read; try again".into())
                }
                Ok(()) => Ok(Record::Configured { config }),
            }
        }
        Request::Forget(switch) if switch.0 >= ledger.table.config.switches => {
            let last = ledger.table.config.switches - 1;
            Err(format!("there is no switch {switch}; this tier's are numbered from 0 to {last}"))
        }
        Request::Forget(switch) => {
            let (node, pace) = (NodeId::Switch(switch), ledger.pace());
            match ledger.table.members.get(&node) {
                None => return Err(Box::new(Response::Status(status(office, None)))),
                Some(_) if office.watch.is_reachable(office.now, node, &pace) => {
                    Err(format!("{node} is running, or was a moment ago; stop it, and then try again"))
                }
                Some(_) => Ok(Record::Forgot { switch }),
            }
        }
        Request::Cancel { key } => {
            if let Some(&(_, id)) = ledger.cancels.iter().find(|(earlier, _)| Some(earlier) == key.as_ref()) {
                return Err(Box::new(recall(ledger, id, None)));
            }
            ledger.running().map(|_| Record::Cancelled { key }).ok_or("no operation is running".into())
        }
        _ => unreachable!("what changes nothing has been answered"),
    };
    record.map_err(|reason| Box::new(Response::Rejected(reason)))
}

/// The answer to the request whose record is among these, now that the log has them.
pub fn outcome(office: &Office, records: &[Record]) -> Response {
    let ledger = office.ledger;
    let configured = records.iter().any(|record| matches!(record, Record::Configured { .. }));
    match ledger.operations.back() {
        _ if records.iter().any(|record| matches!(record, Record::Forgot { .. })) => {
            Response::Status(status(office, None))
        }
        Some(operation) if !configured => Response::Operation(operation.clone()),
        _ => Response::Config(Box::new(ledger.config().clone())),
    }
}

pub fn plan(office: &Office, goal: &Goal) -> Result<(u16, Vec<Owner>, Transfers), String> {
    let fleet = Fleet::new(office.now, office.ledger, office.watch);
    let instances = fleet.size_after(goal)?;
    let workers = fleet.choose(goal, instances)?;
    let transfers = fleet.plan(&workers)?;
    Ok((instances, workers, transfers))
}

fn dry_run(office: &Office, goal: &Goal) -> Result<Plan, String> {
    let (_, workers, transfers) = plan(office, goal)?;
    let mut serving: Vec<_> = workers.iter().map(|owner| owner.worker.instance()).collect();
    serving.sort_unstable();
    serving.dedup();
    let mut sums = BTreeMap::new();
    for ((source, destination), slots) in
        transfers.into_iter().filter(|((source, _), _)| office.ledger.is_member(*source))
    {
        let (from, to) = (source.worker.instance(), destination.worker.instance());
        let sum = sums.entry((from, to)).or_insert(PlannedTransfer {
            from,
            to,
            slots: 0,
            flows: 0,
            packets_per_s: 0,
        });
        for load in slots.into_iter().map(|slot| office.watch.load(slot)) {
            sum.slots += 1;
            sum.flows += u64::from(load.flows);
            sum.packets_per_s += u64::from(load.packets_per_s);
        }
    }
    Ok(Plan { serving, transfers: sums.into_values().collect() })
}
