//! The switches' and the workers' disks. A write takes time, and one that a crash interrupts may or may not have landed.

mod nat_log;

use std::time::Duration;

use ferry_protocol::Save;
use ferry_wire::witness::{PositionFile, TableFile};
use ferry_wire::{NodeId, SwitchId, Time};

use super::node::{Input, Role};
use super::streams::Stream;
use super::{Happening, World};
use crate::transcript::Detail;

/// What a switch finds when it starts. The default is an empty disk, or one whose files are damaged.
#[derive(Clone, Default)]
pub struct Files {
    pub position: Option<PositionFile>,
    pub table: Option<TableFile>,
}

#[derive(Default)]
pub struct Disk {
    pub files: Files,
    /// How many writes it has been given.
    pub writes: u64,
    old_copy: Files,
    /// No write is synced before then, as on a disk that is full or hangs.
    stalled_until: Time,
    /// What the running process has written, and is not synced yet.
    unsynced: Vec<(u64, Save)>,
    probe: Option<Save>,
    nat_log: nat_log::NatLog,
}

impl Disk {
    fn apply(&mut self, save: &Save) {
        match *save {
            Save::Position(file) => self.files.position = Some(file),
            Save::Probe(_) => {}
            Save::Table(ref file) => self.files.table = file.as_deref().cloned(),
        }
    }
}

impl World {
    fn disk(&mut self, id: SwitchId) -> &mut Disk {
        let at = self.position(NodeId::Switch(id));
        &mut self.nodes[at].disk
    }

    pub fn copy_switch_disk(&mut self, id: SwitchId) -> Files {
        self.disk(id).files.clone()
    }

    /// Takes a copy of its files, and returns the copy that was taken last time.
    pub fn swap_with_old_copy(&mut self, id: SwitchId) -> Files {
        let disk = self.disk(id);
        std::mem::replace(&mut disk.old_copy, disk.files.clone())
    }

    /// Whether its disk has a position of the log's present history.
    pub fn has_position(&self, id: SwitchId) -> bool {
        let file = self.nodes[self.position(NodeId::Switch(id))].disk.files.position;
        file.is_some_and(|file| Some(file.identity) == self.store.head.identity)
    }

    /// For a switch that is down.
    pub fn replace_switch_disk(&mut self, id: SwitchId, files: Files) {
        self.say(Detail::Causes, format_args!("the disk of switch {id} is replaced"));
        assert!(self.nodes[self.position(NodeId::Switch(id))].process.is_none(), "it runs");
        self.disk(id).files = files;
    }

    /// From now on the disk syncs nothing for this long.
    pub fn stall_switch_disk(&mut self, id: SwitchId, lasts: Duration) {
        self.say(Detail::Causes, format_args!("the disk of switch {id} stalls for {lasts:?}"));
        let until = self.now + lasts;
        self.disk(id).stalled_until = until;
        self.stragglers_until = self.stragglers_until.max(until);
    }

    /// It takes as long as one of the log's members does to sync, which is part of a commit.
    pub(super) fn write_to_disk(&mut self, at: usize, save: Save) {
        let (write, takes) =
            (self.next_serial(), self.dice.of(Stream::Disk(at)).up_to(self.setup.commit / 2));
        self.nodes[at].disk.writes += 1;
        self.nodes[at].disk.unsynced.push((write, save));
        self.schedule(self.now + takes, Happening::Sync { at, write });
    }

    pub(super) fn sync_disk(&mut self, at: usize, write: u64) {
        let (id, disk) = (self.nodes[at].id, &mut self.nodes[at].disk);
        if let until = disk.stalled_until
            && self.now < until
        {
            return self.schedule(until, Happening::Sync { at, write });
        }
        if let Some(index) = disk.unsynced.iter().position(|&(it, _)| it == write) {
            let (_, save) = disk.unsynced.remove(index);
            disk.apply(&save);
            self.arrive(id, Input::Saved(save));
        }
    }

    /// A probe changes no file and nothing waits for it, so it ends with any turn in which the disk is not stalled.
    pub(super) fn probe_disk(&mut self, at: usize) {
        self.keep_nat_log(at);
        let node = &mut self.nodes[at];
        let begun = self.out.saves.extract_if(.., |save| matches!(save, Save::Probe(_))).last();
        node.disk.probe = begun.or(node.disk.probe.take());
        if let Some(process) = &mut node.process
            && let Role::Switch(switch) = &mut process.role
            && let Some(probe) = node.disk.probe.take_if(|_| self.now >= node.disk.stalled_until)
        {
            switch.handle_saved(process.clock.read(self.now), &probe);
        }
    }

    /// The process has ended.
    pub(super) fn drop_unsynced_writes(&mut self, at: usize) {
        self.nodes[at].disk.probe = None;
        self.nodes[at].disk.nat_log.lose_power();
        for (_, save) in std::mem::take(&mut self.nodes[at].disk.unsynced) {
            if self.now >= self.nodes[at].disk.stalled_until && self.dice.of(Stream::Disk(at)).percent(30) {
                self.nodes[at].disk.apply(&save);
            }
        }
    }
}

impl World {
    /// Begins a new world with the log's disks as a build of this format has founded them.
    pub fn found_in_format(&mut self, format: u8) {
        let cluster = ferry_protocol::ClusterState::founded(1, self.setup.config.clone(), Some(format));
        self.store.fill(&cluster, self.store.head.index + 1);
        self.checker.history_begins(self.now, cluster, &self.nodes);
    }
}
