//! Losses and reorderings on many hosts, and when the counts put them down to the network.

use ferry_wire::config::Route;
use ferry_wire::event::Event;
use ferry_wire::{Epoch, NodeId, Side, SwitchId};

use super::stage::{A, Stage};
use crate::check::{Kind, SwitchCounts};
use crate::report::Verdict;
use crate::scenario::Edge;

/// Ten packets are lost. A thousand datagrams went each way, besides 30 barrier pings of which 20 came before the end.
fn lossy(reached_switch: u64, reached_traffic: u64, processed: u64) -> Stage {
    let mut stage = Stage::new("");
    stage.recording.scenario.traffic.edge = Edge::Bundled;
    stage.host(A, 0);
    stage.finds(Kind::Lost, 0, 500..=500, 10);
    let totals = &mut stage.recording.traffic.totals;
    (totals.datagrams_sent, totals.datagrams_received) = (1000, reached_traffic + 20);
    totals.barrier_pings_received = 20;
    let edge = |name: &str, value| (name.into(), Some("edge".into()), value);
    stage.recording.trace.counters.extend([
        (NodeId::Switch(SwitchId(0)), vec![edge("datagrams_received_total", reached_switch)]),
        (NodeId::Switch(SwitchId(0)), vec![("packets_total".into(), None, 5000)]),
        (NodeId::Worker(A.worker), vec![edge("datagrams_sent_total", 1030)]),
    ]);
    stage.counts(A, "markers_sent_total", 30);
    stage.counts(A, "packets_total", processed);
    stage
}

#[test]
fn a_loss_makes_a_run_invalid_only_if_the_counts_show_that_the_network_dropped_and_the_tier_did_not() {
    for (stage, words) in
        [(lossy(998, 1000, 5000), "dropped 2 datagrams"), (lossy(1000, 997, 5000), "and 3 on")]
    {
        let report = stage.judge();
        assert_eq!((report.verdict, report.violations.lost), (Verdict::Invalid, 10));
        assert!(report.reasons[0].contains(words), "{report}");
    }
    let [mut full_link, mut doubled, mut one_machine] = [(); 3].map(|()| lossy(998, 1000, 5000));
    full_link.counts(A, "full_link_drops_total", 1);
    doubled.finds(Kind::Duplicated, 0, 500..=500, 1);
    one_machine.recording.hosts.clear();
    for stage in [lossy(1000, 1000, 5000), lossy(998, 1000, 4999), full_link, doubled, one_machine] {
        assert_eq!(stage.judge().verdict, Verdict::Fail);
    }
}

#[test]
fn dropped_datagrams_excuse_no_more_loss_than_they_could_hold_and_no_other_fault() {
    let [mut heavy, mut troubled] = [(); 2].map(|()| lossy(998, 1000, 5000));
    heavy.finds(Kind::Lost, 0, 500..=500, 4000);
    troubled.recording.steps.troubles.push("an operation never ended".into());
    assert_eq!([heavy, troubled].map(|stage| stage.judge().verdict), [Verdict::Fail; 2]);
}

#[test]
fn a_switch_may_count_fewer_packets_than_it_was_sent_only_if_datagrams_were_dropped_on_their_way_to_it() {
    let verdicts = [lossy(998, 1000, 5000), lossy(1000, 998, 5000)].map(|mut stage| {
        stage.recording.traffic.switches = vec![SwitchCounts { sent: 5010, named: 0 }];
        stage.judge().verdict
    });
    assert_eq!(verdicts, [Verdict::Invalid, Verdict::Fail]);
}

#[test]
fn a_reordering_fails_a_run_and_is_put_down_to_a_long_path_only_if_its_own_next_hop_did_not_answer() {
    let via = ["10.0.0.1:1", "10.0.0.2:1"].map(|address| address.parse().unwrap());
    for (slot, sent, silent, is_explained) in
        [(0, 1000, 0, true), (0, 1000, 1, false), (0, 1022, 0, false), (2, 1000, 0, false)]
    {
        let mut stage = Stage::rescale();
        stage.recording.config.edge.routes = vec![Route {
            side: Side::Outside,
            prefix: Default::default(),
            via: via.into(),
            mac: [2; 6],
            bundled: true,
            gateway: None,
            health_check: false,
            mtu: None,
        }];
        stage.says(A, 1021, Event::Unconfirmed { epoch: Epoch(2), next_hops: vec![via[silent]] });
        stage.finds(Kind::Reordered, slot, sent..=sent, 1);
        let report = stage.judge();
        assert_eq!(report.verdict, Verdict::Fail);
        assert_eq!(report.reasons.iter().any(|it| it.contains("answered no marker")), is_explained);
    }
}
