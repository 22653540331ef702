//! A shard as a next hop: the paths by which datagrams reach it, and the one thing that it answers as a host.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::edge::{self, BUNDLE_HEADER, PADDED_BUNDLE_HEADER};
use ferry_wire::packet::checksum::Sum;
use ferry_wire::packet::{Protocol, build, icmp, ipv4};
use rand::prelude::*;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::ingress::MAC;

/// What a step adds to a path.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Detour {
    pub delay: Duration,
    /// The most that is added to the delay of one datagram.
    pub jitter: Duration,
}

impl Detour {
    pub fn longest(&self) -> Duration {
        self.delay + self.jitter
    }
}

/// The paths that a step has lengthened, by the address that they come from.
pub struct Paths {
    paths: BTreeMap<SocketAddr, Path>,
    random: SmallRng,
}

#[derive(Default)]
struct Path {
    /// Each with its end.
    detours: Vec<(Detour, Time)>,
    /// Only the first can arrive, so a path keeps its own order.
    on_the_way: VecDeque<(Time, Vec<u8>)>,
}

impl Paths {
    pub fn new(seed: u64) -> Self {
        Self { paths: BTreeMap::new(), random: SmallRng::seed_from_u64(seed) }
    }

    pub fn lengthen(&mut self, from: &[SocketAddr], detour: Detour, until: Time) {
        from.iter().for_each(|&from| self.paths.entry(from).or_default().detours.push((detour, until)));
    }

    /// Whether a datagram has arrived. If not, it will come from [`Self::arrivals`].
    pub fn passes(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) -> bool {
        let Some(path) = self.paths.get_mut(&from) else { return true };
        path.detours.retain(|&(_, until)| now < until);
        let delays =
            path.detours.iter().map(|(detour, _)| self.random.random_range(detour.delay..=detour.longest()));
        let delay: Duration = delays.sum();
        let passes = delay.is_zero() && path.on_the_way.is_empty();
        if !passes {
            path.on_the_way.push_back((now + delay, datagram.to_vec()));
        }
        passes
    }

    pub fn arrivals(&mut self, now: Time) -> Vec<Vec<u8>> {
        let mut arrivals = Vec::new();
        for path in self.paths.values_mut() {
            while let Some((_, datagram)) = path.on_the_way.pop_front_if(|(due, _)| *due <= now) {
                arrivals.push(datagram);
            }
        }
        arrivals
    }
}

/// If the datagram is a sound echo request for this host's own address: who asked, and the reply. That is
/// in the same format and VNI, and goes to a switch like all that a next hop sends. Its version tells
/// the worker whether this next hop `reads_padding`.
pub fn echo_reply(host: IpAddr, datagram: &[u8], reads_padding: bool) -> Option<(Ipv4Addr, Vec<u8>)> {
    let (vni, request) = edge::packets(datagram).next()?.ok()?;
    let (ip, options, message) = ipv4::split(request).ok()?;
    if ip.protocol != Protocol::Icmp as u8 || ip.destination() != host {
        return None;
    }
    let (echo, data) = icmp::split(message).ok()?;
    if echo.kind != icmp::ECHO_REQUEST || !ip.checksum_is_right(options) || !Sum::of(message).is_right() {
        return None;
    }
    let (source, destination, checksum) = (ip.destination, ip.source, Default::default());
    let mut header = ipv4::Header { source, destination, ttl: build::TTL, checksum, ..*ip };
    header.checksum = (Sum::of(header.as_bytes()) + Sum::of(options)).checksum();
    let mut echo = icmp::Header { kind: icmp::ECHO_REPLY, checksum, ..*echo };
    echo.checksum = (Sum::of(echo.as_bytes()) + Sum::of(data)).checksum();
    let (packet, mut reply) = ([header.as_bytes(), options, echo.as_bytes(), data].concat(), Vec::new());
    if edge::is_bundle(datagram) {
        reply.extend(if reads_padding { PADDED_BUNDLE_HEADER } else { BUNDLE_HEADER });
        edge::write_bundled(&mut reply, vni, &packet);
    } else {
        edge::write_vxlan(&mut reply, vni, MAC, &packet);
    }
    Some((ip.source(), reply))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_us(us: u64) -> Time {
        Time::ZERO + Duration::from_micros(us)
    }

    #[test]
    fn a_longer_path_keeps_its_own_order_past_its_end_and_delays_no_other() {
        let [far, near] = ["127.0.0.1:1", "127.0.0.1:2"].map(|address| address.parse().unwrap());
        let (delay, jitter) = (Duration::from_micros(30), Duration::from_micros(50));
        let (mut paths, mut arrived) = (Paths::new(0), Vec::new());
        paths.lengthen(&[far], Detour { delay, jitter }, at_us(100));
        for us in 0..250 {
            arrived.extend(paths.arrivals(at_us(us)).into_iter().map(|datagram| (datagram[0], us)));
            assert!(paths.passes(at_us(us), near, &[]));
            if paths.passes(at_us(us), far, &[us as u8]) {
                arrived.push((us as u8, us));
            }
        }
        assert!(arrived.iter().map(|&(sent, _)| sent).eq(0..250));
        assert!(arrived[..100].iter().all(|&(sent, us)| (30..=80).contains(&(us - u64::from(sent)))));
        assert_eq!(arrived[200], (200, 200));
    }
}
