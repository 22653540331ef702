//! Disks that have one wrong bit, that take no write, or that another format wrote.

use std::fs::{self, OpenOptions};
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use ferry_lab::hooks::protocol::Impairment;
use ferry_node::local::{Disk, Process};
use ferry_node::log::Store;
use ferry_wire::log::{Head, Reply, Request, Snapshot};
use tokio::task::JoinSet;

use crate::disks::assert_no_quorum;
use crate::members::{ALL, CLIENT, FERRY, Members, besides, eventually, links_of, settle};
use crate::writer::{Writer, append};

const STATE: &[u8] = b"slot 7 is with worker 2";

fn find<'a>(bytes: &'a [u8], text: &'a [u8]) -> impl Iterator<Item = usize> + 'a {
    (0..bytes.len()).filter(move |&at| bytes[at..].starts_with(text))
}

/// The page that has etcd's own records, as of the last commit. A commit writes its pages, syncs them, and only then
/// names its root in one of the file's first two pages. Until it has, what it wrote is no part of the database.
fn committed_root(database: &[u8]) -> &[u8] {
    let number = |at: usize| u64::from_ne_bytes(database[at..][..8].try_into().unwrap());
    let page_bytes = u32::from_ne_bytes(database[24..28].try_into().unwrap()) as usize;
    let (_commit, root) =
        [0, page_bytes].map(|at| (number(at + 64), number(at + 32))).into_iter().max().unwrap();
    &database[root as usize * page_bytes..][..page_bytes]
}

/// Changes the last byte of some text, wherever it stands in a member's database. Says whether it was found.
fn turn_bit(members: &Members, member: u8, text: &[u8]) -> bool {
    let path = members.tier.folder().disk(member).join("member/snap/db");
    let (last, start) = text.split_last().unwrap();
    let wrong = [start, &[last ^ 1]].concat();
    let (bytes, file) = (fs::read(&path).unwrap(), OpenOptions::new().write(true).open(&path).unwrap());
    let places = (0..).zip(bytes.windows(text.len())).filter(|&(_, found)| found == text || found == wrong);
    places.map(|(at, _)| file.write_all_at(&wrong, at).unwrap()).count() > 0
}

/// The same in a running member, which is held still meanwhile: it might put something else where the text was.
pub async fn damage(members: &Members, member: u8, text: &[u8]) {
    eventually("the write to reach the database", async || {
        members.tier.freeze(Process::Log(member)).unwrap();
        let found = turn_bit(members, member, text);
        members.tier.thaw(Process::Log(member)).unwrap();
        found.then_some(())
    })
    .await;
}

/// What `inspect-disk` says of a disk that no member is using.
pub fn inspect(disk: &Path) -> String {
    let mut command = Command::new(ferry_node::log::member::find_etcd().unwrap());
    String::from_utf8(command.args(["inspect-disk", "--data-dir"]).arg(disk).output().unwrap().stdout)
        .unwrap()
}

async fn restart(members: &Members, member: u8) {
    members.kill(&[member]);
    members.restart(member, Disk::Kept);
    members.read_from(member).await;
}

/// Damages a member's disk, has it lead, and restarts the next member until that says why it refused the disk.
/// Once may not do: on a busy machine the lead passes by itself, and etcd may write a page again as it was just before.
async fn offer_damage(members: &Members, leader: u8, text: &[u8], why: &str) {
    let [next, third] = besides(leader);
    for _ in 0..20 {
        damage(members, leader, text).await;
        // The third misses a write, which changes nothing, and so cannot be elected.
        members.cut(links_of(third));
        settle(&mut members.store(), append(1000, None)).await;
        members.kill(&[next]);
        members.cut([]);
        members.restart(next, Disk::Kept);
        members.read_from(next).await;
        if fs::read_to_string(members.tier.folder().output(Process::Log(next))).unwrap().contains(why) {
            return;
        }
    }
    panic!("the damaged disk was never refused");
}

#[tokio::test]
async fn restarts_do_not_spread_one_disks_damage_to_the_other_two() {
    let (members, snapshot) = (Members::start(), Snapshot { index: 1, bytes: STATE.into() });
    assert_eq!(settle(&mut members.store(), append(1, Some(snapshot.clone()))).await, Reply::Written);
    let leader = members.leader().await;
    let [_, third] = besides(leader);
    offer_damage(&members, leader, STATE, "does not match its digest").await;
    let read = settle(&mut members.store(), Request::Read { after: 0 }).await;
    assert!(
        matches!(read, Reply::Read { snapshot: Some(read), .. } if read == snapshot),
        "a good disk is read"
    );

    for member in [third, leader] {
        restart(&members, member).await;
    }
    for member in ALL {
        let Reply::Read { snapshot: Some(read), .. } = members.read_from(member).await else { panic!() };
        assert_eq!(read, snapshot, "member {member}");
    }
}

/// etcd keeps 2,000 entries at most for a member that lags, and after that sends it a whole database.
#[tokio::test]
async fn a_member_that_was_far_behind_does_not_keep_the_leaders_damage() {
    let (members, snapshot) = (Members::start(), Snapshot { index: 1, bytes: STATE.into() });
    assert_eq!(settle(&mut members.store(), append(1, Some(snapshot.clone()))).await, Reply::Written);
    // On a busy machine the lead may pass to the good disk.
    for _ in 0..5 {
        let leader = members.leader().await;
        let [late, _] = besides(leader);
        members.read_from(late).await;
        members.cut(links_of(late));
        let mut writers = JoinSet::new();
        for mut store in (0..30).map(|_| members.store()) {
            writers.spawn(async move {
                for _ in 0..70 {
                    while store.call(append(1000, None)).await == Reply::Unknown {}
                }
            });
        }
        writers.join_all().await;
        damage(&members, leader, STATE).await;
        members.cut([]);
        let Reply::Read { snapshot: Some(read), .. } = members.read_from(late).await else { panic!() };
        assert_eq!(read, snapshot);
        if fs::read_to_string(members.tier.folder().output(Process::Log(late)))
            .unwrap()
            .contains("was sent a damaged")
        {
            return;
        }
        restart(&members, leader).await;
    }
    panic!("no damaged database was ever sent");
}

/// With a wrong address in both of the other disks, the member that it belongs to could never come back.
#[tokio::test]
async fn a_damaged_list_of_members_is_not_copied() {
    let members = Members::start();
    for member in ALL {
        members.read_from(member).await;
    }
    let leader = members.leader().await;
    let [_, third] = besides(leader);
    let mut peer = members.addresses()[usize::from(third)];
    peer.set_port(peer.port() + 1);
    let listed = format!(r#""peerURLs":["https://{peer}"#);
    offer_damage(&members, leader, listed.as_bytes(), "no member at").await;
    restart(&members, third).await;
}

/// Each member compares the head with its own, so the damaged one alone finds that no write fits.
#[tokio::test]
async fn writes_go_on_while_the_leaders_head_is_damaged() {
    for _ in 0..5 {
        if write_over_a_damaged_head().await {
            return;
        }
    }
}

/// Says whether the damaged member still leads. On a busy machine it may not, and then little has been shown.
async fn write_over_a_damaged_head() -> bool {
    let members = Members::start();
    let (mut store, mut expect) = (members.store(), Head::default());
    let leader = members.leader().await;
    let mut alone = Store::new(&[members.addresses()[usize::from(leader)]], &members.keys()).unwrap();
    for beat in 1..=5 {
        let head = Head { beat, nonce: 0x0123_4567_89ab_cdef, ..expect };
        let write = Request::Write { expect, head, batch: None, snapshot: None };
        assert_eq!(settle(&mut store, write).await, Reply::Written);
        if beat == 1 {
            // Until its database is synced, etcd answers from memory.
            eventually("the damage to show", async || {
                damage(&members, leader, &ferry_wire::encode(&head)).await;
                (alone.call(Request::Read { after: 0 }).await == Reply::Unknown).then_some(())
            })
            .await;
            // A store may be talking to a follower. A new one that hears those late picks the leader.
            let far = Impairment { delay: Duration::from_millis(150), ..Impairment::default() };
            members.impair(besides(leader).map(|member| (CLIENT, Process::Log(member))), far);
            store = members.store();
        }
        expect = head;
    }
    // A deposed coordinator expects the last head that the damaged member took.
    let stale = Head { beat: 1, ..expect };
    let write =
        Request::Write { expect: stale, head: Head { nonce: 7, ..stale }, batch: None, snapshot: None };
    assert_eq!(settle(&mut store, write).await, Reply::Conflict { head: expect });
    let read = settle(&mut store, Request::Read { after: 0 }).await;
    assert!(matches!(read, Reply::Read { head, .. } if head == expect), "{read:?}");
    members.cut([]);
    members.leader().await == leader
}

#[tokio::test]
async fn a_disk_with_a_wrong_bit_in_etcds_own_records_is_a_damaged_one() {
    let members = Members::start();
    // etcd notes its version a while after it has started.
    eventually("etcd to note its version", async || {
        members.read_from(0).await;
        members.tier.freeze(Process::Log(0)).unwrap();
        let database = fs::read(members.tier.folder().disk(0).join("member/snap/db")).unwrap();
        members.tier.thaw(Process::Log(0)).unwrap();
        find(committed_root(&database), b"storageVersion3.7.0").next().map(drop)
    })
    .await;
    members.kill(&ALL);
    let disk = members.tier.folder().disk(0);
    assert!(inspect(&disk).contains("holds"));
    let path = disk.join("member/snap/db");
    let sound = fs::read(&path).unwrap();
    // Each record's key, and so many bytes of its value. The last two of the index may name an earlier entry.
    for (key, value_bytes) in [
        ("consistent_index", 6),
        ("term", 8),
        (r#"confState{"voters":["#, 18),
        ("storageVersion", 5),
        ("clusterVersion", 5),
        ("authRevision", 8),
        (r#"{"id":"#, 18),
        ("members_removed", 0),
    ] {
        for offset in 0..key.len() + value_bytes {
            let mut bytes = sound.clone();
            find(&sound, key.as_bytes()).for_each(|at| bytes[at + offset] ^= 1);
            fs::write(&path, bytes).unwrap();
            let said = inspect(&disk);
            assert!(said.contains("damaged"), "a wrong bit at {offset} of {key} goes unnoticed: {said}");
        }
    }
}

#[tokio::test]
async fn the_log_returns_with_a_database_that_is_empty_or_has_a_loop() {
    let members = Members::start();
    let writer = Writer::start(&members).await;
    let path = members.tier.folder().disk(1).join("member/snap/db");
    let make_loop = |database: &mut Vec<u8>| {
        let at = committed_root(database).as_ptr().addr() - database.as_ptr().addr();
        // The root becomes a branch, whose first child has the root's own number.
        database[at + 8..][..2].copy_from_slice(&1u16.to_ne_bytes());
        database.copy_within(at..at + 8, at + 24);
    };
    for damage in [Vec::clear, make_loop] {
        members.kill(&ALL);
        let mut database = fs::read(&path).unwrap();
        damage(&mut database);
        fs::write(&path, database).unwrap();
        ALL.into_iter().for_each(|member| members.restart(member, Disk::Kept));
        writer.check(&members).await;
    }
}

/// As before `ferry init` or a restore. etcd counts revisions from 1, and compacts that though no key has it.
#[tokio::test]
async fn a_log_that_nobody_has_written_to_is_not_a_damaged_one() {
    let members = Members::start();
    let disk = |member| members.tier.folder().disk(member);
    for member in ALL {
        members.read_from(member).await;
        eventually("a compaction", async || {
            find(&fs::read(disk(member).join("member/snap/db")).unwrap(), b"finishedCompactRev").next()
        })
        .await;
    }
    members.kill(&ALL);
    for member in ALL {
        let said = inspect(&disk(member));
        assert!(said.contains("holds"), "{said}");
        members.restart(member, Disk::Kept);
    }
    Writer::start(&members).await;
}

/// etcd would take the second write for applied, and answer from then on as if it had never been made.
#[tokio::test]
async fn a_database_that_claims_a_write_which_it_lacks_is_a_damaged_one() {
    let members = Members::start();
    let copy = members.tier.folder().disk(0).with_extension("old");
    let (path, mut databases) = (copy.join("member/snap/db"), Vec::new());
    for index in 1..=2 {
        assert_eq!(settle(&mut members.store(), append(index, None)).await, Reply::Written);
        let database = eventually("the write to reach the database", async || {
            members.save_disk(0);
            let (bytes, key) = (fs::read(&path).unwrap(), format!("log/{index:020}/batch"));
            let has_it = find(&bytes, key.as_bytes()).next().is_some();
            (has_it && inspect(&copy).contains("holds")).then_some(bytes)
        });
        databases.push(database.await);
    }
    let said: serde_json::Value = serde_json::from_str(&inspect(&copy)).unwrap();
    let mut early = databases[0].clone();
    for (key, field) in [("consistent_index", "last_index"), ("term", "last_term")] {
        let value = said["holds"][field].as_u64().unwrap().to_be_bytes();
        // The log's head has a field called `term` too, after MessagePack's mark for a name of four letters.
        find(&databases[0], key.as_bytes())
            .filter(|&at| databases[0][at - 1] != 0xA4)
            .for_each(|at| early[at + key.len()..][..8].copy_from_slice(&value));
    }
    fs::write(&path, early).unwrap();
    assert!(inspect(&copy).contains("lacks entry"), "{}", inspect(&copy));
}

/// The leader's etcd never reads this record again, and a member that started on it would not run.
#[tokio::test]
async fn a_wrong_bit_in_etcds_own_records_is_not_copied() {
    let members = Members::start();
    offer_damage(&members, members.leader().await, b"clusterVersion3.7", "etcd's own record").await;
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
            let why = if missing == 2 { "follows batch 1" } else { "the log ends at 2" };
            inspect(&copy).contains(why).then_some(())
        })
        .await;
    }
}

/// All three lose power while member 0 lags. Also gives each one's command line.
async fn lose_power(members: &Members, writer: &Writer) -> [String; 3] {
    let line = |member| format!("/proc/{}/cmdline", members.tier.pid(Process::Log(member)).unwrap());
    let lines = ALL.map(|member| fs::read_to_string(line(member)).unwrap());
    members.cut(links_of(0));
    writer.progress().await;
    members.kill(&ALL);
    members.cut([]);
    lines
}

/// Members 1 and 2, of which the first has all that the second does. A last write may have reached only one.
fn by_their_ends(members: &Members) -> [u8; 2] {
    let end = |member| {
        let said: serde_json::Value =
            serde_json::from_str(&inspect(&members.tier.folder().disk(member))).unwrap();
        ["last_term", "last_index"].map(|key| said["holds"][key].as_u64().unwrap())
    };
    if end(1) >= end(2) { [1, 2] } else { [2, 1] }
}

/// A member whose disk is mounted read-only, until this is dropped.
struct ReadOnly(Child);

impl ReadOnly {
    fn start(members: &Members, member: u8, lines: &[String; 3]) -> Self {
        let mut command = Command::new("unshare");
        command.args([
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            r#"mount --bind -o ro "$0" "$0" && exec "$@""#,
        ]);
        command
            .arg(members.tier.folder().disk(member))
            .args(lines[usize::from(member)].split_terminator('\0'));
        ferry_node::sys::die_with_parent(&mut command);
        let child = command.stderr(Stdio::null()).spawn().unwrap();
        members.admit(member, child.id());
        Self(child)
    }
}

impl Drop for ReadOnly {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// Member 0 is the furthest behind, and so would wait for the other two.
#[tokio::test]
async fn after_a_power_loss_the_log_returns_without_a_disk_that_is_read_only() {
    let members = Members::start();
    let writer = Writer::start(&members).await;
    let lines = lose_power(&members, &writer).await;
    let [good, bad] = by_their_ends(&members);
    let read_only = ReadOnly::start(&members, bad, &lines);
    [0, good].into_iter().for_each(|member| members.restart(member, Disk::Kept));
    writer.progress().await;

    drop(read_only);
    members.restart(bad, Disk::Kept);
    writer.check(&members).await;
}

#[tokio::test]
async fn after_a_power_loss_the_log_returns_without_a_member_whose_port_is_taken() {
    let members = Members::start();
    let writer = Writer::start(&members).await;
    lose_power(&members, &writer).await;
    let [_, bad] = by_their_ends(&members);
    let port = members.tier.layout().log(bad);
    let taken = eventually("etcd to free its port", async || TcpListener::bind(port).ok()).await;
    ALL.into_iter().for_each(|member| members.restart(member, Disk::Kept));
    writer.progress().await;

    drop(taken);
    writer.check(&members).await;
}

/// Members 1 and 2 confirm writes that 0 misses. Then 1 forgets them, and the disk of 2 comes back read-only.
async fn leave_writes_on_a_read_only_disk() -> (Members, Writer, ReadOnly) {
    let members = Members::start();
    let writer = Writer::start(&members).await;
    members.save_disk(1);
    let lines = lose_power(&members, &writer).await;
    let read_only = ReadOnly::start(&members, 2, &lines);
    members.restart(0, Disk::Kept);
    members.restart(1, Disk::Old);
    (members, writer, read_only)
}

/// The writer's next write fits only the head of its last, so it goes on only if none is lost.
#[tokio::test]
async fn the_log_returns_with_writes_that_only_a_read_only_disk_has() {
    let (members, writer, read_only) = leave_writes_on_a_read_only_disk().await;
    writer.progress().await;
    drop(read_only);
    members.restart(2, Disk::Kept);
    writer.check(&members).await;
}

/// Members 1 and 2 confirm writes that 0 misses. Then 2 forgets the last of them, and 1 stays down.
#[tokio::test]
async fn a_member_that_took_over_a_rewound_log_makes_no_quorum_with_its_lender() {
    let members = Members::start();
    let writer = Writer::start(&members).await;
    members.cut(links_of(0));
    writer.progress().await;
    members.save_disk(2);
    let lines = lose_power(&members, &writer).await;
    let disk = |member| members.tier.folder().disk(member);
    fs::remove_dir_all(disk(2)).unwrap();
    fs::rename(disk(2).with_extension("old"), disk(2)).unwrap();

    let read_only = ReadOnly::start(&members, 2, &lines);
    members.restart(0, Disk::Kept);
    let output = members.tier.folder().output(Process::Log(0));
    let has_adopted = async || fs::read_to_string(&output).unwrap().find("took over the log");
    eventually("the adoption", has_adopted).await;
    drop(read_only);
    members.restart(2, Disk::Kept);
    assert_no_quorum(&members).await;

    members.restart(1, Disk::Kept);
    writer.check(&members).await;
}

#[test]
fn a_disk_of_an_older_format_is_refused_and_not_called_damaged() {
    let (disk, keys) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    ferry_node::keys::Keys::generate(keys.path(), &["127.0.0.1".into()]).unwrap();
    ["member/wal", "member/snap"].iter().for_each(|part| fs::create_dir_all(disk.path().join(part)).unwrap());
    let old = Path::new(crate::backups::GOLDEN).join("3-database");
    fs::copy(old, disk.path().join("member/snap/db")).unwrap();

    let mut command = Command::new(FERRY);
    command.args(["log-member", "--id=0", "--members=127.0.0.1:13000", "--disk"]).arg(disk.path());
    let said = command.arg("--keys").arg(keys.path()).output().unwrap().stderr;
    let said = String::from_utf8_lossy(&said);
    assert!(said.contains("an older format") && !said.contains("damaged"), "{said}");
}
