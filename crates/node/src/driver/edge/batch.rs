//! Gathers edge datagrams, so that the switch can take each step for many at once and their cache misses overlap.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use ferry_protocol::{EdgeDatagram, Machine};
use ferry_wire::Time;

use super::decapsulate::{Ready, Received, decapsulate};
use crate::counters::Tally;

const DATAGRAMS: usize = 128;

/// The machine gets the datagrams in the order in which they were pushed, and the last of them when this is dropped.
pub(super) struct Batch<'a, M: Machine> {
    machine: &'a mut M,
    pub tally: &'a mut Tally,
    now: Time,
    datagrams: ArrayVec<EdgeDatagram<'a>, DATAGRAMS>,
}

impl<'a, M: Machine> Batch<'a, M> {
    pub fn new(machine: &'a mut M, tally: &'a mut Tally, now: Time) -> Self {
        Self { machine, tally, now, datagrams: ArrayVec::new() }
    }

    #[inline]
    pub fn push(&mut self, arrived_at: Time, from: SocketAddr, received: Received<'a>) {
        let dropped = decapsulate(received, |ready| match ready {
            Ready::Unchanged(bytes) => {
                if self.datagrams.is_full() {
                    self.flush();
                }
                self.datagrams.push(EdgeDatagram { arrived_at, from, bytes });
            }
            Ready::Rewritten(bytes) => {
                self.flush();
                self.machine.handle_edge(self.now, arrived_at, from, bytes);
            }
        });
        (0..dropped).for_each(|_| self.tally.add("dropped_total", "congestion_mark"));
    }

    fn flush(&mut self) {
        if !self.datagrams.is_empty() {
            self.machine.handle_edge_batch(self.now, &self.datagrams);
            self.datagrams.clear();
        }
    }
}

impl<M: Machine> Drop for Batch<'_, M> {
    fn drop(&mut self) {
        self.flush();
    }
}
