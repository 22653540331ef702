//! Named tenants, which have the same routes as the default one, each in a VNI of its own.

use ferry_wire::tenant::Tenant;
use ferry_wire::{Config, Network, Side};

/// Adds the two that have traffic.
pub fn add_to(config: &mut Config) {
    toggle(config, "one", 5001);
    toggle(config, "two", 5002);
}

/// A third comes and goes, which must not disturb them. Its name lies between theirs, so a tier that is founded anew
/// may give it the number that the second had.
pub fn churn(config: &mut Config) {
    if !config.tenants.is_empty() {
        toggle(config, "passing", 5003);
    }
}

fn toggle(config: &mut Config, name: &str, vni: u32) {
    let routes = config.edge.routes.iter().filter(|route| route.side == Side::Tenants);
    let tenant = Tenant { vni, routes: routes.cloned().map(Into::into).collect(), ..Tenant::default() };
    config.tenants.apply(&[(name.into(), config.tenants.get(name).is_none().then_some(tenant))].into());
}

/// The VNI of each tenant, the default one first, and the network by which the tier steers its packets.
pub fn all(config: &Config) -> Vec<(u32, Network)> {
    let named = config.tenants.iter().map(|named| (named.tenant.vni, named.id.into()));
    [(config.edge.tenants_vni, Side::Tenants.into())].into_iter().chain(named).collect()
}
