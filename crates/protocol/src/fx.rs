//! Tracing and switches for experiments. Not for main.
#![allow(missing_docs, clippy::all)]
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};
pub const NAMES: [&str; 16] = ["turns","read_us","poll_us","egress_us","send_us","probes","urgent","bundles","light","behind","over","halved","missed","core_us","wall_us","silent"];
pub static C: [AtomicU64; 16] = [const { AtomicU64::new(0) }; 16];
pub fn add(name: &str, n: u64) { C[NAMES.iter().position(|it| *it == name).unwrap()].fetch_add(n, Relaxed); }
static FILE: LazyLock<Option<Mutex<std::fs::File>>> = LazyLock::new(|| {
    let dir = std::env::var("FX_DIR").ok()?;
    std::fs::File::create(format!("{dir}/{}", std::process::id())).ok().map(Mutex::new)
});
pub fn line(text: String) {
    let t = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64() % 10000.0;
    if let Some(file) = &*FILE { let _ = file.lock().unwrap().write_all(format!("{t:.2} {text}\n").as_bytes()); }
}
pub fn dump() -> String { NAMES.iter().zip(&C).map(|(n, c)| format!("{n}={} ", c.swap(0, Relaxed))).collect() }
#[macro_export]
macro_rules! knob { ($name:literal, $default:expr) => {{
    static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var($name).ok().and_then(|it| it.parse().ok()).unwrap_or($default));
    *V
}}}
