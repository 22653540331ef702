//! The names of things.

pub mod request;

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Counts the changes to a table. Version 0 is no table at all.
pub type Version = u64;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($repr:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[derive(ToSchema)]
        pub struct $name(pub $repr);

        impl $name {
            pub const fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// A fixed share of the flow space, and the unit of ownership.
    SlotId(u32)
}
number! {
    /// Names one attempt to give some slots a new owner. A slot's epoch only rises.
    Epoch(u32)
}
number! {
    /// An ingress switch, below [`MAX_SWITCHES`](crate::MAX_SWITCHES).
    SwitchId(u16)
}
number! {
    /// An instance: the process that an operator adds, drains or replaces.
    InstanceId(u16)
}
number! {
    /// A position in the list of coordinators that every node is given.
    CoordinatorId(u8)
}

/// Which tier something belongs to, and which history of it. Versions, epochs and incarnations mean nothing
/// outside their history, so every message carries this, and every key of the seal is derived from it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct Identity {
    /// Drawn at random when the tier is founded.
    #[serde(with = "crate::text::hex")]
    #[schema(value_type = String)]
    pub tier: u64,
    /// The same at first, and drawn again each time that the log is restored from a backup.
    #[serde(with = "crate::text::hex")]
    #[schema(value_type = String)]
    pub history: u64,
}

impl Identity {
    pub const fn at_founding(tier: u64) -> Self {
        Self { tier, history: tier }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "tier {:016x}, history {:016x}", self.tier, self.history)
    }
}

/// Names one life of a switch or a worker. A later life compares as greater.
///
/// The low bits are the version of the table that first listed it. The high bits count how often a switch has since
/// started again and recovered from its disk, with no leader to give it a new number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Incarnation(pub u32);

impl Incarnation {
    /// No table lists it. A datagram that is sent to it opens in any life of that node, and has this as its sender's too.
    pub const ANY: Self = Self(0);
    const RECOVERY_BITS: u32 = 5;
    /// The last version of a table that can list a new life.
    pub const LAST_VERSION: u32 = u32::MAX >> Self::RECOVERY_BITS;

    /// A life is named for the first version of the table that lists it, so any table shows whether it is
    /// recent enough to know of one.
    pub const fn listed_in(self) -> Version {
        self.as_listed().0 as Version
    }

    /// The first life that the table of that version cannot list.
    pub fn after(version: Version) -> Self {
        Self(version.saturating_add(1).min(Self::LAST_VERSION.into()) as u32)
    }

    /// The life that the table lists, whether this is that one or has been recovered from it.
    pub const fn as_listed(self) -> Self {
        Self(self.0 & Self::LAST_VERSION)
    }

    pub fn is_recovered(self) -> bool {
        self != self.as_listed()
    }

    /// The next life of the same member. None after 31 of them.
    pub fn next_recovery(self) -> Option<Self> {
        self.0.checked_add(Self::LAST_VERSION + 1).map(Self)
    }
}

impl Ord for Incarnation {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        self.0.rotate_left(Self::RECOVERY_BITS).cmp(&other.0.rotate_left(Self::RECOVERY_BITS))
    }
}

impl PartialOrd for Incarnation {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Incarnation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 >> (u32::BITS - Self::RECOVERY_BITS) {
            0 => self.0.fmt(f),
            recoveries => write!(f, "{}+{recoveries}", self.as_listed()),
        }
    }
}

/// One thread of an instance. Workers share nothing, so each owns slots and holds a lease for itself.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct WorkerId(pub u16);

impl WorkerId {
    pub const PER_INSTANCE: u16 = 16;
    pub const MAX_INSTANCES: u16 = 4096;

    pub const fn new(instance: InstanceId, thread: u16) -> Self {
        assert!(instance.0 < Self::MAX_INSTANCES && thread < Self::PER_INSTANCE);
        Self(instance.0 * Self::PER_INSTANCE + thread)
    }

    pub const fn instance(self) -> InstanceId {
        InstanceId(self.0 / Self::PER_INSTANCE)
    }

    pub const fn thread(self) -> u16 {
        self.0 % Self::PER_INSTANCE
    }
}

impl fmt::Display for WorkerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.instance(), self.thread())
    }
}

/// Anything that sends or receives messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NodeId {
    Coordinator(CoordinatorId),
    Switch(SwitchId),
    Worker(WorkerId),
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Coordinator(id) => write!(f, "coordinator {id}"),
            Self::Switch(id) => write!(f, "switch {id}"),
            Self::Worker(id) => write!(f, "worker {id}"),
        }
    }
}

/// One life of a switch or a worker: an end of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub node: NodeId,
    pub incarnation: Incarnation,
}

impl Peer {
    /// See [`Incarnation::ANY`].
    pub fn any_life_of(node: NodeId) -> Self {
        Self { node, incarnation: Incarnation::ANY }
    }

    /// None unless it is a worker's.
    pub fn owner(self) -> Option<Owner> {
        let NodeId::Worker(worker) = self.node else { return None };
        Some(Owner { worker, incarnation: self.incarnation })
    }
}

/// One life of a worker: what a slot can belong to. The default is nobody.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct Owner {
    pub worker: WorkerId,
    pub incarnation: Incarnation,
}

impl Owner {
    /// Has every slot of a new tier, until they are dealt out.
    pub const NOBODY: Self = Self { worker: WorkerId(0), incarnation: Incarnation(0) };
}

impl From<Owner> for Peer {
    fn from(owner: Owner) -> Self {
        Self { node: NodeId::Worker(owner.worker), incarnation: owner.incarnation }
    }
}

/// The network that a packet comes from or leaves for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    /// Private hosts, whose connections are translated to the public pool.
    Tenants,
    /// The internet: servers of translated connections, and clients of balanced ones.
    Outside,
    /// The servers behind the VIPs.
    Backends,
}

impl Side {
    pub const ALL: [Self; 3] = [Self::Tenants, Self::Outside, Self::Backends];
}

impl fmt::Display for Side {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(["tenants", "outside", "backends"][*self as usize])
    }
}
