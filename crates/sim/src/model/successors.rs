//! A model of the UDP that two clients send to one server, through a slot whose owners keep dying.
//!
//! The slot has five ports: one for the first eighth of each order, and one for the eighths that all orders share. They are
//! numbered from the present owner's order, so any number of deaths leads to only so many states. The tier begins in format 8,
//! in which UDP may have any port. It leaves out VIPs, packets that wait, hold-downs and refusals that are lost.

use stateright::{Model, Property};

const ORDERS: usize = 4;
const OWN: usize = 0;
const SHARED: usize = ORDERS;
const PORTS: usize = ORDERS + 1;
const CLIENTS: usize = 2;
/// The server sends to so many ports at once, at most. Each harm takes only one old stream beside the new.
const MOST_STREAMS: usize = 2;
/// In ticks. A refusal reaches its client in one.
const TIMEOUT: u8 = 2;

/// The rules, each by the way to break it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    AdmitUntold,
    AdmitAtOnce,
    ForgetOrphans,
    ForgetOrphansPorts,
    GiveAnyEighthEarly,
    IgnoreDeathsSinceClean,
    CleanOnceQuarantineIsOver,
    CleanBesideFlowOfFormat8,
    TakeDeadOwnersReport,
}

#[derive(Clone, Copy, Debug)]
pub struct Successors(pub Option<Flaw>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    owner: Owner,
    is_finalized: bool,
    deaths_since_clean: usize,
    /// One that is on its way to the log, and whether its sender still has the slot.
    report: Option<bool>,
    /// For each port, the client for which the server may still send to it, and for how long. No node sees this.
    streams: [Option<(usize, u8)>; PORTS],
    /// Nor this: the port of each client's flow that has died with its owner, and whether a refusal is on its way to it.
    lost: [Option<(usize, bool)>; CLIENTS],
    is_remapped: bool,
    is_misdelivered: bool,
    has_returned_early: bool,
}

/// What dies with it. Each number counts ticks down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    /// The port of each client's flow, which lasts as long as its stream.
    flows: [Option<usize>; CLIENTS],
    quarantine: u8,
    orphan: u8,
    unknown_ports: u8,
    held: [u8; PORTS],
    unclean: u8,
    told: [u8; CLIENTS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Tick,
    /// If it has no flow and may have this port, it gets that.
    ClientSends {
        client: usize,
        port: usize,
    },
    ServerSends {
        port: usize,
    },
    Report,
    LogReport,
    Finalize,
    OwnerDies,
}

impl Successors {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    /// None if this port is not one that the client can get, though it can get some.
    fn client_sends(&self, mut world: World, client: usize, port: usize) -> Option<World> {
        let Owner { flows, quarantine, orphan, unknown_ports, held, told, .. } = world.owner;
        if let Some(own) = flows[client] {
            world.streams[own] = Some((client, TIMEOUT));
            return (own == port).then_some(world);
        }
        let is_suspect = quarantine > 0 || orphan > 0;
        let is_told = (1..=TIMEOUT + u8::from(self.has(Flaw::AdmitAtOnce))).contains(&told[client]);
        let is_blind = quarantine > 0 || unknown_ports > 0;
        let has_own_eighth =
            (1..ORDERS).contains(&world.deaths_since_clean) || self.has(Flaw::IgnoreDeathsSinceClean);
        if is_suspect && !is_told && !self.has(Flaw::AdmitUntold) || is_blind && !has_own_eighth {
            world.owner.told[client] = if told[client] == 0 { TIMEOUT + 1 } else { told[client] };
            world.lost[client] = world.lost[client].map(|(port, _)| (port, true));
            return (port == OWN).then_some(world);
        }
        let is_allowed = match port {
            OWN => true,
            SHARED => !is_blind || self.has(Flaw::GiveAnyEighthEarly),
            _ => !world.is_finalized && !is_blind,
        };
        (is_allowed && held[port] == 0 && !flows.contains(&Some(port))).then_some(())?;
        (world.streams[port].is_some() || world.streams.iter().flatten().count() < MOST_STREAMS)
            .then_some(())?;
        world.is_remapped = world.lost[client].is_some();
        world.is_misdelivered = world.streams[port].is_some_and(|it| it.0 != client);
        world.has_returned_early = quarantine > 0 && world.streams.iter().flatten().any(|it| it.0 == client);
        (world.owner.flows[client], world.streams[port]) = (Some(port), Some((client, TIMEOUT)));
        Some(world)
    }

    fn server_sends(&self, mut world: World, port: usize) -> Option<World> {
        world.streams[port].as_mut()?.1 = TIMEOUT;
        let owner = &mut world.owner;
        if !owner.flows.contains(&Some(port)) && !self.has(Flaw::ForgetOrphans) {
            owner.orphan = TIMEOUT;
            if owner.quarantine > 0 {
                owner.unknown_ports = TIMEOUT;
            } else if !self.has(Flaw::ForgetOrphansPorts) {
                owner.held[port] = TIMEOUT;
            }
            if is_of_another_order(port) {
                owner.unclean = TIMEOUT;
            }
        }
        Some(world)
    }

    fn is_clean(&self, World { owner, is_finalized, .. }: &World) -> bool {
        let has_old_flow = owner.flows.into_iter().flatten().any(is_of_another_order);
        *is_finalized
            && owner.quarantine == 0
            && (owner.unknown_ports == 0 && owner.unclean == 0 || self.has(Flaw::CleanOnceQuarantineIsOver))
            && (!has_old_flow || self.has(Flaw::CleanBesideFlowOfFormat8))
    }
}

impl World {
    fn tick(mut self) -> Self {
        let Owner { quarantine, orphan, unknown_ports, held, unclean, told, .. } = &mut self.owner;
        for ticks in [quarantine, orphan, unknown_ports, unclean].into_iter().chain(held).chain(told) {
            *ticks = ticks.saturating_sub(1);
        }
        let streams =
            self.streams.map(|it| it.filter(|it| it.1 > 1).map(|(client, ticks)| (client, ticks - 1)));
        self.owner.flows = self.owner.flows.map(|it| it.filter(|&port| streams[port].is_some()));
        self.lost = self.lost.map(|it| it.filter(|&(port, is_told)| !is_told && streams[port].is_some()));
        Self { streams, ..self }
    }

    fn fail_over(mut self) -> Self {
        let renumbered = |port| if port == SHARED { port } else { (port + ORDERS - 1) % ORDERS };
        for (lost, flow) in self.lost.iter_mut().zip(self.owner.flows) {
            *lost =
                flow.map(|port| (port, false)).or(*lost).map(|(port, is_told)| (renumbered(port), is_told));
        }
        self.streams[..ORDERS].rotate_left(1);
        Self {
            owner: Owner { quarantine: TIMEOUT, ..Owner::default() },
            deaths_since_clean: ORDERS.min(self.deaths_since_clean + 1),
            report: self.report.map(|_| false),
            ..self
        }
    }
}

fn is_of_another_order(port: usize) -> bool {
    port != OWN && port != SHARED
}

impl Model for Successors {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World { deaths_since_clean: ORDERS, ..World::default() }]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        actions.extend([
            Action::Tick,
            Action::Report,
            Action::LogReport,
            Action::Finalize,
            Action::OwnerDies,
        ]);
        for port in 0..PORTS {
            actions.push(Action::ServerSends { port });
            actions.extend((0..CLIENTS).map(|client| Action::ClientSends { client, port }));
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let world = World { has_returned_early: false, ..*world };
        match action {
            Action::Tick => Some(world.tick()),
            Action::ClientSends { client, port } => self.client_sends(world, client, port),
            Action::ServerSends { port } => self.server_sends(world, port),
            Action::Report => self.is_clean(&world).then_some(World { report: Some(true), ..world }),
            Action::LogReport => {
                let counts = world.report? || self.has(Flaw::TakeDeadOwnersReport);
                let deaths_since_clean = if counts { 0 } else { world.deaths_since_clean };
                Some(World { deaths_since_clean, report: None, ..world })
            }
            Action::Finalize => Some(World { is_finalized: true, ..world }),
            Action::OwnerDies => Some(world.fail_over()),
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        vec![
            always("no flow is remapped untold", |_, world| !world.is_remapped),
            always("no packet reaches another client", |_, world| !world.is_misdelivered),
            sometimes("a client is back while its server still sends, after three deaths", |_, world| {
                world.has_returned_early && world.deaths_since_clean == ORDERS - 1
            }),
        ]
    }
}
