//! Whether a switch that could not resign through the log may exit all the same.
//!
//! With no leader, traffic needs a majority of the voters, and a switch cannot tell which others run or are about to
//! exit. So it tries: it votes only for a lease that is running low, and each request says what is left of one. A lease
//! that stays high, and outlasts this switch's last vote, has a majority without it. Of several switches that exit so,
//! the one that voted last has seen a majority that includes none of them.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::roster::SwitchSet;
use ferry_wire::table::Version;
use ferry_wire::{Epoch, Owner, Time};

use crate::timing::Timing;

#[derive(Default)]
pub struct LastVotes {
    /// From then on it votes only for a lease that is running low.
    sparing_from: Time,
    workers: BTreeMap<Owner, Reliance>,
}

#[derive(Default)]
struct Reliance {
    /// When this switch's last vote ends, by the worker's clock.
    vote_ends: Time,
    /// Since when each of its requests has said that it has a lease, and that no leader renews it.
    unled_since: Option<Time>,
    /// When it last had a lease and no leader, unless it has since done with other switches' votes.
    needed_at: Option<Time>,
    has_lapsed: bool,
    /// When its lease came back by votes. It relies on them until it is clear whether a leader's renewal follows.
    revived_at: Option<Time>,
}

/// What a request says of the asker's lease.
pub struct Asked {
    pub at: Time,
    pub left: Duration,
    /// No leader has renewed it lately.
    pub is_unled: bool,
    /// Its lease has lapsed, and this switch's answers have stopped reaching it.
    pub is_deaf: bool,
    /// The epoch of its latest inheritance.
    pub inherited: Epoch,
    /// The latest set of voters that it knows of.
    pub voters: Version,
    /// The switches that it knows to be ready.
    pub ready: SwitchSet,
}

impl LastVotes {
    pub fn new(sparing_from: Time) -> Self {
        Self { sparing_from, ..Self::default() }
    }

    /// Returns whether the request is to get this switch's vote.
    pub fn handle_ask(&mut self, now: Time, from: Owner, asked: Asked, timing: &Timing) -> bool {
        let worker = self.workers.entry(from).or_default();
        let votes = now < self.sparing_from || asked.left <= timing.fresh_lease();
        if votes {
            worker.vote_ends = worker.vote_ends.max(asked.at + timing.lease);
        }
        // A lapsed lease shows nothing: this vote may be unable to bring it back, and a leader may be refusing to.
        let has_lease = !asked.left.is_zero();
        let is_revived = std::mem::replace(&mut worker.has_lapsed, !has_lease) && has_lease;
        // One request is not enough: a short lease runs low between two writes of a sound leader.
        worker.unled_since = worker.unled_since.or(Some(now)).filter(|_| asked.is_unled && has_lease);
        let has_no_leader = worker.unled_since.is_some_and(|since| now - since >= timing.lease_round());
        let revived_at = is_revived.then_some(now).or(worker.revived_at);
        worker.revived_at = revived_at.filter(|_| asked.is_unled && !has_no_leader);
        // Past that, a leader's renewal settles nothing: that leader may be gone again before this switch has resigned.
        if has_no_leader {
            let is_spared = !votes && asked.at + asked.left > worker.vote_ends;
            worker.needed_at = (!is_spared).then_some(now);
        }
        votes
    }

    /// The workers that may need its vote, each with when it last showed that.
    pub fn reliant(&self) -> impl Iterator<Item = (Owner, Time)> {
        self.workers
            .iter()
            .filter_map(|(&owner, worker)| Some((owner, worker.needed_at.max(worker.revived_at)?)))
    }
}
