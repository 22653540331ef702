//! The packets of new NAT flows, which wait here until their lines in the NAT log are on a disk.
//!
//! They have been processed and translated, so their slots go on serving, and their switches have forgotten them. A packet is
//! matched to its flow by its public address and port, which no other live flow has.
//!
//! A move does not wait for the disk. Its final copy takes these packets along, and the destination logs their flows again.

mod ports;

use std::collections::VecDeque;
use std::net::SocketAddrV4;
use std::ops::RangeInclusive;
use std::time::Duration;

use ferry_flows::PortNote;
use ferry_wire::message::UnloggedFlow;
use ferry_wire::packet::{Protocol, icmp, ipv4};
use ferry_wire::survey::Ends;
use ferry_wire::{Network, SlotId, Time};

use self::ports::Ports;
use super::held_for_order::LONGEST_WAIT;
use crate::timing::before;

/// With more than this in all, the flow that has the most is refused.
const MOST_BYTES: usize = 64 << 20;
/// A final copy has room for so many, which take about a millisecond to send.
const MOST_BYTES_IN_MOVE: usize = 1 << 20;
/// What a packet takes beside its own bytes.
const OVERHEAD_BYTES: usize = 128;
/// A turn lets this many more packets go than it has kept, so that open flows do not wait behind them all.
const LET_GO_PER_TURN: usize = 256;
/// Room for so many flows is never given back.
const KEPT_FLOWS: usize = 128;
/// The NAT log may keep a packet this long. The flows of packets that could not be sent for longer are renewed.
const RENEW_AFTER: Duration = Duration::from_secs(1);

/// When the packets were translated that may be waiting, if none could be sent since `stopped_at`. None while that is too
/// recent for their flows to need renewing.
#[inline]
pub fn translated_before_stop(stopped_at: Time, now: Time) -> Option<RangeInclusive<Time>> {
    // While a worker can send, nothing waits for longer than these together.
    (now - stopped_at >= RENEW_AFTER).then(|| before(stopped_at, RENEW_AFTER + LONGEST_WAIT)..=stopped_at)
}

#[derive(Default)]
pub struct Unlogged {
    /// The line of every flow that came here before this time is on the disk. None if no flow waits for its line.
    pub synced_until: Option<Time>,
    /// In the order in which they came, which numbers them. One that leaves out of turn leaves a hole, but the first is none.
    flows: VecDeque<Option<Waiting>>,
    first_number: u64,
    /// The latest of those flows to have each port.
    ports: Ports,
    /// How many of the worker's port notes have been read.
    pub notes_read: usize,
    /// The flows that moves have brought, and that are yet to be logged here. It is kept only if it is there.
    pub taken_over: Option<Vec<TakenOver>>,
    bytes: usize,
    kept_in_turn: usize,
}

struct Waiting {
    since: Time,
    bytes: usize,
    /// Where its client is, unless a move has brought it.
    from: Option<Network>,
    it: UnloggedFlow,
}

/// A packet whose flow's line is on the disk.
#[derive(Debug, PartialEq)]
pub struct Due {
    pub slot: SlotId,
    /// Where its client is, if that is known.
    pub from: Option<Network>,
    pub has_ended: bool,
    pub packet: Vec<u8>,
}

/// A flow whose last owner may never get its line onto a disk.
#[derive(Clone, Copy, Debug)]
pub struct TakenOver {
    pub at: Time,
    pub slot: SlotId,
    pub flow: Ends,
    pub has_ended: bool,
}

impl Unlogged {
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Learns which flows have opened or ended. Call it before a packet that may have opened one is sent.
    pub fn read_notes(&mut self, notes: &[PortNote]) {
        for &PortNote { at, slot, ref flow, inside, opened, .. } in &notes[self.notes_read..] {
            if opened && self.synced_until.is_some() {
                let it = UnloggedFlow { slot, flow: *flow, has_ended: false, packets: Default::default() };
                self.add(at, Some(inside), it);
            } else if let Some(waiting) = self.ports.get(flow.mapping).and_then(|number| self.get_mut(number))
            {
                waiting.it.has_ended = true;
            }
        }
        self.notes_read = notes.len();
    }

    fn all(&self) -> impl Iterator<Item = (u64, &Waiting)> {
        (self.first_number..).zip(&self.flows).filter_map(|(number, it)| Some((number, it.as_ref()?)))
    }

    fn place(&mut self, number: u64) -> Option<&mut Option<Waiting>> {
        self.flows.get_mut(number.checked_sub(self.first_number)? as usize)
    }

    fn get_mut(&mut self, number: u64) -> Option<&mut Waiting> {
        self.place(number)?.as_mut()
    }

    fn add(&mut self, since: Time, from: Option<Network>, it: UnloggedFlow) {
        let bytes = it.packets.iter().map(|packet| packet.len() + OVERHEAD_BYTES).sum();
        self.ports.insert(it.flow.mapping, self.first_number + self.flows.len() as u64);
        self.flows.push_back(Some(Waiting { since, bytes, from, it }));
        self.bytes += bytes;
    }

    fn remove(&mut self, number: u64) -> Option<UnloggedFlow> {
        let Waiting { bytes, it, .. } = self.place(number)?.take()?;
        self.bytes -= bytes;
        self.ports.remove(it.flow.mapping, number);
        while self.flows.pop_front_if(|it| it.is_none()).is_some() {
            self.first_number += 1;
        }
        Some(it)
    }

    /// False for nearly every packet that need not wait, wherever it goes, and for none that must.
    #[inline(always)]
    pub fn may_want(&self, packet: &[u8]) -> bool {
        self.ports.may_have_source_of(packet)
    }

    /// Takes a packet that is about to go outside. False if it need not wait.
    #[inline]
    pub fn keep(&mut self, packet: &[u8]) -> bool {
        self.may_want(packet) && self.keep_if_waiting(packet)
    }

    #[inline(never)]
    fn keep_if_waiting(&mut self, packet: &[u8]) -> bool {
        let number = public_port(packet).and_then(|port| self.ports.get(port.into()));
        let Some(waiting) = number.and_then(|number| self.get_mut(number)) else { return false };
        waiting.it.packets.push_back(packet.to_vec().into());
        waiting.bytes += packet.len() + OVERHEAD_BYTES;
        self.bytes += packet.len() + OVERHEAD_BYTES;
        self.kept_in_turn += 1;
        true
    }

    /// The flows whose lines are on the disk, oldest first.
    fn logged(&self) -> impl Iterator<Item = (u64, SlotId)> {
        let until = self.synced_until.unwrap_or(Time::NEVER);
        self.all().take_while(move |(_, it)| it.since < until).map(|(number, it)| (number, it.it.slot))
    }

    /// Whether some flow's wait is over, either way.
    pub fn has_due(&self, is_stalled: bool, is_held: impl Fn(SlotId) -> bool) -> bool {
        self.logged().any(|(_, slot)| !is_held(slot))
            || is_stalled && self.all().any(|(_, it)| !is_held(it.it.slot))
    }

    /// Some of the packets whose lines are on the disk, in order. Call it once a turn. Those of a slot that a move holds
    /// stay, since the destination may send them. `client_of` finds the network of a flow that a move has brought.
    pub fn take_due(
        &mut self,
        is_held: impl Fn(SlotId) -> bool,
        client_of: impl Fn(&Ends) -> Option<Network>,
    ) -> Vec<Due> {
        let (most, mut due) = (LET_GO_PER_TURN + std::mem::take(&mut self.kept_in_turn), Vec::new());
        for (number, slot) in Vec::from_iter(self.logged().filter(|&(_, slot)| !is_held(slot)).take(most)) {
            let Some(waiting) = self.get_mut(number) else { continue };
            let (from, bytes) = (waiting.from.or_else(|| client_of(&waiting.it.flow)), waiting.bytes);
            while due.len() < most
                && let Some(packet) = waiting.it.packets.pop_front()
            {
                waiting.bytes -= packet.len() + OVERHEAD_BYTES;
                due.push(Due { slot, from, has_ended: waiting.it.has_ended, packet: packet.into_vec() });
            }
            let has_more = !waiting.it.packets.is_empty();
            self.bytes -= bytes - waiting.bytes;
            if has_more {
                break;
            }
            self.remove(number);
        }
        due
    }

    /// Some of the flows that cannot go on waiting: all of them if the log `is_stalled`, and else the one that takes the
    /// most room, if that has run out.
    pub fn take_refused(&mut self, is_stalled: bool, is_held: impl Fn(SlotId) -> bool) -> Vec<UnloggedFlow> {
        let until = self.synced_until.unwrap_or(Time::NEVER);
        let unlogged = || self.all().filter(|(_, it)| it.since >= until && !is_held(it.it.slot));
        let numbers: Vec<_> = if is_stalled {
            unlogged().map(|(number, _)| number).take(LET_GO_PER_TURN).collect()
        } else if self.bytes > MOST_BYTES {
            unlogged().max_by_key(|(_, it)| it.bytes).map(|(number, _)| number).into_iter().collect()
        } else {
            Vec::new()
        };
        numbers.into_iter().filter_map(|number| self.remove(number)).collect()
    }

    /// All the flows of the slots that `which` picks, oldest first.
    pub fn take_slots(&mut self, which: impl Fn(SlotId) -> bool) -> Vec<UnloggedFlow> {
        let picked = self.all().filter(|(_, it)| which(it.it.slot)).map(|(number, _)| number);
        Vec::from_iter(picked).into_iter().filter_map(|number| self.remove(number)).collect()
    }

    fn of_slots(&self, slots: &[SlotId]) -> impl Iterator<Item = &Waiting> {
        self.all().map(|(_, it)| it).filter(|it| slots.contains(&it.it.slot))
    }

    /// Whether the packets of these slots are too few to prolong a pause.
    pub fn fit_in_move(&self, slots: &[SlotId]) -> bool {
        self.bytes <= MOST_BYTES_IN_MOVE
            || self.of_slots(slots).map(|it| it.bytes).sum::<usize>() <= MOST_BYTES_IN_MOVE
    }

    /// For a final copy. They stay here too, in case the move is aborted.
    pub fn export(&self, slots: &[SlotId]) -> Vec<UnloggedFlow> {
        self.of_slots(slots).map(|it| it.it.clone()).collect()
    }

    /// Takes those of a final copy, once its slots have been released to this worker.
    pub fn import(&mut self, now: Time, flows: Vec<UnloggedFlow>) {
        for it @ UnloggedFlow { slot, flow, has_ended, .. } in flows {
            self.taken_over.iter_mut().for_each(|all| all.push(TakenOver { at: now, slot, flow, has_ended }));
            self.add(now, None, it);
        }
    }

    pub fn shrink(&mut self) {
        self.flows.shrink_to(KEPT_FLOWS.max(2 * self.flows.len()));
        self.ports.shrink();
    }
}

/// The address and port that a translated packet comes from. An echo has its identifier for a port, and an ICMP error has the
/// port of the packet that it is about.
pub fn public_port(packet: &[u8]) -> Option<SocketAddrV4> {
    let (ip, _, payload) = ipv4::split(packet).ok()?;
    let port_at = |bytes: &[u8], at: usize| Some(u16::from_be_bytes(*bytes.get(at..)?.first_chunk()?));
    let identifier = |message| Some(icmp::split(message).ok()?.0.identifier.get());
    let port = match Protocol::from_number(ip.protocol)? {
        Protocol::Icmp if icmp::split(payload).ok()?.0.is_error() => {
            let (quoted, _, start) = ipv4::split_quoted(icmp::split(payload).ok()?.1).ok()?;
            if quoted.protocol == Protocol::Icmp as u8 { identifier(start) } else { port_at(start, 2) }
        }
        Protocol::Icmp => identifier(payload),
        Protocol::Tcp | Protocol::Udp => port_at(payload, 0),
    };
    Some(SocketAddrV4::new(ip.source(), port?))
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use ferry_wire::packet::build::{IpPacket, Transport};

    use super::*;

    const SERVER: &str = "192.0.2.1:9";

    fn port(number: u16) -> SocketAddr {
        ([203, 0, 113, 1], number).into()
    }

    fn packet(source: SocketAddr, destination: SocketAddr, transport: Transport, payload: &[u8]) -> Vec<u8> {
        IpPacket { source, destination, transport, payload }.to_vec()
    }

    fn udp(from: u16, payload: &[u8]) -> Vec<u8> {
        packet(port(from), SERVER.parse().unwrap(), Transport::Udp, payload)
    }

    /// Flows have opened at these ports.
    fn waiting(ports: &[u16]) -> Unlogged {
        let [client, server] = ["10.0.0.1:1", SERVER].map(|it| it.parse().unwrap());
        let note = |&number| {
            let (protocol, mapping) = (Protocol::Udp, port(number));
            let flow = Ends { protocol, client, server, mapping, tenant: None, from_backend: false };
            PortNote {
                at: Time::ZERO,
                slot: SlotId(0),
                flow,
                inside: Network::BACKENDS,
                opened: true,
                cause: None,
            }
        };
        let mut unlogged = Unlogged { synced_until: Some(Time::ZERO), ..Unlogged::default() };
        unlogged.read_notes(&Vec::from_iter(ports.iter().map(note)));
        unlogged
    }

    #[test]
    fn all_that_names_a_new_flows_port_waits_and_nothing_else_does() {
        let (mut unlogged, server) = (waiting(&[2000]), SERVER.parse().unwrap());
        for (number, waits) in [(2000, true), (2001, false)] {
            let error = |about| {
                let transport = Transport::IcmpError { kind: icmp::UNREACHABLE, code: 3 };
                packet(port(0), server, transport, &packet(server, port(number), about, b""))
            };
            let ping = packet(port(number), server, Transport::EchoRequest, b"");
            for packet in [udp(number, b""), ping, error(Transport::Udp), error(Transport::EchoReply)] {
                assert_eq!(unlogged.keep(&packet), waits, "{packet:?}");
            }
        }
    }

    #[test]
    fn a_long_queue_leaves_over_several_turns_and_nothing_overtakes_it() {
        let (mut unlogged, mut left) = (waiting(&[2000]), Vec::new());
        let mut packets = (0..2000_u16).map(|number| udp(2000, &number.to_be_bytes()));
        packets.by_ref().take(1000).for_each(|packet| assert!(unlogged.keep(&packet)));
        assert_eq!(unlogged.take_due(|_| false, |_| None), []);
        unlogged.synced_until = Some(Time::from_nanos(1));
        assert_eq!(unlogged.take_due(|_| true, |_| None), [], "a move holds the slot");
        for packet in packets {
            left.extend((!unlogged.keep(&packet)).then_some(packet));
            let due = unlogged.take_due(|_| false, |_| None);
            assert!(due.len() <= LET_GO_PER_TURN + 1);
            left.extend(due.into_iter().map(|it| it.packet));
        }
        assert!(left == Vec::from_iter((0..2000_u16).map(|number| udp(2000, &number.to_be_bytes()))));
        assert!(unlogged.is_empty() && unlogged.ports.is_empty() && unlogged.bytes() == 0);
    }

    #[test]
    fn flows_leave_out_of_turn_and_the_others_go_on_waiting() {
        let ports = Vec::from_iter(2000..2600);
        let mut unlogged = waiting(&ports);
        unlogged
            .flows
            .iter_mut()
            .flatten()
            .for_each(|it| it.it.slot = SlotId((it.it.flow.mapping.port() % 5).into()));
        for (gone, slot) in [3, 0, 4, 1, 2].into_iter().enumerate() {
            assert_eq!(unlogged.take_slots(|it| it == SlotId(slot)).len(), 120);
            let waits = |&&port: &&u16| unlogged.keep(&udp(port, b""));
            assert_eq!(ports.iter().filter(waits).count(), 480 - 120 * gone);
        }
        assert!(unlogged.is_empty() && unlogged.bytes() == 0);
    }

    #[test]
    fn few_other_packets_are_looked_up_and_one_with_options_always_is() {
        let unlogged = waiting(&Vec::from_iter((0..80).map(|number| 2000 + 512 * number)));
        let wanted = (0..=u16::MAX).filter(|&port| unlogged.may_want(&udp(port, b""))).count();
        assert!((80..2000).contains(&wanted), "{wanted}");
        let mut with_options = udp(2000, b"");
        with_options.splice(20..20, [1; 4]);
        (with_options[0], with_options[3]) = (0x46, with_options[3] + 4);
        assert!(waiting(&[2000]).keep(&with_options));
    }

    #[test]
    fn the_flow_that_fills_the_room_is_refused_and_no_other() {
        let mut unlogged = waiting(&[2000, 2001]);
        assert!(unlogged.keep(&udp(2000, b"")));
        while unlogged.bytes() <= MOST_BYTES {
            assert_eq!(unlogged.take_refused(false, |_| false), []);
            assert!(unlogged.keep(&udp(2001, &[0; 60_000])));
        }
        assert!(!unlogged.fit_in_move(&[SlotId(0)]) && unlogged.fit_in_move(&[SlotId(1)]));
        let [refused] = &unlogged.take_refused(false, |_| false)[..] else { panic!() };
        assert_eq!((refused.flow.mapping, unlogged.all().count()), (port(2001), 1));
    }
}
