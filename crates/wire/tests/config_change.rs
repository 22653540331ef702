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
