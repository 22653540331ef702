//! How a history takes over from one whose log is lost, and whose nodes may be serving still.
//!
//! No leader can renew their leases any more, but their switches can. So the first slot is dealt out only a
//! lease after every switch that is known to have been theirs has begun a life here, and only while none of
//! their nodes is heard.

use std::collections::BTreeSet;
use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};

use ferry_wire::config::PublicAddress;
use ferry_wire::log::{Predecessor, Record};
use ferry_wire::message::Introduction;
use ferry_wire::table::{Change, Table};
use ferry_wire::{Epoch, Identity, NodeId, Owner, SwitchId, Time};
use serde::{Deserialize, Serialize};

use super::ledger::Ledger;
use super::watch::Watch;
use crate::pace::with_drift;

/// What the log knows of earlier histories, until this one has dealt out its slots.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Takeover {
    pub from: Predecessor,
    /// Those of its switches that are known not to be running, whoever names them later.
    pub(super) stopped: BTreeSet<(SwitchId, Option<SocketAddr>)>,
    /// Rises with each change, from which the wait begins again.
    pub(super) revision: u32,
}

impl Takeover {
    /// Those that are not known to have stopped.
    pub fn switches(&self) -> impl Iterator<Item = (SwitchId, Option<SocketAddr>)> {
        self.from.switches.iter().copied().filter(|&(id, had)| {
            let is_it = |&(stopped, at): &(SwitchId, Option<_>)| {
                stopped == id && at.zip(had).is_none_or(|(at, had)| at == had)
            };
            !self.stopped.iter().any(is_it)
        })
    }
}

impl Ledger {
    pub(super) fn is_dealt_out(&self) -> bool {
        !self.holdings.contains_key(&Owner::NOBODY)
    }

    /// The epoch in which to deal out the slots. In any but the first, their owners start as heirs do.
    pub(super) fn dealing_epoch(&self) -> Epoch {
        if self.takeover.is_some() { self.next_epoch } else { Table::FIRST_EPOCH }
    }

    pub(super) fn note_predecessor(&mut self, more: &Predecessor) {
        if self.table.longest.max(more.timeouts) != self.table.longest {
            self.change(Change::Prolonged { longest: more.timeouts });
        }
        self.adopt_addresses(&more.public);
        let takeover = self.takeover.get_or_insert_default();
        takeover.from.add(more);
        takeover.revision = takeover.revision.wrapping_add(1);
    }

    /// Addresses that were added since the backup join the pool as retired. So the first owners see what old servers
    /// send to them, and have kept those ports held down by the time that the operator adds them again.
    fn adopt_addresses(&mut self, addresses: &[Ipv4Addr]) {
        let mut wanted = self.config().clone();
        let vips = wanted.vips.iter().map(|vip| *vip.address.ip());
        let known: BTreeSet<_> = wanted.public.iter().map(|public| public.address).chain(vips).collect();
        let added = addresses.iter().filter(|address| !known.contains(address));
        wanted.public.extend(added.map(|&address| PublicAddress { address, retired: true }));
        if wanted != *self.config() && self.validate_change(&wanted).is_ok() {
            self.configure(&wanted);
        }
    }

    /// With an address, a switch of that id that had another is still awaited.
    pub(super) fn note_stopped(&mut self, switch: SwitchId, at: Option<SocketAddr>) {
        if let Some(takeover) = &mut self.takeover {
            takeover.stopped.insert((switch, at));
            takeover.revision = takeover.revision.wrapping_add(1);
        }
    }
}

/// Why no slot may be dealt out just now, to a first owner or to an heir.
pub enum Obstacle {
    Foreign(String),
    Switches(BTreeSet<SwitchId>),
    Leases,
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "no slot is dealt out ")?;
        match self {
            Self::Foreign(names) => {
                write!(f, "while nodes of another tier or history are heard; stop or restart {names}")
            }
            Self::Switches(ids) => {
                let ids = ids.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
                write!(f, "until these switches of the lost log have joined: {ids}; ")?;
                write!(f, "start them, or `ferry forget` those that are surely not running")
            }
            Self::Leases => write!(f, "until any leases from the lost log have run out"),
        }
    }
}

/// Since when no switch has been awaited, and as of which revision.
#[derive(Default)]
pub struct Wait(Option<(u32, Time)>);

impl Watch {
    /// The switches that may still be renewing the leases of an earlier history.
    ///
    /// To be listed is not enough: one that has asked to join may yet get a table that the lost log sent, and
    /// begin a life there. One that has spoken from a life here never will.
    pub fn awaited_switches(&self, ledger: &Ledger) -> BTreeSet<SwitchId> {
        let named = ledger.takeover.iter().flat_map(Takeover::switches);
        let lives_here = |id, address: Option<_>| {
            let member = ledger.table.members.get(&NodeId::Switch(id));
            member.is_some_and(|member| address.is_none_or(|address| address == member.applicant.address))
                && self.version(NodeId::Switch(id)) > 0
        };
        named.filter(|&(id, address)| !lives_here(id, address)).map(|(id, _)| id).collect()
    }

    pub(super) fn follow_takeover(&mut self, now: Time, ledger: &Ledger) {
        let ready = ledger.takeover.as_ref().filter(|_| self.awaited_switches(ledger).is_empty());
        self.takeover.0 = ready.map(|&Takeover { revision, .. }| {
            self.takeover.0.filter(|&(seen, _)| seen == revision).unwrap_or((revision, now))
        });
    }

    /// That may take any length of time, so the leader begins no operation of its own, which would give up.
    pub fn is_taking_over(&self, now: Time, ledger: &Ledger) -> bool {
        !ledger.is_dealt_out() && self.obstacle(now, ledger).is_some()
    }

    pub fn obstacle(&self, now: Time, ledger: &Ledger) -> Option<Obstacle> {
        if self.foreign.any() {
            return Some(Obstacle::Foreign(self.foreign.names()));
        }
        let (takeover, awaited) = (ledger.takeover.as_ref()?, self.awaited_switches(ledger));
        if !awaited.is_empty() {
            return Some(Obstacle::Switches(awaited));
        }
        let wait = with_drift(takeover.from.lease.max(ledger.table.config.timing.lease));
        let is_over = |(revision, since)| revision == takeover.revision && now - since >= wait;
        (!self.takeover.0.is_some_and(is_over)).then_some(Obstacle::Leases)
    }
}

/// What foreign nodes have told the leader since its last write began.
#[derive(Default)]
pub struct Evidence {
    predecessor: Option<Predecessor>,
    /// Those of this tier, which are told to give up their lives once the log has what they know.
    ///
    /// That write also shows that this log outlasted theirs, which is the only order that histories have.
    pub outlasted: BTreeSet<(NodeId, Identity)>,
}

impl Evidence {
    pub fn add(&mut self, node: NodeId, of: Identity, introduction: &Introduction, ledger: &Ledger) {
        let mut history = introduction.history.clone();
        // Another tier's flows are not this one's to end, nor its addresses to take: it may be the founding that
        // was the mistake.
        if of.tier == ledger.table.identity.tier {
            self.outlasted.insert((node, of));
        } else {
            history.public.clear();
        }
        self.predecessor.get_or_insert_default().add(&history);
    }

    /// Logs what is new. A tier that was founded as new learns here that it was not.
    pub fn decide(&mut self, ledger: &Ledger, watch: &Watch, records: &mut Vec<Record>) {
        let heard = watch.foreign.confirmed().next().map(|_| Predecessor::default());
        let Some(mut found) = self.predecessor.take().or(heard).filter(|_| !ledger.is_dealt_out()) else {
            return;
        };
        // One that is heard may be unable to hear, and so never introduce itself.
        found.switches.extend(watch.foreign.confirmed().filter_map(|(node, ..)| match node {
            NodeId::Switch(id) => Some((id, None)),
            _ => None,
        }));
        if !ledger.takeover.as_ref().is_some_and(|takeover| takeover.from.covers(&found)) {
            records.push(Record::Preceded(found));
        }
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::message::News;
    use ferry_wire::table::Applicant;
    use ferry_wire::{ConfigFile, Peer};

    use super::*;

    #[test]
    fn a_switch_at_another_address_does_not_show_that_the_old_one_has_stopped() {
        let (node, formats) = (NodeId::Switch(SwitchId(0)), ferry_flows::FORMATS);
        let joined = |port| {
            let address = ([10, 0, 0, 1], port).into();
            Record::Joined {
                node,
                applicant: Applicant { nonce: 0, process: 0, address, threads: 1, formats },
            }
        };
        let mut backup = Ledger::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        backup.apply(&joined(1), 0);
        let is_awaited = [1, 2].map(|port| {
            let (mut ledger, mut watch) =
                (backup.clone().restore(1, &Predecessor::default(), 0), Watch::default());
            ledger.apply(&joined(port), 0);
            let from = Peer { node, incarnation: ledger.table.members[&node].incarnation };
            let news = News::Switch {
                version: ledger.table.version,
                digest: ledger.table.digest,
                landmarks: vec![],
                doubted: Vec::new(),
                silent: vec![],
                fences: vec![],
                departure: None,
            };
            watch.handle_news(Time::ZERO, from, &news, &ledger);
            !watch.awaited_switches(&ledger).is_empty()
        });
        assert_eq!(is_awaited, [false, true]);
    }
}
