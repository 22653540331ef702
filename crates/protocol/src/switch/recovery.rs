//! A switch that starts while no leader will take it in recovers from the table on its disk.
//!
//! To the log it is still the member that it was. To the workers it is a new incarnation, since its packets are
//! numbered afresh. It gets there in three steps, while it goes on asking to join:
//!
//! 1. It writes the new incarnation to its disk, so that no later process takes the same.
//! 2. It listens for a round of lease requests. If a worker already writes to that incarnation, the file is an old
//!    copy, and it takes the next.
//! 3. It greets the workers, and begins a moment after one answers. None does if the switch has been forgotten, has
//!    joined again since the file was written, or belongs to a tier that is gone. It gives up if one has a newer
//!    configuration, since by its own it would steer packets to the wrong slots.
//!
//! A table from a leader ends all this, since the switch's next request to join will replace that member.
//!
//! A member that the log has replaced must not be recovered, because its packets would be discarded as soon as the workers
//! heard of that. They may not hear for a long time if the witnesses' disks stall. So a switch erases its file before it
//! asks for the replacement. In case the file is an old copy, the leader also tells it which incarnation is listed.

use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::datagram::{Header, Standing, read_value};
use ferry_wire::event::Event;
use ferry_wire::table::{Applicant, Version};
use ferry_wire::witness::TableFile;
use ferry_wire::{Epoch, Identity, NodeId, SwitchId, Time};

use super::table_store::TableStore;
use super::{Life, Switch};
use crate::Outbox;
use crate::membership::{Changed, soundness};
use crate::timing::{STALL, Timing};

pub struct Recovery {
    /// With the incarnation that it is trying.
    pub file: TableFile,
    step: Step,
}

#[derive(Clone, Copy)]
enum Step {
    Saving,
    Listening { until: Time },
    Greeting { at: Time },
    Answered { until: Time },
}

impl Recovery {
    /// None unless the file is this switch's at this address, and there is an incarnation left to take. The log goes by the
    /// formats that the table lists, so a build that has been rolled back must join afresh.
    pub fn new(id: SwitchId, own: &Applicant, file: TableFile) -> Option<Self> {
        let member = file.table.members.get(&NodeId::Switch(id))?;
        let is_ours = member.applicant.address == own.address
            && own.formats.contains(member.applicant.formats.newest)
            && own.formats.contains(file.table.format)
            && member.incarnation == file.incarnation.as_listed()
            && soundness::table(&file.table);
        is_ours.then_some(file).and_then(Self::after)
    }

    fn after(file: TableFile) -> Option<Self> {
        let incarnation = file.incarnation.next_recovery()?;
        Some(Self { file: TableFile { incarnation, ..file }, step: Step::Saving })
    }

    pub fn poll(&mut self, now: Time, address: SocketAddr, store: &TableStore, out: &mut Outbox) -> Time {
        let TableFile { ref table, incarnation } = self.file;
        let timing = Timing::new(table);
        match self.step {
            Step::Saving if store.has(incarnation) => {
                out.events.push((now, Event::Recovering { identity: table.identity, incarnation }));
                self.step = Step::Listening { until: now + timing.lease_round() + timing.report() / 2 };
            }
            Step::Listening { until: at } | Step::Greeting { at } if now >= at => {
                for (owner, member) in table.workers() {
                    let to = (owner.into(), member.applicant.address);
                    out.datagrams.push(to, |out| Header::Greeting.write_with(&address, out));
                }
                self.step = Step::Greeting { at: now + timing.report() };
            }
            _ => {}
        }
        match self.step {
            Step::Saving => Time::NEVER,
            Step::Listening { until: at } | Step::Greeting { at } | Step::Answered { until: at } => at,
        }
    }
}

impl Switch {
    /// A worker has written to the incarnation that the switch is trying.
    pub(super) fn handle_datagram_in_recovery(&mut self, now: Time, payload: &[u8]) {
        let Some(recovery) = self.recovery.take() else { return };
        self.recovery = match (recovery.step, standing(payload)) {
            (Step::Listening { .. }, _) => Recovery::after(recovery.file),
            (_, Some(standing)) if standing.configured > recovery.file.table.configured => None,
            (Step::Greeting { .. }, Some(_)) => {
                Some(Recovery { step: Step::Answered { until: now + STALL }, ..recovery })
            }
            _ => Some(recovery),
        };
    }

    /// Begins the new life, once the workers have had their say.
    pub(super) fn finish_recovery(&mut self, now: Time) {
        let is_due = |it: &mut Recovery| matches!(it.step, Step::Answered { until } if now >= until);
        self.recovery.take_if(|Recovery { file, .. }| {
            self.leaving.is_some()
                || self.membership.version() > 0
                || self.membership.is_replaced(file.table.identity, file.incarnation)
        });
        self.membership.keeps_listed_member = !self.table_store.is_erased();
        if let Some(Recovery { file: TableFile { table, incarnation }, .. }) = self.recovery.take_if(is_due) {
            self.membership.recover(now, table, incarnation);
            let lifeless_since = self.lifeless_since.take().unwrap_or(now);
            self.life = Some(Life::new(self.id, incarnation, lifeless_since, now, &self.membership));
            self.follow(now, &Changed::everything(self.membership.table()));
        }
    }

    /// The leader `of` another history has spoken. An operator who stops a tier may restart a switch before the last
    /// instance, so that it recovers. Once those workers are gone it joins the new tier, as a later restart would have.
    pub(super) fn abandon_stopped_tier(&mut self, now: Time, of: Identity) {
        let is_another_tier = of != Identity::default() && of.tier != self.membership.identity().tier;
        let is_left_over = |life: &Life| {
            !life.has_caught_up && life.links.iter().all(|link| now - link.asked_at > life.timing.lease)
        };
        if is_another_tier && self.life.as_ref().is_some_and(is_left_over) {
            self.membership.end_life(now);
            self.drop_life();
        }
    }
}

/// None unless this is a request for a lease.
fn standing(payload: &[u8]) -> Option<Standing> {
    let (Header::Ask { .. }, body) = Header::read(payload).ok()? else { return None };
    let (.., standing, _, _) = read_value::<(Version, SocketAddr, Epoch, _, Duration, Time)>(body).ok()?;
    Some(standing)
}
