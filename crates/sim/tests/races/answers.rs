//! What an operator is told by a leader that has been replaced, or when a request comes twice.

use ferry_sim::fault::Harm;
use ferry_sim::{ms, us};

use ferry_wire::api::{Request, Response};
use ferry_wire::{CoordinatorId, SwitchId};

use crate::script::{LEADER, Script, s};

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
    ask_a_leader_that_wakes(&Request::Forget(SwitchId(0)));
}

#[test]
fn a_configuration_that_is_sent_again_does_not_undo_a_later_one() {
    let mut script = Script::new();
    let old = Box::new(script.world.ledger().config().clone());
    let mut new = old.clone();
    new.limits.max_flows_per_instance += 1;
    let change = Request::Configure { expect: old.clone(), config: new.clone(), key: Some("once".into()) };
    script.request(change.clone()).wait(s(1));
    script.configure(|config| config.limits.max_flows_per_instance -= 1).wait(s(1));
    let token = script.world.request(script.world.leader(), change);
    script.wait(s(1));
    assert_eq!(script.world.responses[&token], Response::Config(new));
    assert_eq!(*script.world.ledger().config(), *old);
}
