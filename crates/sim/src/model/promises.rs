//! What must always hold, and the situations that show that a run of the model went where it was meant to.

use stateright::Property;

use super::heal::{heals, heals_behind_a_cut};
use super::log::{End, Move};
use super::network::{Flows, Message, Packet, Transfer};
use super::worker::Worker;
use super::world::World;
use super::{Epoch, NAMES, Name, Placement, Protocol, SWITCHES};

/// What really happened, as no party can know it. Workers tell it things and never ask.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Witness {
    lineage: Epoch,
    /// Every change since the lineage began.
    flows: Flows,
    pub changes: u8,
    /// A bit for each epoch.
    releases: u8,
    /// For each switch, a bit for each packet that has left the tier.
    left: [u8; SWITCHES],
    disordered: bool,
    old_lineage_processed: bool,
}

impl Witness {
    pub fn new() -> Self {
        Self { lineage: Placement::FIRST.lineage, ..Self::default() }
    }

    pub fn follow(&mut self, lineage: Epoch) {
        if lineage != self.lineage {
            (self.lineage, self.flows) = (lineage, 0);
        }
    }

    pub fn change(&mut self) -> Flows {
        let change = 1 << self.changes;
        (self.flows, self.changes) = (self.flows | change, self.changes + 1);
        change
    }

    pub fn release(&mut self, epoch: Epoch) {
        self.releases |= 1 << epoch;
    }

    pub fn process(&mut self, packet: Packet) {
        self.old_lineage_processed |= packet.lineage != self.lineage;
    }

    pub fn send(&mut self, packet: Packet) {
        let left = &mut self.left[usize::from(packet.switch)];
        self.disordered |= *left >> packet.id != 0;
        *left |= 1 << packet.id;
    }

    pub fn has_left(&self, switch: u8, id: u8) -> bool {
        self.left[usize::from(switch)] & (1 << id) != 0
    }

    pub fn is_content(&self) -> bool {
        !self.disordered && !self.old_lineage_processed
    }

    fn saw_release(&self, of: Move) -> bool {
        self.releases & (1 << of.epoch) != 0
    }
}

pub fn promises() -> Vec<Property<Protocol>> {
    let always = Property::<Protocol>::always;
    vec![
        always("one owner", |_, world| owners(world).count() <= 1),
        always("no serving before the grant", |_, world| moves_taken(world).all(|of| of.granted)),
        always("no serving before the release", |_, world| {
            moves_taken(world).all(|of| world.witness.saw_release(of))
        }),
        always("no flip before the release", |_, world| {
            ended(world, End::Flipped).all(|of| world.witness.saw_release(of))
        }),
        always("no serving after a rollback", |_, world| {
            moves_taken(world).all(|of| of.end != Some(End::RolledBack))
        }),
        always("no stale state", |_, world| {
            owners(world).filter_map(|worker| worker.owned).all(|owned| owned.flows == world.witness.flows)
        }),
        always("at most once, in order", |_, world| !world.witness.disordered),
        always("no loss", |_, world| {
            world.network.messages().all(|message| match message {
                Message::Ack { switch, id } => world.witness.has_left(switch, id),
                _ => true,
            })
        }),
        always("no old lineage", |_, world| !world.witness.old_lineage_processed),
        always("never stuck", heals),
        always("never stuck behind a cut", heals_behind_a_cut),
    ]
}

/// # Panics
/// If there is no situation of that name.
pub fn situation(name: &'static str) -> Property<Protocol> {
    let holds: fn(&Protocol, &World) -> bool = match name {
        "a retry flips" => |_, world| {
            ended(world, End::RolledBack)
                .any(|first| ended(world, End::Flipped).any(|of| of.epoch > first.epoch))
        },
        "A to B to A" => |_, world| ended(world, End::Flipped).any(|of| of.destination == Name::A),
        "A to B to C" => |_, world| ended(world, End::Flipped).any(|of| route(of) == (Name::B, Name::C)),
        "a hand-over carries a change" => |_, world| {
            world.network.messages().any(|message| {
                let Message::Transfer { transfer, .. } = message else { return false };
                matches!(transfer, Transfer::FinalCopy(final_copy) if final_copy.changes != 0)
            })
        },
        "a whole copy outlives its rollback" => {
            |_, world| ended(world, End::RolledBack).any(|of| awaits_proof(world, of))
        }
        "the flip overtakes the release" => {
            |_, world| ended(world, End::Flipped).any(|of| awaits_proof(world, of))
        }
        "a packet overtakes the release" => |_, world| {
            let stamped = |of: Move| world.network.packets().any(|(_, packet)| packet.stamp == of.epoch);
            world.log.open_move().is_some_and(|of| awaits_proof(world, of) && stamped(of))
        },
        "a release is rolled back" => {
            |_, world| ended(world, End::RolledBack).any(|of| world.witness.saw_release(of))
        }
        "a move flips with its source fenced" => |_, world| ended(world, End::Flipped).any(|of| of.orphaned),
        "both parties are fenced" => {
            |_, world| world.log.open_move().is_some_and(|of| of.orphaned && world.log.fenced(of.destination))
        }
        "an heir's slot moves on" => |_, world| {
            owners(world).any(|worker| (2..worker.placement.epoch).contains(&worker.placement.lineage))
        },
        "a deposed leader's write is in flight" => |_, world| {
            let mut writers = world.coordinators.iter().flatten().filter(|it| it.write.is_some());
            writers.any(|writer| writer.view.term < world.log.term)
        },
        "a packet is forwarded twice" => |_, world| {
            let late = |packet: Packet| world.switches[usize::from(packet.switch)].route.epoch == 1;
            world.network.packets().any(|(to, packet)| late(packet) && packet.stamp > 2 && to != Name::B)
        },
        "both switches are late, by different amounts" => |_, world| {
            let [first, second] = &world.switches;
            let late = [first.route.epoch, second.route.epoch, world.log.placement.epoch];
            late.is_sorted_by(|a, b| a < b) && !first.store.is_empty() && !second.store.is_empty()
        },
        "a processed packet reaches the next owner" => |_, world| {
            at_owner(world).any(|packet| packet.stamp > 1 && world.witness.has_left(packet.switch, packet.id))
        },
        "an old lineage reaches the owner" => {
            |_, world| at_owner(world).any(|packet| packet.lineage < world.log.placement.lineage)
        }
        "a switch's old life reaches the owner" => |_, world| {
            at_owner(world).any(|packet| packet.life < world.switches[usize::from(packet.switch)].life)
        },
        _ => panic!("there is no situation called {name:?}"),
    };
    Property::sometimes(name, holds)
}

/// An expired worker has been wiped, so these are the ones that may have a lease.
fn owners(world: &World) -> impl Iterator<Item = &Worker> {
    world.workers.iter().filter(|worker| worker.owned.is_some())
}

/// The moves by which the owners came to be owners.
fn moves_taken(world: &World) -> impl Iterator<Item = Move> {
    owners(world).filter_map(|worker| world.log.moves[usize::from(worker.placement.epoch)])
}

fn ended(world: &World, end: End) -> impl Iterator<Item = Move> {
    world.log.moves().filter(move |of| of.end == Some(end))
}

fn route(of: Move) -> (Name, Name) {
    (of.source, of.destination)
}

fn awaits_proof(world: &World, of: Move) -> bool {
    world.worker(of.destination).receiving[usize::from(of.epoch)]
        .is_some_and(|copy| copy.final_copy.is_some())
}

/// The packets on their way to a worker that serves the slot.
fn at_owner(world: &World) -> impl Iterator<Item = Packet> {
    let serving = NAMES.into_iter().find(|&name| world.worker(name).serves());
    world.network.packets().filter(move |&(to, _)| Some(to) == serving).map(|(_, packet)| packet)
}
