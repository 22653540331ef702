//! Refusing a NAT flow after it has opened, because its line in the NAT log has not reached the disk.
//!
//! None of its packets has left the tier, so its remote end is told nothing. Its client gets the same answers as if the
//! flow had been refused at once.

use std::net::SocketAddrV4;

use ferry_wire::Network;
use ferry_wire::packet::{Protocol, icmp, ipv4};

use super::Slot;
use crate::key::Key;
use crate::reply::Owed;
use crate::{Context, Discard, Lookup, Verdict, rewrite};

impl Slot {
    /// Ends the flow that has this port. For each of its translated `packets`, `answer` gets the refusal and the network
    /// that it is for, or None if that packet draws no answer.
    #[cold]
    pub fn refuse_unlogged(
        &mut self,
        port: SocketAddrV4,
        packets: impl IntoIterator<Item = Vec<u8>>,
        cx: &mut Context,
        mut answer: impl FnMut(Option<(Network, &[u8])>),
    ) {
        let place = self.table.find_port(port);
        let key = place.map(|place| self.table.get(place).flow.client_key());
        for mut packet in packets {
            let answered = key.filter(|key| write_refusal(key, &mut packet, cx).is_some());
            answer(answered.map(|key| (key.network, cx.reply())));
        }
        if let Some((place, key)) = place.zip(key) {
            cx.quotas.note_refusal(key.network);
            self.remove(place, self.clock.read_ns(cx.now), cx);
        }
    }
}

/// Gives a packet its client's address and port back, so that an ICMP error quotes what the client sent.
fn write_refusal(key: &Key, packet: &mut [u8], cx: &mut Context) -> Option<()> {
    let (protocol, (ip, payload)) = (key.kind.protocol(), ipv4::split_mut(packet).ok()?);
    let is_of_flow = ip.protocol == protocol as u8
        && ip.destination() == *key.tuple.destination.ip()
        && (protocol != Protocol::Icmp || payload.first() == Some(&icmp::ECHO_REQUEST));
    is_of_flow.then(|| rewrite::packet(ip, payload, protocol, key.tuple))?.ok()?;
    let lookup = Lookup { hash: cx.policy.hasher.key(key), key: *key, is_error: false, flowless: None };
    matches!(cx.reject(&lookup, packet, Discard::NatLogStalled, Owed::Nothing), Verdict::Reply(..))
        .then_some(())
}
