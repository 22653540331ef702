//! A change to one VIP by itself. The leader applies it to the configuration as it then is, so it undoes no other change.

use std::net::SocketAddr;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::{Backend, Vip, VipId, VipName, VipProtocol};
use crate::removal::Removal;
use crate::table::RoutingTable;
use crate::tenant::DEFAULT_NAME;
use crate::{Config, ConfigError, Side};

/// Some keys of a VIP or a backend, as a JSON merge patch (RFC 7396). One that is null goes back to its default.
pub type Patch = Map<String, Value>;

/// What is asked for.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub enum VipEdit {
    /// Adds the VIP, or replaces it.
    Put {
        vip: Vip,
        only_new: bool,
    },
    Patch(Patch),
    /// Adds these backends, or replaces them.
    PutBackends(Vec<SocketAddr>, Patch),
    PatchBackends(Vec<SocketAddr>, Patch),
}

impl VipEdit {
    /// The configuration that this makes of `old`, or why it is refused.
    pub fn applied_to(&self, old: &Config, name: VipName) -> Result<Config, ConfigError> {
        let mut config = old.clone();
        let position = || name.position(old.vips.iter().map(Vip::id));
        match self {
            Self::Put { vip, only_new } => {
                let vip = old.place_vip(vip.clone());
                match config.vips.iter_mut().find(|known| known.id() == vip.id()) {
                    Some(known) if *only_new && *known != vip => {
                        let fix = format!("{name} exists; change it with `ferry vip set`");
                        return Err(ConfigError::new("vip", fix));
                    }
                    Some(known) => *known = vip,
                    None => config.vips.push(vip),
                }
            }
            Self::Patch(patch) => apply_patch(&mut config.vips[position()?], patch)?,
            Self::PutBackends(addresses, patch) => {
                let vip = &mut config.vips[position()?];
                for &address in addresses {
                    let backend = vip.list(address);
                    *backend = Backend::new(address, 1);
                    apply_patch(backend, patch)?;
                }
            }
            Self::PatchBackends(addresses, patch) => {
                let vip = &mut config.vips[position()?];
                for address in addresses {
                    let backend = vip.backends.iter_mut().find(|known| known.address == *address);
                    let fix =
                        || format!("{name} has no {address}; `ferry vip show {name}` lists its backends");
                    apply_patch(backend.ok_or_else(|| ConfigError::new("backend", fix()))?, patch)?;
                }
            }
        }
        Ok(config)
    }

    /// The ways in which going from `old` to `new` would shut traffic out, beyond what this asks for in so many words.
    /// To drain the last backend is no such harm, but a whole new list in which none serves is more likely a slip.
    pub fn harms(&self, old: &Config, new: &Config) -> Vec<String> {
        match self {
            Self::Put { .. } => new.vip_harms(old),
            Self::Patch(patch) if patch.contains_key("backends") => new.vip_harms(old),
            Self::PutBackends(addresses, _) => {
                let changed = old.vips.iter().zip(&new.vips).filter(|(was, is)| was != is);
                let misplaced = changed.filter(|(was, _)| was.tenant.is_none()).flat_map(|(was, _)| {
                    let is_new = |address| was.backends.iter().all(|it| it.address != address);
                    addresses.iter().filter(move |&&it| is_new(it) && new.is_default_tenants(it))
                });
                let remedy = "add the VIP again with `--tenant default`";
                misplaced.map(|it| format!("vips: only a tenant's route leads to {it}; {remedy}")).collect()
            }
            Self::Patch(_) | Self::PatchBackends(..) => Vec::new(),
        }
    }
}

/// Changes some keys of a VIP or a backend.
pub fn apply_patch<T: Serialize + DeserializeOwned>(value: &mut T, patch: &Patch) -> Result<(), ConfigError> {
    let mut all = serde_json::to_value(&*value).expect("it has only strings for keys");
    if patch.get("address").is_some_and(|address| *address != all["address"]) {
        return Err(ConfigError::new("address", "cannot be changed; leave it out"));
    }
    merge(&mut all, patch);
    *value = serde_json::from_value(all).map_err(|error| ConfigError::new("body", error.to_string()))?;
    Ok(())
}

fn merge(target: &mut Value, patch: &Patch) {
    let mut all = if let Value::Object(all) = target.take() { all } else { Map::new() };
    for (key, value) in patch {
        match value {
            Value::Null => _ = all.remove(key),
            Value::Object(inner) => merge(all.entry(key).or_insert(Value::Null), inner),
            _ => _ = all.insert(key.clone(), value.clone()),
        }
    }
    *target = all.into();
}

/// The removal of a VIP or of some of its backends, which ends their flows. They may have left the configuration already.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VipRemoval {
    /// With both protocols, it stands for every VIP at the address.
    pub vip: VipId,
    /// Empty for the VIP itself.
    pub backends: Vec<SocketAddr>,
}

impl VipRemoval {
    /// None if the name has another protocol than the VIP that takes those connections. `config` is the one that was last asked for.
    pub fn new(
        table: &RoutingTable,
        config: &Config,
        name: VipName,
        backends: Vec<SocketAddr>,
    ) -> Option<Self> {
        let named = VipId { address: name.address, protocol: name.protocol.unwrap_or_default() };
        let mut removal = Self { vip: named, backends };
        let is_misnamed = removal.splits_a_vip(config);
        if config.vips.iter().any(|vip| vip.id() == named) {
            removal.vip.protocol = table.ended_protocols(config, named);
        }
        (!is_misnamed).then_some(removal)
    }

    /// Whether it is for one protocol of a VIP that takes both.
    pub fn splits_a_vip(&self, config: &Config) -> bool {
        let whole = VipId { protocol: VipProtocol::Both, ..self.vip };
        self.vip != whole && config.vips.iter().any(|vip| vip.id() == whole)
    }

    /// The two configurations that follow `old`: one that lists the backends as gone, and one without them.
    /// A backend that only left the list would drain.
    pub fn steps(&self, old: &Config) -> [Config; 2] {
        let VipId { address, protocol } = self.vip;
        let is_named = |vip: &Vip| vip.address == address && protocol.union(vip.protocol) == protocol;
        let (mut gone, mut without) = (old.clone(), old.clone());
        for (gone, without) in gone.vips.iter_mut().zip(&mut without.vips).filter(|(it, _)| is_named(it)) {
            if self.backends.is_empty() {
                gone.backends.iter_mut().for_each(Backend::make_gone);
            }
            self.backends.iter().for_each(|&backend| gone.list(backend).make_gone());
            without.backends.retain(|backend| !self.backends.contains(&backend.address));
        }
        without.vips.retain(|vip| !(self.backends.is_empty() && is_named(vip)));
        [gone, without]
    }

    /// The flows that end.
    pub fn flows(&self) -> Vec<Removal> {
        let VipId { address: vip, protocol } = self.vip;
        match &self.backends[..] {
            [] => vec![Removal::Vip { vip, protocol }],
            backends => backends.iter().map(|&backend| Removal::Backend { vip, backend, protocol }).collect(),
        }
    }
}

impl Vip {
    /// The backend with this address, which is added if it is not listed.
    fn list(&mut self, address: SocketAddr) -> &mut Backend {
        let position = self.backends.iter().position(|it| it.address == address).unwrap_or_else(|| {
            self.backends.push(Backend::new(address, 1));
            self.backends.len() - 1
        });
        &mut self.backends[position]
    }
}

impl Config {
    /// The VIP, given to the default tenant if it names none and only that tenant's routes lead to its backends.
    pub fn place_vip(&self, mut vip: Vip) -> Vip {
        let is_tenants = |backend: &Backend| self.is_default_tenants(backend.address);
        if vip.tenant.is_none() && !vip.backends.is_empty() && vip.backends.iter().all(is_tenants) {
            vip.tenant = Some(DEFAULT_NAME.into());
        }
        vip
    }

    fn is_default_tenants(&self, host: SocketAddr) -> bool {
        let is_routed =
            |side| self.edge.routes.iter().any(|it| it.side == side && it.prefix.contains(&host.ip()));
        is_routed(Side::Tenants) && !is_routed(Side::Backends)
    }
}
