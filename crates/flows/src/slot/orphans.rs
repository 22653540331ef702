//! UDP flows and echoes that a slot has lost, and whose servers go on sending.
//!
//! Such an *orphan* would have lived on, and its client has had no word of the loss. So until its server has been silent
//! for a timeout, no flow opens that could be that one. That also keeps its packets from every other client.
//!
//! Anyone can forge orphans. So a slot tells only so many apart, then as many more by their hosts, and remembers the
//! rest by group: a flood bars more flows, and takes no more memory.
//!
//! A server may never fall silent. So a client that [has been refused](super::refusals) may have a flow all the same, and
//! a slot holds down each port to which an orphan sends, for as long as the flow's owner would have.
//!
//! An orphan must be found from its client's next packet. So one whose backend may have been shown another port is noted
//! by its host. The next packet of a client that came through the NAT may go to any slot, so that client is told at once.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use ferry_wire::Network;
use ferry_wire::config::FIRST_PORT;
use ferry_wire::packet::Protocol;

use super::Slot;
use super::eighths::service_port;
use crate::aliases::Aliases;
use crate::clock::Deadline;
use crate::hash::scale;
use crate::key::{Key, Kind, Tuple, Way};
use crate::tcp::Tracker;
use crate::timeouts::{Class, stream_may_resume_until};
use crate::{Context, Policy};

/// Their digests lie among those of the streams, and so move with the slot.
const ORPHAN: u8 = 2;
const GROUP: u8 = 3;
const HOST: u8 = 4;
/// A public port to which some orphan sends that there was no room to tell apart.
const ANY_ORPHANS_PORT: u8 = 9;
/// A port of the pool and a backend, whose client has just been told that their flow is lost.
const HAIRPIN_TOLD: u8 = 0x8E;
const LONGEST_TELLING_GAP_NS: u64 = 1_000_000_000;
/// Until a slot has noted this many, it notes a new one by its end, and then by its host.
const MOST_TOLD_APART: [u32; 2] = [1 << 12, 1 << 13];
const GROUPS: u64 = 1 << 13;

/// How many ports of orphans are noted in each class. A slot that has more
/// public ports than this may note as many as it has, since each can have had a flow. Beyond that it holds a port down
/// towards all servers that have orphans. Of backends' orphans it may note as many as it has room for flows.
const MOST_NOTES: u32 = 1 << 12;
/// So much of a packet's wait still counts as its orphan's life. It must exceed [`Context::age_error`], since the orphan's
/// later packets pass for strays until the watermark is that far behind.
const ORPHANS_MARGIN_NS: u64 = 2_000_000_000;

/// What a slot knew of a server that has sent a packet for no flow.
#[derive(Clone, Copy)]
pub(super) struct Sender {
    /// The port was held down towards it.
    pub is_held: bool,
    /// No server was expected to send to that port.
    pub is_first_at_port: bool,
}

impl Slot {
    /// Notes a server's packet if it may be of a dead owner's flow of this class. Returns whether that flow may still be live.
    pub(super) fn follow_lost_flow(
        &mut self,
        key: &Key,
        class: Class,
        sender: Sender,
        now_ns: u64,
        cx: &mut Context,
    ) -> bool {
        let (Tuple { source: remote, destination: port }, policy) = (key.tuple, &cx.policy);
        // A silent switch may have this stream's earlier packets, and never deliver them. Or they may have been lost.
        let lag = if cx.lag > cx.age_error { cx.lag } else { std::time::Duration::ZERO };
        let unheard_ns = self.heard_ns(class, now_ns, cx).max(self.notes_due_ns(class, now_ns, lag, cx));
        let at_ns = self.due_for_key_ns(key, class, cx.earliest_ns(now_ns).min(unheard_ns), now_ns, cx);
        let may_be_orphan = self.may_be_orphan(key, class, at_ns, policy);
        let is_stream =
            key.kind.protocol() == Protocol::Udp && class == self.quarantine.class_of(key, false, policy);
        if !(may_be_orphan
            || is_stream
                && self.quarantine.expects_streams(key.class(), self.streams_due_ns(at_ns, now_ns, cx)))
        {
            return false;
        }
        let timeout_ns = self.quarantine.timeout_ns(class, policy);
        let until = Deadline::after(now_ns, timeout_ns);
        // An orphan's packet would have renewed its flow.
        let guarded =
            if may_be_orphan && is_stream { stream_may_resume_until(until, timeout_ns) } else { until };
        // Most that come in a quarantine are only late answers, or forged. But each port has had one flow at most.
        let deserves_note = !self.quarantine.is_in_force(class, cx.arrived_ns(now_ns))
            || is_stream && (key.way == Way::FromBackend || sender.is_first_at_port);
        let is_noted = sender.is_held || deserves_note && self.take_note_for_port(key, class, cx);
        // A stream is guarded by counting as an orphan for that long, if there is no room for a note of its own. So it is if its
        // client would be given that backend again, though it may be another VIP's stream.
        let may_be_other_vips = is_stream && key.way == Way::FromBackend && self.may_lack_former_vips(policy);
        let lasts_ns = if !is_noted && deserves_note || may_be_other_vips {
            guarded.as_ns() - now_ns
        } else {
            timeout_ns
        };
        if is_noted {
            self.ports.hold_for_stream(port, (key.network, remote), guarded, policy);
        } else {
            self.note_unheld_port(key, class, Deadline::after(now_ns, lasts_ns), deserves_note, policy);
        }
        if may_be_orphan || !is_noted || may_be_other_vips {
            // The stream's later packets have been noted as they came, unless the slot had stopped waiting for this one.
            let latest_ns = cx.latest_ns(now_ns) + ORPHANS_MARGIN_NS;
            let sent_ns = if self.is_late(now_ns, cx) { now_ns } else { latest_ns.min(now_ns) };
            self.note_orphan(key, class, Deadline::after(sent_ns, lasts_ns), policy);
        }
        self.note_old_sender(key, guarded, policy);
        if key.kind == Kind::NatUdp {
            self.ports.expect_udp(port, guarded, policy);
            cx.old_senders.note(port, remote);
        }
        may_be_orphan
    }

    /// Whether a packet that has no flow may be of one that was lost, and was still live at `at_ns`.
    pub(super) fn may_be_orphan(&self, key: &Key, class: Class, at_ns: u64, policy: &Policy) -> bool {
        self.quarantine.is_in_force(class, at_ns) || self.has_noted_orphan(key, class, at_ns, policy)
    }

    /// The same for a backend's packet, unless the slot knows that this backend has no orphan with this port of its client.
    pub(super) fn may_be_backends_orphan(
        &self,
        key: &Key,
        class: Class,
        at_ns: u64,
        policy: &Policy,
    ) -> bool {
        let Tuple { source: backend, destination: client } = self.aliases().real_tuple(key.tuple);
        self.may_be_orphan(key, class, at_ns, policy)
            && (!self.knows_orphans(class, at_ns)
                || self.ports.has_stream(client, (key.network, backend), at_ns, policy))
    }

    /// Whether a backend's UDP may be a dead owner's stream that resumes.
    pub(super) fn may_be_paused_stream(&self, key: &Key, at_ns: u64, policy: &Policy) -> bool {
        let Tuple { source: backend, destination: client } = self.aliases().real_tuple(key.tuple);
        self.quarantine.expects_streams(Class::Udp, at_ns)
            || self.ports.has_stream(client, (key.network, backend), at_ns, policy)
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
    pub(super) fn has_any_orphan(&self, key: &Key, at_ns: u64, now_ns: u64, cx: &Context) -> bool {
        let udp_ns = at_ns.min(self.notes_due_ns(Class::Udp, now_ns, std::time::Duration::ZERO, cx));
        self.may_be_orphan(key, key.class(), at_ns, &cx.policy)
            || self.has_noted_orphan(key, Class::Udp, udp_ns, &cx.policy)
            || self.quarantine.expects_streams(key.class(), self.streams_due_ns(udp_ns, now_ns, cx))
    }

    /// Whether a new flow that begins so would pass a dead owner's stream, of which nothing has been heard yet. A lookup
    /// passes only its own answers meanwhile.
    pub(super) fn may_meet_unknown_stream(
        &self,
        key: &Key,
        opening: &Tracker,
        now_ns: u64,
        cx: &Context,
    ) -> bool {
        !opening.queries().is_lookup() && self.expects_streams(key.class(), now_ns, cx)
    }

    pub(super) fn expects_streams(&self, class: Class, now_ns: u64, cx: &Context) -> bool {
        let at_ns = || self.streams_due_ns(self.heard_before_ns(Class::Udp, now_ns, cx), now_ns, cx);
        self.deaths > 0 && class != Class::Tcp && self.quarantine.expects_streams(class, at_ns())
    }

    fn note_orphan(&mut self, key: &Key, class: Class, until: Deadline, policy: &Policy) {
        let [own, host, group] = digests(key, self.aliases(), class, policy);
        let is_known = |digest| self.ports.streams.contains(digest, 0);
        let fits = |&(digest, most): &(u64, u32)| is_known(digest) || self.quarantine.orphans < most;
        let skipped = usize::from(key.way == Way::FromBackend && !self.shows_clients_own_port(key, policy));
        let narrow = [own, host].into_iter().zip(MOST_TOLD_APART).skip(skipped).find(fits).map(|it| it.0);
        self.quarantine.orphans += u32::from(narrow.is_some_and(|digest| !is_known(digest)));
        self.ports.streams.insert(narrow.unwrap_or(group), until);
    }

    /// Whether there is room to hold down one more port for an orphan. A backend sends to its client's port, so for it that
    /// keeps the client from that backend.
    fn take_note_for_port(&mut self, key: &Key, class: Class, cx: &Context) -> bool {
        let notes = &mut self.quarantine.notes.get_or_insert_default()[class as usize];
        let may_have_had = match key.way {
            Way::FromBackend => cx.room_in_slot(key, &self.ports.aliases).try_into().unwrap_or(u32::MAX),
            _ => cx.policy.pool.ports_of(self.id) as u32,
        };
        take_one(&mut notes.ports, MOST_NOTES.max(may_have_had))
    }

    /// For an orphan whose port is not held down, because that `lacked_room` or was not tried.
    fn note_unheld_port(
        &mut self,
        key: &Key,
        class: Class,
        until: Deadline,
        lacked_room: bool,
        policy: &Policy,
    ) {
        if lacked_room && key.way == Way::ToPublic {
            // There are only so many ports, so this needs no bound.
            self.ports.streams.insert(of_port(key.tuple.destination, class, policy), until);
        } else {
            let notes = &mut self.quarantine.notes.get_or_insert_default()[class as usize];
            notes.unknown_ports = std::cmp::max_by_key(notes.unknown_ports, until, |it| it.as_ns());
        }
    }

    /// For a backend's packet that may be an orphan's. If it is for a port of the pool, the NAT's flow would time out
    /// unnoticed. So the NAT is sent an error in the name of each of that backend's VIPs, which it passes on to the client, or
    /// notes as an orphan's packet if it has lost the flow too.
    pub(super) fn tell_hairpinned_client(&mut self, answer: &Key, now_ns: u64, cx: &mut Context) {
        let Tuple { source: backend, destination: client } = answer.tuple;
        if !cx.policy.pool.has_address(*client.ip()) {
            return;
        }
        let timeout_ns = cx.policy.waits.idle[Class::Udp as usize].as_ns();
        let just_told = cx.policy.hasher.digest(HAIRPIN_TOLD, client, backend);
        if !self.is_time_to_tell(just_told, LONGEST_TELLING_GAP_NS.min(timeout_ns / 4), now_ns) {
            return;
        }
        let vips = cx.policy.udp_backends.vips_of(service_port(answer.network, backend.into()));
        for vip in
            Vec::from_iter(vips.filter_map(|it| if let SocketAddr::V4(it) = it { Some(it) } else { None }))
        {
            if client.port() >= FIRST_PORT {
                if let Some(key) = self.untold(client, vip, now_ns, &cx.policy) {
                    cx.announce_loss(self.id, &key, self.aliases());
                }
                continue;
            }
            // The backend was shown this port in place of the NAT's, which may be any of that address that comes to this slot.
            let all_told = cx.policy.hasher.digest(HAIRPIN_TOLD, SocketAddrV4::new(*client.ip(), 0), vip);
            if !self.ports.streams.contains(all_told, now_ns) && cx.may_announce_to_all_ports() {
                self.ports.streams.insert(all_told, Deadline::after(now_ns, timeout_ns / 4));
                let (policy, home) = (&cx.policy, cx.policy.home_of(answer.network));
                let ports = (FIRST_PORT..=u16::MAX).map(|port| SocketAddrV4::new(*client.ip(), port));
                let own = ports.filter(|&port| policy.slot_of_client(port.into(), home) == self.id);
                for key in Vec::from_iter(own.filter_map(|port| self.untold(port, vip, now_ns, policy))) {
                    cx.announce_possible_loss(self.id, &key, self.aliases());
                }
            }
        }
    }

    fn is_time_to_tell(&mut self, just_told: u64, gap_ns: u64, now_ns: u64) -> bool {
        let is_time = !self.ports.streams.contains(just_told, now_ns);
        if is_time {
            self.ports.streams.insert(just_told, Deadline::after(now_ns, gap_ns));
        }
        is_time
    }

    /// The key of this client's UDP, unless it has been told by a refusal. The error would then be taken for word about its next flow.
    fn untold(&self, source: SocketAddrV4, vip: SocketAddrV4, now_ns: u64, policy: &Policy) -> Option<Key> {
        let tuple = Tuple { source, destination: vip };
        let key = Key { tuple, kind: Kind::BalancedUdp, way: Way::ToVip, network: Network::OUTSIDE };
        let class = self.quarantine.class_of(&key, false, policy);
        (self.table.find(&key).is_none() && !self.has_told(&key, class, now_ns, policy)).then_some(key)
    }

    /// For the NAT's end of that, if it has no flow. The backend does not send to this port, so that is not held down.
    pub(super) fn follow_possible_loss(&mut self, key: &Key, now_ns: u64, cx: &Context) {
        let class = self.quarantine.class_of(key, false, &cx.policy);
        if self.may_be_orphan(key, class, self.heard_before_ns(class, now_ns, cx), &cx.policy) {
            let until = Deadline::after(now_ns, self.quarantine.timeout_ns(class, &cx.policy) * 5 / 4);
            self.note_orphan(key, class, until, &cx.policy);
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

fn take_one(notes: &mut u32, most: u32) -> bool {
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
