//! What a stall leaves behind is no overload, and must not become one.

use super::*;

/// The autoscaler keeps workers at 70 to 77%, by a measure that leaves out what turns cost.
#[test]
fn a_stall_sheds_nothing_for_a_worker_that_can_carry_what_it_is_offered() {
    for (load, stall) in [(0.75, ms(300)), (0.85, s(1))] {
        let mut script = Script::with(setup());
        script.offer(load, EVEN).wait(ms(300)).now(&[A], Harm::Freeze, stall).wait(s(10));
        assert_eq!(script.shed(), 0, "shed after a stall of {stall:?}, at {load}");
        script.finish();
    }
}

/// The worker needs a fifth of its core, and has a twentieth for a moment while it works off a backlog. It was frozen, or
/// cut off.
#[test]
fn a_short_wait_for_the_core_behind_a_stalls_backlog_sheds_nothing() {
    let cases = [false, true].into_iter().flat_map(|is_cut| [0, 100, 200].map(|after| (is_cut, after)));
    let shed = cases.map(|(is_cut, after)| {
        let mut script = Script::with(setup());
        script.offer(0.2, EVEN).wait(ms(300)).world.checker.allow_any_delay();
        let harm = if is_cut { cut(&SWITCHES) } else { Harm::Freeze };
        script.now(&[A], harm, ms(1800)).wait(ms(1800 + after));
        let shed = script.share_core(A, 5).wait(ms(200)).share_core(A, 100).wait(s(2)).shed();
        script.finish();
        shed
    });
    assert_eq!(shed.collect::<Vec<_>>(), [0; 6], "shed behind a stall's backlog");
}

/// A fault's backlog puts shedding off, but not for good, however slight the overload.
#[test]
fn a_core_that_stays_too_small_after_a_stall_is_shed_for() {
    for load in [0.52, 0.9] {
        let mut script = Script::with(setup());
        script.offer(0.4, EVEN).wait(ms(300)).world.checker.allow_any_delay();
        script.now(&[A], Harm::Freeze, s(1)).wait(s(1)).share_core(A, 50).offer(load, EVEN).wait(s(5));
        script.world.checker.longest_delay = Duration::ZERO;
        let longest = script.wait(ms(500)).world.checker.longest_delay;
        assert!(longest < ms(250), "{longest:?} at {load}");
        script.finish();
    }
}

/// If each fault made the whole queue a fault's, it would have to double again each time.
#[test]
fn so_is_one_whose_faults_keep_coming() {
    let mut script = Script::with(setup());
    script.share_core(A, 50).offer(0.7, EVEN).wait(ms(500)).world.checker.allow_any_delay();
    (0..15).for_each(|_| _ = script.now(&[A], cut(&SWITCHES), ms(500)).wait(ms(1500)));
    let longest = script.world.checker.longest_delay;
    assert!(longest < s(4), "{longest:?} on a small core whose faults keep coming");
}

/// A slight overload would take seconds to make the queue half as long again as the stall left it.
#[test]
fn an_overload_that_follows_a_stall_soon_has_a_short_queue() {
    for before in [300, 303, 306, 309].map(ms) {
        let mut script = Script::with(setup());
        script.offer(0.7, EVEN).wait(before).now(&[A], Harm::Freeze, s(1)).wait(ms(1150));
        script.offer(1.05, EVEN).wait(s(2)).world.checker.longest_delay = Duration::ZERO;
        let longest = script.wait(ms(500)).world.checker.longest_delay;
        assert!(longest < ms(250), "{longest:?}, two seconds into an overload that followed a stall");
        script.finish();
    }
}

/// The queue shrinks by the little that the worker has to spare, and is shed only once its grace has run out.
// Known issue: journal/bugs/stall-sheds.md
#[test]
#[should_panic(expected = "three seconds after a stall")]
fn the_queue_that_a_stall_leaves_at_a_nearly_full_worker_is_soon_short() {
    let mut script = Script::with(setup());
    script.offer(0.9, EVEN).wait(ms(300)).now(&[A], Harm::Freeze, s(1)).wait(s(4));
    script.world.checker.longest_delay = Duration::ZERO;
    let longest = script.wait(ms(500)).world.checker.longest_delay;
    assert!(longest < ms(250), "{longest:?}, three seconds after a stall");
    script.finish();
}

/// Nothing may be shed for a worker that is cut off, so there are 6 s of work when the cut ends.
#[test]
fn a_packet_that_comes_long_after_a_fault_does_not_wait_behind_its_backlog() {
    let mut setup = setup();
    setup.config.timing.lease = ms(500);
    let mut script = Script::with(setup);
    script.now(&[A], cut(&SWITCHES), s(3)).offer(2.0, EVEN).wait(s(3)).offer(0.0, EVEN);
    script.world.run_for(s(8)).unwrap_or_else(|violation| panic!("behind a fault's backlog: {violation}"));
}

/// The same with a backlog that came no faster than the worker works it off, so that it is never late enough to be shed.
// Known issue: journal/bugs/stall-sheds.md
#[test]
#[should_panic(expected = "behind a backlog that is not shed: BoundedPause")]
fn nor_does_it_wait_behind_a_backlog_that_is_not_shed() {
    let mut setup = setup();
    setup.config.timing.lease = ms(500);
    let mut script = Script::with(setup);
    script.now(&SWITCHES[..1], cut(&[A]), s(4)).offer(1.0, [1, 0, 0]).wait(s(4)).offer(0.0, EVEN);
    let verdict = script.world.run_for(s(6));
    verdict.unwrap_or_else(|violation| panic!("behind a backlog that is not shed: {violation}"));
}

#[test]
fn a_worker_that_keeps_stalling_in_a_steep_overload_has_a_bounded_queue() {
    let mut script = Script::with(setup());
    script.offer(4.0, EVEN).world.checker.allow_any_delay();
    (0..15).for_each(|_| _ = script.wait(ms(200)).now(&[A], Harm::Freeze, ms(20)));
    let longest = script.world.checker.longest_delay;
    assert!(longest < s(1), "{longest:?} in an overload with gaps");
}

#[test]
fn the_queue_of_a_worker_that_has_a_sliver_of_a_core_stays_short() {
    let mut script = Script::with(setup());
    script.share_core(A, 5).offer(0.055, EVEN).world.checker.allow_any_delay();
    let longest = script.wait(s(6)).world.checker.longest_delay;
    assert!(longest < ms(250), "{longest:?} on a twentieth of a core");
}

/// No ring holds its link's queue. If each got as much of the worker's time, the busiest link would bear all of the wait.
/// The longest deadline is 120 ms, the windows add 30, and an ack and a turn take a few more.
#[test]
fn full_rings_are_served_in_the_order_that_their_packets_came() {
    let mut script = Script::with(Setup { rings: Some(Rings { bytes: 4 << 10, ..Rings::PLAIN }), ..setup() });
    script.offer(2.0, [6, 5, 5]).wait(s(1)).world.checker.longest_delay = Duration::ZERO;
    let longest = script.wait(s(1)).world.checker.longest_delay;
    assert!(longest < ms(160), "{longest:?}");
    script.finish();
}

/// Datagrams cost a real worker far more than a ring. One that they overload keeps a queue of 60 ms, and its links
/// never get back to their rings, on which it would have time to spare.
#[test]
fn a_link_keeps_to_its_ring_though_its_queue_does_not_fit() {
    let mut script =
        Script::with(Setup { rings: Some(Rings { bytes: 16 << 10, ..Rings::PLAIN }), ..setup() });
    let by_datagram = |script: &Script| SWITCHES.map(|it| script.count(it, "bundled_packets_total", None));
    let before = by_datagram(script.offer(1.2, EVEN).wait(s(2)));
    assert_eq!(by_datagram(script.wait(s(1))), before, "a link is still off its ring");
    script.finish();
}

#[test]
fn packets_that_wait_for_room_in_a_ring_outlast_a_freeze_in_a_move() {
    for (victim, lasts) in [A, B, SWITCHES[0]].into_iter().flat_map(|it| [(it, ms(30)), (it, ms(300))]) {
        let mut script =
            Script::with(Setup { rings: Some(Rings { bytes: 2 << 10, ..Rings::PLAIN }), ..setup() });
        script.offer(1.6, UNEVEN).wait(ms(500));
        script.at(Cue::Reached(Moment::Granted), victim, Harm::Freeze, lasts).grow().wait(s(2)).finish();
    }
}

/// The backlog is so light that all of it is numbered, so no packet waits in a switch until the worker is back.
#[test]
fn a_backlog_that_fits_in_the_window_earns_as_much_grace_as_one_that_does_not() {
    let shed = [cut(&SWITCHES), Harm::Freeze].map(|harm| {
        let mut script = Script::with(Setup { packet_cost: us(3), ..setup() });
        script.offer(0.2, EVEN).wait(s(1)).world.checker.allow_any_delay();
        script.now(&[A], harm, ms(1800)).wait(ms(1799));
        assert_eq!(SWITCHES.map(|it| script.counter(it, "waiting_packets")), [0; 3]);
        // Everything on its host catches up at once.
        let shed = script.share_core(A, 2).wait(s(2)).share_core(A, 100).wait(s(1)).shed();
        assert!(script.reached(Branch::Overloaded));
        script.finish();
        shed
    });
    assert_eq!(shed, [0; 2]);
}

impl Script {
    /// So many times, the host takes the worker's core for 40 ms in the middle of a turn, and leaves it for as long.
    fn steal_core(&mut self, worker: Site, times: u32) -> &mut Self {
        self.world.checker.allow_any_delay();
        for _ in 0..times {
            self.world.nodes.iter_mut().find(|node| worker == node.id.into()).unwrap().stolen = ms(40);
            self.wait(ms(80));
        }
        self
    }
}

#[test]
fn short_stalls_in_a_row_shed_nothing_for_a_worker_that_can_carry_what_it_is_offered() {
    let shed = [false, true].map(|has_move| {
        let mut script = Script::with(setup());
        script.open_quiet_flows(22_000).offer(0.7, EVEN).wait(s(1));
        if has_move {
            script.grow();
        }
        let shed = script.steal_core(A, 10).wait(s(3)).shed();
        script.finish();
        shed
    });
    assert_eq!(shed, [0; 2], "shed for short stalls");
}

#[test]
fn short_stalls_that_never_end_leave_a_short_queue() {
    let mut script = Script::with(setup());
    let at_first = script.offer(0.8, EVEN).wait(s(1)).steal_core(A, 50).world.checker.longest_delay;
    script.world.checker.longest_delay = Duration::ZERO;
    let later = script.steal_core(A, 25).world.checker.longest_delay;
    assert!(at_first < ms(700) && later < ms(250), "{at_first:?}, and then {later:?}");
}

#[test]
fn a_window_that_a_long_path_has_stretched_shrinks_once_the_path_is_short() {
    let mut script = Script::with(setup());
    let set_delay = |script: &mut Script, delay| {
        script.world.nodes.iter_mut().find(|node| A == node.id.into()).unwrap().fabric_delay = delay
    };
    script.world.checker.allow_any_delay();
    set_delay(&mut script, ms(150));
    script.offer(0.6, EVEN).wait(s(3)).offer(0.0, EVEN).wait(ms(800));
    set_delay(&mut script, Duration::ZERO);
    script.wait(ms(500)).world.checker.longest_delay = Duration::ZERO;
    let longest = script.offer(4.0, EVEN).wait(s(1)).world.checker.longest_delay;
    assert!(longest < ms(250), "{longest:?}");
}

// Known issue: journal/bugs/stalls-break-bound.md
#[test]
#[should_panic(expected = "amid short stalls")]
fn short_stalls_that_never_end_delay_no_packet_by_over_250_ms() {
    let mut script = Script::with(setup());
    let longest = script.offer(0.8, EVEN).wait(s(1)).steal_core(A, 50).world.checker.longest_delay;
    assert!(longest < ms(250), "{longest:?} amid short stalls");
}

/// It freezes before it has sent what its last turn made, so its first word afterwards still says that it is overloaded.
#[test]
fn an_overload_before_a_freeze_sheds_nothing_that_came_during_it() {
    for (before, lasts) in (150..400).step_by(25).flat_map(|it| [(it, 80), (it, 115)]) {
        let mut setup = Setup { packet_cost: us(150), threads: vec![1, 1], ..Setup::plain(4) };
        (setup.config.switches, setup.config.limits.switch_store) = (2, ByteSize::kib(128));
        let mut script = Script::with(setup);
        script.world.surge(Some(us(75)), &[1, 1]);
        script.wait(ms(before)).at(Cue::Held, A, Harm::Freeze, ms(lasts)).grow().wait(ms(400));
    }
}
