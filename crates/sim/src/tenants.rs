//! Named tenants, which have the same routes as the default one, each in a VNI of its own.

use ferry_wire::tenant::Tenant;
use ferry_wire::{Config, Network, Side, VERSION};

use crate::dice::Dice;
use crate::setup::{Setup, public_address};

/// Adds the two that have traffic.
pub fn add_to(config: &mut Config) {
    toggle(config, "one", 5001);
    toggle(config, "two", 5002);
}

/// Gives the first an address of its own, and folds it onto some of the slots.
pub fn fold(setup: &mut Setup, dice: &mut Dice) {
    let config = &mut setup.config;
    config.public.extend([1, 2].map(|position| public_address(position, false)));
    let tenant = Tenant {
        public: vec![config.public[2].address],
        home_slots: Some(dice.pick(&[1, 2, 3]).min(config.slots)),
        ..config.tenants.get("one").expect("it has been added").tenant.clone()
    };
    config.tenants.apply(&[("one".into(), Some(tenant))].into());
    config.settle_homes(None, VERSION).expect("it is new");
    let home = config.tenants.get("one").and_then(|it| it.tenant.home).expect("it is folded");
    let more = Vec::from_iter(home.slots(config.slots).filter(|it| !setup.busy_slots.contains(it)));
    setup.busy_slots.extend(more);
}

/// A folded tenant gets every second address that joins the pool, in place of the last one that it got.
pub fn offer_newest_address(config: &mut Config) {
    let folded = config.tenants.get("one").filter(|it| it.tenant.home.is_some());
    if let Some(mut tenant) =
        folded.filter(|_| config.public.len().is_multiple_of(2)).map(|it| it.tenant.clone())
    {
        tenant.public.truncate(1);
        tenant.public.extend(config.public.last().map(|it| it.address));
        config.tenants.apply(&[("one".into(), Some(tenant))].into());
    }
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
