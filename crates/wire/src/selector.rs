//! Which flows an operator means, for listing them or ending them.

use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use ipnet::{IpNet, Ipv4Net};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::packet::Protocol;
use crate::survey::Ends;
use crate::tenant::{DEFAULT_NAME, Name};
use crate::{Network, TenantId};

/// A flow is selected if it meets every condition that is given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Selector {
    /// An address or a prefix, with or without a port, that is any of the flow's ends: its client, its server or VIP, its
    /// public address or its backend.
    #[schema(value_type = Option<String>, example = "10.1.0.0/24")]
    pub host: Option<Endpoint>,
    /// A port of any of those ends. With `host`, it need not be that host's.
    pub port: Option<u16>,
    /// Only flows to this VIP.
    #[schema(value_type = Option<String>, example = "198.51.100.1:80")]
    pub vip: Option<Endpoint>,
    /// Only flows through a VIP to this backend.
    #[schema(value_type = Option<String>, example = "172.16.0.3")]
    pub backend: Option<Endpoint>,
    pub protocol: Option<Protocol>,
    /// Only flows of the tenant with this name. `default` is the one on `edge.tenants_vni`. Without this, `host` selects in all tenants.
    #[schema(value_type = Option<String>, example = "acme")]
    pub tenant: Option<Name>,
}

impl Selector {
    /// `balanced` says whether the flow is one to a VIP, and `inside` is the network of its tenant or its backend.
    pub fn selects(&self, ends: &Ends, balanced: bool, inside: Network) -> bool {
        let is_default = inside.tenant() == Some(TenantId::DEFAULT);
        let all = [ends.client, ends.server, ends.mapping];
        self.host.is_none_or(|host| all.into_iter().any(|end| host.covers(end)))
            && self.port.is_none_or(|port| all.iter().any(|end| end.port() == port))
            && self.vip.is_none_or(|vip| balanced && vip.covers(ends.server))
            && self.backend.is_none_or(|backend| balanced && backend.covers(ends.mapping))
            && self.protocol.is_none_or(|protocol| protocol == ends.protocol)
            && self
                .tenant
                .is_none_or(|name| ends.tenant.map_or(is_default && &name == DEFAULT_NAME, |it| it == name))
    }

    /// Whether it names a tenant, a host, a port, a VIP or a backend. Nothing less may be killed, so that no slip ends every flow.
    pub fn is_specific(&self) -> bool {
        Self { protocol: None, ..*self } != Self::default()
    }
}

/// One or more addresses, and one port or all: `10.0.0.2`, `10.0.0.2:443`, `10.0.0.0/24`, `2001:db8::/64` or `[2001:db8::2]:443`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Endpoint {
    hosts: IpNet,
    port: Option<u16>,
}

impl Endpoint {
    /// The narrowest that covers all of these, if there are any.
    pub(crate) fn around(mut ends: impl Iterator<Item = std::net::SocketAddrV4>) -> Option<Self> {
        let first = ends.next()?;
        let (mut differing, mut port) = (0, Some(first.port()));
        for end in ends {
            differing |= end.ip().to_bits() ^ first.ip().to_bits();
            port = port.filter(|&it| it == end.port());
        }
        let hosts = Ipv4Net::new(*first.ip(), u32::leading_zeros(differing) as u8).ok()?;
        Some(Self { hosts: hosts.trunc().into(), port })
    }

    fn covers(self, end: SocketAddr) -> bool {
        self.hosts.contains(&end.ip()) && self.port.is_none_or(|port| port == end.port())
    }
}

impl From<SocketAddr> for Endpoint {
    fn from(end: SocketAddr) -> Self {
        Self { hosts: end.ip().into(), port: Some(end.port()) }
    }
}

impl From<std::net::SocketAddrV4> for Endpoint {
    fn from(end: std::net::SocketAddrV4) -> Self {
        SocketAddr::V4(end).into()
    }
}

impl FromStr for Endpoint {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bad = || {
            format!(
                "{text:?} is no address; write it like 10.0.0.2, 10.0.0.2:443, [2001:db8::2]:443 or 10.0.0.0/24"
            )
        };
        let with_port =
            text.rsplit_once(':').filter(|(hosts, _)| hosts.ends_with(']') || !hosts.contains(':'));
        let (hosts, port) = with_port.map_or((text, None), |(hosts, port)| (hosts, Some(port)));
        let hosts = hosts.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(hosts);
        let hosts: IpNet =
            hosts.parse::<IpAddr>().map(Into::into).or_else(|_| hosts.parse()).map_err(|_| bad())?;
        if hosts != hosts.trunc() {
            return Err(format!("{hosts} has host bits set; write {} or {}", hosts.trunc(), hosts.addr()));
        }
        Ok(Self { hosts, port: port.map(str::parse).transpose().map_err(|_| bad())? })
    }
}

impl TryFrom<String> for Endpoint {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Endpoint> for String {
    fn from(Endpoint { hosts, port }: Endpoint) -> Self {
        match (hosts, port) {
            (_, None) => hosts.to_string(),
            (IpNet::V4(_), Some(port)) => format!("{hosts}:{port}"),
            (IpNet::V6(_), Some(port)) => format!("[{hosts}]:{port}"),
        }
    }
}
