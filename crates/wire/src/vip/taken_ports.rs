//! The ports that a change of VIPs takes away from the NAT, so that a flow which has one would end.

use std::collections::BTreeSet;
use std::fmt;
use std::net::{SocketAddr, SocketAddrV4};

use serde::{Deserialize, Serialize};

use super::{ServicePort, VipProtocol};
use crate::Config;
use crate::packet::Protocol;
use crate::selector::{Endpoint, Selector};
use crate::survey::{Ends, FlowState};
use crate::tenant::{DEFAULT_NAME, Name};

/// Some ports of one network. One walk through the slots looks for all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakenPorts {
    of: Whose,
    /// In order.
    #[serde(with = "crate::fixed")]
    ports: Vec<(SocketAddrV4, Protocol)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Whose {
    /// A flow of any protocol may have such a port. It is listed under TCP.
    Pool,
    Backends,
    Tenant(Name),
}

impl TakenPorts {
    /// The port that this flow has, if it is one of these.
    pub fn used_by(&self, ends: &Ends, balanced: bool) -> Option<SocketAddrV4> {
        let (is_theirs, address, protocol) = match self.of {
            Whose::Pool => (true, ends.mapping, Protocol::Tcp),
            // A worker of format 7 does not tell such a host from the default tenant's.
            Whose::Backends => (ends.tenant.is_none(), ends.client, ends.protocol),
            Whose::Tenant(name) => {
                let is_theirs =
                    !ends.from_backend && ends.tenant.as_deref().unwrap_or(DEFAULT_NAME) == &*name;
                (is_theirs, ends.client, ends.protocol)
            }
        };
        let SocketAddr::V4(address) = address else { return None };
        (is_theirs && !balanced && self.ports.binary_search(&(address, protocol)).is_ok()).then_some(address)
    }

    /// Says so if one of these flows would end.
    pub fn harm<'a>(&self, flows: impl IntoIterator<Item = &'a FlowState>) -> Option<String> {
        let address = flows.into_iter().find_map(|flow| self.used_by(&flow.ends, flow.balanced))?;
        Some(format!("vips: a tenant's flow has {address}, and would be ended"))
    }

    /// The narrowest one that selects every flow which has one of these ports.
    pub fn selector(&self) -> Selector {
        let protocols = BTreeSet::from_iter(self.ports.iter().map(|&(_, protocol)| protocol));
        Selector {
            host: Endpoint::around(self.ports.iter().map(|&(address, _)| address)),
            protocol: protocols.first().copied().filter(|_| protocols.len() == 1 && self.of != Whose::Pool),
            tenant: if let Whose::Tenant(name) = self.of { Some(name) } else { None },
            ..Selector::default()
        }
    }

    /// None if there is only one port.
    pub fn halves(&self) -> Option<[Self; 2]> {
        let (low, high) = self.ports.split_at(self.ports.len() / 2);
        (!low.is_empty()).then(|| [low, high].map(|ports| Self { of: self.of, ports: ports.into() }))
    }
}

impl fmt::Display for TakenPorts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.ports[..] {
            [(first, _), .., (last, _)] if first != last => {
                write!(f, "one of the new ports from {first} to {last}")
            }
            [(only, _), ..] => only.fmt(f),
            [] => write!(f, "no port"),
        }
    }
}

impl Config {
    /// Those that this takes, and `old` did not.
    pub fn ports_taken_since(&self, old: &Self) -> Vec<TakenPorts> {
        let taken = Vec::from_iter(&self.taken_ports() - &old.taken_ports());
        let networks = taken.chunk_by(|a, b| a.0 == b.0);
        networks.map(|all| TakenPorts { of: all[0].0, ports: all.iter().map(|it| it.1).collect() }).collect()
    }

    fn taken_ports(&self) -> BTreeSet<(Whose, (SocketAddrV4, Protocol))> {
        let names = self.tenant_names();
        let of_pool = self.vips_in_pool().into_iter().map(|address| (Whose::Pool, address, VipProtocol::Tcp));
        let of_hosts =
            self.service_ports().into_iter().filter_map(|(ServicePort(tenant, address), protocols)| {
                let whose = match tenant {
                    Some(id) => Whose::Tenant(names.get(&id)?.parse().ok()?),
                    None => Whose::Backends,
                };
                Some((whose, address, protocols))
            });
        let mut ports = BTreeSet::new();
        for (whose, address, protocols) in of_pool.chain(of_hosts) {
            // Only IPv4 is translated.
            if let SocketAddr::V4(address) = address {
                ports.extend(protocols.each().iter().map(|&protocol| (whose, (address, protocol))));
            }
        }
        ports
    }
}
