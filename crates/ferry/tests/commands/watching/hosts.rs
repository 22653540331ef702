//! One socket that plays every tenant, server and backend.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use etherparse::{NetSlice, SlicedPacket, TransportSlice};
use ferry_node::local::Layout;
use ferry_wire::config::Edge;
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::{Side, SwitchId, edge};

pub const SERVER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 443);
pub const VIP: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 51, 100, 1), 80);
/// The background traffic cycles through this many flows.
const BUSY_FLOWS: u32 = 50_000;

pub fn bind() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    socket
}

/// Packets for `SERVER` and the backends come back to `socket`. The rest go to the discard port.
pub fn settings(socket: &UdpSocket) -> String {
    let route = |(side, prefix, via): (&str, &str, String)| {
        format!(
            "[[edge.routes]]\nside = '{side}'\nprefix = '{prefix}'\nvia = ['{via}']\nmac = '02:00:00:00:00:01'\n"
        )
    };
    let here = socket.local_addr().unwrap().to_string();
    let routes = [
        ("outside", "192.0.2.1/32", here.clone()),
        ("backends", "0.0.0.0/0", here),
        ("outside", "0.0.0.0/0", "127.0.0.1:9".into()),
    ];
    let backends = "[{ address = '172.16.0.2:8080' }, { address = '172.16.0.3:8080' }]";
    format!("[[vips]]\naddress = '{VIP}'\nbackends = {backends}\n{}", routes.map(route).concat())
}

pub fn tenant(number: u32) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits(0x0A00_0001 + number), 5000)
}

pub struct Hosts {
    socket: UdpSocket,
    pub edge: SocketAddr,
}

impl Hosts {
    pub fn new(socket: UdpSocket, layout: &Layout) -> Self {
        Self { socket, edge: layout.edge(SwitchId(0)) }
    }

    fn send(&self, side: Side, packet: &Packet) {
        self.send_in(Edge::default().vni(side), packet);
    }

    pub fn send_in(&self, vni: u32, packet: &Packet) {
        let mut datagram = Vec::new();
        edge::write_vxlan(&mut datagram, vni, [2; 6], &packet.to_vec());
        self.socket.send_to(&datagram, self.edge).unwrap();
    }

    /// Sends a packet until it comes out, and gives its source and destination as they then are.
    pub fn pass(
        &self,
        side: Side,
        source: SocketAddrV4,
        destination: SocketAddrV4,
        transport: Transport,
    ) -> [SocketAddrV4; 2] {
        let (payload, mut buffer) = (rand::random::<[u8; 8]>(), [0; 256]);
        for _ in 0..100 {
            self.send(side, &Packet { source, destination, transport, payload: &payload });
            while let Ok(length) = self.socket.recv(&mut buffer) {
                if buffer[..length].ends_with(&payload) {
                    return ends(&buffer[edge::VXLAN_OVERHEAD..length]);
                }
            }
        }
        panic!("nothing from {source} came out");
    }

    /// The destinations of the TCP resets that come out, until there are `count` or none has come for some seconds.
    pub fn resets(&self, count: usize) -> BTreeSet<SocketAddrV4> {
        let (mut buffer, mut reset) = ([0; 256], BTreeSet::new());
        for _ in 0..50 {
            while reset.len() < count
                && let Ok(length) = self.socket.recv(&mut buffer)
            {
                let packet = &buffer[edge::VXLAN_OVERHEAD..length];
                let transport = SlicedPacket::from_ip(packet).ok().and_then(|it| it.transport);
                if matches!(transport, Some(TransportSlice::Tcp(tcp)) if tcp.rst()) {
                    reset.insert(ends(packet)[1]);
                }
            }
        }
        reset
    }

    /// Opens a UDP flow through the NAT, and gives its public port.
    pub fn open(&self, tenant: SocketAddrV4) -> SocketAddrV4 {
        self.pass(Side::Tenants, tenant, SERVER, Transport::Udp)[0]
    }

    /// Sends so many packets of a flow, each once, and counts those that come out. `after` is told of each.
    pub fn count_passing(&self, source: SocketAddrV4, packets: usize, after: impl Fn(usize)) -> usize {
        for sent in 1..=packets {
            let packet =
                Packet { source, destination: SERVER, transport: Transport::Udp, payload: b"counted" };
            self.send(Side::Tenants, &packet);
            thread::sleep(Duration::from_millis(2));
            after(sent);
        }
        let (mut buffer, mut passed) = ([0; 256], 0);
        for _ in 0..25 {
            while passed < packets
                && let Ok(length) = self.socket.recv(&mut buffer)
            {
                passed += usize::from(buffer[..length].ends_with(b"counted"));
            }
        }
        passed
    }

    /// Runs `test` while an open flow goes on sending, so that it cannot expire. It must keep its `mapping` to the end.
    pub fn while_sending(&self, tenant: SocketAddrV4, mapping: SocketAddrV4, test: impl FnOnce()) {
        let check = || assert_eq!(self.open(tenant), mapping, "the tier has lost a flow");
        thread::scope(|scope| {
            let (_running, ended) = mpsc::channel::<()>();
            scope.spawn(move || {
                while ended.recv_timeout(Duration::from_millis(100)) == Err(RecvTimeoutError::Timeout) {
                    check();
                }
            });
            test();
        });
        check();
    }

    /// Runs `test` while other flows open and are kept busy.
    pub fn under_load(&self, test: impl FnOnce()) {
        struct Stop<'a>(&'a AtomicBool);
        impl Drop for Stop<'_> {
            fn drop(&mut self) {
                self.0.store(true, Ordering::Relaxed);
            }
        }
        let (done, destination) = (AtomicBool::new(false), "192.0.2.2:53".parse().unwrap());
        thread::scope(|scope| {
            scope.spawn(|| {
                for number in (0..100 * BUSY_FLOWS).take_while(|_| !done.load(Ordering::Relaxed)) {
                    let source = tenant(1000 + number % BUSY_FLOWS);
                    self.send(
                        Side::Tenants,
                        &Packet { source, destination, transport: Transport::Udp, payload: &[] },
                    );
                    if number % 20 == 0 {
                        thread::sleep(Duration::from_millis(1));
                    }
                }
            });
            let _stop = Stop(&done);
            test();
        });
    }
}

fn ends(packet: &[u8]) -> [SocketAddrV4; 2] {
    let SlicedPacket { net: Some(NetSlice::Ipv4(ip)), transport, .. } =
        SlicedPacket::from_ip(packet).unwrap()
    else {
        panic!("not IPv4")
    };
    let (source, destination) = match transport {
        Some(TransportSlice::Udp(udp)) => (udp.source_port(), udp.destination_port()),
        Some(TransportSlice::Tcp(tcp)) => (tcp.source_port(), tcp.destination_port()),
        other => panic!("{other:?} came out"),
    };
    [
        SocketAddrV4::new(ip.header().source_addr(), source),
        SocketAddrV4::new(ip.header().destination_addr(), destination),
    ]
}
