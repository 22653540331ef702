//! Makes the state in a backup fit to lead from, although the nodes have gone on without it.

use std::time::Duration;

use ferry_wire::api::Outcome;
use ferry_wire::log::{Abort, Record};
use ferry_wire::table::Table;
use ferry_wire::{Epoch, Incarnation, Owner, SlotId};

use super::ledger::Ledger;

/// The lost log is taken to have used fewer versions, and fewer epochs, than this since the backup,
const SKIP: u32 = 1 << 24;
/// and this many for each second. So a second restore of one backup passes the first.
const SKIP_PER_S: u32 = 32;

impl Ledger {
    /// Skips every epoch, incarnation and version that the lost log can have handed out in `age`, and
    /// fences every worker. Nodes that still run then find a later table that does not list them, and no
    /// seal key comes twice. Heirs wait out the leases and the quarantine, as after any death.
    ///
    /// Returns how far it skipped, or None if the numbers would run out.
    pub fn restore(&mut self, age: Duration, unix_us: u64) -> Option<u32> {
        let skip = u32::try_from(age.as_secs()).ok()?.checked_mul(SKIP_PER_S)?.checked_add(SKIP)?;
        let last = u32::try_from(self.table.version).ok()?.max(self.next_epoch.0);
        last.checked_add(skip)?.checked_add(SKIP)?;

        let serving = self.serving();
        let mut records: Vec<_> =
            self.moves.keys().map(|&epoch| Record::RolledBack { epoch, why: Abort::Fenced }).collect();
        records.extend(self.running().map(|operation| Record::Ended {
            operation: operation.id,
            outcome: Outcome::RolledBack,
            reason: Some("the log was restored from a backup".into()),
        }));
        records.extend(self.table.workers().map(|(owner, _)| Record::Fenced { owner }));
        let slots: Vec<_> = (0..self.table.config.slots).map(SlotId).collect();
        // The lost log may have dealt them out, so they must be inherited: from a life that is over.
        if self.holdings.contains_key(&Owner::NOBODY) {
            let heir = Owner { incarnation: Incarnation(1), ..Owner::NOBODY };
            records.push(Record::Inherited { epoch: Table::FIRST_EPOCH, heir, slots });
        }
        records.iter().for_each(|record| self.apply(record, unix_us));

        self.table.version += u64::from(skip);
        self.next_epoch = Epoch(self.next_epoch.0 + skip);
        // Workers that the backup does not know lose their leases by the same table.
        self.fenced = self.holdings.keys().map(|&owner| (owner, self.table.version)).collect();
        self.restored = self.table.version;
        self.keep = Some(serving).filter(|&serving| serving > 0);
        self.changes.clear();
        Some(skip)
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::ConfigFile;

    use super::*;

    #[test]
    fn slots_that_the_backup_has_not_dealt_out_wait_for_heirs_like_any_others() {
        let mut ledger = Ledger::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        ledger.restore(Duration::ZERO, 0).unwrap();
        assert!(ledger.holdings.keys().all(|&owner| owner != Owner::NOBODY && !ledger.is_expired(owner)));
    }
}
