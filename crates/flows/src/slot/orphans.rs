//! UDP flows and echoes that a slot has lost, and whose servers go on sending.
//!
//! Such an *orphan* would have lived on, and its client has had no word of the loss. So until its server has been silent
//! for a timeout, no flow opens that could be that one. That also keeps its packets from every other client.
//!
//! Anyone can forge orphans. So a slot tells only so many apart, then as many more by their hosts, and remembers the
//! rest by group: a flood bars more flows, and takes no more memory.

use std::net::{Ipv4Addr, SocketAddrV4};

use super::Slot;
use crate::Policy;
use crate::clock::Deadline;
use crate::hash::scale;
use crate::record::{Key, Tuple, Way};
use crate::timeouts::Class;

/// Their digests lie among those of the streams, and so move with the slot.
const ORPHAN: u8 = 2;
const GROUP: u8 = 3;
const HOST: u8 = 4;
/// Until a slot has noted this many, it notes a new one by its end, and then by its host.
const MOST_TOLD_APART: [u32; 2] = [1 << 12, 1 << 13];
const GROUPS: u64 = 1 << 13;

impl Slot {
    /// Whether a packet that has no flow may be of one that was lost, and was still live at `at_ns`.
    pub(super) fn may_be_orphan(&self, key: &Key, class: Class, at_ns: u64, policy: &Policy) -> bool {
        let is_noted = |digest| self.ports.streams.contains(digest, at_ns);
        self.quarantine.is_in_force(class, at_ns)
            || class != Class::Tcp
                && self.quarantine.orphans > 0
                && digests(key, class, policy).into_iter().any(is_noted)
    }

    pub(super) fn note_orphan(&mut self, key: &Key, class: Class, until: Deadline, policy: &Policy) {
        let [own, host, group] = digests(key, class, policy);
        let is_known = |digest| self.ports.streams.contains(digest, 0);
        let fits = |&(digest, most): &(u64, u32)| is_known(digest) || self.quarantine.orphans < most;
        let narrow = [own, host].into_iter().zip(MOST_TOLD_APART).find(fits).map(|(digest, _)| digest);
        self.quarantine.orphans += u32::from(narrow.is_some_and(|digest| !is_known(digest)));
        self.ports.streams.insert(narrow.unwrap_or(group), until);
    }
}

/// Of what the packets of both directions show: a translated flow's remote end, or a balanced one's client. Then of
/// that end's host, and of the host's group.
fn digests(key: &Key, class: Class, policy: &Policy) -> [u64; 3] {
    let Tuple { source, destination } = key.tuple;
    let end = match key.way {
        Way::FromTenant | Way::FromBackend => destination,
        Way::ToPublic | Way::ToVip => source,
    };
    let digest = |purpose, end| policy.hasher.digest(of_class(purpose, class), end, end);
    let host = digest(HOST, SocketAddrV4::new(*end.ip(), 0));
    let group = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, scale(host, GROUPS) as u16);
    [digest(ORPHAN, end), host, digest(GROUP, group)]
}

/// Each class has its own timeout, and so its own digests.
fn of_class(purpose: u8, class: Class) -> u8 {
    purpose | (class as u8) << 4
}
