//! `ferry log-move` replaces a member that is cut off, but still runs.

use std::net::{SocketAddr, TcpListener};
use std::process::Command;
use std::time::Duration;

use ferry_node::keys::Role;
use ferry_node::local::{Disk, Process};
use ferry_node::log::rpc::{Connection, Op, Txn};
use tokio::time::timeout;

use crate::disks::assert_no_quorum;
use crate::members::{ALL, FERRY, Members, besides, eventually};
use crate::writer::Writer;

/// Its new address is one where no member answers, for as long as the result is kept.
async fn move_member_1(members: &Members) -> TcpListener {
    let at = members.addresses();
    let peer_port = TcpListener::bind((at[1].ip(), 0)).unwrap();
    let new = SocketAddr::new(at[1].ip(), peer_port.local_addr().unwrap().port() - 1);
    let mut command = Command::new(FERRY);
    command
        .args(["log-move", "--members", &format!("{},{new},{}", at[0], at[2]), "--keys"])
        .arg(members.keys());
    eventually("the move", async || {
        let mut child = command.spawn().unwrap();
        // The relays carry only processes that they know, so the command borrows an unused id.
        members.admit(3, child.id());
        child.wait().unwrap().success().then_some(())
    })
    .await;
    peer_port
}

#[tokio::test]
async fn a_member_that_does_not_return_from_a_power_cut_is_given_a_new_address() {
    let mut members = Members::start();
    let writer = Writer::start(&members).await;
    members.kill(&ALL);
    [0, 2].into_iter().for_each(|member| members.restart(member, Disk::Kept));
    members.unplug(1).await;
    assert_no_quorum(&members).await;
    let _peer_port = move_member_1(&members).await;
    writer.progress().await;
}

#[tokio::test]
async fn a_replaced_member_is_no_part_of_a_quorum() {
    let mut members = Members::start();
    for member in ALL {
        members.read_from(member).await;
    }
    members.unplug(1).await;

    // The replacement is never started, so any vote with its id is the old member's.
    let (at, keys) = (members.addresses(), members.keys());
    let _peer_port = move_member_1(&members).await;
    members.read_from(0).await;
    members.kill(&[2]);

    // Only the supervisor is frozen, so that the write does not race with its next check. Its etcd runs on.
    let old = members.tier.pid(Process::Log(1)).unwrap();
    assert!(Command::new("sh").args(["-c", &format!("kill -STOP {old}")]).status().unwrap().success());
    members.admit(1, old);

    let etcd = Connection::new(at[0], &keys, Role::Coordinator).unwrap();
    let write = Txn { success: vec![Op::put(b"test", vec![1])], ..Txn::default() };
    let commit = eventually("a write", async || etcd.clone().txn(write.clone()).await.ok());
    let committed = timeout(Duration::from_secs(45), commit).await.is_ok();
    assert!(!committed, "a write was committed with the replaced member's vote");
}

/// Has the log list a member at an address where nothing answers, for as long as the result is kept.
/// The URL has no checksum, so the member's supervisor does not take that for its cue to exit.
async fn list_elsewhere(members: &Members, member: u8) -> TcpListener {
    let elsewhere = TcpListener::bind((members.addresses()[0].ip(), 0)).unwrap();
    let url = format!("https://{}", elsewhere.local_addr().unwrap());
    let other = members.addresses()[usize::from(besides(member)[0])];
    let etcd = Connection::new(other, &members.keys(), Role::Coordinator).unwrap();
    eventually("the move", async || {
        let listed = etcd.clone().members().await.ok()?;
        let id = listed.iter().find(|it| it.name == format!("log-{member}"))?.id;
        etcd.clone().update_member(id, url.clone()).await.ok()
    })
    .await;
    for other in besides(member) {
        members.read_from(other).await;
    }
    elsewhere
}

/// As when the old member was cut off only from the operator, or so briefly that TCP kept its connections.
#[tokio::test]
async fn a_replaced_member_is_not_heard_over_connections_that_it_already_had() {
    let members = Members::start();
    for member in ALL {
        members.read_from(member).await;
    }
    let [replaced, third] = besides(members.leader().await);
    let _elsewhere = list_elsewhere(&members, replaced).await;
    members.kill(&[third]);
    assert_no_quorum(&members).await;
}

/// Until then they would count the vote of the member that they do list, and the write before the copy would prove nothing.
#[tokio::test]
async fn a_member_begins_no_copy_until_the_others_list_it_at_its_address() {
    let members = Members::start();
    for member in ALL {
        members.read_from(member).await;
    }
    members.kill(&[1]);
    let _elsewhere = list_elsewhere(&members, 1).await;
    let etcd = Connection::new(members.addresses()[0], &members.keys(), Role::Coordinator).unwrap();
    let read = Txn { success: vec![Op::get(b"any")], ..Txn::default() };
    let revision = async || Some(etcd.clone().txn(read.clone()).await.ok()?.header.revision);
    let before = eventually("a read", &revision).await;

    members.restart(1, Disk::Empty);
    let output = members.tier.folder().output(Process::Log(1));
    eventually("its complaint", async || std::fs::read_to_string(&output).unwrap().find("no member at"))
        .await;
    assert_eq!(eventually("a read", &revision).await, before, "it began a copy");
}
