//! ICMP (RFC 792).

use zerocopy::network_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::Error;
use super::checksum::Checksum;

pub const ECHO_REPLY: u8 = 0;
pub const UNREACHABLE: u8 = 3;
pub const ECHO_REQUEST: u8 = 8;
pub const TIME_EXCEEDED: u8 = 11;
pub const PARAMETER_PROBLEM: u8 = 12;

/// A code of [`UNREACHABLE`].
pub const PORT_UNREACHABLE: u8 = 3;
/// A code of [`UNREACHABLE`].
pub const FRAGMENTATION_NEEDED: u8 = 4;
/// A code of [`UNREACHABLE`].
pub const PROHIBITED: u8 = 13;

/// How much of a packet's payload every error quotes.
pub const QUOTED_PAYLOAD_BYTES: usize = 8;

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Header {
    pub kind: u8,
    pub code: u8,
    pub checksum: Checksum,
    /// Of an echo.
    pub identifier: U16,
    /// Of an echo. An error that asks for smaller packets has the MTU here.
    pub sequence: U16,
}

/// The header, and an echo's data or the packet that an error quotes.
#[inline]
pub fn split(message: &[u8]) -> Result<(&Header, &[u8]), Error> {
    Header::ref_from_prefix(message).map_err(|_| Error::Truncated)
}

/// Like [`split`], for rewriting.
#[inline]
pub fn split_mut(message: &mut [u8]) -> Result<(&mut Header, &mut [u8]), Error> {
    Header::mut_from_prefix(message).map_err(|_| Error::Truncated)
}

impl Header {
    /// Whether this is an echo, or a request or reply about time, information or masks. No other message may draw an
    /// error, since it may be one (RFC 1122, section 3.2.2).
    pub fn is_query(&self) -> bool {
        matches!(self.kind, ECHO_REPLY | ECHO_REQUEST | 13..=18)
    }

    /// Whether this is an error for the far host. Redirects are not: they mean nothing off their link.
    #[inline]
    pub fn is_error(&self) -> bool {
        matches!(self.kind, UNREACHABLE | TIME_EXCEEDED | PARAMETER_PROBLEM)
    }
}
