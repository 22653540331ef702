//! How far a recovery has got.

use ferry_wire::datagram::{Header, write_process};
use ferry_wire::event::Event;
use ferry_wire::table::{Applicant, RoutingTable};
use ferry_wire::witness::TableFile;
use ferry_wire::{NodeId, SwitchId, Time};

use super::super::table_store::TableStore;
use crate::Outbox;
use crate::membership::soundness;
use crate::timing::Timing;

pub struct Recovery {
    /// With the incarnation that it is trying.
    pub file: TableFile,
    pub(super) step: Step,
}

#[derive(Clone, Copy)]
pub(super) enum Step {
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
            && member.applicant != *own
            && member.incarnation == file.incarnation.as_listed()
            && own.formats.contains(member.applicant.formats.newest)
            && own.formats.contains(file.table.format)
            && soundness::table(&file.table);
        is_ours.then_some(file).and_then(Self::after)
    }

    /// Goes on with a worker's table. The switch may have joined again since its file was written. One that has missed
    /// a configuration or a resumption waits for a leader.
    pub(super) fn with_table(mut self, id: SwitchId, own: &Applicant, table: RoutingTable) -> Option<Self> {
        let own_table = &self.file.table;
        let follows = (table.configured, table.resumption) == (own_table.configured, own_table.resumption);
        let incarnation = table.switch(id).filter(|_| follows)?.incarnation;
        if incarnation != self.file.incarnation.as_listed() {
            return Self::new(id, own, TableFile { table, incarnation, ..self.file });
        }
        self.file.table = table;
        Some(self)
    }

    pub(super) fn after(file: TableFile) -> Option<Self> {
        let incarnation = file.incarnation.next_recovery()?;
        Some(Self { file: TableFile { incarnation, ..file }, step: Step::Saving })
    }

    pub fn poll(&mut self, now: Time, own: &Applicant, store: &TableStore, out: &mut Outbox) -> Time {
        let TableFile { ref table, incarnation, .. } = self.file;
        let timing = Timing::new(table);
        match self.step {
            Step::Saving if store.has(incarnation) => {
                out.events.push((now, Event::Recovering { identity: table.identity, incarnation }));
                self.step = Step::Listening { until: now + timing.lease_round() + timing.report() / 2 };
            }
            Step::Listening { until: at } | Step::Greeting { at } if now >= at => {
                for (owner, member) in table.workers() {
                    let to = (owner.into(), member.applicant.address);
                    out.datagrams.push(to, |out| {
                        Header::Greeting.write_with(&own.address, out);
                        write_process(incarnation, own.process, out);
                    });
                }
                self.step = Step::Greeting { at: now + timing.report() };
            }
            _ => {}
        }
        match self.step {
            Step::Saving => Time::NEVER,
            Step::Answered { until } if now >= until => Time::NEVER,
            Step::Listening { until: at } | Step::Greeting { at } | Step::Answered { until: at } => at,
        }
    }
}
