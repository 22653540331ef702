//! Which idle flows a worker keeps, for what the switches say has waited.

use std::time::Duration;

use ferry_protocol::Machine;
use ferry_wire::datagram::{Continuity, Header, Label, Origin, Renewal, RenewalTrailer, Waited};
use ferry_wire::log::Record;
use ferry_wire::message::{Order, Transfer};
use ferry_wire::roster::Roster;
use ferry_wire::{NodeId, SwitchId, Time, WorkerId};

use crate::tier::*;
use crate::workers::*;

const TIMEOUT: &str = "timeouts.udp = '2s'";

/// How many flows the worker has after a minute with no packet. All that time every switch says what has waited, given
/// how much of the minute has passed.
fn flows_left(workers: &mut Workers, who: WorkerId, waited: impl Fn(Duration) -> Waited) -> u32 {
    let began = workers.tier.now;
    for _ in 0..300 {
        workers.wait(ms(200));
        workers.renew(who);
        let (now, mut answer) = (workers.tier.now, Vec::new());
        let renewal = Renewal { clock: now, waited: waited(now - began), ..Renewal::default() };
        Header::Lease { asked_at: now }.write_with(&renewal, &mut answer);
        // It has lost nothing.
        ferry_wire::fixed::append(&RenewalTrailer::default(), &mut answer);
        ferry_wire::fixed::append(&Some(Continuity::default()), &mut answer);
        for switch in SWITCHES {
            let from = workers.tier.life(NodeId::Switch(switch));
            workers.machine(who).handle_datagram(now, from, &answer);
        }
    }
    let now = workers.tier.now;
    workers.machine(who).serving(now, SLOT).unwrap().flows()
}

/// B serves the slot, and its table lacks the flip. So the packet may be of that slot, and on a link to A.
#[test]
fn a_destination_keeps_its_flows_for_a_packet_that_waits_for_any_worker() {
    let left = [0, 1].map(|waits| {
        let mut workers = Workers::new(TIMEOUT);
        workers.release();
        flows_left(&mut workers, B, |passed| Waited { own: ms(0), any: passed * waits })
    });
    assert_eq!(left, [0, 1]);
}

/// The packet came as the flow opened. A wait that is shorter by half is that of one which came too late.
#[test]
fn a_flow_is_kept_for_a_packet_whose_switch_has_the_slowest_of_clocks() {
    let left = [2.0, 1.1].map(|shorter| {
        let mut workers = Workers::new(TIMEOUT);
        assert!(workers.processes(A, workers.origin(), label(SLOT, 0)));
        flows_left(&mut workers, A, |passed| {
            let wait = passed.div_f64(shorter);
            Waited { own: wait, any: wait }
        })
    });
    assert_eq!(left, [0, 1]);
}

/// For four seconds each listed switch tells these workers that nothing waits.
fn idle(workers: &mut Workers, whom: &[WorkerId]) {
    idle_with_round_trip(workers, whom, ms(0));
}

fn idle_with_round_trip(workers: &mut Workers, whom: &[WorkerId], round_trip: Duration) {
    (0..20).for_each(|_| idle_once(workers, whom, round_trip));
}

fn idle_once(workers: &mut Workers, whom: &[WorkerId], round_trip: Duration) {
    workers.wait(ms(200));
    [A, B].into_iter().for_each(|who| _ = workers.renew(who));
    let (now, listed) =
        (workers.tier.now, Vec::from_iter(workers.tier.cluster.table.switches().map(|it| it.0)));
    for switch in listed {
        let (asked_at, mut answer) = (Time::ZERO + (now - Time::ZERO - round_trip), Vec::new());
        Header::Lease { asked_at }.write_with(&Renewal { clock: now, ..Renewal::default() }, &mut answer);
        let from = workers.tier.life(NodeId::Switch(switch));
        whom.iter().for_each(|&who| workers.machine(who).handle_datagram(now, from, &answer));
    }
}

fn flows(workers: &mut Workers, who: WorkerId) -> u32 {
    let now = workers.tier.now;
    workers.machine(who).serving(now, SLOT).unwrap().flows()
}

fn forget(workers: &mut Workers) {
    forget_for_good(workers, SWITCHES[0]);
}

/// The router has left it too, so no flow is kept for what it may still be sent.
fn forget_for_good(workers: &mut Workers, switch: SwitchId) {
    workers.tier.log(Record::Forgot { switch });
    workers.tier.log(Record::RouterLeft(workers.tier.cluster.table.unlisted_route));
}

fn restart(workers: &mut Workers) {
    workers.tier.log(Record::Joined { node: NodeId::Switch(SWITCHES[0]), applicant: applicant(1) });
}

/// A has a flow, and both workers know the clock of switch 0. Returns the origin of the flow's next packet.
fn with_a_flow() -> (Workers, Origin) {
    let mut workers = Workers::new(TIMEOUT);
    idle(&mut workers, &[A, B]);
    assert!(workers.processes(A, workers.origin(), label(SLOT, 0)));
    let origin = workers.origin();
    (workers, origin)
}

/// The packet is forwarded by a worker that had been frozen.
#[track_caller]
fn assert_opens_no_flow(workers: &mut Workers, who: WorkerId, origin: Origin) {
    assert_eq!(flows(workers, who), 0, "the flow has yet to end");
    workers.receive_unannounced(who, origin, label(SLOT, 1));
    workers.poll(who);
    assert_eq!(flows(workers, who), 0, "a packet that came in time has opened its flow afresh");
}

#[test]
fn a_packet_does_not_open_its_ended_flow_afresh_once_its_switch_is_forgotten() {
    let (mut workers, origin) = with_a_flow();
    forget(&mut workers);
    workers.send_table(A);
    idle(&mut workers, &[A]);
    assert_opens_no_flow(&mut workers, A, origin);
}

#[test]
fn nor_if_the_forgotten_switch_has_joined_again_and_not_been_heard() {
    let (mut workers, origin) = with_a_flow();
    forget(&mut workers);
    workers.send_table(A);
    idle(&mut workers, &[A]);
    restart(&mut workers);
    workers.send_table(A);
    assert_opens_no_flow(&mut workers, A, origin);
}

/// The new life's answers are too slow to tell its clock, so the worker still knows that of the old one.
#[test]
fn nor_once_its_switch_has_started_again_whether_or_not_the_workers_table_has_that() {
    for has_table in [true, false] {
        let (mut workers, origin) = with_a_flow();
        restart(&mut workers);
        if has_table {
            workers.send_table(A);
        }
        idle_with_round_trip(&mut workers, &[A], ms(600));
        assert_opens_no_flow(&mut workers, A, origin);
    }
}

/// It waits for its switch's clock, whose last answer comes late.
#[test]
fn a_packet_that_waits_at_a_worker_is_dropped_once_its_switch_is_forgotten() {
    let mut workers = Workers::new(TIMEOUT);
    let origin = workers.origin();
    workers.receive_unannounced(A, origin, label(SLOT, 0));
    workers.wait(ms(300));
    forget(&mut workers);
    workers.send_table(A);
    workers.tell_clock(A, origin);
    workers.poll(A);
    assert_eq!(workers.count(A, "packets_total"), 0);
}

/// Its flow may have ended a moment ago.
#[test]
fn so_is_one_that_comes_then_however_young_it_is() {
    let (mut workers, origin) = with_a_flow();
    forget(&mut workers);
    workers.send_table(A);
    assert!(!workers.processes(A, origin, label(SLOT, 1)));
}

/// B has heard nothing of what became of the switch. A learns of it before the offer, or after the pre-copy.
#[test]
fn a_packet_that_has_outlived_its_switch_opens_no_flow_at_its_slots_next_owner() {
    for (is_forgotten, is_installed) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut workers, origin) = with_a_flow();
        let install = |workers: &mut Workers| {
            let offer = workers.offer();
            let confirmed = workers.tell(A, B, &offer.transfers);
            workers.tell(B, A, &confirmed.transfers);
        };
        if is_installed {
            install(&mut workers);
        }
        if is_forgotten {
            forget(&mut workers);
            workers.send_table(A);
        } else {
            restart(&mut workers);
        }
        if is_installed {
            workers.tell_clock(A, if is_forgotten { origin } else { workers.origin() });
        } else {
            idle(&mut workers, &[A]);
            assert_eq!(flows(&mut workers, A), 0);
            install(&mut workers);
        }
        let handed = Said::from(workers.order(A, Order::Grant(workers.of.epoch, workers.of.digest())));
        let confirmed = workers.tell(A, B, &handed.transfers);
        let released = workers.tell(B, A, &confirmed.transfers);
        workers.tell(A, B, &released.transfers);
        assert!(workers.serves(B));
        let label = Label { epoch: workers.of.epoch, ..label(SLOT, 1) };
        workers.receive_unannounced(B, origin, label);
        workers.poll(B);
        assert_eq!(
            workers.count(B, "packets_total"),
            0,
            "forgotten: {is_forgotten}, installed: {is_installed}"
        );
    }
}

/// A switch joins, takes a packet of A's flow, dies and is forgotten, all after the offer. A never hears of it, and B hears
/// only of its joining. The packet reaches A after the release.
#[test]
fn nor_does_one_whose_switch_the_source_never_knew() {
    let (mut workers, _) = with_a_flow();
    let switch = SwitchId(3);
    (0..9).for_each(|_| idle_once(&mut workers, &[A], ms(0)));
    let offer = workers.offer();
    let confirmed = workers.tell(A, B, &offer.transfers);
    workers.tell(B, A, &confirmed.transfers);

    workers.tier.log(Record::Joined { node: NodeId::Switch(switch), applicant: applicant(0) });
    workers.send_table(B);
    let from = workers.tier.life(NodeId::Switch(switch));
    let origin = Origin { switch, incarnation: from.incarnation, ..workers.origin() };
    workers.tell_clock(B, origin);
    forget_for_good(&mut workers, switch);
    workers.send_table(A);
    (0..6).for_each(|_| idle_once(&mut workers, &[A], ms(0)));
    assert_eq!(flows(&mut workers, A), 0, "the flow has yet to end");

    let handed = Said::from(workers.order(A, Order::Grant(workers.of.epoch, workers.of.digest())));
    let confirmed = workers.tell(A, B, &handed.transfers);
    let released = workers.tell(B, A, &confirmed.transfers);
    workers.tell(A, B, &released.transfers);
    assert!(workers.serves(B) && flows(&mut workers, B) == 0);
    workers.receive_unannounced(A, origin, label(SLOT, 0));
    let (now, source) = (workers.tier.now, workers.tier.owner(A).into());
    for (_, datagram) in workers.poll(A).datagrams.iter().filter(|(to, _)| to.0.node == NodeId::Worker(B)) {
        workers.machine(B).handle_datagram(now, source, datagram);
    }
    workers.poll(B);
    assert_eq!(flows(&mut workers, B), 0, "a packet that came in time has opened its flow afresh");
}

/// The same, but the packet does not go by A. An earlier owner forwards it, or its switch has run on. B may by then have
/// skipped to a table that lists the switch's next life, which has yet to speak.
fn packet_goes_round_a_source_that_never_knew_its_switch(is_offered_first: bool, joins_again: bool) {
    let (mut workers, _) = with_a_flow();
    let switch = SwitchId(3);
    let join = |workers: &mut Workers, nonce| {
        workers.tier.log(Record::Joined { node: NodeId::Switch(switch), applicant: applicant(nonce) });
        workers.send_table(B);
    };
    let install = |workers: &mut Workers| {
        let offer = workers.offer();
        let confirmed = workers.tell(A, B, &offer.transfers);
        workers.tell(B, A, &confirmed.transfers);
    };
    (0..9).for_each(|_| idle_once(&mut workers, &[A], ms(0)));
    if is_offered_first {
        install(&mut workers);
    }
    join(&mut workers, 0);
    let from = workers.tier.life(NodeId::Switch(switch));
    let origin = Origin { switch, incarnation: from.incarnation, ..workers.origin() };
    workers.tell_clock(B, origin);
    forget_for_good(&mut workers, switch);
    workers.send_table(A);
    (0..6).for_each(|_| idle_once(&mut workers, &[A], ms(0)));
    assert_eq!(flows(&mut workers, A), 0, "the flow has yet to end");
    if joins_again {
        join(&mut workers, 1);
    }
    workers.renew(B);
    if !is_offered_first {
        install(&mut workers);
    }

    let handed = Said::from(workers.order(A, Order::Grant(workers.of.epoch, workers.of.digest())));
    let confirmed = workers.tell(A, B, &handed.transfers);
    let released = workers.tell(B, A, &confirmed.transfers);
    workers.tell(A, B, &released.transfers);
    assert!(workers.serves(B) && flows(&mut workers, B) == 0);
    workers.receive_unannounced(B, origin, Label { epoch: workers.of.epoch, ..label(SLOT, 0) });
    workers.poll(B);
    assert_eq!(flows(&mut workers, B), 0, "a packet that came in time has opened its flow afresh");
}

#[test]
fn nor_if_it_goes_round_that_source_whose_offer_lacked_the_switch() {
    packet_goes_round_a_source_that_never_knew_its_switch(false, false);
    packet_goes_round_a_source_that_never_knew_its_switch(false, true);
}

#[test]
fn nor_if_it_goes_round_that_source_and_the_switch_came_and_went_after_the_offer() {
    packet_goes_round_a_source_that_never_knew_its_switch(true, false);
    packet_goes_round_a_source_that_never_knew_its_switch(true, true);
}

#[test]
fn an_offer_has_its_sources_roster() {
    let mut workers = Workers::new("");
    let offer = workers.offer().transfers;
    let Transfer::Offer { roster, .. } = &offer[0] else { panic!("{offer:?}") };
    assert_eq!(*roster, Roster::of(&workers.tier.cluster.table));
}
