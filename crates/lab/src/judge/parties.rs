//! Each instance's part in an operation, which shows who ended last and why.

use std::collections::BTreeMap;

use ferry_wire::Time;

use super::seconds;
use crate::history::LoggedMove;
use crate::report::Party;

pub(super) fn parties<'a>(moves: impl Iterator<Item = &'a LoggedMove>, commanded: Time) -> Vec<Party> {
    let mut parties = BTreeMap::new();
    let since = |at: Time| seconds(at - commanded);
    for logged in moves {
        for instance in [logged.of.source, logged.of.destination].map(|owner| owner.worker.instance().0) {
            let party = parties.entry(instance).or_insert(Party { instance, ..Party::default() });
            party.moving_s += logged.closed.map_or(0.0, |closed| seconds(closed - logged.planned));
            party.aborted_moves += u64::from(logged.aborted.is_some());
            if let Some(flip) = logged.flipped {
                party.moves += 1;
                party.flows += logged.flows;
                party.planned_s = party.planned_s.max(since(logged.planned));
                party.granted_s = party.granted_s.max(logged.granted.map_or(0.0, since));
                party.flipped_s = party.flipped_s.max(since(flip.at));
            }
        }
    }
    parties.into_values().collect()
}
