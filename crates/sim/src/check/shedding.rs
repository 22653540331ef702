//! Which packets may be shed: only one that has waited 50 ms, for a worker that was not idle meanwhile, and the heaviest
//! senders' first. A slot sheds no more for being moved.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::Duration;

use ferry_wire::event::Event;
use ferry_wire::log::Move;
use ferry_wire::{Epoch, NodeId, SlotId, SwitchId, Time, WorkerId};

use super::{Checker, Promise};
use crate::ms;
use crate::traffic::{CLIENT, Flow, Sent};
use crate::world::node::Counters;

const LEAST_WAIT: Duration = ms(50);
/// Packets are compared in moments this long, since the share that is shed changes.
const MOMENT: Duration = ms(5);
/// A sender is heavy if it has a quarter of a link's packets in a spell this long, and light if it has a thirty-second.
const SPELL: Duration = ms(100);
const HEAVY_FROM: f64 = 1.0 / 4.0;
const LIGHT_UP_TO: f64 = 1.0 / 32.0;
/// A party that has this share of a link's packets in a spell, the backends' apart, may have a queue of its own as a flood.
const FLOOD_FROM: f64 = 2.0 / 3.0;
/// Chance gives an excess of this many standard deviations once in a billion runs.
const BEYOND_CHANCE: f64 = 6.0;

/// A count of moments or spells, and a link.
type When = (u64, SwitchId, WorkerId);
/// The number of its flow, its slot, and [`Counted::is_moving`].
type Client = (usize, SlotId, Option<bool>);

/// Those whose packets a switch may take for one flood, and then sheds before all others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    Vip(Ipv4Addr),
    Tenant(usize),
}

#[derive(Default)]
pub struct Shedding {
    /// For each moment of each link, the packets of each client.
    moments: BTreeMap<When, BTreeMap<Client, Share>>,
    /// For each spell of each link, how many packets each client sent, and under None how many all senders did.
    spells: BTreeMap<(When, Option<usize>), f64>,
    /// The same for each party, and under None for all senders but the backends.
    party_spells: BTreeMap<(When, Option<Party>), f64>,
    /// The party of each client that has one.
    parties: BTreeMap<usize, Party>,
    /// For each switch and client, the moment in which each of its packets was read.
    reads: BTreeMap<(SwitchId, usize), Vec<u64>>,
    /// The moments in which a packet was read that was shed amid a fault.
    disturbed: BTreeSet<u64>,
    /// When the last packet that was read for each link in each moment was shed.
    last_shed: BTreeMap<When, Time>,
    /// The worker to which each switch sends each slot that it has had packets for, and the moments in which that changed.
    routes: BTreeMap<(SwitchId, SlotId), WorkerId>,
    changes: BTreeMap<(SwitchId, SlotId, u64), WorkerId>,
    /// When the source of each move released its slots.
    released_at: BTreeMap<Epoch, Time>,
}

/// Where a packet has been counted in [`Shedding`].
#[derive(Clone, Copy)]
pub struct Counted {
    worker: WorkerId,
    /// None unless the worker is a party to a move.
    is_moving: Option<bool>,
}

#[derive(Clone, Copy, Default)]
struct Share {
    offered: f64,
    shed: f64,
}

fn count_of(length: Duration, at: Time) -> u64 {
    at.as_nanos() / length.as_nanos() as u64
}

/// The flow of a packet that can be compared with others. A server's address may be that of many flows, and SYNs are shed first.
fn client_of(sent: &Sent) -> Option<usize> {
    (sent.from == CLIENT && !sent.opens()).then_some(sent.flow.number)
}

fn party_of(sent: &Sent) -> Option<Party> {
    let Flow { nat, tenant, target, .. } = sent.flow;
    let party =
        if nat { (tenant > 0).then_some(Party::Tenant(tenant)) } else { Some(Party::Vip(*target.ip())) };
    party.filter(|_| sent.from == CLIENT)
}

impl Shedding {
    /// A packet counts for the time at which its switch read it, whenever it is shed.
    fn share(&mut self, read_at: Time, sent: &Sent, counted: Counted) -> Option<&mut Share> {
        let moment =
            self.moments.entry((count_of(MOMENT, read_at), sent.switch, counted.worker)).or_default();
        Some(moment.entry((client_of(sent)?, sent.flow.slot, counted.is_moving)).or_default())
    }

    fn follow_route(&mut self, now: Time, switch: SwitchId, slot: SlotId, worker: WorkerId) {
        if self.routes.insert((switch, slot), worker).is_some_and(|last| last != worker) {
            self.changes.insert((switch, slot, count_of(MOMENT, now)), worker);
        }
    }

    pub fn follow_releases(&mut self, now: Time, event: &Event) {
        if let Event::Released { epoch } = *event {
            self.released_at.insert(epoch, now);
        }
    }

    fn offer(&mut self, now: Time, sent: &Sent, counted: Counted) {
        let spell = (count_of(SPELL, now), sent.switch, counted.worker);
        for sender in [None].into_iter().chain(client_of(sent).map(Some)) {
            *self.spells.entry((spell, sender)).or_default() += 1.0;
        }
        if sent.from == CLIENT || sent.flow.nat {
            *self.party_spells.entry((spell, None)).or_default() += 1.0;
        }
        if let Some(party) = party_of(sent) {
            *self.party_spells.entry((spell, Some(party))).or_default() += 1.0;
            self.parties.insert(sent.flow.number, party);
        }
        self.share(now, sent, counted).into_iter().for_each(|share| share.offered += 1.0);
    }

    /// Whether this client's party has the share of a flood in one spell of a link.
    fn is_in_flood(&self, flow: usize, spell: When) -> bool {
        let packets = |party| self.party_spells.get(&(spell, party)).copied().unwrap_or_default();
        self.parties
            .get(&flow)
            .is_some_and(|&party| packets(Some(party)) >= FLOOD_FROM * packets(None).max(1.0))
    }

    /// For each moment of each link, its clients. Those whose slots went on to other links before the moment's last packet
    /// was shed have waited in other queues, so there is a group for each path.
    fn weighed(&self) -> impl Iterator<Item = (u64, Vec<Weighed>)> {
        self.moments.iter().flat_map(move |(when @ &(moment, switch, worker), clients)| {
            let at = Time::ZERO + MOMENT * moment as u32;
            let last = self.last_shed.get(when).map_or(moment, |&it| count_of(MOMENT, it));
            let mut paths = BTreeMap::<Vec<(u64, WorkerId)>, Vec<Weighed>>::new();
            for (&(flow, slot, is_moving), &share) in clients {
                let [own, all] = [Some(flow), None].map(|sender| {
                    let packets = |at| self.spells.get(&((count_of(SPELL, at), switch, worker), sender));
                    [at, at + SPELL].map(|at| packets(at).copied().unwrap_or_default())
                });
                let [first, next] = [0, 1].map(|spell| own[spell] / all[spell].max(1.0));
                let (least, most) = (first.min(next), first.max(next));
                let reads = &self.reads[&(switch, flow)];
                let packets =
                    reads.partition_point(|&it| it <= last) - reads.partition_point(|&it| it < moment);
                let changes = self.changes.range((switch, slot, moment)..=(switch, slot, last));
                let path = changes.map(|(&(.., moment), &to)| (moment, to)).collect();
                paths.entry(path).or_default().push(Weighed {
                    least,
                    most,
                    packets: packets as u32,
                    is_moving,
                    is_in_flood: [at, at + SPELL]
                        .iter()
                        .any(|&at| self.is_in_flood(flow, (count_of(SPELL, at), switch, worker))),
                    share,
                });
            }
            paths.into_values().map(move |clients| (moment, clients))
        })
    }
}

/// One client in one moment.
struct Weighed {
    /// Its least and greatest share of its link's packets, in that spell and the next.
    /// By their sum, a heavy sender that stops would pass for a light one.
    least: f64,
    most: f64,
    /// How many packets it had in the queue while those of the moment waited there.
    packets: u32,
    is_moving: Option<bool>,
    /// In that spell or the next.
    is_in_flood: bool,
    share: Share,
}

fn sum_of(clients: &[Weighed], counts: impl Fn(&Weighed) -> bool) -> Share {
    let shares = clients.iter().filter(|it| counts(it)).map(|it| it.share);
    shares.fold(Share::default(), |sum, it| Share {
        offered: sum.offered + it.offered,
        shed: sum.shed + it.shed,
    })
}

/// By how many packets moving clients have lost more than staying ones, if chance cannot explain that. Those who share a
/// flood's queue lose more whether they move or stay, so they are compared with each other.
fn excess_of_moving<G: Iterator<Item = Vec<Weighed>>>(groups: impl Fn() -> G) -> Option<f64> {
    let by_queue =
        |clients: Vec<Weighed>| <[Vec<_>; 2]>::from(clients.into_iter().partition(|it| it.is_in_flood));
    [staying_and_moving, next_in_weight]
        .into_iter()
        .find_map(|pairs| excess(groups().flat_map(by_queue).flat_map(pairs), 1))
}

/// Pairs of staying and moving clients that are within a factor of two in weight. A heavier sender is rightly shed more, so
/// the moving ones up to the median weight are set against the staying ones from it on.
fn staying_and_moving(mut clients: Vec<Weighed>) -> Vec<[Share; 2]> {
    clients.sort_by_key(|it| it.packets);
    let pair = |alike: &[Weighed]| {
        let median = alike[alike.len() / 2].packets;
        [
            sum_of(alike, |it| it.is_moving == Some(false) && it.packets >= median),
            sum_of(alike, |it| it.is_moving == Some(true) && it.packets <= median),
        ]
    };
    clients.chunk_by(|one, other| one.packets.ilog2() == other.packets.ilog2()).map(pair).collect()
}

/// The same for the moving clients above the median too: each is set against the staying ones that come next in weight.
/// Only one that is heavier than all of those has no pair, since it may rightly lose everything.
fn next_in_weight(mut clients: Vec<Weighed>) -> Vec<[Share; 2]> {
    clients.retain(|it| it.is_moving.is_some());
    // Of two senders that differ by less than chance, a switch may shed all of either and none of the other.
    clients.sort_by_key(|it| match it.is_moving {
        Some(true) => (it.packets + 2 * it.packets.isqrt(), false),
        _ => (it.packets, true),
    });
    let pair =
        |run: &[Weighed]| [false, true].map(|is_moving| sum_of(run, |it| it.is_moving == Some(is_moving)));
    clients.chunk_by(|one, next| one.is_moving >= next.is_moving).map(pair).collect()
}

impl Checker {
    /// The slot's owner in the log, or a later one that has redirected the switch.
    fn route(&self, switch: SwitchId, slot: SlotId) -> WorkerId {
        let logged = self.cluster.table.slots[slot.index()];
        let redirect =
            self.overloads.redirects.get(&(switch, slot)).filter(|&&(epoch, _)| epoch > logged.epoch);
        redirect.map_or(logged.owner.worker, |&(_, to)| to)
    }

    /// Whether the slot has been released to a worker that fell silent before the flip. Each switch decides for itself
    /// when to park it on that worker's link, and has heard that worker again within a lease of the fault's end.
    fn may_be_parked(&self, now: Time, switch: SwitchId, slot: SlotId) -> bool {
        let lease_ago = Time::ZERO + (now - Time::ZERO).saturating_sub(self.setup.config.timing.lease);
        self.cluster.moves.values().map(|open| &open.of).filter(|of| of.slots.contains(&slot)).any(|of| {
            let destination = NodeId::Worker(of.destination.worker);
            self.shedding.released_at.get(&of.epoch).is_some_and(|&at| {
                self.troubles.has_parted_since(destination, NodeId::Switch(switch), at.max(lease_ago))
            })
        })
    }

    /// Waiting packets change links with their slot, even if the switch reads no new packet of it for a long time.
    pub(super) fn follow_routes(&mut self, now: Time) {
        for (switch, slot) in Vec::from_iter(self.shedding.routes.keys().copied()) {
            self.shedding.follow_route(now, switch, slot, self.route(switch, slot));
        }
    }

    /// A switch with these counters has read a packet. Only with the log's own table is it known for which worker.
    pub(super) fn count_offer(&mut self, now: Time, sent: &Sent, switch: &Counters) -> Option<Counted> {
        let (slot, worker) = (sent.flow.slot, self.route(sent.switch, sent.flow.slot));
        self.note_offer(now, worker);
        if self.setup.packet_cost.is_zero() {
            return None;
        }
        self.shedding.follow_route(now, sent.switch, slot, worker);
        if let Some(flow) = client_of(sent) {
            self.shedding.reads.entry((sent.switch, flow)).or_default().push(count_of(MOMENT, now));
        }
        if switch.get("table_version") != self.cluster.table.version
            || self.may_be_parked(now, sent.switch, slot)
        {
            return None;
        }
        let is_party = |of: &&Move| [of.source.worker, of.destination.worker].contains(&worker);
        let mut moves = self.cluster.moves.values().map(|open| &open.of).filter(is_party).peekable();
        let is_moving = moves.peek().is_some().then(|| moves.any(|of| of.slots.contains(&slot)));
        let counted = Counted { worker, is_moving };
        self.shedding.offer(now, sent, counted);
        Some(counted)
    }

    /// A switch has shed a packet that it read at that time.
    pub(super) fn judge_shed(&mut self, now: Time, read_at: Time, sent: &Sent, counted: Option<Counted>) {
        counted
            .and_then(|it| self.shedding.share(read_at, sent, it))
            .into_iter()
            .for_each(|share| share.shed += 1.0);
        if self.troubles.disturbed(read_at) {
            self.shedding.disturbed.insert(count_of(MOMENT, read_at));
        }
        self.shedding
            .last_shed
            .extend(counted.map(|it| ((count_of(MOMENT, read_at), sent.switch, it.worker), now)));
        // A redirect changes a route with no record in the log.
        if std::mem::take(&mut self.overloads.has_new_redirects) {
            self.follow_routes(now);
        }
        let wrong = match now - read_at < LEAST_WAIT {
            true => Some("that is too soon".into()),
            false => self.idleness_in(sent.flow.slot, read_at..now),
        };
        if let Some(wrong) = wrong {
            let waited = now - read_at;
            self.fail(
                Promise::NothingLost,
                format!("its switch shed {sent:?} after {waited:?}, but {wrong}"),
            );
        }
    }

    pub(super) fn judge_shares(&mut self) {
        let of_moving = excess_of_moving(|| self.shedding.weighed().map(|(_, clients)| clients));
        // The backlog of a fault may be shed whole, but even then light senders lose no more than heavy ones.
        let of_light = [(false, 2), (true, 1)].into_iter().find_map(|(is_disturbed, power)| {
            let alike = self
                .shedding
                .weighed()
                .filter(|(moment, _)| self.shedding.disturbed.contains(moment) == is_disturbed);
            let heavy_and_light = |(_, all): (u64, Vec<_>)| {
                [sum_of(&all, |it| it.least >= HEAVY_FROM), sum_of(&all, |it| it.most <= LIGHT_UP_TO)]
            };
            excess(alike.map(heavy_and_light), power)
        });
        if let Some(excess) = of_moving {
            let what =
                format!("moving slots shed {excess:.0} packets more than their workers' others would have");
            self.fail(Promise::FairShedding, what);
        }
        if let Some(excess) = of_light {
            let what = format!("light senders lost {excess:.0} packets too many beside heavy ones");
            self.fail(Promise::FairShedding, what);
        }
    }
}

/// The Cochran-Mantel-Haenszel test: of each pair, the second should lose no more than a fair draw from both.
/// With a `power` of 2 it should lose less again by the first's share: a quarter if the first loses half, and anything if that loses all.
/// Returns by how many packets it has lost more, if chance cannot explain that.
fn excess(pairs: impl Iterator<Item = [Share; 2]>, power: i32) -> Option<f64> {
    let (mut excess, mut variance) = (0.0, 0.0);
    for [first, second] in pairs.filter(|[first, _]| first.offered > 0.0) {
        let offered = first.offered + second.offered;
        let share = (first.shed + second.shed) / offered;
        excess += second.shed - second.offered * share * (first.shed / first.offered).powi(power - 1);
        variance += second.offered * first.offered * share * (1.0 - share) / (offered - 1.0).max(1.0);
    }
    (excess > BEYOND_CHANCE * f64::sqrt(variance) + 1.0).then_some(excess)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Setup;

    #[test]
    fn a_slot_that_moves_after_its_traffic_has_ended_is_seen_to_change_links() {
        let (mut checker, switch, slot) = (Checker::new(&Setup::plain(4)), SwitchId(0), SlotId(1));
        checker.shedding.follow_route(Time::ZERO, switch, slot, checker.route(switch, slot));
        checker.cluster.table.slots[slot.index()].owner.worker = WorkerId(16);
        checker.follow_routes(Time::ZERO + MOMENT * 7);
        checker.follow_routes(Time::ZERO + MOMENT * 9);
        assert_eq!(checker.shedding.changes, [((switch, slot, 7), WorkerId(16))].into());
    }

    #[test]
    fn a_bias_against_moving_slots_is_noticed_among_light_senders_and_among_heavy_ones() {
        for (clients, packets) in [(64, 20), (4, 500)] {
            let is_noticed = |shed_if_moving| {
                let client = |n: u32| {
                    let (weight, is_moving) = (1.0 / f64::from(clients), n.is_multiple_of(2));
                    let share = Share { offered: 10.0, shed: if is_moving { shed_if_moving } else { 5.0 } };
                    Weighed {
                        least: weight,
                        most: weight,
                        packets: packets + n / 2 % 7,
                        is_moving: Some(is_moving),
                        is_in_flood: false,
                        share,
                    }
                };
                excess((0..200).flat_map(|_| staying_and_moving((0..clients).map(client).collect())), 1)
                    .is_some()
            };
            assert_eq!([5.0, 6.0].map(is_noticed), [false, true]);
        }
    }

    #[test]
    fn so_is_one_against_only_the_heavier_of_the_moving_senders() {
        let is_noticed = |shed_if_heavier| {
            let client = |n: u32| {
                let (packets, is_moving) = (32 + n / 2 + n % 2 * 14, n.is_multiple_of(2));
                let shed = if is_moving && packets > 50 { shed_if_heavier } else { 5.0 };
                let share = Share { offered: 10.0, shed };
                Weighed {
                    least: 0.01,
                    most: 0.02,
                    packets,
                    is_moving: Some(is_moving),
                    is_in_flood: false,
                    share,
                }
            };
            excess((0..200).flat_map(|_| next_in_weight((0..64).map(client).collect())), 1).is_some()
        };
        assert_eq!([5.0, 6.0].map(is_noticed), [false, true]);
    }

    /// Most of a flood's fellows are moving, and most of the others are staying.
    #[test]
    fn so_is_one_in_either_queue_beside_a_flood_but_not_the_difference_between_the_queues() {
        let is_noticed = |more_if_moving: [f64; 2]| {
            let client = |n: u32| {
                let is_in_flood = n < 32;
                let is_moving = n.is_multiple_of(4) != is_in_flood;
                let more = if is_moving { more_if_moving[usize::from(is_in_flood)] } else { 0.0 };
                let share = Share { offered: 10.0, shed: more + if is_in_flood { 8.0 } else { 1.0 } };
                Weighed {
                    least: 0.01,
                    most: 0.02,
                    packets: 20,
                    is_moving: Some(is_moving),
                    is_in_flood,
                    share,
                }
            };
            excess_of_moving(|| (0..200).map(|_| (0..64).map(client).collect())).is_some()
        };
        assert_eq!([[0.0, 0.0], [1.0, 0.0], [0.0, 1.0]].map(is_noticed), [false, true, true]);
    }

    #[test]
    fn light_senders_that_lose_as_much_as_a_flood_are_noticed() {
        let excess_if_they_lose = |shed| {
            excess(
                [[Share { offered: 2000.0, shed: 1000.0 }, Share { offered: 1000.0, shed }]].into_iter(),
                2,
            )
        };
        assert_eq!([0.0, 500.0].map(excess_if_they_lose), [None, Some(250.0)]);
    }
}
