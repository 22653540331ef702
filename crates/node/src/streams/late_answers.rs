//! Tells a peer that is far away from one that is cut off.
//!
//! A dial is soon made afresh, so that a node is back soon after a cut. A far peer's answer would then always come too
//! late. So the abandoned socket is kept a little longer, and if it is answered after all, the next dial waits longer.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::TcpStream;

/// A dial that has no answer by then is made afresh, since TCP would wait a second to try again.
const ANSWER_LIMIT: Duration = Duration::from_millis(400);
/// It ends before TCP does try again, since an answer to that would say nothing of the distance.
const GRACE: Duration = Duration::from_millis(550);

#[derive(Default)]
pub(super) struct LateAnswers {
    /// Each with the end of its grace.
    abandoned: Vec<(Instant, TcpStream)>,
    answered: BTreeSet<SocketAddr>,
}

impl LateAnswers {
    pub fn watch(&mut self, now: Instant, unanswered: TcpStream) {
        self.abandoned.push((now + GRACE, unanswered));
    }

    pub fn due_at(&self) -> Option<Instant> {
        self.abandoned.first().map(|&(until, _)| until)
    }

    pub fn poll(&mut self, now: Instant) {
        self.abandoned.retain(|(until, socket)| {
            socket.peer_addr().map(|peer| self.answered.insert(peer)).is_err() && now < *until
        });
    }

    /// How long the dial that begins now may wait for its answer.
    pub fn take_limit(&mut self, address: SocketAddr) -> Duration {
        if self.answered.remove(&address) { ANSWER_LIMIT + GRACE } else { ANSWER_LIMIT }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_dial_after_a_late_answer_waits_longer() {
        let (listener, mut late) =
            (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), LateAnswers::default());
        let (address, now) = (listener.local_addr().unwrap(), Instant::now());
        assert_eq!(late.take_limit(address), ANSWER_LIMIT);
        late.watch(now, TcpStream::from_std(std::net::TcpStream::connect(address).unwrap()));
        late.poll(now);
        assert_eq!([(); 2].map(|()| late.take_limit(address)), [ANSWER_LIMIT + GRACE, ANSWER_LIMIT]);
        assert_eq!(late.due_at(), None);
    }
}
