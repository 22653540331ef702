//! A crowded host, whose switches and workers read their packets only once in each of its ticks.

use super::*;

const TICK: Duration = ms(8);

/// Worker A serves all slots, and carries 10,000 packets a second. The hosts send a fifth of that.
fn crowded() -> Script {
    let mut script =
        Script::with(Setup { rings: Some(Rings::PLAIN), packet_cost: us(100), ..Setup::plain(16) });
    script.world.host_tick = TICK;
    script.world.surge(Some(us(500)), &[1, 1, 1]);
    script.skip(ms(500)).world.checker.longest_delay = Duration::ZERO;
    script
}

fn finish(script: &mut Script) {
    script.world.surge(None, &[1, 1, 1]);
    script.wait(ms(300)).end();
}

/// In how many of the next 80 milliseconds this node takes packets.
fn reads(script: &mut Script, site: Site) -> usize {
    let counts = Vec::from_iter((0..=80).map(|_| total(script.wait(ms(1)), &[site], "packets_total")));
    counts.windows(2).filter(|pair| pair[0] != pair[1]).count()
}

#[test]
fn nodes_read_once_a_tick_and_at_once_when_the_host_has_time_again() {
    let mut script = crowded();
    assert_eq!([SWITCHES[0], A].map(|site| reads(&mut script, site)), [10, 10]);
    let delay = script.wait(s(1)).world.checker.longest_delay;
    assert!(delay < TICK + ms(5), "{delay:?}");
    script.world.host_tick = Duration::ZERO;
    assert!([SWITCHES[0], A].into_iter().all(|site| reads(&mut script, site) > 25));
    finish(&mut script);
}

#[test]
fn a_store_that_would_not_hold_a_ticks_packets_keeps_the_nodes_from_waiting() {
    let mut script = crowded();
    script.configure(|config| config.limits.switch_store = ByteSize::kib(128)).wait(s(1));
    assert!([SWITCHES[0], A].into_iter().all(|site| reads(&mut script, site) > 25));
    finish(&mut script);
}

#[test]
fn a_scale_aborts_nothing_and_keeps_within_the_pause_while_the_tick_changes() {
    let mut script = crowded();
    for instances in [3, 1, 2] {
        script.begin(Goal::Scale(instances));
        for tick_ms in [8, 2, 8, 4, 0, 8].repeat(5) {
            script.wait(ms(35)).world.host_tick = ms(tick_ms);
        }
        assert_eq!(script.serving().len(), usize::from(instances));
    }
    assert!(!script.reached(Branch::AbortedAtDeadline));
    assert!(script.world.checker.longest_delay < ms(50), "{:?}", script.world.checker.longest_delay);
    finish(&mut script);
}

#[test]
fn either_party_may_die_in_the_pause() {
    for (cue, victim) in [(Cue::Held, A), (Cue::Held, B), (Cue::Released, A), (Cue::Released, B)] {
        let mut script = crowded();
        script.at(cue, victim, Harm::Crash, FOR_GOOD).grow().wait(s(6));
        assert!((0..16).all(|slot| matches!(script.servers(slot)[..], [owner] if owner != victim)));
        finish(&mut script);
    }
}

#[test]
fn an_overloaded_worker_carries_all_that_it_can_and_is_relieved_by_a_scale() {
    let mut script = crowded();
    script.world.surge(Some(us(50)), &[1, 1, 1]);
    let before = total(script.wait(s(2)), &[A], "packets_total");
    let carried = total(script.wait(s(1)), &[A], "packets_total") - before;
    assert!(carried > 9800, "{carried}");
    script.begin(Goal::Scale(3)).wait(s(3));
    assert_eq!(script.serving().len(), 3);
    assert!(script.world.checker.longest_delay < ms(250), "{:?}", script.world.checker.longest_delay);
    finish(&mut script);
}

/// The same in a large tier whose links are UDP. Each of its switches has a packet in about every millisecond.
fn crowded_by_udp() -> Script {
    let mut setup = Setup { packet_cost: us(2), ..Setup::plain(16) };
    (setup.config.switches, setup.config.timing.linger) = (25, Some(TICK * 2));
    let mut script = Script::with(setup);
    script.world.host_tick = TICK;
    script.world.surge(Some(us(40)), &[1; 25]);
    script.skip(ms(500)).world.checker.longest_delay = Duration::ZERO;
    script
}

#[test]
fn a_large_tiers_links_send_on_every_other_tick_and_may_share_datagrams_only_meanwhile() {
    let mut script = crowded_by_udp();
    let shares = |script: &mut Script| {
        let switch = script.world.nodes.iter_mut().find(|node| Site::from(node.id) == SWITCHES[0]).unwrap();
        switch.process.as_mut().unwrap().machine().shares_datagrams()
    };
    assert_eq!(reads(&mut script, SWITCHES[0]), 10);
    let before = total(&script, &SWITCHES[..1], "bundles_sent_total");
    assert_eq!(total(script.wait(TICK * 20), &SWITCHES[..1], "bundles_sent_total") - before, 10);
    let delay = script.world.checker.longest_delay;
    assert!(delay < TICK * 3 && shares(&mut script), "{delay:?}");
    script.world.host_tick = Duration::ZERO;
    assert!(reads(&mut script, SWITCHES[0]) > 25 && !shares(&mut script));
    finish(&mut script);
}

#[test]
fn a_scale_by_udp_aborts_nothing_and_keeps_within_the_pause_while_the_tick_changes() {
    let mut script = crowded_by_udp();
    for instances in [3, 1] {
        script.begin(Goal::Scale(instances));
        for tick_ms in [8, 2, 8, 4, 0, 8].repeat(5) {
            script.wait(ms(35)).world.host_tick = ms(tick_ms);
        }
        assert_eq!(script.serving().len(), usize::from(instances));
    }
    assert!(!script.reached(Branch::AbortedAtDeadline));
    assert!(script.world.checker.longest_delay < ms(50), "{:?}", script.world.checker.longest_delay);
    finish(&mut script);
}

#[test]
fn either_party_may_die_in_the_pause_of_a_move_by_udp() {
    for (cue, victim) in [(Cue::Held, B), (Cue::Released, A)] {
        let mut script = crowded_by_udp();
        script.world.surge(Some(us(500)), &[1; 25]);
        script.at(cue, victim, Harm::Crash, FOR_GOOD).grow().wait(s(6));
        assert!((0..16).all(|slot| matches!(script.servers(slot)[..], [owner] if owner != victim)));
        finish(&mut script);
    }
}
