//! What makes a tenant's settings valid, by themselves and beside the rest of the configuration.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};

use super::home::MAX_HOME_SLOTS;
use super::{Changes, DEFAULT_NAME, MAX_NAME_BYTES, Named, Tenant};
use crate::config::Route;
use crate::validate::{Checked, at_most, require, within};
use crate::{Config, ConfigError, Side, TenantId};

const MAX_TENANTS: usize = 16_384;
/// These three are over all tenants.
const MAX_ROUTES: usize = 131_072;
const MAX_VIA_ENTRIES: usize = 200_000;
const MAX_PEERS: usize = 32_768;
/// Different ones, since each worker pings each.
const MAX_NEXT_HOPS: usize = 16_384;

/// Checks each tenant by itself.
pub fn validate_changes(changes: &Changes) -> Checked {
    at_most("tenants", changes.len(), 2 * MAX_TENANTS, "changes")?;
    changes.iter().try_for_each(|(name, tenant)| tenant.iter().try_for_each(|it| it.validate(name)))
}

impl Tenant {
    fn validate(&self, name: &str) -> Checked {
        let is_plain = name.len() <= MAX_NAME_BYTES
            && name.starts_with(|it: char| it.is_ascii_alphanumeric())
            && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it));
        if !is_plain || name == DEFAULT_NAME {
            let shown: String = name.chars().take(MAX_NAME_BYTES + 1).collect();
            let fix = format!(
                "{shown:?} cannot be a name; use up to {MAX_NAME_BYTES} letters, digits, dots, hyphens and underscores, \
                 begin with a letter or a digit, and leave \"{DEFAULT_NAME}\" to the hosts of edge.routes"
            );
            return Err(ConfigError::new("tenants", fix));
        }
        self.validate_settings().map_err(|error| error.inside(format!("tenants.{name}")))
    }

    fn validate_settings(&self) -> Checked {
        within("vni", self.vni, 0..=0xFF_FFFF)?;
        within("home_slots", self.home_slots.unwrap_or(0), 0..=MAX_HOME_SLOTS)?;
        for (index, route) in self.routes.iter().enumerate() {
            Route::from(route.clone())
                .validate()
                .map_err(|error| error.inside(format!("routes[{index}]")))?;
        }
        Ok(())
    }
}

impl Config {
    pub(crate) fn validate_tenants(&self) -> Checked {
        self.validate_tenants_sizes()?;
        let pool: BTreeSet<_> = self.public.iter().map(|public| public.address).collect();
        let unnamed = self.edge.routes.iter().filter(|route| route.side == Side::Tenants);
        let mut routed: HashMap<_, _> =
            unnamed.map(|route| ((self.edge.tenants_vni, route.prefix.trunc()), DEFAULT_NAME)).collect();
        let mut kept = BTreeMap::new();
        for Named { name, tenant, .. } in self.tenants.iter().map(AsRef::as_ref) {
            tenant.validate(name)?;
            let refuse = |field: &str, fix| Err(ConfigError::new(format!("tenants.{name}.{field}"), fix));
            let vni = tenant.vni;
            if let Some(side) = self.edge.side(vni).filter(|&side| side != Side::Tenants) {
                return refuse("vni", format!("{vni} is edge.{side}_vni; give the tenant another"));
            }
            for (index, prefix) in tenant.routes.iter().map(|route| route.prefix.trunc()).enumerate() {
                if let Some(other) = routed.insert((vni, prefix), name) {
                    let remedy = match other == name {
                        true => "list all next hops in one via",
                        false => "remove that route, or give each tenant its own VNI",
                    };
                    let fix = format!("the tenant {other} already routes {prefix} in VNI {vni}; {remedy}");
                    return refuse(&format!("routes[{index}].prefix"), fix);
                }
            }
            for address in &tenant.public {
                if !pool.contains(address) {
                    return refuse(
                        "public",
                        format!("{address} is not in the pool; list it in the top-level `public` too"),
                    );
                }
                if let Some(other) = kept.insert(address, name) {
                    return refuse(
                        "public",
                        format!("the tenant {other} already has {address}; list it once"),
                    );
                }
            }
        }
        Ok(())
    }

    fn validate_tenants_sizes(&self) -> Checked {
        let tenants = || self.tenants.iter().map(|named| &named.tenant);
        let routes = || tenants().flat_map(|tenant| &tenant.routes);
        let next_hops = || routes().flat_map(|route| &route.via);
        at_most("tenants", tenants().len(), MAX_TENANTS, "tenants")?;
        at_most("tenants", routes().count(), MAX_ROUTES, "routes")?;
        at_most("tenants", next_hops().count(), MAX_VIA_ENTRIES, "entries in via")?;
        at_most("tenants", HashSet::from_iter(next_hops()).len(), MAX_NEXT_HOPS, "different next hops")?;
        at_most(
            "tenants",
            tenants().map(|tenant| tenant.peers.len() + tenant.gateways.len()).sum(),
            MAX_PEERS,
            "peers and gateways",
        )?;
        at_most(
            "tenants",
            self.tenants.last.0 as usize,
            TenantId::MAX.0 as usize,
            "past and present tenants",
        )?;
        require(
            self.tenants.all.is_sorted_by(|a, b| a.name < b.name),
            "tenants",
            "are out of order; the log is damaged",
        )
    }

    /// Nodes hear of a change at different times. Meanwhile a tenant's packets would pass for the outside's or a backend's.
    pub(crate) fn validate_tenants_change(&self, old: &Self) -> Checked {
        for (tenants, edge) in [(&self.tenants, &old.edge), (&old.tenants, &self.edge)] {
            for Named { name, tenant: Tenant { vni, .. }, .. } in tenants.iter().map(AsRef::as_ref) {
                if let Some(side) = edge.side(*vni).filter(|&side| side != Side::Tenants) {
                    let fix = format!(
                        "{vni} passes between it and edge.{side}_vni; free the VNI first, in a change of its own"
                    );
                    return Err(ConfigError::new(format!("tenants.{name}.vni"), fix));
                }
            }
        }
        Ok(())
    }
}
