//! A switch that starts while no leader will take it in recovers from the table on its disk.
//!
//! To the log it is still the member that it was. To the workers it is a new incarnation, since its packets are
//! numbered afresh. It gets there in three steps, while it goes on asking to join:
//!
//! 1. It writes the new incarnation to its disk, so that no later process takes the same.
//! 2. It listens for a round of lease requests. If a worker already writes to that incarnation, the file is an old
//!    copy, and it takes the next.
//! 3. It greets the workers, and [catches up](super::catch_up) with them. It begins once it has the newest table of
//!    those that answer. It gives up if their table shows that the switch has been forgotten, or has a newer configuration.
//!    If nobody answers, the tier is gone.
//!
//! A table from a leader ends all this, since the switch's next request to join will replace that member.
//!
//! A member that the log has replaced must not be recovered, because its packets would be discarded as soon as the workers
//! heard of that. They may not hear for a long time if the witnesses' disks stall just then. So a switch erases its file before it
//! asks for the replacement. In case the file is an old copy, the leader also tells it which incarnation is listed.

mod state;

use std::time::Duration;

use ferry_wire::catch_up::TablePart;
use ferry_wire::datagram::{Header, Malformed, read_value};
use ferry_wire::message::SilentOwner;
use ferry_wire::table::RoutingTable;
use ferry_wire::witness::TableFile;
use ferry_wire::{Incarnation, Owner, Time, WorkerId};

pub use self::state::Recovery;
use self::state::Step;
use super::catch_up::Ask;
use super::{Life, Switch};
use crate::Outbox;
use crate::membership::{Changed, Heard, soundness};
use crate::timing::{STALL, with_drift};

/// A switch whose disk hangs asks for the replacement all the same, this long after it has started.
const ERASE_WITHIN: Duration = Duration::from_secs(5);

impl Switch {
    /// A worker has written to the incarnation that the switch is trying, or has recovered to.
    pub(super) fn handle_datagram_in_recovery(&mut self, now: Time, from: Owner, payload: &[u8]) {
        if self.recovery.is_none() && self.life.as_ref().is_none_or(|life| life.has_caught_up) {
            return;
        }
        let ask = Ask::read(payload);
        if let Some(ask) = &ask {
            self.catch_up.handle_ask(now, from.worker, ask, self.membership.applicant().process);
        }
        let Some(recovery) = self.recovery.take() else { return };
        self.recovery = match (recovery.step, ask) {
            (Step::Listening { .. }, _) => Recovery::after(recovery.file),
            (_, Some(ask)) if ask.standing.configured > recovery.file.table.configured => None,
            (Step::Greeting { .. }, Some(_)) => {
                Some(Recovery { step: Step::Answered { until: now + STALL }, ..recovery })
            }
            _ => Some(recovery),
        };
    }

    /// A worker has written to whichever incarnation the switch has. If that is a request for a lease, and is meant for the
    /// present one, this returns its sender.
    #[cold]
    pub(super) fn handle_datagram_to_any_life(
        &mut self,
        now: Time,
        from: WorkerId,
        payload: &[u8],
    ) -> Result<Option<Owner>, Malformed> {
        let tried = self.recovery.as_ref().map(|it| it.file.incarnation);
        let Some(own) = tried.or(self.life.as_ref().map(|life| life.incarnation)) else { return Ok(None) };
        let process = self.membership.applicant().process;
        match Header::read(payload)? {
            (Header::Ask { .. }, _) => {
                let ask = Ask::read(payload).ok_or(Malformed::OutOfRange)?;
                let trailer = ask.trailer.ok_or(Malformed::OutOfRange)?;
                if trailer.to == own {
                    return Ok(Some(Owner { worker: from, incarnation: trailer.from }));
                }
                if own.is_recovered() {
                    self.catch_up.handle_ask(now, from, &ask, process);
                }
            }
            (Header::TableStatus | Header::TablePart, _) if !own.is_recovered() => {}
            (Header::TableStatus, body) => self.catch_up.handle_status(now, from, read_value(body)?, process),
            (Header::TablePart, body) => {
                let part: TablePart = read_value(body)?;
                if self.membership.speaks(now, part.format)
                    && let Some(table) = self.catch_up.handle_part(now, from, part).filter(soundness::table)
                {
                    self.take_workers_table(now, table);
                }
            }
            _ => return Err(Malformed::OutOfRange),
        }
        Ok(None)
    }

    fn take_workers_table(&mut self, now: Time, table: RoutingTable) {
        let own = self.recovery.as_ref().map_or_else(|| self.membership.table(), |it| &it.file.table);
        if table.identity != own.identity || table.version <= own.version {
            return;
        }
        // The log has gone on without that worker, or the other way round. Only a leader can say which.
        if table.resumption != own.resumption && self.recovery.is_none() {
            return self.catch_up.refuse(table.version);
        }
        // The last process may have followed a log that was put back, whose leader renews a worker that this table has
        // fenced. That leader stops within a lease and a quarter of losing every switch, and a renewal lasts for a lease.
        if own.slots.iter().any(|it| table.has_fenced(it.owner)) {
            let started_at = self.life.as_ref().map(|life| life.applied_at).or(self.lifeless_since);
            self.catch_up.rivals_until =
                started_at.unwrap_or(now) + with_drift(table.config.timing.lease * 9 / 4);
        }
        self.catch_up.ask_now();
        if let Some(recovery) = self.recovery.take() {
            self.recovery = recovery.with_table(self.id, self.membership.applicant(), table);
            return;
        }
        // It may have helped to revive a worker whose fence it has only now learned of. That lease must run out first.
        if let Some(life) = &mut self.life {
            let fenced = life.links.iter().filter(|it| it.has_asked && table.has_fenced(it.owner));
            let lease_ends = fenced.map(|link| link.renewed_at + with_drift(life.timing.lease));
            life.renewals.revives_from =
                lease_ends.fold(life.renewals.revives_from, Time::max).max(self.catch_up.rivals_until);
        }
        match self.membership.handle_table(now, table) {
            Heard::Changed(changed) => self.follow(now, &changed),
            Heard::Fenced => self.drop_life(),
            _ => {}
        }
    }

    /// Asks the workers what they know, and acts on it. Returns when to ask again.
    pub(super) fn poll_catch_up(&mut self, now: Time, out: &mut Outbox) -> Time {
        let taken = self.catch_up.taken;
        let is_taken = |life: Incarnation| life <= taken && life.as_listed() == taken.as_listed();
        if let Some(Recovery { file, .. }) = self.recovery.take_if(|it| is_taken(it.file.incarnation)) {
            self.recovery = Recovery::after(TableFile { incarnation: taken, ..file });
        }
        match (&self.recovery, self.life.as_mut().filter(|life| life.incarnation.is_recovered())) {
            // As a rule a leader takes it in before that.
            (Some(Recovery { file, step: Step::Greeting { .. } | Step::Answered { .. } }), _) => {
                return self.catch_up.poll(now, &file.table, self.membership.applicant(), out);
            }
            // Some worker would take its packets for ones that it has already processed.
            (_, Some(life)) if is_taken(life.incarnation) => {
                self.membership.end_life(now);
                self.drop_life();
            }
            (_, Some(life)) => {
                life.is_current = life.is_current || self.catch_up.is_complete(now, self.membership.table());
                life.may_renew = !self.catch_up.is_behind(self.membership.table());
                return self.catch_up.poll(now, self.membership.table(), self.membership.applicant(), out);
            }
            _ => {}
        }
        Time::NEVER
    }

    /// Begins the new life, once the workers have had their say.
    pub(super) fn finish_recovery(&mut self, now: Time) {
        let is_due = |Recovery { file: TableFile { table, .. }, step }: &mut Recovery| {
            matches!(*step, Step::Answered { until } if now >= until)
                && self.catch_up.has_waited(now, STALL / 2, table)
        };
        self.recovery.take_if(|Recovery { file, .. }| {
            self.leaving.is_some()
                || self.membership.version() > 0
                || self.membership.is_replaced(file.table.identity, file.incarnation)
        });
        let has_given_up = self.lifeless_since.is_some_and(|since| now - since >= ERASE_WITHIN);
        self.membership.keeps_listed_member = !self.table_store.is_erased() && !has_given_up;
        if let Some(Recovery { file: TableFile { table, incarnation, was_leaving }, .. }) =
            self.recovery.take_if(is_due)
        {
            self.membership.recover(now, table, incarnation);
            let lifeless_since = self.lifeless_since.take().unwrap_or(now);
            let is_current = self.catch_up.is_complete(now, self.membership.table());
            let life =
                self.life.insert(Life::new(self.id, incarnation, lifeless_since, now, &self.membership));
            (life.is_current, life.may_renew) = (is_current, true);
            life.renewals.may_have_resigned = was_leaving;
            // By then a worker that the file lacks has missed an answer of the last process, and has asked again.
            let all_heard_by = lifeless_since + life.timing.lease_round() * 2 + life.timing.report() / 2;
            life.renewals.revives_from = all_heard_by.max(self.catch_up.rivals_until);
            self.follow(now, &Changed::everything(self.membership.table()));
        }
    }

    /// The owners of its slots, if the switch has recovered and no worker asks it for a lease any more.
    pub(super) fn silent_owners(&self, now: Time) -> Option<Vec<SilentOwner>> {
        let life = self.life.as_ref().filter(|life| !life.has_caught_up)?;
        let owners = life.links.iter().filter(|link| link.slots > 0);
        let hears_none = life.links.iter().all(|link| now - link.asked_at > life.timing.lease);
        hears_none.then(|| owners.filter_map(|link| Some((link.owner.worker, link.address?.ip()))).collect())
    }

    /// An operator who stops a tier may restart a switch before the last instance, so that it recovers. Once those workers
    /// have joined another tier it follows them, as a later restart would have. Their silence alone may be a partition.
    pub(super) fn abandon_stopped_tier(&mut self, now: Time) {
        if self.silent_owners(now).is_some() {
            self.membership.end_life(now);
            self.drop_life();
        }
    }
}
