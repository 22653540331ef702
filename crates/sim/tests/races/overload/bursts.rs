//! A worker with time to spare takes bursts, and short waits for a core, with no packet waiting in a switch.

use ferry_wire::NodeId;

use super::*;

/// A tier at this load. The first switch has `heavy` times the traffic of any other.
fn tier(switches: u16, heavy: u8, load: f64) -> (Script, Vec<u8>) {
    let mut setup = Setup { packet_cost: PACKET_COST, ..setup() };
    setup.config.switches = switches;
    let (mut script, mut weights) = (Script::with(setup), vec![1; switches.into()]);
    weights[0] = heavy;
    script.world.surge(Some(PACKET_COST.div_f64(load)), &weights);
    script.wait(ms(600));
    (script, weights)
}

const PACKET_COST: Duration = us(10);

impl Script {
    /// The most packets that wait in all switches together, at any millisecond of this span.
    fn most_waiting_in(&mut self, span_ms: u32) -> u64 {
        let switches = (0..self.world.setup.config.switches).map(|id| NodeId::Switch(SwitchId(id)));
        let waiting = |_| {
            self.wait(ms(1));
            switches.clone().map(|it| self.count(it.into(), "waiting_packets", None)).sum()
        };
        (0..span_ms).map(waiting).max().unwrap()
    }
}

#[test]
fn no_packet_waits_while_a_worker_is_off_its_core_for_60_ms() {
    for (switches, heavy) in [(3, 1), (200, 1), (200, 100)] {
        let (mut script, _) = tier(switches, heavy, 0.3);
        let waiting = script.now(&[A], Harm::Freeze, ms(60)).most_waiting_in(150);
        assert_eq!(waiting, 0, "with {switches} switches, one of them {heavy} times as busy");
    }
}

#[test]
fn nor_in_a_burst_that_takes_the_worker_40_ms() {
    let (mut script, weights) = tier(3, 1, 0.3);
    script.world.surge(Some(PACKET_COST / 10), &weights);
    assert_eq!(script.most_waiting_in(4), 0);
}
