//! The workers that a node lost in an outage, and for how long the leader should wait for each.
//!
//! The leader goes by the switches' lists, because they watch an outage from its start to its end, and a leader may be
//! elected, or even started, just as the links come back. Each coordinator keeps one too, in case the switches restart.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::{InstanceId, Owner, Time};

use super::{Census, GRACE_LEASES, LONGEST_HOLD_LEASES, Sighting};
use crate::timing::Timing;

#[derive(Default)]
pub struct Missing {
    /// How much of the longest hold each has left.
    workers: BTreeMap<Owner, Duration>,
    /// While an outage lasts, the instances as it began, each with whether it served. Spares that join or are filled
    /// meanwhile do not show that the network is back.
    at_first: BTreeMap<InstanceId, bool>,
    /// When each instance was last seen with no slot.
    idle_at: BTreeMap<InstanceId, Time>,
    /// Never, while the outage lasts.
    grace_ends_at: Time,
    reviewed_at: Option<Time>,
}

impl Missing {
    /// Takes every worker that the switch's table lists.
    pub fn review(&mut self, now: Time, workers: &[Sighting], timing: &Timing) {
        let elapsed = self.reviewed_at.replace(now).map_or(Duration::ZERO, |at| now - at);
        let census = Census::new(workers.iter().copied());
        self.idle_at.retain(|_, &mut at| now - at < timing.lease);
        self.idle_at.extend(census.0.iter().filter(|(_, it)| !it.serves).map(|(&id, _)| (id, now)));
        let at_first = std::mem::take(&mut self.at_first);
        // A switch comes here at every change of its table, and as a rule it hears everybody.
        if workers.iter().any(|it| it.is_silent) {
            let shows_outage = |instances: &BTreeMap<InstanceId, bool>| {
                let counted = |it: &Sighting| {
                    Some(Sighting { has_slots: *instances.get(&it.worker.worker.instance())?, ..*it })
                };
                Census::new(workers.iter().filter_map(counted)).shows_outage()
            };
            // An outage takes over a second to show, and a spare may have been filled since it began.
            let a_lease_ago = census.0.keys().map(|&id| (id, !self.idle_at.contains_key(&id))).collect();
            let at_present = census.0.iter().map(|(&id, it)| (id, it.serves)).collect();
            let views = [at_first, a_lease_ago, at_present];
            self.at_first = views.into_iter().find(shows_outage).unwrap_or_default();
        }
        let is_outage = self.is_outage();
        // While nobody is heard, nobody could inherit, so there is nothing to gain by giving up.
        let spent = if census.hears_any() { elapsed } else { Duration::ZERO };

        let before = std::mem::take(&mut self.workers);
        let mut has_any_returned = false;
        for &Sighting { worker, is_silent, .. } in workers {
            match before.get(&worker) {
                Some(left) if is_silent => _ = self.workers.insert(worker, left.saturating_sub(spent)),
                Some(_) => has_any_returned = true,
                None if is_silent && is_outage => {
                    _ = self.workers.insert(worker, timing.lease * LONGEST_HOLD_LEASES)
                }
                None => {}
            }
        }
        if is_outage {
            self.grace_ends_at = Time::NEVER;
        } else if has_any_returned || self.grace_ends_at == Time::NEVER {
            self.grace_ends_at = now + timing.lease * GRACE_LEASES;
        }
        debug_assert!(before.iter().all(|(it, left)| self.workers.get(it).is_none_or(|now| now <= left)));
    }

    /// The workers that the leader should not fence yet, each with the time that it has left as things stand.
    pub fn awaited(&self, now: Time) -> Vec<(Owner, Duration)> {
        self.workers.keys().filter_map(|&worker| Some((worker, self.awaits(now, worker)?))).collect()
    }

    pub fn awaits(&self, now: Time, worker: Owner) -> Option<Duration> {
        Some((self.grace_ends_at - now).min(*self.workers.get(&worker)?)).filter(|left| !left.is_zero())
    }

    /// As of the last review.
    pub fn is_outage(&self) -> bool {
        !self.at_first.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::ConfigFile;
    use ferry_wire::table::RoutingTable;

    use super::super::tests::tier;
    use super::*;

    /// Each step is a [`tier`] and for how many seconds it stays so. Returns the instances that are awaited at the end.
    fn awaited_after(steps: &[(&str, u32)]) -> Vec<u16> {
        let timing = Timing::new(&RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap()));
        let (mut missing, mut now) = (Missing::default(), Time::ZERO);
        for &(letters, seconds) in steps {
            for _ in 0..seconds {
                now = now + Duration::from_secs(1);
                missing.review(now, &tier(letters), &timing);
            }
        }
        missing.awaited(now).iter().map(|(it, _)| it.worker.instance().0).collect()
    }

    #[test]
    fn the_hold_runs_only_while_some_worker_is_heard() {
        assert_eq!(awaited_after(&[("SSSS", 600), ("sSSS", 29)]), [1, 2, 3]);
        assert_eq!(awaited_after(&[("SSSS", 600), ("sSSS", 30)]), [0; 0]);
    }

    #[test]
    fn filling_a_spare_does_not_end_the_wait_for_an_outage() {
        assert_eq!(awaited_after(&[("SSSssi", 24)]), [0, 1, 2]);
        assert_eq!(awaited_after(&[("SSSssi", 4), ("SSSsss", 20)]), [0, 1, 2], "the wait has ended");
    }

    #[test]
    fn nor_does_one_that_is_filled_before_the_outage_shows() {
        assert_eq!(awaited_after(&[("sssssi", 4), ("SSSsss", 20)]), [0, 1, 2]);
        assert_eq!(awaited_after(&[("sssssi", 4), ("ssssss", 3), ("SSSsss", 1)]), [0; 0]);
    }

    #[test]
    fn the_grace_counts_from_the_last_return() {
        assert_eq!(awaited_after(&[("SSSS", 3), ("ssSS", 9), ("sssS", 10)]), [3]);
        assert_eq!(awaited_after(&[("SSSS", 3), ("ssSS", 9), ("sssS", 11)]), [0; 0]);
    }

    #[test]
    fn a_worker_that_came_back_and_fails_alone_is_not_awaited() {
        assert_eq!(awaited_after(&[("SSSS", 3), ("sssS", 1), ("SssS", 1)]), [3]);
    }

    #[test]
    fn outages_that_recur_do_not_renew_the_hold_of_a_dead_worker() {
        let blip = [("SSSS", 2), ("sssS", 5)];
        assert_eq!(awaited_after(&blip.repeat(5)), [3]);
        assert_eq!(awaited_after(&blip.repeat(6)), [0; 0]);
    }
}
