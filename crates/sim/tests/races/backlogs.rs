//! What has piled up during a fault, and how it leaves afterwards.

mod side_queue;

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_sim::fault::{Cue, Harm, Severs};
use ferry_sim::{Detail, Rings, Setup, Transcript, ms, us};
use ferry_wire::api::Goal;
use ferry_wire::{InstanceId, SlotId};

use crate::script::*;

/// A worker is frozen for 400 ms, and its idle switch gets 100 packets so far into that.
fn spread_out_after_a_freeze(rings: Option<Rings>, came_after: Duration) {
    spread_out_in(Setup { rings, ..Setup::plain(2) }, came_after);
}

fn spread_out_in(setup: Setup, came_after: Duration) {
    let mut script = Script::silent(setup, 0);
    let flow = script.wait(s(1)).world.traffic.open(SlotId(1), true, false);
    script.wait(ms(100)).now(&[A], Harm::Freeze, ms(400)).wait(came_after);
    assert_eq!(script.world.pace(100, |traffic, _| traffic.talk(flow, 0)), Ok(()));
    script.wait(ms(390) - came_after);
    let totals: Vec<_> = (0..60).map(|_| script.wait(ms(1)).counter(A, "packets_total")).collect();
    assert!(totals.windows(2).all(|pair| pair[1] - pair[0] < 40), "they left in a burst: {totals:?}");
    assert_eq!(totals[59] - totals[0], 100);
    script.end();
}

#[test]
fn what_piled_up_in_a_frozen_workers_socket_is_spread_out_though_its_switch_had_been_idle() {
    spread_out_after_a_freeze(None, ms(100));
}

/// The switch has seen too short a silence to spill the ring.
#[test]
fn what_piled_up_in_a_ring_late_in_a_freeze_is_spread_out() {
    spread_out_after_a_freeze(Some(Rings::PLAIN), ms(200));
}

#[test]
fn what_piled_up_at_any_moment_of_a_freeze_is_spread_out() {
    for (switches, rings) in [(3, None), (3, Some(Rings::PLAIN)), (200, None)] {
        for came_after in [10, 200, 380].map(ms) {
            let mut setup = Setup { rings, ..Setup::plain(2) };
            setup.config.switches = switches;
            spread_out_in(setup, came_after);
        }
    }
}

/// One switch of three is cut off for so long from a worker that is 60% busy. Returns the longest delay at another, afterwards.
fn delay_beside_a_backlog(rings: Option<Rings>, cut_for: Duration) -> Duration {
    let mut script = Script::with(Setup { packet_cost: us(100), rings, ..Setup::plain(16) });
    script.world.surge(Some(us(167)), &[1, 1, 1]);
    script.wait(s(1)).now(&[switch(1)], cut(&[A]), cut_for).wait(cut_for - ms(100));
    script.world.transcript = Transcript::new(Detail::Packets);
    let (mut read_at, mut longest) = (BTreeMap::new(), Duration::ZERO);
    for (at, line) in &script.wait(s(3)).world.transcript.lines {
        let Some(stamp) = line.split("stamp: ").nth(1).and_then(|rest| rest.split(',').next()) else {
            continue;
        };
        if line.starts_with("switch 0 reads") {
            read_at.insert(stamp, *at);
        } else if line.contains("sent Passed") {
            longest = longest.max(read_at.get(stamp).map_or(Duration::ZERO, |&since| *at - since));
        }
    }
    assert!(!read_at.is_empty());
    longest
}

#[test]
fn one_switchs_backlog_delays_no_packet_of_another_by_over_50_ms_on_udp() {
    if !on_rings() {
        let delay = delay_beside_a_backlog(None, s(3));
        assert!(delay < ms(50), "{delay:?}");
    }
}

#[test]
fn one_switchs_backlog_delays_no_packet_of_another_by_over_250_ms_on_rings() {
    for cut_for in [s(3), s(8)] {
        let delay = delay_beside_a_backlog(Some(Rings::PLAIN), cut_for);
        assert!(delay < ms(250), "a healthy switch's packet waited for {delay:?}");
    }
}

#[test]
fn a_larger_backlog_delays_no_packet_of_another_switch_by_over_50_ms_on_udp() {
    if !on_rings() {
        let delay = delay_beside_a_backlog(None, s(8));
        assert!(delay < ms(50), "{delay:?}");
    }
}

#[test]
fn a_larger_backlog_delays_no_packet_of_another_switch_by_over_50_ms_on_rings() {
    let delay = delay_beside_a_backlog(Some(Rings::PLAIN), s(8));
    assert!(delay < ms(50), "a healthy switch's packet waited for {delay:?}");
}

/// The worker is 80% busy, so it has time for all that is offered.
#[test]
fn one_switchs_backlog_makes_no_other_shed() {
    let mut script = Script::with(Setup { packet_cost: us(100), ..Setup::plain(16) });
    script.world.surge(Some(us(125)), &[1, 1, 1]);
    script.wait(s(1)).now(&[switch(1)], cut(&[A]), s(3)).wait(s(6));
    assert_eq!(script.counter(switch(0), "shed_total"), 0);
}

/// A switch is cut off for so long from a worker, and keeps 500 packets a second for it. Returns how many times as fast
/// as that the worker sends in the 200 ms after the backlog begins to leave.
fn speed_up_after_a_cut(cut_for: Duration) -> u64 {
    let mut script = Script::new();
    script.world.talking = false;
    script.world.surge(Some(ms(2)), &[1, 0, 0]);
    let before = script.now(&[switch(0)], cut(&[A]), cut_for).wait(cut_for).counter(A, "packets_total");
    assert!((0..1000).any(|_| script.wait(ms(1)).counter(A, "packets_total") > before));
    (script.wait(ms(200)).counter(A, "packets_total") - before) / 100
}

#[test]
fn a_backlog_of_twenty_seconds_leaves_no_faster_than_one_of_four() {
    let (short, long) = (speed_up_after_a_cut(s(4)), speed_up_after_a_cut(s(20)));
    assert!((10..=15).contains(&short), "{short}");
    assert!(
        long <= 15,
        "the long backlog left {long} times as fast as it came, and the short one {short} times"
    );
}

/// A switch keeps 500 packets a second for four workers, through a cut of 24 s. Near its end the tier shrinks to one.
#[test]
fn the_backlogs_of_links_that_a_scale_has_joined_leave_in_about_a_twelfth_of_their_length() {
    let mut script = Script::with(Setup { threads: vec![1; 4], ..Setup::plain(16) });
    script.begin(Goal::Scale(4)).wait(s(2)).world.talking = false;
    script.world.surge(Some(ms(2)), &[1, 0, 0]);
    let workers = Vec::from_iter((0..16).flat_map(|slot| script.servers(slot)));
    script.now(&[switch(0)], cut(&workers), s(24)).wait(s(22)).begin(Goal::Scale(1)).wait(s(2));
    script.world.surge(None, &[]);
    assert_eq!(script.serving().len(), 1);
    let left = script.servers(0)[0];
    let before = script.counter(left, "packets_total");
    assert!((0..1000).any(|_| script.wait(ms(1)).counter(left, "packets_total") > before));
    let [early, in_time, all] =
        [s(1), ms(1400), s(8)].map(|span| script.wait(span).counter(left, "packets_total") - before);
    assert!(all >= 12_000, "{all}");
    assert!(early < all * 2 / 3, "{early} of {all} packets left in the first second");
    assert_eq!(in_time, all, "the backlog took over a tenth of its length");
    script.end();
}

// Known issue: journal/bugs/slow-backlog.md
#[test]
#[should_panic(expected = "a long backlog took over 400 ms")]
fn a_backlog_of_twenty_seconds_leaves_within_400_ms() {
    let left_after = |seconds: u64| {
        let mut script = Script::new();
        script.world.talking = false;
        script.world.surge(Some(ms(2)), &[1, 0, 0]);
        let accepted = script.counter(switch(0), "packets_total");
        script.now(&[switch(0)], cut(&[A]), s(seconds)).wait(s(seconds)).world.surge(None, &[]);
        let backlog = script.counter(switch(0), "packets_total") - accepted;
        let before = script.counter(A, "packets_total");
        assert!((0..1000).any(|_| script.wait(ms(1)).counter(A, "packets_total") > before));
        (before + backlog).saturating_sub(script.wait(ms(400)).counter(A, "packets_total"))
    };
    assert_eq!(left_after(4), 0);
    assert_eq!(left_after(20), 0, "a long backlog took over 400 ms");
}

/// Two workers are each so busy, and one is killed. Returns the longest delay in the slots that the other already had:
/// in the second in which it inherits, and in the two after that, when it has the same load and no backlog.
fn delays_at_a_successor(
    busy_percent: u64,
    killed_after: Duration,
    words_lost_for: Duration,
) -> [Duration; 2] {
    let is_word_lost = !words_lost_for.is_zero();
    // Without the word the delay is longer on rings.
    let rings = is_word_lost.then_some(Rings::PLAIN);
    let mut script =
        Script::with(Setup { rings, packet_cost: us(100), threads: vec![1; 2], ..Setup::plain(16) });
    script.grow().wait(s(1)).world.surge(Some(us(5000 / busy_percent)), &[1, 1, 1]);
    let its_own = (0..16).filter(|&slot| script.servers(slot) == [B]);
    let its_own: Vec<_> = its_own.map(|slot| format!("{:?}", SlotId(slot))).collect();
    script.wait(killed_after).now(&[A], Harm::Crash, FOR_GOOD).wait(ms(1800));
    if is_word_lost {
        script.at(Cue::Inherited, B, mute(&SWITCHES, Severs::Datagrams), words_lost_for);
    }
    [s(1), s(2)].map(|span| {
        script.world.transcript = Transcript::new(Detail::Packets);
        let (mut read_at, mut longest) = (BTreeMap::new(), None);
        for (at, line) in &script.wait(span).world.transcript.lines {
            let Some(stamp) = line.split("stamp: ").nth(1).and_then(|rest| rest.split(',').next()) else {
                continue;
            };
            if line.contains(" reads ") && its_own.iter().any(|slot| line.contains(slot)) {
                read_at.insert(stamp, *at);
            } else if line.contains("sent Passed") {
                longest = longest.max(read_at.get(stamp).map(|&since| *at - since));
            }
        }
        longest.expect("none of its packets passed")
    })
}

#[test]
fn what_a_successor_is_owed_delays_none_of_its_own_flows_by_over_50_ms() {
    let [as_it_inherits, afterwards] = delays_at_a_successor(40, ms(1500), Duration::ZERO);
    assert!(afterwards < ms(25), "it cannot carry the load: {afterwards:?}");
    assert!(as_it_inherits < ms(50), "the heir's own packet waited for {as_it_inherits:?}");
}

/// Two workers are each 20% busy. One is cut off from the switches for so long, and is then drained into the other.
/// Returns the longest delay in the slots that the other already had.
fn delay_beside_a_moved_backlog(cut_for: Duration) -> Duration {
    let mut script = Script::with(Setup { packet_cost: us(100), threads: vec![1; 2], ..Setup::plain(16) });
    script.grow().wait(s(1)).world.surge(Some(us(250)), &[1, 1, 1]);
    let its_own = Vec::from_iter((0..16).filter(|&slot| script.servers(slot) == [B]).map(SlotId));
    script.wait(s(1)).now(&[A], cut(&SWITCHES), cut_for * 2).wait(cut_for).begin(Goal::Drain(InstanceId(0)));
    let delay = longest_delay(&mut script, &its_own, s(2));
    assert_eq!(script.serving(), [1]);
    delay
}

#[test]
fn a_backlog_that_moves_with_its_slots_delays_none_of_the_destinations_flows_by_over_50_ms() {
    let [without, with] = [Duration::ZERO, s(3)].map(delay_beside_a_moved_backlog);
    assert!(without < ms(25), "it cannot carry the load: {without:?}");
    assert!(with < ms(50), "the destination's own packet waited for {with:?}, and {without:?} with no cut");
}

/// Of the packets that switches read for these slots from now on.
fn longest_delay(script: &mut Script, slots: &[SlotId], span: Duration) -> Duration {
    let slots = Vec::from_iter(slots.iter().map(|slot| format!("{slot:?}")));
    script.world.transcript = Transcript::new(Detail::Packets);
    let (mut read_at, mut longest) = (BTreeMap::new(), None);
    for (at, line) in &script.wait(span).world.transcript.lines {
        let Some(stamp) = line.split("stamp: ").nth(1).and_then(|rest| rest.split(',').next()) else {
            continue;
        };
        if line.contains(" reads ") && slots.iter().any(|slot| line.contains(slot)) {
            read_at.insert(stamp, *at);
        } else if line.contains("sent Passed") {
            longest = longest.max(read_at.get(stamp).map(|&since| *at - since));
        }
    }
    longest.expect("none of its packets passed")
}

#[test]
fn a_successor_whose_first_word_is_lost_delays_none_of_its_own_flows_by_over_50_ms() {
    expect_no_delay_with_words_lost_for(ms(1));
}

#[test]
fn nor_does_one_whose_repeats_of_it_are_lost_too() {
    expect_no_delay_with_words_lost_for(ms(17));
}

fn expect_no_delay_with_words_lost_for(span: Duration) {
    let as_it_inherits = [1500, 1625, 1750, 1875]
        .into_iter()
        .flat_map(|after| (35..=48).map(move |busy| delays_at_a_successor(busy, ms(after), span)[0]))
        .find(|&it| it >= ms(50))
        .unwrap_or_default();
    assert!(as_it_inherits < ms(50), "the heir's own packet waited for {as_it_inherits:?}");
}

#[test]
fn the_status_names_a_link_whose_packets_take_over_half_a_second() {
    let mut script = Script::new();
    script.wait(s(1)).world.checker.allow_any_delay();
    script.world.nodes.iter_mut().filter(|node| A == node.id.into()).for_each(|a| a.fabric_delay = ms(550));
    script.run_on(s(20));
    assert_eq!(script.serving(), [0]);
    assert!(script.status().problems.iter().any(|it| it.topic == "network"), "the status names no problem");
}

// Known issue: journal/bugs/far-spare.md
#[test]
#[should_panic(expected = "the far spare was filled")]
fn a_scale_prefers_a_spare_that_is_near_the_switches() {
    let mut script = Script::new();
    script.wait(s(1)).world.checker.allow_any_delay();
    script.world.nodes.iter_mut().filter(|node| B == node.id.into()).for_each(|b| b.fabric_delay = ms(300));
    script.wait(s(5)).grow().run_on(s(10));
    assert_eq!(script.serving().len(), 2);
    assert_eq!(script.serving(), [0, 2], "the far spare was filled");
}
