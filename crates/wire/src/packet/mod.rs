//! Views of the packets that Ferry translates, one file a protocol.
//!
//! Each protocol's `split` checks the lengths once, and returns the fixed header and what follows it.
//! Nothing can panic after that.

pub mod arp;
pub mod build;
pub mod checksum;
pub mod ecn;
pub mod fragment;
pub mod icmp;
pub mod icmpv6;
pub mod ip;
pub mod ipv4;
pub mod ipv6;
pub mod ndp;
pub mod offload;
pub mod segment;
pub mod tcp;
pub mod trailer;
pub mod udp;

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Why bytes are not the header that they should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the packet ends inside a header")]
    Truncated,
    #[error("the IP version is not the one expected")]
    Version,
    #[error("a length field is too small for its header, or too large for the packet")]
    Length,
    #[error("the extension headers are too long, repeated or out of order")]
    Extensions,
}

/// The protocols that have flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Protocol {
    Tcp = 6,
    Udp = 17,
    Icmp = 1,
}

impl Protocol {
    #[inline]
    pub fn from_number(number: u8) -> Option<Self> {
        [Self::Tcp, Self::Udp, Self::Icmp].into_iter().find(|&protocol| protocol as u8 == number)
    }
}

impl fmt::Display for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Tcp => "tcp",
            Self::Udp => "udp",
            Self::Icmp => "icmp",
        })
    }
}
