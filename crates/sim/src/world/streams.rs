//! The world's chance, in one stream for each link, node, disk and edge path.
//!
//! A message that is added to the protocol then takes its draws from its own link, and leaves the others' alone.

use std::collections::BTreeMap;

use crate::dice::Dice;

/// What a draw is for. Nodes are given by their positions.
#[derive(Clone, Copy)]
pub(super) enum Stream {
    /// From one node to another.
    Datagrams(usize, usize),
    Messages(usize, usize),
    /// Between a coordinator and the log.
    Log(usize),
    /// From a node to a next hop.
    Edge(usize, usize),
    /// Which pings a next hop answers.
    Answers(usize),
    Disk(usize),
    /// When a node wakes, and how much it reads in a turn.
    Turns(usize),
    /// Its clock and its port at each start, and what it still sends when it is struck.
    Process(usize),
    /// How long the router takes to notice that this switch has failed.
    Router(usize),
    /// When the hosts send their steady traffic,
    Chatter,
    /// the packets of a surge,
    Surge,
    /// and those that they aim at a move.
    Aim,
    /// The names of tiers and of their histories.
    Names,
}

impl Stream {
    /// Changing one of these numbers redraws that stream in every seed.
    fn number(self) -> u64 {
        let (kind, first, second) = match self {
            Self::Datagrams(from, to) => (0, from, to),
            Self::Messages(from, to) => (1, from, to),
            Self::Log(at) => (2, at, 0),
            Self::Edge(at, hop) => (3, at, hop),
            Self::Disk(at) => (4, at, 0),
            Self::Turns(at) => (5, at, 0),
            Self::Process(at) => (6, at, 0),
            Self::Router(at) => (7, at, 0),
            Self::Chatter => (8, 0, 0),
            Self::Surge => (9, 0, 0),
            Self::Aim => (10, 0, 0),
            Self::Names => (11, 0, 0),
            Self::Answers(hop) => (12, hop, 0),
        };
        kind << 32 | (first as u64) << 16 | second as u64
    }
}

pub(super) struct Streams {
    seed: u64,
    begun: BTreeMap<u64, Dice>,
}

impl Streams {
    pub(super) fn new(seed: u64) -> Self {
        Self { seed, begun: BTreeMap::new() }
    }

    pub(super) fn of(&mut self, stream: Stream) -> &mut Dice {
        let number = stream.number();
        // Forking mixes the seed, so that streams with neighbouring numbers are unrelated.
        self.begun.entry(number).or_insert_with(|| Dice::new(self.seed ^ number).fork())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draw_on_one_link_leaves_the_other_streams_alone() {
        let others = [Stream::Messages(1, 0), Stream::Datagrams(0, 1), Stream::Disk(0), Stream::Edge(0, 1)];
        let (mut quiet, mut busy) = (Streams::new(7), Streams::new(7));
        let extra = busy.of(Stream::Messages(0, 1)).any();
        let draws = others.map(|stream| quiet.of(stream).any());
        assert_eq!(draws, others.map(|stream| busy.of(stream).any()));
        assert!(!draws.contains(&extra));
    }
}
