//! A switch's part as a [witness](crate::coordinator::leader::witnesses): it keeps a position of the log on its disk.
//!
//! It does so whether or not it has joined, since after a power cut no switch can join until a majority has answered.

use ferry_wire::message::{Message, Report};
use ferry_wire::table::{Applicant, Version};
use ferry_wire::witness::{Memory, PositionFile, Store, Stored};
use ferry_wire::{CoordinatorId, Identity, NodeId, Time};

use crate::timing::Timing;
use crate::{Outbox, Save};

#[derive(Default)]
pub struct Witness {
    /// What it has agreed to store,
    accepted: Option<PositionFile>,
    /// what its disk is writing,
    writing: Option<PositionFile>,
    /// and what its disk has.
    synced: Option<PositionFile>,
    /// The request to answer now,
    to_answer: Vec<Asker>,
    /// and the one to answer once the disk has caught up.
    awaits_disk: Option<Asker>,
    /// Since when a test of its disk has been under way,
    probing_since: Option<Time>,
    /// and when the last one ended.
    probed_at: Time,
    /// The history in which a leader has vouched for this process. It is not saved, since the disk may be put back.
    vouched_in: Option<Identity>,
    /// The latest table that this process knows of, in the last history that it has had to do with.
    newest: (Identity, Version),
}

type Asker = (CoordinatorId, Identity, Store);

impl Witness {
    pub fn new(on_disk: Option<PositionFile>) -> Self {
        Self { accepted: on_disk, synced: on_disk, ..Self::default() }
    }

    /// A position in another history says nothing of this one.
    fn memory(&self, of: Identity, applicant: &Applicant) -> Memory {
        let known = self.accepted.filter(|file| file.identity == of);
        known.map_or(Memory::Blank(applicant.process), |file| Memory::At(file.position))
    }

    pub fn note_table(&mut self, of: Identity, version: Version) {
        self.newest = (of, version.max(self.newest_in(of)));
    }

    fn newest_in(&self, of: Identity) -> Version {
        if self.newest.0 == of { self.newest.1 } else { 0 }
    }

    pub fn handle_store(&mut self, from: CoordinatorId, of: Identity, store: Store, applicant: &Applicant) {
        let asker = (from, of, store);
        let replace = store.replace.filter(|&(expected, _)| expected == self.memory(of, applicant));
        match replace {
            Some((_, position)) => self.accepted = Some(PositionFile { identity: of, position }),
            None => self.to_answer.push(asker),
        }
        let is_up_to_date =
            replace.is_some() || store.vouch.map(Memory::At) == Some(self.memory(of, applicant));
        if is_up_to_date && !store.is_in_doubt {
            self.vouched_in = Some(of);
        }
        if self.accepted != self.synced {
            self.awaits_disk = Some(asker);
        }
    }

    pub fn handle_saved(&mut self) {
        self.synced = self.writing.take().or(self.synced);
        self.to_answer.extend(self.awaits_disk.take_if(|_| self.accepted == self.synced));
    }

    /// Writes the position again from time to time. A fence cannot be taken back, so the leader must know beforehand whether
    /// it could be stored.
    pub fn probe(&mut self, now: Time, timing: &Timing, is_witness: impl FnOnce() -> bool, out: &mut Outbox) {
        if self.probing_since.is_none() && now - self.probed_at >= timing.silence() {
            let file = self.writing.or(self.synced).filter(|_| is_witness());
            (self.probing_since, self.probed_at) = (file.map(|_| now), now);
            out.saves.extend(file.map(Save::Probe));
        }
    }

    pub fn handle_probed(&mut self, now: Time) {
        (self.probing_since, self.probed_at) = (None, now);
    }

    pub fn is_disk_stalled(&self, now: Time, timing: &Timing) -> bool {
        self.probing_since.is_some_and(|since| now - since >= timing.lease_round())
    }

    pub fn poll(&mut self, applicant: &Applicant, out: &mut Outbox) {
        let is_synced = self.accepted == self.synced;
        if !is_synced && self.writing.is_none() {
            self.writing = self.accepted;
            out.saves.extend(self.writing.map(Save::Position));
        }
        while let Some((to, of, Store { token, vouch, is_in_doubt, .. })) = self.to_answer.pop() {
            let Applicant { process, address, .. } = *applicant;
            let stored = Stored {
                token,
                memory: self.memory(of, applicant),
                is_synced,
                process,
                address,
                is_vouched: (is_in_doubt || vouch.is_some()) && self.vouched_in == Some(of),
                newest: if is_in_doubt { self.newest_in(of) } else { 0 },
            };
            out.messages.push((NodeId::Coordinator(to), None, Message::Report(of, Report::Stored(stored))));
        }
    }
}
