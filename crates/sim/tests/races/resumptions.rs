//! The log restarts with most of its witnesses, after a power cut or from old copies of their disks.

use std::time::Duration;

use ferry_sim::fault::{Harm, Site};
use ferry_sim::{Setup, ms};
use ferry_wire::SwitchId;
use ferry_wire::api::{Goal, Outcome, Request, Response};
use ferry_wire::confirmation::{Confirmation, Question, Review};

use super::histories::refusal;
use super::old_copies::{all_but, copy_all, owners};
use crate::script::*;

impl Script {
    /// As `ferry confirm` does. It fails unless the log does wait for some node.
    pub fn confirm_the_log(&mut self) -> &mut Self {
        let unheard = self.review_of_the_restart().unheard;
        assert!(!unheard.is_empty(), "the log waits for nobody\n{}", self.world.transcript);
        self.request(Request::Confirm {
            confirmation: Confirmation { unheard, ..Default::default() },
            key: None,
        })
    }

    fn review_of_the_restart(&mut self) -> Review {
        let token = self.world.request(self.world.leader(), Request::Review);
        while !self.world.responses.contains_key(&token) {
            self.run_on(ms(1));
        }
        match self.world.responses[&token].clone() {
            Response::Review(review) => review,
            other => panic!("{other:?}"),
        }
    }

    /// What the status says that the leader waits for.
    pub fn awaited_after_a_restart(&mut self) -> Option<String> {
        let problem = self.leaders_view().problems.into_iter().find(|it| it.topic == "restart");
        assert_eq!(self.review_of_the_restart().question, problem.as_ref().map(|_| Question::Restarted));
        problem.map(|it| it.message)
    }

    fn has_resumed(&self) -> bool {
        self.world.cluster().table.resumption != 0
    }
}

fn idle_tier() -> Script {
    let mut script = Script::silent(Setup { idle_switches: 3..4, ..Setup::plain(1) }, 0);
    script.wait(s(1));
    script
}

fn log_and_switches() -> Vec<Site> {
    [&CONTROL_PLANE[..], &SWITCHES].concat()
}

#[test]
fn instances_that_outlive_a_power_cut_of_the_rest_keep_their_flows_with_no_operator() {
    let mut script = Script::new();
    script.wait(s(1)).now(&log_and_switches(), Harm::Crash, s(5)).wait(s(10));
    assert!(script.has_resumed() && script.servers(0) == [A], "{}", script.world.transcript);
    assert_eq!(script.grow().wait(s(1)).servers(1), [B]);
    script.end();
}

#[test]
fn a_host_that_does_not_return_from_a_power_cut_is_named_and_the_operator_lets_the_tier_go_on() {
    for (dead, name) in [(A, "instance 0"), (C, "instance 2"), (SWITCHES[0], "switch 0")] {
        let mut script = idle_tier();
        let all = [&log_and_switches()[..], &[A, B, C]].concat();
        script.now(&[dead], Harm::Crash, FOR_GOOD).now(&all, Harm::Crash, s(5)).wait(s(40));
        let said = script.awaited_after_a_restart().expect("the status says nothing");
        assert!(said.contains(&format!("hear from {name};")) && said.contains("ferry confirm"), "{said}");
        assert_eq!(script.servers(0), []);
        assert_eq!(script.confirm_the_log().wait(s(5)).servers(0).len(), 1, "{}", script.world.transcript);
        assert_eq!(script.awaited_after_a_restart(), None);
    }
}

#[test]
fn a_host_that_returns_late_ends_the_wait_by_itself() {
    for late in [C, SWITCHES[0]] {
        let mut script = idle_tier();
        let all = [&log_and_switches()[..], &[A, B, C]].concat();
        script.now(&[late], Harm::Crash, s(30)).now(&all, Harm::Crash, s(5)).wait(s(36));
        assert_eq!(script.servers(0).len(), 1, "{}", script.world.transcript);
    }
}

/// The leader waits for C, or for A itself. But the switches recover from their disks, and they need no leader.
#[test]
fn an_instance_that_has_run_on_is_revived_by_the_switches_while_the_leader_waits() {
    for (unheard, harm, within) in [(A, cut(&COORDINATORS), ms(2400)), (C, Harm::Crash, ms(3500))] {
        let mut script = idle_tier();
        script.now(&[unheard], harm, FOR_GOOD).now(&SWITCHES[..2], Harm::Crash, s(6));
        assert_eq!(script.now(&CONTROL_PLANE, Harm::Crash, s(3)).wait(s(6)).servers(0), []);
        assert_eq!(script.wait(within).servers(0), [A], "{}", script.world.transcript);
        assert!(script.awaited_after_a_restart().is_some());
    }
}

/// The owner dies too, and must have a successor though it is never heard again.
#[test]
fn nobody_is_awaited_unless_both_the_log_and_most_witnesses_have_restarted() {
    let leader_and_switches = [&[LEADER][..], &SWITCHES].concat();
    let log_and_one_switch = [&CONTROL_PLANE[..], &SWITCHES[..1]].concat();
    for restarted in [leader_and_switches, [COORDINATORS, SWITCHES].concat(), log_and_one_switch] {
        let mut script = idle_tier();
        script.now(&[A], Harm::Crash, FOR_GOOD).now(&restarted, Harm::Crash, s(3)).wait(s(10));
        assert!(script.servers(0).len() == 1 && !script.has_resumed(), "{}", script.world.transcript);
    }
}

#[test]
fn witnesses_that_are_merely_down_are_waited_for_and_can_be_forgotten() {
    let mut script = idle_tier();
    script.now(&[A, SWITCHES[0], SWITCHES[1]], Harm::Crash, FOR_GOOD).now(&CONTROL_PLANE, Harm::Crash, s(3));
    assert_eq!(script.wait(s(10)).awaited_after_a_restart(), None);
    assert_eq!(script.leaders_view().awaited_witnesses, [SwitchId(0), SwitchId(1)]);
    // Every lease has lapsed, so the failover is held back as in any outage.
    script.forget(0).forget(1).wait(s(40));
    assert!(script.servers(0).len() == 1 && !script.has_resumed(), "{}", script.world.transcript);
}

/// It may be meant for a restored configuration, or have been given before another node fell silent.
#[test]
fn a_confirmation_that_does_not_name_every_missing_node_is_refused() {
    let mut script = idle_tier();
    script.now(&[B, C], Harm::Crash, FOR_GOOD).now(&log_and_switches(), Harm::Crash, s(5)).wait(s(10));
    for unheard in [vec![], vec!["instance 1".into()]] {
        let confirmation = Confirmation { unheard, ..Default::default() };
        let token = script.world.request(script.world.leader(), Request::Confirm { confirmation, key: None });
        let answer = script.wait(s(1)).world.responses[&token].clone();
        assert!(
            matches!(&answer, Response::Rejected(why) if why.contains("instance 1, instance 2")),
            "{answer:?}"
        );
        assert!(!script.has_resumed());
    }
}

/// Each restarted witness is vouched for again, whether it has joined afresh or has recovered from its disk.
#[test]
fn witnesses_that_have_restarted_one_by_one_still_vouch_for_the_log() {
    for is_cut_off in [false, true] {
        let mut script = idle_tier();
        for switch in SWITCHES {
            if is_cut_off {
                script.now(&[switch], cut(&COORDINATORS), s(2));
            }
            script.now(&[switch], Harm::Crash, ms(100)).wait(s(4));
        }
        script.now(&[A], Harm::Crash, FOR_GOOD).now(&CONTROL_PLANE, Harm::Crash, s(3)).wait(s(10));
        assert!(script.servers(0).len() == 1 && !script.has_resumed(), "{}", script.world.transcript);
    }
}

/// The copies list only A. Then B joins and inherits, and C's restarts carry its table far ahead. The log and the switches are put
/// back, and start again after 4 s. B is cut off from the coordinators for good, and from the switches for `hidden_for`.
fn put_back_beside_a_successor_that_it_does_not_list(hidden_for: Duration) -> Script {
    let mut script = idle_tier();
    let copies = copy_all(script.now(&[B, C], Harm::Crash, s(5)).wait(ms(4500)));
    let disks = script.world.copy_the_disks();
    assert_eq!(script.world.cluster().table.workers().count(), 1);
    assert_eq!(script.now(&[A], cut(&all_but(A)), s(13)).wait(s(8)).servers(0), [B]);
    (0..10).for_each(|_| _ = script.now(&[C], Harm::Crash, ms(10)).wait(ms(399)));
    script.now(&[C], Harm::Crash, FOR_GOOD).now(&[B], cut(&COORDINATORS), FOR_GOOD);
    script.now(&[B], cut(&SWITCHES), hidden_for).now(&[B], cut(&[switch(3)]), FOR_GOOD);
    (0..).zip(copies).for_each(|(id, files)| _ = script.restart_with(id, files, s(4)));
    script.now(&COORDINATORS, Harm::Crash, s(4)).world.rewind_the_disks(disks);
    script
}

#[test]
fn a_switch_that_hears_such_a_successor_stops_the_log() {
    let mut script = put_back_beside_a_successor_that_it_does_not_list(s(4));
    script.now(&[A], cut(&COORDINATORS), s(8));
    assert_eq!(owners(&mut script, s(15)), [[B]]);
    assert!(!script.has_resumed() && COORDINATORS.map(|it| script.counter(it, "leading")) == [0; 3]);
}

/// A new switch stays with the leader and A. The first three lose those, and hear B, with or without a restart.
#[test]
fn switches_do_not_go_over_to_such_a_successor_once_the_log_has_resumed() {
    for restarts in [false, true] {
        let mut script = put_back_beside_a_successor_that_it_does_not_list(s(12));
        script.run_on(s(9));
        assert!(script.has_resumed() && script.servers(0) == [A], "{}", script.world.transcript);
        script.world.add_switch(SwitchId(3));
        script.run_on(ms(2900));
        script.now(&SWITCHES, cut(&[&COORDINATORS[..], &[A]].concat()), FOR_GOOD);
        if restarts {
            script.now(&SWITCHES, Harm::Crash, ms(100));
        }
        assert_eq!(owners(&mut script, s(15)), [[A]], "two owners");
    }
}

/// The copies list only A. B inherits, and is cut off just as the log and the switches are put back. They are down for this long.
fn owners_when_put_back_within(down: Duration) -> Vec<Vec<Site>> {
    let mut script = idle_tier();
    let copies = copy_all(script.now(&[B, C], Harm::Crash, s(5)).wait(ms(4500)));
    let disks = script.world.copy_the_disks();
    assert_eq!(script.now(&[A], cut(&all_but(A)), s(10)).wait(s(10)).servers(0), [B]);
    script.now(&[C], Harm::Crash, FOR_GOOD).now(&[B], cut(&all_but(B)), FOR_GOOD);
    (0..).zip(copies).for_each(|(id, files)| _ = script.restart_with(id, files, down));
    script.now(&COORDINATORS, Harm::Crash, down).world.rewind_the_disks(disks);
    owners(&mut script, s(8))
}

#[test]
fn copies_that_start_a_lease_after_the_originals_stopped_give_no_second_owner() {
    assert_eq!(owners_when_put_back_within(ms(2200)), [[B], [A]]);
}

#[test]
fn nor_do_copies_that_start_at_once() {
    for down in [10, 100, 400, 1000] {
        assert_eq!(owners_when_put_back_within(ms(down)), [[B], [A]], "down for {down} ms");
    }
}

/// The fence cannot reach the switches during the roll call, which must not make the leader seem cut off from them.
#[test]
fn a_leader_keeps_its_office_through_a_roll_call_that_holds_up_a_fence() {
    let mut script = idle_tier();
    script.now(&SWITCHES, Harm::Crash, s(3)).now(&[A], Harm::Crash, ms(100)).wait(s(1));
    assert_eq!(script.world.cluster().fenced.len(), 1, "{}", script.world.transcript);
    script.now(&CONTROL_PLANE, Harm::Crash, s(2)).wait(s(8));
    assert!(script.has_resumed() && script.servers(0).len() == 1, "{}", script.world.transcript);
}

/// Every host but C's has just returned from a power cut.
fn waiting_for_a_spare() -> Script {
    let mut script = idle_tier();
    let all = [&log_and_switches()[..], &[A, B, C]].concat();
    script.now(&[C], Harm::Crash, FOR_GOOD).now(&all, Harm::Crash, s(5)).wait(ms(6500));
    script
}

/// It is given while the leader still waits out the leases of the switches' last processes.
#[test]
fn a_confirmation_that_has_been_answered_outlasts_its_leader() {
    let mut script = waiting_for_a_spare();
    let confirmation = Confirmation { unheard: script.review_of_the_restart().unheard, ..Default::default() };
    assert_eq!(confirmation.unheard, ["instance 2"]);
    let token = script.world.request(script.world.leader(), Request::Confirm { confirmation, key: None });
    let deadline = script.world.now + s(3);
    while !script.world.responses.contains_key(&token) && script.world.now < deadline {
        script.wait(ms(1));
    }
    assert!(matches!(script.world.responses[&token], Response::Status(_)));
    assert_eq!(script.restart(&COORDINATORS).wait(s(10)).awaited_after_a_restart(), None);
    assert_eq!(script.servers(0).len(), 1);
}

#[test]
fn nodes_that_wait_to_join_are_not_called_dead_and_cannot_be_forgotten() {
    let mut script = waiting_for_a_spare();
    let status = script.wait(s(5)).leaders_view();
    assert!(status.switches.iter().all(|it| it.reachable));
    assert_eq!(Vec::from_iter(status.instances.iter().map(|it| it.reachable)), [true, true, false]);
    assert!(status.problems.iter().all(|it| !it.message.contains("forget")), "{:?}", status.problems);
    let answer = script.answer_to(Request::Forget { switch: SwitchId(0), key: None });
    assert!(refusal(answer).contains("is running"));
}

#[test]
fn an_operation_ends_though_the_leader_still_waits_for_a_host() {
    let mut script = waiting_for_a_spare();
    assert_eq!(script.wait(s(5)).begin(Goal::Scale(1)).wait(s(29)).outcome(), None);
    assert_eq!(script.wait(s(2)).outcome(), Some(Outcome::RolledBack));
}

#[test]
fn witnesses_that_have_lost_their_disks_can_be_forgotten_though_they_run() {
    let mut script = idle_tier();
    script.now(&[&CONTROL_PLANE[..], &[SWITCHES[2], A, B, C]].concat(), Harm::Crash, s(5));
    for id in [0, 1] {
        script.restart_with(id, Default::default(), s(5));
    }
    assert_eq!(script.wait(s(15)).servers(0), []);
    // The one that has its disk is then half of the witnesses, and the other blank one can join.
    let answer = script.answer_to(Request::Forget { switch: SwitchId(0), key: None });
    assert!(matches!(answer, Response::Status(_)), "{answer:?}");
    assert_eq!(script.wait(s(10)).servers(0).len(), 1, "{}", script.world.transcript);
}
