//! The log as formats 4 to 6 laid it out. **These layouts never change**, and they borrow no type from today's code.
//!
//! Each type is read by position, with `Deserialize`, and handed to today's type by name, with `Serialize`. So only
//! attributes for serializing may be added here:
//!
//! | today's type has | write here |
//! | --- | --- |
//! | a new field, with `#[serde(default)]` | nothing |
//! | lost a field | `#[serde(skip_serializing)]` |
//! | renamed a field or a variant | `#[serde(rename(serialize = "new_name"))]` |
//! | given a field another shape | `#[serde(serialize_with = "function")]` |
//! | lost a kind of record | its name in [`Record::is_obsolete`] |

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use ipnet::{IpNet, Ipv4Net};
use serde::{Deserialize, Serialize, Serializer};

/// Hands on an IPv4 address or prefix as one of either family.
fn widen<Wide: Serialize, S: Serializer>(old: &(impl Copy + Into<Wide>), to: S) -> Result<S::Ok, S::Error> {
    (*old).into().serialize(to)
}

fn widen_gateway<S: Serializer>(old: &Option<Ipv4Addr>, to: S) -> Result<S::Ok, S::Error> {
    old.map(IpAddr::V4).serialize(to)
}

fn widen_each<S: Serializer>(old: &[SocketAddrV4], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(old.iter().copied().map(SocketAddr::V4))
}

pub type Version = u64;
pub type Epoch = u32;
pub type SlotId = u32;
pub type SwitchId = u16;
pub type InstanceId = u16;
pub type OperationId = u64;
/// A switch's id, and its address if that is known.
pub type KnownSwitch = (SwitchId, Option<SocketAddr>);

#[derive(Serialize, Deserialize)]
pub struct EdgePeer {
    pub prefix: IpNet,
    pub side: Option<Side>,
}

#[derive(Deserialize)]
pub struct Backup {
    pub head: Head,
    pub snapshot: Option<(u64, Vec<u8>)>,
    pub batches: Vec<Batch>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Head {
    pub identity: Option<Identity>,
    pub term: u64,
    pub leader: u8,
    pub nonce: u64,
    pub index: u64,
    pub beat: u64,
    pub deaf: bool,
    pub wary: bool,
}

#[derive(Deserialize)]
pub struct Batch {
    pub unix_us: u64,
    pub records: Vec<Record>,
}

#[derive(Serialize, Deserialize)]
pub enum Record {
    Founded { tier: u64, config: Config },
    Configured { config: Config },
    Spread,
    TimeoutsFell,
    Health { down: BTreeSet<SocketAddrV4> },
    Joined { node: NodeId, applicant: Applicant },
    Fenced { owner: Owner },
    Leaving { owner: Owner },
    Left { owner: Owner },
    Forgot { switch: SwitchId },
    SwitchLeft { switch: SwitchId },
    VotersProposed { switches: BTreeSet<SwitchId> },
    VotersAdopted,
    VotersExpired { proposed: Version },
    Expired { owner: Owner },
    Inherited { epoch: Epoch, successor: Owner, slots: Vec<SlotId> },
    Began { goal: Goal, instances: u16, key: Option<String> },
    Ended { operation: OperationId, outcome: Outcome, reason: Option<String> },
    Cancelled,
    Answered(Receipt),
    Wanted { instances: u16, why: String },
    Planned(Move),
    Granted { epoch: Epoch },
    Flipped { epoch: Epoch, flows: u64, hold: Hold },
    RolledBack { epoch: Epoch, why: Abort, held_us: u32 },
    Preceded(Predecessor),
    Stopped { switch: SwitchId },
}

impl Record {
    /// Whether today's log has no such record, and loses nothing without it.
    pub fn is_obsolete(&self) -> bool {
        false
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct ClusterState {
    pub table: RoutingTable,
    pub next_epoch: Epoch,
    pub moves: BTreeMap<Epoch, OpenMove>,
    pub fenced: BTreeMap<Owner, Version>,
    pub last_switch: SwitchId,
    pub former_voters: Vec<Former>,
    pub takeover: Option<Takeover>,
    pub holdings: BTreeMap<Owner, u32>,
    pub placed: Version,
    pub emptied: BTreeMap<Owner, Version>,
    pub leaving: BTreeSet<Owner>,
    #[serde(skip_serializing)]
    pub keep: Option<u16>,
    pub wanted: Option<Wanted>,
    pub cordoned: BTreeMap<InstanceId, u32>,
    pub rollout: Option<Rollout>,
    pub revisions: Revisions,
    pub operations: Vec<Operation>,
    pub receipts: Receipts,
    pub past_moves: Vec<PastMove>,
    #[serde(skip_serializing)]
    pub _forgotten_moves: Epoch,
    pub digests: Vec<u32>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct RoutingTable {
    pub identity: Identity,
    pub version: Version,
    pub config: Config,
    pub configured: Version,
    pub announced: Vec<Route>,
    pub down: BTreeSet<SocketAddrV4>,
    #[serde(serialize_with = "widen_each")]
    pub retired_vips: Vec<SocketAddrV4>,
    pub members: BTreeMap<NodeId, Member>,
    pub voters: Voters,
    pub next_voters: Option<Voters>,
    #[serde(serialize_with = "ferry_wire::fixed::serialize")]
    pub slots: Vec<Placement>,
    pub deaths: Vec<u8>,
    pub longest: Connectionless,
    pub digest: u32,
}

/// Both numbers are big-endian.
#[derive(Default, Serialize, Deserialize)]
pub struct Identity {
    pub tier: [u8; 8],
    pub history: [u8; 8],
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NodeId {
    Coordinator(u8),
    Switch(SwitchId),
    Worker(u16),
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Owner {
    worker: u16,
    incarnation: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Member {
    pub incarnation: u32,
    pub applicant: Applicant,
}

#[derive(Serialize, Deserialize)]
pub struct Applicant {
    pub nonce: u64,
    pub process: u32,
    pub address: SocketAddr,
    pub threads: u16,
    pub formats: Formats,
}

#[derive(Serialize, Deserialize)]
pub struct Formats {
    oldest: u8,
    newest: u8,
}

#[derive(Serialize, Deserialize)]
pub struct Placement {
    owner: Owner,
    epoch: Epoch,
    lineage: Epoch,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Voters {
    proposed: Version,
    switches: BTreeSet<SwitchId>,
}

#[derive(Serialize, Deserialize)]
pub struct Former {
    voters: Voters,
    ended: Version,
}

#[derive(Serialize, Deserialize)]
pub struct Move {
    epoch: Epoch,
    source: Owner,
    destination: Owner,
    slots: Vec<SlotId>,
}

#[derive(Serialize, Deserialize)]
pub struct OpenMove {
    of: Move,
    granted: bool,
    operation: OperationId,
}

#[derive(Serialize, Deserialize)]
pub struct PastMove {
    pub of: Move,
    pub closed_unix_us: u64,
    pub aborted: Option<Abort>,
    pub flows: u64,
    pub held_us: u32,
    pub unconfirmed_by: Option<SocketAddr>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Abort {
    Deadline,
    Buffer,
    NoRoom,
    BadState,
    Stalled,
    Asked,
    Fenced,
    Format,
}

#[derive(Serialize, Deserialize)]
pub struct Hold {
    pub held_us: u32,
    pub unconfirmed_by: Option<SocketAddr>,
}

#[derive(Serialize, Deserialize)]
pub struct Takeover {
    pub from: Predecessor,
    pub stopped: BTreeSet<KnownSwitch>,
    pub revision: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Predecessor {
    pub switches: BTreeSet<KnownSwitch>,
    pub lease: Duration,
    pub timeouts: Connectionless,
    pub public: Vec<Ipv4Addr>,
}

#[derive(Serialize, Deserialize)]
pub struct Wanted {
    pub instances: u16,
    pub why: String,
    pub why_unix_us: u64,
    pub by_operator: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Rollout {
    pub wanted: Config,
    pub addresses: usize,
    pub peers: Vec<EdgePeer>,
    pub told: Version,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Revisions {
    for_switches: Version,
    former_vnis: Option<(Version, [u32; 3])>,
}

#[derive(Serialize, Deserialize)]
pub struct Operation {
    pub id: OperationId,
    pub goal: Goal,
    pub instances: u16,
    pub key: Option<String>,
    pub outcome: Option<Outcome>,
    pub reason: Option<String>,
    pub slots_moved: u32,
    pub slots_left: u32,
    pub flows_moved: u64,
    pub aborted_moves: u32,
    pub unconfirmed_moves: u32,
    pub unconfirmed_by: Vec<SocketAddr>,
    pub longest_hold_us: u32,
    pub began_unix_us: u64,
    pub last_flip_unix_us: Option<u64>,
    pub ended_unix_us: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Goal {
    Scale(u16),
    Drain(InstanceId),
    Fill(InstanceId),
    Rebalance,
    Keep(u16),
    Autoscale { instances: u16, why: String },
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Complete,
    RolledBack,
    Replaced,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Receipts {
    changes: Vec<Receipt>,
    others: Vec<Receipt>,
}

#[derive(Serialize, Deserialize)]
pub struct Receipt {
    key: u128,
    request: u128,
    verdict: Verdict,
}

#[derive(Serialize, Deserialize)]
enum Verdict {
    Operation(OperationId),
    Done,
    Needless,
    Refused(String),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Config {
    pub slots: u32,
    pub switches: u16,
    pub hash_key: [u64; 2],
    pub mtu: u16,
    pub edge: Edge,
    pub public: Vec<PublicAddress>,
    pub vips: Vec<Vip>,
    pub timeouts: Timeouts,
    pub limits: Limits,
    pub timing: Timing,
    pub autoscale: Option<Autoscale>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Edge {
    pub tenants_vni: u32,
    pub outside_vni: u32,
    pub backends_vni: u32,
    pub peers: Vec<EdgePeer>,
    pub routes: Vec<Route>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Tenants,
    Outside,
    Backends,
}

#[derive(Serialize, Deserialize)]
pub struct Route {
    pub side: Side,
    #[serde(serialize_with = "widen::<IpNet, _>")]
    pub prefix: Ipv4Net,
    pub via: Vec<SocketAddr>,
    pub mac: [u8; 6],
    pub bundled: bool,
    #[serde(serialize_with = "widen_gateway")]
    pub gateway: Option<Ipv4Addr>,
    pub health_check: bool,
}

#[derive(Serialize, Deserialize)]
pub struct PublicAddress {
    address: Ipv4Addr,
    retired: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Vip {
    #[serde(serialize_with = "widen::<SocketAddr, _>")]
    address: SocketAddrV4,
    backends: Vec<Backend>,
    health_check: bool,
}

#[derive(Serialize, Deserialize)]
struct Backend {
    #[serde(serialize_with = "widen::<SocketAddr, _>")]
    address: SocketAddrV4,
    weight: u16,
}

/// A duration that is stored as text, like `2h 4m`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Span(#[serde(with = "humantime_serde")] pub Duration);

#[derive(Default, Serialize, Deserialize)]
pub struct Timeouts {
    pub udp: Span,
    pub dns_ntp: Span,
    pub icmp: Span,
    pub tcp_established: Span,
    pub tcp_transitory: Span,
    pub port_hold_down: Span,
    pub inherited_ports: Span,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Connectionless {
    pub udp: Span,
    pub dns_ntp: Span,
    pub icmp: Span,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Limits {
    pub max_flows_per_instance: u64,
    pub move_buffer: u64,
    pub switch_store: u64,
    pub switch_store_total: u64,
    pub stray_replies_per_s: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Timing {
    pub lease: Span,
    pub hold_deadline: Span,
    pub health_interval: Span,
    pub linger: Option<Span>,
}

#[derive(Serialize, Deserialize)]
pub struct Autoscale {
    min: u16,
    max: u16,
    target_busy: f64,
    shrink_after: Span,
}
