//! The switches get a move's new routes before the witnesses have stored its flip.

use std::time::Duration;

use ferry_sim::fault::Harm;
use ferry_sim::ms;
use ferry_wire::api::Outcome;

use crate::script::*;

/// A has just paused slot 1 for B, and no witness will store anything for a second.
fn paused_with_stalled_disks() -> Script {
    let mut script = Script::new();
    script.grow();
    while !script.world.transcript.lines.iter().any(|(_, line)| line.contains("holds")) {
        script.wait(Duration::from_micros(10));
    }
    script.stall_disks(&[0, 1, 2], s(1));
    script
}

#[test]
fn a_source_stops_forwarding_though_no_witness_has_stored_the_flip() {
    let mut script = paused_with_stalled_disks();
    let forwarded = script.wait(ms(10)).counter(A, "forwarded_packets_total");
    let served = script.counter(B, "packets_total");
    assert!(script.flood(50).wait(ms(20)).counter(B, "packets_total") > served);
    assert_eq!((script.counter(A, "forwarded_packets_total"), script.outcome()), (forwarded, None));
    assert_eq!(script.wait(s(2)).outcome(), Some(Outcome::Complete));
    script.end_with_no_lapse();
}

#[test]
fn a_log_that_loses_an_announced_flip_logs_it_again_though_the_source_is_dead() {
    let mut script = paused_with_stalled_disks();
    let disks = script.world.copy_the_disks();
    script.wait(ms(20)).now(&COORDINATORS, Harm::Crash, ms(100)).now(&[A], Harm::Crash, FOR_GOOD);
    // The witnesses forget what their disks have yet to store. Switch 2 keeps its new route.
    script.now(&SWITCHES[..2], Harm::Crash, ms(100)).now(&SWITCHES[2..], cut(&COORDINATORS), FOR_GOOD);
    script.world.rewind_the_disks(disks);
    for _ in 0..100 {
        script.run_on(ms(100));
        assert!(script.servers(1).iter().all(|&server| server == B));
    }
    let owner = script.world.cluster().table.slots[1].owner.worker.instance().0;
    assert_eq!(
        (script.servers(1), owner, script.servers(0).len()),
        (vec![B], 1, 1),
        "{}",
        script.world.transcript
    );
}
