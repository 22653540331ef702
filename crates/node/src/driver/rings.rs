//! How a switch and a worker find that they share a host, and come to share a [ring](ferry_protocol::ring).
//!
//! Each worker listens on a Unix socket that is named for its address, and for the layout of its rings.
//! The name is abstract, so it belongs to the
//! network namespace, and vanishes with the process. A switch that can connect there makes the ring's two memories, and
//! passes them over. Each end deals only with a process of its own user, which could read the tier's keys anyway.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::thread;
use std::time::Duration;

use ferry_protocol::ring::{LAYOUT, Memory, Offer, Ring};
use nix::sys::socket::{getsockopt, sockopt};
use socket2::{Domain, SockAddr, Socket, Type};
use tracing::debug;

use crate::sys::shared::{self, Access, Shared};

const BACKLOG: i32 = 1024;
/// A switch that has connected, and stands still, keeps the others waiting for no longer than this.
const OFFER_TIMEOUT: Duration = Duration::from_millis(50);
const LINE_WORDS: usize = 8;
/// Each memory begins at one of so many cache lines of its file's first page. The packets need some of the rest of that page.
const PACKETS_LINES: usize = 41;
const RECEIPTS_LINES: usize = 64;

/// What carries packets between a switch and a worker on one host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Fabric {
    /// Shared memory with nodes of this host and user, and UDP with the rest.
    #[default]
    Rings,
    /// UDP with all.
    Udp,
}

fn name(worker: SocketAddr) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0ferry-rings/{LAYOUT}/{worker}"))
}

fn check_user(connection: &Socket) -> io::Result<()> {
    let is_ours = getsockopt(connection, sockopt::PeerCredentials)?.uid() == nix::unistd::geteuid().as_raw();
    if is_ours { Ok(()) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

/// A file, less some words at its start.
struct Staggered(Shared, usize);

impl AsRef<[AtomicU64]> for Staggered {
    fn as_ref(&self) -> &[AtomicU64] {
        &self.0.as_ref()[self.1..]
    }
}

/// A cache has few places for the lines at any one offset in a page, and a thread visits the first lines of hundreds of rings.
/// So the rings of one switch begin at different offsets, and so do those of one worker.
fn create(offer: &Offer, lines: usize) -> io::Result<OwnedFd> {
    // Every switch has joined at a version of its own.
    let number = usize::from(offer.link) + offer.switch.incarnation.listed_in() as usize;
    Shared::create(number * 7 % lines * LINE_WORDS + Ring::words(offer.bytes))
}

/// The memory lies at the end of its file.
fn map(offer: &Offer, file: &OwnedFd, access: Access) -> io::Result<Memory> {
    let shared = Shared::map(file, access)?;
    let fits = offer.bytes <= size_of_val(shared.as_ref());
    let skipped = fits.then(|| shared.as_ref().len().checked_sub(Ring::words(offer.bytes))).flatten();
    Ok(Memory::new(Staggered(shared, skipped.ok_or(io::ErrorKind::InvalidData)?)))
}

/// A switch's side. It never waits, and fails at once if the worker is on another host.
pub fn offer(offer: &Offer) -> io::Result<Ring> {
    let connection = Socket::new(Domain::UNIX, Type::SEQPACKET.nonblocking(), None)?;
    connection.connect(&name(offer.address)?)?;
    check_user(&connection)?;
    let files = [create(offer, PACKETS_LINES)?, create(offer, RECEIPTS_LINES)?];
    let ring = Ring {
        packets: map(offer, &files[0], Access::Write)?,
        receipts: map(offer, &files[1], Access::Read)?,
    };
    // What the switch reads back of its own packets must be what it wrote.
    Shared::seal_against_others(&files[0])?;
    shared::send_files(connection.as_fd(), &ferry_wire::encode(offer), &files)?;
    Ok(ring)
}

/// A worker's side: gives `take` each ring that it is offered, on a thread that lasts as long as the process.
pub fn listen(address: SocketAddr, take: impl Fn(Offer, Ring) + Send + 'static) -> io::Result<()> {
    let listener = Socket::new(Domain::UNIX, Type::SEQPACKET, None)?;
    listener.bind(&name(address)?)?;
    listener.listen(BACKLOG)?;
    let serve = move || {
        loop {
            match accept(&listener) {
                Ok((offer, ring)) => take(offer, ring),
                Err(error) => {
                    debug!(%error, "took no ring");
                    thread::sleep(Duration::from_millis(1));
                }
            }
        }
    };
    thread::Builder::new().name("rings".into()).spawn(serve).map(drop)
}

fn accept(listener: &Socket) -> io::Result<(Offer, Ring)> {
    let (connection, _) = listener.accept()?;
    check_user(&connection)?;
    connection.set_read_timeout(Some(OFFER_TIMEOUT))?;
    let (bytes, files) = shared::receive_files(connection.as_fd())?;
    let (Ok(offer), [packets, receipts]) = (ferry_wire::decode(&bytes), &files[..]) else {
        return Err(io::ErrorKind::InvalidData.into());
    };
    Ok((
        offer,
        Ring {
            packets: map(&offer, packets, Access::Read)?,
            receipts: map(&offer, receipts, Access::Write)?,
        },
    ))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::fs::File;
    use std::os::unix::fs::FileExt;

    use ferry_wire::{Incarnation, NodeId, Peer, SwitchId};

    use super::*;

    #[test]
    fn a_neighbour_can_neither_cut_the_memory_short_nor_write_to_the_switchs_packets() {
        let file = Shared::create(1024).unwrap();
        let _own = Shared::map(&file, Access::Write).unwrap();
        Shared::seal_against_others(&file).unwrap();
        assert!(Shared::map(&file, Access::Write).is_err() && Shared::map(&file, Access::Read).is_ok());
        let file = File::from(file);
        assert!(file.set_len(0).is_err() && file.write_at(b"garbage", 0).is_err());
    }

    #[test]
    fn a_switchs_rings_begin_at_different_lines_and_a_file_that_is_too_short_is_refused() {
        let peer = Peer { node: NodeId::Switch(SwitchId(0)), incarnation: Incarnation::after(5) };
        let (identity, address) = (Default::default(), ([127, 0, 0, 1], 1).into());
        let offer = |link, bytes| Offer { identity, switch: peer, worker: peer, address, link, bytes };
        let offsets = (0..64).map(|link| {
            let file = create(&offer(link, 4096), RECEIPTS_LINES).unwrap();
            assert!(
                [16_384, usize::MAX]
                    .iter()
                    .all(|&bytes| map(&offer(link, bytes), &file, Access::Read).is_err())
            );
            let memory = map(&offer(link, 4096), &file, Access::Read).unwrap();
            assert_eq!(memory.words().len(), Ring::words(4096));
            memory.words().as_ptr().addr() % 4096
        });
        assert_eq!(BTreeSet::from_iter(offsets), (0..4096).step_by(64).collect());
    }

    #[test]
    fn memory_that_could_be_cut_short_is_refused() {
        let file = tempfile::tempfile_in("/dev/shm").unwrap();
        file.set_len(4096).unwrap();
        assert!(Shared::map(&file.into(), Access::Read).is_err());
    }
}
