//! Keeps a path's datagrams safe and in order while the kernel looks up its next hop's link address.
//!
//! The kernel keeps few datagrams that wait for ARP or neighbour discovery, and drops the rest without telling anybody. Those
//! that it keeps are sent by the core that gets the answer, so later ones can overtake them. So a socket whose neighbour is in
//! doubt gives the kernel one datagram, and asks to be told when that reaches the device's queue. If the link address is known,
//! that happens before the call returns, however long the queue is. Otherwise the rest wait until it has left.

use std::io::{self, Read};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::{iter, mem};

use nix::sys::socket::{NetlinkAddr, bind};
use socket2::{SockRef, Socket, Type};

use super::send_queue;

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
                Ok(length) => has_lost |= length == notice.len() && tells_of_loss(&notice),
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

/// What the kernel tells of one socket's datagrams.
pub trait Progress {
    /// Whether each has left the host or been discarded.
    fn is_drained(&self) -> bool;

    /// Whether one that asked for a timestamp has reached a device's queue since the last call.
    fn take_timestamps(&self) -> bool;
}

impl Progress for BorrowedFd<'_> {
    fn is_drained(&self) -> bool {
        send_queue::queued_bytes(*self) == 0
    }

    fn take_timestamps(&self) -> bool {
        iter::from_fn(|| SockRef::from(self).recv_with_flags(&mut [], libc::MSG_ERRQUEUE).ok()).count() > 0
    }
}

/// What came of the call that sends one datagram.
pub enum Sent {
    Taken,
    /// It is to be offered again.
    Refused,
    /// It has been counted as an error.
    Failed,
}

/// What is known of a path's neighbour entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Neighbour {
    Unknown,
    /// One datagram waits in the kernel for the link address. The kernel may give up and discard it, so the sender
    /// keeps it too, as the first that it offers.
    Awaited {
        is_kept: bool,
    },
    Known,
}

impl Neighbour {
    /// Deals with the first datagram on offer, while the address is not known. `send` must ask for a timestamp.
    /// False if the sender must keep that datagram, and all behind it.
    pub fn try_first(&mut self, socket: &impl Progress, send: impl FnOnce() -> Sent) -> bool {
        if self.is_awaited() && !socket.is_drained() {
            return false;
        }
        let was = mem::replace(self, Self::Unknown);
        if socket.take_timestamps() && was == (Self::Awaited { is_kept: true }) {
            return true;
        }
        match send() {
            Sent::Refused => false,
            Sent::Failed => true,
            Sent::Taken => {
                *self = if socket.take_timestamps() { Self::Known } else { Self::Awaited { is_kept: true } };
                *self == Self::Known
            }
        }
    }

    pub fn doubt(&mut self) {
        if *self == Self::Known {
            *self = Self::Unknown;
        }
    }

    /// The sender has dropped the first datagram that it was keeping.
    pub fn forget_first(&mut self) {
        if let Self::Awaited { is_kept } = self {
            *is_kept = false;
        }
    }

    pub fn is_awaited(self) -> bool {
        matches!(self, Self::Awaited { .. })
    }
}
