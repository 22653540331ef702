//! Malformed input for every port that a tier listens on.

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use ferry_node::sys;
use ferry_wire::{ENCODING, Time, edge};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::ingress::MAC;
use super::schedule::Pace;

const TURN: Duration = Duration::from_millis(1);
/// A connection costs far more than a datagram, and leaves a port of ours waiting for a minute.
const MAX_CONNECTIONS_PER_SECOND: f64 = 200.0;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(20);

pub struct Garbage {
    pub seed: u64,
    pub pps: f64,
    pub until: Time,
    pub udp: Vec<SocketAddr>,
    pub tcp: Vec<SocketAddr>,
}

impl Garbage {
    pub fn send(&self, stopped: &AtomicBool) {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok();
        thread::scope(|scope| {
            scope.spawn(|| self.pour(self.pps.min(MAX_CONNECTIONS_PER_SECOND), &self.tcp, stopped, stream));
            // A port that is closed is the scenario's doing, so errors mean nothing.
            self.pour(self.pps, &self.udp, stopped, |to, bytes| {
                _ = socket.as_ref().map(|ours| ours.send_to(bytes, to))
            });
        });
    }

    fn pour(
        &self,
        per_second: f64,
        ports: &[SocketAddr],
        stopped: &AtomicBool,
        send: impl Fn(SocketAddr, &[u8]),
    ) {
        let (mut rng, mut pace, mut last) = (SmallRng::seed_from_u64(self.seed), Pace::default(), sys::now());
        while last < self.until && !stopped.load(Ordering::Relaxed) {
            match (pace.take(), ports.choose(&mut rng)) {
                (Some(_), Some(&to)) => send(to, &malformed(&mut rng)),
                _ => thread::sleep(TURN),
            }
            let now = sys::now();
            pace.advance(per_second, now - last, now);
            last = now;
        }
    }
}

fn stream(to: SocketAddr, bytes: &[u8]) {
    _ = TcpStream::connect_timeout(&to, CONNECT_TIMEOUT).and_then(|mut stream| stream.write_all(bytes));
}

/// Noise, most of it behind enough of a right beginning to get past a parser's first checks.
fn malformed(rng: &mut SmallRng) -> Vec<u8> {
    let longest = *[4, 64, 1400].choose(rng).expect("the list is not empty");
    let noise: Vec<u8> = (0..rng.random_range(0..=longest)).map(|_| rng.random()).collect();
    let (mut datagram, vni) = (Vec::new(), rng.random_range(0..5));
    match rng.random_range(0..7) {
        0 => datagram = noise,
        1 => datagram = [&[ENCODING], &noise[..]].concat(),
        2 => datagram = [&[0x16, 3, 1], &noise[..]].concat(),
        3 => datagram = [&edge::BUNDLE_HEADER, &noise[..]].concat(),
        4 => edge::write_vxlan(&mut datagram, vni, MAC, &noise),
        5 => edge::write_vxlan(&mut datagram, vni, MAC, &broken_packet(&noise, rng)),
        _ => {
            datagram.extend(edge::BUNDLE_HEADER);
            edge::write_bundled(&mut datagram, vni, &broken_packet(&noise, rng));
        }
    }
    datagram
}

/// A sound IP header, over too little of a transport header, or over less than it promises.
fn broken_packet(noise: &[u8], rng: &mut SmallRng) -> Vec<u8> {
    let (payload, missing) =
        if rng.random() { (&noise[..noise.len().min(7)], 0) } else { (noise, rng.random_range(1..999)) };
    let protocol = [1, 6, 17][rng.random_range(0..3)];
    let header = etherparse::Ipv4Header::new(
        payload.len() as u16 + missing,
        64,
        protocol.into(),
        rng.random(),
        rng.random(),
    );
    let mut header = header.expect("the payload is short");
    header.header_checksum = header.calc_header_checksum();
    [&header.to_bytes(), payload].concat()
}
