//! What a switch does with the long queue that it has kept for a dead owner.

use ferry_protocol::{Machine, Switch};
use ferry_wire::datagram::{Header, Redirect};
use ferry_wire::log::Record;
use ferry_wire::{Epoch, NodeId, Time, edge};

use crate::tier::*;

const PACKETS_PER_MS: u64 = 50;

fn dropped(switch: &Switch) -> u64 {
    switch.counters().iter().filter(|it| it.reason == Some("owner_died")).map(|it| it.value).sum()
}

/// A has been silent for two seconds. B and C then say in turn that they have begun to serve its slots, 10 ms before.
#[test]
fn no_turn_drops_more_than_a_small_part_of_it_and_the_successors_get_what_they_are_owed() {
    let (mut tier, mut switch) = (Tier::new(""), Switch::new(SWITCHES[0], applicant(0), 1));
    tier.order(&mut switch, tier.table());
    for _ in 0..2000 {
        tier.now = tier.now + ms(1);
        for port in 0..PACKETS_PER_MS {
            let mut datagram = Vec::new();
            edge::write_vxlan(&mut datagram, 1, [2; 6], &packet_from(1000 + port as u16));
            switch.handle_edge(tier.now, tier.now, address(4789), &datagram);
        }
        tier.poll(&mut switch);
    }
    tier.log(Record::Fenced { owner: tier.owner(A) });
    tier.order(&mut switch, tier.table());
    let (began, mut counts) = (Time::ZERO + (tier.now - Time::ZERO - ms(9)), vec![0]);
    let (first, rest) = SLOTS.split_at(1);
    for (successor, epoch, slots) in [(B, Epoch(2), first), (C, Epoch(3), rest)] {
        let (owner, slots) = (tier.owner(successor), slots.iter().map(|&slot| (slot, epoch)).collect());
        let mut word = Vec::new();
        Header::Redirect.write_with(&Redirect { owner, address: address(1), epoch, slots, began }, &mut word);
        switch.handle_datagram(tier.now, tier.life(NodeId::Worker(successor)), &word);
        tier.poll(&mut switch);
        counts.push(dropped(&switch));
    }
    for _ in 0..40 {
        tier.now = tier.now + ms(1);
        tier.poll(&mut switch);
        counts.push(dropped(&switch));
    }
    assert!(counts.windows(2).all(|it| it[1] - it[0] < 5000), "a turn has dropped too many: {counts:?}");
    assert_eq!(dropped(&switch), 1990 * PACKETS_PER_MS);
    assert_eq!(
        counter(&switch, "packets_total") + counter(&switch, "waiting_packets"),
        2000 * PACKETS_PER_MS
    );
}
