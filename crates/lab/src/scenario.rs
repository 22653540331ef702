//! What a scenario file says: the tier, the traffic that reaches it, and what happens to it when.
//!
//! The format is described in `crates/lab/README.md`.

mod read;
#[cfg(test)]
pub(crate) mod tests;
mod validate;

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use ferry_node::local::Shape;
use ferry_wire::config::{Autoscale, Limits, Timeouts, TimingConfig};
use ferry_wire::event::Moment;
use ferry_wire::{ConfigFile, InstanceId, SwitchId};
use serde::{Deserialize, Serialize};

use crate::hooks::protocol::Impairment;
use crate::traffic::Detour;

pub use ferry_node::local::{Disk, LOG_MEMBERS};
pub use read::ScenarioError;

/// A scenario that has been read and found possible.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    /// Of measured traffic, counted from the moment that all flows are open.
    pub duration: Duration,
    pub tier: Tier,
    pub traffic: Traffic,
    pub fabric: Fabric,
    pub steps: Vec<Step>,
    pub expect: Expect,
}

impl Scenario {
    /// The least and the most by which this switch is late. The seed says which of the first are the stragglers.
    pub fn update_lag(&self, switch: SwitchId) -> (Duration, Duration) {
        let Fabric { switch_update_lag: [least, most], stragglers } = self.fabric;
        let place = self.seed.wrapping_add(switch.0.into()) % u64::from(self.tier.switches);
        if place < stragglers.count.into() && switch.0 < self.tier.switches {
            (stragglers.lag, stragglers.lag)
        } else {
            (*least, *most)
        }
    }

    /// The tier's first switches, and all that steps add. Their ids are below this.
    pub fn switches_ever(&self) -> u16 {
        let added = |step: &Step| if let Action::Switches { add, .. } = step.action { add } else { 0 };
        self.steps.iter().map(added).fold(self.tier.switches, u16::saturating_add)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tier {
    pub instances: u16,
    pub spares: u16,
    /// Threads in each instance.
    #[serde(default = "one")]
    pub workers: u16,
    pub switches: u16,
    pub coordinators: u8,
    pub public_ips: u32,
    pub vips: u32,
    pub backends_per_vip: u32,
    /// Named tenants, each with a /24 of the NAT's clients. Any clients beyond those are the default tenant's.
    #[serde(default)]
    pub tenants: u32,
    /// Whether the instances keep the NAT log, for which each new NAT flow then waits.
    #[serde(default)]
    pub nat_log: bool,
    pub max_flows_per_instance: Option<u64>,
    pub move_buffer: Option<ByteSize>,
    #[serde(default = "default_udp_timeout", with = "humantime_serde")]
    pub udp_timeout: Duration,
    #[serde(default = "default_hold_down", with = "humantime_serde")]
    pub port_hold_down: Duration,
    #[serde(default = "default_mtu")]
    pub mtu: u16,
    #[serde(default)]
    pub timing: TimingConfig,
    #[serde(default)]
    pub fabric: FabricKind,
    pub autoscale: Option<Autoscale>,
    /// What each packet costs a worker on top of what it would, so that any machine can overload a tier.
    #[serde(default, with = "humantime_serde")]
    pub extra_work: Duration,
}

impl Tier {
    pub fn shape(&self) -> Shape {
        let Self { instances, spares, workers, coordinators, .. } = *self;
        Shape { instances, spares, workers, coordinators }
    }

    pub fn timeouts(&self) -> Timeouts {
        Timeouts { udp: self.udp_timeout, port_hold_down: self.port_hold_down, ..Timeouts::default() }
    }

    pub fn limits(&self) -> Limits {
        let default = Limits::default();
        Limits {
            max_flows_per_instance: self.max_flows_per_instance.unwrap_or(default.max_flows_per_instance),
            move_buffer: self.move_buffer.unwrap_or(default.move_buffer),
            ..default
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    pub flows: u64,
    pub new_per_second: u64,
    pub pps: u64,
    pub nat_share: f64,
    pub udp_share: f64,
    pub reply_share: f64,
    pub flow_zipf: f64,
    pub clients: u32,
    pub client_zipf: f64,
    pub servers: u32,
    pub server_zipf: f64,
    /// Inner IP bytes, and a weight.
    pub sizes: Vec<(u16, u32)>,
    #[serde(default)]
    pub elephants: Elephants,
    #[serde(default)]
    pub idle_share: f64,
    #[serde(default)]
    pub same_switch_both_ways: bool,
    #[serde(default)]
    pub edge: Edge,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Elephants {
    pub count: u32,
    pub pps_each: u64,
}

/// What carries packets between the tier's nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum FabricKind {
    /// Shared memory within a host, and UDP between hosts.
    #[default]
    Rings,
    Udp,
    /// Every other switch keeps to UDP.
    Mixed,
}

/// How packets travel between the endpoints and the tier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Edge {
    #[default]
    Vxlan,
    Bundled,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fabric {
    /// The least and the most.
    pub switch_update_lag: [humantime_serde::Serde<Duration>; 2],
    pub stragglers: Stragglers,
}

impl Default for Fabric {
    fn default() -> Self {
        Self { switch_update_lag: [Duration::ZERO.into(); 2], stragglers: Stragglers::default() }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stragglers {
    pub count: u16,
    #[serde(with = "humantime_serde")]
    pub lag: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expect {
    #[serde(with = "humantime_serde")]
    pub rescale_within: Option<Duration>,
    #[serde(with = "humantime_serde")]
    pub max_pause: Option<Duration>,
    pub outcome: Expected,
    pub refusals: bool,
    /// Whether switches may shed packets for an overloaded worker.
    pub shedding: bool,
    /// For every packet. An overloaded worker's have it in place of `max_pause`.
    #[serde(with = "humantime_serde")]
    pub max_delay: Option<Duration>,
    pub min_aborted_moves: u32,
    /// How many times some host is harmed in each way, from outside.
    pub power_losses: u16,
    pub partitions: u16,
}

/// The outcomes that an operation may have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Expected {
    #[default]
    Complete,
    /// Any outcome at all, so long as there is one.
    CompleteOrRolledBack,
    RolledBack,
    Rejected,
    Replaced,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Step {
    pub trigger: Trigger,
    pub action: Action,
    /// Overrides [`Expect::outcome`] for the operation that this step begins, or else strikes.
    pub outcome: Option<Expected>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Trigger {
    At(Duration),
    When { moment: Moment, after: Duration },
}

impl Trigger {
    pub fn earliest(self) -> Duration {
        let (Self::At(time) | Self::When { after: time, .. }) = self;
        time
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub enum Action {
    Scale {
        to: u16,
    },
    Drain {
        target: Target,
    },
    Rebalance,
    Cancel,
    Traffic(Ramp),
    ShiftHotFlows,
    Reroute {
        share: f64,
    },
    Backends {
        vip: u32,
        add: u32,
        remove: u32,
    },
    Addresses {
        add: u32,
        retire: u32,
    },
    Replace {
        by: Means,
    },
    Upgrade,
    RotateKeys,
    Terminate {
        target: Target,
        restart_after: Option<Duration>,
    },
    Switches {
        add: u16,
        remove: u16,
    },
    SynFlood {
        pps: u64,
        lasts: Duration,
    },
    Garbage {
        pps: u64,
        lasts: Duration,
    },
    Kill {
        target: Target,
        restart_after: Option<Duration>,
        disk: Disk,
    },
    Pause {
        target: Target,
        lasts: Duration,
    },
    /// `from` is none for everything else.
    Partition {
        target: Target,
        from: Option<Target>,
        lasts: Duration,
        one_way: bool,
    },
    Impair {
        target: Target,
        from: Option<Target>,
        lasts: Duration,
        how: Impairment,
    },
    /// `impair` with `from = "edge"`.
    Lengthen {
        target: Target,
        lasts: Duration,
        detour: Detour,
    },
}

impl Action {
    /// What `do` says in the file.
    pub fn verb(&self) -> &'static str {
        match self {
            Self::Scale { .. } => "scale",
            Self::Drain { .. } => "drain",
            Self::Rebalance => "rebalance",
            Self::Cancel => "cancel",
            Self::Traffic(_) => "traffic",
            Self::ShiftHotFlows => "shift_hot_flows",
            Self::Reroute { .. } => "reroute",
            Self::Backends { .. } => "backends",
            Self::Addresses { .. } => "addresses",
            Self::Upgrade => "upgrade",
            Self::RotateKeys => "rotate_keys",
            Self::Replace { .. } => "replace",
            Self::Terminate { .. } => "terminate",
            Self::Switches { .. } => "switches",
            Self::SynFlood { .. } => "syn_flood",
            Self::Garbage { .. } => "garbage",
            Self::Kill { .. } => "kill",
            Self::Pause { .. } => "pause",
            Self::Partition { .. } => "partition",
            Self::Impair { .. } | Self::Lengthen { .. } => "impair",
        }
    }

    /// Its `target` and then its `from`, as far as it has them.
    pub fn targets(&self) -> impl Iterator<Item = Target> + use<> {
        let named = match *self {
            Self::Drain { target }
            | Self::Terminate { target, .. }
            | Self::Lengthen { target, .. }
            | Self::Kill { target, .. }
            | Self::Pause { target, .. } => [Some(target), None],
            Self::Partition { target, from, .. } | Self::Impair { target, from, .. } => [Some(target), from],
            _ => [None, None],
        };
        named.into_iter().flatten()
    }

    /// Whether it cuts or impairs a link that has a member of the log at either end.
    pub fn harms_the_logs_links(&self) -> bool {
        let (Self::Partition { target, from, .. } | Self::Impair { target, from, .. }) = *self else {
            return false;
        };
        let coordinates = matches!(target, Target::Leader | Target::Follower | Target::Coordinators);
        target.is_in_the_log() || from.map_or(coordinates, Target::is_in_the_log)
    }

    pub fn is_operation(&self) -> bool {
        matches!(self, Self::Scale { .. } | Self::Drain { .. } | Self::Rebalance)
    }
}

/// New values for the traffic, reached in a straight line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ramp {
    pub pps: Option<u64>,
    pub new_per_second: Option<u64>,
    pub flows: Option<u64>,
    pub flow_zipf: Option<f64>,
    pub over: Duration,
}

/// How every instance is replaced in turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Means {
    /// As `ferry roll` does it.
    Command,
    /// By a supervisor that only stops each and starts it again.
    Sigterm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Target {
    Source,
    Destination,
    Leader,
    Follower,
    Coordinators,
    Log,
    LogLeader,
    LogMajority,
    Switches,
    Spares,
    BusiestInstance,
    Instance(InstanceId),
    Switch(SwitchId),
}

impl Target {
    const NAMED: [(&str, Self); 11] = [
        ("source", Self::Source),
        ("destination", Self::Destination),
        ("leader", Self::Leader),
        ("follower", Self::Follower),
        ("coordinators", Self::Coordinators),
        ("log", Self::Log),
        ("log_leader", Self::LogLeader),
        ("log_majority", Self::LogMajority),
        ("switches", Self::Switches),
        ("spares", Self::Spares),
        ("busiest_instance", Self::BusiestInstance),
    ];

    pub fn is_in_the_log(self) -> bool {
        matches!(self, Self::Log | Self::LogLeader | Self::LogMajority)
    }
}

impl FromStr for Target {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let target = match text.split_once(':').map(|(kind, number)| (kind, number.parse())) {
            Some(("instance", Ok(number))) => Some(Self::Instance(InstanceId(number))),
            Some(("switch", Ok(number))) => Some(Self::Switch(SwitchId(number))),
            _ => Self::NAMED.iter().find(|(name, _)| *name == text).map(|(_, target)| *target),
        };
        target.ok_or_else(|| {
            let names = Self::NAMED.map(|(name, _)| name).join(", ");
            format!("\"{text}\" is not a target; use {names}, instance:N or switch:N")
        })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Instance(id) => write!(f, "instance:{id}"),
            Self::Switch(id) => write!(f, "switch:{id}"),
            _ => {
                Self::NAMED.iter().filter(|(_, target)| target == self).try_for_each(|(name, _)| f.pad(name))
            }
        }
    }
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Target> for String {
    fn from(target: Target) -> Self {
        target.to_string()
    }
}

fn one() -> u16 {
    1
}

fn default_udp_timeout() -> Duration {
    Timeouts::default().udp
}

fn default_hold_down() -> Duration {
    Timeouts::default().port_hold_down
}

fn default_mtu() -> u16 {
    ConfigFile::default().mtu
}
