//! A large tier moves a large plan in rounds.

use std::collections::BTreeMap;

use ferry_sim::fault::Harm;

use ferry_sim::{Detail, Setup, Transcript, ms};
use ferry_wire::Time;
use ferry_wire::api::{Goal, Outcome};

use crate::script::*;

/// Four instances of eight serve 2,048 slots, so to use them all takes 16 moves or more.
fn tier(switches: u16) -> Script {
    let mut setup = Setup { threads: vec![1; 8], socket_datagrams: 4096, ..Setup::plain(2048) };
    setup.config.switches = switches;
    setup.busy_slots.retain(|slot| slot.0 % 64 == 0);
    let mut script = Script::with(setup);
    script.begin(Goal::Scale(4)).skip(s(2));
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
