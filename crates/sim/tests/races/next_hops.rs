//! Order as far as the next hop: long paths, lost answers, and next hops that give none.

use std::time::Duration;

use bytesize::ByteSize;
use ferry_sim::fault::{Ailment, Cue, Harm, Medium, Storm};
use ferry_sim::{Branch, NEXT_HOPS, Setup, ms, us};
use ferry_wire::api::{Goal, Request, Response};
use ferry_wire::event::Moment;
use ferry_wire::{InstanceId, SlotId, Time};

use crate::script::*;

const FOR_EVER: Duration = Duration::MAX;

impl Script {
    /// Sends a packet of the slot that moves about every 100 µs, so that a release too soon is seen.
    #[track_caller]
    fn stream(&mut self, span: Duration) -> &mut Self {
        let flow = *self.stream.get_or_insert_with(|| self.world.traffic.open(SlotId(1), true, false));
        let paces = span.as_micros() as usize / 20;
        let streamed = self.world.pace(paces, |traffic, index| {
            if index % 5 == 0 {
                traffic.talk_both_ways(flow)
            }
        });
        assert_eq!(streamed, Ok(()));
        self
    }

    /// How many whole milliseconds each hold so far lasted. One that was given up is an error.
    fn holds(&self) -> Vec<Result<u128, u128>> {
        let lines = |words: &'static [&str]| {
            self.world
                .transcript
                .lines
                .iter()
                .filter(|(_, line)| words.iter().any(|word| line.contains(word)))
        };
        let holds = lines(&[" holds "]).zip(lines(&[" releases ", " resumes "]));
        let hold = |((began, _), (ended, how)): (&(Time, _), &(Time, String))| {
            let ms = (*ended - *began).as_millis();
            if how.contains(" releases ") { Ok(ms) } else { Err(ms) }
        };
        holds.map(hold).collect()
    }

    fn afflict(&mut self, hop: usize, ailment: Ailment, lasts: Duration) -> &mut Self {
        self.world.afflict(hop, ailment, lasts);
        self
    }

    /// For each instance, how many next hops the status says are silent.
    fn silent_in_status(&mut self) -> Vec<usize> {
        let token = self.world.request(self.world.leader(), Request::Status);
        let Response::Status(status) = &self.wait(ms(50)).world.responses[&token] else {
            panic!("no status")
        };
        status.instances.iter().map(|instance| instance.silent_next_hops.len()).collect()
    }
}

fn two_hops(health_check: bool) -> Setup {
    let mut setup = Setup::plain(2);
    for route in &mut setup.config.edge.routes {
        (route.via, route.health_check) = (NEXT_HOPS.into(), health_check);
    }
    setup
}

#[test]
fn a_source_holds_until_its_last_packets_have_arrived_and_no_longer() {
    for bundled in [false, true] {
        let mut setup = Setup::plain(2);
        setup.config.edge.routes.iter_mut().for_each(|route| route.bundled = bundled);
        let mut script = Script::with(setup);
        script.distance(A, ms(10)).grow().stream(ms(100)).end();
        assert_eq!(script.holds(), [Ok(10)]);
    }
}

#[test]
fn a_hold_does_not_wait_out_a_switchs_nap() {
    for phase in 0..8 {
        let mut setup = Setup::plain(2);
        setup.config.timing.linger = Some(ms(8));
        let mut script = Script::with(setup);
        script.wait(ms(500 + phase)).stream(ms(20)).grow().stream(ms(100));
        assert_eq!(script.holds(), [Ok(0)]);
    }
}

#[test]
fn a_deadline_that_is_raised_during_a_hold_does_not_add_to_what_the_path_has_added() {
    let mut setup = Setup::plain(2);
    setup.config.timing.hold_deadline = ms(10);
    let mut script = Script::with(setup);
    script.distance(A, ms(15)).wait(s(1)).grow();
    while !script.world.transcript.lines.iter().any(|(_, line)| line.contains(" holds ")) {
        script.stream(us(200));
    }
    script.afflict(0, Ailment::Mute, FOR_EVER).wait(ms(1));
    script.configure(|config| config.timing.hold_deadline = ms(40)).wait(ms(100));
    assert_eq!(script.holds()[0], Err(25));
}

#[test]
fn a_slot_that_has_sent_nothing_lately_does_not_wait() {
    let mut script = Script::new();
    script.world.talking = false;
    script.distance(A, ms(10)).wait(s(1)).grow().wait(ms(100)).end();
    assert_eq!(script.holds(), [Ok(0)]);
}

#[test]
fn a_slot_that_falls_quiet_just_before_its_move_waits_for_what_it_sent_then() {
    let mut script = Script::new();
    script.distance(A, ms(18)).wait(s(1));
    script.world.talking = false;
    script.wait(ms(100)).stream(ms(10)).grow().wait(ms(17));
    assert!(!script.reached(Branch::Flipped));
    script.wait(ms(100)).end();
    assert_eq!(script.holds(), [Ok(0)]);
}

#[test]
fn the_answer_to_a_marker_from_just_before_the_hold_does_not_end_it() {
    // One of these has the worker's marker of each second on its way as the hold begins.
    for phase in (0..1200).step_by(5) {
        let mut script = Script::with(Setup { commit: ms(20), ..Setup::plain(2) });
        script.distance(A, ms(10)).wait(ms(phase)).begin(Goal::Drain(InstanceId(0))).stream(ms(120));
        assert_eq!(script.holds(), [Ok(10)]);
    }
}

#[test]
fn a_slot_waits_for_no_path_that_it_does_not_use() {
    let mut script = Script::with(two_hops(false));
    script.world.nodes.iter_mut().for_each(|node| node.paths[0].delay = ms(10));
    script.grow().stream(ms(100)).end();
    assert_eq!(script.holds(), [Ok(0)]);
}

#[test]
fn a_slot_may_move_twice_in_quick_succession() {
    let mut script = Script::new();
    script.distance(A, ms(15)).distance(B, ms(8)).grow();
    while !script.reached(Branch::Flipped) {
        script.stream(ms(1));
    }
    script.begin(Goal::Drain(InstanceId(1))).stream(ms(100)).end();
    assert_eq!(script.holds(), [Ok(15), Ok(8)]);
}

#[test]
fn a_path_that_is_longer_than_the_deadline_costs_time_and_not_order() {
    let mut script = Script::new();
    script.distance(A, ms(45)).grow().stream(ms(900)).end();
    assert_eq!(script.holds(), [Ok(45)]);
}

#[test]
fn paths_that_are_all_long_do_not_break_the_bound_on_a_pause() {
    let mut script = Script::new();
    script.distance(A, ms(105)).distance(B, ms(100)).wait(s(3)).grow().stream(ms(300)).end();
    assert_eq!(script.holds(), [Ok(30)]);
}

#[test]
fn a_slow_way_back_from_the_switches_does_not_break_the_bound_on_a_pause() {
    let mut script = Script::new();
    script.now(&[A], Harm::Storm(Medium::Datagrams, Storm::default()), s(60));
    script.world.nodes.iter_mut().filter(|node| A == node.id.into()).for_each(|a| a.fabric_delay = ms(80));
    script.grow().stream(ms(1200)).end();
    assert_eq!(script.holds(), [Ok(30)]);
}

#[test]
fn a_destination_that_was_far_until_just_now_is_not_taken_to_be_so_still() {
    let mut script = Script::new();
    script.distance(A, ms(45)).distance(B, ms(45)).wait(s(3));
    script.distance(B, ms(0)).grow().stream(ms(300)).end();
    assert_eq!(script.holds(), [Ok(45)]);
}

#[test]
fn a_path_that_grows_during_the_hold_aborts_the_move() {
    let mut script = Script::new();
    script.grow();
    while script.world.ledger().moves.values().all(|open| !open.granted) {
        script.stream(us(100));
    }
    script.distance(A, ms(30)).stream(ms(1200)).end();
    assert_eq!(script.holds(), [Err(20), Ok(30)]);
}

#[test]
fn a_lost_marker_or_answer_is_made_up_for_within_the_hold() {
    let loss = Harm::Storm(Medium::Datagrams, Storm { lost_percent: 100, ..Storm::default() });
    let mut script = Script::new();
    script.distance(A, ms(4)).wait(s(2)).at(Cue::HandingOver, A, loss, ms(5)).grow().stream(ms(100)).end();
    assert_eq!(script.holds(), [Ok(10)]);
}

#[test]
fn a_marker_is_sent_again_from_an_address_whose_answer_takes_another_switch() {
    for switch in SWITCHES {
        let mut script = Script::new();
        script.now(&[switch], Harm::Crash, s(60)).wait(s(3));
        assert_eq!(script.silent_in_status(), [0; 3]);
    }
}

#[test]
fn neither_an_old_answer_nor_a_forged_one_ends_a_hold() {
    let mut script = Script::new();
    script.distance(A, ms(10)).grow();
    for _ in 0..50 {
        let old = script.stream(ms(1)).world.next_hops[0].answer.clone();
        // Among these is the old answer with a later number.
        for at in 0..old.len() {
            let mut forged = old.clone();
            forged[at] = forged[at].wrapping_add(1);
            script.world.send_from_next_hop(at as u16, forged);
        }
        script.world.send_from_next_hop(0, old);
    }
    script.end();
    assert_eq!(script.holds(), [Ok(10)]);
}

#[test]
fn a_next_hop_that_dies_as_a_move_begins_is_reported_and_delays_it_by_half_a_second() {
    let mut script = Script::new();
    script.afflict(0, Ailment::Dead, s(3)).grow().stream(ms(700));
    assert_eq!(script.holds(), [Ok(20)]);
    assert_eq!(script.wait(s(1)).silent_in_status(), [1; 3]);
    assert_eq!(script.wait(ms(2400)).silent_in_status(), [0; 3]);
    script.end();
}

#[test]
fn a_next_hop_that_has_turned_mute_is_given_its_last_round_trip_too() {
    let mut script = Script::new();
    script.distance(A, ms(18)).wait(s(2)).afflict(0, Ailment::Mute, FOR_EVER).wait(s(2));
    script.grow().stream(ms(100)).end();
    assert_eq!(script.holds(), [Ok(28)]);
}

#[test]
fn a_path_may_grow_while_its_next_hop_is_mute_whatever_the_deadline() {
    let mut setup = Setup::plain(2);
    setup.config.timing.hold_deadline = ms(10);
    let mut script = Script::with(setup);
    script.afflict(0, Ailment::Mute, FOR_EVER).wait(s(2)).distance(A, ms(18)).grow().stream(ms(100)).end();
    assert_eq!(script.holds(), [Ok(20)]);
}

#[test]
fn a_source_that_stalls_before_it_sends_still_keeps_the_guard() {
    let mut setup = Setup::plain(2);
    setup.config.timing.linger = Some(us(0));
    let mut script = Script::with(setup);
    script.afflict(0, Ailment::Mute, FOR_EVER).wait(s(2)).distance(A, us(19_900));
    // The first freeze has it read the grant and some packets in one turn.
    script.at(Cue::Reached(Moment::Granted), A, Harm::Freeze, us(300));
    script.at(Cue::HandingOver, A, Harm::Freeze, ms(2)).grow().flood(2500).end();
    assert_eq!(script.holds(), [Ok(22)]);
}

#[test]
fn a_buffer_that_fills_during_a_wait_for_markers_aborts_the_move_and_nothing_is_dropped() {
    let mut setup = Setup::plain(2);
    setup.config.limits.move_buffer = ByteSize::kib(1);
    let mut script = Script::with(setup);
    script.distance(A, ms(9)).grow().stream(ms(30));
    assert!(matches!(script.holds()[0], Err(..2)), "{:?}", script.holds());
    script.end();
}

#[test]
fn a_route_may_change_during_a_hold() {
    let mut script = Script::new();
    script.distance(A, ms(15)).grow();
    while script.world.ledger().moves.values().all(|open| !open.granted) {
        script.stream(us(100));
    }
    // The slot keeps its next hop, whose place in the list changes.
    script.configure(|config| {
        config.edge.routes.iter_mut().for_each(|route| route.via = vec![NEXT_HOPS[1], NEXT_HOPS[0]])
    });
    script.stream(ms(100)).end();
    assert_eq!(script.holds(), [Ok(15)]);
}

#[test]
fn a_route_with_health_checks_avoids_a_dead_next_hop_until_it_is_back() {
    for health_check in [false, true] {
        let mut script = Script::with(two_hops(health_check));
        let packets_in_a_second = |script: &mut Script| {
            script.world.next_hops.iter_mut().for_each(|hop| hop.packets = 0);
            script.wait(s(1)).world.next_hops.each_ref().map(|hop| hop.packets > 0)
        };
        script.afflict(1, Ailment::Dead, s(4)).wait(s(2));
        assert_eq!(packets_in_a_second(&mut script), [true, !health_check]);
        assert_eq!(packets_in_a_second(script.wait(ms(2100))), [true, true]);

        script.afflict(0, Ailment::Mute, FOR_EVER).afflict(1, Ailment::Mute, FOR_EVER).wait(s(2));
        assert_eq!(packets_in_a_second(&mut script), [true, true], "with no better choice, all are used");
        script.end();
    }
}
