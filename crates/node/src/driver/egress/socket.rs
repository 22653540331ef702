//! What the egress needs of a socket, so that a test can put a link of its own in the kernel's place.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use crate::sys::descriptors::{self, Share, Ticket};
use crate::sys::{self, LinkAddress, LinkAddresses, Outgoing, Stay, Udp, UdpCounts};

/// What a path may have in its device's queue, the kernel's overhead included. That keeps 2.5 Gbit/s going from one
/// try to the next, and a dozen full paths fit the usual queue of 1,000 packets.
const SEND_BUFFER_BYTES: u16 = u16::MAX;

pub trait Socket: Sized {
    /// One from the same port, for a single path. None if there is no descriptor to spare.
    fn open_another(&self) -> Option<Self>;

    /// The same, from a small reserve, for as long as a path waits for a link address.
    fn lend_another(&self) -> Option<Self>;

    /// See [`LinkAddresses::of`].
    fn link_address(&self, to: SocketAddr) -> LinkAddress;

    /// Makes the kernel look for a next hop's link address, by sending it one byte, which is too short to be read as a packet.
    /// False if the socket is full.
    fn solicit(&mut self, to: SocketAddr) -> bool;

    /// Keeps the thread on one core for a turn's offers, if those need that. These are the sockets that paths share.
    fn stay(_shared: &[Self]) -> Option<Stay> {
        None
    }

    /// See [`Udp::offer`].
    fn offer<'a>(
        &mut self,
        datagrams: impl Iterator<Item = Outgoing<'a>>,
        may_send: &dyn Fn() -> bool,
        counts: &mut UdpCounts,
    ) -> Vec<usize>;

    /// See [`Udp::take_failed`].
    fn take_failed(&mut self) -> Vec<usize>;

    /// See [`Udp::queued_bytes`].
    fn queued_bytes(&self) -> usize;

    /// See [`sys::path_mtu`].
    fn path_mtu(&self, _to: SocketAddr) -> Option<usize> {
        None
    }

    /// See [`Udp::doubt_neighbour`].
    fn doubt_neighbour(&mut self);

    /// See [`Udp::forget_first`].
    fn forget_first(&mut self);

    /// See [`Udp::knows_neighbour`].
    fn knows_neighbour(&self) -> bool;

    /// See [`Udp::awaits_neighbour`].
    fn awaits_neighbour(&self) -> bool {
        false
    }
}

pub struct PathSocket {
    udp: Udp,
    pub from: SocketAddr,
    link_addresses: Arc<LinkAddresses>,
    _ticket: Option<Ticket>,
    /// Holds the port. It is not connected, so it takes the ICMP errors that tell of a path's MTU.
    _reserved: Option<Udp>,
}

impl PathSocket {
    pub fn reserve(host: IpAddr, link_addresses: Arc<LinkAddresses>) -> io::Result<Self> {
        let (reserved, from) = sys::reserve_port(host)?;
        Ok(Self {
            udp: Udp::for_sharing(from)?,
            from,
            link_addresses,
            _ticket: None,
            _reserved: Some(reserved),
        })
    }

    fn open_from(&self, share: &'static Share) -> Option<Self> {
        let (ticket, link_addresses) = (share.take()?, self.link_addresses.clone());
        let udp = Udp::for_sending(self.from, SEND_BUFFER_BYTES).ok()?;
        Some(Self { udp, from: self.from, link_addresses, _ticket: Some(ticket), _reserved: None })
    }
}

impl Socket for PathSocket {
    fn open_another(&self) -> Option<Self> {
        self.open_from(&descriptors::PATHS)
    }

    fn lend_another(&self) -> Option<Self> {
        self.open_from(&descriptors::LENT)
    }

    fn link_address(&self, to: SocketAddr) -> LinkAddress {
        self.link_addresses.of(self.from, to)
    }

    fn solicit(&mut self, to: SocketAddr) -> bool {
        let datagram = std::iter::once(Outgoing::of_flow(to, None, &[0]));
        let is_taken = self.udp.offer(datagram, &|| true, &mut UdpCounts::default()).is_empty();
        self.udp.take_failed();
        is_taken
    }

    /// One dead next hop would keep a shared socket from emptying, so the thread goes back to where that last sent from.
    fn stay(shared: &[Self]) -> Option<Stay> {
        let here = shared.iter().any(|it| it.udp.minds_its_core()).then(sys::current_core)?;
        Stay::on(shared.iter().find_map(|it| it.udp.busy_core(here)).unwrap_or(here))
    }

    fn offer<'a>(
        &mut self,
        datagrams: impl Iterator<Item = Outgoing<'a>>,
        may_send: &dyn Fn() -> bool,
        counts: &mut UdpCounts,
    ) -> Vec<usize> {
        self.udp.offer(datagrams, may_send, counts)
    }

    fn take_failed(&mut self) -> Vec<usize> {
        self.udp.take_failed()
    }

    fn queued_bytes(&self) -> usize {
        self.udp.queued_bytes()
    }

    fn path_mtu(&self, to: SocketAddr) -> Option<usize> {
        sys::path_mtu(self.from, to).ok()
    }

    fn doubt_neighbour(&mut self) {
        self.udp.doubt_neighbour();
    }

    fn forget_first(&mut self) {
        self.udp.forget_first();
    }

    fn knows_neighbour(&self) -> bool {
        self.udp.knows_neighbour()
    }

    fn awaits_neighbour(&self) -> bool {
        self.udp.awaits_neighbour()
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;
    use crate::cores::{Cores, THIS_THREAD};

    fn reserve(host: IpAddr) -> io::Result<PathSocket> {
        PathSocket::reserve(host, LinkAddresses::open()?.into())
    }

    #[test]
    fn the_socket_that_paths_share_is_connected_and_so_keeps_to_one_transmit_queue() {
        let shared = reserve([127, 0, 0, 1].into()).unwrap();
        assert!(socket2::SockRef::from(&shared.udp.as_fd()).peer_addr().is_ok());
    }

    #[test]
    fn a_solicitation_is_one_byte_for_the_next_hop() {
        let next_hop = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        assert!(reserve([127, 0, 0, 1].into()).unwrap().solicit(next_hop.local_addr().unwrap()));
        assert_eq!(next_hop.recv(&mut [0; 8]).unwrap(), 1);
    }

    /// `MSG_MORE` keeps a datagram in the socket, as a dead next hop does.
    #[test]
    fn a_thread_goes_back_to_the_core_whose_packets_the_shared_socket_still_has() {
        let (all, to) = (Cores::allowed().unwrap(), "[::1]:9".parse::<SocketAddr>().unwrap());
        let Ok(mut shared) = reserve(to.ip()).map(|it| [it]) else { return };
        all.deal(0).confine(THIS_THREAD).unwrap();
        let datagram = [Outgoing::of_flow(to, None, b"a")].into_iter();
        assert!(shared[0].offer(datagram, &|| true, &mut UdpCounts::default()).is_empty());
        socket2::SockRef::from(&shared[0].udp).send_to_with_flags(b"b", &to.into(), libc::MSG_MORE).unwrap();

        [all.deal(1), all.clone()].iter().for_each(|cores| cores.confine(THIS_THREAD).unwrap());
        let stay = PathSocket::stay(&shared);
        assert_eq!(Cores::allowed().unwrap(), all.deal(0));
        drop(stay);
        assert_eq!(Cores::allowed().unwrap(), all);
    }
}
