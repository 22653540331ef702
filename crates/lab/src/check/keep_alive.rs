//! The keep-alives with which a tier asks both ends whether they have believed a reset.
//!
//! A reset that follows a shed or overtaken segment does not close its flow, since its number may be a guess.

use std::collections::HashMap;
use std::net::SocketAddrV4;

use super::packet::WINDOW;
use super::prompt::BareAck;

const MOST_TO_EACH_END: u8 = 3;

/// How many each end has been sent, by their addresses and the number that they acknowledge.
#[derive(Default)]
pub struct KeepAlives(HashMap<(SocketAddrV4, SocketAddrV4, u32), u8>);

impl KeepAlives {
    /// `was_reset` is None if the flow has ended so long ago that it is forgotten.
    /// A keep-alive has the other end's window, rounded down, or none if that end has sent only its SYN.
    pub fn take(&mut self, ack: &BareAck, was_reset: Option<bool>) -> Result<(), &'static str> {
        if ![0, WINDOW & 0xFF00].contains(&ack.window) || was_reset == Some(false) {
            return Err("it is an ACK of the tier's own, for a flow that nobody has reset");
        }
        let sent = self.0.entry((ack.source, ack.destination, ack.acknowledged)).or_default();
        *sent = sent.saturating_add(1);
        (*sent <= MOST_TO_EACH_END).then_some(()).ok_or("it is one keep-alive too many")
    }
}
