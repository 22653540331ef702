//! The replicated log: its records, and the two things that a coordinator asks of its store.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use utoipa::ToSchema;

use crate::api::{ConfigChange, Goal, OperationId, Outcome};
use crate::config::Connectionless;
use crate::removal::{MOST_REMEMBERED, Removal};
use crate::table::{Applicant, Digest, RoutingTable, Version};
use crate::{Config, CoordinatorId, Epoch, Identity, InstanceId, NodeId, Owner, SlotId, SwitchId};

/// One attempt to take some slots from one worker to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Move {
    pub epoch: Epoch,
    pub source: Owner,
    pub destination: Owner,
    pub slots: Vec<SlotId>,
}

impl Move {
    /// Tells apart two moves that a rewound log gave one epoch.
    pub fn digest(&self) -> Digest {
        SipHasher13::new().hash(&crate::fixed::encode(&(
            self.epoch,
            self.source,
            self.destination,
            &self.slots,
        ))) as Digest
    }
}

/// Why a move did not happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Abort {
    /// The hold reached its deadline, or was sure to.
    Deadline,
    /// The source's buffer, or a switch's store, was nearly full.
    Buffer,
    /// The destination had no room for the flows.
    NoRoom,
    /// The destination could not read the state, or read something else than was sent.
    BadState,
    /// The state stopped getting through.
    Stalled,
    /// A leader asked: it was new, out of patience, or told to cancel.
    Asked,
    /// The source was fenced, and the destination had no release.
    Fenced,
    /// The destination does not read the format that the state is in.
    Format,
    /// A next hop did not answer the barrier pings in time.
    Unanswered,
}

/// How a hold went. Only its source knows just how long it was: a destination counts from the final copy, and a party
/// that is asked later says zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub held_us: u32,
    /// A next hop that had not answered its barrier ping by the release, if any had not.
    pub unconfirmed_by: Option<SocketAddr>,
}

/// One decision of a leader's. The tier's state is what all of them come to, in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    Founded {
        tier: u64,
        config: Box<Config>,
        /// The format that the tier begins with. Format 7 did not name itself.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        format: Option<u8>,
    },
    /// What would open flows that some switch could not carry waits for [`Record::Spread`].
    Configured {
        config: Box<Config>,
    },
    /// Every switch has the public addresses and the peers.
    Spread,
    /// No flow has a longer timeout than the configuration any more, so successors need wait no longer.
    TimeoutsFell,
    /// These backends have come to pass their health checks, or to fail them.
    Health {
        #[serde(default)]
        verdicts: Vec<(crate::config::BackendId, bool)>,
    },
    /// The slots of these [held ports](RoutingTable::held_ports) expect nothing more for earlier flows.
    PortsReleased(Vec<std::net::SocketAddrV4>),
    /// These ports have become [quiet](crate::config::PortRole::Quiet).
    PortsQuiet(Vec<crate::config::FormerPort>),
    /// Also fences the worker that had this name before.
    Joined {
        node: NodeId,
        applicant: Applicant,
    },
    Fenced {
        owner: Owner,
    },
    /// This worker wants to exit, and gets no more slots.
    Leaving {
        owner: Owner,
    },
    /// It has no slot and is in no move, so unlike a fenced worker it leaves nothing to wait for.
    Left {
        owner: Owner,
    },
    /// An operator says that this switch is not running.
    Forgot {
        switch: SwitchId,
    },
    /// This switch has said that it takes no more packets, keeps none, and renews no more leases.
    SwitchLeft {
        switch: SwitchId,
    },
    /// These switches begin to vote as a set, beside the voters. It replaces any set that was proposed before.
    VotersProposed {
        switches: BTreeSet<SwitchId>,
    },
    /// The proposed set takes the voters' place.
    VotersAdopted,
    /// The log has restarted with most of its witnesses, and goes on: no node knows better, or the operator says so. Since format 9.
    Resumed {
        nonce: u64,
    },
    /// No lease from the former set of this name can still be running.
    VotersExpired {
        proposed: Version,
    },
    /// No lease that this fenced worker held can still be running.
    Expired {
        owner: Owner,
    },
    Inherited {
        epoch: Epoch,
        successor: Owner,
        slots: Vec<SlotId>,
    },
    /// Ends the operation before it as replaced, if that is still running.
    Began {
        goal: Goal,
        instances: u16,
        key: Option<String>,
    },
    Ended {
        operation: OperationId,
        outcome: Outcome,
        reason: Option<String>,
    },
    /// The running operation starts no more moves, and ends once its open ones have closed.
    Cancelled,
    /// In the same batch as what the request did, if it did anything.
    Answered(Receipt),
    /// The autoscaler wants this many instances to serve.
    Wanted {
        instances: u16,
        why: String,
    },
    Planned(Move),
    Granted {
        epoch: Epoch,
    },
    Flipped {
        epoch: Epoch,
        flows: u64,
        hold: Hold,
    },
    RolledBack {
        epoch: Epoch,
        why: Abort,
        held_us: u32,
    },
    /// Every node speaks this [format](crate::format), which is the active one from now on.
    Finalized {
        format: u8,
    },
    /// This history is not the first to serve these addresses. It adds to what was known of the others.
    Preceded(Predecessor),
    /// An operator says that this switch of an earlier history is not running.
    Stopped {
        switch: SwitchId,
    },
    /// Named tenants are added, changed or removed. [`Record::Configured`] leaves them as they are.
    Tenants(crate::tenant::Changes),
    /// Adds to the counts of tenants and VIPs. Since format 9.
    Traffic(crate::traffic::Totals),
    /// Workers have found other tenants' UDP on these own addresses, so they [count as shared](RoutingTable::handed_over).
    /// Since format 9.
    AddressesHandedOver(Vec<Ipv4Addr>),
    /// These entries of that list have no such UDP any more. Since format 9.
    AddressesCleared(Vec<(Ipv4Addr, Version)>),
    /// For the history: what the [`Record::Configured`] in the same batch changes, and who asked for it.
    Revised(ConfigChange),
    /// The operation that has just begun may give slots to an instance that a next hop ignores.
    Forced,
    /// This instance has not failed again since then. Its back-off ends or, if that has ended, its failures are forgotten.
    StayedUp {
        instance: InstanceId,
        since_unix_us: u64,
    },
    /// The configuration has been compared with the one that an earlier history had from this version on. Since format 8.
    Compared {
        history: u64,
        configured: Version,
        remains: Option<crate::holding::Remains>,
    },
    /// It takes effect at once, even while another change waits for [`Record::Spread`]. Since format 8.
    VipRemoved(crate::config::VipRemoval),
    /// The same as `Tenants`, where the next record gives the default tenant these prefixes. Since format 8.
    TenantsBeside {
        changes: crate::tenant::Changes,
        prefixes: Vec<ipnet::IpNet>,
    },
    /// Sets [`RoutingTable::aged_lineage`]. Since format 8.
    Aged(Epoch),
    /// Only [these senders](RoutingTable::held_senders) may be those of these held ports' earlier flows. Since format 8.
    SendersHeld(Vec<[std::net::SocketAddrV4; 2]>),
    /// Since format 9.
    FencedNews(crate::fenced::FencedNews),
    /// Their owners have found them [clean](crate::port_orders). Since format 9.
    SlotsClean(Vec<SlotId>),
    /// The router's hold time has passed since [`RoutingTable::unlisted_route`] was set to this. Since format 10.
    RouterLeft(Version),
    /// The operator has confirmed the configuration of a tier that takes over from a lost log. Since format 9.
    Confirmed {
        /// The version of each survivor's configuration that the leader knew, by its history.
        seen: BTreeMap<u64, Version>,
        replacement: Option<crate::confirmation::Replacement>,
    },
}

impl Record {
    /// Of its bytes as this build logs them.
    pub fn digest(&self) -> Digest {
        SipHasher13::new().hash(&crate::encode(self)) as Digest
    }

    /// The format that the last of these records makes active, if any does.
    pub fn finalized(records: &[Self]) -> Option<u8> {
        records.iter().rev().find_map(|record| match *record {
            Self::Founded { format, .. } => format,
            Self::Finalized { format } => Some(format),
            _ => None,
        })
    }
}

/// What is known of the histories that came before this one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Predecessor {
    /// Those that may be renewing its leases, each with its address if that is known.
    pub switches: BTreeSet<(SwitchId, Option<SocketAddr>)>,
    /// The longest that it is known to have had.
    pub lease: Duration,
    /// Likewise. Successors wait these out.
    pub timeouts: Connectionless,
    /// Its public addresses, in the order of its pool. Servers may still be sending to any of them.
    pub public: Vec<Ipv4Addr>,
    /// The latest prefixes that its named tenants have lost, each with the version that took it away.
    ///
    /// Only a leader or a node of format 7 needs these and `public`. Later ones compare the whole table, and log neither.
    #[serde(default)]
    pub lost_hosts: BTreeSet<(crate::table::Version, crate::tenant::Name, ipnet::IpNet)>,
    /// The ports from which its backends may still send UDP to their clients, each with its tenant's name. Since format 8.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub backend_ports: BTreeSet<(Option<String>, SocketAddr)>,
    /// Stands in for [`Record::Compared`] while format 7 is active. A build of that format skips it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remains: Option<Box<crate::holding::Remains>>,
}

impl From<&RoutingTable> for Predecessor {
    fn from(table: &RoutingTable) -> Self {
        let lost_hosts = |&(version, removal): &_| match removal {
            Removal::Tenant { name, prefix, .. } => Some((version, name?, prefix)),
            _ => None,
        };
        Self {
            switches: table.switches().map(|(id, member)| (id, Some(member.applicant.address))).collect(),
            lease: table.config.timing.lease,
            timeouts: table.longest,
            public: table.config.public.iter().map(|public| public.address).collect(),
            lost_hosts: table.removals.iter().rev().filter_map(lost_hosts).take(MOST_REMEMBERED).collect(),
            backend_ports: BTreeSet::new(),
            remains: None,
        }
    }
}

impl Predecessor {
    /// What a node that has outlived its log reports.
    pub fn reported_from(table: &RoutingTable) -> Self {
        Self { backend_ports: table.named_udp_ports().take(MOST_REMEMBERED).collect(), ..table.into() }
    }

    pub fn add(&mut self, more: &Self) {
        self.switches.extend(&more.switches);
        self.lost_hosts.extend(&more.lost_hosts);
        self.backend_ports.extend(more.backend_ports.iter().cloned());
        self.lease = self.lease.max(more.lease);
        self.timeouts = self.timeouts.max(more.timeouts);
        self.public.extend(self.lacked_addresses(more));
    }

    pub fn covers(&self, other: &Self) -> bool {
        self.switches.is_superset(&other.switches)
            && self.lost_hosts.is_superset(&other.lost_hosts)
            && self.backend_ports.is_superset(&other.backend_ports)
            && self.lacked_addresses(other).is_empty()
            && self.lease >= other.lease
            && self.timeouts.max(other.timeouts) == self.timeouts
    }

    fn lacked_addresses(&self, other: &Self) -> Vec<Ipv4Addr> {
        let known: BTreeSet<_> = self.public.iter().collect();
        other.public.iter().filter(|address| !known.contains(address)).copied().collect()
    }
}

/// What became of a request that had an idempotency key. It has only digests of the two.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub key: u128,
    pub request: u128,
    pub verdict: Verdict,
}

/// What a leader made of a request for a change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// It began this operation, or cancelled it.
    Operation(OperationId),
    Done,
    /// Things were already as it asked.
    Needless,
    Refused(String),
    /// Since format 8.
    Killed(crate::api::Killed),
}

/// The records of one commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    /// The leader's wall clock, for people, and for a successor that has to finish a backend's drain.
    pub unix_us: u64,
    pub records: Vec<Record>,
    /// Of each record, as its writer encoded it. A reader takes these as they are: it may be another build, which
    /// would encode the same record differently.
    digests: Box<[Digest]>,
}

impl Batch {
    pub fn new(unix_us: u64, records: Vec<Record>) -> Self {
        Self { unix_us, digests: records.iter().map(Record::digest).collect(), records }
    }

    /// Each record, with the digest that was logged for it.
    pub fn logged(&self) -> impl Iterator<Item = (&Record, Digest)> {
        self.records.iter().zip(self.digests.iter().copied().chain(std::iter::repeat(0)))
    }
}

/// The one value that every write compares and replaces. The default stands for an empty store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// None until a tier is founded. A reader that finds another than it knew must begin again from nothing.
    pub identity: Option<Identity>,
    pub term: u64,
    pub leader: CoordinatorId,
    /// Random for each process, so that a restarted leader is not taken for its predecessor.
    pub nonce: u64,
    /// The number of the last batch; the first is 1.
    pub index: u64,
    /// Rises with every write, so that followers see an idle leader live.
    pub beat: u64,
    /// The leader is in touch with too few switches to fence a dead worker. A follower that hears enough takes over.
    pub deaf: bool,
    /// The leader hears a foreign node, and no slot has been dealt out. If only a follower does, that takes over.
    pub wary: bool,
    /// The leader misses most instances. A follower that hears them and the switches takes over. Since format 8.
    #[serde(default, skip_serializing_if = "crate::format::is_default")]
    pub misses_instances: bool,
    /// The leader has never heard some instance, which may have another address for it. A follower that hears them all takes
    /// over. Since format 10.
    #[serde(default, skip_serializing_if = "crate::format::is_default")]
    pub never_heard_one: bool,
    /// The Raft term of the store in which the leader knew the log to be no old copy. A store that restarts begins
    /// another. Since format 9.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trusted_in: Option<u64>,
    /// The sum of a hash of each batch. It tells a log that was rewound and has gone on from the one that a reader knows.
    /// Since format 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub digest: Option<u64>,
    /// While a backend's drain has a deadline: the time of day by which the leader judges it. Since format 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drain_clock_us: Option<u64>,
    /// The active [format](crate::format), once there is a tier. A build that does not speak it reads no further.
    pub format: Option<u8>,
}

/// How many of the instances a coordinator hears. A leader says so in the [`Head`].
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Heard {
    #[default]
    All,
    Most,
    /// Most, and one of the others it has never heard at all. That one may have been started with another address for it.
    NeverAll,
    /// It misses most of them, or several that are most of those which serve.
    Few,
}

/// The state that the batches up to `index` lead to. It stands in for them.
#[derive(Clone, Debug, PartialEq)]
pub struct Snapshot {
    pub index: u64,
    pub bytes: Vec<u8>,
}

/// A coordinator has one request outstanding, and each gets exactly one [`Reply`].
#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "a coordinator has one at a time")]
pub enum Request {
    /// Reads, linearizably and at one revision, the head and all that follows batch `after`.
    Read { after: u64 },
    /// If the head is `expect`, atomically replaces it, stores `batch` under `head.index`, and stores
    /// `snapshot` in place of the batches that it covers.
    Write { expect: Head, head: Head, batch: Option<Batch>, snapshot: Option<Snapshot> },
}

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    /// `batches` run without a gap up to `head.index`, from the snapshot if there is one, and else
    /// from `after`. There is a snapshot only if it is past `after`. If the head is before `after`, there is neither.
    Read {
        head: Head,
        snapshot: Option<Snapshot>,
        batches: Vec<Batch>,
    },
    Written,
    /// The head was not `expect`. This is what it was.
    Conflict {
        head: Head,
    },
    /// The store takes no request of this size. An earlier try may have landed, if its members' limits differ.
    TooLarge,
    /// No answer in time. A write may have landed, or may yet.
    Unknown,
}
