//! What the store promises a coordinator.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use ferry_lab::hooks::protocol::Impairment;
use ferry_node::keys::{Keys, Role};
use ferry_node::local::Process;
use ferry_node::log::Store;
use ferry_protocol::Ledger;
use ferry_wire::log::{Batch, Head, Record, Reply, Request, Snapshot};
use ferry_wire::{Config, ConfigFile, Identity};

use crate::members::{ALL, CLIENT, Members, besides, eventually, links_of, settle};
use crate::writer::{Writer, append, batch, head};

fn read(index: u64, snapshot: Option<&Snapshot>, batches: &[u64]) -> Reply {
    let batches = batches.iter().copied().map(batch).collect();
    Reply::Read { head: head(index), snapshot: snapshot.cloned(), batches }
}

#[tokio::test]
async fn reads_give_what_writes_stored() {
    let members = Members::start();
    let mut store = members.store();
    let mut ask = async |request| settle(&mut store, request).await;

    assert_eq!(ask(Request::Read { after: 0 }).await, read(0, None, &[]));
    assert_eq!(ask(append(2, None)).await, Reply::Conflict { head: Head::default() });
    for index in 1..=3 {
        assert_eq!(ask(append(index, None)).await, Reply::Written);
    }
    assert_eq!(ask(append(1, None)).await, Reply::Conflict { head: head(3) });
    assert_eq!(ask(append(2, None)).await, Reply::Conflict { head: head(3) });
    assert_eq!(ask(Request::Read { after: 1 }).await, read(3, None, &[2, 3]));
    assert_eq!(ask(Request::Read { after: 3 }).await, read(3, None, &[]));

    let large = Snapshot { index: 2, bytes: vec![9; 6 << 20] };
    assert_eq!(ask(append(4, Some(large.clone()))).await, Reply::Written);
    assert!(ask(Request::Read { after: 1 }).await == read(4, Some(&large), &[3, 4]));
    assert!(ask(Request::Read { after: 2 }).await == read(4, None, &[3, 4]));

    let of_its_own_batch = Snapshot { index: 5, bytes: vec![1] };
    assert_eq!(ask(append(5, Some(of_its_own_batch.clone()))).await, Reply::Written);
    assert_eq!(ask(Request::Read { after: 0 }).await, read(5, Some(&of_its_own_batch), &[]));

    let beaten = Head { beat: 6, ..head(5) };
    let beat = Request::Write { expect: head(5), head: beaten, batch: None, snapshot: None };
    assert_eq!(ask(beat).await, Reply::Written);
    assert_eq!(ask(append(6, None)).await, Reply::Conflict { head: beaten });
}

#[tokio::test]
async fn a_minority_answers_nothing() {
    let members = Members::start();
    let mut store = members.store();
    assert_eq!(settle(&mut store, append(1, None)).await, Reply::Written);
    members.kill(&besides(members.leader().await));
    assert_eq!(store.call(Request::Read { after: 0 }).await, Reply::Unknown);
    assert_eq!(store.call(append(2, None)).await, Reply::Unknown);
}

#[tokio::test]
async fn writes_go_on_around_a_faulty_leader() {
    let members = Members::start();
    let writer = Writer::start(&members).await;

    let frozen = Process::Log(members.leader().await);
    members.tier.freeze(frozen).unwrap();
    writer.progress().await;
    members.tier.thaw(frozen).unwrap();
    writer.check(&members).await;

    type IsCut = fn(Process, (Process, Process)) -> bool;
    let faults: [IsCut; 5] = [
        |_, _| true,
        |leader, (from, _)| from == leader,
        |leader, (_, to)| to == leader,
        |_, (from, to)| from == CLIENT || to == CLIENT,
        |_, (from, to)| from != CLIENT && to != CLIENT,
    ];
    for is_cut in faults {
        let leader = members.leader().await;
        members.cut(links_of(leader).filter(|&link| is_cut(Process::Log(leader), link)));
        writer.progress().await;
        members.cut([]);
        writer.check(&members).await;
    }

    let slow = Impairment { delay: Duration::from_millis(50), ..Impairment::default() };
    members.impair(ALL.into_iter().flat_map(links_of), slow);
    writer.progress().await;
}

#[tokio::test]
async fn only_coordinators_and_members_get_in() {
    let members = Members::start();
    members.read_from(0).await;
    let client = members.addresses()[0];
    let strangers = tempfile::tempdir().unwrap();
    Keys::generate(strangers.path(), &[]).unwrap();

    let admitted = [[Role::Coordinator, Role::Log].as_slice(), &[Role::Log], &[Role::Log]];
    for (port, admitted) in (client.port()..).zip(admitted) {
        let address = SocketAddr::new(client.ip(), port);
        for role in Role::ALL {
            assert_eq!(
                is_answered(address, &members.keys(), role),
                admitted.contains(&role),
                "{role}, {port}"
            );
        }
        // Another tier's member, which takes our word for who we are.
        std::fs::copy(Keys::authority_path(&members.keys()), Keys::authority_path(strangers.path())).unwrap();
        assert!(!is_answered(address, strangers.path(), Role::Log));
    }
}

fn is_answered(address: SocketAddr, keys: &Path, role: Role) -> bool {
    let config = Keys::load(keys, role).unwrap().client;
    let tls = rustls::ClientConnection::new(config, Role::Log.server_name()).unwrap();
    let mut stream = rustls::StreamOwned::new(tls, TcpStream::connect(address).unwrap());
    _ = stream.write_all(b"GET /version HTTP/1.0\r\n\r\n");
    stream.read_exact(&mut [0]).is_ok()
}

#[tokio::test]
async fn a_backup_fills_an_empty_log_and_no_other() {
    let (old, new) = (Members::start(), Members::start());
    let config = ConfigFile::default().resolve([1, 2]).unwrap();
    let snapshot = Snapshot { index: 2, bytes: ferry_wire::encode(&Ledger::new(9, config.clone())) };
    let config = Config { mtu: 1500, ..config };
    let batch =
        Some(Batch { unix_us: 0, records: vec![Record::Configured { config: config.clone().into() }] });
    let founded = Head { identity: Some(Identity::at_founding(9)), ..head(4) };
    let last = Request::Write { expect: head(3), head: founded, batch, snapshot: None };
    let mut store = old.store();
    for request in [append(1, None), append(2, None), append(3, Some(snapshot)), last] {
        assert_eq!(settle(&mut store, request).await, Reply::Written);
    }
    let file = old.keys().join("backup");
    let succeeds = |verb, members: &Members| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ferry"));
        command.arg(verb).arg(&file).arg("--keys").arg(members.keys());
        command.arg(format!("--log={}", members.tier.layout().log(0))).output().unwrap().status.success()
    };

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
    let Ledger { table, .. } = ferry_wire::decode(&restored.bytes).unwrap();
    assert_eq!((table.identity.tier, table.config), (9, config));
    assert!(head.identity == Some(table.identity) && table.identity.history != 9);
}

#[tokio::test]
async fn one_member_works_alone_and_its_etcd_dies_with_it() {
    // These lend their keys and an address, and are not used.
    let members = Members::start();
    members.kill(&ALL);
    let address = SocketAddr::new(members.tier.layout().host, 13_000);
    let disk = tempfile::tempdir().unwrap();
    let mut store = Store::new(&[address], &members.keys()).unwrap();

    for index in 1..=2 {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ferry"));
        command.args(["log-member", "--id=0", &format!("--members={address}")]);
        command.arg("--disk").arg(disk.path()).arg("--keys").arg(members.keys());
        ferry_node::sys::die_with_parent(&mut command);
        let mut supervisor = command.spawn().unwrap();
        assert_eq!(settle(&mut store, append(index, None)).await, Reply::Written);
        supervisor.kill().unwrap();
        supervisor.wait().unwrap();
        eventually("etcd to die", async || TcpStream::connect(address).err()).await;
    }
}
