//! `ferry upgrade`, and what earlier releases left on their disks.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::ops::RangeInclusive;
use std::process::Command;
use std::time::{Duration, Instant};

use ferry_node::keys::{Keys, Role};
use ferry_node::local::{Disk, Options, Process, Shape, Tier};
use ferry_node::streams::frame::Hello;
use ferry_wire::api::Status;
use ferry_wire::format::Upgrade;
use ferry_wire::{ConfigFile, CoordinatorId, FORMATS, NodeId, SwitchId, VERSION};
use rustls::{ClientConnection, StreamOwned};
use serde_json::{Value, json};

use crate::rig::{FERRY, Shell, eventually, take_turn};

/// The released formats of which `tools/pin-format` has kept a stopped tier's disks.
const STOPPED: RangeInclusive<u8> = 6..=VERSION - 1;

/// Returns what that release said of the tier.
fn unpack(shell: &Shell, format: u8) -> Value {
    let archive = format!("{}/tests/log/golden/{format}-stopped.tar.xz", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["-xf", &archive]).current_dir(shell.dir()).status().unwrap().success());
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

/// A tier on the disks that a release left, of which only the log runs. Also gives what that release said of it.
fn with_its_log_started(shell: &Shell, format: u8) -> (Tier, Value) {
    let options =
        Options::new(shell.dir().join(".ferry"), FERRY, ConfigFile::default().resolve([1, 2]).unwrap());
    let shape = Shape { instances: 2, spares: 2, coordinators: 1, ..Shape::default() };
    let tier = Tier::lay_out(Options { shape, host: Some([127, 0, 0, 1].into()), ..options }).unwrap();
    let then = unpack(shell, format);
    (0..3).for_each(|member| tier.restart(Process::Log(member), Disk::Kept).unwrap());
    (tier, then)
}

#[test]
fn the_disks_of_every_release_open_and_the_tier_comes_back_at_its_size() {
    for format in STOPPED {
        let (_turn, shell) = (take_turn(), Shell::new());
        let (tier, then) = with_its_log_started(&shell, format);

        // The new program can save the log before a coordinator has changed it, and two members are enough to migrate it.
        for member in 0..3 {
            shell
                .ok(&format!("backup saved-{member} --log {} --keys .ferry/keys", tier.layout().log(member)));
        }
        tier.freeze(Process::Log(2)).unwrap();

        let nodes = tier.processes().filter(|it| !matches!(it, Process::Log(_)));
        nodes.for_each(|node| tier.restart(node, Disk::Kept).unwrap());
        eventually(&format!("the slots of format {format} are dealt out"), || {
            let now: Status = shell.json("status --patience 60s");
            now.orphaned_slots == 0 && json!(now.serving()) == then["size"]
        });
        let (config, history): (Value, Value) = (shell.json("config"), shell.json("history"));
        assert!(keeps(&config, &then["config"]), "{config} was {}", then["config"]);
        assert!(keeps(&history["operations"], &then["operations"]), "{history} was {}", then["operations"]);
        if let Some(totals) = then.get("traffic") {
            assert_eq!(&shell.json::<Value>("traffic"), totals);
            eventually("every node has joined again, and the upgrade is finalized", || {
                shell.command("upgrade finalize").output().unwrap().status.success()
            });
            assert_eq!(&shell.json::<Value>("traffic"), totals, "after the upgrade");
            continue;
        }
        assert_eq!(shell.json::<Status>("status").format, FORMATS.oldest);
    }
}

/// Its switches and instances go on forwarding while every coordinator has the new build, and a migration would end that.
#[test]
fn the_log_of_a_tier_of_format_8_is_not_migrated_while_one_of_its_nodes_runs() {
    // A build that shares no format with this one is turned away and dials again. One that does stays connected.
    for (newest, redials) in [(8, true), (9, false)] {
        let (_turn, shell) = (take_turn(), Shell::new());
        let (tier, _) = with_its_log_started(&shell, 8);
        let saved = |name: &str| {
            shell.ok(&format!("backup {name} --log {} --keys .ferry/keys", tier.layout().log(0)));
            fs::read(shell.dir().join(name)).unwrap()
        };
        let before = saved("before");
        let (node, keys) =
            (NodeId::Switch(SwitchId(0)), Keys::load(&tier.folder().keys(), Role::Switch).unwrap());
        let hello =
            Hello { lowest_version: newest - 1, highest_version: newest, node, address: None }.encode();
        let dial = || {
            let socket = TcpStream::connect(tier.layout().coordinator(CoordinatorId(0))).ok()?;
            let tls = ClientConnection::new(keys.current().client.clone(), Role::Coordinator.server_name());
            let mut stream = StreamOwned::new(tls.unwrap(), socket);
            stream.write_all(&[&(hello.len() as u32).to_le_bytes()[..], &hello].concat()).ok()?;
            Some(stream)
        };

        tier.restart(Process::Coordinator(CoordinatorId(0)), Disk::Kept).unwrap();
        // Long enough for three attempts at a migration.
        let (until, mut connection, mut said) =
            (Instant::now() + Duration::from_secs(10), None, String::new());
        while Instant::now() < until {
            connection = connection.filter(|_| !redials).or_else(dial);
            said =
                String::from_utf8(shell.command("status --patience 300ms").output().unwrap().stderr).unwrap();
        }
        assert!(
            said.contains("still runs on 127.0.0.1") && said.contains("ferry upgrade finalize"),
            "{said}"
        );
        assert!(saved("meanwhile") == before, "the log has changed");

        drop(connection);
        assert_eq!(shell.json::<Status>("status --patience 60s").format, FORMATS.oldest);
    }
}

#[test]
fn the_nat_logs_of_every_release_name_the_holder_that_they_did() {
    for format in STOPPED {
        let shell = Shell::new();
        let then = unpack(&shell, format);
        for then in [&then].into_iter().chain(then["other_questions"].as_array().into_iter().flatten()) {
            let question = format!("{} --json", then["question"].as_str().unwrap());
            let now: Value =
                serde_json::from_slice(&shell.command(&question).output().unwrap().stdout).unwrap();
            assert!(then["answer"].to_string().contains("100.64.0.10:5000"));
            assert!(keeps(&now, &then["answer"]), "format {format}: {now} was {}", then["answer"]);
        }
    }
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
