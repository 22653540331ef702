//! Whom a configuration gives each range of hosts, each public address and each VIP.
//!
//! A restore compares the holdings of its backup with those of the nodes that outlived the log, and [withholds](Config::withhold)
//! what has changed hands.

mod waiting;
mod withhold;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

pub use self::waiting::WaitingChange;
use crate::config::{
    Backend, BackendState, Edge, FormerPort, PortRole, Route, ServicePort, Vip, VipId, VipProtocol,
};
use crate::removal::Removal;
use crate::removal::removed_routes::{self, RemovedRoute};
use crate::table::{MAX_RETIRED_VIPS, RoutingTable, Version};
use crate::tenant::{DEFAULT_NAME, Named, Tenant, TenantRoute};
use crate::{Config, Side, TenantId};

/// It keeps the table inside one frame. A later restore withholds any others, and says so.
const MOST_LEFT_OUT: usize = 16_384;
const MOST_MARKS: usize = 65_536;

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

pub type Holdings = BTreeMap<Resource, Holder>;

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
}

fn mark(value: &impl Serialize) -> u64 {
    SipHasher13::new().hash(&crate::fixed::encode(value))
}

impl Holder {
    fn is(&self, other: &Self) -> bool {
        self.tenant == other.tenant && (self.marks == other.marks || !self.marks.is_disjoint(&other.marks))
    }

    fn of_edge_route(route: &Route) -> Self {
        let marks = route.via.iter().map(|hop| mark(&(route.mac, hop.ip().to_canonical(), hop.port())));
        let tenant = (route.side == Side::Tenants).then(|| DEFAULT_NAME.into());
        Self { tenant, marks: marks.collect(), backends: Vec::new() }
    }

    fn of_tenant_route(named: &Named, route: &TenantRoute) -> Self {
        Self {
            tenant: Some(named.name.clone()),
            marks: [mark(&named.id), mark(&route.mac)].into(),
            backends: Vec::new(),
        }
    }

    fn of_vip(vip: &Vip) -> Self {
        let backends = vip.backends.iter().filter(|it| it.state != BackendState::Gone);
        let marks = backends.clone().map(|it| mark(&it.address.ip())).collect();
        Self {
            tenant: vip.tenant.clone(),
            marks,
            backends: backends.filter(|it| it.takes_new_connections()).copied().collect(),
        }
    }
}

/// None if the VIP takes no new connection.
fn services(vip: &Vip) -> Vec<Resource> {
    let serves = vip.backends.iter().any(|it| it.takes_new_connections());
    let takes = |&one: &VipProtocol| serves && [one, VipProtocol::Both].contains(&vip.protocol);
    let protocols = [VipProtocol::Tcp, VipProtocol::Udp].into_iter().filter(takes);
    protocols.map(|protocol| Resource::Service(VipId { address: vip.address, protocol })).collect()
}

/// The hosts of these routes, in the VNIs that `edge` gives their sides. Nobody holds the outside.
fn edge_hosts(edge: &Edge, routes: &[Route]) -> impl Iterator<Item = (Resource, Holder)> {
    let routes = routes.iter().filter(|route| route.side != Side::Outside);
    routes.map(|it| {
        (Resource::Hosts { vni: edge.vni(it.side), prefix: it.prefix.trunc() }, Holder::of_edge_route(it))
    })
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

impl Config {
    /// A retired address is nobody's.
    pub fn holdings(&self) -> Holdings {
        let mut all = Holdings::from_iter(edge_hosts(&self.edge, &self.edge.routes));
        let in_use = self.public.iter().filter(|it| !it.retired);
        all.extend(in_use.map(|it| (Resource::Address(it.address), Holder::default())));
        for named in self.tenants.iter() {
            for route in &named.tenant.routes {
                let hosts = Resource::Hosts { vni: named.tenant.vni, prefix: route.prefix.trunc() };
                all.insert(hosts, Holder::of_tenant_route(named, route));
            }
            for &address in &named.tenant.public {
                all.entry(Resource::Address(address)).and_modify(|it| it.tenant = Some(named.name.clone()));
            }
        }
        for vip in &self.vips {
            all.extend(services(vip).into_iter().map(|service| (service, Holder::of_vip(vip))));
        }
        all
    }

    fn macs_of_routes(&self) -> BTreeMap<(u32, IpNet), [u8; 6]> {
        let unnamed = self.edge.routes.iter().map(|it| ((self.edge.vni(it.side), it.prefix.trunc()), it.mac));
        let named = self.tenants.iter().flat_map(|named| {
            named.tenant.routes.iter().map(|it| ((named.tenant.vni, it.prefix.trunc()), it.mac))
        });
        unnamed.chain(named).collect()
    }

    /// A digest of each holding, by which [`Self::holdings_since`] finds the later ones.
    pub fn holding_digests(&self) -> BTreeSet<u64> {
        self.holdings().iter().map(digest).collect()
    }

    pub fn holdings_since(&self, digests: &BTreeSet<u64>) -> Holdings {
        let mut all = self.holdings();
        all.retain(|resource, holder| !digests.contains(&digest((resource, holder))));
        all
    }
}

fn digest((resource, holder): (&Resource, &Holder)) -> u64 {
    mark(&(resource, &holder.tenant, &holder.marks))
}

impl RoutingTable {
    /// Who last had each resource, as far as this table knows. It is to be compared with `backup`.
    pub fn latest_holdings(&self, backup: &Config, waiting: Option<&WaitingChange>) -> Holdings {
        let mut all = self.holdings_in_force(backup);
        waiting.inspect(|it| it.finish(&mut all, self, backup));
        let namesakes = self.namesakes(
            backup,
            waiting.is_some_and(|it| {
                it.history == self.identity.history || self.knows.get(&it.history) > Some(&it.version)
            }),
        );
        for holder in all.values_mut() {
            if let Some(id) = holder.tenant.as_ref().and_then(|name| namesakes.get(name)) {
                holder.marks = [mark(id)].into();
            }
        }
        self.left_out.iter().cloned().chain(all).collect()
    }

    /// The tenants that have got the name and the VNI of one in the backup since that was removed. Only its number tells
    /// such a tenant apart. A history that is not later than the backup numbers its tenants differently, so there
    /// only the removal shows it.
    fn namesakes(&self, backup: &Config, is_later: bool) -> BTreeMap<&String, TenantId> {
        let losers = BTreeSet::from_iter(self.removals.iter().filter_map(|(_, removal)| match removal {
            Removal::Tenant { tenant, name, .. } => Some((*tenant, name.as_deref()?)),
            _ => None,
        }));
        let is_namesake = |is: &Named| {
            let was =
                backup.tenants.get(&is.name).filter(|was| was.id != is.id && was.tenant.vni == is.tenant.vni);
            was.is_some_and(|was| is_later || losers.contains(&(was.id, &was.name)))
        };
        self.config.tenants.iter().filter(|it| is_namesake(it)).map(|it| (&it.name, it.id)).collect()
    }

    fn holdings_in_force(&self, backup: &Config) -> Holdings {
        let (mut all, edge) = (self.config.holdings(), &self.config.edge);
        all.extend(edge_hosts(edge, &self.announced));
        // Hosts that have only moved to another VNI are the same hosts.
        let named = self.config.tenants.iter().map(|it| it.tenant.vni);
        let used = BTreeSet::from_iter(named.chain(Side::ALL.map(|side| edge.vni(side))));
        let moved = edge_hosts(&backup.edge, &edge.routes);
        all.extend(moved.filter(|(it, _)| matches!(it, Resource::Hosts { vni, .. } if !used.contains(vni))));
        all
    }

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

    /// What this table knows, with these `holdings`, and a tier that runs `restored` would not.
    pub fn remains(&self, holdings: Holdings, restored: &Config) -> Remains {
        // Backwards, so that a prefix is kept only with all the longer ones in it.
        let (kept, mut marks) = (restored.holdings(), 0);
        let left_out =
            holdings.into_iter().rev().filter(|(resource, holder)| kept.get(resource) != Some(holder));
        let left_out = left_out.take(MOST_LEFT_OUT).take_while(|(_, holder)| {
            marks += holder.marks.len() + holder.backends.len();
            marks <= MOST_MARKS
        });
        let in_both = self.config.tenants.iter().filter_map(|was| {
            let is = restored.tenants.get(&was.name).filter(|is| is.tenant.vni == was.tenant.vni)?;
            Some((Some(was.id), Some(is.id)))
        });
        let ids = BTreeMap::from_iter(in_both.chain([None, Some(TenantId::DEFAULT)].map(|id| (id, id))));
        let listed = restored.service_ports();
        let ports = self.steered_ports().filter_map(|(ServicePort(tenant, address), protocol, role)| {
            let port = ServicePort(*ids.get(&tenant)?, address);
            let is_listed = role == PortRole::Listed && listed.contains(&(port, protocol));
            (!is_listed).then_some(FormerPort(port, protocol, None, false))
        });
        let vips = self.retired_vips.iter().copied().chain(self.config.vips.iter().map(|vip| vip.address));
        let mut knows = self.knows.clone();
        knows.insert(self.identity.history, self.configured);
        let macs = self.config.macs_of_routes();
        let inherited = |&RemovedRoute(vni, prefix, mac, tenant, shared_hop, noted, details): &_| {
            let present = supernets(prefix.trunc()).find_map(|it| Some((it, *macs.get(&(vni, it))?)));
            let wider = present.filter(|it| it.0 != prefix.trunc()).map(|(_, mac)| mac);
            // A tenant that the restored tier lacks still had a name.
            let tenant = ids.get(&tenant).copied().unwrap_or(Some(TenantId::MAX));
            RemovedRoute(vni, prefix, mac, tenant, shared_hop, wider.or(noted), details)
        };
        let removed_routes = self.removed_routes.iter().map(inherited).collect();
        Remains {
            knows,
            left_out: left_out.collect(),
            vips: vips.collect(),
            ports: ports.collect(),
            removed_routes,
        }
    }

    /// What this table has that a build of format 7 would drop, if it has any.
    pub fn beyond_format_7(&self) -> Option<Remains> {
        let (knows, left_out) = (self.knows.clone(), self.left_out.clone());
        let remains =
            Remains { knows, left_out, removed_routes: self.removed_routes.clone(), ..Remains::default() };
        (remains != Remains::default()).then_some(remains)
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
        self.configured = self.version;
    }
}

/// Those that a restore has just cut may lie within one of the survivor's, and then have the same wider route.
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
    /// Forgets the half of its longest list that matters least.
    pub fn halve(&mut self) {
        let Self { left_out, vips, ports, removed_routes, .. } = self;
        match left_out.len().max(vips.len()).max(ports.len()).max(removed_routes.len()) {
            most if most == left_out.len() => left_out.truncate(most / 2),
            most if most == vips.len() => drop(vips.drain(..most.div_ceil(2))),
            most if most == ports.len() => drop(ports.drain(..most.div_ceil(2))),
            most => drop(removed_routes.drain(..most.div_ceil(2))),
        }
    }

    /// For a tier that has flows already. To steer their ports in another way would remap them.
    pub fn without_ports(self) -> Self {
        Self { vips: Vec::new(), ports: Vec::new(), ..self }
    }
}
