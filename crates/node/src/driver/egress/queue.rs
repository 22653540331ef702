//! What one path's socket has not taken yet.
//!
//! A hold or a stall ends in a burst, which a link with any room works off, and which must not be lost. A link that is
//! full must not keep a long queue. So nothing is dropped until the queue has been seen not to shrink, or is seconds long.
//!
//! Even then it keeps the tier's [own packets](Exit::is_urgent), which are few, and which nobody would send again.

use std::collections::VecDeque;
use std::time::Duration;

use ferry_protocol::{Charge, Exit, Machine};
use ferry_wire::Time;

/// How soon a socket that was full is tried again, and with how many datagrams at a time.
const RETRY_AFTER: Duration = Duration::from_micros(200);
const RETRY_DATAGRAMS: usize = 64;
/// A link is full if its queue has not shrunk at so many judgements running. A backlog takes 400 ms at most to come,
/// and so can account for three.
const STRIKES: u8 = 4;
/// A queue shrinks only if it does so by this part of what it sends. One that merely wavers stands.
const LEAST_ROOM: usize = 64;
/// A link is also full if it has kept a packet waiting this long.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// A full link drops what has waited this long, until it has dropped nothing for so long.
const FULL_TIMEOUT: Duration = Duration::from_millis(20);
const FULL_FOR: Duration = Duration::from_secs(1);
/// How often the kernel is asked whether a barrier ping has left.
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// With its [flow](Exit::flow).
pub type Datagram<'a> = (Option<u32>, &'a [u8]);

/// What has become of the datagrams of one offer. The host has taken all others.
pub struct Untaken {
    /// The positions of those to offer again, in order.
    pub refused: Vec<usize>,
    /// The [addresses](crate::sys::Udp::take_failed) of those that it will never send.
    pub failed: Vec<usize>,
}

impl Untaken {
    /// Tells the machine of a datagram, unless it is to be offered again. This is the one place where a packet is billed.
    #[inline]
    fn settles(&self, position: usize, bytes: &[u8], charges: &[Charge], machine: &mut impl Machine) -> bool {
        if self.refused.binary_search(&position).is_ok() {
            return false;
        }
        match self.failed.binary_search(&bytes.as_ptr().addr()) {
            Ok(_) => machine.handle_unsent(charges, "send_error"),
            Err(_) => machine.handle_sent(charges),
        }
        true
    }
}

/// `link_time` is by the [queues' own clock](super::Egress::link_time).
#[derive(Default)]
pub struct Queue {
    datagrams: VecDeque<Queued>,
    bytes: usize,
    /// The sum of all that has gone to the socket, or is still to go.
    total_bytes: usize,
    retry_at: Time,
    /// Since the last judgement.
    growth: isize,
    strikes: u8,
    full_until: Time,
    /// When each barrier ping that may still be on this host was given, and how much of `total_bytes` goes no later.
    barrier_pings: VecDeque<(Time, usize)>,
    look_at: Time,
}

struct Queued {
    link_time: Time,
    flow: Option<u32>,
    is_urgent: bool,
    bytes: Box<[u8]>,
    charges: Box<[Charge]>,
}

impl Queue {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Of the oldest datagram that is still here.
    pub fn longest_wait(&self, link_time: Time) -> Duration {
        self.datagrams.front().map_or(Duration::ZERO, |oldest| link_time - oldest.link_time)
    }

    pub fn is_busy(&self) -> bool {
        !(self.datagrams.is_empty() && self.barrier_pings.is_empty())
    }

    pub fn wake_at(&self, now: Time) -> Time {
        let retry_at = if self.datagrams.is_empty() { Time::NEVER } else { self.retry_at };
        if self.barrier_pings.is_empty() { retry_at } else { retry_at.min(now + LOOK_EVERY) }
    }

    /// Offers what has waited, and then what is fresh. It keeps those that are refused.
    pub fn send<'a>(
        &mut self,
        now: Time,
        link_time: Time,
        fresh: impl Iterator<Item = ((Exit, &'a [u8]), &'a [Charge])> + Clone,
        machine: &mut impl Machine,
        mut offer: impl FnMut(&mut dyn Iterator<Item = Datagram>) -> Untaken,
    ) {
        while !self.datagrams.is_empty() && now >= self.retry_at {
            let tried: Vec<_> = self.datagrams.drain(..self.datagrams.len().min(RETRY_DATAGRAMS)).collect();
            let (untaken, before) = (offer(&mut tried.iter().map(|it| (it.flow, &*it.bytes))), self.bytes);
            for (position, queued) in tried.into_iter().enumerate().rev() {
                if !untaken.settles(position, &queued.bytes, &queued.charges, machine) {
                    self.datagrams.push_front(queued);
                    self.retry_at = now + RETRY_AFTER;
                } else {
                    self.bytes -= queued.bytes.len();
                }
            }
            let sent_bytes = before - self.bytes;
            self.growth -= (sent_bytes - sent_bytes / LEAST_ROOM).cast_signed();
        }
        let untaken = self.datagrams.is_empty().then(|| {
            (self.strikes, self.retry_at) = (0, now + RETRY_AFTER);
            offer(&mut fresh.clone().map(|((exit, bytes), _)| (exit.flow, bytes)))
        });
        for (position, ((Exit { flow, is_urgent, .. }, bytes), charges)) in fresh.enumerate() {
            self.total_bytes += bytes.len();
            if !untaken.as_ref().is_some_and(|it| it.settles(position, bytes, charges, machine)) {
                self.datagrams.push_back(Queued {
                    link_time,
                    flow,
                    is_urgent,
                    bytes: bytes.into(),
                    charges: charges.into(),
                });
                self.bytes += bytes.len();
                self.growth += bytes.len().cast_signed();
            }
        }
    }

    /// By how much it has grown since it was last judged, unless its link is known to be full.
    pub fn growth(&self, link_time: Time) -> isize {
        if link_time < self.full_until { 0 } else { self.growth }
    }

    pub fn judge(&mut self, link_time: Time, all_together_shrink: bool) {
        let shrinks = std::mem::take(&mut self.growth) < 0 || all_together_shrink;
        let Some(oldest) = self.datagrams.front() else { return };
        self.strikes = if shrinks { 0 } else { self.strikes.saturating_add(1) };
        if self.strikes >= STRIKES || link_time - oldest.link_time >= LONGEST_WAIT {
            self.take_for_full(link_time);
        }
    }

    /// The worker has kept the link idle, so what has piled up is not the link's doing.
    pub fn acquit(&mut self) {
        self.strikes = 0;
    }

    pub fn take_for_full(&mut self, link_time: Time) {
        self.full_until = link_time + FULL_FOR;
    }

    /// Returns how many it dropped.
    pub fn drop_if_full(&mut self, link_time: Time, machine: &mut impl Machine) -> usize {
        let is_full = link_time < self.full_until;
        let expired =
            self.datagrams.partition_point(|it| is_full && link_time - it.link_time >= FULL_TIMEOUT);
        let (mut kept, mut dropped, mut start) = (Vec::new(), 0, self.total_bytes - self.bytes);
        for queued in self.datagrams.drain(..expired) {
            let bytes = queued.bytes.len();
            if queued.is_urgent && link_time - queued.link_time < LONGEST_WAIT {
                start += bytes;
                kept.push(queued);
                continue;
            }
            machine.handle_unsent(&queued.charges, "full_link");
            (self.bytes, self.total_bytes, dropped) =
                (self.bytes - bytes, self.total_bytes - bytes, dropped + 1);
            // A barrier ping that is dropped still stands for what is left from before it.
            for (_, end) in self.barrier_pings.iter_mut().filter(|(_, end)| *end > start) {
                *end -= bytes;
            }
        }
        kept.into_iter().rev().for_each(|queued| self.datagrams.push_front(queued));
        if dropped > 0 {
            self.take_for_full(link_time);
        }
        dropped
    }

    /// There is a barrier ping among the last datagrams.
    pub fn mark(&mut self, now: Time) {
        self.barrier_pings.push_back((now, self.total_bytes));
    }

    /// When the oldest barrier ping that is in this queue was given, and the oldest that is here or in the kernel's.
    /// None if there were none to look for.
    pub fn find_barrier_pings(&mut self, now: Time, in_kernel: impl FnOnce() -> usize) -> Option<[Time; 2]> {
        self.barrier_pings.front()?;
        let sent_bytes = self.total_bytes - self.bytes;
        if now >= self.look_at {
            self.look_at = now + LOOK_EVERY;
            let gone_bytes = sent_bytes.saturating_sub(in_kernel());
            while self.barrier_pings.pop_front_if(|&mut (_, end)| end <= gone_bytes).is_some() {}
        }
        let queued = self.barrier_pings.iter().find(|&&(_, end)| end > sent_bytes);
        Some(
            [queued, self.barrier_pings.front()]
                .map(|barrier_ping| barrier_ping.map_or(Time::NEVER, |&(since, _)| since)),
        )
    }

    pub fn shrink(&mut self) {
        self.datagrams.shrink_to_fit();
    }
}
