//! `ferry upgrade`, and what the last release left on its disks.

use std::fs;
use std::process::Command;
use std::time::Duration;

use ferry_node::local::{Disk, Options, Process, Shape, Tier};
use ferry_wire::api::Status;
use ferry_wire::format::Upgrade;
use ferry_wire::{ConfigFile, CoordinatorId, FORMATS, VERSION};
use serde_json::{Value, json};

use crate::rig::{FERRY, Shell, eventually, take_turn};

/// `tools/pin-format` made it with the release that had format 6.
const STOPPED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/log/golden/6-stopped.tar.xz");

/// Returns what that release said of the tier.
fn unpack(shell: &Shell) -> Value {
    assert!(Command::new("tar").args(["-xf", STOPPED]).current_dir(shell.dir()).status().unwrap().success());
    serde_json::from_slice(&fs::read(shell.dir().join("said.json")).unwrap()).unwrap()
}

/// Whether `now` says all that `then` did. Its lists may go on further.
fn keeps(now: &Value, then: &Value) -> bool {
    match then {
        Value::Object(then) => then.iter().all(|(key, then)| keeps(&now[key], then)),
        Value::Array(then) => then.iter().enumerate().all(|(index, then)| keeps(&now[index], then)),
        _ => now == then,
    }
}

#[test]
fn the_disks_of_format_6_are_migrated_and_the_tier_comes_back_at_its_size() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let options =
        Options::new(shell.dir().join(".ferry"), FERRY, ConfigFile::default().resolve([1, 2]).unwrap());
    let shape = Shape { instances: 2, spares: 2, coordinators: 1, ..Shape::default() };
    let tier = Tier::lay_out(Options { shape, host: Some([127, 0, 0, 1].into()), ..options }).unwrap();
    let then = unpack(&shell);
    let (members, nodes): (Vec<_>, Vec<_>) = tier.processes().partition(|it| matches!(it, Process::Log(_)));

    // The new program can save the log before a coordinator has changed it, and two members are enough to migrate it.
    members.iter().for_each(|&member| tier.restart(member, Disk::Kept).unwrap());
    for member in 0..3 {
        shell.ok(&format!("backup saved-{member} --log {} --keys .ferry/keys", tier.layout().log(member)));
    }
    tier.freeze(Process::Log(2)).unwrap();

    nodes.iter().for_each(|&node| tier.restart(node, Disk::Kept).unwrap());
    eventually("the slots are dealt out", || {
        let now: Status = shell.json("status --patience 60s");
        now.orphaned_slots == 0 && json!(now.serving()) == then["size"]
    });
    let (config, history): (Value, Value) = (shell.json("config"), shell.json("history"));
    assert!(keeps(&config, &then["config"]), "{config} was {}", then["config"]);
    assert!(keeps(&history["operations"], &then["operations"]), "{history} was {}", then["operations"]);
    assert_eq!(shell.json::<Status>("status").format, FORMATS.oldest);
}

#[test]
fn the_nat_logs_of_format_6_name_the_holder_that_they_did() {
    let shell = Shell::new();
    let then = unpack(&shell);
    let output = shell.command(&format!("{} --json", then["question"].as_str().unwrap())).output().unwrap();
    let now: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(then["answer"].to_string().contains("100.64.0.10:5000"));
    assert!(keeps(&now, &then["answer"]), "{now} was {}", then["answer"]);
}

#[test]
fn an_upgrade_shows_the_formats_of_every_node_and_a_silent_coordinator() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let options =
        Options::new(shell.dir().join(".ferry"), FERRY, ConfigFile::default().resolve([1, 2]).unwrap());
    let tier =
        Tier::lay_out(Options { shape: Shape { instances: 1, spares: 0, ..Shape::default() }, ..options })
            .unwrap();
    tier.start().unwrap();
    tier.found(Duration::from_secs(60)).unwrap();
    tier.wait_until_joined(Duration::from_secs(60)).unwrap();
    tier.kill(Process::Coordinator(CoordinatorId(2))).unwrap();

    let upgrade: Upgrade = shell.json("upgrade");
    assert_eq!((upgrade.active, upgrade.nodes.len()), (VERSION, 3 + 3 + 1));
    assert_eq!(upgrade.lacking(VERSION), ["coordinator 2"]);
    let said = shell.ok("upgrade finalize");
    assert_eq!(said, format!("The active format is {VERSION}.\nNo node speaks a newer one.\n"));
}
