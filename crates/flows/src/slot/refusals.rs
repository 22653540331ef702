//! The clients that a successor has refused, and that therefore know that any flow which they had is gone.
//!
//! Such a client cannot be remapped unawares, so a second later it may have a new flow. That flow must still keep clear of
//! whatever the servers of lost flows send, which [`Orphans`] says how to do.

use std::net::{Ipv4Addr, SocketAddrV4};

use ferry_wire::packet::{Protocol, ip};

use super::Slot;
use super::orphans::of_class;
use crate::clock::Deadline;
use crate::hash::scale;
use crate::key::{Key, Tuple, Way};
use crate::queries::Queries;
use crate::table::Place;
use crate::timeouts::Class;
use crate::{Context, Discard, Policy};

/// These lie among the hold-downs. A chance match of a digest would let a client in untold, so it takes two.
const TOLD: [u8; 2] = [5, 6];
/// This lies among the streams, since it judges packets that may still be waiting.
const JUST_TOLD: u8 = 7;
/// This lies among the hold-downs too.
const RATION: u8 = 0x83;
/// Once the common notes are gone, a VIP or a tenant gets more only until it has spent its rations, which are together worth a
/// quarter of the slot's room. The fewer notes are left, the fewer rations count, so floods leave some for the others.
const RATIONS: u64 = 8;
/// How long a refusal is given to reach its client.
const TELLING_NS: u64 = 1_000_000_000;
/// In each class and timeout, a slot notes as many refusals as it has room for flows, and so many at least.
const LEAST_NOTES: u64 = 1 << 12;

/// What a slot knows of the lost flows that a new one could be taken for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Orphans {
    /// There is none.
    None,
    /// It has noted the port or the backend of each.
    Noted,
    /// It has yet to hear from some. So the new flow may have only what none of them can have had.
    Unknown,
}

impl Slot {
    /// Whether a new flow may open, as far as lost ones go. If not, its client is about to be told.
    ///
    /// Every packet that reached the tier before `heard_ns` has been seen, and this one came no sooner.
    pub(super) fn admit(
        &self,
        key: &Key,
        class: Class,
        heard_ns: u64,
        now_ns: u64,
        cx: &Context,
    ) -> Result<Orphans, Discard> {
        let policy = &cx.policy;
        if !self.may_be_orphan(key, class, heard_ns, policy) {
            Ok(Orphans::None)
        } else if !self.has_told(key, class, now_ns, policy)
            || self.ports.streams.contains(self.just_told(key, policy), cx.earliest_ns(now_ns))
        {
            Err(Discard::Quarantine)
        } else if self.knows_orphans(class, heard_ns) {
            Ok(Orphans::Noted)
        } else {
            self.can_avoid_unknown_orphans(key, policy).then_some(Orphans::Unknown).ok_or(Discard::Quarantine)
        }
    }

    /// Whether this is the packet of a client whose flow may be lost. If it drew no error, that client could be remapped unawares.
    pub(super) fn awaits_refusal(&self, key: &Key, now_ns: u64, cx: &Context) -> bool {
        let may_be_lost = |is_query| {
            let class = self.quarantine.class_of(key, is_query, &cx.policy);
            let heard_ns =
                self.due_for_key_ns(key, class, self.heard_before_ns(class, now_ns, cx), now_ns, cx);
            self.may_be_orphan(key, class, heard_ns, &cx.policy)
        };
        key.way.is_from_client() && key.class() != Class::Tcp && (may_be_lost(false) || may_be_lost(true))
    }

    /// For a packet that has been answered with an error because it may be of a lost flow.
    pub(super) fn note_refusal(&mut self, key: &Key, packet: &[u8], cx: &mut Context) {
        let Ok((_, payload)) = ip::split(packet) else { return };
        let (policy, now_ns) = (&cx.policy, self.clock.read_ns(cx.now));
        let is_query = key.kind.protocol() == Protocol::Udp && Queries::opening(key, payload).is_dns_or_ntp();
        let class = self.quarantine.class_of(key, is_query, policy);
        if !key.way.is_from_client() || self.has_told(key, class, now_ns, policy) {
            return;
        }
        // It does not outlast the new flow, so that word of one loss is never taken for word of the next.
        let until = Deadline::after(now_ns + TELLING_NS, policy.waits.idle[class as usize].as_ns());
        let notes = &mut self.quarantine.notes.get_or_insert_default()[class as usize];
        if notes.counted_until.has_passed(now_ns) {
            (notes.refusals, notes.counted_until) = (0, until);
        }
        let (taken, counted_until) = (u64::from(notes.refusals), notes.counted_until);
        // Anyone can forge a VIP's clients, so as many again are kept for tenants. The rest is shared out, and its
        // last half only among tenants.
        let room = cx.room_in_slot(key, &self.ports.aliases).clamp(LEAST_NOTES, (u32::MAX / 3).into());
        let (common, most) = if key.way == Way::ToVip { (room, room * 5 / 2) } else { (room * 2, room * 3) };
        let is_common = taken < common;
        let rations = (RATIONS * most.saturating_sub(taken).min(room)).div_ceil(room);
        let ration = |nth| self.ration(key, class, nth, policy);
        let is_spent = |&nth: &u64| self.ports.hold_downs.contains(ration(nth), now_ns);
        if is_common || rations.checked_sub(1).is_some_and(|last| !is_spent(&last)) {
            // So many notes spend one, on average. To count them all would take more memory than the notes do.
            let spends = scale(self.of_client(RATION, key, policy), room / 4 / RATIONS) == 0;
            if let Some(spent) = spends.then(|| (0..RATIONS).find(|it| !is_spent(it))).flatten().map(ration) {
                self.ports.hold_downs.insert(spent, counted_until);
            }
            self.quarantine.notes.get_or_insert_default()[class as usize].refusals += 1;
            for purpose in TOLD {
                self.ports.hold_downs.insert(self.of_client(of_class(purpose, class), key, policy), until);
            }
            self.ports.streams.insert(self.just_told(key, policy), Deadline::after(now_ns, TELLING_NS));
            cx.repeat_refusal(self.id, key, self.aliases());
        }
    }

    /// The digest of one of the rations of this client's VIP or tenant.
    fn ration(&self, key: &Key, class: Class, nth: u64, Policy { hasher, .. }: &Policy) -> u64 {
        let nobody = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);
        let vip = if key.way == Way::ToVip { key.tuple.destination } else { nobody };
        let party = hasher.extend(hasher.digest(of_class(RATION, class), vip, vip), key.network.0.into());
        hasher.extend(party, nth)
    }

    /// A client's packet that reached the tier before the client was refused is the lost flow's, however long it has waited.
    pub(super) fn check_sent_since_refusal(
        &self,
        place: Place,
        key: &Key,
        now_ns: u64,
        cx: &Context,
    ) -> Result<(), Discard> {
        let by_ns = cx.arrived_ns(now_ns) + cx.age_error.as_nanos() as u64;
        let (tcp, policy) = (&self.table.get(place).tcp, &cx.policy);
        let class = || self.quarantine.class_of(key, tcp.queries().is_dns_or_ntp(), policy);
        let is_lost_flows = tcp.opened_ns() > by_ns
            && self.ports.streams.contains(self.just_told(key, policy), by_ns)
            && self.may_be_orphan(key, class(), cx.arrived_ns(now_ns), policy);
        if is_lost_flows { Err(Discard::Late) } else { Ok(()) }
    }

    pub(super) fn has_told(&self, key: &Key, class: Class, now_ns: u64, policy: &Policy) -> bool {
        let is_noted = |purpose| {
            self.ports.hold_downs.contains(self.of_client(of_class(purpose, class), key, policy), now_ns)
        };
        TOLD.into_iter().all(is_noted)
    }

    fn just_told(&self, key: &Key, policy: &Policy) -> u64 {
        self.of_client(of_class(JUST_TOLD, Class::of(key.kind.protocol(), 0)), key, policy)
    }

    /// Two tenants may have the same addresses.
    fn of_client(&self, purpose: u8, key: &Key, policy: &Policy) -> u64 {
        let Tuple { source, destination } = self.aliases().real_tuple(key.tuple);
        policy.hasher.extend(policy.hasher.digest(purpose, source, destination), key.network.0.into())
    }
}
