//! Logs the slots that their owners report to be [clean](ferry_wire::port_orders).

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::log::Record;
use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::{SlotId, Time};

/// Each record goes to every node, and nothing waits for it but a later failover.
const LEAST_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct CleanSlots {
    /// Each with the version of the configuration, and the count of its deaths, for which that was said.
    reported: BTreeMap<SlotId, (Version, u8)>,
    not_before: Time,
}

impl CleanSlots {
    pub fn handle_report(&mut self, configured: Version, slots: &[(SlotId, u8)]) {
        self.reported.extend(slots.iter().map(|&(slot, deaths)| (slot, (configured, deaths))));
    }

    /// This must come before any failover or change of configuration in the same batch. A worker reports until its table agrees.
    pub fn decide(&mut self, now: Time, table: &RoutingTable) -> Option<Record> {
        if now < self.not_before {
            return None;
        }
        let is_news = |&(slot, (configured, deaths)): &(SlotId, (Version, u8))| {
            configured == table.configured
                && table.deaths.get(slot.index()) == Some(&deaths)
                && table.deaths_since_clean.of(slot) > 0
        };
        let slots = std::mem::take(&mut self.reported).into_iter().filter(is_news).map(|it| it.0);
        let slots = Some(Vec::from_iter(slots)).filter(|it| !it.is_empty())?;
        self.not_before = now + LEAST_GAP;
        Some(Record::SlotsClean(slots))
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::table::Change;
    use ferry_wire::{ConfigFile, Epoch, Owner};

    use super::*;

    #[test]
    fn a_report_counts_only_for_the_present_owners_lineage_and_configuration() {
        let mut table = RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        for epoch in [1, 2, 3].map(Epoch) {
            table.apply(&Change::Inherited { slots: vec![SlotId(0)], owner: Owner::NOBODY, epoch });
        }
        table.apply(&Change::Configured { config: table.config.clone().into() });
        let logged = [(table.configured, 1), (0, 2), (table.configured, 2)].map(|(configured, deaths)| {
            let mut clean = CleanSlots::default();
            clean.handle_report(configured, &[(SlotId(0), deaths), (SlotId(1), 0)]);
            clean.decide(Time::ZERO, &table)
        });
        assert_eq!(logged, [None, None, Some(Record::SlotsClean(vec![SlotId(0)]))]);
    }
}
