//! The whole log as one file, which fits members at any addresses.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::digest::{SHA256, SHA256_OUTPUT_LEN};
use ferry_protocol::Ledger;
use ferry_wire::log::{Batch, Head, Reply, Request, Snapshot};
use serde::{Deserialize, Serialize};

use super::Store;
use crate::sys::unix_us;

/// Enough to sit out an election, or members that are still starting.
const ATTEMPTS: usize = 5;
/// A move takes three batches for one version of the table, and one that aborts takes them for none.
const BATCHES_PER_VERSION: u64 = 16;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The backup. It holds the tier's hash key, so keep it private.
    pub file: PathBuf,
    /// The log's members.
    #[arg(long, value_name = "ADDRESS:PORT,...", value_delimiter = ',', required = true)]
    pub log: Vec<SocketAddr>,
    /// Holds ca.pem, coordinator.pem and coordinator.key.
    #[arg(long, value_name = "DIR")]
    pub keys: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct Backup {
    taken_unix_us: u64,
    head: Head,
    snapshot: Option<(u64, Vec<u8>)>,
    batches: Vec<Batch>,
}

/// Writes the log to a new file while the tier runs, and returns the number of its last batch.
#[tokio::main(flavor = "current_thread")]
pub async fn save(options: &Options) -> Result<u64> {
    let mut store = Store::new(&options.log, &options.keys)?;
    let Reply::Read { head, snapshot, batches } = insist(&mut store, Request::Read { after: 0 }).await?
    else {
        bail!("the log answered a read as if it were a write");
    };
    ensure!(head.index > 0, "--log: it is empty, so there is nothing to save; keep the last backup");
    let snapshot = snapshot.map(|Snapshot { index, bytes }| (index, bytes));
    let body = ferry_wire::encode(&Backup { taken_unix_us: unix_us()?, head, snapshot, batches });
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&options.file);
    file.and_then(|mut file| file.write_all(&[digest(&body), body].concat()).and_then(|()| file.sync_all()))
        .with_context(|| {
            format!("cannot write {}; name a file that does not exist", options.file.display())
        })?;
    Ok(head.index)
}

/// Fills an empty log, in one write, and returns the number of the backup's last batch.
#[tokio::main(flavor = "current_thread")]
pub async fn restore(options: &Options) -> Result<u64> {
    let path = options.file.display();
    let file = fs::read(&options.file).with_context(|| format!("cannot read {path}"))?;
    let whole = file.split_at_checked(SHA256_OUTPUT_LEN).filter(|(sum, body)| *sum == digest(body));
    let (_, body) = whole.with_context(|| format!("{path} is damaged, or is not a backup; use another"))?;
    let Backup { taken_unix_us, head: last, snapshot, batches } = ferry_wire::decode(body)?;

    let mut ledger = snapshot.map(|(_, bytes)| ferry_wire::decode(&bytes)).transpose()?;
    for Batch { unix_us, records } in &batches {
        records.iter().for_each(|record| Ledger::extend(&mut ledger, record, *unix_us));
    }
    let mut ledger = ledger.with_context(|| format!("{path} is of a log that had no tier; use another"))?;
    let now_us = unix_us()?;
    let skip = ledger.restore(Duration::from_micros(now_us.saturating_sub(taken_unix_us)), now_us);
    let skip =
        u64::from(skip.context("the backup is too old, or this host's clock is wrong; found a new tier")?);

    // Past its own index, a coordinator that still runs takes the snapshot in place of all that it knew.
    let index = last.index + skip * BATCHES_PER_VERSION;
    let head =
        Head { index, term: last.term + skip, nonce: u64::from_ne_bytes(crate::keys::random()), ..last };
    let snapshot = Some(Snapshot { index, bytes: ferry_wire::encode(&ledger) });
    let mut store = Store::new(&options.log, &options.keys)?;
    let reply =
        insist(&mut store, Request::Write { expect: Head::default(), head, batch: None, snapshot }).await?;
    ensure!(
        reply == Reply::Written || reply == Reply::Conflict { head },
        "the log is not empty; stop the coordinators, and start the members on empty disks"
    );
    Ok(last.index)
}

async fn insist(store: &mut Store, request: Request) -> Result<Reply> {
    for _ in 0..ATTEMPTS {
        match store.call(request.clone()).await {
            Reply::Unknown => {}
            reply => return Ok(reply),
        }
    }
    bail!("--log: no answer; check the addresses, and that two of the members vote")
}

fn digest(bytes: &[u8]) -> Vec<u8> {
    aws_lc_rs::digest::digest(&SHA256, bytes).as_ref().to_vec()
}
