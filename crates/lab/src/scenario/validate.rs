//! What makes a well-formed scenario impossible to run.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::time::Duration;

use ferry_wire::validate::{ConfigError, MAX_SWITCHES};

use super::{Action, Disk, LOG_MEMBERS, Ramp, Scenario, Step, Target, Tier, Traffic, Trigger};
use crate::traffic::addresses::MAX_BACKENDS;

const MAX_FLOWS: u64 = 1_000_000_000;
/// A worker takes a bundle whole, and with more than this one bundle could outlast a hold.
const MAX_EXTRA_WORK: Duration = Duration::from_micros(100);
const MAX_PER_SECOND: u64 = 1_000_000_000;
/// The runner keeps all that is on the way.
const LONGEST_DETOUR: Duration = Duration::from_secs(10);

/// A key, and the rest of a sentence that begins with it.
pub(super) struct Flaw {
    pub key: String,
    pub problem: String,
}

impl Flaw {
    pub fn new(key: &str, problem: impl Into<String>) -> Self {
        Self { key: key.into(), problem: problem.into() }
    }

    pub fn in_step(self, index: usize) -> Self {
        Self { key: format!("step[{index}].{}", self.key), ..self }
    }
}

pub(super) fn validate(scenario: &Scenario) -> Result<(), Flaw> {
    let Scenario { duration, tier, traffic, fabric, steps, .. } = scenario;
    require(!duration.is_zero(), "duration", "is zero; give a time such as \"10s\"")?;
    validate_tier(tier)?;
    validate_traffic(traffic, tier)?;
    let [least, most] = fabric.switch_update_lag;
    require(*least <= *most, "fabric.switch_update_lag", "runs backwards; put the shorter lag first")?;
    within("fabric.stragglers.count", fabric.stragglers.count, 0..=tier.switches)?;
    for (index, step) in steps.iter().enumerate() {
        validate_step(step, scenario).map_err(|flaw| flaw.in_step(index))?;
    }
    validate_switches(scenario)?;
    validate_backends(scenario)?;
    validate_disks(steps)
}

fn validate_tier(tier: &Tier) -> Result<(), Flaw> {
    // The tier has the same bounds, and would otherwise be the first to say so, as a run that broke off.
    let of_tier = |ConfigError { field, fix }| {
        let key = if field == "udp" { "udp_timeout" } else { field.trim_start_matches("local.") };
        Flaw::new(&format!("tier.{key}"), fix)
    };
    tier.shape().validate().map_err(of_tier)?;
    tier.timeouts().validate().map_err(of_tier)?;
    tier.limits().validate().map_err(of_tier)?;
    tier.timing.validate().map_err(|error| of_tier(error.inside("timing")))?;
    require(tier.extra_work <= MAX_EXTRA_WORK, "tier.extra_work", "is too long; give \"100us\" at most")?;
    let mut autoscale = tier.autoscale.iter();
    autoscale.try_for_each(|it| it.validate()).map_err(|error| of_tier(error.inside("autoscale")))?;
    within("tier.switches", tier.switches, 1..=MAX_SWITCHES)?;
    within("tier.public_ips", tier.public_ips, 0..=4096)?;
    within("tier.vips", tier.vips, 0..=4096)?;
    within("tier.tenants", tier.tenants, 0..=10_000)?;
    within("tier.backends_per_vip", tier.backends_per_vip, tier.vips.min(1)..=MAX_BACKENDS)?;
    within("tier.mtu", tier.mtu, 1280..=u16::MAX)
}

fn validate_traffic(traffic: &Traffic, tier: &Tier) -> Result<(), Flaw> {
    let Traffic { flows, new_per_second, pps, flow_zipf, .. } = *traffic;
    let start = Ramp {
        pps: Some(pps),
        new_per_second: Some(new_per_second),
        flows: Some(flows),
        flow_zipf: Some(flow_zipf),
        over: Duration::ZERO,
    };
    validate_ramp(&start).map_err(|flaw| Flaw { key: format!("traffic.{}", flaw.key), ..flaw })?;
    share("traffic.nat_share", traffic.nat_share)?;
    share("traffic.udp_share", traffic.udp_share)?;
    share("traffic.reply_share", traffic.reply_share)?;
    share("traffic.idle_share", traffic.idle_share)?;
    skew("traffic.client_zipf", traffic.client_zipf)?;
    skew("traffic.server_zipf", traffic.server_zipf)?;
    let (translates, balances) = (traffic.nat_share > 0.0, traffic.nat_share < 1.0);
    within("traffic.clients", traffic.clients, 1..=16_000_000)?;
    within("traffic.servers", traffic.servers, u32::from(translates)..=16_000_000)?;
    within("traffic.elephants.count", u64::from(traffic.elephants.count), 0..=flows)?;
    within("traffic.elephants.pps_each", traffic.elephants.pps_each, 0..=MAX_PER_SECOND)?;
    require(
        !translates || tier.public_ips > 0,
        "tier.public_ips",
        "is 0; raise it, or set `nat_share = 0.0`",
    )?;
    require(!balances || tier.vips > 0, "tier.vips", "is 0; raise it, or set `nat_share = 1.0`")?;
    let weighted = traffic.sizes.iter().any(|&(_, weight)| weight > 0);
    require(weighted, "traffic.sizes", "has no weight; give at least one size, as in [[64, 1]]")?;
    let mut sizes = traffic.sizes.iter().enumerate();
    sizes.try_for_each(|(index, &(bytes, _))| within(&format!("traffic.sizes[{index}]"), bytes, 40..=9000))
}

fn validate_ramp(ramp: &Ramp) -> Result<(), Flaw> {
    within("flows", ramp.flows.unwrap_or(1), 1..=MAX_FLOWS)?;
    within("pps", ramp.pps.unwrap_or(0), 0..=MAX_PER_SECOND)?;
    within("new_per_second", ramp.new_per_second.unwrap_or(0), 0..=MAX_PER_SECOND)?;
    skew("flow_zipf", ramp.flow_zipf.unwrap_or(0.0))
}

fn validate_step(step: &Step, scenario: &Scenario) -> Result<(), Flaw> {
    let (key, time) = match step.trigger {
        Trigger::At(at) => ("at", at),
        Trigger::When { after, .. } => ("after", after),
    };
    let end = scenario.duration;
    require(
        time <= end,
        key,
        &format!("is after the end at {end:?}; bring it forward, or raise `duration`"),
    )?;
    let mut targets = ["target", "from"].into_iter().zip(step.action.targets());
    targets.try_for_each(|(key, target)| exists(key, target, scenario))?;
    validate_action(&step.action, &scenario.tier)
}

fn validate_action(action: &Action, tier: &Tier) -> Result<(), Flaw> {
    match *action {
        // Whether a scale fits is for the tier to say.
        Action::Scale { .. } => Ok(()),
        Action::Rebalance
        | Action::Cancel
        | Action::ShiftHotFlows
        | Action::Upgrade
        | Action::RotateKeys
        | Action::Replace { .. } => Ok(()),
        Action::Addresses { add, retire } => {
            within("add", add, 0..=4096).and(within("retire", retire, 0..=4096))
        }
        Action::Switches { .. } | Action::Terminate { target: Target::Switch(_), .. } => Ok(()),
        Action::Drain { target } | Action::Terminate { target, .. } => {
            let one_instance = matches!(
                target,
                Target::Source | Target::Destination | Target::BusiestInstance | Target::Instance(_)
            );
            let others = if matches!(action, Action::Drain { .. }) { "" } else { "; or switch:N" };
            let problem = "is not one instance; use busiest_instance, instance:N, source or destination";
            require(one_instance, "target", &format!("{problem}{others}"))
        }
        Action::Traffic(ref ramp) => validate_ramp(ramp),
        Action::Reroute { share: rerouted } => share("share", rerouted),
        Action::Backends { vip, .. } => {
            require(vip < tier.vips, "vip", &format!("is {vip}; use an index below `tier.vips`"))
        }
        Action::SynFlood { pps, .. } | Action::Garbage { pps, .. } => within("pps", pps, 0..=MAX_PER_SECOND),
        Action::Kill { .. } | Action::Pause { .. } | Action::Partition { .. } => Ok(()),
        Action::Lengthen { target, detour, .. } => {
            use Target::{BusiestInstance, Destination, Instance, Source, Spares};
            let problem =
                "has no path to the edge; use busiest_instance, instance:N, source, destination or spares";
            require(
                matches!(target, Source | Destination | BusiestInstance | Instance(_) | Spares),
                "target",
                problem,
            )?;
            let is_short = detour.delay.saturating_add(detour.jitter) <= LONGEST_DETOUR;
            require(is_short, "delay", &format!("and `jitter` come to over {LONGEST_DETOUR:?}; shorten them"))
        }
        Action::Impair { how, .. } => {
            share("loss", how.loss)?;
            share("duplicate", how.duplicate)?;
            share("reorder", how.reorder)
        }
    }
}

fn exists(key: &str, target: Target, scenario: &Scenario) -> Result<(), Flaw> {
    let tier = &scenario.tier;
    match target {
        Target::Instance(id) => within(key, id.0, 0..=tier.instances + tier.spares - 1),
        Target::Switch(id) => within(key, id.0, 0..=scenario.switches_ever() - 1),
        Target::Follower => require(tier.coordinators > 1, key, "is a follower; raise `tier.coordinators`"),
        _ => Ok(()),
    }
}

/// Follows the count of switches through the steps, in the order of their times. Traffic must have one to go to.
fn validate_switches(scenario: &Scenario) -> Result<(), Flaw> {
    let (mut present, mut ever) = (scenario.tier.switches, scenario.tier.switches);
    let mut steps: Vec<_> = scenario.steps.iter().enumerate().collect();
    steps.sort_by_key(|(_, step)| step.trigger.earliest());
    steps.into_iter().try_for_each(|(index, step)| {
        let mut follow = || match step.action {
            Action::Switches { add, remove } => {
                within("add", add, 0..=MAX_SWITCHES - ever)?;
                within("remove", remove, 0..=present + add - 1)?;
                (present, ever) = (present + add - remove, ever + add);
                Ok(())
            }
            Action::Terminate { target: Target::Switch(_), .. } => {
                let problem = "is the only switch, so its traffic has nowhere to go; raise `tier.switches`";
                require(scenario.switches_ever() > 1, "target", problem)
            }
            _ => Ok(()),
        };
        follow().map_err(|flaw| flaw.in_step(index))
    })
}

/// Follows each VIP's count of backends through the steps, in the order of their times.
fn validate_backends(scenario: &Scenario) -> Result<(), Flaw> {
    let Tier { vips, backends_per_vip, .. } = scenario.tier;
    let mut counts = vec![(backends_per_vip, backends_per_vip); vips as usize];
    let mut steps: Vec<_> = scenario.steps.iter().enumerate().collect();
    steps.sort_by_key(|(_, step)| step.trigger.earliest());
    for (index, step) in steps {
        let Action::Backends { vip, add, remove } = step.action else { continue };
        let (present, ever) = &mut counts[vip as usize];
        within("add", add, 0..=MAX_BACKENDS - *ever).map_err(|flaw| flaw.in_step(index))?;
        let removable = (*present).min(*present + add - 1);
        within("remove", remove, 0..=removable).map_err(|flaw| flaw.in_step(index))?;
        (*present, *ever) = (*present + add - remove, *ever + add);
    }
    Ok(())
}

/// A majority that forgets has forgotten the log. One member may, and another after it has caught up, but
/// not in one step, and not while the first is certain to be down still.
fn validate_disks(steps: &[Step]) -> Result<(), Flaw> {
    let mut down: Vec<RangeInclusive<Duration>> = Vec::new();
    for (index, step) in steps.iter().enumerate() {
        let Action::Kill { target, restart_after, disk: Disk::Old | Disk::Empty } = step.action else {
            continue;
        };
        let (from, until) = (step.trigger.earliest(), restart_after.unwrap_or(Duration::MAX));
        let span = from..=from.saturating_add(until);
        let members = match target {
            Target::Log | Target::LogLeader => 1,
            Target::LogMajority => LOG_MEMBERS / 2 + 1,
            _ => continue,
        };
        let others = down.iter().filter(|other| other.start() <= span.end() && span.start() <= other.end());
        let problem = "would wipe or rewind a majority of the log at once; use \"kept\", or fewer members";
        let minority = usize::from(members) + others.count() <= usize::from(LOG_MEMBERS / 2);
        require(minority, "disk", problem).map_err(|flaw| flaw.in_step(index))?;
        down.push(span);
    }
    Ok(())
}

fn require(holds: bool, key: &str, problem: &str) -> Result<(), Flaw> {
    if holds { Ok(()) } else { Err(Flaw::new(key, problem)) }
}

fn within<T: PartialOrd + Display>(key: &str, value: T, range: RangeInclusive<T>) -> Result<(), Flaw> {
    let problem = format!("is {value}; use a number from {} to {}", range.start(), range.end());
    require(range.contains(&value), key, &problem)
}

fn share(key: &str, value: f64) -> Result<(), Flaw> {
    within(key, value, 0.0..=1.0)
}

fn skew(key: &str, value: f64) -> Result<(), Flaw> {
    within(key, value, 0.0..=10.0)
}
