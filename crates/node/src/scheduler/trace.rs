//! Experiment: a log of every turn, and switches in the environment.
#![allow(unsafe_code, missing_docs)]
use std::cell::{Cell, RefCell};
use ferry_wire::Time;
use crate::sys;

#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static V: std::sync::LazyLock<u64> =
            std::sync::LazyLock::new(|| std::env::var($name).ok().and_then(|it| it.parse().ok()).unwrap_or($default));
        *V
    }};
}

struct Log { map: memmap2::MmapMut, at: usize, last: [u64; 4] }
thread_local! {
    static LOG: RefCell<Option<Log>> = const { RefCell::new(None) };
    pub static DUE: Cell<Time> = const { Cell::new(Time::ZERO) };
    pub static NOTE: Cell<(u32, u32)> = const { Cell::new((0, 0)) };
}

pub fn open(name: &str, records: u64) {
    let Ok(dir) = std::env::var("X_TRACE") else { return };
    let file = std::fs::File::options().read(true).write(true).create(true).truncate(true)
        .open(format!("{dir}/{name} {}", nix::unistd::gettid())).unwrap();
    file.set_len(records * 64).unwrap();
    let mut map = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
    map.fill(0);
    LOG.set(Some(Log { map, at: 0, last: [0; 4] }));
}

pub fn us(time: Time) -> u32 { (time.as_nanos() / 1000) as u32 & 0x7fff_ffff }

pub fn turn(began: Time, packets: u32, moves_us: u32, flags: u32, marks: [Time; 4], tick_us: u32) {
    LOG.with_borrow_mut(|log| {
        let Some(log) = log else { return };
        let usage = unsafe { let mut u: libc::rusage = std::mem::zeroed(); libc::getrusage(libc::RUSAGE_THREAD, &raw mut u); u };
        let all = [sys::cpu_time().as_micros() as u64, usage.ru_minflt as u64, usage.ru_nivcsw as u64, usage.ru_nvcsw as u64];
        let d: [u32; 4] = std::array::from_fn(|i| (all[i] - log.last[i]) as u32);
        log.last = all;
        let m = marks.map(|it| (it - began).as_micros() as u32);
        let record = [us(began), us(sys::now()), us(DUE.replace(Time::ZERO)), d[0], sys::current_core() as u32, packets, moves_us, flags, d[1], d[2], d[3], m[0], m[1], m[2], m[3], tick_us];
        for word in record {
            log.map[log.at..][..4].copy_from_slice(&word.to_ne_bytes());
            log.at += 4;
        }
        log.at %= log.map.len();
    });
}
