//! Writing to the log what dead workers have left in their [spools](super::spool).
//!
//! Each instance has a second process that does so as soon as the instance has ended. If that is killed too, or the disk
//! refuses, the next instance that logs to the same folder does it.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use nix::sys::signal::{SigSet, Signal};

use super::chain::Chain;
use super::spool::{self, Progress, Record};
use super::{Entry, Line, open_file};

/// The work of that second process. The instance holds the other end of its standard input.
pub fn recover_after(dir: &Path, instance: u32) -> io::Result<()> {
    // systemd sends these to every process of a unit.
    SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT, Signal::SIGHUP]).thread_block()?;
    io::copy(&mut io::stdin(), &mut io::sink())?;
    recover(dir, Some(instance))
}

/// Recovers the spools of all dead workers that logged to this folder. It waits for those of a process that is `ending`.
pub fn recover(dir: &Path, ending: Option<u32>) -> io::Result<()> {
    let (prefix, mut outcome) = (spool::prefix(dir)?, Ok(()));
    for (name, path) in own_files(&prefix)? {
        let Some(stem) = name.strip_suffix("head") else { continue };
        let [pid, worker, _] = Vec::from_iter(stem[prefix.len()..].split('-'))[..] else { continue };
        let recover_one = || {
            let Some(head) = claim(&path, ending.is_some_and(|it| it.to_string() == pid))? else {
                return Ok(());
            };
            let segments = own_files(stem)?.into_iter().map(|(_, it)| it).filter(|it| *it != path);
            let segments = Vec::from_iter(segments);
            let (written, last_line) = Progress::read(&head)?;
            let mut lines = unwritten_lines(&segments, written)?;
            lines.extend(last_line.map(|time| Line { time, entry: Entry::Died }));
            write_file(dir, worker, &lines)?;
            segments.iter().chain([&path]).try_for_each(fs::remove_file)
        };
        outcome = outcome.and(recover_one());
    }
    outcome
}

/// In the order of their names. Anybody can write in that folder, so only this user's are believed.
fn own_files(prefix: &str) -> io::Result<Vec<(String, PathBuf)>> {
    let (user, mut files) = (nix::unistd::geteuid().as_raw(), Vec::new());
    for entry in fs::read_dir(spool::FOLDER)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with(prefix) && entry.metadata().is_ok_and(|it| it.is_file() && it.uid() == user) {
            files.push((name, entry.path()));
        }
    }
    files.sort();
    Ok(files)
}

/// None if its worker lives, or another process is recovering it or has done so.
fn claim(head: &Path, waits: bool) -> io::Result<Option<File>> {
    let head = match File::open(head) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        head => head?,
    };
    match head.try_lock() {
        Err(TryLockError::WouldBlock) if waits => head.lock()?,
        Err(TryLockError::WouldBlock) => return Ok(None),
        locked => locked?,
    }
    Ok((head.metadata()?.nlink() > 0).then_some(head))
}

fn unwritten_lines(segments: &[PathBuf], written: u64) -> io::Result<Vec<Line>> {
    let (mut lines, mut tier, mut named) = (Vec::<Line>::new(), None, None);
    for segment in segments {
        // A worker that was killed amid a line had sent no packet for it.
        for record in fs::read(segment)?.split(|&byte| byte == b'\n').flat_map(serde_json::from_slice) {
            match record {
                Record::Tier(identity) => tier = Some(identity),
                Record::Line(number, _) if number < written => {}
                Record::Line(_, Line { time, entry }) => {
                    if std::mem::replace(&mut named, tier) != tier {
                        let entry = Entry::Has {
                            identity: tier,
                            slots: Vec::new(),
                            of: 0,
                            lost: 0,
                            precedes_packets: false,
                        };
                        lines.push(Line { time, entry });
                    }
                    lines.push(Line { time, entry });
                }
            }
        }
    }
    Ok(lines)
}

/// Leaves a whole file, or none.
fn write_file(dir: &Path, worker: &str, lines: &[Line]) -> io::Result<()> {
    if lines.is_empty() {
        return Ok(());
    }
    let (path, file) = open_file::create_file(dir, worker)?;
    let (mut chain, mut text, mut out) = (Chain::default(), Vec::new(), BufWriter::new(&file));
    let written = lines.iter().try_for_each(|line| {
        text.clear();
        chain.write(line, &mut text);
        out.write_all(&text)
    });
    let saved = written.and_then(|()| out.flush()).and_then(|()| file.sync_data());
    saved.inspect_err(|_| _ = fs::remove_file(path))
}
