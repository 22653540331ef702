//! The whole log as one file, which fits members at any addresses.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::digest::{SHA256, SHA256_OUTPUT_LEN};
use ferry_protocol::Ledger;
use ferry_wire::SwitchId;
use ferry_wire::log::{Batch, Head, Predecessor, Reply, Request, Snapshot};
use serde::{Deserialize, Serialize};

use super::Store;
use crate::config_file::OldTimeouts;
use crate::sys::unix_us;

/// Enough to sit out an election, or members that are still starting.
const ATTEMPTS: usize = 5;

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

#[derive(Clone, Debug, clap::Args)]
pub struct Restoring {
    #[command(flatten)]
    pub options: Options,
    /// The switches that have been added since the backup. Leave one out only if it is stopped, or can reach
    /// the coordinators: one that is cut off could keep old instances serving beside the new.
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    pub added_switches: Vec<u16>,
    #[command(flatten)]
    pub old_timeouts: OldTimeouts,
}

pub struct Restored {
    /// Of the backup's last batch.
    pub index: u64,
    pub ledger: Ledger,
}

#[derive(Serialize, Deserialize)]
struct Backup {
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
    let body = ferry_wire::encode(&Backup { head, snapshot, batches });
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&options.file);
    file.and_then(|mut file| file.write_all(&[digest(&body), body].concat()).and_then(|()| file.sync_all()))
        .with_context(|| {
            format!("cannot write {}; name a file that does not exist", options.file.display())
        })?;
    Ok(head.index)
}

/// Fills a log that holds no tier, in one write, with a new history.
#[tokio::main(flavor = "current_thread")]
pub async fn restore(restoring: &Restoring) -> Result<Restored> {
    let options = &restoring.options;
    let path = options.file.display();
    let file = fs::read(&options.file).with_context(|| format!("cannot read {path}"))?;
    let whole = file.split_at_checked(SHA256_OUTPUT_LEN).filter(|(sum, body)| *sum == digest(body));
    let (_, body) = whole.with_context(|| format!("{path} is damaged, or is not a backup; use another"))?;
    let Backup { head: last, snapshot, batches } = ferry_wire::decode(body)?;

    let mut ledger = snapshot.map(|(_, bytes)| ferry_wire::decode(&bytes)).transpose()?;
    for Batch { unix_us, records } in &batches {
        records.iter().for_each(|record| Ledger::extend(&mut ledger, record, *unix_us));
    }
    let ledger = ledger.with_context(|| format!("{path} is of a log that had no tier; use another"))?;
    let since = Predecessor {
        switches: restoring.added_switches.iter().map(|&id| (SwitchId(id), None)).collect(),
        timeouts: restoring.old_timeouts.resolve()?,
        ..Predecessor::default()
    };
    let ledger = ledger.restore(random(), &since, unix_us()?);
    fill(&mut Store::new(&options.log, &options.keys)?, &ledger, last.index + 1).await?;
    Ok(Restored { index: last.index, ledger })
}

/// Writes a ledger to a log that holds no tier. Coordinators may be writing its head meanwhile.
async fn fill(store: &mut Store, ledger: &Ledger, index: u64) -> Result<()> {
    // Never expect an empty store: a late copy of that write could fill the next log too, with the same history.
    let claim = Head { nonce: random(), ..Head::default() };
    let mut request = Request::Write { expect: Head::default(), head: claim, batch: None, snapshot: None };
    let (identity, mut written) = (Some(ledger.table.identity), claim);
    loop {
        let found = match insist(store, request).await? {
            Reply::Conflict { head } => head,
            _ => written,
        };
        if found.identity == identity {
            return Ok(());
        }
        ensure!(found.identity.is_none(), "the log holds a tier; start all its members on empty disks");
        // No coordinator leads in term 0, so none waits for it.
        written = Head { identity, index, ..claim };
        let snapshot = Some(Snapshot { index, bytes: ferry_wire::encode(ledger) });
        request = Request::Write { expect: found, head: written, batch: None, snapshot };
    }
}

fn random() -> u64 {
    u64::from_ne_bytes(crate::keys::random())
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
