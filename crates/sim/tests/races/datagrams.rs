//! How many datagrams a large tier spends on its packets. Each costs as much as dozens of packets do, so a tier that sent more
//! of them as it filled up would never recover from being full. And what it saves must not cost the 50 ms of a pause.

use std::time::Duration;

use ferry_sim::fault::Harm;
use ferry_sim::{Branch, Setup, ms, us};
use ferry_wire::api::Goal;

use crate::script::*;

/// One worker has 200 switches. Datagrams take up to 6 ms, as they do between hosts whose cores are full.
#[test]
fn a_packet_takes_fewer_datagrams_once_its_worker_is_full() {
    // Rings take no datagrams.
    if on_rings() {
        return;
    }
    let packet_cost = us(10);
    let mut setup = Setup { packet_cost, latency: ms(6), socket_datagrams: 4096, ..Setup::plain(16) };
    (setup.config.switches, setup.config.mtu, setup.threads) = (200, 9000, vec![1]);
    let mut script = Script::with(setup);
    // Datagrams of every kind, for each thousand packets that are processed.
    let [busy, full, overloaded] = [0.9, 1.1, 2.0].map(|load| {
        script.world.surge(Some(packet_cost.div_f64(load)), &[1; 200]);
        let counts = |script: &Script| [script.world.datagrams, script.counter(A, "packets_total")];
        let (before, after) = (counts(script.wait(ms(300))), counts(script.wait(ms(200))));
        assert!(after[1] - before[1] > (load.min(1.0) * 19_500.0) as u64, "the worker was left idle");
        (after[0] - before[0]) * 1000 / (after[1] - before[1])
    });
    assert!(busy < 230 && full < busy && overloaded < busy, "{busy}, {full} and {overloaded}");
}

/// Every hold lasts until its deadline. Four of the 200 switches have the traffic, and they get a core only every 10 ms.
#[test]
fn a_switch_that_waits_for_its_core_leaves_room_for_a_whole_hold_within_50_ms() {
    // Rings have no linger.
    if on_rings() {
        return;
    }
    let mut setup = Setup { latency: us(200), socket_datagrams: 4096, ..Setup::plain(16) };
    setup.config.switches = 200;
    let mut script = Script::with(setup);
    script.silence_the_next_hop().world.surge(Some(us(200)), &[1; 4]);
    script.world.checker.allow_any_delay();
    let run = |script: &mut Script| {
        let end = script.world.now + ms(900);
        while script.world.now < end {
            script.now(&[0, 1, 2, 3].map(switch), Harm::Freeze, ms(10)).wait(ms(10) + us(200));
        }
    };
    run(&mut script);
    script.world.checker.longest_delay = Duration::ZERO;
    [2, 1, 2, 1].into_iter().for_each(|instances| run(script.begin(Goal::Scale(instances))));
    assert!(script.reached(Branch::Flipped));
    let longest = script.world.checker.longest_delay;
    assert!((ms(30)..ms(50)).contains(&longest), "{longest:?}");
}

/// After a move, the source's request for a lease may overtake its word of where the slots have gone. The switch then sends it
/// only probes, at once or when its last ack ceases to count. The next ack may be 64 ms away.
#[test]
fn a_link_that_comes_to_doubt_its_owner_does_not_wait_for_a_gathered_ack() {
    let mut setup = Setup { latency: us(100), reorders: true, socket_datagrams: 4096, ..Setup::plain(16) };
    setup.config.switches = 200;
    let mut script = Script::with(setup);
    script.world.surge(Some(us(50)), &[1; 200]);
    script.wait(ms(200)).world.checker.longest_delay = Duration::ZERO;
    let longest = script.grow().wait(ms(900)).world.checker.longest_delay;
    assert!(script.reached(Branch::Flipped) && longest < ms(25), "{longest:?}");
}
