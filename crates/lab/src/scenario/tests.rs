//! Good scenarios are read, and a bad one is told its line and the fix.

use std::fs;

use super::*;

/// Twenty-four lines, so that what a test appends begins on line 25.
const PLAIN: &str = r#"name = "plain"
seed = 1
duration = "20s"
[tier]
instances = 2
spares = 1
switches = 2
coordinators = 3
public_ips = 1
vips = 1
backends_per_vip = 2
[traffic]
flows = 1000
new_per_second = 10
pps = 1000
nat_share = 0.5
udp_share = 0.1
reply_share = 0.5
flow_zipf = 1.0
clients = 100
client_zipf = 0.7
servers = 100
server_zipf = 1.0
sizes = [[64, 1]]
"#;

/// A small scenario, with this text at its end.
pub(crate) fn plain_with(more: &str) -> Scenario {
    Scenario::parse(&format!("{PLAIN}{more}")).unwrap()
}

fn error_of(text: &str) -> String {
    Scenario::parse(text).unwrap_err().to_string()
}

fn step_error(keys: &str) -> String {
    error_of(&format!("{PLAIN}[[step]]\n{}", keys.replace("; ", "\n")))
}

#[test]
fn every_shipped_scenario_is_good() {
    let list = |folder| fs::read_dir(format!("{}/../../{folder}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    for entry in ["scenarios", "scenarios/busy", "scenarios/faults"].into_iter().flat_map(list) {
        let path = entry.unwrap().path();
        if path.is_file() {
            Scenario::parse(&fs::read_to_string(&path).unwrap()).unwrap_or_else(|e| panic!("{path:?}: {e}"));
        }
    }
}

#[test]
fn an_unknown_key_is_named_with_its_line() {
    let error = error_of(&PLAIN.replace("spares", "spare"));
    assert!(error.contains("line 6") && error.contains("`spare`") && error.contains("`spares`"), "{error}");
    let error = step_error(r#"at = "1s"; do = "scale"; too = 3"#);
    assert!(error.contains("line 28") && error.contains("`too`"), "{error}");
}

#[test]
fn a_bad_value_is_named_with_its_line_and_the_fix() {
    let error = error_of(&PLAIN.replace("udp_share = 0.1", "udp_share = 10"));
    assert_eq!(error, "line 17: `traffic.udp_share` is 10; use a number from 0 to 1");
    assert!(error_of(&PLAIN.replace("udp_share = 0.1", "udp_share = nan")).starts_with("line 17"));
}

#[test]
fn what_the_tier_would_refuse_is_refused_with_its_line() {
    for (line, key) in [
        ("coordinators = 10", "coordinators"),
        ("max_flows_per_instance = 15\ncoordinators = 3", "max_flows_per_instance"),
        ("move_buffer = '100B'\ncoordinators = 3", "move_buffer"),
        ("udp_timeout = '1ms'\ncoordinators = 3", "udp_timeout"),
        ("port_hold_down = '8d'\ncoordinators = 3", "port_hold_down"),
    ] {
        let error = error_of(&PLAIN.replace("coordinators = 3", line));
        assert!(error.starts_with(&format!("line 8: `tier.{key}` ")), "{error}");
    }
}

#[test]
fn a_step_has_exactly_the_keys_of_its_verb() {
    for (keys, expected) in [
        (r#"at = "1s"; do = "scale""#, "line 25: `step[0].to` is missing"),
        (r#"at = "1s"; do = "rebalance"; to = 3"#, "line 28: `step[0].to` means nothing to this `rebalance`"),
        (r#"at = "1s"; after = "1s"; do = "cancel""#, "line 27: `step[0].after` means nothing"),
        (r#"at = "1s"; when = "granted"; do = "cancel""#, "line 27: `step[0].when` cannot go with `at`"),
        (r#"do = "cancel""#, "line 25: `step[0].at` is missing"),
        (r#"at = "21s"; do = "cancel""#, "line 26: `step[0].at` is after the end"),
        (r#"at = "1s"; do = "drain"; target = "leader""#, "line 28: `step[0].target` is not one instance"),
        (
            r#"at = "1s"; do = "impair"; target = "leader"; from = "edge"; for = "1s""#,
            "line 28: `step[0].target` has no",
        ),
        (
            r#"at = "1s"; do = "impair"; target = "spares"; jitter = "1ms"; for = "1s""#,
            "line 29: `step[0].jitter` means",
        ),
        (r#"at = "1s"; do = "kill"; target = "switch:2""#, "line 28: `step[0].target` is 2"),
        (r#"at = "1s"; do = "backends"; vip = 0; remove = 2"#, "line 29: `step[0].remove` is 2"),
        (r#"at = "1s"; do = "switches"; add = 1; remove = 3"#, "line 29: `step[0].remove` is 3"),
        (r#"at = "1s"; do = "terminate"; target = "switches""#, "line 28: `step[0].target` is not one"),
    ] {
        let error = step_error(keys);
        assert!(error.starts_with(expected), "{keys}: {error}");
    }
}

#[test]
fn a_majority_of_the_log_may_not_lose_its_disks() {
    let kill = |at: &str, target: &str, disk: &str| {
        format!(
            "[[step]]\nat = '{at}'\ndo = 'kill'\ntarget = '{target}'\nrestart_after = '2s'\ndisk = '{disk}'\n"
        )
    };
    for bad in
        [kill("1s", "log_majority", "old"), kill("1s", "log", "old") + &kill("2s", "log_leader", "empty")]
    {
        assert!(error_of(&format!("{PLAIN}{bad}")).contains("a majority of the log"));
    }
    plain_with(&kill("1s", "log_majority", "kept"));
    plain_with(&(kill("1s", "log", "old") + &kill("9s", "log_leader", "empty")));
}
