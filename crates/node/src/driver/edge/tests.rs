//! Two tenants behind one peer, and a real socket.

use ferry_protocol::{EdgeDatagram, Outbox};
use ferry_wire::message::Message;
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::packet::{ip, tcp};
use ferry_wire::{NodeId, edge};
use proptest::prelude::*;

use super::*;

const HOSTILE: u32 = 11;
const HONEST: u32 = 12;
const PACKET_BYTES: usize = 200;
const DATAGRAM_BYTES: usize = edge::VXLAN_OVERHEAD + PACKET_BYTES;

#[derive(Default)]
struct Recorder(Vec<(u32, Vec<u8>)>);

impl Machine for Recorder {
    fn handle_message(&mut self, _: Time, _: NodeId, _: Message) {}

    fn handle_edge_batch(&mut self, _: Time, batch: &[EdgeDatagram<'_>]) {
        let packets = batch.iter().flat_map(|it| edge::packets(it.bytes).flatten());
        self.0.extend(packets.map(|(vni, packet)| (vni, packet.to_vec())));
    }

    fn poll(&mut self, _: Time, _: &mut Outbox) -> Time {
        Time::NEVER
    }

    fn counters(&self) -> Vec<Counter> {
        Vec::new()
    }
}

fn packet(transport: Transport, payload: &[u8]) -> Vec<u8> {
    let [source, destination] = ["10.0.0.2:1000", "198.18.0.2:7"].map(|end| end.parse().unwrap());
    Packet { source, destination, transport, payload }.to_vec()
}

/// The start of a packet that is left to a card and claims to reach over some later datagrams, with any bytes changed.
fn hostile_packet() -> impl Strategy<Value = Vec<u8>> {
    let changes = prop::collection::vec((0..PACKET_BYTES, any::<u8>()), 0..3);
    (any::<bool>(), 0..4usize, changes).prop_map(|(is_tcp, covered, changes)| {
        let flags = tcp::Flags::ACK;
        let tcp = Transport::Tcp { flags, sequence: 0, acknowledgement: 1, window: 9, window_scale: None };
        let (transport, headers, checksum_at) = if is_tcp { (tcp, 40, 36) } else { (Transport::Udp, 28, 26) };
        let mut packet = packet(transport, &vec![0; PACKET_BYTES - headers + covered * DATAGRAM_BYTES]);
        let (ip, payload) = ip::split(&packet).unwrap();
        let field = ip.pseudo_header(payload.len() as u16).checksum().map(|byte| !byte);
        packet[checksum_at..][..2].copy_from_slice(&field);
        packet.truncate(PACKET_BYTES);
        changes.into_iter().for_each(|(at, byte)| packet[at] = byte);
        packet
    })
}

/// A datagram with one packet, which is only its number.
fn numbered(number: u32, is_bundle: bool) -> Vec<u8> {
    let (packet, mut datagram) = (number.to_be_bytes().repeat(300), Vec::new());
    if is_bundle {
        datagram.extend(if number & 8 == 0 { edge::BUNDLE_HEADER } else { edge::PADDED_BUNDLE_HEADER });
        edge::write_bundled(&mut datagram, HONEST, &packet);
    } else {
        edge::write_vxlan(&mut datagram, HONEST, [2; 6], &packet);
    }
    datagram
}

/// The kernel begins to stamp arrivals a moment after the first socket has asked for that.
fn edge_with_timestamps(address: &str) -> (Edge, SocketAddr, Udp) {
    let mut edge = Edge::new(TunnelEndpoint::bind(address.parse().unwrap()).unwrap());
    let to = edge.socket.local_addr().unwrap();
    let (mut sender, mut inbox) = (Udp::bind(address.parse().unwrap()).unwrap(), Inbox::new().unwrap());
    loop {
        sender.send([(to, &[0][..])]);
        assert_eq!(sys::wait([Some(edge.as_fd())], Duration::from_secs(30)), [true]);
        let before = wall_clock();
        edge.socket.receive(&mut inbox);
        if inbox.buffers().all(|it| it.timestamp < Some(before)) {
            return (edge, to, sender);
        }
    }
}

fn read_numbers(edge: &mut Edge, count: usize, turn: Duration) -> Vec<u32> {
    let (mut inbox, mut recorder, mut found) = (Inbox::new().unwrap(), Recorder::default(), Found::Nothing);
    while recorder.0.len() < count {
        assert!(found == Found::More || sys::wait([Some(edge.as_fd())], Duration::from_secs(30))[0]);
        found = edge.receive(&mut recorder, &mut inbox, sys::now() + turn);
    }
    recorder.0.iter().map(|(_, packet)| u32::from_be_bytes(*packet.first_chunk().unwrap())).collect()
}

#[test]
fn bundles_are_taken_in_runs_once_they_come_so_and_the_address_stays_the_switchs_own() {
    let (mut edge, to, mut sender) = edge_with_timestamps("127.0.0.1:0");
    for (is_bundle, has_runs) in [(false, false), (true, true), (true, true), (false, true)] {
        let datagrams = Vec::from_iter((0..5).map(|number| numbered(number, is_bundle)));
        sender.send(datagrams.iter().map(|it| (to, &it[..])));
        assert_eq!(read_numbers(&mut edge, 5, Duration::from_secs(1)), [0, 1, 2, 3, 4]);
        assert_eq!(edge.runs.is_some(), has_runs);
    }
    assert_eq!(edge.runs.as_ref().unwrap().counts().datagrams_received, 5);
    assert!(TunnelEndpoint::bind(to).is_err());
}

#[test]
fn a_wildcard_address_gets_no_second_socket() {
    assert!(Edge::new(TunnelEndpoint::bind("0.0.0.0:0".parse().unwrap()).unwrap()).spare.is_none());
}

/// The sender runs beside the reader, and is at most one round ahead, which fits any socket's buffer.
#[test]
fn bundles_and_plain_vxlan_keep_their_order_however_turns_and_reads_cut_them() {
    const ROUND: u32 = 24;
    for turn in [Duration::ZERO, Duration::from_secs(1)] {
        let (mut edge, to, mut sender) = edge_with_timestamps("127.0.0.1:0");
        for round in 0..200_u32 {
            let is_bundle = |number: u32| {
                round == 0 || round.wrapping_mul(0x9E37_79B9) >> (number >> (round % 3)) & 1 == 1
            };
            let datagrams = Vec::from_iter((0..ROUND).map(|number| numbered(number, is_bundle(number))));
            let numbers = std::thread::scope(|scope| {
                let sending = scope.spawn(|| {
                    for run in datagrams.chunk_by(|a, b| a[0] == b[0]) {
                        sender.send(run.iter().map(|it| (to, &it[..])));
                    }
                });
                if round % 2 == 0 {
                    sending.join().unwrap();
                }
                read_numbers(&mut edge, ROUND as usize, turn)
            });
            assert_eq!(numbers, Vec::from_iter(0..ROUND), "round {round}");
        }
        assert_eq!((edge.runs.is_some(), edge.counts().drops), (true, 0));
    }
}

proptest! {
    /// They are of one size and are sent in one call, so the kernel carries them as one run, as after GRO.
    #[test]
    fn whatever_one_tenant_writes_the_others_datagrams_in_its_run_arrive_untouched(
        hostile in prop::collection::vec(prop::option::of(hostile_packet()), 1..5),
        takes_runs in any::<bool>(),
    ) {
        const SECRET: u8 = 0xA5;
        let honest = |number| (HONEST, packet(Transport::Udp, &[&[number][..], &[SECRET; PACKET_BYTES - 29]].concat()));
        let sent = hostile.into_iter().zip(0..).map(|(it, number)| it.map_or(honest(number), |it| (HOSTILE, it)));
        let sent = Vec::from_iter(sent.chain([honest(9)]));
        let frames = Vec::from_iter(sent.iter().map(|(vni, packet)| {
            let mut frame = Vec::new();
            edge::write_vxlan(&mut frame, *vni, [2; 6], packet);
            frame
        }));

        let any_port = "127.0.0.1:0".parse().unwrap();
        let endpoint = TunnelEndpoint::bind(any_port).unwrap();
        let to = endpoint.socket().local_addr().unwrap();
        let (mut edge, mut inbox, mut recorder) = (Edge::new(endpoint), Inbox::new().unwrap(), Recorder::default());
        if takes_runs {
            edge.runs = Some(Box::new(Runs::new(edge.spare.take().unwrap(), &edge.socket).unwrap()));
        }
        Udp::bind(any_port).unwrap().send(frames.iter().map(|frame| (to, &frame[..])));
        while edge.counts().bytes_received < (sent.len() * DATAGRAM_BYTES) as u64 {
            prop_assert_eq!(sys::wait([Some(edge.as_fd())], Duration::from_secs(30)), [true]);
            edge.receive(&mut recorder, &mut inbox, sys::now());
        }

        let (of_honest, of_hostile): (Vec<_>, Vec<_>) = recorder.0.into_iter().partition(|it| it.0 == HONEST);
        prop_assert_eq!(of_honest, Vec::from_iter(sent.into_iter().filter(|it| it.0 == HONEST)));
        prop_assert!(!of_hostile.iter().any(|(_, packet)| packet.windows(8).any(|it| it == [SECRET; 8])));
    }
}
