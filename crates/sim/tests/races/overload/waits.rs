//! An accepted packet waits 250 ms at most, whatever takes its worker's time.

use super::*;

impl Script {
    pub(super) fn share_core(&mut self, worker: Site, percent: u32) -> &mut Self {
        self.world.nodes.iter_mut().find(|node| worker == node.id.into()).unwrap().core_percent = percent;
        self
    }
}

#[test]
fn the_queue_of_a_worker_that_shares_its_core_stays_short() {
    // The checker fails any packet that takes over 250 ms.
    Script::with(setup()).share_core(A, 50).offer(0.65, EVEN).wait(s(3)).finish();
}

#[test]
fn so_does_that_of_one_that_is_offered_nearly_twice_what_its_share_carries() {
    Script::with(setup()).share_core(A, 50).offer(0.9, EVEN).wait(s(2)).finish();
}

#[test]
fn so_does_that_of_one_that_is_offered_twice_what_its_whole_core_carries() {
    Script::with(setup()).share_core(A, 70).offer(2.0, EVEN).wait(s(2)).finish();
}

#[test]
fn so_does_that_of_one_that_is_offered_three_times_what_a_small_share_carries() {
    let mut script = Script::with(setup());
    script.share_core(A, 30).offer(0.9, EVEN);
    script.world.run_for(s(2)).unwrap_or_else(|violation| panic!("on a small share of a core: {violation}"));
}

#[test]
fn a_worker_that_is_shed_for_on_a_shared_core_can_be_relieved() {
    let mut script = Script::with(setup());
    script.open_quiet_flows(22_000).share_core(A, 50).offer(0.7, EVEN).wait(s(1)).grow().wait(s(2));
    assert!(script.world.cluster().running().is_none());
    script.finish();
}

/// What is shed if a source at this load has half of its core for a while, from so far into a move. The checker bounds the delay.
fn shed_for_a_crowded_source(load: f64, after: Duration, lasts: Duration) -> u64 {
    let mut script = Script::with(setup());
    script.open_quiet_flows(22_000).offer(load, EVEN).wait(s(1));
    script.grow().wait(after).share_core(A, 50).wait(lasts);
    assert!(script.world.cluster().running().is_some());
    // By then all that came while it was crowded has passed the longest deadline, and the windows.
    let shed = script.share_core(A, 100).wait(ms(150)).shed();
    assert_eq!(script.wait(s(2)).shed(), shed, "shed once the core was back");
    script.finish();
    shed
}

/// As on a full machine, where the new workers take time from the old while they are being filled.
#[test]
fn a_rescale_that_crowds_its_sources_core_sheds_nothing_that_can_keep_its_deadline() {
    assert_eq!(shed_for_a_crowded_source(0.8, ms(20), ms(150)), 0);
}

/// Of what half of the core cannot carry in 450 ms, 86 ms of its work may wait: a source's deadline, and the windows.
#[test]
fn one_that_crowds_it_for_longer_sheds_only_what_the_core_cannot_carry() {
    for (load, after) in [(0.8, 20), (0.9, 10), (0.9, 20), (0.9, 30)] {
        let most = CARRIES * ((load + BACKGROUND - 0.5) * 0.45 - 0.5 * 0.086);
        let shed = shed_for_a_crowded_source(load, ms(after), ms(450));
        assert!((shed as f64) < most, "{shed} were shed at {load}, and {most} could not be carried");
    }
}

/// The first packet that was shed for a source once cut its deadline from 113 to 56 ms, and half of the queue went with it.
#[test]
fn a_source_that_has_just_become_overloaded_keeps_its_queue() {
    let mut script = Script::with(setup());
    script.open_quiet_flows(22_000).offer(0.8, EVEN).wait(s(1)).grow().wait(ms(20)).share_core(A, 50);
    assert!((0..1000).any(|_| script.wait(ms(1)).shed() > 0));
    let shed = script.wait(ms(40)).shed();
    assert!((shed as f64) < CARRIES * 0.8 * 0.04, "{shed} were shed, which is more than came meanwhile");
}

/// What is shed, and the longest delay, if the source is left with a quarter of its core for good.
fn crowd_a_source_for_good() -> (u64, Duration) {
    let mut script = Script::with(setup());
    script.open_quiet_flows(22_000).offer(0.8, EVEN).wait(s(1)).world.checker.allow_any_delay();
    script.grow().wait(ms(20)).share_core(A, 25).wait(s(4));
    (script.shed(), script.world.checker.longest_delay)
}

#[test]
fn the_queue_of_a_source_that_stays_crowded_is_bounded() {
    let (_, longest) = crowd_a_source_for_good();
    assert!(longest < s(2), "{longest:?}");
}

// Known issue: journal/bugs/crowded-rescale.md
#[test]
#[should_panic(expected = "shed for a rescale that crowded")]
fn a_rescale_that_crowds_its_sources_core_for_long_sheds_nothing() {
    assert_eq!(crowd_a_source_for_good().0, 0, "shed for a rescale that crowded its source's core");
}

#[test]
fn a_core_that_is_crowded_during_a_move_delays_no_packet_by_over_250_ms() {
    let longest = |has_move, after| {
        let mut script = Script::with(setup());
        script.open_quiet_flows(22_000).offer(0.8, EVEN).wait(s(1)).world.checker.allow_any_delay();
        if has_move {
            script.grow();
        }
        script.wait(ms(after)).share_core(A, 50).wait(s(3)).world.checker.longest_delay
    };
    let [without, with] = [false, true]
        .map(|has_move| [10, 20, 30].map(|after| longest(has_move, after)).into_iter().max().unwrap());
    assert!(without < ms(250), "{without:?} with no move");
    assert!(with < ms(250), "a core was crowded during a move: {with:?}, not {without:?}");
}

#[test]
fn an_answer_that_came_at_once_is_not_refused_for_the_tiers_own_queue() {
    let mut setup = setup();
    setup.config.timeouts.udp = setup.config.timeouts.dns_ntp;
    let mut script = Script::silent(setup, 0);
    (0..16).for_each(|slot| _ = script.world.traffic.open(SlotId(slot), true, true));
    script.world.checker.allow_any_delay();
    script.wait(s(1)).share_core(A, 25).offer(1.0, EVEN).wait(s(5));
    (0..16).for_each(|slot| script.world.traffic.knock(SlotId(slot), false, true));
    script.offer(0.25, EVEN).wait(s(32));
    assert_eq!(script.count(A, "refused_total", None), 0, "prompt answers were refused");
}

/// The longest delay when a worker that is offered 2.7 times what it carries is drained, early or late in that.
fn longest_delay_in_an_overloaded_drain(is_mute: bool) -> Duration {
    let delays = [100, 300, 1000].map(|after| {
        let mut script = Script::with(Setup { packet_cost: us(100), ..Setup::plain(1) });
        if is_mute {
            script.silence_the_next_hop();
        }
        script.offer(2.7, EVEN).wait(ms(after)).begin(Goal::Drain(InstanceId(0)));
        let violations = script.run_on(s(1));
        assert!(violations.iter().all(|it| it.to_string().starts_with("BoundedPause")), "{violations:?}");
        assert!(script.reached(Branch::Flipped));
        script.world.checker.longest_delay
    });
    delays.into_iter().max().unwrap()
}

/// The worker is idle for as long as it holds its one slot, and what is accepted meanwhile all goes to the destination.
#[test]
fn shedding_goes_on_through_a_hold() {
    let mut script = Script::with(Setup { packet_cost: us(100), ..Setup::plain(1) });
    script.silence_the_next_hop().offer(2.0, EVEN).wait(s(1)).begin(Goal::Drain(InstanceId(0)));
    while !script.servers(0).is_empty() {
        script.wait(us(500));
    }
    let before = script.shed();
    let shed = script.wait(ms(25)).shed() - before;
    assert!(shed > 220, "{shed} of 500 packets were shed during a hold");
    script.wait(ms(300)).finish();
}

#[test]
fn a_hold_that_waits_out_its_deadline_in_an_overload_delays_no_packet_by_over_250_ms() {
    let [answered, unanswered] = [false, true].map(longest_delay_in_an_overloaded_drain);
    assert!(answered < ms(250), "{answered:?} with no long hold");
    assert!(
        unanswered < ms(250),
        "a hold came on top of an overload's queue: {unanswered:?}, not {answered:?}"
    );
}

/// The longest delay if every worker has so much of a core, and slots go to and fro amid so many times what one carries.
fn longest_delay_in_overloaded_moves(core_percent: u32, times: f64) -> Duration {
    let mut script = Script::with(Setup { core_percent, ..setup() });
    script.offer(0.01 * times * f64::from(core_percent), EVEN).run_on(s(2));
    script.world.checker.longest_delay = Duration::ZERO;
    for instance in [0, 1, 2, 0] {
        script.begin(Goal::Drain(InstanceId(instance))).run_on(s(1));
    }
    assert!(script.reached(Branch::Flipped));
    script.world.checker.longest_delay
}

#[test]
fn an_overload_that_moves_to_a_shared_core_delays_no_packet_by_over_250_ms() {
    let [whole, shared] = [100, 50].map(|it| longest_delay_in_overloaded_moves(it, 2.0));
    assert!(whole < ms(250), "{whole:?} on whole cores");
    assert!(shared < ms(250), "a move handed an overload to a shared core: {shared:?}, not {whole:?}");
}

#[test]
fn nor_does_one_that_a_whole_core_would_carry() {
    let longest = longest_delay_in_overloaded_moves(50, 1.6);
    assert!(longest < ms(250), "a move handed a slighter overload to a shared core: {longest:?}");
}
