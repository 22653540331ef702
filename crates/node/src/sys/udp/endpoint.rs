//! The sockets at which a switch takes the edge's datagrams.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, SockRef, Socket, Type};

use super::{Udp, set_option};

/// A socket that the kernel gives one datagram in each buffer, and which has never been given more.
///
/// With `UDP_GRO`, a buffer and its segment size may be a run of datagrams, or one datagram whose sender left its inner
/// packet to be cut. The kernel does not say which, and the bytes that might tell are a tenant's. Without that option the
/// kernel cuts both kinds itself, and repeats the tunnel's own headers in each piece.
pub struct TunnelEndpoint {
    socket: Udp,
    spare: Option<SpareSocket>,
}

/// One that can later take some of an endpoint's datagrams, in runs. It is opened at once, while the process may still have the
/// privilege to give it a large buffer.
pub struct SpareSocket(Udp);

impl TunnelEndpoint {
    /// The kernel says when each datagram arrived and with which congestion mark, and accepts a zero checksum over IPv6
    /// (RFC 7348, section 5).
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let prepare = |socket| {
            let udp = Udp::coalescing(socket, false)?;
            if address.is_ipv6() {
                set_option(&udp.socket, libc::SOL_IPV6, libc::IPV6_RECVTCLASS, 1)?;
                set_option(&udp.socket, libc::SOL_UDP, libc::UDP_NO_CHECK6_RX, 1)?;
            }
            set_option(&udp.socket, libc::SOL_IP, libc::IP_RECVTOS, 1)?;
            set_option(&udp.socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 1)?;
            io::Result::Ok(udp)
        };
        let socket = prepare(UdpSocket::bind(address)?)?;
        // Each of two sockets would get a copy of a broadcast or a multicast.
        let host = address.ip().to_canonical();
        let is_unicast = !(host.is_unspecified() || host.is_multicast());
        let spare = || prepare(Socket::new(Domain::for_address(address), Type::DGRAM, None)?.into());
        Ok(Self { socket, spare: is_unicast.then(spare).transpose()?.map(SpareSocket) })
    }

    pub fn socket(&self) -> &Udp {
        &self.socket
    }

    pub fn into_sockets(self) -> (Udp, Option<SpareSocket>) {
        (self.socket, self.spare)
    }
}

impl SpareSocket {
    pub fn socket(&self) -> &Udp {
        &self.0
    }

    /// Binds it beside the `first`, and has the kernel give it whatever begins with one of two `headers`, with receive offload.
    ///
    /// The kernel picks a socket by a hash until it has the program that steers, and whenever it cannot run that. So any
    /// datagram may come to either, and the caller must look at how a run begins.
    pub fn join(self, first: &Udp, headers: [[u8; 4]; 2]) -> io::Result<Udp> {
        let (first, second) = (SockRef::from(&first.socket), SockRef::from(&self.0.socket));
        // A switch binds its first socket without this, so it still fails at an address that another has.
        first.set_reuse_port(true)?;
        second.set_reuse_port(true)?;
        second.bind(&first.local_addr()?)?;
        let step = |code: u32, jt, k| libc::sock_filter { code: code as u16, jt, jf: 0, k };
        let jump_if = |header, by| step(libc::BPF_JMP | libc::BPF_JEQ, by, u32::from_be_bytes(header));
        // It returns a socket's position in the order of binding. A datagram that is too short for the load gives 0.
        let mut steps = [
            step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
            jump_if(headers[0], 2),
            jump_if(headers[1], 1),
            step(libc::BPF_RET, 0, 0),
            step(libc::BPF_RET, 0, 1),
        ];
        let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        // It may have datagrams already, so it must be read whether or not it gets the offload.
        if setsockopt(&self.0.socket, sockopt::AttachReusePortCbpf, &program).is_ok() {
            set_option(&self.0.socket, libc::SOL_UDP, libc::UDP_GRO, 1).ok();
        }
        Ok(self.0)
    }
}
