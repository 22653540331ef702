//! A new coordinator meets a log of format 6. `commands/upgrade.rs` migrates the disks of the real release.

use std::time::Duration;

use ferry_node::keys::Role;
use ferry_node::log::rpc::{Connection, Op, Txn};
use ferry_node::log::schema::sealed;
use ferry_wire::log::{Reply, Request};

use crate::members::Members;

/// What the old leader of a log with no tier writes five times a second.
async fn beat(member: &Connection, beat: u8) {
    let (identity, term, leader, nonce, index) = (0, 1, 0, 9, 0);
    let head = [[6, identity, term, leader, nonce, index, beat, 0, 0].into(), vec![0; 8]].concat();
    let txn = Txn { success: vec![Op::put(b"head", sealed(b"head", head))], ..Txn::default() };
    member.clone().txn(txn).await.unwrap();
}

#[tokio::test]
async fn an_old_log_is_migrated_only_once_no_old_coordinator_writes_to_it() {
    let members = Members::start();
    members.read_from(0).await;
    let member = Connection::new(members.addresses()[0], &members.keys(), Role::Coordinator).unwrap();
    let (mut store, read) = (members.store(), || Request::Read { after: 0 });

    beat(&member, 0).await;
    let lead = async {
        for number in (1..128).cycle() {
            tokio::time::sleep(Duration::from_millis(200)).await;
            beat(&member, number).await;
        }
    };
    tokio::select! {
        reply = store.call(read()) => assert_eq!(reply, Reply::Unknown),
        () = lead => {}
    }
    let said = store.trouble().current().unwrap();
    assert!(said.contains("an old coordinator still leads it"), "{said}");

    let Reply::Read { head, snapshot: None, .. } = members.read_from(0).await else { panic!() };
    assert_eq!((head.identity, head.index), (None, 0));
}
