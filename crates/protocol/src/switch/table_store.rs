//! When a switch writes its table to its disk, and how far it may then say that it has come.
//!
//! A process that [recovers](super::recovery) from the file votes by it. So the leader counts a fence, or the end of a
//! set of voters, only once it is in the file, or once there is no file to recover from.

use std::time::Duration;

use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::witness::TableFile;
use ferry_wire::{Identity, Incarnation, SwitchId, Time};

use crate::timing::Timing;
use crate::{Outbox, Save};

/// The least time between two writes. A large tier that starts has hundreds of joins.
const GAP: Duration = Duration::from_millis(100);
/// Moves are written only once there has been none for this long, so that a rescale keeps no disk busy. Workers
/// redirect a switch that has missed some.
const MOVES_SETTLE: Duration = Duration::from_secs(1);
/// Each switch waits this much longer than the one before it. A large table takes milliseconds to encode, and hundreds of
/// switches may share a host and a disk.
const STAGGER: Duration = Duration::from_millis(8);
/// Any other write is urgent, so a large tier spreads those over no more than so many steps of this length. A write takes
/// about that much processor time, so those of all a host's switches take about one core.
const URGENT_STEPS: u16 = 200;
const URGENT_STEP: Duration = Duration::from_micros(1250);

/// What a file has. None is a file that nothing can be recovered from.
type Contents = Option<(Identity, Incarnation, Version)>;

#[derive(Default)]
pub struct TableStore {
    synced: Contents,
    writing: Option<Contents>,
    written_at: Option<Time>,
    /// The latest version that brought more than moves,
    urgent: Version,
    /// when to write the first such that no write has had,
    urgent_due_at: Option<Time>,
    /// and when to write one that has brought only moves.
    moves_due_at: Time,
    /// What [`TableFile::was_leaving`] is to be,
    pub was_leaving: bool,
    /// and what it was in the last write.
    wrote_leaving: bool,
}

fn contents(table: &RoutingTable, incarnation: Incarnation) -> Contents {
    Some((table.identity, incarnation, table.version))
}

impl TableStore {
    pub fn new(on_disk: Option<&TableFile>) -> Self {
        let was_leaving = on_disk.is_some_and(|file| file.was_leaving);
        Self {
            was_leaving,
            wrote_leaving: was_leaving,
            synced: on_disk.and_then(|file| contents(&file.table, file.incarnation)),
            ..Self::default()
        }
    }

    pub fn note_change(&mut self, now: Time, id: SwitchId, table: &RoutingTable, is_only_moves: bool) {
        if is_only_moves {
            self.moves_due_at = now + MOVES_SETTLE + STAGGER * id.0.into();
        } else {
            let step = if Timing::new(table).is_large { id.0 % URGENT_STEPS } else { 0 };
            self.urgent = table.version;
            self.urgent_due_at.get_or_insert(now + URGENT_STEP * step.into());
        }
    }

    /// Whether the disk has this incarnation, so that no later process will take it.
    pub fn has(&self, incarnation: Incarnation) -> bool {
        self.synced.is_some_and(|(_, synced, _)| synced == incarnation)
    }

    /// Whether no later process could recover.
    pub fn is_erased(&self) -> bool {
        self.synced.is_none() && self.writing.flatten().is_none()
    }

    /// The oldest version of this table that a later process could vote by.
    pub fn saved_version(&self, table: &RoutingTable) -> Version {
        let files = [self.synced, self.writing.flatten()].into_iter().flatten();
        let ours = files.filter(|&(identity, ..)| identity == table.identity);
        ours.map(|(.., version)| version).fold(table.version, Version::min)
    }

    pub fn handle_saved(&mut self) {
        self.synced = self.writing.take().unwrap_or(self.synced);
    }

    /// Brings the disk towards having this, and returns when to go on.
    pub fn poll(
        &mut self,
        now: Time,
        wanted: Option<(&RoutingTable, Incarnation)>,
        out: &mut Outbox,
    ) -> Time {
        // Another history's table is put aside first, and not overwritten.
        let wanted = wanted.filter(|(table, _)| self.synced.is_none_or(|it| it.0 == table.identity));
        let next = wanted.and_then(|(table, incarnation)| contents(table, incarnation));
        let is_written = next == self.synced && (next.is_none() || self.wrote_leaving == self.was_leaving);
        if is_written || self.writing.is_some() {
            return Time::NEVER;
        }
        let due = match (self.synced, next) {
            _ if self.wrote_leaving != self.was_leaving => now,
            (Some(old), Some(new)) if (old.0, old.1) == (new.0, new.1) => match old.2 < self.urgent {
                true => self.written_at.map_or(now, |at| at + GAP).max(self.urgent_due_at.unwrap_or(now)),
                false => self.moves_due_at,
            },
            _ => now,
        };
        if now < due {
            return due;
        }
        (self.writing, self.written_at, self.urgent_due_at) = (Some(next), Some(now), None);
        let was_leaving = self.was_leaving;
        self.wrote_leaving = was_leaving;
        let file = wanted.map(|(table, incarnation)| {
            Box::new(TableFile { table: table.clone(), incarnation, was_leaving })
        });
        out.saves.push(Save::Table(file));
        Time::NEVER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_switches_of_a_large_tier_do_not_write_a_fence_at_once() {
        let mut config = ferry_wire::ConfigFile::default().resolve([1, 2]).unwrap();
        config.switches = 200;
        let (old, at) = (RoutingTable::new(0, config), |ms| Time::ZERO + Duration::from_millis(ms));
        let new = RoutingTable { version: old.version + 1, ..old.clone() };
        let due = [4, 100, 196].map(|id| {
            let file =
                TableFile { table: old.clone(), incarnation: Incarnation::default(), was_leaving: false };
            let (mut store, mut out) = (TableStore::new(Some(&file)), Outbox::default());
            // A later change must not put the write off.
            [0, 1].into_iter().for_each(|ms| store.note_change(at(ms), SwitchId(id), &new, false));
            let due = store.poll(at(0), Some((&new, file.incarnation)), &mut out);
            assert!(out.saves.is_empty());
            store.poll(due, Some((&new, file.incarnation)), &mut out);
            assert_eq!(out.saves.len(), 1);
            due
        });
        assert_eq!(due, [5, 125, 245].map(at));
    }
}
