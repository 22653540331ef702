//! Compressing finished NAT logs, and deleting those that the operator no longer wants.
//!
//! The log is a legal record. So nothing is deleted unless a retention period is given, a file that a worker has open is
//! never touched, and an original goes only once its compressed copy is on the disk.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use flate2::Compression;
use flate2::write::GzEncoder;

use super::files::{Encoding, LogFile};
use super::retention::believed_time;

/// A worker locks its file. One of the first release does not, so a file must also have been left alone for this long.
const FINISHED_AFTER: Duration = Duration::from_hours(1);

#[derive(Clone, Copy, Debug)]
pub struct Pruning {
    /// How long after its last write a file is deleted. None keeps it for ever.
    pub keep: Option<Duration>,
    /// Decide, but change nothing.
    pub dry_run: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pruned {
    Compressed,
    Deleted,
}

impl Pruning {
    /// Prunes the workers' files under `dir`, and reports each that is changed or cannot be.
    pub fn run(self, dir: &Path, mut report: impl FnMut(PathBuf, io::Result<Pruned>)) -> Result<()> {
        let mut files = LogFile::under(dir)?;
        files.retain(|file| {
            file.path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"worker-"))
        });
        // The oldest come first, so that on a full disk deleting makes room for compressing.
        files.sort_by_cached_key(|file| fs::metadata(&file.path).and_then(|it| it.modified()).ok());
        let expired_before = self.keep.and_then(|keep| believed_time(dir, !self.dry_run).checked_sub(keep));
        for file in files {
            if let Some(outcome) = self.prune(&file, expired_before).transpose() {
                report(file.path, outcome);
            }
        }
        Ok(())
    }

    fn prune(
        self,
        LogFile { path, encoding }: &LogFile,
        expired_before: Option<SystemTime>,
    ) -> io::Result<Option<Pruned>> {
        let metadata = fs::symlink_metadata(path)?;
        let age = metadata.modified()?.elapsed().unwrap_or_default();
        let compressed = path.with_added_extension("gz");
        let action = if !metadata.is_file() || age < FINISHED_AFTER {
            return Ok(None);
        } else if Some(metadata.modified()?) < expired_before {
            Pruned::Deleted
        // If both exist, either may be a partial copy of the other. `ferry who` can read the two together.
        } else if *encoding == Encoding::Plain && !compressed.try_exists()? {
            Pruned::Compressed
        } else {
            return Ok(None);
        };
        let file = File::open(path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            locked => locked?,
        }
        if !self.dry_run {
            let partial = compressed.with_added_extension("partial");
            // An earlier run may have been killed.
            fs::remove_file(&partial).ok();
            if action == Pruned::Compressed {
                compress(&file, &partial, &compressed)?;
            }
            fs::remove_file(path)?;
        }
        Ok(Some(action))
    }
}

/// The copy has the original's owner, mode and time. It gets its name only once it is whole.
fn compress(mut original: &File, partial: &Path, to: &Path) -> io::Result<()> {
    let metadata = original.metadata()?;
    let copy = OpenOptions::new().write(true).create_new(true).mode(0o600).open(partial)?;
    let mut write = || {
        let mut encoder = GzEncoder::new(&copy, Compression::default());
        io::copy(&mut original, &mut encoder)?;
        encoder.finish()?;
        fchown(&copy, Some(metadata.uid()), Some(metadata.gid()))?;
        copy.set_permissions(metadata.permissions())?;
        copy.set_modified(metadata.modified()?)?;
        copy.sync_all()?;
        fs::rename(partial, to)
    };
    write().inspect_err(|_| _ = fs::remove_file(partial))?;
    File::open(to.parent().expect("it was found in a folder"))?.sync_all()
}
