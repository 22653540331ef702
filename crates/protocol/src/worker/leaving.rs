//! A worker that has been asked to exit. It asks the leader, and works as ever until it has left the table.

use std::time::Duration;

use ferry_wire::datagram::Header;
use ferry_wire::event::Event;
use ferry_wire::message::{Delay, News};
use ferry_wire::table::Version;
use ferry_wire::{NodeId, Owner, Time, WorkerId};

use super::Worker;

/// For how long a worker that was fenced as it left asks to join once more, in order to hand in its counts.
const REJOIN_FOR: Duration = Duration::from_secs(10);

pub struct Leaving {
    /// When that time is over, once it has begun.
    rejoin_until: Option<Time>,
    ask_at: Time,
    /// What it last told the leader: the version of its table, or None if it was still sending.
    done_as_of: Option<Version>,
    /// The leader's last answer.
    delay: Option<Delay>,
    /// When that came or, until there is one, when the worker first asked.
    answered_at: Time,
}

impl Worker {
    /// Asks to leave the tier. There is no way back.
    pub fn leave(&mut self, now: Time) {
        let (rejoin_until, done_as_of, delay) = (None, None, None);
        self.leaving.get_or_insert(Leaving {
            rejoin_until,
            ask_at: now,
            done_as_of,
            delay,
            answered_at: now,
        });
    }

    /// Whether it was asked to leave and can now exit, at no cost to any flow.
    pub fn has_left(&self) -> bool {
        self.leaving.is_some() && self.state.is_none() && !self.owes_counts
    }

    /// Whether it has left, and the table that let it go gives no slot to another member of its instance.
    pub fn has_left_an_empty_instance(&self, me: WorkerId) -> bool {
        // It may never have had a table.
        if self.membership.version() == 0 {
            return false;
        }
        let table = self.membership.table();
        let is_sibling = |it: Owner| it.worker.instance() == me.instance() && table.member(it).is_some();
        self.has_left()
            && !table.members.contains_key(&NodeId::Worker(me))
            && !table.placements().any(|(_, it)| is_sibling(it.owner))
    }

    pub(super) fn handle_delay(&mut self, now: Time, delay: Delay) {
        let Some(leaving) = &mut self.leaving else { return };
        leaving.answered_at = now;
        if leaving.delay.replace(delay.clone()).as_ref() != Some(&delay) {
            self.membership.note(now, Event::Staying(delay));
        }
    }

    /// The worker's own ticks come often enough for this.
    pub(super) fn poll_leaving(&mut self, now: Time) {
        let Some(leaving) = &mut self.leaving else { return };
        let Some(state) = &mut self.state else {
            self.owes_counts =
                self.owes_counts && now < *leaving.rejoin_until.get_or_insert(now + REJOIN_FOR);
            if !self.owes_counts {
                self.membership.join_no_more();
            }
            (leaving.ask_at, leaving.answered_at) = (now, now);
            return;
        };
        state.source.is_leaving = true;
        state.pre_copy.is_rescue = state.source.is_rescuing();
        // With no leader, only a worker to which no switch can be sending may go. It is fenced later.
        let unused = !state.slots.ever_owned && state.destination.open_moves() == 0;
        let is_sending = state.slots.count() > 0 || state.source.has_stragglers();
        let version = self.membership.version();
        let done_as_of = (!is_sending).then_some(version);
        if unused && now - leaving.answered_at >= state.timing.silence() {
            self.state = None;
        } else if now >= leaving.ask_at || done_as_of != leaving.done_as_of {
            (leaving.ask_at, leaving.done_as_of) = (now + state.timing.report(), done_as_of);
            // Otherwise a leader that does not hear this worker would take its exit for a crash.
            if unused && now - leaving.answered_at >= state.timing.report() {
                for to in state
                    .directory
                    .switches()
                    .filter_map(|id| state.directory.path_to(id, Default::default()))
                {
                    state.words.push(to, |out| Header::Leaving.write(out));
                }
            }
            let (accounting, table) = (&mut self.counts.accounting, self.membership.table());
            if !is_sending && let Some(news) = accounting.last_report(state.me.incarnation, table) {
                self.membership.tell_coordinators(news);
            }
            self.membership.tell_coordinators(News::Leaving {
                silent: state.lease.silent_switches(now, &state.directory),
                is_sending,
                version,
            });
        }
    }
}
