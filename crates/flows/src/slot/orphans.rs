//! UDP flows and echoes that a slot has lost, and whose servers go on sending.
//!
//! Such an *orphan* would have lived on, and its client has had no word of the loss. So until its server has been silent
//! for a timeout, no flow opens that could be that one. That also keeps its packets from every other client.
//!
//! Anyone can forge orphans. So a slot tells only so many apart, then as many more by their hosts, and remembers the
//! rest by group: a flood bars more flows, and takes no more memory.
//!
//! A server may never fall silent. So a client that [has been refused](super::refusals) may have a flow all the same, and
//! after the quarantine a slot holds down each port to which an orphan sends.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use super::Slot;
use crate::aliases::Aliases;
use crate::clock::Deadline;
use crate::hash::scale;
use crate::key::{Key, Tuple, Way};
use crate::tcp::Tracker;
use crate::timeouts::Class;
use crate::{Context, Policy};

/// Their digests lie among those of the streams, and so move with the slot.
const ORPHAN: u8 = 2;
const GROUP: u8 = 3;
const HOST: u8 = 4;
/// A public port to which some orphan sends that there was no room to tell apart.
const ANY_ORPHANS_PORT: u8 = 9;
/// Until a slot has noted this many, it notes a new one by its end, and then by its host.
const MOST_TOLD_APART: [u32; 2] = [1 << 12, 1 << 13];
const GROUPS: u64 = 1 << 13;

/// How many ports of orphans are noted in each class. A slot that has more
/// public ports than this may note as many as it has, since each can have had a flow. Beyond that it holds a port down
/// towards all servers that have orphans. Of backends' orphans it may note as many as it has room for flows.
const MOST_NOTES: u32 = 1 << 12;

impl Slot {
    /// Whether a packet that has no flow may be of one that was lost, and was still live at `at_ns`.
    pub(super) fn may_be_orphan(&self, key: &Key, class: Class, at_ns: u64, policy: &Policy) -> bool {
        self.quarantine.is_in_force(class, at_ns) || self.has_noted_orphan(key, class, at_ns, policy)
    }

    /// The same for a backend's UDP, unless the slot knows that only other backends have orphans with this client.
    pub(super) fn may_be_backends_orphan(&self, key: &Key, at_ns: u64, policy: &Policy) -> bool {
        let Tuple { source: backend, destination: client } = self.aliases().real_tuple(key.tuple);
        self.may_be_orphan(key, Class::Udp, at_ns, policy)
            && (!self.knows_orphans(Class::Udp, at_ns)
                || self.ports.has_stream(client, backend, at_ns, policy))
    }

    /// Whether the port or the backend of every orphan that was live at `at_ns` has been noted.
    pub(super) fn knows_orphans(&self, class: Class, at_ns: u64) -> bool {
        !self.quarantine.is_in_force(class, at_ns)
            && self.quarantine.notes.is_none_or(|it| it[class as usize].unknown_ports.has_passed(at_ns))
    }

    fn has_noted_orphan(&self, key: &Key, class: Class, at_ns: u64, policy: &Policy) -> bool {
        let is_noted = |digest| self.ports.streams.contains(digest, at_ns);
        class != Class::Tcp
            && self.quarantine.orphans > 0
            && digests(key, self.aliases(), class, policy).into_iter().any(is_noted)
    }

    /// For a lookup, whose server may send other UDP from the same port.
    pub(super) fn has_any_orphan(&self, key: &Key, at_ns: u64, policy: &Policy) -> bool {
        self.may_be_orphan(key, key.class(), at_ns, policy)
            || self.has_noted_orphan(key, Class::Udp, at_ns, policy)
    }

    pub(super) fn note_orphan(&mut self, key: &Key, class: Class, until: Deadline, policy: &Policy) {
        let [own, host, group] = digests(key, self.aliases(), class, policy);
        let is_known = |digest| self.ports.streams.contains(digest, 0);
        let fits = |&(digest, most): &(u64, u32)| is_known(digest) || self.quarantine.orphans < most;
        let narrow = [own, host].into_iter().zip(MOST_TOLD_APART).find(fits).map(|(digest, _)| digest);
        self.quarantine.orphans += u32::from(narrow.is_some_and(|digest| !is_known(digest)));
        self.ports.streams.insert(narrow.unwrap_or(group), until);
    }

    /// For an orphan whose port is not held down. Most of those that come in a quarantine are only late answers.
    ///
    /// A backend sends to its client's own port, so for it this keeps the client from that backend.
    pub(super) fn note_orphans_port(
        &mut self,
        key: &Key,
        class: Class,
        until: Deadline,
        now_ns: u64,
        cx: &Context,
    ) {
        let is_early = self.quarantine.is_in_force(class, cx.arrived_ns(now_ns));
        let notes = &mut self.quarantine.notes.get_or_insert_default()[class as usize];
        let may_have_had = match key.way {
            Way::FromBackend => cx.flows_per_slot.try_into().unwrap_or(u32::MAX),
            _ => cx.policy.pool.ports_of(self.id) as u32,
        };
        let most = MOST_NOTES.max(may_have_had);
        if !is_early && take_one(&mut notes.ports, most) {
            self.ports.hold_for_stream(key.tuple.destination, key.tuple.source, until, &cx.policy);
        } else if !is_early && key.way == Way::ToPublic {
            // There are only so many ports, so this needs no bound.
            self.ports.streams.insert(of_port(key.tuple.destination, class, &cx.policy), until);
        } else {
            notes.unknown_ports = std::cmp::max_by_key(notes.unknown_ports, until, |it| it.as_ns());
        }
    }

    /// Whether a new flow's server has an orphan, and may be one of those that send to this port.
    pub(super) fn may_meet_orphan(&self, key: &Key, port: SocketAddrV4, at_ns: u64, policy: &Policy) -> bool {
        let meets = |class| {
            self.ports.streams.contains(of_port(port, class, policy), at_ns)
                && self.may_be_orphan(key, class, at_ns, policy)
        };
        self.quarantine.notes.is_some()
            && (meets(key.class()) || key.class() == Class::DnsNtp && meets(Class::Udp))
    }

    /// A real DNS or NTP query starts afresh, and its answer can be told from an orphan's packets. So only the quarantine keeps it out.
    pub(super) fn is_told_from_orphans(&self, key: &Key, opening: &Tracker, heard_ns: u64) -> bool {
        (key.way, key.class()) == (Way::FromTenant, Class::DnsNtp)
            && opening.queries().is_dns_or_ntp()
            && !self.quarantine.is_in_force(Class::DnsNtp, heard_ns)
    }
}

pub(super) fn take_one(notes: &mut u32, most: u32) -> bool {
    let has_room = *notes < most;
    *notes += u32::from(has_room);
    has_room
}

/// Of what the packets of both directions show: a translated flow's remote end, or a balanced one's client. Then of
/// that end's host, and of the host's group.
fn digests(key: &Key, aliases: &Aliases, class: Class, policy: &Policy) -> [u64; 3] {
    let Tuple { source, destination } = aliases.real_tuple(key.tuple);
    let end = match key.way {
        Way::FromTenant | Way::FromBackend => destination,
        Way::ToPublic | Way::ToVip => source,
    };
    let digest = |purpose, end| policy.hasher.digest(of_class(purpose, class), end, end);
    let host = digest(HOST, SocketAddr::new(end.ip(), 0));
    let group = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, scale(host, GROUPS) as u16);
    [digest(ORPHAN, end), host, digest(GROUP, group.into())]
}

fn of_port(port: SocketAddrV4, class: Class, policy: &Policy) -> u64 {
    policy.hasher.digest(of_class(ANY_ORPHANS_PORT, class), port, port)
}

/// Each class has its own timeout, and so its own digests.
pub(super) fn of_class(purpose: u8, class: Class) -> u8 {
    purpose | (class as u8) << 4
}
