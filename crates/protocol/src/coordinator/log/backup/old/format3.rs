//! The log as formats 1 to 3 laid it out, and how that becomes [format 6](super::format6). **This never changes.**
//!
//! Format 2 added a few fields, and format 3 changed only messages.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use serde::{Deserialize, Deserializer};

use super::format6::{
    self as next, Abort, Applicant, Config, Connectionless, Epoch, Former, Goal, Head, Hold, Identity,
    InstanceId, KnownSwitch, Member, Move, NodeId, OpenMove, OperationId, Outcome, Owner, Placement, Receipt,
    Receipts, Rollout, SlotId, SwitchId, Version, Voters,
};
use super::{Log, Unreadable, decode_whole};

/// Format 1 allowed less than this.
const MIN_HOLD_DEADLINE: Duration = Duration::from_millis(20);

pub fn read<const F: u8>(bytes: &[u8]) -> Result<Log, Unreadable> {
    let Backup::<F> { head, snapshot, batches } = decode_whole(F, bytes)?;
    let cluster = snapshot.map(|(_, bytes)| decode_whole(F, &bytes)).transpose()?;
    let (identity, _term, _leader, _nonce, index, _beat, _deaf) = head;
    Ok(renew(Head { identity, index, ..Head::default() }, cluster, batches))
}

pub fn renew<const F: u8>(head: Head, cluster: Option<ClusterState<F>>, batches: Vec<Batch<F>>) -> Log {
    let renew = |Batch { unix_us, records }| next::Batch {
        unix_us,
        records: records.into_iter().map(Record::renew).collect(),
    };
    Log { head, cluster: cluster.map(ClusterState::renew), batches: batches.into_iter().map(renew).collect() }
}

/// A field that came with format 2. In format 1 it takes no bytes, and has its default.
pub struct Since2<T, const F: u8>(pub T);

impl<'de, T: Default + Deserialize<'de>, const F: u8> Deserialize<'de> for Since2<T, F> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if F < 2 { Ok(T::default()) } else { T::deserialize(from) }.map(Self)
    }
}

#[derive(Deserialize)]
struct Backup<const F: u8> {
    head: (Option<Identity>, u64, u8, u64, u64, u64, bool),
    snapshot: Option<(u64, Vec<u8>)>,
    batches: Vec<Batch<F>>,
}

#[derive(Deserialize)]
pub struct Batch<const F: u8> {
    pub unix_us: u64,
    pub records: Vec<Record<F>>,
}

#[derive(Deserialize)]
pub enum Record<const F: u8> {
    Founded(u64, Config),
    Configured(Config),
    Spread,
    TimeoutsFell,
    Health(BTreeSet<SocketAddrV4>),
    Joined(NodeId, Applicant),
    Fenced(Owner),
    Leaving(Owner),
    Left(Owner),
    Forgot(SwitchId),
    SwitchLeft(SwitchId),
    VotersProposed(BTreeSet<SwitchId>),
    VotersAdopted,
    VotersExpired(Version),
    Expired(Owner),
    Inherited(Epoch, Owner, Vec<SlotId>),
    Began(Goal, u16, Option<String>),
    Ended(OperationId, Outcome, Option<String>),
    Cancelled,
    Answered(Receipt),
    Wanted(u16, String),
    Planned(Move),
    Granted(Epoch),
    Flipped(Epoch, u64, u32, Since2<Option<SocketAddr>, F>),
    RolledBack(Epoch, Abort, Since2<u32, F>),
    Preceded(Predecessor<F>),
    Stopped(SwitchId),
}

impl<const F: u8> Record<F> {
    fn renew(self) -> next::Record {
        use next::Record as New;

        match self {
            Self::Founded(tier, config) => New::Founded { tier, config: renew_config(config) },
            Self::Configured(config) => New::Configured { config: renew_config(config) },
            Self::Spread => New::Spread,
            Self::TimeoutsFell => New::TimeoutsFell,
            Self::Health(down) => New::Health { down },
            Self::Joined(node, applicant) => New::Joined { node, applicant },
            Self::Fenced(owner) => New::Fenced { owner },
            Self::Leaving(owner) => New::Leaving { owner },
            Self::Left(owner) => New::Left { owner },
            Self::Forgot(switch) => New::Forgot { switch },
            Self::SwitchLeft(switch) => New::SwitchLeft { switch },
            Self::VotersProposed(switches) => New::VotersProposed { switches },
            Self::VotersAdopted => New::VotersAdopted,
            Self::VotersExpired(proposed) => New::VotersExpired { proposed },
            Self::Expired(owner) => New::Expired { owner },
            Self::Inherited(epoch, successor, slots) => New::Inherited { epoch, successor, slots },
            Self::Began(goal, instances, key) => New::Began { goal, instances, key },
            Self::Ended(operation, outcome, reason) => New::Ended { operation, outcome, reason },
            Self::Cancelled => New::Cancelled,
            Self::Answered(receipt) => New::Answered(receipt),
            Self::Wanted(instances, why) => New::Wanted { instances, why },
            Self::Planned(of) => New::Planned(of),
            Self::Granted(epoch) => New::Granted { epoch },
            Self::Flipped(epoch, flows, held_us, Since2(unconfirmed_by)) => {
                New::Flipped { epoch, flows, hold: Hold { held_us, unconfirmed_by } }
            }
            Self::RolledBack(epoch, why, Since2(held_us)) => New::RolledBack { epoch, why, held_us },
            Self::Preceded(predecessor) => New::Preceded(predecessor.renew()),
            Self::Stopped(switch) => New::Stopped { switch },
        }
    }
}

/// A value that is no longer allowed becomes the nearest that is.
fn renew_config(mut config: Config) -> Config {
    config.timing.hold_deadline.0 = config.timing.hold_deadline.0.max(MIN_HOLD_DEADLINE);
    config
}

#[derive(Deserialize)]
pub struct Predecessor<const F: u8> {
    switches: BTreeSet<KnownSwitch>,
    lease: Duration,
    timeouts: Connectionless,
    public: Since2<Vec<Ipv4Addr>, F>,
}

impl<const F: u8> Predecessor<F> {
    fn renew(self) -> next::Predecessor {
        let Self { switches, lease, timeouts, public: Since2(public) } = self;
        next::Predecessor { switches, lease, timeouts, public }
    }
}

#[derive(Deserialize)]
pub struct ClusterState<const F: u8> {
    pub table: RoutingTable,
    pub next_epoch: Epoch,
    pub moves: BTreeMap<Epoch, OpenMove>,
    pub fenced: BTreeMap<Owner, Version>,
    pub last_switch: SwitchId,
    pub former_voters: Vec<Former>,
    pub takeover: Option<(Predecessor<F>, BTreeSet<KnownSwitch>, u32)>,
    pub holdings: BTreeMap<Owner, u32>,
    pub placed: Version,
    pub emptied: BTreeMap<Owner, Version>,
    pub leaving: BTreeSet<Owner>,
    pub keep: Option<u16>,
    pub wanted: Option<(u16, String, Since2<u64, F>, bool)>,
    pub cordoned: BTreeMap<InstanceId, u32>,
    pub rollout: Option<Rollout>,
    pub operations: Vec<Operation<F>>,
    pub receipts: Receipts,
    pub past_moves: Vec<PastMove<F>>,
}

impl<const F: u8> ClusterState<F> {
    fn renew(self) -> next::ClusterState {
        next::ClusterState {
            table: self.table.renew(),
            next_epoch: self.next_epoch,
            moves: self.moves,
            fenced: self.fenced,
            last_switch: self.last_switch,
            former_voters: self.former_voters,
            takeover: self.takeover.map(|(from, stopped, revision)| next::Takeover {
                from: from.renew(),
                stopped,
                revision,
            }),
            holdings: self.holdings,
            placed: self.placed,
            emptied: self.emptied,
            leaving: self.leaving,
            keep: self.keep,
            wanted: self.wanted.map(|(instances, why, Since2(why_unix_us), by_operator)| next::Wanted {
                instances,
                why,
                why_unix_us,
                by_operator,
            }),
            cordoned: self.cordoned,
            rollout: self.rollout.map(|rollout| Rollout { wanted: renew_config(rollout.wanted), ..rollout }),
            operations: self.operations.into_iter().map(Operation::renew).collect(),
            receipts: self.receipts,
            past_moves: self.past_moves.into_iter().map(PastMove::renew).collect(),
            ..Default::default()
        }
    }
}

#[derive(Deserialize)]
pub struct RoutingTable {
    pub identity: Identity,
    pub version: Version,
    pub config: Config,
    pub configured: Version,
    pub down: BTreeSet<SocketAddrV4>,
    pub retired_vips: Vec<SocketAddrV4>,
    pub members: BTreeMap<NodeId, Member>,
    pub voters: Voters,
    pub next_voters: Option<Voters>,
    pub slots: Vec<Placement>,
    pub deaths: Vec<u8>,
    pub longest: Connectionless,
}

impl RoutingTable {
    fn renew(self) -> next::RoutingTable {
        next::RoutingTable {
            identity: self.identity,
            version: self.version,
            config: renew_config(self.config),
            configured: self.configured,
            down: self.down,
            retired_vips: self.retired_vips,
            members: self.members,
            voters: self.voters,
            next_voters: self.next_voters,
            slots: self.slots,
            deaths: self.deaths,
            longest: self.longest,
            ..Default::default()
        }
    }
}

#[derive(Deserialize)]
pub struct Operation<const F: u8> {
    id: OperationId,
    goal: Goal,
    instances: u16,
    key: Option<String>,
    outcome: Option<Outcome>,
    reason: Option<String>,
    slots_moved: u32,
    slots_left: u32,
    flows_moved: u64,
    aborted_moves: u32,
    unconfirmed_moves: Since2<u32, F>,
    unconfirmed_by: Since2<Vec<SocketAddr>, F>,
    longest_hold_us: u32,
    began_unix_us: u64,
    last_flip_unix_us: Option<u64>,
    ended_unix_us: Option<u64>,
}

impl<const F: u8> Operation<F> {
    fn renew(self) -> next::Operation {
        next::Operation {
            id: self.id,
            goal: self.goal,
            instances: self.instances,
            key: self.key,
            outcome: self.outcome,
            reason: self.reason,
            slots_moved: self.slots_moved,
            slots_left: self.slots_left,
            flows_moved: self.flows_moved,
            aborted_moves: self.aborted_moves,
            unconfirmed_moves: self.unconfirmed_moves.0,
            unconfirmed_by: self.unconfirmed_by.0,
            longest_hold_us: self.longest_hold_us,
            began_unix_us: self.began_unix_us,
            last_flip_unix_us: self.last_flip_unix_us,
            ended_unix_us: self.ended_unix_us,
        }
    }
}

#[derive(Deserialize)]
pub struct PastMove<const F: u8> {
    of: Move,
    closed_unix_us: u64,
    aborted: Option<Abort>,
    flows: u64,
    held_us: u32,
    unconfirmed_by: Since2<Option<SocketAddr>, F>,
}

impl<const F: u8> PastMove<F> {
    fn renew(self) -> next::PastMove {
        let Self { of, closed_unix_us, aborted, flows, held_us, unconfirmed_by: Since2(unconfirmed_by) } =
            self;
        next::PastMove { of, closed_unix_us, aborted, flows, held_us, unconfirmed_by }
    }
}
