//! How a coordinator notices that the log's disks were put back to an earlier copy.
//!
//! Such a log keeps its identity, and would give out again what the nodes already have. Each node says how far it has
//! come. Whatever a sound log has led to, it can account for, once it has been read to its end.

use std::collections::BTreeMap;

use ferry_wire::message::News;
use ferry_wire::table::{Digest, Version};
use ferry_wire::{Epoch, Identity, NodeId, Time};

use super::ledger::Ledger;

/// How far a node says that it has come.
#[derive(Clone, Copy, PartialEq)]
pub struct Claim {
    of: Identity,
    pub version: Version,
    digest: Digest,
    epoch: Epoch,
}

impl Claim {
    pub fn read(of: Identity, news: &News) -> Option<Self> {
        match *news {
            News::Switch { version, digest, .. } => Some(Self { of, version, digest, epoch: Epoch(0) }),
            News::Worker { version, digest, epoch, .. } => Some(Self { of, version, digest, epoch }),
            _ => None,
        }
    }

    /// A rewound log that has gone on has the node's version again, but came to it by other changes.
    fn exceeds(&self, ledger: &Ledger) -> bool {
        self.of == ledger.table.identity
            && (self.version > ledger.table.version
                || self.epoch >= ledger.next_epoch
                || ledger.digest_at(self.version).is_some_and(|digest| digest != self.digest))
    }
}

/// The claims that the ledger does not account for, and since when each has been made. In a follower they are the
/// usual thing, until its next read.
#[derive(Default)]
pub struct Doubts(BTreeMap<NodeId, (Claim, Time)>);

impl Doubts {
    /// Returns whether the claim is one of them.
    pub fn hear(&mut self, now: Time, from: NodeId, claim: Claim, ledger: Option<&Ledger>) -> bool {
        let is_doubt = ledger.is_none_or(|ledger| claim.exceeds(ledger));
        if is_doubt && self.0.get(&from).is_none_or(|&(known, _)| known != claim) {
            self.0.insert(from, (claim, now));
        }
        is_doubt
    }

    /// The oldest that remains.
    pub fn review(&mut self, ledger: &Ledger) -> Option<(Claim, Time)> {
        self.0.retain(|_, (claim, _)| claim.exceeds(ledger));
        self.0.values().copied().min_by_key(|&(_, since)| since)
    }
}
