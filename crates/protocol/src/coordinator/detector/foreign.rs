//! The nodes that a coordinator hears, and that live in another tier or another history than its log's.
//!
//! Such nodes may be serving the same addresses, under leases that they give each other.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::api::ForeignNode;
use ferry_wire::config::TimingConfig;
use ferry_wire::event::Event;
use ferry_wire::message::Introduction;
use ferry_wire::table::RoutingTable;
use ferry_wire::{Identity, NodeId, Time};

use crate::timing::with_drift;

const ASK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Foreign {
    nodes: BTreeMap<(NodeId, Identity), Sighting>,
}

struct Sighting {
    first_heard_at: Time,
    heard_at: Time,
    /// Whether the log has been read since, so that it is not this coordinator that is out of date.
    confirmed: bool,
    ask_at: Time,
    address: Option<SocketAddr>,
    /// Its own, once it has said. It reports several times in each.
    lease: Duration,
}

impl Foreign {
    /// Takes any report from a life in another history. Returns whether to ask it to introduce itself.
    pub fn hear(&mut self, now: Time, node: NodeId, identity: Identity) -> bool {
        let sighting = self.nodes.entry((node, identity)).or_insert(Sighting {
            first_heard_at: now,
            heard_at: now,
            confirmed: false,
            ask_at: now,
            address: None,
            lease: TimingConfig::default().lease,
        });
        sighting.heard_at = now;
        let is_due = sighting.confirmed && now >= sighting.ask_at;
        if is_due {
            sighting.ask_at = now + ASK_EVERY;
        }
        is_due
    }

    pub fn handle_introduction(&mut self, node: NodeId, identity: Identity, introduction: &Introduction) {
        if let Some(sighting) = self.nodes.get_mut(&(node, identity)) {
            (sighting.address, sighting.lease) = (Some(introduction.address), introduction.history.lease);
        }
    }

    /// `ours` is what the log had at `as_of` or later.
    pub fn poll(&mut self, now: Time, ours: Option<Identity>, as_of: Time, events: &mut Vec<(Time, Event)>) {
        self.nodes.retain(|&(node, identity), sighting| {
            let stays = Some(identity) != ours && now - sighting.heard_at < with_drift(sighting.lease);
            if stays && !sighting.confirmed && as_of > sighting.first_heard_at {
                sighting.confirmed = true;
                events.push((now, Event::Foreign { node, identity }));
            }
            stays
        });
    }

    /// Even one that is not confirmed counts, since to wait is always safe.
    pub fn any(&self) -> bool {
        !self.nodes.is_empty()
    }

    /// Whether the owners that a switch of another tier misses have all joined this one. Every tier counts its instances
    /// from 0, so a member with the same id may be another.
    pub fn have_owners_joined(&self, of: Identity, switch: &Introduction, table: &RoutingTable) -> bool {
        let has_joined = |&(worker, host)| {
            let node = NodeId::Worker(worker);
            table.members.get(&node).is_some_and(|it| it.applicant.address.ip() == host)
                && !self.nodes.contains_key(&(node, of))
        };
        switch.silent_owners.as_ref().is_some_and(|owners| owners.iter().all(has_joined))
    }

    pub fn confirmed(&self) -> impl Iterator<Item = (NodeId, Identity, Option<SocketAddr>)> {
        let confirmed = self.nodes.iter().filter(|(_, sighting)| sighting.confirmed);
        confirmed.map(|(&(node, identity), sighting)| (node, identity, sighting.address))
    }

    pub fn list(&self) -> Vec<ForeignNode> {
        let describe = |(node, identity, address)| ForeignNode { node: format!("{node}"), identity, address };
        self.confirmed().map(describe).collect()
    }

    /// For a sentence. There may be hundreds, and the status lists them all.
    pub fn names(&self) -> String {
        const MOST: usize = 16;
        let names: Vec<_> = self.nodes.keys().take(MOST).map(|(node, _)| node.to_string()).collect();
        match self.nodes.len() - names.len() {
            0 => names.join(", "),
            more => format!("{} and {more} more", names.join(", ")),
        }
    }
}
