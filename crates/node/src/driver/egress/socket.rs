//! What the egress needs of a socket, so that a test can put a link of its own in the kernel's place.

use std::io;
use std::net::{IpAddr, SocketAddr};

use crate::sys::descriptors::{self, Ticket};
use crate::sys::{self, Outgoing, Udp, UdpCounts};

/// What a path may have in its device's queue, the kernel's overhead included. That keeps 2.5 Gbit/s going from one
/// try to the next, and a dozen full paths fit the usual queue of 1,000 packets.
const SEND_BUFFER_BYTES: u16 = u16::MAX;

pub trait Socket: Sized {
    /// One from the same port, for a single path. None if there is no descriptor to spare.
    fn open_another(&self) -> Option<Self>;

    /// See [`Udp::offer`].
    fn offer<'a>(
        &mut self,
        datagrams: impl Iterator<Item = Outgoing<'a>>,
        may_send: &dyn Fn() -> bool,
        counts: &mut UdpCounts,
    ) -> Vec<usize>;

    /// See [`Udp::queued_bytes`].
    fn queued_bytes(&self) -> usize;
}

pub struct PathSocket {
    udp: Udp,
    pub from: SocketAddr,
    _ticket: Option<Ticket>,
    /// Holds the port. It is not connected, so it takes the ICMP errors that tell of a path's MTU.
    _reserved: Option<Udp>,
}

impl PathSocket {
    pub fn reserve(host: IpAddr) -> io::Result<Self> {
        let (reserved, from) = sys::reserve_port(host)?;
        Ok(Self { udp: Udp::for_sharing(from)?, from, _ticket: None, _reserved: Some(reserved) })
    }
}

impl Socket for PathSocket {
    fn open_another(&self) -> Option<Self> {
        let ticket = descriptors::PATHS.take()?;
        let udp = Udp::for_sending(self.from, SEND_BUFFER_BYTES).ok()?;
        Some(Self { udp, from: self.from, _ticket: Some(ticket), _reserved: None })
    }

    fn offer<'a>(
        &mut self,
        datagrams: impl Iterator<Item = Outgoing<'a>>,
        may_send: &dyn Fn() -> bool,
        counts: &mut UdpCounts,
    ) -> Vec<usize> {
        self.udp.offer(datagrams, may_send, counts)
    }

    fn queued_bytes(&self) -> usize {
        self.udp.queued_bytes()
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn the_socket_that_paths_share_is_connected_and_so_keeps_to_one_transmit_queue() {
        let shared = PathSocket::reserve([127, 0, 0, 1].into()).unwrap();
        assert!(socket2::SockRef::from(&shared.udp.as_fd()).peer_addr().is_ok());
    }
}
