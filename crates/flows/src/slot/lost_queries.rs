//! The DNS and NTP flows of a dead owner's that [outlast the quarantine](crate::lasting_queries).
//!
//! The next query of each is refused, so that its client has had an error before it gets another port or backend.

use super::Slot;
use super::orphans::TELLING_NS;
use crate::clock::Deadline;
use crate::record::Key;
use crate::timeouts::Class;
use crate::{Context, lasting_queries};

/// These extend a flow's digest, and lie with it among the streams. A chance match would let a client in untold, so it takes two.
const TOLD: [u64; 2] = [1, 2];
const JUST_TOLD: u64 = 3;

impl Slot {
    /// Takes the digests that earlier owners have reported. To hear of one again changes nothing.
    pub fn note_lost_queries(&mut self, digests: &[u64], cx: &Context) {
        let until = self.lost_query_ends(self.clock.read_ns(cx.now), cx);
        for &digest in digests {
            if !self.ports.streams.contains(digest, 0) {
                self.ports.streams.insert(digest, until);
            }
        }
    }

    /// Whether a new flow may be such a one, whose client has yet to hear of the loss. If so, it is about to be told.
    pub(super) fn refuses_lost_query(&mut self, key: &Key, now_ns: u64, cx: &Context) -> bool {
        if self.deaths == 0 || key.class() != Class::DnsNtp {
            return false;
        }
        let (digest, until) =
            (lasting_queries::digest(key, self.aliases(), &cx.policy), self.lost_query_ends(now_ns, cx));
        let (notes, earliest_ns) = (&mut self.ports.streams, cx.earliest_ns(now_ns));
        if !notes.contains(digest, earliest_ns) {
            return false;
        }
        let extended = |purpose| cx.policy.hasher.extend(digest, purpose);
        if TOLD.into_iter().all(|it| notes.contains(extended(it), earliest_ns)) {
            return notes.contains(extended(JUST_TOLD), earliest_ns);
        }
        TOLD.into_iter().for_each(|it| notes.insert(extended(it), until));
        notes.insert(extended(JUST_TOLD), Deadline::after(now_ns, TELLING_NS));
        true
    }

    fn lost_query_ends(&self, now_ns: u64, cx: &Context) -> Deadline {
        Deadline::after(now_ns, self.quarantine.timeout_ns(Class::Udp, &cx.policy))
    }
}
