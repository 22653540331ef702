//! Datagrams between real sockets: what reaches the machine, and when.

use std::net::UdpSocket;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, thread};

use ferry_node::driver::FabricSender;
use ferry_node::keys::FabricSecrets;
use ferry_node::seal::Seal;
use ferry_node::sys::Udp;
use ferry_protocol::EgressPath;
use ferry_wire::event::Event;
use ferry_wire::{Incarnation, Peer, Time};

use crate::probe::*;

fn sealed(secret: &FabricSecrets, from: Peer, to: Peer, counter: u64) -> Vec<u8> {
    let mut seal = Seal::new(secret, from.node, counter);
    seal.begin_life(TIER, from.incarnation);
    [&seal.seal(to, b"bundle").unwrap()[..], b"bundle"].concat()
}

#[test]
fn datagrams_of_all_sizes_arrive_in_order_and_egress_leaves_bare() {
    let tier = Tier::new();
    let (switch, worker) = (tier.start(SWITCH), tier.start(A));
    switch.join(1);
    worker.join(2);
    let payloads = [0, 1400, 1400, 1400, 7, 65_000, 8900, 8900].map(|bytes| vec![bytes as u8; bytes]);
    let (sent, fabric, edge) = (payloads.clone(), worker.fabric, switch.edge);
    switch.output(move |out| {
        sent.iter().for_each(|payload| out.datagrams.push((life(A, 2), fabric), |out| out.extend(payload)));
    });
    for payload in payloads {
        assert!(worker.hear() == Heard::Datagram(life(SWITCH, 1), payload));
    }
    let exit = ferry_protocol::Exit {
        is_urgent: false,
        path: ferry_protocol::EgressPath { via: edge, port: 0 },
        flow: None,
        charges: 0,
    };
    worker.output(move |out| {
        out.leased_until = ferry_wire::Time::NEVER;
        out.egress.push(exit, |out| out.extend(b"vxlan"))
    });
    assert_eq!(switch.hear(), Heard::Edge(b"vxlan".to_vec()));
    switch.await_count("datagrams_sent_total", "fabric", 8);
}

#[test]
fn false_datagrams_never_reach_the_machine_and_are_counted_by_reason() {
    let tier = Tier::new();
    let (worker, secret, socket) = (tier.start(A), tier.secret(), UdpSocket::bind(ANY_PORT).unwrap());
    let send = |datagram: &[u8]| assert!(socket.send_to(datagram, worker.fabric).is_ok());
    let (from, to) = (life(SWITCH, 5), life(A, 2));
    worker.join(2);

    let real = sealed(&secret, from, to, 0);
    let mut tampered = sealed(&secret, from, to, 1);
    *tampered.last_mut().unwrap() ^= 1;
    send(&real);
    send(&real);
    send(&tampered);
    send(&sealed(&FabricSecrets::first("guess"), life(SWITCH, 6), to, 2));
    send(&sealed(&secret, from, Peer { incarnation: Incarnation(1), ..to }, 3));
    send(&sealed(&secret, life(SWITCH, 4), to, 4));
    send(b"");
    send(&[0xAA; 100]);
    send(&sealed(&secret, from, to, 1));
    for (reason, count) in
        [("replayed", 1), ("bad_tag", 3), ("old_incarnation", 1), ("malformed", 1), ("version", 1)]
    {
        worker.await_count("datagrams_rejected_total", reason, count);
    }
    (0..2).for_each(|_| assert_eq!(worker.hear(), Heard::Datagram(from, b"bundle".to_vec())));

    worker.announce(Event::Fenced);
    send(&sealed(&secret, from, to, 9));
    worker.await_count("datagrams_rejected_total", "not_joined", 1);
    assert!(worker.heard.try_recv().is_err());
}

#[test]
fn a_coalescing_delay_keeps_datagrams_waiting_but_not_messages() {
    let tier = Tier::new();
    let (a, b, socket) = (tier.start(A), tier.start(B), UdpSocket::bind(ANY_PORT).unwrap());
    a.remote.call(|probe, _| probe.coalescing_delay = Duration::from_hours(1));
    a.join(1);
    socket.send_to(b"first", a.edge).unwrap();
    assert_eq!(a.hear(), Heard::Edge(b"first".to_vec()));
    socket.send_to(b"second", a.edge).unwrap();
    b.say(A, Some(a.address), part(1, 1));
    assert_eq!(a.hear(), Heard::Message(B, part(1, 1)));
    a.await_count("messages_received_total", "", 1);
    assert!(a.heard.try_recv().is_err());
}

#[test]
fn the_machine_is_told_its_time_on_packets_and_on_moves_and_not_its_waits() {
    let tier = Tier::new();
    let (a, b, socket) = (tier.start(A), tier.start(B), UdpSocket::bind(ANY_PORT).unwrap());
    let ms = Duration::from_millis;
    a.remote.call(move |probe, _| (probe.cost, probe.sleep) = (ms(20), ms(50)));
    a.join(1);
    let started = Instant::now();
    std::thread::sleep(ms(450));
    socket.send_to(b"packet", a.edge).unwrap();
    a.await_count("busy_ms", "", 20);
    assert_eq!(a.count("on_moves_ms", None), 0);
    let idle = started.elapsed() - ms(a.count("occupied_ms", None));
    assert!(idle > ms(400), "of its wait for input, only {idle:?} was left out");
    b.say(A, Some(a.address), part(1, 1));
    a.await_count("on_moves_ms", "", 20);
    let [occupied, busy] = ["occupied_ms", "busy_ms"].map(|name| a.count(name, None));
    assert!(occupied >= 140 && busy < 80, "it slept in its turns, and was busy for {busy} ms of {occupied}");
}

#[test]
fn the_time_of_a_moves_barrier_pings_is_the_moves() {
    let tier = Tier::new();
    let (a, socket) = (tier.start(A), UdpSocket::bind(ANY_PORT).unwrap());
    let path = EgressPath { via: socket.local_addr().unwrap(), port: 0 };
    a.remote.call(|probe, _| probe.cost = Duration::from_millis(20));
    a.remote.call(move |probe, _| probe.marks = Some(path));
    // Only a turn that has had input is measured.
    a.join(1);
    socket.send_to(b"packet", a.edge).unwrap();
    a.await_count("on_moves_ms", "", 10);
}

/// Here the system calls are nearly all that there is to do.
#[test]
fn and_so_is_the_time_that_they_take_to_send() {
    let tier = Tier::new();
    let (a, socket) = (tier.start(A), UdpSocket::bind(ANY_PORT).unwrap());
    let path = EgressPath { via: socket.local_addr().unwrap(), port: 0 };
    a.join(1);
    a.remote.call(move |probe, _| (probe.marks, probe.barrier_pings) = (Some(path), 1000));
    while a.count("busy_ms", None) < 200 {
        socket.send_to(b"packet", a.edge).unwrap();
        a.hear();
    }
    let [busy, on_moves] = ["busy_ms", "on_moves_ms"].map(|name| a.count(name, None));
    assert!(on_moves > busy / 2, "{on_moves} ms of {busy} were the move's");
}

#[test]
fn the_machine_is_told_when_each_datagram_from_the_edge_reached_the_host() {
    const GAP: Duration = Duration::from_millis(200);
    let tier = Tier::new();
    let (switch, socket) = (tier.start(SWITCH), UdpSocket::bind(ANY_PORT).unwrap());
    let (edge, (sender, told)) = (switch.edge, std::sync::mpsc::channel());
    switch.join(1);
    // The driver's own thread sends them, so it is stalled meanwhile.
    switch.remote.call(move |_, _| {
        for _ in 0..2 {
            std::thread::sleep(GAP);
            socket.send_to(b"packet", edge).unwrap();
        }
    });
    (0..2).for_each(|_| _ = switch.hear());
    switch.remote.call(move |probe, _| sender.send(probe.waits.clone()).unwrap());
    let waits = told.recv_timeout(TIMEOUT).unwrap();
    assert!(waits[0] > waits[1] + GAP / 2, "{waits:?}");
}

/// A switch sends to all its workers so.  The slow link needs two seconds for its datagrams.
#[test]
fn a_slow_link_holds_up_no_datagram_for_another() {
    const INSIDE: &str = "FERRY_TEST_IS_IN_ITS_NAMESPACE";
    const SHAPE: &str = "PATH=$PATH:/usr/sbin:/sbin && ip link set lo up &&
        tc qdisc add dev lo root handle 1: htb &&
        tc class add dev lo parent 1: classid 1:1 htb rate 16mbit &&
        tc qdisc add dev lo parent 1:1 pfifo limit 10000 &&
        tc filter add dev lo parent 1: protocol ip u32 match ip dport 4790 0xffff flowid 1:1";
    if env::var_os(INSIDE).is_none() {
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--net", "sh", "-c", &format!("{SHAPE} && exec \"$0\" \"$@\"")]);
        unshare.arg(env::current_exe().unwrap()).args(["--nocapture", "--exact"]);
        let run = unshare.arg(thread::current().name().unwrap()).env(INSIDE, "1").output().unwrap();
        let errors = String::from_utf8_lossy(&run.stderr);
        return assert!(run.status.success() && !errors.contains("panicked"), "{errors}");
    }
    let [slow, other] = ["127.0.0.1:4790", "127.0.0.1:4791"].map(|address| UdpSocket::bind(address).unwrap());
    let (to_slow, bytes) = (slow.local_addr().unwrap(), [0; 1200]);
    // Sizes that keep rising are not joined into runs, so the queue shrinks steadily.
    let backlog = (0..4000).map(|n| (to_slow, &bytes[..800 + n % 400]));
    let (mut udp, began) = (Udp::bind(ANY_PORT.parse().unwrap()).unwrap(), Instant::now());
    let (mut sender, all) =
        (FabricSender::default(), backlog.chain([(other.local_addr().unwrap(), &bytes[..])]));
    let mut again_at = sender.send(&mut udp, all.map(|(to, bytes)| (to, [&[][..], bytes])));
    other.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    other.recv(&mut [0; 1200]).unwrap();
    assert!(
        began.elapsed() < Duration::from_millis(250),
        "the other link's datagram waited {:?}",
        began.elapsed()
    );
    while again_at != Time::NEVER {
        thread::sleep(Duration::from_millis(1));
        again_at = sender.send(&mut udp, std::iter::empty());
    }
    let sent = [udp.counts(), sender.counts].map(|it| (it.datagrams_sent, it.send_errors));
    assert_eq!((sent[0].0 + sent[1].0, sent[0].1 + sent[1].1), (4001, 0), "the slow link has lost datagrams");
}
