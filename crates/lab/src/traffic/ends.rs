//! A flow's two endpoints. Each knows only what it has sent, and what has reached it.

use crate::check::{Direction, Flags, Flow, Protocol, Segment, WINDOW, WINDOW_SCALE};

/// How far a sender goes beyond the last acknowledgement that it has had: most of the window.
const USABLE_WINDOW: u32 = ((WINDOW as u32) << WINDOW_SCALE) / 4 * 3;

/// Each stage but `Open` and `Over` is one packet, and ends when that packet arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// A SYN, or the first datagram of UDP.
    Hello,
    SynAck,
    Ack,
    Open,
    /// One end finishes.
    Fin(Direction),
    /// The other does too.
    FinAck(Direction),
    /// One end writes to the other, which has gone, and will answer with a reset. No reset is sent
    /// unprovoked, because a tier that had lost the flow could neither deliver it nor answer it.
    Provoke(Direction),
    /// A flood's SYN, which nobody will follow up.
    Spoofed,
    Over,
}

/// What arrival of a packet leads to.
pub enum Reaction {
    Nothing,
    Opened,
    /// The flow has entered a stage whose packet must now be sent.
    Answer,
    /// The flow is over, once this is sent.
    Last(Option<(Direction, Segment)>),
}

/// All arrays are by the direction in which the sequence numbers travel.
#[derive(Clone, Copy, Debug)]
pub struct Ends {
    pub stage: Stage,
    /// It is to be closed as soon as it is open.
    pub unwanted: bool,
    next: [u32; 2],
    /// The end of the highest segment that has reached its receiver. Lost data is not sent again,
    /// since its loss is on record already, so this passes over holes.
    reached: [u32; 2],
    /// The upper half of the first number that may not be sent yet.
    limit: [u16; 2],
}

const _: () = assert!(size_of::<Flow<Ends>>() == 64);

impl Ends {
    /// Initial sequence numbers lie early in a unit of `limit`, so that the unscaled window of a SYN covers the rest of it.
    /// Their lower halves vary too, or one old connection in 65,536 would have the very numbers of the next.
    pub fn new(stage: Stage, initial: [u16; 2]) -> Self {
        let next = [0, 1].map(|way| u32::from(initial[way]) << 16 | u32::from(initial[way ^ 1] >> 1) | 1);
        Self {
            stage,
            unwanted: false,
            next,
            reached: next,
            limit: initial.map(|upper| upper.wrapping_add(1)),
        }
    }

    /// The packet of the present stage, to send or to send again.
    pub fn packet_of_stage(&self, protocol: Protocol) -> Option<(Direction, Segment)> {
        use Direction::{Reply, Request};
        let (direction, flags) = match self.stage {
            Stage::Open | Stage::Over => return None,
            _ if protocol == Protocol::Udp => return Some((Request, Segment::default())),
            Stage::Hello | Stage::Spoofed => (Request, Flags::SYN),
            Stage::SynAck => (Reply, Flags::SYN | Flags::ACK),
            Stage::Ack => (Request, Flags::ACK),
            Stage::Fin(direction) | Stage::FinAck(direction) => (direction, Flags::FIN | Flags::ACK),
            Stage::Provoke(direction) => (direction, Flags::ACK),
        };
        Some((direction, self.empty(direction, flags)))
    }

    /// Data for an open flow, unless the window is full.
    #[inline]
    pub fn data(&mut self, protocol: Protocol, direction: Direction, ip_bytes: u16) -> Option<Segment> {
        let filler_bytes = ip_bytes.saturating_sub(protocol.least_bytes());
        if protocol == Protocol::Udp {
            return Some(Segment { filler_bytes, ..Segment::default() });
        }
        let way = direction as usize;
        let room = (u32::from(self.limit[way]) << 16).wrapping_sub(self.next[way]);
        (u32::from(filler_bytes) < room).then(|| {
            let segment = Segment { filler_bytes, ..self.empty(direction, Flags::PSH | Flags::ACK) };
            self.next[way] = self.next[way].wrapping_add(filler_bytes.into());
            segment
        })
    }

    /// A segment with no data, which fits any window.
    #[inline]
    pub fn empty(&self, direction: Direction, flags: Flags) -> Segment {
        let seq = self.next[direction as usize].wrapping_sub(own_number(flags));
        let ack = if flags.contains(Flags::ACK) { self.reached[direction.reverse() as usize] } else { 0 };
        Segment { seq, ack, flags, filler_bytes: 0 }
    }

    pub fn enter(&mut self, stage: Stage) {
        if let Stage::Fin(direction) | Stage::FinAck(direction) = stage {
            self.next[direction as usize] = self.next[direction as usize].wrapping_add(1);
        }
        self.stage = stage;
    }

    pub fn awaits(&self, protocol: Protocol, direction: Direction, flags: Flags) -> bool {
        self.packet_of_stage(protocol)
            .is_some_and(|(way, segment)| (way, segment.flags) == (direction, flags))
    }

    /// Comes after [`Self::take_note`].
    pub fn react(&mut self, protocol: Protocol, direction: Direction, flags: Flags) -> Reaction {
        if !self.awaits(protocol, direction, flags) {
            return Reaction::Nothing;
        }
        let back = direction.reverse();
        let last = |flags| Reaction::Last(Some((back, self.empty(back, flags))));
        let (stage, reaction) = match self.stage {
            Stage::Hello if protocol == Protocol::Udp => (Stage::Open, Reaction::Opened),
            Stage::Hello => (Stage::SynAck, Reaction::Answer),
            Stage::SynAck => (Stage::Ack, Reaction::Answer),
            Stage::Ack => (Stage::Open, Reaction::Opened),
            Stage::Fin(_) => (Stage::FinAck(back), Reaction::Answer),
            Stage::FinAck(_) => (Stage::Over, last(Flags::ACK)),
            Stage::Provoke(_) => (Stage::Over, last(Flags::RST | Flags::ACK)),
            Stage::Spoofed | Stage::Open | Stage::Over => (Stage::Over, Reaction::Last(None)),
        };
        self.enter(stage);
        reaction
    }

    /// A segment has reached its receiver.
    #[inline(always)]
    pub fn take_note(&mut self, direction: Direction, segment: &Segment) {
        if segment.flags & (Flags::SYN | Flags::ACK) != Flags::ACK {
            return;
        }
        let (way, back) = (direction as usize, direction.reverse() as usize);
        let end = segment.seq.wrapping_add(u32::from(segment.filler_bytes) + own_number(segment.flags));
        let further = end.wrapping_sub(self.reached[way]).cast_signed().max(0);
        self.reached[way] = self.reached[way].wrapping_add_signed(further);
        let limit = (segment.ack.wrapping_add(USABLE_WINDOW) >> 16) as u16;
        let wider = limit.wrapping_sub(self.limit[back]).cast_signed().max(0);
        self.limit[back] = self.limit[back].wrapping_add_signed(wider);
    }
}

/// A SYN and a FIN each take a sequence number.
#[inline]
fn own_number(flags: Flags) -> u32 {
    flags.intersects(Flags::SYN | Flags::FIN).into()
}
