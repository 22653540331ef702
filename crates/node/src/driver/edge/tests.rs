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

proptest! {
    /// They are of one size and are sent in one call, so the kernel carries them as one run, as after GRO.
    #[test]
    fn whatever_one_tenant_writes_the_others_datagrams_in_its_run_arrive_untouched(
        hostile in prop::collection::vec(prop::option::of(hostile_packet()), 1..5)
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
