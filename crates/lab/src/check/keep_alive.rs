//! The keep-alives with which a tier asks both ends whether they have believed a reset.
//!
//! A reset that follows a shed or overtaken segment does not close its flow, since its number may be a guess.

use std::hash::BuildHasher;
use std::net::SocketAddrV4;

use arrayvec::ArrayVec;
use ferry_flows::prefetch;
use foldhash::fast::FixedState;

use super::packet::{Addresses, WINDOW};
use super::prompt::BareAck;
use super::resident;

const MOST_TO_EACH_END: u8 = 3;
const PLACES: usize = 1 << 21;
const MOST_PENDING: usize = 32;

/// How many each end may still be sent, by a hash of its VNI and addresses. They come seconds after the reset, when its flow may
/// have been forgotten. Ends that share a place share what they have earned, so a right keep-alive is never refused.
pub struct KeepAlives {
    left: Vec<u8>,
    /// The places that have earned more, and are still to be given it. Their cache misses overlap that way.
    pending: ArrayVec<usize, MOST_PENDING>,
}

impl Default for KeepAlives {
    fn default() -> Self {
        let mut left = resident(PLACES, PLACES);
        left.resize(PLACES, 0);
        Self { left, pending: ArrayVec::new() }
    }
}

impl KeepAlives {
    /// For each end of a flow that has been reset, with the addresses of the packets that it sends.
    pub fn earn(&mut self, vni: u32, sent: Addresses) {
        self.pending.push(place(vni, sent.destination(), sent.source()));
        if self.pending.is_full() {
            self.credit_pending();
        }
    }

    /// A keep-alive has the other end's window, rounded down, or none if that end has sent only its SYN.
    pub fn take(&mut self, vni: u32, ack: &BareAck) -> Result<(), &'static str> {
        self.credit_pending();
        let left = &mut self.left[place(vni, ack.source, ack.destination)];
        if *left == 0 || ![0, WINDOW & 0xFF00].contains(&ack.window) {
            return Err("it is an ACK of the tier's own, which no reset has earned");
        }
        *left -= 1;
        Ok(())
    }

    fn credit_pending(&mut self) {
        self.pending.iter().for_each(|&place| prefetch::distant(&self.left, place));
        for place in self.pending.drain(..) {
            self.left[place] = self.left[place].saturating_add(MOST_TO_EACH_END);
        }
    }
}

fn place(vni: u32, source: SocketAddrV4, destination: SocketAddrV4) -> usize {
    FixedState::default().hash_one((vni, source, destination)) as usize % PLACES
}
