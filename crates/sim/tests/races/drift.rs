//! A packet waits in a frozen switch, and meanwhile its slot moves between workers whose clocks differ.

use ferry_sim::fault::Harm;
use ferry_sim::traffic::{CLIENT, Class, SERVER};
use ferry_sim::{Setup, ms};
use ferry_wire::api::Goal;
use ferry_wire::{InstanceId, SlotId, SwitchId};

use crate::script::*;

/// A serves one slot. Its clock runs at this rate, and those of the others as far on the other side of true.
fn with_a_clock_at(percent: u64) -> Script {
    let mut script = Script::silent(Setup { threads: vec![1; 2], ..Setup::plain(1) }, 0);
    for node in &mut script.world.nodes {
        let percent = if A == node.id.into() { percent } else { 200 - percent };
        node.process.as_mut().unwrap().clock.set_rate(script.world.now, percent);
    }
    script.wait(s(1));
    script
}

impl Script {
    /// One end sends by a switch that then stays frozen for 40 s. The slot's clock runs at A's rate for most of those.
    fn move_while_a_packet_waits(&mut self, flow: usize, from: usize) -> &mut Self {
        self.now(&SWITCHES[..1], Harm::Freeze, s(40)).world.traffic.talk_through(flow, from, SwitchId(0));
        self.wait(s(35)).begin(Goal::Drain(InstanceId(0))).wait(s(4));
        assert_eq!(self.serving(), [1]);
        self
    }
}

#[test]
fn a_flow_lives_on_though_it_moves_to_a_slower_clock_while_its_packet_waits() {
    let mut script = with_a_clock_at(104);
    let flow = script.world.traffic.open(SlotId(0), true, false);
    script.wait(s(1)).move_while_a_packet_waits(flow, CLIENT).wait(s(2));
    assert_eq!(script.counter(B, "refused_total"), 0);
    script.end();
}

// Known issue: journal/bug-drifting-ages.md
#[test]
#[should_panic(expected = "an answer that came at once was refused")]
fn an_answer_passes_though_its_flow_moves_to_a_faster_clock_while_it_waits() {
    let mut script = with_a_clock_at(96);
    let flow = script.world.traffic.ask(SlotId(0), Class::Query);
    script.wait(ms(10)).move_while_a_packet_waits(flow, SERVER).run_on(s(2));
    assert!(script.counter(B, "refused_total") == 0, "an answer that came at once was refused");
}
