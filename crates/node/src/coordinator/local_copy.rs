//! The file in which a coordinator keeps what it has read from an operator's own etcd, so that it can put that back after a
//! restart. It has a snapshot and then batches, in the frames of a switch's files. Nothing waits for it.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::path::Path;
use std::sync::mpsc::{self, SyncSender};
use std::thread;

use anyhow::{Context, Result};
use ferry_protocol::{Backup, Coordinator};
use ferry_wire::CoordinatorId;
use tracing::warn;

use crate::switch_state::{StateDir, frame, take_frame};

const FILE: &str = "log";
/// What does not fit is left out, and the copy then ends there until its next snapshot.
const MOST_WAITING: usize = 256;
const WITHOUT_IT: &str = "after a restart, this coordinator could not put back what etcd has lost";

pub struct LocalCopy {
    additions: SyncSender<Backup>,
    has_gap: bool,
}

/// After a gap the file may be of another log than the next batches, so only a snapshot can follow.
fn can_follow(has_gap: bool, addition: &Backup) -> bool {
    !has_gap || addition.snapshot.is_some()
}

impl LocalCopy {
    /// Gives the coordinator what an earlier process has left. It leads without a copy too, so there is none if the disk has failed.
    pub fn start(given: Option<&Path>, tier: &str, id: CoordinatorId, to: &mut Coordinator) -> Option<Self> {
        let mut start = || -> Result<_> {
            let usual = || Some(dirs::state_dir()?.join(format!("ferry/{tier}/coordinator-{id}")));
            let dir =
                StateDir::open(&given.map(Into::into).or_else(usual).context("this user has no home")?)?;
            read(&dir).into_iter().for_each(|copy| to.load_copy(copy));
            let (sender, additions) = mpsc::sync_channel(MOST_WAITING);
            thread::Builder::new().name("copy".into()).spawn(move || {
                let mut has_failed = false;
                for addition in additions {
                    if !can_follow(has_failed, &addition) {
                        continue;
                    }
                    let error = write(&dir, &addition).err();
                    if let (false, Some(error)) = (std::mem::replace(&mut has_failed, error.is_some()), error)
                    {
                        warn!(path = %dir.path.display(), %error, "{WITHOUT_IT}");
                    }
                }
            })?;
            Ok(Self { additions: sender, has_gap: false })
        };
        start().inspect_err(|error| warn!(%error, "{WITHOUT_IT}. Check --state-dir")).ok()
    }

    pub fn follow(&mut self, coordinator: &mut Coordinator) {
        if let Some(addition) = coordinator.take_for_copy().filter(|it| can_follow(self.has_gap, it)) {
            self.has_gap = self.additions.try_send(addition).is_err();
        }
    }
}

/// As far as it is whole.
fn read(dir: &StateDir) -> Option<Backup> {
    let bytes = fs::read(dir.path.join(FILE)).ok()?;
    let mut rest = &bytes[..];
    let mut copy: Backup = take_frame(&mut rest).ok()?;
    while let Ok(Backup { head, batches, .. }) = take_frame(&mut rest)
        && head.identity == copy.head.identity
        && head.index == copy.head.index + batches.len() as u64
    {
        copy.head = head;
        copy.batches.extend(batches);
    }
    Some(copy)
}

fn write(dir: &StateDir, addition: &Backup) -> io::Result<()> {
    if addition.snapshot.is_some() {
        return dir.replace(FILE, &frame(addition));
    }
    let mut file = OpenOptions::new().append(true).open(dir.path.join(FILE))?;
    file.write_all(&frame(addition))?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use ferry_wire::log::{Batch, Head};

    use super::*;

    #[test]
    fn a_copy_is_read_up_to_its_first_gap_or_damage() {
        let folder = tempfile::tempdir().unwrap();
        let dir = StateDir::open(folder.path()).unwrap();
        let head = |index| Head { index, ..Head::default() };
        write(&dir, &Backup { head: head(5), snapshot: Some((5, vec![1])), batches: Vec::new() }).unwrap();
        for index in [6, 7, 9] {
            let batches = vec![Batch::new(index, Vec::new())];
            write(&dir, &Backup { head: head(index), snapshot: None, batches }).unwrap();
        }
        let whole = fs::read(folder.path().join(FILE)).unwrap();
        let mut ends = Vec::from_iter((0..=whole.len()).map(|length| {
            fs::write(folder.path().join(FILE), &whole[..length]).unwrap();
            read(&dir).map(|copy| (copy.head.index, copy.batches.len()))
        }));
        ends.dedup();
        assert_eq!(ends, [None, Some((5, 0)), Some((6, 1)), Some((7, 2))]);
    }
}
