//! Whether a slot shed more because it was moving, and whether heavy senders were shed first.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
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

/// A sender is light if it has under this share of the packets that a switch has for a worker in an [`INTERVAL`].
const LIGHT_BELOW: f64 = 1.0 / 32.0;
const HEAVY_FROM: f64 = 1.0 / 4.0;

/// No packet waits longer at its switch, unless something has stalled.
const LONGEST_WAIT: Duration = Duration::from_millis(150);

/// Packets sent and shed.
type Counts = [f64; 2];

/// The packets of staying and of moving slots, by how many their senders had in the interval.
type ByWeight = BTreeMap<u32, [Counts; 2]>;

/// A packet that neither opens nor closes a connection, as it was sent or shed.
struct Passage {
    /// The interval, the worker and the switch.
    link: (Time, WorkerId, SwitchId),
    sent: Time,
    sender: Ipv4Addr,
    is_moving: bool,
    /// If its slot flipped while it may still have been waiting: when, and to whom. It may have been shed for either worker.
    flip: Option<(Time, WorkerId)>,
    /// Another worker that had its slot meanwhile was overloaded.
    is_in_doubt: bool,
    is_shed: bool,
}

/// Over all of a source's moves, compares the packets of slots that were moving with its others of that time, among
/// senders of about the same weight. Over the whole run, compares each worker's light senders with its heavy ones.
pub(super) fn judge(case: &Case, report: &mut Report) {
    let mut links = BTreeMap::<_, (Counts, BTreeMap<Ipv4Addr, f64>)>::new();
    for_each_passage(case, |it| {
        let (all, senders) = links.entry(it.link).or_default();
        all[usize::from(it.is_shed)] += 1.0;
        *senders.entry(it.sender).or_default() += f64::from(!it.is_shed);
    });
    let changes = plans_and_closes(case);
    let (mut by_move, mut by_weight) = (BTreeMap::<_, ByWeight>::new(), BTreeMap::<_, [Counts; 2]>::new());
    // What is allowed for a destination may be more than it shed, and would then hide an excess at another time.
    // So the packets that need no such allowance are also judged by themselves.
    let mut beyond_doubt = BTreeMap::new();
    for_each_passage(
        case,
        |Passage {
             link: link @ (at, worker, switch),
             sent,
             sender,
             is_moving,
             flip,
             is_in_doubt,
             is_shed,
         }| {
            let ([all, _], senders) = &links[&link];
            let weight = senders[&sender] / all;
            let is_light = weight < LIGHT_BELOW;
            if is_light || weight >= HEAVY_FROM {
                let both = by_weight.entry((worker, (switch, at, flip))).or_default();
                both[usize::from(is_light)][usize::from(is_shed)] += 1.0;
            }
            let past = changes.get(&worker).map_or(0, |all| all.partition_point(|&at| at <= sent));
            let packets = senders[&sender] as u32;
            // Weights within an eighth of each other count as equal.
            let finer_bits = packets.max(8).ilog2() - 3;
            let stratum = (switch, sent.as_nanos() / STRETCH_NS, past, packets.checked_ilog2());
            // A destination may have shed as much of it as of the packets that were sent there meanwhile.
            let allowed =
                flip.filter(|_| is_in_doubt && is_moving && !is_shed).map_or(0.0, |(_, destination)| {
                    let intervals =
                        (0..).map(|n| at + INTERVAL * n).take_while(|&at| at <= sent + LONGEST_WAIT);
                    let its_own = intervals.filter_map(|at| links.get(&(at, destination, switch)));
                    its_own.map(|&([sent, shed], _)| ratio(shed, sent)).fold(0.0, f64::max)
                });
            for strata in
                [Some(&mut by_move), (!is_in_doubt).then_some(&mut beyond_doubt)].into_iter().flatten()
            {
                let both =
                    strata.entry((worker, stratum)).or_default().entry(packets >> finer_bits).or_default();
                let counts = &mut both[usize::from(is_moving)];
                counts[usize::from(is_shed)] += 1.0;
                counts[1] -= allowed;
            }
        },
    );
    let mut unfair = BTreeMap::new();
    for pairs_of in [around_the_median, next_in_weight] {
        for strata in [&by_move, &beyond_doubt] {
            let pairs = strata.iter().flat_map(|(&(worker, stratum), packets)| {
                pairs_of(packets).into_iter().enumerate().map(move |(n, pair)| ((worker, (stratum, n)), pair))
            });
            unfair.extend(excesses(pairs.collect(), 1));
        }
    }
    for (worker, percent) in unfair {
        report
            .reasons
            .push(format!("worker {worker}'s moving slots shed {percent:.1}% more than its others"));
    }
    for (worker, percent) in excesses(by_weight, 2) {
        report.reasons.push(format!(
            "worker {worker}'s light senders lost {percent:.1}% too much beside its heavy ones"
        ));
    }
}

/// A heavier sender is rightly shed more. So the moving packets up to the median weight are set against the staying ones from it on.
fn around_the_median(packets: &ByWeight) -> Vec<[Counts; 2]> {
    let sent = |[staying, moving]: &[Counts; 2]| staying[0] + moving[0];
    let (half, mut lighter, mut sums) = (packets.values().map(sent).sum::<f64>() / 2.0, 0.0, [[0.0; 2]; 2]);
    for both in packets.values() {
        let counts = [lighter + sent(both) >= half, lighter < half];
        for group in (0..2).filter(|&group| counts[group]) {
            sums[group] = [0, 1].map(|kind| sums[group][kind] + both[group][kind]);
        }
        lighter += sent(both);
    }
    vec![sums]
}

/// The moving packets above the median are judged too: those of each weight against the staying ones that come next in weight.
fn next_in_weight(packets: &ByWeight) -> Vec<[Counts; 2]> {
    let mut unpaired = [0.0; 2];
    let pair = |&[staying, moving]: &[Counts; 2]| {
        unpaired = [0, 1].map(|kind| unpaired[kind] + moving[kind]);
        (staying[0] > 0.0).then(|| [staying, std::mem::take(&mut unpaired)])
    };
    packets.values().filter_map(pair).collect()
}

fn for_each_passage(case: &Case, mut take: impl FnMut(Passage)) {
    for offered in case.recording.traffic.offered.iter().filter(|it| !it.plain_sent.is_empty()) {
        let moving = moving_slots(case, Span::between(offered.at, offered.at + INTERVAL));
        for (is_shed, packets) in [(false, &offered.plain_sent), (true, &offered.plain_shed)] {
            for &(slot, switch, offset_us, sender) in packets {
                let sent = offered.at + Duration::from_micros(offset_us.into());
                let mut moves = moving.get(&slot).into_iter().flatten();
                let source = moves.find(|(span, _)| span.includes(sent)).map(|&(_, source)| source);
                let tenure = case.timeline.tenures(slot).iter().find(|it| it.span.includes(sent));
                if let Some(worker) = source.or(tenure.map(|tenure| tenure.owner.worker)) {
                    let mut tenures = case.timeline.tenures(slot).iter();
                    let wait = Span::between(sent, sent + LONGEST_WAIT);
                    let next = tenures.find(|it| it.owner.worker != worker && it.span.meets(wait));
                    take(Passage {
                        link: (offered.at, worker, switch),
                        sent,
                        sender,
                        is_moving: source.is_some(),
                        flip: next.map(|it| (it.span.first, it.owner.worker)),
                        is_in_doubt: case.overloads.may_shed_for_another(worker, slot, wait),
                        is_shed,
                    });
                }
            }
        }
    }
}

/// The workers at which the second of each pair lost more than the first's share to this `power`, beyond chance, and by
/// what percentage. With 2, the second may lose a quarter if the first loses half.
fn excesses<K>(
    pairs: BTreeMap<(WorkerId, K), [Counts; 2]>,
    power: i32,
) -> impl Iterator<Item = (WorkerId, f64)> {
    // The second's packets, how many more than their share were shed, and the variance of that by chance.
    let mut workers = BTreeMap::<WorkerId, [f64; 3]>::new();
    for ((worker, _), [first, second]) in pairs.into_iter().filter(|(_, [first, _])| first[0] > 0.0) {
        let [sent, excess, variance] = workers.entry(worker).or_default();
        *sent += second[0];
        *excess += second[1] - second[0] * (first[1] / first[0]).powi(power);
        *variance += second[0] * (1.0 + second[0] / first[0]) / 4.0;
    }
    let unfair =
        workers.into_iter().filter(|(_, [_, excess, variance])| *excess > MOST_UNFAIRNESS * variance.sqrt());
    unfair.map(|(worker, [sent, excess, _])| (worker, ratio(excess * 100.0, sent)))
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
