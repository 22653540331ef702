//! What is wrong with a tier, in words. The leader makes one list, which `ferry status`, the API and the page all show.

use std::collections::BTreeMap;
use std::fmt::Display;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::api::{
    BackOff, CutOff, Failover, Fate, ForeignNode, InstanceStatus, LinkFault, NarrowPaths, SizeStatus, Status,
    UnfitLinks,
};
use crate::config::MAX_FLOWS_PER_SLOT;

/// One thing that needs an operator's attention.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = TierProblem)]
pub struct Problem {
    pub severity: Severity,
    /// A few words that say which part it is about, such as `switches` or `next hop`.
    pub topic: String,
    /// What is wrong, and what to do about it.
    pub message: String,
}

/// How urgent a problem is. The most urgent sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// A node is lost, or traffic is being harmed.
    Critical,
    /// Traffic passes, but the tier is not as it should be.
    Warning,
}

/// The problems that a status shows, worst first.
pub fn of(status: &Status) -> Vec<Problem> {
    let mut found = Found::default();
    found.slots(status);
    found.switches(status);
    found.quorum(status);
    status.instances.iter().for_each(|instance| found.instance(instance));
    found.losses(status);
    status.failovers.iter().rev().for_each(|failover| found.failover(failover, status.unix_us));
    found.next_hops(status);
    found.configuration(status);
    found.size(status);
    found.0.sort_by_key(|problem| problem.severity);
    found.0
}

#[derive(Default)]
struct Found(Vec<Problem>);

impl Found {
    fn critical(&mut self, topic: &str, message: String) {
        self.0.push(Problem { severity: Severity::Critical, topic: topic.into(), message });
    }

    fn warning(&mut self, topic: &str, message: String) {
        self.0.push(Problem { severity: Severity::Warning, topic: topic.into(), message });
    }

    fn slots(&mut self, status: &Status) {
        // The cause comes before its effects, since the page has the first problem for its headline.
        if let Some(obstacle) = &status.obstacle {
            // It harms traffic only while some slot is waiting for an owner.
            let add = if status.orphaned_slots > 0 { Self::critical } else { Self::warning };
            add(self, "waiting", obstacle.clone());
        }
        if status.orphaned_slots > 0 {
            self.critical("slots", format!("{} slots have no living owner", status.orphaned_slots));
        }
        let flows: u64 = status.instances.iter().map(|instance| instance.flows).sum();
        let room = u64::from(status.slots) * MAX_FLOWS_PER_SLOT;
        if flows > room / 4 * 3 {
            let remedy = "more instances will not help, so found a tier with more `slots`";
            self.warning("slots", format!("the tier has {flows} flows, and its slots hold {room}; {remedy}"));
        }
        if let Some(hold) = &status.failover_held {
            self.critical("failover", hold.to_string());
        }
        for ForeignNode { node, identity, address } in &status.foreign {
            let at = address.map(|address| format!(" at {address}")).unwrap_or_default();
            self.critical("foreign", format!("{node}{at} is of {identity}"));
        }
    }

    fn switches(&mut self, status: &Status) {
        let silent: Vec<_> = status.switches.iter().filter(|it| !it.reachable).map(|it| it.id).collect();
        if !silent.is_empty() {
            let message = format!(
                "out of reach: {}; idle flows are kept for a silent switch until their ports or their room are needed; \
                 start it, or `ferry forget` it if it is surely not running",
                named("switch", "switches", &silent)
            );
            self.critical("switches", message);
        }
        let (listed, expected) = (status.switches.len(), status.expected_switches);
        if listed < expected.into() {
            let add = if listed == 0 { Self::critical } else { Self::warning };
            add(
                self,
                "switches",
                format!("the tier has {listed} switches, and the configuration expects {expected}"),
            );
        }
    }

    fn quorum(&mut self, Status { quorum, awaited_witnesses, .. }: &Status) {
        let remedy = "start the dead switches, or `ferry forget` them";
        if quorum.reachable < quorum.majority {
            let harm = "too few voters are in reach, so traffic may stop if the coordinators or the log do";
            self.critical("quorum", format!("{harm}; {remedy}"));
        }
        if !awaited_witnesses.is_empty() {
            let switches = named("switch", "switches", awaited_witnesses);
            let harm = format!("moves, failovers and joins wait for {switches} to store the log's position");
            self.critical("witnesses", format!("{harm}; check their disks, or {remedy}"));
        }
        if !quorum.can_fail_over {
            let harm =
                "a dead instance would get no successors, and one whose lease lapses would stay stopped";
            self.critical("quorum", format!("{harm}; {remedy}"));
        }
    }

    fn instance(&mut self, instance: &InstanceStatus) {
        let InstanceStatus { id, narrow_paths, stalled_at, full_links, .. } = instance;
        if !instance.reachable {
            self.critical("instance", format!("instance {id} is out of reach"));
        }
        if let Some(cut_off) = instance.cut_off {
            let advice = if instance.slots > 0 { format!(", or `ferry drain {id}`") } else { String::new() };
            let message = format!("instance {id} is {cut_off}, and gets no slots; mend its network{advice}");
            self.critical("not ready", message);
        }
        if instance.nat_log_stalled {
            let harm = if instance.slots > 0 { "refuses new NAT flows" } else { "gets no slots" };
            self.critical(
                "NAT log",
                format!("instance {id} {harm}, since its NAT log has stalled; mend its disk"),
            );
        }
        if !stalled_at.is_empty() {
            let switches = list(stalled_at);
            self.critical("stalled", format!("packets for instance {id} are stuck at switches {switches}"));
        }
        if !full_links.is_empty() {
            let cause = "its host's link is the limit, and not its workers";
            self.critical(
                "full link",
                format!("instance {id} drops packets for {}: {cause}", list(full_links)),
            );
        }
        for UnfitLinks { fault, from_switches } in &instance.unfit_links {
            let (seen, needed) = match fault {
                LinkFault::Slow => ("does not carry its traffic", "1 Gbit/s or more, with room to spare"),
                LinkFault::Lossy => {
                    ("keeps losing bursts of datagrams", "room to spare, and queues of 1 MB or more")
                }
                LinkFault::Reordering => ("reorders datagrams", "paths that are chosen by flow"),
            };
            let from = named("switch", "switches", from_switches);
            self.warning(
                "network",
                format!("the network from {from} to instance {id} {seen}; Ferry needs {needed}"),
            );
        }
        for NarrowPaths { mtu, from_switches, from_instances } in narrow_paths {
            let from = [("switches", list(from_switches)), ("instances", list(from_instances))];
            let from =
                from.iter().filter(|(_, ids)| !ids.is_empty()).map(|(role, ids)| format!("{role} {ids}"));
            let from = from.collect::<Vec<_>>().join(" and ");
            self.warning("narrow path", format!("MTU {mtu} to instance {id} from {from}"));
        }
    }

    /// Unsolicited and malformed packets are no sign of trouble. A tenant at its quota is only a warning: the tier does as it was told.
    fn losses(&mut self, status: &Status) {
        let (over_quota, others): (Vec<_>, Vec<_>) =
            status.discarded.iter().filter(|it| !it.stray).partition(|it| it.reason.ends_with("_quota"));
        if !over_quota.is_empty() {
            let per_s: u64 = over_quota.iter().map(|it| it.per_s).sum();
            self.warning(
                "quota",
                format!("tenants' quotas turn away {per_s} packets a second; `ferry tenant list` says whose"),
            );
        }
        let mut rates = BTreeMap::<_, u64>::new();
        for discarded in others {
            let fate = match discarded.fate {
                Fate::Shed => "shed",
                Fate::Refused => "refused",
                Fate::Dropped => "dropped",
            };
            *rates.entry(fate).or_default() += discarded.per_s;
        }
        let rates: Vec<_> = rates.iter().map(|(fate, per_s)| format!("{per_s} {fate}")).collect();
        if !rates.is_empty() {
            self.critical("traffic", format!("losing packets: {} a second", rates.join(", ")));
        }
    }

    fn next_hops(&mut self, status: &Status) {
        let mut unanswered = BTreeMap::<_, Vec<_>>::new();
        // Answers come back through the switches.
        let judges =
            Vec::from_iter(status.instances.iter().filter(|it| it.cut_off != Some(CutOff::Switches)));
        for instance in &judges {
            instance
                .silent_next_hops
                .iter()
                .for_each(|via| unanswered.entry(via).or_default().push(instance.id));
        }
        for (via, instances) in unanswered {
            let message = if instances.len() == judges.len() {
                format!("{via} answers no instance")
            } else {
                format!("{via} does not answer {}", named("instance", "instances", &instances))
            };
            let is_ignoring = status.instances.iter().any(|it| it.ignored_by.contains(via));
            let advice =
                if is_ignoring { "; flows move there only by force, so check its firewall" } else { "" };
            self.warning("next hop", message + advice);
        }
    }

    fn configuration(&mut self, status: &Status) {
        if !status.down.is_empty() {
            self.warning(
                "backends down",
                format!("these backends fail their health checks: {}", list(&status.down)),
            );
        }
        if !status.awaited.dead_switches.is_empty() {
            let switches = named("switch", "switches", &status.awaited.dead_switches);
            self.warning("old configuration", format!("the last change has not reached the dead {switches}"));
        }
        if !status.unbound_peers.is_empty() {
            let peers = list(&status.unbound_peers);
            self.warning("unbound peers", format!("{peers} may use any VNI; give each a side in edge.peers"));
        }
    }

    fn size(&mut self, status: &Status) {
        let SizeStatus { wanted, available, obstacle, back_off, .. } = &status.size;
        if available < wanted {
            let cordoned: Vec<_> = status.instances.iter().filter(|it| it.cordoned).map(|it| it.id).collect();
            let or_fill = match cordoned.is_empty() {
                true => String::new(),
                false => {
                    format!(", or `ferry fill` the drained {}", named("instance", "instances", &cordoned))
                }
            };
            let lacking = wanted - available;
            self.warning("short", format!("{wanted} instances are wanted, and only {available} can serve; start {lacking} more{or_fill}"));
        }
        obstacle.iter().for_each(|obstacle| self.warning("size", obstacle.clone()));
        for &BackOff { instance, lasts_s, failed_s_ago } in back_off {
            if status.instances.iter().any(|it| it.id == instance) {
                let until = format!("until it has run for {lasts_s} s, unless you `ferry fill` it");
                self.warning(
                    "back-off",
                    format!("instance {instance} has failed, and the tier avoids it {until}"),
                );
            } else {
                // A failover has dealt with the loss. And the host may have gone for good, so the status is not red for ever.
                let has_failed_over = status.failovers.iter().any(|it| it.instance == instance);
                let add =
                    if failed_s_ago < 3600 && !has_failed_over { Self::critical } else { Self::warning };
                add(
                    self,
                    "instance",
                    format!(
                        "instance {instance} has failed, and has not come back; `ferry forget --instance {instance}` if it is gone for good, or else start it"
                    ),
                );
            }
        }
        for [a, b] in &status.failing_pairs {
            let remedy = "check the round trip between them";
            self.warning("moves", format!("moves between instances {a} and {b} kept aborting; {remedy}"));
        }
    }

    fn failover(&mut self, failover: &Failover, now_unix_us: u64) {
        let Failover { instance, slots, successors, unix_us } = failover;
        let age = match now_unix_us.saturating_sub(*unix_us) / 60_000_000 {
            0 => "less than a minute".into(),
            minutes => format!("{minutes} min"),
        };
        let successors = named("instance", "instances", &Vec::from_iter(successors));
        let message = format!(
            "instance {instance} failed {age} ago; its flows ended, and its {slots} slots went to {successors}"
        );
        self.warning("failover", message);
    }
}

fn list(items: &[impl Display]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(" ")
}

fn named(one: &str, many: &str, ids: &[impl Display]) -> String {
    format!("{} {}", if ids.len() == 1 { one } else { many }, list(ids))
}
