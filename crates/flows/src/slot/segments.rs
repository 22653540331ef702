//! The path of a TCP segment whose connection has a record.

use ferry_wire::packet::Protocol;

use super::Slot;
use crate::clock::Deadline;
use crate::key::Way;
use crate::record::Record;
use crate::table::Place;
use crate::tcp::{Effect, Segment};
use crate::timeouts::Waits;
use crate::{Context, Discard, Lookup, lookup};

/// How long a flow lasts once a segment has crossed its reset, as in Linux's connection tracking.
const CROSSED_RESET_LASTS_NS: u64 = 10_000_000_000;

impl Slot {
    /// For a segment, or an ICMP error about one. An earlier connection may have had this public port towards this remote end,
    /// and another client.
    pub(super) fn check_connection(
        &self,
        place: Place,
        lookup: &Lookup,
        payload: &[u8],
        now_ns: u64,
    ) -> Result<(), Discard> {
        let tcp = &self.table.get(place).tcp;
        let is_its_own = match lookup.key.way {
            Way::ToPublic if lookup.is_error => tcp.client_could_have_sent(lookup::quoted_sequence(payload)?),
            Way::ToPublic => !self.quarantine.wants_proof(now_ns) || tcp.is_proof(&Segment::read(payload)?),
            Way::FromTenant | Way::ToVip | Way::FromBackend => true,
        };
        is_its_own.then_some(()).ok_or(Discard::TcpWindow)
    }

    /// Lets the segment act on its connection, unless it does not fit that. One that was not open is closed, or has just been
    /// given its backend.
    pub(super) fn follow_segment(
        &mut self,
        (place, was_open): (Place, bool),
        lookup: &Lookup,
        segment: &Segment,
        now_ns: u64,
        cx: &mut Context,
    ) -> Result<(), Discard> {
        let way = lookup.key.way;
        if was_open {
            self.check_handshake(place, way, segment, now_ns, cx)?;
        }
        self.check_restart(place, lookup, segment, now_ns, cx)?;
        let answer_by = self.deadline_for_answer(place, way, segment, now_ns, cx);
        self.table
            .update(place, |record| track(record, way, segment, now_ns, &cx.policy.waits))
            .map_err(|why| self.prompt_after_old_answer(place, lookup, segment, why, cx))?;
        let Record { flow, tcp, .. } = self.table.get(place);
        if tcp.is_doubtful_reset(way.is_from_client(), segment) {
            self.doubted_resets.note(flow.client_key(), now_ns, cx);
        }
        if let Some(deadline) = answer_by {
            self.table.update(place, |record| {
                record.tcp.note_retransmission();
                if record.tcp.retransmits_in_vain() {
                    record.deadline = deadline;
                }
            });
        }
        self.hurry_handshake(place, now_ns, cx);
        Ok(())
    }

    /// A server that still has an earlier connection, as in TIME-WAIT, answers a SYN with that one's last ACK. It is reset,
    /// and the client is prompted to send its SYN again. Each SYN earns one such reset, so no limit on strays applies to it.
    #[cold]
    fn prompt_after_old_answer(
        &mut self,
        place: Place,
        lookup: &Lookup,
        segment: &Segment,
        why: Discard,
        cx: &mut Context,
    ) -> Discard {
        let is_answer = why == Discard::NoFlow && !lookup.key.way.is_from_client() && segment.is_bare_ack();
        if !is_answer || !self.table.update(place, |it| it.tcp.take_prompt()) {
            return why;
        }
        cx.prompt_client(self.id, self.table.get(place), self.aliases());
        cx.write_challenge(self.aliases().real_tuple(lookup.key.tuple), segment.reset());
        Discard::OldConnection
    }
}

/// Lets a segment act on its connection's state and deadline. One that is refused changes nothing.
pub(super) fn track(
    record: &mut Record,
    way: Way,
    segment: &Segment,
    now_ns: u64,
    waits: &Waits,
) -> Result<(), Discard> {
    let left_ns = record.deadline.as_ns().saturating_sub(now_ns);
    match record.tcp.track(way.is_from_client(), segment)? {
        Effect::Renew => record.renew(Protocol::Tcp, way, now_ns, waits),
        Effect::Keep => {}
        Effect::Shorten => record.deadline = Deadline::after(now_ns, left_ns.min(waits.transitory_ns)),
        Effect::Linger => record.deadline = Deadline::after(now_ns, left_ns.min(CROSSED_RESET_LASTS_NS)),
    }
    Ok(())
}
