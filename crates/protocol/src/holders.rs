//! When ranges and VIPs changed hands, by this node's clock.
//!
//! A packet may wait in a socket, on a link or in a worker while its sender's range, or the VIP that it is for, passes to
//! another customer. It must not then be taken for that customer's. So a packet counts only if the table that this node had
//! when the packet arrived gave it the same holder as the present one does.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use ferry_wire::packet::ip;
use ferry_wire::removal::Removal;
use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::tenant::{Named, Tenants};
use ferry_wire::{Network, Side, Time};
use foldhash::{HashMap, HashSet};
use ipnet::IpNet;

/// What such a packet is counted under.
pub const CHANGED_HANDS: &str = "changed_hands";
/// A change is remembered for at least this long.
const REMEMBER_FOR: Duration = Duration::from_hours(1);

/// A prefix in a VNI.
type Range = (u32, IpNet);
/// A VIP's address, and the number of one protocol.
pub type Service = (SocketAddr, u8);

#[derive(Default)]
pub struct Holders {
    /// Nothing has changed hands since then.
    pub changed_at: Time,
    /// Each time that a route to tenants or backends came, went or got another tenant, oldest first, with whose it was from then on.
    routes: HashMap<Range, Vec<(Time, Option<Network>)>>,
    /// When this node last heard that a network had lost these hosts. It may have them back, as another customer's.
    losses: HashMap<(Network, IpNet), Time>,
    /// Those that are listed or retired.
    vips: HashMap<Service, VipHolder>,
    /// These three are as of the last table.
    version: Version,
    tenants: Tenants,
    default_routes: HashMap<Range, Network>,
    prune_at: Time,
}

struct VipHolder {
    network: Network,
    /// When it took the VIP over from another.
    since: Time,
    /// When this node heard that it had left the configuration.
    left_at: Option<Time>,
    /// Whether its flows were ended, and not left to drain.
    is_removed: bool,
}

impl Holders {
    /// Takes in a table. `tenants` are the named tenants whose routes are to be followed.
    pub fn follow(&mut self, now: Time, table: &RoutingTable, tenants: &Tenants) {
        if now >= self.prune_at {
            self.prune(now, table);
        }
        self.follow_routes(now, table, tenants);
        let seen = std::mem::replace(&mut self.version, table.version);
        for (_, removal) in table.removals.iter().rev().take_while(|&&(version, _)| version > seen) {
            match *removal {
                Removal::Hosts { side, prefix } => _ = self.losses.insert((side.into(), prefix.trunc()), now),
                Removal::Tenant { tenant, prefix, .. } => {
                    _ = self.losses.insert((tenant.into(), prefix.trunc()), now)
                }
                Removal::Vip { vip, protocol } => {
                    for &one in protocol.each() {
                        self.vips.entry((vip, one as u8)).and_modify(|holder| holder.is_removed = true);
                    }
                    continue;
                }
                _ => continue,
            }
            self.changed_at = now;
        }
        self.follow_vips(now, table);
    }

    pub fn has_table(&self) -> bool {
        self.version > 0
    }

    fn follow_routes(&mut self, now: Time, table: &RoutingTable, tenants: &Tenants) {
        let edge = &table.config.edge;
        let of_default = edge.routes.iter().filter(|route| route.side != Side::Outside);
        let mut after =
            HashMap::from_iter(of_default.map(|it| ((edge.vni(it.side), it.prefix.trunc()), it.side.into())));
        let mut before = std::mem::replace(&mut self.default_routes, after.clone());
        let old = std::mem::replace(&mut self.tenants, tenants.clone());
        for [was, is] in tenants.replaced_since(&old) {
            if !was.zip(is).is_some_and(|(was, is)| ranges(was).eq(ranges(is))) {
                before.extend(was.into_iter().flat_map(|it| ranges(it)));
                after.extend(is.into_iter().flat_map(|it| ranges(it)));
            }
        }
        let gone = before.keys().filter(|range| !after.contains_key(range)).map(|&range| (range, None));
        let gained = after.iter().filter(|&(range, holder)| before.get(range) != Some(holder));
        for (range, holder) in gone.chain(gained.map(|(&range, &holder)| (range, Some(holder)))) {
            self.routes.entry(range).or_default().push((now, holder));
            self.changed_at = now;
        }
    }

    /// A VIP has changed hands if it leads to another network, or has been removed and added again.
    fn follow_vips(&mut self, now: Time, table: &RoutingTable) {
        self.vips.values_mut().for_each(|holder| _ = holder.left_at.get_or_insert(now));
        for vip in &table.config.vips {
            let Some(tenant) = table.config.tenant_of(vip) else { continue };
            let network = tenant.map_or(Network::BACKENDS, Network::from);
            for service in vip.protocol.each().iter().map(|&one| (vip.address, one as u8)) {
                let (since, has_changed) = match self.vips.get(&service) {
                    None => (Time::ZERO, false),
                    Some(was) if was.network != network => (now, true),
                    Some(was) if was.is_removed => (was.left_at.unwrap_or(now), true),
                    Some(was) => (was.since, false),
                };
                if has_changed {
                    self.changed_at = now;
                }
                self.vips.insert(service, VipHolder { network, since, left_at: None, is_removed: false });
            }
        }
    }

    fn prune(&mut self, now: Time, table: &RoutingTable) {
        self.prune_at = now + REMEMBER_FOR;
        self.losses.retain(|_, &mut at| now - at < REMEMBER_FOR);
        self.routes.retain(|_, changes| {
            let old = changes.partition_point(|&(at, _)| now - at >= REMEMBER_FOR);
            changes.drain(..old.saturating_sub(1));
            changes.iter().any(|(_, holder)| holder.is_some())
        });
        let known =
            HashSet::from_iter(table.config.vips.iter().map(|vip| &vip.address).chain(&table.retired_vips));
        self.vips.retain(|(address, _), _| known.contains(address));
    }

    /// Whether the packet is for a VIP that has changed hands since then.
    pub fn has_vip_changed_hands(&self, since: Time, packet: &[u8]) -> bool {
        service_of(packet).and_then(|it| self.vips.get(&it)).is_some_and(|holder| since < holder.since)
    }

    /// False if ranges and VIPs have only been added, as far back as this node remembers.
    pub fn has_any_lost(&self) -> bool {
        !self.losses.is_empty() || self.vips.values().any(|holder| holder.since > Time::ZERO)
    }

    /// The network that a VIP leads to, or last led to.
    pub fn of_vip(&self, service: Service) -> Option<Network> {
        self.vips.get(&service).map(|holder| holder.network)
    }

    /// The same for a tenant's host in a VNI.
    pub fn has_host_changed_hands(&self, since: Time, vni: u32, host: IpAddr) -> bool {
        let holder = self.holder_at(Time::NEVER, vni, host);
        let (former, lost_at) =
            (self.holder_at(since, vni, host), holder.and_then(|it| self.lost_at(it, host)));
        // A new backend may answer as soon as its route is announced, before this node has it in force.
        let is_new_backend = (former, holder, lost_at) == (None, Some(Network::BACKENDS), None);
        former != holder && !is_new_backend || lost_at > Some(since)
    }

    /// Whether the host had no route then, and has since become a backend with no other holder between.
    pub fn has_become_backend(&self, since: Time, vni: u32, host: IpAddr) -> bool {
        [since, Time::NEVER].map(|time| self.holder_at(time, vni, host)) == [None, Some(Network::BACKENDS)]
            && self.lost_at(Network::BACKENDS, host) < Some(since)
    }

    fn holder_at(&self, time: Time, vni: u32, host: IpAddr) -> Option<Network> {
        prefixes(host).find_map(|prefix| {
            let changes = self.routes.get(&(vni, prefix))?;
            changes[..changes.partition_point(|&(at, _)| at <= time)].last()?.1
        })
    }

    /// When this node last heard that the network had lost the host.
    pub fn lost_at(&self, network: Network, host: IpAddr) -> Option<Time> {
        prefixes(host).filter_map(|prefix| self.losses.get(&(network, prefix))).copied().max()
    }
}

/// What a packet is for, if that is a VIP.
pub fn service_of(packet: &[u8]) -> Option<Service> {
    let (ip, payload) = ip::split_quoted(packet).ok()?;
    let &[_, _, high, low] = payload.first_chunk()?;
    Some(((ip.destination(), u16::from_be_bytes([high, low])).into(), ip.protocol()? as u8))
}

fn ranges(named: &Named) -> impl Iterator<Item = (Range, Network)> {
    named.tenant.routes.iter().map(|route| ((named.tenant.vni, route.prefix.trunc()), named.id.into()))
}

/// All that contain the host, longest first.
fn prefixes(host: IpAddr) -> impl Iterator<Item = IpNet> {
    std::iter::successors(Some(IpNet::from(host)), IpNet::supernet)
}
