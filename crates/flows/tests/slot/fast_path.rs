//! The fast path and the short path do what the long way would, or nothing.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Policy, Verdict};
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::config::{BackendState, VipProtocol};
use ferry_wire::packet::build::Transport;
use ferry_wire::packet::tcp::Flags;
use ferry_wire::removal::Removal;
use ferry_wire::table::Change;
use ferry_wire::{Side, VERSION};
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
            take_fast_path(&mut tier.slots[0], &mut tier.cx, side, &mut packet).is_some(),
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
        tier.slots[0].find_candidates(&mut guess);
        tier.slots[0].settle(&mut guess, &tier.cx.policy);
        tier.slots[0].take_fast_path(guess, &mut packet, &mut tier.cx).is_none().then_some(())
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
    tier.slots[0].find_candidates(&mut guess);
    let mut other = Tier::new(&config(1));
    assert_eq!(other.slots[0].take_fast_path(guess, &mut packet, &mut other.cx), None);
    (0..4).for_each(|n| _ = other.maps(&udp(nth(TENANT, n), SERVER)));
    assert_eq!(other.slots[0].take_fast_path(guess, &mut packet, &mut other.cx), None);
}

#[test]
fn all_of_a_usual_connection_but_its_syn_takes_a_short_way() {
    for is_nat in [true, false] {
        let mut tier = Tier::new(&config(1));
        let ways = open(&mut tier, is_nat);
        let steps =
            [(1, SYN_ACK, 0, 1), (0, ACK, 1, 1), (0, FIN_ACK, 1, 1), (1, FIN_ACK, 1, 2), (0, ACK, 2, 2)];
        for (end, flags, sequence, acknowledgement) in steps {
            assert_eq!(tier.counts().0, 1);
            let (side, from, to) = ways[end];
            assert!(
                compare(&mut tier, side, tcp(from, to, flags, sequence, acknowledgement)),
                "{end} {flags:?}"
            );
        }
        assert_eq!(tier.counts().0, 0);
    }
}

#[test]
fn a_segment_that_more_than_its_tracker_must_judge_takes_the_long_way() {
    let answered = || {
        let mut tier = Tier::new(&config(1));
        open(&mut tier, false);
        assert!(compare(&mut tier, Backends, tcp(BACKEND, CLIENT, SYN_ACK, 0, 1)));
        tier
    };
    // A second answer, from another number.
    assert!(!compare(&mut answered(), Backends, tcp(BACKEND, CLIENT, SYN_ACK, 500, 1)));

    let (mut tier, fin) = (answered(), tcp(CLIENT, VIP, FIN_ACK, 1, 1));
    assert_eq!([(); 2].map(|()| compare(&mut tier, Outside, fin.clone())), [true, false]);

    let (mut tier, mut table) = (answered(), table_after(VERSION, &[&config(1)]));
    table.apply(&Change::Removed(vec![Removal::Vip { vip: VIP.into(), protocol: VipProtocol::Both }]));
    tier.cx.policy = Policy::of(&table);
    assert!(!compare(&mut tier, Outside, fin));

    // A straggler may be of a dead owner's connection.
    let mut tier = Tier::successor(&config(1));
    let [_, (_, _, port)] = open(&mut tier, true);
    assert!(compare(&mut tier, Outside, tcp(SERVER, port, SYN_ACK, 1_000_000, 1)));
    assert!(!compare(&mut tier, Outside, tcp(SERVER, port, ACK, 1, 1)));
}

/// Sends a SYN, and returns how the client's packets come in, and how the server's do.
fn open(tier: &mut Tier, is_nat: bool) -> [(Side, SocketAddrV4, SocketAddrV4); 2] {
    if is_nat {
        [(Tenants, TENANT, SERVER), (Outside, SERVER, tier.maps(&tcp(TENANT, SERVER, SYN, 0, 0)))]
    } else {
        [(Outside, CLIENT, VIP), (Backends, tier.balances(&tcp(CLIENT, VIP, SYN, 0, 0)), CLIENT)]
    }
}

/// Sends a packet the long way, and a short way in a twin of its slot. Returns whether a short way took it.
fn compare(tier: &mut Tier, side: Side, mut long: Vec<u8>) -> bool {
    let (slot, now) = (&mut tier.slots[0], tier.cx.now);
    slot.begin_export();
    slot.export(now, usize::MAX, &mut Vec::new());

    let (mut twin, mut short) = (slot.clone(), long.clone());
    let exit = take_fast_path(&mut twin, &mut tier.cx, side, &mut short);
    let charge = tier.cx.charge();
    let after_short_way = (&short[..], twin.digest(now), twin.unexported(), twin.flows());
    if exit.is_none() {
        assert_eq!(after_short_way, (&long[..], slot.digest(now), 0, slot.flows()));
    }
    let verdict = slot.process(&tier.cx.policy.classify(side, &long).unwrap(), &mut long, &mut tier.cx);
    let notices = std::iter::from_fn(|| tier.cx.take_notice()).count();
    if let Some(exit) = exit {
        assert_eq!((verdict, notices, tier.cx.charge()), (Verdict::Forward(exit), 0, charge));
        assert_eq!(after_short_way, (&long[..], slot.digest(now), slot.unexported(), slot.flows()));
    }
    exit.is_some()
}

/// Whether the server sends it, its flags and its bytes of data, and how far its numbers are from the ones that are next.
fn turn() -> impl Strategy<Value = (bool, Flags, usize, i32, i32)> {
    let flags =
        prop::sample::select(vec![ACK, ACK, ACK, FIN_ACK, FIN_ACK, SYN_ACK, SYN_ACK, SYN, RST, RST_ACK]);
    let offset = || prop_oneof![8 => Just(0), 3 => -2..2, 1 => Just(-200_000), 1 => any::<i32>()];
    (any::<bool>(), flags, 0..2_usize, offset(), offset())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    /// The backend may begin to drain, or leave its VIP, before any turn.
    #[test]
    fn they_agree_with_the_long_way_as_a_connection_opens_and_closes(
        (is_nat, is_successor, is_crowded, is_answered) in any::<(bool, bool, bool, bool)>(),
        turns in prop::collection::vec((turn(), 0..30), 1..16),
    ) {
        let (serving, mut draining, mut without) = (config(1), config(1), config(1));
        draining.vips.iter_mut().for_each(|vip| vip.backends[0].state = BackendState::Draining);
        without.vips.iter_mut().for_each(|vip| vip.backends = vec![backend(2, 1)]);
        let mut tier = if is_successor { Tier::successor(&serving) } else { Tier::new(&serving) };
        let (ways, mut next) = (open(&mut tier, is_nat), [1_u32, 0]);
        tier.cx.is_crowded = is_crowded;
        let answer = is_answered.then_some(((true, SYN_ACK, 0, 0, 0), u8::MAX.into()));
        for ((is_server, flags, bytes, ahead, acknowledged), event) in answer.into_iter().chain(turns) {
            match event {
                0..3 => tier.follow(&[&serving, &draining]),
                3 => tier.follow(&[&serving, &without]),
                4 => tier.wait(Duration::from_secs(3)),
                5 => tier.wait(Duration::from_secs(100)),
                _ => {}
            }
            let (end, (side, from, to)) = (usize::from(is_server), ways[usize::from(is_server)]);
            let (sequence, acknowledgement) =
                (next[end].wrapping_add_signed(ahead), next[end ^ 1].wrapping_add_signed(acknowledged));
            compare(&mut tier, side, packet(from, to, segment(flags, sequence, acknowledgement), &b"x"[..bytes]));
            if ahead == 0 && !flags.any(RST) {
                next[end] += bytes as u32 + u32::from(flags.any(SYN | Flags::FIN));
            }
        }
    }
}

proptest! {
    #[test]
    fn it_agrees_with_the_long_way(steps in prop::collection::vec(step(), 1..60)) {
        let (mut tier, make) = established();
        for (way, is_udp, flags, sequence, acknowledgement, ttl, wait_s) in steps {
            tier.wait(Duration::from_secs(wait_s));
            let (side, packet) = make(way, if is_udp { Transport::Udp } else { segment(flags, sequence, acknowledgement) });
            compare(&mut tier, side, with_header(&packet, |header| header.time_to_live = ttl));
        }
    }
}
