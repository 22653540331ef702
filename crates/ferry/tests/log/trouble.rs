//! When the log fails, the cause is named, and a full one recovers by itself.

use std::io::Write;
use std::net::TcpStream;
use std::process::Command;

use ferry_node::keys::{Keys, Role};
use ferry_node::local::{Disk, Process};
use ferry_node::log::Store;
use ferry_node::log::rpc::{Alarm, Connection, Op, Txn};
use ferry_wire::log::{Reply, Request};

use crate::members::{ALL, FERRY, Members, eventually};

const ACTIVATE: i32 = 1;

#[tokio::test]
async fn a_log_that_was_full_takes_writes_again() {
    let members = Members::start();
    members.read_from(0).await;
    let etcd = Connection::new(members.addresses()[0], &members.keys(), Role::Coordinator).unwrap();
    // No running member has this id, as when the one that ran out of space is down.
    let raise = Alarm { action: ACTIVATE, member: 7, kind: Alarm::NOSPACE };
    eventually("the alarm", async || etcd.clone().alarm(raise.clone()).await.ok()).await;
    let write = Txn { success: vec![Op::put(b"test", vec![1])], ..Txn::default() };
    eventually("a write", async || etcd.clone().txn(write.clone()).await.ok()).await;
}

#[tokio::test]
async fn a_coordinator_with_another_tiers_keys_is_told_so() {
    let members = Members::start();
    members.read_from(0).await;
    let strangers = tempfile::tempdir().unwrap();
    Keys::generate(strangers.path(), &[]).unwrap();
    let mut store = Store::new(&members.addresses(), strangers.path()).unwrap();
    eventually("the cause", async || {
        assert_eq!(store.call(Request::Read { after: 0 }).await, Reply::Unknown);
        store.trouble().no_leader().contains("invalid peer certificate").then_some(())
    })
    .await;
}

#[test]
fn a_member_whose_certificate_lacks_its_address_says_so() {
    let dir = tempfile::tempdir().unwrap();
    Keys::generate(&dir.path().join("keys"), &["127.0.0.11".into()]).unwrap();
    let arguments = "10 FERRY log-member --id 0 --members 127.0.0.111:2379 --disk disk --keys keys";
    let arguments = arguments.split(' ').map(|word| if word == "FERRY" { FERRY } else { word });
    let output = Command::new("timeout").args(arguments).current_dir(&dir).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(2) && said.contains("is not for 127.0.0.111"), "{said}");
}

/// Its unit's status has the same words.
#[tokio::test]
async fn a_member_that_waits_to_vote_says_for_whom() {
    let members = Members::start();
    for member in ALL {
        members.read_from(member).await;
    }
    members.kill(&[0, 1]);
    members.restart(0, Disk::Kept);
    let readiness = || {
        let mut stream = TcpStream::connect(members.tier.layout().metrics(Process::Log(0))).ok()?;
        stream.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").ok()?;
        std::io::read_to_string(stream).ok()
    };
    let names_it = |said: &String| {
        said.split("; ").any(|it| it.starts_with("member 1") && it.contains("does not answer"))
    };
    eventually("the reason", async || readiness().filter(names_it)).await;
}
