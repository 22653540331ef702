//! How long slots were paused and packets delayed, and whether that is within `max_pause`.

use std::time::Duration;

use ferry_wire::Time;
use hdrhistogram::Histogram;

use super::excuses::{Hop, PROMISED_PAUSE};
use super::service::Pause;
use super::{Case, milliseconds};
use crate::check::{Sample, Span};
use crate::history::LoggedMove;
use crate::recording::Steps;
use crate::report::{DelayPoint, Delays, Percentiles, Report};

pub(super) fn judge(case: &Case, report: &mut Report) {
    let (pauses, faulted_pauses) = pauses(case);
    let [quiet, moved, unmoved, overloaded, faulted] = delays(case);
    (report.pause_ms, report.faulted_pause_ms) = (pauses.percentiles(), faulted_pauses.percentiles());
    report.delay_ms = Delays {
        quiet: quiet.percentiles(),
        moved: moved.percentiles(),
        unmoved: unmoved.percentiles(),
        overloaded: overloaded.percentiles(),
        faulted: faulted.percentiles(),
    };
    let points = case.recording.traffic.delays.over_time().into_iter().map(|point| DelayPoint {
        at_s: case.at_s(point.start),
        packets: point.packets,
        p50_ms: milliseconds(point.p50),
        p99_ms: milliseconds(point.p99),
        max_ms: milliseconds(point.max),
    });
    report.delay_over_time = points.collect();

    let max_pause = case.recording.scenario.expect.max_pause;
    let usual = quiet.quantile(0.5);
    for (waits, less, limit, what) in [
        (&pauses, Duration::ZERO, max_pause.or(Some(PROMISED_PAUSE)), "a slot was paused"),
        (&moved, usual, max_pause, "a packet of a moved flow was held up"),
        (&unmoved, usual, max_pause, "a packet of an unmoved flow was held up"),
    ] {
        let (longest, at) = (waits.bound.0.saturating_sub(less), case.at_s(waits.bound.1));
        if let Some(limit) = limit.filter(|&limit| longest > limit) {
            let ms = milliseconds(longest);
            report.reasons.push(format!("{what} for {ms} ms at {at:.3} s, and `max_pause` is {limit:?}"));
        }
    }
    let (longest, at) =
        [quiet, moved, unmoved, overloaded].map(|waits| waits.bound).into_iter().max().unwrap_or_default();
    if let Some(limit) = case.recording.scenario.expect.max_delay.filter(|&limit| longest > limit) {
        let (ms, at) = (milliseconds(longest), case.at_s(at));
        report.reasons.push(format!("a packet took {ms} ms at {at:.3} s, and `max_delay` is {limit:?}"));
    }
}

/// Those that count, and those whose path a step harmed.
fn pauses(case: &Case) -> (Waits, Waits) {
    let (mut counted, mut faulted) = (Waits::new(), Waits::new());
    let end = case.recording.trace.events.iter().map(|&(at, ..)| at).max().unwrap_or_default();
    for Pause { epoch, source, next, span } in case.service.pauses() {
        let span = Span::between(span.first, span.last.min(end.max(case.recording.measured.last)));
        // Until it releases, the source depends on nobody: it may resume alone.
        let released =
            case.timeline.history.moves.get(&epoch).filter(|_| case.timeline.releases.contains_key(&epoch));
        let owners = [source].into_iter().chain(released.map(|logged| logged.of.destination));
        let path: Vec<_> = owners.map(|owner| Hop { owner, span }).collect();
        match case.excuses.allowance(None, &path, span) {
            Some(allowance) => {
                let error = case.recording.clock_error(source.into(), next.into(), span.first);
                let pause = span.length().saturating_sub(allowance);
                counted.count(pause, 1);
                counted.note_bound(pause + error, span.first);
            }
            None => faulted.add(span.length(), 1, span.first),
        }
    }
    (counted, faulted)
}

/// Quiet, moved, unmoved, overloaded and faulted.
fn delays(case: &Case) -> [Waits; 5] {
    let has_max_delay = case.recording.scenario.expect.max_delay.is_some();
    let [mut quiet, mut moved, mut unmoved, mut overloaded, mut faulted] = [(); 5].map(|()| Waits::new());
    let operations = moved_slots(case);
    let mut path = Vec::new();
    for &Sample { slot, switch, scheduled, delay, count } in &case.recording.traffic.delays.samples {
        // Prompt packets are known only by their phase, and nothing that matters here changes within one.
        let sent = scheduled.middle();
        let wait = if switch.is_some() { Span::between(sent, sent + delay) } else { Span::at(sent) };
        path.clear();
        if !case.recording.faults.is_empty() {
            path.extend(case.excuses.path(slot, switch));
        }
        let Some(allowance) = case.excuses.allowance(switch, &path, wait) else {
            faulted.add(delay, count, sent);
            continue;
        };
        // Slow packets that there was no room to keep one by one may be from any part of their phase.
        let during = if switch.is_none() && delay > PROMISED_PAUSE / 2 { scheduled } else { wait };
        let running = operations.iter().filter(|(span, _)| span.meets(wait));
        let waits = match running.map(|(_, moves)| moves[slot.index()]).max() {
            _ if has_max_delay && case.overloads.may_delay(slot, during) => &mut overloaded,
            None => &mut quiet,
            Some(true) => &mut moved,
            Some(false) => &mut unmoved,
        };
        waits.add(delay.saturating_sub(allowance + case.excuses.detours(&path, wait)), count, sent);
    }
    [quiet, moved, unmoved, overloaded, faulted]
}

/// When each operation ran, and for each slot whether it tried to move it.
fn moved_slots(case: &Case) -> Vec<(Span, Vec<bool>)> {
    let slots_of = |wanted: &dyn Fn(&LoggedMove) -> bool| {
        let mut moved = vec![false; case.recording.config.slots as usize];
        let moves = case.timeline.history.moves.values().filter(|logged| wanted(logged));
        moves.flat_map(|logged| &logged.of.slots).for_each(|slot| moved[slot.index()] = true);
        moved
    };
    let Steps { requests, upkeep, .. } = &case.recording.steps;
    let asked = requests
        .iter()
        .map(|request| (request.span, slots_of(&|logged| request.answer == Some(Ok(logged.operation)))));
    // The leader begins operations of its own for instances that leave.
    let unasked = upkeep.iter().map(|&(_, span)| (span, slots_of(&|logged| span.includes(logged.planned))));
    asked.chain(unasked).collect()
}

pub(super) struct Waits {
    nanos: Histogram<u64>,
    /// Exactly.
    longest: Duration,
    /// The longest that one can have been, clocks' errors included, and when it began.
    bound: (Duration, Time),
}

impl Waits {
    pub fn new() -> Self {
        let nanos = Histogram::new_with_max(u64::MAX / 2, 3).expect("three digits are within its range");
        Self { nanos, longest: Duration::ZERO, bound: Default::default() }
    }

    pub fn add(&mut self, wait: Duration, count: u64, began: Time) {
        self.count(wait, count);
        self.note_bound(wait, began);
    }

    fn count(&mut self, wait: Duration, count: u64) {
        self.nanos.saturating_record_n(wait.as_nanos() as u64, count);
        self.longest = self.longest.max(wait);
    }

    fn note_bound(&mut self, at_most: Duration, began: Time) {
        self.bound = self.bound.max((at_most, began));
    }

    fn quantile(&self, quantile: f64) -> Duration {
        Duration::from_nanos(self.nanos.value_at_quantile(quantile)).min(self.longest)
    }

    pub fn percentiles(&self) -> Percentiles {
        let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| milliseconds(self.quantile(quantile)));
        Percentiles { p50, p99, p999, max: milliseconds(self.longest), samples: self.nanos.len() }
    }
}
