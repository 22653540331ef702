//! A barrier ping: an ICMP echo that a worker sends to a next hop, behind its packets and by the same path.
//!
//! The next hop needs no code of ours to answer it. The answer comes back like any packet, to some switch,
//! so the echo's data says whose it is.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::packet::build::{IpPacket, TTL, Transport};
use crate::packet::{icmp, ip, ipv4, ipv6};
use crate::{Owner, Time};

/// No flow has this for its public port, so an answer is never taken for a tenant's.
const IDENTIFIER: u16 = 0;
/// Keeps a signature apart from anything else that is hashed under the tier's key.
const KEY_TWEAK: u64 = u64::from_be_bytes(*b"a marker");

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BarrierPing {
    pub from: Owner,
    pub via: SocketAddr,
    /// Which of the worker's source ports it was sent from.
    pub port: u8,
    /// Rises with each barrier ping that this life of the worker sends. But see [`Self::number_in_vni`].
    pub number: u64,
    pub sent_at: Time,
    /// Which of the tier's addresses it was sent from.
    pub source: u32,
}

/// In a ping's `number`: the next 31 bits are a VNI, and only the lower half counts.
const IN_VNI: u64 = 1 << 63;

impl BarrierPing {
    /// The `number` of a ping that only asks whether the next hop's router in this VNI is alive, and follows no packets.
    pub fn number_in_vni(vni: u32, count: u32) -> u64 {
        IN_VNI | u64::from(vni) << 32 | u64::from(count)
    }

    /// The VNI and the count of such a ping.
    pub fn in_vni(&self) -> Option<(u32, u32)> {
        (self.number & IN_VNI != 0).then_some((((self.number & !IN_VNI) >> 32) as u32, self.number as u32))
    }

    /// The echo request. Its TTL is 1, so nobody beyond the next hop can see it or answer it.
    /// Zeros before its data bring it up to `least_bytes`.
    pub fn request(
        &self,
        hash_key: [u64; 2],
        source: IpAddr,
        destination: IpAddr,
        least_bytes: usize,
    ) -> Vec<u8> {
        let mut payload = crate::fixed::encode(self);
        payload.extend(signature(hash_key, &payload));
        let ip_bytes = if source.is_ipv4() { size_of::<ipv4::Header>() } else { size_of::<ipv6::Header>() };
        let bytes = ip_bytes + size_of::<icmp::Header>() + payload.len();
        payload.splice(..0, std::iter::repeat_n(0, least_bytes.saturating_sub(bytes)));
        let [source, destination] = [source, destination].map(|ip| SocketAddr::new(ip, IDENTIFIER));
        let mut packet =
            IpPacket { source, destination, transport: Transport::EchoRequest, payload: &payload }.to_vec();
        let (mut ip, _) = ip::split_mut(&mut packet).expect("it has just been built");
        ip.readdress(source.ip(), destination.ip(), TTL - 1).expect("both addresses are of one family");
        packet
    }

    /// The barrier ping that a packet answers, if it is an echo reply and a worker of this tier signed its data.
    pub fn answered_by(hash_key: [u64; 2], packet: &[u8]) -> Option<Self> {
        let (ip, message) = ip::split(packet).ok()?;
        let (echo, data) = ip.icmp(message)?;
        // An encoding begins with its version, which is not zero.
        let (signed, claimed) = data[data.iter().position(|&byte| byte != 0)?..].split_last_chunk()?;
        let is_ours = (echo.kind, echo.identifier.get()) == (icmp::ECHO_REPLY, IDENTIFIER)
            && u64::from_ne_bytes(*claimed) == u64::from_ne_bytes(signature(hash_key, signed));
        is_ours.then(|| crate::fixed::decode(signed).ok())?
    }
}

fn signature([k0, k1]: [u64; 2], signed: &[u8]) -> [u8; 8] {
    SipHasher13::new_with_keys(k0, k1 ^ KEY_TWEAK).hash(signed).to_be_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packet::checksum::Sum;

    const KEY: [u64; 2] = [1, 2];
    const ICMP_AT: usize = size_of::<ipv4::Header>();

    fn barrier_ping() -> BarrierPing {
        let via = "192.0.2.11:4789".parse().unwrap();
        BarrierPing {
            from: Owner::default(),
            via,
            port: 1,
            number: 7,
            sent_at: Time::from_nanos(9),
            source: 3,
        }
    }

    fn request() -> Vec<u8> {
        barrier_ping().request(KEY, [203, 0, 113, 1].into(), [192, 0, 2, 11].into(), 0)
    }

    fn reply() -> Vec<u8> {
        let mut packet = request();
        packet[ICMP_AT] = icmp::ECHO_REPLY;
        packet
    }

    #[test]
    fn a_request_goes_one_hop_and_only_its_reply_answers_it() {
        let request = request();
        let (ip, options, message) = ipv4::split(&request).unwrap();
        assert!(ip.ttl == 1 && ip.checksum_is_right(options) && Sum::of(message).is_right());
        assert_eq!(BarrierPing::answered_by(KEY, &request), None);
        assert_eq!(BarrierPing::answered_by(KEY, &reply()), Some(barrier_ping()));
    }

    #[test]
    fn an_answer_cannot_be_altered_or_made_without_the_key() {
        assert_eq!(BarrierPing::answered_by([1, 3], &reply()), None);
        for at in ICMP_AT + size_of::<icmp::Header>()..reply().len() {
            let mut forged = reply();
            forged[at] ^= 1;
            assert_eq!(BarrierPing::answered_by(KEY, &forged), None, "byte {at}");
        }
    }
}
