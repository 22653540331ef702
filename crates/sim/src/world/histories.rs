//! The founding of the log, its loss, and the restoring of a backup.

use ferry_protocol::ClusterState;
use ferry_wire::api::{OldTier, Request};
use ferry_wire::confirmation::{Confirmation, FormerBackend};
use ferry_wire::log::Predecessor;
use ferry_wire::tenant::DEFAULT_NAME;
use ferry_wire::{Config, ConfigFile, Identity, NodeId, SwitchId, Time};

use super::node::Input;
use super::streams::Stream;
use super::{Happening, World};
use crate::fault::{Medium, Site};
use crate::ms;
use crate::setup::Defect;
use crate::transcript::Detail;

#[derive(Clone)]
pub struct Backup {
    pub cluster: ClusterState,
    index: u64,
}

impl World {
    /// None while the log holds no tier.
    pub fn identity(&self) -> Option<Identity> {
        self.store.head.identity
    }

    /// Asks the coordinator that wrote last to found a tier. The answer appears under the token.
    pub fn init(&mut self, config: &Config, old_tier: OldTier) -> u64 {
        let request = init(config, old_tier, self.dice.of(Stream::Names).any());
        self.request(self.leader(), request)
    }

    /// The operator's first request is waiting for whoever is elected, until there has been a tier.
    pub(super) fn found_the_first_tier(&mut self, at: usize) {
        if self.identity().is_none() && self.lost_logs.is_empty() {
            let token = self.next_serial();
            self.handle(at, Input::Request(token, init(&self.setup.config, OldTier::None, token)));
        }
    }

    /// Until the slots are dealt out, since a survivor that is heard late makes the tier ask again.
    pub(super) fn confirm_promptly(&mut self) {
        if self.now < self.confirm_at || self.identity().is_none() {
            return;
        }
        let takes_over = self.cluster().takeover.is_some();
        if takes_over || self.healed {
            self.confirm_at = self.now + ms(100);
        }
        if self.healed {
            self.confirm_for_the_missing();
        }
        for take in self.prompt_confirmations.clone().into_iter().filter(|_| takes_over) {
            let former_backends = self.backends_to_name();
            let confirmation = Confirmation { take: Some(take), former_backends, ..Confirmation::default() };
            self.request(self.leader(), Request::Confirm { confirmation, key: None });
        }
    }

    /// An operator is to name every former backend. This one leaves it to the tier to find those that every running switch has on its disk.
    fn backends_to_name(&self) -> Vec<FormerBackend> {
        let table = &self.cluster().table;
        if self.lost_backends.is_empty() || table.has_served() {
            return Vec::new();
        }
        let ports = |table| Predecessor::reported_from(table).backend_ports;
        let running = self.nodes.iter().filter(|it| Site::Node(it.id).is_switch() && it.process.is_some());
        let on_disks = running.map(|node| {
            let (file, former) = (node.disk.files.table.as_ref(), node.disk.files.former_table.as_ref());
            file.filter(|it| it.table.has_served()).or(former).map(|it| ports(&it.table)).unwrap_or_default()
        });
        let on_all_disks = on_disks.reduce(|all, one| &all & &one).unwrap_or_default();
        let lacked = &(&self.lost_backends - &ports(table)) - &on_all_disks;
        let has_tenant = |name: &Option<String>| {
            name.as_deref().is_some_and(|it| it == DEFAULT_NAME || table.config.tenants.get(it).is_some())
        };
        let lacked = lacked.into_iter().filter(|it| has_tenant(&it.0));
        lacked.map(|(tenant, address)| FormerBackend { tenant, address }).collect()
    }

    /// Lets a log that has restarted with its witnesses go on without the nodes that will never run again or live in
    /// a lost history, and the instances that may have come back at another address.
    fn confirm_for_the_missing(&mut self) {
        let missing = self.nodes.iter().filter_map(|node| {
            let is_gone = node.process.is_none() && node.due == Time::NEVER
                || node.identity().is_some_and(|it| Some(it) != self.identity());
            match node.id {
                _ if !self.cluster().table.members.contains_key(&node.id) => None,
                NodeId::Worker(worker) => (is_gone || self.setup.other_port_percent > 0)
                    .then(|| format!("instance {}", worker.instance())),
                other => is_gone.then(|| other.to_string()),
            }
        });
        let unheard = Vec::from_iter(missing);
        if !unheard.is_empty()
            && self.store.head.trusted_in.is_none()
            && self.leaders_status().is_some_and(|it| it.problems.iter().any(|it| it.topic == "restart"))
        {
            let confirmation = Confirmation { unheard, ..Confirmation::default() };
            self.request(self.leader(), Request::Confirm { confirmation, key: None });
        }
    }

    /// Whether this is a worker, and some coordinator cannot talk with it just now.
    pub fn is_cut_from_a_coordinator(&self, node: NodeId) -> bool {
        let (worker, sites) = (Site::Node(node), self.nodes.iter().map(|it| Site::Node(it.id)));
        let mut ways = sites.filter(|it| it.is_coordinator()).flat_map(|it| [(worker, it), (it, worker)]);
        worker.is_worker() && ways.any(|(from, to)| self.cut(from, to, Medium::Messages).is_some())
    }

    pub fn back_up(&self) -> Backup {
        Backup { cluster: self.cluster().clone(), index: self.store.head.index }
    }

    /// Every member starts again on an empty disk. What was on its way to them is lost with their connections.
    pub fn lose_the_log(&mut self) {
        let Some(identity) = self.identity() else { return };
        self.say(Detail::Steps, format_args!("log: lost"));
        self.lost_logs.insert(identity, self.store.wipe());
        self.checker.log_is_lost(self.now, &self.nodes);
        let on_its_way = |_: &_, it: &mut Box<Happening>| matches!(**it, Happening::Land { .. });
        for (_, happening) in self.agenda.extract_if(.., on_its_way).collect::<Vec<_>>() {
            if let Happening::Land { from, ticket: Some(ticket), .. } = *happening {
                self.give_up(from, ticket);
            }
        }
        // The operator's word was about another time, and their command has long since given up.
        for process in self.nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
            process.streams.retain(|input| !matches!(input, Input::Request(_, Request::Init { .. })));
        }
    }

    /// Does nothing unless the log is empty. `added` are the switches that the operator names.
    pub fn restore(&mut self, backup: &Backup, added: &[SwitchId]) {
        if self.identity().is_some() {
            return;
        }
        self.say(Detail::Steps, format_args!("log: restored"));
        let history = match self.setup.defect {
            Some(Defect::SharedHistory) => !backup.cluster.table.identity.tier,
            _ => self.dice.of(Stream::Names).any(),
        };
        let since =
            Predecessor { switches: added.iter().map(|&id| (id, None)).collect(), ..Predecessor::default() };
        let cluster = backup.cluster.clone().restore(history, &since, 0);
        self.store.fill(&cluster, backup.index + 1);
        self.checker.history_begins(self.now, cluster, &self.nodes);
    }

    /// The switches and workers that are running, each with the history that it has a life in.
    pub fn lives(&self) -> impl Iterator<Item = (NodeId, Identity)> {
        self.nodes
            .iter()
            .filter(|node| !Site::Node(node.id).is_coordinator())
            .filter_map(|node| Some((node.id, node.identity()?)))
    }
}

fn init(config: &Config, old_tier: OldTier, tier: u64) -> Request {
    let (config, key) = (ConfigFile::from(config).into(), Some(format!("init {tier}")));
    Request::Init { config, old_tier, old_timeouts: Default::default(), random: [tier, 0, 0], key }
}
