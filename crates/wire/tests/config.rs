//! Configurations as operators write them, right and wrong.

use std::net::SocketAddr;

use ferry_wire::config::Vip;
use ferry_wire::removal::{self, Removal};
use ferry_wire::table::{Change, MAX_RETIRED_VIPS, RoutingTable};
use ferry_wire::{Config, ConfigFile, decode, encode};

const EXAMPLE: &str = include_str!("../../../deploy/ferry.toml");

fn read(text: &str) -> Result<Config, String> {
    let file: ConfigFile = toml::from_str(text).map_err(|error| error.to_string())?;
    file.resolve([u64::MAX, 7]).map_err(|error| error.to_string())
}

#[test]
fn the_example_shows_the_defaults() {
    let mut example: ConfigFile = toml::from_str(EXAMPLE).unwrap();
    example.vips.clear();
    example.edge.routes.clear();
    assert_eq!(example, ConfigFile::default());
}

#[test]
fn a_configuration_survives_being_printed_and_being_logged() {
    let mut config = read(EXAMPLE).unwrap();
    config.limits.move_buffer.0 += 1;
    config.edge.peers[1].side = None;
    config.public.swap(0, 9);
    config.public[3].retired = true;
    let printed = toml::to_string(&ConfigFile::from(&config)).unwrap();
    assert_eq!(toml::from_str::<ConfigFile>(&printed).unwrap().resolve([0; 2]).as_ref(), Ok(&config));
    assert_eq!(decode::<Config>(&encode(&config)).unwrap(), config);
}

#[test]
fn a_key_that_no_longer_does_anything_is_still_read() {
    assert_eq!(read("timing = { egress_guard = '10ms' }"), Ok(read("").unwrap()));
}

#[test]
fn the_pool_keeps_the_order_in_which_it_is_written() {
    let config = read(r#"public = ["192.0.2.9", "192.0.2.0/31", "192.0.2.4 - 192.0.2.5"]"#).unwrap();
    let last_bytes: Vec<_> = config.public.iter().map(|public| public.address.octets()[3]).collect();
    assert_eq!((last_bytes, config.slots), (vec![9, 0, 1, 4, 5], 128));
}

#[test]
fn each_mistake_names_its_field() {
    for (right, wrong, named) in [
        ("switches = 3", "switches = 0", "switches: is 0; set it between 1 and"),
        ("switches = 3", "swiches = 3", "unknown field `swiches`"),
        ("# slots = 512", "slots = 0", "slots: "),
        ("# hash_key = \"00", "hash_key = \"", "hash_key: "),
        ("mtu = 8900", "mtu = 68", "mtu: "),
        ("113.0/28\"]", "113.1/28\"]", "public[0]: "),
        ("203.0.113.0/28\"]", "0.0.0.0/0\"]", "public: is too large"),
        ("113.0/28\"]", "113.0/28\", \"203.0.113.5\"]", "public: has 203.0.113.5 twice"),
        ("retired = []", "retired = [\"192.0.2.1\"]", "retired: 192.0.2.1 is not in public"),
        ("outside_vni = 2", "outside_vni = 1", "edge.outside_vni: "),
        ("tenants_vni = 1", "tenants_vni = 16777216", "edge.tenants_vni: "),
        ("{ side = \"tenants\", ", "{ ", "missing field `side`"),
        ("{ side = \"tenants\"", "{ side = \"inside\"", "unknown variant `inside`"),
        ("via = [\"127.0.0.1:4789\"]", "via = []", "edge.routes[0].via: "),
        ("# gateway = \"10.0.0.2", "gateway = \"224.0.0.1", "edge.routes[0].gateway: "),
        ("02:00:00:00:00:02", "02:00", "write a MAC address like"),
        (
            "198.51.100.1:80\"",
            "198.51.100.1:80\"\ntenant = 'acme'",
            "vips[0].tenant: 198.51.100.1:80 needs the tenant",
        ),
        (
            "198.51.100.1:80\"",
            "198.51.100.1:80\"\nhealth.http = '/a b'",
            "vips[0].health.http: must be a path",
        ),
        ("172.16.0.3:8080", "172.16.0.3:0", "vips[0].backends[1]: "),
        ("udp = \"2m\"", "udp = \"0s\"", "timeouts.udp: "),
        ("move_buffer = \"64MiB\"", "move_buffer = 0", "limits.move_buffer: "),
        ("hold_deadline = \"30ms\"", "hold_deadline = \"251ms\"", "timing.hold_deadline: "),
        ("hold_deadline = \"30ms\"", "hold_deadline = \"19ms\"", "timing.hold_deadline: "),
    ] {
        let error = read(&EXAMPLE.replace(right, wrong)).expect_err(wrong);
        assert!(error.contains(named), "{wrong}: {error}");
    }
}

#[test]
fn a_live_tier_takes_only_changes_that_leave_its_flows_where_they_are() {
    let old = read(r#"public = ["192.0.2.0/31"]"#).unwrap();
    let change = |text: &str| toml::from_str::<ConfigFile>(text).unwrap().resolve_change(&old);

    let grown = change("public = [\"192.0.2.0/28\"]\nretired = [\"192.0.2.1-192.0.2.15\"]").unwrap();
    assert_eq!((grown.slots, grown.hash_key), (old.slots, old.hash_key));
    assert_eq!(change(r#"public = ["192.0.2.0"]"#).unwrap_err().field, "public[1]");
    assert_eq!(change(r#"public = ["192.0.2.1", "192.0.2.0"]"#).unwrap_err().field, "public[0]");
    assert_eq!(change("public = [\"192.0.2.0/31\"]\nswitches = 5").unwrap().switches, 5);
    let hash_key = format!("hash_key = \"{:032}\"", 0);
    for fixed in ["slots = 128", "timing.lease = \"3s\"", &hash_key] {
        let error = change(&format!("public = [\"192.0.2.0/31\"]\n{fixed}")).unwrap_err();
        assert!(fixed.starts_with(&error.field), "{error}");
    }
}

#[test]
fn a_vip_cannot_turn_into_a_public_address_under_its_flows() {
    let old =
        read("public = [\"192.0.2.0\"]\nvips = [{ address = \"192.0.2.1:8080\", backends = [] }]").unwrap();
    let new: ConfigFile = toml::from_str(r#"public = ["192.0.2.0/31"]"#).unwrap();
    assert!(new.resolve_change(&old).unwrap_err().to_string().starts_with("public: 192.0.2.1 is a VIP"));
}

#[test]
fn a_table_remembers_a_bounded_number_of_retired_vips_and_all_that_are_in_the_pool() {
    let mut table = RoutingTable::new(0, read(r#"public = ["192.0.2.0"]"#).unwrap());
    let mut change = |host: u8, ports: std::ops::Range<u16>, pool: &str| {
        let vip = |port| Vip::new(SocketAddr::new([192, 0, 2, host].into(), port), vec![]);
        let public = read(&format!("public = [{pool:?}]")).unwrap();
        table.apply(&Change::Configured {
            config: Config { vips: ports.map(vip).collect(), ..public }.into(),
        });
        table.retired_vips.iter().map(ToString::to_string).collect::<Vec<_>>()
    };
    assert_eq!(change(1, 8080..8082, "192.0.2.0"), [""; 0]);
    assert_eq!(change(1, 0..0, "192.0.2.0"), ["192.0.2.1:8080", "192.0.2.1:8081"]);
    assert_eq!(change(1, 8081..8082, "192.0.2.0"), ["192.0.2.1:8080"]);
    change(1, 0..0, "192.0.2.0");
    (2..8).for_each(|host| _ = change(host, 1..4097, "192.0.2.0/31"));
    let last = change(8, 0..0, "192.0.2.0/31");
    assert_eq!((last.len(), &*last[1], &*last[2]), (MAX_RETIRED_VIPS, "192.0.2.1:8081", "192.0.2.4:3"));
}

#[test]
fn the_default_number_of_slots_leaves_each_1500_ports() {
    let ports = |addresses: u32| addresses * 64_000 / ferry_wire::Config::default_slots(addresses as usize);
    assert_eq!((1..400).find(|&addresses| ports(addresses) < 1500), None);
}

#[test]
fn a_peer_with_no_side_is_taken_and_called_out() {
    assert_eq!(read(EXAMPLE).unwrap().warnings(), [""; 0]);
    let warnings = read(r#"edge.peers = ["192.0.2.0/24"]"#).unwrap().warnings();
    assert!(matches!(&warnings[..], [one] if one.starts_with("edge.peers: 192.0.2.0/24 may use any VNI")));
}

#[test]
fn a_hold_deadline_that_gives_up_the_bound_on_a_pause_is_taken_and_called_out() {
    assert_eq!(read(r#"timing.hold_deadline = "30ms""#).unwrap().warnings(), [""; 0]);
    let warnings = read(r#"timing.hold_deadline = "31ms""#).unwrap().warnings();
    assert!(
        matches!(&warnings[..], [one] if one.starts_with("timing.hold_deadline: 31ms gives up the promise"))
    );
}

#[test]
fn a_vni_cannot_pass_straight_from_one_side_to_another() {
    let (old, new) = (read("").unwrap(), read("edge = { tenants_vni = 2, outside_vni = 1 }").unwrap());
    assert!(
        new.validate_change(&old).unwrap_err().to_string().starts_with("edge.tenants_vni: 2 is outside_vni")
    );
}

#[test]
fn a_change_that_takes_hosts_from_a_next_hop_that_keeps_others_says_so() {
    let with_second_via = |via: &str| {
        let route = |prefix, via| {
            format!("{{ side = 'tenants', prefix = '{prefix}', via = [{via}], mac = '02:00:00:00:00:01' }}")
        };
        let routes = [route("10.1.0.0/16", "'192.0.2.1:4789'"), route("10.2.0.0/16", via)];
        read(&format!("edge.routes = [{}]", routes.join(", "))).unwrap()
    };
    let [old, both, new] =
        ["'192.0.2.1:4789'", "'192.0.2.1:4789', '192.0.2.2:4789'", "'192.0.2.2:4789'"].map(with_second_via);
    assert!(both.withdrawals(&old).is_empty());
    let said = new.withdrawals(&old);
    assert!(
        matches!(&said[..], [one] if one.contains("192.0.2.1 may no longer send for all of 10.2.0.0/16"))
    );
}

#[test]
fn so_does_one_that_takes_the_last_route_from_a_peer_that_stays_listed() {
    let new = read(&EXAMPLE.replacen("127.0.0.1:4789", "192.0.2.2:4789", 1)).unwrap();
    let said = new.withdrawals(&read(EXAMPLE).unwrap());
    assert!(matches!(&said[..], [one] if one.contains("127.0.0.1 may no longer send for all of")));
}

#[test]
fn a_change_that_can_harm_open_connections_says_what_it_takes_away() {
    for (was, is, taken) in [
        ("10.0.0.0/8", "10.0.0.0/7", None),
        ("10.0.0.0/8", "10.0.0.0/9", Some("edge.routes: 10.0.0.0/8 loses its route on the side tenants")),
        ("outside_vni = 2", "outside_vni = 9", Some("edge.outside_vni: VNI 2 is no longer taken")),
        (r#"{ side = "outside", prefix = "127.0.0.0/8" }"#, r#""127.0.0.0/8""#, None),
        (r#"{ side = "outside", prefix = "127.0.0.0/8" },"#, "", Some("edge.peers: not all of 127.0.0.0/8")),
        ("198.51.100.1:80", "198.51.100.2:80", None),
    ] {
        assert!(EXAMPLE.contains(was));
        let said = read(&EXAMPLE.replace(was, is)).unwrap().withdrawals(&read(EXAMPLE).unwrap());
        assert_eq!(said.len(), taken.iter().len(), "{said:?}");
        assert!(said.iter().zip(taken).all(|(said, taken)| said.starts_with(taken)), "{said:?}");
    }
}

#[test]
fn a_retransmit_buffer_too_small_for_a_move_is_refused_unless_the_tier_has_it_already() {
    let resolve = |line: &str| toml::from_str::<ConfigFile>(line).unwrap().resolve([1, 2]);
    for (key, least_mib) in [("limits.switch_store", 4), ("limits.switch_store_total", 32)] {
        let error = resolve(&format!("{key} = '{}MiB'", least_mib - 1)).unwrap_err().to_string();
        assert!(error.contains(key) && error.contains(&format!("at least {least_mib}")), "{error}");
        assert!(resolve(&format!("{key} = '{least_mib}MiB'")).is_ok());
    }
    let running: ConfigFile = toml::from_str("limits.switch_store_total = '256KiB'").unwrap();
    let stored = running.resolve_running([1, 2]).unwrap();
    assert!(stored.validate().is_ok());
}

#[test]
fn a_tier_has_slots_enough_for_an_instances_flows_or_is_warned() {
    let vip = "vips = [{ address = '192.0.2.1:80', backends = [] }]";
    for enough in [
        vip.into(),
        format!("public = []\n{vip}"),
        "public = ['203.0.113.1']".into(),
        format!("slots = 245\n{vip}"),
    ] {
        assert_eq!(read(&enough).unwrap().warnings(), [""; 0], "{enough}");
    }
    for few in
        [format!("slots = 244\n{vip}"), format!("public = ['203.0.113.1']\n{vip}"), "slots = 16".into()]
    {
        let warnings = read(&few).unwrap().warnings();
        assert!(
            matches!(&warnings[..], [it] if it.starts_with("slots: ") && it.contains("245 slots")),
            "{few}: {warnings:?}"
        );
    }
}

#[test]
fn a_running_tier_is_warned_of_few_slots_only_by_the_change_that_makes_them_too_few() {
    let limited = |flows| read(&format!("slots = 16\nlimits.max_flows_per_instance = {flows}")).unwrap();
    let (enough, few) = (limited(500_000), limited(600_000));
    assert_eq!([&enough, &few].map(|old| few.warnings_after(old).len()), [1, 0]);
}

#[test]
fn a_vip_and_its_backends_are_routable_addresses_of_one_family() {
    let vip = |vip, backend| {
        read(&format!("vips = [{{ address = '{vip}:80', backends = [{{ address = '{backend}:80' }}] }}]"))
    };
    let config = vip("[2001:db8::1]", "[fd00::2]").unwrap();
    assert_eq!(decode::<Config>(&encode(&config)).unwrap(), config);
    for (address, backend, error) in [
        (
            "[2001:db8::1]",
            "172.16.0.2",
            "vips[0].backends[0].address: 172.16.0.2:80 is IPv4, and its VIP is IPv6; give",
        ),
        (
            "192.0.2.1",
            "[fd00::2]",
            "vips[0].backends[0].address: [fd00::2]:80 is IPv6, and its VIP is IPv4; give",
        ),
        ("[2001:db8::1]", "[fe80::2]", "vips[0].backends[0]: no router forwards to"),
        ("[2001:db8::1%3]", "[fd00::2]", "vips[0].address: no router forwards to"),
        ("[::ffff:192.0.2.1]", "[fd00::2]", "vips[0].address: no router forwards to"),
    ] {
        assert!(vip(address, backend).unwrap_err().starts_with(error), "{error}");
    }
    assert!(read("public = ['2001:db8::/64']").unwrap_err().contains("only IPv4 is translated"));
}

#[test]
fn a_removed_route_takes_away_only_the_hosts_of_its_own_family() {
    let routed = |prefixes: &[&str]| {
        let route = |prefix| {
            format!(
                "[[edge.routes]]\nside = 'backends'\nprefix = '{prefix}'\nvia = ['127.0.0.1:9']\nmac = '2:0:0:0:0:1'\n"
            )
        };
        read(&String::from_iter(prefixes.iter().map(route))).unwrap()
    };
    for (kept, lost) in
        [(&["0.0.0.0/0"][..], "::/0"), (&["::/0"], "0.0.0.0/0"), (&["0.0.0.0/0", "::/1"], "8000::/1")]
    {
        let hosts = Removal::Hosts { side: ferry_wire::Side::Backends, prefix: lost.parse().unwrap() };
        assert_eq!(removal::between(&routed(&["0.0.0.0/0", "::/0"]), &routed(kept)), [hosts]);
    }
}
