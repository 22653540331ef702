//! Which core each packet thread of a run is on.
//!
//! A machine may have to run hundreds of them. They poll, so to the kernel each looks as busy as any other, and it
//! cannot even them out. The runner does that instead, as an operator could with `taskset`: each thread says how much
//! work it has done, and threads go from the fullest cores to the emptiest.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use ferry_node::cores::{Cores, THIS_THREAD};
use ferry_node::sys;
use ferry_wire::Time;
use nix::unistd::Pid;
use parking_lot::Mutex;

/// With fewer cores than this, threads are left to the kernel, and sleep.
const LEAST_CORES: usize = 8;
/// These are left to the log, the coordinators and the runner's own bookkeeping.
const OTHER_CORES: usize = 2;
/// How often a thread says what it has done, and how often the threads are evened out.
pub const EVERY: Duration = Duration::from_millis(30);
const MOVES_AT_A_TIME: usize = 12;
/// Loads are shares of a core. This is what a thread costs its neighbours just by being there.
const LEAST_LOAD: f64 = 0.005;
/// A move leaves a warm cache behind, so it must take this much off the fuller core.
const LEAST_GAIN: f64 = 0.03;
/// A thread that has not spoken for this long is asleep, or gone.
const SILENCE: Duration = Duration::from_millis(300);

pub struct Placement {
    pub cores: Cores,
    threads: Mutex<BTreeMap<Pid, Seat>>,
}

struct Seat {
    /// A position in `cores`.
    core: usize,
    load: f64,
    /// When it last spoke, and its time at work until then.
    spoke: (Time, Duration),
}

impl Placement {
    /// Divides this thread's cores, and keeps it and all that it starts off those for packets. None if there are too few.
    pub fn begin() -> Result<Option<Arc<Self>>> {
        let allowed = Cores::allowed()?;
        let (packets, others) = allowed.list().split_at(allowed.list().len().saturating_sub(OTHER_CORES));
        let enough = allowed.list().len() >= LEAST_CORES;
        let (true, Some(cores), Some(others)) = (enough, Cores::new(packets), Cores::new(others)) else {
            return Ok(None);
        };
        others.confine(THIS_THREAD)?;
        let placement = Arc::new(Self { cores, threads: Mutex::default() });
        let weak = Arc::downgrade(&placement);
        thread::Builder::new().name("placement".into()).spawn(move || Self::keep_even(&weak))?;
        Ok(Some(placement))
    }

    /// A thread has been at work for this long in all. One that is new is given the emptiest core.
    pub fn note(&self, thread: Pid, worked: Duration) {
        let (mut threads, now) = (self.threads.lock(), sys::now());
        if let Some(seat) = threads.get_mut(&thread) {
            let (then, before) = std::mem::replace(&mut seat.spoke, (now, worked));
            let load = worked.saturating_sub(before).div_duration_f64((now - then).max(EVERY));
            seat.load += (load.min(1.0) + LEAST_LOAD - seat.load) / 3.0;
        } else {
            let core = by_load(&self.loads(&threads))[0];
            threads.insert(thread, Seat { core, load: LEAST_LOAD, spoke: (now, worked) });
            self.cores.deal(core).confine(thread).ok();
        }
    }

    /// It has ended, and its id may be given to a stranger.
    pub fn forget(&self, thread: Pid) {
        self.threads.lock().remove(&thread);
    }

    fn keep_even(placement: &Weak<Self>) {
        while let Some(placement) = placement.upgrade() {
            // A move waits until its thread is off the core, so none is made under the lock.
            for (thread, core) in placement.even_out() {
                placement.cores.deal(core).confine(thread).ok();
            }
            thread::sleep(EVERY);
        }
    }

    fn even_out(&self) -> BTreeMap<Pid, usize> {
        let (mut threads, now, mut moves) = (self.threads.lock(), sys::now(), BTreeMap::new());
        threads
            .values_mut()
            .filter(|seat| now - seat.spoke.0 > SILENCE)
            .for_each(|seat| seat.load = LEAST_LOAD);
        for _ in 0..MOVES_AT_A_TIME {
            let trade = best_trade(&threads, &self.loads(&threads));
            for &(thread, core) in &trade {
                threads.entry(thread).and_modify(|seat| seat.core = core);
            }
            moves.extend(trade);
        }
        moves
    }

    fn loads(&self, threads: &BTreeMap<Pid, Seat>) -> Vec<f64> {
        let mut loads = vec![0.0; self.cores.list().len()];
        threads.values().for_each(|seat| loads[seat.core] += seat.load);
        loads
    }
}

/// The emptiest first.
fn by_load(loads: &[f64]) -> Vec<usize> {
    let mut cores: Vec<_> = (0..loads.len()).collect();
    cores.sort_by(|&a, &b| loads[a].total_cmp(&loads[b]));
    cores
}

/// A thread for the emptiest core, from the fullest that it would relieve; and perhaps a lighter one to go back.
fn best_trade(threads: &BTreeMap<Pid, Seat>, loads: &[f64]) -> Vec<(Pid, usize)> {
    let (cores, on) = (by_load(loads), |core| threads.iter().filter(move |(_, seat)| seat.core == core));
    let emptiest = cores[0];
    for &full in cores[1..].iter().rev() {
        let gap = loads[full] - loads[emptiest];
        if gap < 2.0 * LEAST_GAIN {
            break;
        }
        let trades =
            on(full).flat_map(|out| on(emptiest).map(Some).chain([None]).map(move |back| (out, back)));
        let gains = trades.map(|((&out, seat), back)| {
            let moved = seat.load - back.map_or(0.0, |(_, seat)| seat.load);
            // A lone light thread may go, if the gap is wide. A swap must be worth its second move.
            let cost = if back.is_some() { LEAST_GAIN } else { (LEAST_GAIN - gap / 4.0).max(0.0) };
            (moved.min(gap - moved) - cost, out, back.map(|(&back, _)| back))
        });
        if let Some((_, out, back)) =
            gains.filter(|(gain, ..)| *gain > LEAST_LOAD).max_by(|a, b| a.0.total_cmp(&b.0))
        {
            return [(out, emptiest)].into_iter().chain(back.map(|back| (back, full))).collect();
        }
    }
    Vec::new()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_are_evened_out_around_one_that_fills_its_core_and_then_stay() {
        let placement = Placement { cores: "0-2".parse().unwrap(), threads: Mutex::default() };
        for (thread, (core, load)) in (1..).zip([(0, 1.0), (1, 0.3), (1, 0.3), (1, 0.1), (2, 0.1)]) {
            let seat = Seat { core, load, spoke: (Time::NEVER, Duration::ZERO) };
            placement.threads.lock().insert(Pid::from_raw(thread), seat);
        }
        assert_eq!([placement.even_out().len(), placement.even_out().len()], [1, 0]);
        let loads = placement.loads(&placement.threads.lock());
        assert_eq!(loads.iter().map(|load| (load * 10.0).round() as u8).collect::<Vec<_>>(), [10, 4, 4]);
    }
}
