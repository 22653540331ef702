//! The datagrams that a worker has read and not processed.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use ferry_wire::{Incarnation, SwitchId, Time};

#[derive(Default)]
pub struct Queue {
    /// Each with when it was read, less any lead, and in that order.
    pub(super) datagrams: VecDeque<(Time, Receipt, Vec<u8>)>,
    pub(super) bytes: usize,
}

/// What is owed for a datagram of packets. A mark is acknowledged only once its turn has come, or else the
/// switch would take the packets for lost.
pub struct Receipt {
    /// None for packets that another worker has forwarded.
    pub marks: Option<((SwitchId, Incarnation), Range<u64>)>,
    pub within: Duration,
    /// See [`Header::Bundle`](ferry_wire::datagram::Header::Bundle).
    pub sent_us: u32,
}

impl Queue {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }

    /// When the oldest datagram was read. Never, if there is none.
    pub fn since(&self) -> Time {
        self.datagrams.front().map_or(Time::NEVER, |&(read_at, ..)| read_at)
    }
}
