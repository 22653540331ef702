//! An operator who mostly leaves the tier's size to the autoscaler, and keeps changing its settings instead.

use std::time::Duration;

use ferry_wire::Config;
use ferry_wire::config::Autoscale;

use crate::check::{Violation, settled};
use crate::dice::Dice;
use crate::operator::{TIMEOUT, configure, insist};
use crate::world::World;

/// The traffic is too light to size a tier, so it is `min` and `max` that do, and a small room for flows.
pub fn change_settings(world: &mut World, dice: &mut Dice) {
    let mut sizes = [(); 2].map(|()| 1 + dice.below(world.setup.threads.len() + 1) as u16);
    sizes.sort_unstable();
    let settings = Autoscale {
        target_busy: dice.pick(&[0.1, 0.7]),
        shrink_after: Duration::from_secs(1),
        ..Autoscale::between(sizes[0], sizes[1])
    };
    let config =
        Config { autoscale: dice.percent(90).then_some(settings), ..world.cluster().config().clone() };
    world.request(world.leader(), configure(world, config));
}

/// Sees a tier at peace go by itself to the size that it should have, and turns the autoscaler off.
pub fn finish(world: &mut World) -> Result<(), Violation> {
    if world.cluster().config().autoscale.is_none() {
        return Ok(());
    }
    world.run_until(TIMEOUT, |world| {
        settled(world)?;
        let cluster = world.cluster();
        let (Some(Autoscale { min, max, .. }), Some(wanted)) = (&cluster.config().autoscale, &cluster.wanted)
        else {
            return Err("no size is wanted".into());
        };
        let firsts = cluster.table.workers().filter(|(owner, _)| owner.worker.thread() == 0);
        let usable = firsts.filter(|(owner, _)| !cluster.cordoned.contains_key(&owner.worker.instance()));
        let (size, serving) = (wanted.instances.min(usable.count() as u16), cluster.serving());
        let is_right = !wanted.by_operator && (*min..=*max).contains(&wanted.instances) && serving == size;
        is_right.then_some(()).ok_or(format!("{serving} serve, and not {size}, though it has {wanted:?}"))
    })?;
    insist(world, |world| configure(world, Config { autoscale: None, ..world.cluster().config().clone() }))
}
