//! The file that a worker is writing. It keeps each line in memory until the disk has confirmed it, and notices when
//! another program, such as gzip or logrotate, takes the file away.

use std::fmt::Display;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use nix::fcntl::{FallocateFlags, fallocate};
use tracing::error;

use super::chain::Chain;
use super::{EXTENSION, Line, Troubles};

const TAKEN_AWAY: &str =
    "another program has deleted, renamed or truncated the open NAT log; leave that to `ferry prune`";
/// A file that is longer than this takes up to so much more room.
const RESERVED_BYTES: u64 = 1 << 20;

pub struct OpenFile {
    dir: PathBuf,
    troubles: Arc<Troubles>,
    path: PathBuf,
    file: File,
    chain: Chain,
    /// The last line that is on the disk, and all that follow it. A reader needs that line's sum to check the next.
    tail: Vec<u8>,
    /// Where the tail begins in the file.
    tail_at: u64,
    /// How much of the tail the kernel has.
    written: usize,
}

/// An empty file for this worker's lines from now on.
pub fn create_file(dir: &Path, worker: impl Display) -> io::Result<(PathBuf, File)> {
    let time = humantime::format_rfc3339_micros(SystemTime::now()).to_string().replace([':', '-'], "");
    fs::create_dir_all(dir)?;
    let path = dir.join(format!("worker-{worker}-{time}.{EXTENSION}"));
    let file = OpenOptions::new().read(true).write(true).create_new(true).mode(0o640).open(&path)?;
    // This keeps `ferry prune` away. On a file system with no locks the log is still written, and that command fails.
    file.try_lock().ok();
    File::open(dir)?.sync_all()?;
    Ok((path, file))
}

impl OpenFile {
    pub fn create(dir: &Path, troubles: Arc<Troubles>) -> io::Result<Self> {
        let (path, file) = create_file(dir, troubles.worker)?;
        let (chain, tail) = Default::default();
        Ok(Self { dir: dir.into(), troubles, path, file, chain, tail, tail_at: 0, written: 0 })
    }

    /// An empty file beside this one.
    pub fn create_next(&self) -> io::Result<Self> {
        Self::create(&self.dir, self.troubles.clone())
    }

    pub fn append(&mut self, line: &Line) {
        self.chain.write(line, &mut self.tail);
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.tail.len() - self.written
    }

    /// Hands every line to the kernel, so that it outlasts this process.
    pub fn write(&mut self) -> io::Result<()> {
        if !self.is_intact()? {
            self.replace(TAKEN_AWAY)?;
        }
        self.reserve();
        self.file.write_all_at(&self.tail[self.written..], self.tail_at + self.written as u64)?;
        self.written = self.tail.len();
        Ok(())
    }

    /// Takes the blocks for a busy file's next lines ahead of time, so that a sync need not save the file system's map of free
    /// blocks too. The file's length stays as it is. If this fails, the write takes its own blocks.
    fn reserve(&self) {
        let [from, to] =
            [self.written, self.tail.len()].map(|it| (self.tail_at + it as u64) / RESERVED_BYTES);
        if from < to && !super::x(self.troubles.worker, 'f') {
            let (start, bytes) = ((to * RESERVED_BYTES).cast_signed(), RESERVED_BYTES.cast_signed());
            fallocate(&self.file, FallocateFlags::FALLOC_FL_KEEP_SIZE, start, bytes).ok();
        }
    }

    /// Puts every line on the disk, by `sync`. Once that has failed, Linux takes the pages for clean, and a second
    /// call would succeed and save nothing. So they are written again first.
    pub fn save(&mut self, sync: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        self.write()?;
        sync(&self.file).inspect_err(|_| self.written = 0)?;
        let last_line = self.tail.split_inclusive(|&byte| byte == b'\n').next_back().unwrap_or_default();
        let saved = self.tail.len() - last_line.len();
        self.tail.drain(..saved);
        (self.tail_at, self.written) = (self.tail_at + saved as u64, self.tail.len());
        Ok(())
    }

    /// Call this before the last save. A file that was moved is written where it is, and only now put back, because its
    /// new name may be one that nothing reads, or one that NFS deletes once the file is closed.
    pub fn restore_name(&mut self) -> io::Result<()> {
        let identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let is_there = fs::metadata(&self.path).ok().map(identity) == Some(identity(self.file.metadata()?));
        if is_there { Ok(()) } else { self.replace(TAKEN_AWAY) }
    }

    /// An error may stay with the descriptor, as when a file on NFS was deleted elsewhere or the disk was replaced. So after so
    /// many `failures` in a row it tries another file, ever more seldom. A full disk would gain nothing by that.
    pub fn handle_failure(&mut self, error: &io::Error, failures: u64) {
        let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        if !is_full && failures > 1 && (failures.is_power_of_two() || failures.is_multiple_of(60)) {
            self.replace("the open NAT log keeps failing, so it goes on in a new file").ok();
        }
    }

    /// Whether the file still has a name, and all that was written to it.
    fn is_intact(&self) -> io::Result<bool> {
        let metadata = self.file.metadata()?;
        Ok(metadata.nlink() > 0 && metadata.len() >= self.tail_at + self.written as u64)
    }

    /// Goes on in a copy. Nobody knows how much the other program had read, and a line may be in the logs twice.
    fn replace(&mut self, why: &str) -> io::Result<()> {
        let Self { path, mut file, .. } = self.create_next()?;
        let mut copy = || {
            self.file.rewind()?;
            let bytes = io::copy(&mut (&self.file).take(self.tail_at), &mut file)?;
            file.sync_data().map(|()| bytes)
        };
        // The old file keeps its room for as long as it is open, so to wait for room would be to wait for ever.
        self.tail_at = copy().or_else(|error| {
            error!(%error, "cannot copy the NAT log's earlier lines, and goes on without them");
            file.set_len(0).map(|()| 0)
        })?;
        error!(
            was = %self.path.display(),
            now = %path.display(),
            "{why}"
        );
        self.troubles.errors.fetch_add(1, Relaxed);
        (self.path, self.file, self.written) = (path, file, 0);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::nat_log::Entry;

    #[test]
    fn a_file_that_keeps_failing_is_replaced_and_no_line_is_lost() {
        let dir = tempfile::tempdir().unwrap();
        let mut open = OpenFile::create(dir.path(), Arc::default()).unwrap();
        let line = Line { time: SystemTime::UNIX_EPOCH, entry: Entry::Alive };
        (0..3).for_each(|_| open.append(&line));
        open.save(File::sync_data).unwrap();
        open.file = File::open(&open.path).unwrap();
        open.append(&line);
        for failures in 1..=2 {
            let error = open.write().unwrap_err();
            open.handle_failure(&error, failures);
        }
        open.write().unwrap();
        assert_eq!(fs::read_to_string(&open.path).unwrap().lines().count(), 4);
    }

    #[test]
    fn the_room_that_a_busy_file_takes_ahead_is_no_part_of_it() {
        let dir = tempfile::tempdir().unwrap();
        let mut open = OpenFile::create(dir.path(), Arc::default()).unwrap();
        (0..20_000).for_each(|_| open.append(&Line { time: SystemTime::UNIX_EPOCH, entry: Entry::Alive }));
        open.save(File::sync_data).unwrap();
        let text = fs::read_to_string(&open.path).unwrap();
        assert!(
            text.len() as u64 > RESERVED_BYTES && text.lines().count() == 20_000 && text.ends_with("}\n")
        );
    }

    #[test]
    fn a_deleted_file_that_cannot_be_copied_does_not_stop_the_log() {
        let dir = tempfile::tempdir().unwrap();
        let mut open = OpenFile::create(dir.path(), Arc::default()).unwrap();
        let line = |entry| Line { time: SystemTime::UNIX_EPOCH, entry };
        (0..3).for_each(|_| open.append(&line(Entry::Alive)));
        open.save(File::sync_data).unwrap();
        open.file = OpenOptions::new().write(true).open(&open.path).unwrap();
        fs::remove_file(&open.path).unwrap();
        open.append(&line(Entry::Fenced { slots: Vec::new() }));
        open.write().unwrap();
        assert!(fs::read_to_string(&open.path).unwrap().contains("fenced"));
    }
}
