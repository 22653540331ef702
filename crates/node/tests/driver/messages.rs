//! Messages between nodes, over connections that are made, lost and made again.

use std::net::{TcpListener, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::thread;

use ferry_node::streams::frame::MAX_FRAME_BYTES;
use ferry_wire::event::Event;
use ferry_wire::{CoordinatorId, NodeId};

use crate::probe::*;

#[test]
fn a_member_dials_the_coordinator_by_name_and_hears_back() {
    let (mut tier, coordinator) = Tier::led();
    tier.coordinators = vec![format!("localhost:{}", coordinator.address.port())];
    coordinator.say(SWITCH, None, order(1));
    coordinator.await_count("messages_dropped_total", "unreachable", 1);

    let switch = tier.start(SWITCH);
    switch.await_count("connections", "", 1);
    switch.say(COORDINATOR, None, report(1));
    assert_eq!(coordinator.hear(), Heard::Message(SWITCH, report(1)));
    coordinator.say(SWITCH, None, order(2));
    assert_eq!(switch.hear(), Heard::Message(COORDINATOR, order(2)));
}

#[test]
fn a_member_redials_a_restarted_coordinator_unasked() {
    let mut tier = Tier::new();
    let listener = TcpListener::bind(ANY_PORT).unwrap();
    tier.coordinators = vec![listener.local_addr().unwrap().to_string()];
    let switch = tier.start(SWITCH);
    for life in 0..3 {
        let coordinator = tier.start_on(COORDINATOR, listener.try_clone().unwrap());
        coordinator.await_count("connections", "", 1);
        coordinator.say(SWITCH, None, order(life));
        assert_eq!(switch.hear(), Heard::Message(COORDINATOR, order(life)));
    }
}

#[test]
fn coordinators_listed_in_the_wrong_order_are_noticed() {
    let (mut tier, _coordinator) = Tier::led();
    let second = tier.start(NodeId::Coordinator(CoordinatorId(1)));
    tier.coordinators = vec![second.address.to_string()];
    tier.start(SWITCH).await_count("dials_failed_total", "wrong_node", 1);
}

#[test]
fn workers_that_dial_each_other_at_once_keep_their_order_under_a_flood() {
    let tier = Tier::new();
    let (a, b) = (tier.start(A), tier.start(B));
    let bytes = |number| if number % 500 == 499 { 3 << 20 } else { number as usize };
    let (done, flooded) = (&AtomicBool::new(false), [a.fabric, b.fabric]);
    thread::scope(|scope| {
        scope.spawn(move || {
            let (socket, began) = (UdpSocket::bind(ANY_PORT).unwrap(), std::time::Instant::now());
            while !done.load(Ordering::Relaxed) && began.elapsed() < TIMEOUT {
                flooded.iter().for_each(|to| drop(socket.send_to(&[1; 1400], to)));
            }
        });
        for number in 0..2000 {
            a.say(B, Some(b.address), part(number, bytes(number)));
            b.say(A, Some(a.address), part(number, bytes(number)));
        }
        for number in 0..2000 {
            assert!(a.hear() == Heard::Message(B, part(number, bytes(number))), "part {number}");
            assert!(b.hear() == Heard::Message(A, part(number, bytes(number))), "part {number}");
        }
        done.store(true, Ordering::Relaxed);
    });
}

#[test]
fn a_worker_answers_on_the_connection_that_it_was_dialed_on() {
    let tier = Tier::new();
    let (a, b) = (tier.start(A), tier.start(B));
    a.say(B, Some(b.address), part(1, 1));
    assert_eq!(b.hear(), Heard::Message(A, part(1, 1)));
    b.say(A, Some(a.address), part(2, 1));
    assert_eq!(a.hear(), Heard::Message(B, part(2, 1)));
    b.await_count("messages_sent_total", "", 1);
    assert_eq!(b.count("connections", None), 1);
}

#[test]
fn a_message_follows_its_address_to_a_new_life_while_the_old_is_still_connected() {
    let tier = Tier::new();
    let (a, old, new) = (tier.start(A), tier.start(B), tier.start(B));
    old.say(A, Some(a.address), part(1, 1));
    assert_eq!(a.hear(), Heard::Message(B, part(1, 1)));
    a.say(B, Some(new.address), part(2, 1));
    assert_eq!(new.hear(), Heard::Message(A, part(2, 1)));
}

#[test]
fn a_peer_that_stops_reading_is_cut_off_and_not_queued_for_without_end() {
    let tier = Tier::new();
    let (a, b) = (tier.start(A), tier.start(B));
    a.say(B, Some(b.address), part(0, 1));
    b.hear();
    let (thaw, frozen) = mpsc::channel::<()>();
    b.remote.call(move |_, _| frozen.recv().unwrap_or_default());
    let address = Some(b.address);
    a.output(move |out| out.messages.extend((0..6).map(|n| (B, address, part(n, MAX_FRAME_BYTES / 2)))));
    a.await_count("connections_closed_total", "overflow", 1);
    drop(thaw);
}

#[test]
fn a_refusal_ends_the_driver_with_its_reason() {
    let mut switch = Tier::new().start(SWITCH);
    switch.announce(Event::Refused { reason: "there are 4 switches".into() });
    let error = switch.thread.take().unwrap().join().unwrap().unwrap_err();
    assert_eq!(error.to_string(), "the tier refused switch 0: there are 4 switches");
}
