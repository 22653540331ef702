//! From the text of a scenario file to a [`Scenario`], or to an error that says where and how to mend it.

use std::time::Duration;

use ferry_wire::event::Moment;
use serde::{Deserialize, Serialize};
use toml::de::DeTable;

use super::validate::{Flaw, validate};
use super::{
    Action, Disk, Expect, Expected, Fabric, Means, Ramp, Scenario, Step, Target, Tier, Traffic, Trigger,
};
use crate::hooks::protocol::Impairment;
use crate::traffic::Detour;

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// Not TOML, or not the keys and types of a scenario. The message shows the line.
    #[error(transparent)]
    Form(#[from] toml::de::Error),
    #[error("line {line}: `{key}` {problem}")]
    Meaning { line: usize, key: String, problem: String },
}

impl Scenario {
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        let file: File = toml::from_str(text)?;
        file.into_scenario().map_err(|Flaw { key, problem }| ScenarioError::Meaning {
            line: line_of(text, &key),
            key,
            problem,
        })
    }
}

/// The line of a key such as `step[2].to`, or of the nearest table around it that is there.
fn line_of(text: &str, key: &str) -> usize {
    let Ok(document) = DeTable::parse(text) else { return 1 };
    let mut parts = key.split(['.', '[', ']']).filter(|part| !part.is_empty());
    let mut value = parts.next().and_then(|part| document.get_ref().get(part));
    let mut offset = 0;
    while let Some(found) = value {
        offset = found.span().start;
        value = parts.next().and_then(|part| match part.parse::<usize>() {
            Ok(index) => found.get_ref().get(index),
            Err(_) => found.get_ref().get(part),
        });
    }
    1 + text.as_bytes()[..offset].iter().filter(|&&byte| byte == b'\n').count()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    name: String,
    seed: u64,
    #[serde(with = "humantime_serde")]
    duration: Duration,
    tier: Tier,
    traffic: Traffic,
    #[serde(default)]
    fabric: Fabric,
    #[serde(default)]
    step: Vec<StepKeys>,
    #[serde(default)]
    expect: Expect,
}

impl File {
    fn into_scenario(self) -> Result<Scenario, Flaw> {
        let Self { name, seed, duration, tier, traffic, fabric, step, expect } = self;
        let steps = step.into_iter().enumerate().map(|(i, keys)| keys.into_step().map_err(|f| f.in_step(i)));
        let steps = steps.collect::<Result<_, _>>()?;
        let scenario = Scenario { name, seed, duration, tier, traffic, fabric, steps, expect };
        validate(&scenario)?;
        Ok(scenario)
    }
}

#[derive(Clone, Copy, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verb {
    Scale,
    Drain,
    Rebalance,
    Cancel,
    Traffic,
    ShiftHotFlows,
    Reroute,
    Backends,
    Addresses,
    Replace,
    Upgrade,
    RotateKeys,
    Terminate,
    Switches,
    SynFlood,
    Garbage,
    Kill,
    Pause,
    Partition,
    Impair,
}

/// A time as the file has it, such as "10s".
type Spelled = humantime_serde::Serde<Duration>;

/// Every key that any step has. Reading a step takes those that it needs, and any left over are an error.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct StepKeys {
    #[serde(rename = "do", skip_serializing)]
    verb: Verb,
    at: Option<Spelled>,
    when: Option<Moment>,
    after: Option<Spelled>,
    outcome: Option<Expected>,
    to: Option<u16>,
    target: Option<Target>,
    from: Option<String>,
    #[serde(rename = "for")]
    lasts: Option<Spelled>,
    pps: Option<u64>,
    new_per_second: Option<u64>,
    flows: Option<u64>,
    flow_zipf: Option<f64>,
    over: Option<Spelled>,
    share: Option<f64>,
    vip: Option<u32>,
    add: Option<u32>,
    remove: Option<u32>,
    retire: Option<u32>,
    by: Option<Means>,
    restart_after: Option<Spelled>,
    disk: Option<Disk>,
    one_way: Option<bool>,
    loss: Option<f64>,
    duplicate: Option<f64>,
    reorder: Option<f64>,
    delay: Option<Spelled>,
    jitter: Option<Spelled>,
}

impl StepKeys {
    fn into_step(mut self) -> Result<Step, Flaw> {
        let trigger = self.take_trigger()?;
        let action = self.take_action()?;
        let outcome = self.outcome.take();
        let left_over = toml::Table::try_from(&self).unwrap_or_default();
        match left_over.keys().next() {
            Some(key) => Err(Flaw::new(key, format!("means nothing to this `{}`; remove it", action.verb()))),
            None => Ok(Step { trigger, action, outcome }),
        }
    }

    fn take_trigger(&mut self) -> Result<Trigger, Flaw> {
        match (self.at.take(), self.when.take()) {
            (Some(at), None) => Ok(Trigger::At(*at)),
            (None, Some(moment)) => Ok(Trigger::When { moment, after: time_or_zero(&mut self.after) }),
            (Some(_), Some(_)) => {
                Err(Flaw::new("when", "cannot go with `at`; keep one, or turn `at` into `after`"))
            }
            (None, None) => Err(Flaw::new("at", "is missing; give the step `at` or `when`")),
        }
    }

    fn take_action(&mut self) -> Result<Action, Flaw> {
        Ok(match self.verb {
            Verb::Scale => Action::Scale { to: need(&mut self.to, "to", "8")? },
            Verb::Drain => Action::Drain { target: self.take_target()? },
            Verb::Rebalance => Action::Rebalance,
            Verb::Cancel => Action::Cancel,
            Verb::Traffic => Action::Traffic(Ramp {
                pps: self.pps.take(),
                new_per_second: self.new_per_second.take(),
                flows: self.flows.take(),
                flow_zipf: self.flow_zipf.take(),
                over: time_or_zero(&mut self.over),
            }),
            Verb::ShiftHotFlows => Action::ShiftHotFlows,
            Verb::Reroute => Action::Reroute { share: need(&mut self.share, "share", "0.25")? },
            Verb::Backends => Action::Backends {
                vip: need(&mut self.vip, "vip", "0")?,
                add: self.add.take().unwrap_or(0),
                remove: self.remove.take().unwrap_or(0),
            },
            Verb::Addresses => Action::Addresses {
                add: self.add.take().unwrap_or(0),
                retire: self.retire.take().unwrap_or(0),
            },
            Verb::Upgrade => Action::Upgrade,
            Verb::RotateKeys => Action::RotateKeys,
            Verb::Replace => Action::Replace { by: need(&mut self.by, "by", "\"sigterm\"")? },
            Verb::Terminate => Action::Terminate {
                target: self.take_target()?,
                restart_after: self.restart_after.take().map(Spelled::into_inner),
            },
            Verb::Switches => Action::Switches {
                add: self.add.take().unwrap_or(0).try_into().unwrap_or(u16::MAX),
                remove: self.remove.take().unwrap_or(0).try_into().unwrap_or(u16::MAX),
            },
            Verb::SynFlood => Action::SynFlood { pps: self.take_pps()?, lasts: self.take_for()? },
            Verb::Garbage => Action::Garbage { pps: self.take_pps()?, lasts: self.take_for()? },
            Verb::Kill => Action::Kill {
                target: self.take_target()?,
                restart_after: self.restart_after.take().map(Spelled::into_inner),
                disk: self.disk.take().unwrap_or_default(),
            },
            Verb::Pause => Action::Pause { target: self.take_target()?, lasts: self.take_for()? },
            Verb::Partition => Action::Partition {
                target: self.take_target()?,
                from: self.take_from()?,
                lasts: self.take_for()?,
                one_way: self.one_way.take().unwrap_or(false),
            },
            Verb::Impair if self.from.take_if(|from| from == "edge").is_some() => Action::Lengthen {
                target: self.take_target()?,
                lasts: self.take_for()?,
                detour: Detour {
                    delay: time_or_zero(&mut self.delay),
                    jitter: time_or_zero(&mut self.jitter),
                },
            },
            Verb::Impair => Action::Impair {
                target: self.take_target()?,
                from: self.take_from()?,
                lasts: self.take_for()?,
                how: Impairment {
                    loss: self.loss.take().unwrap_or(0.0),
                    duplicate: self.duplicate.take().unwrap_or(0.0),
                    reorder: self.reorder.take().unwrap_or(0.0),
                    delay: time_or_zero(&mut self.delay),
                },
            },
        })
    }

    fn take_target(&mut self) -> Result<Target, Flaw> {
        need(&mut self.target, "target", "\"busiest_instance\"")
    }

    fn take_pps(&mut self) -> Result<u64, Flaw> {
        need(&mut self.pps, "pps", "10_000")
    }

    fn take_for(&mut self) -> Result<Duration, Flaw> {
        need(&mut self.lasts, "for", "\"2s\"").map(Spelled::into_inner)
    }

    fn take_from(&mut self) -> Result<Option<Target>, Flaw> {
        let from = self.from.take().filter(|from| from != "all");
        from.map(|from| from.parse().map_err(|why| Flaw::new("from", format!("is wrong: {why}, or all"))))
            .transpose()
    }
}

fn need<T>(value: &mut Option<T>, key: &str, example: &str) -> Result<T, Flaw> {
    value.take().ok_or_else(|| Flaw::new(key, format!("is missing; add a line such as `{key} = {example}`")))
}

fn time_or_zero(value: &mut Option<Spelled>) -> Duration {
    value.take().map_or(Duration::ZERO, Spelled::into_inner)
}
