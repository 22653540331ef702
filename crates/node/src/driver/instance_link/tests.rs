use std::time::Duration;

use ferry_wire::{Identity, Incarnation, NodeId, Owner, SwitchId, WorkerId};
use rand::prelude::*;

use super::*;
use crate::keys::FabricSecrets;
use crate::sys;

const THREADS: u8 = 4;
const SWITCH: Peer = Peer { node: NodeId::Switch(SwitchId(0)), incarnation: Incarnation(1) };
const RELAY: Owner = Owner { worker: WorkerId(0), incarnation: Incarnation(2) };

fn seal_of(me: Peer) -> Seal {
    let mut seal = Seal::new(&FabricSecrets::first("secret"), me.node, 1).with_version(SEALED_PIECE);
    seal.begin_life(Identity::at_founding(7), me.incarnation);
    seal
}

fn address(port: u16) -> SocketAddr {
    ([192, 0, 2, 1], port).into()
}

/// Joins these sealed datagrams, each for its thread, for a path with this MTU.
fn join(sealed: &[(u8, Vec<u8>)], mtu: u16) -> Vec<Vec<u8>> {
    let (mut joiner, payload_bytes) =
        (Joiner::default(), ferry_wire::datagram::payload_bytes(mtu, address(1)));
    for (position, &(thread, ref bytes)) in sealed.iter().enumerate() {
        let relay = Relay { address: address(1), payload_bytes, worker: RELAY };
        joiner.add(Part { relay, position, thread, header: *bytes.first_chunk().unwrap() });
    }
    joiner
        .join(&mut seal_of(SWITCH), |at| &sealed[at].1[seal::OVERHEAD..])
        .iter()
        .map(|(_, bytes)| bytes.to_vec())
        .collect()
}

fn instance() -> Vec<Splitter> {
    let mailboxes = Mailboxes::new(THREADS.into()).unwrap();
    (0..THREADS).map(|thread| Splitter::new(thread, mailboxes.clone())).collect()
}

fn is_readable(worker: &Splitter) -> bool {
    sys::wait([Some(worker.descriptor())], Duration::ZERO) == [true]
}

/// Gives these to thread 0, and returns what every thread gets, thread by thread. Each turn is over before it begins.
fn deliver(workers: &mut [Splitter], datagrams: Vec<Vec<u8>>) -> Vec<(u8, Vec<u8>)> {
    let mut got = Vec::new();
    for mut datagram in datagrams {
        workers[0]
            .split(Time::ZERO, &mut seal_of(RELAY.into()), &mut datagram, |it| got.push((0, it.to_vec())))
            .unwrap();
    }
    workers[0].post(Time::ZERO);
    for (thread, worker) in (0..).zip(workers) {
        while is_readable(worker) {
            worker.receive(Time::ZERO, |_, it| got.push((thread, it.to_vec())));
        }
    }
    got
}

#[test]
fn the_bundles_for_four_workers_take_one_datagram_or_one_run_of_equal_ones() {
    let sealed =
        Vec::from_iter((0..THREADS).map(|thread| (thread, vec![thread; 900 + 100 * usize::from(thread)])));
    let sizes = |mtu| Vec::from_iter(join(&sealed, mtu).iter().map(Vec::len));
    assert_eq!((sizes(9000), sizes(1500)), (vec![4221], vec![1413 + seal::OVERHEAD; 3]));
}

#[test]
fn each_worker_gets_its_own_datagrams_in_order_and_none_exceeds_the_mtu() {
    let (mut workers, mut random) = (instance(), SmallRng::seed_from_u64(1));
    for mtu in [1280, 1500, 9000, u16::MAX] {
        let longest = usize::from(mtu) - 28;
        let mut sealed = Vec::from_iter((0..=255).map(|number| {
            let bytes = *[longest, 60, random.random_range(60..longest)].choose(&mut random).unwrap();
            (random.random_range(0..THREADS), vec![number; bytes])
        }));
        let joined = join(&sealed, mtu);
        assert!(joined.iter().all(|datagram| datagram.len() <= longest));
        sealed.sort_by_key(|(thread, _)| *thread);
        assert!(deliver(&mut workers, joined) == sealed, "at an MTU of {mtu}");
    }
}

#[test]
fn pieces_may_come_in_any_order_and_a_lost_one_loses_only_its_whole() {
    let sealed = Vec::from_iter((0..24).map(|number| (1, vec![number; 1300])));
    let mut joined = join(&sealed, 1500);
    joined.remove(3);
    joined.reverse();
    assert!(deliver(&mut instance(), joined) == sealed[12..]);
}

#[test]
fn a_datagram_that_is_cut_short_or_names_no_thread_is_an_error() {
    let worker = &mut instance()[0];
    let mut whole = join(&[(1, vec![7; 60])], 1500).remove(0);
    for bytes in 0..whole.len() {
        assert!(
            worker.split(Time::ZERO, &mut seal_of(RELAY.into()), &mut whole[..bytes], |_| panic!()).is_err()
        );
    }
    let mut astray = join(&[(THREADS, vec![7; 60])], 1500).remove(0);
    assert_eq!(
        worker.split(Time::ZERO, &mut seal_of(RELAY.into()), &mut astray, |_| panic!()),
        Err(Rejection::Malformed)
    );
}

#[test]
fn a_worker_that_stands_still_fills_only_its_own_mailbox() {
    let mut workers = instance();
    let mut datagram = join(&[(1, vec![7; 60_000])], u16::MAX).remove(0);
    for _ in 0..600 {
        workers[0].split(Time::ZERO, &mut seal_of(RELAY.into()), &mut datagram, |_| panic!()).unwrap();
        workers[0].post(Time::ZERO);
    }
    let got = deliver(&mut workers, join(&[(2, vec![8; 60])], 1500));
    assert_eq!((workers[0].drops, got.len(), got.last()), (41, 560, Some(&(2, vec![8; 60]))));
}

/// The forged piece takes no key: only the switch's address, and the number of its next datagram.
#[test]
fn a_forged_piece_changes_nothing() {
    let sealed = vec![(1, vec![7; 2000])];
    let mut pieces = join(&sealed, 1500);
    assert!(pieces.len() == 2 && deliver(&mut instance(), pieces.clone()) == sealed);
    pieces.insert(1, join(&[(1, vec![0; 2000])], 1500).remove(0));
    assert!(
        deliver(&mut instance(), pieces).contains(&sealed[0]),
        "a forged piece spoilt the switch's datagram"
    );
}

#[test]
fn nor_does_one_whose_forger_has_seen_the_first() {
    let (sealed, mut workers, mut got) = (vec![(0, vec![7; 2000])], instance(), Vec::new());
    let ([first, last], mut seal) = (join(&sealed, 1500).try_into().unwrap(), seal_of(RELAY.into()));
    let mut give =
        |mut it: Vec<u8>| workers[0].split(Time::ZERO, &mut seal, &mut it, |own| got.push((0, own.to_vec())));
    let mut changed = first.clone();
    *changed.last_mut().unwrap() = 0;
    give(first.clone()).unwrap();
    assert_eq!([first, changed.clone()].map(&mut give), [Err(Rejection::Replayed), Err(Rejection::BadTag)]);
    assert_eq!(give(changed.split_off(seal::OVERHEAD)), Err(Rejection::Malformed));
    give(last).unwrap();
    assert!(got == sealed, "a forged piece spoilt the switch's datagram");
}
