//! From a [`Recording`] to a [`Report`]. Nothing here touches a process, a socket or a clock.

mod accounts;
mod availability;
mod cost;
mod deaths;
mod excuses;
mod fairness;
mod flips;
mod hosts;
mod network;
mod operations;
mod outages;
mod overload;
mod parties;
mod promises;
mod service;
mod spikes;
#[cfg(test)]
mod tests;
mod timeline;
mod waits;

use std::time::Duration;

use ferry_wire::Time;

use self::excuses::Excuses;
use self::outages::Death;
use self::overload::Overloads;
use self::service::Service;
use self::timeline::Timeline;
use crate::check::Kind;
use crate::recording::Recording;
use crate::report::{self, Report, Verdict};
use crate::scenario::Trigger;

/// A run that offers less than this share of the traffic asked for proves nothing.
const LEAST_OFFERED: f64 = 0.98;

/// A recording, and what follows from it that several parts of the report need.
struct Case<'a> {
    recording: &'a Recording,
    timeline: &'a Timeline,
    service: &'a Service,
    deaths: &'a [Death],
    excuses: Excuses<'a>,
    overloads: Overloads,
}

impl Case<'_> {
    /// A moment, as the scenario counts time.
    fn at_s(&self, time: Time) -> f64 {
        seconds(time - self.recording.measured.first)
    }
}

pub fn judge(recording: &Recording) -> Report {
    let timeline = &Timeline::new(recording);
    let service = &Service::new(recording);
    let deaths = &outages::deaths(recording, timeline, service);
    let case = Case {
        recording,
        timeline,
        service,
        deaths,
        excuses: Excuses::new(recording, timeline, deaths),
        overloads: Overloads::new(recording, timeline),
    };

    // Each part fills in its figures, and adds a reason for each rule that they break.
    let mut report = Report {
        name: recording.scenario.name.clone(),
        seed: recording.scenario.seed,
        fabric: recording.scenario.tier.fabric,
        reasons: recording.steps.troubles.clone(),
        traffic: traffic(recording),
        deaths: deaths::describe(&case),
        flip_ms: flips::describe(&case),
        spikes: spikes::describe(&case),
        ..Report::default()
    };
    judge_steps(&case, &mut report);
    hosts::judge(&case, &mut report);
    promises::judge(&case, &mut report);
    let shortfalls = accounts::judge(recording, &mut report);
    operations::judge(&case, &mut report);
    waits::judge(&case, &mut report);
    cost::judge(recording, &mut report);

    let mut invalid = reasons_to_doubt(recording);
    invalid.extend(network::reason_to_doubt(recording, &report, shortfalls));
    report.verdict = match (invalid.is_empty(), report.reasons.is_empty()) {
        _ if is_beyond_doubt(&case, &report) => Verdict::Fail,
        (false, _) => Verdict::Invalid,
        (true, false) => Verdict::Fail,
        (true, true) => Verdict::Pass,
    };
    report.reasons.splice(0..0, invalid);
    report
}

fn traffic(recording: &Recording) -> report::Traffic {
    let totals = recording.traffic.totals;
    let measured = recording.measured.length();
    let per_second = |count: u64| ratio(count as f64, measured.as_secs_f64()).round() as u64;
    report::Traffic {
        flows: totals.flows_at_start,
        offered_pps: per_second(totals.offered_packets),
        delivered_pps: per_second(totals.delivered_packets),
        new_per_second: per_second(totals.offered_opens),
        challenged_syns: totals.challenged_syns,
        edge: recording.scenario.traffic.edge,
        measured_s: seconds(measured),
        worst_lateness_ms: milliseconds(totals.worst_lateness),
    }
}

fn judge_steps(case: &Case, report: &mut Report) {
    let Recording { scenario, steps, .. } = case.recording;
    for &(index, at) in &steps.fired {
        report.steps.push(report::Step {
            index,
            verb: scenario.steps[index].action.verb(),
            at_s: case.at_s(at),
        });
    }
    for (index, step) in scenario.steps.iter().enumerate() {
        if steps.fired.iter().all(|&(fired, _)| fired != index) {
            let why = match step.trigger {
                Trigger::At(_) => "it had no target",
                Trigger::When { .. } => "its `when` never came",
            };
            report.reasons.push(format!("step {index} ({}) did not happen: {why}", step.action.verb()));
        }
    }
}

/// Whether the tier did something that no failing of the runner could feign. A runner that is late, or drops datagrams,
/// makes packets seem lost or slow, and lets flows time out that it takes for live.
fn is_beyond_doubt(case: &Case, report: &Report) -> bool {
    let report::Violations { two_owners, duplicated, reordered, .. } = report.violations;
    two_owners + duplicated + reordered > 0 || !case.timeline.forks.is_empty()
}

/// What was wrong with the runner, and not with the tier.
fn reasons_to_doubt(recording: &Recording) -> Vec<String> {
    let totals = recording.traffic.totals;
    let refused = recording.traffic.findings.count(Kind::Refused);
    let mut reasons = Vec::new();
    for (what, offered, asked) in [
        ("packets", totals.offered_packets, totals.asked_packets),
        ("new connections", totals.offered_opens, totals.asked_opens),
        ("first flows", totals.flows_at_start + refused, recording.scenario.traffic.flows),
    ] {
        if offered < (asked as f64 * LEAST_OFFERED) as u64 {
            reasons.push(format!("the runner offered only {offered} of the {asked} {what} asked for"));
        }
    }
    if totals.socket_drops > 0 {
        reasons.push(format!("the runner's own sockets dropped {} datagrams", totals.socket_drops));
    }
    reasons
}

fn seconds(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e6
}

fn milliseconds(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e3
}

/// To four decimal places, and zero if there is nothing to divide by.
fn ratio(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { (part / whole * 1e4).round() / 1e4 } else { 0.0 }
}
