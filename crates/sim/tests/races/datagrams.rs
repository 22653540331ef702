//! How many datagrams a large tier spends on its packets. Each costs as much as dozens of packets do, so a tier that sent more
//! of them as it filled up would never recover from being full.

use ferry_sim::{Setup, ms, us};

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
