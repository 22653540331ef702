//! The packets that a worker does not process, forward or acknowledge.

use std::collections::BTreeSet;

use ferry_protocol::{Machine, Work};
use ferry_wire::config::PublicAddress;
use ferry_wire::datagram::{Ack, Header, Label, Origin, Strain};
use ferry_wire::log::Record;
use ferry_wire::message::Order;
use ferry_wire::packet::ipv4;
use ferry_wire::{Epoch, Incarnation, NodeId, Peer, edge};

use crate::tier::*;
use crate::workers::*;

/// The bundles of which A acknowledges any packet, by the time that all its debts are due.
fn acknowledged(workers: &mut Workers) -> Vec<u32> {
    let mut bundles = Vec::new();
    for _ in 0..40 {
        for (_, datagram) in workers.poll(A).datagrams.iter() {
            if let Ok((Header::Acks { .. }, body)) = Header::read(datagram) {
                bundles.extend(Ack::read_all(body).unwrap().map(|ack| ack.bundle));
            }
        }
        workers.tier.now = workers.tier.now + ms(1);
    }
    bundles
}

fn next_life(origin: Origin) -> Origin {
    Origin { incarnation: Incarnation(origin.incarnation.0 + 100), ..origin }
}

#[test]
fn a_packet_that_waits_is_acknowledged_only_once_it_has_had_its_turn() {
    let mut workers = Workers::new("");
    workers.receive(A, Origin { bundle: 1, ..workers.origin() }, label(SLOT, 1));
    assert_eq!(acknowledged(&mut workers), [0; 0]);
    workers.receive(A, workers.origin(), label(SLOT, 0));
    assert!(acknowledged(&mut workers).contains(&1));
}

#[test]
fn a_packet_waits_for_its_turn_for_as_long_as_its_switch_is_heard() {
    let is_kept = |is_heard: bool| {
        let mut workers = Workers::new("");
        let origin = workers.origin();
        assert!(workers.processes(A, origin, label(SLOT, 0)));
        workers.receive(A, Origin { bundle: 2, ..origin }, label(SLOT, 2));
        for mark in 1..20 {
            if is_heard {
                let probe =
                    Header::Bundle { mark, strain: Strain::None, demand: Default::default(), sent_us: 0 };
                let (now, from) = (workers.tier.now, workers.tier.life(NodeId::Switch(origin.switch)));
                let mut datagram = Vec::new();
                probe.write(&mut datagram);
                workers.machine(A).handle_datagram(now, from, &datagram);
            }
            workers.renew(A);
            workers.wait(ms(100));
        }
        workers.count(A, "held_bytes") > 0
    };
    assert_eq!([false, true].map(is_kept), [false, true]);
}

#[test]
fn the_far_end_of_a_backlog_gives_up_its_room_to_a_packet_that_is_nearer_its_turn() {
    let mut workers = Workers::new("[limits]\nmove_buffer = '1KiB'");
    let beyond_the_room = 2 + (256 << 10) / packet().len() as u32;
    for place in (2..=beyond_the_room).chain([1, 0]) {
        workers.receive(A, workers.origin(), label(SLOT, place));
        workers.poll(A);
    }
    workers.wait(ms(1));
    assert!(workers.count(A, "packets_total") > 1);
}

#[test]
fn it_is_the_far_end_that_gives_up_its_room_though_the_numbers_wrap() {
    let mut workers = Workers::new("[limits]\nmove_buffer = '1KiB'");
    let room = (256 << 10) / packet().len() as u32;
    for place in (2..room + 2).chain([1, 0]) {
        workers.receive(A, workers.origin(), label(SLOT, place));
    }
    (0..room).for_each(|_| _ = workers.poll(A));
    assert_eq!(workers.count(A, "packets_total"), u64::from(room) + 1);
}

#[test]
fn a_switch_whose_store_is_filling_is_acknowledged_at_once() {
    let is_acknowledged = |strain| {
        let mut workers = Workers::new("");
        let header = Header::Bundle { mark: 100, strain, demand: Default::default(), sent_us: 0 };
        let origin = workers.origin();
        // The first bundle shows a gap in the marks, which is acknowledged at once in any case.
        workers.receive_under(header, A, origin, label(SLOT, 0));
        acknowledged(&mut workers);
        let header = Header::Bundle { mark: 101, strain, demand: Default::default(), sent_us: 0 };
        workers.receive_under(header, A, Origin { bundle: 1, ..origin }, label(SLOT, 1));
        let out = workers.poll(A);
        out.datagrams
            .iter()
            .any(|(_, datagram)| matches!(Header::read(datagram), Ok((Header::Acks { .. }, _))))
    };
    assert_eq!([Strain::None, Strain::Filling].map(is_acknowledged), [false, true]);
}

/// A packet comes every 50 µs, and every third has queued. Returns how many datagrams each of the last six turns sent on.
fn stream_to_a_next_hop_that_takes_bundles(queued_us: u32) -> (Workers, Vec<usize>) {
    let (mut workers, mut sent) = (Workers::new(&format!("{ROUTE}\nbundled = true")), Vec::new());
    workers.tell_clock(A, workers.origin());
    for turn in 0..2000 {
        let (sent_us, demand) = (5000 + turn * 50 - u32::from(turn % 3 == 1) * queued_us, Default::default());
        let header = Header::Bundle { mark: 100, strain: Strain::None, demand, sent_us };
        workers.tier.now = workers.tier.now + ms(1) / 20;
        workers.receive_under(header, A, workers.origin(), label(SLOT, turn));
        sent.push(workers.poll(A).egress.iter().count());
    }
    (workers, sent.split_off(sent.len() - 6))
}

#[test]
fn a_worker_keeps_its_edge_bundles_apart_only_while_its_input_queues() {
    let datagrams = |queued_us| stream_to_a_next_hop_that_takes_bundles(queued_us).1.iter().sum::<usize>();
    assert_eq!([0, 800].map(datagrams), [6, 2]);
}

#[test]
fn a_bundle_that_waits_for_its_gap_goes_ahead_of_a_barrier_ping() {
    let (mut workers, sent) = stream_to_a_next_hop_that_takes_bundles(800);
    assert_eq!(sent.last(), Some(&0));
    let out = workers.order(A, Order::PreCopy(workers.of.clone()));
    let first_bytes = |(_, datagram)| edge::packets(datagram).next().unwrap().unwrap().1.len();
    let is_barrier_ping: Vec<_> = out.egress.iter().map(|it| first_bytes(it) != packet().len()).collect();
    // This next hop has yet to answer, so the barrier ping goes from eight addresses.
    assert_eq!(is_barrier_ping, [&[false][..], &[true; 8]].concat());
}

#[test]
fn a_worker_asks_for_a_gap_only_of_a_link_whose_bundles_queue() {
    let gap_ms = |queued_us: u32| {
        let (mut workers, mut asked) = (Workers::new(""), None);
        for turn in 0..400 {
            let (sent_us, demand) = (5000 + turn * 1000 - turn % 2 * queued_us, Default::default());
            let header = Header::Bundle { mark: 100, strain: Strain::Filling, demand, sent_us };
            workers.receive_under(header, A, workers.origin(), label(SLOT, turn));
            for (_, datagram) in workers.poll(A).datagrams.iter() {
                if let Ok((Header::Acks { gap, .. }, _)) = Header::read(datagram) {
                    asked = Some(gap.as_millis());
                }
            }
            workers.tier.now = workers.tier.now + ms(1);
        }
        asked
    };
    assert_eq!([0, 600].map(gap_ms), [Some(0), Some(4)]);
}

#[test]
fn word_that_a_switchs_store_is_filling_follows_its_packets_to_the_later_owner() {
    let mut workers = Workers::new("");
    workers.release();
    let pressed = Header::Forwarded { strain: Strain::Pressed };
    workers.receive_under(pressed, A, workers.origin(), label(SLOT, 1));
    let out = workers.poll(A);
    assert!(
        out.datagrams
            .iter()
            .any(|(_, datagram)| Header::read(datagram).is_ok_and(|(header, _)| header == pressed))
    );
}

#[test]
fn a_late_copy_from_a_switchs_earlier_life_is_not_processed_again() {
    let mut workers = Workers::new("");
    let origin = workers.origin();
    let processed = [origin, next_life(origin), origin].map(|it| workers.processes(A, it, label(SLOT, 0)));
    assert_eq!(processed, [true, true, false]);
}

#[test]
fn a_switch_is_not_told_to_forget_a_bundle_that_was_its_earlier_lifes() {
    let mut workers = Workers::new("");
    workers.receive(A, next_life(workers.origin()), label(SLOTS[0], 0));
    workers.receive(A, Origin { bundle: 1, ..workers.origin() }, label(SLOTS[1], 0));
    assert_eq!(acknowledged(&mut workers), [0]);
}

/// The slot may have been inherited, and the packet's number be of a lineage that this worker has no part in.
#[test]
fn a_packet_of_a_later_epoch_is_not_processed_whether_or_not_its_flow_is_open() {
    let mut workers = Workers::new("");
    for place in 0..2 {
        assert!(!workers.processes(A, workers.origin(), Label { epoch: Epoch(9), ..label(SLOT, place) }));
        assert!(workers.processes(A, workers.origin(), label(SLOT, place)));
    }
}

#[test]
fn a_worker_that_knows_no_later_owner_forwards_nothing() {
    let mut workers = Workers::new("");
    assert!(!workers.processes(B, workers.origin(), label(SLOT, 0)));
    assert_eq!(workers.count(B, "forwarded_packets_total"), 0);
}

#[test]
fn a_late_table_does_not_replace_a_newer_one() {
    let mut workers = Workers::new("");
    let old = workers.tier.table();
    workers.tier.inherit(B, Epoch(2), &[SLOT]);
    workers.send_table(A);
    workers.order(A, old);
    assert_eq!(workers.count(A, "table_version"), workers.tier.cluster.table.version);
}

#[test]
fn changes_that_come_twice_or_after_a_gap_are_not_applied() {
    let mut workers = Workers::new("");
    let first = workers.tier.cluster.table.version;
    let [early, late] = [2, 3].map(|epoch| {
        let after = workers.tier.cluster.table.version;
        workers.tier.inherit(B, Epoch(epoch), &[SLOT]);
        Order::Changes { after, changes: workers.tier.cluster.changes_after(after).unwrap() }
    });
    let gained = [&late, &early, &early, &late].map(|order| {
        workers.order(A, order.clone());
        workers.count(A, "table_version") - first
    });
    assert_eq!(gained, [0, 1, 1, 2]);
}

/// Once its flows have ended, nothing need route a retired address back to the tier.
#[test]
fn barrier_pings_come_from_a_retired_address_only_if_there_is_no_other() {
    let sources = |second_is_retired: bool| {
        let mut workers = Workers::new(ROUTE);
        let mut config = workers.tier.cluster.table.config.clone();
        config.public = [(1, true), (2, second_is_retired)]
            .map(|(host, retired)| PublicAddress::new([203, 0, 113, host].into(), retired))
            .into();
        workers.tier.log(Record::Configured { config: config.into() });
        workers.tier.log(Record::Spread);
        workers.send_table(A);
        let mut hosts = BTreeSet::new();
        for _ in 0..3000 {
            workers.tier.now = workers.tier.now + ms(1);
            for (_, datagram) in workers.renew(A).egress.iter() {
                let (_, barrier_ping) = edge::packets(datagram).next().unwrap().unwrap();
                hosts.insert(ipv4::split(barrier_ping).unwrap().0.source().octets()[3]);
            }
        }
        Vec::from_iter(hosts)
    };
    assert_eq!([false, true].map(sources), [vec![2], vec![1, 2]]);
}

#[test]
fn a_packet_waits_until_its_age_can_be_told_and_no_longer() {
    let mut workers = Workers::new("");
    let origin = workers.origin();
    workers.receive_unannounced(A, origin, label(SLOT, 0));
    let asks = |((to, _), payload): ((Peer, _), &[u8])| {
        to.node == NodeId::Switch(origin.switch)
            && matches!(Header::read(payload), Ok((Header::Ask { .. }, _)))
    };
    let has_asked = (0..2).any(|_| workers.poll(A).datagrams.iter().any(asks));
    assert_eq!((has_asked, workers.count(A, "packets_total")), (true, 0));
    workers.tell_clock(A, origin);
    workers.poll(A);
    assert_eq!(workers.count(A, "packets_total"), 1);
}

#[test]
fn a_worker_that_is_behind_queues_bundles_and_at_once_reports_one_that_is_missing() {
    let mut workers = Workers::new("");
    let (origin, began) = (workers.origin(), workers.tier.now);
    let bundle = |mark| Header::Bundle { mark, strain: Strain::None, demand: Default::default(), sent_us: 0 };
    workers.tell_clock(A, origin);
    workers.receive_under(bundle(1000), A, origin, label(SLOT, 0));
    workers.poll(A);
    for (began, ended) in [(began, began), (began, began + ms(10))] {
        let work = Work { began, ended, on_core: ended - began, on_moves: ms(0), neighbours: ms(0) };
        workers.machine(A).handle_work(work);
    }
    workers.receive_under(bundle(2000), A, Origin { bundle: 2, ..origin }, label(SLOT, 1));
    let is_missed = |datagram| matches!(Header::read(datagram), Ok((Header::Missed { after: 1000, .. }, _)));
    assert!(workers.poll(A).datagrams.iter().any(|(_, datagram)| is_missed(datagram)));
    assert_eq!(workers.count(A, "packets_total"), 1);
    workers.machine(A).work_off(began);
    assert_eq!(workers.count(A, "packets_total"), 2);
}

/// So much later, a bundle with this mark reaches A, if one is given. Returns the gaps that A then reports, and the mark that it echoes.
fn after(workers: &mut Workers, millis: u64, mark: Option<u64>) -> (usize, Option<u64>) {
    workers.tier.now = workers.tier.now + ms(millis);
    if let Some(mark) = mark {
        let bundle = Header::Bundle { mark, strain: Strain::Filling, demand: Default::default(), sent_us: 0 };
        let origin = workers.origin();
        workers.receive_under(bundle, A, origin, label(SLOT, 0));
    }
    let (mut gaps, mut echo) = (0, None);
    for (_, datagram) in workers.poll(A).datagrams.iter() {
        match Header::read(datagram) {
            Ok((Header::Missed { .. }, _)) => gaps += 1,
            Ok((Header::Acks { mark, .. }, _)) => echo = Some(mark),
            _ => {}
        }
    }
    (gaps, echo)
}

#[test]
fn once_a_datagram_has_been_late_a_gap_is_given_twice_as_long_before_it_is_reported_or_passed() {
    let workers = &mut Workers::new("");
    workers.tell_clock(A, workers.origin());
    assert_eq!(after(workers, 0, Some(1000)), (0, Some(1000)));
    assert_eq!(after(workers, 0, Some(3000)), (1, Some(3000)));
    assert_eq!(after(workers, 2, Some(2000)), (0, Some(3000)));
    assert_eq!(after(workers, 0, Some(4000)), (0, Some(3000)));
    assert_eq!(after(workers, 3, None), (0, None));
    assert_eq!(after(workers, 1, None), (1, Some(4000)));
    // A second later the wait has halved.
    assert_eq!(after(workers, 1000, Some(5000)), (0, Some(4000)));
    assert_eq!(after(workers, 2, None), (1, Some(5000)));
}

/// B has never heard the later life, and knows of it only by the slot's cursor.
#[test]
fn a_late_copy_from_a_switchs_earlier_life_is_not_processed_by_the_slots_next_owner() {
    let mut workers = Workers::new("");
    let origin = workers.origin();
    assert_eq!([origin, next_life(origin)].map(|it| workers.processes(A, it, label(SLOT, 0))), [true; 2]);
    workers.release();
    assert!(!workers.processes(B, origin, Label { epoch: workers.of.epoch, ..label(SLOT, 0) }));
}

#[test]
fn a_probe_is_answered_with_the_releases_that_its_switch_has_missed() {
    let is_told = [false, true].map(|probes| {
        let mut workers = Workers::new("");
        workers.release();
        workers.wait(ms(1000));
        workers.renew(A);
        if probes {
            let (now, from) = (workers.tier.now, workers.tier.life(NodeId::Switch(SWITCHES[0])));
            let mut probe = Vec::new();
            Header::Bundle { mark: 1, strain: Strain::None, demand: Default::default(), sent_us: 0 }
                .write(&mut probe);
            workers.machine(A).handle_datagram(now, from, &probe);
        }
        let out = workers.poll(A);
        out.datagrams.iter().any(|(_, it)| matches!(Header::read(it), Ok((Header::Released { .. }, _))))
    });
    assert_eq!(is_told, [false, true]);
}
