//! What makes a configuration one that every node can run, and a change to it one that a live tier can take.

mod checks;

use std::collections::BTreeSet;
use std::time::Duration;

use bytesize::ByteSize;

use self::checks::fixed;
pub(crate) use self::checks::{Checked, at_most, require, unicast};
pub use self::checks::{ConfigError, within};
use crate::config::{Autoscale, Edge, Limits, Route, TimingConfig};
use crate::format::FORMAT_9;
use crate::packet::ipv6;
use crate::{Config, Side, WorkerId};

const MAX_SLOTS: u32 = 1 << 18;
pub const MAX_SWITCHES: u16 = 4096;
pub const MIN_LEASE: Duration = Duration::from_millis(500);
pub const MAX_PUBLIC_ADDRESSES: usize = 16_384;
pub const MAX_LEASE: Duration = Duration::from_secs(600);
const MAX_ROUTES: usize = 1024;
const MAX_NEXT_HOPS: usize = 16_384;
const MAX_PEERS: usize = 4096;
/// Encoded. A table with this much fits one frame. One write to the log may have three copies, and has room for 32 MiB.
pub const MAX_CONFIG_BYTES: usize = 9 << 20;

impl Config {
    pub fn validate(&self) -> Checked {
        within("slots", self.slots, 1..=MAX_SLOTS)?;
        within("switches", self.switches, 1..=MAX_SWITCHES)?;
        within("mtu", self.mtu, 1280..=u16::MAX)?;
        self.edge.validate().map_err(|error| error.inside("edge"))?;
        self.validate_addresses()?;
        self.validate_tenants()?;
        self.timeouts.validate().map_err(|error| error.inside("timeouts"))?;
        self.limits.validate().map_err(|error| error.inside("limits"))?;
        self.autoscale.iter().try_for_each(Autoscale::validate).map_err(|error| error.inside("autoscale"))?;
        self.timing.validate().map_err(|error| error.inside("timing"))
    }

    /// The limits on counts do not bound the size well enough, since a route with every key is several times as long as a plain one.
    /// Only what is asked for is measured. A node never refuses a table for its size.
    pub fn validate_size(&self) -> Checked {
        let [size, most] = [crate::encode(self).len(), MAX_CONFIG_BYTES].map(|bytes| bytes.div_ceil(1024));
        let fix = format!(
            "the configuration would take {size} KiB; keep to {most} KiB, with fewer routes, next hops or backends"
        );
        require(size <= most, "tenants", fix)
    }

    /// Refuses a key that came with a later format than the active one, unless it has its default.
    pub fn validate_format(&self, active: u8) -> Checked {
        // Each key since the first tagged format, with the format that brought it, and whether it is set.
        let keys: &[(&str, u8, bool)] = &[
            ("tenants.*.home_slots", FORMAT_9, self.tenants.iter().any(|it| it.tenant.home_slots.is_some())),
            #[cfg(feature = "next-format")]
            ("limits.rehearsal", crate::VERSION, !crate::format::is_default(&self.limits.rehearsal)),
        ];
        match keys.iter().find(|&&(_, since, is_set)| is_set && since > active) {
            Some(&(key, since, _)) => Err(ConfigError::new(
                key,
                format!(
                    "needs format {since}, and the tier has {active}; run `ferry upgrade finalize` first"
                ),
            )),
            None => Ok(()),
        }
    }

    /// Checks this configuration, and that a tier which runs `old` can change to it.
    pub fn validate_change(&self, old: &Self) -> Checked {
        self.validate()?;
        self.validate_step_from(old)
    }

    /// The second of those checks alone.
    pub fn validate_step_from(&self, old: &Self) -> Checked {
        fixed("slots", self.slots, old.slots)?;
        fixed("timing.lease", self.timing.lease, old.timing.lease)?;
        let fix = "is fixed for the life of a tier; leave it as it was";
        require(self.hash_key == old.hash_key, "hash_key", fix)?;
        for (position, was) in old.public.iter().enumerate() {
            let kept = self.public.get(position).is_some_and(|now| now.address == was.address);
            let fix = format!("must stay {}; retire an address in place, and add at the end", was.address);
            require(kept, format!("public[{position}]"), fix)?;
        }
        self.validate_tenants_change(old)?;
        // Nodes hear of a change at different times, and meanwhile one side's packets would pass for the other's.
        for side in Side::ALL {
            let vni = self.edge.vni(side);
            if let Some(other) = old.edge.side(vni).filter(|&other| other != side) {
                let fix = format!("{vni} is {other}_vni; give that another first, in a change of its own");
                return Err(ConfigError::new(format!("edge.{side}_vni"), fix));
            }
        }
        self.validate_vip_change(old)
    }

    fn validate_addresses(&self) -> Checked {
        at_most("public", self.public.len(), MAX_PUBLIC_ADDRESSES, "addresses")?;
        let mut pool = BTreeSet::new();
        for address in self.public.iter().map(|public| public.address) {
            unicast("public", address.into())?;
            require(pool.insert(address), "public", format!("has {address} twice; list it once"))?;
        }
        self.validate_vips()
    }
}

impl Edge {
    fn validate(&self) -> Checked {
        let mut seen = BTreeSet::new();
        for (field, vni) in [
            ("tenants_vni", self.tenants_vni),
            ("outside_vni", self.outside_vni),
            ("backends_vni", self.backends_vni),
        ] {
            within(field, vni, 0..=0xFF_FFFF)?;
            require(seen.insert(vni), field, format!("{vni} names another side too; give each its own"))?;
        }
        require(!self.peers.is_empty(), "peers", "is empty; list the hosts that may send VXLAN")?;
        at_most("peers", self.peers.len(), MAX_PEERS, "prefixes")?;
        at_most(
            "peers",
            self.peers.iter().map(|peer| peer.speaks_for.len()).sum(),
            MAX_ROUTES,
            "prefixes in speaks_for",
        )?;
        for (index, peer) in self.peers.iter().enumerate() {
            let fix = "means nothing on the outside, whose peers speak for any host; leave it out";
            require(
                peer.speaks_for.is_empty() || peer.side != Some(Side::Outside),
                format!("peers[{index}].speaks_for"),
                fix,
            )?;
        }
        at_most("gateways", self.gateways.len(), MAX_ROUTES, "addresses")?;
        self.gateways.iter().try_for_each(|&gateway| unicast("gateways", gateway))?;
        at_most("routes", self.routes.len(), MAX_ROUTES, "routes")?;
        at_most("routes", self.routes.iter().map(|route| route.via.len()).sum(), MAX_NEXT_HOPS, "next hops")?;
        let mut seen = BTreeSet::new();
        for (index, route) in self.routes.iter().enumerate() {
            let fix = format!("{} is routed twice on this side; list all next hops in one via", route.prefix);
            require(seen.insert((route.side, route.prefix.trunc())), format!("routes[{index}].prefix"), fix)?;
            route.validate().map_err(|error| error.inside(format!("routes[{index}]")))?;
        }
        Ok(())
    }
}

impl Route {
    pub(crate) fn validate(&self) -> Checked {
        require(!self.via.is_empty(), "via", "is empty; give at least one next hop, as address:port")?;
        self.gateway.map_or(Ok(()), |gateway| unicast("gateway", gateway))?;
        let least_mtu = if self.prefix.addr().is_ipv4() { 576 } else { ipv6::MIN_MTU as u16 };
        self.mtu.map_or(Ok(()), |mtu| within("mtu", mtu, least_mtu..=u16::MAX))?;
        self.via.iter().find(|hop| hop.port() == 0 || hop.ip().is_unspecified()).map_or(Ok(()), |hop| {
            Err(ConfigError::new(
                "via",
                format!("nothing can be sent to {hop}; give a host's address and port"),
            ))
        })
    }
}

/// A switch must be able to keep a slot's packets through a move's pause and its abort: 50 ms of a gigabit, four times over.
const LEAST_STORE_TOTAL: ByteSize = ByteSize::mib(32);
/// And for each worker, as much as a link may have on its way.
const LEAST_STORE: ByteSize = ByteSize::mib(4);

fn require_store(key: &'static str, size: ByteSize, least: ByteSize) -> Checked {
    require(size >= least, key, format!("must be at least {least}, or a move could fill it and drop packets"))
}

impl Limits {
    /// What is asked of limits in a file. A tier that already runs with less, or a backup of one, stays valid.
    pub(crate) fn validate_new(&self) -> Checked {
        require_store("limits.switch_store", self.switch_store, LEAST_STORE)?;
        self.validate_store_total()
    }

    /// Such a tier must raise this one before it finalizes an upgrade.
    pub fn validate_store_total(&self) -> Checked {
        require_store("limits.switch_store_total", self.switch_store_total, LEAST_STORE_TOTAL)
    }

    pub fn validate(&self) -> Checked {
        let workers = u64::from(WorkerId::PER_INSTANCE);
        within("max_flows_per_instance", self.max_flows_per_instance, workers..=1_000_000_000)?;
        within("stray_replies_per_s", self.stray_replies_per_s, 0..=100_000_000)?;
        within("move_buffer", self.move_buffer, ByteSize::kib(1)..=ByteSize::gib(64))?;
        within("switch_store", self.switch_store, ByteSize::kib(128)..=ByteSize::gib(2))?;
        within("switch_store_total", self.switch_store_total, ByteSize::kib(256)..=ByteSize::gib(64))
    }
}

impl TimingConfig {
    pub fn validate(&self) -> Checked {
        within("lease", self.lease, MIN_LEASE..=MAX_LEASE)?;
        // With less, an ordinary queue on the way to a next hop would be enough to reorder packets.
        within(
            "hold_deadline",
            self.hold_deadline,
            crate::config::MIN_HOLD_DEADLINE..=Duration::from_millis(250),
        )?;
        within(
            "health_interval",
            self.health_interval,
            Duration::from_millis(50)..=Duration::from_secs(600),
        )?;
        within("back_off", self.back_off, Duration::ZERO..=Duration::from_hours(1))?;
        within("router_hold_time", self.router_hold_time, Duration::from_secs(1)..=Duration::from_hours(24))?;
        within("linger", self.linger.unwrap_or_default(), Duration::ZERO..=Duration::from_millis(50))
    }
}

impl Autoscale {
    pub fn validate(&self) -> Checked {
        within("min", self.min, 1..=WorkerId::MAX_INSTANCES)?;
        within("max", self.max, self.min..=WorkerId::MAX_INSTANCES)?;
        // Any higher, and workers would be saturated before the tier grew.
        within("target_busy", self.target_busy, 0.1..=0.8)?;
        within("shrink_after", self.shrink_after, Duration::from_secs(1)..=Duration::from_hours(7 * 24))
    }
}
