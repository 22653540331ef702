//! A large tier moves a large plan in rounds.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_sim::fault::{Harm, Site};

use ferry_sim::{Detail, Setup, Transcript, ms, us};
use ferry_wire::api::{Goal, Outcome};
use ferry_wire::{Epoch, NodeId, Time};

use crate::script::*;

/// Four instances of eight serve 2,048 slots, so to use them all takes 16 moves or more. They share a host.
fn tier(switches: u16) -> Script {
    half_used(switches, 8, true)
}

fn half_used(switches: u16, instances: u16, shares_host: bool) -> Script {
    let threads = vec![1; instances.into()];
    let mut setup = Setup { threads, shares_host, socket_datagrams: 4096, ..Setup::plain(2048) };
    setup.config.switches = switches;
    setup.busy_slots.retain(|slot| slot.0 % 64 == 0);
    let mut script = Script::with(setup);
    script.begin(Goal::Scale(instances / 2)).skip(s(2));
    script
}

/// How many lines have all these words, at each moment that has any.
fn moments(script: &Script, words: &[&str]) -> BTreeMap<Time, usize> {
    let mut moments = BTreeMap::new();
    for (at, line) in &script.world.transcript.lines {
        if words.iter().all(|word| line.contains(word)) {
            *moments.entry(*at).or_default() += 1;
        }
    }
    moments
}

#[test]
fn a_large_tier_begins_a_few_moves_at_a_time_and_their_flips_share_a_message() {
    let mut script = tier(50);
    script.world.transcript = Transcript::new(Detail::Messages);
    assert_eq!(script.begin(Goal::Scale(8)).wait(ms(900)).outcome(), Some(Outcome::Complete));
    let rounds = moments(&script, &["log: planned"]);
    assert!(rounds.len() >= 6 && rounds.values().all(|&moves| moves <= 4), "{rounds:?}");
    assert!(rounds.keys().is_sorted_by(|&&a, &&b| b - a > ms(45)), "{rounds:?}");
    let messages = moments(&script, &["switch 7 from", "Flipped(["]);
    assert!((1..=rounds.len()).contains(&messages.len()), "{messages:?} for {rounds:?}");
    script.end();
}

#[test]
fn a_change_of_the_table_that_has_only_flips_waits_for_more() {
    changes_wait_for_more_flips(None, ms(900));
}

#[test]
fn it_does_though_no_move_is_open_between_two_rounds() {
    changes_wait_for_more_flips(Some(0.09), ms(1600));
}

fn changes_wait_for_more_flips(host_spare: Option<f32>, ends_within: Duration) {
    let mut script = tier(200);
    script.world.host_spare = host_spare;
    script.skip(ms(300)).world.transcript = Transcript::new(Detail::Messages);
    assert_eq!(script.begin(Goal::Scale(8)).wait(ends_within).outcome(), Some(Outcome::Complete));
    let changes = Vec::from_iter(moments(&script, &["switch 150 from", "Changes {"]).into_keys());
    // The last flip waits for nothing.
    let [earlier @ .., _] = &changes[..] else { panic!("the switch has had no changes") };
    assert!(earlier.len() >= 2 && earlier.is_sorted_by(|&a, &b| b - a > ms(190)), "{changes:?}");
    script.end();
}

#[test]
fn a_small_tier_begins_them_all_at_once() {
    let mut script = tier(3);
    assert_eq!(script.begin(Goal::Scale(8)).wait(ms(200)).outcome(), Some(Outcome::Complete));
    script.end();
}

#[test]
fn the_rounds_go_on_after_the_death_of_the_leader_or_of_a_source() {
    for victim in [LEADER, A] {
        let mut script = tier(50);
        script.begin(Goal::Scale(7)).wait(ms(170));
        assert!(script.outcome().is_none() && !script.world.cluster().moves.is_empty());
        assert_eq!(
            script.now(&[victim], Harm::Crash, FOR_GOOD).wait(s(8)).outcome(),
            Some(Outcome::Complete)
        );
        assert_eq!(script.serving().len(), 7);
        script.end();
    }
}

#[test]
fn a_round_waits_for_the_moves_of_the_last() {
    let mut script = tier(50);
    // The pings of an offer, and then those of a hold, take this long.
    (0..4).for_each(|source| _ = script.distance(worker(source), ms(24)));
    script.world.setup.commit = ms(30);
    assert_eq!(script.begin(Goal::Scale(8)).wait(s(4)).outcome(), Some(Outcome::Complete));
    let [planned, granted, flipped] =
        ["log: planned", "log: granted", "log: flipped"].map(|it| moments(&script, &[it]));
    let count = |moments: &BTreeMap<Time, usize>, until| {
        moments.range(..until).map(|(_, count)| count).sum::<usize>()
    };
    assert!(planned.len() >= 6, "{planned:?}");
    for &round in planned.keys() {
        let just_after = round + Duration::from_nanos(1);
        assert_eq!(count(&planned, round), count(&granted, just_after), "a pre-copy was open at {round:?}");
        assert_eq!(count(&granted, round), count(&flipped, just_after), "a hold was open at {round:?}");
    }
    script.end();
}

#[test]
fn the_gap_between_rounds_follows_the_time_that_the_host_has_to_spare() {
    let cases = [(0.5, 32, 32), (0.16, 100, 50), (0.09, 200, 120), (0.0, 200, 200)];
    let cases = cases.map(|(spare, first_gap, gap)| (Some(spare), first_gap, gap));
    for (spare, first_gap, gap) in cases.into_iter().chain([(None, 64, 64)]) {
        let mut script = tier(25);
        script.world.host_spare = spare;
        assert_eq!(script.skip(ms(300)).begin(Goal::Scale(8)).wait(s(3)).outcome(), Some(Outcome::Complete));
        let rounds = Vec::from_iter(moments(&script, &["log: planned"]).into_keys());
        let is_after_gap = |&a: &Time, &b: &Time| (ms(gap - 3)..ms(gap + 16)).contains(&(b - a));
        assert!(rounds[3..6].is_sorted_by(is_after_gap), "with {spare:?} to spare: {rounds:?}");
        // Until the reports show what the rounds take, that is taken to be half.
        assert!(rounds[1] - rounds[0] > ms(first_gap - 3), "with {spare:?} to spare: {rounds:?}");
        let first_grant = moments(&script, &["log: granted"]).into_keys().next().unwrap();
        assert!(
            first_grant - rounds[0] < ms(70),
            "with {spare:?} to spare, a copy waited until {first_grant:?}"
        );
        script.end();
    }
}

#[test]
fn but_not_for_long_if_one_is_stuck() {
    let mut script = tier(50);
    let spares = [4, 5, 6, 7].map(worker);
    for source in [A, B, C, D] {
        script.now(&[source], cut(&spares), ms(450));
    }
    assert_eq!(script.begin(Goal::Scale(8)).wait(s(4)).outcome(), Some(Outcome::Complete));
    let rounds = Vec::from_iter(moments(&script, &["log: planned"]).into_keys());
    assert!((ms(190)..ms(250)).contains(&(rounds[1] - rounds[0])), "{rounds:?}");
    script.end();
}

/// How long 16 instances take to become 32, if every other source stalls for 170 ms as each of its moves is planned.
fn scale_with_slow_sources(shares_host: bool) -> Duration {
    let mut script = half_used(25, 32, shares_host);
    let slow = Vec::from_iter((0..16).step_by(2).map(worker));
    let (began, mut last_epoch) = (script.begin(Goal::Scale(32)).world.now, Epoch(0));
    while script.outcome().is_none() || script.world.cluster().serving() < 32 {
        let moves = script.world.cluster().moves.values().map(|open| open.of.clone());
        for of in Vec::from_iter(moves.filter(|of| of.epoch > last_epoch)) {
            let source = Site::Node(NodeId::Worker(of.source.worker));
            if slow.contains(&source) {
                script.now(&[source], Harm::Freeze, ms(170));
            }
            last_epoch = of.epoch;
        }
        assert!(script.wait(us(20)).world.now - began < s(5), "{}", script.world.transcript);
    }
    assert_eq!(script.outcome(), Some(Outcome::Complete));
    let took = script.world.now - began;
    script.end();
    took
}

#[test]
fn across_hosts_a_slow_move_holds_up_only_its_own_hosts() {
    let [apart, together] = [false, true].map(scale_with_slow_sources);
    println!("{apart:?} on hosts of their own, {together:?} on one");
    assert!(apart < ms(900) && together > ms(1200), "{apart:?} on hosts of their own, {together:?} on one");
}

#[test]
fn a_plan_that_relieves_an_overloaded_worker_has_no_rounds() {
    let mut setup = Setup { threads: vec![1; 4], packet_cost: us(100), ..Setup::plain(1024) };
    setup.config.switches = 25;
    setup.busy_slots.retain(|slot| slot.0 % 16 == 0);
    let mut script = Script::with(setup);
    script.world.surge(Some(us(80)), &[1; 25]);
    assert_eq!(script.skip(s(2)).begin(Goal::Scale(4)).wait(s(3)).outcome(), Some(Outcome::Complete));
    let lines = &script.world.transcript.lines;
    let plans = Vec::from_iter(lines.iter().filter(|(_, line)| line.contains("log: planned")));
    let first = Vec::from_iter(plans.iter().filter(|(at, _)| *at == plans[0].0));
    assert!(first.len() >= 3 && plans.len() > first.len(), "{plans:?}");
    assert!(plans.windows(2).any(|pair| (us(1)..ms(45)).contains(&(pair[1].0 - pair[0].0))), "{plans:?}");
    script.world.surge(None, &[]);
    script.wait(s(1)).end();
}

/// Every switch asks for redirects while A is dead. Switch 7 has missed only the moves to the last instance.
#[test]
fn a_late_switch_is_told_only_of_the_moves_that_it_has_missed() {
    let mut script = tier(50);
    assert_eq!(script.begin(Goal::Scale(7)).wait(s(2)).outcome(), Some(Outcome::Complete));
    script.now(&[switch(7)], cut(&COORDINATORS), s(5)).begin(Goal::Scale(8)).wait(s(2));
    script.now(&[A], Harm::Crash, FOR_GOOD).skip(s(1));
    script.world.transcript = Transcript::new(Detail::Packets);
    script.wait(s(1));
    let redirects = |from: &str| moments(&script, &[&format!("from worker {from}"), ": Redirect"]).len();
    assert!(!moments(&script, &["switch 7 from worker 7.0: Redirect"]).is_empty());
    assert_eq!(redirects(""), redirects("7.0"));
    script.wait(s(6)).end();
}
