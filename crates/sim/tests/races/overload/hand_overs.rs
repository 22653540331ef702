//! The packets that a move has held or queued must not wait all over again at their destination.

use super::*;

const CLIENT: usize = 0;

/// The hold lasts its whole 30 ms. Some way into it the destination gets a burst of its own, which takes it 40 ms.
#[test]
fn held_packets_pass_newer_ones_at_their_destination() {
    for burst_after in [14, 18, 22, 26].map(ms) {
        let mut script = Script::with(Setup { packet_cost: us(100), threads: vec![1, 1], ..Setup::plain(2) });
        script.grow().wait(ms(500)).silence_the_next_hop();
        let [staying, moving] = [0, 1].map(|slot| script.world.traffic.open(SlotId(slot), true, false));
        script.skip(ms(100)).begin(Goal::Drain(InstanceId(1))).world.checker.allow_any_delay();
        while !script.world.transcript.to_string().contains(" holds ") {
            script.wait(us(500)).world.traffic.talk(moving, CLIENT);
        }
        script.wait(burst_after).world.checker.longest_delay = Duration::ZERO;
        for n in 0..400 {
            script.wait(us(5)).world.traffic.talk_through(staying, CLIENT, SwitchId(n % 3));
        }
        assert!(!script.world.transcript.to_string().contains(" releases "), "the burst has missed the hold");
        let longest = script.wait(ms(200)).world.checker.longest_delay;
        assert!(longest < ms(50), "{longest:?}, with a burst after {burst_after:?}");
        script.finish();
    }
}

/// The destination's confirmation is lost. Five switches have each sent 8 ms of work by the time that the source resumes.
#[test]
fn a_source_that_resumes_serves_the_held_packets_of_all_switches_in_turn() {
    let mut setup = Setup { packet_cost: us(150), ..Setup::plain(2) };
    setup.config.switches = 5;
    let mut script = Script::with(setup);
    let moving = script.world.traffic.open(SlotId(1), true, false);
    script.skip(s(1)).at(Cue::Confirming, B, mute(&[A], STALLS), ms(50)).grow();
    while !script.world.transcript.to_string().contains(" holds ") {
        script.wait(us(100));
    }
    for n in 0..265 {
        script.wait(us(105)).world.traffic.talk_through(moving, CLIENT, SwitchId(n % 5));
    }
    let longest = script.wait(ms(100)).world.checker.longest_delay;
    assert!(script.world.transcript.to_string().contains(" resumes "));
    assert!(longest < ms(50), "{longest:?}");
}

/// Its word of all those releases takes dozens of datagrams, and it is sent nothing until its switches have them all.
#[test]
fn an_overloaded_source_that_releases_many_slots_keeps_serving_though_its_datagrams_are_reordered() {
    let busy_slots = vec![SlotId(0), SlotId(2047)];
    let setup = Setup {
        reorders: true,
        busy_slots,
        threads: vec![1, 2, 1],
        packet_cost: us(150),
        ..Setup::plain(2048)
    };
    let delays = [0, 100, 200, 300, 400].map(|after| {
        let mut script = Script::with(setup.clone());
        script.world.checker.allow_any_delay();
        script.offer(2.0, EVEN).wait(ms(1000 + after)).world.checker.longest_delay = Duration::ZERO;
        script.begin(Goal::Scale(3)).wait(s(1)).world.checker.longest_delay
    });
    // A ring shows the worker its switch's table, so no such word is sent, and the bound is that of any overload.
    let most = if on_rings() { ms(160) } else { ms(155) };
    assert!(delays.iter().all(|&it| it < most), "{delays:?}");
}
