//! Reassembly of the fragments that reach a switch (RFC 791, section 3.2, and RFC 8200, section 4.5).
//!
//! Only a first fragment has ports, so a packet must be whole before it can be steered. Fragments wait here before they
//! are accepted, and anyone can send them. So memory and time are bounded, and the oldest packet gives way. A packet's
//! fragments are sent back to back, so a flood must fill the whole buffer between two of them to harm it.
//!
//! Invariants: a packet's pieces never overlap, and `bytes` is the sum of the packets' costs.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use ferry_flows::Spacing;
use ferry_wire::packet::ecn::Ecn;
use ferry_wire::packet::ip::{self, Fragment};
use ferry_wire::routes::Routes;
use ferry_wire::{TenantId, Time};

use crate::tally::Tally;

/// Short, so that a leftover is gone before its sender uses the same identification again (RFC 4963).
const TIMEOUT: Duration = Duration::from_secs(1);
const MOST_BYTES: usize = 16 << 20;
/// What a piece is charged beside its own bytes. It covers the packet's entries too.
const OVERHEAD_BYTES: usize = 512;
/// Enough for the largest packet at an MTU of 576.
const MOST_PIECES: usize = 128;
/// How many others of the same two hosts may come between fragments that are near, as with Linux's `ipfrag_max_dist`.
const MOST_BETWEEN: u32 = 64;
/// What a fragment that never became part of a packet is counted under.
const REASON: &str = "fragment";

/// In place of the peer, for fragments that may be joined whichever peer has brought them.
pub(super) const ANY_ROUTER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::UNSPECIFIED);

/// The peer, the VNI and the named tenant, so that nobody can add to another's packets; then the source and destination.
type Hosts = (IpAddr, u32, Option<TenantId>, IpAddr, IpAddr);
/// With the identification.
type Key = (Hosts, u32);

#[derive(Default)]
pub(super) struct Fragments {
    /// Each waiting packet's serial number.
    serials: BTreeMap<Key, u64>,
    /// By serial number, and so oldest first.
    waiting: BTreeMap<u64, Partial>,
    next_serial: u64,
    bytes: usize,
    /// How many fragments have come between two hosts, for as long as any of their packets waits.
    counts: BTreeMap<Hosts, u32>,
}

struct Partial {
    key: Key,
    /// When its first piece was read, and when that had reached the host.
    began: Time,
    arrived_at: Time,
    /// That of the first fragment, with its options or extension headers.
    header: Vec<u8>,
    /// Each with its offset, in order.
    pieces: Vec<(usize, Box<[u8]>)>,
    received_bytes: usize,
    /// The payload's length, once the last fragment has come.
    end: Option<usize>,
    /// The count of its hosts' fragments at its latest piece.
    count: Option<u32>,
    spacing: Spacing,
    largest_bytes: u16,
    is_congested: bool,
    is_not_ecn_capable: bool,
}

pub(super) struct Whole {
    pub packet: Vec<u8>,
    pub spacing: Spacing,
    /// Of its fragments.
    pub largest_bytes: u16,
}

/// A fragment contradicts the others, or itself. An overlap could show a filter one packet and a host another (RFC 1858).
struct Inconsistent;

impl Fragments {
    /// Takes a fragment whose header is sound. Returns the whole packet if it was the last to be missing.
    pub fn add(
        &mut self,
        (now, arrived_at): (Time, Time),
        (peer, vni): (IpAddr, u32),
        fragment: &[u8],
        routes: &Routes,
        dropped: &mut Tally,
    ) -> Option<Whole> {
        let Some(((ip, _), place)) =
            ip::split(fragment).ok().zip(Fragment::of(fragment).filter(|it| !it.is_whole()))
        else {
            dropped.count(REASON);
            return None;
        };
        self.expire(now, dropped);
        let tenant = routes.longest(vni, ip.source()).and_then(|(_, route)| route.network.named_tenant());
        let hosts = (peer, vni, tenant, ip.source(), ip.destination());
        let key = (hosts, place.identification);
        // A switch that wakes from a stall reads together what came seconds apart.
        if let Some(&serial) =
            self.serials.get(&key).filter(|it| arrived_at - self.waiting[it].arrived_at >= TIMEOUT)
        {
            self.remove(serial).iter().flat_map(|it| &it.pieces).for_each(|_| dropped.count(REASON));
        }
        let serial = *self.serials.entry(key).or_insert(self.next_serial);
        self.next_serial += 1;
        let partial = self.waiting.entry(serial).or_insert_with(|| Partial::new(key, now, arrived_at));
        let count = self.counts.entry(hosts).or_default();
        *count = count.wrapping_add(1);
        partial.note_spacing(*count);
        let before = partial.cost();
        let added = partial.add(place, ip.ecn(), &fragment[..ip.total_bytes()]);
        self.bytes += partial.cost() - before;
        if added.is_ok() && partial.end != Some(partial.received_bytes) {
            return None;
        }
        let partial = self.remove(serial)?;
        let whole = added.as_ref().ok().and_then(|()| partial.join());
        if whole.is_none() {
            (0..partial.pieces.len() + usize::from(added.is_err())).for_each(|_| dropped.count(REASON));
        }
        Some(Whole { packet: whole?, spacing: partial.spacing, largest_bytes: partial.largest_bytes })
    }

    /// Drops the packets that have waited too long, or that there is no room for.
    pub fn expire(&mut self, now: Time, dropped: &mut Tally) {
        while let Some((&serial, oldest)) = self.waiting.first_key_value()
            && (now - oldest.began >= TIMEOUT || self.bytes > MOST_BYTES)
        {
            oldest.pieces.iter().for_each(|_| dropped.count(REASON));
            self.remove(serial);
        }
        debug_assert!(
            self.serials.len() == self.waiting.len() && (self.bytes == 0) == self.waiting.is_empty()
        );
    }

    /// Drops the packets that `which` picks, by when each began to wait, its VNI and its source.
    pub fn drop_those(&mut self, dropped: &mut Tally, which: impl Fn(Time, u32, IpAddr) -> bool) {
        let is_picked =
            |&Partial { key: ((_, vni, _, source, _), _), began, .. }: &Partial| which(began, vni, source);
        let picked = self.waiting.iter().filter(|(_, it)| is_picked(it)).map(|(&serial, _)| serial);
        for serial in Vec::from_iter(picked) {
            self.remove(serial).iter().flat_map(|it| &it.pieces).for_each(|_| dropped.count(REASON));
        }
    }

    fn remove(&mut self, serial: u64) -> Option<Partial> {
        let partial = self.waiting.remove(&serial)?;
        self.serials.remove(&partial.key);
        let (hosts, _) = partial.key;
        if self.serials.range((hosts, 0)..=(hosts, u32::MAX)).next().is_none() {
            self.counts.remove(&hosts);
        }
        self.bytes -= partial.cost();
        Some(partial)
    }
}

impl Partial {
    fn new(key: Key, began: Time, arrived_at: Time) -> Self {
        let (header, pieces) = Default::default();
        Self {
            key,
            began,
            arrived_at,
            header,
            pieces,
            received_bytes: 0,
            end: None,
            count: None,
            spacing: Spacing::Near,
            largest_bytes: 0,
            is_congested: false,
            is_not_ecn_capable: false,
        }
    }

    fn note_spacing(&mut self, count: u32) {
        if self.count.replace(count).is_some_and(|last| count.wrapping_sub(last) > MOST_BETWEEN + 1) {
            self.spacing = Spacing::Scattered;
        }
    }

    fn cost(&self) -> usize {
        self.received_bytes + self.pieces.len() * OVERHEAD_BYTES
    }

    fn add(&mut self, place: Fragment, ecn: Ecn, fragment: &[u8]) -> Result<(), Inconsistent> {
        let (header, payload) = fragment.split_at(place.header_bytes);
        let (start, end, is_last) = (place.offset, place.offset + payload.len(), place.is_last);
        let at = self.pieces.partition_point(|(offset, _)| *offset < start);
        let (earlier, later) = (self.pieces[..at].last(), self.pieces.get(at));
        // The network has doubled it.
        if later.is_some_and(|(offset, bytes)| *offset == start && **bytes == *payload) {
            return Ok(());
        }
        let overlaps = earlier.is_some_and(|(offset, bytes)| offset + bytes.len() > start)
            || later.is_some_and(|(offset, _)| *offset < end);
        let fits = match is_last {
            true => self.end.is_none() && later.is_none(),
            false => payload.len().is_multiple_of(8) && self.end.is_none_or(|last| end < last),
        };
        if overlaps || !fits || payload.is_empty() || self.pieces.len() == MOST_PIECES {
            return Err(Inconsistent);
        }
        if start == 0 {
            self.header = header.to_vec();
        }
        self.pieces.insert(at, (start, payload.into()));
        self.received_bytes += payload.len();
        self.largest_bytes = self.largest_bytes.max(fragment.len().try_into().unwrap_or(u16::MAX));
        self.end = self.end.or(is_last.then_some(end));
        self.is_congested |= ecn == Ecn::Congested;
        self.is_not_ecn_capable |= ecn == Ecn::NotCapable;
        Ok(())
    }

    /// None if it is longer than IP allows, or has a congestion mark that its sender would not heed (RFC 3168, section 5.3).
    fn join(&self) -> Option<Vec<u8>> {
        let mut packet = self.header.clone();
        self.pieces.iter().for_each(|(_, bytes)| packet.extend_from_slice(bytes));
        // It loses "don't fragment", or keeps its Fragment header, so that it can be cut up again on its way out.
        Fragment::place(&mut packet, 0, true).ok()?;
        if self.is_congested {
            ip::split_mut(&mut packet).ok()?.0.set_ecn(Ecn::Congested);
        }
        (!(self.is_congested && self.is_not_ecn_capable)).then_some(packet)
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::packet::build::{Packet, Transport};
    use ferry_wire::packet::fragment;
    use ferry_wire::packet::ipv4::{self, MORE_FRAGMENTS};
    use proptest::prelude::*;

    use super::*;

    const PEER: (IpAddr, u32) = (IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

    fn edited(mut packet: Vec<u8>, edit: impl FnOnce(&mut ipv4::Header)) -> Vec<u8> {
        let mut ip = *ipv4::split_quoted(&packet).unwrap().0;
        edit(&mut ip);
        ip.write_with_checksum(&mut packet[..20]);
        packet
    }

    fn packet(identification: u16, bytes: usize) -> Vec<u8> {
        let [source, destination] = ["10.0.0.1:9", "192.0.2.1:9"].map(|end| end.parse().unwrap());
        let payload = Vec::from_iter((28..bytes).map(|at| (at % 251) as u8));
        let packet = Packet { source, destination, transport: Transport::Udp, payload: &payload }.to_vec();
        edited(packet, |ip| (ip.fragment, ip.identification) = (0.into(), identification.into()))
    }

    fn pieces(packet: &[u8], mtu: usize) -> Vec<Vec<u8>> {
        let mut pieces = Vec::new();
        fragment::split(packet, mtu, |piece| pieces.push(piece.to_vec()));
        assert!(pieces.iter().all(|piece| piece.len() <= mtu));
        pieces
    }

    /// The whole packets, and how many fragments were dropped once the timeout had passed.
    fn reassemble<'a>(pieces: impl IntoIterator<Item = &'a Vec<u8>>) -> (Vec<Vec<u8>>, u64) {
        let (mut fragments, mut dropped) = (Fragments::default(), Tally::default());
        let add = |piece: &Vec<u8>| {
            assert!(fragments.bytes <= MOST_BYTES + (1 << 17));
            fragments
                .add(Default::default(), PEER, piece, &Routes::default(), &mut dropped)
                .map(|it| it.packet)
        };
        let whole = pieces.into_iter().filter_map(add).collect();
        fragments.expire(Time::ZERO + TIMEOUT, &mut dropped);
        assert_eq!((fragments.bytes, fragments.counts.len()), (0, 0));
        (whole, dropped.get(REASON))
    }

    proptest! {
        #[test]
        fn fragments_in_any_order_make_the_packet_again(
            (whole, pieces) in (1501..65_535usize, 576..1500usize).prop_flat_map(|(bytes, mtu)| {
                (Just(packet(1, bytes)), Just(pieces(&packet(1, bytes), mtu)).prop_shuffle())
            })
        ) {
            prop_assert_eq!(reassemble(pieces[..1].iter().chain(&pieces)), (vec![whole], 0));
        }

        /// Each byte is its own offset, so a packet with a hole or a shifted piece shows.
        #[test]
        fn arbitrary_fragments_make_only_packets_with_every_byte_in_its_place(
            shapes in prop::collection::vec((0..4u16, 0..25usize, any::<bool>()), 0..40)
        ) {
            let piece = |(offset, bytes, more): (u16, usize, bool)| {
                let mut piece = packet(1, 28)[..20].to_vec();
                piece.extend((offset as u8 * 8..).take(bytes));
                let field = offset | if more { MORE_FRAGMENTS } else { 0 };
                edited(piece, |ip| (ip.fragment, ip.total_bytes) = (field.into(), (20 + bytes as u16).into()))
            };
            for whole in reassemble(&Vec::from_iter(shapes.into_iter().map(piece))).0 {
                let (ip, options, payload) = ipv4::split(&whole).unwrap();
                prop_assert!(ip.checksum_is_right(options) && payload.iter().copied().eq(0..payload.len() as u8));
            }
        }
    }

    #[test]
    fn an_overlap_drops_the_whole_packet() {
        let [large, small] = [1500, 1000].map(|mtu| pieces(&packet(1, 2000), mtu));
        assert_eq!(reassemble([&large[0], &small[1], &large[1]]), (vec![], 3));
    }

    #[test]
    fn another_peer_cannot_add_to_a_packet() {
        let (pieces, mut fragments, dropped) =
            (pieces(&packet(1, 2000), 1500), Fragments::default(), &mut Tally::default());
        fragments.add(Default::default(), PEER, &pieces[0], &Routes::default(), dropped);
        let other = ([127, 0, 0, 2].into(), 1);
        assert!(fragments.add(Default::default(), other, &pieces[1], &Routes::default(), dropped).is_none());
        assert!(fragments.add(Default::default(), PEER, &pieces[1], &Routes::default(), dropped).is_some());
    }

    #[test]
    fn a_flood_of_first_fragments_takes_bounded_memory_and_stops_no_other_packet() {
        let (first, honest) = (pieces(&packet(0, 2000), 1500).remove(0), pieces(&packet(0, 2000), 1500));
        let mut flood =
            Vec::from_iter((1..=20_000).map(|id| edited(first.clone(), |ip| ip.identification.set(id))));
        flood.insert(15_000, honest[0].clone());
        flood.insert(16_000, honest[1].clone());
        assert_eq!(reassemble(&flood), (vec![packet(0, 2000)], 20_000));
    }

    #[test]
    fn a_mark_on_any_fragment_marks_the_packet() {
        let marked = |packet, ecn: Ecn| edited(packet, |ip| ip.traffic_class = ecn as u8);
        let mut pieces = pieces(&marked(packet(1, 2000), Ecn::Capable0), 1500);
        pieces[1] = marked(pieces[1].clone(), Ecn::Congested);
        assert_eq!(reassemble(&pieces).0, [marked(packet(1, 2000), Ecn::Congested)]);
    }
}
