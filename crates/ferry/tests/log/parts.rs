//! Large batches and snapshots lie in parts, and the leader's heartbeat goes on beside them.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ferry_node::keys;
use ferry_node::log::Store;
use ferry_node::log::rpc::{Op, Txn};
use ferry_wire::VERSION;
use ferry_wire::log::{Batch, Head, Record, Reply, Request, Snapshot};
use tokio::time::timeout;

use crate::damage::inspect;
use crate::members::{Members, eventually, settle};
use crate::writer::{self, batch};

fn head(index: u64) -> Head {
    if index == 0 { Head::default() } else { Head { format: Some(VERSION), ..writer::head(index) } }
}

fn write(index: u64, batch: Batch, snapshot: Option<Snapshot>) -> Request {
    Request::Write { expect: head(index - 1), head: head(index), batch: Some(batch), snapshot }
}

/// A megabyte that cannot be compressed.
fn noise() -> Vec<u8> {
    (0..1024).flat_map(|_| keys::random::<1024>()).collect()
}

fn large_batch() -> Batch {
    Batch::new(0, vec![Record::Wanted { instances: 1, why: format!("{:x?}", noise()) }])
}

/// The size of each value under this prefix.
async fn sizes(store: &mut Store, prefix: &str) -> Vec<usize> {
    let all = Op::get_range(prefix.as_bytes(), format!("{prefix}~").as_bytes());
    let txn = Txn { success: vec![all], ..Txn::default() };
    let read = async || store.best_member().await.txn(txn.clone()).await.ok();
    eventually("the keys", read).await.found().map(|pair| pair.value.len()).collect()
}

fn count_heartbeats(store: &mut Store) -> impl Fn() -> usize + use<> {
    let count = Arc::new(AtomicUsize::new(0));
    let seen = count.clone();
    store.on_heartbeat(move || _ = count.fetch_add(1, Relaxed));
    move || seen.load(Relaxed)
}

#[tokio::test]
async fn large_values_are_stored_in_small_parts_which_the_next_snapshot_takes_away() {
    let members = Members::start();
    let (mut leader, mut follower, large) = (members.store(), members.store(), large_batch());
    let mut read = async || settle(&mut follower, Request::Read { after: 0 }).await;
    assert_eq!(settle(&mut leader, write(1, large.clone(), None)).await, Reply::Written);
    assert!(read().await == Reply::Read { head: head(1), snapshot: None, batches: vec![large] });

    // The write that brings the snapshot does not wait for it. A later one puts it in place.
    let (snapshot, mut index) = (Snapshot { index: 1, bytes: noise() }, 2);
    assert_eq!(settle(&mut leader, write(2, batch(2), Some(snapshot.clone()))).await, Reply::Written);
    let found = eventually("the snapshot", async || {
        index += 1;
        assert_eq!(settle(&mut leader, write(index, batch(index), None)).await, Reply::Written);
        Some(read().await).filter(|it| matches!(it, Reply::Read { snapshot: Some(_), .. }))
    });
    let found = found.await;
    let batches = (2..=index).map(batch).collect();
    assert!(found == Reply::Read { head: head(index), snapshot: Some(snapshot), batches });
    let stored = [sizes(&mut leader, "log/").await, sizes(&mut leader, "parts/").await].concat();
    assert!(stored.iter().all(|&bytes| bytes < 70_000), "{stored:?}");
    assert!(stored.iter().sum::<usize>() < 1_200_000, "the batch's parts are still there");

    let small = Some(Snapshot { index, bytes: vec![1] });
    assert_eq!(settle(&mut leader, write(index + 1, batch(0), small)).await, Reply::Written);
    assert_eq!(sizes(&mut leader, "parts/").await.len(), 0);

    // The Raft log still has the writes of those parts, which the database must not seem to lack.
    let (copy, last) =
        (members.tier.folder().disk(0).with_extension("old"), format!("log/{:020}/batch", index + 1));
    eventually("the disk to be judged sound", async || {
        members.save_disk(0);
        let database = std::fs::read(copy.join("member/snap/db")).unwrap();
        let has_all = database.windows(last.len()).any(|it| it == last.as_bytes());
        (has_all && inspect(&copy).contains("holds")).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_log_that_the_last_release_may_read_has_no_parts() {
    let members = Members::start();
    let (mut store, head) = (members.store(), Head { format: Some(9), ..head(1) });
    let write = Request::Write { expect: Head::default(), head, batch: Some(large_batch()), snapshot: None };
    assert_eq!(settle(&mut store, write).await, Reply::Written);
    assert_eq!(sizes(&mut store, "parts/").await.len(), 0);
}

#[tokio::test]
async fn a_leader_that_has_been_replaced_stores_no_part() {
    let members = Members::start();
    let mut store = members.store();
    for index in 1..=2 {
        assert_eq!(settle(&mut store, write(index, batch(index), None)).await, Reply::Written);
    }
    let late = Request::Write { expect: head(1), head: head(7), batch: Some(large_batch()), snapshot: None };
    assert_eq!(settle(&mut store, late).await, Reply::Conflict { head: head(2) });
    assert_eq!(sizes(&mut store, "parts/").await.len(), 0);
}

#[tokio::test]
async fn followers_see_the_heartbeat_of_a_leader_that_is_at_work_and_of_no_other() {
    let members = Members::start();
    let (mut leader, mut follower) = (members.store(), members.store());
    let (sent, seen) = (count_heartbeats(&mut leader), count_heartbeats(&mut follower));
    let mut has_seen_more = async || {
        let before = seen();
        settle(&mut follower, Request::Read { after: 0 }).await;
        seen() > before
    };
    assert_eq!(settle(&mut leader, write(1, large_batch(), None)).await, Reply::Written);
    assert!(sent() >= 16 && has_seen_more().await, "each part is a heartbeat");

    let a_while = Duration::from_millis(500);
    _ = timeout(a_while, leader.beat_while(|| false)).await;
    assert!(!has_seen_more().await, "a leader that hangs has a heartbeat");
    eventually("a heartbeat", async || {
        _ = timeout(a_while, leader.beat_while(|| true)).await;
        has_seen_more().await.then_some(())
    })
    .await;

    assert_eq!(settle(&mut members.store(), write(2, batch(2), None)).await, Reply::Written);
    has_seen_more().await;
    _ = timeout(a_while, leader.beat_while(|| true)).await;
    assert!(!has_seen_more().await, "a leader that was replaced has a heartbeat");
}
