//! What a source does about a next hop that should have answered a move's barrier pings, and has not.
//!
//! To release would leave a choice between delaying that next hop's packets and reordering them. To resume costs
//! neither, so the move is aborted, and the leader tries again at a slower pace. But the next hop may be a tenant's host,
//! and must not block a drain. So after [`PATIENCE`] the source gives up on it, and releases without its answer.
//!
//! An overloaded source is no exception. It sheds packets until its slots have moved, but those have not been accepted.
//!
//! If the answers come after all, the source tells the leader, since the slower pace would then gain nothing.
//!
//! A next hop that is dead is worth no retry, but one that only this worker's path has stalled towards is. The source
//! cannot tell these apart. So it asks the destination, which has a path of its own, to call the next hop.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::log::Move;
use ferry_wire::message::{News, Transfer};
use ferry_wire::{Epoch, Owner, Time};

use super::Party;
use crate::next_hop::Pending;

/// A source gives up once it has aborted moves for this long with no release in between,
const PATIENCE: Duration = Duration::from_secs(8);
/// and has had so many tries. In a paced operation it may spend most of that time waiting for its turn.
const LEAST_TRIES: u32 = 6;
/// Aborts that come closer together than this are of moves that ran side by side, and count as one try.
const ONE_TRY: Duration = Duration::from_millis(100);
/// Tries count together only while they come closer than this. In a paced operation the sources take turns, and
/// one whose turn comes late must not begin its [`PATIENCE`] afresh.
const FORGET_AFTER: Duration = Duration::from_secs(300);
/// A next hop stays given up for this long after the last release without its answer.
const GIVE_UP_FOR: Duration = Duration::from_secs(10);
/// The destination is asked to call a next hop that has answered nothing for this long,
const QUIET_AFTER: Duration = Duration::from_millis(200);
/// and this often.
const CALL_EVERY: Duration = Duration::from_millis(100);
/// An answer that is later than this says nothing of the pace that the operation has by then.
const AWAIT_LATE_FOR: Duration = Duration::from_secs(1);

/// The source's side.
#[derive(Default)]
pub struct Retries {
    /// Since the last release.
    tries: u32,
    first_try_at: Time,
    last_try_at: Time,
    inquiry: Option<Inquiry>,
    /// Each move that has lately been aborted, until when its answers are awaited, and the pings that lacked them.
    awaited: Vec<(Epoch, Time, Vec<Pending>)>,
}

/// The unanswered pings of the last move to be aborted. The next try may come after their next hops have fallen silent,
/// so the destination is asked about them meanwhile.
struct Inquiry {
    destination: (Owner, Epoch),
    unanswered: Vec<Pending>,
    ask_at: Time,
}

impl Retries {
    /// Whether a move that lacks these answers is to be aborted.
    pub fn try_again(&mut self, party: &mut Party, of: &Move, unanswered: Vec<Pending>) -> bool {
        let now = party.now;
        if self.tries == 0 || now - self.last_try_at >= FORGET_AFTER {
            (self.tries, self.first_try_at, self.last_try_at) = (1, now, now);
        } else if now - self.last_try_at >= ONE_TRY {
            (self.tries, self.last_try_at) = (self.tries + 1, now);
        }
        if self.tries > LEAST_TRIES && now - self.first_try_at >= PATIENCE {
            unanswered.iter().for_each(|it| party.next_hops.give_up_on(it.path.via, now + GIVE_UP_FOR));
            return false;
        }
        party.next_hops.back_off(now, &unanswered);
        self.awaited.push((of.epoch, now + AWAIT_LATE_FOR, unanswered.clone()));
        self.inquiry = Some(Inquiry { destination: (of.destination, of.epoch), unanswered, ask_at: now });
        true
    }

    pub fn note_release(&mut self) {
        self.tries = 0;
    }

    /// Returns when to poll again.
    pub fn poll(&mut self, party: &mut Party) -> Time {
        let now = party.now;
        self.awaited.retain(|(epoch, until, pings)| {
            let was_late = now < *until && pings.iter().all(|&it| party.next_hops.was_only_late(it));
            if was_late {
                party.membership.tell_leader(News::AnsweredLate(*epoch));
            }
            !was_late && now < *until
        });
        if let Some(inquiry) = self.inquiry.as_mut().filter(|it| now >= it.ask_at) {
            let hops = &*party.next_hops;
            inquiry.unanswered.retain(|&it| hops.is_outstanding(it) && hops.may_answer(it.path.via));
            inquiry.ask_at = now + CALL_EVERY;
            ask_about_quiet_next_hops(party, inquiry.destination, &inquiry.unanswered);
        }
        self.inquiry.take_if(|it| it.unanswered.is_empty() || now - self.last_try_at >= PATIENCE);
        self.inquiry.as_ref().map_or(Time::NEVER, |it| it.ask_at)
    }
}

/// Asks the destination to call those of these pings' next hops that have answered nothing for a while.
pub fn ask_about_quiet_next_hops(party: &mut Party, (destination, epoch): (Owner, Epoch), pings: &[Pending]) {
    let quiet =
        pings.iter().map(|it| it.path.via).filter(|&via| party.next_hops.quiet_for(via) >= QUIET_AFTER);
    let next_hops: BTreeSet<_> = quiet.collect();
    if !next_hops.is_empty() {
        party.membership.tell_worker(destination, epoch, Transfer::Call { next_hops });
    }
}

/// These next hops have answered the destination's call.
pub fn handle_answering(party: &mut Party, next_hops: &[SocketAddr]) {
    next_hops.iter().for_each(|&via| party.next_hops.note_alive_elsewhere(via, party.now + PATIENCE));
}

/// A move has been released without the answers of these next hops.
pub fn note_unconfirmed(party: &mut Party, next_hops: &[SocketAddr]) {
    for &via in next_hops {
        if party.next_hops.is_given_up(party.now, via) {
            party.next_hops.give_up_on(via, party.now + GIVE_UP_FOR);
        }
    }
}

/// The destination's side: the calls that sources have asked for, and that have yet to be answered.
#[derive(Default)]
pub struct Calls(Vec<Call>);

struct Call {
    source: (Owner, Epoch),
    next_hops: BTreeSet<SocketAddr>,
    since: Time,
}

impl Calls {
    pub fn begin(&mut self, party: &mut Party, source: (Owner, Epoch), mut next_hops: BTreeSet<SocketAddr>) {
        next_hops.retain(|&via| party.next_hops.may_answer(via));
        next_hops.iter().for_each(|&via| party.next_hops.call(via));
        self.0.push(Call { source, next_hops, since: party.now });
    }

    /// Tells the sources of the answers that have come.
    pub fn poll(&mut self, party: &mut Party) {
        self.0.retain_mut(|Call { source: (source, epoch), next_hops, since }| {
            let answered = next_hops.extract_if(.., |&via| party.next_hops.has_answered_call(via, *since));
            let answered: Vec<_> = answered.collect();
            if !answered.is_empty() {
                party.membership.tell_worker(*source, *epoch, Transfer::Answering { next_hops: answered });
            }
            !next_hops.is_empty() && party.now < *since + CALL_EVERY
        });
    }
}
