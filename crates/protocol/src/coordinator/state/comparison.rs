//! Compares a restored configuration with that of a node which outlived the log.
//!
//! The backup's configuration comes back, but for what has [changed hands](ferry_wire::holding) since. The leader logs the
//! result as an ordinary change, which lists every difference for the operator.

use std::collections::{BTreeMap, BTreeSet};

use ferry_wire::Config;
use ferry_wire::api::ConfigChange;
use ferry_wire::format::FIRST_TAGGED;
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
    /// For each earlier history, the version up to which the backup or a comparison has accounted for its changes.
    pub(super) known: BTreeMap<u64, Version>,
    /// The backup's history, and the version in which its configuration last changed.
    #[serde(default)]
    pub(super) backup: (u64, Version),
    /// A digest of each of the backup's holdings, until the slots are dealt out.
    #[serde(default)]
    pub(super) holdings: BTreeSet<u64>,
    /// Until no survivor can take anything from the configuration any more.
    #[serde(default)]
    pub(super) waiting: WaitingChange,
    /// Whether an operator has changed the configuration since.
    pub(super) is_edited: bool,
}

impl ClusterState {
    /// Whether a node whose configuration last changed in this version of that history may know what this log does not.
    pub fn needs_comparison(&self, history: u64, configured: Version) -> bool {
        match &self.restored {
            Some(restored) => restored.known.get(&history).is_none_or(|&known| configured > known),
            // A build of format 7 restored it.
            None => self.backup_version().is_some_and(|backup| configured > backup),
        }
    }

    fn backup_version(&self) -> Option<Version> {
        self.takeover.as_ref()?.backup_version
    }

    pub(in crate::coordinator) fn is_edited_since_restore(&self) -> bool {
        self.restored.as_ref().is_some_and(|restored| restored.is_edited)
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
        if self.supersedes_survivors() {
            self.restored.iter_mut().for_each(|it| it.waiting = WaitingChange::default());
        }
    }

    /// A tier that serves, and that an operator has changed, knows better than a node that has been cut off all that time.
    fn supersedes_survivors(&self) -> bool {
        self.is_edited_since_restore() && self.is_dealt_out()
    }

    /// The records, for a batch of their own, that put `backup` in force without what has changed hands by the survivor's table.
    pub fn compare(&self, backup: &Config, survivor: &RoutingTable, unix_us: u64) -> Vec<Record> {
        let waiting = self.restored.as_ref().map(|it| &it.waiting);
        let (mut wanted, mut latest) = (backup.clone(), survivor.latest_holdings(backup, waiting));
        // What an operator has given out since the restore is later than anything that the survivor knows.
        let edited = self.restored.iter().filter(|it| it.is_edited);
        latest.extend(edited.flat_map(|it| backup.holdings_since(&it.holdings)));
        // It was itself restored from an older backup, and does not know this one's changes. Only its own removals count.
        let is_older =
            self.restored.as_ref().is_some_and(|&Restored { backup: (history, configured), .. }| {
                let is_restored = ![history, survivor.identity.tier].contains(&survivor.identity.history);
                is_restored && survivor.knows.get(&history).is_none_or(|&known| known < configured)
            });
        let is_superseded = self.supersedes_survivors();
        let mut lines = if is_superseded {
            Vec::new()
        } else if is_older {
            latest.clear();
            let losses = Predecessor::from(survivor).lost_hosts.into_iter();
            wanted.withhold_losses(losses.map(|(_, name, prefix)| (name, prefix)))
        } else {
            wanted.withhold(&latest)
        };
        if survivor.format > self.table.format {
            lines.push(format!(
                "not restored: format {}; run `ferry upgrade finalize` again",
                survivor.format
            ));
        }
        let pools = [self.config(), &survivor.config].into_iter().flat_map(|it| &it.public);
        lines.extend(wanted.adopt_addresses(pools.map(|it| it.address)));
        lines.extend(survivor.config.differences(backup).iter().map(|it| format!("not restored: {it}")));

        let mut records = self.records_for(&wanted, lines, unix_us);
        let remains = survivor.remains(latest, &wanted);
        if self.table.format > FIRST_TAGGED {
            let remains = if self.is_dealt_out() { remains.without_ports() } else { remains };
            let (history, configured) = (survivor.identity.history, survivor.configured);
            records.push(Record::Compared {
                history,
                configured,
                remains: (!is_superseded).then_some(remains),
            });
        } else if !self.is_dealt_out() {
            // Every build must steer ports alike, and count the same versions.
            let remains = Some(remains.without_ports().into());
            records.push(Record::Preceded(Predecessor { remains, ..Predecessor::default() }));
            // Nodes take a table only if its version is new.
            records.push(Record::Tenants(Default::default()));
        }
        records
    }

    /// The same for nodes of format 7, which send no table.
    pub(in crate::coordinator) fn compare_with_report(
        &self,
        report: &Predecessor,
        unix_us: u64,
    ) -> Vec<Record> {
        let is_later = |version| self.backup_version().is_some_and(|backup| version > backup);
        let losses = report.lost_hosts.iter().filter(|it| is_later(it.0));
        let mut wanted = self.config().clone();
        let mut lines = wanted.withhold_losses(losses.map(|&(_, name, prefix)| (name, prefix)));
        lines.extend(wanted.adopt_addresses(report.public.iter().copied()));
        let adopted = wanted.public.iter().skip(self.config().public.len());
        lines.extend(adopted.map(|it| format!("not restored: {} is in the pool, but retired", it.address)));
        self.records_for(&wanted, lines, unix_us)
    }

    fn records_for(&self, wanted: &Config, mut lines: Vec<String>, unix_us: u64) -> Vec<Record> {
        let old = self.config();
        keep_lines(&mut lines, KEPT_BYTES);
        let (tenants, rest) = (wanted.tenants.changes_since(&old.tenants), wanted.without_tenants());
        let records = [
            (!tenants.is_empty()).then_some(Record::Tenants(tenants)),
            (rest != old.without_tenants()).then(|| Record::Configured { config: rest.into() }),
            (!lines.is_empty()).then(|| {
                let (author, replaced) = (Some(AUTHOR.into()), old.revision());
                Record::Revised(ConfigChange { unix_us, author, replaced, differences: lines })
            }),
        ];
        records.into_iter().flatten().collect()
    }

    /// For the status, while the operator has yet to repeat any of the changes that the restore undid.
    pub(in crate::coordinator) fn restore_problem(&self, unix_us: u64) -> Option<Problem> {
        let last = self.history.config_changes.back()?;
        (last.author.as_deref() == Some(AUTHOR) && unix_us.saturating_sub(last.unix_us) < SHOWN_FOR_US).then(
            || {
                let message = "the restored configuration is not the one that the tier last ran; \
                           `ferry history` lists the differences, and what was withheld";
                Problem { severity: Severity::Warning, topic: "restored".into(), message: message.into() }
            },
        )
    }
}

/// Cuts in two a comparison that the log has refused as too large, and returns the second part. None if it cannot be cut.
///
/// The list of differences comes first, and the record that the comparison is done comes last. So a leader that takes over
/// between two parts compares again, and nothing is withheld in silence.
pub(in crate::coordinator) fn split(records: &mut Vec<Record>) -> Option<Vec<Record>> {
    records.sort_by_key(|record| !matches!(record, Record::Revised(_)));
    match &mut records[..] {
        [Record::Tenants(changes)] if changes.len() > 1 => {
            let middle = changes.keys().nth(changes.len() / 2)?.clone();
            Some(vec![Record::Tenants(changes.split_off(&middle))])
        }
        [] | [_] => None,
        _ => Some(records.split_off(1)),
    }
}

/// Makes a part of a comparison smaller that is too large by itself. No slot is dealt out until it is written.
///
/// All that it withholds stays withheld. What goes is half of the list of differences, or part of what the table would remember
/// of the survivor's, whichever is larger.
pub(in crate::coordinator) fn shorten(records: &mut [Record]) {
    let (mut lines, mut remains) = (&mut Vec::new(), None);
    for record in records {
        match record {
            Record::Revised(change) if change.author.as_deref() == Some(AUTHOR) => {
                lines = &mut change.differences
            }
            Record::Compared { remains: of_survivor, .. } => remains = of_survivor.as_mut(),
            Record::Preceded(by) => remains = by.remains.as_deref_mut(),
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
