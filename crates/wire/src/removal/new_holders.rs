//! Changes of `edge.routes` that may give a range to another customer, though its old gateway still speaks for it.
//!
//! An entry in `speaks_for` says that hosts have only moved if it comes with their new route. One that was there before may be
//! there for any reason. Nodes see a change in steps, and so cannot tell. So the leader first takes such hosts' route away.

use ipnet::IpNet;
use prefix_trie::joint::JointPrefixMap;

use super::{
    hosts_lost, interim_routes, keeps_hosts, ranges, routes, routes_without, shares_gateway, spoken_for,
};
use crate::config::{Edge, Route};
use crate::{Config, Side, VERSION};

/// The tenants' hosts that may change hands, beside those that [every node sees](super::between) to do so.
pub fn hosts_in_doubt(old: &Edge, new: &Edge) -> Vec<IpNet> {
    if old.routes == new.routes {
        return Vec::new();
    }
    let [before, after]: [JointPrefixMap<IpNet, &Route>; 2] =
        [old, new].map(|edge| routes(edge, Side::Tenants).map(|it| (it.prefix.trunc(), it)).collect());
    let is_declared = |was: &Route, is: &Route| {
        spoken_for(new, was)
            .any(|it| it.contains(&is.prefix) && !spoken_for(old, was).any(|known| known == it))
    };
    let seems_kept = keeps_hosts(VERSION, Side::Tenants, old, new);
    let in_doubt = ranges(&before, &after).filter(|&(_, was, is)| {
        is.is_some_and(|is| seems_kept(was, is) && !shares_gateway(was, is) && !is_declared(was, is))
    });
    IpNet::aggregate(&in_doubt.flat_map(|(prefixes, ..)| prefixes).collect())
}

/// The configuration that must come between `old` and `new`, if any: `old` with no route to the hosts that are in doubt.
pub fn step_between(old: &Config, new: &Config) -> Result<Option<Config>, String> {
    let in_doubt = hosts_in_doubt(&old.edge, &new.edge);
    if in_doubt.is_empty() {
        return Ok(None);
    }
    let mut step = old.clone();
    step.edge.routes = routes_without(&old.edge, &in_doubt, &[]);
    interim_routes::fit_around(VERSION, &old.tenants, &mut step.edge.routes, &old.edge, &old.edge);
    let lost = hosts_lost(VERSION, Side::Tenants, &old.edge, &step.edge);
    match in_doubt.iter().find(|&hosts| !lost.iter().any(|it| it.contains(hosts))) {
        Some(hosts) => Err(format!(
            "edge.routes: {hosts} may go to another customer, inside a named tenant's range; take it out of its old gateway's \
             `speaks_for` in this change"
        )),
        None => Ok(Some(step)),
    }
}
