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

/// The results of one check of a silent backend, each with the seconds that it took. The worker has been cut off for so many
/// steps of 10 ms when that begins, and a switch then sheds its packets for so many seconds.
fn results_of_a_check(steps: u32, sheds_for_s: u32) -> Vec<(CheckResult, u32)> {
    let mut tier = Tier::new(&format!("{VIP}\n{}", ROUTE.replace("outside", "backends")));
    let (mut switch, mut worker) =
        (Switch::new(SWITCHES[0], applicant(0), 1), Worker::new(A, applicant(0), 1, [0; 32]));
    tier.order(&mut switch, tier.table());
    tier.order(&mut worker, tier.table());
    let [of_switch, of_worker] = [NodeId::Switch(SWITCHES[0]), NodeId::Worker(A)].map(|it| tier.life(it));
    let (cut, mut results) = (300 - steps..300, Vec::new());
    for step in 0..600 + 100 * sheds_for_s {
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
        let (held, clock) = Default::default();
        let order = match step {
            299 => Order::CheckHealth(tier.cluster.config().check_orders().collect()),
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
    assert_eq!([0, 70].map(|steps| results_of_a_check(steps, 0)), [vec![(CheckResult::TimedOut, 1)], vec![]]);
}

#[test]
fn a_check_whose_answer_may_have_been_shed_is_made_again_but_not_for_ever() {
    assert_eq!(results_of_a_check(0, 5), [(CheckResult::TimedOut, 7)]);
    assert_eq!(results_of_a_check(0, 40), [(CheckResult::TimedOut, 30)]);
}
