//! Idempotency keys. A request for a change is decided once, however often and however late it comes.
//!
//! The log keeps a receipt even for one that was refused or had nothing to do. Otherwise a late copy
//! would be decided afresh, and could act after its sender had been told that nothing was changed.

use std::collections::VecDeque;

use ferry_wire::api::{Killed, OperationId, Request};
use ferry_wire::log::{Receipt, Verdict};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::push_bounded;

const KEPT_CHANGES: usize = 4096;
/// These are kept apart, so that a client that asks in a loop does not push out the keys that did something.
const KEPT_OTHERS: usize = 1024;
/// See [`killed`].
const FIRST_KILL: OperationId = 1 << 63;

/// What is noted of a kill before it ends any flow. This is the only verdict that a later one replaces.
pub const KILL_BEGUN: Killed = Killed { flows: 0, is_complete: false };

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Receipts {
    changes: VecDeque<Receipt>,
    others: VecDeque<Receipt>,
}

impl Receipts {
    pub fn add(&mut self, receipt: Receipt) {
        if matches!(receipt.verdict, Verdict::Killed(_)) {
            self.changes.retain(|earlier| earlier.key != receipt.key);
        }
        match receipt.verdict {
            Verdict::Operation(_) | Verdict::Done | Verdict::Killed(_) => {
                push_bounded(&mut self.changes, receipt, KEPT_CHANGES)
            }
            Verdict::Needless | Verdict::Refused(_) => push_bounded(&mut self.others, receipt, KEPT_OTHERS),
        };
    }

    /// Those that a request which comes again may be answered with.
    pub fn operations(&self) -> impl Iterator<Item = OperationId> {
        self.changes.iter().filter_map(|receipt| match receipt.verdict {
            Verdict::Operation(id) => Some(id),
            _ => None,
        })
    }

    /// The verdict on a request whose key has been used.
    pub fn recall(&self, request: &Request) -> Option<Verdict> {
        let key = key_digest(request)?;
        let earlier = self.changes.iter().chain(&self.others).find(|earlier| earlier.key == key)?;
        let has_outcome = matches!(*request, Request::Kill { outcome: Some(it), .. } if it != KILL_BEGUN);
        Some(match earlier.request == digest(request) {
            true if has_outcome && killed(&earlier.verdict) == KILL_BEGUN => return None,
            true => earlier.verdict.clone(),
            false => {
                Verdict::Refused("that Idempotency-Key was used for another request; use a new one".into())
            }
        })
    }
}

/// None if the request has no key.
pub fn receipt(request: &Request, verdict: &Verdict) -> Option<Receipt> {
    Some(Receipt { key: key_digest(request)?, request: digest(request), verdict: verdict.clone() })
}

/// The outcome of a kill. A log that began in format 7 may have it as the number of an operation, in a range that none reaches.
pub fn killed(verdict: &Verdict) -> Killed {
    match *verdict {
        Verdict::Killed(killed) => killed,
        Verdict::Operation(id @ FIRST_KILL..) => {
            Killed { flows: (id - FIRST_KILL) / 2, is_complete: id % 2 == 1 }
        }
        _ => KILL_BEGUN,
    }
}

/// Only the operator makes keys and requests, so these digests need not withstand an attack.
fn key_digest(request: &Request) -> Option<u128> {
    request.key().map(|key| xxh3_128(key.as_bytes()))
}

fn digest(request: &Request) -> u128 {
    xxh3_128(&ferry_wire::encode(request))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_refusals_pushes_out_no_change() {
        let cancel = |key: usize| Request::Cancel { key: Some(key.to_string()) };
        let (mut receipts, refused) = (Receipts::default(), Verdict::Refused("no".into()));
        receipts.add(receipt(&cancel(0), &Verdict::Operation(7)).unwrap());
        (1..=2 * KEPT_CHANGES).for_each(|key| receipts.add(receipt(&cancel(key), &refused).unwrap()));
        let recalled = [0, 1, 2 * KEPT_CHANGES].map(|key| receipts.recall(&cancel(key)));
        assert_eq!(recalled, [Some(Verdict::Operation(7)), None, Some(refused)]);
    }
}
