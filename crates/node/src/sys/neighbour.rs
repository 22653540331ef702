//! Keeps a path's datagrams safe and in order while the kernel looks up its next hop's link address.
//!
//! The kernel keeps few datagrams that wait for ARP or neighbour discovery, and drops the rest without telling anybody. Those
//! that it keeps are sent by the core that gets the answer, so later ones can overtake them. So a socket whose neighbour is in
//! doubt gives the kernel one datagram, and no more until that one has left.

use std::io::{self, Read};
use std::os::fd::AsRawFd;

use nix::sys::socket::{NetlinkAddr, bind};
use socket2::{Socket, Type};

/// Where a notice has its `nlmsg_type`, `ndm_family` and `ndm_state`. See rtnetlink(7).
const TYPE_AT: usize = 4;
const FAMILY_AT: usize = 16;
const STATE_AT: usize = 24;

/// The kernel's notices of changes to its neighbour table.
pub struct NeighbourWatch(Socket);

impl NeighbourWatch {
    pub fn open() -> io::Result<Self> {
        let protocol = Some(libc::NETLINK_ROUTE.into());
        let socket = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM.nonblocking(), protocol)?;
        bind(socket.as_raw_fd(), &NetlinkAddr::new(0, libc::RTMGRP_NEIGH as u32))?;
        Ok(Self(socket))
    }

    /// Whether the host may have lost some link address since the last call. It forgets all of a device's when the carrier goes.
    pub fn has_lost_any(&mut self) -> bool {
        let (mut has_lost, mut notice) = (false, [0; STATE_AT + 2]);
        loop {
            match self.0.read(&mut notice) {
                Ok(_) => has_lost |= tells_of_loss(&notice),
                // Any other error means that notices were dropped.
                Err(error) => return has_lost || error.kind() != io::ErrorKind::WouldBlock,
            }
        }
    }
}

/// A bridge's forwarding table has the same notices, in a family of its own.
fn tells_of_loss(notice: &[u8; STATE_AT + 2]) -> bool {
    let [kind, state] = [TYPE_AT, STATE_AT].map(|at| u16::from_ne_bytes([notice[at], notice[at + 1]]));
    matches!(notice[FAMILY_AT].into(), libc::AF_INET | libc::AF_INET6)
        && (kind == libc::RTM_DELNEIGH || state & libc::NUD_FAILED != 0)
}

/// What is known of a path's neighbour entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Neighbour {
    Unknown,
    /// The kernel has one datagram at most, and that shows whether the address is known.
    Tried,
    Known,
}

impl Neighbour {
    /// How many datagrams the kernel may be given now. `is_drained` is asked only while there is doubt.
    pub fn allowance(&mut self, is_drained: impl FnOnce() -> bool) -> usize {
        if *self != Self::Known && !is_drained() {
            return 0;
        }
        if *self == Self::Unknown {
            return 1;
        }
        *self = Self::Known;
        usize::MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_datagram_goes_into_an_empty_socket_and_the_rest_when_it_has_left() {
        let allowances = |mut neighbour: Neighbour| [false, true].map(|is| neighbour.allowance(|| is));
        assert_eq!(allowances(Neighbour::Unknown), [0, 1]);
        assert_eq!(allowances(Neighbour::Tried), [0, usize::MAX]);
        assert_eq!(allowances(Neighbour::Known), [usize::MAX; 2]);
    }
}
