//! Using a port towards the same server before its hold-down has ended, when its last connections closed cleanly.
//!
//! RFC 6888 REQ-8 allows that to a NAT that tracks TCP. A close is *clean* only if the client's FIN came first, and both were
//! acknowledged. The server then keeps no TIME-WAIT, in which it might ignore or hold up the next SYN.
//!
//! The sequence space is cut into *sectors*, and a clean close notes the
//! one in which the client's numbers lay. A SYN takes such a port only if its own number is well ahead of that. A late
//! segment of the old server's then acknowledges a number that is far from any of the new client's, and so does not pass.
//! A reset or a bare SYN need acknowledge nothing, so on such a port those pass only if they are surely the new server's.

use std::cell::Cell;
use std::net::SocketAddrV4;
use std::ops::RangeInclusive;

use ferry_wire::SlotId;

use super::Slot;
use crate::clock::Deadline;
use crate::key::{Key, Kind};
use crate::ports::{ENDED_FLOW, Eighth, Ports, is_paired};
use crate::record::{Flow, Record};
use crate::tcp::Tracker;
use crate::{Context, Policy};

/// The purposes of three digests among the hold-downs. The first is extended by a sector, and ends with the hold-down of its close.
const CLOSED_IN: u8 = 0x82;
/// This ends a millisecond later for each sector, so that the last close's need not be searched for.
const HINT: u8 = 0x84;
const HINT_NS_PER_SECTOR: u64 = 1_000_000;
/// The port was taken early, and an earlier connection's segments may come until then.
const TAKEN_EARLY: u8 = 0x83;

const SECTOR_BITS: u32 = 27;
const SECTORS: u32 = 1 << (32 - SECTOR_BITS);
/// Where the last connection must have ended, in sectors ahead of the SYN's: over 128 MiB and under 2 GiB behind it.
const LAST_CLOSE: RangeInclusive<u32> = SECTORS / 2 + 1..=SECTORS - 2;
/// No earlier one may have ended in these. So the new client can send 256 MiB before it comes to any old number.
const KEPT_CLEAR: [u32; 5] = [SECTORS - 1, 0, 1, 2, 3];

/// A shared address's ports are not taken early in so many eighths, with which an order begins. Nearly all flows have those,
/// and so are spared the notes.
const UNNOTED_EIGHTHS: usize = 3;
/// In a pool of so many shared addresses, a slot has few ports of each, and a host often comes to the later eighths of its own.
const MANY_ADDRESSES: usize = 16;

/// How often a search begins again, if it has met ports with notes and none suits.
const SEARCHES: usize = 3;
/// A search costs as much as some hundred packets do, so a worker makes only so many a second, whoever asks.
const SEARCHES_PER_S: u32 = 2000;

/// For a translated flow that has ended, before its port is held down.
#[inline]
pub(super) fn note_close(
    ports: &mut Ports,
    slot: SlotId,
    deaths: u8,
    record: &Record,
    now_ns: u64,
    cx: &Context,
) {
    let (Record { flow, tcp, .. }, policy) = (record, &cx.policy);
    let Some((first, last)) = tcp.closed_cleanly() else { return };
    // A flow has any other shared port only towards a server for which ports are short.
    let is_usual = || {
        let order = policy.port_order(slot, flow.kind, flow.server(), deaths);
        Eighth::of(flow.mapping(), &policy.pool).is_some_and(|it| order[..UNNOTED_EIGHTHS].contains(&it))
            || policy.pool.shared_addresses() >= MANY_ADDRESSES
                && is_paired(&flow.client_key(), flow.mapping(), policy)
    };
    if last.wrapping_sub(first) >> SECTOR_BITS != 0 || policy.pool.is_shared(flow.mapping()) && is_usual() {
        return;
    }
    let (pair, until) = (
        Pair::new(flow.mapping(), flow.server(), policy),
        record.held_down_until(&policy.waits, cx.age_error),
    );
    // The note would hide an earlier hold-down that has none.
    let is_all_noted = pair.held_until(ports, now_ns).is_none_or(|it| pair.last_sector(it, ports).is_some());
    if is_all_noted && !until.has_passed(now_ns) {
        let sector = last >> SECTOR_BITS;
        ports.hold_downs.insert(pair.closed_in(sector), until);
        let hint = Deadline::after(until.as_ns(), u64::from(sector) * HINT_NS_PER_SECTOR);
        ports.hold_downs.insert(pair.digest(HINT), hint);
    }
}

/// For a record that a new connection is taking over. The old one's numbers are lost, so it gets a hold-down with no note.
pub(super) fn note_restart(ports: &mut Ports, flow: &Flow, now_ns: u64, policy: &Policy) {
    // No port is taken early unless a hold-down outlasts a closed record.
    if flow.kind == Kind::NatTcp && policy.waits.hold_down_ns > policy.waits.closed_ns {
        let digest = Pair::new(flow.mapping(), flow.server(), policy).digest(ENDED_FLOW);
        ports.hold_downs.insert(digest, Deadline::after(now_ns, policy.waits.hold_down_ns));
    }
}

/// A public port and a server.
struct Pair<'a> {
    ends: [SocketAddrV4; 2],
    policy: &'a Policy,
}

impl<'a> Pair<'a> {
    fn new(port: SocketAddrV4, server: SocketAddrV4, policy: &'a Policy) -> Self {
        Self { ends: [port, server], policy }
    }

    fn digest(&self, purpose: u8) -> u64 {
        self.policy.hasher.digest(purpose, self.ends[0], self.ends[1])
    }

    fn closed_in(&self, sector: u32) -> u64 {
        self.policy.hasher.extend(self.digest(CLOSED_IN), (sector % SECTORS).into())
    }

    fn held_until(&self, ports: &Ports, now_ns: u64) -> Option<Deadline> {
        ports.hold_downs.deadline_of(self.digest(ENDED_FLOW)).filter(|it| !it.has_passed(now_ns))
    }

    /// None unless the hold-down that ends then is that of a clean close.
    fn last_sector(&self, until: Deadline, ports: &Ports) -> Option<u32> {
        let later_ns = ports.hold_downs.deadline_of(self.digest(HINT))?.as_ns().checked_sub(until.as_ns())?;
        let sector = (later_ns / HINT_NS_PER_SECTOR) as u32 % SECTORS;
        (ports.hold_downs.deadline_of(self.closed_in(sector))?.as_ns() == until.as_ns()).then_some(sector)
    }

    fn suits(&self, syn: u32, last_sector: u32, ports: &Ports, now_ns: u64) -> bool {
        let sector = syn >> SECTOR_BITS;
        LAST_CLOSE.contains(&(last_sector.wrapping_sub(sector) % SECTORS))
            && KEPT_CLEAR
                .iter()
                .all(|ahead| !ports.hold_downs.contains(self.closed_in(sector + ahead), now_ns))
    }
}

impl Slot {
    /// For a SYN that has found no other port: the one that has rested longest, of some dozens that are looked at.
    #[cold]
    pub(super) fn take_port_early(
        &mut self,
        key: &Key,
        syn: &Tracker,
        now_ns: u64,
        cx: &mut Context,
    ) -> Option<SocketAddrV4> {
        if key.kind != Kind::NatTcp || self.keeps_ports_from(key, cx) {
            return None;
        }
        let (Context { policy, random, early_reuse_searches, now, .. }, server) = (cx, key.tuple.destination);
        let (best, has_met_notes) = (Cell::new(None::<(Deadline, SocketAddrV4)>), Cell::new(false));
        let consider = |port| {
            let pair = Pair::new(port, server, policy);
            if let Some(until) = pair.held_until(&self.ports, now_ns)
                && best.get().is_none_or(|(soonest, _)| until.as_ns() < soonest.as_ns())
                && let Some(last_sector) =
                    pair.last_sector(until, &self.ports).inspect(|_| has_met_notes.set(true))
                && pair.suits(syn.first_number(), last_sector, &self.ports, now_ns)
                && self.table.find_port(port).is_none()
            {
                best.set(Some((until, port)));
            }
            false
        };
        let order = policy.port_order(self.id, key.kind, server, self.deaths);
        for _ in (0..SEARCHES).take_while(|_| early_reuse_searches.take(*now, SEARCHES_PER_S)) {
            self.ports.choose_for(key, order.into_iter(), policy, random, consider);
            if best.get().is_some() || !has_met_notes.get() {
                break;
            }
        }
        let (until, port) = best.get()?;
        self.ports.hold_downs.insert(Pair::new(port, server, policy).digest(TAKEN_EARLY), until);
        Some(port)
    }

    /// Whether segments of another client's connection may still come for this flow's port. No new SYN then takes the record
    /// over, since the port was chosen for the number of the first.
    pub(super) fn is_taken_early(&self, flow: &Flow, now_ns: u64, policy: &Policy) -> bool {
        flow.kind == Kind::NatTcp
            && self
                .ports
                .hold_downs
                .contains(Pair::new(flow.mapping(), flow.server(), policy).digest(TAKEN_EARLY), now_ns)
    }
}
