//! The leader's heartbeat while it is at work on something large, and so cannot write the head.
//!
//! Followers take over from a leader whose head stands still. If a large change is what keeps it busy, the client would
//! only give that change to the next leader. So the log's client writes another key meanwhile, on condition that the head
//! is still this leader's, and the followers count that as a sign of life. Nothing but time depends on it.

use std::convert::Infallible;
use std::time::Duration;

use ferry_wire::format::FORMAT_10;
use ferry_wire::log::Head;
use tokio::time::{Instant, sleep_until, timeout};

use super::store::TIMEOUT;
use super::{Store, schema};

/// A leader that is free writes the head every 200 ms, and the first follower takes over after 700.
const BEAT_AFTER: Duration = Duration::from_millis(300);
/// A leader that is busy for longer may be in an endless loop.
const LONGEST_WORK: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Heartbeat {
    /// The head that this coordinator wrote last, unless it has ceased to lead, and when the next beat is due.
    written: Option<(Head, Instant)>,
    /// The value that the last read found.
    read: Vec<u8>,
    listener: Option<Box<dyn Fn() + Send + Sync>>,
}

impl Heartbeat {
    pub fn note_write(&mut self, head: Head) {
        self.written = (head.format >= Some(FORMAT_10)).then(|| (head, Instant::now() + BEAT_AFTER));
    }

    pub fn stop(&mut self) {
        self.written = None;
    }

    pub fn note_read(&mut self, value: Vec<u8>) {
        if value != self.read {
            self.read = value;
            self.note_beat();
        }
    }

    pub fn note_beat(&self) {
        self.listener.iter().for_each(|listener| listener());
    }
}

impl Store {
    /// `listener` is called when this coordinator has written a heartbeat, or has read a new one.
    pub fn on_heartbeat(&mut self, listener: impl Fn() + Send + Sync + 'static) {
        self.heartbeat.listener = Some(Box::new(listener));
    }

    /// Beats for this coordinator if it leads, and for as long as `is_working` says so. Drop it to make the next call.
    pub async fn beat_while(&mut self, mut is_working: impl FnMut() -> bool) -> Infallible {
        let until = Instant::now() + LONGEST_WORK;
        while let Some((head, due)) = self.heartbeat.written.filter(|&(_, due)| due < until) {
            sleep_until(due).await;
            self.heartbeat.note_write(head);
            if is_working()
                && let Ok(Ok((response, _))) = timeout(TIMEOUT, self.race(schema::heartbeat(head))).await
                && response.succeeded
            {
                self.heartbeat.note_beat();
            }
        }
        std::future::pending().await
    }
}
