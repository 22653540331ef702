//! What the tier has carried and turned away for each tenant and VIP: as nodes report it, as the log keeps it, and as it is shown.
//!
//! A node repeats each batch of its counts until the log has it, and the log keeps the number of each node's last batch.
//! So each packet is counted once, whoever leads and wherever its slot has gone. All of this is since format 9.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::config::VipProtocol;
use crate::format::is_default;
use crate::packet::Protocol;
use crate::table::Version;
use crate::{Config, Incarnation, NodeId, TenantId};

/// Whose a packet is. One that passes through a tenant's VIP is in both accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Account {
    Tenant(TenantId),
    Vip(SocketAddr, Protocol),
    /// Such as a stray for a shared public address, or a backend's own call.
    Other,
}

/// IP packets, with their headers and without the tunnel's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Volume {
    pub packets: u64,
    pub bytes: u64,
}

/// One account's counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Counts {
    /// What came from the outside, and has left the tier.
    pub inbound: Volume,
    /// What has left the tier for the outside.
    pub outbound: Volume,
    /// The new flows that a named tenant has been refused.
    pub refused_flows: u64,
    /// The packets that were refused, dropped or shed, by reason.
    pub discarded: BTreeMap<String, u64>,
}

/// The counts of many accounts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger(#[serde(with = "crate::fixed")] pub BTreeMap<Account, Counts>);

/// A node's life, and the number of a batch within that.
pub type BatchId = (Incarnation, u64);

/// From a switch or a worker, to the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Those that the log is not known to have, oldest first.
    pub batches: Vec<(BatchId, Ledger)>,
    /// A few of the packets that it has discarded since its last report. They are not repeated.
    pub samples: Vec<(Account, Discarded)>,
    /// Of the node's table. Its counts for a VIP are for whoever had the VIP then. Since format 10.
    #[serde(default, skip_serializing_if = "is_default")]
    pub version: Option<Version>,
}

/// Counts, and the last batch of each node that they include.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub ledger: Ledger,
    pub last_batches: BTreeMap<NodeId, BatchId>,
}

/// What the log remembers of accounts that have changed, for the reports that were made before. Since format 10.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerAccounts {
    /// Each number that a tenant has had, with the one that it has.
    pub numbers: BTreeMap<TenantId, TenantId>,
    /// The VIPs that were last removed or given to another tenant, oldest first, each with the version in which it was.
    pub vips: VecDeque<(Account, Version)>,
}

/// The VIPs of a configuration, each with its tenant.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VipOwners(Vec<(SocketAddr, VipProtocol, Option<String>)>);

/// A packet that went no further. An echo's identifier stands for the port of the end that asks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = DiscardedPacket)]
pub struct Discarded {
    pub reason: String,
    /// Whether its sender was sent a reset or an ICMP error.
    pub refused: bool,
    pub protocol: Protocol,
    #[schema(value_type = String)]
    pub source: SocketAddr,
    #[schema(value_type = String)]
    pub destination: SocketAddr,
}

/// Every tenant and VIP that has had a packet. The counts are a second or two old, and never fall.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    /// Tenants by name, and then VIPs by address.
    pub accounts: Vec<AccountStatus>,
}

/// It has a `tenant` or a `vip`, or neither for the packets that are nobody's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AccountStatus {
    pub tenant: Option<String>,
    #[schema(value_type = Option<String>)]
    pub vip: Option<SocketAddr>,
    /// Of the VIP.
    pub protocol: Option<Protocol>,
    pub counts: Counts,
    /// A sample of the last ten minutes' discards, latest first. A new leader starts it afresh.
    pub recent: Vec<Recent>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Recent {
    /// When the leader was told, which is within a second or so.
    pub unix_us: u64,
    /// Such as `switch 2`, or `worker 3.0` for the first thread of instance 3.
    pub node: String,
    pub packet: Discarded,
}

impl Volume {
    #[inline(always)]
    pub fn add(&mut self, more: Self) {
        self.packets = self.packets.wrapping_add(more.packets);
        self.bytes = self.bytes.wrapping_add(more.bytes);
    }
}

impl Counts {
    pub fn add_discarded(&mut self, reason: &str, packets: u64) {
        let total = self.discarded.entry(reason.into()).or_default();
        *total = total.wrapping_add(packets);
    }
}

impl Ledger {
    pub fn of(&mut self, account: Account) -> &mut Counts {
        self.0.entry(account).or_default()
    }

    pub fn add(&mut self, more: &Self) {
        self.add_under(more, Some);
    }

    /// Adds each account's counts to the one that `to` gives for it, if any.
    pub fn add_under(&mut self, more: &Self, to: impl Fn(Account) -> Option<Account>) {
        for (account, more) in more.0.iter().filter_map(|(&account, more)| Some((to(account)?, more))) {
            let counts = self.of(account);
            counts.inbound.add(more.inbound);
            counts.outbound.add(more.outbound);
            counts.refused_flows = counts.refused_flows.wrapping_add(more.refused_flows);
            more.discarded.iter().for_each(|(reason, &packets)| counts.add_discarded(reason, packets));
        }
    }

    pub fn refused_flows(&self, tenant: TenantId) -> u64 {
        self.0.get(&Account::Tenant(tenant)).map_or(0, |counts| counts.refused_flows)
    }
}

impl Totals {
    pub fn includes(&self, node: NodeId, batch: BatchId) -> bool {
        self.last_batches.get(&node).is_some_and(|&last| batch <= last)
    }
}

impl VipOwners {
    pub fn of(config: &Config) -> Self {
        Self(config.vips.iter().map(|vip| (vip.address, vip.protocol, vip.tenant.clone())).collect())
    }

    pub fn are_those_of(&self, config: &Config) -> bool {
        let theirs = config.vips.iter().map(|vip| (&vip.address, &vip.protocol, &vip.tenant));
        self.0.iter().map(|(address, protocol, tenant)| (address, protocol, tenant)).eq(theirs)
    }

    pub fn all(&self) -> impl Iterator<Item = (SocketAddr, Protocol)> {
        self.with_tenants().map(|(vip, _)| vip)
    }

    /// The accounts of those that this configuration lacks, or has for another tenant.
    pub fn lost_in(&self, config: &Config) -> BTreeSet<Account> {
        let later = Self::of(config);
        let kept = BTreeSet::from_iter(later.with_tenants());
        let lost = self.with_tenants().filter(|it| !kept.contains(it));
        lost.map(|((address, protocol), _)| Account::Vip(address, protocol)).collect()
    }

    fn with_tenants(&self) -> impl Iterator<Item = ((SocketAddr, Protocol), &Option<String>)> {
        self.0.iter().flat_map(|(address, protocols, tenant)| {
            protocols.each().iter().map(move |&protocol| ((*address, protocol), tenant))
        })
    }
}

impl AccountStatus {
    /// Such as `tenant acme`, or `VIP 198.51.100.1:53/udp`.
    pub fn name(&self) -> String {
        match (&self.tenant, self.vip.zip(self.protocol)) {
            (Some(tenant), _) => format!("tenant {tenant}"),
            (None, Some((vip, protocol))) => format!("VIP {vip}/{protocol}"),
            (None, None) => "other".into(),
        }
    }
}
