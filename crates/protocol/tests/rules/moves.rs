//! What the parties to a move refuse.

use ferry_wire::datagram::{Label, Origin};
use ferry_wire::event::Event;
use ferry_wire::log::{Abort, Move, Record};
use ferry_wire::message::{Order, Progress, Transfer};
use ferry_wire::{Epoch, MAX_SWITCHES, NodeId, SwitchId};

use crate::tier::*;
use crate::workers::*;

const STALLED: [Transfer; 1] = [Transfer::Abort(Abort::Stalled)];

/// B's confirmation of the final copy is changed on its way: its number, its count of flows or its digest.
#[track_caller]
fn source_resumes_if_confirmed_with(change: fn(&mut u32, &mut u64, &mut u64)) {
    let mut workers = Workers::new("");
    let mut confirmed = workers.final_copy();
    let Transfer::Confirm { number, flows, digest } = &mut confirmed[0] else { unreachable!() };
    change(number, flows, digest);
    let said = workers.tell(B, A, &confirmed);
    assert_eq!(said.progress, [Progress::Aborted { why: Abort::BadState, held_us: 0 }]);
    workers.tell(A, B, &said.transfers);
    assert!(workers.serves(A) && !workers.serves(B));
}

#[test]
fn a_source_releases_nothing_on_a_wrong_digest() {
    source_resumes_if_confirmed_with(|_, _, digest| *digest ^= 1);
}

#[test]
fn a_source_releases_nothing_on_a_wrong_count_of_flows() {
    source_resumes_if_confirmed_with(|_, flows, _| *flows -= 1);
}

#[test]
fn a_source_releases_nothing_on_the_confirmation_of_a_part_that_it_never_sent() {
    source_resumes_if_confirmed_with(|number, _, _| *number += 1);
}

#[test]
fn a_source_takes_a_confirmation_only_from_the_moves_destination() {
    let mut workers = Workers::new("");
    let confirmed = workers.final_copy();
    assert_eq!(workers.tell(C, A, &confirmed), Said::default());
    assert_eq!(workers.tell(B, A, &confirmed).transfers, [Transfer::Release(Default::default())]);
}

#[test]
fn a_source_takes_no_grant_of_another_move_that_has_the_same_epoch() {
    let mut workers = Workers::new("");
    workers.install();
    let other = Move { destination: workers.tier.owner(C), ..workers.of.clone() };
    workers.order(A, Order::Grant(other.epoch, other.digest()));
    assert!(workers.serves(A));
    workers.order(A, Order::Grant(workers.of.epoch, workers.of.digest()));
    assert!(!workers.serves(A));
}

#[test]
fn a_packet_that_overflows_the_buffer_aborts_only_its_own_move() {
    let mut workers = Workers::new("[limits]\nmove_buffer = '1KiB'");
    workers.install();
    workers.wait(ms(10));
    let first = workers.of.clone();
    workers.of = Move { slots: vec![SLOTS[1]], ..workers.tier.a_move(3) };
    workers.install();
    [first, workers.of.clone()]
        .into_iter()
        .for_each(|of| _ = workers.order(A, Order::Grant(of.epoch, of.digest())));
    assert!(!workers.serves(A));
    assert!((0..100).any(|place| workers.processes(A, workers.origin(), label(SLOTS[1], place))));
    assert!(!workers.serves(A));
}

#[test]
fn a_final_copy_has_the_cursors_that_changed_since_the_install_and_no_other() {
    let mut workers = Workers::new("");
    let early = workers.origin();
    let incarnation = workers.tier.life(NodeId::Switch(SWITCHES[1])).incarnation;
    let late = Origin { switch: SWITCHES[1], incarnation, ..early };
    workers.install();
    assert!(workers.processes(A, late, label(SLOT, 0)));

    let handed = Said::from(workers.order(A, Order::Grant(workers.of.epoch, workers.of.digest()))).transfers;
    let [Transfer::FinalCopy { patches, .. }] = &handed[..] else { panic!("{handed:?}") };
    assert!(matches!(patches[0].cursors[..], [(switch, _)] if switch == late.switch));
    workers.tell(A, B, &handed);
    workers.tell(A, B, &[Transfer::Release(Default::default())]);
    for origin in [early, late] {
        assert_eq!([0, 1].map(|place| workers.processes(B, origin, label(SLOT, place))), [false, true]);
    }
}

#[test]
fn a_catch_up_that_is_out_of_time_is_handed_over_behind_its_unconfirmed_parts() {
    let mut workers = Workers::new("");
    workers.install();
    workers.open_flows(1..2000);
    let mut sent =
        Said::from(workers.order(A, Order::Grant(workers.of.epoch, workers.of.digest()))).transfers;
    for _ in 0..110 {
        workers.tier.now = workers.tier.now + ms(1);
        sent.extend(Said::from(workers.poll(A)).transfers);
    }
    use Transfer::{FinalCopy, Part};
    assert!(matches!(sent[..], [Part { .. }, Part { .. }, Part { .. }, FinalCopy { .. }]), "{}", sent.len());
    let confirmed = workers.tell(A, B, &sent).transfers;
    assert!(matches!(workers.tell(B, A, &confirmed).progress[..], [Progress::Released { flows: 2000, .. }]));
}

/// A hears B confirm the catch-up only once the hold has begun. So that has parts to export, in its second turn.
#[test]
fn a_source_that_stalls_in_a_hold_until_its_deadline_exports_nothing() {
    let hands_over = [0, 100].map(|stall_ms| {
        let mut workers = Workers::new("");
        workers.install();
        workers.open_flows(1..3000);
        let mut sent =
            Said::from(workers.order(A, Order::Grant(workers.of.epoch, workers.of.digest()))).transfers;
        let (mut confirmed, mut is_held) = (Vec::new(), false);
        while !is_held {
            confirmed.extend(workers.tell(A, B, &sent).transfers);
            workers.tier.now = workers.tier.now + ms(1);
            let out = workers.poll(A);
            is_held = out.events.iter().any(|(_, event)| matches!(event, Event::Held { .. }));
            sent = Said::from(out).transfers;
        }
        workers.tier.now = workers.tier.now + ms(stall_ms);
        workers.tell(B, A, &confirmed).transfers.iter().any(|it| matches!(it, Transfer::FinalCopy { .. }))
    });
    assert_eq!(hands_over, [true, false]);
}

#[test]
fn a_destination_takes_no_cursor_for_a_switch_that_cannot_be() {
    let mut workers = Workers::new("");
    let mut offer = workers.offer().transfers;
    let Some(Transfer::Part { patches, .. }) = offer.last_mut() else { panic!("{offer:?}") };
    patches[0].cursors.push((SwitchId(MAX_SWITCHES), Default::default()));
    assert_eq!(workers.tell(A, B, &offer).transfers, [Transfer::Abort(Abort::BadState)]);
}

#[test]
fn a_source_with_no_lease_hands_nothing_over() {
    let mut workers = Workers::new("");
    workers.install();
    workers.wait(LEASE);
    assert_eq!(
        Said::from(workers.order(A, Order::Grant(workers.of.epoch, workers.of.digest()))),
        Said::default()
    );
}

#[test]
fn a_source_keeps_its_flows_from_a_destination_that_it_knows_to_be_fenced() {
    let mut workers = Workers::new("");
    let confirmed = workers.final_copy();
    workers.tier.log(Record::Fenced { owner: workers.of.destination });
    workers.send_table(A);
    workers.tell(B, A, &confirmed);
    assert!(workers.serves(A));
}

#[test]
fn a_source_does_not_begin_a_move_again_once_it_is_aborted() {
    let mut workers = Workers::new("");
    workers.offer();
    workers.tell(B, A, &STALLED);
    assert_eq!(workers.offer().transfers, []);
}

#[test]
fn a_source_sends_a_slot_in_one_move_at_a_time() {
    let mut workers = Workers::new("");
    workers.install();
    let rival = Move { destination: workers.tier.owner(C), ..workers.tier.a_move(3) };
    assert_eq!(Said::from(workers.order(A, Order::PreCopy(rival))).transfers, []);
}

#[test]
fn a_late_order_to_install_does_not_make_a_source_deny_its_release() {
    let mut workers = Workers::new("");
    workers.release();
    assert_eq!(workers.offer(), Said::default());
}

#[test]
fn a_question_that_overtakes_its_move_rules_it_out_at_either_party() {
    let offer = Workers::new("").offer();
    let mut workers = Workers::new("");
    for party in [A, B] {
        assert_eq!(workers.ask(party).progress, [Progress::Aborted { why: Abort::Asked, held_us: 0 }]);
    }
    assert_eq!(workers.offer().transfers, []);
    assert_eq!(workers.tell(A, B, &offer.transfers[..1]).transfers, STALLED);
}

#[test]
fn a_destination_with_no_lease_takes_no_state() {
    let mut workers = Workers::unleased("");
    workers.renew(A);
    let offer = workers.offer();
    assert_eq!(workers.tell(A, B, &offer.transfers).transfers, STALLED);
}

#[test]
fn a_destination_whose_lease_has_lapsed_since_the_install_takes_no_final_copy() {
    let mut workers = Workers::new("");
    workers.install();
    workers.wait(LEASE / 2);
    workers.renew(A);
    workers.wait(LEASE / 2);
    let handed = Said::from(workers.order(A, Order::Grant(workers.of.epoch, workers.of.digest())));
    let refused = workers.tell(A, B, &handed.transfers).transfers;
    assert_eq!(refused, STALLED);
    workers.tell(B, A, &refused);
    assert!(workers.serves(A));
}

#[test]
fn a_destination_promises_no_more_room_than_it_has() {
    let mut workers = Workers::new("limits.max_flows_per_instance = 1000");
    let answers = [2, 3].map(|epoch| {
        workers.of.epoch = Epoch(epoch);
        let of = Move { slots: vec![SLOTS[epoch as usize]], ..workers.of.clone() };
        workers
            .tell(
                A,
                B,
                &[Transfer::Offer {
                    of,
                    flows: 600,
                    roster: Default::default(),
                    mtus: Vec::new(),
                    unready: Vec::new(),
                    holds: Default::default(),
                }],
            )
            .transfers
    });
    assert_eq!(answers, [vec![], vec![Transfer::Abort(Abort::NoRoom)]]);
}

#[test]
fn a_destination_takes_no_part_after_one_that_is_missing() {
    let mut workers = Workers::new("");
    let mut offer = workers.offer().transfers;
    let Some(Transfer::Part { number, .. }) = offer.last_mut() else { panic!("{offer:?}") };
    *number += 1;
    assert_eq!(workers.tell(A, B, &offer).transfers, STALLED);
}

#[test]
fn a_destination_ignores_a_second_copy_of_a_part() {
    let mut workers = Workers::new("");
    let offer = workers.offer().transfers;
    assert!(matches!(workers.tell(A, B, &offer).transfers[..], [Transfer::Confirm { .. }]));
    assert_eq!(workers.tell(A, B, &offer), Said::default());
}

/// An offer of the other slot in a later move, and so many empty parts.
fn another_move(workers: &mut Workers, parts: u32) -> Vec<Transfer> {
    workers.of = Move { slots: vec![SLOTS[1]], ..workers.tier.a_move(3) };
    let parts = (1..=parts).map(|number| Transfer::Part { number, patches: Vec::new(), is_urgent: false });
    [Transfer::Offer {
        of: workers.of.clone(),
        flows: 0,
        roster: Default::default(),
        mtus: Vec::new(),
        unready: Vec::new(),
        holds: Default::default(),
    }]
    .into_iter()
    .chain(parts)
    .collect()
}

#[test]
fn a_destination_installs_one_part_in_a_turn_and_keeps_few_waiting() {
    let mut workers = Workers::new("");
    let two = another_move(&mut workers, 2);
    assert!(matches!(workers.tell(A, B, &two).transfers[..], [Transfer::Confirm { number: 1, .. }]));
    assert!(matches!(workers.tell(A, B, &[]).transfers[..], [Transfer::Confirm { number: 2, .. }]));

    let mut workers = Workers::new("");
    let four = another_move(&mut workers, 4);
    assert_eq!(workers.tell(A, B, &four).transfers, [Transfer::Abort(Abort::BadState)]);
}

#[test]
fn the_oldest_move_is_installed_first_unless_another_has_waited_long() {
    for (waited, number_confirmed) in [(ms(10), 1), (ms(200), 2)] {
        let mut workers = Workers::new("");
        let (oldest, offer) = (workers.of.clone(), workers.offer().transfers);
        let later = another_move(&mut workers, 2);
        workers.tell(A, B, &later);
        (workers.of, workers.tier.now) = (oldest, workers.tier.now + waited);
        let said = workers.tell(A, B, &offer).transfers;
        assert!(matches!(said[..], [Transfer::Confirm { number, .. }] if number == number_confirmed));
    }
}

#[test]
fn a_final_copy_is_confirmed_ahead_of_another_moves_parts() {
    let mut workers = Workers::new("");
    workers.install();
    let first = workers.of.clone();
    let handed = Said::from(workers.order(A, Order::Grant(first.epoch, first.digest()))).transfers;
    let other = another_move(&mut workers, 2);
    workers.tell(A, B, &other);
    workers.of = first;
    assert!(matches!(workers.tell(A, B, &handed).transfers[..], [Transfer::Confirm { flows: 1, .. }]));
    workers.tier.now = workers.tier.now + ms(1);
    assert!(matches!(workers.tell(A, B, &[]).transfers[..], [Transfer::Confirm { flows: 0, .. }]));
}

#[test]
fn a_destination_does_not_begin_a_move_again_once_it_is_aborted() {
    let mut workers = Workers::new("");
    let offer = workers.offer().transfers;
    workers.tell(A, B, &offer);
    workers.tell(A, B, &STALLED);
    assert_eq!(workers.tell(A, B, &offer[..1]).transfers, STALLED);
}

#[test]
fn only_the_source_can_release() {
    let mut workers = Workers::new("");
    workers.final_copy();
    workers.tell(C, B, &[Transfer::Release(Default::default())]);
    assert!(!workers.serves(B));
}

#[test]
fn a_release_with_no_final_copy_before_it_starts_nothing() {
    let mut workers = Workers::new("");
    workers.install();
    workers.tell(A, B, &[Transfer::Release(Default::default())]);
    assert!(!workers.serves(B));
}

#[test]
fn a_destination_that_has_missed_an_inheritance_still_drops_the_dead_owners_packets() {
    let mut workers = Workers::new("");
    workers.tier.inherit(A, Epoch(2), &[SLOT]);
    workers.send_table(A);
    workers.of.epoch = Epoch(3);
    workers.release();
    assert!(!workers.processes(B, workers.origin(), label(SLOT, 1)));
    assert!(workers.processes(B, workers.origin(), Label { epoch: Epoch(2), ..label(SLOT, 1) }));
}

#[test]
fn a_table_from_before_the_flip_does_not_undo_the_release() {
    let mut workers = Workers::new("");
    workers.release();
    workers.tier.log(Record::Fenced { owner: workers.tier.owner(C) });
    [A, B].into_iter().for_each(|who| _ = workers.send_table(who));
    assert!(workers.serves(B) && !workers.serves(A));
}

#[test]
fn word_that_a_move_has_closed_waits_for_the_table_that_says_how() {
    let mut workers = Workers::new("");
    workers.final_copy();
    workers.tier.log(Record::Planned(workers.of.clone()));
    workers.tier.log(Record::Flipped { epoch: workers.of.epoch, flows: 1, hold: Default::default() });
    workers.order(B, Order::Closed { below: Epoch(3), version: workers.tier.cluster.table.version });
    workers.send_table(B);
    assert!(workers.serves(B));
}

#[test]
fn a_spare_that_may_be_released_to_does_not_exit_without_a_leader() {
    for in_move in [false, true] {
        let mut workers = Workers::new("");
        if in_move {
            workers.final_copy();
        }
        let now = workers.tier.now;
        workers.machine(B).leave(now);
        workers.wait(LEASE);
        assert_eq!(workers.machine(B).has_left(), !in_move);
    }
}

/// Some switches have never been heard, so the watermark is far behind. The slot goes to B, and back.
#[test]
fn earlier_tenures_go_ahead_of_the_pause() {
    let mut workers = Workers::new("");
    workers.release();
    workers.wait(ms(10));
    let there = workers.tier.a_move(3);
    workers.of = Move { source: there.destination, destination: there.source, ..there };
    let tenures = |said: &Said| -> Vec<_> {
        let patches = said.transfers.iter().flat_map(|transfer| match transfer {
            Transfer::Part { patches, .. } | Transfer::FinalCopy { patches, .. } => &patches[..],
            _ => &[],
        });
        patches.flat_map(|patch| &patch.tenures).map(|tenure| tenure.owner.worker).collect()
    };
    let offer = Said::from(workers.order(B, Order::PreCopy(workers.of.clone())));
    let confirmed = workers.tell(B, A, &offer.transfers);
    workers.tell(A, B, &confirmed.transfers);
    let handed = Said::from(workers.order(B, Order::Grant(workers.of.epoch, workers.of.digest())));
    assert_eq!([tenures(&offer), tenures(&handed)], [[A], [B]]);
}
