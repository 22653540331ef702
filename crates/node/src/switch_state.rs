//! A switch's state directory. Each file has a thread of its own that writes it, so no packet waits for the disk.
//!
//! A file is a checksum, a length and an encoded value. One that is missing or damaged counts as empty, and the switch
//! then catches up from the rest of the tier.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ferry_protocol::{Save, Switch};
use ferry_wire::SwitchId;
use ferry_wire::witness::TableFile;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::{info, warn};
use xxhash_rust::xxh3::xxh3_64;

use crate::driver::Remote;

const POSITION: &str = "position";
const TABLE: &str = "table";
/// The table of a switch that has left its tier or its history. Only a tier that takes over from that one has a use for it.
const FORMER_TABLE: &str = "former-table";
const RETRY: Duration = Duration::from_millis(250);
/// A table may have megabytes, and nothing waits for one that has been erased.
const RETRY_TABLE: Duration = Duration::from_secs(1);
const WITHOUT_IT: &str =
    "no state directory: if most switches restart at once, they will wait for `ferry forget`";

fn is_failure_of_the_disk(error: &io::Error) -> bool {
    use nix::errno::Errno;
    matches!(
        error.raw_os_error().map(Errno::from_raw),
        Some(Errno::EROFS | Errno::ENOSPC | Errno::EDQUOT | Errno::EIO)
    )
}

/// A directory that this process alone writes to.
pub(crate) struct StateDir {
    pub path: PathBuf,
    /// It holds the lock.
    handle: File,
}

impl StateDir {
    /// Opens the directory that was given, or else the user's usual one for this switch. None if that cannot be had.
    pub fn find(given: Option<&Path>, tier: &str, id: SwitchId, address: SocketAddr) -> Result<Option<Self>> {
        if let Some(path) = given {
            return Self::unless_the_disk_has_failed(path, Self::open(path));
        }
        // Tiers in separate network namespaces may have the same addresses.
        let name = format!("ferry/{tier}/switch-{id}-{address}");
        let usual =
            dirs::state_dir().context("this user has no home").and_then(|it| Self::open(&it.join(name)));
        Ok(usual.inspect_err(|error| warn!(%error, "{WITHOUT_IT}. Give --state-dir")).ok())
    }

    /// A switch carries traffic without its disk. Any other error is a mistake in its command line, which it does not start with.
    fn unless_the_disk_has_failed(path: &Path, opened: Result<Self>) -> Result<Option<Self>> {
        let path = path.display();
        match opened {
            Err(error) if error.downcast_ref().is_some_and(is_failure_of_the_disk) => {
                warn!(%path, %error, "{WITHOUT_IT}. Mend the disk of --state-dir, and restart this switch");
                Ok(None)
            }
            opened => opened
                .with_context(|| format!("--state-dir: cannot use {path}; give each switch one of its own"))
                .map(Some),
        }
    }

    pub fn open(path: &Path) -> Result<Self> {
        // The table has the key by which flows are hashed to slots.
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let handle = File::open(path)?;
        if handle.try_lock().is_err() {
            bail!("another process has it");
        }
        nix::unistd::access(path, nix::unistd::AccessFlags::W_OK).map_err(io::Error::from)?;
        info!(path = %path.display(), "state directory");
        Ok(Self { path: path.into(), handle })
    }

    /// Gives a switch that has just been made what an earlier process left here.
    pub fn load(&self, switch: &mut Switch) {
        switch.load(self.read(POSITION), self.read(TABLE));
        if let Some(TableFile { table, .. }) = self.read(FORMER_TABLE) {
            switch.load_former_table(table);
        }
    }

    fn read<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        let path = self.path.join(name);
        let value = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            bytes => bytes.map_err(Into::into).and_then(|bytes| unframe(&bytes)),
        };
        value.inspect_err(|error| warn!(path = %path.display(), %error, "starting without this file")).ok()
    }

    fn write(&self, save: &Save) -> io::Result<()> {
        match save {
            Save::Position(position) | Save::Probe(position) => self.overwrite(POSITION, &frame(position)),
            // A fence counts once no later process could recover without it. To erase the file does that too, and takes no space.
            Save::Table(Some(table)) => self.replace(TABLE, &frame(table)).or_else(|error| {
                self.erase(TABLE)?;
                warn!(path = %self.path.display(), %error, "cannot write the table; after a crash this switch will need a leader");
                Ok(())
            }),
            Save::Table(None) => {
                let has_served = || self.read::<TableFile>(TABLE).is_some_and(|it| it.table.has_served());
                if !self.path.join(FORMER_TABLE).exists() || has_served() {
                    fs::rename(self.path.join(TABLE), self.path.join(FORMER_TABLE)).ok();
                }
                self.erase(TABLE)
            }
        }
    }

    fn erase(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => self.handle.sync_all(),
        }
    }

    pub fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let (path, next) = (self.path.join(name), self.path.join(name).with_extension("new"));
        let mut file = File::create(&next)?;
        file.write_all(bytes)?;
        file.sync_data()?;
        fs::rename(next, path)?;
        self.handle.sync_all()
    }

    /// For a file that fits one sector, which a disk writes whole or not at all. This takes one sync and no new
    /// space, so it is quick, and goes on working when the disk is full.
    fn overwrite(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let file = OpenOptions::new().write(true).create(true).truncate(false).open(self.path.join(name))?;
        let is_new = file.metadata()?.len() == 0;
        file.write_all_at(bytes, 0)?;
        file.sync_data()?;
        if is_new { self.handle.sync_all() } else { Ok(()) }
    }
}

/// Carries out a switch's writes.
pub(crate) struct Writers {
    position: Sender<Save>,
    table: Sender<Save>,
}

impl Writers {
    /// With no directory each write is done at once, and the next process finds nothing.
    pub fn start(dir: Option<StateDir>, switch: &Remote<Switch>) -> Result<Self> {
        let dir = std::sync::Arc::new(dir);
        let start = |name: &str| -> Result<_> {
            let ((sender, saves), dir, switch) = (mpsc::channel::<Save>(), dir.clone(), switch.clone());
            thread::Builder::new().name(name.into()).spawn(move || {
                write_all(dir.as_ref().as_ref(), &saves, |save| {
                    switch.call(move |switch, now| switch.handle_saved(now, &save));
                })
            })?;
            Ok(sender)
        };
        Ok(Self { position: start(POSITION)?, table: start(TABLE)? })
    }

    /// Never waits.
    pub fn write(&self, save: Save) {
        let writer = match save {
            Save::Position(_) | Save::Probe(_) => &self.position,
            Save::Table(_) => &self.table,
        };
        writer.send(save).ok();
    }
}

/// Carries out each write, and then tells `saved`. A table that could only be erased is tried again until the next one comes.
fn write_all(dir: Option<&StateDir>, saves: &Receiver<Save>, saved: impl Fn(Save)) {
    let mut next = saves.recv().ok();
    while let Some(save) = next.take() {
        dir.iter().for_each(|dir| insist(dir, &save));
        let unwritten = match (dir, &save) {
            (Some(dir), Save::Table(Some(table))) if !dir.path.join(TABLE).exists() => {
                Some((dir, frame(table)))
            }
            _ => None,
        };
        saved(save);
        if let Some((dir, table)) = unwritten {
            while next.is_none() && dir.replace(TABLE, &table).is_err() {
                match saves.recv_timeout(RETRY_TABLE) {
                    Err(RecvTimeoutError::Disconnected) => return,
                    received => next = received.ok(),
                }
            }
        }
        next = next.or_else(|| saves.recv().ok());
    }
}

/// Each try writes the whole file again, since a sync that has failed may have thrown the data away.
fn insist(dir: &StateDir, save: &Save) {
    let Err(error) = dir.write(save) else { return };
    warn!(path = %dir.path.display(), %error, "cannot write the state; moves and failovers may wait for this disk");
    while dir.write(save).is_err() {
        thread::sleep(RETRY);
    }
    info!(path = %dir.path.display(), "the state can be written again");
}

pub(crate) fn frame(value: &impl Serialize) -> Vec<u8> {
    let body = ferry_wire::encode(value);
    [&xxh3_64(&body).to_le_bytes()[..], &(body.len() as u64).to_le_bytes(), &body].concat()
}

/// What follows the value is left from a longer one.
fn unframe<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T> {
    take_frame(&mut bytes)
}

/// Reads the first value, and leaves what follows it.
pub(crate) fn take_frame<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T> {
    let (checksum, rest) = bytes.split_first_chunk().context("it is cut short")?;
    let (length, rest) = rest.split_first_chunk().context("it is cut short")?;
    let body = rest.get(..u64::from_le_bytes(*length) as usize).context("it is cut short")?;
    if xxh3_64(body) != u64::from_le_bytes(*checksum) {
        bail!("its checksum is wrong");
    }
    *bytes = &rest[body.len()..];
    Ok(ferry_wire::decode(body)?)
}

#[cfg(test)]
mod tests {
    use ferry_wire::ConfigFile;
    use ferry_wire::table::RoutingTable;
    use ferry_wire::witness::{Position, PositionFile};

    use super::*;

    fn at(height: u64) -> PositionFile {
        PositionFile { identity: Default::default(), position: Position { height, digest: height } }
    }

    #[test]
    fn a_switch_starts_without_a_disk_that_has_failed_but_not_without_one_that_it_may_not_use() {
        use nix::errno::Errno::{EACCES, ENOSPC, EROFS};
        let starts = [EROFS, ENOSPC, EACCES].map(|errno| {
            StateDir::unless_the_disk_has_failed(Path::new("state"), Err(io::Error::from(errno).into()))
                .is_ok()
        });
        assert_eq!(starts, [true, true, false]);
    }

    #[test]
    fn a_file_is_read_back_whole_or_not_at_all() {
        let folder = tempfile::tempdir().unwrap();
        let dir = StateDir::open(folder.path()).unwrap();
        assert_eq!(dir.read::<PositionFile>(POSITION), None);
        for height in [u64::MAX, 1] {
            dir.write(&Save::Position(at(height))).unwrap();
            assert_eq!(dir.read(POSITION), Some(at(height)));
        }
        let sound = frame(&at(1));
        for place in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[place] ^= 1;
            for damaged in [&flipped[..], &sound[..place]] {
                fs::write(folder.path().join(POSITION), damaged).unwrap();
                assert_eq!(dir.read::<PositionFile>(POSITION), None);
            }
        }
    }

    /// Otherwise no failover would end while the disks of most switches are full.
    #[test]
    fn a_table_that_cannot_be_written_erases_the_old_one_and_waits_for_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let dir = StateDir::open(folder.path()).unwrap();
        let table = RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        let save = Save::Table(Some(Box::new(TableFile {
            table,
            incarnation: Default::default(),
            was_leaving: false,
        })));
        dir.write(&save).unwrap();
        assert!(dir.read::<TableFile>(TABLE).is_some());
        fs::create_dir(folder.path().join(TABLE).with_extension("new")).unwrap();
        dir.write(&save).unwrap();
        assert!(dir.read::<TableFile>(TABLE).is_none());
    }

    #[test]
    fn that_table_is_written_once_the_disk_has_room_again() {
        let folder = tempfile::tempdir().unwrap();
        let (dir, obstacle) = (StateDir::open(folder.path()).unwrap(), folder.path().join("table.new"));
        let table = RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        let file = TableFile { table, incarnation: Default::default(), was_leaving: false };
        let (sender, saves) = mpsc::channel();
        fs::create_dir(&obstacle).unwrap();
        sender.send(Save::Table(Some(file.into()))).unwrap();
        drop(sender);
        write_all(Some(&dir), &saves, |_| {
            assert!(dir.read::<TableFile>(TABLE).is_none());
            fs::remove_dir(&obstacle).unwrap();
        });
        assert!(dir.read::<TableFile>(TABLE).is_some());
    }

    #[test]
    fn a_switch_that_leaves_keeps_its_table_for_a_restore_and_cannot_recover_from_it() {
        let folder = tempfile::tempdir().unwrap();
        let dir = StateDir::open(folder.path()).unwrap();
        let table = RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        dir.write(&Save::Table(Some(Box::new(TableFile {
            table,
            incarnation: Default::default(),
            was_leaving: false,
        }))))
        .unwrap();
        for _ in 0..2 {
            dir.write(&Save::Table(None)).unwrap();
            assert_eq!([TABLE, FORMER_TABLE].map(|it| dir.read::<TableFile>(it).is_some()), [false, true]);
        }
    }

    #[test]
    fn a_table_that_never_served_does_not_displace_one_that_did() {
        let folder = tempfile::tempdir().unwrap();
        let dir = StateDir::open(folder.path()).unwrap();
        for (tier, epoch, kept) in [(1, 1, 1), (2, 0, 1), (3, 1, 3)] {
            let mut table = RoutingTable::new(tier, ConfigFile::default().resolve([1, 2]).unwrap());
            table.slots[0].epoch = ferry_wire::Epoch(epoch);
            let file = TableFile { table, incarnation: Default::default(), was_leaving: false };
            dir.write(&Save::Table(Some(file.into()))).unwrap();
            dir.write(&Save::Table(None)).unwrap();
            assert_eq!(dir.read::<TableFile>(FORMER_TABLE).unwrap().table.identity.tier, kept);
        }
    }

    #[test]
    fn two_switches_cannot_share_a_directory() {
        let (folder, address) = (tempfile::tempdir().unwrap(), ([127, 0, 0, 1], 1).into());
        let find = |id| StateDir::find(Some(folder.path()), "tier", SwitchId(id), address);
        let _first = find(0).unwrap();
        assert!(find(1).err().unwrap().to_string().contains("--state-dir"));
    }
}
