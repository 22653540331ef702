//! The switches that a worker knows of: those in its table, and those that have greeted it since.

use std::net::SocketAddr;

use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::{Incarnation, NodeId, Peer, SwitchId};
use litemap::LiteMap;

#[derive(Default)]
pub struct Directory(LiteMap<SwitchId, (Incarnation, SocketAddr)>);

impl Directory {
    pub fn follow(&mut self, table: &RoutingTable) {
        self.0.retain(|&id, &(life, _)| may_run(id, life, table));
        for (id, member) in table.switches() {
            self.0.entry(id).or_insert((member.incarnation, member.applicant.address));
        }
    }

    /// Only a life that the log has, or one recovered from that, can seal a datagram, so a greeting is as good as the table.
    pub fn handle_greeting(
        &mut self,
        id: SwitchId,
        life: Incarnation,
        address: SocketAddr,
        table: &RoutingTable,
    ) {
        if may_run(id, life, table) && self.0.get(&id).is_none_or(|&(known, _)| known < life) {
            self.0.insert(id, (life, address));
        }
    }

    /// A switch that has recovered from its disk stops greeting a worker that has asked it once, and no table has its life.
    pub fn handle_renewal(&mut self, id: SwitchId, life: Incarnation) {
        if let Some((known, _)) =
            self.0.get_mut(&id).filter(|(known, _)| known.as_listed() == life.as_listed())
        {
            *known = life.max(*known);
        }
    }

    /// Like [`Self::path_to`], for what only this very life of the switch would understand.
    pub fn path_to_life(&self, id: SwitchId, life: Incarnation) -> Option<(Peer, SocketAddr)> {
        self.path_to(id, life).filter(|(to, _)| to.incarnation == life)
    }

    pub fn joined_since(&self, version: Version) -> impl Iterator<Item = SwitchId> {
        self.0.iter().filter(move |(_, (life, _))| life.listed_in() > version).map(|(&id, _)| id)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn addresses(&self) -> impl Iterator<Item = (SwitchId, SocketAddr)> {
        self.0.iter().map(|(&id, &(_, address))| (id, address))
    }

    pub fn paths(&self) -> impl Iterator<Item = (Peer, SocketAddr)> {
        self.0.iter().filter_map(|(&id, &(life, _))| self.path_to(id, life))
    }

    /// In the order of their ids.
    pub fn switches(&self) -> impl Iterator<Item = SwitchId> {
        self.0.keys().copied()
    }

    /// The way to the latest life of a switch, which is no earlier than `heard`. A switch that has crashed
    /// keeps its address, so such a life can be answered before its greeting has come.
    pub fn path_to(&self, id: SwitchId, heard: Incarnation) -> Option<(Peer, SocketAddr)> {
        let &(life, address) = self.0.get(&id)?;
        Some((Peer { node: NodeId::Switch(id), incarnation: life.max(heard) }, address))
    }
}

/// Whether the table lists this life, or the one that it was recovered from, or is too old to.
pub fn may_run(id: SwitchId, life: Incarnation, table: &RoutingTable) -> bool {
    life.listed_in() > table.version || table.switch(id).is_some_and(|it| it.incarnation == life.as_listed())
}
