//! What a switch tells a worker whose table is older than its own: the hosts and VIPs that have changed hands since.
//!
//! A worker that is cut off from the coordinators goes on serving under the switches' leases. It must not serve these for
//! their last holders.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::Network;
use crate::config::VipProtocol;
use crate::prefix_table::PrefixTables;
use crate::removal::Removal;
use crate::table::Version;

/// A list of these, each with the version that made it, may follow a [`Renewal`](crate::datagram::Renewal). The layout is
/// fixed, and networks go by their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandOver {
    /// The network has lost these hosts. It may have them back, as another customer's.
    Hosts { network: u32, prefix: IpNet },
    /// The VIP now leads to this network, or to nobody.
    Vip { address: SocketAddr, protocol: VipProtocol, network: Option<u32> },
}

impl HandOver {
    /// So many fit in a renewal on any path.
    pub const PER_RENEWAL: usize = 8;

    pub fn of(removal: &Removal) -> Option<Self> {
        match *removal {
            Removal::Hosts { side, prefix } => Some(Self::Hosts { network: Network::from(side).0, prefix }),
            Removal::Tenant { tenant, prefix, .. } => {
                Some(Self::Hosts { network: Network::from(tenant).0, prefix })
            }
            Removal::Vip { vip, protocol } => Some(Self::Vip { address: vip, protocol, network: None }),
            Removal::VipReused { vip, protocol, tenant } => {
                let network = tenant.map_or(Network::BACKENDS, Network::from);
                Some(Self::Vip { address: vip, protocol, network: Some(network.0) })
            }
            Removal::Backend { .. } | Removal::PublicPort(_) | Removal::SourcePort(..) => None,
        }
    }
}

/// The hand-overs that a worker has been told of, and that its table lacks. Each has the version of the latest.
#[derive(Default)]
pub struct Missed {
    hosts: BTreeMap<(u32, IpNet), Version>,
    /// The same, for a packet to be looked up in.
    hosts_by_network: PrefixTables<()>,
    vips: BTreeMap<(SocketAddr, u8), Version>,
}

impl Missed {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.hosts.is_empty() && self.vips.is_empty()
    }

    pub fn add_hosts(&mut self, version: Version, network: Network, prefix: IpNet) {
        let known = self.hosts.entry((network.0, prefix.trunc())).or_default();
        *known = version.max(*known);
        self.hosts_by_network.set(network.0, prefix, Some(()));
    }

    /// A VIP goes by its address and the number of one protocol.
    pub fn add_vip(&mut self, version: Version, vip: (SocketAddr, u8)) {
        let known = self.vips.entry(vip).or_default();
        *known = version.max(*known);
    }

    /// Forgets those that a table of this version has.
    pub fn catch_up(&mut self, version: Version) {
        for ((network, prefix), _) in self.hosts.extract_if(.., |_, made_in| *made_in <= version) {
            self.hosts_by_network.set(network, prefix, None);
        }
        self.vips.retain(|_, made_in| *made_in > version);
    }

    pub fn has_host(&self, network: Network, host: IpAddr) -> bool {
        self.hosts_by_network.longest(network.0, host).is_some()
    }

    pub fn has_vip(&self, vip: (SocketAddr, u8)) -> bool {
        self.vips.contains_key(&vip)
    }
}
