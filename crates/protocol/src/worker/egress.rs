//! Packets on their way out of a worker: to a next hop, or on to the slot's new owner.

use std::collections::BTreeMap;
use std::mem::offset_of;
use std::net::SocketAddr;

use ferry_wire::config::Edge;
use ferry_wire::datagram::{ENTRY_BYTES, Header, Label, Origin, RUN_BYTES, Strain};
use ferry_wire::edge::{self, BUNDLE_HEADER, BUNDLED_OVERHEAD};
use ferry_wire::packet::ipv4;
use ferry_wire::{Peer, Side, SlotId};
use prefetch_index::prefetch_index;
use strength_reduce::StrengthReducedU32;

use crate::Datagrams;

const NO_ROUTE: &str = "no_route";

#[derive(Default)]
pub struct Egress {
    /// For each side, longest prefix first.
    routes: [Vec<Route>; 3],
    /// The bundle that is filling for each next hop that takes them.
    open: Vec<(SocketAddr, Vec<u8>)>,
    ready: Datagrams<SocketAddr>,
    payload_bytes: usize,
}

struct Route {
    network: u32,
    mask: u32,
    vni: u32,
    hops: Vec<Hop>,
    /// Takes a slot's number modulo the number of hops, without a division.
    modulus: StrengthReducedU32,
}

enum Hop {
    Vxlan { address: SocketAddr, mac: [u8; 6] },
    Bundled { open: usize },
}

impl Egress {
    pub fn new(edge: &Edge, payload_bytes: usize) -> Self {
        let mut egress = Self::default();
        egress.configure(edge, payload_bytes);
        egress
    }

    pub fn configure(&mut self, edge: &Edge, payload_bytes: usize) {
        self.close_bundles();
        (self.routes, self.open, self.payload_bytes) = (Default::default(), Vec::new(), payload_bytes);
        for route in &edge.routes {
            let hop = |&address| {
                if route.bundled { self.bundled_hop(address) } else { Hop::Vxlan { address, mac: route.mac } }
            };
            let hops: Vec<_> = route.via.iter().map(hop).collect();
            self.routes[route.side as usize].push(Route {
                network: route.prefix.network().to_bits(),
                mask: route.prefix.netmask().to_bits(),
                modulus: StrengthReducedU32::new(hops.len() as u32),
                vni: edge.vni(route.side),
                hops,
            });
        }
        for routes in &mut self.routes {
            routes.sort_by_key(|route| std::cmp::Reverse(route.mask));
        }
    }

    fn bundled_hop(&mut self, address: SocketAddr) -> Hop {
        let open = self.open.iter().position(|(to, _)| *to == address).unwrap_or_else(|| {
            self.open.push((address, Vec::new()));
            self.open.len() - 1
        });
        Hop::Bundled { open }
    }

    /// The error is the reason that the packet is counted under.
    #[inline(always)]
    pub fn send(&mut self, side: Side, slot: SlotId, packet: &[u8]) -> Result<(), &'static str> {
        let destination = packet.get(offset_of!(ipv4::Header, destination)..).and_then(<[u8]>::first_chunk);
        let destination = u32::from_be_bytes(*destination.ok_or(NO_ROUTE)?);
        let route = self.routes[side as usize].iter().find(|route| destination & route.mask == route.network);
        let Route { vni, hops, modulus, .. } = route.ok_or(NO_ROUTE)?;
        match hops[(slot.0 % *modulus) as usize] {
            Hop::Vxlan { address, mac } => {
                self.ready.push(address, |out| edge::write_vxlan(out, *vni, mac, packet))
            }
            Hop::Bundled { open } => {
                let (address, bundle) = &mut self.open[open];
                if bundle.len() + BUNDLED_OVERHEAD + packet.len() > self.payload_bytes {
                    close(*address, bundle, &mut self.ready);
                }
                if bundle.is_empty() {
                    bundle.extend_from_slice(&BUNDLE_HEADER);
                }
                edge::write_bundled(bundle, *vni, packet);
                // Where the next packet will be written.
                prefetch_index(&bundle[..], bundle.len() + 64);
            }
        }
        Ok(())
    }

    fn close_bundles(&mut self) {
        self.open.iter_mut().for_each(|(address, bundle)| close(*address, bundle, &mut self.ready));
    }

    /// Yields every packet that has been processed so far.
    pub fn flush(&mut self, out: &mut Datagrams<SocketAddr>) {
        self.close_bundles();
        out.append(&mut self.ready);
    }

    pub fn shrink(&mut self) {
        self.ready.shrink();
    }
}

/// Late packets for the workers that have taken over their slots.
#[derive(Default)]
pub struct Forwards {
    /// The most that a switch has told of in this turn. It concerns the new owner too.
    pub strain: Strain,
    open: BTreeMap<(Peer, SocketAddr), Vec<u8>>,
    ready: Datagrams<(Peer, SocketAddr)>,
}

impl Forwards {
    pub fn send(
        &mut self,
        to: (Peer, SocketAddr),
        origin: Origin,
        label: Label,
        packet: &[u8],
        payload_bytes: usize,
    ) {
        let bundle = self.open.entry(to).or_default();
        if bundle.len() + RUN_BYTES + ENTRY_BYTES + packet.len() > payload_bytes {
            close(to, bundle, &mut self.ready);
        }
        if bundle.is_empty() {
            Header::Forwarded { strain: self.strain }.write(bundle);
        }
        origin.write_run(bundle, |out| label.write_entry(out, packet));
    }

    pub fn flush(&mut self, out: &mut Datagrams<(Peer, SocketAddr)>) {
        self.strain = Strain::None;
        while let Some((to, mut bundle)) = self.open.pop_first() {
            close(to, &mut bundle, &mut self.ready);
        }
        out.append(&mut self.ready);
    }

    pub fn shrink(&mut self) {
        self.ready.shrink();
    }
}

#[inline(never)]
fn close<To: Copy>(to: To, bundle: &mut Vec<u8>, ready: &mut Datagrams<To>) {
    if !bundle.is_empty() {
        ready.push(to, |out| out.extend_from_slice(bundle));
        bundle.clear();
    }
}
