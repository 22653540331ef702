//! ICMPv6 (RFC 4443).
//!
//! Its echoes and errors are laid out like [ICMP's](super::icmp), with other numbers. The rest of Ferry uses ICMP's
//! numbers for both, and these functions convert them.

use super::icmp;

pub const UNREACHABLE: u8 = 1;
pub const PACKET_TOO_BIG: u8 = 2;
pub const TIME_EXCEEDED: u8 = 3;
pub const PARAMETER_PROBLEM: u8 = 4;
pub const ECHO_REQUEST: u8 = 128;
pub const ECHO_REPLY: u8 = 129;

/// A code of [`UNREACHABLE`].
pub const PROHIBITED: u8 = 1;
/// A code of [`UNREACHABLE`].
pub const PORT_UNREACHABLE: u8 = 4;

/// The type and the code that mean the same in ICMP. Anything but an echo or an error gets a type that is reserved there.
pub fn to_icmp(kind: u8, code: u8) -> (u8, u8) {
    match (kind, code) {
        (UNREACHABLE, PORT_UNREACHABLE) => (icmp::UNREACHABLE, icmp::PORT_UNREACHABLE),
        (UNREACHABLE, PROHIBITED) => (icmp::UNREACHABLE, icmp::PROHIBITED),
        (UNREACHABLE, _) => (icmp::UNREACHABLE, 0),
        (PACKET_TOO_BIG, _) => (icmp::UNREACHABLE, icmp::FRAGMENTATION_NEEDED),
        (TIME_EXCEEDED, _) => (icmp::TIME_EXCEEDED, code),
        (PARAMETER_PROBLEM, _) => (icmp::PARAMETER_PROBLEM, 0),
        (ECHO_REQUEST, _) => (icmp::ECHO_REQUEST, code),
        (ECHO_REPLY, _) => (icmp::ECHO_REPLY, code),
        _ => (u8::MAX, 0),
    }
}

/// The inverse of [`to_icmp`].
pub fn from_icmp(kind: u8, code: u8) -> (u8, u8) {
    match (kind, code) {
        (icmp::UNREACHABLE, icmp::PORT_UNREACHABLE) => (UNREACHABLE, PORT_UNREACHABLE),
        (icmp::UNREACHABLE, icmp::PROHIBITED) => (UNREACHABLE, PROHIBITED),
        (icmp::UNREACHABLE, icmp::FRAGMENTATION_NEEDED) => (PACKET_TOO_BIG, 0),
        (icmp::TIME_EXCEEDED, _) => (TIME_EXCEEDED, code),
        (icmp::PARAMETER_PROBLEM, _) => (PARAMETER_PROBLEM, 0),
        (icmp::ECHO_REQUEST, _) => (ECHO_REQUEST, code),
        (icmp::ECHO_REPLY, _) => (ECHO_REPLY, code),
        _ => (UNREACHABLE, 0),
    }
}
