//! Named tenants' shares and quotas, their own addresses, and the address that a host is paired with.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use ferry_flows::{Discard, Verdict};
use ferry_wire::config::{PublicAddress, Timeouts};
use ferry_wire::tenant::{Tenant, TenantRoute};
use ferry_wire::{Config, Network, Side, TenantId};

use crate::moving::moved;
use crate::tier::*;

pub const NOISY: TenantId = TenantId(1);
pub const QUIET: TenantId = TenantId(2);
const RESOLVER: SocketAddrV4 = end([198, 51, 100, 53], 53);

/// Two tenants that have every address. Only the first has these settings.
pub fn with_tenants(config: Config, noisy: Tenant) -> Config {
    let via = vec![end([192, 0, 2, 1], 4789).into()];
    let route = TenantRoute {
        prefix: Default::default(),
        via,
        mac: [2; 6],
        bundled: false,
        gateway: None,
        health_check: false,
        mtu: None,
    };
    let tenants = [("noisy", 5001, noisy), ("quiet", 5002, Tenant::default())];
    let tenants =
        tenants.map(|(name, vni, it)| (name.into(), Tenant { vni, routes: vec![route.clone()], ..it }));
    Config { tenants: tenants.into_iter().collect(), ..config }
}

pub fn with_addresses(slots: u32, addresses: u8) -> Config {
    Config { public: (1..=addresses).map(public).collect(), ..config(slots) }
}

/// The public address that the packet gets, or why it is refused.
pub fn open(tier: &mut Tier, from: impl Into<Network>, mut packet: Vec<u8>) -> Result<Ipv4Addr, Discard> {
    let (from, policy) = (from.into(), &tier.cx.policy);
    let (slot, lookup) = (policy.steer(from, &packet)?, policy.classify(from, &packet)?);
    match tier.slots[slot.index()].process(&lookup, &mut packet, &mut tier.cx) {
        Verdict::Forward(_) => Ok(*Seen::read(&packet).source.ip()),
        Verdict::Reply(_, why) => Err(why),
        Verdict::Discard(why) => panic!("its client is not told of {why:?}"),
    }
}

pub fn syn(client: SocketAddrV4, server: SocketAddrV4) -> Vec<u8> {
    tcp(client, server, SYN, 0, 0)
}

pub fn opened(tier: &mut Tier, tenant: TenantId, packets: impl Iterator<Item = Vec<u8>>) -> usize {
    packets.filter_map(|packet| open(tier, tenant, packet).ok()).count()
}

#[test]
fn a_tenant_with_no_quota_that_scans_from_a_thousand_addresses_leaves_ports_for_another() {
    let mut tier = Tier::new(&with_tenants(config(32), Tenant::default()));
    assert!(
        opened(&mut tier, NOISY, (0..70_000).map(|n| syn(nth_of_many(TENANT, n), nth(SERVER, n)))) > 60_000
    );
    assert_eq!(opened(&mut tier, QUIET, (0..200).map(|n| syn(nth(TENANT, n), CLIENT))), 200);
}

#[test]
fn nor_does_it_wear_out_a_resolver_for_another() {
    let mut tier =
        Tier::new(&with_tenants(Config { timeouts: Timeouts::default(), ..config(1) }, Tenant::default()));
    let query = |n| udp(nth_of_many(TENANT, n), RESOLVER);
    let refused = (0..60_000).filter(|&n| {
        tier.wait(MILLISECOND);
        open(&mut tier, NOISY, query(n)).is_err()
    });
    assert!(refused.count() > 10_000);
    assert_eq!(opened(&mut tier, QUIET, (0..200).map(query)), 200);
}

#[test]
fn a_quota_of_ports_holds_after_a_move_and_frees_up_as_flows_end() {
    let config = with_tenants(config(1), Tenant { max_ports: Some(100), ..Tenant::default() });
    let (mut tier, nth_syn) = (Tier::new(&config), |n| syn(nth(TENANT, n), SERVER));
    assert_eq!([NOISY, QUIET].map(|it| opened(&mut tier, it, (0..150).map(nth_syn))), [100, 150]);

    let mut tier = moved(tier, &config, Duration::ZERO);
    tier.slots[0].count_tenants_ports(&mut tier.cx);
    tier.cx.quotas.finish_count(tier.cx.now);
    assert_eq!(open(&mut tier, NOISY, nth_syn(200)), Err(Discard::PortQuota));
    assert_eq!(Vec::from_iter(tier.cx.quotas.take_report().iter().map(|it| it.ports)), [100, 150]);

    // These end in the middle of a count.
    tier.slots[0].count_tenants_ports(&mut tier.cx);
    tier.wait(Timeouts::default().tcp_transitory);
    tier.expire();
    tier.cx.quotas.finish_count(tier.cx.now);
    assert_eq!(opened(&mut tier, NOISY, (200..400).map(nth_syn)), 100);
}

#[test]
fn sixty_four_workers_refuse_next_to_nothing_below_a_quota_and_allow_little_above_it() {
    let config = with_tenants(with_addresses(64, 4), Tenant { max_ports: Some(50_000), ..Tenant::default() });
    let mut workers: Vec<_> = (0..64).map(|_| Tier::new(&config)).collect();
    workers.iter_mut().for_each(|worker| worker.cx.quotas.note_part(1.0 / 64.0));
    let mut opens = |&n: &u32| {
        let packet = syn(nth_of_many(TENANT, n), nth(SERVER, n));
        let slot = workers[0].cx.policy.steer(NOISY, &packet).unwrap();
        open(&mut workers[slot.index()], NOISY, packet).is_ok()
    };
    let [below, above] = [0..50_000, 50_000..100_000].map(|numbers| numbers.filter(&mut opens).count());
    assert!(below >= 49_990 && below + above <= 56_000, "{below} and {above}");
}

#[test]
fn a_quota_of_attempts_allows_a_second_s_worth_at_once_and_then_its_rate() {
    let mut tier =
        Tier::new(&with_tenants(config(8), Tenant { max_new_flows_per_s: Some(100), ..Tenant::default() }));
    let nth_syn = |n| syn(nth(TENANT, n), SERVER);
    assert_eq!([NOISY, QUIET].map(|it| opened(&mut tier, it, (0..300).map(nth_syn))), [100, 300]);
    assert_eq!(open(&mut tier, NOISY, nth_syn(300)), Err(Discard::RateQuota));
    assert!(open(&mut tier, NOISY, nth_syn(0)).is_ok(), "a packet of an open flow is no attempt");
    tier.wait(MILLISECOND * 250);
    assert_eq!(opened(&mut tier, NOISY, (300..600).map(nth_syn)), 25);
}

#[test]
fn a_tenant_has_every_port_of_its_own_addresses_and_none_of_any_other() {
    let own = [2, 4].map(|host| public(host).address);
    let mut tier =
        Tier::new(&with_tenants(with_addresses(16, 4), Tenant { public: own.into(), ..Tenant::default() }));
    let mut addresses = |tenant, flows| -> Vec<_> {
        (0..flows)
            .filter_map(|n| open(&mut tier, tenant, syn(nth_of_many(TENANT, n), nth(SERVER, n))).ok())
            .collect()
    };
    let (noisy, quiet) = (addresses(NOISY, 140_000), addresses(QUIET, 100_000));
    assert_eq!([noisy.len(), quiet.len()], [128_000, 100_000]);
    assert_eq!(
        [noisy, quiet].map(BTreeSet::from_iter),
        [own, [1, 3].map(|host| public(host).address)].map(BTreeSet::from)
    );
}

#[test]
fn a_host_keeps_to_one_address_and_few_hosts_change_theirs_when_the_pool_does() {
    let pairs = |config: &Config| -> Vec<_> {
        let mut tier = Tier::new(config);
        let pair = |host| {
            let flows = (0..20).map(|n| {
                open(&mut tier, Side::Tenants, syn(nth_of_many(TENANT, host), nth(SERVER, n))).unwrap()
            });
            let addresses = BTreeSet::from_iter(flows);
            assert_eq!(addresses.len(), 1);
            addresses
        };
        (0..1000).flat_map(pair).collect()
    };
    let (before, mut config) = (pairs(&with_addresses(512, 16)), with_addresses(512, 17));
    assert_eq!(BTreeSet::from_iter(&before).len(), 16);
    config.public[3].retired = true;
    for (before, after) in before.into_iter().zip(pairs(&config)) {
        assert_ne!(after, public(4).address);
        assert!(before == after || before == public(4).address || after == public(17).address);
    }
}

#[test]
fn pairing_gives_way_so_that_nothing_is_refused_until_the_pool_is_nearly_full() {
    let (mut tier, mut first) = (Tier::new(&with_addresses(128, 4)), Vec::new());
    for n in 0..4 * 64_000 * 88 / 100 {
        let address = open(&mut tier, Side::Tenants, syn(nth_of_many(TENANT, n), nth(SERVER, n))).unwrap();
        first.extend((n < 1000).then_some(address));
        assert!(n > 4 * 64_000 * 74 / 100 || address == first[n as usize % 1000], "flow {n} is not paired");
    }
}

/// A slot has four ports of each address, and so of the host's.
#[test]
fn a_host_keeps_one_address_for_a_thousand_connections_in_a_pool_of_384_with_the_default_slots() {
    let public = (0..384).map(|n| PublicAddress::new((0xC612_0000 + n).into(), false)).collect();
    let mut tier = Tier::new(&Config { public, ..config(Config::default_slots(384)) });
    for host in (0..10).map(|n| nth_of_many(TENANT, n)) {
        let addresses = (0..1000).map(|n| open(&mut tier, Side::Tenants, syn(nth(host, n), SERVER)).unwrap());
        assert_eq!(BTreeSet::from_iter(addresses).len(), 1, "{host}");
    }
}

/// How many flows a thousand hosts open, in a pool of 256,000 ports, before one of them gets a second address.
fn flows_until_unpaired(slots: u32) -> u32 {
    let mut tier = Tier::new(&with_addresses(slots, 4));
    let mut address =
        |n| open(&mut tier, Side::Tenants, syn(nth_of_many(TENANT, n), nth(SERVER, n))).unwrap();
    let first = Vec::from_iter((0..1000).map(&mut address));
    (1000..256_000).find(|&n| address(n) != first[n as usize % 1000]).unwrap_or(256_000)
}

// Known issue: journal/bugs/unpaired-early.md
#[test]
#[should_panic(expected = "a host got a second address")]
fn hosts_keep_to_their_addresses_until_the_pool_is_three_quarters_full() {
    let flows = [128, 512, 2048].map(flows_until_unpaired);
    assert!(
        flows.iter().zip([219_000, 185_000, 127_000]).all(|(&now, least)| now >= least),
        "it has become worse: {flows:?}"
    );
    assert!(flows.iter().all(|&it| it > 192_000), "a host got a second address after {flows:?} flows");
}

#[test]
fn a_flow_whose_tenants_removal_was_missed_is_not_logged_as_the_default_tenants() {
    let mut tier = Tier::new(&with_tenants(config(1), Tenant::default()));
    tier.cx.port_notes = Some(Vec::new());
    open(&mut tier, NOISY, syn(TENANT, SERVER)).unwrap();
    tier.cx.policy = ferry_flows::Policy::new(&config(1));
    tier.wait(Timeouts::default().tcp_transitory);
    tier.expire();
    let names = tier.cx.port_notes.iter().flatten().map(|note| note.flow.tenant.as_deref());
    assert_eq!(Vec::from_iter(names), [Some("noisy"), Some("(removed)")]);
}

#[test]
fn a_flow_has_the_same_slot_whatever_number_its_tenant_was_given() {
    let config = with_tenants(config(512), Tenant::default());
    let quiet = config.tenants.get("quiet").map(|it| (it.name.clone(), it.tenant.clone()));
    let renumbered = Config { tenants: quiet.into_iter().collect(), ..config.clone() };
    let [before, after] = [(config, QUIET), (renumbered, TenantId(1))].map(|(config, number)| {
        let policy = ferry_flows::Policy::new(&config);
        Vec::from_iter((0..20).map(|n| policy.steer(number, &syn(nth(TENANT, n), SERVER)).unwrap()))
    });
    assert_eq!(before, after);
}

#[test]
fn a_tenant_loses_the_flows_of_hosts_that_a_route_of_the_default_tenant_takes() {
    let mut old = with_tenants(config(1), Tenant::default());
    old.edge.tenants_vni = 5001;
    let (mut tier, mut new) = (Tier::new(&old), old.clone());
    let route =
        "side = 'tenants'\nprefix = '10.0.0.0/24'\nvia = ['10.9.0.7:4789']\nmac = '02:00:00:00:00:07'";
    new.edge.routes.push(toml::from_str(route).unwrap());
    let hosts = [TENANT, end([10, 0, 1, 1], 40_000)];
    assert_eq!(opened(&mut tier, NOISY, hosts.map(|host| udp(host, SERVER)).into_iter()), 2);
    tier.follow(&[&old, &new]);
    tier.slots[0].apply_removals(&mut tier.cx);
    let told = Vec::from_iter(tier.notices().into_iter().map(|(_, it)| *it.destination.ip()));
    assert_eq!((tier.counts().0, told), (1, vec![*SERVER.ip()]));
}

#[test]
fn a_host_keeps_its_address_whatever_becomes_of_other_addresses() {
    let pairs = |addresses, own: &[u8], tenant| -> Vec<_> {
        let own =
            Tenant { public: own.iter().map(|&host| public(host).address).collect(), ..Tenant::default() };
        let mut tier = Tier::new(&with_tenants(with_addresses(1, addresses), own));
        (0..1000)
            .map(|host| open(&mut tier, tenant, syn(nth_of_many(TENANT, host), SERVER)).unwrap())
            .collect()
    };
    assert_eq!(pairs(4, &[], QUIET), pairs(8, &[5, 6, 7, 8], QUIET));
    for (before, after) in pairs(4, &[], QUIET).into_iter().zip(pairs(9, &[5, 6, 7, 8], QUIET)) {
        assert!(before == after || after == public(9).address);
    }
    for (before, after) in pairs(8, &[5, 6, 7, 8], NOISY).into_iter().zip(pairs(8, &[8, 7, 6], NOISY)) {
        assert!(before == after || before == public(5).address);
    }
}

#[test]
fn a_tenant_that_holds_most_ports_cannot_wear_out_another_server_for_its_neighbour() {
    for held in [35_000, 50_000] {
        let timeouts = Timeouts {
            udp: Duration::from_secs(120),
            tcp_transitory: Duration::from_secs(600),
            ..Timeouts::default()
        };
        let mut tier = Tier::new(&with_tenants(Config { timeouts, ..config(32) }, Tenant::default()));
        assert_eq!(
            opened(&mut tier, NOISY, (0..held).map(|n| syn(nth_of_many(TENANT, n), CLIENT))),
            held as usize
        );
        opened(&mut tier, NOISY, (0..7000).map(|n| udp(nth_of_many(TENANT, n), SERVER)));
        for round in 1..6 {
            for slot in &mut tier.slots {
                let (kill, mut next) = (toml::from_str("protocol = 'udp'").unwrap(), Some(0));
                while let Some(from) = next {
                    next = slot.walk(from, ferry_wire::survey::Purpose::Kill(kill), &mut tier.cx).next;
                }
            }
            opened(&mut tier, NOISY, (0..7000).map(|n| udp(nth_of_many(TENANT, round * 7000 + n), SERVER)));
        }
        let count = opened(&mut tier, QUIET, (0..100).map(|n| syn(nth(TENANT, n), SERVER)));
        assert!(count >= 90, "{count} of 100 opened beside {held}");
    }
}

#[test]
fn a_tenant_that_is_at_its_quota_in_the_whole_tier_gets_a_port_only_for_one_that_it_gave_back() {
    let config = with_tenants(config(1), Tenant { max_ports: Some(100), ..Tenant::default() });
    let (mut tier, nth_syn) = (Tier::new(&config), |n| syn(nth(TENANT, n), SERVER));
    assert_eq!(opened(&mut tier, NOISY, (0..10).map(nth_syn)), 10);
    tier.cx.quotas.note_totals(tier.cx.now, &[(NOISY, 100)]);
    assert_eq!(open(&mut tier, NOISY, nth_syn(10)), Err(Discard::PortQuota));

    tier.wait(Timeouts::default().tcp_transitory);
    tier.expire();
    tier.cx.quotas.note_totals(tier.cx.now, &[(NOISY, 100)]);
    assert_eq!(opened(&mut tier, NOISY, (20..50).map(nth_syn)), 10);

    // The leader speaks of a quota that has since been raised.
    tier.cx.quotas.note_totals(tier.cx.now, &[(NOISY, 50)]);
    assert_eq!(opened(&mut tier, NOISY, (50..60).map(nth_syn)), 10);

    // It falls silent.
    tier.cx.quotas.note_totals(tier.cx.now, &[(NOISY, 100)]);
    tier.wait(Duration::from_secs(60));
    tier.cx.quotas.finish_count(tier.cx.now);
    assert_eq!(opened(&mut tier, NOISY, (60..70).map(nth_syn)), 10);
}

/// Opens flows on 2,048 slots until one is refused, and returns the tenant's figure for its fullest slot and its refusals.
fn at_the_first_refusal(config: Config, own: &[u8]) -> (Vec<(TenantId, u8)>, u32) {
    let public = own.iter().map(|&it| public(it).address).collect();
    let mut tier = Tier::new(&with_tenants(config, Tenant { public, ..Tenant::default() }));
    let opens = |&n: &u32| open(&mut tier, NOISY, syn(nth_of_many(TENANT, n), nth(SERVER, n))).is_ok();
    assert!((0..).take_while(opens).count() < 45_000, "the mean is far from full");
    tier.slots.iter().for_each(|slot| slot.count_tenants_ports(&mut tier.cx));
    tier.cx.quotas.finish_count(tier.cx.now);
    (tier.cx.quotas.fullest_slots(), tier.cx.quotas.take_report()[0].refused)
}

#[test]
fn its_fullest_slot_counts_and_not_the_mean() {
    assert_eq!(at_the_first_refusal(with_addresses(2048, 3), &[1]), (vec![(NOISY, 100)], 1));
}

#[test]
fn a_retired_address_gives_it_no_room() {
    let mut config = with_addresses(2048, 3);
    config.public[1].retired = true;
    assert_eq!(at_the_first_refusal(config, &[1, 2]), (vec![(NOISY, 100)], 1));
}
