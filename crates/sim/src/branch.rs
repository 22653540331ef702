//! The rare things that a sample of runs must reach, or else its passing says little.

use std::collections::BTreeMap;
use std::fmt;

use ferry_wire::log::Abort;
use strum::IntoEnumIterator;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumIter)]
pub enum Branch {
    Flipped,
    AbortedAtDeadline,
    AbortedForBuffer,
    AbortedForRoom,
    AbortedAsStalled,
    AbortedWhenAsked,
    AbortedForFence,
    InstalledInParts,
    /// So much changed before the grant that it was sent ahead of the final copy.
    CaughtUp,
    ProofByMessage,
    ProofByPacket,
    ProofByTable,
    DestinationAsked,
    /// A party that no coordinator could reach had the question from a switch.
    AskedThroughSwitch,
    /// The source was fenced, and the destination said that there had been a release.
    FlippedFromFenced,
    FlippedToFenced,
    BothPartiesFenced,
    /// The source released, and the destination never heard.
    ReleaseRolledBack,
    ThereAndBack,
    NextHopSilent,
    Inherited,
    /// A successor that no coordinator could reach was told by a switch.
    InheritedThroughSwitch,
    /// A slot moved on from a successor.
    InheritanceMoved,
    FencedAlive,
    LeaseLapsedUnfenced,
    /// A worker that no coordinator could reach was greeted by a new life of a switch.
    GreetedWhileStranded,
    LeaderChangedMidMove,
    LateCommit,
    SnapshotRead,
    OperationReplaced,
    OperationCancelled,
    Reconfigured,
    CrashedMidSend,
    FrozeMidSend,
    PacketForwarded,
    PacketResent,
    /// A link took back what its ring held, and went on by datagram.
    RingSpilled,
    RingClosed,
    DatagramSplit,
    PieceLost,
    NarrowPathFound,
    OldLineagePacket,
    OldSwitchPacket,
    NumbersWrapped,
    NoRoomToWait,
    StoreFull,
    Overloaded,
    Shed,
    SynShed,
    TableFull,
    PortsFull,
    Quarantined,
    DeadFlowReset,
    PortReused,
    /// A successor gave out a port that a dead owner's flow had just had.
    InheritedPortReused,
    /// A UDP server went on sending after its flow had timed out.
    StreamOutlivedFlow,
    /// A flow went on after a longer silence than the timeout that was then in force.
    OldTimeoutKept,
    SwitchLeft,
    /// A switch that had SIGTERM exited at its deadline.
    SwitchGaveUp,
    ProposalReplaced,
    ExpiredAmidChangeOfVoters,
    Restored,
    /// From the same backup as the time before.
    RestoredTwice,
    FoundedOverLostTier,
    /// A worker was still serving when a later history had begun.
    LostHistoryServed,
    /// A switch that a lost history may have had was forgotten.
    OldSwitchForgotten,
    /// A query or an echo got a port that another had had towards the same server.
    QueryPortReused,
    /// A new TCP connection got the public port of the last one between the same two ends.
    ConnectionReopened,
    LinkOverflowed,
    /// A slot had given up on a silent switch, which then delivered a packet whose flow had ended.
    LatePacketRefused,
    /// A dead owner's UDP flow was still live when its client, having been refused, got a new one.
    ReturnedAfterRefusal,
    /// The log had a slot clean again after a death.
    SlotClean,
}

impl Branch {
    /// Those that only seeds with overload can reach.
    pub const OF_OVERLOAD: [Self; 3] = [Self::Overloaded, Self::Shed, Self::SynShed];

    /// Those that only a run in which switches come and go is sure to reach.
    pub const OF_SWITCHES: [Self; 4] =
        [Self::SwitchLeft, Self::SwitchGaveUp, Self::ProposalReplaced, Self::ExpiredAmidChangeOfVoters];

    /// Those that only the [wider](crate::Wider) seeds can reach.
    pub const OF_WIDER: [Self; 4] =
        [Self::LatePacketRefused, Self::QueryPortReused, Self::ConnectionReopened, Self::LinkOverflowed];

    /// Those that only the seeds from [`RETRIES`](crate::RETRIES) on are sure to reach.
    pub const OF_RETRIES: [Self; 2] = [Self::ReturnedAfterRefusal, Self::SlotClean];

    pub const OF_RINGS: [Self; 2] = [Self::RingSpilled, Self::RingClosed];

    /// None for a reason that no fault can cause.
    pub fn of_abort(why: Abort) -> Option<Self> {
        Some(match why {
            Abort::Deadline | Abort::Unanswered => Self::AbortedAtDeadline,
            Abort::Buffer => Self::AbortedForBuffer,
            Abort::NoRoom => Self::AbortedForRoom,
            Abort::Stalled => Self::AbortedAsStalled,
            Abort::Asked => Self::AbortedWhenAsked,
            Abort::Fenced => Self::AbortedForFence,
            Abort::BadState | Abort::Format => return None,
        })
    }

    /// The branch that a node's counter, or its reason, stands for.
    pub fn of_counter(name: &str) -> Option<Self> {
        Some(match name {
            "forwarded_packets_total" => Self::PacketForwarded,
            "resent_packets_total" => Self::PacketResent,
            "ring_spills_total" => Self::RingSpilled,
            "rings_closed_total" => Self::RingClosed,
            "split_datagrams_total" => Self::DatagramSplit,
            "reassembly_failures_total" => Self::PieceLost,
            "narrow_paths" => Self::NarrowPathFound,
            "old_lineage" => Self::OldLineagePacket,
            "old_switch" => Self::OldSwitchPacket,
            "buffer_full" => Self::NoRoomToWait,
            "store_full" => Self::StoreFull,
            "open" => Self::Shed,
            "new" => Self::SynShed,
            "table_full" => Self::TableFull,
            "ports_full" => Self::PortsFull,
            "late" => Self::LatePacketRefused,
            "quarantine" => Self::Quarantined,
            _ => return None,
        })
    }
}

/// How many runs reached each branch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Branches(BTreeMap<Branch, u64>);

impl Branches {
    /// For the one run that this counts.
    pub fn reach(&mut self, branch: Branch) {
        self.0.insert(branch, 1);
    }

    pub fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(&branch, runs)| *self.0.entry(branch).or_default() += runs);
    }

    pub fn runs(&self, branch: Branch) -> u64 {
        self.0.get(&branch).copied().unwrap_or(0)
    }

    pub fn missed(&self) -> Vec<Branch> {
        Branch::iter().filter(|&branch| self.runs(branch) == 0).collect()
    }
}

impl fmt::Display for Branches {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Branch::iter().try_for_each(|branch| writeln!(f, "{:>8}  {branch:?}", self.runs(branch)))
    }
}
