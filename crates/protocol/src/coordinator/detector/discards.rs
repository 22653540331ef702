//! What the nodes say that they shed, refuse and drop. It is only shown: nothing is decided by it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::api::{Discarded, Fate};
use ferry_wire::message::DISCARD_WINDOW;
use ferry_wire::{NodeId, Time};

/// The reasons that lie in the packet and not in the tier. A tier on the internet meets these all day.
/// Any reason that is not listed counts as harm, so a new one cannot go unseen.
const STRAYS: &[&str] = &[
    "bad_address",
    "bad_checksum",
    "foreign_address",
    "fragment",
    "fragment_without_checksum",
    "malformed",
    "martian",
    "no_flow",
    "no_vip",
    "not_ipv4",
    "not_vxlan",
    "old_connection",
    "rate_limited",
    "source_route",
    "tcp_flags",
    "tcp_window",
    "ttl_exceeded",
    "unknown_peer",
    "unknown_vni",
    "unsupported_protocol",
    "wrong_remote",
    "wrong_side",
    "wrong_source",
];

type Rates = Vec<(Fate, String, u32)>;

/// Each node's last report, and when it came.
#[derive(Default)]
pub struct Discards(BTreeMap<NodeId, (Time, Rates)>);

impl Discards {
    pub fn handle_news(&mut self, now: Time, from: NodeId, rates: &Rates) {
        self.0.insert(from, (now, rates.clone()));
    }

    /// Over the whole tier: harm first, and then the most frequent. A report is left out once the next is
    /// overdue by `silence`.
    pub fn sums(&self, now: Time, silence: Duration) -> Vec<Discarded> {
        let mut sums = BTreeMap::<_, u64>::new();
        let recent = self.0.values().filter(|&&(at, _)| now - at < DISCARD_WINDOW + silence);
        for (fate, reason, per_s) in recent.flat_map(|(_, rates)| rates) {
            *sums.entry((*fate, reason.as_str())).or_default() += u64::from(*per_s);
        }
        let discarded = |((fate, reason), per_s): ((_, &str), _)| Discarded {
            fate,
            reason: reason.into(),
            per_s,
            stray: STRAYS.contains(&reason),
        };
        let mut sums: Vec<_> = sums.into_iter().map(discarded).collect();
        sums.sort_by_key(|it| (it.stray, Reverse(it.per_s)));
        sums
    }
}
