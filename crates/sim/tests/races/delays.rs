//! Faults on the packets' own path, under which promise 5 must hold all the same. A seeded run excuses them.

use std::time::Duration;

use ferry_sim::fault::{Ailment, Cue, Harm, Medium, Severs, Storm};
use ferry_sim::traffic::CLIENT;
use ferry_sim::{Promise, Setup, ms, us};
use ferry_wire::api::Goal;
use ferry_wire::{InstanceId, SlotId, SwitchId};

use crate::script::*;

const SEEDS: u64 = 4;
/// The least, and the default.
const DEADLINES: [Duration; 2] = [ms(20), ms(30)];

/// Grows a busy tier and shrinks it again, each time after `strike`. The time that packets take is that of
/// the protocol alone, since no simulated thread waits for a core.
fn longest_delay(hold_deadline: Duration, strike: fn(&mut Script)) -> Duration {
    let run = |seed| {
        let mut setup = Setup { packet_gap: us(200), ..Setup::plain(16) };
        setup.config.timing.hold_deadline = hold_deadline;
        let mut script = Script::silent(setup, seed);
        script.world.talking = true;
        for instances in [3, 1] {
            strike(script.wait(ms(100)));
            script.begin(Goal::Scale(instances)).wait(hold_deadline * 30);
            assert_eq!(script.world.cluster().serving(), instances);
        }
        script.world.checker.longest_delay
    };
    (0..SEEDS).map(run).max().unwrap_or_default()
}

#[test]
fn datagrams_that_are_doubled_and_shuffled_delay_a_packet_by_little_more_than_their_lateness() {
    for deadline in DEADLINES {
        let delay = longest_delay(deadline, |script| {
            let storm = Storm { lost_percent: 0, doubled_percent: 50, late_percent: 50, lateness: ms(10) };
            let victims = [&SWITCHES[..], &[B]].concat();
            script.now(&victims, Harm::Storm(Medium::Datagrams, storm), ms(600));
        });
        assert!((ms(10)..deadline + ms(5)).contains(&delay), "{delay:?}");
    }
}

#[test]
fn a_cut_between_the_parties_delays_a_packet_by_little_more_than_the_deadline() {
    for deadline in DEADLINES {
        let before_the_release = longest_delay(deadline, |script| {
            script.at(Cue::Confirming, B, mute(&[A], BREAKS), ms(200));
        });
        let after_the_release = longest_delay(deadline, |script| {
            script.at(Cue::Released, A, cut(&[B]), ms(200));
        });
        assert!((deadline - ms(5)..deadline + ms(5)).contains(&before_the_release), "{before_the_release:?}");
        assert!(after_the_release < deadline + ms(5), "{after_the_release:?}");
    }
}

/// A release forwards all that was held at once, which may overflow the destination's socket.
#[test]
fn a_held_packet_whose_forward_is_lost_comes_again_within_the_bound_though_no_flip_does() {
    let mut script = Script::new();
    for coordinator in COORDINATORS {
        script.at(Cue::Released, coordinator, Harm::Freeze, ms(200));
    }
    script.at(Cue::Released, A, mute(&[B], Severs::Datagrams), ms(1));
    script.silence_the_next_hop();
    script.grow();
    while script.world.cluster().moves.values().all(|open| !open.granted) {
        script.wait(us(100));
    }
    let delay = script.flood(20).wait(ms(300)).world.checker.longest_delay;
    assert!((ms(31)..ms(50)).contains(&delay), "{delay:?}");
    script.end();
}

/// There is no fault. The worker is 91% busy, so its pre-copy is slow, and the flows change faster than they are copied.
fn drain_a_slot_that_changes_faster_than_it_is_copied(flows: usize, next_hop: Option<Ailment>) -> Script {
    let mut script = Script::silent(Setup { packet_cost: us(100), ..Setup::plain(1) }, 0);
    script.wait(s(1));
    for _ in 0..flows {
        script.world.traffic.knock(SlotId(0), true, true);
        script.wait(us(500));
    }
    if let Some(ailment) = next_hop {
        script.world.afflict(0, ailment, FOR_GOOD);
    }
    for turn in 0..90_000 {
        if turn == 5000 {
            script.begin(Goal::Drain(InstanceId(0)));
        }
        script.world.traffic.talk(turn % flows, turn / flows % 2);
        script.wait(us(110));
    }
    script
}

#[test]
fn a_final_copy_is_not_begun_with_more_changes_than_a_pause_has_time_for() {
    let mut script = drain_a_slot_that_changes_faster_than_it_is_copied(12_000, None);
    assert!(script.world.checker.longest_delay < ms(50));
    assert_eq!(script.wait(s(10)).serving(), [1]);
    script.end();
}

/// A has so many flows in one slot, which take turns to send a packet after each `gap`. Runs for `span` from `empty`.
fn empty_a_busy_worker(
    flows: usize,
    gap: Duration,
    span: Duration,
    empty: fn(&mut Script) -> &mut Script,
) -> Script {
    empty_a_worker(Setup { packet_cost: us(100), ..Setup::plain(1) }, flows, gap, span, empty)
}

fn empty_a_worker(
    setup: Setup,
    flows: usize,
    gap: Duration,
    span: Duration,
    empty: fn(&mut Script) -> &mut Script,
) -> Script {
    empty_a_partly_busy_worker(setup, flows, flows, gap, span, empty)
}

/// The flows are dealt to all the slots, and only some are `busy`.
fn empty_a_partly_busy_worker(
    setup: Setup,
    flows: usize,
    busy: usize,
    gap: Duration,
    span: Duration,
    empty: fn(&mut Script) -> &mut Script,
) -> Script {
    let (slots, mut script) = (setup.config.slots, Script::silent(setup, 0));
    script.wait(s(1)).world.checker.allow_any_delay();
    for flow in 0..flows as u32 {
        script.world.traffic.knock(SlotId(flow % slots), true, true);
        script.wait(us(500));
    }
    for turn in 0..5000 + span.div_duration_f64(gap) as usize {
        if turn == 5000 {
            empty(&mut script);
        }
        script.world.traffic.talk(turn % busy, turn / busy % 2);
        script.wait(gap);
    }
    script
}

fn drain(script: &mut Script) -> &mut Script {
    script.begin(Goal::Drain(InstanceId(0)))
}

fn terminate(script: &mut Script) -> &mut Script {
    script.terminate(0, FOR_GOOD)
}

/// The slot has all the flows that one VIP can put into it.
///
/// A record costs what it does in the shipped program, and a packet ten times as much, as in the races above. The worker is 91%
/// busy, so every flow of the slot changes again before a pass over it has ended.
#[test]
fn the_largest_slot_moves_within_the_bound_though_it_changes_faster_than_it_is_copied() {
    let (ns, flows) = (Duration::from_nanos, 30_720);
    for empty in [drain, terminate] {
        let setup = Setup { packet_cost: ns(4300), record_cost: ns(430), ..Setup::plain(1) };
        let mut script = empty_a_worker(setup, flows, ns(4730), ms(1500), empty);
        assert_eq!((script.serving(), script.counter(B, "flows")), (vec![1], flows as u64));
        assert!(script.world.checker.longest_delay < ms(50), "{:?}", script.world.checker.longest_delay);
        assert_eq!(SWITCHES.map(|switch| script.counter(switch, "shed_total")), [0; 3]);
        script.end();
    }
}

/// The same on a host that takes twice as long for a record. Its flows count for more than the bound.
#[test]
fn so_it_does_on_a_host_that_copies_half_as_fast() {
    let ns = Duration::from_nanos;
    let setup = Setup { packet_cost: ns(4300), record_cost: ns(860), ..Setup::plain(1) };
    let serving = empty_a_worker(setup, 30_720, ns(4730), s(10), terminate).serving();
    assert_eq!(serving, [1], "the slot stays with the instance that is to exit");
}

#[test]
fn a_worker_that_is_to_exit_hands_over_a_slot_though_packets_leave_too_little_time_to_copy_it() {
    let mut script = empty_a_busy_worker(12_000, us(110), s(9), terminate);
    assert_eq!((script.serving(), script.counter(B, "flows")), (vec![1], 12_000));
    assert!(script.world.checker.longest_delay < ms(250), "{:?}", script.world.checker.longest_delay);
    script.end();
}

fn eight_slots() -> Setup {
    Setup { packet_cost: us(100), ..Setup::plain(8) }
}

/// In the second case, one pass over all the flows would take longer than the leader waits.
#[test]
fn a_worker_that_is_to_exit_hands_over_a_slot_however_long_a_pass_takes() {
    for flows in [100_000, 150_000] {
        let mut script = empty_a_worker(eight_slots(), flows, us(110), s(20), terminate);
        assert_eq!((script.serving(), script.counter(B, "flows")), (vec![1], flows as u64));
        script.end();
    }
}

#[test]
fn but_a_long_pass_that_will_end_in_time_delays_no_packet() {
    let mut script = empty_a_partly_busy_worker(eight_slots(), 90_000, 100, us(110), s(22), terminate);
    assert_eq!((script.serving(), script.counter(B, "flows")), (vec![1], 90_000));
    assert!(script.world.checker.longest_delay < ms(50), "{:?}", script.world.checker.longest_delay);
    script.end();
}

/// The checker knows of no such limit, and objects to each refusal.
#[test]
fn a_slot_grows_no_larger() {
    let (mut script, mut objections) = (Script::silent(Setup::plain(1), 0), Vec::new());
    script.wait(s(1));
    for _ in 0..33_000 {
        script.world.traffic.knock(SlotId(0), true, true);
        objections.extend(script.run_on(us(100)));
    }
    // The last refusal may still be on its way.
    objections.extend(script.run_on(ms(1)));
    assert!(objections.iter().all(|it| it.to_string().contains("there is room for")), "{objections:?}");
    let flows = script.counter(A, "flows");
    assert!((30_720..=32_768).contains(&flows), "the slot has {flows} flows");
    let problems = script.status().problems;
    assert!(problems.iter().any(|it| it.message.contains("its slots hold 32768")), "{problems:?}");
}

#[test]
fn no_hold_begins_for_changes_that_it_would_have_no_time_for() {
    let mut script = empty_a_busy_worker(12_000, us(110), s(16), drain);
    assert!(!script.world.cluster().past_moves.is_empty(), "no move has been tried");
    assert!(script.world.transcript.lines.iter().all(|(_, line)| !line.contains(" holds ")));
    script.end();
}

/// The source stalls just after its barrier pings have left, with two parts of changes still to export.
#[test]
fn a_hold_that_has_no_time_left_for_its_export_ends_without_it() {
    let mut script = empty_a_busy_worker(1200, us(110), s(2), |script| {
        drain(script.at(Cue::Held, A, Harm::Freeze, ms(35)))
    });
    let held_us = script.world.cluster().past_moves.iter().map(|past| past.held_us).max().unwrap();
    assert!((35_000..36_000).contains(&held_us), "a hold lasted {held_us} µs");
    assert_eq!(script.serving(), [1]);
    script.end();
}

/// The export takes over 5 ms. After that, too little of the hold would be left to wait out a barrier ping that nobody answers.
#[test]
fn a_final_copy_is_not_begun_with_more_changes_than_a_mute_next_hop_leaves_time_for() {
    let script = drain_a_slot_that_changes_faster_than_it_is_copied(1500, Some(Ailment::Mute));
    let holds = script.world.cluster().past_moves.iter().filter(|past| past.held_us > 0).count();
    assert!(holds <= 1, "the slot was held in vain: {holds} holds");
}

#[test]
fn a_lost_forward_is_made_good_within_the_bound_in_a_large_tier() {
    let delays = [50, 100, 200].map(|switches| {
        let mut setup = Setup::plain(2);
        setup.config.switches = switches;
        let mut script = Script::with(setup);
        script.world.checker.allow_any_delay();
        for coordinator in COORDINATORS {
            script.at(Cue::Released, coordinator, Harm::Freeze, ms(200));
        }
        script.at(Cue::Released, A, mute(&[B], Severs::Datagrams), ms(1));
        script.silence_the_next_hop();
        script.grow();
        while script.world.cluster().moves.values().all(|open| !open.granted) {
            script.wait(us(100));
        }
        script.flood(20).wait(ms(300)).world.checker.longest_delay
    });
    assert!(delays.iter().all(|&it| it < ms(50)), "a lost forward came again after {delays:?}");
}

/// The path has only just stopped reordering, so the switch still waits for acks that may have been overtaken.
#[test]
fn so_is_one_that_is_lost_soon_after_its_link_has_reordered() {
    for switches in [3, 50, 200] {
        for lateness in [10, 12, 14, 20].map(ms) {
            let mut setup = Setup::plain(2);
            setup.config.switches = switches;
            let mut script = Script::with(setup);
            script.world.checker.allow_any_delay();
            script.world.traffic.switches = vec![SwitchId(1)];
            script.world.traffic.open(SlotId(1), true, false);
            let storm = Storm { late_percent: 30, lateness, ..Storm::default() };
            script.silence_the_next_hop().now(&[A], Harm::Storm(Medium::Datagrams, storm), ms(100));
            (0..100).for_each(|_| _ = script.flood(4).wait(ms(1)));
            script.wait(ms(100)).world.checker.longest_delay = Duration::ZERO;
            for coordinator in COORDINATORS {
                script.at(Cue::Released, coordinator, Harm::Freeze, ms(200));
            }
            script.at(Cue::Released, A, mute(&[B], Severs::Datagrams), ms(1)).grow();
            while script.world.cluster().moves.values().all(|open| !open.granted) {
                script.wait(us(100));
            }
            (0..40).for_each(|_| _ = script.flood(1).wait(ms(1)));
            let delay = script.wait(ms(300)).world.checker.longest_delay;
            assert!((ms(30)..ms(45)).contains(&delay), "{delay:?} with {switches} switches and {lateness:?}");
        }
    }
}

/// Runs until A holds one of its two slots for B. The next hop is mute, so the hold lasts for its whole deadline.
/// Returns a flow of the slot that moves, and one of the slot that stays.
fn begin_a_long_hold(script: &mut Script) -> [usize; 2] {
    let flows = [0, 1].map(|slot| script.world.traffic.open(SlotId(slot), true, false));
    script.wait(s(1)).silence_the_next_hop();
    script.skip(ms(1)).grow();
    while !script.world.transcript.to_string().contains(" holds ") {
        script.wait(us(100));
    }
    let moving = script.world.cluster().moves.values().next().unwrap().of.slots[0].index();
    [flows[moving], flows[1 - moving]]
}

/// The slot that stays gets 30 ms of work in one datagram, just before the deadline.
#[test]
fn a_burst_for_another_slot_does_not_prolong_a_hold() {
    let mut setup = Setup { packet_cost: us(100), ..Setup::plain(2) };
    setup.config.mtu = 65_000;
    let mut script = Script::with(setup);
    let [_, flow] = begin_a_long_hold(&mut script);
    script.wait(ms(28));
    (0..300).for_each(|_| script.world.traffic.talk(flow, CLIENT));
    let held_us = script.wait(ms(500)).world.cluster().past_moves[0].held_us;
    assert!((30_000..40_000).contains(&held_us), "{held_us}");
    script.end();
}

/// All that the hold gathers reaches the destination at once, and is more than it can work off in the rest of the pause.
#[test]
fn a_step_in_traffic_during_a_hold_delays_no_packet_by_over_50_ms() {
    let mut script = Script::with(Setup { packet_cost: us(100), ..Setup::plain(2) });
    let [flow, _] = begin_a_long_hold(&mut script);
    for _ in 0..300 {
        script.world.traffic.talk(flow, CLIENT);
        script.wait(us(20));
    }
    script.world.run_for(ms(500)).unwrap_or_else(|violation| panic!("a step in a hold: {violation}"));
}

/// A hold gathers so many packets as it begins. `then` is given a flow of the slot that stays. Returns the longest delay.
fn delay_of_a_burst_in_a_hold(setup: Setup, packets: usize, then: impl Fn(&mut Script, usize)) -> Duration {
    let mut script = Script::with(setup);
    let [moving, staying] = begin_a_long_hold(&mut script);
    script.world.checker.allow_any_delay();
    assert_eq!(script.world.pace(packets, |traffic, _| traffic.talk(moving, CLIENT)), Ok(()));
    then(&mut script, staying);
    script.wait(ms(500)).world.checker.longest_delay
}

#[test]
fn a_deadline_of_40_ms_keeps_a_pause_within_the_bound() {
    let [by_default, longer] = [ms(30), ms(40)].map(|deadline| {
        let mut setup = Setup { packet_cost: us(100), ..Setup::plain(2) };
        setup.config.timing.hold_deadline = deadline;
        delay_of_a_burst_in_a_hold(setup, 190, |_, _| {})
    });
    assert!(by_default < ms(50), "{by_default:?}");
    assert!(longer < ms(50), "a deadline of 40 ms delayed a packet by {longer:?}");
}

/// The destination is near, and stands still for 60 ms as the hold begins.
#[test]
fn a_raised_deadline_has_no_packet_wait_for_a_destination_that_has_stalled() {
    let mut setup = Setup::plain(2);
    setup.config.timing.hold_deadline = ms(100);
    let mut script = Script::with(setup);
    let flows = [0, 1].map(|slot| script.world.traffic.open(SlotId(slot), true, false));
    script.wait(s(1)).at(Cue::Held, B, Harm::Freeze, ms(60)).grow().world.checker.allow_any_delay();
    for _ in 0..500 {
        flows.iter().for_each(|&flow| script.world.traffic.talk(flow, CLIENT));
        script.wait(ms(1));
    }
    let delay = script.world.checker.longest_delay;
    assert!(script.serving() == [0, 1] && delay < ms(50), "{delay:?}");
    script.end();
}

#[test]
fn a_slot_moves_in_the_end_though_every_try_is_too_long() {
    let delay = delay_with_a_surge_in_every_hold(120);
    assert!(delay < ms(50), "{delay:?}");
}

// Known issue: journal/bugs/surge-in-every-try.md
#[test]
#[should_panic(expected = "the fourth try delayed a packet")]
fn nor_does_a_larger_surge_in_every_try_delay_a_packet_by_over_50_ms() {
    let delay = delay_with_a_surge_in_every_hold(300);
    assert!(delay < ms(50), "the fourth try delayed a packet by {delay:?}");
}

/// The slot that is held gets so many packets as each hold begins.
fn delay_with_a_surge_in_every_hold(packets: usize) -> Duration {
    let mut script = Script::with(Setup { packet_cost: us(100), ..Setup::plain(2) });
    let flows = [0, 1].map(|slot| script.world.traffic.open(SlotId(slot), true, false));
    script.wait(s(1)).silence_the_next_hop().skip(ms(1)).grow().world.checker.allow_any_delay();
    let count = |script: &Script, word| script.world.transcript.to_string().matches(word).count();
    let (mut holds, until) = (0, script.world.now + s(2));
    while script.world.now < until {
        if count(&script, " holds ") > holds {
            holds += 1;
            let held = flows[script.world.cluster().moves.values().next().unwrap().of.slots[0].index()];
            assert_eq!(script.world.pace(packets, |traffic, _| traffic.talk(held, CLIENT)), Ok(()));
        }
        flows.iter().for_each(|&flow| script.world.traffic.talk(flow, CLIENT));
        script.wait(ms(2));
    }
    assert_eq!((count(&script, " resumes "), script.serving()), (3, vec![0, 1]));
    script.end();
    script.world.checker.longest_delay
}

/// The path from the source may be as long as the deadline, and nothing shows that it is not.
// Known issue: journal/bugs/deadline-40.md
#[test]
#[should_panic(expected = "a deadline of 60 ms delayed a packet")]
fn so_does_a_longer_one_towards_a_silent_next_hop() {
    let mut setup = Setup::plain(2);
    setup.config.timing.hold_deadline = ms(60);
    let delay = delay_of_a_burst_in_a_hold(setup, 1, |_, _| {});
    assert!(delay < ms(50), "a deadline of 60 ms delayed a packet by {delay:?}");
}

/// Just before its deadline the source gets 64 packets at once, as when it is also a destination and is sent what was
/// held for it. A turn may always take that many. Without them the hold just fits.
#[test]
fn one_turn_of_dear_packets_at_the_deadline_delays_no_held_packet_by_over_50_ms() {
    // The burst must come in the last moments of the hold.
    // On a ring the held packets may have used up the window by then. So it is also tried with rings too small to open.
    let transports = [None, Some(ferry_sim::Rings { bytes: 0, ..ferry_sim::Rings::PLAIN })];
    let cases =
        transports.into_iter().flat_map(|rings| (26_000..27_400).step_by(100).map(move |it| (rings, it)));
    let delays = cases.map(|(rings, wait_us)| {
        let setup = Setup { packet_cost: us(150), rings, ..Setup::plain(2) };
        delay_of_a_burst_in_a_hold(setup, 140, |script, staying| {
            script.wait(us(wait_us));
            (0..64).for_each(|_| script.world.traffic.talk(staying, CLIENT));
        })
    });
    let late = delays.max().unwrap();
    assert!(late < ms(50), "a late release delayed a packet by {late:?}");
}

/// Both slots were quiet when they were installed, so the leader granted both moves. Either step alone would fit.
#[test]
fn a_step_in_two_holds_for_one_destination_delays_no_packet_by_over_50_ms() {
    let [one, both] = [1, 2].map(|stepping| {
        let mut script = Script::with(Setup { packet_cost: us(100), ..Setup::plain(6) });
        let flows = [0, 1, 2, 3, 4, 5].map(|slot| script.world.traffic.open(SlotId(slot), true, false));
        script.grow().wait(s(1)).silence_the_next_hop();
        script.skip(ms(1)).begin(Goal::Scale(3)).world.checker.allow_any_delay();
        // A slot that has sent nothing since its offer would be released at once.
        script.wait(ms(10));
        flows.iter().for_each(|&flow| script.world.traffic.talk(flow, CLIENT));
        while script.world.transcript.to_string().matches(" holds ").count() < 2 {
            script.wait(us(100));
        }
        let moves = script.world.cluster().moves.values();
        let held: Vec<_> = moves.map(|open| flows[open.of.slots[0].index()]).collect();
        let step =
            script.world.pace(170 * stepping, |traffic, nth| traffic.talk(held[nth % stepping], CLIENT));
        assert_eq!(step, Ok(()));
        assert!(!script.world.transcript.to_string().contains(" releases "), "the step has missed a hold");
        script.wait(ms(500)).world.checker.longest_delay
    });
    assert!(one < ms(50), "{one:?}");
    assert!(both < ms(50), "two holds for one destination delayed a packet by {both:?}");
}

/// A machine that is full makes each of them wait for 12 ms, which is a few time slices. To the tier that is a freeze.
// Known issue: journal/bugs/core-wait.md
#[test]
#[should_panic(expected = "waits for a core delayed a packet")]
fn a_pause_is_within_the_bound_though_both_parties_wait_for_a_core_at_its_end() {
    let mut script = Script::new();
    let [flow, _] = begin_a_long_hold(&mut script);
    script.world.traffic.talk(flow, CLIENT);
    script.at(Cue::Released, B, Harm::Freeze, ms(12)).wait(ms(29)).now(&[A], Harm::Freeze, ms(12));
    let delay = script.wait(ms(500)).world.checker.longest_delay;
    assert!(delay < ms(50), "waits for a core delayed a packet by {delay:?}");
}

/// A test of the checker. The worker is left with a fiftieth of its core just as it accepts a burst, of which some then waits for over 250 ms.
#[test]
fn a_fault_excuses_no_delay_once_the_tier_has_got_over_it() {
    let is_excused = |after| {
        let mut script = Script::with(Setup { packet_cost: us(100), ..Setup::plain(1) });
        script.now(&[A], Harm::Freeze, ms(1)).wait(after);
        let flow = script.world.traffic.open(SlotId(0), true, false);
        script
            .wait(ms(100))
            .world
            .nodes
            .iter_mut()
            .filter(|node| A == node.id.into())
            .for_each(|a| a.core_percent = 2);
        for _ in 0..30 {
            (0..100).for_each(|_| script.world.traffic.talk(flow, CLIENT));
            script.wait(us(100));
        }
        script.run_on(s(1)).iter().all(|broken| broken.promise != Promise::BoundedPause)
    };
    assert_eq!([s(1), s(7)].map(is_excused), [true, false]);
}
