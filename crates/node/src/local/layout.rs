//! Which processes a local tier has, and where each listens.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};

use anyhow::{Context, Result, ensure};
use ferry_wire::config_file::Shape;
use ferry_wire::{CoordinatorId, InstanceId, SwitchId};
use serde::{Deserialize, Serialize};

use super::Process;
use crate::log::member;
use crate::{api, keys};

pub const LOG_MEMBERS: u8 = 3;

/// Whoever binds this UDP port on a host address has the ports after it too.
const CLAIM_PORT: u16 = 14_000;
const LOG_PORTS: u16 = 14_010;
const COORDINATOR_PORTS: u16 = 14_020;
const RELAY_PORTS: u16 = 14_050;
const EDGE_PORTS: u16 = 14_100;
/// From here on the kernel hands ports to anyone who dials out, so none can be counted on.
const EPHEMERAL_PORTS: u32 = 32_768;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    Tcp,
    Udp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listener {
    pub process: Process,
    pub transport: Transport,
    pub address: SocketAddr,
}

/// A TCP relay in front of a member of the log. Each address is the first of [`member::PORTS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Relay {
    pub member: u8,
    pub listen: SocketAddr,
    pub target: SocketAddr,
}

/// The hosts of each kind of process, which are dealt out to them in turn.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    pub log: Vec<IpAddr>,
    pub coordinators: Vec<IpAddr>,
    pub switches: Vec<IpAddr>,
    pub instances: Vec<IpAddr>,
}

/// Every tier uses the same ports, on a host address of its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub host: IpAddr,
    pub shape: Shape,
    pub switches: u16,
    #[serde(default = "full_log")]
    pub log_members: u8,
    /// A kind of process for which this has no host runs on `host`.
    pub placement: Placement,
}

fn full_log() -> u8 {
    LOG_MEMBERS
}

impl Layout {
    /// Takes `host`, or a free loopback address, for as long as the socket stays open in some process.
    pub(super) fn claim(host: Option<IpAddr>, shape: Shape, switches: u16) -> Result<(Self, UdpSocket)> {
        shape.validate()?;
        let workers = u32::from(shape.instances + shape.spares) * u32::from(shape.workers);
        let processes = u32::from(LOG_MEMBERS)
            + u32::from(shape.coordinators)
            + u32::from(switches)
            + u32::from(shape.instances + shape.spares);
        ensure!(
            u32::from(EDGE_PORTS) + 2 * u32::from(switches) + workers + processes <= EPHEMERAL_PORTS,
            "local: {switches} switches and {workers} workers need more ports than one address has; use fewer"
        );
        let claim = match host {
            Some(host) => {
                ensure!(
                    !host.is_unspecified(),
                    "host: nodes cannot dial {host}; give one address of this machine"
                );
                UdpSocket::bind((host, CLAIM_PORT)).with_context(|| {
                    format!(
                        "host: cannot claim {host}; give an address of this machine that no other tier uses"
                    )
                })?
            }
            None => {
                let candidates = [(); 32].map(|()| SocketAddr::from((random_loopback(), CLAIM_PORT)));
                UdpSocket::bind(&candidates[..]).context("cannot claim a loopback address; is `lo` up?")?
            }
        };
        let (host, placement) = (claim.local_addr()?.ip(), Placement::default());
        Ok((Self { host, shape, switches, log_members: LOG_MEMBERS, placement }, claim))
    }

    pub fn processes(&self) -> impl Iterator<Item = Process> + use<> {
        let log = (0..self.log_members).map(Process::Log);
        let coordinators = self.coordinators().map(Process::Coordinator);
        let switches = (0..self.switches).map(|id| Process::Switch(SwitchId(id)));
        let instances = (0..self.shape.instances + self.shape.spares).map(InstanceId);
        log.chain(coordinators).chain(switches).chain(instances.map(Process::Instance))
    }

    pub fn host_of(&self, process: Process) -> IpAddr {
        let (hosts, number) = match process {
            Process::Log(id) => (&self.placement.log, id.into()),
            Process::Coordinator(id) => (&self.placement.coordinators, id.0.into()),
            Process::Switch(id) => (&self.placement.switches, id.0),
            Process::Instance(id) => (&self.placement.instances, id.0),
        };
        usize::from(number).checked_rem(hosts.len()).map_or(self.host, |position| hosts[position])
    }

    /// Of every switch, in order.
    pub fn edges(&self) -> Vec<SocketAddr> {
        (0..self.switches).map(|id| self.edge(SwitchId(id))).collect()
    }

    /// Where a switch takes VXLAN.
    pub fn edge(&self, switch: SwitchId) -> SocketAddr {
        self.port(Process::Switch(switch), EDGE_PORTS + switch.0)
    }

    pub fn apis(&self) -> Vec<SocketAddr> {
        self.coordinators().map(|id| api::address_of(self.coordinator(id))).collect()
    }

    /// Where a process is scraped. These come after the last worker's port.
    pub fn metrics(&self, process: Process) -> SocketAddr {
        let first = self.worker(InstanceId(self.shape.instances + self.shape.spares), 0).port();
        self.port(process, first + self.processes().take_while(|&earlier| earlier != process).count() as u16)
    }

    pub fn listeners(&self) -> Vec<Listener> {
        let of = |process| {
            let ports = self.ports(process).into_iter().chain([(Transport::Tcp, self.metrics(process))]);
            ports.map(move |(transport, address)| Listener { process, transport, address })
        };
        self.processes().flat_map(of).collect()
    }

    pub fn relays(&self) -> Vec<Relay> {
        (0..self.log_members).map(|member| self.relay(member)).collect()
    }

    /// The first port of a member of the log.
    pub fn log(&self, member: u8) -> SocketAddr {
        self.port(Process::Log(member), LOG_PORTS + member::PORTS * u16::from(member))
    }

    pub(super) fn relay(&self, member: u8) -> Relay {
        let listen = SocketAddr::new(self.host, RELAY_PORTS + member::PORTS * u16::from(member));
        Relay { member, listen, target: self.log(member) }
    }

    pub fn coordinators(&self) -> impl Iterator<Item = CoordinatorId> + use<> {
        (0..self.shape.coordinators).map(CoordinatorId)
    }

    pub fn coordinator(&self, id: CoordinatorId) -> SocketAddr {
        self.port(Process::Coordinator(id), COORDINATOR_PORTS + 2 * u16::from(id.0))
    }

    pub(super) fn switch(&self, id: SwitchId) -> SocketAddr {
        self.port(Process::Switch(id), EDGE_PORTS + self.switches + id.0)
    }

    pub(super) fn worker(&self, id: InstanceId, thread: u16) -> SocketAddr {
        self.port(Process::Instance(id), EDGE_PORTS + 2 * self.switches + id.0 * self.shape.workers + thread)
    }

    fn ports(&self, process: Process) -> Vec<(Transport, SocketAddr)> {
        use Transport::{Tcp, Udp};
        match process {
            Process::Log(id) => {
                (0..member::PORTS).map(|next| (Tcp, self.port(process, self.log(id).port() + next))).collect()
            }
            Process::Coordinator(id) => {
                vec![(Tcp, self.coordinator(id)), (Tcp, api::address_of(self.coordinator(id)))]
            }
            Process::Switch(id) => vec![(Udp, self.edge(id)), (Udp, self.switch(id))],
            Process::Instance(id) => (0..self.shape.workers)
                .flat_map(|thread| [Udp, Tcp].map(|transport| (transport, self.worker(id, thread))))
                .collect(),
        }
    }

    fn port(&self, process: Process, port: u16) -> SocketAddr {
        SocketAddr::new(self.host_of(process), port)
    }
}

/// Stays clear of 127.0.0.0/16, where other software likes to be.
fn random_loopback() -> Ipv4Addr {
    let [a, b, c] = keys::random().map(|byte| 1 + byte % 254);
    Ipv4Addr::new(127, a, b, c)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn no_two_things_share_a_port() {
        let shape = Shape { instances: 40, spares: 24, workers: 3, coordinators: 9 };
        let (layout, _claim) = Layout::claim(None, shape, 200).unwrap();
        let listeners = layout.listeners().into_iter().map(|it| (it.transport == Transport::Tcp, it.address));
        let all: Vec<_> = listeners.chain(layout.relays().iter().map(|relay| (true, relay.listen))).collect();
        assert_eq!(all.iter().collect::<BTreeSet<_>>().len(), all.len());
    }

    #[test]
    fn a_host_has_one_tier_at_a_time() {
        let (first, _claim) = Layout::claim(None, Shape::default(), 1).unwrap();
        assert!(Layout::claim(Some(first.host), Shape::default(), 1).is_err());
    }
}
