//! A backend's health is judged by the backend alone.

use std::net::SocketAddr;
use std::time::Duration;

use ferry_protocol::{Machine, Switch, Work, Worker};
use ferry_wire::config::{CheckResult, VipNews};
use ferry_wire::datagram::{Demand, Header, Strain};
use ferry_wire::log::Record;
use ferry_wire::message::{Message, News, Order, Report};
use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::tcp::{self, Flags};
use ferry_wire::packet::{Protocol, ip};
use ferry_wire::{NodeId, VERSION, edge};

use crate::tier::*;

const VIP: &str =
    "[[vips]]\naddress = '198.51.100.1:80'\nhealth_check = true\nbackends = [{ address = '172.16.0.2:80' }]";

#[test]
fn a_backend_stays_down_when_its_vip_gets_other_protocols() {
    let mut tier = Tier::new(VIP);
    tier.log(Record::Finalized { format: VERSION });
    tier.log(Record::Health {
        verdicts: config(VIP).checks().map(|(backend, _)| (backend, false)).collect(),
    });
    for protocol in ["tcp", "udp", "both"] {
        let config = config(&format!("{VIP}\nprotocol = '{protocol}'"));
        tier.log(Record::Configured { config: config.clone().into() });
        assert_eq!(
            tier.cluster.table.unhealthy,
            config.checks().map(|(backend, _)| backend).collect(),
            "the verdict was forgotten"
        );
    }
}

/// A backend is checked. Times are in steps of 10 ms.
#[derive(Default)]
struct Scene {
    /// For how long the worker has been cut off when the first check begins.
    cut_for: u32,
    /// For how many seconds a switch then sheds its packets.
    sheds_for_s: u32,
    /// For how many seconds more the leader hands out a check in each.
    later_rounds: u32,
    /// In the first three seconds, packets for the next hop at this port wait so long for their link.
    link_wait: Option<(u16, Duration)>,
    /// Whether the configuration changes in each second.
    is_edited: bool,
    /// Half a second before this round, the leader logs that it is down.
    is_down_from_round: Option<u32>,
    /// The backend is silent, but for 0.7 s around the start of this round. It then accepts the last round's checks too.
    answers_in_round: Option<u32>,
    lasts_s: u32,
}

/// The backend's answer, if this datagram for its next hop has a SYN.
fn accept(datagram: &[u8]) -> Option<Vec<u8>> {
    let (ip, segment) = ip::split(edge::vxlan_packet(datagram)?).ok()?;
    let (header, ..) = tcp::split(segment).ok().filter(|_| ip.protocol() == Some(Protocol::Tcp))?;
    let transport = Transport::Tcp {
        flags: Flags::SYN | Flags::ACK,
        sequence: 7,
        acknowledgement: header.sequence.get().wrapping_add(1),
        window: 1000,
        window_scale: None,
    };
    let source = SocketAddr::new(ip.destination(), header.destination_port.get());
    let destination = SocketAddr::new(ip.source(), header.source_port.get());
    header.flags.any(Flags::SYN).then(|| IpPacket { source, destination, transport, payload: &[] }.to_vec())
}

/// Each result, with the seconds from the first check.
fn results_of(scene: Scene) -> Vec<(CheckResult, u32)> {
    let Scene { cut_for: steps, sheds_for_s, later_rounds, is_edited, lasts_s, .. } = scene;
    let file = format!("{VIP}\n{}", ROUTE.replace("outside", "backends"));
    let mut tier = Tier::new(&file);
    let (mut switch, mut worker) =
        (Switch::new(SWITCHES[0], applicant(0), 1), Worker::new(A, applicant(0), 1, [0; 32]));
    tier.order(&mut switch, tier.table());
    tier.order(&mut worker, tier.table());
    let [of_switch, of_worker] = [NodeId::Switch(SWITCHES[0]), NodeId::Worker(A)].map(|it| tier.life(it));
    let (cut, mut results) = (300 - steps..300, Vec::new());
    let mut answers = Vec::new();
    for step in 0..300 + 100 * lasts_s {
        tier.now = tier.now + ms(10);
        if step == cut.start {
            let mut datagram = Vec::new();
            edge::write_vxlan(&mut datagram, 1, [2; 6], &packet());
            switch.handle_edge(tier.now, tier.now, address(4789), &datagram);
        }
        if scene.is_down_from_round.is_some_and(|it| step == 250 + 100 * it) {
            let verdicts = tier.cluster.config().checks().map(|(backend, _)| (backend, false)).collect();
            tier.log(Record::Health { verdicts });
            tier.order(&mut worker, tier.table());
        }
        if scene.answers_in_round.is_some_and(|it| (260 + 100 * it..330 + 100 * it).contains(&step)) {
            for packet in answers.drain(..) {
                let (vni, mut datagram) = (tier.cluster.config().edge.backends_vni, Vec::new());
                edge::write_vxlan(&mut datagram, vni, [2; 6], Vec::as_slice(&packet));
                switch.handle_edge(tier.now, tier.now, address(4789), &datagram);
            }
        }
        let out = tier.poll(&mut switch);
        for (_, payload) in out.datagrams.iter().filter(|(to, _)| to.0 == of_worker && !cut.contains(&step)) {
            worker.handle_datagram(tier.now, of_switch, payload);
        }
        if (300..300 + 100 * sheds_for_s).contains(&step) {
            let (demand, mut word) = (Demand { shed_per_s: 1000, ..Demand::default() }, Vec::new());
            Header::Bundle { mark: 0, strain: Strain::default(), demand, sent_us: 0 }.write(&mut word);
            worker.handle_datagram(tier.now, of_switch, &word);
        }
        if let Some((port, waited)) = scene.link_wait.filter(|_| (300..590).contains(&step)) {
            worker.handle_wait_for_link(tier.now, address(port), waited);
        }
        worker.work_off(tier.now);
        if sheds_for_s > 0 {
            let (on_moves, neighbours) = Default::default();
            worker.handle_work(Work {
                began: tier.now,
                ended: tier.now + ms(1),
                on_core: ms(1),
                on_moves,
                neighbours,
            });
        }
        if is_edited && step % 100 == 50 {
            let other = format!(
                "[[vips]]\naddress = '198.51.100.2:{step}'\nbackends = [{{ address = '172.16.0.3:80' }}]"
            );
            tier.log(Record::Configured { config: config(&format!("{file}\n{other}")).into() });
            tier.order(&mut worker, tier.table());
        }
        let (held, clock) = Default::default();
        let order = match step {
            299.. if step % 100 == 99 && step <= 299 + 100 * later_rounds => {
                Order::CheckHealth(tier.cluster.config().check_orders().collect())
            }
            _ => Order::Lease {
                incarnation: of_worker.incarnation,
                asked_at: tier.now,
                version: 0,
                held,
                clock,
            },
        };
        let out = tier.order(&mut worker, order);
        for (_, payload) in out.datagrams.iter().filter(|(to, _)| to.0 == of_switch) {
            switch.handle_datagram(tier.now, of_worker, payload);
        }
        if scene.answers_in_round.is_some_and(|it| step >= 190 + 100 * it) {
            answers.extend(out.egress.iter().filter_map(|(_, datagram)| accept(datagram)));
        }
        for (.., message) in out.messages {
            if let Message::Report(_, Report::Member(_, News::Vips(VipNews::Checked(more)))) = message {
                results.extend(more.into_iter().map(|(_, result)| (result, (step - 299) / 100)));
            }
        }
    }
    results
}

#[test]
fn a_check_does_not_time_out_while_its_answer_may_be_in_a_backlog() {
    let after_a_cut = |cut_for| results_of(Scene { cut_for, lasts_s: 3, ..Scene::default() });
    assert_eq!([0, 70].map(after_a_cut), [vec![(CheckResult::TimedOut, 1)], vec![]]);
}

/// The backlog has waited for 1.5 s, so the second check may queue behind it and the third may not.
#[test]
fn nor_while_it_may_be_behind_that_backlog_beyond_the_tier() {
    let results = results_of(Scene { cut_for: 150, later_rounds: 2, lasts_s: 4, ..Scene::default() });
    assert_eq!(results, [(CheckResult::TimedOut, 3)]);
}

#[test]
fn nor_while_it_may_be_waiting_for_the_link_to_its_own_next_hop() {
    let timeouts = |link_wait| {
        let results = results_of(Scene { link_wait, later_rounds: 4, lasts_s: 6, ..Scene::default() });
        Vec::from_iter(results.iter().map(|it| it.1))
    };
    assert_eq!(timeouts(Some((4789, ms(300)))), [4, 5]);
    for harmless in [(4789, ms(30)), (4790, ms(3000))] {
        assert_eq!(timeouts(Some(harmless)), [1, 2, 3, 4, 5]);
    }
}

#[test]
fn a_check_whose_answer_may_have_been_shed_is_made_again_but_not_for_ever() {
    for (sheds_for_s, is_edited) in [(5, false), (40, false), (40, true)] {
        let results = results_of(Scene { sheds_for_s, is_edited, lasts_s: 43, ..Scene::default() });
        assert_eq!(results, [(CheckResult::TimedOut, 30)]);
    }
}

#[test]
fn the_checks_that_were_made_again_do_not_fail_together_when_the_shedding_ends() {
    let results = results_of(Scene { sheds_for_s: 5, later_rounds: 8, lasts_s: 10, ..Scene::default() });
    assert_eq!(results, [7, 8, 9].map(|second| (CheckResult::TimedOut, second)));
}

/// Two passes would bring it back, unless three failures came between them.
#[test]
fn while_packets_are_shed_a_backend_that_is_down_gets_one_result_for_each_round() {
    use CheckResult::{Passed, TimedOut};
    let results_if_down_from = |round| {
        let (is_down_from_round, answers_in_round) = (Some(round), Some(5));
        let scene = Scene { sheds_for_s: 9, later_rounds: 7, lasts_s: 9, ..Scene::default() };
        Vec::from_iter(
            results_of(Scene { is_down_from_round, answers_in_round, ..scene }).iter().map(|it| it.0),
        )
    };
    assert_eq!(results_if_down_from(0), [&[TimedOut; 4][..], &[Passed; 2], &[TimedOut; 2]].concat());
    // The checks of the first four rounds are being made again, and pass too.
    assert_eq!(results_if_down_from(5), [Passed, Passed, TimedOut, TimedOut]);
}

#[test]
fn a_check_that_is_made_again_and_passes_speaks_for_a_backend_that_is_up() {
    let results =
        results_of(Scene { sheds_for_s: 9, answers_in_round: Some(5), lasts_s: 9, ..Scene::default() });
    assert_eq!(results, [(CheckResult::Passed, 4)]);
}
