//! Whether a slot shed more because it was moving.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::{SlotId, SwitchId, Time, WorkerId};

use super::{Case, ratio};
use crate::check::{INTERVAL, Span};
use crate::history::LoggedMove;
use crate::report::Report;

/// How much greater chance may make a moving slot's share of shed packets than the others', in standard deviations.
const MOST_UNFAIRNESS: f64 = 4.0;
/// A packet is compared with those that were sent to its switch within the same stretch of this length, and while the same
/// slots of its worker were moving. A source sheds more of every slot from the moment of a plan, and only the planned would show that.
const STRETCH_NS: u64 = 5_000_000;

/// Packets sent and shed.
type Counts = [f64; 2];

/// Over all of a source's moves, compares the packets of slots that were moving with its others of that time.
pub(super) fn judge(case: &Case, report: &mut Report) {
    let mut counts = BTreeMap::<(WorkerId, SwitchId, u64, usize), [Counts; 2]>::new();
    let changes = plans_and_closes(case);
    for offered in &case.recording.traffic.offered {
        let moving = moving_slots(case, Span::between(offered.at, offered.at + INTERVAL));
        if moving.is_empty() {
            continue;
        }
        for (fate, packets) in [&offered.plain_sent, &offered.plain_shed].into_iter().enumerate() {
            for &(slot, switch, offset_us) in packets {
                let sent = offered.at + Duration::from_micros(offset_us.into());
                let mut moves = moving.get(&slot).into_iter().flatten();
                let source = moves.find(|(span, _)| span.includes(sent)).map(|&(_, source)| source);
                let tenure = case.timeline.tenures(slot).iter().find(|it| it.span.includes(sent));
                if let Some(worker) = source.or(tenure.map(|tenure| tenure.owner.worker)) {
                    let past = changes.get(&worker).map_or(0, |all| all.partition_point(|&at| at <= sent));
                    let both =
                        counts.entry((worker, switch, sent.as_nanos() / STRETCH_NS, past)).or_default();
                    both[usize::from(source.is_some())][fate] += 1.0;
                }
            }
        }
    }
    // The packets of its moving slots, how many more than their share were shed, and the variance of that by chance.
    let mut sources = BTreeMap::<WorkerId, [f64; 3]>::new();
    for ((worker, ..), [others, moved]) in counts.into_iter().filter(|(_, [others, _])| others[0] > 0.0) {
        let [sent, excess, variance] = sources.entry(worker).or_default();
        *sent += moved[0];
        *excess += moved[1] - moved[0] * others[1] / others[0];
        *variance += moved[0] * (1.0 + moved[0] / others[0]) / 4.0;
    }
    for (worker, [sent, excess, variance]) in sources {
        if excess > MOST_UNFAIRNESS * variance.sqrt() {
            let percent = ratio(excess * 100.0, sent);
            report
                .reasons
                .push(format!("worker {worker}'s moving slots shed {percent:.1}% more than its others"));
        }
    }
}

/// For each source, in order, when one of its moves was planned or closed.
fn plans_and_closes(case: &Case) -> BTreeMap<WorkerId, Vec<Time>> {
    let mut changes = BTreeMap::<_, Vec<_>>::new();
    for LoggedMove { of, planned, closed, .. } in case.timeline.history.moves.values() {
        changes.entry(of.source.worker).or_default().extend(closed.iter().chain([planned]));
    }
    changes.values_mut().for_each(|times| times.sort());
    changes
}

/// The moves that were open at some moment of this span: from when to when, and their source.
fn moving_slots(case: &Case, during: Span) -> BTreeMap<SlotId, Vec<(Span, WorkerId)>> {
    let mut moving = BTreeMap::<_, Vec<_>>::new();
    for LoggedMove { of, planned, closed, .. } in case.timeline.history.moves.values() {
        let span = Span::between(*planned, closed.unwrap_or(Time::NEVER));
        if span.meets(during) {
            of.slots.iter().for_each(|&slot| moving.entry(slot).or_default().push((span, of.source.worker)));
        }
    }
    moving
}
