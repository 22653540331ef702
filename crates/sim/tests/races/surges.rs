//! Overloads that begin at once, or that come through many switches.

use std::time::Duration;

use ferry_sim::{Setup, ms, us};

use crate::script::*;

/// No fault, and a tier of the defaults. Traffic steps from a third of what the worker carries to four times it.
#[test]
fn a_step_in_traffic_delays_no_accepted_packet_by_over_250_ms() {
    let mut script = Script::with(Setup { packet_cost: us(100), ..Setup::plain(16) });
    script.world.surge(Some(us(300)), &[1, 1, 1]);
    script.wait(s(1)).world.surge(Some(us(25)), &[1, 1, 1]);
    script.world.run_for(s(1)).unwrap_or_else(|violation| panic!("a step in traffic: {violation}"));
}

/// Offers one worker a steady twice what it carries, through 200 switches, for two seconds.
fn overload_through_200_switches(packet_cost: Duration) {
    let mut setup = Setup { packet_cost, ..Setup::plain(16) };
    setup.config.switches = 200;
    let mut script = Script::with(setup);
    script.world.surge(Some(packet_cost / 2), &[1; 200]);
    let (verdict, delay) = (script.world.run_for(s(2)), script.world.checker.longest_delay);
    assert!(verdict.is_ok() && delay < ms(250), "an overload through 200 switches: {delay:?}, {verdict:?}");
}

/// Each link has 1,000 packets a second.
#[test]
fn an_overload_through_200_switches_delays_no_accepted_packet_by_over_250_ms() {
    overload_through_200_switches(us(10));
}

/// Each link has 100 packets a second.
#[test]
fn an_overload_through_200_quiet_switches_delays_little_and_sheds_only_while_the_worker_is_busy() {
    overload_through_200_switches(us(100));
}
