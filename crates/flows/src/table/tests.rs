use std::net::SocketAddrV4;

use siphasher::sip::SipHasher13;

use super::*;
use crate::key::{Kind, Tuple};

/// Of 64 slots that fill alike from 20,000 flows to 40,000, the most whose indexes or records grow while they gain 500 flows.
fn most_growing_together(has_moved: bool) -> u32 {
    let end = |address: u32| SocketAddrV4::new(address.into(), 1024);
    let mut growing = [0; 80];
    for slot in 0..64 {
        let mut table = FlowTable::new(Hasher::new(&SipHasher13::new()));
        if has_moved {
            table.reserve(20_000 + slot, 20_000 + slot);
        }
        for count in 0..40_000 {
            let (n, was_growing) = (slot << 16 | count, table.growth.is_some());
            let flow = Flow::new(Kind::NatUdp, Tuple { source: end(n), destination: end(0) }, end(!n));
            let room = table.records.capacity();
            table.insert(&Record::new(flow, Default::default()));
            growing[count as usize / 500] +=
                u32::from(table.growth.is_some() && !was_growing || table.records.capacity() > room);
        }
    }
    growing.into_iter().skip(40).max().unwrap()
}

#[test]
fn slots_that_fill_alike_do_not_grow_together() {
    let most = [false, true].map(most_growing_together);
    assert!(most.iter().all(|it| (1..=24).contains(it)), "{most:?}");
}

#[test]
fn a_client_with_one_port_and_thousands_of_vips_makes_no_search_long() {
    let end = |address: u32| SocketAddrV4::new(address.into(), 1024);
    let flow = |n: u32| {
        Flow::new(
            Kind::BalancedTcp,
            Tuple { source: end(1), destination: end(1 << 16 | n) },
            end(2 << 16 | n),
        )
    };
    let mut table = FlowTable::new(Hasher::new(&SipHasher13::new()));
    let insert = |table: &mut FlowTable, flow| table.try_insert(&Record::new(flow, Default::default()));
    let places = Vec::from_iter((0..8000).map(|n| insert(&mut table, flow(n)).unwrap()));
    for (n, &place) in (0..).zip(&places) {
        for key in [flow(n).client_key(), flow(n).server_key()] {
            assert_eq!(table.find(&key), Some(place));
            for hash in [table.hasher.key(&key), table.hasher.whole_key(&key)] {
                assert!(!table.index.has_candidates(hash, 2 * MOST_ALIKE), "a search reads many records");
            }
        }
        // The backend could not tell this one's packets apart.
        let rival =
            Flow::new(Kind::BalancedTcp, Tuple { source: end(1), destination: end(7) }, flow(n).mapping());
        assert_eq!([flow(n), rival].map(|it| insert(&mut table, it)), [Err(Some(place)); 2]);
    }
    for (n, place) in (0..).zip(places) {
        assert_eq!(table.find(&flow(n).server_key()), Some(place));
        table.remove(place);
        assert_eq!(table.find(&flow(n).client_key()), None);
    }
    assert_eq!(table.overflowed, 0);
}
