//! A worker: as a source, as a destination, and on the packet path.
//!
//! It keeps no packet waiting. One that it cannot take yet stays in the network, and may be delivered again.

use std::cmp::Ordering;

use super::log::Move;
use super::network::{Cursor, FinalCopy, Flows, Message, Network, Packet, Progress, Transfer};
use super::promises::Witness;
use super::{EPOCHS, Epoch, Flaw, Name, Placement, Protocol, SWITCHES};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Worker {
    /// The latest, whether from the table or from a release.
    pub placement: Placement,
    ruled_out: Epoch,
    pub owned: Option<Owned>,
    pub sending: Option<Sending>,
    /// By epoch.
    pub receiving: [Option<Receiving>; EPOCHS],
    /// Processed, and not yet sent.
    pub egress: Vec<Packet>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Owned {
    pub flows: Flows,
    pub cursors: [Cursor; SWITCHES],
    pub held: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sending {
    epoch: Epoch,
    destination: Name,
    stage: Stage,
    exported: Flows,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    PreCopying,
    PreCopied,
    HandedOver,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Receiving {
    source: Name,
    flows: Flows,
    pub final_copy: Option<FinalCopy>,
}

/// What a worker is told, or finds that it is time for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Input {
    PreCopy(Move),
    Grant(Epoch),
    Ask(Move),
    /// The table in which the slot has this epoch.
    RoutingTable(Epoch),
    /// The move is closed, in a table that this worker has.
    Closed(Epoch),
    Transfer(Epoch, Transfer),
    Packet(Packet),
    /// Or the buffer limit, a lapsed lease, or the destination's refusal.
    Deadline,
    /// A flow opens, closes or changes.
    Change,
    Flush,
}

impl Worker {
    pub fn new(owned: Option<Owned>) -> Self {
        let (placement, receiving) = (Placement::FIRST, [None; EPOCHS]);
        Self { placement, ruled_out: 0, owned, sending: None, receiving, egress: Vec::new() }
    }

    pub fn serves(&self) -> bool {
        self.owned.is_some_and(|owned| !owned.held)
    }
}

/// A worker at work on one input.
pub struct Turn<'a> {
    pub me: Name,
    pub worker: &'a mut Worker,
    pub protocol: &'a Protocol,
    pub tables: &'a [Option<Placement>; EPOCHS],
    pub network: &'a mut Network,
    pub witness: &'a mut Witness,
}

impl Turn<'_> {
    pub fn handle(&mut self, input: Input) {
        match input {
            Input::PreCopy(of) => self.begin(of),
            Input::Grant(epoch) => self.final_copy(epoch),
            Input::Ask(of) => self.answer(of),
            Input::RoutingTable(epoch) => self.follow(epoch),
            Input::Closed(epoch) => {
                if !self.protocol.has(Flaw::DropCopyAheadOfTable) {
                    self.follow(epoch);
                }
                self.forget(epoch);
            }
            Input::Transfer(epoch, transfer) => self.handle_transfer(epoch, transfer),
            Input::Packet(packet) => self.dispatch(packet),
            Input::Deadline => self.time_out(),
            Input::Change => {
                if let Some(owned) = &mut self.worker.owned {
                    owned.flows |= self.witness.change();
                }
            }
            Input::Flush => self.flush(),
        }
    }

    fn handle_transfer(&mut self, epoch: Epoch, transfer: Transfer) {
        match transfer {
            Transfer::PreCopy { source, flows } => self.accept(epoch, source, flows),
            Transfer::ConfirmPreCopy => self.report_pre_copy(epoch),
            Transfer::FinalCopy(final_copy) => self.complete_copy(epoch, final_copy),
            Transfer::ConfirmFinalCopy => self.release(epoch),
            Transfer::Release if self.protocol.has(Flaw::TakeAnyRelease) => self.take_over_any(),
            Transfer::Release => self.take_over(epoch),
            Transfer::Abort => self.forget(epoch),
        }
    }

    fn follow(&mut self, epoch: Epoch) {
        let Some(table) = self.tables[usize::from(epoch)] else { return };
        let known = self.worker.placement.epoch;
        if epoch == known || epoch < known && !self.protocol.has(Flaw::FollowOlderTable) {
            return;
        }
        if table.owner != self.me {
            (self.worker.placement, self.worker.owned) = (table, None);
        } else if table.epoch == table.lineage {
            (self.worker.placement, self.worker.owned) = (table, Some(Owned::default()));
        } else if !self.protocol.has(Flaw::IgnoreFlipAsProof) {
            self.take_over(epoch);
        }
    }

    /// Says whether there was a release, having made sure that if there was none, there never will be.
    fn answer(&mut self, of: Move) {
        let sending = self.worker.sending.is_some_and(|sending| sending.epoch == of.epoch);
        if sending && !self.protocol.has(Flaw::AnswerWithoutAborting) {
            self.resume();
        }
        if !self.protocol.has(Flaw::AnswerButKeepCopy) {
            self.forget(of.epoch);
        }
        self.admit(of.epoch, of.source);
        let released = self.worker.placement.epoch >= of.epoch;
        self.tell_leader(of.epoch, if released { Progress::Released } else { Progress::Aborted });
    }

    /// Whether this worker may begin its part in a move. It is so only once.
    fn admit(&mut self, epoch: Epoch, source: Name) -> bool {
        let fresh = self.worker.placement.epoch.max(self.worker.ruled_out) < epoch;
        let flaw =
            if source == self.me { Flaw::SourceRulesNothingOut } else { Flaw::DestinationRulesNothingOut };
        if !self.protocol.has(flaw) {
            self.worker.ruled_out = self.worker.ruled_out.max(epoch);
        }
        fresh
    }

    fn time_out(&mut self) {
        self.resume();
        if self.protocol.has(Flaw::DropCopyOnTimer) {
            self.worker.receiving = [None; EPOCHS];
        }
        if self.protocol.has(Flaw::ResumeAfterRelease) && self.worker.ruled_out == self.worker.placement.epoch
        {
            self.worker.owned.get_or_insert_default();
        }
    }

    fn tell_leader(&mut self, epoch: Epoch, progress: Progress) {
        self.network.send(Message::News { epoch, from: self.me, progress });
    }

    fn tell(&mut self, to: Name, epoch: Epoch, transfer: Transfer) {
        self.network.send(Message::Transfer { epoch, to, transfer });
    }
}

/// The source.
impl Turn<'_> {
    fn begin(&mut self, of: Move) {
        let Move { epoch, source, destination, .. } = of;
        if self.worker.sending.is_some_and(|sending| sending.epoch == epoch) {
            return;
        }
        let free = self.admit(epoch, source) && self.worker.sending.is_none();
        let Some(Owned { flows, .. }) = self.worker.owned.filter(|_| free) else {
            if self.worker.placement.epoch < epoch {
                self.tell_leader(epoch, Progress::Aborted);
            }
            return;
        };
        self.worker.sending = Some(Sending { epoch, destination, stage: Stage::PreCopying, exported: flows });
        self.tell(destination, epoch, Transfer::PreCopy { source, flows });
    }

    /// Takes the move from one stage to the next, if it is at the first.
    fn advance(&mut self, epoch: Epoch, from: Stage, to: Stage) -> Option<Sending> {
        let sending = self.worker.sending.as_mut().filter(|of| (of.epoch, of.stage) == (epoch, from))?;
        sending.stage = to;
        Some(*sending)
    }

    fn report_pre_copy(&mut self, epoch: Epoch) {
        if self.advance(epoch, Stage::PreCopying, Stage::PreCopied).is_some() {
            self.tell_leader(epoch, Progress::PreCopied);
            if self.protocol.has(Flaw::FinalCopyUngranted) {
                self.final_copy(epoch);
            }
        }
    }

    fn final_copy(&mut self, epoch: Epoch) {
        let Some(sending) = self.advance(epoch, Stage::PreCopied, Stage::HandedOver) else { return };
        let has = |flaw| self.protocol.has(flaw);
        let Some(owned) = &mut self.worker.owned else { return };
        owned.held = !has(Flaw::FinalCopyUnheld);
        let final_copy = FinalCopy {
            changes: if has(Flaw::FinalCopyWithoutChanges) { 0 } else { owned.flows & !sending.exported },
            cursors: if has(Flaw::FinalCopyWithoutCursors) { Default::default() } else { owned.cursors },
            lineage: self.worker.placement.lineage,
        };
        if !has(Flaw::FinalCopyUnflushed) {
            self.flush();
        }
        self.tell(sending.destination, epoch, Transfer::FinalCopy(final_copy));
        if self.protocol.has(Flaw::ReleaseUnconfirmed) {
            self.release(epoch);
        }
    }

    /// The point of no return.
    fn release(&mut self, epoch: Epoch) {
        let due = |sending: &mut Sending| (sending.epoch, sending.stage) == (epoch, Stage::HandedOver);
        let Some(Sending { destination, .. }) = self.worker.sending.take_if(due) else { return };
        self.worker.owned = None;
        self.worker.placement = Placement { owner: destination, epoch, ..self.worker.placement };
        self.witness.release(epoch);
        self.tell(destination, epoch, Transfer::Release);
        self.tell_leader(epoch, Progress::Released);
    }

    fn resume(&mut self) {
        let Some(Sending { epoch, destination, .. }) = self.worker.sending.take() else { return };
        if let Some(owned) = &mut self.worker.owned {
            owned.held = false;
        }
        self.tell(destination, epoch, Transfer::Abort);
        self.tell_leader(epoch, Progress::Aborted);
    }
}

/// The destination.
impl Turn<'_> {
    fn accept(&mut self, epoch: Epoch, source: Name, flows: Flows) {
        if self.worker.receiving[usize::from(epoch)].is_none() && self.admit(epoch, source) {
            self.worker.receiving[usize::from(epoch)] = Some(Receiving { source, flows, final_copy: None });
            self.tell(source, epoch, Transfer::ConfirmPreCopy);
        }
    }

    fn complete_copy(&mut self, epoch: Epoch, final_copy: FinalCopy) {
        let Some(receiving) = &mut self.worker.receiving[usize::from(epoch)] else { return };
        receiving.final_copy.get_or_insert(final_copy);
        let source = receiving.source;
        self.tell(source, epoch, Transfer::ConfirmFinalCopy);
        if self.protocol.has(Flaw::ServeOnFinalCopy) {
            self.take_over(epoch);
        }
    }

    /// Starts to serve, given proof of the release.
    fn take_over(&mut self, epoch: Epoch) {
        let receiving = self.worker.receiving[usize::from(epoch)];
        let Some(Receiving { flows, final_copy: Some(final_copy), .. }) = receiving else { return };
        self.forget(epoch);
        let FinalCopy { changes, cursors, mut lineage } = final_copy;
        if self.protocol.has(Flaw::LineageFromOwnTable) {
            lineage = self.worker.placement.lineage;
        }
        self.worker.placement = Placement { owner: self.me, epoch, lineage };
        self.worker.owned = Some(Owned { flows: flows | changes, cursors, held: false });
        self.tell_leader(epoch, Progress::Released);
    }

    /// Only a flawed worker does this.
    fn take_over_any(&mut self) {
        (0..EPOCHS as Epoch).for_each(|epoch| self.take_over(epoch));
    }

    fn forget(&mut self, epoch: Epoch) {
        self.worker.receiving[usize::from(epoch)] = None;
    }
}

/// The packet path.
impl Turn<'_> {
    fn dispatch(&mut self, packet: Packet) {
        if self.protocol.has(Flaw::TakeAnyPacketAsProof) {
            self.take_over_any();
        }
        if packet.stamp > self.worker.placement.epoch {
            self.take_over(packet.stamp);
        }
        let Placement { owner, epoch, lineage } = self.worker.placement;
        if packet.stamp > epoch || packet.stamp < lineage && !self.protocol.has(Flaw::IgnoreLineage) {
            return;
        }
        if self.worker.owned.is_some() {
            self.serve(packet);
        } else if packet.stamp < epoch {
            self.network.send(Message::Packet { to: owner, packet: Packet { stamp: epoch, ..packet } });
            if self.protocol.has(Flaw::AcknowledgeOnForwarding) {
                self.acknowledge(packet);
            }
        }
    }

    fn serve(&mut self, packet: Packet) {
        let has = |flaw| self.protocol.has(flaw);
        let Some(owned) = self.worker.owned.as_mut().filter(|owned| !owned.held) else { return };
        let cursor = &mut owned.cursors[usize::from(packet.switch)];
        match packet.life.cmp(&cursor.life) {
            _ if has(Flaw::IgnoreSwitchLife) => {}
            Ordering::Less => return,
            Ordering::Greater => *cursor = Cursor { life: packet.life, next: 0 },
            Ordering::Equal => {}
        }
        match packet.number.cmp(&cursor.next) {
            Ordering::Greater if !has(Flaw::TakeLaterNumber) => return,
            Ordering::Less if !has(Flaw::TakeEarlierNumber) => {
                // Acknowledgements leave with the egress, never ahead of it.
                self.flush();
                return self.acknowledge(packet);
            }
            _ => cursor.next = packet.number + 1,
        }
        self.witness.process(packet);
        // The stamp has done its work, and would only tell equal states apart.
        self.worker.egress.push(Packet { stamp: 0, ..packet });
        if !self.protocol.slow_egress {
            self.flush();
        }
    }

    fn flush(&mut self) {
        for packet in std::mem::take(&mut self.worker.egress) {
            self.witness.send(packet);
            self.acknowledge(packet);
        }
    }

    fn acknowledge(&mut self, packet: Packet) {
        self.network.send(Message::Ack { switch: packet.switch, id: packet.id });
    }
}
