//! A copy, in memory that outlasts the process, of the lines about ports that are not on the disk yet.
//!
//! A worker writes its spool before it sends a turn's packets. The files are on a tmpfs, so it waits for no disk. If the
//! worker is killed, another process [recovers](super::recovery) what its scribe had not written.
//!
//! A spool is a head and a row of segments. The head is locked for as long as the worker lives, and says how many entries
//! the scribe has written, and the time of its last line. A segment has a [`Record`] on each line, and is deleted once all of those are on the disk.

use std::collections::VecDeque;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use ferry_wire::{Identity, Time, WorkerId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::scribe::read_clocks;
use super::text::{Text, write_number};
use super::{Entry, Line};
use crate::keys;

pub const FOLDER: &str = "/dev/shm";
/// To delete one of this size takes a worker some tens of microseconds.
const SEGMENT_BYTES: u64 = 256 << 10;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// The tier that the following lines belong to.
    Tier(Identity),
    /// With how many entries, of any kind, the recorder had accepted before it.
    Line(u64, Line),
}

pub struct Spool {
    head: PathBuf,
    _lock: File,
    /// Each with how many entries must be saved before it can go. The last is `open`.
    segments: VecDeque<(PathBuf, u64)>,
    /// With its length.
    open: Option<(File, u64)>,
    /// The records of this turn.
    fresh: Vec<u8>,
    text: Text,
    clocks: (SystemTime, Time),
    accepted: u64,
}

/// The scribe's hold on the head.
pub struct Progress(File);

/// What the names of all spools for this folder of logs begin with.
pub fn prefix(dir: &Path) -> io::Result<String> {
    let dir = PathBuf::from_iter(std::path::absolute(dir)?.components());
    Ok(format!("ferry-nat-log-{:016x}-", xxh3_64(dir.as_os_str().as_encoded_bytes())))
}

/// The same with their folder.
pub fn spools_of(dir: &Path) -> io::Result<PathBuf> {
    Ok(Path::new(FOLDER).join(prefix(dir)?))
}

fn create(path: &Path) -> io::Result<File> {
    OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)
}

impl Spool {
    /// The head is named `PREFIX-PID-WORKER-RANDOM.head`, and each segment has a number for its extension.
    pub fn create(dir: &Path, worker: WorkerId) -> io::Result<(Self, Progress)> {
        let (pid, random) = (std::process::id(), u64::from_ne_bytes(keys::random()));
        let head = Path::new(FOLDER).join(format!("{}{pid}-{worker}-{random:016x}.head", prefix(dir)?));
        // Under its own name, and not locked, it would be taken for a dead worker's.
        let unlocked = head.with_extension("new");
        let lock = create(&unlocked)?;
        let prepared = lock.lock().and_then(|()| lock.write_all_at(&[0; 8], 0));
        prepared
            .and_then(|()| fs::rename(&unlocked, &head))
            .inspect_err(|_| _ = fs::remove_file(&unlocked))?;
        let (progress, (segments, open, fresh, text)) = (Progress(lock.try_clone()?), Default::default());
        Ok((
            Self { head, _lock: lock, segments, open, fresh, text, clocks: read_clocks(), accepted: 0 },
            progress,
        ))
    }

    /// Lines that are about no port are left out. They say that the log is whole, and a recovered file must not say that.
    pub fn add(&mut self, number: u64, tier: Identity, at: Time, entry: &Entry) {
        if !matches!(entry, Entry::Opened { .. } | Entry::Freed { .. } | Entry::Forwarded { .. }) {
            return;
        }
        if self.fresh.is_empty() {
            self.clocks = read_clocks();
            serde_json::to_writer(&mut self.fresh, &Record::Tier(tier))
                .expect("our own types always serialize");
            self.fresh.push(b'\n');
        }
        let (wall, now) = self.clocks;
        // This is a `Record::Line`.
        self.fresh.extend_from_slice(br#"{"line":["#);
        write_number(number, &mut self.fresh);
        self.fresh.push(b',');
        self.text.write(wall - (now - at), entry, &mut self.fresh);
        self.fresh.extend_from_slice(b"]}\n");
        self.accepted = number + 1;
    }

    /// Writes what was added, and deletes a segment that is no longer needed since so many entries are `saved`.
    pub fn commit(&mut self, saved: u64) -> io::Result<()> {
        if self.segments.len() > 1
            && let Some((path, _)) = self.segments.pop_front_if(|&mut (_, needs)| needs <= saved)
        {
            fs::remove_file(path).ok();
        }
        if self.fresh.is_empty() {
            return Ok(());
        }
        let written = self.write();
        self.fresh.clear();
        written
    }

    fn write(&mut self) -> io::Result<()> {
        let (file, length) = match &mut self.open {
            Some(open) if open.1 < SEGMENT_BYTES => open,
            open => {
                let path = self.head.with_extension(format!("{:020}", self.accepted));
                let file = create(&path)?;
                self.segments.push_back((path, 0));
                open.insert((file, 0))
            }
        };
        self.segments.back_mut().into_iter().for_each(|(_, needs)| *needs = self.accepted);
        // The next write would otherwise end amid what this one has left.
        file.write_all_at(&self.fresh, *length).inspect_err(|_| _ = file.set_len(*length))?;
        *length += self.fresh.len() as u64;
        Ok(())
    }

    /// Every entry is on the disk.
    pub fn remove(self) {
        let segments = self.segments.iter().map(|(path, _)| path);
        segments.chain([&self.head]).for_each(|path| _ = fs::remove_file(path));
    }
}

impl Progress {
    /// The kernel has so many entries for the log's files. If this fails, some lines may be recovered needlessly.
    pub fn set(&self, written: u64, last_line: SystemTime) {
        let nanos = last_line.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos() as u64;
        self.0.write_all_at([written, nanos].map(u64::to_le_bytes).as_flattened(), 0).ok();
    }

    pub fn read(head: &File) -> io::Result<(u64, Option<SystemTime>)> {
        let number = |at| {
            let mut bytes = [0; 8];
            head.read_exact_at(&mut bytes, at).map(|()| u64::from_le_bytes(bytes))
        };
        let last_line = number(8).ok().filter(|&nanos| nanos > 0);
        Ok((number(0)?, last_line.map(|nanos| SystemTime::UNIX_EPOCH + Duration::from_nanos(nanos))))
    }
}
