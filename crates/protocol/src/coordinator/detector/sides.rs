//! Which workers cannot send to one side of the tier, judged from the next hops that they report silent.
//!
//! Silence alone shows little: a next hop may be dead, or may answer few pings or none. So a worker is cut off
//! from a side only if *no* next hop of that side answers it, while that side steadily answers those that serve,
//! and has answers to spare. Otherwise they may simply be taking all that there are.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::message::MAX_SILENT_NEXT_HOPS;
use ferry_wire::{Owner, Side, Time};

use super::routes::RouteIndex;

/// Workers probe once a second, each at its own moment. In this time all notice a next hop that has died.
const SILENT_FOR: Duration = Duration::from_secs(2);
/// A next hop that rations its answers leaves every worker without one now and then.
const STEADY_FOR: Duration = Duration::from_secs(5);
/// A worker's first report waits until it has pinged every next hop, and repeated that for each mute one. So it is given
/// [`SILENT_FOR`], and this much more for each next hop.
const STARTS_WITHIN_EACH: Duration = Duration::from_millis(5);

/// A side's next hops, of which a worker must not lose all.
#[derive(Clone, Copy)]
struct Group {
    side: Side,
    /// Whether named tenants' routes count, beside `edge.routes`.
    with_named: bool,
}

/// The tenants' side is judged twice. One named tenant that still answers must not hide the loss of the default
/// tenant's routers, and one that does not must not put a worker out of service while those answer.
const GROUPS: [Group; 4] = [
    Group { side: Side::Tenants, with_named: false },
    Group { side: Side::Tenants, with_named: true },
    Group { side: Side::Outside, with_named: false },
    Group { side: Side::Backends, with_named: false },
];

#[derive(Default)]
pub struct Sides {
    workers: BTreeMap<Owner, [Standing; GROUPS.len()]>,
    /// The members that have yet to report, each with the time by which it should have.
    starting: BTreeMap<Owner, Time>,
    /// Whether each group steadily answers at least half of the workers that serve.
    is_answering: [bool; GROUPS.len()],
}

/// Each is never, while it is not so.
#[derive(Clone, Copy)]
struct Standing {
    silent_since: Time,
    steady_since: Time,
}

/// A new worker has never been answered.
const NEW: [Standing; GROUPS.len()] =
    [Standing { silent_since: Time::ZERO, steady_since: Time::NEVER }; GROUPS.len()];

impl Sides {
    pub fn handle_report(
        &mut self,
        now: Time,
        from: Owner,
        silent: &[SocketAddr],
        sparing: &[SocketAddr],
        answering: &[(SocketAddr, bool)],
        routes: &RouteIndex,
    ) {
        let since = |known: Time, is_so| if is_so { known.min(now) } else { Time::NEVER };
        for (known, group) in self.workers.entry(from).or_insert(NEW).iter_mut().zip(GROUPS) {
            let can_spare = answering.iter().filter(|&&(via, _)| group.has(via, routes)).map(|it| it.1).max();
            known.silent_since =
                since(known.silent_since, can_spare.is_none() && group.is_all_in(silent, routes));
            known.steady_since =
                since(known.steady_since, can_spare == Some(true) || !group.is_all_in(sparing, routes));
        }
    }

    /// `serving` are the workers that have slots and are heard.
    pub fn look(&mut self, now: Time, serving: &[Owner], members: &BTreeSet<Owner>, routes: &RouteIndex) {
        self.workers.retain(|owner, _| members.contains(owner));
        let due_at = now + SILENT_FOR + STARTS_WITHIN_EACH * routes.count_next_hops();
        let starting = members.iter().filter(|owner| !self.workers.contains_key(owner));
        self.starting =
            starting.map(|&owner| (owner, self.starting.get(&owner).copied().unwrap_or(due_at))).collect();
        self.is_answering = std::array::from_fn(|group| {
            let standings = serving.iter().filter_map(|owner| Some(self.workers.get(owner)?[group]));
            let steady = standings.filter(|it| now - it.steady_since >= STEADY_FOR).count();
            steady > 0 && 2 * steady >= serving.len()
        });
    }

    /// Whether next hops answer the other workers, and this one is still pinging them for the first time.
    pub fn is_starting(&self, now: Time, worker: Owner) -> bool {
        self.is_answering.contains(&true)
            && !self.workers.contains_key(&worker)
            && self.starting.get(&worker).is_none_or(|&due_at| now < due_at)
    }

    pub fn lost_by(&self, now: Time, worker: Owner) -> Option<Side> {
        if self.is_starting(now, worker) {
            return None;
        }
        let standings = self.workers.get(&worker).unwrap_or(&NEW);
        let lost = (0..GROUPS.len())
            .find(|&group| self.is_answering[group] && now - standings[group].silent_since >= SILENT_FOR);
        lost.map(|group| GROUPS[group].side)
    }
}

impl Group {
    fn has(self, via: SocketAddr, routes: &RouteIndex) -> bool {
        match self.with_named {
            true => routes.leads_to(self.side, via),
            false => routes.edge_next_hops(self.side).any(|&it| it == via),
        }
    }

    fn is_all_in(self, report: &[SocketAddr], routes: &RouteIndex) -> bool {
        match self.with_named {
            true => names_all(routes.next_hops(self.side), report),
            false => names_all(routes.edge_next_hops(self.side), report),
        }
    }
}

/// A report is in order, and one that is full says nothing of the next hops beyond its last.
fn names_all<'a>(next_hops: impl Iterator<Item = &'a SocketAddr>, report: &[SocketAddr]) -> bool {
    let is_covered = |via: &&SocketAddr| report.len() < MAX_SILENT_NEXT_HOPS || Some(*via) <= report.last();
    let mut next_hops = next_hops.filter(is_covered).peekable();
    next_hops.peek().is_some() && next_hops.all(|via| report.contains(via))
}

#[cfg(test)]
mod tests {
    use ferry_wire::config::Route;
    use ferry_wire::{ConfigFile, Incarnation};

    use super::*;

    /// Next hop 0 leads outside, and 1 to 100 are tenants' hosts. The first worker serves. Takes the next hops
    /// that each worker finds silent in each second, and gives what the second has lost after ten.
    fn lost(silent: impl Fn(u32, u64) -> std::ops::Range<u16>) -> Option<Side> {
        lost_by(1, silent)
    }

    /// The same for any worker. A third has joined two seconds before the end, and a fourth at the start. Neither has reported.
    fn lost_by(asked: u32, silent: impl Fn(u32, u64) -> std::ops::Range<u16>) -> Option<Side> {
        let via = |port| SocketAddr::from(([10, 0, 0, 1], port));
        let route = |port| Route {
            side: if port == 0 { Side::Outside } else { Side::Tenants },
            prefix: Default::default(),
            via: vec![via(port)],
            mac: [2; 6],
            bundled: false,
            gateway: None,
            health_check: false,
            mtu: None,
        };
        let (mut config, mut routes) =
            (ConfigFile::default().resolve([1, 2]).unwrap(), RouteIndex::default());
        config.edge.routes = (0..=100).map(route).collect();
        routes.follow(&config);
        let worker = |id| Owner { incarnation: Incarnation(id), ..Owner::default() };
        let (mut sides, mut now) = (Sides::default(), Time::ZERO);
        for second in 0..=10 {
            now = Time::ZERO + Duration::from_secs(second);
            for id in 0..2 {
                let report: Vec<_> = silent(id, second).take(MAX_SILENT_NEXT_HOPS).map(via).collect();
                let answering =
                    Vec::from_iter((!silent(id, second).contains(&100)).then(|| (via(100), true)));
                sides.handle_report(now, worker(id), &report, &report, &answering, &routes);
            }
            let members = (0..4).filter(|&id| id != 2 || second >= 8).map(worker).collect();
            sides.look(now, &[worker(0)], &members, &routes);
        }
        sides.lost_by(now, worker(asked))
    }

    #[test]
    fn a_worker_that_is_still_pinging_its_next_hops_for_the_first_time_has_lost_none() {
        assert_eq!(lost_by(2, |_, _| 0..0), None, "a worker that has yet to report is called cut off");
        assert!(lost_by(3, |_, _| 0..0).is_some(), "one that never reports is not");
    }

    #[test]
    fn one_side_is_enough_to_lose_however_many_next_hops_it_has() {
        assert_eq!(lost(|worker, _| if worker == 1 { 0..1 } else { 0..0 }), Some(Side::Outside));
        assert_eq!(lost(|worker, _| if worker == 1 { 1..101 } else { 0..0 }), Some(Side::Tenants));
    }

    #[test]
    fn nor_does_it_matter_how_many_of_them_answer_nobody() {
        let with_mute = |mute: u16| lost(|worker, _| if worker == 1 { 1..101 } else { 1..1 + mute });
        assert_eq!(with_mute(60), Some(Side::Tenants));
        assert_eq!(with_mute(64), Some(Side::Tenants), "mute next hops hide the loss");
        assert_eq!(
            lost(|worker, _| if worker == 1 { 1..80 } else { 0..0 }),
            None,
            "it has not lost the rest"
        );
    }

    #[test]
    fn a_tenant_that_ignores_one_worker_does_not_put_it_out_of_service() {
        assert_eq!(lost(|worker, _| if worker == 1 { 1..2 } else { 0..0 }), None);
    }

    #[test]
    fn a_next_hop_that_is_mute_rations_its_answers_or_has_just_died_shows_nothing() {
        assert_eq!(lost(|_, _| 0..1), None);
        assert_eq!(lost(|worker, second| if worker == 1 || second % 4 == 0 { 0..1 } else { 0..0 }), None);
        assert_eq!(lost(|worker, second| if worker == 1 && second >= 9 { 0..1 } else { 0..0 }), None);
    }
}
