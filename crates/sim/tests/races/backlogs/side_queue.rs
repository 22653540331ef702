//! What may happen while a backlog that came with its slots waits beside a link's own packets.

use ferry_sim::fault::Harm;
use ferry_sim::{Setup, ms, us};
use ferry_wire::api::Goal;
use ferry_wire::{InstanceId, SlotId};

use super::longest_delay;
use crate::script::*;

fn total(script: &Script, name: &str) -> u64 {
    SWITCHES.iter().map(|&switch| script.counter(switch, name)).sum()
}

/// Two workers are each 30% busy. A has been cut off for 3 s, and its slots have just gone to B, which
/// has yet to be sent over 30 ms of work from their backlog. Also returns A's former slots.
fn with_side_queues(switches: u16) -> (Script, Vec<SlotId>) {
    let mut setup = Setup { packet_cost: us(100), threads: vec![1; 3], ..Setup::plain(16) };
    setup.config.switches = switches;
    let mut script = Script::with(setup);
    script.grow().wait(s(1)).world.surge(Some(us(167)), &[1, 1, 1]);
    let [moved, its_own] =
        [A, B].map(|it| Vec::from_iter((0..16).filter(|&slot| script.servers(slot) == [it]).map(SlotId)));
    script.wait(s(1)).now(&[A], cut(&SWITCHES), s(6)).wait(s(3)).begin(Goal::Drain(InstanceId(0)));
    let delay = longest_delay(&mut script, &its_own, ms(200));
    assert!(delay < ms(50), "the destination's own packet waited for {delay:?}");
    assert_eq!(script.serving(), [1]);
    assert!(total(&script, "waiting_packets") > 300, "{}", total(&script, "waiting_packets"));
    (script, moved)
}

fn finish(mut script: Script) {
    script.world.surge(None, &[]);
    script.wait(s(2)).end();
}

#[test]
fn it_leaves_as_fast_as_the_worker_can_carry_it_and_none_of_it_is_shed() {
    for switches in [3, 25] {
        let (mut script, moved) = with_side_queues(switches);
        let delay = longest_delay(script.wait(s(3)), &moved, s(1));
        assert!(delay < ms(50), "a moved slot's packet still waits for {delay:?}, with {switches} switches");
        assert_eq!(total(&script, "shed_total"), 0);
        finish(script);
    }
}

#[test]
fn its_slots_may_move_again() {
    let (mut script, _) = with_side_queues(3);
    script.begin(Goal::Fill(InstanceId(2))).wait(s(3));
    assert_eq!(script.serving(), [1, 2]);
    assert_eq!(total(&script, "shed_total"), 0);
    finish(script);
}

// Known issue: journal/bugs/second-move-merges.md
#[test]
#[should_panic(expected = "waited behind the moved backlog")]
fn that_delays_none_of_the_workers_own_flows_by_over_50_ms() {
    let (mut script, moved) = with_side_queues(3);
    let its_own = Vec::from_iter((0..16).map(SlotId).filter(|slot| !moved.contains(slot)));
    let delay = longest_delay(script.begin(Goal::Fill(InstanceId(2))), &its_own, s(2));
    assert!(delay < ms(50), "its own packet waited behind the moved backlog for {delay:?}");
}

#[test]
fn its_worker_may_stall() {
    let (mut script, _) = with_side_queues(3);
    script.now(&[B], Harm::Freeze, ms(500)).wait(s(5));
    assert_eq!((total(&script, "shed_total"), total(&script, "waiting_packets")), (0, 0));
    finish(script);
}

#[test]
fn its_worker_may_die() {
    let (mut script, _) = with_side_queues(3);
    script.now(&[B], Harm::Crash, FOR_GOOD).wait(s(6));
    assert!(!script.serving().contains(&1));
    assert_eq!(total(&script, "waiting_packets"), 0);
    finish(script);
}

#[test]
fn it_does_not_outlast_an_overload() {
    let (mut script, moved) = with_side_queues(3);
    script.world.surge(Some(us(50)), &[1, 1, 1]);
    let delay = longest_delay(script.wait(s(5)), &moved, s(1));
    assert!(delay < ms(250), "a moved slot's packet waited for {delay:?}");
    finish(script);
}

/// The destination's own packets keep over a quarter of each window in use.
#[test]
fn it_leaves_though_its_worker_is_far_away() {
    let (mut script, moved) = with_side_queues(3);
    script.world.checker.allow_any_delay();
    script.world.nodes.iter_mut().filter(|node| B == node.id.into()).for_each(|b| b.fabric_delay = ms(10));
    let delay = longest_delay(script.wait(s(2)), &moved, s(1));
    assert!(delay < ms(50), "a moved slot's packet still waits for {delay:?}");
    finish(script);
}
