//! What only shared memory can do wrong: a neighbour that writes garbage, a ring that fills, and packets that are set aside.

mod ticks;

use std::sync::atomic::Ordering;

use bytesize::ByteSize;
use std::time::Duration;

use ferry_sim::fault::{Cue, Harm, Site};
use ferry_sim::{Branch, Rings, Setup, ms, us};
use ferry_wire::InstanceId;
use ferry_wire::api::Goal;
use ferry_wire::event::Moment;

use crate::script::*;

fn on(rings: Rings) -> Script {
    Script::with(Setup { rings: Some(rings), ..Setup::plain(2) })
}

fn total(script: &Script, sites: &[Site], name: &str) -> u64 {
    let nodes = script.world.nodes.iter().filter(|node| sites.contains(&node.id.into()));
    nodes.map(|node| node.counters().get(name)).sum()
}

#[test]
fn a_whole_move_sends_no_packet_by_datagram_from_a_switch() {
    let mut script = on(Rings::PLAIN);
    let before = total(&script, &SWITCHES, "bundled_packets_total");
    script.distance(A, ms(5)).grow().flood(500).wait(s(1));
    assert!(script.reached(Branch::Flipped) && total(&script, &[A], "forwarded_packets_total") > 0);
    assert_eq!(total(&script, &SWITCHES, "bundled_packets_total"), before);
    script.end();
}

#[test]
fn forwarded_packets_do_not_pile_up_in_a_switch_that_hears_of_no_flip() {
    let mut script = on(Rings::PLAIN);
    for coordinator in COORDINATORS {
        script.at(Cue::Released, coordinator, Harm::Freeze, s(5));
    }
    script.grow().wait(s(3)).world.talking = false;
    assert!(total(&script, &[A], "forwarded_packets_total") > 100);
    assert_eq!(total(script.wait(ms(200)), &SWITCHES, "stored_bytes"), 0);
    script.end();
}

#[test]
fn a_hold_on_a_ring_ends_before_it_fills_a_switchs_store() {
    let mut setup = Setup { rings: Some(Rings::PLAIN), ..Setup::plain(2) };
    setup.config.limits.switch_store = ByteSize::kib(128);
    let mut script = Script::with(setup);
    // This makes a hold long with no fault, so that nothing excuses a full store.
    script.distance(A, ms(10)).begin(Goal::Drain(InstanceId(0))).flood(1500).end();
    assert!(script.reached(Branch::AbortedForBuffer));
}

#[test]
fn a_full_ring_spills_and_is_used_again() {
    let mut script = on(Rings { bytes: 4 << 10, ..Rings::PLAIN });
    script.now(&[A], Harm::Freeze, ms(20)).flood(100).wait(ms(500));
    assert!(total(&script, &SWITCHES, "ring_spills_total") > 0);
    let before = total(&script, &SWITCHES, "bundled_packets_total");
    assert_eq!(total(script.wait(s(1)), &SWITCHES, "bundled_packets_total"), before);
    script.end();
}

#[test]
fn a_frozen_workers_backlog_is_taken_out_of_its_rings_and_paced() {
    let mut script = on(Rings::PLAIN);
    script.now(&[A], Harm::Freeze, ms(800)).wait(ms(700));
    assert_eq!(total(&script, &SWITCHES, "ring_spills_total"), 3);
    script.wait(s(1)).end();
}

#[test]
fn garbage_in_any_word_of_a_header_costs_no_packet_and_the_ring_comes_back() {
    for word in 0..9 {
        let mut script = on(Rings::PLAIN);
        script.at(Cue::Reached(Moment::StateInTransit), B, Harm::Freeze, ms(5)).grow();
        for round in 1..50 {
            for (_, ring) in script.world.rings() {
                let header = ring.packets.words()[..4].iter().chain(&ring.receipts.words()[..5]);
                header
                    .skip(word)
                    .take(1)
                    .for_each(|word| word.store(u64::MAX / 61 * round, Ordering::Relaxed));
            }
            script.flood(3).wait(ms(1));
        }
        script.wait(s(2));
        let before = total(&script, &SWITCHES, "bundled_packets_total");
        assert_eq!(total(script.wait(s(1)), &SWITCHES, "bundled_packets_total"), before, "word {word}");
        script.end();
    }
}

/// The busiest switch's queue does not fit its ring, and goes in bundles that each take far longer than a turn.
#[test]
fn a_link_that_spills_does_not_starve_the_rings_of_an_overloaded_worker() {
    let rings = Some(Rings { bytes: 16 << 10, ..Rings::PLAIN });
    let mut setup = Setup { packet_cost: us(150), rings, ..Setup::plain(16) };
    (setup.config.mtu, setup.config.timing.linger) = (9000, Some(ms(2)));
    let mut script = Script::with(setup);
    script.world.surge(Some(us(75)), &[10, 1, 1]);
    script.wait(s(2)).world.surge(None, &[1, 1, 1]);
    script.wait(ms(300)).end();
}

/// The same, where the busiest switch is on another host and has no ring at all.
#[test]
fn a_switch_with_no_ring_does_not_starve_the_rings_of_an_overloaded_worker() {
    let rings = Some(Rings { is_mixed: true, ..Rings::PLAIN });
    let mut setup = Setup { packet_cost: us(150), rings, ..Setup::plain(16) };
    (setup.config.mtu, setup.config.timing.linger) = (9000, Some(ms(5)));
    let mut script = Script::with(setup);
    script.world.surge(Some(us(75)), &[1, 10, 1]);
    script.wait(s(2)).world.surge(None, &[1, 1, 1]);
    script.wait(ms(300)).end();
}

/// A worker with 48 rings has a tick of 2 ms, and a switch and a worker that use UDP have one of 1 ms each.
#[test]
fn busy_nodes_take_long_turns_through_a_move_and_forward_at_once_when_idle_again() {
    for (switches, rings) in [(48, Some(Rings::PLAIN)), (1, None)] {
        let mut setup = Setup { rings, ..Setup::plain(16) };
        setup.config.switches = switches.max(3);
        let mut script = Script::with(setup);
        let longest_delay = |script: &mut Script| std::mem::take(&mut script.world.checker.longest_delay);
        script.world.surge(Some(us(8)), &vec![1; switches.into()]);
        longest_delay(script.wait(ms(50)));
        let busy = longest_delay(script.wait(ms(50)));
        assert!((ms(1)..ms(4)).contains(&busy), "{busy:?} with {switches} switches");

        let moving = longest_delay(script.grow().wait(ms(300)));
        assert!(script.reached(Branch::Flipped) && moving < ms(10), "{moving:?} with {switches} switches");

        script.world.surge(None, &[]);
        longest_delay(script.wait(s(1)));
        let idle = longest_delay(script.wait(s(1)));
        assert!((us(1)..us(600)).contains(&idle), "{idle:?} with {switches} switches");
        script.end();
    }
}

/// The longest delay in eight scales of a tier of 200 switches, in which every hold lasts until its deadline. Datagrams take
/// up to 6 ms, so the workers take themselves to be short of CPU. The switches with traffic have no ring to A.
fn longest_delay_with_slow_datagrams(linger: Option<Duration>) -> Duration {
    let rings = on_rings().then_some(Rings { is_mixed: true, ..Rings::PLAIN });
    let mut setup = Setup { latency: ms(6), rings, socket_datagrams: 4096, ..Setup::plain(16) };
    (setup.config.switches, setup.config.timing.linger) = (200, linger);
    let mut script = Script::with(setup);
    script.silence_the_next_hop().world.surge(Some(us(200)), &[0, 1].repeat(16));
    script.wait(s(1)).world.checker.allow_any_delay();
    script.world.checker.longest_delay = Default::default();
    for instances in [2, 1].repeat(4) {
        script.begin(Goal::Scale(instances)).wait(ms(900));
    }
    script.world.checker.longest_delay
}

// Known issue: journal/bugs/long-linger.md
#[test]
#[should_panic(expected = "a hold came on top of a doubled linger")]
fn a_worker_that_is_short_of_cpu_delays_no_packet_by_over_50_ms_in_a_move() {
    let [set, doubled] = [Some(ms(8)), None].map(longest_delay_with_slow_datagrams);
    assert!(set < ms(50), "{set:?} with a linger that is set");
    assert!(doubled < ms(50), "a hold came on top of a doubled linger: {doubled:?}, not {set:?}");
}

#[test]
fn the_links_to_a_large_tiers_successors_keep_their_rings() {
    let mut setup = Setup { rings: Some(Rings::PLAIN), threads: vec![1; 4], ..Setup::plain(12) };
    setup.config.switches = 26;
    let (mut script, switches) = (Script::with(setup), Vec::from_iter((0..26).map(switch)));
    script.begin(Goal::Scale(4)).wait(s(1)).now(&[A], Harm::Crash, FOR_GOOD).wait(s(2));
    let before = total(&script, &switches, "ring_spills_total");
    assert!(before > 0 && script.serving().contains(&0));
    assert_eq!(script.wait(s(2)).serving(), [1, 2, 3]);
    assert_eq!(total(&script, &switches, "ring_spills_total"), before);
    script.end();
}
