//! What is allowed in a configuration, or in a change to one, and yet may not be what the operator meant.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use ipnet::IpNet;

use crate::config::{Edge, LONGEST_HOLD, MAX_FLOWS_PER_SLOT, PORTS_PER_ADDRESS};
use crate::edge_peer::EdgePeer;
use crate::sources::Sources;
use crate::tenant::{Named, Tenant};
use crate::{Config, Side};

impl Config {
    pub fn warnings(&self) -> Vec<String> {
        let unbound = |prefix| {
            format!(
                "edge.peers: {prefix} may use any VNI, and so pass for a tenant or a backend; \
                 write it like {{ side = \"outside\", prefix = \"{prefix}\" }}"
            )
        };
        let deadline = self.timing.hold_deadline;
        let long_hold = (deadline > LONGEST_HOLD).then(|| {
            format!(
                "timing.hold_deadline: {deadline:?} gives up the promise that a move pauses a flow for 50 ms at most; \
                 keep it to {LONGEST_HOLD:?} unless the paths to a next hop that answers no echo differ by more"
            )
        });
        let peers = self.edge.unbound_peers().map(unbound).chain(self.peers_without_hosts());
        peers.chain(long_hold).chain(self.few_slots()).chain(self.flow_limits_below_slots()).collect()
    }

    /// The warnings for a running tier that had `old`. Its slots cannot change, so it is not told of them again and again.
    pub fn warnings_after(&self, old: &Self) -> Vec<String> {
        let known = old.few_slots();
        self.warnings().into_iter().filter(|it| Some(it) != known.as_ref()).collect()
    }

    /// Says so if the slots together cannot hold as many flows as one instance may have, and more than that could open.
    fn few_slots(&self) -> Option<String> {
        let (slots, limit) = (self.slots, self.limits.max_flows_per_instance);
        let (room, ports) =
            (u64::from(slots) * MAX_FLOWS_PER_SLOT, self.public.len() as u64 * u64::from(PORTS_PER_ADDRESS));
        (room < limit && (!self.vips.is_empty() || room < ports)).then(|| {
            format!(
                "slots: a slot holds {MAX_FLOWS_PER_SLOT} flows, so with {slots} the whole tier holds {room}, which is less than \
                 limits.max_flows_per_instance; lower that to {room}, or found the tier with {} slots or more",
                limit.div_ceil(MAX_FLOWS_PER_SLOT)
            )
        })
    }

    /// What this takes away from `old` that open connections may need. No other change harms one.
    pub fn withdrawals(&self, old: &Self) -> Vec<String> {
        let of_tenants = self.tenants.replaced_since(&old.tenants);
        let of_tenants = of_tenants.filter_map(|[was, is]| Some(is?.withdrawals(&was?.tenant))).flatten();
        let (new, old) = (&self.edge, &old.edge);
        let vnis = Side::ALL.into_iter().filter(|&side| new.vni(side) != old.vni(side));
        let vnis = vnis.map(|side| format!("edge.{side}_vni: VNI {} is no longer taken", old.vni(side)));
        let (kept, lost): (Vec<_>, Vec<_>) = old.routes.iter().partition(|was| {
            new.routes.iter().any(|route| route.side == was.side && route.prefix.contains(&was.prefix))
        });
        let routes = lost
            .iter()
            .map(|was| format!("edge.routes: {} loses its route on the side {}", was.prefix, was.side));
        let sources = Sources::new(new, &[]);
        let hops = kept.into_iter().flat_map(|was| was.via.iter().map(move |hop| (hop.ip(), was)));
        let hops = hops
            .filter(|&(hop, was)| !sources.behind(hop).admits(was.side, was.prefix))
            .map(|(hop, was)| format!("edge.routes: {hop} may no longer send for all of {}", was.prefix));
        let peers = old.peers.iter().filter_map(|was| {
            let sides = Side::ALL.into_iter().filter(|&side| {
                let bound = EdgePeer { side: Some(side), ..was.clone() };
                was.covers(&bound) && !new.peers.iter().any(|peer| peer.covers(&bound))
            });
            let sides = sides.map(|side| side.to_string()).collect::<Vec<_>>().join(" or ");
            (!sides.is_empty())
                .then(|| format!("edge.peers: not all of {} may still send as {sides}", was.prefix))
        });
        let gateways = old
            .gateways
            .iter()
            .filter(|&&gateway| Side::ALL.iter().any(|&side| !new.is_gateway(side, gateway)));
        let gateways =
            gateways.map(|gateway| format!("edge.gateways: ARP for {gateway} is no longer answered"));
        vnis.chain(routes)
            .chain(gateways)
            .chain(hops)
            .chain(peers)
            .chain(of_tenants)
            .map(|what| what + ", which harms any connection that depends on it")
            .collect()
    }

    /// Names each peer all of whose packets would be dropped, such as a host's second address that no route leads to.
    fn peers_without_hosts(&self) -> impl Iterator<Item = String> {
        let sources = Sources::new(&self.edge, &[]);
        let named: BTreeSet<_> = self.tenants.iter().flat_map(|it| it.tenant.senders()).collect();
        self.edge.peers.iter().filter_map(move |&EdgePeer { side, prefix, .. }| {
            let side = side.filter(|&side| !sources.admit_any(side, prefix))?;
            if side == Side::Tenants && named.iter().any(|it| it.contains(&prefix) || prefix.contains(it)) {
                return None;
            }
            Some(format!(
                "edge.peers: {prefix} is the next hop of no route to {side}, so its packets are dropped; \
                 list the hosts that it sends for in its `speaks_for`, or remove it"
            ))
        })
    }
}

impl Edge {
    pub fn unbound_peers(&self) -> impl Iterator<Item = IpNet> {
        self.peers.iter().filter(|peer| peer.side.is_none()).map(|peer| peer.prefix)
    }
}

impl Named {
    /// The peers and gateways that this tenant had under `old`, and has no longer.
    fn withdrawals(&self, old: &Tenant) -> Vec<String> {
        let Self { name, tenant, .. } = self;
        let kept = IpNet::aggregate(&tenant.peers);
        let still_sends = |peer: &&IpNet| {
            let is_peer = |hop: &SocketAddr| **peer == hop.ip().to_canonical().into();
            kept.iter().any(|it| it.contains(*peer))
                || tenant.routes.iter().all(|it| it.via.iter().any(is_peer))
        };
        let peers = old.peers.iter().filter(|peer| !still_sends(peer));
        let peers =
            peers.map(|peer| format!("tenants.{name}.peers: not all of {peer} may still send for it"));
        let edge = Edge {
            gateways: tenant.gateways.clone(),
            routes: tenant.routes.iter().cloned().map(Into::into).collect(),
            ..Edge::default()
        };
        let gateways = old.gateways.iter().filter(|&&gateway| !edge.is_gateway(Side::Tenants, gateway));
        let gateways =
            gateways.map(|it| format!("tenants.{name}.gateways: ARP for {it} is no longer answered"));
        peers.chain(gateways).collect()
    }
}

impl Tenant {
    /// The hosts that may send for some of its own.
    fn senders(&self) -> impl Iterator<Item = IpNet> {
        let next_hops = self.routes.iter().flat_map(|route| crate::routes::senders(&route.via));
        next_hops.map(IpNet::from).chain(self.peers.iter().copied())
    }
}
