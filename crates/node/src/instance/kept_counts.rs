//! The file in which a worker keeps [the counts that the log lacks](KeptCounts), for the next process if this one crashes.
//!
//! It is on a tmpfs, so the worker waits for no disk. There is one only while the log is behind.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use ferry_protocol::KeptCounts;
use ferry_wire::WorkerId;
use tracing::warn;
use xxhash_rust::xxh3::xxh3_64;

const FOLDER: &str = "/dev/shm";

pub struct CountsFile {
    path: PathBuf,
    has_warned: bool,
}

impl CountsFile {
    pub fn new(tier: &str, worker: WorkerId) -> Self {
        let name = format!("ferry-counts-{:016x}-{worker}", xxh3_64(tier.as_bytes()));
        Self { path: Path::new(FOLDER).join(name), has_warned: false }
    }

    pub fn read(&self) -> Option<KeptCounts> {
        let read = || -> Result<_> {
            let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
            let mut file = match OpenOptions::new().read(true).custom_flags(flags).open(&self.path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                file => file?,
            };
            // Any user can make a file in that folder.
            ensure!(file.metadata()?.uid() == nix::unistd::geteuid().as_raw(), "it is another user's");
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            Ok(Some(ferry_wire::decode(&bytes)?))
        };
        let path = self.path.display();
        read().inspect_err(|error| warn!(%path, %error, "starting without the last process's counts")).ok()?
    }

    /// None deletes the file. So does a failure, since after a restore of the log an old copy could be counted twice.
    pub fn write(&mut self, counts: Option<KeptCounts>) {
        let written = counts.map(|counts| self.replace(&ferry_wire::encode(&counts)));
        if let Some(Err(error)) = &written
            && !std::mem::replace(&mut self.has_warned, true)
        {
            warn!(path = %self.path.display(), %error, "a crash would lose the counts that the log lacks");
        }
        if !matches!(written, Some(Ok(()))) {
            fs::remove_file(&self.path).ok();
        }
    }

    fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        let next = self.path.with_added_extension("new");
        fs::remove_file(&next).ok();
        OpenOptions::new().write(true).create_new(true).mode(0o600).open(&next)?.write_all(bytes)?;
        fs::rename(next, &self.path)
    }
}
