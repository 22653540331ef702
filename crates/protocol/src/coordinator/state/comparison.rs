//! What the log keeps of a restore: the operator's confirmation, and what the nodes that outlived the lost log knew.
//!
//! The operator takes the backup's configuration or a survivor's, whole. The other one then counts as having been replaced by
//! an ordinary change, so the table remembers its customers, VIPs and backends as it remembers any that were removed.

use std::collections::{BTreeMap, BTreeSet};

use ferry_wire::Config;
use ferry_wire::api::ConfigChange;
use ferry_wire::config::PublicAddress;
use ferry_wire::confirmation::Replacement;
use ferry_wire::format::FORMAT_9;
use ferry_wire::holding::WaitingChange;
use ferry_wire::log::{Predecessor, Record};
use ferry_wire::problems::{Problem, Severity};
use ferry_wire::table::{RoutingTable, Version};
use serde::{Deserialize, Serialize};

use super::ClusterState;

const AUTHOR: &str = "the restore";
/// Of the list of differences, which is part of every snapshot.
const KEPT_BYTES: usize = 256 << 10;
/// A day. After that, or after the next change, only the history has the differences.
const SHOWN_FOR_US: u64 = 86_400_000_000;

/// What the log keeps of the restore with which its history began.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restored {
    /// For each earlier history, the version up to which a comparison has accounted for its changes.
    pub(super) known: BTreeMap<u64, Version>,
    /// The backup's history, and the version in which its configuration last changed.
    #[serde(default)]
    pub(super) backup: (u64, Version),
    /// Of that configuration. Since format 10.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) revision: Option<String>,
    /// Only a build of format 8 reads this and the following fields.
    #[serde(default)]
    pub(super) holdings: BTreeSet<u64>,
    #[serde(default)]
    pub(super) waiting: WaitingChange,
    /// Whether an operator has changed the configuration since.
    pub(super) is_edited: bool,
}

impl ClusterState {
    /// Whether a node whose configuration last changed in this version of that history may know what this log does not.
    pub fn needs_comparison(&self, history: u64, configured: Version) -> bool {
        let restored = self.restored.as_ref();
        restored.is_some_and(|it| it.known.get(&history).is_none_or(|&known| configured > known))
    }

    /// Whether the operator has confirmed the configuration, and could see this table's by then.
    pub(in crate::coordinator) fn has_confirmed_beside(&self, survivor: &RoutingTable) -> bool {
        let seen =
            self.takeover.as_ref().and_then(|it| it.confirmed.as_ref()?.get(&survivor.identity.history));
        seen >= Some(&survivor.configured)
    }

    pub(super) fn follow_restore(&mut self, record: &Record) {
        match (&mut self.restored, record) {
            (Some(restored), Record::Revised(change)) => {
                restored.is_edited |= change.author.as_deref() != Some(AUTHOR)
            }
            (Some(restored), &Record::Compared { history, configured, .. }) => {
                restored.known.insert(history, configured);
            }
            (Some(restored), Record::Inherited { .. }) => restored.holdings.clear(),
            _ => {}
        }
    }

    pub(super) fn confirm(&mut self, seen: &BTreeMap<u64, Version>, replacement: Option<&Replacement>) {
        if let Some(replacement) = replacement {
            self.replace_at_once(replacement);
        }
        if let Some(takeover) = &mut self.takeover {
            takeover.confirmed.get_or_insert_default().extend(seen);
        }
    }

    /// Whether there is evidence that a survivor knows of no change which the backup lacks. Its version is none, because the
    /// backup may be of a log that was rewound, and has used the same versions for other changes.
    pub fn backup_covers(&self, survivor: &RoutingTable) -> bool {
        let history = survivor.identity.history;
        // A rewound log does not get so far without its witnesses that it would forget a digest.
        let has_passed_through = self.table.knows.get(&history) >= Some(&survivor.version)
            && self.digest_at(survivor.version).is_none_or(|digest| digest == survivor.digest);
        let has_the_same = |restored: &Restored| {
            restored.backup == (history, survivor.configured)
                && restored.revision.clone().unwrap_or_else(|| self.config().revision())
                    == survivor.wanted_config().revision()
        };
        has_passed_through || self.restored.as_ref().is_some_and(has_the_same)
    }

    /// A survivor's configuration, as this tier could have it. An address never leaves the pool or changes its place there.
    pub fn config_of(&self, survivor: &RoutingTable) -> Config {
        let mut config = survivor.wanted_config();
        let theirs = &std::mem::replace(&mut config.public, self.config().public.clone());
        let in_use = BTreeSet::from_iter(theirs.iter().filter(|it| !it.retired).map(|it| it.address));
        config.add_as_retired(theirs);
        // One that was added again after the restore may have been given another home than its tenant has there.
        let homes = BTreeMap::from_iter(theirs.iter().map(|it| (it.address, it.home)));
        for PublicAddress { address, retired, home } in &mut config.public {
            *home = homes.get(address).copied().unwrap_or(*home);
            *retired = !in_use.contains(address);
        }
        config
    }

    /// What it would change to take a survivor's configuration, one line for each thing.
    pub fn differences_of(&self, survivor: &RoutingTable) -> Vec<String> {
        self.config_of(survivor).differences(self.config())
    }

    /// The records that account for a survivor's table, once the configuration is settled. The history lists what was not
    /// taken of the newest one.
    pub fn account_for(&self, survivor: &RoutingTable, is_newest: bool, unix_us: u64) -> Vec<Record> {
        let differences = if is_newest { self.differences_of(survivor) } else { Vec::new() };
        let mut lines = Vec::from_iter(differences.iter().map(|it| format!("not restored: {it}")));
        if survivor.format > self.table.format {
            let format = survivor.format;
            lines.insert(0, format!("not restored: format {format}; run `ferry upgrade finalize` again"));
        }
        keep_lines(&mut lines, KEPT_BYTES);
        let listed = (!lines.is_empty()).then(|| {
            let (author, replaced) = (Some(AUTHOR.into()), self.config().revision());
            Record::Revised(ConfigChange { unix_us, author, replaced, differences: lines })
        });
        // A tier that serves has flows, which it would remap or refuse if it took anything over.
        let compared = Record::Compared {
            history: survivor.identity.history,
            configured: survivor.configured,
            remains: (!self.is_dealt_out())
                .then(|| survivor.remains(self.config()).with_workers_of(survivor, &self.table)),
        };
        let had_longer_lookups = survivor.format < FORMAT_9 && !self.is_dealt_out();
        let prolonged = had_longer_lookups.then(|| Record::Preceded(lookups_of_format_8(survivor)));
        [listed, prolonged, Some(compared)].into_iter().flatten().collect()
    }

    /// For the status, while the operator has yet to repeat any of the changes that the restore undid.
    pub(in crate::coordinator) fn restore_problem(&self, unix_us: u64) -> Option<Problem> {
        let last = self.history.config_changes.back()?;
        (last.author.as_deref() == Some(AUTHOR) && unix_us.saturating_sub(last.unix_us) < SHOWN_FOR_US).then(
            || {
                let message = "the restored configuration is not the one that the tier last ran; \
                           `ferry history` lists the differences";
                Problem { severity: Severity::Warning, topic: "restored".into(), message: message.into() }
            },
        )
    }
}

/// Has the first owners wait out the lookups of a tier that had this table in format 8, which kept them for longer.
pub(super) fn lookups_of_format_8(table: &RoutingTable) -> Predecessor {
    Predecessor {
        timeouts: table.longest.of_format_8(table.config.timeouts.port_hold_down),
        ..Predecessor::default()
    }
}

/// Makes the records of [`ClusterState::account_for`] smaller, since the log has refused them as too large.
///
/// What goes is half of the list of differences, or part of what the table would remember of the survivor's, whichever is larger.
pub(in crate::coordinator) fn shorten(records: &mut [Record]) {
    let (mut lines, mut remains) = (&mut Vec::new(), None);
    for record in records {
        match record {
            Record::Revised(change) => lines = &mut change.differences,
            Record::Compared { remains: of_survivor, .. } => remains = of_survivor.as_mut(),
            _ => {}
        }
    }
    let bytes: usize = lines.iter().map(String::len).sum();
    match remains {
        Some(remains) if ferry_wire::encode(&*remains).len() > bytes => remains.halve(),
        _ => keep_lines(lines, bytes / 2),
    }
}

/// Keeps the lines that fit, and counts the others in a last one.
fn keep_lines(lines: &mut Vec<String>, mut room_bytes: usize) {
    let counted =
        lines.last().and_then(|it| it.strip_prefix("and ")?.strip_suffix(" more")?.parse::<usize>().ok());
    lines.pop_if(|_| counted.is_some());
    let count = lines.len() + counted.unwrap_or(0);
    lines.retain(|line| room_bytes.checked_sub(line.len()).inspect(|&left| room_bytes = left).is_some());
    lines.extend((count > lines.len()).then(|| format!("and {} more", count - lines.len())));
}
