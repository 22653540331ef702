//! Callers with the wrong certificate, the wrong messages or no manners get nowhere.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use ferry_node::keys::{Authority, Keys, Role};
use ferry_node::streams::frame::Hello;
use ferry_wire::{NodeId, VERSION};
use rustls::{ClientConfig, ClientConnection, StreamOwned};

use crate::probe::*;

type Tls = StreamOwned<ClientConnection, TcpStream>;

/// Sends frames to the coordinator for as long as it will take them.
fn speak(coordinator: &Node, config: Arc<ClientConfig>, frames: &[Vec<u8>]) -> Tls {
    let tls = ClientConnection::new(config, Role::Coordinator.server_name()).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(coordinator.address).unwrap());
    for frame in frames {
        stream.write_all(&[&(frame.len() as u32).to_le_bytes()[..], frame].concat()).ok();
    }
    stream
}

fn hello(node: NodeId) -> Vec<u8> {
    Hello::new(node, None).encode()
}

/// The coordinator still takes a real switch, and has passed on nothing before its word.
#[track_caller]
fn assert_unharmed(tier: &Tier, coordinator: &Node) {
    let switch = tier.start(SWITCH);
    switch.await_count("connections", "", 1);
    switch.say(COORDINATOR, None, report(99));
    assert_eq!(coordinator.hear(), Heard::Message(SWITCH, report(99)));
}

#[test]
fn a_foreign_certificate_is_rejected_by_either_end() {
    let ((tier, coordinator), mut foreign) = (Tier::led(), Tier::new());
    foreign.coordinators = tier.coordinators.clone();
    foreign.start(SWITCH).await_count("dials_failed_total", "certificate", 1);

    std::fs::copy(Keys::authority_path(tier.dir.path()), Keys::authority_path(foreign.dir.path())).unwrap();
    let _held = speak(
        &coordinator,
        foreign.keys(SWITCH).current().client.clone(),
        &[hello(SWITCH), ferry_wire::encode(&report(1))],
    );
    coordinator.await_count("connections_rejected_total", "certificate", 1);
    assert_unharmed(&tier, &coordinator);
}

#[test]
fn a_certificate_speaks_only_for_its_role() {
    let (mut tier, coordinator) = Tier::led();
    let log = Keys::load(tier.dir.path(), Role::Log).unwrap();
    let claims =
        [(tier.keys(SWITCH), A), (tier.keys(A), SWITCH), (log, A), (tier.keys(COORDINATOR), COORDINATOR)];
    let _held = claims.map(|(keys, node)| {
        speak(&coordinator, keys.current().client.clone(), &[hello(node), ferry_wire::encode(&report(1))])
    });
    coordinator.await_count("connections_rejected_total", "role", 4);
    assert_unharmed(&tier, &coordinator);

    let impostor = tier.start(A);
    tier.coordinators = vec![impostor.address.to_string()];
    tier.start(SWITCH).await_count("dials_failed_total", "certificate", 1);
}

#[test]
fn a_certificate_that_names_a_node_speaks_for_no_other() {
    let (tier, coordinator) = Tier::led();
    let (mut authority, named) =
        (Authority::open(tier.dir.path()).unwrap(), NodeId::Switch(ferry_wire::SwitchId(77)));
    authority.issue(&[named.into()], &[]).unwrap();
    let keys = Keys::load(&authority.folder_of(named.into()), Role::Switch).unwrap().current();
    let claim =
        |node| speak(&coordinator, keys.client.clone(), &[hello(node), ferry_wire::encode(&report(1))]);
    let _held = [SWITCH, named].map(claim);
    coordinator.await_count("connections_rejected_total", "role", 1);
    assert_eq!(coordinator.hear(), Heard::Message(named, report(1)));
    assert_unharmed(&tier, &coordinator);
}

#[test]
fn a_role_sends_only_its_own_messages() {
    let (tier, coordinator) = Tier::led();
    let (a, b) = (tier.start(A), tier.start(B));
    a.await_count("connections", "", 1);
    [order(1), part(1, 1), report(1)].into_iter().for_each(|message| a.say(COORDINATOR, None, message));
    assert_eq!(coordinator.hear(), Heard::Message(A, report(1)));
    [order(1), report(1), part(1, 1)].into_iter().for_each(|message| a.say(B, Some(b.address), message));
    assert_eq!(b.hear(), Heard::Message(A, part(1, 1)));
    [part(1, 1), report(1), order(1)].into_iter().for_each(|message| coordinator.say(A, None, message));
    assert_eq!(a.hear(), Heard::Message(COORDINATOR, order(1)));
    [coordinator, a, b].iter().for_each(|node| node.await_count("messages_rejected_total", "role", 2));
}

#[test]
fn garbage_is_counted_outside_tls_and_inside() {
    let (tier, coordinator) = Tier::led();
    let mut plain = TcpStream::connect(coordinator.address).unwrap();
    plain.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    let future = Hello { lowest_version: VERSION + 1, highest_version: VERSION + 2, ..Hello::new(A, None) };
    let conversations = [vec![vec![0xFF; 9]], vec![future.encode()], vec![hello(A), vec![VERSION, 0xFF]]];
    let mut held =
        conversations.map(|frames| speak(&coordinator, tier.keys(A).current().client.clone(), &frames));
    held[2].write_all(&[0xFF; 4]).unwrap();

    for reason in ["tls", "malformed", "version"] {
        coordinator.await_count("connections_rejected_total", reason, 1);
    }
    coordinator.await_count("messages_rejected_total", "malformed", 1);
    coordinator.await_count("connections_closed_total", "oversized", 1);
    assert_unharmed(&tier, &coordinator);
}

#[test]
fn a_crowd_of_slow_callers_keeps_no_peer_out_and_is_sent_away() {
    let (tier, coordinator) = Tier::led();
    let mut crowd: Vec<_> = (0..700).map(|_| TcpStream::connect(coordinator.address).unwrap()).collect();
    crowd.iter_mut().for_each(|caller| drop(caller.write(&[0x16, 3, 1, 0x10, 0])));
    assert_unharmed(&tier, &coordinator);
    for mut caller in crowd {
        caller.set_read_timeout(Some(TIMEOUT)).unwrap();
        let end = caller.read_to_end(&mut Vec::new());
        assert!(end.is_ok() || end.is_err_and(|error| error.kind() == std::io::ErrorKind::ConnectionReset));
    }
    coordinator.await_count("connections_rejected_total", "crowded", 1);
    coordinator.await_count("connections_rejected_total", "timeout", 1);
}
