//! Tells systemd when a node is ready, and that it still runs.
//!
//! A unit is ready once `/readyz` would first answer 200, so `systemctl restart` returns when the next node may be
//! restarted. `systemctl status` shows why a node is not ready, then and later.

use std::time::Duration;
use std::{env, io, thread};

use sd_notify::NotifyState;
use tracing::warn;

const WHILE_STARTING: Duration = Duration::from_millis(100);
const WHILE_RUNNING: Duration = Duration::from_secs(5);

/// Reports from a thread of its own, if systemd has asked for reports. The watchdog is reset while `is_alive`.
pub fn report(
    readiness: impl Fn() -> Result<(), String> + Send + 'static,
    is_alive: impl Fn() -> bool + Send + 'static,
) -> io::Result<()> {
    if env::var_os("NOTIFY_SOCKET").is_none() {
        return Ok(());
    }
    let running = sd_notify::watchdog_enabled().map_or(WHILE_RUNNING, |limit| WHILE_RUNNING.min(limit / 4));
    let reports = move || {
        let mut interval = WHILE_STARTING;
        loop {
            let readiness = readiness();
            let status =
                readiness.as_ref().map_or_else(|why| format!("not ready: {why}"), |()| "ready".into());
            // A line break would begin another assignment.
            let status = status.replace('\n', " ");
            let mut states = vec![NotifyState::Status(&status)];
            if readiness.is_ok() {
                states.push(NotifyState::Ready);
                interval = running;
            }
            states.extend(is_alive().then_some(NotifyState::Watchdog));
            notify(&states);
            thread::sleep(interval);
        }
    };
    thread::Builder::new().name("systemd".into()).spawn(reports).map(drop)
}

/// Does nothing outside systemd.
pub fn notify(states: &[NotifyState]) {
    if let Err(error) = sd_notify::notify(states) {
        warn!(%error, "cannot notify systemd");
    }
}
