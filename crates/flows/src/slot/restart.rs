//! A new TCP connection from a port whose last one still has a record.
//!
//! It usually takes that record over, backend and all. But it must not get a backend or a public address that
//! takes no new connections. Anyone can forge a SYN, so the old flow ends only on the word of one of its ends.

use ferry_wire::packet::Protocol;

use super::Slot;
use crate::record::Record;
use crate::table::Place;
use crate::tcp::{Restart, Segment};
use crate::{Context, Discard, Lookup};

impl Slot {
    /// Whether the packet is a new SYN, and the record's own was never answered. Then there is no connection to keep.
    pub(super) fn is_superseded(&self, place: Place, lookup: &Lookup, payload: &[u8]) -> bool {
        lookup.key.kind.protocol() == Protocol::Tcp
            && lookup.key.way.is_from_client()
            && !lookup.is_error
            && Segment::read(payload).is_ok_and(|it| self.table.get(place).tcp.is_superseded_by(&it))
    }

    /// Stops a restart on a mapping that a new connection would not get, so that a later copy of the SYN chooses afresh.
    pub(super) fn keep_from_retired(
        &mut self,
        place: Place,
        lookup: &Lookup,
        segment: &Segment,
        now_ns: u64,
        cx: &mut Context,
    ) -> Result<(), Discard> {
        let Record { flow, tcp, .. } = self.table.get(place);
        let restart = tcp.restart(lookup.key.way.is_from_client(), segment);
        match restart.filter(|_| !cx.policy.would_choose(flow)) {
            None => Ok(()),
            // The server is reset, like any that has no flow.
            Some(Restart::Accepted) => {
                self.remove(place, now_ns, cx);
                Err(Discard::NoFlow)
            }
            // The client would give up, and its next connection would fare no better.
            Some(Restart::Refused) => Err(Discard::TcpWindow),
            // The server may be dead, so only the client can say that the old connection is over.
            Some(Restart::Resent) => {
                cx.write_challenge(&lookup.key, self.table.update(place, |record| record.tcp.challenge()));
                Err(Discard::OldConnection)
            }
        }
    }
}
