use std::net::SocketAddrV4;

use ferry_wire::packet::tcp::Flags;
use siphasher::sip::SipHasher13;

use super::*;
use crate::clock::Deadline;
use crate::key::{Kind, Tuple};
use crate::tcp::{Segment, Tracker};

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

proptest::proptest! {
    /// Each step opens a flow, answers one, resets one, or lets time pass.
    #[test]
    fn expiry_removes_exactly_the_records_that_are_due_in_whatever_stage(
        steps in proptest::collection::vec((0..5_u8, 0..1000_usize, 0..60_u64), 0..400),
    ) {
        let end = |address: u32| SocketAddrV4::new(address.into(), 1024);
        let header = |flags: Flags, sequence: u8| {
            [0, 0, 0, 0, 0, 0, 0, sequence, 0, 0, 0, 1, 5 << 4, flags.0, 1, 0, 0, 0, 0, 0]
        };
        let (mut table, mut now_ns) = (FlowTable::new(Hasher::new(&SipHasher13::new())), 0);
        for (n, (step, which, ms)) in (1..).zip(steps) {
            let (deadline, places) = (Deadline::after(now_ns, ms * 5_000_000), Vec::from_iter(table.places(0, u32::MAX).0));
            let mut track = |segments: &[(bool, Flags, u8)]| {
                let Some(&place) = places.get(which % places.len().max(1)) else { return };
                table.update(place, |record| {
                    for &(from_client, flags, sequence) in segments {
                        _ = record.tcp.track(from_client, &Segment::read(&header(flags, sequence)).unwrap());
                    }
                    record.deadline = deadline;
                });
            };
            match step {
                0 => track(&[(false, Flags::SYN | Flags::ACK, 0), (true, Flags::ACK, 1)]),
                1 => track(&[(true, Flags::RST | Flags::ACK, 1)]),
                2 => {
                    now_ns += ms * 200_000;
                    let by = Due::at(now_ns / 2).with(Stage::Closed, now_ns);
                    let kept = Vec::from_iter(table.records().filter(|it| !it.is_due(by)).copied());
                    table.expire_all(by, |_| false, drop);
                    proptest::prop_assert_eq!(Vec::from_iter(table.records().copied()), kept);
                }
                _ => {
                    let kind = [Kind::NatTcp, Kind::BalancedTcp][which % 2];
                    let flow = Flow::new(kind, Tuple { source: end(n), destination: end(0) }, end(!n));
                    let tcp = Tracker::open(&Segment::read(&header(Flags::SYN, 0)).unwrap());
                    table.insert(&Record { deadline, ..Record::new(flow, tcp) });
                }
            }
        }
    }
}
