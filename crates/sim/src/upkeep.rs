//! The operator's housekeeping: instances get SIGTERM, and the tier gains addresses, routes and backends.

use std::net::{Ipv4Addr, SocketAddr};

use ferry_wire::config::{Backend, Route};
use ferry_wire::{Config, InstanceId, Side};
use ipnet::IpNet;

use crate::check::{Violation, settled};
use crate::dice::Dice;
use crate::ms;
use crate::operator::{TIMEOUT, configure};
use crate::setup::public_address;
use crate::world::World;

/// Routes only the backends that a tier starts with.
pub fn narrow_routes(config: &mut Config) {
    for route in config.edge.routes.iter_mut().filter(|route| route.side == Side::Backends) {
        route.prefix = backend_network(0);
    }
}

/// Sends all new balanced connections to a backend that takes a new route.
pub fn move_backends(config: &mut Config) {
    let routes = &mut config.edge.routes;
    let mut prefix = backend_network(routes.len() as u8);
    let mut host = prefix.hosts().next().expect("it has hosts");
    if config.vips[0].address.is_ipv6() {
        (prefix, host) = (crate::ipv6::widen_prefix(prefix), crate::ipv6::widen(host));
    }
    routes.push(Route { side: Side::Backends, prefix, ..routes[0].clone() });
    let address = SocketAddr::new(host, 8080);
    config.vips[0].backends = vec![Backend::new(address, 1)];
}

/// Sends all new translated connections to a new address, and the first of the pool or of their tenant.
pub fn add_address(config: &mut Config) {
    let kept = Vec::from_iter(config.tenants.iter().filter_map(|it| it.tenant.public.first().copied()));
    config.public[1..].iter_mut().for_each(|public| public.retired = !kept.contains(&public.address));
    config.public.push(public_address(config.public.len(), false));
    crate::tenants::offer_newest_address(config);
}

pub fn do_housekeeping_step(world: &mut World, dice: &mut Dice) {
    let instances = (0..world.setup.threads.len() as u16).map(InstanceId);
    let staying: Vec<_> = instances.filter(|instance| !world.terminated.contains_key(instance)).collect();
    let mut config = world.cluster().config().clone();
    match dice.below(4) {
        0 => add_address(&mut config),
        1 => move_backends(&mut config),
        _ if staying.len() > 1 => return world.terminate(dice.pick(&staying), dice.spread(ms(1), ms(500))),
        _ => return,
    }
    world.request(world.leader(), configure(world, config));
}

/// Waits for every instance that had SIGTERM to exit and come back.
pub fn finish(world: &mut World) -> Result<(), Violation> {
    world.run_until(TIMEOUT, |world| match world.terminated.keys().next() {
        Some(instance) => Err(format!("instance {instance} has not exited")),
        None => Ok(()),
    })?;
    world.run_until(TIMEOUT, |world| settled(world))
}

fn backend_network(number: u8) -> IpNet {
    IpNet::new_assert(Ipv4Addr::new(172, 16, number, 0).into(), 24)
}
