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
