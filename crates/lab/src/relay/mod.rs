//! TCP relays in front of the log's members, through which a scenario cuts, delays and stalls their links.
//!
//! etcd has no fault hooks of ours, and a firewall would need root.

mod dialler;
mod pipe;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{future, thread};

use anyhow::{Context, Result, bail};
use ferry_node::local::{Process, Relay};
use ferry_node::log::member::PORTS;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::pipe::{Link, Links};
use crate::hooks::protocol::Impairment;

/// A process that has just started has this many searches in which to be admitted.
const MAX_SEARCHES: u32 = 20;
const RETRY_GAP: Duration = Duration::from_millis(50);

type Pids = BTreeMap<Process, u32>;

/// Runs on a thread of its own until it is dropped.
pub struct Relays {
    pids: watch::Sender<Pids>,
    links: watch::Sender<Links>,
    strandings: watch::Sender<()>,
}

impl Relays {
    /// `seed` decides which of the bytes on a lossy link stall.
    pub fn start(relays: &[Relay], seed: u64) -> Result<Self> {
        let (pids, links) = (watch::Sender::default(), watch::Sender::default());
        let strandings = watch::Sender::default();
        let mut ports = Vec::new();
        for relay in relays {
            for offset in 0..PORTS {
                let [listen, target] = [relay.listen, relay.target]
                    .map(|first| SocketAddr::new(first.ip(), first.port() + offset));
                let listener = std::net::TcpListener::bind(listen);
                let listener = listener.with_context(|| format!("cannot listen on {listen} for a relay"))?;
                listener.set_nonblocking(true)?;
                let (pids, links, strandings) = (pids.subscribe(), links.subscribe(), strandings.subscribe());
                let member = Process::Log(relay.member);
                ports.push((listener, Port { member, target, seed, pids, links, strandings }));
            }
        }

        let runtime = ferry_node::one_thread_runtime()?;
        for (listener, port) in ports {
            let _entered = runtime.enter();
            runtime.spawn(Arc::new(port).accept(TcpListener::from_std(listener)?));
        }
        let mut alive = links.subscribe();
        let until_dropped = async move { while alive.changed().await.is_ok() {} };
        thread::Builder::new().name("relays".into()).spawn(move || runtime.block_on(until_dropped))?;
        Ok(Self { pids, links, strandings })
    }

    /// Lets this life of a process, and its children, through. Nobody else gets past a relay.
    pub fn admit(&self, process: Process, pid: u32) {
        self.pids.send_modify(|pids| _ = pids.insert(process, pid));
    }

    /// Replaces all that was in force. Each entry applies to what the first process sends to the second.
    pub fn impair(&self, links: impl IntoIterator<Item = (Process, Process, Impairment)>) {
        self.links.send_replace(links.into_iter().map(|(from, to, how)| ((from, to), how)).collect());
    }

    /// Silences every open connection for good, and closes none. New ones work.
    /// That is how a long partition leaves things, for as long as TCP's back-off lasts.
    pub fn strand(&self) {
        self.strandings.send_replace(());
    }
}

/// The relay of one port.
struct Port {
    member: Process,
    target: SocketAddr,
    seed: u64,
    pids: watch::Receiver<Pids>,
    links: watch::Receiver<Links>,
    strandings: watch::Receiver<()>,
}

impl Port {
    async fn accept(self: Arc<Self>, listener: TcpListener) {
        for connection in 0.. {
            match listener.accept().await {
                Ok((stream, _)) => drop(tokio::spawn(self.clone().carry(stream, connection))),
                Err(_) => sleep(RETRY_GAP).await,
            }
        }
    }

    /// Any error just closes both ends, which is how the two processes would learn of it.
    async fn carry(self: Arc<Self>, mut near: TcpStream, connection: u64) -> Result<()> {
        let dialler = self.identify(&near).await?;
        let seed = self.seed ^ (u64::from(self.target.port()) << 48) ^ (connection << 1);
        let mut there = Link::new(dialler, self.member, self.links.clone(), seed);
        let mut back = Link::new(self.member, dialler, self.links.clone(), seed ^ 1);
        // A handshake needs both directions.
        there.until_open().await;
        back.until_open().await;
        let mut far = TcpStream::connect(self.target).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
        let mut strandings = self.strandings.clone();
        strandings.mark_unchanged();
        tokio::select! {
            _ = async { tokio::join!(there.carry(from_near, to_far), back.carry(from_far, to_near)) } => {}
            Ok(()) = strandings.changed() => future::pending().await,
        }
        Ok(())
    }

    /// A stranger is one that a search has failed to find, never one whose search was slow.
    async fn identify(&self, stream: &TcpStream) -> Result<Process> {
        let (from, to) = (stream.peer_addr()?, stream.local_addr()?);
        let mut admitted = self.pids.clone();
        for _ in 0..MAX_SEARCHES {
            let inode = dialler::inode(from, to)?.context("the dialler has hung up")?;
            let pids = admitted.borrow_and_update().clone();
            match tokio::task::spawn_blocking(move || dialler::find(inode, &pids)).await? {
                Some(process) => return Ok(process),
                // A list in /proc that changes while it is read can skip an entry.
                None => drop(timeout(RETRY_GAP, admitted.changed()).await),
            }
        }
        bail!("{from} is no process of the tier")
    }
}

#[cfg(test)]
mod tests;
