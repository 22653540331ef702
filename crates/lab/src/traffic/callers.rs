//! Who opens the next connection, and to whom.

use std::net::SocketAddrV4;

use arrayvec::ArrayVec;
use ferry_flows::prefetch;
use ferry_wire::Config;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::addresses;
use super::zipf::Zipf;
use crate::check::{Layout, LocalSlot, Protocol, Service, Tuple};
use crate::scenario::Traffic;

const FIRST_CLIENT_PORT: u16 = 1024;
/// Flows are drawn this many at a time, so that their cache misses overlap.
const DRAWN_AHEAD: usize = 32;

pub struct Callers {
    nat_share: f64,
    udp_share: f64,
    /// By [`Service`]: the scenario's clients are split between the NAT and the VIPs as its flows are.
    clients: [Clients; 2],
    servers: Zipf,
    vips: Vec<SocketAddrV4>,
    spoofed: u64,
    /// The next is last.
    ahead: ArrayVec<(Tuple, LocalSlot), DRAWN_AHEAD>,
}

/// A flow that has no port yet.
struct Call {
    service: Service,
    protocol: Protocol,
    client: u32,
    remote: SocketAddrV4,
}

struct Clients {
    busy: Zipf,
    last_port: Vec<u16>,
}

impl Callers {
    pub fn new(traffic: &Traffic, config: &Config, rng: &mut impl Rng) -> Self {
        let tenants = (f64::from(traffic.clients) * traffic.nat_share).round() as u32;
        let clients = [tenants, traffic.clients - tenants].map(|count| Clients {
            busy: Zipf::new(count, traffic.client_zipf),
            last_port: (0..count.max(1)).map(|_| rng.random()).collect(),
        });
        Self {
            nat_share: traffic.nat_share,
            udp_share: traffic.udp_share,
            clients,
            servers: Zipf::new(traffic.servers, traffic.server_zipf),
            vips: config.vips.iter().map(|vip| addresses::ipv4(vip.address)).collect(),
            spoofed: 0,
            ahead: ArrayVec::new(),
        }
    }

    /// A flow of this shard, from the next port of some client. The port may still be in use.
    /// `coming` is told of each client's address and port some draws before.
    pub fn draw(
        &mut self,
        layout: &Layout,
        rng: &mut impl Rng,
        coming: impl Fn(SocketAddrV4),
    ) -> (Tuple, LocalSlot) {
        if self.ahead.is_empty() {
            let calls = std::array::from_fn::<_, DRAWN_AHEAD, _>(|_| self.call(false, rng));
            for call in &calls {
                prefetch::distant(&self.clients[call.service as usize].last_port, call.client as usize);
            }
            self.ahead = calls.map(|call| self.dial(call, layout)).into();
            self.ahead.iter().for_each(|(tuple, _)| coming(tuple.client));
            self.ahead.reverse();
        }
        self.ahead.pop().expect("it has just been filled")
    }

    /// For when the busy clients seem to have run out of ports.
    pub fn draw_evenly(&mut self, layout: &Layout, rng: &mut impl Rng) -> (Tuple, LocalSlot) {
        self.dial(self.call(true, rng), layout)
    }

    fn call(&self, evenly: bool, rng: &mut impl Rng) -> Call {
        let protocol = if rng.random_bool(self.udp_share) { Protocol::Udp } else { Protocol::Tcp };
        let (service, remote) = self.remote(rng.random_bool(self.nat_share), rng);
        let Clients { busy, last_port } = &self.clients[service as usize];
        let client = if evenly { rng.random_range(..last_port.len() as u32) } else { busy.draw(rng) };
        Call { service, protocol, client, remote }
    }

    fn dial(
        &mut self,
        Call { service, protocol, client, remote }: Call,
        layout: &Layout,
    ) -> (Tuple, LocalSlot) {
        let address =
            if service == Service::Nat { addresses::tenant(client) } else { addresses::visitor(client) };
        let port = &mut self.clients[service as usize].last_port[client as usize];
        first_of_shard(layout, || {
            *port = port.wrapping_add(1).max(FIRST_CLIENT_PORT);
            Tuple { service, protocol, client: SocketAddrV4::new(address, *port), remote }
        })
    }

    /// A flood comes from outside, at the VIPs; a tier that has none is flooded by its tenants.
    pub fn spoof(&mut self, layout: &Layout, rng: &mut impl Rng) -> (Tuple, LocalSlot) {
        let (service, remote) = self.remote(false, rng);
        first_of_shard(layout, || {
            self.spoofed += 1;
            let port = FIRST_CLIENT_PORT + (self.spoofed >> 24) as u16 % (1 << 15);
            let client = SocketAddrV4::new(addresses::spoofed(self.spoofed as u32 % (1 << 24)), port);
            Tuple { service, protocol: Protocol::Tcp, client, remote }
        })
    }

    fn remote(&self, translated: bool, rng: &mut impl Rng) -> (Service, SocketAddrV4) {
        match self.vips.choose(rng) {
            Some(&vip) if !translated => (Service::Balancer, vip),
            _ => (Service::Nat, addresses::server(self.servers.draw(rng))),
        }
    }
}

fn first_of_shard(layout: &Layout, mut next: impl FnMut() -> Tuple) -> (Tuple, LocalSlot) {
    loop {
        let tuple = next();
        if let Some(slot) = layout.local_slot(&tuple) {
            return (tuple, slot);
        }
    }
}
