//! What a relay does to the bytes that pass through it.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::time::Instant;

use ferry_wire::CoordinatorId;

use super::*;

const US: Process = Process::Coordinator(CoordinatorId(0));
const MEMBER: Process = Process::Log(1);
const A_WHILE: Duration = Duration::from_millis(200);

/// A relay, the listener behind it, and the address to dial.
fn start() -> (Relays, TcpListener, SocketAddr) {
    let [a, b, c] = ferry_node::keys::random().map(|byte| 1 + byte % 254);
    let host = Ipv4Addr::new(127, a, b, c);
    let route = Relay { member: 1, listen: (host, 13_000).into(), target: (host, 13_010).into() };
    let relays = Relays::start(&[route], 1).unwrap();
    (relays, TcpListener::bind(route.target).unwrap(), route.listen)
}

fn connect() -> (Relays, TcpStream, TcpStream) {
    let (relays, listener, address) = start();
    relays.admit(US, std::process::id());
    let near = TcpStream::connect(address).unwrap();
    (relays, near, listener.accept().unwrap().0)
}

fn receive(stream: &mut TcpStream, timeout: Duration) -> Option<u8> {
    stream.set_read_timeout(Some(timeout)).unwrap();
    let mut byte = [0];
    stream.read_exact(&mut byte).ok().map(|()| byte[0])
}

#[test]
fn a_one_way_partition_holds_one_direction_until_it_heals() {
    let (relays, mut near, mut far) = connect();
    relays.impair([(MEMBER, US, Impairment::CUT)]);
    far.write_all(&[1]).unwrap();
    near.write_all(&[2]).unwrap();
    assert_eq!(receive(&mut far, 50 * A_WHILE), Some(2));
    assert_eq!(receive(&mut near, A_WHILE), None);
    relays.impair([]);
    assert_eq!(receive(&mut near, 50 * A_WHILE), Some(1));
}

#[test]
fn a_delay_holds_bytes_back() {
    let (relays, mut near, mut far) = connect();
    relays.impair([(US, MEMBER, Impairment { delay: A_WHILE, ..Impairment::default() })]);
    let sent = Instant::now();
    near.write_all(&[1]).unwrap();
    assert_eq!(receive(&mut far, 50 * A_WHILE), Some(1));
    assert!(sent.elapsed() >= A_WHILE);
}

#[test]
fn a_stranger_is_turned_away() {
    let (_relays, listener, address) = start();
    assert_eq!(TcpStream::connect(address).unwrap().read(&mut [0]).unwrap(), 0);
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err());
}
