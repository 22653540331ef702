//! The whole state, and every step that can be taken from it.

use super::leader::{Coordinator, decisions};
use super::log::{Log, Record};
use super::network::{Message, Network};
use super::promises::Witness;
use super::switch::Switch;
use super::worker::{Input, Owned, Turn, Worker};
use super::{Epoch, Flaw, NAMES, Name, Protocol, SWITCHES};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub(super) log: Log,
    /// Empty in a model without elections. `None` is a follower.
    pub(super) coordinators: Vec<Option<Coordinator>>,
    pub(super) workers: [Worker; NAMES.len()],
    pub(super) switches: [Switch; SWITCHES],
    pub(super) network: Network,
    pub(super) witness: Witness,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The one leader decides on a record, and it lands.
    Commit(Record),
    /// A coordinator sends a write. To stand for election, it reads the log first.
    Propose(u8, Record),
    Land(u8),
    Worker(Name, Input),
    Switch(u8, SwitchInput),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SwitchInput {
    Ingress,
    RoutingTable(Epoch),
    Ack(u8),
    Restart,
}

impl World {
    pub(super) fn new(protocol: &Protocol) -> Self {
        let log = Log::new();
        let coordinators = [Some(Coordinator { view: log, write: None }), None];
        Self {
            log,
            coordinators: if protocol.elections > 0 { coordinators.into() } else { Vec::new() },
            workers: NAMES.map(|name| Worker::new((name == Name::A).then(Owned::default))),
            switches: [0, 1].map(Switch::new),
            network: Network::default(),
            witness: Witness::new(),
        }
    }

    pub(super) fn worker(&self, name: Name) -> &Worker {
        &self.workers[name as usize]
    }

    pub(super) fn actions(&self, protocol: &Protocol, actions: &mut Vec<Action>) {
        self.writes(protocol, actions);
        self.orders(protocol, actions);
        actions.extend(self.deliveries());
        for name in NAMES.into_iter().take(protocol.workers) {
            self.worker_steps(protocol, name, actions);
        }
        for switch in (0..SWITCHES).filter(|&switch| protocol.packets[switch] > 0) {
            self.switch_steps(protocol, switch, actions);
        }
        // Without a lease a worker can do nothing that it could not have done just before.
        actions.retain(|action| !matches!(action, Action::Worker(name, _) if self.log.expired(*name)));
    }

    fn writes(&self, protocol: &Protocol, actions: &mut Vec<Action>) {
        if self.coordinators.is_empty() {
            decisions(protocol, &self.log, &self.network, |record| actions.push(Action::Commit(record)));
        }
        for (id, coordinator) in (0..).zip(&self.coordinators) {
            match coordinator {
                Some(Coordinator { write: Some(_), .. }) => actions.push(Action::Land(id)),
                Some(Coordinator { view, write: None }) => {
                    decisions(protocol, view, &self.network, |record| {
                        actions.push(Action::Propose(id, record))
                    });
                }
                None if self.log.term < protocol.elections => {
                    actions.push(Action::Propose(id, Record::Elected(id)));
                }
                None => {}
            }
        }
    }

    /// An order states what the log has committed, so it may come from any leader, however late,
    /// and by way of a switch.
    fn orders(&self, protocol: &Protocol, actions: &mut Vec<Action>) {
        for of in self.log.moves() {
            let mut order = |to, input| actions.push(Action::Worker(to, input));
            order(of.source, Input::PreCopy(of));
            order(of.source, Input::Ask(of));
            if of.granted {
                order(of.source, Input::Grant(of.epoch));
            }
            if of.orphaned || protocol.has(Flaw::AskDestinationFirst) {
                order(of.destination, Input::Ask(of));
            }
            if of.end.is_some() {
                order(of.destination, Input::Closed(of.epoch));
            }
        }
    }

    pub(super) fn deliveries(&self) -> impl Iterator<Item = Action> {
        self.network.messages().filter_map(|message| match message {
            Message::Transfer { epoch, to, transfer } => {
                Some(Action::Worker(to, Input::Transfer(epoch, transfer)))
            }
            Message::Packet { to, packet } => Some(Action::Worker(to, Input::Packet(packet))),
            Message::Ack { switch, id } => Some(Action::Switch(switch, SwitchInput::Ack(id))),
            Message::News { .. } => None,
        })
    }

    fn worker_steps(&self, protocol: &Protocol, name: Name, actions: &mut Vec<Action>) {
        let mut step = |input| actions.push(Action::Worker(name, input));
        let worker = self.worker(name);
        for table in self.log.tables().filter(|table| table.epoch != worker.placement.epoch) {
            step(Input::RoutingTable(table.epoch));
        }
        step(Input::Deadline);
        if worker.serves() && self.witness.changes < protocol.changes {
            step(Input::Change);
        }
        if !worker.egress.is_empty() {
            step(Input::Flush);
        }
    }

    fn switch_steps(&self, protocol: &Protocol, id: usize, actions: &mut Vec<Action>) {
        let mut step = |input| actions.push(Action::Switch(id as u8, input));
        let switch = &self.switches[id];
        for table in self.log.tables().filter(|table| table.epoch > switch.route.epoch) {
            step(SwitchInput::RoutingTable(table.epoch));
        }
        if switch.accepted < protocol.packets[id] {
            step(SwitchInput::Ingress);
        }
        if self.switches.iter().map(|switch| switch.life).sum::<u8>() < protocol.switch_restarts {
            step(SwitchInput::Restart);
        }
    }

    pub(super) fn apply(&mut self, protocol: &Protocol, action: Action) {
        let Self { log, coordinators, workers, switches, network, witness } = self;
        match action {
            Action::Commit(record) => log.apply(record),
            Action::Propose(id, record) => {
                let coordinator = &mut coordinators[usize::from(id)];
                coordinator.get_or_insert(Coordinator { view: *log, write: None }).write = Some(record);
            }
            Action::Land(id) => {
                let coordinator = &mut coordinators[usize::from(id)];
                *coordinator = coordinator.and_then(|coordinator| coordinator.land(protocol, log));
            }
            Action::Worker(me, input) => {
                let worker = &mut workers[me as usize];
                Turn { me, worker, protocol, tables: &log.tables, network, witness }.handle(input);
            }
            Action::Switch(id, input) => {
                let switch = &mut switches[usize::from(id)];
                match input {
                    SwitchInput::Ingress => switch.accept(network),
                    SwitchInput::RoutingTable(epoch) => {
                        let table = log.tables[usize::from(epoch)].unwrap_or(switch.route);
                        switch.follow(protocol, table, network);
                    }
                    SwitchInput::Ack(id) => switch.handle_ack(id),
                    SwitchInput::Restart => switch.restart(log.placement),
                }
            }
        }
        witness.follow(log.placement.lineage);
    }

    /// Wipes what can have no further effect, so that states that differ only in that are one.
    pub(super) fn tidy(&mut self) {
        let Self { log, coordinators, workers, network, .. } = self;
        for name in NAMES.into_iter().filter(|&name| log.expired(name)) {
            workers[name as usize] = Worker::new(None);
        }
        let views = || coordinators.iter().flatten().map(|coordinator| &coordinator.view).chain([&*log]);
        let closed = |epoch, view: &Log| view.moves[usize::from(epoch)].is_some_and(|of| of.end.is_some());
        network.retain(|message| match *message {
            Message::Transfer { to, .. } | Message::Packet { to, .. } => !log.expired(to),
            Message::News { epoch, .. } => !views().all(|view| closed(epoch, view)),
            Message::Ack { .. } => true,
        });
    }
}
