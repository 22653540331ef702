//! The program that ships has nothing of the test rig in it.

use std::fs;

use crate::rig::{FERRY, Shell};

#[test]
fn it_runs_no_scenario_and_its_nodes_obey_no_runner() {
    let shell = Shell::new();
    for command in ["run", "suite", "host"] {
        shell.fails(&format!("{command} demo.toml"), 2, "unrecognized subcommand");
    }
    for node in ["switch", "instance", "coordinator", "log-member"] {
        shell.fails(&format!("{node} --lab 127.0.0.1:1"), 2, "unexpected argument '--lab'");
    }
}

/// A door that had no flag would still have symbols.
#[test]
fn it_links_none_of_the_rigs_code() {
    let program = fs::read(FERRY).unwrap();
    let program = String::from_utf8_lossy(&program);
    assert!(program.contains("ferry_protocol"), "the program has no symbols, so this shows nothing");
    for name in ["ferry_lab", "ferry_sim", "ferry_tamper", "forget_state"] {
        assert!(!program.contains(name), "the program has `{name}`");
    }
}
