//! Saving the log to a file, and filling an empty one from that.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use ferry_lab::hooks::protocol::Impairment;
use ferry_node::local::{Disk, Process};
use ferry_node::log::{Store, backup};
use ferry_protocol::{Backup, ClusterState};
use ferry_wire::log::{Batch, Head, Record, Reply, Request, Snapshot};
use ferry_wire::{Config, ConfigFile, Identity, VERSION};
use serde_json::{Value, json};

use crate::damage::damage;
use crate::members::{ALL, CLIENT, FERRY, Members, eventually, settle};
use crate::writer::{append, batch, head};

/// Backups that each released format's own program took. `tools/pin-format` makes them.
pub const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/log/golden");
/// A file begins with a digest of the rest.
const DIGEST_BYTES: usize = 32;

/// The layouts that came before the last of format 1, by the commits that wrote their files.
const EARLY: [&str; 2] = ["1-ed2725e", "1-b04e135"];

/// The last format that has been released.
const RELEASED: u8 = 9;

fn layouts() -> impl Iterator<Item = String> {
    EARLY.map(String::from).into_iter().chain((1..=RELEASED).map(|format| format.to_string()))
}

fn golden(format: impl Display, name: &str) -> PathBuf {
    Path::new(GOLDEN).join(format!("{format}-{name}"))
}

fn cluster() -> ClusterState {
    ClusterState::new(9, ConfigFile::default().resolve([1, 2]).unwrap())
}

async fn log_with(snapshot: Vec<u8>) -> Members {
    let members = Members::start();
    let write = append(1, Some(Snapshot { index: 1, bytes: snapshot }));
    assert_eq!(settle(&mut members.store(), write).await, Reply::Written);
    members
}

/// Runs `ferry backup` or `ferry restore` after some lines of the shell, and gives its complaint if it fails.
fn run(before: &str, verb: &str, file: &Path, members: &Members, member: u8) -> Result<(), String> {
    let mut command = Command::new("sh");
    command.args(["-c", &format!("{before}\nexec \"$@\""), "sh", FERRY, verb]).arg(file);
    command.arg("--keys").arg(members.keys()).arg(format!("--log={}", members.tier.layout().log(member)));
    let output = command.output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8_lossy(&output.stderr).into()) }
}

#[tokio::test]
async fn a_backup_fills_an_empty_log_and_no_other() {
    let (old, new) = (Members::start(), Members::start());
    let config = ConfigFile::default().resolve([1, 2]).unwrap();
    let snapshot = Snapshot { index: 2, bytes: ferry_wire::encode(&ClusterState::new(9, config.clone())) };
    let config = Config { mtu: 1500, ..config };
    let batch = Some(Batch::new(0, vec![Record::Configured { config: config.clone().into() }]));
    let founded = Head { identity: Some(Identity::at_founding(9)), ..head(4) };
    let last = Request::Write { expect: head(3), head: founded, batch, snapshot: None };
    let mut store = old.store();
    for request in [append(1, None), append(2, None), append(3, Some(snapshot)), last] {
        assert_eq!(settle(&mut store, request).await, Reply::Written);
    }
    let file = old.keys().join("backup");
    let succeeds = |verb, members: &Members| run("", verb, &file, members, 0).is_ok();

    old.read_from(0).await;
    new.read_from(0).await;
    assert!(!succeeds("backup", &new) && !file.exists(), "an empty log was saved");
    assert!(succeeds("backup", &old));
    assert!(!succeeds("restore", &old));
    assert!(succeeds("restore", &new));
    assert!(!succeeds("restore", &new));
    let Reply::Read { head, snapshot: Some(restored), batches } = new.read_from(1).await else { panic!() };
    assert_eq!((head.index, batches), (restored.index, vec![]));
    // It has both the snapshot and the batches, in a history of its own.
    let ClusterState { table, .. } = ferry_wire::decode(&restored.bytes).unwrap();
    assert_eq!((table.identity.tier, table.config), (9, config));
    assert!(head.identity == Some(table.identity) && table.identity.history != 9);
}

#[tokio::test]
async fn no_backup_is_saved_that_could_not_be_restored() {
    let mut unsound = cluster();
    unsound.table.slots.pop();
    for snapshot in [vec![VERSION, 7], ferry_wire::encode(&unsound)] {
        let members = log_with(snapshot).await;
        let file = members.keys().join("backup");
        assert!(run("", "backup", &file, &members, 0).unwrap_err().contains("could not be restored"));
        assert!(!file.exists());
    }
}

/// The wrong bit makes `tcp_established` a minute longer, which is as sound as what was written.
#[tokio::test]
async fn no_backup_is_saved_from_a_damaged_disk() {
    let members = log_with(ferry_wire::encode(&cluster())).await;
    let file = members.keys().join("backup");
    members.read_from(0).await;
    // For a while etcd may answer from memory, and the backup is then a good one.
    let mut index = 1;
    let said = eventually("a backup to fail", async || {
        damage(&members, 0, b"2h 4").await;
        index += 1;
        assert_eq!(settle(&mut members.store(), append(index, None)).await, Reply::Written);
        if let Err(said) = run("", "backup", &file, &members, 0) {
            return Some(said);
        }
        assert!(!fs::read(&file).unwrap().windows(4).any(|text| text == b"2h 5"), "the damage is saved");
        fs::remove_file(&file).unwrap();
        None
    });
    assert!(said.await.contains("is damaged"));
    assert!(!file.exists());
}

#[tokio::test]
async fn a_backup_that_does_not_fit_its_disk_leaves_no_file() {
    let members = log_with(ferry_wire::encode(&cluster())).await;
    let file = members.keys().join("backup");
    let said = run("trap '' XFSZ; ulimit -f 0", "backup", &file, &members, 0).unwrap_err();
    assert!(said.contains("too large") && !said.contains("name a file") && !file.exists(), "{said}");
    run("", "backup", &file, &members, 0).unwrap();
}

/// The test leads the empty log from close by, so its head changes during every round trip of the restore's.
#[tokio::test]
async fn a_restore_from_afar_is_not_outrun_by_the_leader_of_the_empty_log() {
    let members = Members::start();
    let mut near = Store::new(&ALL.map(|member| members.tier.layout().log(member)), &members.keys()).unwrap();
    members.read_from(0).await;
    let far = Impairment { delay: Duration::from_millis(100), ..Impairment::default() };
    members.impair(ALL.map(|member| (CLIENT, Process::Log(member))), far);

    let file = golden(RELEASED, "restored.backup");
    let options = backup::Options {
        file,
        log: ferry_node::log::Access::to(&members.addresses()),
        keys: members.keys(),
    };
    let restoring =
        backup::Restoring { options, added_switches: Vec::new(), old_timeouts: Default::default() };
    let restore = thread::spawn(move || backup::restore(&restoring).map(drop));
    let mut expect = Head::default();
    eventually("the restore to land", async || {
        let head = Head { term: 1, beat: expect.beat + 1, ..expect };
        expect = match settle(&mut near, Request::Write { expect, head, batch: None, snapshot: None }).await {
            Reply::Conflict { head } => head,
            _ => head,
        };
        expect.identity
    })
    .await;
    restore.join().unwrap().unwrap();
}

/// Whether `now` says all that `then` did. A later format may say more.
fn keeps(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => then.iter().all(|(key, then)| keeps(&now[key], then)),
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| keeps(now, then))
        }
        _ => now == then,
    }
}

#[tokio::test]
async fn a_backup_of_every_format_is_restored_to_what_its_own_program_showed() {
    let members = Members::start();
    for (format, name) in layouts().flat_map(|format| [(format.clone(), "restored"), (format, "busy")]) {
        run("", "restore", &golden(&format, &format!("{name}.backup")), &members, 0).unwrap();
        let Reply::Read { snapshot: Some(snapshot), .. } = members.read_from(0).await else { panic!() };
        let cluster: ClusterState = ferry_wire::decode(&snapshot.bytes).unwrap();
        let now = json!({ "size": cluster.wanted.as_ref().map(|wanted| wanted.instances), "config": ConfigFile::from(cluster.config()), "operations": cluster.operations });
        let mut then: Value =
            serde_json::from_slice(&fs::read(golden(&format, &format!("{name}.json"))).unwrap()).unwrap();
        // Barrier pings have taken its place.
        then["config"]["timing"].as_object_mut().unwrap().remove("egress_guard");
        assert!(keeps(&now, &then), "{format}-{name} is restored as {now}, and was {then}");
        assert_eq!(cluster.table.format, ferry_wire::format::FORMAT_9);
        assert!(cluster.takeover.as_ref().unwrap().confirmed.is_none(), "{format}-{name}");
        let switches: Vec<_> = cluster.takeover.unwrap().switches().map(|(id, _)| id.0).collect();
        assert!([0, 1, 2].iter().all(|id| switches.contains(id)), "{format}-{name}");

        members.kill(&ALL);
        ALL.into_iter().for_each(|member| members.restart(member, Disk::Empty));
    }
}

/// Each has a change of routes, which takes more versions today, and then workers that join and are given slots.
#[test]
fn the_slots_of_an_old_backup_have_the_owners_that_they_had() {
    for format in layouts() {
        let file = fs::read(golden(&format, "busy.backup")).unwrap();
        let cluster = Backup::decode(&file[DIGEST_BYTES..]).unwrap().cluster().unwrap().unwrap();
        assert!(!cluster.has_orphans(), "format {format}");
    }
}

#[tokio::test]
async fn a_log_or_a_backup_of_a_later_format_is_refused_with_the_reason() {
    let (members, later) = (Members::start(), Head { format: Some(VERSION + 1), ..head(1) });
    let write =
        Request::Write { expect: Head::default(), head: later, batch: Some(batch(1)), snapshot: None };
    members.read_from(0).await;
    members.store().call(write).await;
    let said = run("", "backup", &members.keys().join("backup"), &members, 0).unwrap_err();
    assert!(said.contains("a finalized upgrade cannot be rolled back"), "{said}");
    assert_eq!(members.store().call(Request::Read { after: 0 }).await, Reply::Unknown);

    let backup = ferry_wire::encode(&Backup { head: later, snapshot: None, batches: Vec::new() });
    assert!(Backup::decode(&backup).unwrap_err().to_string().contains("newer than this build's"));
}

#[test]
fn a_backup_of_a_layout_that_was_never_released_is_refused() {
    for (format, claims) in [(1, 2), (2, 1), (RELEASED, VERSION), (RELEASED, VERSION + 1)] {
        let mut body = fs::read(golden(format, "busy.backup")).unwrap().split_off(DIGEST_BYTES);
        body[0] = claims;
        assert!(Backup::decode(&body).is_err());
    }
    for format in layouts() {
        let body = fs::read(golden(format, "busy.backup")).unwrap().split_off(DIGEST_BYTES);
        assert!(Backup::decode(&[body, vec![0]].concat()).is_err());
    }
}

#[test]
fn a_hold_deadline_that_only_format_1_allowed_is_raised_to_the_least_of_today() {
    let mut body = fs::read(golden(1, "restored.backup")).unwrap().split_off(DIGEST_BYTES);
    while let Some(at) = body.windows(4).position(|text| text == b"25ms") {
        body[at] = b'1';
    }
    let cluster = Backup::decode(&body).unwrap().cluster().unwrap().unwrap();
    assert_eq!(cluster.config().timing.hold_deadline, ferry_wire::config::MIN_HOLD_DEADLINE);
}

#[tokio::test]
async fn a_refusal_that_has_changed_nothing_exits_with_2() {
    let members = Members::start();
    members.read_from(0).await;
    let code = |verb: &str, file: &Path| {
        let (mut command, log) = (Command::new(FERRY), format!("--log={}", members.tier.layout().log(0)));
        command
            .args([verb, &log, "--keys"])
            .arg(members.keys())
            .arg(file)
            .output()
            .unwrap()
            .status
            .code()
            .unwrap()
    };
    let [new, other] = ["backup", "ca.pem"].map(|name| members.keys().join(name));
    let good = golden(RELEASED, "busy.backup");
    assert_eq!([code("backup", &new), code("restore", &new), code("restore", &other)], [2; 3]);
    assert_eq!([code("restore", &good), code("restore", &good), code("backup", &other)], [0, 2, 2]);
}
