//! `ferry log-move` replaces a member that is cut off, but still runs.

use std::net::{SocketAddr, TcpListener};
use std::process::Command;
use std::time::Duration;

use ferry_node::keys::Role;
use ferry_node::local::Process;
use ferry_node::log::rpc::{Connection, Op, Txn};
use tokio::time::timeout;

use crate::members::{ALL, FERRY, Members, eventually};

// Known issue: journal/bugs/replaced-member-votes.md
#[tokio::test]
#[should_panic(expected = "a write was committed with the replaced member's vote")]
async fn a_replaced_member_is_no_part_of_a_quorum() {
    let mut members = Members::start();
    for member in ALL {
        members.read_from(member).await;
    }
    members.unplug(1).await;

    // The replacement is never started, so any vote with its id is the old member's.
    let (at, keys) = (members.addresses(), members.keys());
    let peer_port = TcpListener::bind((at[1].ip(), 0)).unwrap();
    let new = SocketAddr::new(at[1].ip(), peer_port.local_addr().unwrap().port() - 1);
    let mut command = Command::new(FERRY);
    command.args(["log-move", "--members", &format!("{},{new},{}", at[0], at[2]), "--keys"]).arg(&keys);
    eventually("the move", async || {
        let mut child = command.spawn().unwrap();
        // The relays carry only processes that they know, so the command borrows an unused id.
        members.admit(3, child.id());
        child.wait().unwrap().success().then_some(())
    })
    .await;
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
