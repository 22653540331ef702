//! Tries a packet on a copy of its slot, to see what would become of it.

use ferry_wire::Network;
use ferry_wire::packet::{Protocol, ipv6};
use ferry_wire::trace::Mapping;

use super::Slot;
use crate::Discard::NoFlow;
use crate::{Context, Lookup, Verdict};

/// A worker makes so many traces in a second at most, and copies so many records for them. That is about 2% of its time.
const TRACES_PER_S: u32 = 100;
const COPIED_RECORDS_PER_S: u32 = 500_000;

impl Slot {
    /// Whether the worker can spare the time for a trace. If it can, that time is counted as spent.
    pub fn may_trace(&self, cx: &mut Context) -> bool {
        let per_s = COPIED_RECORDS_PER_S / self.table.counts().records.max(1);
        cx.traces.take(cx.now, per_s.clamp(1, TRACES_PER_S))
    }

    /// Gives the verdict, and for a packet that is forwarded its mapping and the network that it is for. Nothing changes.
    /// A segment of an open connection is taken to be in its window.
    pub fn trace(
        &self,
        lookup: &Lookup,
        packet: &[u8],
        cx: &mut Context,
    ) -> (Verdict, Option<(Mapping, Network)>) {
        let mut slot = self.clone();
        cx.with_copy(|cx| {
            let open = slot.open_mapping(lookup, packet, cx);
            if let Some((_, exit)) = open.filter(|_| lookup.key.kind.protocol() == Protocol::Tcp) {
                return (Verdict::Forward(exit.side()), open);
            }
            let verdict = slot.process(lookup, &mut packet.to_vec(), cx);
            // At ports 53 and 123 the packet is a query, which a flow of another kind does not carry. Its own packets pass.
            if let (Some((_, exit)), Verdict::Reply(_, NoFlow) | Verdict::Discard(NoFlow)) = (open, verdict) {
                return (Verdict::Forward(exit.side()), open);
            }
            let mapping = slot.open_mapping(lookup, packet, cx);
            let mapping = mapping.map(|(it, exit)| (Mapping { is_new: open.is_none(), ..it }, exit));
            (verdict, mapping.filter(|_| matches!(verdict, Verdict::Forward(_))))
        })
    }

    fn open_mapping(
        &mut self,
        lookup: &Lookup,
        packet: &[u8],
        cx: &mut Context,
    ) -> Option<(Mapping, Network)> {
        let pinned = if ipv6::is_ipv6(packet) { self.pin_addresses(lookup, packet, cx) } else { None };
        let key = pinned.or_else(|| self.calling_out(lookup, packet, cx)).unwrap_or(*lookup).key;
        let now_ns = self.clock.read_ns(cx.now);
        let place = self.table.find(&key).filter(|&place| !self.end_if_removed(place, now_ns, cx));
        let flow = place.filter(|&place| self.is_open(place, now_ns, cx)).map(|it| self.table.get(it).flow);
        let mapping = flow.map(|flow| {
            let ends = self.aliases().real_tuple(flow.leaving(key.way));
            (
                Mapping { source: ends.source, destination: ends.destination, is_new: false },
                flow.exit(key.way),
            )
        });
        if pinned.is_some() {
            self.ports.aliases.unpin();
        }
        mapping
    }
}
