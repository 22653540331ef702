//! Shared memory between the switches and the workers that are on one host.

use std::sync::atomic::Ordering;

use ferry_protocol::ring::{Memory, Offer, Ring};
use ferry_wire::NodeId;

use super::node::Input;
use super::streams::Stream;
use super::{Happening, World};
use crate::fault::Medium;

/// Enough to hold the header of either memory.
const HEADER_WORDS: usize = 6;

impl World {
    /// Does what the drivers of the two would, if they share a host.
    pub(super) fn offer_ring(&mut self, at: usize, offer: Offer) {
        let pair = (offer.switch.node, offer.worker.node);
        let (NodeId::Switch(switch), NodeId::Worker(worker), Some(rings)) =
            (pair.0, pair.1, self.setup.rings)
        else {
            return;
        };
        let is_apart = rings.is_mixed && (switch.0 + worker.instance().0) % 2 == 1;
        if is_apart || self.has_no_room_for_a_ring(pair) {
            return;
        }
        let memory = || Memory::zeroed(Ring::words(rings.bytes));
        let ring = Ring { packets: memory(), receipts: memory() };
        if let Some(process) = &mut self.nodes[at].process {
            let now = process.clock.read(self.now);
            process.machine().handle_ring(now, offer, ring.clone());
        }
        self.rings.insert(pair, ring.clone());
        let link = Stream::Messages(at, self.position(pair.1));
        let arrival = self.now + self.dice.of(link).up_to(self.setup.latency);
        self.schedule(arrival, Happening::Arrive(pair.1, Input::Ring(offer, ring)));
    }

    /// Memory cannot be far away, nor lose or delay anything. A firewall may still drop the datagrams beside it.
    fn has_no_room_for_a_ring(&self, (switch, worker): (NodeId, NodeId)) -> bool {
        let is_far = |node| !self.nodes[self.position(node)].fabric_delay.is_zero();
        let is_troubled = |from: NodeId, to: NodeId| {
            let (from, to, medium) = (from.into(), to.into(), Medium::Datagrams);
            self.cut(from, to, medium).is_some() || self.storm(from, to, medium).is_some()
        };
        let outlast_faults = self.setup.rings.is_some_and(|rings| rings.outlast_faults);
        is_far(switch)
            || is_far(worker)
            || !outlast_faults && (is_troubled(switch, worker) || is_troubled(worker, switch))
    }

    /// Closes the rings that a fault now lies across.
    pub(super) fn close_rings(&mut self) {
        for (_, ring) in self.rings.iter().filter(|(pair, _)| self.has_no_room_for_a_ring(**pair)) {
            ring.packets.close();
            ring.receipts.close();
        }
    }

    /// Ends a process as SIGKILL would: it has no time to close its rings.
    pub(super) fn kill(&mut self, at: usize) {
        let headers = self.rings.values().flat_map(|ring| [&ring.packets, &ring.receipts]);
        let words = headers.flat_map(|memory| &memory.words()[..HEADER_WORDS]);
        let before: Vec<_> = words.map(|word| (word, word.load(Ordering::Relaxed))).collect();
        self.nodes[at].process = None;
        before.into_iter().for_each(|(word, value)| word.store(value, Ordering::Relaxed));
    }

    /// Every ring that has been made, and not replaced, by its switch and its worker.
    pub fn rings(&self) -> impl Iterator<Item = (&(NodeId, NodeId), &Ring)> {
        self.rings.iter()
    }
}
