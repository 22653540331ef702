//! Who still sends UDP to a port that a VIP has taken from the pool. `slot/held_ports.rs` says when a slot watches for them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;

use ferry_wire::Time;

use crate::clock::Deadline;

/// A port that has more stays held for all.
pub const MOST_SENDERS: usize = 256;

/// A worker's watches, by port. They do not move with a slot: its next owner begins afresh.
#[derive(Clone, Debug, Default)]
pub struct OldSenders(pub BTreeMap<SocketAddrV4, Watch>);

#[derive(Clone, Debug)]
pub struct Watch {
    /// Shows that the slot has not been away.
    pub taken_at: Time,
    /// By then, whoever has not sent during the watch is no longer expected.
    pub until: Deadline,
    pub senders: BTreeSet<SocketAddrV4>,
}

impl OldSenders {
    pub fn note(&mut self, port: SocketAddrV4, sender: SocketAddrV4) {
        if let Some(watch) = self.0.get_mut(&port).filter(|it| it.senders.len() <= MOST_SENDERS) {
            watch.senders.insert(sender);
        }
    }
}
