//! How long a packet waits when the load or the worker's speed changes at once, and whose packets are shed.

use std::collections::BTreeSet;

use ferry_sim::fault::{Medium, Storm};
use ferry_sim::{Detail, Transcript};

use super::*;

const CLIENT: usize = 0;

#[test]
fn a_step_to_twenty_times_what_a_worker_carries_delays_no_packet_by_over_200_ms() {
    for switches in [200] {
        let mut setup = setup();
        setup.config.switches = switches;
        let (mut script, weights) = (Script::with(setup), vec![1; switches.into()]);
        script.world.surge(Some(us(300)), &weights);
        script.wait(ms(500 + std::env::var("D").map_or(0, |it| it.parse().unwrap()))).world.surge(Some(us(5)), &weights);
        let longest = script.wait(ms(400)).offer(0.0, EVEN).wait(ms(500)).world.checker.longest_delay;
        println!("MEASURE step {switches} {longest:?}");
        assert!(longest < ms(200), "{longest:?} with {switches} switches");
    }
}

/// The destination takes all the slots, so it is as overloaded as the source was.
#[test]
fn a_drain_of_an_overloaded_worker_into_an_idle_one_delays_no_packet_by_over_250_ms() {
    for after in (160..320).step_by(10).map(ms) {
        let mut setup = Setup {
            packet_cost: us(300),
            latency: us(500),
            reorders: true,
            rings: Some(Rings { bytes: 8 << 10, ..Rings::PLAIN }),
            threads: vec![1, 1],
            ..Setup::plain(3)
        };
        setup.config.limits.move_buffer = ByteSize::kib(16);
        let mut script = Script::with(setup);
        script.world.surge(Some(us(150)), &EVEN);
        script.world.checker.allow_any_delay();
        script.wait(after).begin(Goal::Drain(InstanceId(0))).wait(ms(600));
        let longest = script.world.checker.longest_delay;
        assert!(longest < ms(250), "a packet took {longest:?} as its overload moved");
    }
}

/// The checker fails any packet that takes over 250 ms.
#[test]
fn a_core_that_falls_to_a_quarter_delays_no_packet_by_over_250_ms_even_in_a_move() {
    for move_before in [None, Some(ms(10)), Some(ms(20)), Some(ms(30))] {
        let mut script = Script::with(setup());
        script.open_quiet_flows(22_000).offer(0.8, EVEN).wait(s(1));
        if let Some(lead) = move_before {
            script.grow().wait(lead);
        }
        let longest = script.share_core(A, 25).wait(s(4)).world.checker.longest_delay;
        println!("MEASURE quarter {move_before:?} {longest:?}");
        assert!(script.shed() > 0 && longest < ms(250), "{longest:?}");
    }
}

/// The share of their packets that 60 clients lose, who together offer half of what the worker carries, while a flood from so many
/// other `sources` has so many packets for each of theirs. They come through all switches, and the flood through so many.
fn lost_beside_a_flood(times: u16, flooded_switches: u16, sources: usize) -> f64 {
    let mut script = Script::silent(setup(), 0);
    let flows = Vec::from_iter(
        (0..60 + sources as u32).map(|n| script.wait(ms(10)).world.traffic.open(SlotId(n % 16), true, false)),
    );
    script.wait(ms(100)).world.transcript = Transcript::new(Detail::Packets);
    for turn in 0..10_000 {
        script.world.traffic.talk_through(
            flows[sources + usize::from(turn / 3 % 60)],
            CLIENT,
            SwitchId(turn % 3),
        );
        for n in 0..times {
            let source = (usize::from(turn) * usize::from(times) + usize::from(n)) % sources;
            script.world.traffic.talk_through(flows[source], CLIENT, SwitchId((turn + n) % flooded_switches));
        }
        script.wait(us(200));
    }
    assert!(script.wait(ms(300)).shed() > 4000 * u64::from(times - 1));
    let (mut light, flood) =
        (BTreeSet::new(), Vec::from_iter(flows[..sources].iter().map(|flow| format!("number: {flow},"))));
    let mut sent = 0.0;
    for (_, line) in &script.world.transcript.lines {
        let Some(stamp) = line.split("stamp: ").nth(1).and_then(|rest| rest.split(',').next()) else {
            continue;
        };
        if line.contains(" reads ") && !flood.iter().any(|flow| line.contains(flow)) {
            sent += f64::from(light.insert(stamp));
        } else if line.contains("sent Passed") {
            light.remove(stamp);
        }
    }
    assert!(sent >= 10_000.0);
    light.len() as f64 / sent
}

#[test]
fn light_senders_lose_under_one_percent_beside_a_flood() {
    for (times, flooded_switches) in [(2, 3), (4, 3), (4, 1), (20, 3), (20, 1)] {
        let lost = lost_beside_a_flood(times, flooded_switches, 1);
        println!("MEASURE flood {times} {flooded_switches} {lost}");
        assert!(lost < 0.01, "{lost} beside {times} times as much, through {flooded_switches} switches");
    }
}

/// Each source has a fortieth of the flood, and is 6 or 30 times as heavy as a client.
#[test]
fn so_they_do_beside_one_from_many_sources() {
    for times in [4, 20] {
        let lost = lost_beside_a_flood(times, 3, 40);
        println!("MEASURE sources {times} {lost}");
        assert!(lost < 0.01, "{lost} beside {times} times as much");
    }
}

/// The windows cover 30 ms, and these packets' acks take five times as long.
#[test]
fn switches_that_are_far_away_can_use_most_of_a_worker() {
    let mut script = Script::with(setup());
    script.now(&[A], Harm::Storm(Medium::Datagrams, Storm::default()), s(600));
    script.world.nodes.iter_mut().filter(|node| A == node.id.into()).for_each(|a| a.fabric_delay = ms(80));
    script.wait(s(2)).offer(0.7, EVEN).wait(s(4)).world.checker.longest_delay = Duration::ZERO;
    let longest = script.wait(s(2)).world.checker.longest_delay;
    println!("MEASURE far {longest:?}");
    assert!(script.shed() == 0 && longest < ms(80 + 50), "{longest:?}, and {} shed", script.shed());
}

/// The move comes before the destination's second request for a lease, so the switches go by the window in its first.
#[test]
fn a_worker_that_has_only_just_joined_is_not_handed_a_whole_queue_at_once() {
    let mut script = Script::with(Setup { packet_cost: us(100), ..Setup::plain(1) });
    script.now(&[B], Harm::Crash, s(3)).wait(s(2)).offer(3.0, EVEN).wait(ms(1005));
    script.begin(Goal::Fill(InstanceId(1))).begin(Goal::Drain(InstanceId(0)));
    let waiting = |script: &mut Script| -> u64 {
        script.wait(ms(1));
        SWITCHES.iter().map(|&it| script.counter(it, "waiting_packets")).sum()
    };
    let before = waiting(&mut script);
    let least = (0..50).map(|_| waiting(&mut script)).min().unwrap();
    assert_eq!(script.servers(0), [B]);
    assert!(least > before / 2, "{least} of {before} packets still waited");
    let longest = script.wait(ms(400)).world.checker.longest_delay;
    assert!(longest < ms(200), "{longest:?}");
}

/// Each link has its packets served in one stretch, and looks the latest just then. The others keep the windows that they had.
#[test]
fn the_windows_of_many_busy_switches_add_up_to_the_same_as_those_of_a_few() {
    for switches in [3, 8, 20] {
        let mut setup = Setup { packet_cost: us(20), ..setup() };
        setup.config.switches = switches;
        let mut script = Script::with(setup);
        script.world.surge(Some(us(10)), &vec![1; switches.into()]);
        script.wait(ms(1200)).world.checker.longest_delay = Duration::ZERO;
        let longest = script.wait(ms(600)).world.checker.longest_delay;
        println!("MEASURE steady {switches} {longest:?}");
        assert!(longest < ms(155), "{longest:?} with {switches} switches");
    }
}
