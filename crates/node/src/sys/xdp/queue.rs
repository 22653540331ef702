//! The AF_XDP socket of one receive queue.

use std::collections::VecDeque;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;
use std::{io, mem, thread};

use anyhow::{Context, Result};
use ferry_flows::prefetch;
use xdp::slab::{Slab, StackSlab};
use xdp::socket::XdpSocketBuilder;
use xdp::umem::{FrameSize, UmemCfgBuilder};
use xdp::{FillRing, Packet, RingConfigBuilder, RxRing, Umem};

use super::Frame;

/// The kernel frees a queue some time after its last socket was closed, so a restarted switch may find it taken.
const BIND_TRIES: u32 = 100;
const BIND_AGAIN_AFTER: Duration = Duration::from_millis(5);

pub(super) struct Queue {
    /// The frames that have left the ring and have not been released, oldest first. They point into `memory`.
    taken: VecDeque<(u64, Bytes)>,
    taken_to_ns: u64,
    /// The first buffers of a frame whose last is still in the ring.
    partial: Vec<u8>,
    received: RxRing,
    free: FillRing,
    /// The library's own `bind` cannot ask for frames of several buffers, so its builder stays the socket's owner.
    socket: XdpSocketBuilder,
    memory: Umem,
}

// SAFETY: its pointers lead only into mappings that it owns, which are tied to no thread.
unsafe impl Send for Queue {}

enum Bytes {
    InPlace(Packet),
    /// A jumbo frame, which came in several buffers.
    Joined(Vec<u8>),
}

impl Bytes {
    fn get(&self) -> &[u8] {
        match self {
            Self::InPlace(packet) => packet,
            Self::Joined(bytes) => bytes,
        }
    }
}

impl Queue {
    pub fn bind(device: u32, queue: u32, frames: u32) -> Result<Self> {
        let layout =
            UmemCfgBuilder { frame_size: FrameSize::TwoK, frame_count: frames, ..Default::default() };
        let mut memory = Umem::map(layout.build()?)?;
        let mut socket = XdpSocketBuilder::new()?;
        let sizes =
            RingConfigBuilder { rx_count: frames, tx_count: 0, fill_count: frames, completion_count: 1 };
        let (rings, _) = socket.build_rings(&memory, sizes.build()?)?;
        let (received, mut free) = (rings.rx_ring.context("it has no receive ring")?, rings.fill_ring);
        // SAFETY: the memory outlives the ring.
        unsafe { free.enqueue(&mut memory, usize::MAX) };
        for tries in 1.. {
            match bind(&socket, device, queue) {
                Err(error) if error.kind() == io::ErrorKind::ResourceBusy && tries < BIND_TRIES => {
                    thread::sleep(BIND_AGAIN_AFTER)
                }
                Err(error) => return Err(error.into()),
                Ok(()) => break,
            }
        }
        Ok(Self {
            taken: VecDeque::new(),
            taken_to_ns: 0,
            partial: Vec::new(),
            received,
            free,
            socket,
            memory,
        })
    }

    /// Takes frames from the ring until about so many are taken. True if the ring may have more.
    pub fn take(&mut self, wanted: usize) -> bool {
        while self.taken.len() < wanted {
            let mut buffers = StackSlab::<32>::new();
            // SAFETY: the memory is this socket's, and the buffers go back to it before it is dropped, or are never read.
            if unsafe { self.received.recv(&self.memory, &mut Prefetching(&mut buffers)) } == 0 {
                return false;
            }
            while let Some(buffer) = buffers.pop_back() {
                self.add(buffer);
            }
        }
        true
    }

    #[inline]
    fn add(&mut self, buffer: Packet) {
        let is_continued = buffer.is_continued();
        let bytes = if is_continued || !self.partial.is_empty() {
            self.partial.extend_from_slice(&buffer);
            self.memory.free_packet(buffer);
            if is_continued {
                return;
            }
            Bytes::Joined(mem::take(&mut self.partial))
        } else {
            Bytes::InPlace(buffer)
        };
        // Two cores' clocks may differ by a few nanoseconds, and that must not reorder a queue.
        let stamp_ns = bytes.get().first_chunk().map_or(0, |&stamp| u64::from_ne_bytes(stamp));
        self.taken_to_ns = self.taken_to_ns.max(stamp_ns);
        self.taken.push_back((self.taken_to_ns, bytes));
    }

    pub fn taken(&self) -> usize {
        self.taken.len()
    }

    /// Nothing that is still in the ring arrived before this.
    pub fn taken_to_ns(&self) -> u64 {
        self.taken_to_ns
    }

    /// The taken frames that arrived by this time.
    pub fn frames(&self, until_ns: u64) -> impl Iterator<Item = Frame<'_>> {
        let count = self.taken.partition_point(|&(arrived_ns, _)| arrived_ns <= until_ns);
        self.taken
            .range(..count)
            .map(|(arrived_ns, bytes)| Frame { arrived_ns: *arrived_ns, bytes: bytes.get() })
    }

    /// Gives the buffers of those frames back to the kernel.
    pub fn release(&mut self, until_ns: u64) {
        while let Some((_, bytes)) = self.taken.pop_front_if(|(arrived_ns, _)| *arrived_ns <= until_ns) {
            if let Bytes::InPlace(buffer) = bytes {
                self.memory.free_packet(buffer);
            }
        }
        // SAFETY: the memory outlives the ring.
        unsafe { self.free.enqueue(&mut self.memory, usize::MAX) };
    }

    pub fn drops(&self) -> u64 {
        // SAFETY: it is a C structure of integers, and the kernel writes no more than its size.
        let statistics = unsafe {
            let mut statistics: libc::xdp_statistics = mem::zeroed();
            let (into, mut bytes) = ((&raw mut statistics).cast(), size_of::<libc::xdp_statistics>() as _);
            libc::getsockopt(
                self.socket.as_raw_fd(),
                libc::SOL_XDP,
                libc::XDP_STATISTICS,
                into,
                &raw mut bytes,
            );
            statistics
        };
        statistics.rx_dropped + statistics.rx_ring_full
    }
}

impl AsFd for Queue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        // SAFETY: the builder keeps the descriptor open for as long as it is borrowed.
        unsafe { BorrowedFd::borrow_raw(self.socket.as_raw_fd()) }
    }
}

/// Never in zero-copy mode. The card would then receive all of the queue's traffic into our buffers, so a switch that is
/// frozen or flooded would cut its whole host off.
fn bind(socket: &impl AsRawFd, device: u32, queue: u32) -> io::Result<()> {
    let address = libc::sockaddr_xdp {
        sxdp_family: libc::AF_XDP as _,
        sxdp_flags: libc::XDP_COPY | libc::XDP_USE_SG,
        sxdp_ifindex: device,
        sxdp_queue_id: queue,
        sxdp_shared_umem_fd: 0,
    };
    // SAFETY: the kernel reads no more than the address's size.
    match unsafe { libc::bind(socket.as_raw_fd(), (&raw const address).cast(), size_of_val(&address) as _) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Asks for each buffer's headers as it leaves the ring. Another core has written them, so each is a cache miss.
struct Prefetching<'a, S>(&'a mut S);

impl<S: Slab> Slab for Prefetching<'_, S> {
    fn available(&self) -> usize {
        self.0.available()
    }

    fn len(&self) -> usize {
        self.0.len()
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn push_front(&mut self, buffer: Packet) -> Option<Packet> {
        [0, 64].into_iter().for_each(|line| prefetch::item(&buffer[..], line));
        self.0.push_front(buffer)
    }

    fn pop_back(&mut self) -> Option<Packet> {
        self.0.pop_back()
    }
}
