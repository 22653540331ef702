//! Steady probes of each host. Their echoes bound its clock, and their absence is an outage.
//!
//! They are datagrams because a connection hides a cut while it lasts, and stays silent long after it.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use ferry_node::sys::now;
use ferry_wire::Time;
use ferry_wire::fixed::{decode, encode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::ECHO_PORT;
use crate::check::Span;

pub const PROBE_EVERY: Duration = Duration::from_millis(10);
/// A host that misses this many probes in a row is out: a quarter of a second's.
pub const OUTAGE_PROBES: u64 = 25;
/// How soon a thread that hears nothing notices that it is no longer wanted.
const LONGEST_WAIT: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub number: u64,
    pub sent: Time,
}

#[derive(Clone, Copy, Debug)]
pub struct Echo {
    pub probe: Probe,
    /// By the host's clock.
    pub theirs: Time,
    pub heard: Time,
}

/// How many probes went unanswered between two echoes.
pub fn missed(pair: &[Echo]) -> u64 {
    pair[1].probe.number - pair[0].probe.number - 1
}

/// When one life was out of reach, from the last probe that it answered until the next.
pub fn cuts(echoes: &[Echo]) -> impl Iterator<Item = Span> {
    let outages = echoes.windows(2).filter(|pair| missed(pair) >= OUTAGE_PROBES);
    outages.map(|pair| Span::between(pair[0].probe.sent, pair[1].probe.sent))
}

/// Answers probes for as long as this process lives.
pub fn echo(host: IpAddr, life: u64) -> Result<()> {
    let socket = UdpSocket::bind((host, ECHO_PORT))
        .with_context(|| format!("--as: cannot listen on {host}; name this host, and run it once"))?;
    thread::Builder::new().name("echo".into()).spawn(move || {
        let mut bytes = [0; 64];
        while let Ok((length, from)) = socket.recv_from(&mut bytes) {
            if let Ok(probe) = decode::<Probe>(&bytes[..length]) {
                socket.send_to(&encode(&(probe, life, now())), from).ok();
            }
        }
    })?;
    Ok(())
}

/// Probes until it is dropped.
pub struct Prober(Arc<Mutex<Log>>);

#[derive(Default)]
struct Log {
    rounds: u64,
    /// Each with the life that gave it.
    echoes: Vec<(u64, Echo)>,
}

impl Prober {
    pub fn start(from: IpAddr, hosts: Vec<IpAddr>) -> Result<Self> {
        let (socket, log) = (UdpSocket::bind((from, 0))?, Arc::default());
        socket.set_read_timeout(Some(LONGEST_WAIT))?;
        let (sending, counted, filled) = (socket.try_clone()?, Arc::downgrade(&log), Arc::downgrade(&log));
        thread::Builder::new().name("probes".into()).spawn(move || send(&sending, &hosts, &counted))?;
        thread::Builder::new().name("echoes".into()).spawn(move || listen(&socket, &filled))?;
        Ok(Self(log))
    }

    /// How many probes each host has been sent.
    pub fn rounds(&self) -> u64 {
        self.0.lock().rounds
    }

    /// Each with the life that was out of reach.
    pub fn cuts(&self) -> Vec<(u64, Span)> {
        let lives: BTreeSet<u64> = self.0.lock().echoes.iter().map(|&(life, _)| life).collect();
        let of = |life| cuts(&self.echoes(life)).map(|cut| (life, cut)).collect::<Vec<_>>();
        lives.into_iter().flat_map(of).collect()
    }

    /// In the order of their probes.
    pub fn echoes(&self, life: u64) -> Vec<Echo> {
        let log = self.0.lock();
        let mut echoes: Vec<_> = log.echoes.iter().filter(|(of, _)| *of == life).map(|&(_, it)| it).collect();
        drop(log);
        echoes.sort_by_key(|echo| echo.probe.number);
        echoes.dedup_by_key(|echo| echo.probe.number);
        echoes
    }
}

fn send(socket: &UdpSocket, hosts: &[IpAddr], log: &Weak<Mutex<Log>>) {
    for number in 0.. {
        let Some(log) = log.upgrade() else { return };
        for &host in hosts {
            socket.send_to(&encode(&Probe { number, sent: now() }), SocketAddr::new(host, ECHO_PORT)).ok();
        }
        log.lock().rounds += 1;
        thread::sleep(PROBE_EVERY);
    }
}

fn listen(socket: &UdpSocket, log: &Weak<Mutex<Log>>) {
    let mut bytes = [0; 64];
    while let Some(log) = log.upgrade() {
        let Ok(length) = socket.recv(&mut bytes) else { continue };
        let heard = now();
        if let Ok((probe, life, theirs)) = decode(&bytes[..length]) {
            log.lock().echoes.push((life, Echo { probe, theirs, heard }));
        }
    }
}
