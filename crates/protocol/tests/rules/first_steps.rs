//! While a change waits for a switch, its first step harms nothing that the whole change leaves alone.

use std::net::IpAddr;

use ferry_protocol::ClusterState;
use ferry_wire::Side;
use ferry_wire::api::{ChangeTerms, Request, Response};
use ferry_wire::config::VipProtocol::{self, Tcp, Udp};
use ferry_wire::log::Record;
use ferry_wire::removal::Removal;
use ferry_wire::removal::removed_routes::RemovedRoutes;
use ferry_wire::sources::Sources;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::tier::*;
use crate::upkeep::Bench;

/// The state before any switch has heard of a change, with only that change's removals.
fn first_step(before: &str, after: &str) -> ClusterState {
    first_step_after(&[before], after)
}

fn first_step_after(history: &[&str], after: &str) -> ClusterState {
    let tier = Tier::new(history[0]);
    let (mut bench, mut version) = (Bench::new(tier), 0);
    for lines in history[1..].iter().chain([&after]) {
        version = bench.coordinator.cluster().unwrap().table.version;
        let config = config(lines).into();
        let answer = bench.ask(Request::Configure { config, terms: ChangeTerms::forced(), key: None });
        assert!(matches!(answer, Response::Config(_)), "{answer:?}\n{history:?}\n{after}");
    }
    let mut cluster = bench.coordinator.cluster().unwrap().clone();
    cluster.table.removals.retain(|it| it.0 > version);
    cluster
}

fn both_steps(first: ClusterState) -> [ClusterState; 2] {
    let mut second = first.clone();
    second.apply(&Record::Spread, 0);
    [first, second]
}

/// A prefix, and the last bytes of its next hop and its MAC address.
type Route<'a> = (&'a str, u8, u8);

/// The routes of the default tenant, and those of named tenants in its VNI.
fn sharing(default: &[Route], named: &[(&str, &[Route])]) -> String {
    let list = |side: &str, routes: &[Route]| {
        String::from_iter(routes.iter().map(|(prefix, hop, mac)| {
            format!("{{ {side} prefix = '{prefix}', via = ['192.0.2.{hop}:4789'], mac = '02:00:00:00:00:0{mac}' }},")
        }))
    };
    let tenant = |(name, routes): &(_, &[Route])| {
        format!("tenants.{name} = {{ vni = 1, routes = [{}] }}\n", list("", routes))
    };
    let (routes, tenants) = (list("side = 'tenants',", default), String::from_iter(named.iter().map(tenant)));
    format!("edge.peers = ['192.0.2.0/24']\nedge.routes = [{routes}]\n{tenants}")
}

/// A host's tenant, and the last bytes of its next hop and its MAC address.
fn route_to<'a>(cluster: &'a ClusterState, host: &str) -> Option<(&'a str, u8, u8)> {
    let (config, host) = (&cluster.table.config, host.parse::<IpAddr>().unwrap());
    let mut all =
        Vec::from_iter(config.edge.routes.iter().map(|it| (it.prefix, "default", it.via[0], it.mac)));
    for named in config.tenants.iter() {
        all.extend(named.tenant.routes.iter().map(|it| (it.prefix, &*named.name, it.via[0], it.mac)));
    }
    let (_, name, hop, mac) =
        all.into_iter().filter(|it| it.0.contains(&host)).max_by_key(|it| it.0.prefix_len())?;
    let IpAddr::V4(hop) = hop.ip() else { unreachable!() };
    Some((name, hop.octets()[3], mac[5]))
}

fn has_lost(cluster: &ClusterState, tenant: &str, host: &str) -> bool {
    let host = host.parse::<IpAddr>().unwrap();
    cluster.table.removals.iter().any(|(_, removal)| match removal {
        Removal::Hosts { prefix, .. } => tenant == "default" && prefix.contains(&host),
        Removal::Tenant { name, prefix, .. } => {
            name.as_deref().unwrap_or("default") == tenant && prefix.contains(&host)
        }
        _ => false,
    })
}

#[track_caller]
fn assert_keeps(cluster: &ClusterState, host: &str, route: (&str, u8, u8)) {
    assert_eq!(route_to(cluster, host), Some(route));
    assert!(!has_lost(cluster, route.0, host), "the flows of {host} end");
}

const WIDE: Route = ("10.0.0.0/8", 1, 1);
const ACME: (&str, &[Route]) = ("acme", &[("10.1.0.0/16", 5, 5)]);

#[test]
fn a_named_tenant_keeps_its_hosts_and_gains_none_when_a_route_in_or_beside_its_range_changes_hands() {
    for (prefix, host) in [("10.1.2.0/24", "10.1.2.1"), ("10.0.0.0/16", "10.0.0.1")] {
        let [before, after] = [2, 3].map(|holder| sharing(&[WIDE, (prefix, holder, holder)], &[ACME]));
        for cluster in both_steps(first_step(&before, &after)) {
            assert_keeps(&cluster, "10.1.9.1", ("acme", 5, 5));
            assert_keeps(&cluster, "10.9.9.1", ("default", 1, 1));
            assert!(route_to(&cluster, host).is_none_or(|it| it == ("default", 3, 3)));
            assert!(has_lost(&cluster, "default", host));
        }
    }
}

#[test]
fn hosts_keep_their_flows_if_one_change_gives_away_their_range_and_makes_them_an_exception() {
    for more in [None, Some(("172.16.0.0/24", 4, 4))] {
        let routes = Vec::from_iter([WIDE, ("10.1.2.0/24", 1, 1)].into_iter().chain(more));
        for cluster in both_steps(first_step(&sharing(&[WIDE], &[]), &sharing(&routes, &[ACME]))) {
            assert_keeps(&cluster, "10.1.2.1", ("default", 1, 1));
            assert!(has_lost(&cluster, "default", "10.1.9.1"));
        }
    }
}

#[test]
fn so_they_do_if_one_change_takes_back_their_range_and_drops_their_exception() {
    let [wide, narrow] = ["10.0.0.0/8", "10.1.2.0/24"].map(|prefix| (prefix, 5, 5));
    let before = sharing(&[("0.0.0.0/0", 1, 1), ("10.1.0.0/16", 1, 1)], &[("acme", &[wide, narrow])]);
    let after = sharing(&[("0.0.0.0/0", 1, 1), ("172.16.0.0/24", 4, 4)], &[("acme", &[wide])]);
    both_steps(first_step(&before, &after))
        .iter()
        .for_each(|it| assert_keeps(it, "10.1.2.1", ("acme", 5, 5)));
}

#[test]
fn a_tenant_gets_no_route_through_its_old_next_hop_to_hosts_that_were_anothers() {
    let (bolt, acme) = (("bolt", &[WIDE][..]), ("acme", &[("10.1.0.0/16", 1, 5)][..]));
    let (both, alone) = (sharing(&[], &[bolt, acme]), sharing(&[], &[bolt]));
    let after = sharing(&[], &[("bolt", &[WIDE, ("10.1.0.0/16", 3, 3)])]);
    for (history, hop) in [(&[&*alone][..], 1), (&[&both], 3), (&[&both, &alone], 3)] {
        assert_eq!(route_to(&first_step_after(history, &after), "10.1.0.1"), Some(("bolt", hop, hop)));
    }
}

/// VIPs at one address, each with its protocols and the last bytes of its backends.
fn vips(all: &[(&str, &[u8])]) -> String {
    String::from_iter(all.iter().map(|(protocol, hosts)| {
        let backends = String::from_iter(hosts.iter().map(|it| format!("{{ address = '10.0.0.{it}:5060' }},")));
        format!("[[vips]]\naddress = '198.51.100.1:5060'\ntenant = 'default'\nprotocol = '{protocol}'\nbackends = [{backends}]\n")
    }))
}

fn serving(cluster: &ClusterState, one: VipProtocol) -> Vec<String> {
    let vips = cluster.table.config.vips.iter().filter(|vip| vip.protocol.union(one) == vip.protocol);
    let backends = vips.flat_map(|vip| &vip.backends).filter(|it| it.takes_new_connections());
    backends.map(|it| it.address.ip().to_string()).collect()
}

#[test]
fn a_new_backend_for_tcp_keeps_its_udp_flows_when_its_vip_is_split() {
    let first = first_step(&vips(&[("both", &[1])]), &vips(&[("tcp", &[1, 2]), ("udp", &[1])]));
    assert_eq!([Tcp, Udp].map(|one| serving(&first, one)), [["10.0.0.1"]; 2]);
    for cluster in both_steps(first) {
        let ended = cluster.table.removals.iter().filter_map(|&(_, removal)| match removal {
            Removal::SourcePort(port, protocol) => Some((port.1.to_string(), protocol)),
            _ => None,
        });
        assert_eq!(Vec::from_iter(ended), [("10.0.0.2:5060".into(), Tcp)]);
    }
}

#[test]
fn two_vips_that_are_merged_both_serve_until_the_switches_know_the_new_backend() {
    let first = first_step(&vips(&[("tcp", &[1]), ("udp", &[2])]), &vips(&[("both", &[1, 2, 3])]));
    assert_eq!([Tcp, Udp].map(|one| serving(&first, one)), [["10.0.0.1"], ["10.0.0.2"]]);
}

#[test]
fn a_backend_serves_a_second_protocol_only_once_the_switches_steer_it() {
    for after in [vips(&[("tcp", &[1]), ("udp", &[1])]), vips(&[("both", &[1])])] {
        let steps = both_steps(first_step(&vips(&[("tcp", &[1])]), &after));
        assert_eq!(steps.map(|it| [Tcp, Udp].map(|one| serving(&it, one).len())), [[1, 0], [1, 1]]);
    }
}

/// Named tenants are told apart by their names, and the default tenant's customers by their routes.
fn holder<'a>(cluster: &'a ClusterState, host: &str) -> Option<(&'a str, u8, u8)> {
    route_to(cluster, host).map(|route| if route.0 == "default" { route } else { (route.0, 0, 0) })
}

#[test]
fn in_any_change_of_nested_routes_a_host_has_only_its_last_holder_or_its_next_and_loses_flows_only_with_the_last()
 {
    let prefixes = [
        "10.0.0.0/8",
        "10.0.0.0/15",
        "10.1.0.0/16",
        "10.0.0.0/16",
        "10.1.0.0/20",
        "10.1.2.0/24",
        "10.1.2.0/25",
    ];
    let hosts = ["10.9.0.1", "10.0.0.1", "10.1.99.1", "10.1.3.1", "10.1.2.200", "10.1.2.1"];
    let mut random = SmallRng::seed_from_u64(1);
    for _ in 0..500 {
        // For each prefix, its tenant and its next hop. A fourth tenant stands for no route.
        let mut draw = || (random.random_range(0..5_usize).saturating_sub(1), random.random_range(1..4));
        let drawn = prefixes.map(|prefix| {
            let (before, other) = (draw(), draw());
            (prefix, [before, if draw().1 == 1 { other } else { before }])
        });
        let [before, after] = [0, 1].map(|step| {
            let mut routes: [Vec<Route>; 4] = Default::default();
            for (prefix, steps) in drawn {
                let (tenant, hop) = steps[step];
                routes[tenant].push((prefix, hop, hop));
            }
            sharing(&routes[0], &[("acme", &routes[1]), ("bolt", &routes[2])])
        });
        let (old, [first, second]) = (Tier::new(&before).cluster, both_steps(first_step(&before, &after)));
        for host in hosts {
            let [was, meanwhile, is] = [&old, &first, &second].map(|cluster| holder(cluster, host));
            let [lost_at_once, lost] =
                [&first, &second].map(|it| was.is_some_and(|was| has_lost(it, was.0, host)));
            let is_right =
                meanwhile == is || was != is && (meanwhile.is_none() || meanwhile == was && !lost_at_once);
            assert!(
                is_right,
                "{host} goes from {was:?} to {is:?} by way of {meanwhile:?}:\n{before}\n{after}"
            );
            assert_eq!(lost, was.is_some() && was != is, "the flows of {host}:\n{before}\n{after}");
        }
    }
}

/// Whether a switch takes a frame of 10.1.2.1 for a removed route's, by the last bytes of its next hop and its MAC address.
fn is_from_old_holder(cluster: &ClusterState, hop: u8, mac: u8) -> bool {
    let (table, sender) = (&cluster.table, ([192, 0, 2, hop].into(), Some([2, 0, 0, 0, 0, mac])));
    let removed = RemovedRoutes::new(table);
    removed.has_sent(1, sender, || Some([10, 1, 2, 1].into()), &ferry_flows::Policy::of(table).routes)
}

/// As [`sharing`], but only a route's next hops may speak for its hosts.
fn without_peers(default: &[Route], named: &[(&str, &[Route])]) -> String {
    sharing(default, named).replace("192.0.2.0/24", "192.0.2.200/32")
}

const ELSEWHERE: Route = ("192.168.0.0/24", 9, 9);

#[test]
fn a_tenants_new_next_hop_for_one_route_does_not_admit_the_old_holder_of_another() {
    let before = [("bolt", &[("10.1.0.0/16", 2, 2)][..]), ("acme", &[("10.1.2.0/24", 1, 5)])];
    let after = [("bolt", &[("10.1.0.0/16", 1, 2), ("10.1.2.0/24", 3, 2)][..])];
    let first = first_step(&without_peers(&[ELSEWHERE], &before), &without_peers(&[ELSEWHERE], &after));
    let routes = ferry_flows::Policy::of(&first.table).routes;
    let admitted = |host: IpAddr| {
        [1, 2, 3]
            .map(|hop| routes.admits_for(host, routes.longest(1, host).unwrap().1, [192, 0, 2, hop].into()))
    };
    assert_eq!(admitted([10, 1, 2, 1].into()), [false, false, true], "acme's host passes as bolt's");
    assert_eq!(admitted([10, 1, 9, 1].into()), [true, true, false]);
}

#[test]
fn a_wider_route_that_is_only_announced_does_not_admit_a_ranges_old_holder() {
    let (bolt, acme) = (("bolt", &[("10.1.0.0/16", 1, 1)][..]), ("acme", &[("10.1.2.0/24", 2, 5)][..]));
    let after = without_peers(&[ELSEWHERE, ("10.0.0.0/8", 2, 2), ("10.1.2.0/24", 3, 3)], &[bolt]);
    let steps = both_steps(first_step(&without_peers(&[ELSEWHERE], &[bolt, acme]), &after));
    let [meanwhile, afterwards] = steps.map(|it| {
        let sources = Sources::new(&it.table.config.edge, &it.table.announced);
        route_to(&it, "10.1.2.1").is_some_and(|it| it.0 == "default")
            && sources.behind([192, 0, 2, 2].into()).admits_host(Side::Tenants, [10, 1, 2, 1].into())
            && !is_from_old_holder(&it, 2, 5)
    });
    assert!(!afterwards);
    assert!(!meanwhile, "acme's host passes as the default tenant's while the change waits");
}
