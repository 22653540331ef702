//! What the network between the traffic and the tier did to a run on many hosts. Nothing retransmits a packet there, and
//! nothing but a barrier ping orders it. None of this excuses a packet: it says where to look.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::edge::BUNDLED_OVERHEAD;
use ferry_wire::event::Event;
use ferry_wire::{NodeId, SlotId, Time};

use super::Case;
use super::cost::counters;
use crate::check::{Finding, Kind};
use crate::recording::Recording;
use crate::report::Report;
use crate::scenario::Edge;

/// A packet that a release let another overtake had gone in no longer than this before it.
const LONGEST_STAY: Duration = Duration::from_secs(1);
/// The least that a scenario's packet can be.
const SMALLEST_PACKET_BYTES: usize = 40;

/// Why the run proves nothing, if loss is its only fault, the tier passed on every packet that it was given, and the
/// counts of datagrams at the two ends show that the network dropped enough of them to hold what was lost.
///
/// `shortfalls` of the report's reasons are of switches that got fewer packets than they were sent, which is that loss again.
pub(super) fn reason_to_doubt(recording: &Recording, report: &Report, shortfalls: usize) -> Option<String> {
    let lost = report.violations.lost;
    let is_only_loss = lost > 0 && report.reasons.len() == 1 + shortfalls;
    // A host that dies takes its counts with it.
    if !is_only_loss || recording.hosts.is_empty() || !recording.faults.is_empty() {
        return None;
    }
    let total = |of_switches: bool, wanted: &str, only: Option<&str>| -> u64 {
        let named = counters(recording).filter(|&(node, name, reason, _)| {
            matches!(node, NodeId::Switch(_)) == of_switches
                && name == wanted
                && (only.is_none() || reason == only)
        });
        named.map(|(.., value)| value).sum()
    };
    let (switches, workers) = (|name, only| total(true, name, only), |name, only| total(false, name, only));
    let (edge, accepted) = (Some("edge"), switches("packets_total", None));
    let dropped_by_tier = switches("socket_drops_total", edge)
        + switches("shed_total", None)
        + switches("dropped_total", None)
        + workers("dropped_total", None)
        + workers("full_link_drops_total", None)
        + workers("send_errors_total", edge);
    if dropped_by_tier > 0 || workers("packets_total", None) != accepted {
        return None;
    }
    let totals = recording.traffic.totals;
    let inward = totals.datagrams_sent.saturating_sub(switches("datagrams_received_total", edge));
    // Barrier pings are left out, since workers go on sending them after the traffic has ended.
    let outward = (workers("datagrams_sent_total", edge) + totals.barrier_pings_received)
        .saturating_sub(workers("markers_sent_total", None) + totals.datagrams_received);
    let packets_each = match recording.scenario.traffic.edge {
        Edge::Bundled => usize::from(recording.config.mtu) / (BUNDLED_OVERHEAD + SMALLEST_PACKET_BYTES),
        Edge::Vxlan => 1,
    };
    (lost <= (inward + outward) * packets_each as u64 && (inward > 0 || shortfalls == 0)).then(|| {
        format!(
            "the network dropped {inward} datagrams on their way to the switches and {outward} on their way from the \
             instances, which processed all the {accepted} packets that the switches received"
        )
    })
}

/// How many of the reordered packets were of a slot that was then released with no answer from their own next hop.
/// The source had sent them `hold_deadline` before, so their path was longer than the destination's by more than that.
pub(super) fn explain_reordering(case: &Case) -> Option<String> {
    let mut releases = BTreeMap::<SlotId, Vec<(Time, &[SocketAddr])>>::new();
    for (at, _, event) in &case.recording.trace.events {
        if let Event::Unconfirmed { epoch, next_hops } = event
            && let Some(logged) = case.timeline.history.moves.get(epoch)
        {
            logged.of.slots.iter().for_each(|&slot| releases.entry(slot).or_default().push((*at, next_hops)));
        }
    }
    let shards = &case.recording.config.edge.routes.first()?.via;
    let is_explained = |&&Finding { kind, slot, sent, .. }: &&Finding| {
        let is_its_release = |&(at, next_hops): &(Time, &[SocketAddr])| {
            (sent.first..sent.first + LONGEST_STAY).contains(&at)
                && next_hops
                    .contains(&shards[crate::check::ShardId::of(slot, shards.len() as u32).index as usize])
        };
        kind == Kind::Reordered && releases.get(&slot).is_some_and(|all| all.iter().any(is_its_release))
    };
    let count: u64 =
        case.recording.traffic.findings.listed.iter().filter(is_explained).map(|finding| finding.count).sum();
    (count > 0).then(|| {
        format!(
            "{count} of the reordered packets were of slots whose next hop had answered no marker within `hold_deadline`"
        )
    })
}
