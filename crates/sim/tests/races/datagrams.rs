//! How many datagrams a large tier spends on its packets. Each costs as much as dozens of packets do, so a tier that sent more
//! of them as it filled up would never recover from being full.

use std::collections::BTreeSet;

use ferry_sim::{Setup, ms, us};
use ferry_wire::{NodeId, SwitchId, WorkerId};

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

/// The simulator sends every datagram directly, so this shows only what the switches choose.
#[test]
fn switches_spread_over_an_instances_workers_as_relays_and_bypass_one_that_is_stuck() {
    if on_rings() {
        return;
    }
    let mut setup = Setup { threads: vec![3, 1], ..Setup::plain(48) };
    setup.config.switches = 25;
    let mut script = Script::with(setup);
    // For the three workers of one instance, and the only one of another.
    let relays = |script: &mut Script, switch| {
        let node = script.world.nodes.iter_mut().find(|node| node.id == NodeId::Switch(SwitchId(switch)));
        let process = node.unwrap().process.as_mut().unwrap();
        let now = process.clock.read(script.world.now);
        [0, 1, 2, 16].map(|worker| process.machine().relay(now, WorkerId(worker)))
    };
    script.world.surge(Some(us(200)), &[1, 1, 1]);
    let usual = [0, 1, 2].map(|switch| relays(script.wait(ms(100)), switch));
    assert!(usual.iter().all(|&it| it[0].is_some() && it == [it[0], it[0], it[0], None]), "{usual:?}");
    assert_eq!(BTreeSet::from(usual).len(), 3);

    script.now(&[A], cut(&SWITCHES), ms(300)).wait(ms(200));
    assert_eq!(relays(&mut script, 0), [None; 4]);
    assert_eq!(relays(&mut script, 1), [None, usual[1][1], usual[1][2], None]);
    script.wait(ms(200)).world.surge(None, &[]);
    script.wait(s(5));
    assert_eq!([0, 1, 2].map(|switch| relays(&mut script, switch)), usual);
}
