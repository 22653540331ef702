//! The fast path does what the long way would, or nothing.

use std::time::Duration;

use ferry_flows::Verdict;
use ferry_wire::Side;
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::packet::build::Transport;
use ferry_wire::packet::tcp::Flags;
use proptest::prelude::*;

use crate::tier::*;

/// Which way and which protocol, flags, sequence and acknowledgement numbers, TTL, and seconds to wait first.
type Step = (usize, bool, Flags, u32, u32, u8, u64);

fn step() -> impl Strategy<Value = Step> {
    let flags = prop_oneof![20 => Just(ACK), 1 => prop::sample::select(vec![SYN, SYN_ACK, FIN_ACK, RST_ACK])];
    let number = || prop_oneof![10 => 0..50u32, 1 => 60_000..70_000u32, 1 => any::<u32>()];
    let ttl = prop_oneof![10 => Just(64), 1 => 0..3u8];
    let wait = prop_oneof![10 => 0..2u64, 1 => prop::sample::select(vec![119, 121, 8000])];
    (0..4usize, any::<bool>(), flags, number(), number(), ttl, wait)
}

/// A tier with a TCP and a UDP flow of each kind, and a maker of their packets.
fn established() -> (Tier, impl Fn(usize, Transport) -> (Side, Vec<u8>)) {
    let mut tier = Tier::new(&config(1));
    // Flows with the same ends share a hash, and only the first would be guessed.
    let [tenants, clients] = [TENANT, CLIENT].map(|end| [end, nth(end, 7)]);
    let mappings = [tier.maps(&tcp(TENANT, SERVER, SYN, 0, 0)), tier.maps(&udp(tenants[1], SERVER))];
    let make = move |way: usize, transport| {
        let flow = usize::from(matches!(transport, Transport::Udp));
        let (side, from, to) = [
            (Tenants, tenants[flow], SERVER),
            (Outside, SERVER, mappings[flow]),
            (Outside, clients[flow], VIP),
            (Backends, BACKEND, clients[flow]),
        ][way];
        (side, packet(from, to, transport, b"some data"))
    };
    tier.balances(&udp(clients[1], VIP));
    tier.balances(&tcp(CLIENT, VIP, SYN, 0, 0));
    tier.forwards(Outside, &tcp(SERVER, mappings[0], SYN_ACK, 0, 1), Tenants);
    tier.forwards(Backends, &tcp(BACKEND, CLIENT, SYN_ACK, 0, 1), Outside);
    tier.maps(&tcp(TENANT, SERVER, ACK, 1, 1));
    tier.balances(&tcp(CLIENT, VIP, ACK, 1, 1));
    (tier, make)
}

#[test]
fn plain_packets_take_it_in_all_four_ways() {
    let (mut tier, make) = established();
    for (way, transport) in (0..4).flat_map(|way| [(way, Transport::Udp), (way, segment(ACK, 1, 1))]) {
        let (side, mut packet) = make(way, transport);
        assert!(
            take_fast_path(&mut tier.slots[0], &tier.cx, side, &mut packet).is_some(),
            "{way} {transport:?}"
        );
    }
}

#[test]
fn flows_that_share_a_tag_in_the_index_take_it_too() {
    let mut tier = Tier::new(&config(1));
    let packets = Vec::from_iter((0..2000).map(|n| udp(nth(TENANT, n), SERVER)));
    packets.iter().for_each(|packet| _ = tier.maps(packet));
    let missed = packets.into_iter().filter_map(|mut packet| {
        let mut guess = tier.cx.policy.guess(Side::Tenants, &packet);
        tier.slots[0].prefetch_chunk(&mut guess);
        tier.slots[0].settle(&mut guess);
        tier.slots[0].take_fast_path(guess, &mut packet, &tier.cx).is_none().then_some(())
    });
    // By the first candidate alone it would be about one in fifty. A third candidate, or one in the next bucket, is still missed.
    let missed = missed.count();
    assert!(missed < 15, "{missed}");
}

#[test]
fn a_guess_that_was_made_for_another_slot_finds_nothing() {
    let (tier, make) = established();
    let (side, mut packet) = make(0, Transport::Udp);
    let mut guess = tier.cx.policy.guess(side, &packet);
    tier.slots[0].prefetch_chunk(&mut guess);
    let mut other = Tier::new(&config(1));
    assert_eq!(other.slots[0].take_fast_path(guess, &mut packet, &other.cx), None);
    (0..4).for_each(|n| _ = other.maps(&udp(nth(TENANT, n), SERVER)));
    assert_eq!(other.slots[0].take_fast_path(guess, &mut packet, &other.cx), None);
}

proptest! {
    #[test]
    fn it_agrees_with_the_long_way(steps in prop::collection::vec(step(), 1..60)) {
        let (mut tier, make) = established();
        for (way, is_udp, flags, sequence, acknowledgement, ttl, wait_s) in steps {
            tier.wait(Duration::from_secs(wait_s));
            let (side, packet) = make(way, if is_udp { Transport::Udp } else { segment(flags, sequence, acknowledgement) });
            let mut long = with_header(&packet, |header| header.time_to_live = ttl);
            let slot = &mut tier.slots[0];
            slot.begin_export();
            slot.export(tier.cx.now, usize::MAX, &mut Vec::new());

            let (mut twin, mut short) = (slot.clone(), long.clone());
            let exit = take_fast_path(&mut twin, &tier.cx, side, &mut short);
            let after_fast_path = (&short[..], twin.digest(tier.cx.now), twin.unexported());
            if exit.is_none() {
                prop_assert_eq!(after_fast_path, (&long[..], slot.digest(tier.cx.now), 0));
            }
            let verdict = slot.process(&tier.cx.policy.classify(side, &long).unwrap(), &mut long, &mut tier.cx);
            if let Some(exit) = exit {
                prop_assert_eq!(verdict, Verdict::Forward(exit));
                prop_assert_eq!(after_fast_path, (&long[..], slot.digest(tier.cx.now), slot.unexported()));
            }
        }
    }
}
