//! Inputs too long for a fuzzer to come by.

use ferry_fuzz::MESSAGES;
use ferry_wire::log::Move;
use ferry_wire::message::{Message, Transfer};
use ferry_wire::{Epoch, Incarnation, InstanceId, Owner, SlotId, WorkerId, encode};

#[test]
fn an_offer_that_names_one_slot_a_million_times_takes_little_memory() {
    let [source, destination] = [(0, 3), (1, 4)]
        .map(|(id, life)| Owner { worker: WorkerId::new(InstanceId(id), 0), incarnation: Incarnation(life) });
    let of = Move { epoch: Epoch(2), source, destination, slots: vec![SlotId(0); 1 << 20] };
    let (epoch, transfer) = (
        of.epoch,
        Transfer::Offer {
            of,
            flows: 0,
            roster: Default::default(),
            mtus: Vec::new(),
            unready: Vec::new(),
            holds: Default::default(),
        },
    );
    let from_first_worker_to_second = 1 << 2 | 2;
    let offer = encode(&Message::Transfer {
        identity: Default::default(),
        epoch,
        from: source.incarnation,
        transfer,
    });
    MESSAGES.feed(&[vec![from_first_worker_to_second], offer].concat());
}
