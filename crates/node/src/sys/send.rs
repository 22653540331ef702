//! Sending: `sendmmsg`, with runs of equal datagrams left for the kernel to cut up (GSO).

use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::{io, mem};

use arrayvec::ArrayVec;

use super::UdpCounts;
use super::address::RawAddress;
use super::send_queue::SendQueue;

/// How many datagrams are sorted into runs at a time.
const BATCH: usize = 256;
/// How far back a datagram looks for a run to its destination.
const LOOK_BACK_RUNS: usize = 16;
/// The kernel's limits for one run.
const RUN_DATAGRAMS: usize = 64;
const RUN_BYTES: usize = 65_000;
/// A batch waits while the socket has more than this in the device's queue: enough to keep a fast link
/// busy through one wait, and little enough that several sockets fit the usual 1,000 packets.
const QUEUED_BYTES: usize = 128 << 10;

type Parts<'a> = [&'a [u8]; 2];

pub(super) struct Sender {
    /// Datagrams of this size or more go one by one. It falls when the kernel refuses a run.
    unsegmented_from_bytes: usize,
    queue: SendQueue,
}

/// Datagrams to one destination, all of one size except that the last may be shorter.
struct Run {
    to: SocketAddr,
    segment_bytes: usize,
    bytes: usize,
    datagrams: usize,
    first: usize,
    last: usize,
}

#[derive(Default)]
struct Batch<'a> {
    /// Each with the position of the next in its run.
    datagrams: ArrayVec<(Parts<'a>, usize), BATCH>,
    runs: ArrayVec<Run, BATCH>,
}

/// What a message's header points at, besides its bytes.
struct Envelope {
    to: RawAddress,
    control: SegmentSize,
}

#[repr(C)]
struct SegmentSize {
    header: libc::cmsghdr,
    bytes: u16,
}

impl Sender {
    pub fn new(segments: bool) -> Self {
        Self { unsegmented_from_bytes: if segments { RUN_BYTES } else { 0 }, queue: SendQueue::default() }
    }

    pub fn send<'a>(
        &mut self,
        socket: BorrowedFd<'_>,
        datagrams: impl Iterator<Item = (SocketAddr, Parts<'a>)>,
        counts: &mut UdpCounts,
    ) {
        let mut datagrams = datagrams.peekable();
        while datagrams.peek().is_some() {
            let mut batch = Batch::default();
            for (to, parts) in datagrams.by_ref().take(BATCH) {
                batch.push(to, parts, self.unsegmented_from_bytes);
            }
            self.queue.wait(socket, QUEUED_BYTES);
            self.send_batch(socket, &batch, counts);
        }
    }

    fn send_batch(&mut self, socket: BorrowedFd<'_>, batch: &Batch<'_>, counts: &mut UdpCounts) {
        let (mut rest, mut flushed) = (&batch.runs[..], false);
        while let [run, ..] = rest {
            let done = match batch.transmit(socket, rest) {
                Ok(sent) => {
                    counts.datagrams_sent += rest[..sent].iter().map(|run| run.datagrams as u64).sum::<u64>();
                    counts.bytes_sent += rest[..sent].iter().map(|run| run.bytes as u64).sum::<u64>();
                    sent
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock && !flushed => {
                    self.queue.wait(socket, 0);
                    0
                }
                Err(error) if run.datagrams > 1 && may_be_about_segments(&error) => {
                    self.send_unsegmented(socket, batch, run, counts);
                    1
                }
                Err(_) => {
                    counts.send_errors += run.datagrams as u64;
                    1
                }
            };
            (rest, flushed) = (&rest[done..], done == 0);
        }
    }

    /// If the datagrams of a refused run can go singly, their size was at fault, and not their destination.
    #[cold]
    fn send_unsegmented(&mut self, fd: BorrowedFd<'_>, batch: &Batch<'_>, run: &Run, counts: &mut UdpCounts) {
        let errors = counts.send_errors;
        let mut singles = Batch::default();
        batch.datagrams_of(run).for_each(|parts| singles.push(run.to, parts, 0));
        self.send_batch(fd, &singles, counts);
        if counts.send_errors == errors {
            self.unsegmented_from_bytes = self.unsegmented_from_bytes.min(run.segment_bytes);
        }
    }
}

/// The kernel does not segment above the path's MTU, nor for some devices.
fn may_be_about_segments(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EINVAL | libc::EMSGSIZE | libc::EIO))
}

impl Run {
    fn takes(&self, bytes: usize) -> bool {
        let ended = self.bytes < self.datagrams * self.segment_bytes;
        let full = self.datagrams == RUN_DATAGRAMS || self.bytes + bytes > RUN_BYTES;
        !ended && !full && (1..=self.segment_bytes).contains(&bytes)
    }

    fn envelope(&self) -> Envelope {
        // SAFETY: a `cmsghdr` is all integers.
        let mut header: libc::cmsghdr = unsafe { mem::zeroed() };
        header.cmsg_len = (size_of::<libc::cmsghdr>() + size_of::<u16>()) as _;
        (header.cmsg_level, header.cmsg_type) = (libc::SOL_UDP, libc::UDP_SEGMENT);
        Envelope { to: self.to.into(), control: SegmentSize { header, bytes: self.segment_bytes as u16 } }
    }
}

impl<'a> Batch<'a> {
    /// A datagram may join only the latest run to its destination, which keeps their order.
    fn push(&mut self, to: SocketAddr, parts: Parts<'a>, unsegmented_from_bytes: usize) {
        let (position, bytes) = (self.datagrams.len(), parts[0].len() + parts[1].len());
        self.datagrams.push((parts, position));
        match self.runs.iter_mut().rev().take(LOOK_BACK_RUNS).find(|run| run.to == to) {
            Some(run) if run.segment_bytes < unsegmented_from_bytes && run.takes(bytes) => {
                self.datagrams[run.last].1 = position;
                (run.last, run.bytes, run.datagrams) = (position, run.bytes + bytes, run.datagrams + 1);
            }
            _ => {
                let (first, last) = (position, position);
                self.runs.push(Run { to, segment_bytes: bytes, bytes, datagrams: 1, first, last });
            }
        }
    }

    fn datagrams_of(&self, run: &Run) -> impl Iterator<Item = Parts<'a>> {
        let positions = std::iter::successors(Some(run.first), |&at| Some(self.datagrams[at].1));
        positions.take(run.datagrams).map(|at| self.datagrams[at].0)
    }

    /// Returns how many of `runs` went, or why the first did not.
    fn transmit(&self, socket: BorrowedFd<'_>, runs: &[Run]) -> io::Result<usize> {
        let mut vectors = ArrayVec::<libc::iovec, { 2 * BATCH }>::new();
        let mut envelopes = ArrayVec::<Envelope, BATCH>::new();
        let mut headers = ArrayVec::<libc::mmsghdr, BATCH>::new();
        for run in runs {
            let start = vectors.len();
            for part in self.datagrams_of(run).flatten().filter(|part| !part.is_empty()) {
                vectors.push(libc::iovec { iov_base: part.as_ptr().cast_mut().cast(), iov_len: part.len() });
            }
            envelopes.push(run.envelope());
            // SAFETY: it is a C structure of integers and pointers, for which zero is valid.
            let mut header: libc::msghdr = unsafe { mem::zeroed() };
            header.msg_iovlen = (vectors.len() - start) as _;
            header.msg_namelen = RawAddress::BYTES;
            header.msg_controllen = if run.datagrams > 1 { size_of::<SegmentSize>() as _ } else { 0 };
            headers.push(libc::mmsghdr { msg_hdr: header, msg_len: 0 });
        }
        // The pointers are taken last, when what they point at no longer changes.
        let mut next_vector = vectors.as_mut_ptr();
        for (libc::mmsghdr { msg_hdr: header, .. }, envelope) in headers.iter_mut().zip(&mut envelopes) {
            header.msg_name = (&raw mut envelope.to).cast();
            header.msg_control = (&raw mut envelope.control).cast();
            header.msg_iov = next_vector;
            next_vector = next_vector.wrapping_add(header.msg_iovlen);
        }
        // SAFETY: each header points at memory of the size that it states, which outlives the call.
        // The kernel writes only to `msg_len`.
        let sent = unsafe { libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), headers.len() as _, 0) };
        usize::try_from(sent).map_err(|_| io::Error::last_os_error())
    }
}
