use ferry_wire::format::Formats;
use ferry_wire::table::{Applicant, Member};

use super::*;

const WITHIN: Duration = Duration::from_secs(2);

/// Switch 0 behaves as in [`shares`]. Returns the seconds at whose start one switch counted as delivering nothing.
fn undelivering_in(misses: impl Fn(u64) -> Option<bool>) -> Vec<u64> {
    let shares = shares(|id, second| if id == 0 { misses(second) } else { Some(false) });
    assert!(shares.iter().all(|&(_, share)| share == 0.0 || share == 1.0 / 3.0), "{shares:?}");
    shares
        .iter()
        .filter(|(at, share)| *share > 0.0 && at.subsec_nanos() == 0)
        .map(|it| it.0.as_secs())
        .collect()
}

/// One worker and three switches, each of which reports in the seconds for which `misses` gives something: whether
/// it misses the worker. Returns the share that counts as delivering nothing, at each report for a minute.
fn shares(misses: impl Fn(u16, u64) -> Option<bool>) -> Vec<(Duration, f32)> {
    let mut table = RoutingTable::new(0, ferry_wire::ConfigFile::default().resolve([0; 2]).unwrap());
    let (worker, switches, timing) = (Owner::default(), [0, 1, 2].map(SwitchId), Timing::new(&table));
    let life = worker.incarnation;
    let address = ([192, 0, 2, 1], 7000).into();
    let formats = Formats { oldest: table.format, newest: table.format };
    let applicant = Applicant { nonce: 0, process: 0, address, threads: 1, formats };
    let member = Member { incarnation: life, applicant };
    table.members.extend(switches.map(|id| (NodeId::Switch(id), member)));
    table.members.insert(NodeId::Worker(worker.worker), member);
    let RoutingTable { version, digest, .. } = table;
    let (silent, awaited, fences) = Default::default();
    let report = News::Switch {
        formats: None,
        is_disk_stalled: false,
        version,
        digest,
        silent,
        awaited,
        fences,
        departure: None,
        saved: version,
        life,
    };
    let unreached = News::Unreached(Unreached { for_long: vec![worker], ..Unreached::default() });

    let (mut reports, mut shares) = (Reports::default(), Vec::new());
    for elapsed in (0..240).map(|turn| timing.report() * turn) {
        let now = Time::ZERO + elapsed;
        reports.poll(now, &table, &mut Vec::new());
        for id in switches {
            let Some(misses) = misses(id.0, elapsed.as_secs()) else { continue };
            reports.handle_news(now, id, life, &report);
            if misses {
                reports.handle_news(now, id, life, &unreached);
            }
        }
        shares.push((elapsed, reports.share_undelivering(now, WITHIN, worker, &table)));
    }
    shares
}

#[test]
fn a_dead_switch_may_swallow_answers_until_the_router_has_left_it() {
    assert_eq!(undelivering_in(|second| (second < 5).then_some(false)), Vec::from_iter(6..40));
}

#[test]
fn a_frozen_one_until_the_checks_of_its_freeze_have_been_reported() {
    assert_eq!(
        undelivering_in(|second| (!(5..10).contains(&second)).then_some(false)),
        Vec::from_iter(6..12)
    );
}

#[test]
fn and_one_with_a_broken_path_until_the_router_has_left_it_as_unready() {
    assert_eq!(undelivering_in(|second| Some(second >= 5)), Vec::from_iter(5..42));
}

#[test]
fn nothing_is_delivered_while_every_switch_is_silent_however_long_ago_each_fell_so() {
    for last in [5, 50] {
        let mut shares = shares(|id, second| (second < if id == 0 { last } else { 5 }).then_some(false));
        shares.retain(|&(at, share)| at.as_secs() > last && share < 1.0);
        assert_eq!(shares, []);
    }
}
