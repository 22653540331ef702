//! The path of any packet that the fast path has left: it finds its flow or is refused, and is rewritten.

use ferry_wire::Network;
use ferry_wire::packet::{Protocol, icmp, icmpv6, ip, ipv6};

use super::Slot;
use crate::key::{Key, Way};
use crate::reply::Owed;
use crate::tcp::Segment;
use crate::{Context, Discard, Lookup, Verdict, folded, rewrite};

impl Slot {
    /// Translates the packet that `lookup` was read from. Unless it is forwarded, no flow is changed.
    #[inline]
    pub fn process(&mut self, lookup: &Lookup, packet: &mut [u8], cx: &mut Context) -> Verdict {
        let pinned = if ipv6::is_ipv6(packet) { self.pin_addresses(lookup, packet, cx) } else { None };
        let reread = pinned.or_else(|| self.calling_out(lookup, packet, cx));
        let verdict = self.translate_or_reject(reread.as_ref().unwrap_or(lookup), packet, cx);
        if pinned.is_some() {
            self.ports.aliases.unpin();
        }
        verdict
    }

    /// Gives an IPv6 packet's addresses their aliases, and returns its lookup with those.
    #[inline(never)]
    pub(super) fn pin_addresses(&mut self, lookup: &Lookup, packet: &[u8], cx: &Context) -> Option<Lookup> {
        let hasher = &cx.policy.hasher;
        let tuple = crate::ipv6::read(packet).ok()?.tuple.map(|end| self.ports.aliases.pin(end, hasher));
        let key = Key { tuple, ..lookup.key };
        Some(Lookup { hash: hasher.key(&key), key, ..*lookup })
    }

    #[inline(always)]
    fn translate_or_reject(&mut self, lookup: &Lookup, packet: &mut [u8], cx: &mut Context) -> Verdict {
        match self.translate(lookup, packet, cx) {
            Ok(exit) => {
                cx.exit = exit;
                Verdict::Forward(exit.side())
            }
            Err(reason @ Discard::OldConnection) => Verdict::Reply(lookup.key.network.side(), reason),
            Err(reason) => self.reject(lookup, packet, reason, cx),
        }
    }

    /// Each of a dead owner's flows is owed an answer. But anyone outside can forge those, so there it answers freely
    /// only as many as that owner can have had.
    #[cold]
    fn reject(&mut self, lookup: &Lookup, packet: &[u8], reason: Discard, cx: &mut Context) -> Verdict {
        let (key, now_ns) = (&lookup.key, self.clock.read_ns(cx.now));
        let may_be_old = lookup.flowless.is_none()
            && (self.quarantine.expects_old_flows(key, cx.earliest_ns(now_ns), &cx.policy)
                || self.awaits_refusal(key, now_ns, cx));
        // A stream that heeds no error must not use up the resets.
        let kind = usize::from(key.kind.protocol() != Protocol::Tcp);
        let verdict = match key.way {
            _ if !may_be_old => cx.reject(lookup, packet, reason, Owed::Nothing),
            Way::FromTenant | Way::FromBackend => cx.reject(lookup, packet, reason, Owed::AtOnce),
            Way::ToVip => {
                let room = cx.room_in_slot(key, self.aliases());
                let answers = &mut self.old_vip_answers[kind];
                let owed = if u64::from(*answers) < room { Owed::AtOnce } else { Owed::AtRate };
                let verdict = cx.reject(lookup, packet, reason, owed);
                *answers = answers.saturating_add(matches!(verdict, Verdict::Reply(..)).into());
                verdict
            }
            Way::ToPublic => {
                // Each port had one flow at most, and its client is told on the other side. A busy port must not use up
                // the first answer of another.
                let (answers, told) = &mut self.old_answers[kind];
                let port = cx.policy.pool.locate(key.tuple.destination).map(|it| folded::compact(it.1));
                let untold = port.filter(|&port| told.next_missing(port) == port);
                let is_owed = untold.is_some() || *answers < cx.policy.pool.ports_of(self.id);
                let owed = if is_owed { Owed::AtOnce } else { Owed::Nothing };
                let verdict = cx.reject(lookup, packet, reason, owed);
                if matches!(verdict, Verdict::Reply(..)) {
                    *answers += 1;
                    untold.into_iter().for_each(|port| told.insert(port));
                }
                return verdict;
            }
        };
        if matches!(verdict, Verdict::Reply(_, Discard::Quarantine)) {
            self.note_refusal(key, packet, cx);
        }
        verdict
    }

    #[inline(always)]
    fn translate(
        &mut self,
        lookup: &Lookup,
        packet: &mut [u8],
        cx: &mut Context,
    ) -> Result<Network, Discard> {
        let bytes = ip::split(packet)?.0.total_bytes();
        let (ip, payload) = ip::split_mut(packet)?;
        if ip.ttl() <= 1 {
            return Err(Discard::TtlExceeded);
        }
        if let Some(reason) = lookup.flowless {
            return Err(reason);
        }
        let now_ns = self.clock.read_ns(cx.now);
        let (protocol, way) = (lookup.key.kind.protocol(), lookup.key.way);
        let found = self.table.find_hashed(lookup.hash, &lookup.key);
        let (place, was_open) = match found.filter(|&place| !self.end_if_removed(place, now_ns, cx)) {
            Some(place)
                if self.is_open(place, now_ns, cx)
                    && !self.is_superseded(place, lookup, payload)
                    && !self.is_drained(place, lookup, payload, cx) =>
            {
                (place, true)
            }
            found => (self.place_stranger(found, lookup, payload, now_ns, cx)?, false),
        };
        let flow = &self.table.get(place).flow;
        let (to, exit) = (flow.leaving(way), flow.exit(way));
        match protocol {
            Protocol::Tcp => self.check_connection(place, lookup, payload, now_ns)?,
            Protocol::Udp | Protocol::Icmp => self.check_datagram(place, lookup, payload, now_ns, cx)?,
        }
        if lookup.is_error {
            // Anyone on the path can send one, so it neither renews a flow nor ends it (RFC 5508 REQ-6).
            let &icmp::Header { kind, code, .. } = icmp::split(payload)?.0;
            let error =
                if let ip::HeaderMut::V6(_) = ip { icmpv6::to_icmp(kind, code) } else { (kind, code) };
            rewrite::error(ip, payload, protocol, lookup.key.tuple, to, self.aliases())?;
            cx.charge = crate::Charge::of(&self.table.get(place).flow, self.aliases(), way, bytes);
            cx.note_error(&lookup.key, self.aliases(), error);
            self.heed_unreachable(place, &lookup.key, error, now_ns, cx);
            return Ok(exit);
        }
        let had_lapsed = self.has_lapsed(place);
        if had_lapsed {
            self.check_revival(place, lookup.key.way, now_ns, cx)?;
        }
        match protocol {
            Protocol::Tcp => {
                self.follow_segment((place, was_open), lookup, &Segment::read(payload)?, now_ns, cx)?
            }
            Protocol::Udp | Protocol::Icmp => {
                self.follow_datagram(place, &lookup.key, payload, now_ns, cx)?
            }
        }
        if had_lapsed && !self.has_lapsed(place) {
            cx.quotas.note_port(self.id, &self.table.get(place).flow, 1);
        }
        rewrite::any_packet(ip, payload, protocol, to, self.aliases())?;
        cx.charge = crate::Charge::of(&self.table.get(place).flow, self.aliases(), way, bytes);
        if let Ok((ip::HeaderMut::V4(ip), payload)) = ip::split_mut(packet) {
            cx.policy.protect_if_hairpinned(ip, payload);
        }
        Ok(exit)
    }
}
