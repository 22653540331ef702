//! How the API and the commands name a VIP.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::Serialize;

use super::{VipId, VipProtocol};
use crate::ConfigError;

/// How a user names a VIP: `198.51.100.1:53/udp`. The protocol may be left out unless two VIPs have the address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct VipName {
    pub address: SocketAddr,
    pub protocol: Option<VipProtocol>,
}

impl VipName {
    /// The position of the VIP that it names, if there is one.
    pub fn find(self, vips: impl IntoIterator<Item = VipId>) -> Result<Option<usize>, ConfigError> {
        let Self { address, protocol } = self;
        let fits = |(_, vip): &(usize, VipId)| {
            vip.address == address && protocol.is_none_or(|it| it == vip.protocol)
        };
        let mut found = vips.into_iter().enumerate().filter(fits).map(|(position, _)| position);
        match (found.next(), found.next()) {
            (first, None) => Ok(first),
            _ => Err(ConfigError::new(
                "vip",
                format!("{address} is two VIPs; write {address}/tcp or {address}/udp"),
            )),
        }
    }

    /// The same for one that must be there.
    pub fn position(self, vips: impl IntoIterator<Item = VipId>) -> Result<usize, ConfigError> {
        self.find(vips)?.ok_or_else(|| {
            ConfigError::new("vip", format!("there is no {self}; `ferry vip list` lists them"))
        })
    }
}

impl FromStr for VipName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (address, protocol) =
            text.split_once('/').map_or((text, None), |(address, rest)| (address, Some(rest)));
        match (address.parse(), protocol.map(str::parse).transpose()) {
            (Ok(address), Ok(protocol)) => Ok(Self { address, protocol }),
            _ => Err(format!(
                "{text:?} names no VIP; write it like 198.51.100.1:443, [2001:db8::1]:443 or 198.51.100.1:443/tcp"
            )),
        }
    }
}

impl fmt::Display for VipName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.address)?;
        self.protocol.map_or(Ok(()), |protocol| write!(f, "/{protocol}"))
    }
}
