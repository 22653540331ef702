//! Seeds in which owners keep dying under clients that try again when they are refused.
//!
//! UDP's timeout is long enough for such a client to be let in during a successor's quarantine. Some deaths come in quick
//! succession, so that an order of ports comes round again before its slot is clean.

use std::time::Duration;

use ferry_wire::api::Request;
use ferry_wire::table::PORT_ORDERS;
use ferry_wire::{NodeId, Time, VERSION};

use crate::dice::Dice;
use crate::fault::{Fault, Harm, Site};
use crate::ms;
use crate::setup::Setup;
use crate::world::World;

/// For how long the tier suffers.
pub const LASTS: Duration = Duration::from_secs(16);

pub fn draw(setup: &mut Setup, dice: &mut Dice) {
    let timeouts = &mut setup.config.timeouts;
    [timeouts.udp, timeouts.dns_ntp, timeouts.icmp] = [(); 3].map(|()| ms(dice.pick(&[2500, 4000])));
    setup.retries = true;
}

/// Whether four owners of some busy slot may yet wake, each with another order of ports. That is the limit woken-owner.
pub fn has_slot_with_no_udp_port(world: &World) -> bool {
    let may_wake = world.cluster().table.fenced_workers.iter().filter(|it| it.stopped_in.is_none());
    let taken =
        Vec::from_iter(may_wake.flat_map(|it| &it.slots).map(|&(slot, deaths)| (slot, deaths % PORT_ORDERS)));
    world.setup.busy_slots.iter().any(|&slot| (0..PORT_ORDERS).all(|order| taken.contains(&(slot, order))))
}

/// After four deaths, a slot gives UDP no port until one of those owners is known to have stopped. Some never come back.
pub fn forget_the_dead(world: &mut World) {
    for instance in world.cluster().table.instances_that_may_wake() {
        world.request(world.leader(), Request::ForgetInstance { instance, key: None });
    }
}

/// Kills or freezes an instance that has a busy slot, and may finalize an upgrade. Returns when to do so again.
pub fn strike(world: &mut World, dice: &mut Dice) -> Time {
    let table = &world.cluster().table;
    let dead = table.slots[dice.pick(&world.setup.busy_slots).index()].owner.worker.instance();
    if table.format < VERSION && dice.percent(60) {
        world.request(world.leader(), Request::Finalize { format: VERSION, key: None });
    }
    let is_dead = |node: &NodeId| matches!(node, NodeId::Worker(id) if id.instance() == dead);
    let victims = world.setup.nodes().into_iter().filter(is_dead).map(Site::Node).collect();
    let (harm, lease) =
        (dice.pick(&[Harm::Crash, Harm::Crash, Harm::Freeze]), world.setup.config.timing.lease);
    let lasts = lease * dice.pick(&[1, 3, 6]);
    world.strike(Fault { victims, harm, lasts });
    world.now + lease * 2 + ms(dice.pick(&[300, 1500, 3000, 7000]))
}
