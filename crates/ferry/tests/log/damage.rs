//! Disks that have one wrong bit, that take no write, or that another format wrote.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use ferry_node::local::{Disk, Process};
use ferry_wire::log::{Reply, Request, Snapshot};

use crate::members::{ALL, FERRY, Members, besides, eventually, links_of, settle};
use crate::writer::{Writer, append};

const STATE: &[u8] = b"slot 7 is with worker 2";

/// Changes the last byte of some text, wherever it stands in a running member's database.
pub async fn damage(members: &Members, member: u8, text: &[u8]) {
    let path = members.tier.folder().disk(member).join("member/snap/db");
    let (last, start) = text.split_last().unwrap();
    let wrong = [start, &[last ^ 1]].concat();
    let places = eventually("the write to reach the database", async || {
        let bytes = fs::read(&path).unwrap();
        let is_it = |&(_, found): &(u64, &[u8])| found == text || found == wrong;
        let places: Vec<_> = (0..).zip(bytes.windows(text.len())).filter(is_it).map(|(at, _)| at).collect();
        Some(places).filter(|places| !places.is_empty())
    });
    let file = OpenOptions::new().write(true).open(&path).unwrap();
    places.await.into_iter().for_each(|at| file.write_all_at(&wrong, at).unwrap());
}

#[tokio::test]
async fn restarts_do_not_spread_one_disks_damage_to_the_other_two() {
    let (members, snapshot) = (Members::start(), Snapshot { index: 1, bytes: STATE.into() });
    assert_eq!(settle(&mut members.store(), append(1, Some(snapshot.clone()))).await, Reply::Written);
    let leader = members.leader().await;
    damage(&members, leader, STATE).await;
    let read = settle(&mut members.store(), Request::Read { after: 0 }).await;
    assert!(
        matches!(read, Reply::Read { snapshot: Some(read), .. } if read == snapshot),
        "a good disk is read"
    );

    for member in besides(leader).into_iter().chain([leader]) {
        members.kill(&[member]);
        members.restart(member, Disk::Kept);
        members.read_from(member).await;
    }
    for member in ALL {
        let Reply::Read { snapshot: Some(read), .. } = members.read_from(member).await else { panic!() };
        assert_eq!(read, snapshot, "member {member}");
    }
}

/// Every value is as it was written, as when damage to the database's own pages has hidden a key.
#[tokio::test]
async fn a_disk_that_lacks_a_batch_is_a_damaged_one() {
    for missing in [2, 3] {
        let members = Members::start();
        for index in 1..=3 {
            let Request::Write { expect, head, batch, .. } = append(index, None) else { panic!() };
            let write =
                Request::Write { expect, head, batch: batch.filter(|_| index != missing), snapshot: None };
            assert_eq!(settle(&mut members.store(), write).await, Reply::Written);
        }
        let leader = members.leader().await;
        let copy = members.tier.folder().disk(leader).with_extension("old");
        eventually("the disk to be called damaged", async || {
            members.save_disk(leader);
            let mut inspect = Command::new(ferry_node::log::member::find_etcd().unwrap());
            let said = inspect.args(["inspect-disk", "--data-dir"]).arg(&copy).output().unwrap().stdout;
            let why = if missing == 2 { "follows batch 1" } else { "the log ends at 2" };
            String::from_utf8_lossy(&said).contains(why).then_some(())
        })
        .await;
    }
}

/// Member 0 is the furthest behind, and so would wait for the other two.
#[tokio::test]
async fn after_a_power_loss_the_log_returns_without_a_disk_that_is_read_only() {
    let members = Members::start();
    let writer = Writer::start(&members).await;
    let line = fs::read_to_string(format!("/proc/{}/cmdline", members.tier.pid(Process::Log(2)).unwrap()));
    members.cut(links_of(0));
    writer.progress().await;
    members.kill(&ALL);
    members.cut([]);

    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", r#"mount --bind -o ro "$0" "$0" && exec "$@""#]);
    command.arg(members.tier.folder().disk(2)).args(line.unwrap().split_terminator('\0'));
    ferry_node::sys::die_with_parent(&mut command);
    let mut read_only = command.spawn().unwrap();
    members.admit(2, read_only.id());
    [0, 1].into_iter().for_each(|member| members.restart(member, Disk::Kept));
    writer.progress().await;

    read_only.kill().unwrap();
    read_only.wait().unwrap();
    members.restart(2, Disk::Kept);
    writer.check(&members).await;
}

#[test]
fn a_disk_of_an_older_format_is_refused_and_not_called_damaged() {
    let (disk, keys) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    ferry_node::keys::Keys::generate(keys.path(), &[]).unwrap();
    ["member/wal", "member/snap"].iter().for_each(|part| fs::create_dir_all(disk.path().join(part)).unwrap());
    let old = Path::new(crate::backups::GOLDEN).join("3-database");
    fs::copy(old, disk.path().join("member/snap/db")).unwrap();

    let mut command = Command::new(FERRY);
    command.args(["log-member", "--id=0", "--members=127.0.0.1:13000", "--disk"]).arg(disk.path());
    let said = command.arg("--keys").arg(keys.path()).output().unwrap().stderr;
    let said = String::from_utf8_lossy(&said);
    assert!(said.contains("an older format") && !said.contains("damaged"), "{said}");
}
