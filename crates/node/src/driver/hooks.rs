//! The places at which a test rig may stand between a machine and the world.
//!
//! They are type parameters. `ferry` fills them with `()`, which does nothing and compiles to nothing, so the
//! program that ships has no code that could inject a fault. `ferry-lab` fills them with its own.

use std::net::SocketAddr;
use std::sync::Arc;

use ferry_protocol::ring::Memory;
use ferry_protocol::{Outbox, Work};
use ferry_wire::message::Message;
use ferry_wire::{NodeId, Time};

use super::Waiter;
use crate::counters::Snapshot;

/// Gives each node of a process its [`Tap`].
pub trait Hooks {
    type Tap: Tap;

    fn attach(&self, node: NodeId, counters: Arc<Snapshot>) -> Self::Tap;
}

/// The hooks on one node's thread. By default each lets everything through.
pub trait Tap: Send + 'static {
    /// Whether [`Self::polled`] may read [`Outbox::lost`].
    const READS_LOST: bool = true;

    /// When something that it holds back is due.
    fn deadline(&mut self) -> Time {
        Time::NEVER
    }

    /// A message has come. Returns it if the machine is to have it at once.
    fn hear(&mut self, _from: NodeId, message: Message) -> Option<Message> {
        Some(message)
    }

    /// The next of the messages that [`Self::hear`] kept, once it is due.
    fn next_heard(&mut self) -> Option<(NodeId, Message)> {
        None
    }

    /// The machine has had a datagram, or a poll, and has processed this many packets in all.
    fn processed(&mut self, _packets: u64) {}

    /// A turn that had something to do is over.
    fn worked(&mut self, _work: Work) {}

    /// A wait is over, and a turn begins.
    fn waited(&mut self, _waiter: &Waiter) {}

    /// The machine has been polled, and nothing of its output has left yet.
    fn polled(&mut self, _out: &Outbox) {}

    /// Replaces the messages that are about to leave with those that do.
    fn send_messages(&mut self, _messages: &mut Vec<(NodeId, Option<SocketAddr>, Message)>) {}

    /// The machine is about to share a ring with this peer, and will write to this memory of it.
    fn shares(&mut self, _with: NodeId, _own: &Memory) {}

    /// Whether a sealed datagram leaves now, untouched.
    fn passes(&mut self, _to: NodeId, _address: SocketAddr, _parts: [&[u8]; 2]) -> bool {
        true
    }

    /// Those of the datagrams that did not pass that leave now.
    fn due_datagrams(&mut self) -> Vec<(SocketAddr, Vec<u8>)> {
        Vec::new()
    }
}

impl Hooks for () {
    type Tap = ();

    fn attach(&self, _: NodeId, _: Arc<Snapshot>) {}
}

impl Tap for () {
    const READS_LOST: bool = false;
}
