//! A worker's part when a switch [catches up](crate::switch::catch_up): it says how far it has come, and sends its table.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ferry_wire::catch_up::{PART_BYTES, TablePart, TableQuery, TableStatus, WINDOW_BYTES};
use ferry_wire::datagram::Header;
use ferry_wire::format::FIRST_TAGGED;
use ferry_wire::table::Version;
use ferry_wire::{Incarnation, NodeId, Peer, SwitchId, Time};

use super::{Life, State};

#[derive(Default)]
pub struct TableService {
    /// The latest life of each switch that has spoken to this worker, and the first process that was heard in it.
    lives: BTreeMap<SwitchId, (Incarnation, Option<u32>)>,
    /// Kept while switches ask for it, since a large table takes milliseconds to encode.
    encoded: Option<Encoded>,
    announce_at: Time,
    /// The switches that were silent at the last look. All are to a worker that has just woken.
    silent: Vec<SwitchId>,
}

struct Encoded {
    version: Version,
    bytes: Vec<u8>,
    wanted_at: Time,
}

impl TableService {
    pub fn note_life(&mut self, switch: SwitchId, life: Incarnation, process: Option<u32>) {
        let known = self.lives.entry(switch).or_default();
        if known.0 < life {
            *known = (life, process);
        }
    }
}

impl Life<'_> {
    #[cold]
    pub(super) fn handle_table_query(&mut self, switch: SwitchId, query: TableQuery) {
        let TableQuery { process, address, offset } = query;
        let Some(offset) = offset else { return self.send_status(switch, address, Some(process)) };
        let (State { table_service, words, .. }, table) = (&mut *self.state, self.membership.table());
        table_service.encoded.take_if(|it| offset == 0 && it.version < table.version);
        let encode =
            || Encoded { version: table.version, bytes: ferry_wire::encode(table), wanted_at: self.now };
        let Encoded { version, bytes, wanted_at } = table_service.encoded.get_or_insert_with(encode);
        *wanted_at = self.now;
        let parts = bytes.get(offset as usize..).unwrap_or_default().chunks(PART_BYTES);
        for (part, offset) in parts.take(WINDOW_BYTES / PART_BYTES).zip((offset..).step_by(PART_BYTES)) {
            let part =
                TablePart { version: *version, whole_bytes: bytes.len() as u32, offset, bytes: part.into() };
            words.push(path_to(switch, address), |out| Header::TablePart.write_with(&part, out));
        }
    }

    /// With no leader, a switch that does not answer may be starting from a file that is too old to list this worker.
    pub(super) fn poll_table_service(&mut self) {
        let State { table_service, lease, directory, timing, .. } = &mut *self.state;
        if self.now < table_service.announce_at {
            return;
        }
        table_service.announce_at = self.now + timing.lease_round();
        table_service.encoded.take_if(|it| self.now - it.wanted_at > timing.lease);
        let is_unled =
            lease.has_lost_its_leader(self.now, timing) && self.membership.table().format > FIRST_TAGGED;
        let silent = if is_unled { lease.silent_switches(self.now, directory) } else { Vec::new() };
        let before = std::mem::replace(&mut table_service.silent, silent);
        let is_silent = |id| [&before, &table_service.silent].iter().all(|it| it.binary_search(&id).is_ok());
        for (id, address) in Vec::from_iter(directory.addresses().filter(|&(id, _)| is_silent(id))) {
            self.send_status(id, address, None);
        }
    }

    fn send_status(&mut self, switch: SwitchId, address: SocketAddr, answers: Option<u32>) {
        let status = TableStatus {
            answers,
            address: self.membership.address(),
            version: self.membership.version(),
            format: self.membership.table().format,
            has_lease: self.state.lease.holds(self.now),
            life: self.state.table_service.lives.get(&switch).copied().unwrap_or_default(),
        };
        self.state.words.push(path_to(switch, address), |out| Header::TableStatus.write_with(&status, out));
    }
}

fn path_to(switch: SwitchId, address: SocketAddr) -> (Peer, SocketAddr) {
    (Peer::any_life_of(NodeId::Switch(switch)), address)
}
