//! One direction of a relayed connection, behaving as TCP does over an impaired link.

use std::collections::BTreeMap;

use ferry_node::local::Process;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::hooks::protocol::Impairment;

const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_IN_FLIGHT: usize = 256;

pub type Links = BTreeMap<(Process, Process), Impairment>;

/// Bytes on their way, and when they set out. No bytes stand for the end of the stream.
type Chunk = (Instant, Vec<u8>);

pub struct Link {
    ends: (Process, Process),
    links: watch::Receiver<Links>,
    random: SmallRng,
}

impl Link {
    pub fn new(from: Process, to: Process, links: watch::Receiver<Links>, seed: u64) -> Self {
        Self { ends: (from, to), links, random: SmallRng::seed_from_u64(seed) }
    }

    /// Waits out a partition.
    pub async fn until_open(&mut self) {
        let ends = self.ends;
        _ = self.links.wait_for(|links| links.get(&ends).is_none_or(|link| !link.is_cut())).await;
    }

    /// Loses nothing: what a partition holds up arrives when it heals, as it would by retransmission.
    pub async fn carry(&mut self, from: ReadHalf<'_>, mut to: WriteHalf<'_>) {
        let (sender, mut in_flight) = mpsc::channel::<Chunk>(CHUNKS_IN_FLIGHT);
        let deliver = async move {
            while let Some((sent, bytes)) = in_flight.recv().await {
                self.cross(sent).await;
                if bytes.is_empty() || to.write_all(&bytes).await.is_err() {
                    break;
                }
            }
            _ = to.shutdown().await;
        };
        tokio::join!(take(from, sender), deliver);
    }

    async fn cross(&mut self, sent: Instant) {
        let delay = self.impairment().delay;
        // Even a sleep that is already over would wait for the timer's next tick.
        if sent.elapsed() < delay {
            sleep_until(sent + delay).await;
        }
        loop {
            self.until_open().await;
            if self.random.random::<f64>() >= self.impairment().loss {
                return;
            }
            sleep(Impairment::RETRANSMISSION).await;
        }
    }

    fn impairment(&self) -> Impairment {
        self.links.borrow().get(&self.ends).copied().unwrap_or_default()
    }
}

async fn take(mut from: ReadHalf<'_>, in_flight: mpsc::Sender<Chunk>) {
    let mut buffer = vec![0; CHUNK_BYTES];
    loop {
        let length = from.read(&mut buffer).await.unwrap_or(0);
        if in_flight.send((Instant::now(), buffer[..length].to_vec())).await.is_err() || length == 0 {
            return;
        }
    }
}
