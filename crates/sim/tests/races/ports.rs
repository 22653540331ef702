//! What an heir hands out, and what it refuses.

use ferry_sim::fault::{Harm, Site};
use ferry_sim::{Setup, ms};
use ferry_wire::SlotId;

use crate::script::*;

/// It has 31 ports.
const SLOT: SlotId = SlotId(2047);

/// A serves a tier with no traffic but the test's.
fn quiet() -> Script {
    let setup = Setup { busy_slots: vec![SLOT], packet_gap: s(3600), ..Setup::plain(2048) };
    let mut script = Script::with(setup);
    script.world.talking = false;
    script
}

/// Tries this many NAT connections, one after another, and returns how many opened.
fn open(script: &mut Script, count: usize) -> usize {
    let opens = |_: &usize| {
        let flow = script.world.traffic.open(SLOT, true, true);
        script.wait(ms(5)).world.traffic.is_answered(flow)
    };
    (0..count).filter(opens).count()
}

fn kill(script: &mut Script, owner: Site) {
    script.now(&[owner], Harm::Crash, s(600)).wait(s(6));
}

#[test]
fn each_heir_has_every_port_at_once() {
    let script = &mut quiet();
    for owner in [A, B] {
        assert_eq!(open(script, 32), 31);
        kill(script, owner);
    }
    assert_eq!(open(script, 32), 31);
}

#[test]
fn a_slot_fills_with_no_control_plane() {
    let script = &mut quiet();
    script.now(&CONTROL_PLANE, Harm::Crash, s(1));
    assert_eq!(open(script, 32), 31);
}
