//! What a change of keys means for the connections.
//!
//! Switches and workers tell each coordinator which keys they have, so that a rotation can wait for them. And since TLS
//! checks a certificate only in the handshake, a connection is closed once the root of its peer's certificate is dropped.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ferry_protocol::Counter;
use ferry_wire::NodeId;
use parking_lot::Mutex;

use super::link::{Name, Open, Origin};
use super::{Failure, Streams};
use crate::keys::{KeyReport, KeySet, Keys, Roster};

/// The first byte of a frame that has a [`KeyReport`]. No message begins with it.
pub(super) const REPORT: u8 = b'K';
const MAX_REPORT_BYTES: usize = 16 << 10;
/// Closings are spread over this time, so that a coordinator does not get every node's handshake at once.
const SPREAD: Duration = Duration::from_secs(2);
/// How much longer a connection between workers is kept while a move is using it.
const GRACE: Duration = Duration::from_secs(5);
const QUIET: Duration = Duration::from_millis(200);

pub(super) struct Rekeying {
    keys: Keys,
    /// Of the keys that this thread has taken up. The process may have newer ones.
    report: Arc<KeyReport>,
    roster: Roster,
}

/// The plan for a connection whose peer's certificate is no longer trusted.
pub(super) struct Retirement {
    due: Instant,
    /// How many bytes it had carried, and since when.
    carried: (usize, Instant),
}

impl Rekeying {
    pub fn new(me: NodeId, keys: Keys) -> Self {
        let report = Arc::new(keys.report(&keys.current()));
        Self { roster: Roster::new(Mutex::new([(me, report.clone())].into())), report, keys }
    }

    pub fn report_frame(&self) -> Vec<u8> {
        [vec![REPORT], ferry_wire::encode(&*self.report)].concat()
    }

    pub fn take_report(&self, me: NodeId, from: NodeId, bytes: &[u8]) -> Result<(), Failure> {
        if !matches!(me, NodeId::Coordinator(_)) {
            return Err(Failure::Role);
        }
        if bytes.len() > MAX_REPORT_BYTES {
            return Err(Failure::Oversized);
        }
        let report = ferry_wire::decode(bytes).map_err(|_| Failure::Malformed)?;
        self.roster.lock().insert(from, Arc::new(report));
        Ok(())
    }

    pub fn forget(&self, peer: NodeId) {
        self.roster.lock().remove(&peer);
    }

    pub fn counters(&self) -> [Counter; 4] {
        [
            Counter::new("certificate_expiry_timestamp_seconds", self.report.expires_unix_s),
            Counter::new("key_generation", self.report.stage.uses.into()),
            Counter::new("trusted_key_generations", self.report.stage.trusts.len() as u64),
            Counter::new("key_files_refused", self.report.refusal.is_some().into()),
        ]
    }
}

impl Streams {
    pub fn roster(&self) -> Roster {
        self.rekeying.roster.clone()
    }

    /// Call it a few times a second. It gives the node's keys to `take_up` before it tells any coordinator of them.
    pub fn follow_keys(&mut self, take_up: impl FnOnce(&KeySet)) {
        let keys = self.rekeying.keys.current();
        take_up(&keys);
        let old_connections = self.retire_connections(&keys);
        let report = KeyReport { old_connections, ..self.rekeying.keys.report(&keys) };
        if report != *self.rekeying.report {
            self.rekeying.report = Arc::new(report);
            self.rekeying.roster.lock().insert(self.me, self.rekeying.report.clone());
            let frame = self.rekeying.report_frame();
            let coordinators = self.links.keys().filter(|peer| matches!(peer, NodeId::Coordinator(_)));
            for peer in coordinators.copied().collect::<Vec<_>>() {
                self.write_report(Name { peer, origin: Origin::Dialed }, &frame);
            }
        }
    }

    pub(super) fn write_report(&mut self, name: Name, frame: &[u8]) {
        let Some(Open { connection, .. }) = super::find(&mut self.links, name) else { return };
        if let Err(failure) = connection.queue(frame).and_then(|()| connection.flush()) {
            self.close(name, failure);
        }
    }

    /// Closes those that are due, and says how many are left.
    fn retire_connections(&mut self, keys: &KeySet) -> u32 {
        let (now, mut due, mut left) = (Instant::now(), Vec::new(), 0);
        for (&peer, link) in &mut self.links {
            let carries_moves = matches!((self.me, peer), (NodeId::Worker(_), NodeId::Worker(_)));
            for origin in [Origin::Dialed, Origin::Accepted] {
                let open = link.open(origin).as_mut();
                let Some(open) = open.filter(|it| keys.retires(it.connection.generation)) else { continue };
                match is_due(open, now, if carries_moves { GRACE } else { Duration::ZERO }) {
                    true => due.push(Name { peer, origin }),
                    false => left += 1,
                }
            }
        }
        due.into_iter().for_each(|name| self.close(name, Failure::OldKeys));
        left
    }
}

fn is_due(open: &mut Open, now: Instant, grace: Duration) -> bool {
    let bytes = open.connection.bytes_read + open.connection.bytes_queued;
    let plan = open.retirement.get_or_insert_with(|| Retirement {
        due: now + SPREAD.mul_f32(rand::random()),
        carried: (bytes, now),
    });
    if plan.carried.0 != bytes {
        plan.carried = (bytes, now);
    }
    now >= plan.due + grace || now >= plan.due.max(plan.carried.1 + QUIET)
}
