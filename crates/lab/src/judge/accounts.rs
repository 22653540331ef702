//! Holds each switch's counters against the runner's own counts, so that its word alone excuses no packet.

use ferry_node::local::Process;
use ferry_wire::event::Event;
use ferry_wire::{NodeId, SwitchId};

use super::cost::counters;
use crate::check::SwitchCounts;
use crate::recording::{Harm, Recording};
use crate::report::Report;
use crate::scenario::Action;

/// Returns how many of the reasons that it gives are of a switch that counts fewer packets than it was sent.
pub(super) fn judge(recording: &Recording, report: &mut Report) -> usize {
    let mut shortfalls = 0;
    let has_garbage =
        recording.scenario.steps.iter().any(|step| matches!(step.action, Action::Garbage { .. }));
    for (&SwitchCounts { sent, named }, switch) in recording.traffic.switches.iter().zip((0..).map(SwitchId))
    {
        let count = |wanted: &str, only: Option<&str>| -> u64 {
            let own = counters(recording).filter(|&(node, name, reason, _)| {
                node == NodeId::Switch(switch) && name == wanted && (only.is_none() || reason == only)
            });
            own.map(|(.., value)| value).sum()
        };
        let (accepted, shed) = (count("packets_total", None), count("shed_total", None));
        let (dropped, store_full) =
            (count("dropped_total", None), count("dropped_total", Some("store_full")));

        // A process that ends takes its last counts with it, and a full socket drops whole datagrams unread.
        let is_whole = !has_ended(recording, switch);
        let has_read_all =
            is_whole && count("socket_drops_total", Some("edge")) == 0 && !may_be_cut_off(recording);
        // `dropped` also has garbage, and after a fault it has packets that were accepted for an owner that died.
        let drops_only_ours = !has_garbage && recording.faults.is_empty();
        let least = accepted + shed + if drops_only_ours { dropped } else { store_full };
        let is_short = has_read_all && accepted + shed + dropped < sent;
        shortfalls += usize::from(is_short);
        if least > sent || is_short {
            report.reasons.push(format!(
                "switch {switch} was sent {sent} packets, and counts {accepted} accepted, {shed} shed and {dropped} dropped"
            ));
        }
        if is_whole && named != shed + store_full {
            let counted = shed + store_full;
            report
                .reasons
                .push(format!("switch {switch} named {named} packets as shed, and counts {counted}"));
        }
    }
    shortfalls
}

fn has_ended(recording: &Recording, switch: SwitchId) -> bool {
    let departs =
        |(_, node, event): &_| *node == NodeId::Switch(switch) && matches!(event, &Event::Departing(_));
    recording.faults.iter().any(|fault| fault.harm == Harm::Killed(Process::Switch(switch)))
        || recording.trace.events.iter().any(departs)
}

/// Only an outage of a host comes between the traffic and a switch.
fn may_be_cut_off(recording: &Recording) -> bool {
    recording.hosts.iter().any(|host| !host.outages.is_empty())
}
