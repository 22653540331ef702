//! What has piled up during a fault, and how it leaves afterwards.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_sim::fault::Harm;
use ferry_sim::{Detail, Rings, Setup, Transcript, ms, us};
use ferry_wire::SlotId;

use crate::script::*;

#[test]
fn what_piled_up_in_a_frozen_workers_socket_is_spread_out_though_its_switch_had_been_idle() {
    let mut script = Script::silent(Setup::plain(2), 0);
    let flow = script.wait(s(1)).world.traffic.open(SlotId(1), true, false);
    script.wait(ms(100)).now(&[A], Harm::Freeze, ms(400)).wait(ms(100));
    assert_eq!(script.world.pace(100, |traffic, _| traffic.talk(flow, 0)), Ok(()));
    script.wait(ms(290));
    let totals: Vec<_> = (0..60).map(|_| script.wait(ms(1)).counter(A, "packets_total")).collect();
    assert!(totals.windows(2).all(|pair| pair[1] - pair[0] < 40), "{totals:?}");
    assert_eq!(totals[59] - totals[0], 100);
    script.end();
}

/// One switch of three is cut off for 3 s from a worker that is 60% busy. Returns the longest delay at another, afterwards.
fn delay_beside_a_backlog(rings: Option<Rings>) -> Duration {
    let mut script = Script::with(Setup { packet_cost: us(100), rings, ..Setup::plain(16) });
    script.world.surge(Some(us(167)), &[1, 1, 1]);
    script.wait(s(1)).now(&[switch(1)], cut(&[A]), s(3)).wait(ms(2900));
    script.world.transcript = Transcript::new(Detail::Packets);
    let (mut read_at, mut longest) = (BTreeMap::new(), Duration::ZERO);
    for (at, line) in &script.wait(s(3)).world.transcript.lines {
        let Some(stamp) = line.split("stamp: ").nth(1).and_then(|rest| rest.split(',').next()) else {
            continue;
        };
        if line.starts_with("switch 0 reads") {
            read_at.insert(stamp, *at);
        } else if line.contains("sent Passed") {
            longest = longest.max(read_at.get(stamp).map_or(Duration::ZERO, |&since| *at - since));
        }
    }
    assert!(!read_at.is_empty());
    longest
}

#[test]
fn one_switchs_backlog_delays_no_packet_of_another_by_over_50_ms_on_udp() {
    if !on_rings() {
        let delay = delay_beside_a_backlog(None);
        assert!(delay < ms(50), "{delay:?}");
    }
}

// Known issue: journal/bug-backlog-delays-others.md
#[test]
#[should_panic(expected = "a healthy switch's packet waited")]
fn one_switchs_backlog_delays_no_packet_of_another_by_over_250_ms_on_rings() {
    let delay = delay_beside_a_backlog(Some(Rings::PLAIN));
    assert!(delay < ms(250), "a healthy switch's packet waited for {delay:?}");
}
