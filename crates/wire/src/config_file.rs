//! A configuration as an operator writes it, in TOML or through the API. Every key has a default.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::ops::RangeInclusive;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::config::{Autoscale, Edge, Limits, PublicAddress, Timeouts, TimingConfig, Vip};
use crate::tenant::Tenant;
use crate::validate::{MAX_PUBLIC_ADDRESSES, within};
use crate::{Config, ConfigError, WorkerId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConfigFile {
    /// The [revision](Config::revision) that `ferry config` read this from. The file may replace only that one, so that it
    /// undoes nobody's change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revision: Option<String>,
    /// By default, [`Config::default_slots`].
    pub slots: Option<u32>,
    pub switches: u16,
    /// 32 hexadecimal digits. Random by default.
    pub hash_key: Option<String>,
    pub mtu: u16,
    /// Each is an address, a prefix, or a range written `first-last`.
    pub public: Vec<String>,
    /// Those of `public` that take no new flows.
    pub retired: Vec<String>,
    pub vips: Vec<Vip>,
    pub timeouts: Timeouts,
    pub limits: Limits,
    pub timing: TimingConfig,
    pub autoscale: Option<Autoscale>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub tenants: BTreeMap<String, Tenant>,
    /// It is written last, so that a file which is cut short loses a route, and is refused for that.
    pub edge: Edge,
    /// Only a tier on one machine has a use for it.
    #[serde(skip_serializing)]
    pub local: Shape,
}

impl Default for ConfigFile {
    fn default() -> Self {
        Self {
            revision: None,
            slots: None,
            switches: 3,
            hash_key: None,
            mtu: 8900,
            public: vec!["203.0.113.0/28".into()],
            retired: Vec::new(),
            edge: Edge::default(),
            vips: Vec::new(),
            timeouts: Timeouts::default(),
            limits: Limits::default(),
            timing: TimingConfig::default(),
            autoscale: None,
            tenants: BTreeMap::new(),
            local: Shape::default(),
        }
    }
}

impl ConfigFile {
    /// The valid configuration that this stands for. `hash_key` is used if the file has none.
    pub fn resolve(self, hash_key: [u64; 2]) -> Result<Config, ConfigError> {
        let config = self.resolve_running(hash_key)?;
        config.validate_vip_tenants()?;
        config.validate_size()?;
        config.limits.validate_new().map(|()| config)
    }

    /// The same for what a tier already runs, whose limits an earlier version may have allowed.
    pub fn resolve_running(self, hash_key: [u64; 2]) -> Result<Config, ConfigError> {
        let public = self.pool()?;
        let config = Config {
            slots: self.slots.unwrap_or(Config::default_slots(public.len())),
            switches: self.switches,
            hash_key: self.hash_key.as_deref().map_or(Ok(hash_key), parse_key)?,
            mtu: self.mtu,
            edge: self.edge,
            public,
            vips: self.vips,
            tenants: self.tenants.into_iter().collect(),
            timeouts: self.timeouts,
            limits: self.limits,
            timing: self.timing,
            autoscale: self.autoscale,
        };

        config.validate().map(|()| config)
    }

    /// The same for a tier that runs `old`, which keeps what was derived when it was founded.
    pub fn resolve_change(mut self, old: &Config) -> Result<Config, ConfigError> {
        self.slots.get_or_insert(old.slots);
        let config = self.resolve(old.hash_key)?;
        config.validate_change(old).map(|()| config)
    }

    fn pool(&self) -> Result<Vec<PublicAddress>, ConfigError> {
        let (public, mut retired) = (expand("public", &self.public)?, expand("retired", &self.retired)?);
        if let Some(stray) = retired.iter().find(|address| !public.contains(address)) {
            let fix = format!("{stray} is not in public; a retired address keeps its place there");
            return Err(ConfigError::new("retired", fix));
        }
        retired.sort_unstable();
        let mark = |address| PublicAddress::new(address, retired.binary_search(&address).is_ok());
        Ok(public.into_iter().map(mark).collect())
    }
}

impl From<&Config> for ConfigFile {
    fn from(config: &Config) -> Self {
        let [high, low] = config.hash_key;
        Self {
            revision: None,
            slots: Some(config.slots),
            switches: config.switches,
            hash_key: Some(format!("{high:016x}{low:016x}")),
            mtu: config.mtu,
            public: abridge(config.public.iter()),
            retired: abridge(config.public.iter().filter(|public| public.retired)),
            edge: config.edge.clone(),
            vips: config.vips.clone(),
            tenants: config
                .tenants
                .iter()
                .map(|it| (it.name.clone(), it.tenant.settings().into_owned()))
                .collect(),
            timeouts: config.timeouts.clone(),
            limits: config.limits.clone(),
            timing: config.timing.clone(),
            autoscale: config.autoscale.clone(),
            local: Shape::default(),
        }
    }
}

/// These take addresses in the forms that a file has them.
impl Config {
    /// Puts addresses to use. Those that are new go to the end of the pool.
    pub fn add_public(&mut self, entries: &[String]) -> Result<(), ConfigError> {
        for address in expand("addresses", entries)? {
            match self.public.iter_mut().find(|public| public.address == address) {
                Some(known) => known.retired = false,
                None => self.public.push(PublicAddress::new(address, false)),
            }
        }
        Ok(())
    }

    pub fn retire_public(&mut self, entries: &[String]) -> Result<(), ConfigError> {
        for address in expand("addresses", entries)? {
            let known = self.public.iter_mut().find(|public| public.address == address);
            let fix = || format!("{address} is not in the pool; `ferry config` lists it");
            known.ok_or_else(|| ConfigError::new("addresses", fix()))?.retired = true;
        }
        Ok(())
    }
}

/// How many processes a local tier has, besides the switches and the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Shape {
    /// Those that serve at first.
    pub instances: u16,
    pub spares: u16,
    /// Threads in each instance.
    pub workers: u16,
    pub coordinators: u8,
}

impl Default for Shape {
    fn default() -> Self {
        Self { instances: 2, spares: 3, workers: 1, coordinators: 3 }
    }
}

impl Shape {
    pub fn validate(&self) -> Result<(), ConfigError> {
        within("local.instances", self.instances, 1..=WorkerId::MAX_INSTANCES)?;
        within("local.spares", self.spares, 0..=WorkerId::MAX_INSTANCES - self.instances)?;
        within("local.workers", self.workers, 1..=WorkerId::PER_INSTANCE)?;
        within("local.coordinators", self.coordinators, 1..=9)
    }
}

fn parse_key(text: &str) -> Result<[u64; 2], ConfigError> {
    match u128::from_str_radix(text, 16) {
        Ok(key) if text.len() == 32 => Ok([(key >> 64) as u64, key as u64]),
        _ => Err(ConfigError::new("hash_key", "write 32 hexadecimal digits, or leave it out")),
    }
}

fn expand(field: &str, entries: &[String]) -> Result<Vec<Ipv4Addr>, ConfigError> {
    let mut addresses = Vec::new();
    for (index, entry) in entries.iter().enumerate() {
        let range = parse_range(entry).ok_or_else(|| {
            let forms = "203.0.113.7, 203.0.113.0/28 or 203.0.113.1-203.0.113.9";
            let why = if entry.matches(':').count() > 1 { ", and only IPv4 is translated" } else { "" };
            ConfigError::new(format!("{field}[{index}]"), format!("is {entry:?}{why}; write it like {forms}"))
        })?;
        addresses.extend(range.take(MAX_PUBLIC_ADDRESSES + 1));
        if addresses.len() > MAX_PUBLIC_ADDRESSES {
            return Err(ConfigError::new(
                field,
                format!("is too large; keep to {MAX_PUBLIC_ADDRESSES} addresses"),
            ));
        }
    }
    Ok(addresses)
}

fn parse_range(text: &str) -> Option<RangeInclusive<Ipv4Addr>> {
    if let Ok(prefix) = text.parse::<Ipv4Net>() {
        return (prefix == prefix.trunc()).then(|| prefix.network()..=prefix.broadcast());
    }
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Some(first.trim().parse().ok()?..=last.trim().parse().ok()?).filter(|range| !range.is_empty())
}

fn abridge<'a>(pool: impl Iterator<Item = &'a PublicAddress>) -> Vec<String> {
    let addresses: Vec<_> = pool.map(|public| public.address).collect();
    let runs = addresses.chunk_by(|a, b| a.to_bits().checked_add(1) == Some(b.to_bits()));
    runs.map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    })
    .collect()
}
