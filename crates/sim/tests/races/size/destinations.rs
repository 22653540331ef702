//! Flows go only to instances that can serve them.

use ferry_wire::Side;
use ferry_wire::tenant::{Tenant, TenantRoute};

use super::*;

#[test]
fn a_restarted_instance_is_not_filled_before_it_is_known_that_its_next_hops_answer() {
    for wait_ms in (100..900).step_by(100) {
        let mut setup = Setup { threads: vec![1; 2], ..Setup::plain(12) };
        setup.config.edge.routes.iter_mut().for_each(|route| route.via = NEXT_HOPS[..2].into());
        let mut script = Script::silent(setup, 0);
        ignore(script.terminate(1, ms(10)), 1);
        ask_unforced(script.wait(ms(wait_ms)), Goal::Fill(InstanceId(1)));
        assert_eq!(script.wait(s(2)).serving(), [0], "asked after {wait_ms} ms");
    }
}

#[test]
fn a_spare_that_no_move_reaches_does_not_keep_an_instance_from_exiting() {
    let mut script = tier(3, 4);
    script.now(&[D], cut(&[A, B, C]), FOR_GOOD).terminate(0, FOR_GOOD).wait(s(15));
    assert_eq!(script.serving(), [1, 2]);
    assert!(script.world.terminated.is_empty());
}

#[test]
fn a_spare_that_no_move_reaches_gives_way_to_another() {
    let mut script = tier(2, 4);
    script.now(&[C], cut(&[A, B, D]), FOR_GOOD).now(&[A], Harm::Crash, FOR_GOOD);
    assert_eq!(script.wait(s(20)).serving(), [1, 3]);
}

#[test]
fn the_only_destination_is_tried_until_moves_reach_it() {
    let mut script = tier(1, 2);
    assert_eq!(script.now(&[B], cut(&[A]), s(10)).terminate(0, FOR_GOOD).wait(s(25)).serving(), [1]);
}

#[test]
fn a_drain_gives_no_slots_to_an_instance_that_is_not_heard() {
    let mut script = tier(3, 3);
    script.now(&[B], cut(&COORDINATORS), s(10)).wait(s(2));
    assert_eq!(shares(script.begin(Goal::Drain(InstanceId(0))).wait(s(3))), [4, 8]);
}

#[test]
fn a_shrink_is_not_complete_while_it_counts_an_instance_that_has_just_died() {
    let mut script = tier(4, 4);
    script.now(&[A], Harm::Crash, FOR_GOOD).begin(Goal::Scale(2));
    for runs in [true, false] {
        assert!((0..10_000).any(|_| script.wait(ms(1)).world.cluster().running().is_some() == runs));
    }
    assert_eq!((script.outcome(), shares(&script)), (Some(Outcome::Complete), vec![6, 6]));
    assert!(!script.serving().contains(&0));
}

#[test]
fn nor_does_a_sigterm_give_it_any() {
    let mut script = tier(3, 3);
    script.now(&[B], cut(&COORDINATORS), s(10)).wait(s(2));
    assert_eq!(
        shares(script.terminate(0, FOR_GOOD).wait(s(3))),
        [4, 8],
        "the instance that is not heard got slots"
    );
}

#[test]
fn an_instance_that_is_not_heard_gets_no_slots_until_it_is() {
    let mut script = tier(3, 3);
    script.now(&[B], cut(&COORDINATORS), s(10)).wait(s(2)).configure(|config| config.timeouts.udp *= 2);
    assert_eq!(shares(script.wait(s(1)).terminate(0, FOR_GOOD).wait(s(3))), [4, 8]);
    assert_eq!(shares(script.wait(s(20))), [6, 6]);
}

#[test]
fn an_instance_that_is_not_heard_is_better_than_none_for_flows_that_would_die() {
    let mut script = tier(2, 2);
    script.now(&[B], cut(&COORDINATORS), FOR_GOOD).wait(s(2));
    let Response::Rejected(why) = ask_unforced(&mut script, Goal::Drain(InstanceId(0))) else {
        panic!("it was begun")
    };
    assert!(why.starts_with("instance 1 is out of reach"), "{why}");
    assert_eq!(script.terminate(0, FOR_GOOD).wait(s(3)).serving(), [1]);
}

#[test]
fn a_drained_instance_inherits_nothing_while_there_is_another_spare() {
    let mut script = tier(2, 3);
    script.begin(Goal::Drain(InstanceId(0))).wait(s(1)).now(&[B], Harm::Crash, FOR_GOOD);
    assert_eq!(script.wait(s(4)).serving(), [2]);
}

#[test]
fn the_tier_does_not_refill_a_restarted_instance_before_it_is_known_that_its_next_hops_answer() {
    let mut setup = Setup { threads: vec![1; 2], ..Setup::plain(12) };
    setup.config.edge.routes.iter_mut().for_each(|route| route.via = NEXT_HOPS[..2].into());
    let mut script = Script::silent(setup, 0);
    script.begin(Goal::Scale(2)).wait(s(1));
    ignore(script.terminate(1, ms(500)).wait(ms(300)), 1);
    assert_eq!(script.wait(s(3)).serving(), [0], "it was filled before its report");
}

#[test]
fn a_next_hops_outage_does_not_hide_that_it_ignores_a_spare() {
    let mut script = tier_with_a_firewall(1, 3, &[1]);
    script.wait(s(2));
    [0, 2].into_iter().for_each(|instance| ignore(&mut script, instance));
    assert!(matches!(ask_unforced(script.wait(s(3)), Goal::Scale(2)), Response::Operation(_)));
    assert_eq!(script.wait(s(5)).serving(), [0, 2], "the ignored spare was filled");
}

#[test]
fn an_instance_that_has_lost_the_hosts_of_all_named_tenants_is_cut_off() {
    let mut setup = Setup { threads: vec![1; 3], ..Setup::plain(12) };
    setup.config.edge.routes.retain(|route| route.side != Side::Tenants);
    setup.config.edge.routes.iter_mut().for_each(|route| route.via = NEXT_HOPS[..1].into());
    let (prefix, via) = ("10.0.0.0/24".parse().unwrap(), vec![NEXT_HOPS[1]]);
    let route = TenantRoute {
        prefix,
        via,
        mac: [2; 6],
        bundled: false,
        gateway: None,
        health_check: false,
        mtu: None,
    };
    let tenant = Tenant { vni: 5001, routes: vec![route], ..Tenant::default() };
    setup.config.tenants = [("acme".into(), tenant)].into_iter().collect();
    let mut script = Script::silent(setup, 0);
    ignore(script.begin(Goal::Scale(2)).wait(s(1)), 1);
    let instance = script.wait(s(10)).status().instances.remove(1);
    assert_eq!(instance.ignored_by, [NEXT_HOPS[1]]);
    assert!(instance.cut_off.is_some(), "it is not cut off");
}

#[test]
fn a_spare_that_has_lost_one_of_two_checked_next_hops_is_filled() {
    let mut script = tier_with_a_firewall(1, 2, &[1]);
    script.configure(|config| config.edge.routes.iter_mut().for_each(|route| route.health_check = true));
    assert!(script.wait(s(3)).world.cluster().config().edge.routes[0].health_check);
    ask_unforced(&mut script, Goal::Scale(2));
    assert_eq!(script.wait(s(3)).serving(), [0, 1], "the spare was barred");
}

#[test]
fn a_drained_instance_inherits_before_a_spare_that_the_next_hops_ignore() {
    let mut setup = Setup { threads: vec![1; 3], ..Setup::plain(12) };
    setup.config.edge.routes.iter_mut().for_each(|route| route.via = vec![NEXT_HOPS[1]]);
    let mut script = Script::silent(setup, 0);
    script.begin(Goal::Scale(2)).wait(s(1)).begin(Goal::Drain(InstanceId(1))).wait(s(1));
    ignore(&mut script, 2);
    assert_eq!(script.wait(s(10)).serving(), [0]);
    assert!(script.status().instances[2].cut_off.is_some());
    let heirs = script.now(&[A], Harm::Crash, FOR_GOOD).wait(s(5)).serving();
    assert_ne!(heirs, [2], "the cut-off spare inherited");
    assert_eq!(heirs, [1]);
}

#[test]
fn a_spare_that_has_both_checked_next_hops_is_filled_first() {
    let mut script = tier_with_a_firewall(1, 3, &[1]);
    script.configure(|config| config.edge.routes.iter_mut().for_each(|route| route.health_check = true));
    ask_unforced(script.wait(s(3)), Goal::Scale(2));
    assert_eq!(script.wait(s(3)).serving(), [0, 2]);
}

#[test]
fn one_route_that_would_not_fail_over_still_bars_a_spare() {
    let mut script = tier_with_a_firewall(1, 2, &[1]);
    script.configure(|config| config.edge.routes[1..].iter_mut().for_each(|route| route.health_check = true));
    assert!(matches!(ask_unforced(script.wait(s(3)), Goal::Scale(2)), Response::Rejected(_)));
}

#[test]
fn a_next_hop_that_stays_dead_does_not_bar_a_spare_for_ever() {
    let mut script = tier_with_a_firewall(1, 2, &[1]);
    ignore(script.wait(s(2)), 0);
    assert!(matches!(ask_unforced(script.skip(s(10)), Goal::Scale(2)), Response::Rejected(_)));
    assert!(matches!(ask_unforced(script.skip(s(300)), Goal::Scale(2)), Response::Operation(_)));
}

#[test]
fn a_drain_needs_room_for_timed_out_flows_until_they_may_give_way() {
    let mut setup = Setup { threads: vec![1; 2], ..Setup::plain(26) };
    setup.config.limits.max_flows_per_instance = 200;
    let mut script = Script::silent(setup, 0);
    script.begin(Goal::Scale(2)).wait(s(2)).world.traffic.switches = vec![ferry_wire::SwitchId(1)];
    script.now(&SWITCHES[..1], Harm::Crash, FOR_GOOD);
    for flow in 0..260 {
        script.wait(ms(1)).world.traffic.open(ferry_wire::SlotId(flow % 26), true, false);
    }
    let response = ask_unforced(script.wait(s(10)), Goal::Drain(InstanceId(0)));
    assert!(matches!(response, Response::Rejected(_)), "a drain that does not fit was begun");
    ask_unforced(script.wait(s(35)), Goal::Drain(InstanceId(0)));
    assert_eq!(script.wait(s(5)).serving(), [1]);
}

#[test]
fn an_ignored_spare_that_restarts_during_the_next_hops_outage_is_not_filled() {
    let mut script = tier_with_a_firewall(1, 3, &[1]);
    script.wait(s(2));
    [0, 2].into_iter().for_each(|instance| ignore(&mut script, instance));
    ignore(script.wait(s(3)).terminate(1, ms(10)), 1);
    ask_unforced(script.wait(s(8)), Goal::Scale(2));
    assert!(!script.wait(s(5)).serving().contains(&1), "the ignored spare was filled");
}

#[test]
fn an_ignored_spare_is_not_filled_after_the_coordinators_restart_during_the_next_hops_outage() {
    let mut script = tier_with_a_firewall(1, 3, &[1]);
    script.wait(s(2));
    [0, 2].into_iter().for_each(|instance| ignore(&mut script, instance));
    script.wait(s(3)).now(&COORDINATORS, Harm::Crash, ms(100));
    ask_unforced(script.wait(s(8)), Goal::Scale(2));
    assert!(!script.wait(s(5)).serving().contains(&1), "the ignored spare was filled");
}

/// Three instances are growing to six, and each of the new ones has some slots.
fn half_grown() -> Script {
    let mut setup = Setup { threads: vec![1; 6], ..Setup::plain(1536) };
    setup.config.edge.routes.iter_mut().for_each(|route| route.via = NEXT_HOPS[..2].into());
    let mut script = Script::silent(setup, 0);
    script.begin(Goal::Scale(3)).wait(s(3));
    script
        .world
        .request(script.world.leader(), Request::Begin { goal: Goal::Scale(6), force: false, key: None });
    assert!((0..5000).any(|_| script.wait(ms(1) / 10).serving().len() == 6));
    assert!(script.outcome().is_none());
    script
}

/// As when the switch that carries its answers is frozen. Workers report its return at different times, and for that moment
/// the later ones seem to be ignored.
#[test]
fn a_scale_ends_evenly_though_a_next_hop_answers_nobody_for_a_second() {
    let ends = [700, 800, 900, 1000, 1100, 1200].map(|lasts_ms| {
        let mut script = half_grown();
        script.world.afflict(0, ferry_sim::fault::Ailment::Mute, ms(lasts_ms));
        (script.wait(s(8)).outcome(), shares(&script))
    });
    assert_eq!(ends, [(); 6].map(|()| (Some(Outcome::Complete), vec![256; 6])));
}

#[test]
fn a_scale_waits_only_a_while_for_an_instance_that_has_lost_a_next_hop() {
    let mut script = half_grown();
    ignore(script.now(&CONTROL_PLANE[3..], Harm::Freeze, ms(900)), 5);
    assert_eq!(script.wait(s(3)).outcome(), None);
    assert_eq!(script.wait(s(3)).outcome(), Some(Outcome::Complete));
    assert!(shares(&script)[5] < 256);
}

#[test]
fn a_scale_that_a_long_stall_leaves_uneven_says_so_and_is_made_up_for() {
    let mut script = half_grown();
    let at = script.world.nodes.iter().position(|node| worker(5) == node.id.into()).unwrap();
    script.now(&CONTROL_PLANE[3..], Harm::Freeze, ms(900));
    let delay = std::mem::replace(&mut script.world.nodes[at].paths[1].delay, s(10));
    script.wait(s(8));
    let scale =
        script.world.cluster().operations.iter().find(|it| it.goal == Goal::Scale(6)).unwrap().clone();
    assert!(scale.reason.is_some_and(|it| it.contains("instance 5 could take no more slots")));
    assert!(shares(&script)[5] < 256);
    script.world.nodes[at].paths[1].delay = delay;
    assert_eq!(shares(script.wait(s(20))), [256; 6]);
}

#[test]
fn nor_is_it_filled_after_either_restart_though_it_is_the_only_spare() {
    for does_spare_restart in [true, false] {
        let mut script = tier_with_a_firewall(1, 2, &[1]);
        ignore(script.wait(s(2)), 0);
        match does_spare_restart {
            true => ignore(script.wait(s(3)).terminate(1, ms(10)), 1),
            false => _ = script.wait(s(3)).now(&COORDINATORS, Harm::Crash, ms(100)),
        }
        assert!(matches!(ask_unforced(script.wait(s(8)), Goal::Scale(2)), Response::Rejected(_)));
    }
}

/// Instance 1 is away as the outage begins, and comes back behind a firewall. Returns who serves after a growth.
fn grow_after_a_spare_has_joined_in_an_outage(instances: u16) -> Vec<u16> {
    let mut script = tier_with_a_firewall(1, instances.into(), &[]);
    script.terminate(1, s(4)).wait(s(1));
    (0..instances).for_each(|instance| ignore(&mut script, instance));
    ask_unforced(script.wait(s(10)), Goal::Scale(2));
    script.wait(s(5)).serving()
}

#[test]
fn a_spare_that_joins_during_a_next_hops_outage_is_filled_last() {
    assert_eq!(grow_after_a_spare_has_joined_in_an_outage(3), [0, 2]);
}

// Known issue: journal/bugs/ignored-in-outage.md
#[test]
#[should_panic(expected = "the ignored spare was filled")]
fn an_ignored_spare_that_joins_during_the_outage_is_not_filled_though_it_is_the_only_one() {
    assert!(grow_after_a_spare_has_joined_in_an_outage(2) == [0], "the ignored spare was filled");
}
