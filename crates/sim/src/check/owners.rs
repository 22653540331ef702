//! One owner, a move's steps in their order, and holds that end in time.
//!
//! A slot has one *rightful* owner, which changes only when the log names a successor or a source releases.
//! No other worker may ever be willing to serve it. A worker becomes willing only in a step of its own,
//! so it is enough to look at each after its steps, and at all when the log takes a right away.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::event::Event;
use ferry_wire::log::{Abort, Move, Record};
use ferry_wire::message::{Message, Order, Transfer};
use ferry_wire::table::RoutingTable;
use ferry_wire::{Epoch, NodeId, Owner, SlotId, Time};

use super::packets::LONGEST_PAUSE;
use super::{Checker, Promise};
use crate::fault::Cue;
use crate::transcript::OwnerName;
use crate::world::node::Node;
use crate::{Branch, us};

pub struct Owners {
    rights: Vec<Right>,
    moves: BTreeMap<Epoch, Attempt>,
    last_epoch: Epoch,
    /// By each worker's own clock.
    leases: BTreeMap<Owner, Time>,
}

#[derive(Clone, Copy, Default)]
struct Right {
    owner: Option<Owner>,
    previous: Option<Owner>,
    /// The move that gave it, until its destination is seen to serve.
    awaited: Option<Epoch>,
}

struct Attempt {
    of: Move,
    final_copy: Option<u32>,
    confirmed: u32,
    granted: bool,
    held_at: Option<Time>,
    released: bool,
    taken_over: bool,
    rolled_back: bool,
}

impl Owners {
    pub fn new(slots: u32) -> Self {
        Self {
            rights: vec![Right::default(); slots as usize],
            moves: BTreeMap::new(),
            last_epoch: Epoch(0),
            leases: BTreeMap::new(),
        }
    }
}

impl Checker {
    pub fn move_of(&self, epoch: Epoch) -> Option<&Move> {
        self.owners.moves.get(&epoch).map(|attempt| &attempt.of)
    }

    /// `proof` is the branch that was taken if this step made the node take over a slot.
    pub fn look_at(&mut self, now: Time, node: &Node, proof: Option<Branch>) {
        let Some(me) = self.life_of(node) else { return self.look_at_foreign(now, node) };
        let serving = node.serving(now);
        let (mut serves, mut usurped) = (false, None);
        for &slot in self.setup.busy_slots.iter().filter(|&&slot| serving(slot).is_some()) {
            let right = &mut self.owners.rights[slot.index()];
            serves = true;
            if right.owner != Some(me) {
                usurped = Some((slot, right.owner));
                continue;
            }
            self.packets.served(now, self.histories.position(self.cluster.table.identity), slot, me);
            self.packets.note_serving(now, slot);
            self.quarantines.served(now, slot, right.awaited.is_some());
            if let (Some(_), Some(proof)) = (right.awaited.take(), proof) {
                self.branches.reach(proof);
            }
        }
        if let Some((slot, owner)) = usurped {
            let owner = owner.map_or("nobody".into(), |owner| OwnerName(owner).to_string());
            self.fail(
                Promise::OneOwner,
                format!("{} serves slot {slot}, which belongs to {owner}", OwnerName(me)),
            );
        } else if serves {
            self.sends(node);
        }
    }

    /// A worker has packets to send, or would have.
    pub fn sends(&mut self, node: &Node) {
        if let Some(me) = self.life_of(node).filter(|&me| self.cluster.is_expired(me)) {
            self.fail(Promise::OneOwner, format!("{} serves after its expiry", OwnerName(me)));
        }
    }

    /// Follows a message as it is made, and says if it is a moment of a move that no event marks.
    pub fn message(&mut self, to: NodeId, message: &Message) -> Option<(Epoch, Cue)> {
        let (epoch, transfer) = match message {
            Message::Order(_, Order::Ask(of)) if to == NodeId::Worker(of.destination.worker) => {
                self.branches.reach(Branch::DestinationAsked);
                return Some((of.epoch, Cue::AskingDestination));
            }
            Message::Transfer { epoch, transfer, .. } => (*epoch, transfer),
            _ => return None,
        };
        let attempt = self.owners.moves.get_mut(&epoch)?;
        match *transfer {
            Transfer::Part { .. } if attempt.granted => self.branches.reach(Branch::CaughtUp),
            Transfer::Part { number: 2.., .. } => self.branches.reach(Branch::InstalledInParts),
            Transfer::FinalCopy { number, ref lineages, .. } => {
                attempt.final_copy = Some(number);
                // A wrong lineage does harm only if a very late packet meets it, which is too rare to wait for.
                let logged =
                    attempt.of.slots.iter().map(|slot| self.cluster.table.slots[slot.index()].lineage);
                if !logged.eq(lineages.iter().copied()) {
                    self.fail(
                        Promise::Steps,
                        format!("e{epoch} hands over another lineage than the log has"),
                    );
                }
                return Some((epoch, Cue::HandingOver));
            }
            Transfer::Confirm { number, .. } => {
                attempt.confirmed = number;
                return (attempt.final_copy == Some(number)).then_some((epoch, Cue::Confirming));
            }
            _ => {}
        }
        None
    }

    pub(super) fn judge_worker(&mut self, node: &Node, when: Time, event: &Event) {
        let Some(me) = self.life_of(node) else { return };
        match *event {
            Event::Leased { until } => {
                if until - when > self.setup.config.timing.lease {
                    self.fail(
                        Promise::OneOwner,
                        format!("{} took a lease of {:?}", OwnerName(me), until - when),
                    );
                }
                let last = self.owners.leases.insert(me, until);
                if last.is_some_and(|last| last < when) && self.cluster.is_member(me) {
                    self.branches.reach(Branch::LeaseLapsedUnfenced);
                }
            }
            Event::Held { epoch, .. } => {
                self.holds.insert((node.id, epoch), None);
                self.amend(epoch, |attempt| attempt.held_at = Some(when))
            }
            Event::NextHop { answers: false, .. } => self.branches.reach(Branch::NextHopSilent),
            Event::Resumed { epoch, .. } => self.judge_hold(node, when, epoch),
            Event::Released { epoch } => {
                self.judge_hold(node, when, epoch);
                self.judge_release(me, epoch);
            }
            Event::Serving { epoch, inherited: false, .. } => {
                self.amend(epoch, |attempt| attempt.taken_over = true)
            }
            _ => {}
        }
    }

    fn amend(&mut self, epoch: Epoch, change: impl FnOnce(&mut Attempt)) {
        match self.owners.moves.get_mut(&epoch) {
            Some(attempt) => change(attempt),
            None => self.fail(Promise::Steps, format!("e{epoch} is under way, and the log has no such move")),
        }
    }

    /// A hold ends by its deadline on its worker's own clock, or as soon as that worker thaws. Only once
    /// the destination has confirmed may the time that it took to send put that off.
    fn judge_hold(&mut self, node: &Node, when: Time, epoch: Epoch) {
        let Some(&Attempt { held_at: Some(held_at), final_copy, confirmed, .. }) =
            self.owners.moves.get(&epoch)
        else {
            return;
        };
        let sending = self.time_to_send(node.id, epoch, held_at);
        let longest =
            self.loosest.hold_deadline + if final_copy == Some(confirmed) { sending } else { Duration::ZERO };
        let thawed_at = node.process.as_ref().map_or(Time::ZERO, |process| process.thawed_at);
        // A turn's packets are paid for after its poll, and no timer fires until they have been.
        let turn = (self.last_turn(node.id) * 21 / 20).min(LONGEST_PAUSE.saturating_sub(longest));
        if when > (held_at + longest).max(thawed_at) + turn + us(20) {
            self.fail(
                Promise::BoundedPause,
                format!("{} held for {:?} in e{epoch}", node.id, when - held_at),
            );
        }
    }

    fn judge_release(&mut self, by: Owner, epoch: Epoch) {
        let Some(attempt) = self.owners.moves.get_mut(&epoch) else { return };
        attempt.released = true;
        let Attempt { ref of, granted, final_copy, confirmed, rolled_back, .. } = *attempt;
        let mut rightful = by == of.source;
        for slot in &of.slots {
            let right = &mut self.owners.rights[slot.index()];
            rightful &= right.owner == Some(by);
            if right.previous == Some(of.destination) {
                self.branches.reach(Branch::ThereAndBack);
            }
            let owner = (!rolled_back).then_some(of.destination);
            *right = Right { owner, previous: Some(by), awaited: Some(epoch) };
        }
        let wrong = match () {
            () if !rightful => "what was not its own",
            () if !granted => "before the grant",
            () if final_copy != Some(confirmed) => "before the hand-over was confirmed",
            () if rolled_back && self.cluster.is_member(by) => "after the rollback",
            () => return,
        };
        self.fail(Promise::Steps, format!("{} released e{epoch} {wrong}", OwnerName(by)));
    }

    pub(super) fn judge_step(&mut self, record: &Record) {
        let judged = match *record {
            Record::Planned(ref of) => self.judge_plan(of),
            Record::Inherited { epoch, successor, ref slots } => {
                self.judge_inheritance(epoch, successor, slots)
            }
            Record::Granted { epoch } => self.open_attempt(epoch).and_then(|attempt| {
                attempt.granted = true;
                require(attempt.confirmed > 0, "the destination has confirmed nothing")
            }),
            Record::Flipped { epoch, .. } => self.judge_flip(epoch),
            Record::RolledBack { epoch, why, .. } => self.judge_rollback(epoch, why),
            _ => Ok(()),
        };
        if let Err(wrong) = judged {
            self.fail(Promise::Steps, format!("the log took {record:?}, but {wrong}"));
        }
    }

    fn open_attempt(&mut self, epoch: Epoch) -> Result<&mut Attempt, &'static str> {
        let open = self.cluster.moves.contains_key(&epoch);
        self.owners.moves.get_mut(&epoch).filter(|_| open).ok_or("no such move is open")
    }

    fn is_moving(&self, slot: &SlotId) -> bool {
        self.cluster.moves.values().any(|open| open.of.slots.contains(slot))
    }

    fn judge_plan(&mut self, of: &Move) -> Judged {
        let last = std::mem::replace(&mut self.owners.last_epoch, of.epoch);
        let attempt = Attempt {
            of: of.clone(),
            final_copy: None,
            confirmed: 0,
            granted: false,
            held_at: None,
            released: false,
            taken_over: false,
            rolled_back: false,
        };
        self.owners.moves.insert(of.epoch, attempt);
        require(of.epoch > last, "that epoch is not new")?;
        require(!of.slots.iter().any(|slot| self.is_moving(slot)), "a slot is in another move")?;
        let owns = |slot: &SlotId| self.cluster.table.slots[slot.index()].owner == of.source;
        require(of.slots.iter().all(owns), "a slot is not the source's")
    }

    fn judge_inheritance(&mut self, epoch: Epoch, successor: Owner, slots: &[SlotId]) -> Judged {
        require(!self.owners.moves.contains_key(&epoch), "a move has that epoch")?;
        self.owners.last_epoch = self.owners.last_epoch.max(epoch);
        for slot in slots {
            let old = self.cluster.table.slots[slot.index()];
            require(old.epoch < epoch, "a slot's epoch does not rise")?;
            require(self.cluster.is_expired(old.owner), "a slot's owner has not expired")?;
            require(!self.is_moving(slot), "a slot is in an open move")?;
            self.owners.rights[slot.index()] = Right { owner: Some(successor), ..Right::default() };
        }
        if epoch != RoutingTable::FIRST_EPOCH {
            self.branches.reach(Branch::Inherited);
        }
        Ok(())
    }

    fn judge_flip(&mut self, epoch: Epoch) -> Judged {
        let Attempt { ref of, released, .. } = *self.open_attempt(epoch)?;
        let (source, destination, slot) = (of.source, of.destination, of.slots[0]);
        for (reached, branch) in [
            (true, Branch::Flipped),
            (!self.cluster.is_member(source), Branch::FlippedFromFenced),
            (!self.cluster.is_member(destination), Branch::FlippedToFenced),
            (
                self.cluster.table.slots[slot.index()].lineage != RoutingTable::FIRST_EPOCH,
                Branch::InheritanceMoved,
            ),
        ] {
            if reached {
                self.branches.reach(branch);
            }
        }
        require(released, "there was no release")
    }

    fn judge_rollback(&mut self, epoch: Epoch, why: Abort) -> Judged {
        let attempt = self.open_attempt(epoch)?;
        attempt.rolled_back = true;
        let (of, released, taken_over) = (attempt.of.clone(), attempt.released, attempt.taken_over);
        self.branches.reach(Branch::of_abort(why).ok_or("no fault damages state")?);
        if !self.cluster.is_member(of.source) && !self.cluster.is_member(of.destination) {
            self.branches.reach(Branch::BothPartiesFenced);
        }
        if released {
            self.branches.reach(Branch::ReleaseRolledBack);
            of.slots.iter().for_each(|slot| self.owners.rights[slot.index()].owner = None);
            require(!self.cluster.is_member(of.source), "the source has released, and is not fenced")?;
            require(
                !taken_over || self.cluster.is_expired(of.destination),
                "the destination has taken over",
            )?;
        }
        Ok(())
    }
}

type Judged = Result<(), &'static str>;

fn require(holds: bool, or_else: &'static str) -> Judged {
    if holds { Ok(()) } else { Err(or_else) }
}
