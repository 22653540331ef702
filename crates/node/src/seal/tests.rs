//! A sealed datagram opens once, unchanged, and only for the life that it was meant for.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use ferry_wire::InstanceId;

use super::*;
use crate::keys::{Authority, Keys, Role};

const TIER: Identity = Identity::at_founding(7);

fn switch(id: u16, incarnation: u32) -> Peer {
    Peer { node: NodeId::Switch(SwitchId(id)), incarnation: Incarnation(incarnation) }
}

fn worker(id: u16, incarnation: u32) -> Peer {
    Peer { node: NodeId::Worker(WorkerId(id)), incarnation: Incarnation(incarnation) }
}

fn living_in(secret: &str, tier: Identity, peer: Peer) -> Seal {
    let mut seal = Seal::new(&FabricSecrets::first(secret), peer.node, 1000);
    seal.begin_life(tier, peer.incarnation);
    seal
}

fn living(peer: Peer) -> Seal {
    living_in("secret", TIER, peer)
}

fn sealed(sender: &mut Seal, to: Peer) -> Vec<u8> {
    [&sender.seal(to, b"payload").unwrap()[..], b"payload"].concat()
}

fn open(receiver: &mut Seal, datagram: &[u8]) -> Result<Peer, Rejection> {
    receiver.open(&mut datagram.to_vec()).map(|(from, payload)| {
        assert_eq!(payload, b"payload");
        from
    })
}

#[test]
fn a_datagram_opens_once_even_out_of_order() {
    let (mut sender, mut receiver) = (living(switch(0, 1)), living(worker(0, 2)));
    let [first, second] = [(); 2].map(|()| sealed(&mut sender, worker(0, 2)));
    assert_eq!(open(&mut receiver, &second), Ok(switch(0, 1)));
    assert_eq!(open(&mut receiver, &first), Ok(switch(0, 1)));
    receiver.begin_life(TIER, Incarnation(2));
    assert_eq!(open(&mut receiver, &first), Err(Rejection::Replayed));
    assert_eq!(open(&mut receiver, &second), Err(Rejection::Replayed));

    let later = (0..5000).map(|_| sealed(&mut sender, worker(0, 2))).last().unwrap();
    assert_eq!(open(&mut receiver, &later), Ok(switch(0, 1)));
    assert_eq!(open(&mut receiver, &first), Err(Rejection::TooOld));
}

#[test]
fn no_changed_bit_or_length_passes_or_disturbs_the_real_sender() {
    let (mut sender, mut receiver) = (living(switch(0, 5)), living(worker(0, 2)));
    open(&mut receiver, &sealed(&mut sender, worker(0, 2))).unwrap();
    let datagram = sealed(&mut sender, worker(0, 2));
    for bit in 0..datagram.len() * 8 {
        let mut tampered = datagram.clone();
        tampered[bit / 8] ^= 1 << (bit % 8);
        assert!(open(&mut receiver, &tampered).is_err(), "bit {bit}");
        assert!(open(&mut receiver, &datagram[..bit / 8]).is_err());
    }
    assert_eq!(open(&mut receiver, &[&datagram[..], &[0]].concat()), Err(Rejection::BadTag));
    assert_eq!(receiver.life.as_ref().unwrap().senders.len(), 1);
    assert_eq!(open(&mut receiver, &datagram), Ok(switch(0, 5)));
}

#[test]
fn a_key_serves_one_secret_tier_history_receiver_and_direction() {
    let (from, to) = (worker(0, 1), worker(1, 2));
    let strays = [
        sealed(&mut living_in("guess", TIER, from), to),
        sealed(&mut living_in("secret", Identity { tier: 8, ..TIER }, from), to),
        sealed(&mut living_in("secret", Identity { history: 8, ..TIER }, from), to),
        sealed(&mut living(from), worker(2, 2)),
        sealed(&mut living(from), switch(1, 2)),
        sealed(&mut living(from), worker(1, 1)),
        sealed(&mut living(to), from),
    ];
    for stray in strays {
        assert_eq!(open(&mut living(to), &stray), Err(Rejection::BadTag));
    }
}

#[test]
fn a_senders_new_life_shuts_out_its_old_one() {
    let to = worker(0, 9);
    let (mut old, mut new, mut receiver) = (living(switch(0, 1)), living(switch(0, 4)), living(to));
    assert_eq!(open(&mut receiver, &sealed(&mut old, to)), Ok(switch(0, 1)));
    assert_eq!(open(&mut receiver, &sealed(&mut new, to)), Ok(switch(0, 4)));
    assert_eq!(open(&mut receiver, &sealed(&mut old, to)), Err(Rejection::OldIncarnation));
}

#[test]
fn a_fenced_node_neither_seals_nor_opens_and_its_next_life_takes_nothing_old() {
    let mut node = living(worker(0, 2));
    let datagram = sealed(&mut living(switch(0, 1)), worker(0, 2));
    node.end_life();
    assert_eq!(node.seal(switch(0, 1), b"payload"), None);
    assert_eq!(open(&mut node, &datagram), Err(Rejection::NotJoined));
    node.begin_life(TIER, Incarnation(3));
    assert_eq!(open(&mut node, &datagram), Err(Rejection::BadTag));
}

#[test]
fn going_back_to_a_receivers_old_life_repeats_no_nonce() {
    let (mut sender, mut receiver) = (living(switch(0, 1)), living(worker(0, 2)));
    for _ in 0..2 {
        assert_eq!(open(&mut receiver, &sealed(&mut sender, worker(0, 2))), Ok(switch(0, 1)));
        sealed(&mut sender, worker(0, 3));
    }
}

/// Those of each step of two rotations.
fn steps() -> Vec<FabricSecrets> {
    let steps: [(u32, &[u32]); 7] =
        [(1, &[1]), (1, &[1, 2]), (2, &[1, 2]), (2, &[2]), (2, &[2, 3]), (3, &[2, 3]), (3, &[3])];
    let secret = |&generation: &u32| (generation, format!("secret {generation}"));
    steps
        .map(|(sealing, trusted)| FabricSecrets { sealing, accepted: trusted.iter().map(secret).collect() })
        .into()
}

#[test]
fn a_datagram_opens_exactly_while_its_secret_is_trusted() {
    let (from, to) = (switch(0, 1), worker(0, 2));
    for theirs in steps() {
        let (mut sender, mut receiver) = (living(from), living(to));
        open(&mut receiver, &sealed(&mut sender, to)).unwrap();
        sender.use_secrets(&theirs);
        for ours in steps() {
            receiver.use_secrets(&ours);
            let expected =
                if ours.accepted.contains_key(&theirs.sealing) { Ok(from) } else { Err(Rejection::BadTag) };
            assert_eq!(open(&mut receiver, &sealed(&mut sender, to)), expected);
        }
    }
}

#[test]
fn a_change_of_secret_loses_no_late_datagram_and_lets_none_in_twice() {
    let (from, to, steps) = (switch(0, 1), worker(0, 2), steps());
    let (mut sender, mut receiver) = (living(from), living(to));
    let [old, new] = [1, 2].map(|step| {
        sender.use_secrets(&steps[step]);
        sealed(&mut sender, to)
    });
    receiver.use_secrets(&steps[1]);
    assert_eq!([&new, &old].map(|it| open(&mut receiver, it)), [Ok(from); 2]);
    receiver.use_secrets(&steps[2]);
    assert_eq!([&new, &old].map(|it| open(&mut receiver, it)), [Err(Rejection::Replayed); 2]);
}

/// A new tier's keys, with a folder for each of these nodes.
fn issued(peers: &[Peer]) -> (tempfile::TempDir, Authority) {
    let dir = tempfile::tempdir().unwrap();
    let mut authority = Authority::create(dir.path(), &[], Duration::from_hours(48)).unwrap();
    authority.issue(&Vec::from_iter(peers.iter().map(|it| it.node.into())), &[]).unwrap();
    (dir, authority)
}

/// It goes by the name of `peer`, with the files of a role in this folder.
fn living_on(folder: &Path, role: Role, peer: Peer) -> Seal {
    let mut seal = Seal::new(&Keys::load(folder, role).unwrap().current().fabric, peer.node, 1000);
    seal.begin_life(TIER, peer.incarnation);
    seal
}

fn instance(id: u16, thread: u16) -> Peer {
    worker(WorkerId::new(InstanceId(id), thread).0, 2)
}

#[test]
fn one_nodes_secrets_seal_nothing_in_anothers_name() {
    let peers = [switch(0, 1), instance(0, 0), instance(1, 0), switch(3, 1)];
    let (_dir, authority) = issued(&peers);
    let with_files_of =
        |own: Peer, name| living_on(&authority.folder_of(own.node.into()), own.node.into(), name);
    for (thief, named, to) in (0..64).map(|n| (peers[n % 4], peers[n / 4 % 4], peers[n / 16])) {
        let opened = open(&mut with_files_of(to, to), &sealed(&mut with_files_of(thief, named), to));
        assert!(thief == to || opened.is_ok() == (thief == named), "{thief:?} as {named:?} to {to:?}");
    }
    let words = peers.map(|it| {
        let secret = &with_files_of(it, it).secrets.accepted[&1];
        Vec::from_iter(secret.split(' ').filter(|word| word.len() == 64).map(String::from))
    });
    assert_eq!(BTreeSet::from_iter(words.concat()).len(), 1 + 2 + 4 + 7, "two nodes' files have one key");
}

// Known issue: journal/bugs/stolen-files.md
#[test]
#[should_panic(expected = "an instance's files sealed a datagram in a switch's name")]
fn nor_do_the_files_that_all_instances_share() {
    let ((dir, _authority), named, to) = (issued(&[]), switch(0, 1), instance(0, 0));
    let forged = sealed(&mut living_on(dir.path(), Role::Instance, named), to);
    let opened = open(&mut living_on(dir.path(), Role::Instance, to), &forged);
    assert_ne!(opened, Ok(named), "an instance's files sealed a datagram in a switch's name");
}

#[test]
fn any_two_nodes_agree_whether_they_have_their_own_files_or_their_roles() {
    let peers = [switch(0, 1), instance(0, 0), instance(0, 1), switch(9, 1), instance(4095, 0)];
    let (dir, authority) = issued(&peers);
    let both = |it: Peer| [dir.path().into(), authority.folder_of(it.node.into())].map(|folder| (it, folder));
    let all = Vec::from_iter(peers.into_iter().flat_map(both));
    for ((from, theirs), (to, ours)) in all.iter().flat_map(|from| all.iter().map(move |to| (from, to))) {
        let datagram = sealed(&mut living_on(theirs, from.node.into(), *from), *to);
        assert_eq!(open(&mut living_on(ours, to.node.into(), *to), &datagram), Ok(*from));
    }
}

#[test]
fn a_datagram_for_any_life_opens_once_though_a_later_life_of_its_sender_has_been_heard() {
    let mut receiver = living(worker(0, 2));
    assert!(open(&mut receiver, &sealed(&mut living(switch(0, 9)), worker(0, 2))).is_ok());
    let datagram = sealed(&mut living(switch(0, 1)), worker(0, 0));
    assert_eq!(
        [(); 2].map(|()| open(&mut receiver, &datagram)),
        [Ok(switch(0, 0)), Err(Rejection::Replayed)]
    );
    assert_eq!(open(&mut living(worker(1, 2)), &datagram), Err(Rejection::BadTag));
    let mut foreign = living_in("secret", Identity::at_founding(8), worker(0, 2));
    assert_eq!(open(&mut foreign, &datagram), Err(Rejection::BadTag));
}

#[test]
fn a_new_life_is_heard_by_any_life_though_its_counter_begins_again() {
    let mut receiver = living(switch(0, 1));
    for life in [2, 3] {
        let mut sender = living(worker(0, life));
        for to in [switch(0, 1), switch(0, 0)] {
            assert!(open(&mut receiver, &sealed(&mut sender, to)).is_ok());
        }
    }
}
