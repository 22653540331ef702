//! What stands between a socket and a machine: the seal on datagrams, and the frames of a connection.

use ferry_node::keys::FabricSecrets;
use ferry_node::seal::Seal;
use ferry_node::streams::frame::{Deframer, Hello, read_message};
use ferry_wire::message::Message;
use ferry_wire::{Peer, decode, encode};

use crate::script::{script, steps};
use crate::tier::{IDENTITY, PEERS, SWITCH, WORKERS};
use crate::{MESSAGES, Target};

pub const SEAL: Target = Target { name: "seal", run: seal, seeds: seal_seeds };
pub const FRAMES: Target = Target { name: "frames", run: frames, seeds: frame_seeds };

/// What a step is: a datagram from a stranger,
const FOREIGN: u8 = 0;
/// the last real one with these bytes XORed in,
const TAMPERED: u8 = 1;
/// or a real one, whose counter is its first bytes. The other bits pick its sender, and its life.
const REAL: u8 = 2;

const COUNTER_AT: usize = 8;
const RECEIVER: Peer = PEERS[WORKERS[0]];

fn living(peer: Peer, first_counter: u64) -> Seal {
    let mut seal = Seal::new(&FabricSecrets::first("secret"), peer.node, first_counter);
    seal.begin_life(IDENTITY, peer.incarnation);
    seal
}

/// Only what a holder of the key would have sealed may open, and only once.
/// That can be a stranger's datagram here, since libFuzzer sees the tags that are compared.
fn seal(input: &[u8]) {
    let mut receiver = living(RECEIVER, 0);
    let mut opened = Vec::new();
    let mut last = Vec::new();
    for step in steps(input) {
        let mut datagram = step.bytes.to_vec();
        match step.choice & 3 {
            FOREIGN => {}
            TAMPERED => {
                datagram.resize(datagram.len().max(last.len()), 0);
                datagram.iter_mut().zip(&last).for_each(|(byte, real)| *byte ^= real);
            }
            _ => {
                let counter = step.bytes.first_chunk().map_or(0, |&bytes| u64::from_le_bytes(bytes));
                let mut sender = PEERS[usize::from(step.choice & 1) * 2];
                sender.incarnation.0 += u32::from(step.choice >> 2);
                let header = living(sender, counter >> 1).seal(RECEIVER, step.bytes);
                datagram.splice(..0, header.expect("it lives"));
                last.clone_from(&datagram);
            }
        }
        if let Ok((from, payload)) = receiver.open(&mut datagram.clone()) {
            let counter = u64::from_be_bytes(*datagram[COUNTER_AT..].first_chunk().expect("it opened"));
            // No sender lives long enough to count so far.
            if counter == u64::MAX {
                return;
            }
            let header = living(from, counter).seal(RECEIVER, payload).expect("it lives");
            assert!(datagram.starts_with(&header), "a forged datagram opened");
            assert!(!opened.contains(&(from, counter)), "a replayed datagram opened");
            opened.push((from, counter));
        }
    }
}

fn seal_seeds() -> Vec<Vec<u8>> {
    let real = |counter: u64| (REAL, counter.to_le_bytes().to_vec());
    let stranger = living(PEERS[SWITCH], 0).seal(PEERS[WORKERS[1]], &[]).expect("it lives");
    vec![
        script([real(5000), (TAMPERED, vec![]), real(4990), (TAMPERED, vec![0, 0, 0, 1])]),
        script([(FOREIGN, stranger.into())]),
    ]
}

/// A step is what one read of the connection gave.
fn frames(input: &[u8]) {
    let (mut deframer, mut peer) = (Deframer::default(), None);
    for step in steps(input) {
        deframer.extend(step.bytes);
        while let Some(frame) = deframer.next_frame().transpose() {
            let Ok(frame) = frame else { return };
            let Some(Hello { node, .. }) = peer else {
                let Ok(hello) = Hello::decode(frame) else { return };
                peer = Some(hello);
                continue;
            };
            let Ok(message) = read_message(frame, node, PEERS[step.receiver()].node) else {
                return;
            };
            assert_eq!(decode::<Message>(&encode(&message)).ok(), Some(message));
        }
    }
}

fn frame_seeds() -> Vec<Vec<u8>> {
    let frame = |bytes: &[u8]| [&(bytes.len() as u32).to_le_bytes(), bytes].concat();
    let mut seeds = Vec::new();
    for seed in (MESSAGES.seeds)() {
        for step in steps(&seed) {
            let hello = Hello::new(PEERS[step.sender()].node, None);
            seeds.push(script([frame(&hello.encode()), frame(step.bytes)].map(|read| (step.choice, read))));
        }
    }
    seeds
}
