//! The lines of progress.

use std::collections::BTreeSet;

use ferry_node::local::Process;
use ferry_wire::api::{Goal, OperationId};
use ferry_wire::event::Moment;

use crate::history::History;
use crate::report;
use crate::scenario::{Action, Step, Trigger};
use crate::summary::grouped;

pub fn doing(step: &Step, [near, far]: &[BTreeSet<Process>; 2]) -> String {
    let (verb, near, far) = (step.action.verb().replace('_', " "), names(near), names(far));
    let what = match step.action {
        Action::Scale { to } => format!("scale to {to}"),
        Action::Switches { add, remove } => format!("add {add} switches and remove {remove}"),
        Action::Drain { .. } | Action::Terminate { .. } | Action::Kill { .. } | Action::Pause { .. } => {
            format!("{verb} {near}")
        }
        Action::Partition { .. } | Action::Impair { .. } => format!("{verb} the links from {near} to {far}"),
        Action::Lengthen { .. } => format!("lengthen the paths from {near} to the next hops"),
        _ => verb,
    };
    let Trigger::When { moment, .. } = step.trigger else { return what };
    let when = match moment {
        Moment::StateInTransit => "with state in transit",
        Moment::InstalledNotLogged => "between an install and its grant",
        Moment::Granted => "between a grant and its release",
        Moment::Released => "between a release and its flip",
        Moment::LoggedNotOnAllSwitches => "before the switches have a flip",
    };
    format!("{what}, {when}")
}

pub fn undoing(action: &Action) -> &'static str {
    match action {
        Action::Kill { .. } => "restart",
        Action::Pause { .. } => "wake",
        _ => "mend the links",
    }
}

pub fn autoscaling(history: &History, id: OperationId) -> Option<String> {
    let Goal::Autoscale { instances, why } = &history.operation(id)?.goal else { return None };
    Some(format!("autoscale to {instances}: {why}"))
}

/// None while the operation runs.
pub fn ending(history: &History, id: OperationId) -> Option<String> {
    let outcome = report::Outcome::from(history.operation(id)?.ending.as_ref()?.outcome);
    let flips = || history.moves_of(id).filter(|logged| logged.flipped.is_some());
    let (moves, flows) = (flips().count(), grouped(flips().map(|logged| logged.flows).sum()));
    Some(format!("{outcome}: {flows} flows in {moves} moves"))
}

fn names(processes: &BTreeSet<Process>) -> String {
    match processes.len() {
        1..=3 => processes.iter().map(Process::to_string).collect::<Vec<_>>().join(" and "),
        count => format!("{count} processes"),
    }
}
