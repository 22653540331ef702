//! Moving a slot while it serves. The pre-copy and the final copy are both patches: the first ones carry
//! every record, and later ones what has changed since.

use std::borrow::Cow;
use std::net::{Ipv6Addr, SocketAddrV4};

use ferry_wire::config::FIRST_PORT;
use ferry_wire::format::is_default;
use ferry_wire::packet::{Protocol, ip};
use ferry_wire::table::Version;
use ferry_wire::{DecodeError, SlotId, Time, VERSION, decode, encode, fixed};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use zerocopy::{Immutable, IntoBytes, KnownLayout, TryFromBytes};

use super::layout::{Column, FLOW, RECORD};
use super::shares::is_short_of_ports;
use super::{Slot, free_port, take_port};
use crate::Policy;
use crate::aliases::is_alias;
use crate::clock::{Clock, Deadline};
use crate::expiring::Entry;
use crate::quarantine::Quarantine;
use crate::record::{Flow, Record};
use crate::silent_switches::GivenUp;

const PREFETCHED_RECORDS: usize = 32;

/// A patch is this header and then four lists: the flows that were removed, the records, the hold-downs and the streams.
/// After them come the three addresses of each IPv6 record, whose aliases stay the same in the copy.
/// The lists name flows and never places, so the two tables need not be laid out alike.
#[derive(Serialize, Deserialize)]
struct Header {
    slot: SlotId,
    clock_ns: u64,
    quarantine: Quarantine,
    answered_ns: u64,
    given_up: GivenUp,
    deaths: u8,
    /// What the whole slot needs room for.
    whole_records: u32,
    whole_ports: u32,
    /// Of each of the four lists.
    lengths: [u32; 4],
    removals_applied: Version,
    /// The encoded [`Additions`], or nothing if there are none, as in format 7. The fields above have a fixed layout, which never changes.
    additions: Vec<u8>,
}

/// What the formats after 7 add to a header, with tagged fields. Most final copies are only a few records long, and
/// tags for the whole header would cost more than those.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Additions {
    /// What each item of the first list has, and of the second.
    flow_fields: Vec<Column>,
    record_fields: Vec<Column>,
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
        self.ports.hold_downs.begin_copy();
        self.ports.streams.begin_copy();
    }

    pub fn end_export(&mut self) {
        self.table.end_copy();
        self.ports.hold_downs.end_copy();
        self.ports.streams.end_copy();
    }

    /// How many records have opened, changed or gone since they were last exported, with several digests counting
    /// as one. While this is 0, a copy that has imported every patch in order is the same as this slot.
    pub fn unexported(&self) -> usize {
        self.table.changes_left() + self.ports.hold_downs.changes_left() + self.ports.streams.changes_left()
    }

    /// Appends a patch with at most `max_records` of those to `out`.
    pub fn export(&mut self, now: Time, max_records: usize, out: &mut Vec<u8>) {
        self.export_as(VERSION, now, max_records, out);
    }

    /// The same, without the fields that came after `format`.
    pub fn export_as(&mut self, format: u8, now: Time, max_records: usize, out: &mut Vec<u8>) {
        let (removed, places) = self.table.take_changes(max_records);
        let mut left = max_records - removed.len() - places.len();
        let hold_downs = self.ports.hold_downs.take_changes(&mut left);
        let streams = self.ports.streams.take_changes(&mut left);
        let additions = Additions {
            flow_fields: FLOW.listed_columns(format),
            record_fields: RECORD.listed_columns(format),
        };
        let header = Header {
            slot: self.id,
            clock_ns: self.clock.read_ns(now),
            quarantine: self.quarantine,
            answered_ns: self.answered_ns,
            given_up: self.given_up,
            deaths: self.deaths,
            removals_applied: self.removals_applied,
            whole_records: self.table.counts().records,
            whole_ports: self.table.counts().ports,
            lengths: [removed.len(), places.len(), hold_downs.len(), streams.len()]
                .map(|length| length as u32),
            additions: if is_default(&additions) { Vec::new() } else { encode(&additions) },
        };
        let lists = [removed.as_bytes(), hold_downs.as_bytes(), streams.as_bytes()];
        let list_bytes: usize = lists.iter().map(|list| list.len()).sum();
        out.reserve(size_of::<Header>() + list_bytes + places.len() * size_of::<Record>());
        fixed::append(&header, out);
        FLOW.write(format, removed.iter().map(IntoBytes::as_bytes), out);
        RECORD.write(format, places.iter().map(|&place| self.table.get(place).as_bytes()), out);
        out.extend_from_slice(hold_downs.as_bytes());
        out.extend_from_slice(streams.as_bytes());
        if self.aliases().entries().next().is_some() {
            let flows = places.iter().map(|&place| &self.table.get(place).flow).filter(|flow| flow.is_ipv6());
            for end in flows.flat_map(Flow::all_ends) {
                out.extend_from_slice(&ip::to_ipv6(self.aliases().real(end).ip()).octets());
            }
        }
    }

    /// Applies the next patch to a slot that began [fresh](super::Start::Fresh) and has not served.
    /// After an error the slot is only good for dropping.
    pub fn import(&mut self, patch: &[u8], policy: &Policy, now: Time) -> Result<(), PatchError> {
        let (header, [removed, records, hold_downs, streams, addresses]) = split(patch)?;
        if header.slot != self.id {
            return Err(PatchError::WrongSlot(header.slot));
        }
        self.clock = Clock::set(header.clock_ns, now);
        (self.quarantine, self.answered_ns, self.deaths) =
            (header.quarantine, header.answered_ns, header.deaths);
        self.given_up = header.given_up;
        self.removals_applied = header.removals_applied;
        self.table.reserve(header.whole_records, header.whole_ports);
        // While the table is empty one step is the whole count, and records are then counted as they come.
        if is_short_of_ports(header.whole_ports.into(), &policy.pool) {
            self.table.count_on(&policy.tenants, policy.pool.live_ports_per_slot());
        }
        for flow in read::<Flow>(&removed) {
            if let Some(place) = self.table.find(&flow?.client_key()) {
                free_port(&mut self.ports, &self.table.remove(place).flow, &policy.pool);
            }
        }
        let mut addresses = &addresses[..];
        // The records of a slot's first pass go to memory that has just been made ready. Later ones change cold records.
        let may_change_some =
            self.table.counts().records.saturating_add(header.lengths[1]) > header.whole_records;
        for batch in records.chunks(PREFETCHED_RECORDS * size_of::<Record>()) {
            if may_change_some {
                self.prefetch_earlier_copies(batch, policy);
            }
            for record in read::<Record>(batch) {
                let record = record?;
                if record.flow.all_ends().into_iter().any(is_alias) {
                    self.import_ipv6_record(record, &mut addresses, policy)?;
                } else {
                    self.import_record(record, policy)?;
                }
            }
        }
        if !addresses.is_empty() {
            return Err(PatchError::Malformed);
        }
        read(&hold_downs).try_for_each(|entry| entry.map(|entry| self.ports.hold_downs.import(*entry)))?;
        read(&streams).try_for_each(|entry| entry.map(|entry| self.ports.streams.import(*entry)))
    }

    fn prefetch_earlier_copies(&self, batch: &[u8], policy: &Policy) {
        let mut hashes = [0; PREFETCHED_RECORDS];
        for (hash, record) in hashes.iter_mut().zip(read::<Record>(batch).flatten()) {
            *hash = policy.hasher.key(&record.flow.client_key());
        }
        let hashes = &hashes[..batch.len() / size_of::<Record>()];
        hashes.iter().for_each(|&hash| self.table.prefetch_index(hash));
        hashes.iter().for_each(|&hash| self.table.prefetch_record(self.table.guess(hash)[0]));
    }

    /// Takes the record's addresses from the front of `addresses`.
    #[inline(never)]
    fn import_ipv6_record(
        &mut self,
        record: &Record,
        addresses: &mut &[u8],
        policy: &Policy,
    ) -> Result<(), PatchError> {
        for end in record.flow.all_ends() {
            let address;
            (address, *addresses) = addresses.split_first_chunk::<16>().ok_or(PatchError::Malformed)?;
            if !is_alias(end) || record.flow.kind.is_nat() {
                return Err(PatchError::BadRecord(record.flow.client()));
            }
            if !self.ports.aliases.pin_as(*end.ip(), Ipv6Addr::from(*address), &policy.hasher) {
                return Err(PatchError::Conflict(record.flow.client()));
            }
        }
        self.import_record(record, policy)?;
        self.ports.aliases.unpin();
        Ok(())
    }

    /// The record is read where it lies in the patch, and copied once.
    #[inline(always)]
    fn import_record(&mut self, record: &Record, policy: &Policy) -> Result<(), PatchError> {
        let flow = &record.flow;
        if !self.could_have(record, policy) {
            return Err(PatchError::BadRecord(flow.client()));
        }
        match self.table.try_insert(record) {
            Ok(_) => take_port(&mut self.ports, flow, &policy.pool),
            Err(Some(place)) if self.table.get(place).flow == *flow => {
                self.table.update(place, |old| *old = *record)
            }
            Err(Some(_)) => return Err(PatchError::Conflict(flow.client())),
            Err(None) => return Err(PatchError::Full),
        }
        Ok(())
    }

    #[inline]
    fn could_have(&self, record: &Record, policy: &Policy) -> bool {
        let (kind, mapping) = (record.flow.kind, record.flow.mapping());
        let is_own_port = || mapping.port() >= FIRST_PORT && !policy.pool.is_foreign(self.id, mapping);
        let state_fits = match kind.protocol() {
            Protocol::Tcp => record.tcp.is_valid(),
            Protocol::Udp | Protocol::Icmp => record.tcp.is_connectionless(),
        };
        state_fits && (!kind.is_nat() || is_own_port())
    }

    /// Sums up the slot's state, whatever its layout and its node's clock, so that tests can compare two.
    /// It reads every record.
    pub fn digest(&self, now: Time) -> u64 {
        let now_ns = self.clock.read_ns(now);
        let header = fixed::encode(&(self.id, self.quarantine, self.deaths));
        let hash = |bytes: &[u8]| SipHasher13::new().hash(bytes);
        let entries = self.ports.hold_downs.entries().chain(self.ports.streams.entries());
        let hold_downs = entries.filter(|entry| !entry.is_due(now_ns));
        (self.table.records().map(|record| hash(record.as_bytes())))
            .chain(hold_downs.map(|entry| hash(entry.as_bytes())))
            .chain(self.aliases().entries().map(|entry| hash(&fixed::encode(&entry))))
            .fold(hash(&header), u64::wrapping_add)
    }
}

/// The bytes of each list, as its items lie in this build's memory.
type Lists<'a> = [Cow<'a, [u8]>; 5];

fn split(patch: &[u8]) -> Result<(Header, Lists<'_>), PatchError> {
    let (header, mut rest) = fixed::take::<Header>(patch).map_err(|error| match error {
        DecodeError::Version(other) => PatchError::Version(other),
        DecodeError::Malformed(_) => PatchError::Malformed,
    })?;
    let mut lists = || {
        let Additions { flow_fields, record_fields } = if header.additions.is_empty() {
            Additions::default()
        } else {
            decode(&header.additions).ok()?
        };
        let [removed, records, hold_downs, streams] = header.lengths;
        let lists = [
            FLOW.read(&flow_fields, removed, &mut rest)?,
            RECORD.read(&record_fields, records, &mut rest)?,
            rest.split_off(..hold_downs as usize * size_of::<Entry<4>>())?.into(),
            rest.split_off(..streams as usize * size_of::<Entry<4>>())?.into(),
            rest.into(),
        ];
        (header.clock_ns < Deadline::LAST_NS && header.given_up.is_possible_at(header.clock_ns))
            .then_some(lists)
    };
    lists().map(|lists| (header, lists)).ok_or(PatchError::Malformed)
}

fn read<'a, T: TryFromBytes + KnownLayout + Immutable + 'a>(
    list: &'a [u8],
) -> impl Iterator<Item = Result<&'a T, PatchError>> {
    list.chunks_exact(size_of::<T>())
        .map(|item| T::try_ref_from_bytes(item).map_err(|_| PatchError::Malformed))
}
