//! ARP for IPv4 over Ethernet (RFC 826).

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// Ethernet and IPv4, and the lengths of their addresses.
const FORMAT: [u8; 6] = [0, 1, 8, 0, 6, 4];
const REQUEST: [u8; 2] = [0, 1];
const REPLY: [u8; 2] = [0, 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Message {
    format: [u8; 6],
    operation: [u8; 2],
    pub sender_mac: [u8; 6],
    pub sender: [u8; 4],
    pub target_mac: [u8; 6],
    pub target: [u8; 4],
}

impl Message {
    /// None unless the bytes begin with a request.
    pub fn read_request(bytes: &[u8]) -> Option<&Self> {
        let (message, _padding) = Self::ref_from_prefix(bytes).ok()?;
        (message.format == FORMAT && message.operation == REQUEST).then_some(message)
    }

    /// Whether the sender is checking or announcing an address of its own (RFC 5227). An answer would tell it of a conflict.
    pub fn is_about_its_sender(&self) -> bool {
        self.sender == [0; 4] || self.sender == self.target
    }

    /// The reply which says that the target has this MAC address.
    pub fn reply(&self, mac: [u8; 6]) -> Self {
        Self {
            format: FORMAT,
            operation: REPLY,
            sender_mac: mac,
            sender: self.target,
            target_mac: self.sender_mac,
            target: self.sender,
        }
    }
}
