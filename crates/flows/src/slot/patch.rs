//! Moving a slot while it serves. The install and the hand-over are both patches: the first ones carry
//! every record, and later ones what has changed since.

use std::net::SocketAddrV4;

use ferry_wire::config::FIRST_PORT;
use ferry_wire::packet::Protocol;
use ferry_wire::table::Formats;
use ferry_wire::{SlotId, Time};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use super::{Quarantine, Slot, free_port};
use crate::Policy;
use crate::clock::{Clock, Deadline};
use crate::record::{Flow, Record};
use crate::tcp::Tracker;

/// The first byte of a patch.
const VERSION: u8 = 1;
/// A build that brings a new format must keep the one before, or no live tier can be upgraded to it.
pub const FORMATS: Formats = Formats { oldest: VERSION, newest: VERSION };

/// It names flows and never places, so the two tables need not be laid out alike.
#[derive(Serialize, Deserialize)]
struct Patch {
    slot: SlotId,
    clock_ns: u64,
    quarantine: Quarantine,
    deaths: u8,
    /// How large an index the whole slot needs.
    entries: u32,
    removed: Vec<Flow>,
    records: Vec<Record>,
}

/// Why a patch was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PatchError {
    #[error("patch version {0} is not one that this build reads")]
    Version(u8),
    #[error("the patch is malformed")]
    Malformed,
    #[error("the patch is for slot {0}")]
    WrongSlot(SlotId),
    #[error("the record of the flow from {0} is not one that this slot could have")]
    BadRecord(SocketAddrV4),
    #[error("the flow from {0} has the key or the port of another: a patch was skipped or is out of order")]
    Conflict(SocketAddrV4),
    #[error("the slot has no room for more records")]
    Full,
}

impl Slot {
    /// Counts every record as unexported, and each again whenever it changes. It starts over if an
    /// export was under way.
    pub fn begin_export(&mut self) {
        self.table.begin_copy();
    }

    pub fn end_export(&mut self) {
        self.table.end_copy();
    }

    /// How many records have opened, changed or gone since they were last exported. While this is 0, a
    /// copy that has imported every patch in order is the same as this slot.
    pub fn unexported(&self) -> usize {
        self.table.changes_left()
    }

    /// Appends a patch with at most `max_records` of those to `out`.
    pub fn export(&mut self, now: Time, max_records: usize, out: &mut Vec<u8>) {
        let (removed, records) = self.table.take_changes(max_records);
        out.reserve(size_of::<Patch>() + (removed.len() + records.len()) * size_of::<Record>());
        let (clock_ns, entries) = (self.clock.read_ns(now), self.table.entries());
        let Self { id: slot, quarantine, deaths, .. } = *self;
        out.push(VERSION);
        append(&Patch { slot, clock_ns, quarantine, deaths, entries, removed, records }, out);
    }

    /// Applies the next patch to a slot that began [fresh](super::Start::Fresh) and has not served.
    /// After an error the slot is only good for dropping.
    pub fn import(&mut self, patch: &[u8], policy: &Policy, now: Time) -> Result<(), PatchError> {
        let patch = decode(patch)?;
        if patch.slot != self.id {
            return Err(PatchError::WrongSlot(patch.slot));
        }
        self.clock = Clock::set(patch.clock_ns, now);
        (self.quarantine, self.deaths) = (patch.quarantine, patch.deaths);
        self.table.reserve(patch.entries);
        for flow in &patch.removed {
            if let Some(place) = self.table.find(&flow.client_key()) {
                free_port(&mut self.ports, &self.table.remove(place), &policy.pool);
            }
        }
        patch.records.into_iter().try_for_each(|record| self.import_record(record, policy))
    }

    fn import_record(&mut self, record: Record, policy: &Policy) -> Result<(), PatchError> {
        let flow = record.flow;
        let client = flow.client_key().tuple.source;
        if !self.could_have(&record, policy) {
            return Err(PatchError::BadRecord(client));
        }
        match self.table.find(&flow.client_key()) {
            Some(place) if self.table.get(place).flow == flow => {
                self.table.update(place, |old| *old = record)
            }
            None if self.table.is_full() => return Err(PatchError::Full),
            None if !self.has_mapping(&flow) => _ = self.insert(record, &policy.pool),
            _ => return Err(PatchError::Conflict(client)),
        }
        Ok(())
    }

    fn could_have(&self, record: &Record, policy: &Policy) -> bool {
        let (kind, mapping) = (record.flow.kind, record.flow.mapping());
        let is_own_port = || mapping.port() >= FIRST_PORT && !policy.pool.is_foreign(self.id, mapping);
        let state_fits = match kind.protocol() {
            Protocol::Tcp => record.tcp.is_valid(),
            Protocol::Udp | Protocol::Icmp => record.tcp == Tracker::default(),
        };
        state_fits && (!kind.is_nat() || is_own_port())
    }

    fn has_mapping(&self, flow: &Flow) -> bool {
        if flow.kind.is_nat() {
            self.table.find_port(flow.mapping()).is_some()
        } else {
            self.table.find(&flow.server_key()).is_some()
        }
    }

    /// Sums up the slot's state, whatever its layout and its node's clock, so that tests can compare two.
    /// It reads every record.
    pub fn digest(&self) -> u64 {
        let mut buffer = Vec::new();
        let header = digest_of(&(self.id, self.quarantine, self.deaths), &mut buffer);
        self.table.records().fold(header, |sum, record| sum.wrapping_add(digest_of(record, &mut buffer)))
    }
}

fn decode(patch: &[u8]) -> Result<Patch, PatchError> {
    match *patch {
        [VERSION, ref body @ ..] => match postcard::take_from_bytes::<Patch>(body) {
            Ok((patch, [])) if patch.clock_ns < Deadline::LAST_NS => Ok(patch),
            _ => Err(PatchError::Malformed),
        },
        [other, ..] => Err(PatchError::Version(other)),
        [] => Err(PatchError::Malformed),
    }
}

fn append(value: &impl Serialize, out: &mut Vec<u8>) {
    *out = postcard::to_extend(value, std::mem::take(out)).expect("our own types always serialize");
}

fn digest_of(value: &impl Serialize, buffer: &mut Vec<u8>) -> u64 {
    buffer.clear();
    append(value, buffer);
    SipHasher13::new().hash(buffer)
}
