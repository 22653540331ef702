//! UDP flows that a slot has lost, and whose servers go on sending.
//!
//! Such an *orphan* would have lived on, and its client has had no word of the loss. So until its server has been silent
//! for a timeout, no flow opens that could be that one. That also keeps its packets from every other client.
//!
//! Anyone can forge orphans. So a slot tells only so many apart, and remembers the rest by group: a flood bars more
//! flows, and takes no more memory.

use std::net::{Ipv4Addr, SocketAddrV4};

use super::Slot;
use crate::clock::Deadline;
use crate::hash::scale;
use crate::record::{Key, Tuple, Way};
use crate::timeouts::Class;
use crate::{Context, Policy};

/// Their digests lie among those of the hold-downs, and so move with the slot.
const ORPHAN: u8 = 2;
const GROUP: u8 = 3;
const MOST_TOLD_APART: u32 = 1 << 13;
const GROUPS: u64 = 1 << 13;

impl Slot {
    /// Whether a packet that has no flow may be of one that was lost.
    pub(super) fn may_be_orphan(&self, key: &Key, now_ns: u64, cx: &Context) -> bool {
        let arrived_ns = cx.arrived_ns(now_ns);
        let is_noted = |digest| self.ports.hold_downs.contains(digest, arrived_ns);
        self.quarantine.is_in_force(key, arrived_ns)
            || key.class() == Class::Udp
                && self.quarantine.orphans > 0
                && digests(key, &cx.policy).into_iter().any(is_noted)
    }

    pub(super) fn note_orphan(&mut self, key: &Key, until: Deadline, policy: &Policy) {
        let [own, group] = digests(key, policy);
        let is_known = self.ports.hold_downs.contains(own, 0);
        let has_room = self.quarantine.orphans < MOST_TOLD_APART;
        self.quarantine.orphans += u32::from(!is_known && has_room);
        self.ports.hold_downs.insert(if is_known || has_room { own } else { group }, until);
    }
}

/// Of what the packets of both directions show: a translated flow's remote host, or a balanced one's client. Then of
/// its group.
fn digests(key: &Key, policy: &Policy) -> [u64; 2] {
    let Tuple { source, destination } = key.tuple;
    let end = match key.way {
        Way::FromTenant => SocketAddrV4::new(*destination.ip(), 0),
        Way::ToPublic => SocketAddrV4::new(*source.ip(), 0),
        Way::ToVip => source,
        Way::FromBackend => destination,
    };
    let own = policy.hasher.digest(ORPHAN, end, end);
    let group = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, scale(own, GROUPS) as u16);
    [own, policy.hasher.digest(GROUP, group, group)]
}
