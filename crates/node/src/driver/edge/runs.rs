//! Receive offload for edge bundles, which saves most of their trips through the kernel.
//!
//! Plain VXLAN [cannot have it](crate::sys::TunnelEndpoint). A bundle can: a peer writes its header, and no kernel leaves
//! one to be cut. So once a peer sends full bundles back to back, the kernel steers bundles to a second socket that takes runs.
//!
//! A peer may send one flow in both forms, so the two sockets are merged by the kernel's timestamps. A datagram is passed on
//! only if the other socket has shown a later one, or was found empty after this one had been read.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use ferry_protocol::{Found, SHRINK_EVERY};
use ferry_wire::Time;
use ferry_wire::edge::{self, BUNDLE_HEADER, PADDED_BUNDLE_HEADER};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};

use super::wall_clock;
use crate::driver::reading::Budget;
use crate::sys::{self, Buffer, Inbox, SpareSocket, Udp, UdpCounts};

/// Shorter bundles are not full, and seldom come in runs.
const FULL_BUNDLE_BYTES: usize = 1024;

pub(super) struct Runs {
    socket: Udp,
    /// Readable when either socket is.
    ready: Epoll,
    /// For the edge's first socket, and for this one.
    sources: [Source; 2],
    /// The position of the one that was read last, and of the last that had anything.
    last_read: usize,
    last_filled: usize,
    /// Runs that did not begin with a bundle. Nobody can say where their datagrams end.
    dropped: u64,
    shrink_at: Time,
}

/// What has been read from one socket.
struct Source {
    inbox: Inbox,
    /// How many of its buffers have been passed on, and how many it has.
    taken: usize,
    filled: usize,
    /// Whether the socket had no more, at a read in this turn.
    is_emptied: bool,
}

impl Source {
    fn new() -> io::Result<Self> {
        Ok(Self { inbox: Inbox::new()?, taken: 0, filled: 0, is_emptied: false })
    }

    fn is_used_up(&self) -> bool {
        self.taken == self.filled
    }
}

/// Whether a batch has two datagrams that the kernel could have joined, and that could have been taken so.
pub(super) fn could_have_run(inbox: &mut Inbox) -> bool {
    let mut last = None;
    inbox.buffers().any(|Buffer { from, bytes, .. }| {
        let this =
            (bytes.len() >= FULL_BUNDLE_BYTES && edge::is_bundle(bytes)).then_some((from, bytes.len()));
        std::mem::replace(&mut last, this).is_some_and(|last| Some(last) == this)
    })
}

impl Runs {
    /// After an error the `first` socket goes on getting everything.
    pub fn new(spare: SpareSocket, first: &Udp) -> io::Result<Self> {
        let (ready, sources) =
            (Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?, [Source::new()?, Source::new()?]);
        for socket in [first, spare.socket()] {
            ready.add(socket, EpollEvent::new(EpollFlags::EPOLLIN, 0))?;
        }
        let socket = spare.join(first, [BUNDLE_HEADER, PADDED_BUNDLE_HEADER])?;
        Ok(Self { socket, ready, sources, last_read: 0, last_filled: 0, dropped: 0, shrink_at: Time::ZERO })
    }

    /// Gives `handle` one batch after another, which it must take whole. It gets the first however late that is. Unless this
    /// returns [`Found::More`], it has had all that arrived before the call.
    pub fn drain(&mut self, first: &mut Udp, until: Time, mut handle: impl FnMut(Merged)) -> Found {
        if until >= self.shrink_at && self.sources.iter().all(Source::is_used_up) {
            self.shrink_at = until + SHRINK_EVERY;
            self.sources.iter_mut().for_each(|it| it.inbox.shrink());
        }
        self.sources.iter_mut().for_each(|it| it.is_emptied = false);
        let (mut found, mut budget, mut bytes) = (Found::Nothing, Budget::until(until), 0);
        while let Some(position) = self.next_to_read() {
            if found != Found::Nothing && !budget.spend(std::mem::take(&mut bytes)) {
                return Found::More;
            }
            let source = &mut self.sources[position];
            source.is_emptied = ![&mut *first, &mut self.socket][position].receive(&mut source.inbox);
            (source.taken, source.filled) = source.inbox.buffers().fold((0, 0), |(_, count), it| {
                bytes += it.bytes.len();
                (0, count + 1)
            });
            self.last_read = position;
            if source.filled > 0 {
                self.last_filled = position;
            }
            if self.has_next() {
                found = Found::Emptied;
                handle(self.merged());
            }
        }
        found
    }

    /// Between reads at most one has anything left, which waits for a look at the other.
    fn next_to_read(&self) -> Option<usize> {
        let waiting = self.sources.iter().position(|it| !it.is_used_up());
        let unseen =
            || [self.last_filled, 1 - self.last_filled].into_iter().find(|&it| !self.sources[it].is_emptied);
        waiting.map(|it| 1 - it).or_else(unseen)
    }

    /// Whether the socket at this position has nothing unread that is older than what has been read from the other.
    fn has_nothing_older(&self, position: usize) -> bool {
        self.last_read == position && self.sources[position].is_emptied
    }

    fn has_next(&self) -> bool {
        match self.sources.each_ref().map(Source::is_used_up) {
            [false, false] => true,
            [true, false] => self.has_nothing_older(0),
            [false, true] => self.has_nothing_older(1),
            [true, true] => false,
        }
    }

    fn merged(&mut self) -> Merged<'_> {
        let has_nothing_older = [0, 1].map(|position| self.has_nothing_older(position));
        let sources = self
            .sources
            .each_mut()
            .map(|Source { inbox, taken, .. }| (inbox.buffers_from(*taken).peekable(), taken));
        Merged { sources, has_nothing_older, wall: wall_clock(), dropped: &mut self.dropped }
    }

    pub fn counts(&self) -> UdpCounts {
        let counts = self.socket.counts();
        UdpCounts { drops: counts.drops + self.dropped, ..counts }
    }
}

/// The buffers of both sockets that can be passed on, in the order of their arrival.
pub(super) struct Merged<'a> {
    sources: [(std::iter::Peekable<sys::Buffers<'a>>, &'a mut usize); 2],
    has_nothing_older: [bool; 2],
    wall: Duration,
    dropped: &'a mut u64,
}

impl<'a> Iterator for Merged<'a> {
    type Item = Buffer<'a>;

    fn next(&mut self) -> Option<Buffer<'a>> {
        loop {
            let heads = self.sources.each_mut().map(|(buffers, _)| Some(buffers.peek()?.timestamp));
            let position = match heads {
                [Some(first), Some(second)] => usize::from(rank(second, self.wall) < rank(first, self.wall)),
                [Some(_), None] if self.has_nothing_older[1] => 0,
                [None, Some(_)] if self.has_nothing_older[0] => 1,
                _ => return None,
            };
            let (buffers, taken) = &mut self.sources[position];
            let buffer = buffers.next()?;
            **taken += 1;
            if buffer.segment_bytes >= buffer.bytes.len() || edge::is_bundle(buffer.bytes) {
                return Some(buffer);
            }
            *self.dropped += 1;
        }
    }
}

/// Orders timestamps. One that is ahead of the `wall` clock is from before that was set back.
fn rank(timestamp: Option<Duration>, wall: Duration) -> impl Ord {
    (timestamp <= Some(wall), timestamp)
}

impl AsFd for Runs {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.ready.0.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_came_before_the_wall_clock_was_set_back_comes_first() {
        let ranks =
            [3700, 3701, 98, 99].map(|s| rank(Some(Duration::from_secs(s)), Duration::from_secs(100)));
        assert!(ranks.is_sorted());
    }

    // Known issue: journal/bugs/clock-swaps-forms.md
    #[test]
    #[should_panic(expected = "have changed places")]
    fn so_it_does_if_both_have_waited_for_longer_than_the_clock_was_set_back_by() {
        let ranks = [105, 103].map(|ms| rank(Some(Duration::from_millis(ms)), Duration::from_millis(110)));
        assert!(ranks.is_sorted(), "they have changed places");
    }

    #[test]
    fn a_run_of_plain_vxlan_that_the_kernel_has_failed_to_steer_is_dropped_and_counted() {
        let any_port = "127.0.0.1:0".parse().unwrap();
        let (mut first, spare) = sys::TunnelEndpoint::bind(any_port).unwrap().into_sockets();
        let mut runs = Runs::new(spare.unwrap(), &first).unwrap();
        // This one has the offload, and takes anything.
        runs.socket = Udp::bind(any_port).unwrap();
        let (to, mut sender) = (runs.socket.local_addr().unwrap(), Udp::bind(any_port).unwrap());
        sender.send([(to, &[8; 100][..]); 3]);
        sender.send([(to, &[8; 50][..])]);
        let mut lengths = Vec::new();
        while lengths.is_empty() {
            assert_eq!(sys::wait([Some(runs.socket.as_fd())], Duration::from_secs(30)), [true]);
            runs.drain(&mut first, sys::now() + Duration::from_secs(30), |merged| {
                lengths.extend(merged.map(|it| it.bytes.len()))
            });
        }
        assert_eq!((lengths, runs.counts().drops), (vec![50], 1));
    }
}
