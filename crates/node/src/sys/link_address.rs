//! Asks the kernel whether it has the link address that a datagram would need. See rtnetlink(7).
//!
//! A path with a socket of its own learns that [from the socket](super::neighbour). This is for those that share one.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};

use socket2::{Socket, Type};

use super::netlink::{self, HEADER_BYTES, word};

/// The size of both `rtmsg` and `ndmsg`.
const FIXED_BYTES: usize = 12;
/// Where the latter has `ndm_state`.
const STATE_AT: usize = 8;
const RTA_IP_PROTO: u16 = 27;
const RTA_SPORT: u16 = 28;
const RTA_DPORT: u16 = 29;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkAddress {
    /// Or none is needed, or the kernel cannot say.
    Known,
    /// The kernel is asking for it.
    Sought,
    /// The kernel will ask for it once it is given a datagram.
    Missing,
}

pub struct LinkAddresses(Socket);

impl LinkAddresses {
    pub fn open() -> io::Result<Self> {
        let protocol = Some(libc::NETLINK_ROUTE.into());
        Socket::new(libc::AF_NETLINK.into(), Type::DGRAM.nonblocking(), protocol).map(Self)
    }

    /// That of the host or the gateway to which UDP between these two goes first.
    pub fn of(&self, from: SocketAddr, to: SocketAddr) -> LinkAddress {
        self.look_up(from, to).unwrap_or(LinkAddress::Known)
    }

    fn look_up(&self, from: SocketAddr, to: SocketAddr) -> Option<LinkAddress> {
        let [source, destination] = [from, to].map(|end| match end.ip().to_canonical() {
            IpAddr::V4(address) => address.octets().to_vec(),
            IpAddr::V6(address) => address.octets().to_vec(),
        });
        let bits = 8 * destination.len() as u8;
        let flow: [(_, &[u8]); 5] = [
            (libc::RTA_DST, &destination),
            // IPv6's wildcard serves IPv4 too.
            (libc::RTA_SRC, source.get(..destination.len())?),
            (RTA_IP_PROTO, &[libc::IPPROTO_UDP as u8]),
            (RTA_SPORT, &from.port().to_be_bytes()),
            (RTA_DPORT, &to.port().to_be_bytes()),
        ];
        let route = self.ask(libc::RTM_GETROUTE, &[family(&destination), bits, bits], &flow).ok()?;
        // A gateway of the other family has that in its first two bytes.
        let gateway =
            attribute(&route, libc::RTA_GATEWAY).or_else(|| attribute(&route, libc::RTA_VIA)?.get(2..));
        let neighbour = gateway.unwrap_or(&destination);
        let device = [&[family(neighbour), 0, 0, 0], attribute(&route, libc::RTA_OIF)?].concat();
        let entry = match self.ask(libc::RTM_GETNEIGH, &device, &[(libc::NDA_DST, neighbour)]) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Some(LinkAddress::Missing),
            entry => entry.ok()?,
        };
        Some(match word(&entry, STATE_AT)? {
            libc::NUD_INCOMPLETE => LinkAddress::Sought,
            libc::NUD_NONE | libc::NUD_FAILED => LinkAddress::Missing,
            _ => LinkAddress::Known,
        })
    }

    /// Gives the answer without its header. The kernel has answered by the time that it has taken the question.
    fn ask(&self, kind: u16, fixed: &[u8], attributes: &[(u16, &[u8])]) -> io::Result<Vec<u8>> {
        let mut message =
            [[0; 2], [0; 2], kind.to_ne_bytes(), (libc::NLM_F_REQUEST as u16).to_ne_bytes()].concat();
        message.resize(HEADER_BYTES, 0);
        message.extend(fixed);
        message.resize(HEADER_BYTES + FIXED_BYTES, 0);
        for &(kind, value) in attributes {
            message.extend([4 + value.len() as u16, kind].map(u16::to_ne_bytes).concat());
            message.extend(value);
            message.resize(message.len().next_multiple_of(4), 0);
        }
        let length = message.len() as u32;
        message[..4].copy_from_slice(&length.to_ne_bytes());
        self.0.send(&message)?;
        let mut answer = [0; 1024];
        let length = (&self.0).read(&mut answer)?;
        let body = answer.get(HEADER_BYTES..length).unwrap_or_default();
        match body.first_chunk().filter(|_| word(&answer, 4) == Some(libc::NLMSG_ERROR as u16)) {
            Some(&code) => Err(io::Error::from_raw_os_error(-i32::from_ne_bytes(code))),
            None => Ok(body.into()),
        }
    }
}

fn family(address: &[u8]) -> u8 {
    (if address.len() == 4 { libc::AF_INET } else { libc::AF_INET6 }) as u8
}

fn attribute(answer: &[u8], kind: u16) -> Option<&[u8]> {
    netlink::attribute(answer.get(FIXED_BYTES..)?, kind)
}
