//! Packets that are late, or too many.

use std::time::Duration;

use bytesize::ByteSize;
use ferry_sim::fault::{Ailment, Harm, Medium, Storm};
use ferry_sim::{Branch, Link, Rings, Setup, ms, us};
use ferry_wire::api::Goal;
use ferry_wire::config::Timeouts;
use ferry_wire::{Config, InstanceId, SlotId, SwitchId};

use crate::script::*;

fn small_buffer() -> Setup {
    let mut setup = Setup::plain(2);
    setup.config.limits.move_buffer = ByteSize::kib(1);
    setup
}

#[test]
fn a_switch_may_miss_a_slot_going_there_and_back() {
    let mut script = Script::new();
    script.now(&[SWITCHES[0]], cut(&COORDINATORS), s(60)).grow().wait(s(2));
    script.begin(Goal::Drain(InstanceId(1))).wait(s(2)).end();
    assert!(script.reached(Branch::ThereAndBack));
}

/// It misses the successor's word as well. A is sent nothing of the old lineage, unless copies come once it has inherited.
#[test]
fn a_switch_may_miss_a_flip_and_the_new_owners_death() {
    for has_copies in [false, true] {
        let mut script = Script::new();
        if has_copies {
            let copies = Storm { doubled_percent: 100, lateness: s(6), ..Storm::default() };
            script.now(&[SWITCHES[0]], Harm::Storm(Medium::Datagrams, copies), ms(500));
        }
        script.now(&[SWITCHES[0]], cut(&COORDINATORS), s(60)).grow().wait(s(2));
        script.now(&[B], Harm::Crash, s(60)).wait(ms(1800)).now(&[A], mute(&SWITCHES[..1], BREAKS), ms(700));
        script.wait(ms(4200)).end();
        assert_eq!(script.reached(Branch::OldLineagePacket), has_copies);
    }
}

#[test]
fn a_packet_too_large_for_the_buffer_aborts_the_move_at_once() {
    let mut script = Script::with(small_buffer());
    script.grow().flood(500).end();
    assert!(script.reached(Branch::AbortedForBuffer) && !script.reached(Branch::NoRoomToWait));
}

#[test]
fn a_slot_that_overflows_the_buffer_in_every_hold_moves_at_the_second_try() {
    let mut script = Script::with(small_buffer());
    // A shorter hold may fall between two batches of the flood.
    script.distance(A, ms(1));
    let moves = &script.begin(Goal::Drain(InstanceId(0))).flood(10_000).world.cluster().past_moves;
    assert_eq!(moves.iter().filter(|past| past.aborted.is_some()).count(), 1, "{moves:?}");
    assert!(script.world.cluster().running().is_none());
    script.end();
}

#[test]
fn a_hold_ends_before_it_fills_a_switchs_store() {
    let mut setup = Setup::plain(2);
    setup.config.limits.switch_store = ByteSize::kib(128);
    let mut script = Script::with(setup);
    // This makes a hold long with no fault, so that nothing excuses a full store.
    script.distance(A, ms(10));
    script.begin(Goal::Drain(InstanceId(0))).flood(1500).end();
    assert!(script.reached(Branch::AbortedForBuffer));
}

/// The flood lasts two seconds, and each hold of 10 ms would take in five times the store.
#[test]
fn a_slot_moves_though_it_fills_half_a_store_in_every_hold() {
    let mut setup = Setup::plain(2);
    setup.config.limits.switch_store = ByteSize::kib(128);
    let mut script = Script::silent(setup, 0);
    script.wait(s(1)).world.traffic.open(SlotId(1), true, false);
    script.distance(A, ms(10)).wait(s(1)).begin(Goal::Drain(InstanceId(0))).flood(100_000);
    let moves = &script.world.cluster().past_moves;
    assert!(script.reached(Branch::AbortedForBuffer));
    assert!(script.servers(1) != [A], "the slot has not moved in {} tries", moves.len());
    assert_eq!(SWITCHES.map(|switch| script.counter(switch, "dropped_total")), [0; 3]);
    script.end();
}

/// The flow carries 65 MB/s, so from 500 µs on half a store arrives while the worker is being told to abort.
fn ready_to_abort_from_afar(total_kib: u64, latency_us: u64, rings: Option<Rings>) -> Script {
    let mut setup = Setup { latency: us(latency_us), rings, ..Setup::plain(2) };
    setup.config.limits.switch_store = ByteSize::kib(128);
    setup.config.limits.switch_store_total = ByteSize::kib(total_kib);
    let mut script = Script::silent(setup, 0);
    script.wait(s(1)).world.traffic.open(SlotId(1), true, false);
    script.distance(A, ms(10)).wait(s(1));
    script
}

fn dropped(script: &Script) -> u64 {
    SWITCHES.iter().map(|&switch| script.counter(switch, "dropped_total")).sum()
}

fn abort_from_afar(total_kib: u64, latency_us: u64, rings: Option<Rings>) {
    let mut script = ready_to_abort_from_afar(total_kib, latency_us, rings);
    let before = dropped(&script);
    script.begin(Goal::Drain(InstanceId(0))).flood(20_000);
    assert!(script.reached(Branch::AbortedForBuffer));
    assert_eq!(
        dropped(&script),
        before,
        "the move has cost packets, with {total_kib} KiB and {latency_us} µs"
    );
    script.end();
}

#[test]
fn a_hold_drops_nothing_though_its_abort_has_far_to_go() {
    for total_kib in [256, 384, 1 << 20] {
        for latency_us in [400, 500, 600, 800] {
            abort_from_afar(total_kib, latency_us, None);
        }
    }
}

#[test]
fn nor_does_it_on_rings_if_a_round_trip_all_but_fills_the_workers_share() {
    abort_from_afar(256, 800, Some(Rings::PLAIN));
}

// Known issue: journal/bugs/late-abort.md
#[test]
#[should_panic(expected = "the moves have cost packets")]
fn nor_at_any_distance_in_a_tier_that_has_kept_a_small_buffer() {
    let dropped = [900, 1200, 1400, 1600].map(|latency_us| {
        let mut script = ready_to_abort_from_afar(256, latency_us, Some(Rings::PLAIN));
        let before = dropped(&script);
        script.begin(Goal::Drain(InstanceId(0)));
        for _ in 0..20_000 {
            script.world.traffic.flood(SlotId(1));
            assert!(script.run_on(us(20)).iter().all(|it| it.promise == ferry_sim::Promise::NothingLost));
        }
        dropped(&script) - before
    });
    assert!(dropped.iter().all(|&it| it <= 156), "it has become worse: {dropped:?}");
    assert_eq!(dropped, [0; 4], "the moves have cost packets");
}

/// Buffers of 128 and 256 KiB drop packets at these distances, and so are refused. These are the least that are allowed,
/// and the next hop is far enough for a hold to fill them.
#[test]
fn nor_if_the_datagram_that_wakes_the_worker_takes_as_long() {
    for latency_us in [900, 1200, 1400, 1600, 3200] {
        let mut setup = Setup { latency: us(latency_us), rings: Some(Rings::PLAIN), ..Setup::plain(2) };
        setup.config.limits.switch_store = ByteSize::mib(4);
        setup.config.limits.switch_store_total = ByteSize::mib(32);
        let mut script = Script::silent(setup, 0);
        script.wait(s(1)).world.traffic.open(SlotId(1), true, false);
        let before = dropped(script.distance(A, ms(28)).wait(s(1)));
        script.begin(Goal::Drain(InstanceId(0)));
        let flood =
            |traffic: &mut ferry_sim::traffic::Traffic, _| (0..2).for_each(|_| traffic.flood(SlotId(1)));
        assert_eq!(script.world.pace(10_000, flood), Ok(()));
        assert!(script.reached(Branch::AbortedForBuffer), "at {latency_us} µs");
        assert_eq!(dropped(&script), before, "at {latency_us} µs");
        script.end();
    }
}

/// The hold ends before an abort can arrive, and the destination's link takes over more than `switch_store`.
#[test]
fn nor_does_a_move_that_completes_while_its_abort_is_on_the_way() {
    for (latency_us, distance_us) in [(500, 300), (600, 0), (600, 700), (700, 0), (700, 1000)] {
        let mut setup = Setup { latency: us(latency_us), ..Setup::plain(2) };
        setup.config.limits.switch_store = ByteSize::kib(128);
        let mut script = Script::silent(setup, 0);
        // No host has sent anything yet. These are answers to the barrier pings of workers that joined first.
        let before_joining = SWITCHES.map(|switch| script.counter(switch, "dropped_total"));
        script.wait(s(1)).world.traffic.open(SlotId(1), true, false);
        script.distance(A, us(distance_us)).wait(s(1)).flood(3000);
        script.wait(s(1)).begin(Goal::Drain(InstanceId(0))).flood(10_000);
        assert!(script.servers(1) != [A]);
        assert_eq!(SWITCHES.map(|switch| script.counter(switch, "dropped_total")), before_joining);
        script.end();
    }
}

/// What a link takes back from its own ring is no hold's.
#[test]
fn a_worker_that_only_stalls_borrows_nothing() {
    let mut setup = Setup::plain(2);
    setup.config.limits.switch_store = ByteSize::kib(128);
    let mut script = Script::silent(setup, 0);
    script.wait(s(1)).world.traffic.open(SlotId(1), true, false);
    script.wait(s(1)).now(&[A], Harm::Freeze, ms(1500));
    for _ in 0..10 {
        script.flood(300).wait(ms(100));
    }
    let stored = SWITCHES.map(|switch| script.counter(switch, "stored_bytes")).into_iter().max().unwrap();
    assert!((128 << 10..144 << 10).contains(&stored), "{stored} bytes");
    script.end();
}

/// The other worker stalls for 1 ms in a burst, as a hold nears a quarter of the total, or else half. What is stored for it
/// lowers the limit of the hold's link.
#[test]
fn a_hold_that_has_borrowed_leaves_room_for_a_neighbours_stall() {
    for (latency_us, total_kib, stall_at_kib) in [(100, 1536, 338), (100, 1536, 658), (300, 1024, 402)] {
        let mut setup = Setup::plain(2);
        (setup.latency, setup.threads) = (us(latency_us), vec![1; 4]);
        setup.config.limits.switch_store = ByteSize::kib(128);
        setup.config.limits.switch_store_total = ByteSize::kib(total_kib);
        let mut script = Script::silent(setup, 0);
        // As the tier starts, the answer to a ping may reach a switch that has yet to join.
        let dropped = |script: &Script| SWITCHES.map(|switch| script.counter(switch, "dropped_total"));
        let at_start = dropped(&script);
        script.wait(s(1)).grow().wait(s(2));
        [1, 0].into_iter().for_each(|slot| _ = script.world.traffic.open(SlotId(slot), true, false));
        let [other, heavy] = [0, 1].map(|slot| script.servers(slot)[0]);
        script.distance(heavy, ms(10)).wait(s(1)).begin(Goal::Drain(InstanceId((heavy == B).into())));
        let mut since_stall = 400;
        for _ in 0..100_000 {
            if since_stall >= 400 && script.counter(SWITCHES[0], "stored_bytes") > stall_at_kib * 1024 {
                script.now(&[other], Harm::Freeze, ms(1));
                since_stall = 0;
            }
            (0..if since_stall < 50 { 4 } else { 0 }).for_each(|_| script.world.traffic.flood(SlotId(0)));
            script.flood(1);
            since_stall += 1;
        }
        assert_eq!(dropped(&script), at_start, "with a stall at {stall_at_kib} of {total_kib} KiB");
    }
}

// Known issue: journal/bugs/heavy-slot.md
#[test]
#[should_panic(expected = "the slot has not moved")]
fn a_slot_moves_though_it_fills_all_that_a_switch_may_store_in_every_hold() {
    let mut setup = Setup::plain(2);
    setup.config.limits.switch_store = ByteSize::kib(128);
    setup.config.limits.switch_store_total = ByteSize::kib(256);
    let mut script = Script::silent(setup, 0);
    script.wait(s(1)).world.traffic.open(SlotId(1), true, false);
    script.distance(A, ms(10)).wait(s(1)).begin(Goal::Drain(InstanceId(0))).flood(100_000);
    assert!(script.servers(1) != [A], "the slot has not moved");
}

#[test]
fn a_store_that_is_made_smaller_during_a_hold_drops_nothing() {
    let changes: [fn(&mut Config); 2] = [
        |config| config.limits.switch_store = ByteSize::kib(128),
        |config| config.limits.switch_store_total = ByteSize::kib(256),
    ];
    for change in changes {
        let mut script = Script::new();
        script.distance(A, ms(28)).grow();
        while script.world.cluster().moves.values().all(|open| !open.granted) {
            script.flood(1);
        }
        script.flood(220).configure(change).flood(100).end();
    }
}

#[test]
fn a_backlog_far_larger_than_the_buffer_clears_though_it_comes_out_of_order() {
    let mut script = Script::with(Setup { reorders: true, ..small_buffer() });
    script.now(&[A], cut(&SWITCHES), ms(200)).flood(4000).end();
}

#[test]
fn no_slot_is_handed_over_while_a_long_backlog_may_still_be_queued_beyond_its_owner() {
    let mut script = Script::new();
    script.now(&[SWITCHES[0]], Harm::Freeze, ms(800)).flood(100).wait(ms(810)).grow().wait(ms(100));
    assert!(!script.reached(Branch::Flipped));
    script.wait(s(2)).end();
    assert!(script.reached(Branch::Flipped));
}

#[test]
fn what_piled_up_in_a_frozen_workers_socket_is_spread_out_too() {
    let mut script = Script::new();
    script.now(&[A], Harm::Freeze, ms(400)).wait(ms(100)).flood(100).wait(ms(290));
    let mut processed_after = |span| {
        let mut nodes = script.wait(span).world.nodes.iter();
        nodes.find(|node| A == node.id.into()).unwrap().counters().get("packets_total")
    };
    let totals: Vec<_> = (0..60).map(|_| processed_after(ms(1))).collect();
    assert!(totals.windows(2).all(|pair| pair[1] - pair[0] < 40), "{totals:?}");
    assert!(totals[59] - totals[0] > 100, "{totals:?}");
    script.end();
}

#[test]
fn no_slot_is_handed_to_a_worker_whose_backlog_its_packets_would_wait_behind() {
    for harm in [Harm::Freeze, cut(&SWITCHES)] {
        let mut script = Script::new();
        script.grow().skip(s(2)).now(&[B], harm, ms(800)).flood(100).skip(ms(810));
        script.begin(Goal::Drain(InstanceId(0))).expect_of(&["serves"], ms(100), &[]).wait(s(2));
        assert_eq!(script.world.cluster().serving(), 1);
        script.end();
    }
}

#[test]
fn a_dead_owners_packets_are_all_answered_though_no_stray_is() {
    let mut setup = Setup::plain(2);
    setup.config.limits.stray_replies_per_s = 0;
    setup.config.timeouts = Timeouts::default();
    let mut script = Script::with(setup);
    script.world.talking = false;
    script.now(&[A], Harm::Crash, s(60)).wait(s(5)).end();
    assert!(script.reached(Branch::DeadFlowReset));
}

/// A round trip between the switches and A takes 140 ms. A switch restarts, and is cut off from A for 20 s.
#[test]
fn a_packet_that_has_waited_for_a_far_worker_does_not_wait_for_ever() {
    let mut script = Script::new();
    // A storm that does nothing tells the checker that packets may be late.
    script.now(&[A], Harm::Storm(Medium::Datagrams, Storm::default()), s(600));
    script.world.nodes.iter_mut().filter(|node| A == node.id.into()).for_each(|a| a.fabric_delay = ms(70));
    script.now(&[switch(0)], Harm::Crash, ms(100)).wait(s(1));
    script.now(&[switch(0)], cut(&[A]), s(20)).wait(s(25)).world.talking = false;
    let switches = script.wait(s(300)).world.nodes.iter().filter(|node| SWITCHES.contains(&node.id.into()));
    let stored_bytes: u64 = switches.map(|node| node.counters().get("stored_bytes")).sum();
    assert_eq!(stored_bytes, 0, "five minutes after the cut has healed");
}

/// The traffic takes half of B's link. All that the hold has gathered is forwarded at once.
// Known issue: journal/bugs/move-burst.md
#[test]
#[should_panic(expected = "a move's burst overflowed a queue")]
fn a_move_to_a_link_with_a_short_queue_delays_no_packet_by_over_50_ms() {
    let longest_delay = |queue_bytes, seed| {
        let link = Some(Link { megabits_per_s: 200, queue_bytes });
        let mut script = Script::silent(Setup { link, ..Setup::plain(2) }, seed);
        script.world.talking = true;
        script.skip(s(1)).world.afflict(0, Ailment::Mute, Duration::MAX);
        script.wait(s(3)).world.checker.allow_any_delay();
        script.grow();
        for _ in 0..1000 {
            script.flood(1).wait(us(80));
        }
        assert!(script.wait(s(1)).reached(Branch::Flipped));
        script.world.checker.longest_delay
    };
    // About half of the seeds show it, and which they are changes with the protocol.
    let [long, short] =
        [1_000_000, 32_000].map(|bytes| (0..16).map(|seed| longest_delay(bytes, seed)).max().unwrap());
    assert!(long < ms(50), "{long:?} with a long queue");
    assert!(short < ms(50), "a move's burst overflowed a queue: {short:?}, not {long:?}");
}

/// There is no fault and no move, and nothing is lost. One switch of 40 carries 100 Mbit/s.
#[test]
fn a_link_whose_datagrams_overtake_each_other_carries_its_traffic() {
    let [orderly, disorderly] = [false, true].map(|reorders| {
        let rings = Some(Rings { is_mixed: true, ..Rings::PLAIN });
        let mut setup = Setup { reorders, latency: us(500), rings, ..Setup::plain(2) };
        setup.config.switches = 40;
        let mut script = Script::silent(setup, 0);
        script.wait(s(2)).world.checker.allow_any_delay();
        // This one shares no host with A.
        script.world.traffic.switches = vec![SwitchId(1)];
        script.world.traffic.open(SlotId(1), true, false);
        for _ in 0..5000 {
            script.flood(1).wait(us(80));
        }
        script.wait(s(3)).world.checker.longest_delay
    });
    assert!(orderly < ms(50), "{orderly:?} with none overtaken");
    assert!(disorderly < ms(50), "datagrams that were only overtaken choked a link: {disorderly:?}");
}

/// The same traffic, but for five seconds three datagrams in ten are up to so late.
fn longest_delay_among_late_datagrams(lateness: Duration, seed: u64) -> Duration {
    let mut setup = Setup::plain(2);
    setup.config.switches = 40;
    let mut script = Script::silent(setup, seed);
    script.wait(s(2)).world.checker.allow_any_delay();
    script.world.traffic.switches = vec![SwitchId(1)];
    script.world.traffic.open(SlotId(1), true, false);
    let storm = Storm { late_percent: 30, lateness, ..Storm::default() };
    script.wait(ms(100)).now(&[SWITCHES[1]], Harm::Storm(Medium::Datagrams, storm), s(5));
    for _ in 0..5000 {
        script.flood(1).wait(us(80));
    }
    script.wait(s(8)).world.checker.longest_delay
}

#[test]
fn so_does_one_whose_datagrams_are_overtaken_by_over_25_ms() {
    for seed in 0..8 {
        let delay = longest_delay_among_late_datagrams(ms(40), seed);
        assert!(delay < ms(250), "datagrams that were over 25 ms late choked a link: {delay:?}");
    }
}

/// Little is on its way when the first is taken for lost, and a window that was cut to that would take long to grow.
#[test]
fn so_does_one_that_begins_to_reorder_while_it_is_nearly_idle() {
    for (lateness, seed) in [ms(10), ms(20)].into_iter().flat_map(|it| (0..8).map(move |seed| (it, seed))) {
        let delay = longest_delay_among_late_datagrams(lateness, seed);
        assert!(delay < ms(50), "the first late datagrams choked a link: {delay:?}");
    }
}

#[test]
fn so_does_one_whose_datagrams_are_overtaken_by_up_to_150_ms() {
    for seed in 0..5 {
        let delay = longest_delay_among_late_datagrams(ms(150), seed);
        assert!(delay < ms(500), "datagrams that were far later choked a link: {delay:?}");
    }
}
