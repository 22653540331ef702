//! Every message that has been sent. The leader's orders are not kept here: they follow from the log.

use super::{Epoch, Name, SWITCHES};

/// A bit for each change that the slot's flows have seen.
pub type Flows = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    Transfer { epoch: Epoch, to: Name, transfer: Transfer },
    News { epoch: Epoch, from: Name, progress: Progress },
    Packet { to: Name, packet: Packet },
    Ack { switch: u8, id: u8 },
}

/// The destination's aborts are left out, since the source may abort at any moment anyway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Transfer {
    /// The offer and all the parts.
    PreCopy {
        source: Name,
        flows: Flows,
    },
    ConfirmPreCopy,
    FinalCopy(FinalCopy),
    ConfirmFinalCopy,
    Release,
    Abort,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FinalCopy {
    pub changes: Flows,
    pub cursors: [Cursor; SWITCHES],
    pub lineage: Epoch,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cursor {
    pub life: u8,
    pub next: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Progress {
    PreCopied,
    Released,
    Aborted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Packet {
    pub switch: u8,
    /// The switch's incarnation.
    pub life: u8,
    pub number: u8,
    pub stamp: Epoch,
    /// Its place in ingress order at its switch. Workers only echo it, in acknowledgements.
    pub id: u8,
    /// The lineage in which it was numbered. This is not on the wire: only the promises look at it.
    pub lineage: Epoch,
}

/// Sorted, so that the order of sending makes no difference to a state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Network(Vec<Message>);

impl Network {
    pub fn send(&mut self, message: Message) {
        if let Err(position) = self.0.binary_search(&message) {
            self.0.insert(position, message);
        }
    }

    pub fn has(&self, message: Message) -> bool {
        self.0.binary_search(&message).is_ok()
    }

    pub fn messages(&self) -> impl Iterator<Item = Message> {
        self.0.iter().copied()
    }

    pub fn packets(&self) -> impl Iterator<Item = (Name, Packet)> {
        self.messages().filter_map(|message| match message {
            Message::Packet { to, packet } => Some((to, packet)),
            _ => None,
        })
    }

    pub fn retain(&mut self, keep: impl FnMut(&Message) -> bool) {
        self.0.retain(keep);
    }
}
