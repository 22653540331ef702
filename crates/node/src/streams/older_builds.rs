//! The nodes of earlier releases that call this one.
//!
//! Switches and workers keep dialing every coordinator, and go on forwarding while none leads. So their calls show a
//! coordinator that a tier of an old format still has connections, which a migration of its log would end.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;

/// For each host, how many connections it has open, and when it last closed one. Clones share it.
#[derive(Clone, Default)]
pub struct OlderBuilds(Arc<Mutex<HashMap<IpAddr, (usize, Instant)>>>);

/// Counts its host as connected until it is dropped.
pub(super) struct Call(OlderBuilds, IpAddr);

impl OlderBuilds {
    /// The caller must have shown one of the tier's certificates, which bounds the number of hosts.
    pub(super) fn note_call(&self, host: IpAddr) -> Call {
        self.0.lock().entry(host).or_insert((0, Instant::now())).0 += 1;
        Call(self.clone(), host)
    }

    /// The hosts that are connected, or have called within this time.
    pub fn heard_within(&self, time: Duration) -> Vec<IpAddr> {
        let hosts = self.0.lock();
        let heard = hosts.iter().filter(|(_, (open, closed_at))| *open > 0 || closed_at.elapsed() < time);
        heard.map(|(&host, _)| host).collect()
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.0.0.lock().entry(self.1).and_modify(|calls| *calls = (calls.0 - 1, Instant::now()));
    }
}
