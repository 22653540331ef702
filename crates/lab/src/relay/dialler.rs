//! Finds out from the kernel which process dialled a relay.
//!
//! etcd gives a member one address for all its peers, and dials from any, so addresses do not tell.

use std::fs;
use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::path::Path;

use ferry_node::local::Process;
use socket2::{Domain, Protocol, Socket, Type};

use super::Pids;

// These, and the layouts below, are those of sock_diag(7).
const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const REQUEST_BYTES: u32 = 72;
/// An error quotes the request, and so is no shorter.
const REPLY_BYTES_TO_INODE: usize = 88;

/// The process that holds this socket, or whose child does.
pub fn find(inode: NonZeroU32, pids: &Pids) -> Option<Process> {
    let socket = format!("socket:[{inode}]");
    let dialled = |pid| [pid].into_iter().chain(children(pid)).any(|pid| holds(pid, Path::new(&socket)));
    pids.iter().find(|&(_, &pid)| dialled(pid)).map(|(&process, _)| process)
}

/// Of the socket at `from` that is connected to `to`, unless it has been closed.
///
/// `/proc/net/tcp` would tell too, but only by listing every socket of the machine. A slow listing draws
/// more dialling, and that slows the listings further.
pub fn inode(from: SocketAddr, to: SocketAddr) -> io::Result<Option<NonZeroU32>> {
    let mut kernel = Socket::new(AF_NETLINK.into(), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into()))?;
    kernel.send(&request(from, to))?;
    let mut reply = [0; REPLY_BYTES_TO_INODE];
    kernel.read_exact(&mut reply)?;
    let found = reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    Ok(reply.last_chunk().filter(|_| found).and_then(|&inode| NonZeroU32::new(u32::from_ne_bytes(inode))))
}

fn request(from: SocketAddr, to: SocketAddr) -> Vec<u8> {
    let padded = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let (no_sequence_or_sender, any_state, any_interface, no_cookie) = ([0; 8], [0xFF; 4], [0; 4], [0xFF; 8]);
    [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &no_sequence_or_sender,
        &[i32::from(Domain::for_address(from)) as u8, i32::from(Protocol::TCP) as u8, 0, 0],
        &any_state,
        &from.port().to_be_bytes(),
        &to.port().to_be_bytes(),
        &padded(from),
        &padded(to),
        &any_interface,
        &no_cookie,
    ]
    .concat()
}

/// Those of its first thread, which is the only one that a supervisor starts any from.
fn children(pid: u32) -> Vec<u32> {
    let listed = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap_or_default();
    listed.split_whitespace().flat_map(str::parse).collect()
}

fn holds(pid: u32, socket: &Path) -> bool {
    let mut descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    descriptors.any(|descriptor| fs::read_link(descriptor.path()).is_ok_and(|file| file == socket))
}
