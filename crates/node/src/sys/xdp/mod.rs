//! Receiving by AF_XDP: a device's driver copies the edge's frames straight into the switch's memory.
//!
//! `redirect.bpf.c` picks the frames and timestamps them, [`program`] loads it, and [`queue`] has the socket of one receive
//! queue. This file merges the queues by time of arrival. All times here are nanoseconds of `CLOCK_BOOTTIME`.

mod device;
mod filters;
mod hooks;
mod program;
mod queue;

use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};

use anyhow::{Context, Result};

pub use self::device::{Device, local_addresses};
pub use self::filters::Filters;
pub use self::program::PEER_PAUSE;
use self::program::Program;
use self::queue::Queue;
use super::time::boot_time_ns;

/// The frames of all queues together: a quarter of a second at 125,000 packets a second, in 64 MiB.
const FRAMES: u32 = 32 << 10;
/// A single flow comes by a single queue, so each needs some room however many there are.
const LEAST_FRAMES_PER_QUEUE: u32 = 4 << 10;
const BATCH_FRAMES: usize = 128;
const LEAST_BATCH_FRAMES_PER_QUEUE: usize = 16;
/// A redirected frame that is not in its ring after this long was dropped.
const LONGEST_REDIRECT_NS: u64 = 5_000_000;

/// Dropping this detaches the programs, and so does the end of the process, however it ends.
pub struct Xdp {
    programs: Vec<Program>,
    /// Those of the first program's device, then those of the second's, and so on.
    queues: Vec<Queue>,
}

/// An Ethernet frame whose MAC addresses have been overwritten.
pub struct Frame<'a> {
    pub arrived_ns: u64,
    pub bytes: &'a [u8],
}

impl Xdp {
    /// Takes the UDP datagrams for `address` from every receive queue of these devices.
    pub fn attach(address: SocketAddr, devices: &[Device]) -> Result<Self> {
        let all_queues: u32 = devices.iter().map(|device| device.queues).sum();
        let frames = (FRAMES / all_queues.next_power_of_two()).max(LEAST_FRAMES_PER_QUEUE);
        let (mut programs, mut queues) = (Vec::new(), Vec::new());
        for device in devices {
            let mut program = Program::attach(address, device).with_context(|| {
                format!(
                    "{} takes no XDP program; it may have one already, or its driver may lack support",
                    device.name
                )
            })?;
            for number in 0..device.queues {
                let queue = Queue::bind(device.index, number, frames)
                    .with_context(|| format!("cannot open a socket for queue {number} of {}", device.name))?;
                program.redirect(number, queue.as_fd())?;
                queues.push(queue);
            }
            programs.push(program);
        }
        Ok(Self { programs, queues })
    }

    /// Leaves every later frame to the kernel. The programs stay attached, since some drivers would reset their link.
    pub fn stop_redirecting(&mut self) -> Result<()> {
        self.programs.iter_mut().try_for_each(Program::stop_redirecting)
    }

    pub fn descriptors(&self) -> impl ExactSizeIterator<Item = BorrowedFd<'_>> {
        self.queues.iter().map(Queue::as_fd)
    }

    /// Gives `handle` the oldest frames that arrived by `until_ns`, in order, if there are any. Returns whether others
    /// may be left. Those need not make a descriptor readable.
    pub fn receive(&mut self, until_ns: u64, handle: impl FnOnce(&[Frame<'_>])) -> bool {
        let share = (BATCH_FRAMES / self.queues.len()).max(LEAST_BATCH_FRAMES_PER_QUEUE);
        // A ring that has not been emptied may have frames that are older than the other queues' later ones.
        let unread_from =
            self.queues.iter_mut().filter_map(|it| it.take(share).then(|| it.taken_to_ns())).min();
        let until_ns = until_ns.min(unread_from.unwrap_or(u64::MAX));
        let mut frames = Vec::with_capacity(self.queues.iter().map(Queue::taken).sum());
        self.queues.iter().for_each(|queue| frames.extend(queue.frames(until_ns)));
        frames.sort_by_key(|frame| frame.arrived_ns);
        if !frames.is_empty() {
            handle(&frames);
        }
        self.queues.iter_mut().for_each(|queue| queue.release(until_ns));
        unread_from.is_some() || self.queues.iter().any(|queue| queue.taken() > 0)
    }

    /// Returns once every frame that has been redirected so far can be received. A driver publishes them only at the end
    /// of its batch, and may by then have given later ones to a UDP socket.
    pub fn await_redirected(&mut self) {
        for (stamp_ns, queue) in self.programs.iter().flat_map(Program::last_stamps_ns).zip(&mut self.queues)
        {
            let mut is_late = false;
            while queue.taken_to_ns() < stamp_ns && !is_late {
                is_late = boot_time_ns() >= stamp_ns + LONGEST_REDIRECT_NS;
                queue.take(usize::MAX);
            }
        }
    }

    /// Frames that the kernel had no room for. Costs a system call for each queue.
    pub fn drops(&self) -> u64 {
        self.queues.iter().map(Queue::drops).sum()
    }
}
