//! A new TCP connection from a port whose last one still has a record.
//!
//! It takes that record over, backend and all, if the last one was seen to end. But it must not get a backend or a public
//! address that takes no new connections. A SYN can be forged, and so can its answer. So a connection that seems live ends
//! only on the word of one of its ends, with a number that no forger knows. If neither gives that word, the two connections
//! share the record. Where they may not, the tier accepts the SYN itself, so as to get the client's word through its firewall.

use ferry_wire::packet::Protocol;

use super::Slot;
use crate::record::Record;
use crate::table::Place;
use crate::tcp::{Restart, Segment};
use crate::{Context, Discard, Lookup};

/// A copy of a SYN reaches the tier no later than this after the rest of its connection.
const COPIES_COME_WITHIN_NS: u64 = 2_000_000_000;

impl Slot {
    /// Whether the packet is a new SYN, and the record's own was never answered. Then there is no connection to keep.
    pub(super) fn is_superseded(&self, place: Place, lookup: &Lookup, payload: &[u8]) -> bool {
        lookup.key.kind.protocol() == Protocol::Tcp
            && lookup.key.way.is_from_client()
            && !lookup.is_error
            && Segment::read(payload).is_ok_and(|it| self.table.get(place).tcp.is_superseded_by(&it))
    }

    /// Stops a restart that may not take the record over, so that a later copy of the SYN opens a flow afresh.
    pub(super) fn check_restart(
        &mut self,
        place: Place,
        lookup: &Lookup,
        segment: &Segment,
        now_ns: u64,
        cx: &mut Context,
    ) -> Result<(), Discard> {
        let from_client = lookup.key.way.is_from_client();
        if !from_client && self.table.get(place).tcp.accepts_old_number(segment) {
            self.table.update(place, |record| record.tcp.doubt_old_number());
        }
        let record @ Record { flow, tcp, .. } = self.table.get(place);
        if from_client && tcp.has_taken_sham_answer(segment) {
            // That connection has no server, so it is reset. The next one has the port.
            self.remove(place, now_ns, cx);
            return Err(Discard::NoFlow);
        }
        let Some(restart) = tcp.restart(from_client, segment) else {
            // A backend that takes no new connections may be dead, and then no answer will show that this is no copy. But a
            // copy has reached the tier before its connection fell silent.
            let renewed_ns = || {
                record.deadline.as_ns().saturating_sub(record.lifetime_ns(Protocol::Tcp, &cx.policy.waits))
            };
            if from_client
                && tcp.repeats_old_number(segment)
                && !cx.policy.would_choose(flow, self.aliases())
                && cx.earliest_ns(now_ns) >= renewed_ns() + COPIES_COME_WITHIN_NS
            {
                self.table.update(place, |record| record.tcp.doubt_old_number());
            }
            return Ok(());
        };
        let may_succeed = cx.policy.would_choose(flow, self.aliases());
        let may_share = tcp.has_asked_in_vain() && may_succeed && !self.quarantine.wants_proof(now_ns);
        match restart {
            Restart::Accepted if tcp.seems_live() && may_share => {
                self.table.update(place, |record| record.tcp.stop_following());
                Ok(())
            }
            _ if may_share => Ok(()),
            // Both ends are asked at once, since the client would otherwise wait a second before it tries again.
            Restart::Accepted if tcp.seems_live() => {
                cx.prompt_client(self.id, self.table.get(place), self.aliases());
                Err(self.challenge(place, lookup, cx))
            }
            Restart::Resent if tcp.seems_live() => Err(self.challenge(place, lookup, cx)),
            _ if may_succeed => Ok(()),
            // The server is reset, like any that has no flow.
            Restart::Accepted => {
                cx.prompt_client(self.id, self.table.get(place), self.aliases());
                self.remove(place, now_ns, cx);
                Err(Discard::NoFlow)
            }
            // The client would give up, and its next connection would fare no better.
            Restart::Refused => Err(Discard::TcpWindow),
            // The server may be dead, so only the client can say that the old connection is over.
            Restart::Resent => Err(self.challenge(place, lookup, cx)),
        }
    }

    /// Asks the packet's sender whether it still has the old connection.
    fn challenge(&mut self, place: Place, lookup: &Lookup, cx: &mut Context) -> Discard {
        let to_client = lookup.key.way.is_from_client();
        let sent = self.aliases().real_tuple(lookup.key.tuple);
        cx.write_challenge(sent, self.table.update(place, |record| record.tcp.challenge(to_client)));
        Discard::OldConnection
    }
}
