//! What the store promises a coordinator.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use ferry_lab::hooks::protocol::Impairment;
use ferry_node::keys::{Keys, Role};
use ferry_node::local::Process;
use ferry_node::log::Store;
use ferry_wire::log::{Head, Reply, Request, Snapshot};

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
    // A write that was sent twice may come again at any time. So the head that this one expects must never be the log's.
    assert_eq!(ask(append(7, None)).await, Reply::Conflict { head: Head::default() });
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
async fn an_empty_log_refuses_the_second_batch() {
    let members = Members::start();
    let mut store = members.store();
    assert_eq!(settle(&mut store, append(2, None)).await, Reply::Conflict { head: Head::default() });
    assert_eq!(settle(&mut store, Request::Read { after: 0 }).await, read(0, None, &[]));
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
async fn the_log_does_not_wait_for_connections_that_a_partition_left_silent() {
    let members = Members::start();
    let writer = Writer::start(&members).await;
    // More than once, since members that were slow to connect would have had nothing to lose.
    for _ in 0..3 {
        members.strand();
        let progress = tokio::time::timeout(Duration::from_secs(30), writer.progress()).await;
        assert!(progress.is_ok(), "the log waits for its silent connections");
        writer.check(&members).await;
    }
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
    let config = Keys::load(keys, role).unwrap().current().client.clone();
    let tls = rustls::ClientConnection::new(config, Role::Log.server_name()).unwrap();
    let mut stream = rustls::StreamOwned::new(tls, TcpStream::connect(address).unwrap());
    _ = stream.write_all(b"GET /version HTTP/1.0\r\n\r\n");
    stream.read_exact(&mut [0]).is_ok()
}

/// etcd's own port for metrics would keep this caller, and all that it sends.
#[tokio::test]
async fn a_caller_with_no_keys_cannot_make_a_member_hoard() {
    let members = Members::start();
    members.read_from(0).await;
    let call = |request: &[u8]| {
        let mut stream = TcpStream::connect(members.tier.layout().metrics(Process::Log(0))).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        _ = stream.write_all(request);
        stream
    };
    let is_hung_up = |mut stream: TcpStream| {
        !stream.read_to_end(&mut Vec::new()).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    let endless = [b"GET /metrics HTTP/1.1\r\nX: ".as_slice(), &[b'x'; 100_000]].concat();
    assert!(is_hung_up(call(&endless)), "a request with no end is kept");
    let (first, _crowd) = (call(b""), Vec::from_iter((0..100).map(|_| call(b""))));
    assert!(is_hung_up(first), "every silent caller is kept");

    eventually("etcd's metrics", async || {
        let answer = std::io::read_to_string(call(b"GET /metrics HTTP/1.0\r\n\r\n")).unwrap();
        answer.contains("etcd_server_has_leader").then_some(())
    })
    .await;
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

/// HTTP/2 has 2 MiB on its way at a time, so this read takes well over the first timeout of two seconds.
#[tokio::test]
async fn a_large_log_is_read_over_a_slow_link() {
    let (members, snapshot) = (Members::start(), Snapshot { index: 1, bytes: vec![7; 16 << 20] });
    assert_eq!(settle(&mut members.store(), append(1, Some(snapshot.clone()))).await, Reply::Written);
    let far = Impairment { delay: Duration::from_millis(400), ..Default::default() };
    members.impair(ALL.map(|member| (CLIENT, Process::Log(member))), far);
    let read = settle(&mut members.store(), Request::Read { after: 0 }).await;
    assert!(matches!(read, Reply::Read { snapshot: Some(read), .. } if read == snapshot));
}
