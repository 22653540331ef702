//! The first step of a change that adds backends whose packets the switches could not yet steer.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use super::service_ports::must_be_listed;
use super::{Backend, BackendState, Vip, VipProtocol};
use crate::Config;
use crate::format::FIRST_TAGGED;

impl Config {
    /// Makes this the first step of a change from `old` to `wanted`. Such a backend is listed as draining, in the protocols in
    /// which it is new, and those are otherwise served as they were. Returns whether there is such a backend.
    pub fn announce_backends(&mut self, format: u8, old: &Self, wanted: &Self) -> bool {
        // Format 7 steers a port in both protocols or in neither.
        let is_by_protocol = format > FIRST_TAGGED;
        let in_pool = wanted.vips_in_pool();
        let mut in_use = BTreeSet::new();
        for vip in &old.vips {
            let protocols = if is_by_protocol { vip.protocol } else { VipProtocol::Both };
            protocols.singles().for_each(|one| in_use.extend(serving(vip).map(|it| (vip.address, one, it))));
        }
        let mut has_announced = false;
        for vip in &wanted.vips {
            let new_in = |protocols: VipProtocol| {
                BTreeSet::from_iter(serving(vip).filter(|&backend| {
                    (must_be_listed(vip, backend) || in_pool.contains(&vip.address))
                        && !protocols.singles().all(|one| in_use.contains(&(vip.address, one, backend)))
                }))
            };
            if new_in(vip.protocol).is_empty() {
                continue;
            }
            let was_apart = old.vips.iter().any(|it| it.overlaps(vip) && it.protocol != VipProtocol::Both);
            let parts = if is_by_protocol && was_apart {
                vip.protocol.singles().collect()
            } else {
                vec![vip.protocol]
            };
            for protocol in parts {
                let (empty, new) = (Vip { protocol, backends: Vec::new(), ..vip.clone() }, new_in(protocol));
                let mut step = old.vips.iter().find(|it| it.overlaps(&empty)).unwrap_or(&empty).clone();
                step.backends.retain(|backend| !new.contains(&backend.address));
                step.backends.extend(
                    new.iter().map(|&it| Backend { state: BackendState::Draining, ..Backend::new(it, 1) }),
                );
                if is_by_protocol {
                    step.protocol = protocol;
                    self.make_room_for(&step);
                }
                self.vips.retain(|it| !it.overlaps(&empty) && !it.overlaps(&step));
                self.vips.push(step);
            }
            has_announced = true;
        }
        has_announced
    }

    /// A VIP that takes both protocols keeps the one that `step` does not.
    fn make_room_for(&mut self, step: &Vip) {
        for vip in self.vips.iter_mut().filter(|it| it.overlaps(step)) {
            let mut others = vip.protocol.singles().filter(|&one| step.protocol.union(one) != step.protocol);
            vip.protocol = others.next().unwrap_or(vip.protocol);
        }
    }
}

fn serving(vip: &Vip) -> impl Iterator<Item = SocketAddr> {
    vip.backends.iter().filter(|it| it.takes_new_connections()).map(|it| it.address)
}
