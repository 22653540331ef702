//! All that a node has with one peer: a connection each way at most, and a dial under way.

use std::net::SocketAddr;

use ferry_wire::{CoordinatorId, NodeId, SwitchId, WorkerId};
use mio::Token;

use super::connection::{Connection, max_segment_bytes};
use super::large::Backlog;
use super::namesakes::Namesakes;
use super::rekeying::Retirement;

/// Which end made a connection. Two workers may dial each other at once, and then both connections stay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Origin {
    #[default]
    Dialed,
    Accepted,
}

/// Names a connection. A successor takes over the name, which costs at worst a read that finds nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Name {
    pub peer: NodeId,
    pub origin: Origin,
}

pub(super) struct Open {
    pub connection: Box<Connection>,
    /// Where the peer listens, if it is a worker.
    pub address: Option<SocketAddr>,
    pub segment_bytes: u32,
    /// It is in the queue of those to be read.
    pub ready: bool,
    /// The peer's end of file is in the socket, and there will be no further event for it.
    pub ending: bool,
    pub retirement: Option<Retirement>,
    pub backlog: Backlog,
}

#[derive(Default)]
pub(super) struct Link {
    pub open: [Option<Open>; 2],
    /// Stays the same while that connection lasts, which keeps messages in order.
    sends_on: Origin,
    pub dialing: Option<Dialing>,
    /// Dials since the peer was last heard.
    pub attempts: usize,
    /// Of the path, if both ends are workers.
    pub mtu: Option<u16>,
    pub namesakes: Namesakes,
}

/// A dial under way, and the frames that wait for it.
pub(super) struct Dialing {
    pub address: Option<SocketAddr>,
    pub frames: Vec<Vec<u8>>,
    pub bytes: usize,
}

impl Link {
    pub fn open(&mut self, origin: Origin) -> &mut Option<Open> {
        &mut self.open[origin as usize]
    }

    pub fn connections(&self) -> usize {
        self.open.iter().flatten().count()
    }

    /// The connection on which to send to the peer at `address`, or wherever it is.
    pub fn route(&mut self, address: Option<SocketAddr>) -> Option<Origin> {
        let leads_there = |open: &Open| {
            let fits = self.mtu.is_none_or(|mtu| open.segment_bytes <= max_segment_bytes(mtu));
            fits && (address.is_none() || open.address.is_none() || open.address == address)
        };
        let choices = [self.sends_on, Origin::Dialed, Origin::Accepted];
        self.sends_on = choices
            .into_iter()
            .find(|&origin| self.open[origin as usize].as_ref().is_some_and(leads_there))?;
        Some(self.sends_on)
    }
}

impl Name {
    pub fn token(self) -> Token {
        let (kind, id) = match self.peer {
            NodeId::Coordinator(id) => (0, id.index()),
            NodeId::Switch(id) => (1, id.index()),
            NodeId::Worker(id) => (2, id.0.into()),
        };
        Token(id << 3 | kind << 1 | self.origin as usize)
    }

    pub fn of(Token(token): Token) -> Option<Self> {
        let id = u16::try_from(token >> 3).ok()?;
        let peer = match token >> 1 & 3 {
            0 => NodeId::Coordinator(CoordinatorId(id as u8)),
            1 => NodeId::Switch(SwitchId(id)),
            _ => NodeId::Worker(WorkerId(id)),
        };
        Some(Self { peer, origin: [Origin::Dialed, Origin::Accepted][token & 1] })
    }
}
