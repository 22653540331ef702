//! What a switch does with the long queue that it has kept for a dead owner.

use ferry_protocol::{Machine, Switch};
use ferry_wire::datagram::{Admit, FIRST_NUMBER, Header, Label, Load, Origin, Redirect};
use ferry_wire::log::Record;
use ferry_wire::{Epoch, NodeId, SwitchId, Time, edge};

use crate::tier::*;

const PACKETS_PER_MS: u64 = 50;

fn dropped(switch: &Switch) -> u64 {
    switch.counters().iter().filter(|it| it.reason == Some("owner_died")).map(|it| it.value).sum()
}

fn ack(mark: u64, admit: Option<Admit>) -> Vec<u8> {
    let mut ack = Vec::new();
    Header::Acks { mark, admit, gap: ms(0), releases: 0 }.write(&mut ack);
    ack
}

#[test]
fn no_turn_drops_more_than_a_small_part_of_it_and_the_successors_get_what_they_are_owed() {
    fail_over(None, Word::Timely).assert_is_spread_out();
}

#[test]
fn nor_of_the_packets_that_a_large_window_had_let_it_number() {
    let failover = fail_over(Some(40_000), Word::Timely);
    assert!(failover.numbered >= 40_000);
    failover.assert_is_spread_out();
}

/// The second successor is then owed all that was never sent, so the switch looks through what it had put off for the first.
#[test]
fn the_first_successor_gets_none_of_those_if_the_second_does_not_say_when_it_began() {
    let [told, untold] =
        [Word::Timely, Word::Undated].map(|word| fail_over(Some(80_000), word).last_number_for_b);
    assert!((2..500).contains(&told) && untold == told, "{told} and {untold}");
}

/// A look through the store for the first successor would drop a quarter of it at once.
#[test]
fn a_large_tiers_switch_looks_through_even_a_short_store_only_once() {
    for window in [None, Some(2000)] {
        let [small, large] = [3, 200].map(|switches| fail_over_in((switches, 1), window, Word::Timely));
        assert!(small.dropped[1] > 400 && large.dropped[1] < 100, "{:?}", [small.dropped, large.dropped]);
        // A successor is owed the whole of a bundle that was still open as it began.
        assert!(large.dropped.last().is_some_and(|all| (1970..=1990).contains(all)), "{:?}", large.dropped);
    }
}

// Known issue: journal/bugs/death-stalls-switches.md
#[test]
#[should_panic(expected = "a turn has dropped too many")]
fn a_switch_that_hears_of_the_successors_before_the_fence_spreads_its_drops_out_too() {
    fail_over(None, Word::AheadOfFence).assert_is_spread_out();
}

/// How the successors' announcements come.
#[derive(Clone, Copy, PartialEq)]
enum Word {
    Timely,
    /// The second does not say when it began.
    Undated,
    AheadOfFence,
}

struct Failover {
    /// How many packets were numbered for A,
    numbered: u64,
    /// and how many had been dropped after each turn.
    dropped: Vec<u64>,
    /// Counted from the first.
    last_number_for_b: u32,
}

impl Failover {
    #[track_caller]
    fn assert_is_spread_out(&self) {
        let counts = &self.dropped;
        assert!(counts.windows(2).all(|it| it[1] - it[0] < 5000), "a turn has dropped too many: {counts:?}");
        assert_eq!(counts.last(), Some(&(1990 * PACKETS_PER_MS)));
    }
}

/// A grants this window, and is then silent for two seconds. B and C then say in turn that they have begun to serve its slots,
/// 10 ms before.
fn fail_over(window: Option<u32>, word: Word) -> Failover {
    fail_over_in((3, PACKETS_PER_MS), window, word)
}

fn fail_over_in((switches, packets_per_ms): (u16, u64), mut window: Option<u32>, word: Word) -> Failover {
    let (mut tier, mut switch) = (Tier::new(""), Switch::new(SWITCHES[0], applicant(0), 1));
    tier.log(Record::VotersProposed { switches: (0..switches).map(SwitchId).collect() });
    tier.log(Record::VotersAdopted);
    tier.order(&mut switch, tier.table());
    for millisecond in 0..2000 {
        tier.now = tier.now + ms(1);
        for packet in 0..packets_per_ms {
            let port = (millisecond * packets_per_ms + packet) % PACKETS_PER_MS;
            let mut datagram = Vec::new();
            edge::write_vxlan(&mut datagram, 1, [2; 6], &packet_from(1000 + port as u16));
            switch.handle_edge(tier.now, tier.now, address(4789), &datagram);
        }
        for (_, datagram) in tier.poll(&mut switch).datagrams.iter() {
            if let Ok((Header::Bundle { mark, .. }, _)) = Header::read(datagram)
                && let Some(window) = window.take()
            {
                let ack = ack(mark, Some(Admit { window, load: Load::Behind }));
                switch.handle_datagram(tier.now, tier.life(NodeId::Worker(A)), &ack);
            }
        }
    }
    let numbered = counter(&switch, "packets_total");
    let mut failover = Failover { numbered, dropped: vec![0], last_number_for_b: 0 };
    let mut take_turn = |tier: &mut Tier, switch: &mut Switch| {
        for ((to, _), datagram) in tier.poll(switch).datagrams.iter() {
            let Ok((Header::Bundle { mark, .. }, mut body)) = Header::read(datagram) else { continue };
            if to.node != NodeId::Worker(B) {
                continue;
            }
            switch.handle_datagram(tier.now, to, &ack(mark, None));
            while let Ok((_, mut entries)) = Origin::read_run(&mut body) {
                while let Ok((label, _)) = Label::read_entry(&mut entries) {
                    failover.last_number_for_b =
                        label.number.wrapping_sub(FIRST_NUMBER).max(failover.last_number_for_b);
                }
            }
        }
        failover.dropped.push(dropped(switch));
    };
    tier.log(Record::Fenced { owner: tier.owner(A) });
    if word != Word::AheadOfFence {
        tier.order(&mut switch, tier.table());
    }
    let began = Time::ZERO + (tier.now - Time::ZERO - ms(9));
    let (first, rest) = SLOTS.split_at(1);
    for (successor, epoch, slots) in [(B, Epoch(2), first), (C, Epoch(3), rest)] {
        let (owner, slots) = (tier.owner(successor), slots.iter().map(|&slot| (slot, epoch)).collect());
        let began = if successor == C && word == Word::Undated { Time::ZERO } else { began };
        let mut word = Vec::new();
        Header::Redirect.write_with(&Redirect { owner, address: address(1), epoch, slots, began }, &mut word);
        switch.handle_datagram(tier.now, tier.life(NodeId::Worker(successor)), &word);
        take_turn(&mut tier, &mut switch);
    }
    for _ in 0..40 {
        tier.now = tier.now + ms(1);
        take_turn(&mut tier, &mut switch);
    }
    assert_eq!(
        counter(&switch, "packets_total") + counter(&switch, "waiting_packets"),
        2000 * packets_per_ms
    );
    failover
}
