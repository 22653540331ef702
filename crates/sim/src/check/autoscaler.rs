//! The autoscaler acts only where it is turned on, and never against an operator.

use ferry_wire::api::Goal;
use ferry_wire::log::Record;

use super::{Checker, Promise};

impl Checker {
    pub(super) fn judge_autoscaler(&mut self, record: &Record) {
        let (cluster, running) = (&self.cluster, self.cluster.running().map(|operation| &operation.goal));
        let wrong = match *record {
            Record::Began { goal: Goal::Autoscale { .. }, instances, .. } => match &cluster.wanted {
                _ if cluster.config().autoscale.is_none() => "is off",
                _ if running.is_some_and(|goal| !goal.is_autoscale()) || cluster.is_cancelled() => {
                    "replaces an operator's operation"
                }
                Some(wanted)
                    if wanted.by_operator && !(cluster.serving()..=wanted.instances).contains(&instances) =>
                {
                    "undoes an operator's command"
                }
                _ => return,
            },
            Record::Planned(ref of)
                if running.is_some_and(Goal::is_autoscale)
                    && cluster.cordoned.contains_key(&of.destination.worker.instance()) =>
            {
                "fills an instance that was drained"
            }
            _ => return,
        };
        self.fail(Promise::Steps, format!("the autoscaler {wrong}, in {record:?}"));
    }
}
