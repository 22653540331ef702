//! The path of a UDP datagram or an echo whose flow has a record.

use ferry_wire::packet::{icmp, ipv4, udp};

use super::Slot;
use crate::key::{Key, Way};
use crate::queries::Id;
use crate::record::Record;
use crate::table::Place;
use crate::timeouts::Waits;
use crate::{Context, Discard, Lookup, Policy};

impl Slot {
    /// Stops a packet, or an ICMP error about one, that may belong to an earlier flow with the same addresses.
    pub(super) fn check_datagram(
        &mut self,
        place: Place,
        lookup: &Lookup,
        payload: &[u8],
        now_ns: u64,
        cx: &mut Context,
    ) -> Result<(), Discard> {
        if self.is_late(now_ns, cx) {
            self.check_late_packet(place, now_ns, cx)?;
        }
        let may_answer_another = match lookup.key.way {
            Way::ToPublic => {
                self.check_age(place, now_ns, cx)?;
                self.may_answer_earlier_query(place, lookup, payload, now_ns, cx)
            }
            Way::FromBackend => self.may_answer_other_vip(place, lookup, payload, now_ns, cx),
            Way::FromTenant | Way::ToVip => {
                return self.check_sent_since_refusal(place, &lookup.key, now_ns, cx);
            }
        };
        if may_answer_another {
            self.follow_stream(lookup, payload, now_ns, cx);
            return is_tiers_own_error(lookup, payload, &cx.policy).then_some(()).ok_or(Discard::NoFlow);
        }
        Ok(())
    }

    /// A reply to UDP or an echo names no flow. If it was in the tier before this one opened, it answers an earlier
    /// flow that had the same port and remote end. So it passes only if it came later, whatever any clock has done.
    fn check_age(&self, place: Place, now_ns: u64, cx: &Context) -> Result<(), Discard> {
        let opened_ns = self.table.get(place).tcp.opened_ns();
        let is_earlier = |arrived_ns| opened_ns > arrived_ns + cx.age_error.as_nanos() as u64;
        match is_earlier(cx.earliest_ns(now_ns)) {
            false => Ok(()),
            true if is_earlier(cx.latest_ns(now_ns)) => Err(Discard::NoFlow),
            true => Err(Discard::DoubtfulAge),
        }
    }

    /// Lets the packet act on its flow, unless it may not use that.
    pub(super) fn follow_datagram(
        &mut self,
        place: Place,
        key: &Key,
        payload: &[u8],
        now_ns: u64,
        cx: &mut Context,
    ) -> Result<(), Discard> {
        self.check_kind(place, key, payload, now_ns, cx)?;
        self.check_query(place, key.way, payload, now_ns, cx)?;
        self.table.update(place, |record| track(record, key.way, payload, now_ns, &cx.policy.waits));
        Ok(())
    }
}

/// Lets a packet act on its flow's state and deadline.
fn track(record: &mut Record, way: Way, payload: &[u8], now_ns: u64, waits: &Waits) {
    if way == Way::FromBackend {
        record.tcp.note_answer();
    }
    if record.counts_queries() {
        let (port, was_brief) = (record.flow.server().port(), record.tcp.queries().is_brief());
        record.tcp.note_query(way, Id::of(payload, port), now_ns);
        // A flow that lasts longer only by its server's word is a listener from then on.
        if way == Way::ToPublic && was_brief && !record.tcp.queries().is_brief() && !record.is_lookup() {
            record.tcp.note_answer();
        }
    }
    if record.is_lookup() {
        record.renew_lookup(way, now_ns, waits);
    } else {
        record.renew(record.flow.kind.protocol(), way, now_ns, waits);
    }
}

/// Whether this is a refusal or a notice from one of the tier's own VIPs, which quotes no data. That speaks of the VIP's flow
/// from this port, whichever query has opened it, and shows nothing of an earlier client.
fn is_tiers_own_error(lookup: &Lookup, message: &[u8], policy: &Policy) -> bool {
    let quoted = || Some(ipv4::split_quoted(icmp::split(message).ok()?.1).ok()?.2);
    lookup.is_error
        && lookup.key.way == Way::ToPublic
        && policy.has_address((*lookup.key.tuple.source.ip()).into())
        && quoted().is_some_and(|it| it.len() == size_of::<udp::Header>())
}
