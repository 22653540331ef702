//! What an operator is told by a leader that has been replaced, or when a request comes twice.

use ferry_sim::fault::Harm;
use ferry_sim::{Branch, Setup, ms, us};

use ferry_wire::api::{ChangeTerms, Goal, Request, Response};
use ferry_wire::{Config, CoordinatorId, SwitchId};

use crate::script::{B, COORDINATORS, LEADER, SWITCHES, Script, cut, s};

/// Freezes the leader at each step of an operation's first commits, and asks it as it wakes. If the
/// answer to its last write has waited for it too, it has just been told that it leads.
fn ask_a_leader_that_wakes(request: &Request) {
    for step in 0..20 {
        let mut script = Script::new();
        script.grow().wait(us(100) * step).now(&[LEADER], Harm::Freeze, s(3)).wait(s(3) - ms(1));
        assert_ne!(script.world.leader(), CoordinatorId(0));
        let token = script.world.request(CoordinatorId(0), request.clone());
        script.wait(s(1));
        assert!(matches!(script.world.responses[&token], Response::NotLeading(_)));
    }
}

#[test]
fn a_leader_that_wakes_tells_no_old_history() {
    ask_a_leader_that_wakes(&Request::History);
}

#[test]
fn a_leader_that_wakes_rejects_no_change_for_old_reasons() {
    ask_a_leader_that_wakes(&Request::Forget { switch: SwitchId(0), key: None });
}

#[test]
fn a_configuration_that_is_sent_again_does_not_undo_a_later_one() {
    let mut script = Script::new();
    let old = Box::new(script.world.cluster().config().clone());
    let mut new = old.clone();
    new.limits.max_flows_per_instance += 1;
    let terms = ChangeTerms { revision: Some(old.revision()), ..ChangeTerms::default() };
    let change = Request::Configure { config: new.clone(), terms, key: Some("once".into()) };
    script.request(change.clone()).wait(s(1));
    script.configure(|config| config.limits.max_flows_per_instance -= 1).wait(s(1));
    let token = script.world.request(script.world.leader(), change);
    script.wait(s(1));
    assert_eq!(script.world.responses[&token], Response::Config(new));
    assert_eq!(*script.world.cluster().config(), *old);
}

fn key() -> Option<String> {
    Some("once".into())
}

fn ask(script: &mut Script, request: &Request) -> Response {
    let token = script.world.request(script.world.leader(), request.clone());
    script.wait(s(1)).world.responses[&token].clone()
}

fn configuration(script: &Script, change: fn(&mut Config)) -> Request {
    let mut config = Box::new(script.world.cluster().config().clone());
    change(&mut config);
    Request::Configure { config, terms: ChangeTerms::default(), key: key() }
}

#[test]
fn a_configuration_that_changed_nothing_does_not_undo_a_later_one() {
    let mut script = Script::new();
    let same = configuration(&script, |_| {});
    let first = ask(&mut script, &same);
    script.configure(|config| config.mtu = 1400).wait(s(1));
    assert_eq!(ask(&mut script, &same), first);
    assert_eq!(script.world.cluster().config().mtu, 1400);
}

#[test]
fn a_key_serves_one_request_of_any_kind() {
    let requests = |script: &Script| {
        [
            configuration(script, |_| {}),
            configuration(script, |config| config.mtu = 1400),
            Request::Begin { goal: Goal::Scale(2), force: true, key: key() },
            Request::Begin { goal: Goal::Scale(9), force: true, key: key() },
            Request::Cancel { key: key() },
            Request::Forget { switch: SwitchId(0), key: key() },
        ]
    };
    for first in 0..requests(&Script::new()).len() {
        let mut script = Script::new();
        let mut others = Vec::from(requests(&script));
        ask(&mut script, &others.remove(first));
        script.skip(s(1));
        for other in &others {
            let answer = ask(&mut script, other);
            assert!(
                matches!(&answer, Response::Rejected(why) if why.contains("another request")),
                "{answer:?}"
            );
        }
        script.expect(ms(1), &[]);
    }
}

#[test]
fn a_late_copy_of_a_refused_request_is_refused_too() {
    let mut script = Script::new();
    let cancel = Request::Cancel { key: key() };
    let refusal = ask(&mut script, &cancel);
    assert!(matches!(refusal, Response::Rejected(_)));
    script.now(&[B], Harm::Freeze, ms(500)).grow().wait(ms(100));
    assert_eq!(ask(&mut script, &cancel), refusal);
    assert_eq!(script.wait(s(2)).world.cluster().serving(), 2);
}

#[test]
fn two_copies_that_meet_at_the_leader_count_once() {
    let mut script = Script::new();
    let refused = Request::Begin { goal: Goal::Scale(9), force: true, key: key() };
    let other = Request::Begin { goal: Goal::Scale(2), force: true, key: key() };
    // The first request begins a write, and the other two wait for the next together.
    script.request(Request::Status).wait(us(100)).request(refused).request(other).wait(s(1));
    assert_eq!(script.world.cluster().serving(), 1);
}

#[test]
fn a_key_outlasts_the_leader_and_the_batch_that_had_it() {
    let mut script = Script::with(Setup { old_batches: 1000, ..Setup::plain(2) });
    let same = configuration(&script, |_| {});
    let first = ask(&mut script, &same);
    for _ in 0..30 {
        script.configure(|config| config.mtu -= 1).wait(ms(50));
    }
    script.now(&COORDINATORS, Harm::Crash, ms(10)).wait(s(2));
    assert!(script.reached(Branch::SnapshotRead));
    assert_eq!(ask(&mut script, &same), first);
    assert_eq!(script.world.cluster().config().mtu, 1470);
}

#[test]
fn a_forget_that_is_sent_again_does_not_take_out_a_later_life() {
    let mut script = Script::new();
    let forget = Request::Forget { switch: SwitchId(2), key: key() };
    script.now(&[SWITCHES[2]], Harm::Crash, s(4)).wait(s(2));
    assert!(matches!(ask(&mut script, &forget), Response::Status(status) if status.switches.len() == 2));
    script.wait(s(2)).now(&[SWITCHES[2]], cut(&COORDINATORS), s(9)).wait(s(2));
    assert!(matches!(ask(&mut script, &forget), Response::Status(status) if status.switches.len() == 3));
}
