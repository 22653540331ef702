//! Whether a state is stuck. Recovery follows one fixed course, which leans on nothing but what is sent
//! again.

use super::leader::decisions;
use super::log::Record;
use super::network::Network;
use super::worker::Input;
use super::world::{Action, SwitchInput, World};
use super::{Flaw, NAMES, Name, Protocol, SWITCHES};

/// Loses every message in flight, kills every fenced worker, and lets a new leader do its work with no
/// further fault. The slot must then be served, and must pass all that the switches kept and one more packet
/// from each.
pub fn heals(protocol: &Protocol, world: &World) -> bool {
    let mut world = World { network: Network::default(), ..world.clone() };
    ask(protocol, &mut world);
    recover(protocol, &mut world);

    let table = world.log.placement;
    for name in NAMES {
        for input in [Input::RoutingTable(table.epoch), Input::Flush] {
            tell(protocol, &mut world, name, input);
        }
    }
    let served = !world.log.fenced(table.owner) && world.worker(table.owner).serves();
    let with_packets = |&switch: &usize| protocol.packets[switch] > 0;
    world.log.open_move().is_none()
        && served
        && (0..SWITCHES).filter(with_packets).all(|switch| drains(protocol, &mut world, switch))
        && world.witness.is_content()
}

/// The same once a party to a move, or an owner, is fenced, and no coordinator can reach any worker. They hear only
/// what a switch says: the question, and what they inherit. The move must close, and whoever gets the slot must serve.
pub fn heals_behind_a_cut(protocol: &Protocol, world: &World) -> bool {
    let (before, open) = (world.log.placement, world.log.open_move());
    if !(world.log.fenced(before.owner) || open.is_some_and(|of| world.log.fenced(of.destination))) {
        return true;
    }
    let mut world = World { network: Network::default(), ..world.clone() };
    if !protocol.has(Flaw::PassNothingOn) {
        ask(protocol, &mut world);
    }
    recover(protocol, &mut world);
    let table = world.log.placement;
    if table.epoch == table.lineage && !protocol.has(Flaw::TellNoSuccessor) {
        tell(protocol, &mut world, table.owner, Input::RoutingTable(table.epoch));
    }
    world.log.open_move().is_none() && (table == before || world.worker(table.owner).serves())
}

fn ask(protocol: &Protocol, world: &mut World) {
    if let Some(open) = world.log.open_move() {
        let asked = if world.log.fenced(open.source) { open.destination } else { open.source };
        tell(protocol, world, asked, Input::Ask(open));
    }
}

fn recover(protocol: &Protocol, world: &mut World) {
    while let Some(record) = recovery(protocol, world) {
        world.apply(protocol, Action::Commit(record));
    }
}

fn tell(protocol: &Protocol, world: &mut World, name: Name, input: Input) {
    if !world.log.fenced(name) {
        world.apply(protocol, Action::Worker(name, input));
    }
}

/// The next record that closes a move or replaces an owner.
fn recovery(protocol: &Protocol, world: &World) -> Option<Record> {
    let mut next = None;
    decisions(protocol, &world.log, &world.network, |record| {
        if !matches!(record, Record::Planned(..) | Record::Granted(_) | Record::Fenced(_)) {
            next.get_or_insert(record);
        }
    });
    next
}

fn drains(protocol: &Protocol, world: &mut World, switch: usize) -> bool {
    let table = world.log.placement;
    for input in [SwitchInput::RoutingTable(table.epoch), SwitchInput::Ingress] {
        world.apply(protocol, Action::Switch(switch as u8, input));
    }
    let store = world.switches[switch].store.clone();
    for &packet in &store {
        tell(protocol, world, table.owner, Input::Packet(packet));
    }
    tell(protocol, world, table.owner, Input::Flush);
    store.iter().all(|packet| world.witness.has_left(packet.switch, packet.id))
}
