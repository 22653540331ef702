//! Packets that are larger than the paths between nodes, and paths that are narrower than configured.

use std::time::Duration;

use ferry_sim::fault::{Harm, Medium, Site, Storm};
use ferry_sim::{Link, Rings, Setup, ms, us};
use ferry_wire::api::{LinkFault, NarrowPaths, Request, Response, Status};
use ferry_wire::datagram::MAX_PACKET_BYTES;
use ferry_wire::{InstanceId, SlotId, SwitchId};

use crate::script::*;

const FOR_GOOD: Duration = s(1_000_000);

fn jumbo() -> Script {
    let mut setup = Setup::plain(2);
    setup.config.mtu = 8900;
    Script::with(setup)
}

impl Script {
    /// Sends IP packets of these sizes in the slot that [`Self::grow`] moves.
    fn send_sizes(&mut self, sizes: impl IntoIterator<Item = usize>) -> &mut Self {
        for bytes in sizes {
            self.world.traffic.send_payload(SlotId(1), bytes - 28);
            self.wait(ms(1));
        }
        self
    }

    pub fn status(&mut self) -> Status {
        let token = self.world.request(self.world.leader(), Request::Status);
        let Response::Status(status) = &self.wait(ms(50)).world.responses[&token] else {
            panic!("no status")
        };
        *status.clone()
    }

    fn sum(&self, sites: &[Site], counter: &str) -> u64 {
        let nodes = self.world.nodes.iter().filter(|node| sites.contains(&node.id.into()));
        nodes.map(|node| node.counters().get(counter)).sum()
    }
}

#[test]
fn a_packet_of_any_size_crosses_a_fabric_that_is_only_as_wide_as_configured() {
    let mut script = Script::new();
    script.send_sizes((1380..=1450).chain([2900, 9000, MAX_PACKET_BYTES])).end();
    assert_eq!(script.sum(&SWITCHES, "resent_packets_total"), 0);
}

#[test]
fn so_does_one_that_is_longer_than_any_jumbo_frame() {
    let mut script = Script::new();
    script.send_sizes((1380..=1450).chain([2900, 9000, 65_000])).end();
    assert_eq!(script.sum(&SWITCHES, "resent_packets_total"), 0);
}

#[test]
fn a_path_that_turns_into_a_black_hole_keeps_no_packet_waiting_for_long() {
    for mtu in [576, 1280, 1500, 8000] {
        let mut script = jumbo();
        script.now(&[A], Harm::Narrow(mtu), FOR_GOOD).send_sizes([8500, 100, 1450]).flood(500).end();
        let waited = script.world.checker.longest_delay;
        assert!(waited < ms(50), "{waited:?} at {mtu}");
    }
}

fn narrows_after_losing(bytes: usize) {
    let [wide, narrow] = [8900, 1500].map(|mtu| {
        let mut setup = Setup::plain(2);
        setup.rings = Some(Rings { is_mixed: true, ..Rings::PLAIN });
        setup.config.mtu = 8900;
        let mut script = Script::with(setup);
        // This one shares no host with A.
        script.world.traffic.switches = vec![SwitchId(1)];
        script.wait(s(1)).now(&[A], cut(&[switch(1)]), ms(2)).send_sizes([bytes; 3]).wait(ms(200));
        script.now(&[A], Harm::Narrow(mtu), FOR_GOOD).send_sizes([8500, 100, 1450]).wait(s(5));
        script.world.checker.longest_delay
    });
    assert!(wide < ms(50), "the loss alone took {wide:?}");
    assert!(narrow < ms(50), "a packet waited {narrow:?} behind a path that had narrowed");
}

#[test]
fn nor_does_one_that_has_just_lost_a_small_packet() {
    narrows_after_losing(100);
}

#[test]
fn nor_does_one_that_has_just_lost_a_large_packet() {
    narrows_after_losing(8500);
}

#[test]
fn bundles_that_were_stored_before_a_path_narrowed_get_through() {
    let mut script = jumbo();
    script.now(&[A], cut(&SWITCHES), ms(700)).flood(2000).now(&[A], Harm::Narrow(1300), FOR_GOOD);
    script.wait(s(1)).end();
}

/// A source forwards for a round of leases, and then redirects the switches. Here that is ten seconds.
fn with_long_forwarding(mtu: u16) -> Script {
    let mut setup = Setup::plain(2);
    (setup.config.mtu, setup.config.timing.lease) = (mtu, s(40));
    Script::with(setup)
}

#[test]
fn forwarded_packets_get_through_a_narrow_path_between_workers() {
    let mut script = with_long_forwarding(8900);
    script.spare_the_witnesses();
    script.now(&SWITCHES, cut(&COORDINATORS), s(60)).grow().wait(s(1));
    script.now(&[B], Harm::Narrow(1300), FOR_GOOD).send_sizes([1450, 8000, 100]).flood(100).wait(ms(200));
    assert!(script.sum(&[A], "forwarded_packets_total") > 100);
    assert!(script.sum(&SWITCHES, "stored_bytes") < 1000);
    script.end();
}

/// With the usual lease, and while the source is still forwarding or just after it has stopped.
#[test]
fn packets_get_through_a_path_that_narrows_around_a_sources_redirect() {
    for after_ms in [100, 500, 1000] {
        let mut script = jumbo();
        script.spare_the_witnesses();
        script.now(&SWITCHES, cut(&COORDINATORS), s(60)).grow().wait(ms(after_ms));
        script.now(&[B], Harm::Narrow(1300), FOR_GOOD).send_sizes([1450, 8000, 100]).flood(100).wait(ms(200));
        assert!(after_ms > 100 || script.sum(&[A], "forwarded_packets_total") > 100);
        assert!(script.sum(&SWITCHES, "stored_bytes") < 1000, "after {after_ms} ms");
        script.end();
    }
}

#[test]
fn the_packets_behind_one_that_is_stuck_are_not_resent_in_a_storm() {
    expect_no_storm(Script::new());
    expect_no_storm(with_long_forwarding(Setup::plain(2).config.mtu));
}

fn expect_no_storm(mut script: Script) {
    script.now(&SWITCHES, cut(&COORDINATORS), s(60)).grow().wait(s(1));
    script.now(&[A], cut(&[B]), s(8)).flood(1000).wait(s(4));
    let before = script.sum(&SWITCHES, "resent_packets_total");
    let resent = script.wait(s(3)).sum(&SWITCHES, "resent_packets_total") - before;
    assert!(resent < 5000, "{resent} packets were resent in 3 s");
    // Nor does backing off slow the recovery.
    assert!(script.wait(ms(1200)).sum(&SWITCHES, "stored_bytes") < 1000);
    script.end();
}

#[test]
fn a_narrow_path_is_reported_until_it_widens_though_no_packet_meets_it() {
    let mut script = jumbo();
    assert_eq!(script.now(&[B], Harm::Narrow(1437), s(20)).wait(s(11)).sum(&SWITCHES, "narrow_paths"), 3);
    let paths = |from_switches: &[u16], from_instances: &[u16]| NarrowPaths {
        mtu: 1437,
        from_switches: from_switches.iter().copied().map(SwitchId).collect(),
        from_instances: from_instances.iter().copied().map(InstanceId).collect(),
    };
    let expected = [[paths(&[], &[1])], [paths(&[0, 1, 2], &[0, 2])], [paths(&[], &[1])]];
    let narrow = |status: Status| status.instances.into_iter().map(|it| it.narrow_paths).collect::<Vec<_>>();
    assert_eq!(narrow(script.status()), expected);
    assert_eq!(narrow(script.wait(s(21)).status()), [[], [], []]);
    assert_eq!(script.sum(&SWITCHES, "path_mtu_bytes"), 3 * 8900);
    script.end();
}

#[test]
fn bundles_are_filled_to_fit_a_narrow_path_and_need_no_splitting() {
    let mut script = jumbo();
    script.now(&[A], Harm::Narrow(1500), FOR_GOOD).wait(s(11)).flood(500).end();
    assert_eq!(script.sum(&SWITCHES, "split_datagrams_total"), 0);
}

#[test]
fn a_link_is_shown_as_stalled_for_as_long_as_it_is() {
    if on_rings() {
        // A ring has no MTU, so this fault stalls nothing.
        return;
    }
    let mut script = Script::new();
    assert_eq!(script.wait(s(3)).status().instances[0].stalled_at, []);
    // No path may be this narrow. Small datagrams pass, so the worker seems well.
    script.now(&[A], Harm::Narrow(300), s(3)).flood(100).wait(s(2));
    let instance = script.status().instances.remove(0);
    assert!(instance.reachable && !instance.stalled_at.is_empty(), "{instance:?}");
    assert_eq!(script.sum(&SWITCHES, "stalled_links"), instance.stalled_at.len() as u64);
    assert_eq!(script.wait(s(3)).status().instances[0].stalled_at, []);
    script.end();
}

/// What the status says of the network after three seconds of 100 Mbit/s through one switch, on UDP, under this harm.
fn faults_shown(link: Option<Link>, harm: Option<(Harm, Duration)>) -> Vec<LinkFault> {
    let rings = Some(Rings { is_mixed: true, ..Rings::PLAIN });
    let mut script = Script::silent(Setup { link, rings, ..Setup::plain(2) }, 0);
    script.wait(s(2)).world.checker.allow_any_delay();
    // This one shares no host with A.
    script.world.traffic.switches = vec![SwitchId(1)];
    script.world.traffic.open(SlotId(1), true, false);
    script.wait(ms(100));
    harm.into_iter().for_each(|(harm, lasts)| _ = script.now(&[SWITCHES[1]], harm, lasts));
    (0..30_000).for_each(|_| _ = script.flood(1).wait(us(80)));
    let Status { instances, problems, .. } = script.status();
    let unfit = &instances[0].unfit_links;
    assert!(unfit.iter().all(|it| it.from_switches == [SwitchId(1)]), "{unfit:?}");
    assert_eq!(problems.iter().filter(|it| it.topic == "network").count(), unfit.len());
    unfit.iter().map(|it| it.fault).collect()
}

#[test]
fn a_network_that_falls_short_of_the_requirements_is_shown() {
    let link = |megabits_per_s, queue_bytes| Some(Link { megabits_per_s, queue_bytes });
    assert_eq!(faults_shown(link(50, 64 << 20), None), [LinkFault::Slow]);
    assert_eq!(faults_shown(link(50, 32 << 10), None), [LinkFault::Slow, LinkFault::Lossy]);
    let storm = Storm { late_percent: 30, lateness: ms(100), ..Storm::default() };
    let shown = faults_shown(None, Some((Harm::Storm(Medium::Datagrams, storm), s(5))));
    assert!(shown.contains(&LinkFault::Reordering), "{shown:?}");
}

#[test]
fn one_that_meets_them_is_not_even_after_a_cut_or_a_freeze() {
    let link = Some(Link { megabits_per_s: 1000, queue_bytes: 1 << 20 });
    for harm in [None, Some(cut(&[A])), Some(Harm::Freeze)] {
        assert_eq!(faults_shown(link, harm.map(|it| (it, ms(1500)))), []);
    }
}

/// The switch's table lacks the restarted destination, so it learns of that only by a redirect.
#[test]
fn a_switch_that_hears_no_leader_reaches_a_new_worker_through_a_narrow_path() {
    // A ring has no MTU, so these are too small to open.
    let mut setup =
        Setup { rings: on_rings().then_some(Rings { bytes: 0, ..Rings::PLAIN }), ..Setup::plain(2) };
    setup.config.mtu = 8900;
    let passed_through = |mtu| {
        let mut script = Script::with(setup.clone());
        script.world.traffic.switches = vec![SwitchId(1)];
        script.now(&[switch(1)], cut(&COORDINATORS), s(12)).now(&[B], Harm::Crash, ms(100)).wait(s(3));
        script.now(&[B], Harm::Narrow(mtu), FOR_GOOD).grow().wait(s(3));
        script.world.talking = false;
        let before = script.wait(ms(100)).counter(B, "packets_total");
        script.send_sizes([8500, 100]).wait(ms(48)).counter(B, "packets_total") - before
    };
    assert_eq!(passed_through(9000), 2);
    assert_eq!(passed_through(1500), 2, "packets waited for the switch to hear a leader");
}
