//! Real-time priority for a run that asks for it, for as long as the machine has room for it.
//!
//! The kernel completes writes to disk on ordinary threads. Once real-time ones fill the cores, those wait for
//! up to a second, and each commit to the log waits with them: see `journal/decisions/sharing-a-machine.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use ferry_node::sys;
use procfs::process::{Process, Stat, all_processes};

const NAP: Duration = Duration::from_millis(10);
/// Ordinary threads seldom keep one another waiting for this long.
const LONG_WAIT: Duration = Duration::from_millis(30);
/// Longer than a rescale, which may fill the cores while it lasts.
const WINDOW: Duration = Duration::from_secs(2);
/// The share of the cores that counts as all of them: a host may steal much of the rest.
const FULL: f64 = 0.7;

pub struct RealTime {
    held: Arc<AtomicBool>,
}

impl RealTime {
    /// For this thread and all that it starts, if that is allowed. They all lose it if they starve the others.
    pub fn ask() -> Self {
        let held = Arc::new(AtomicBool::new(false));
        let watched = held.clone();
        // It starts first, and so stays an ordinary thread.
        thread::spawn(move || {
            while !(is_starved() && watched.load(Ordering::Relaxed) && real_time_fills_the_cores()) {}
            watched.store(false, Ordering::Relaxed);
            sys::run_in_real_time();
            // A thread may start another before its own turn comes.
            while make_all_ordinary() > 0 {}
        });
        held.store(sys::run_in_real_time(), Ordering::Relaxed);
        Self { held }
    }

    /// Whether it was given, and has been kept.
    pub fn is_held(&self) -> bool {
        self.held.load(Ordering::Relaxed)
    }
}

/// Whether this thread spends most of the next window in long waits for a core.
fn is_starved() -> bool {
    let (start, mut waited) = (Instant::now(), Duration::ZERO);
    while start.elapsed() < WINDOW {
        let asleep = Instant::now();
        thread::sleep(NAP);
        let late = asleep.elapsed().saturating_sub(NAP);
        waited += if late >= LONG_WAIT { late } else { Duration::ZERO };
    }
    waited > WINDOW / 2
}

/// If it is ordinary work that crowds the machine, real-time priority is what shields the run from it.
fn real_time_fills_the_cores() -> bool {
    let ticks = || processes().filter(is_raised).map(|stat| stat.utime + stat.stime).sum::<u64>();
    let (start, before) = (Instant::now(), ticks());
    thread::sleep(WINDOW / 4);
    let used_s = ticks().saturating_sub(before) as f64 / procfs::ticks_per_second() as f64;
    let cores = thread::available_parallelism().map_or(1, usize::from);
    used_s / start.elapsed().as_secs_f64() > cores as f64 * FULL
}

/// Returns how many real-time threads this process and its descendants had.
fn make_all_ordinary() -> usize {
    let threads =
        family().into_iter().filter_map(|id| Process::new(id).ok()?.tasks().ok()).flatten().flatten();
    let raised = threads.filter(|thread| thread.stat().is_ok_and(|stat| is_raised(&stat)));
    raised.filter(|thread| sys::leave_real_time(thread.tid)).count()
}

/// The ids of this process and its descendants, the youngest first: so this thread keeps its priority longest.
fn family() -> Vec<i32> {
    let stats: Vec<_> = processes().collect();
    let (mut family, mut generation) = (Vec::new(), BTreeSet::from([std::process::id().cast_signed()]));
    while !generation.is_empty() {
        family.extend(&generation);
        generation =
            stats.iter().filter(|stat| generation.contains(&stat.ppid)).map(|stat| stat.pid).collect();
    }
    family.reverse();
    family
}

fn processes() -> impl Iterator<Item = Stat> {
    all_processes().into_iter().flatten().filter_map(|process| process.ok()?.stat().ok())
}

fn is_raised(stat: &Stat) -> bool {
    stat.rt_priority > Some(0)
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn the_family_has_grandchildren_and_no_parent() {
        let mut shell = Command::new("sh");
        shell.args(["-c", "sh -c 'echo $$; read -r _'; true"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = shell.spawn().unwrap();
        let grandchild = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let family = family();
        child.wait().unwrap();
        assert!(family.contains(&grandchild.parse().unwrap()));
        assert!(!family.contains(&std::os::unix::process::parent_id().cast_signed()));
    }
}
