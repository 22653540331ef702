//! The keep-alives with which a tier asks both ends whether they have believed a reset.
//!
//! A reset that follows a shed or overtaken segment does not close its flow, since its number may be a guess.

use std::hash::BuildHasher;
use std::net::SocketAddrV4;

use foldhash::fast::FixedState;

use super::packet::{Addresses, WINDOW};
use super::prompt::BareAck;

const MOST_TO_EACH_END: u8 = 3;
const PLACES: usize = 1 << 21;

/// How many each end may still be sent, by a hash of its VNI and addresses. They come seconds after the reset, when its flow may
/// have been forgotten. Ends that share a place share what they have earned, so a right keep-alive is never refused.
pub struct KeepAlives(Vec<u8>);

impl Default for KeepAlives {
    fn default() -> Self {
        Self(vec![0; PLACES])
    }
}

impl KeepAlives {
    /// For each end of a flow that has been reset, with the addresses of the packets that it sends.
    pub fn earn(&mut self, vni: u32, sent: Addresses) {
        let left = self.left(vni, sent.destination(), sent.source());
        *left = left.saturating_add(MOST_TO_EACH_END);
    }

    /// A keep-alive has the other end's window, rounded down, or none if that end has sent only its SYN.
    pub fn take(&mut self, vni: u32, ack: &BareAck) -> Result<(), &'static str> {
        let left = self.left(vni, ack.source, ack.destination);
        if *left == 0 || ![0, WINDOW & 0xFF00].contains(&ack.window) {
            return Err("it is an ACK of the tier's own, which no reset has earned");
        }
        *left -= 1;
        Ok(())
    }

    fn left(&mut self, vni: u32, source: SocketAddrV4, destination: SocketAddrV4) -> &mut u8 {
        &mut self.0[FixedState::default().hash_one((vni, source, destination)) as usize % PLACES]
    }
}
