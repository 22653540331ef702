//! Named tenants: the `[tenants.NAME]` tables of the configuration.
//!
//! A host belongs to the tenant that has the longest route to it in its VNI. Each tenant gets a [number](TenantId) when it is
//! added. Packets and flows carry that number inside the tier, and two rules keep tenants apart:
//!
//! - No number is used twice. A tenant that is removed and added again, or is given another VNI or [`Home`], is a new tenant.
//! - A packet [leaves only by a route](crate::routes::Routes::towards) of its flow's own tenant.
//!
//! There may be 100,000 routes. So the log and the table carry only the [tenants that change](Changes), and copies of the
//! configuration share the rest.

mod change;
mod edit;
mod home;
mod status;
mod validate;

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize};

pub use self::edit::TenantEdit;
pub use self::home::{Home, VipHomes};
pub use self::status::{Counts, TenantStatus, Totals, Usage};
pub use self::validate::validate_changes;
use crate::config::Route;
use crate::format::is_default;
use crate::{Side, TenantId, text};

/// What users call [`TenantId::DEFAULT`].
pub const DEFAULT_NAME: &str = "default";
/// Stands for a tenant that was removed so many removals ago that the table has forgotten its name. No tenant can have it.
pub const FORGOTTEN_NAME: &str = "(removed)";

/// A tenant's name, in a form that is copied without an allocation.
pub type Name = arrayvec::ArrayString<MAX_NAME_BYTES>;
const MAX_NAME_BYTES: usize = 63;

/// One tenant's settings.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tenant {
    /// Tenants whose addresses overlap need a VNI each. Others may share one, even `edge.tenants_vni`.
    pub vni: u32,
    /// Addresses of the pool that are kept for this tenant. If it has any, it uses no others.
    #[serde(default, skip_serializing_if = "is_default")]
    pub public: Vec<Ipv4Addr>,
    /// On how many slots its flows and its addresses' ports lie, where 0 is all. By default the tier chooses. Since format 9.
    #[serde(default, skip_serializing_if = "is_default")]
    pub home_slots: Option<u32>,
    /// Which those are, if not all. The leader [settles](crate::Config::settle_homes) it. Since format 9.
    #[serde(default, skip_serializing_if = "is_default", deserialize_with = "only_from_the_log")]
    pub home: Option<Home>,
    /// How many public ports its flows may hold at once.
    #[serde(default, skip_serializing_if = "is_default")]
    pub max_ports: Option<u32>,
    /// How many flows it may try to open in a second.
    #[serde(default, skip_serializing_if = "is_default")]
    pub max_new_flows_per_s: Option<u32>,
    /// The hosts that may send for all of it, besides each route's next hops.
    #[serde(default, skip_serializing_if = "is_default")]
    pub peers: Vec<IpNet>,
    /// The addresses for which a switch answers its hosts' ARP, as `edge.gateways` does for the others.
    #[serde(default, skip_serializing_if = "is_default")]
    pub gateways: Vec<IpAddr>,
    #[serde(default)]
    pub routes: Vec<TenantRoute>,
    /// While a change waits for the switches: each new next hop, with the positions of the routes that are to get it. It may
    /// already send for their hosts. Since format 8.
    #[serde(default, skip_serializing_if = "is_default", deserialize_with = "only_from_the_log")]
    pub announced: Vec<(IpAddr, Vec<u32>)>,
}

fn only_from_the_log<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<T, D::Error> {
    if from.is_human_readable() {
        return Err(serde::de::Error::custom("this is not a setting; leave it out"));
    }
    T::deserialize(from)
}

/// The keys of a [`Route`], which mean the same here, without `side`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TenantRoute {
    pub prefix: IpNet,
    pub via: Vec<SocketAddr>,
    #[serde(with = "text::mac")]
    pub mac: [u8; 6],
    #[serde(default, skip_serializing_if = "is_default")]
    pub bundled: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub gateway: Option<IpAddr>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub health_check: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub mtu: Option<u16>,
}

impl From<TenantRoute> for Route {
    fn from(TenantRoute { prefix, via, mac, bundled, gateway, health_check, mtu }: TenantRoute) -> Self {
        Self { side: Side::Tenants, prefix, via, mac, bundled, gateway, health_check, mtu }
    }
}

impl From<Route> for TenantRoute {
    fn from(Route { side: _, prefix, via, mac, bundled, gateway, health_check, mtu }: Route) -> Self {
        Self { prefix, via, mac, bundled, gateway, health_check, mtu }
    }
}

/// A tenant of a tier.
#[derive(Debug, Serialize, Deserialize)]
pub struct Named {
    pub name: String,
    pub id: TenantId,
    pub tenant: Tenant,
}

/// For each tenant that changes, its new settings, or None if it is removed.
pub type Changes = BTreeMap<String, Option<Tenant>>;

/// All named tenants. A copy costs nothing. Two are equal if their names and settings are, whatever their numbers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tenants {
    /// In the order of their names.
    all: Arc<Vec<Arc<Named>>>,
    /// The highest number that any tenant has had.
    last: TenantId,
}

impl Tenants {
    /// In the order of their names.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Named>> + Clone {
        self.all.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn get(&self, name: &str) -> Option<&Arc<Named>> {
        self.all.binary_search_by_key(&name, |it| &it.name).ok().map(|at| &self.all[at])
    }

    /// Every node applies the same changes in the same order, and so gives out the same numbers.
    pub fn apply(&mut self, changes: &Changes) {
        let (mut all, mut rest) = (Vec::with_capacity(self.all.len() + changes.len()), &self.all[..]);
        for (name, tenant) in changes {
            let (before, after) = rest.split_at(rest.partition_point(|it| it.name < *name));
            let old = after.first().filter(|it| it.name == *name);
            all.extend_from_slice(before);
            rest = &after[usize::from(old.is_some())..];
            if let Some(tenant) = tenant {
                let kept = old.filter(|old| tenant.continues(&old.tenant)).map(|old| old.id);
                self.last.0 += u32::from(kept.is_none());
                all.push(Arc::new(Named {
                    name: name.clone(),
                    id: kept.unwrap_or(self.last),
                    tenant: tenant.clone(),
                }));
            }
        }
        all.extend_from_slice(rest);
        self.all = all.into();
    }

    /// Takes the homes of these tenants, and leaves their numbers.
    fn set_homes(&mut self, changes: &Changes) {
        let with_home = |named: &Arc<Named>| match changes.get(&named.name) {
            Some(Some(tenant)) if tenant.home != named.tenant.home => {
                Arc::new(Named { name: named.name.clone(), id: named.id, tenant: tenant.clone() })
            }
            _ => Arc::clone(named),
        };
        if !changes.is_empty() {
            self.all = Vec::from_iter(self.iter().map(with_home)).into();
        }
    }

    /// Each tenant that this does not share with `old`, as it was and as it is. The shared ones are not even read.
    pub fn replaced_since<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = [Option<&'a Arc<Named>>; 2]> {
        let (mut old, mut new) = (old.iter().peekable(), self.iter().peekable());
        std::iter::from_fn(move || {
            while old.peek().zip(new.peek()).is_some_and(|(was, is)| Arc::ptr_eq(was, is)) {
                _ = (old.next(), new.next());
            }
            let name = old.peek().into_iter().chain(new.peek()).map(|&it| &it.name).min()?;
            Some([old.next_if(|it| it.name == *name), new.next_if(|it| it.name == *name)])
        })
    }

    /// What takes `old` to this.
    pub fn changes_since(&self, old: &Self) -> Changes {
        let change = |[was, is]: [Option<&Arc<Named>>; 2]| {
            let [before, after] = [was, is].map(|named| named.map(|it| &it.tenant));
            was.or(is).filter(|_| before != after).map(|it| (it.name.clone(), after.cloned()))
        };
        self.replaced_since(old).filter_map(change).collect()
    }
}

impl PartialEq for Tenants {
    fn eq(&self, other: &Self) -> bool {
        self.changes_since(other).is_empty()
    }
}

impl FromIterator<(String, Tenant)> for Tenants {
    fn from_iter<I: IntoIterator<Item = (String, Tenant)>>(tenants: I) -> Self {
        let mut all = Self::default();
        all.apply(&tenants.into_iter().map(|(name, tenant)| (name, Some(tenant))).collect());
        all
    }
}
