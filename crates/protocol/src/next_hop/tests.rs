//! Edge bundles that wait for the end of a pass over the rings.

use std::time::Duration;

use ferry_wire::log::Move;
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::table::Applicant;
use ferry_wire::{
    ConfigFile, Epoch, Incarnation, InstanceId, NodeId, Owner, Side, SlotId, Time, WorkerId, edge,
};

use super::egress::Egress;
use crate::Outbox;
use crate::membership::Membership;

const ME: Owner = Owner { worker: WorkerId::new(InstanceId(0), 0), incarnation: Incarnation(1) };
const ROUTE: &str = "[[edge.routes]]
    side = 'outside'\nprefix = '0.0.0.0/0'\nvia = ['127.0.0.1:4789']\nmac = '02:00:00:00:00:01'\nbundled = true";
/// They fill one bundle, and part of the next.
const PACKETS: [u8; 3] = [1, 2, 3];

fn at(us: u64) -> Time {
    Time::ZERO + Duration::from_micros(us)
}

/// It has the packets, and is in a pass that must end by 1,000 µs.
fn in_a_pass() -> Egress {
    let config = toml::from_str::<ConfigFile>(ROUTE).unwrap().resolve([1, 2]).unwrap();
    let mut egress = Egress::new(&config, 1400);
    flush(&mut egress, at(0));
    PACKETS.into_iter().for_each(|number| send(&mut egress, SlotId(0), &[number; 600]));
    egress.wait_for_pass(Some(at(1000)));
    assert_eq!(flush(&mut egress, at(1)), (vec![], at(1000)));
    egress
}

fn send(egress: &mut Egress, slot: SlotId, payload: &[u8]) {
    let [source, destination] = ["10.0.0.1:1000", "192.0.2.1:443"].map(|it| it.parse().unwrap());
    let packet = Packet { source, destination, transport: Transport::Udp, payload };
    egress.send(Side::Outside.into(), slot, &packet.to_vec()).unwrap();
}

/// Gives those of the [`PACKETS`] that leave, and when to flush again.
fn flush(egress: &mut Egress, now: Time) -> (Vec<u8>, Time) {
    let address = ([127, 0, 0, 1], 1).into();
    let applicant = Applicant { nonce: 0, process: 0, address, threads: 1, formats: ferry_flows::FORMATS };
    let (mut membership, mut out) =
        (Membership::new(NodeId::Worker(ME.worker), applicant, 1), Outbox::default());
    let wake = egress.flush(now, Duration::ZERO, ME, &mut membership, &mut out, &mut 0);
    let packets = out.egress.iter().flat_map(|(_, bundle)| edge::packets(bundle));
    (packets.filter_map(|it| it.unwrap().1.get(600).copied()).collect(), wake)
}

#[test]
fn bundles_leave_when_their_pass_ends_or_has_taken_too_long() {
    for (until, now) in [(None, at(2)), (Some(at(2000)), at(1000))] {
        let mut egress = in_a_pass();
        egress.wait_for_pass(until);
        assert_eq!(flush(&mut egress, now).0, PACKETS);
    }
}

#[test]
fn no_bundle_waits_for_its_pass_once_a_barrier_ping_is_behind_it() {
    let mut egress = in_a_pass();
    egress.next_hops.watch(&Move { epoch: Epoch(2), source: ME, destination: ME, slots: vec![SlotId(0)] });
    // The pass would be over if no other path had a bundle filling.
    (1..64).for_each(|slot| send(&mut egress, SlotId(slot), &[]));
    assert_eq!(flush(&mut egress, at(500)).0, PACKETS);
}
