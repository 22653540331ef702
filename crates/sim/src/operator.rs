//! The operator: one who keeps changing their mind while the faults last, and a patient one afterwards.

use std::time::Duration;

use ferry_wire::api::{ChangeTerms, Goal, Outcome, Request, Response};
use ferry_wire::{Config, CoordinatorId, InstanceId};

use crate::check::{Violation, settled};
use crate::dice::Dice;
use crate::ms;
use crate::setup::{public_address, vary};
use crate::world::World;

/// How long a tier at peace may take over anything.
pub const TIMEOUT: Duration = Duration::from_secs(10);

/// Waits for every node to join, and has this many instances serve.
pub fn start(world: &mut World, instances: u16) -> Result<(), Violation> {
    world.run_for(ms(10))?;
    world.run_until(TIMEOUT, |world| settled(world))?;
    achieve(world, &Goal::Scale(instances))
}

pub fn meddle(world: &mut World, dice: &mut Dice) {
    let instances = world.setup.threads.len();
    let instance = InstanceId(dice.below(instances) as u16);
    let scale = || Goal::Scale(instance.0 + 1);
    let goal =
        dice.pick(&[scale(), scale(), scale(), Goal::Drain(instance), Goal::Fill(instance), Goal::Rebalance]);
    let request = match dice.below(16) {
        0 | 1 => Request::Cancel { key: None },
        2 => configure(world, changed_config(world, dice)),
        3 => dice.pick(&[Request::Status, Request::History, Request::DryRun(goal)]),
        _ => Request::Begin { goal, force: true, key: None },
    };
    let anyone = CoordinatorId(dice.below(world.setup.coordinators.into()) as u8);
    world.request(if dice.percent(80) { world.leader() } else { anyone }, request);
}

pub fn meddle_with_size(world: &mut World, dice: &mut Dice) {
    let goal = Goal::Scale(1 + dice.below(world.setup.threads.len()) as u16);
    world.request(world.leader(), Request::Begin { goal, force: true, key: None });
}

fn changed_config(world: &World, dice: &mut Dice) -> Config {
    let mut config = world.cluster().config().clone();
    vary(&mut config, dice);
    crate::tenants::churn(&mut config);
    if world.setup.lopsided {
        // It never rises, so no worker can have a shorter one than the log.
        config.timeouts.udp = (config.timeouts.udp / 2).max(ms(150));
    }
    match config.public.get_mut(1) {
        None => config.public.push(public_address(1, false)),
        Some(second) => second.retired = !second.retired,
    }
    config
}

pub fn configure(world: &World, config: Config) -> Request {
    let terms = ChangeTerms { revision: Some(world.cluster().config().revision()), ..ChangeTerms::forced() };
    Request::Configure { config: config.into(), terms, key: None }
}

/// Repeats a request until a leader has carried it out.
pub fn insist(world: &mut World, request: impl Fn(&World) -> Request) -> Result<(), Violation> {
    let mut token = None;
    world.run_until(TIMEOUT, |world| {
        let complaint = match token.map(|token| world.responses.remove(&token)) {
            Some(Some(Response::Operation(_) | Response::Config(_))) => return Ok(()),
            Some(None) => return Err("a request has no answer".into()),
            other => format!("a request is answered with {other:?}"),
        };
        token = Some(world.request(world.leader(), request(world)));
        Err(complaint)
    })
}

/// Takes the tier to a goal, and sees that it gets there.
pub fn achieve(world: &mut World, goal: &Goal) -> Result<(), Violation> {
    insist(world, |_| Request::Begin { goal: goal.clone(), force: true, key: None })?;
    world.run_until(TIMEOUT, |world| {
        settled(world)?;
        let cluster = world.cluster();
        let operation = cluster.operations.back().ok_or("the log has no operation")?;
        let mut serving: Vec<_> = cluster.holdings.keys().map(|owner| owner.worker.instance()).collect();
        serving.dedup();
        match operation.outcome {
            Some(Outcome::Complete) if serving.len() == usize::from(operation.instances) => Ok(()),
            _ => Err(format!("{serving:?} serve after {operation:?}")),
        }
    })
}
