//! Which packets may be shed: only one that has waited 50 ms, for a worker that was not idle meanwhile, and the heaviest
//! senders' first. A slot sheds no more for being moved.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferry_wire::log::Move;
use ferry_wire::{SlotId, SwitchId, Time, WorkerId};

use super::{Checker, Promise};
use crate::ms;
use crate::traffic::{CLIENT, Sent};
use crate::world::node::Counters;

const LEAST_WAIT: Duration = ms(50);
/// Packets are compared in moments this long, since the share that is shed changes.
const MOMENT: Duration = ms(5);
/// A sender is heavy if it has a quarter of a link's packets in a spell this long, and light if it has a thirty-second.
const SPELL: Duration = ms(100);
const HEAVY_FROM: f64 = 1.0 / 4.0;
const LIGHT_UP_TO: f64 = 1.0 / 32.0;
/// A packet that is read this long before its slot flips may wait for both workers, and so says nothing of either.
const MAY_CHANGE_LINKS: Duration = ms(150);
/// Chance gives an excess of this many standard deviations once in a billion runs.
const BEYOND_CHANCE: f64 = 6.0;

/// A count of moments or spells, and a link.
type When = (u64, SwitchId, WorkerId);
/// The number of its flow, its slot, and [`Counted::is_moving`].
type Client = (usize, SlotId, Option<bool>);

#[derive(Default)]
pub struct Shedding {
    /// For each moment of each link, the packets of each client.
    moments: BTreeMap<When, BTreeMap<Client, Share>>,
    /// For each spell of each link, how many packets each client sent, and under None how many all senders did.
    spells: BTreeMap<(When, Option<usize>), f64>,
    /// The moments in which a packet was read that was shed amid a fault.
    disturbed: BTreeSet<u64>,
    /// The worker to which each switch last sent each slot, and the moments in which that was seen to change.
    routes: BTreeMap<(SwitchId, SlotId), WorkerId>,
    changes: BTreeSet<(SwitchId, SlotId, u64)>,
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

impl Shedding {
    /// A packet counts for the time at which its switch read it, whenever it is shed.
    fn share(&mut self, read_at: Time, sent: &Sent, counted: Counted) -> Option<&mut Share> {
        let moment =
            self.moments.entry((count_of(MOMENT, read_at), sent.switch, counted.worker)).or_default();
        Some(moment.entry((client_of(sent)?, sent.flow.slot, counted.is_moving)).or_default())
    }

    fn follow_route(&mut self, now: Time, sent: &Sent, worker: WorkerId) {
        if self.routes.insert((sent.switch, sent.flow.slot), worker).is_some_and(|last| last != worker) {
            self.changes.insert((sent.switch, sent.flow.slot, count_of(MOMENT, now)));
        }
    }

    fn offer(&mut self, now: Time, sent: &Sent, counted: Counted) {
        let spell = (count_of(SPELL, now), sent.switch, counted.worker);
        for sender in [None].into_iter().chain(client_of(sent).map(Some)) {
            *self.spells.entry((spell, sender)).or_default() += 1.0;
        }
        self.share(now, sent, counted).into_iter().for_each(|share| share.offered += 1.0);
    }

    /// For each moment, the sums of two groups. `group` is given a client's least and greatest share of its link's
    /// packets, in that spell and the next, and whether it is moving.
    fn pairs(
        &self,
        group: fn([f64; 2], Option<bool>) -> Option<usize>,
    ) -> impl Iterator<Item = (u64, [Share; 2])> {
        self.moments.iter().map(move |(&(moment, switch, worker), clients)| {
            let at = Time::ZERO + MOMENT * moment as u32;
            let mut pair = [Share::default(); 2];
            for (&(flow, slot, is_moving), share) in clients {
                let soon = (switch, slot, moment)..=(switch, slot, count_of(MOMENT, at + MAY_CHANGE_LINKS));
                if self.changes.range(soon).next().is_some() {
                    continue;
                }
                let [first, next] = [at, at + SPELL].map(|at| {
                    let packets = |sender| self.spells.get(&((count_of(SPELL, at), switch, worker), sender));
                    packets(Some(flow)).zip(packets(None)).map_or(0.0, |(own, all)| own / all)
                });
                let weight = [first.min(next), first.max(next)];
                if let Some(sum) = group(weight, is_moving).map(|group| &mut pair[group]) {
                    (sum.offered, sum.shed) = (sum.offered + share.offered, sum.shed + share.shed);
                }
            }
            (moment, pair)
        })
    }
}

impl Checker {
    /// A switch with these counters has read a packet. Only with the log's own table is it known for which
    /// worker: the slot's owner there, or a later one that has redirected it.
    pub(super) fn count_offer(&mut self, now: Time, sent: &Sent, switch: &Counters) -> Option<Counted> {
        let (slot, logged) = (sent.flow.slot, self.cluster.table.slots[sent.flow.slot.index()]);
        let redirect =
            self.overloads.redirects.get(&(sent.switch, slot)).filter(|&&(epoch, _)| epoch > logged.epoch);
        let worker = redirect.map_or(logged.owner.worker, |&(_, to)| to);
        self.note_offer(now, worker);
        if self.setup.packet_cost.is_zero() {
            return None;
        }
        self.shedding.follow_route(now, sent, worker);
        if switch.get("table_version") != self.cluster.table.version {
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
        // A heavier sender is rightly shed more, so only light ones can show what moving costs.
        let by_move = self
            .shedding
            .pairs(|[_, most], is_moving| is_moving.filter(|_| most <= LIGHT_UP_TO).map(usize::from));
        let of_moving = excess(by_move.map(|(_, pair)| pair), 1);
        // The backlog of a fault may be shed whole, but even then light senders lose no more than heavy ones.
        let of_light = [(false, 2), (true, 1)].into_iter().find_map(|(is_disturbed, power)| {
            let by_weight = self.shedding.pairs(|[least, most], _| {
                (least >= HEAVY_FROM).then_some(0).or((most <= LIGHT_UP_TO).then_some(1))
            });
            let alike =
                by_weight.filter(|(moment, _)| self.shedding.disturbed.contains(moment) == is_disturbed);
            excess(alike.map(|(_, pair)| pair), power)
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
