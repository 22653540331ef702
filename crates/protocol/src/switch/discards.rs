//! Counts many packets that a switch discards together. To file each by itself would cost more than to pass it on.

use arrayvec::ArrayVec;
use ferry_flows::{Owners, Policy, ends_of};
use ferry_wire::Network;
use ferry_wire::api::Fate;

use super::Counts;

/// The first few of each kind are filed by themselves, so that their owners have samples.
const SAMPLED: u64 = 4;
const KINDS: usize = 8;

/// The counts are complete once it is dropped.
pub(super) struct Discards<'a> {
    policy: &'a Policy,
    counts: &'a mut Counts,
    kinds: ArrayVec<Kind, KINDS>,
}

struct Kind {
    fate: Fate,
    reason: &'static str,
    from: Network,
    /// Only of packets from outside. Any other belongs to its network.
    owners: Option<Owners>,
    packets: u64,
}

impl<'a> Discards<'a> {
    pub fn new(policy: &'a Policy, counts: &'a mut Counts) -> Self {
        Self { policy, counts, kinds: ArrayVec::new() }
    }

    /// A reason has only one fate.
    #[inline(always)]
    pub fn count(&mut self, fate: Fate, reason: &'static str, from: Network, packet: &[u8]) {
        let owners = if from == Network::OUTSIDE { self.owners_of(packet) } else { None };
        let is_alike =
            |it: &&mut Kind| std::ptr::eq(it.reason, reason) && it.from == from && it.owners == owners;
        match self.kinds.iter_mut().find(is_alike) {
            Some(kind) if kind.packets >= SAMPLED => kind.packets += 1,
            Some(kind) => {
                kind.packets += 1;
                self.counts.accounting.discard(self.policy, from, packet, reason, false);
            }
            None => self.add_kind(Kind { fate, reason, from, owners, packets: 1 }, packet),
        }
        if fate == Fate::Shed {
            self.counts.note_lost(fate, packet);
        }
    }

    fn owners_of(&self, packet: &[u8]) -> Option<Owners> {
        ends_of(packet).map(|(protocol, _, to)| self.policy.owners_of(Network::OUTSIDE, protocol, to))
    }

    #[cold]
    fn add_kind(&mut self, kind: Kind, packet: &[u8]) {
        if self.kinds.is_full() {
            self.file();
        }
        self.counts.accounting.discard(self.policy, kind.from, packet, kind.reason, false);
        self.kinds.push(kind);
    }

    fn file(&mut self) {
        for Kind { fate, reason, from, owners, packets } in self.kinds.drain(..) {
            let tally = if fate == Fate::Shed { &mut self.counts.shed } else { &mut self.counts.dropped };
            tally.add(reason, packets);
            if packets > SAMPLED {
                let owners = owners.unwrap_or_else(|| Owners::new(Some(from), None));
                self.counts.accounting.add_discards(owners, reason, packets - SAMPLED);
            }
        }
    }
}

impl Drop for Discards<'_> {
    fn drop(&mut self) {
        self.file();
    }
}
