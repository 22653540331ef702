//! The real switch, worker and coordinator, fed datagrams and messages.
//!
//! What is inside the seal or TLS comes from a node with the keys. It may be broken, or of another build,
//! and must not take its peers down with it.

use std::mem::discriminant;

use ferry_wire::api::{Goal, Request};
use ferry_wire::datagram::{BASE_MTU, HEADER_BYTES, Header, Piece, Redirect, Strain, payload_bytes};
use ferry_wire::edge::{self, VXLAN_OVERHEAD};
use ferry_wire::log::{Abort, Move};
use ferry_wire::message::{Message, News, Order, Progress, Report};
use ferry_wire::table::{Change, Legacy};
use ferry_wire::{Epoch, SlotId, Time, VERSION, decode, encode};

use crate::Target;
use crate::packet::{mend, openings};
use crate::script::{AFTER_10_MS, Step, script, steps};
use crate::tier::{
    IDENTITY, LEADER, PEERS, SWITCH, Sent, TRAFFIC, Tier, WORKERS, cluster, config, owner, record,
};

pub const EDGE: Target = Target { name: "edge", run: edge, seeds: edge_seeds };
pub const FABRIC: Target = Target { name: "fabric", run: fabric, seeds: fabric_seeds };
pub const MESSAGES: Target = Target { name: "messages", run: messages, seeds: message_seeds };

/// With this bit of a choice, the receiver is first given something to do.
const BUSY: u8 = 16;
/// With this one, the packet in an edge datagram is given the right length and checksums.
const MENDED: u8 = 1;

fn edge(input: &[u8]) {
    let mut tier = Tier::default();
    for step in steps(input) {
        let mut datagram = step.bytes.to_vec();
        if let Some(packet) = datagram.get_mut(VXLAN_OVERHEAD..).filter(|_| step.choice & MENDED != 0) {
            mend(packet);
        }
        tier.now = tier.now + step.wait;
        tier.edge(&datagram);
    }
    if !tier.turn(SWITCH).0.is_empty() {
        tier.turn(WORKERS[0]);
        let counters = tier.machine(WORKERS[0]).counters();
        assert!(counters.iter().all(|counter| counter.reason != Some("malformed_datagram")));
    }
}

fn edge_seeds() -> Vec<Vec<u8>> {
    let vxlan = openings().map(|(side, packet)| {
        let mut datagram = Vec::new();
        edge::write_vxlan(&mut datagram, config().edge.vni(side), [2; 6], &packet);
        script([(MENDED, datagram)])
    });
    vxlan.into_iter().chain([script([(0, TRAFFIC.clone())])]).collect()
}

fn address<T>(step: &Step, what: T) -> Sent<T> {
    Sent { from: step.sender(), to: step.receiver(), what }
}

fn choice<T>(sent: &Sent<T>) -> u8 {
    (sent.from << 2 | sent.to) as u8
}

fn fabric(input: &[u8]) {
    let mut tier = Tier::default();
    for step in steps(input) {
        let sent @ Sent { to, .. } = address(&step, step.bytes.to_vec());
        match (to, step.choice & BUSY != 0) {
            (LEADER, _) => continue,
            (SWITCH, true) => tier.edge(&TRAFFIC),
            (_, true) => tier.message(Sent { from: LEADER, to, what: Message::Order(IDENTITY, install()) }),
            _ => {}
        }
        tier.poll(to);
        tier.now = tier.now + step.wait;
        tier.datagram(sent);
        for ((peer, address), payload) in tier.poll(to).datagrams.iter() {
            let mtu = if peer.node == PEERS[SWITCH].node { BASE_MTU } else { config().mtu };
            assert!(payload.len() <= payload_bytes(mtu, address), "a datagram does not fit its path");
        }
    }
}

fn a_move() -> Move {
    let ([source, destination], slots) = (WORKERS.map(owner), vec![SlotId(0), SlotId(1)]);
    Move { epoch: Epoch(2), source, destination, slots }
}

fn install() -> Order {
    Order::PreCopy(a_move())
}

fn fabric_seeds() -> Vec<Vec<u8>> {
    let is_about_a_path = |sent: &Sent<Vec<u8>>| {
        matches!(Header::read(&sent.what), Ok((Header::PathProbe { .. } | Header::PathAck { .. }, _)))
    };
    let (probes, datagrams): (Vec<_>, Vec<_>) = record().datagrams.into_iter().partition(is_about_a_path);
    let mut seeds: Vec<_> =
        datagrams.iter().take(24).map(|sent| script([(choice(sent) | BUSY, sent.what.clone())])).collect();
    seeds.push(script(probes.iter().take(12).map(|sent| (choice(sent), sent.what[..HEADER_BYTES].to_vec()))));
    seeds.extend(datagrams.iter().take(8).map(in_pieces));
    seeds.push(narrowing());
    for sent in datagrams.iter().filter(|sent| sent.from == SWITCH).take(4) {
        let mut what = Vec::new();
        Header::Forwarded { strain: Strain::Pressed }.write(&mut what);
        what.extend(&sent.what[HEADER_BYTES..]);
        seeds.push(script([(choice(&Sent { from: WORKERS[1], to: WORKERS[0], what: () }), what)]));
    }
    for worker in WORKERS {
        let steps = stranded(worker).map(|sent| (choice(&sent) | BUSY, sent.what));
        seeds.extend(steps.iter().map(|step| script([step.clone()])));
        seeds.push(script(steps));
    }
    seeds
}

fn in_pieces(sent: &Sent<Vec<u8>>) -> Vec<u8> {
    let step = |index| {
        let mut what = Vec::new();
        Piece { index, count: 3, whole_bytes: sent.what.len() as u16 }.write(1, &sent.what, &mut what);
        (choice(sent) | BUSY, what)
    };
    script([2, 0, 1].map(step))
}

/// A busy switch hears that only small probes arrive.
fn narrowing() -> Vec<u8> {
    let step = |round| {
        let mut what = Vec::new();
        Header::PathAck { round, mtu: BASE_MTU }.write(&mut what);
        (choice(&Sent { from: WORKERS[0], to: SWITCH, what: () }) | BUSY | AFTER_10_MS, what)
    };
    script([0, 0, 1, 1, 2, 2, 3, 3].map(step))
}

/// What passes between a switch and a worker that the leader cannot reach, which a recording lacks.
fn stranded(worker: usize) -> [Sent<Vec<u8>>; 5] {
    let legacy = |slot| Legacy { slot, epoch: Epoch(3), deaths: 1 };
    let legacies: Vec<_> = a_move().slots.into_iter().map(legacy).collect();
    let [mut greeting, mut question, mut word, mut inherit, mut redirect] = Default::default();
    Header::Greeting
        .write_with(&cluster().table.members[&PEERS[SWITCH].node].applicant.address, &mut greeting);
    Header::Question.write_with(&a_move(), &mut question);
    Header::Word
        .write_with(&(a_move().epoch, Progress::Aborted { why: Abort::Asked, held_us: 0 }), &mut word);
    Header::Inherit.write_with(&legacies, &mut inherit);
    let address = cluster().table.members[&PEERS[worker].node].applicant.address;
    let slots = a_move().slots.into_iter().map(|slot| (slot, Epoch(1))).collect();
    Header::Redirect.write_with(
        &Redirect {
            owner: PEERS[worker].owner().unwrap(),
            address,
            epoch: a_move().epoch,
            slots,
            began: Time::ZERO,
        },
        &mut redirect,
    );
    let told = |what| Sent { from: SWITCH, to: worker, what };
    let said = |what| Sent { from: worker, to: SWITCH, what };
    [told(greeting), told(question), said(word), told(inherit), said(redirect)]
}

fn messages(input: &[u8]) {
    let mut tier = Tier::default();
    for step in steps(input) {
        let Ok(message) = decode(step.bytes) else { return };
        let sent @ Sent { to, .. } = address(&step, message);
        match (to, step.choice & BUSY != 0) {
            (LEADER, true) => {
                tier.ask(Request::Begin { goal: Goal::Scale(2), force: true, key: None });
                tier.ask(Request::Status);
                tier.poll(LEADER);
            }
            (_, true) => {
                tier.edge(&TRAFFIC);
                tier.turn(SWITCH);
            }
            _ => {}
        }
        tier.now = tier.now + step.wait;
        tier.message(sent);
        tier.poll(to);
    }
}

/// What each machine was told of the move, one message of each other kind, and the orders that a
/// recording lacks.
fn message_seeds() -> Vec<Vec<u8>> {
    let messages = record().messages;
    let step = |sent: &Sent<Message>| (choice(sent), encode(&sent.what));
    let kind = |sent: &Sent<Message>| match &sent.what {
        Message::Order(_, Order::Changes { changes, .. }) => {
            (None, None, changes.last().map(|(change, _)| discriminant(change)))
        }
        Message::Order(_, order) => (Some(discriminant(order)), None, None),
        Message::Report(_, Report::Member(_, news)) => (None, Some(discriminant(news)), None),
        _ => (None, None, None),
    };
    let of_move = |sent: &&Sent<Message>| {
        matches!(
            sent.what,
            Message::Transfer { .. }
                | Message::Order(_, Order::PreCopy(_) | Order::Grant(..) | Order::Changes { .. })
                | Message::Report(_, Report::Member(_, News::Move(..)))
        )
    };
    let mut seeds = Vec::new();
    for to in 0..PEERS.len() {
        let heard = || messages.iter().filter(|sent| sent.to == to);
        let mut steps: Vec<_> = heard().filter(of_move).take(7).map(step).collect();
        steps[0].0 |= BUSY;
        seeds.push(script(steps));
        let mut kinds = Vec::new();
        for sent in heard() {
            if !kinds.contains(&kind(sent)) {
                kinds.push(kind(sent));
                seeds.push(script([step(sent)]));
            }
        }
    }
    let (mut table, after) = (cluster().table.clone(), cluster().table.version);
    table.version += 1;
    let changes = vec![(Change::Configured { config: Box::new(config()) }, 0)];
    // This once failed.
    let stray =
        vec![(Change::Flipped { slots: vec![SlotId(99)], owner: owner(WORKERS[1]), epoch: Epoch(2) }, 0)];
    let finalized = [VERSION, VERSION + 1].map(|format| (Change::Finalized { format }, 0)).into();
    let orders = [changes, stray, finalized].map(|changes| Order::Changes { after, changes });
    for order in orders.into_iter().chain([Order::RoutingTable(Box::new(table))]) {
        for to in [SWITCH, WORKERS[0]] {
            let (choice, bytes) =
                step(&Sent { from: LEADER, to, what: Message::Order(IDENTITY, order.clone()) });
            seeds.push(script([
                (choice, bytes),
                (choice | BUSY, encode(&Message::Order(IDENTITY, install()))),
            ]));
        }
    }
    let join = Report::Join(cluster().table.members[&PEERS[SWITCH].node].applicant, after);
    seeds.push(script([step(&Sent { from: WORKERS[0], to: LEADER, what: Message::Report(IDENTITY, join) })]));
    seeds
}
