//! Resets that an end may have believed, though the tier could not.
//!
//! Only the number that its receiver has acknowledged closes a flow, since any other may be a guess. But Linux also believes
//! the end of its highest SACK block, and the number of a FIN. It then falls silent, and the flow would stay for hours.
//!
//! So if a flow is still open a second after such a reset, both its ends are sent a keep-alive. An end that has closed answers
//! with the exact reset. A forger gains nothing, since the ends of a live connection only acknowledge it.

use std::collections::{BTreeSet, VecDeque};

use ferry_wire::config::MAX_FLOWS_PER_SLOT;

use super::Slot;
use crate::Context;
use crate::key::Key;

/// An end that has not believed the reset challenges it well within this time.
const PROBE_AFTER_NS: u64 = 1_000_000_000;
/// A keep-alive or its answer may be lost.
const PROBES: u8 = 3;
/// So many flows are looked at in one visit of the slot.
const FLOWS_PER_STEP: usize = 64;

/// The flows that have had such a reset. They do not move with the slot.
#[derive(Clone, Debug, Default)]
pub(super) struct DoubtedResets {
    /// Each flow's client's key, when it is next probed, and how many probes are left.
    due: VecDeque<(Key, u64, u8)>,
    /// The hashes of the same keys.
    listed: BTreeSet<u64>,
}

impl DoubtedResets {
    #[cold]
    pub fn note(&mut self, client: Key, now_ns: u64, cx: &Context) {
        if self.due.len() < MAX_FLOWS_PER_SLOT as usize
            && self.listed.insert(cx.policy.hasher.whole_key(&client))
        {
            self.due.push_back((client, now_ns + PROBE_AFTER_NS, PROBES));
        }
    }
}

impl Slot {
    /// A flow stays listed for a second after its last probe, so that a wrong answer to that cannot begin them again.
    pub(super) fn probe_after_resets(&mut self, now_ns: u64, cx: &mut Context) {
        for _ in 0..FLOWS_PER_STEP.min(self.doubted_resets.due.len()) {
            // A flow's host may be another customer's by now.
            if cx.has_many_notices() || self.has_removals_to_apply(&cx.policy) {
                return;
            }
            let DoubtedResets { due, listed } = &mut self.doubted_resets;
            let Some((client, _, left)) = due.pop_front_if(|&mut (_, at_ns, _)| at_ns <= now_ns) else {
                return;
            };
            let record = self.table.find(&client).map(|place| self.table.get(place));
            if let Some(record) = record.filter(|it| left > 0 && it.tcp.may_go_on()) {
                cx.probe_ends(self.id, record, &self.ports.aliases);
                due.push_back((client, now_ns + PROBE_AFTER_NS, left - 1));
            } else if listed.remove(&cx.policy.hasher.whole_key(&client)) && listed.is_empty() {
                *due = VecDeque::new();
            }
        }
    }
}
