//! The packets that a move has held or queued must not wait all over again at their destination.

use std::collections::BTreeMap;

use ferry_sim::{Detail, Transcript};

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

/// Three workers are offered twice what they carry, evenly over 256 slots, and seven more come to their aid. Returns the longest
/// delay of a packet that came once its slot had moved, of the slots that moved `after` so long, and how many packets were
/// shed from the command on.
fn rescue(after: Duration, fault: impl FnOnce(&mut Script)) -> (Duration, u64) {
    rescue_for(after, 1000 + 3 * after.as_millis() as usize, fault)
}

fn rescue_for(after: Duration, within_ms: usize, fault: impl FnOnce(&mut Script)) -> (Duration, u64) {
    let setup = Setup { packet_cost: us(150), threads: vec![1; 10], ..Setup::plain(256) };
    let mut script = Script::silent(setup, 0);
    operator::achieve(&mut script.world, &Goal::Scale(3)).unwrap();
    let mut open = |slot| script.wait(ms(2)).world.traffic.open(SlotId(slot), true, false);
    let mut turns = (0..256).map(&mut open).collect::<Vec<_>>().into_iter().cycle().step_by(37).enumerate();
    let mut send = |script: &mut Script, millis: usize| {
        for (turn, flow) in turns.by_ref().take(40 * millis) {
            script.wait(us(25)).world.traffic.talk_through(flow, CLIENT, SwitchId((turn % 3) as u16));
        }
    };
    send(&mut script, 1500);
    let (shed, counts_from) = (script.shed(), script.world.now + after);
    script.world.transcript = Transcript::new(Detail::Packets);
    fault(&mut script);
    send(script.begin(Goal::Scale(10)), within_ms);
    assert_eq!((script.serving().len(), script.world.cluster().running().is_none()), (10, true));

    let (mut read, mut moved_at, mut longest) = (BTreeMap::new(), BTreeMap::new(), None);
    let field = |line: &str, name| Some(line.split(name).nth(1)?.split(',').next()?.to_owned());
    for (at, line) in &script.world.transcript.lines {
        let Some(stamp) = field(line, "stamp: ") else { continue };
        if line.contains(" reads ") {
            read.insert(stamp, (*at, field(line, "slot: ")));
        } else if line.contains("sent Passed")
            && !["worker 0.", "worker 1.", "worker 2."].iter().any(|source| line.starts_with(source))
            && let Some((read_at, slot)) = read.remove(&stamp)
            && (counts_from..=read_at).contains(moved_at.entry(slot).or_insert(*at))
        {
            longest = longest.max(Some(*at - read_at));
        }
    }
    let shed = script.shed() - shed;
    script.finish();
    (longest.expect("no slot has moved"), shed)
}

/// If all moved at once, each destination would be handed 50 ms of work. The sources shed 20 packets a millisecond.
#[test]
fn a_rescue_delays_no_moved_flow_by_over_15_ms_and_soon_ends_the_shedding() {
    let (longest, shed) = rescue(Duration::ZERO, |_| {});
    println!("MEASURE rescue {longest:?} {shed}");
    assert!(longest < ms(15) && shed < 3000, "{longest:?}, and {shed} shed");
}

/// The slots of the moves that were open go through their sources' queues for a moment, and are not counted.
#[test]
fn a_new_leader_paces_the_rest_of_a_rescue() {
    let (longest, _) = rescue(ms(500), |script| _ = script.at(Cue::Released, LEADER, Harm::Crash, FOR_GOOD));
    println!("MEASURE rescue with a new leader {longest:?}");
    assert!(longest < ms(15), "{longest:?}");
}

// Known issue: journal/bugs/leader-dies-in-rescue.md
#[test]
#[should_panic(expected = "went through its source's queue")]
fn nor_does_the_leaders_death_delay_the_slots_that_were_moving_by_over_50_ms() {
    let (longest, _) = rescue_for(Duration::ZERO, 2500, |script| {
        _ = script.at(Cue::Released, LEADER, Harm::Crash, FOR_GOOD)
    });
    assert!(longest < ms(50), "a moved flow's packet went through its source's queue, and took {longest:?}");
}
