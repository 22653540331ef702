//! The backends that have said that nothing listens for UDP at their port.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::{Network, Time};

/// How long a backend's word holds. Then it gets flows again, until it repeats that.
const CLOSED_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct ClosedPorts {
    until: BTreeMap<(Network, SocketAddr), Time>,
    /// Thousands of backends may be closed together, so not every one of them begins a sweep.
    sweep_at: Time,
}

impl ClosedPorts {
    pub fn note(&mut self, now: Time, network: Network, backend: SocketAddr) {
        if now >= self.sweep_at {
            self.until.retain(|_, until| now < *until);
            self.sweep_at = now + CLOSED_FOR;
        }
        self.until.insert((network, backend), now + CLOSED_FOR);
    }

    pub fn has(&self, now: Time, network: Network, backend: SocketAddr) -> bool {
        self.until.get(&(network, backend)).is_some_and(|&until| now < until)
    }
}
