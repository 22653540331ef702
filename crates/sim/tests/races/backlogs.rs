//! What has piled up during a fault, and how it leaves afterwards.

use std::collections::BTreeMap;
use std::time::Duration;

use ferry_sim::{Detail, Setup, Transcript, ms, us};

use crate::script::*;

/// One switch of three is cut off from a worker that is 60% busy.
// Known issue: journal/bug-backlog-delays-others.md
#[test]
#[should_panic(expected = "a healthy switch's packet waited")]
fn one_switchs_backlog_delays_no_packet_of_another_by_over_250_ms() {
    let mut script = Script::with(Setup { packet_cost: us(100), ..Setup::plain(16) });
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
    assert!(longest < ms(250), "a healthy switch's packet waited for {longest:?}");
}
