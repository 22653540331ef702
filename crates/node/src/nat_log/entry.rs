//! What the log's files hold.

use std::net::{SocketAddr, SocketAddrV4};
use std::time::{Duration, SystemTime};

use ferry_wire::config::VipProtocol;
use ferry_wire::survey::{Cause, Ends};
use ferry_wire::{Epoch, Identity, SlotId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Forward {
    pub mapping: SocketAddrV4,
    /// A VIP that has been removed has none.
    pub to: Vec<Target>,
}

/// One backend of a VIP.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Target {
    pub backend: SocketAddr,
    pub protocol: VipProtocol,
    /// None if it is on `edge.backends_vni`.
    pub tenant: Option<String>,
}

pub(super) const EXTENSION: &str = "jsonl";

#[derive(Serialize, Deserialize)]
pub(super) struct Line {
    #[serde(with = "humantime_serde")]
    pub time: SystemTime,
    #[serde(flatten)]
    pub entry: Entry,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub(super) enum Entry {
    Opened {
        slot: SlotId,
        flow: Ends,
    },
    /// The flow has its port yet. This is repeated every hour, so that the file with its opening can be deleted.
    /// A slot's new owner also says it of each flow whose opening the last one had not yet got onto its disk.
    StillOpen {
        slot: SlotId,
        flow: Ends,
    },
    /// The flow has ended, and its port is free towards other remote ends.
    Freed {
        slot: SlotId,
        flow: Ends,
        /// Why the tier ended it, unless it closed or timed out.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        cause: Option<Cause>,
    },
    /// The port is a VIP, and is `new` if it was none until now. This is repeated when its backends change, when its
    /// slot changes hands, and every hour.
    Forwarded {
        slot: SlotId,
        new: bool,
        forward: Forward,
    },
    /// If they are inherited, they come empty, and whatever flows they had are dead.
    Took {
        #[serde(default)]
        identity: Identity,
        epoch: Epoch,
        slots: Vec<SlotId>,
        inherited: bool,
    },
    Released {
        #[serde(default)]
        identity: Identity,
        epoch: Epoch,
        slots: Vec<SlotId>,
    },
    /// All the worker's slots, `of` how many, and the number of entries that are missing before this one.
    /// A fenced worker has none of none, as of its lease's end.
    Has {
        /// None in the logs from before format 8.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        identity: Option<Identity>,
        slots: Vec<SlotId>,
        of: u32,
        lost: u64,
        /// Whether the worker sends nothing from a port until the line of its flow is on the disk.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        precedes_packets: bool,
    },
    /// The worker has learnt of its fence. If it was frozen, it may only now have sent its last batch for these slots.
    Fenced {
        slots: Vec<SlotId>,
    },
    /// The host's clock has been stepped to this line's time. Nobody can say which of the two was right.
    Stepped {
        #[serde(with = "humantime_serde")]
        from: SystemTime,
    },
    /// The times that follow are within this of the true ones. None, as before the first of these, if the host cannot say.
    Clock {
        #[serde(with = "humantime_serde")]
        error: Option<Duration>,
    },
    /// A worker has died, and the last line that it wrote has this line's time. It is in a file of its own, and shows that a copy
    /// of the worker's file was not taken too early.
    Died,
    /// Nothing is missing before this.
    Alive,
}
