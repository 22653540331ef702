//! Seeds in which the tier loses its clients' packets for a while, behind a router that follows `/readyz`.
//!
//! Flows send only a few times in a timeout, so each of these faults makes some seem idle. A quarter of the tiers have
//! the default timeouts and hold time.

use std::time::Duration;

use ferry_wire::NodeId;
use ferry_wire::api::Request;
use ferry_wire::config::{Timeouts, TimingConfig};

use crate::check::Violation;
use crate::dice::Dice;
use crate::fault::{Connections, Fault, Harm, Severs, Site, Way};
use crate::ms;
use crate::setup::Setup;
use crate::world::{Stop, World};

pub fn draw(setup: &mut Setup, dice: &mut Dice) {
    let config = &mut setup.config;
    config.timing.router_hold_time = config.timing.lease * 10;
    if dice.percent(25) {
        config.timeouts = Timeouts::default();
        config.timing = TimingConfig { back_off: config.timing.back_off, ..TimingConfig::default() };
    }
    config.switches = config.switches.max(2);
    setup.packet_gap = config.timeouts.udp / dice.pick(&[150, 400]);
    (setup.outages, setup.crowd) = (true, 0);
}

/// Strikes once, and returns how long it takes until the flows have sent again.
pub fn strike(world: &mut World, dice: &mut Dice) -> Result<Duration, Violation> {
    let (timeout, TimingConfig { lease, router_hold_time, .. }) =
        (world.setup.config.timeouts.udp, world.setup.config.timing.clone());
    world.run_for(timeout)?;
    let sites = Vec::from_iter(world.setup.nodes().into_iter().map(Site::Node));
    let switches = Vec::from_iter(sites.iter().copied().filter(|it| it.is_switch()));
    let (switch, slot) = (dice.pick(&world.traffic.switches), dice.pick(&world.setup.busy_slots));
    let owner = world.cluster().table.slots[slot.index()].owner.worker;
    let is_beside_owner =
        |site: &Site| matches!(site, Site::Node(NodeId::Worker(id)) if id.instance() == owner.instance());
    let (one, instance) =
        (vec![NodeId::Switch(switch).into()], Vec::from_iter(sites.iter().copied().filter(is_beside_owner)));
    let cut = |others| Harm::Cut { others, way: Way::Both, severs: Severs::Everything(Connections::Break) };
    let mut lasts = dice.spread(timeout / 4, timeout * 2 + lease * 2);
    match dice.below(6) {
        0 => sites
            .iter()
            .for_each(|&it| world.strike(Fault { victims: vec![it], harm: cut(sites.clone()), lasts })),
        1 => world.strike(Fault { victims: switches, harm: dice.pick(&[Harm::Crash, Harm::Freeze]), lasts }),
        2 => world.strike(Fault { victims: one, harm: Harm::Crash, lasts }),
        3 => {
            world.strike(Fault { victims: instance, harm: cut(switches), lasts });
            world.pace(1000, |traffic, _| traffic.flood(slot))?;
        }
        4 => {
            lasts = router_hold_time + lease * 2;
            let stop = Stop { routed_around_after: router_hold_time, restart_after: Some(lease) };
            world.terminate_switch_within(switch, stop, dice.pick(&[None, None, Some(ms(200))]));
        }
        _ => {
            lasts = router_hold_time + lease * 4;
            world.strike(Fault { victims: one, harm: Harm::Crash, lasts: lasts + timeout * 2 });
            world.strike(Fault { victims: instance, harm: Harm::Crash, lasts: lease * dice.pick(&[1, 4]) });
            world.run_for(lease * 2)?;
            world.request(world.leader(), Request::Forget { switch, key: None });
        }
    }
    Ok(lasts + timeout)
}
