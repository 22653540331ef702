//! Members that come back with kept, old, empty and damaged disks, under a stream of writes.

use std::time::Duration;

use ferry_lab::hooks::protocol::Impairment;
use ferry_node::local::{Disk, Process};
use ferry_wire::Identity;
use ferry_wire::log::{Head, Reply, Request};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use crate::members::{ALL, Members, besides, eventually, links_of, settle};
use crate::writer::{Writer, batch};

const DISKS: [Disk; 3] = [Disk::Kept, Disk::Old, Disk::Empty];

async fn start() -> (Members, Writer) {
    let members = Members::start();
    let writer = Writer::start(&members).await;
    ALL.into_iter().for_each(|member| members.save_disk(member));
    writer.progress().await;
    (members, writer)
}

/// For several times as long as members take to start and to elect.
pub async fn assert_no_quorum(members: &Members) {
    let mut store = members.store();
    for _ in 0..2 {
        assert_eq!(store.call(Request::Read { after: 0 }).await, Reply::Unknown);
    }
}

#[tokio::test]
async fn one_member_returns_and_votes_again() {
    let (members, writer) = start().await;
    for disk in DISKS {
        let leader = members.leader().await;
        for member in [besides(leader)[0], leader] {
            members.kill(&[member]);
            members.restart(member, disk);
            writer.check(&members).await;
            members.cut(links_of(besides(member)[0]));
            writer.progress().await;
            members.cut([]);
        }
    }
}

#[tokio::test]
async fn a_majority_returns_while_the_third_runs_on() {
    let (members, writer) = start().await;
    for disk in DISKS {
        for survivor in [0, 1] {
            let [first, second] = besides((members.leader().await + survivor) % 3);
            members.kill(&[first, second]);
            members.restart(first, disk);
            members.restart(second, Disk::Kept);
            writer.check(&members).await;
        }
    }
}

/// The third wakes in the belief that it leads, and both others could take it for one to copy from.
#[tokio::test]
async fn a_majority_returns_as_the_third_wakes() {
    let (members, writer) = start().await;
    for disk in DISKS {
        let leader = members.leader().await;
        let [first, second] = besides(leader);
        members.tier.freeze(Process::Log(leader)).unwrap();
        members.kill(&[first, second]);
        members.restart(first, disk);
        members.restart(second, Disk::Kept);
        sleep(Duration::from_millis(500)).await;
        members.tier.thaw(Process::Log(leader)).unwrap();
        writer.progress().await;
        writer.check(&members).await;
    }
    for member in ALL {
        let said = std::fs::read_to_string(members.tier.folder().output(Process::Log(member))).unwrap();
        assert!(!said.contains("did not commit"), "{said}");
    }
}

#[tokio::test]
async fn all_three_return_at_once() {
    let (members, writer) = start().await;
    for disk in DISKS {
        let leader = members.leader().await;
        members.kill(&ALL);
        members.restart(leader, disk);
        besides(leader).into_iter().for_each(|member| members.restart(member, Disk::Kept));
        writer.check(&members).await;
    }
}

/// A and C confirm writes that B misses, and A forgets them. Left to itself, etcd elects A or B without them.
#[tokio::test]
async fn a_forgetful_member_and_a_lagging_one_wait_for_the_third() {
    let (members, writer) = start().await;
    let [a, b, c] = ALL;
    for (disk, b_runs_on) in [(Disk::Old, false), (Disk::Old, true), (Disk::Empty, false)] {
        members.cut(links_of(b));
        writer.progress().await;
        members.kill(&[a, c]);
        if !b_runs_on {
            members.kill(&[b]);
            members.restart(b, Disk::Kept);
        }
        members.cut([]);
        members.restart(a, disk);
        assert_no_quorum(&members).await;
        members.restart(c, Disk::Kept);
        writer.check(&members).await;
    }
}

#[tokio::test]
async fn a_member_restarts_during_a_partition() {
    let (members, writer) = start().await;
    for (member, disk) in ALL.into_iter().zip(DISKS) {
        members.cut(links_of(member));
        members.kill(&[member]);
        members.restart(member, disk);
        writer.progress().await;
        members.cut([]);
        writer.check(&members).await;
    }
}

#[tokio::test]
async fn a_damaged_disk_is_replaced() {
    let (members, writer) = start().await;
    for (member, file) in [(1, "snap/db"), (2, "wal/0000000000000000-0000000000000000.wal")] {
        members.kill(&ALL);
        std::fs::write(members.tier.folder().disk(member).join("member").join(file), [0xa5; 50_000]).unwrap();
        ALL.into_iter().for_each(|member| members.restart(member, Disk::Kept));
        writer.check(&members).await;
    }
}

/// Writes a history's first batch to an empty log, as a restore does, and waits until every member has it.
async fn begin_history(members: &Members, history: u64) -> Reply {
    let head = Head { identity: Some(Identity { tier: 1, history }), index: 1, ..Head::default() };
    let write = Request::Write { expect: Head::default(), head, batch: Some(batch(1)), snapshot: None };
    assert_eq!(settle(&mut members.store(), write).await, Reply::Written);
    for member in ALL {
        members.read_from(member).await;
    }
    Reply::Read { head, snapshot: None, batches: vec![batch(1)] }
}

/// The earlier log has had more elections, so by Raft's order its disk is the latest of the three.
#[tokio::test]
async fn a_disk_from_before_a_restore_does_not_replace_the_restored_log() {
    for stopped in [&ALL[..], &ALL[..2]] {
        let members = Members::start();
        begin_history(&members, 1).await;
        for _ in 0..3 {
            members.kill(&ALL);
            ALL.into_iter().for_each(|member| members.restart(member, Disk::Kept));
            members.read_from(1).await;
        }
        members.save_disk(1);
        members.kill(&ALL);
        ALL.into_iter().for_each(|member| members.restart(member, Disk::Empty));
        let restored = begin_history(&members, 2).await;

        members.kill(stopped);
        for &member in stopped {
            members.restart(member, if member == 1 { Disk::Old } else { Disk::Kept });
        }
        for member in ALL {
            assert_eq!(members.read_from(member).await, restored, "member {member}");
        }
    }
}

/// As when a lost machine is replaced by a clone of its neighbour.
#[tokio::test]
async fn a_copy_of_another_members_disk_is_replaced() {
    let (members, writer) = start().await;
    members.cut(links_of(0));
    writer.progress().await;
    members.save_disk(2);
    members.kill(&ALL);
    members.cut([]);
    let disk = |member| members.tier.folder().disk(member);
    std::fs::remove_dir_all(disk(1)).unwrap();
    std::fs::rename(disk(2).with_extension("old"), disk(1)).unwrap();
    ALL.into_iter().for_each(|member| members.restart(member, Disk::Kept));
    writer.check(&members).await;
}

#[tokio::test]
async fn two_empty_disks_do_not_found_a_new_log() {
    let (members, _writer) = start().await;
    members.kill(&[0, 1]);
    members.restart(0, Disk::Empty);
    members.restart(1, Disk::Empty);
    assert_no_quorum(&members).await;
}

/// One member a round may lose its disk, again and again, while any may be killed or cut off mid-recovery.
#[tokio::test]
async fn faults_that_interrupt_recovery_lose_nothing() {
    let number = |name| std::env::var(name).ok().map(|text: String| text.parse::<u64>().unwrap());
    let mut random = SmallRng::seed_from_u64(number("FERRY_SEED").unwrap_or(1));
    let (members, writer) = start().await;
    for _ in 0..number("FERRY_ROUNDS").unwrap_or(4) {
        let forgetful = random.random_range(0..3);
        for _ in 0..10 {
            let member = random.random_range(0..3);
            let runs = members.tier.pid(Process::Log(member)).is_some();
            match random.random_range(0..8) {
                0 => members.cut(links_of(member).filter(|_| random.random_bool(0.7))),
                1 => members.cut([]),
                2 if runs => members.kill(&[member]),
                _ => {
                    if runs {
                        members.kill(&[member]);
                    }
                    let disk =
                        if member == forgetful { DISKS[random.random_range(0..3)] } else { Disk::Kept };
                    members.restart(member, disk);
                }
            }
            sleep(Duration::from_millis(random.random_range(0..25u64).pow(2))).await;
        }
        members.cut([]);
        for member in ALL.into_iter().filter(|&member| members.tier.pid(Process::Log(member)).is_none()) {
            members.restart(member, Disk::Kept);
        }
        writer.check(&members).await;
        members.save_disk(random.random_range(0..3));
    }
}

/// The others' disks may fill with the very write that comes before the copy. They then wait for the member that is copying.
#[tokio::test]
async fn a_copy_whose_source_has_stopped_does_not_keep_the_log_down() {
    let (members, writer) = start().await;
    members.kill(&[0]);
    let staging = members.tier.folder().disk(0).join("staging");
    members.impair(links_of(0), Impairment { delay: Duration::from_millis(150), ..Impairment::default() });
    members.restart(0, Disk::Kept);
    eventually("the copy", async || staging.exists().then_some(())).await;
    members.kill(&[1, 2]);
    members.cut([]);
    [1, 2].into_iter().for_each(|member| members.restart(member, Disk::Kept));
    // It used to wait for 30 s.
    assert!(timeout(Duration::from_secs(25), writer.progress()).await.is_ok(), "the log is still down");
}
