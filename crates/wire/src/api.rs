//! What an operator can ask of a coordinator, and the answers.

use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::config::{Connectionless, VipEdit, VipName};
pub use crate::config_change::ConfigChange;
use crate::confirmation::{Confirmation, Review};
pub use crate::failover::ForeignNode;
use crate::log::{Abort, Move};
use crate::problems::Problem;
use crate::selector::Selector;
use crate::survey::{Answer, Query};
use crate::table::Version;
use crate::tenant::{TenantEdit, TenantStatus};
use crate::view::{Overview, SlotMap};
use crate::{Config, ConfigFile, CoordinatorId, Identity, Incarnation, InstanceId, Side, SlotId, SwitchId};

/// Operations are numbered from 1.
pub type OperationId = u64;

/// Each that asks for a change has an idempotency `key`. Sent again with that, it gets the same verdict and
/// changes nothing more. Any other request with that key is rejected.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub enum Request {
    /// Founds a tier on a log that holds none. Answers with the status.
    Init {
        config: Box<ConfigFile>,
        old_tier: OldTier,
        /// Where the old tier's were longer than those of `config`.
        old_timeouts: Connectionless,
        /// The tier's name, and its hash key if the file has none. Each try draws its own.
        #[serde(skip)]
        random: [u64; 3],
        key: Option<String>,
    },
    /// Starts an operation in place of any that runs, and answers once the log has it.
    Begin {
        goal: Goal,
        /// Even if it leaves too few workers for the load, or moves flows to an instance that a next hop ignores.
        force: bool,
        key: Option<String>,
    },
    /// Says what `Begin` would move.
    DryRun(Goal),
    /// Lists the VIPs, with the health of their backends.
    Vips,
    /// Has the running operation start no more moves, and answers with it. It ends once its open ones close.
    Cancel {
        key: Option<String>,
    },
    /// Makes a newer format the active one. Answers with the status.
    Finalize {
        format: u8,
        key: Option<String>,
    },
    Upgrade,
    Operation(OperationId),
    Status,
    History,
    Slots,
    Overview,
    /// What each tenant and VIP has sent, received and been refused.
    Traffic,
    /// Passed on to that node. If it does not answer, nobody does.
    Query(crate::NodeId, Box<Query>),
    Config,
    /// Replaces the configuration.
    Configure {
        config: Box<Config>,
        terms: ChangeTerms,
        key: Option<String>,
    },
    /// Answers as `Configure` would now, and changes nothing.
    CheckConfig {
        config: Box<Config>,
        terms: ChangeTerms,
    },
    /// What each named tenant uses.
    Tenants,
    /// Adds, replaces or removes one tenant. Answers with the status.
    SetTenant {
        edit: Box<TenantEdit>,
        terms: ChangeTerms,
        key: Option<String>,
    },
    /// Adds or changes one VIP.
    EditVip {
        name: Box<VipName>,
        edit: Box<VipEdit>,
        terms: ChangeTerms,
        key: Option<String>,
    },
    /// Removes these backends of a VIP or, if there are none, the VIP. Their flows end.
    RemoveVip {
        name: VipName,
        backends: Vec<SocketAddr>,
        /// Whether the name may fit two VIPs, or none.
        all: bool,
        author: Option<String>,
        key: Option<String>,
    },
    /// Notes the `outcome` of a kill. With None it only asks whether one was noted under this key.
    Kill {
        select: Box<Selector>,
        slots: Option<BTreeSet<SlotId>>,
        #[serde(skip)]
        outcome: Option<Killed>,
        key: Option<String>,
    },
    /// Takes a switch out of the table, on the operator's word that it is not running. Answers with the status.
    Forget {
        switch: SwitchId,
        key: Option<String>,
    },
    /// Takes the operator's word that an instance which has failed is not merely paused. Answers with the status.
    ForgetInstance {
        instance: InstanceId,
        key: Option<String>,
    },
    /// Says whether the tier waits for `Confirm`, and what the choices are.
    Review,
    /// Lets a tier go on that waits for the operator's word. Answers with the status.
    Confirm {
        confirmation: Confirmation,
        key: Option<String>,
    },
}

/// What a request to end flows came to.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Killed {
    pub flows: u64,
    /// Whether it reached every slot that it was for.
    pub is_complete: bool,
}

/// The conditions on which a configuration is replaced, and who asks for that.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ChangeTerms {
    /// If given, nothing changes unless the configuration still has this [revision](Config::revision).
    pub revision: Option<String>,
    /// Even if the change would drop live traffic.
    pub force: bool,
    pub author: Option<String>,
    /// The open flows that the change would end, one line for each port. Each try looks for them afresh.
    #[serde(skip)]
    pub harms: Vec<String>,
}

impl ChangeTerms {
    /// Whatever the configuration is now, and whatever the change does to traffic.
    pub fn forced() -> Self {
        Self { force: true, ..Self::default() }
    }
}

impl Request {
    pub fn key(&self) -> Option<&str> {
        match self {
            Self::Init { key, .. }
            | Self::Begin { key, .. }
            | Self::Cancel { key }
            | Self::Finalize { key, .. }
            | Self::Configure { key, .. }
            | Self::SetTenant { key, .. }
            | Self::EditVip { key, .. }
            | Self::RemoveVip { key, .. }
            | Self::Kill { key, .. }
            | Self::Confirm { key, .. }
            | Self::ForgetInstance { key, .. }
            | Self::Forget { key, .. } => key.as_deref(),
            Self::DryRun(_)
            | Self::CheckConfig { .. }
            | Self::Operation(_)
            | Self::Upgrade
            | Self::Review
            | Self::Vips
            | Self::Status
            | Self::History
            | Self::Slots
            | Self::Tenants
            | Self::Overview
            | Self::Traffic
            | Self::Query(..)
            | Self::Config => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Response {
    Tenants(Vec<TenantStatus>),
    Traffic(crate::traffic::Traffic),
    Operation(Operation),
    Plan(Plan),
    Vips(Vec<crate::config::VipStatus>),
    Upgrade(crate::format::Upgrade),
    Review(Review),
    Status(Box<Status>),
    History(History),
    Slots(SlotMap),
    Overview(Box<Overview>),
    Answer(Answer),
    Config(Box<Config>),
    /// What a request for one VIP has changed, if anything. Only the first answer has the lines: the log does not keep them.
    Differences(Option<Vec<String>>),
    /// None if no kill has had that key.
    Killed(Option<Killed>),
    /// Nothing was changed, for this reason.
    Rejected(String),
    /// Ask the leader, or ask again soon. A change that was asked for may or may not be in the log.
    NotLeading(Option<CoordinatorId>),
}

/// The operator's word on what served a new tier's addresses before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OldTier {
    /// Nothing did.
    None,
    /// A tier did, and none of its switches and instances still runs in it.
    Stopped,
}

/// What an operation is to bring about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Goal {
    /// Serve from this many instances.
    Scale(u16),
    /// Empty this instance.
    Drain(InstanceId),
    /// Give this spare its share, beside those that serve.
    Fill(InstanceId),
    Rebalance,
    /// Serve from this many instances or from all that can, and fill more as they join. The leader begins
    /// this by itself when the tier is not at its wanted size, or an instance asks to leave.
    Keep(u16),
    /// Serve evenly from this many instances, and from none that an operator has drained. Only the leader's
    /// autoscaler begins this.
    Autoscale {
        instances: u16,
        why: String,
    },
}

impl Goal {
    /// Whether it is of a kind that the leader begins by itself.
    pub fn is_automatic(&self) -> bool {
        matches!(self, Self::Keep(_) | Self::Autoscale { .. })
    }

    pub fn is_autoscale(&self) -> bool {
        matches!(self, Self::Autoscale { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Complete,
    /// It was cancelled, or could no longer reach its goal. Moves that had flipped stay flipped. Unless it was
    /// cancelled, the tier goes on working towards the wanted size.
    RolledBack,
    Replaced,
}

/// One run towards a goal, from its beginning in the log to its end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Operation {
    #[schema(value_type = u64)]
    pub id: OperationId,
    pub goal: Goal,
    /// How many instances will serve when it is complete.
    pub instances: u16,
    pub key: Option<String>,
    /// None while it runs.
    pub outcome: Option<Outcome>,
    pub reason: Option<String>,
    /// This and the other counts are of the moves that closed while it ran, whichever operation began them.
    pub slots_moved: u32,
    /// The leader's estimate, while it runs.
    pub slots_left: u32,
    pub flows_moved: u64,
    pub aborted_moves: u32,
    /// The moves that were released without a next hop's answer. They kept order as far as that next hop only if
    /// it answered within half a second more, or the paths to it differ by less than `hold_deadline`.
    pub unconfirmed_moves: u32,
    /// The first few of those next hops.
    #[schema(value_type = Vec<String>)]
    pub unconfirmed_by: Vec<SocketAddr>,
    /// Whether it ended in a release or an abort.
    pub longest_hold_us: u32,
    pub began_unix_us: u64,
    pub last_flip_unix_us: Option<u64>,
    pub ended_unix_us: Option<u64>,
    /// The plan's `warning`. Only the answer to the request that begins the operation has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}

impl Operation {
    pub fn new(id: OperationId, goal: Goal, instances: u16, key: Option<String>, began_unix_us: u64) -> Self {
        Self {
            id,
            goal,
            instances,
            key,
            outcome: None,
            reason: None,
            slots_moved: 0,
            slots_left: 0,
            flows_moved: 0,
            aborted_moves: 0,
            unconfirmed_moves: 0,
            unconfirmed_by: Vec::new(),
            longest_hold_us: 0,
            began_unix_us,
            last_flip_unix_us: None,
            ended_unix_us: None,
            warning: None,
        }
    }
}

/// What an operation would move, if it began now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Plan {
    pub serving: Vec<InstanceId>,
    pub transfers: Vec<PlannedTransfer>,
    /// How it would overload the tier. If so, it is begun only by force.
    pub overload: Option<String>,
    /// Which next hops do not answer instances that it would move flows to. If any, it is begun only by force.
    #[serde(default)]
    pub ignored: Option<String>,
    /// Which next hops answer pings so late that the moves will delay their packets by over 50 ms. It needs no force.
    #[serde(default)]
    pub warning: Option<String>,
}

impl Plan {
    /// The refusal of an operation that would do this harm.
    pub fn needs_force(harm: &str) -> String {
        format!("{harm}; to do it anyway, give --force, or ?force=true in the API")
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PlannedTransfer {
    pub from: InstanceId,
    pub to: InstanceId,
    pub slots: u32,
    pub flows: u64,
    pub packets_per_s: u64,
}

/// The tier as its leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// What is wrong with the tier, worst first. It is empty if all is well.
    #[serde(default)]
    pub problems: Vec<Problem>,
    /// The leader's clock.
    #[serde(default)]
    pub unix_us: u64,
    /// Those of the last hour, oldest first.
    #[serde(default)]
    pub failovers: Vec<Failover>,
    /// The format of its messages and its log. Only nodes of one format work together. Before 4 it was not given.
    #[serde(default)]
    pub format: u8,
    pub identity: Identity,
    pub leader: CoordinatorId,
    pub term: u64,
    #[schema(value_type = u64)]
    pub version: Version,
    pub slots: u32,
    /// Slots whose owner is fenced, or that have had none yet.
    pub orphaned_slots: u32,
    pub ports: u64,
    pub ports_used: u64,
    /// What went no further in the last second or so: harm first, and then strays.
    pub discarded: Vec<Discarded>,
    /// Up to ten named tenants: those that their quotas are refusing, and then those with the most ports.
    #[serde(default)]
    pub tenants: Vec<TenantStatus>,
    pub instances: Vec<InstanceStatus>,
    pub switches: Vec<SwitchStatus>,
    /// How many the configuration says that there should be.
    pub expected_switches: u16,
    pub quorum: Quorum,
    /// The witnesses that have not stored the log's position, if moves, failovers and joins have waited a lease for that.
    #[serde(default)]
    pub awaited_witnesses: Vec<SwitchId>,
    pub moves: Vec<Move>,
    pub awaited: Awaited,
    /// The backends that fail their health checks.
    #[schema(value_type = Vec<String>)]
    pub down: Vec<SocketAddr>,
    /// The edge peers that may use the VNI of any side.
    #[schema(value_type = Vec<String>)]
    pub unbound_peers: Vec<IpNet>,
    /// The one that runs, or else the last.
    pub operation: Option<Operation>,
    /// The pairs of instances between which its moves kept aborting, as far as this leader saw.
    pub failing_pairs: Vec<[InstanceId; 2]>,
    #[serde(default)]
    pub size: SizeStatus,
    /// None unless the tier sizes itself.
    pub autoscale: Option<AutoscaleStatus>,
    /// None unless some instance is out of reach, and the leader is holding its failover back.
    pub failover_held: Option<crate::failover::FailoverHold>,
    /// The nodes of other tiers or histories that have been heard within a lease.
    pub foreign: Vec<ForeignNode>,
    /// Why no slot would be dealt out just now, to a first owner or to a successor.
    pub obstacle: Option<String>,
}

/// The packets that go no further for one reason, over all the switches and instances.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Discarded {
    pub fate: Fate,
    /// As the metrics label it.
    pub reason: String,
    pub per_s: u64,
    /// The fault is in the packets: they are malformed, say, or belong to no flow.
    pub stray: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// Turned away in silence by a switch, for a worker that is overloaded.
    Shed,
    /// Answered with a reset or an ICMP error.
    Refused,
    Dropped,
}

impl Status {
    /// How many instances have slots.
    pub fn serving(&self) -> usize {
        self.instances.iter().filter(|instance| instance.slots > 0).count()
    }
}

/// The paths to one instance that have the same MTU, which is less than the configured one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NarrowPaths {
    pub mtu: u16,
    pub from_switches: Vec<SwitchId>,
    pub from_instances: Vec<InstanceId>,
}

/// The links to one instance whose network falls short of Ferry's requirements in the same way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UnfitLinks {
    pub fault: LinkFault,
    pub from_switches: Vec<SwitchId>,
}

/// What a switch has seen of the network between it and a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LinkFault {
    /// It does not carry the traffic, though the worker has time for it.
    Slow,
    /// It keeps losing bursts of datagrams, as a queue that is too short does.
    Lossy,
    /// Datagrams overtake each other by so much that they are taken for lost.
    Reordering,
}

/// The size that the tier works towards, with or without the autoscaler, and what keeps it from that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SizeStatus {
    /// How many instances should serve, whether or not so many are running. It is 0 until the first scale.
    pub wanted: u16,
    /// The last reason why the tier came to be at another size.
    pub why: String,
    /// How long ago that was so. It need not be now.
    pub why_age_s: u64,
    /// How many could serve: those that do, and the ready spares that are not cordoned, in back-off, or ignored by a next hop.
    pub available: u16,
    /// Why no operation can take the tier nearer to `wanted`, other than a lack of spares.
    pub obstacle: Option<String>,
    /// The instances whose drain lowered `wanted` by one. To fill one of them raises it again.
    pub drained: Vec<InstanceId>,
    /// The instances that have failed lately, whether or not they are running again.
    pub back_off: Vec<BackOff>,
}

/// An instance that the tier does not fill by itself for now, because it has failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BackOff {
    pub instance: InstanceId,
    pub failed_s_ago: u64,
    /// Counted from when it is running again, or from a later change of leader.
    pub lasts_s: u64,
}

/// What the autoscaler wants, and what keeps the tier from it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AutoscaleStatus {
    pub min: u16,
    pub max: u16,
    /// How many instances should serve, whether or not so many are running.
    pub wanted: u16,
    /// The last reason why the tier came to be at another size.
    pub why: String,
    /// How long ago that was so. It need not be now.
    pub why_age_s: u64,
    /// How many could serve: those that do, and the spares that the tier may fill by itself.
    pub available: u16,
    /// An operator's command stands for now, and `wanted` is what it asked for.
    pub yielding: bool,
    /// Why no operation can take the tier nearer to `wanted`, other than a lack of spares.
    pub obstacle: Option<String>,
}

/// The nodes that keep the configuration from being wholly in force.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Awaited {
    /// These lack a change that switches act on. New public addresses and peers wait for them all, even the unreachable.
    pub switches: Vec<SwitchId>,
    /// These still open connections by an older configuration.
    pub instances: Vec<InstanceId>,
    /// These lack it too, and are not waited for: nobody has heard them for the router's hold time. Each gets it on its return.
    #[serde(default)]
    pub dead_switches: Vec<SwitchId>,
    /// Nodes of a lost log or of another tier may be serving, and those take no change from this log. `switches` then has
    /// the lost log's too, and the status's `obstacle` says what the tier waits for.
    #[serde(default)]
    pub foreign: bool,
}

impl Awaited {
    pub fn is_empty(&self) -> bool {
        self.switches.is_empty() && self.instances.is_empty() && !self.foreign
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct InstanceStatus {
    pub id: InstanceId,
    /// Of its first worker, as is the address.
    pub incarnation: Incarnation,
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// A number that each process draws as it starts. One that is fenced keeps it, under a new incarnation.
    pub process: u32,
    pub workers: u16,
    /// The threads of its process that are not among those, because they have been failed over or have yet to join.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absent_workers: Vec<u16>,
    pub reachable: bool,
    /// The leader hears it, and yet it could not carry a flow.
    pub cut_off: Option<CutOff>,
    /// All its workers have joined and are reachable, and it is neither cut off nor leaving.
    pub ready: bool,
    /// It has had SIGTERM, and will exit once it is empty.
    pub leaving: bool,
    /// The switches that have long had a packet for it that is not processed.
    pub stalled_at: Vec<SwitchId>,
    pub narrow_paths: Vec<NarrowPaths>,
    #[serde(default)]
    pub unfit_links: Vec<UnfitLinks>,
    /// An operator has drained it, so the tier leaves it empty until it is filled or restarted.
    pub cordoned: bool,
    /// A spare has none.
    pub slots: u32,
    pub flows: u64,
    pub packets_per_s: u64,
    /// The share of its workers' time that those take. It is over 1 if they are offered more than they can carry.
    pub busy: f64,
    /// The next hops that answer no barrier ping from one of its workers. Each worker names 64 at most.
    #[schema(value_type = Vec<String>)]
    pub silent_next_hops: Vec<SocketAddr>,
    /// Those of them that do answer an instance that serves. While there are any, it gets more slots only by force.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub ignored_by: Vec<SocketAddr>,
    /// The next hops for which it has lately dropped packets, because its host's link towards them was full.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub full_links: Vec<SocketAddr>,
    /// It refuses new NAT flows, because the disk of its NAT log takes no lines. The tier drains it if it can.
    #[serde(default)]
    pub nat_log_stalled: bool,
}

/// What an instance cannot reach: the switches, or any next hop of one side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CutOff {
    Switches,
    #[schema(value_type = String)]
    NextHops(Side),
}

impl fmt::Display for CutOff {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Switches => write!(f, "cut off from the switches"),
            Self::NextHops(side) => write!(f, "cut off from the next hops to the {side}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SwitchStatus {
    pub id: SwitchId,
    #[schema(value_type = String)]
    pub address: SocketAddr,
    pub reachable: bool,
    #[schema(value_type = u64)]
    pub version: Version,
    /// Whether its renewals count towards a lease.
    pub voter: bool,
    /// It has had SIGTERM, and will exit once its traffic has gone elsewhere.
    pub leaving: bool,
}

/// The switches that keep the instances serving while no coordinator leads.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Quorum {
    pub voters: u16,
    /// How many of them it takes.
    pub majority: u16,
    /// How many of them the leader hears. With fewer than `majority`, traffic may depend on the coordinators.
    pub reachable: u16,
    /// Switches are being added to the voters, or taken out.
    pub changing: bool,
    /// Whether the leader hears enough of the present and recent voters to give a dead instance's slots to successors.
    pub can_fail_over: bool,
}

/// The most recent operations, moves, failovers and changes of configuration, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct History {
    pub operations: Vec<Operation>,
    pub moves: Vec<PastMove>,
    #[serde(default)]
    pub failovers: Vec<Failover>,
    #[serde(default)]
    pub config_changes: Vec<ConfigChange>,
}

/// An instance failed, and others took its slots without their flows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Failover {
    pub instance: InstanceId,
    pub unix_us: u64,
    pub slots: u32,
    pub successors: BTreeSet<InstanceId>,
}

/// A move that has closed, by a flip or a rollback.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PastMove {
    pub of: Move,
    pub closed_unix_us: u64,
    /// None if it flipped.
    pub aborted: Option<Abort>,
    pub flows: u64,
    pub held_us: u32,
    /// A next hop that had not answered its barrier ping by the release, if any had not.
    #[schema(value_type = Option<String>)]
    pub unconfirmed_by: Option<SocketAddr>,
}
