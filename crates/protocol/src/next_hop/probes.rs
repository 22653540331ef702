//! When each next hop is pinged with no move to ask for it, to learn whether it is alive.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::table::Version;
use ferry_wire::{NodeId, Owner, Time};

use super::health::RouterId;
use super::path::{PROBE_EVERY, Path};
use super::{NextHops, PathId, Pending};
use crate::EgressPath;
use crate::membership::Membership;

/// unless there are so many that probes would come closer than this. Those with a health check are not among them.
const PROBE_GAP: Duration = Duration::from_millis(5);
/// A new worker gets no slots until it has probed every next hop, so first probes may come this close.
const FIRST_PROBE_GAP: Duration = Duration::from_micros(250);
/// All workers share a next hop's limit on pings. One that has a limit and no health check gets a probe from the whole
/// tier no more often than this, which leaves most of 100 a second to moves.
const TIER_PROBE_GAP: Duration = Duration::from_millis(50);
/// When many workers' moves have gone unanswered together, their next probes come this far apart.
const STAGGER: Duration = Duration::from_millis(20);
/// Workers that start together must not probe together for ever. So each makes its first period this much shorter than the
/// worker before it does, modulo the period.
const PHASE_STEP_MS: u64 = 47;
/// Nor can a next hop with a limit answer a large tier's workers all at once. So unless it has a health check, it is
/// given a [`TIER_PROBE_GAP`] for each of them before it counts as silent, up to this.
const LONGEST_GRACE: Duration = Duration::from_secs(3);
/// While a next hop drops no ping, each probe of a further router takes one part in so many off the gap between those.
const ROUTER_GAP_PARTS: u32 = 8;
/// Probes of further routers that are later than this are not made up for.
const LONGEST_CATCH_UP: Duration = Duration::from_millis(20);
/// A worker wakes for them no more often than this. With thousands of routers, to wake costs far more than to probe.
const ROUTER_WAKE_GAP: Duration = Duration::from_millis(1);
/// Once no router at a next hop has answered for this long, their probes keep a [`PROBE_GAP`] apart until one does.
const ROUTERS_SILENT_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Probes {
    /// The next hops that take turns to be probed, when the next turn is, and whose was the last.
    round: Vec<SocketAddr>,
    turn_at: Time,
    last_turn: usize,
    /// When each next hop with a health check is probed. Neither their number nor a change of routes puts that off.
    checks: BTreeSet<(Time, SocketAddr)>,
    /// Those that have yet to be given a time.
    new_checks: BTreeSet<SocketAddr>,
    /// For each next hop that has further routers: when one is next probed, and the VNI that their turns have come to.
    router_turns: BTreeSet<(Time, RouterId)>,
    /// When one was last probed.
    router_probed_at: Time,
    /// How many workers the tier has, and how many come before this one, as of this version of the routing table.
    workers: u32,
    rank: u32,
    counted_in: Version,
}

impl Probes {
    pub fn configure(&mut self, all: impl Iterator<Item = SocketAddr>, mut checked: BTreeSet<SocketAddr>) {
        self.round = all.filter(|via| !checked.contains(via)).collect();
        self.checks.retain(|(_, via)| checked.remove(via));
        self.new_checks = checked;
    }

    /// Takes the next hops that have further routers.
    pub fn configure_routers(&mut self, mut shared: BTreeSet<SocketAddr>) {
        self.router_turns.retain(|(_, (via, _))| shared.remove(via));
        self.router_turns.extend(shared.into_iter().map(|via| (Time::ZERO, (via, 0))));
    }

    fn count_workers(&mut self, me: Owner, membership: &Membership) {
        if std::mem::replace(&mut self.counted_in, membership.version()) != membership.version() {
            let workers = membership.table().members.keys().filter(|node| matches!(node, NodeId::Worker(_)));
            self.rank = workers.clone().take_while(|&&node| node != NodeId::Worker(me.worker)).count() as u32;
            self.workers = workers.count() as u32;
        }
    }

    /// For how long a next hop with no health check, which has answered before, may answer nothing.
    pub fn grace(&self) -> Duration {
        (TIER_PROBE_GAP * self.workers).min(LONGEST_GRACE)
    }

    /// The part of its first period that this worker waits.
    fn phase(&self) -> f64 {
        1.0 - (PHASE_STEP_MS * u64::from(self.rank) % 1000) as f64 / 1000.0
    }
}

impl NextHops {
    /// Has the probes sent that are due, and returns when the next is.
    pub(super) fn poll_probes(&mut self, now: Time, me: Owner, membership: &Membership) -> Time {
        self.probes.count_workers(me, membership);
        if now >= self.probes.turn_at {
            self.probe_in_turn(now);
        }
        self.poll_checks(now).min(self.poll_routers(now)).min(self.probes.turn_at)
    }

    fn probe_in_turn(&mut self, now: Time) {
        let count = self.probes.round.len().max(1);
        self.probes.last_turn = (self.probes.last_turn + 1) % count;
        let hop_in = |turns| self.hop(*self.probes.round.get((self.probes.last_turn + turns) % count)?);
        let even_gap = PROBE_EVERY / count as u32;
        let gap = match count > 1 && hop_in(1).is_some_and(|next| next.probed_at.is_none()) {
            true => even_gap.clamp(FIRST_PROBE_GAP, PROBE_GAP),
            false if hop_in(0).is_some_and(|hop| hop.probed_at.is_none()) => {
                even_gap.mul_f64(self.probes.phase()).max(PROBE_GAP)
            }
            false => even_gap.max(PROBE_GAP),
        };
        let is_too_soon = |last: Time| now + gap < last + TIER_PROBE_GAP * self.probes.workers;
        let due = hop_in(0).filter(|hop| !(now < hop.limits_until && hop.probed_at.is_some_and(is_too_soon)));
        if let Some(via) = due.map(|hop| hop.via) {
            self.probe(now, via, false);
        }
        self.probes.turn_at = now + gap;
    }

    fn poll_checks(&mut self, now: Time) -> Time {
        let (mut at, count) = (now, self.probes.new_checks.len() as u32);
        while let Some(via) = self.probes.new_checks.pop_first() {
            // It may have just given its one echo of this second.
            let rested_at =
                self.hop(via).and_then(|hop| hop.paths[0].alive_at).map_or(at, |it| it + PROBE_EVERY);
            self.probes.checks.insert((at.max(rested_at), via));
            at = at + PROBE_GAP.min(PROBE_EVERY / count);
        }
        while let Some(&(_, via)) = self.probes.checks.first().filter(|&&(at, _)| now >= at) {
            self.probes.checks.pop_first();
            let is_first = self.hop(via).is_some_and(|hop| hop.probed_at.is_none());
            let period = if is_first { PROBE_EVERY.mul_f64(self.probes.phase()) } else { PROBE_EVERY };
            self.probes.checks.insert((now + period, via));
            self.probe(now, via, true);
        }
        self.probes.checks.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    /// The further routers of a next hop take turns, each once a second. But all VNIs share its limit on pings. So the turns begin
    /// at a pace that any next hop can answer for the whole tier, and keep to that for as long as it drops pings.
    fn poll_routers(&mut self, now: Time) -> Time {
        while let Some(&(at, (via, from))) = self.probes.router_turns.first().filter(|&&(at, _)| now >= at) {
            self.probes.router_turns.pop_first();
            let (longest_gap, phase) =
                ((TIER_PROBE_GAP * self.probes.workers).min(PROBE_EVERY), self.probes.phase());
            let has_answers = self.health.any_alive_at(via).is_some_and(|at| now - at < ROUTERS_SILENT_AFTER);
            let Some(hop) = self.hop_mut(via) else { continue };
            let Some((&vni, _)) = hop.routers.range(from..).chain(&hop.routers).next() else { continue };
            let is_first = hop.router_gap.is_none();
            let known_gap = hop.router_gap.filter(|_| now >= hop.limits_routers_until);
            let least_gap = known_gap.map_or(longest_gap, |gap| gap - gap / ROUTER_GAP_PARTS);
            hop.router_gap = Some(least_gap);
            let gap = least_gap.max(PROBE_EVERY / hop.routers.len() as u32);
            let gap = if has_answers { gap } else { gap.max(PROBE_GAP) };
            let round_trip = hop.paths[0].round_trip;
            self.change_path(PathId::to_further((via, vni)), |path| path.probe_router(round_trip));
            let since = if now - at < LONGEST_CATCH_UP && !is_first { at } else { now };
            let gap = if is_first { gap.mul_f64(phase) } else { gap };
            self.probes.router_turns.insert((since + gap, (via, vni + 1)));
            self.probes.router_probed_at = now;
        }
        let due_at = self.probes.router_turns.first().map_or(Time::NEVER, |&(at, _)| at);
        due_at.max(self.probes.router_probed_at + ROUTER_WAKE_GAP)
    }

    fn probe(&mut self, now: Time, via: SocketAddr, is_checked: bool) {
        self.change_path(EgressPath { via, port: 0 }, |path| path.probe(is_checked));
        if let Some(hop) = self.hop_mut(via) {
            hop.probed_at = Some(now);
            hop.paths.iter_mut().for_each(Path::forget_old_round_trips);
        }
    }

    /// A move has been aborted for want of these answers. The first path goes on asking, in case the next hop
    /// is dead. But if it is only over its limit and all workers went on at once, some would take it for dead.
    pub fn back_off(&mut self, now: Time, unanswered: &[Pending]) {
        let resume_at = now + STAGGER * self.probes.rank;
        for pending in unanswered {
            self.change_path(EgressPath { port: 0, ..pending.path }, |path| {
                if let Some(at) = path.retransmit_at.as_mut().filter(|_| !path.is_in_doubt) {
                    *at = resume_at.max(*at);
                }
            });
        }
    }
}
