//! What makes a list of VIPs valid, and which changes to it would harm live traffic.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};

use super::{Backend, BackendState, HealthCheck, Vip};
use crate::packet::ipv6;
use crate::validate::{Checked, at_most, require, unicast};
use crate::{Config, ConfigError};

const MAX_VIPS: usize = 4096;
/// Over all VIPs. With the other bounds, it keeps a configuration inside one write to the log.
const MAX_BACKENDS: usize = 32_768;
/// A health check's request must fit the smallest segment that TCP allows.
const MAX_PATH_BYTES: usize = 128;

impl Config {
    pub(crate) fn validate_vips(&self) -> Checked {
        at_most("vips", self.vips.len(), MAX_VIPS, "VIPs")?;
        at_most("vips", self.vips.iter().map(|vip| vip.backends.len()).sum(), MAX_BACKENDS, "backends")?;
        let mut seen = BTreeSet::new();
        for (index, vip) in self.vips.iter().enumerate() {
            let field = format!("vips[{index}].address");
            let is_new =
                vip.protocol.each().iter().all(|&protocol| seen.insert((vip.address, protocol as u8)));
            let fix = format!("{} is listed twice; merge them, or give each its own protocol", vip.address);
            require(is_new, &field, fix)?;
            vip.validate().map_err(|error| error.inside(format!("vips[{index}]")))?;
        }
        Ok(())
    }

    pub(crate) fn validate_vip_change(&self, old: &Self) -> Checked {
        // A change may come into force in two steps, and the first has the new pool beside the old VIPs.
        let added: BTreeSet<_> =
            self.public.iter().skip(old.public.len()).map(|public| IpAddr::V4(public.address)).collect();
        for address in old.vips.iter().map(|vip| vip.address.ip()) {
            let fix = format!("{address} is a VIP; retire that first, in a change of its own");
            require(!added.contains(&address), "public", fix)?;
        }
        self.validate_vip_tenants()?;
        let known: BTreeSet<_> =
            old.vips_on_others_addresses().map(|(vip, holder)| (vip.address, holder)).collect();
        for (vip, holder) in self.vips_on_others_addresses() {
            let fix = format!(
                "{} would lead from the own address of the tenant {holder} to another tenant; \
                 remove that VIP, or use another address",
                vip.id()
            );
            require(known.contains(&(vip.address, holder)), "vips", fix)?;
        }
        for (index, vip) in self.vips.iter().enumerate() {
            // TOML has no larger number, so `ferry config` could not print it. A tier that has one can still be changed.
            let fits = |vip: &Vip| vip.max_flows <= Some(i64::MAX.cast_unsigned());
            let is_known = || old.vips.iter().any(|it| it.overlaps(vip) && !fits(it));
            require(
                fits(vip) || is_known(),
                format!("vips[{index}].max_flows"),
                "is too large; for no limit, leave it out",
            )?;
            let is_kept = old.vips.get(index) == Some(vip)
                || old.vips.iter().all(|it| !it.overlaps(vip) || it.tenant == vip.tenant);
            require(
                is_kept,
                format!("vips[{index}].tenant"),
                "cannot be changed; remove the VIP, and add it again",
            )?;
        }
        Ok(())
    }

    /// The VIPs that lead to one tenant from another's own public address, each with the name of the address's holder.
    fn vips_on_others_addresses(&self) -> impl Iterator<Item = (&Vip, &str)> {
        let own =
            self.tenants.iter().flat_map(|it| it.tenant.public.iter().map(|&own| (own.into(), &*it.name)));
        let holders: BTreeMap<IpAddr, _> = own.collect();
        self.vips.iter().filter_map(move |vip| {
            let holder = *holders.get(&vip.address.ip())?;
            (vip.tenant.as_ref()? != holder).then_some((vip, holder))
        })
    }

    /// This is no part of [`Self::validate`], because nodes are sent the VIPs and the tenants separately.
    pub(crate) fn validate_vip_tenants(&self) -> Checked {
        for (index, vip) in self.vips.iter().enumerate() {
            let fix = format!(
                "{} needs the tenant {:?}; add that, or remove the VIP first",
                vip.id(),
                vip.tenant.as_deref().unwrap_or_default()
            );
            require(self.tenant_of(vip).is_some(), format!("vips[{index}].tenant"), fix)?;
        }
        Ok(())
    }

    pub(crate) fn vip_harms(&self, old: &Self) -> Vec<String> {
        let serves = |vip: &&Vip| vip.backends.iter().any(Backend::takes_new_connections);
        let services = |vip: &Vip| {
            let address = vip.address;
            vip.protocol.each().iter().map(move |&protocol| (address, protocol as u8))
        };
        let serving: BTreeSet<_> = self.vips.iter().filter(serves).flat_map(services).collect();
        let lost = old.vips.iter().filter(serves).filter_map(|vip| {
            match services(vip).filter(|it| !serving.contains(it)).count() {
                0 => None,
                lost if lost == vip.protocol.each().len() => {
                    Some(format!("vips: {} would refuse every new connection", vip.id()))
                }
                _ => Some(format!("vips: {} would refuse every new connection in one protocol", vip.id())),
            }
        });
        lost.collect()
    }
}

impl Vip {
    fn validate(&self) -> Checked {
        service("address", self.address)?;
        require(self.max_flows != Some(0), "max_flows", "is 0; give at least 1, or leave it out")?;
        self.health.iter().try_for_each(HealthCheck::validate).map_err(|error| error.inside("health"))?;
        let mut seen = BTreeSet::new();
        for (index, backend) in self.backends.iter().enumerate() {
            let field = format!("backends[{index}]");
            service(&field, backend.address)?;
            if backend.address.is_ipv4() != self.address.is_ipv4() {
                let (family, other) =
                    if self.address.is_ipv4() { ("IPv4", "IPv6") } else { ("IPv6", "IPv4") };
                let fix = format!(
                    "{} is {other}, and its VIP is {family}; give the backend's {family} address, or list it under an {other} VIP",
                    backend.address
                );
                return Err(ConfigError::new(format!("{field}.address"), fix));
            }
            let fix = format!("{} is listed twice; list it once, with more weight", backend.address);
            require(seen.insert(backend.address), &field, fix)?;
            require(
                backend.drain_until.is_none() || backend.state == BackendState::Draining,
                format!("{field}.drain_until"),
                "means nothing unless the backend drains; set state = \"draining\", or leave it out",
            )?;
        }
        Ok(())
    }
}

impl HealthCheck {
    fn validate(&self) -> Checked {
        require(self.port != Some(0), "port", "is 0; give the port to check, or leave it out")?;
        let is_path = |path: &String| {
            path.starts_with('/')
                && path.len() <= MAX_PATH_BYTES
                && path.bytes().all(|it| it.is_ascii_graphic())
        };
        let fix =
            format!("must be a path like /healthz, percent-encoded, of {MAX_PATH_BYTES} characters at most");
        require(self.http.iter().all(is_path), "http", fix)
    }
}

fn service(field: &str, address: SocketAddr) -> Checked {
    unicast(field, address.ip())?;
    if let SocketAddr::V6(address) = address {
        let is_global = !ipv6::is_martian(*address.ip()) && address.scope_id() == 0;
        let fix =
            format!("no router forwards to {address}; use a global or a unique local address, with no zone");
        require(is_global, field, fix)?;
    }
    require(address.port() != 0, field, format!("{address} has port 0; give the service's port"))
}

impl Config {
    /// Refuses a `max_flows` that could not hold, unless the `old` configuration has it already.
    pub fn check_flow_limits(&self, old: Option<&Self>) -> Result<(), String> {
        let known = BTreeSet::from_iter(old.into_iter().flat_map(Self::flow_limits_below_slots));
        self.flow_limits_below_slots().find(|it| !known.contains(it)).map_or(Ok(()), Err)
    }

    /// A line for each such limit. Every slot admits one flow at least, since it cannot know what the others have.
    pub(crate) fn flow_limits_below_slots(&self) -> impl Iterator<Item = String> {
        self.vips.iter().filter_map(|vip| {
            let most = vip.max_flows?;
            let home = vip.tenant.as_ref().and_then(|name| self.tenants.get(name)?.tenant.home);
            let slots = home.map_or(self.slots, |it| it.count(self.slots));
            (most < slots.into()).then(|| {
                format!(
                    "vips: {} has max_flows = {most}, but each of its {slots} slots admits one flow at least; \
                     give {slots} or more, or leave it out",
                    vip.address
                )
            })
        })
    }
}
