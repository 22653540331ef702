//! The checker takes the prompts that a server's answer for an old connection earns, and no others.

use std::collections::HashMap;

use etherparse::{PacketBuilder, TcpHeader, TransportHeader};
use ferry_wire::Side;

use super::bench::{Bench, Transit, sound};
use super::fake_tier::Parts;
use crate::check::Kind::Corrupted;

fn prompt_for(syn: &Parts) -> Parts {
    let ([client, server], mut bytes) = (syn.ends(), Vec::new());
    let back = PacketBuilder::ipv4(syn.ip.destination, syn.ip.source, 64);
    let number = syn.tcp().unwrap().sequence_number;
    back.tcp(server.port(), client.port(), u32::MAX, 0).ack(number).write(&mut bytes, &[]).unwrap();
    Parts::parse(syn.side, &bytes)
}

/// The tier forgets its flows, which all have one server, and gives their ports to new ones. `change` says what it sends in
/// place of each prompt. Returns how many of those there were, and how many packets were found corrupted.
fn after_a_death(change: fn(Parts) -> Vec<Parts>) -> (u64, u64) {
    let mut bench = Bench::new(|scenario| {
        let traffic = &mut scenario.traffic;
        (traffic.servers, traffic.nat_share, traffic.udp_share, traffic.pps) = (1, 1.0, 0.0, 2500);
    })
    .start();
    bench.tier.flows.clear();
    let (mut syns, (count, counted)) = (HashMap::new(), std::sync::mpsc::channel());
    bench.defect = Box::new(move |transit| {
        let (tcp, [_, public]) = (transit.input.tcp().unwrap(), transit.input.ends());
        let is_old_answer = transit.output.tcp().unwrap().rst && transit.input.payload.is_empty() && !tcp.psh;
        if tcp.syn && !tcp.ack {
            syns.insert(transit.output.ends()[0], transit.input.clone());
        } else if let Some(syn) = syns.remove(&public).filter(|_| is_old_answer) {
            count.send(()).unwrap();
            return [sound(transit), change(prompt_for(&syn))].concat();
        }
        sound(transit)
    });
    bench.run_ms(100);
    let corrupted = bench.finish().findings.count(Corrupted);
    (counted.iter().count() as u64, corrupted)
}

fn with_header(mut prompt: Parts, change: fn(&mut TcpHeader)) -> Vec<Parts> {
    if let TransportHeader::Tcp(tcp) = &mut prompt.transport {
        change(tcp);
    }
    vec![prompt]
}

#[test]
fn each_answer_for_an_old_connection_earns_one_prompt() {
    let (prompts, corrupted) = after_a_death(|prompt| vec![prompt]);
    assert!(prompts >= 10 && corrupted == 0, "{corrupted} of {prompts}");
    assert_eq!(after_a_death(|prompt| vec![prompt; 2]), (prompts, prompts));
}

#[test]
fn a_prompt_that_is_wrong_in_any_way_is_corrupted() {
    let changes: [fn(Parts) -> Vec<Parts>; 7] = [
        |it| with_header(it, |tcp| tcp.acknowledgment_number += 1),
        |it| with_header(it, |tcp| tcp.sequence_number = 7),
        |it| with_header(it, |tcp| tcp.fin = true),
        |it| with_header(it, |tcp| tcp.source_port += 1),
        |it| with_header(it, |tcp| tcp.destination_port ^= 1),
        |it| vec![Parts { side: Side::Outside, ..it }],
        |mut it| {
            (it.payload, it.ip.total_len) = (vec![0; 2], it.ip.total_len + 2);
            vec![it]
        },
    ];
    for (prompts, corrupted) in changes.map(after_a_death) {
        assert!(prompts >= 10 && corrupted == prompts, "{corrupted} of {prompts}");
    }
}

#[test]
fn so_is_one_for_a_syn_that_its_server_takes() {
    let (mut bench, mut is_first) = (Bench::new(|_| {}).start(), true);
    bench.defect = Box::new(move |transit: Transit| {
        let is_syn = transit.input.tcp().is_some_and(|tcp| tcp.syn && !tcp.ack);
        let prompt = (is_syn && std::mem::take(&mut is_first)).then(|| prompt_for(&transit.input));
        sound(transit).into_iter().chain(prompt).collect()
    });
    bench.run_ms(100);
    assert_eq!(super::found(&bench.finish()), [(Corrupted, 1)]);
}

/// How many packets are found corrupted if the sender of the first reset, or else of the first data, gets so many keep-alives.
fn with_keep_alives(after_reset: bool, count: usize, change: fn(Parts) -> Vec<Parts>) -> u64 {
    let (mut bench, (done, was_done)) = (Bench::new(|_| {}).start(), std::sync::mpsc::channel());
    let mut done = Some(done);
    bench.defect = Box::new(move |transit: Transit| {
        let input = &transit.input;
        let is_meant =
            input.tcp().is_some_and(|tcp| if after_reset { tcp.rst } else { !input.payload.is_empty() });
        let Some(done) = done.take_if(|_| is_meant) else { return sound(transit) };
        done.send(()).unwrap();
        let keep_alive =
            with_header(prompt_for(input), |tcp| (tcp.sequence_number, tcp.window_size) = (7, 0xFF00));
        [sound(transit), vec![keep_alive; count].concat().into_iter().flat_map(change).collect()].concat()
    });
    bench.run_ms(1000);
    was_done.try_recv().expect("no such packet was sent");
    bench.finish().findings.count(Corrupted)
}

#[test]
fn only_a_reset_earns_keep_alives_and_only_three() {
    assert_eq!(
        [(true, 3), (true, 4), (false, 1)]
            .map(|(reset, count)| with_keep_alives(reset, count, |it| vec![it])),
        [0, 1, 1]
    );
}

#[test]
fn a_keep_alive_for_other_ends_or_on_another_side_is_corrupted_and_so_is_a_fourth_with_another_number() {
    let changes: [fn(Parts) -> Vec<Parts>; 3] = [
        |it| with_header(it, |tcp| tcp.destination_port ^= 1),
        |it| vec![Parts { side: if it.side == Side::Outside { Side::Tenants } else { Side::Outside }, ..it }],
        |it| [vec![it.clone(); 3], with_header(it, |tcp| tcp.acknowledgment_number ^= 1)].concat(),
    ];
    assert_eq!(changes.map(|change| with_keep_alives(true, 1, change)), [1; 3]);
}
