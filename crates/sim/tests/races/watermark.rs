//! Which waiting packets keep a worker's flows from ending, and which do not.

use ferry_sim::fault::{Cue, Harm, Way};
use ferry_sim::traffic::{CLIENT, SERVER};
use ferry_sim::{Setup, Stop, ms};
use ferry_wire::api::Goal;
use ferry_wire::{InstanceId, SlotId, SwitchId};

use crate::script::*;

/// It has 31 ports.
const SLOT: SlotId = SlotId(2047);

fn quiet() -> Script {
    Script::silent(Setup { busy_slots: vec![SLOT], ..Setup::plain(2048) }, 0)
}

/// Of 60 UDP flows in 12 s, which keep about 12 of the slot's ports.
fn refused(script: &mut Script) -> usize {
    let is_refused = |_: &u32| {
        let flow = script.world.traffic.open(SLOT, true, false);
        !script.wait(ms(200)).world.traffic.is_answered(flow)
    };
    (0..60).filter(is_refused).count()
}

fn owner(script: &Script, slot: SlotId) -> InstanceId {
    script.world.ledger().table.slots[slot.index()].owner.worker.instance()
}

#[test]
fn flows_go_on_ending_after_a_switch_has_left() {
    let script = &mut quiet();
    let before = refused(script.wait(s(1)));
    script.world.terminate_switch(SwitchId(0), Stop { routed_around_after: ms(10), restart_after: None });
    assert_eq!([before, refused(script.wait(ms(100)))], [0, 0], "of 60 new flows");
}

#[test]
fn flows_go_on_ending_while_a_packet_waits_for_another_worker() {
    let script = &mut quiet();
    script.grow().wait(s(1));
    let other = (0..).map(SlotId).find(|&slot| owner(script, slot) != owner(script, SLOT)).unwrap();
    let flow = script.world.traffic.open(other, true, true);
    let before = refused(script);
    script.now(&[worker(owner(script, other).0)], cut(&SWITCHES[..1]), s(60));
    script.world.traffic.talk_through(flow, CLIENT, SwitchId(0));
    assert_eq!([before, refused(script), refused(script)], [0; 3], "of 60 new flows");
}

/// The flow times out at 2 s, and moves at 3 s. The switch cannot reach A, and does not hear of the flip until 6 s.
/// The second time, nor does B.
#[test]
fn a_flow_that_has_moved_is_kept_for_a_packet_that_still_waits_for_its_old_owner() {
    for deaf in [vec![SWITCHES[0]], vec![SWITCHES[0], B]] {
        let mut script = Script::silent(Setup::plain(1), 0);
        let flow = script.wait(s(1)).world.traffic.open(SlotId(0), true, false);
        script.wait(ms(1500)).now(&[A], cut(&SWITCHES[..1]), s(5)).wait(ms(10));
        script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
        let unheard = Harm::Cut { others: COORDINATORS.to_vec(), way: Way::In, severs: STALLS };
        script.wait(ms(1500));
        deaf.into_iter().for_each(|site| _ = script.at(Cue::Held, site, unheard.clone(), s(3)));
        script.begin(Goal::Drain(InstanceId(0))).wait(ms(500));
        assert_eq!(owner(&script, SlotId(0)), InstanceId(1));
        script.wait(s(5));
        let counters: Vec<_> = script.world.nodes.iter().flat_map(|node| node.counters().0).collect();
        assert_eq!(counters.iter().find(|it| it.name == "refused_total" && it.value > 0), None);
        script.end();
    }
}

/// The client renews the flow at the last moment each time, so only the checker has to see that it cannot have ended.
#[test]
fn a_reply_that_waits_for_over_four_leases_passes_if_its_flow_has_lived_on() {
    let mut script = Script::silent(Setup::plain(1), 0);
    let flow = script.wait(s(1)).world.traffic.open(SlotId(0), true, false);
    script.wait(ms(10)).now(&SWITCHES[..1], Harm::Freeze, s(11));
    script.world.traffic.talk_through(flow, SERVER, SwitchId(0));
    for _ in 0..5 {
        script.wait(ms(1950)).world.traffic.talk_through(flow, CLIENT, SwitchId(1));
    }
    script.wait(s(2)).end();
}
