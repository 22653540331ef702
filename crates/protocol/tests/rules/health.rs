//! A backend's health is judged by the backend alone.

use ferry_protocol::{Machine, Switch, Work, Worker};
use ferry_wire::config::{CheckResult, VipNews};
use ferry_wire::datagram::{Demand, Header, Strain};
use ferry_wire::log::Record;
use ferry_wire::message::{Message, News, Order, Report};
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

/// A silent backend is checked. Times are in steps of 10 ms.
#[derive(Default)]
struct Scene {
    /// For how long the worker has been cut off when the first check begins.
    cut_for: u32,
    /// For how many seconds a switch then sheds its packets.
    sheds_for_s: u32,
    /// For how many seconds more the leader hands out a check in each.
    later_rounds: u32,
    /// Whether the configuration changes in each second.
    is_edited: bool,
    lasts_s: u32,
}

/// Each result, with the seconds from the first check.
fn results_of(
    Scene { cut_for: steps, sheds_for_s, later_rounds, is_edited, lasts_s }: Scene,
) -> Vec<(CheckResult, u32)> {
    let file = format!("{VIP}\n{}", ROUTE.replace("outside", "backends"));
    let mut tier = Tier::new(&file);
    let (mut switch, mut worker) =
        (Switch::new(SWITCHES[0], applicant(0), 1), Worker::new(A, applicant(0), 1, [0; 32]));
    tier.order(&mut switch, tier.table());
    tier.order(&mut worker, tier.table());
    let [of_switch, of_worker] = [NodeId::Switch(SWITCHES[0]), NodeId::Worker(A)].map(|it| tier.life(it));
    let (cut, mut results) = (300 - steps..300, Vec::new());
    for step in 0..300 + 100 * lasts_s {
        tier.now = tier.now + ms(10);
        if step == cut.start {
            let mut datagram = Vec::new();
            edge::write_vxlan(&mut datagram, 1, [2; 6], &packet());
            switch.handle_edge(tier.now, tier.now, address(4789), &datagram);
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
