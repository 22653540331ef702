//! A network outage ends no connection, and a death is still failed over.

use std::time::Duration;

use ferry_sim::fault::{Cue, Harm, Site, Way};
use ferry_sim::traffic::CLIENT;
use ferry_sim::{Defect, Promise, Setup, ms};
use ferry_wire::api::Goal;
use ferry_wire::failover::{FailoverHold, HoldReason};
use ferry_wire::{InstanceId, SlotId, SwitchId};

use crate::script::*;

/// So many instances serve under traffic, with two slots each.
fn tier(serving: u16, spares: u16) -> Script {
    tier_of(serving, vec![1; usize::from(serving + spares)])
}

fn tier_of(serving: u16, threads: Vec<u16>) -> Script {
    let mut script = Script::with(Setup { threads, ..Setup::plain(2 * u32::from(serving)) });
    script.begin(Goal::Scale(serving)).skip(s(2));
    assert_eq!(
        script.serving().len(),
        usize::from(script.world.setup.threads[..serving.into()].iter().sum::<u16>())
    );
    script
}

fn workers(instances: std::ops::Range<u16>) -> Vec<Site> {
    instances.map(worker).collect()
}

impl Script {
    fn sites(&self) -> Vec<Site> {
        self.world.nodes.iter().map(|node| node.id.into()).chain([Site::Log]).collect()
    }

    /// Takes down the link of each of these hosts.
    fn unplug(&mut self, hosts: &[Site], lasts: Duration) -> &mut Self {
        let harm = Harm::Cut { others: self.sites(), way: Way::Both, severs: STALLS };
        hosts.iter().for_each(|&host| _ = self.now(&[host], harm.clone(), lasts));
        self
    }

    /// The checker sees to it that no flow is reset or remapped, and no accepted packet lost, unless a worker is fenced.
    #[track_caller]
    fn keeps_every_flow(&mut self, span: Duration) {
        let owners = self.world.cluster().holdings.clone();
        self.expect_of(&["fenced"], span, &[]);
        assert_eq!(self.world.cluster().holdings, owners);
        assert_eq!(self.hold(), None);
        assert!(self.world.setup.busy_slots.iter().all(|slot| self.servers(slot.0).len() == 1));
        self.end();
    }

    fn hold(&mut self) -> Option<FailoverHold> {
        self.leaders_view().failover_held
    }
}

#[test]
fn every_instance_is_cut_off_and_no_flow_ends() {
    for (instances, seconds) in [(1, 3), (1, 60), (2, 3), (2, 60), (4, 20)] {
        tier(instances, 0).unplug(&workers(0..instances), s(seconds)).keeps_every_flow(s(seconds + 3));
    }
}

#[test]
fn forty_instances_are_cut_off_and_forty_serve_afterwards() {
    for seconds in [3, 20] {
        tier(40, 0).unplug(&workers(0..40), s(seconds)).keeps_every_flow(s(seconds + 3));
    }
}

#[test]
fn most_instances_are_cut_off_for_twenty_seconds() {
    tier(4, 0).unplug(&workers(1..4), s(20)).keeps_every_flow(s(23));
    tier(3, 4).unplug(&workers(0..3), s(20)).keeps_every_flow(s(23));
}

/// Some instances crash, and B alone stays down. Four leases later, more packets come for it than a switch can store.
/// Returns what the checker objects to by the time that B's slots must have a successor.
fn flood_one_that_stays_down(crashing: &[Site], delays_the_fence: bool) -> Vec<Promise> {
    let mut script = tier(2, 0);
    script.configure(|config| config.limits.switch_store.0 = 128 << 10).wait(s(1));
    let slot = (0..4).find(|&slot| script.servers(slot) == [B]).unwrap();
    script.now(crashing, Harm::Crash, ms(1600)).wait(ms(1500));
    let Site::Node(down) = B else { unreachable!() };
    script.world.heal(Some(down));
    if delays_the_fence {
        (0..3).for_each(|id| script.world.stall_switch_disk(SwitchId(id), s(9)));
    }
    // A flood needs a UDP flow, and the hosts may by chance have none open in that slot.
    script.wait(s(8)).world.traffic.open(SlotId(slot), true, false);
    let flooded = script.world.pace(10_000, |traffic, _| traffic.flood(SlotId(slot)));
    assert!(SWITCHES.iter().any(|&it| script.counter(it, "dropped_total") > 0), "no store has filled");
    let objections = flooded.err().into_iter().chain(script.run_on(ms(4500))).map(|it| it.promise).collect();
    assert_eq!(script.servers(slot), [A]);
    objections
}

#[test]
fn a_store_may_fill_in_the_grace_after_an_outage_but_not_so_long_after_a_single_death() {
    assert_eq!(flood_one_that_stays_down(&[A, B], false), []);
    assert!(flood_one_that_stays_down(&[B], true).contains(&Promise::NothingLost));
}

/// Most have failed within 2.4 s of the first.
#[test]
fn links_that_fail_one_after_another_end_no_flow() {
    for (instances, gap_ms) in [(2, 1000), (2, 1500), (3, 1200), (4, 500), (4, 800), (4, 1200), (12, 400)] {
        for phase in (0..4).map(|it| ms(130) * it) {
            let mut script = tier(instances, 0);
            let owners = script.skip(phase).world.cluster().holdings.clone();
            for host in workers(0..instances) {
                script.unplug(&[host], s(8)).wait(ms(gap_ms));
            }
            assert_eq!(script.wait(s(3)).world.cluster().holdings, owners, "{gap_ms} ms apart, {phase:?}");
            script.keeps_every_flow(s(8));
        }
    }
}

#[test]
fn the_first_of_several_deaths_in_a_row_is_failed_over_within_five_seconds() {
    let mut script = tier(12, 0);
    let slots_of = |script: &Script, host| Vec::from_iter((0..24).filter(|&it| script.servers(it) == [host]));
    let slots = slots_of(&script, A);
    for host in workers(0..5) {
        script.now(&[host], Harm::Crash, FOR_GOOD).wait(s(1));
    }
    let table = &script.world.cluster().table;
    assert!(slots.iter().all(|&it| table.slots[it as usize].owner.worker.instance() != InstanceId(0)));
}

/// The log stops just after the fence, so no successor is named until long after A is back.
// Known issue: journal/bugs/final-fence.md
#[test]
#[should_panic(expected = "A has dropped its flows")]
fn a_worker_that_returns_between_its_fence_and_its_successors_keeps_its_flows() {
    let mut script = tier(2, 0);
    script.unplug(&[A], s(4));
    while script.wait(Duration::from_micros(100)).world.cluster().fenced.is_empty() {}
    script.now(&[Site::Log], Harm::Crash, s(6)).wait(s(12));
    assert!(script.world.cluster().table.deaths.iter().all(|&it| it == 0), "A has dropped its flows");
}

#[test]
fn every_instance_can_send_and_not_receive() {
    let mut script = tier(3, 0);
    let deaf = Harm::Cut { others: script.sites(), way: Way::In, severs: BREAKS };
    script.now(&[A], deaf.clone(), s(6)).now(&[B, C], deaf, s(9)).keeps_every_flow(s(12));
}

#[test]
fn the_whole_network_is_cut_and_its_links_return_in_any_order() {
    let groups = [CONTROL_PLANE.to_vec(), SWITCHES.to_vec(), vec![A, B, C], vec![D]];
    for seconds in
        [[5, 5, 6, 6], [5, 5, 5, 12], [8, 5, 6, 11], [5, 8, 6, 11], [9, 9, 5, 12], [45, 45, 50, 46]]
    {
        let mut script = tier(4, 0);
        groups.iter().zip(seconds).for_each(|(hosts, lasts)| _ = script.unplug(hosts, s(lasts)));
        script.keeps_every_flow(s(seconds.into_iter().max().unwrap() + 4));
    }
}

#[test]
fn a_spare_that_is_back_before_the_only_owner_does_not_inherit() {
    tier(1, 1).unplug(&[A], s(9)).unplug(&[B], s(4)).keeps_every_flow(s(12));
}

#[test]
fn the_workers_of_the_only_instance_do_not_inherit_from_each_other() {
    let mut script = tier_of(1, vec![2]);
    let threads: Vec<_> = script.sites().into_iter().filter(|site| site.is_worker()).collect();
    script.unplug(&threads[..1], s(5)).unplug(&threads[1..], s(6)).keeps_every_flow(s(9));
}

#[test]
fn a_leader_that_starts_as_the_outage_ends_waits_for_the_last_instance() {
    let mut script = tier(4, 0);
    script.unplug(&[A, B, C], s(5)).unplug(&[D], s(13)).now(&COORDINATORS, Harm::Crash, s(6));
    script.keeps_every_flow(s(16));
}

#[test]
fn a_leader_that_is_elected_during_the_outage_holds_failover_back_too() {
    let mut script = tier(4, 0);
    script.unplug(&[A, B, C], s(12)).wait(s(3)).now(&[LEADER], Harm::Crash, s(5)).keeps_every_flow(s(12));
}

#[test]
fn every_host_is_paused_and_one_instance_wakes_last() {
    let mut script = tier(4, 0);
    script.now(&[A, B, C], Harm::Freeze, s(4)).now(&[D], Harm::Freeze, s(9));
    script.now(&SWITCHES, Harm::Freeze, s(5)).now(&COORDINATORS, Harm::Freeze, s(5)).keeps_every_flow(s(12));
}

#[test]
fn outages_that_recur_end_no_flow() {
    let mut script = tier(4, 0);
    for round in 0..12 {
        let (first, rest) = (worker(round % 4), workers(0..4));
        let rest: Vec<_> = rest.into_iter().filter(|&it| it != first).collect();
        script.unplug(&[first], s(2)).unplug(&rest, s(5)).wait(ms(5500 + 100 * u64::from(round)));
    }
    script.keeps_every_flow(s(3));
}

#[test]
fn an_outage_at_any_step_of_a_move_ends_no_flow() {
    for cue in [Cue::Held, Cue::HandingOver, Cue::Confirming, Cue::Released, Cue::TakenOver] {
        let mut script = Script::new();
        let harm = Harm::Cut { others: script.sites(), way: Way::Both, severs: STALLS };
        for (host, seconds) in [(A, 6), (B, 8), (C, 4)] {
            script.at(cue, host, harm.clone(), s(seconds));
        }
        script.grow().expect_of(&["fenced"], s(12), &[]).end();
    }
}

#[test]
fn one_death_or_a_racks_is_failed_over_within_five_seconds() {
    for (serving, spares, dead) in [(1, 1, 1), (2, 0, 1), (3, 0, 2), (6, 0, 3), (40, 0, 8)] {
        let mut script = tier(serving, spares);
        script.now(&workers(0..dead), Harm::Crash, FOR_GOOD).now(
            &[LEADER, SWITCHES[0]],
            Harm::Crash,
            FOR_GOOD,
        );
        script.wait(s(5));
        assert!((0..2 * u32::from(serving)).all(|slot| script.servers(slot).len() == 1), "{serving}");
    }
}

#[test]
fn a_death_just_after_an_outage_is_failed_over_within_five_seconds() {
    let mut script = tier(4, 0);
    script.unplug(&workers(0..4), s(3)).wait(s(5)).now(&[A], Harm::Crash, FOR_GOOD).wait(s(5));
    assert_eq!(script.serving(), [1, 2, 3]);
}

#[test]
fn an_outage_of_the_switches_alone_does_not_put_off_a_failover() {
    let mut script = tier(4, 0);
    script.now(&SWITCHES, cut(&workers(0..4)), s(2)).now(&[A], Harm::Crash, FOR_GOOD).wait(s(5));
    assert_eq!(script.serving(), [1, 2, 3]);
}

#[test]
fn an_instance_that_dies_in_an_outage_is_failed_over_after_the_grace() {
    let mut script = tier(4, 0);
    script.unplug(&workers(0..4), s(3)).now(&[A], Harm::Crash, FOR_GOOD).expect_of(&["fenced"], s(12), &[]);
    script.wait(s(3));
    assert_eq!(script.serving(), [1, 2, 3]);
    script.end();
}

#[test]
fn most_instances_die_and_the_survivors_inherit_after_thirty_seconds() {
    let mut script = tier(5, 0);
    script.now(&workers(0..3), Harm::Crash, FOR_GOOD).wait(s(11));
    let hold = script.hold().unwrap();
    assert_eq!((hold.instances, hold.reason), ((0..3).map(InstanceId).collect(), HoldReason::Outage));
    assert!(matches!(hold.remaining_s, Some(20 | 21)), "{:?}", hold.remaining_s);
    script.expect_of(&["fenced"], s(19), &[]).wait(s(2));
    assert_eq!((script.serving(), script.hold()), (vec![3, 4], None));
    script.end();
}

#[test]
fn the_status_says_that_the_only_instance_has_no_successor() {
    let hold = tier(1, 0).unplug(&[A], s(10)).wait(s(4)).hold().unwrap();
    assert_eq!(
        hold.to_string(),
        "failover is held back for instance 0; no other instance can take the slots"
    );
}

/// Half of the switches are enough to call a worker lost, and too few to store its fence.
fn tier_with_half_of_its_switches_dead(switches: u16) -> Script {
    let mut setup = Setup::plain(4);
    setup.config.switches = switches;
    let mut script = Script::silent(setup, 0);
    script.grow().wait(s(2)).world.traffic.switches = vec![SwitchId(switches - 1)];
    script.now(&SWITCHES[..usize::from(switches / 2)], Harm::Crash, s(20)).skip(s(2));
    script
}

#[test]
fn a_worker_keeps_its_flows_while_too_few_witnesses_run_to_name_a_successor() {
    for switches in [2, 4] {
        let mut script = tier_with_half_of_its_switches_dead(switches);
        let flows = Vec::from_iter((0..4).map(|slot| script.world.traffic.open(SlotId(slot), true, true)));
        script.wait(ms(100)).unplug(&[A], s(4)).expect_of(&["fenced"], s(7), &[]);
        flows.iter().for_each(|&flow| script.world.traffic.talk(flow, CLIENT));
        assert!(!script.leaders_view().quorum.can_fail_over);
        script.keeps_every_flow(s(15));
    }
}

#[test]
fn a_dead_one_is_failed_over_once_the_dead_witness_is_back_or_forgotten() {
    let mut script = tier_with_half_of_its_switches_dead(2);
    assert_eq!(script.now(&[A], Harm::Crash, FOR_GOOD).wait(s(5)).hold().unwrap().instances, [InstanceId(0)]);
    assert!(script.forget(0).wait(s(3)).servers(0).len() == 1 && !script.world.cluster().has_orphans());
    assert_eq!(script.serving(), [1, 2]);

    let mut script = tier_with_half_of_its_switches_dead(2);
    assert_eq!(script.now(&[A], Harm::Crash, FOR_GOOD).wait(s(23)).serving(), [1, 2]);
}

#[test]
fn every_instance_dies_and_is_replaced_at_another_address() {
    let mut script = tier(2, 0);
    script.world.setup.other_port_percent = 100;
    script.now(&[A, B], Harm::Crash, s(4)).wait(s(6));
    assert!((0..4).all(|slot| script.servers(slot).len() == 1));
    script.end();
}

/// TCP has backed off, so only the switches can tell the leader in time that the worker is back.
#[test]
fn one_instance_that_is_cut_off_for_a_second_and_a_half_keeps_its_flows() {
    for phase in (0..500).step_by(25).map(ms) {
        let mut script = Script::new();
        let harm = Harm::Cut { others: COORDINATORS.into(), way: Way::Both, severs: STALLS };
        script.wait(phase).now(&[A], harm, s(3)).unplug(&[A], ms(1500)).keeps_every_flow(s(4));
    }
}

#[test]
fn a_tier_that_takes_an_outage_for_deaths_breaks_the_budget_for_availability() {
    let mut script = Script::with(Setup { defect: Some(Defect::OneSuspectAtATime), ..Setup::plain(2) });
    let broken = script.unplug(&[B, C], s(4)).wait(ms(750)).unplug(&[A], s(3)).run_on(s(3));
    assert_eq!(broken.iter().map(|it| it.promise).collect::<Vec<_>>(), [Promise::Available]);
}

#[test]
fn a_scale_during_an_outage_fences_nobody() {
    let mut script = tier(5, 1);
    script.unplug(&workers(0..3), s(22)).wait(s(4)).begin(Goal::Scale(6));
    assert_eq!(script.expect_of(&["fenced"], s(24), &[]).serving().len(), 6);
    script.end();
}

#[test]
fn nor_does_a_scale_after_which_most_switches_restart() {
    // This scene shows the bug only on links that use datagrams.
    let rings = on_rings().then_some(ferry_sim::Rings { bytes: 0, ..ferry_sim::Rings::PLAIN });
    let mut script = Script::with(Setup { threads: vec![1; 6], rings, ..Setup::plain(10) });
    assert_eq!(script.begin(Goal::Scale(5)).skip(s(2)).serving().len(), 5);
    script.unplug(&workers(0..3), s(22)).wait(s(4)).begin(Goal::Scale(6)).wait(s(2));
    script.now(&SWITCHES[..1], Harm::Crash, ms(100)).wait(s(2)).now(&SWITCHES[1..2], Harm::Crash, ms(100));
    script.expect_of(&["fenced"], s(20), &[]);
}

// Known issue: journal/bugs/diluted-by-restart.md
#[test]
#[should_panic(expected = "log: fenced")]
fn nor_does_one_after_which_the_coordinators_restart_too() {
    let mut script = Script::silent(Setup { threads: vec![1; 6], ..Setup::plain(30) }, 0);
    script.begin(Goal::Scale(5)).skip(s(5)).unplug(&workers(0..3), s(22)).begin(Goal::Scale(6)).wait(s(4));
    script.now(&[SWITCHES, COORDINATORS].concat(), Harm::Crash, ms(100)).expect_of(&["fenced"], s(20), &[]);
}

/// The spare is filled before any node has missed an instance.
#[test]
fn nor_does_a_scale_just_as_the_outage_begins() {
    for after in [0, 200, 500].map(ms) {
        let mut script = Script::silent(Setup { threads: vec![1; 6], ..Setup::plain(30) }, 0);
        script
            .begin(Goal::Scale(5))
            .skip(s(5))
            .unplug(&workers(0..3), s(22))
            .wait(after)
            .begin(Goal::Scale(6));
        assert_eq!(script.wait(ms(900) - after).serving().len(), 6, "{}", script.world.transcript);
        script.expect_of(&["fenced"], s(24), &[]).end();
    }
}

#[test]
fn instances_that_have_died_are_failed_over_after_thirty_seconds_though_switches_restart() {
    let mut script = tier(5, 1);
    script.now(&workers(0..3), Harm::Crash, FOR_GOOD).wait(s(4)).begin(Goal::Scale(6)).wait(s(2));
    assert_eq!(script.serving().len(), 6);
    SWITCHES.iter().for_each(|&it| _ = script.now(&[it], Harm::Crash, ms(100)).wait(s(2)));
    assert_eq!(script.expect_of(&["fenced"], s(18), &[]).wait(s(2)).serving(), [3, 4, 5]);
}

/// One switch of two misses the workers, so only the leader can renew, and its renewals do not reach the spares.
#[test]
fn a_worker_keeps_its_flows_while_no_other_can_get_a_lease() {
    let mut setup = Setup::plain(1);
    setup.config.switches = 2;
    let mut script = Script::silent(setup, 0);
    script.skip(s(3)).now(&[A], Harm::Freeze, ms(2600));
    script.spare_the_witnesses().now(&SWITCHES[..1], cut(&[[A, B, C], COORDINATORS].concat()), s(4));
    script.now(&COORDINATORS, mute(&[B, C], STALLS), s(4)).keeps_every_flow(s(8));
}

/// TCP backs off all through the gap, so the leader hears nothing between the cuts.
#[test]
fn an_instance_that_is_cut_off_twice_for_a_second_and_a_half_keeps_its_flows() {
    for (phase, gap) in (0..500).step_by(50).flat_map(|phase| [200, 300, 400].map(|gap| (ms(phase), ms(gap))))
    {
        let mut script = Script::new();
        let harm = Harm::Cut { others: COORDINATORS.into(), way: Way::Both, severs: STALLS };
        script.wait(phase).now(&[A], harm, s(6)).unplug(&[A], ms(1500)).wait(ms(1500) + gap);
        script.unplug(&[A], ms(1500)).keeps_every_flow(s(5));
    }
}

#[test]
fn a_worker_keeps_its_flows_while_most_witnesses_cannot_write() {
    let mut script = tier(2, 0);
    script.stall_disks(&[0, 1], s(10)).unplug(&[A], ms(3500)).keeps_every_flow(s(14));
}

#[test]
fn a_leader_that_hears_no_instance_gives_way_to_a_follower_that_does() {
    let mut script = tier(2, 1);
    script.now(&[LEADER], cut(&[A, B, C]), FOR_GOOD).wait(s(4));
    assert_eq!(script.begin(Goal::Scale(3)).wait(s(2)).serving(), [0, 1, 2], "nobody has taken over");
    script.end();
}

#[test]
fn so_it_does_if_the_instances_have_all_restarted() {
    let mut script = tier(2, 1);
    script.now(&[LEADER], cut(&[A, B, C]), FOR_GOOD).now(&[A, B, C], Harm::Crash, ms(100)).wait(s(6));
    assert!((0..4).all(|slot| script.servers(slot).len() == 1), "nobody has taken over");
    script.end();
}

/// The witnesses take over a second to store the successors, at each phase of the tests of their disks.
#[test]
fn slow_disks_depose_no_leader_that_has_yet_to_tell_of_successors() {
    for phase in (0..1250).step_by(125) {
        let mut script = Script::silent(ferry_sim::Setup::plain(1), 0);
        let placed = script.wait(s(3) + ms(phase)).now(&[A], Harm::Crash, FOR_GOOD).world.cluster().placed;
        while script.wait(Duration::from_micros(10)).world.cluster().placed == placed {}
        let terms = |script: &Script| COORDINATORS.map(|it| script.counter(it, "term"));
        let before = terms(&script);
        script.stall_disks(&[0, 1, 2], ms(1300)).run_on(s(3));
        assert_eq!((script.servers(0), terms(&script)), (vec![B], before));
    }
}

#[test]
fn a_witness_that_cannot_write_counts_as_such_though_it_still_hears_the_worker() {
    let mut script = tier(2, 0);
    let others = [&COORDINATORS[..], &SWITCHES[..2]].concat();
    script.stall_disks(&[1, 2], s(10)).now(&[A], cut(&others), s(4)).keeps_every_flow(s(14));
}
