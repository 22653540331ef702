//! What a change of configuration is said to change, and to harm.

use ferry_wire::{Config, ConfigFile};

const VIP: &str = "[[vips]]\naddress = '198.51.100.1:80'\n";

fn read(text: &str) -> Config {
    toml::from_str::<ConfigFile>(text).unwrap().resolve([1, 2]).unwrap()
}

fn with_backends(weights: &[(u8, u16)]) -> Config {
    let backend =
        |(host, weight): &(u8, u16)| format!("{{ address = '172.16.0.{host}:80', weight = {weight} }},");
    read(&format!("{VIP}backends = [{}]", weights.iter().map(backend).collect::<String>()))
}

#[test]
fn differences_name_each_entry_by_its_address() {
    let lines = with_backends(&[(2, 5), (3, 1)]).differences(&with_backends(&[(1, 1), (2, 1)]));
    let starts = [
        "- vips[198.51.100.1:80].backends[172.16.0.1:80] = {",
        "~ vips[198.51.100.1:80].backends[172.16.0.2:80].weight: 1 -> 5",
        "+ vips[198.51.100.1:80].backends[172.16.0.3:80] = {",
    ];
    assert!(
        lines.len() == 3 && lines.iter().zip(starts).all(|(line, start)| line.starts_with(start)),
        "{lines:#?}"
    );
    let reordered = with_backends(&[(2, 1), (1, 1)]).differences(&with_backends(&[(1, 1), (2, 1)]));
    assert_eq!(reordered, ["~ vips[198.51.100.1:80].backends: in another order"]);
}

#[test]
fn a_revision_changes_with_any_key_and_tells_nothing_of_the_secret() {
    let config = read("");
    assert_ne!(config.revision(), read("timeouts.udp = '121s'").revision());
    assert_eq!(config.revision(), Config { hash_key: [3, 4], ..config.clone() }.revision());
}

#[test]
fn only_a_change_that_shuts_traffic_out_is_harmful() {
    let harms = |new: &Config, old: &Config| new.harms(old, 1000).len();
    let two = with_backends(&[(1, 1), (2, 1)]);
    assert_eq!(
        [with_backends(&[(1, 1)]), with_backends(&[(1, 0), (2, 0)]), read("")].map(|it| harms(&it, &two)),
        [0, 1, 1]
    );
    let changes = [
        "limits.max_flows_per_instance = 1001",
        "limits.max_flows_per_instance = 1000",
        "retired = ['203.0.113.0/28']",
    ];
    assert_eq!(changes.map(|text| harms(&read(text), &read(""))), [0, 1, 1]);
}

#[test]
fn it_is_harmful_to_set_a_backend_to_gone_and_not_to_drain_it() {
    let second = |state: &str| {
        read(&format!(
            "{VIP}backends = [{{ address = '172.16.0.1:80' }}, {{ address = '172.16.0.2:80', state = '{state}' }}]"
        ))
    };
    let harms = |new, old| second(new).harms(&second(old), 0);
    assert_eq!(
        harms("gone", "draining"),
        ["vips: 198.51.100.1:80 would end its connections to 172.16.0.2:80"]
    );
    assert!(harms("draining", "serving").is_empty() && harms("gone", "gone").is_empty());
}

#[test]
fn it_is_harmful_to_stop_answering_arp_for_a_gateway() {
    let harms = |list: &str| {
        let gateways = |list: &str| read(&format!("edge.gateways = [{list}]"));
        gateways(list).harms(&gateways("'10.0.0.1'"), 0).len()
    };
    assert_eq!(["'10.0.0.2'", "'10.0.0.1', '10.0.0.2'", ""].map(harms), [1, 0, 0]);
}

const ACME: &str = "[tenants.acme]\nvni = 5001
routes = [{ prefix = '10.0.0.0/24', via = ['192.0.2.7:4789'], mac = '02:00:00:00:00:07' }]\n";

#[test]
fn it_is_harmful_to_take_a_peer_or_a_gateway_from_a_named_tenant() {
    let harms = |new, old| read(&format!("{ACME}{new}")).withdrawals(&read(&format!("{ACME}{old}"))).len();
    let peers = [
        "",
        "peers = ['192.0.2.8/32']",
        "peers = ['192.0.2.0/24']",
        "peers = ['192.0.2.8/32', '192.0.2.9/32']",
    ];
    assert_eq!(peers.map(|new| harms(new, "peers = ['192.0.2.8/31']")), [1, 1, 0, 0]);
    assert_eq!(harms("", "peers = ['192.0.2.7/32']"), 0, "it is the next hop of every route");
    let gateways = ["gateways = ['10.0.0.2']", "gateways = ['10.0.0.1', '10.0.0.2']", ""];
    assert_eq!(gateways.map(|new| harms(new, "gateways = ['10.0.0.1']")), [1, 0, 0]);
}

#[test]
fn a_peer_that_sends_only_for_a_named_tenant_is_not_said_to_be_dropped() {
    let config = read(&format!(
        "edge.routes = [{{ side = 'tenants', prefix = '10.9.0.0/24', via = ['192.0.2.1:4789'], mac = '02:00:00:00:00:01' }}]
        edge.peers = [{}]\n{ACME}peers = ['192.0.2.8/32']",
        [1, 7, 8, 9].map(|host| format!("{{ side = 'tenants', prefix = '192.0.2.{host}/32' }}")).join(",")
    ));
    let warnings = config.warnings();
    assert!(warnings.len() == 1 && warnings[0].contains("192.0.2.9/32"), "{warnings:?}");
}

#[test]
fn an_address_does_not_pass_to_another_tenant_with_the_forwards_of_the_last() {
    let held_by = |holder: &str| {
        read(&format!(
            "tenants.old.vni = 5001\ntenants.new.vni = 5002\ntenants.{holder}.public = ['203.0.113.8']
            vips = [{{ address = '203.0.113.8:22', tenant = 'old', backends = [{{ address = '10.0.0.2:22' }}] }}]"
        ))
    };
    let refusal = held_by("new").validate_change(&held_by("old")).unwrap_err();
    assert!(refusal.fix.contains("203.0.113.8:22"), "{refusal}");
    assert_eq!(held_by("old").validate_change(&read("")), Ok(()));
    assert_eq!(
        held_by("new").validate_change(&held_by("new")),
        Ok(()),
        "a tier that has one can still change"
    );
}

#[test]
fn a_duration_that_overflows_is_an_error() {
    let udp = |text: &str| {
        toml::from_str::<ConfigFile>(&format!("timeouts.udp = '{text}'"))
            .ok()
            .map(|it| it.timeouts.udp.as_millis())
    };
    for text in ["18446744073709551615s 1000ms", "584542046090y 19767615s 500ms 500ms", "", "5"] {
        assert_eq!(udp(text), None, "{text}");
    }
    for text in ["2m 30s", "2m30s", " 2 min 30 s ", "2.5m", "150000000000ns"] {
        assert_eq!(udp(text), Some(150_000), "{text}");
    }
}

#[test]
fn a_limit_that_no_file_could_hold_is_refused() {
    let (old, mut new) = (with_backends(&[]), with_backends(&[]));
    new.vips[0].max_flows = Some(u64::MAX);
    assert_eq!(new.validate_change(&old).unwrap_err().field, "vips[0].max_flows");
}

#[test]
fn so_is_an_overflowing_duration_in_any_table() {
    for key in ["timing.lease", "timing.linger", "autoscale.shrink_after"] {
        let read = toml::from_str::<ConfigFile>(&format!("{key} = '18446744073709551615s 1000ms'"));
        assert!(read.unwrap_err().to_string().contains("too large"), "{key}");
    }
}

#[test]
fn a_change_to_many_tenants_describes_the_first_and_only_counts_the_others() {
    let tenants = |keys: &str, middle: u8| {
        let route = |net| {
            format!("{{ prefix = '10.0.{net}.0/24', via = ['127.0.0.1:1'], mac = '02:00:00:00:00:01' }},")
        };
        let routes = String::from_iter([1, middle, 9].map(route));
        read(&String::from_iter(
            (10..60).map(|n| format!("[tenants.t{n}]\nvni = {n}\n{keys}\nroutes = [{routes}]\n")),
        ))
    };
    let (lines, others) = tenants("max_ports = 7", 2).first_differences(&tenants("", 2), 2);
    assert_eq!(lines, ["+ tenants.t10.max_ports = 7", "+ tenants.t11.max_ports = 7"]);
    assert_eq!(others, 48);
    let (lines, _) = tenants("", 3).first_differences(&tenants("", 2), 1);
    let starts = Vec::from_iter(lines.iter().map(|line| line.split(" = ").next().unwrap()));
    assert_eq!(starts, ["- tenants.t10.routes[10.0.2.0/24]", "+ tenants.t10.routes[10.0.3.0/24]"]);
}
