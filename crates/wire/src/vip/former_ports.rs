//! The listed ports whose backends have left a VIP.
//!
//! Nobody knows when the last flow of such a backend ends, nor when the backend stops sending to its clients. So switches go on
//! steering the port's packets by their destination. That slot knows whether a packet is for a client of the VIP, and
//! translates it if it is not. The port is thus free for calling out at once, and need not be forgotten for that.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::former_protocols::lone_vips;
use super::service_ports::MAX_RETIRED_PORTS;
use super::{ServicePort, VipProtocol};
use crate::Config;
use crate::format::{FIRST_TAGGED, is_default};
use crate::removal::Removal;
use crate::table::RoutingTable;

/// A port, its protocols, the VIP from which it drains unless its flows there have been ended, and whether it has since become
/// [quiet](PortRole::Quiet).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormerPort(
    pub ServicePort,
    pub VipProtocol,
    pub Option<SocketAddr>,
    #[serde(default, skip_serializing_if = "is_default")] pub bool,
);

impl FormerPort {
    /// However short `timeouts.udp` is, a backend may take a client to be reachable for two minutes (RFC 4787 REQ-5).
    pub const CLIENT_IS_KEPT: Duration = Duration::from_secs(120);
}

/// Why a port's packets are steered like a backend's. If it has several roles, the last of these counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PortRole {
    /// It was a backend's, which has no UDP flow left and has stopped sending to its former clients. So a failover loses none.
    Quiet,
    /// It was a backend's, whose flows have been ended.
    Gone,
    /// Its backend was left out, and may still have flows.
    LeftOut,
    /// The configuration lists it, so it only answers.
    Listed,
}

impl RoutingTable {
    /// The ports whose packets are steered like a backend's, beside the low ones of `edge.backends_vni`.
    pub fn steered_ports(&self) -> impl Iterator<Item = (ServicePort, VipProtocol, PortRole)> {
        self.steered_ports_under(&self.config)
    }

    /// Whether backends that may still have flows take half of the room for former ports.
    pub fn has_many_left_out(&self) -> bool {
        self.former_ports.iter().filter(|it| it.2.is_some()).count() > MAX_RETIRED_PORTS / 2
    }

    /// The backends, each with its VIP, whose flows would be ended only because this configuration leaves out too many others.
    pub fn drains_forgotten_for(&self, wanted: &Config) -> Vec<(SocketAddr, SocketAddr)> {
        let listed: usize = self.config.vips.iter().map(|vip| vip.backends.len()).sum();
        if self.former_ports.len() + listed <= MAX_RETIRED_PORTS {
            return Vec::new();
        }
        let mut next = Self { config: wanted.clone(), ..self.clone() };
        let ended = next.keep_former_ports(&self.config).into_iter().filter_map(|removal| match removal {
            Removal::Backend { vip, backend, .. } => Some((backend, vip)),
            _ => None,
        });
        ended.collect()
    }

    /// Those that have UDP, by their tenants' names, since another tier numbers its tenants differently.
    pub(crate) fn named_udp_ports(&self) -> impl Iterator<Item = (Option<String>, SocketAddr)> {
        let names = self.config.tenant_names();
        self.steered_ports().filter(|it| it.1 != VipProtocol::Tcp).filter_map(
            move |(ServicePort(tenant, port), ..)| match tenant {
                Some(id) => Some((Some(names.get(&id)?.to_string()), port)),
                None => Some((None, port)),
            },
        )
    }

    /// Those of another tier's ports whose tenants this one has, and whose UDP it would take for a host calling out.
    pub fn lacked_udp_ports(&self, ports: &BTreeSet<(Option<String>, SocketAddr)>) -> Vec<FormerPort> {
        let former = |(name, port): &(Option<String>, SocketAddr)| {
            let tenant = self.config.tenant_named(name.as_deref())?;
            Some(FormerPort(ServicePort(tenant, *port), VipProtocol::Udp, None, false))
        };
        ports.difference(&self.named_udp_ports().collect()).filter_map(former).collect()
    }

    fn steered_ports_under(
        &self,
        config: &Config,
    ) -> impl Iterator<Item = (ServicePort, VipProtocol, PortRole)> {
        // In format 7 every such port only answers, in both protocols.
        let is_old = self.format == FIRST_TAGGED;
        let listed = config.service_ports().into_iter().map(move |(port, protocol)| {
            (port, if is_old { VipProtocol::Both } else { protocol }, PortRole::Listed)
        });
        let role = if is_old { PortRole::Listed } else { PortRole::LeftOut };
        let retired = self.retired_ports.iter().map(move |&port| (port, VipProtocol::Both, role));
        let former = self.former_ports.iter().map(|&FormerPort(port, protocol, vip, is_quiet)| {
            let role = vip.map_or(PortRole::Gone, |_| PortRole::LeftOut);
            (port, protocol, if is_quiet { PortRole::Quiet } else { role })
        });
        listed.chain(retired).chain(former)
    }

    /// Remembers the backends' ports that only the `old` configuration has. Gives a removal for each port that is now steered
    /// in another way, or that now only answers.
    pub(crate) fn keep_former_ports(&mut self, old: &Config) -> Vec<Removal> {
        if old.vips == self.config.vips {
            return Vec::new();
        }
        let before = self.roles(old);
        let (was, is) = (old.backend_ports(), self.config.backend_ports());
        let left =
            was.difference(&is).map(|&(port, vip)| FormerPort(port, vip.protocol, Some(vip.address), false));
        self.former_ports.extend(left);
        let forgotten = self.trim_former_ports();
        let after = self.roles(&self.config);
        // The answers of such a backend would leave by the NAT. But another tenant's may have its address at that VIP by now.
        let listed = self.config.vips.iter().flat_map(|vip| vip.backends.iter().map(|it| vip.id_of(it)));
        let listed = BTreeSet::from_iter(listed.map(|it| (it.vip.address, it.address, it.vip.protocol)));
        let mut ended = Vec::new();
        for FormerPort(port @ ServicePort(_, backend), protocol, vip, ..) in forgotten {
            let Some(vip) = vip else { continue };
            let is_listed =
                |one| [one, VipProtocol::Both].iter().any(|&it| listed.contains(&(vip, backend, it)));
            let lost = protocol.singles().filter(|&one| !after.contains_key(&(port, one)) && !is_listed(one));
            ended.extend(lost.reduce(VipProtocol::union).map(|protocol| Removal::Backend {
                vip,
                backend,
                protocol,
            }));
        }
        let ports: BTreeSet<_> = before.keys().chain(after.keys()).map(|(port, _)| port).collect();
        let removal = |&port: &ServicePort| {
            let changed = VipProtocol::Both.singles().filter(|&one| {
                let [was, is] = [&before, &after].map(|roles| roles.get(&(port, one)));
                was.is_some() != is.is_some() || was != is && is == Some(&PortRole::Listed)
            });
            Some(Removal::SourcePort(port, changed.reduce(VipProtocol::union)?))
        };
        ports.into_iter().filter_map(removal).chain(ended).collect()
    }

    fn roles(&self, config: &Config) -> BTreeMap<(ServicePort, VipProtocol), PortRole> {
        let mut ports = BTreeMap::new();
        for (port, protocol, role) in self.steered_ports_under(config) {
            for one in protocol.singles() {
                ports.entry((port, one)).and_modify(|it| *it = role.max(*it)).or_insert(role);
            }
        }
        ports
    }

    /// Drops the older of two like entries. Beyond the limit it drops the oldest, and first those that no longer drain.
    /// Those that do drain are taken from the networks that have the most, and are returned.
    pub(crate) fn trim_former_ports(&mut self) -> Vec<FormerPort> {
        let (ports, mut seen) = (&mut self.former_ports, BTreeSet::new());
        ports.reverse();
        ports.retain(|&FormerPort(port, protocol, vip, _)| seen.insert((port, protocol, vip)));
        ports.reverse();
        let excess = ports.len().saturating_sub(MAX_RETIRED_PORTS);
        ports.extract_if(.., |it| it.2.is_none()).take(excess).for_each(drop);
        // Each goes by how many newer ones its network has.
        let mut counts = BTreeMap::new();
        let newest_first = ports.drain(..).rev().enumerate();
        let mut ranked = Vec::from_iter(newest_first.map(|(age, port)| {
            (*counts.entry(port.0.0).and_modify(|newer| *newer += 1).or_insert(0_usize), age, port)
        }));
        ranked.sort_unstable();
        let forgotten = ranked.split_off(ranked.len().min(MAX_RETIRED_PORTS));
        ranked.sort_unstable_by_key(|&(_, age, _)| std::cmp::Reverse(age));
        ports.extend(ranked.into_iter().map(|(.., port)| port));
        forgotten.into_iter().map(|(.., port)| port).collect()
    }

    /// Notes which of them have no flows left after these removals.
    pub(crate) fn end_drains(&mut self, removals: &[Removal]) {
        let mut ended = BTreeSet::new();
        for removal in removals {
            let (vip, backend, protocol) = match *removal {
                Removal::Backend { vip, backend, protocol } => (vip, Some(backend), protocol),
                Removal::Vip { vip, protocol } => (vip, None, protocol),
                _ => continue,
            };
            ended.extend(protocol.each().iter().map(|&protocol| (vip, backend, protocol)));
        }
        for FormerPort(ServicePort(_, backend), protocol, vip, _) in &mut self.former_ports {
            let has_ended =
                |vip, one| [None, Some(*backend)].iter().any(|&it| ended.contains(&(vip, it, one)));
            vip.take_if(|&mut vip| protocol.each().iter().all(|&one| has_ended(vip, one)));
        }
    }

    /// For the step from format 7, which did not note that a VIP ceased to take a protocol. Such flows may still be open.
    pub(crate) fn keep_other_protocols(&mut self) {
        let narrow =
            self.config.backend_ports().into_iter().filter(|(_, vip)| vip.protocol != VipProtocol::Both);
        let ports = narrow.map(|(port, vip)| FormerPort(port, VipProtocol::Both, Some(vip.address), false));
        self.former_ports.extend(ports.take(MAX_RETIRED_PORTS));
        self.narrowed_vips = lone_vips(&self.config).collect();
    }
}
