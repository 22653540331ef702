//! What a restored table takes over from that of a node which outlived the log, beside the configuration.
//!
//! A build of format 8 also noted who had held each range, address and VIP. Its logs and tables have those notes, and its
//! nodes must compute the same table as this build's, so they are still read and kept up. Nothing else uses them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::config::{Backend, Edge, FormerPort, PortRole, ServicePort, VipId};
use crate::confirmation::Replacement;
use crate::fenced::FencedWorker;
use crate::format::FORMAT_10;
use crate::removal::removed_routes::{self, RemovedRoute};
use crate::table::{Change, MAX_RETIRED_VIPS, RoutingTable, Version};
use crate::tenant::Tenant;
use crate::{Config, Side, TenantId};

/// It keeps the table inside one frame.
const MOST_LEFT_OUT: usize = 16_384;

/// Something that one customer has at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    /// The hosts of a prefix, but for those of any longer one in that VNI.
    Hosts {
        vni: u32,
        prefix: IpNet,
    },
    Address(Ipv4Addr),
    /// A VIP, in one protocol.
    Service(VipId),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    /// None for a shared address, and for the hosts and VIPs of `edge.backends_vni`.
    tenant: Option<String>,
    /// Digests of whatever else tells it apart, such as its next hops. The default tenant is many customers, and a name may be used again.
    marks: BTreeSet<u64>,
    /// Those of a VIP that take new connections.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    backends: Vec<Backend>,
}

/// A change that was logged at the time of a backup, and still waited for a switch. Only a build of format 8 fills it in.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WaitingChange {
    history: u64,
    version: Version,
    announced: BTreeSet<u64>,
    interim: Vec<(Resource, Option<Holder>)>,
}

/// What a restored table takes over from a survivor's, beside the configuration.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Remains {
    #[serde(default)]
    knows: BTreeMap<u64, Version>,
    left_out: Vec<(Resource, Holder)>,
    /// Their clients and backends may still be sending, as after a removal.
    vips: Vec<SocketAddr>,
    ports: Vec<FormerPort>,
    /// Oldest first. Their hosts may still be sending too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    removed_routes: Vec<RemovedRoute>,
    /// Those that may only be paused, if the survivor knows better than the backup. Since format 10.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    workers: Option<Vec<FencedWorker>>,
}

/// A prefix, and then each that contains it, longest first.
fn supernets(prefix: IpNet) -> impl Iterator<Item = IpNet> {
    std::iter::successors(Some(prefix), IpNet::supernet)
}

impl Edge {
    /// The VNI and the prefix of each route to the default tenant or to backends.
    pub(crate) fn hosts(&self) -> impl Iterator<Item = (u32, IpNet)> {
        self.routes.iter().filter(|it| it.side != Side::Outside).map(|it| (self.vni(it.side), it.prefix))
    }
}

impl Tenant {
    pub(crate) fn hosts(&self) -> impl Iterator<Item = (u32, IpNet)> {
        self.routes.iter().map(|it| (self.vni, it.prefix))
    }
}

impl RoutingTable {
    /// These hosts have a route in this history, so it no longer matters whose they were in the last.
    pub(crate) fn forget_left_out(&mut self, routes: impl Iterator<Item = (u32, IpNet)>) {
        let hosts = |(resource, _): &(Resource, Holder)| match *resource {
            Resource::Hosts { vni, prefix } => Some((vni, prefix)),
            _ => None,
        };
        let left_out = BTreeSet::from_iter(self.left_out.iter().filter_map(hosts));
        if left_out.is_empty() {
            return;
        }
        let routes = BTreeSet::from_iter(routes.map(|(vni, prefix)| (vni, prefix.trunc())));
        let covers = |set: &BTreeSet<_>, (vni, prefix)| supernets(prefix).any(|it| set.contains(&(vni, it)));
        self.left_out.retain(|it| !hosts(it).is_some_and(|hosts| covers(&routes, hosts)));
        // Within a wider prefix that stays, they are noted as nobody's.
        let holes = routes
            .into_iter()
            .filter(|&(vni, prefix)| prefix.supernet().is_some_and(|it| covers(&left_out, (vni, it))));
        self.left_out.extend(holes.map(|(vni, prefix)| (Resource::Hosts { vni, prefix }, Holder::default())));
        if self.left_out.len() > 2 * MOST_LEFT_OUT {
            self.left_out.retain(|it| hosts(it).is_none());
        }
    }

    /// What this table would remember if an ordinary change gave it the configuration of the `restored` tier.
    pub fn remains(&self, restored: &Config) -> Remains {
        let mut changed = self.clone();
        if let Some(replacement) = Replacement::between(&self.config, restored) {
            changed.apply(&replacement.change_of_tenants(&self.config));
            changed.apply(&Change::Configured { config: replacement.rest });
        }
        // The two histories number their tenants differently.
        let named = changed.config.tenants.iter();
        let named = named.filter_map(|it| Some((Some(it.id), Some(restored.tenants.get(&it.name)?.id))));
        let ids = BTreeMap::from_iter(named.chain([None, Some(TenantId::DEFAULT)].map(|id| (id, id))));
        let listed = restored.service_ports();
        let ports = changed.steered_ports().filter_map(|(ServicePort(tenant, address), protocol, role)| {
            let port = ServicePort(*ids.get(&tenant)?, address);
            let is_listed = role == PortRole::Listed && listed.contains(&(port, protocol));
            (!is_listed).then_some(FormerPort(port, protocol, None, false))
        });
        let ports = ports.collect();
        for RemovedRoute(_, _, _, tenant, ..) in &mut changed.removed_routes {
            // A tenant that the restored tier lacks still had a name.
            *tenant = ids.get(tenant).copied().unwrap_or(Some(TenantId::MAX));
        }
        let RoutingTable { mut knows, retired_vips: vips, removed_routes, .. } = changed;
        knows.insert(self.identity.history, self.configured);
        Remains { knows, left_out: Vec::new(), vips, ports, removed_routes, workers: None }
    }

    pub fn take_remains(&mut self, remains: &Remains) {
        for (&history, &version) in &remains.knows {
            self.knows.entry(history).and_modify(|it| *it = version.max(*it)).or_insert(version);
        }
        self.left_out = remains.left_out.clone();
        let Config { edge, tenants, .. } = self.config.clone();
        self.forget_left_out(edge.hosts().chain(tenants.iter().flat_map(|it| it.tenant.hosts())));
        let vips = self.config.vips.iter().map(|vip| vip.address);
        let mut known: BTreeSet<_> = vips.chain(self.retired_vips.iter().copied()).collect();
        let room = MAX_RETIRED_VIPS.saturating_sub(self.retired_vips.len());
        self.retired_vips.extend(remains.vips.iter().filter(|&&vip| known.insert(vip)).take(room));
        self.former_ports.extend(&remains.ports);
        self.trim_former_ports();
        inherit_removed_routes(&mut self.removed_routes, &remains.removed_routes);
        if let Some(workers) = &remains.workers {
            self.take_lost_logs_workers(workers);
        }
        self.configured = self.version;
    }
}

/// A route that a build of format 8 has cut may lie within one of the survivor's, and then have the same wider route.
fn inherit_removed_routes(ours: &mut Vec<RemovedRoute>, theirs: &[RemovedRoute]) {
    let entry =
        |&RemovedRoute(vni, prefix, mac, .., wider, _): &RemovedRoute| ((vni, prefix.trunc(), mac), wider);
    let noted = BTreeMap::from_iter(theirs.iter().map(entry));
    ours.retain(|it| !noted.contains_key(&entry(it).0));
    for RemovedRoute(vni, prefix, mac, .., wider, _) in ours.iter_mut() {
        let around = supernets(prefix.trunc()).find_map(|it| noted.get(&(*vni, it, *mac)));
        *wider = around.copied().flatten().or(*wider);
    }
    ours.extend(theirs);
    removed_routes::trim(ours);
}

impl Remains {
    /// The same, with the survivor's workers unless the `restored` table has later word of them.
    pub fn with_workers_of(self, survivor: &RoutingTable, restored: &RoutingTable) -> Self {
        let is_later = restored.knows.get(&survivor.identity.history) < Some(&survivor.version);
        let workers =
            (is_later && restored.format >= FORMAT_10).then(|| survivor.workers_that_may_outlive_log());
        Self { workers, ..self }
    }

    /// Forgets the half of its longest list that matters least.
    pub fn halve(&mut self) {
        let Self { vips, ports, removed_routes, workers, .. } = self;
        match vips.len().max(ports.len()).max(removed_routes.len()) {
            0 => *workers = None,
            most if most == vips.len() => drop(vips.drain(..most.div_ceil(2))),
            most if most == ports.len() => drop(ports.drain(..most.div_ceil(2))),
            most => drop(removed_routes.drain(..most.div_ceil(2))),
        }
    }
}
