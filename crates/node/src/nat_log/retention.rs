//! The time by which old NAT logs are deleted. A wall clock that jumps ahead must not delete the whole record.
//!
//! Each run leaves a note in the folder. The next believes the wall clock only as far as the host's uptime bears it out.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use ferry_wire::Time;
use serde::{Deserialize, Serialize};

const NOTE: &str = ".pruned";
/// A note is always this long, so that a full disk takes the next in its place.
const NOTE_BYTES: usize = 256;
/// Each run may add this much, for the time that its host was off.
const SLACK: Duration = Duration::from_hours(2);

#[derive(Clone, Serialize, Deserialize)]
struct Reading {
    #[serde(with = "humantime_serde")]
    wall: SystemTime,
    boot: String,
    #[serde(with = "humantime_serde")]
    uptime: Duration,
}

impl Reading {
    fn now() -> Self {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        Self { wall: SystemTime::now(), boot, uptime: crate::sys::now() - Time::ZERO }
    }

    /// It may run twice as fast as the uptime, so that it catches up with a jump that was true.
    fn believed_after(&self, last: &Self) -> SystemTime {
        let passed =
            if self.boot == last.boot { self.uptime.saturating_sub(last.uptime) } else { self.uptime };
        self.wall.min(last.wall + passed * 2 + SLACK)
    }
}

/// A time that has surely come, by the clock that dates the files in this folder.
pub fn believed_time(dir: &Path, leaves_note: bool) -> SystemTime {
    let (path, now) = (dir.join(NOTE), Reading::now());
    let last = fs::read(&path).ok().and_then(|note| serde_json::from_slice::<Reading>(&note).ok());
    let believed = last.as_ref().map_or(now.wall, |last| now.believed_after(last));
    // A clock that has jumped back must not hold up all later runs.
    let wall = last.map_or(believed, |last| last.wall.max(believed));
    let leave_note = || {
        let file = OpenOptions::new().write(true).create(true).truncate(false).open(&path)?;
        let note = serde_json::to_string(&Reading { wall, ..now })?;
        file.write_all_at(format!("{note:NOTE_BYTES$}\n").as_bytes(), 0)?;
        file.metadata()?.modified()
    };
    // A full disk may take no first note, and needs its pruning all the more.
    let dated = leaves_note.then(leave_note).and_then(Result::ok);
    dated.map_or(believed, |dated| dated.min(believed))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::nat_log::{Pruned, Pruning};

    const DAY: Duration = Duration::from_hours(24);

    /// A file was written just before the last run, and the wall clock has since gained a year on the uptime.
    #[test]
    fn a_clock_that_jumps_ahead_deletes_nothing() {
        for (gained, expected) in [(DAY * 365, Pruned::Compressed), (Duration::ZERO, Pruned::Deleted)] {
            let (dir, now) = (tempfile::tempdir().unwrap(), Reading::now());
            let log = fs::File::create(dir.path().join("worker-0.0-x.jsonl")).unwrap();
            log.set_modified(now.wall - DAY * 365).unwrap();
            let last = Reading { wall: now.wall - gained, ..now };
            fs::write(dir.path().join(NOTE), serde_json::to_vec(&last).unwrap()).unwrap();
            let mut done = Vec::new();
            for _ in 0..2 {
                let pruning = Pruning { keep: Some(DAY * 180), dry_run: false };
                pruning.run(dir.path(), |_, outcome| done.push(outcome.unwrap())).unwrap();
            }
            assert_eq!(done, [expected]);
        }
    }
}
