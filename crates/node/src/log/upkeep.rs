//! What a coordinator does for an etcd cluster that it does not run: compaction, and a check of its request limit.
//!
//! The leader rewrites the head five times a second, and etcd keeps every revision until somebody compacts it. With
//! etcd's defaults nobody does, and the database reaches its quota in about eight weeks. Compaction discards the old
//! revisions of every key in the cluster, so by default Ferry does it only where all the keys are its own.

use std::time::Duration;

use anyhow::Result;
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use super::rpc::{Compare, Connection, Op, Txn};
use super::{Store, schema};

const TIMEOUT: Duration = Duration::from_secs(30);
/// Just more than etcd's transport takes by default.
const PROBE_BYTES: usize = (2 << 20) + 1;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "upkeep")]
pub struct Options {
    /// Whether to compact the cluster, which discards the old revisions of all its keys, and not only Ferry's
    #[arg(long = "log-compaction", env = "FERRY_LOG_COMPACTION", default_value = "auto")]
    #[arg(value_name = "WHEN", help_heading = super::access::OWN_CLUSTER)]
    pub compaction: Compaction,
    /// How old a revision must be for that
    #[arg(long = "log-retention", env = "FERRY_LOG_RETENTION", value_name = "TIME", default_value = "5m")]
    #[arg(value_parser = retention, help_heading = super::access::OWN_CLUSTER)]
    pub retention: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Compaction {
    /// Only while the cluster has no keys but this tier's
    Auto,
    Always,
    Never,
}

fn retention(text: &str) -> Result<Duration> {
    let time = ferry_wire::duration::parse(text)?;
    anyhow::ensure!(time >= Duration::from_secs(1), "give one second or more");
    Ok(time)
}

/// What became of the revisions before some revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Compacted,
    /// etcd or another coordinator was quicker.
    AlreadyGone,
    /// The cluster has other keys, or does not let this client see whether it has.
    LeftToItsOwner,
}

/// Runs for as long as the coordinator does. `store` must be its own, so that no commit waits behind it.
pub async fn run(mut store: Store, options: Options) {
    if store.is_operators() && is_limit_low(store.best_member().await).await {
        warn!(
            "etcd has its default limit on requests, which a large tier outgrows while format 9 is active; until \
             format 10 is, give every member --max-request-bytes=33554432"
        );
    }
    if options.compaction == Compaction::Never {
        return;
    }
    let (mut noted, mut has_warned) = (None, false);
    loop {
        sleep(options.retention).await;
        let member = store.best_member().await;
        if let Some(revision) = noted {
            match timeout(TIMEOUT, compact(&member, revision, options.compaction)).await {
                Ok(Ok(Outcome::LeftToItsOwner)) if !std::mem::replace(&mut has_warned, true) => warn!(
                    "the etcd cluster may have other users, so Ferry does not compact it; see that it has \
                     --auto-compaction-retention, and then give --log-compaction never"
                ),
                Ok(Ok(outcome)) => debug!(revision, ?outcome, "compaction"),
                Ok(Err(error)) => warn!("cannot compact the log: {error:#}"),
                Err(_) => warn!("cannot compact the log: no answer in {TIMEOUT:?}"),
            }
        }
        let read = timeout(TIMEOUT, member.txn(schema::read_head_at(0))).await;
        noted = read.ok().and_then(Result::ok).map(|read| read.header.revision);
    }
}

/// Discards the revisions before this one, if `when` allows that.
pub async fn compact(member: &Connection, revision: i64, when: Compaction) -> Result<Outcome> {
    let attempt = async {
        member.clone().txn(schema::read_head_at(revision)).await?;
        if when != Compaction::Always && !has_only_our_keys(member).await {
            return Ok(Outcome::LeftToItsOwner);
        }
        member.clone().compact(revision).await.map(|()| Outcome::Compacted)
    };
    match attempt.await {
        Err(error) if format!("{error:#}").contains("has been compacted") => Ok(Outcome::AlreadyGone),
        outcome => outcome,
    }
}

async fn has_only_our_keys(member: &Connection) -> bool {
    let Ok(ours) = member.clone().txn(schema::count_keys()).await else { return false };
    let everything = Txn { success: vec![Op::count(&[0], &[0]).at(ours.header.revision)], ..Txn::default() };
    member.without_prefix().txn(everything).await.is_ok_and(|all| all.count() == ours.count())
}

/// The request only reads, so etcd neither stores nor replicates it.
async fn is_limit_low(member: Connection) -> bool {
    let large = Txn { compare: vec![Compare::equal(b"probe", vec![0; PROBE_BYTES])], ..Txn::default() };
    let answer = timeout(TIMEOUT, member.txn(large)).await;
    matches!(answer, Ok(Err(error)) if format!("{error:#}").contains("larger than max"))
}
