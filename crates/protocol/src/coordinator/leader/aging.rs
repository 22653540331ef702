//! Logs when a failover's hold-downs have ended, and those of a fenced worker that has stopped since, and when the router must have
//! left a switch that is no longer listed. A worker that joins later cannot date any of these, and would take it to be recent.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::fenced::FencedNews;
use ferry_wire::log::Record;
use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::{Epoch, Time};

use crate::timing::with_drift;

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// A shorter hold-down costs a successor little, and may be raised to this default again.
const LEAST_WAIT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Aging {
    look_at: Time,
    /// The lineage that will be old enough by then.
    awaited: Option<Epoch>,
    /// When this leader first saw each version in which a fenced worker had stopped.
    stops: BTreeMap<Version, Time>,
    /// The same for the table's latest unlisted route.
    route: (Version, Time),
}

impl Aging {
    pub fn decide(&mut self, now: Time, table: &RoutingTable) -> Option<Record> {
        self.age_stops(now, table)
            .or_else(|| self.age_route(now, table))
            .or_else(|| self.age_failovers(now, table))
    }

    fn age_route(&mut self, now: Time, table: &RoutingTable) -> Option<Record> {
        if self.route.0 != table.unlisted_route {
            self.route = (table.unlisted_route, now);
        }
        let (version, seen_at) = self.route;
        (version > 0 && now - seen_at >= table.config.timing.router_leaves_within())
            .then_some(Record::RouterLeft(version))
    }

    fn age_stops(&mut self, now: Time, table: &RoutingTable) -> Option<Record> {
        let versions = table.fenced_workers.iter().filter_map(|it| it.stopped_in);
        self.stops = versions.map(|it| (it, self.stops.get(&it).copied().unwrap_or(now))).collect();
        let wait = with_drift(table.config.timeouts.port_hold_down);
        let (&version, _) = self.stops.iter().take_while(|&(_, &seen_at)| now - seen_at >= wait).last()?;
        Some(Record::FencedNews(FencedNews::HoldDownEnded(version)))
    }

    fn age_failovers(&mut self, now: Time, table: &RoutingTable) -> Option<Record> {
        if now < self.look_at {
            return None;
        }
        if let Some(lineage) = self.awaited.take() {
            return Some(Record::Aged(lineage));
        }
        let inherited = table.slots.iter().zip(&table.deaths).filter(|&(_, &deaths)| deaths > 0);
        self.awaited = inherited.map(|(it, _)| it.lineage).max().filter(|&it| it > table.aged_lineage);
        let wait = with_drift(table.config.timeouts.port_hold_down.max(LEAST_WAIT));
        self.look_at = now + self.awaited.map_or(LOOK_EVERY, |_| wait);
        None
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::table::{Applicant, Change, Member};
    use ferry_wire::{ConfigFile, FORMATS, NodeId, Owner, SlotId, VERSION};

    use super::*;

    #[test]
    fn a_fenced_worker_stays_listed_for_a_hold_down_after_it_has_stopped() {
        let config = ConfigFile::default().resolve([1, 2]).unwrap();
        let mut table = RoutingTable { format: VERSION, ..RoutingTable::new(0, config) };
        let (owner, address) = (Owner::NOBODY, ([10, 0, 0, 1], 1).into());
        let applicant = Applicant { nonce: 0, process: 0, address, threads: 1, formats: FORMATS };
        let member = Member { incarnation: owner.incarnation, applicant };
        let joined = Change::Joined { node: NodeId::Worker(owner.worker), member };
        table.apply(&joined);
        table.apply(&Change::Fenced { owner, slots: vec![SlotId(0)] });
        let mut aging = Aging::default();
        let unlisted_at = (0..1000).find(|&second| {
            if second == 500 {
                table.apply(&joined);
            }
            if let Some(Record::FencedNews(news)) =
                aging.decide(Time::ZERO + Duration::from_secs(second), &table)
            {
                table.apply(&Change::FencedNews(news));
            }
            table.fenced_workers.is_empty()
        });
        assert!(matches!(unlisted_at, Some(620..640)), "{unlisted_at:?}");
    }

    #[test]
    fn each_failover_is_logged_as_aged_once_and_not_within_its_hold_down() {
        let config = ConfigFile::default().resolve([1, 2]).unwrap();
        let mut table = RoutingTable { format: VERSION, ..RoutingTable::new(0, config) };
        let (mut aging, mut logged) = (Aging::default(), Vec::new());
        for second in 0..1000 {
            if [1, 10, 100].contains(&second) {
                table.apply(&Change::Inherited {
                    slots: vec![SlotId(0)],
                    owner: Owner::NOBODY,
                    epoch: Epoch(second),
                });
            }
            if let Some(Record::Aged(lineage)) =
                aging.decide(Time::ZERO + Duration::from_secs(second.into()), &table)
            {
                assert!(second >= lineage.0 + 120);
                table.apply(&Change::Aged(lineage));
                logged.push(lineage.0);
            }
        }
        assert_eq!(logged, [10, 100]);
    }
}
