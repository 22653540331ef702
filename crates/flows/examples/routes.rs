//! What many tenants cost: a lookup in a switch, a lookup in a worker, and taking in a change to one tenant.

use std::hint::black_box;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Instant;

use ferry_flows::Policy;
use ferry_wire::table::{Change, RoutingTable};
use ferry_wire::tenant::{Tenant, TenantRoute};
use ferry_wire::{ConfigFile, TenantId};
use ipnet::Ipv4Net;
use rand_chacha::ChaCha12Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

const ROUTES_EACH: u32 = 10;
const LOOKUPS: u32 = 2_000_000;
const FIRST_VNI: u32 = 100;

fn next_hop(tenant: u32, route: u32) -> SocketAddr {
    (Ipv4Addr::from_bits(0x7F01_0000 + (tenant * 7 + route * 131) % 1000), 4789).into()
}

fn host(route: u32) -> Ipv4Addr {
    Ipv4Addr::new(10, 0, route as u8, 2)
}

fn tenant(number: u32) -> Tenant {
    let route = |route| TenantRoute {
        prefix: Ipv4Net::new_assert(host(route), 24).into(),
        via: vec![next_hop(number, route)],
        mac: [2; 6],
        bundled: false,
        gateway: None,
        health_check: false,
        mtu: None,
    };
    Tenant { vni: FIRST_VNI + number, routes: (0..ROUTES_EACH).map(route).collect(), ..Tenant::default() }
}

fn main() {
    let mut random = ChaCha12Rng::from_seed([1; 32]);
    for tenants in [1, 100, 10_000] {
        let named = (0..tenants).map(|number| (format!("t{number:05}"), tenant(number))).collect();
        let config =
            ConfigFile { tenants: named, ..ConfigFile::default() }.resolve([1, 2]).expect("it is valid");
        let mut table = RoutingTable::new(0, config);
        let mut policy = Policy::of(&table);

        // By Zipf's law: the tenant of rank n has about 1/n of the first one's packets.
        let mut draw = |_| {
            (
                f64::from(tenants + 1).powf(f64::from(random.next_u32()) / 2f64.powi(32)) as u32 - 1,
                random.next_u32() % ROUTES_EACH,
            )
        };
        let packets: Vec<_> = (0..LOOKUPS).map(&mut draw).collect();
        let (routes, start) = (&policy.routes, Instant::now());
        for &(tenant, route) in &packets {
            let (_, target) =
                routes.longest(FIRST_VNI + tenant, black_box(host(route))).expect("it is routed");
            assert!(routes.admits(target, next_hop(tenant, route).ip()));
        }
        let (in_switch, start) = (start.elapsed() / LOOKUPS, Instant::now());
        for &(tenant, route) in &packets {
            let target = routes.towards(TenantId(tenant + 1).into(), black_box(host(route)));
            assert_eq!(target.map(|it| it.vni), Some(FIRST_VNI + tenant));
        }
        let (in_worker, start) = (start.elapsed() / LOOKUPS, Instant::now());
        table.apply(&Change::Tenants {
            changes: std::sync::Arc::new([("new".into(), Some(tenant(tenants)))].into()),
            removals: Vec::new(),
        });
        policy.follow(&table);
        println!(
            "{tenants} tenants: {in_switch:?} in a switch, {in_worker:?} in a worker, {:?} for a change",
            start.elapsed()
        );
    }
}
