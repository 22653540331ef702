//! A worker's part when a switch [catches up](crate::switch::catch_up): it says how far it has come, and sends its table.

mod state;

use ferry_wire::catch_up::{PART_BYTES, TablePart, TableQuery, TableStatus, WINDOW_BYTES};
use ferry_wire::datagram::Header;
use ferry_wire::{NodeId, Peer, SwitchId, Time};

use self::state::Encoded;
pub use self::state::TableService;
use super::{Handler, State};

impl Handler<'_> {
    #[cold]
    pub(super) fn handle_table_query(&mut self, switch: SwitchId, query: TableQuery) {
        let State { table_service: TableService(encoded), words, lease, timing, .. } = &mut *self.state;
        let (table, to) =
            (self.membership.table(), (Peer::any_life_of(NodeId::Switch(switch)), query.address));
        let Some(offset) = query.offset else {
            let status = TableStatus {
                answers: query.process,
                address: self.membership.address(),
                version: table.version,
                has_lease: lease.holds(self.now),
                known: lease.known_life(switch),
            };
            return words.push(to, |out| Header::TableStatus.write_with(&status, out));
        };
        encoded.take_if(|it| offset == 0 && it.version < table.version);
        let &mut Encoded { version, format, ref bytes, ref mut kept_until } =
            encoded.get_or_insert_with(|| Encoded {
                version: table.version,
                format: table.format,
                bytes: ferry_wire::encode(table),
                kept_until: Time::ZERO,
            });
        *kept_until = self.now + timing.lease;
        let parts = bytes.get(offset as usize..).unwrap_or_default().chunks(PART_BYTES);
        for (part, offset) in parts.take(WINDOW_BYTES / PART_BYTES).zip((offset..).step_by(PART_BYTES)) {
            let part =
                TablePart { version, format, whole_bytes: bytes.len() as u32, offset, bytes: part.into() };
            words.push(to, |out| Header::TablePart.write_with(&part, out));
        }
    }
}
