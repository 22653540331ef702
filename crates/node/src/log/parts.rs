//! Large batches and snapshots, which are compressed and stored in small parts.
//!
//! A request of megabytes would hold up etcd's own heartbeats and the leader's, and an operator's own etcd may refuse it.
//! Parts mean nothing until one small write names them, so they can be stored at any pace, and given up at any point.

use std::io::{Read, Write};
use std::time::Duration;

use anyhow::{Result, ensure};
use ferry_wire::format::FORMAT_10;
use ferry_wire::log::{Head, Snapshot};
use flate2::Compression;
use flate2::read::DeflateDecoder;
use flate2::write::DeflateEncoder;
use tokio::task::{JoinSet, spawn_blocking};

use super::Store;
use super::rpc::TxnResponse;
use super::schema::{self, PartList};
use super::store::{Silence, TIMEOUT, within};

/// At 10 Mbit/s, one reaches a member and then both others within half of etcd's election timeout.
const PART_BYTES: usize = 64 << 10;

pub(super) const LOST: &str = "the log has lost the parts of a large value that was being stored";

/// Whether this value must be stored in parts, in a log with this head. Builds of format 9 could not read those.
pub(super) fn are_needed(head: Head, value: &[u8]) -> bool {
    head.format >= Some(FORMAT_10) && value.len() > PART_BYTES
}

/// A value that is ready to be stored.
struct Parts {
    list: PartList,
    compressed: Vec<u8>,
}

impl Parts {
    async fn of(index: u64, value: Vec<u8>) -> Result<Self> {
        let compress = move || {
            let mut encoder = DeflateEncoder::new(Vec::new(), Compression::fast());
            encoder.write_all(&value)?;
            let compressed = encoder.finish()?;
            let list = PartList::new(index, &compressed, compressed.len().div_ceil(PART_BYTES));
            Ok(Self { list, compressed })
        };
        spawn_blocking(compress).await?
    }
}

/// A snapshot whose parts are being stored by a task of its own, which ends when this is dropped.
pub(super) struct Upload {
    task: JoinSet<Result<Snapshot>>,
    /// With its list of parts in place of its bytes.
    stored: Option<Snapshot>,
}

impl Store {
    /// Gives what to write in the snapshot's place, in a log with this head.
    pub(super) async fn store_snapshot(
        &mut self,
        head: Head,
        it: Snapshot,
        limit: Duration,
    ) -> Result<Snapshot> {
        if !are_needed(head, &it.bytes) {
            return Ok(it);
        }
        let parts = Parts::of(it.index, it.bytes).await?;
        self.store_parts(&parts, None, limit).await?;
        Ok(Snapshot { index: it.index, bytes: parts.list.encode() })
    }

    /// Keeps the leader's heartbeat going meanwhile. It stops if the head is no longer `expect`, and gives the new one.
    pub(super) async fn store_batch(
        &mut self,
        expect: Head,
        index: u64,
        batch: Vec<u8>,
        limit: Duration,
    ) -> Result<Result<PartList, Head>> {
        let parts = tokio::select! {
            parts = Parts::of(index, batch) => parts?,
            never = self.beat_while(|| true) => match never {},
        };
        Ok(self.store_parts(&parts, Some(expect), limit).await?.map_or(Ok(parts.list), Err))
    }

    /// Goes on from where an earlier try stopped. Gives the log's head if that is not the one expected.
    async fn store_parts(
        &mut self,
        parts: &Parts,
        expect: Option<Head>,
        limit: Duration,
    ) -> Result<Option<Head>> {
        let parse = |response: TxnResponse| match response.succeeded {
            true => Ok(Ok(usize::try_from(response.count())?)),
            false => schema::found_head(response).map(Err),
        };
        let mut next = 0;
        while let Some(part) = parts.compressed.chunks(PART_BYTES).nth(next) {
            match within(limit, self.ask(parts.list.put(next, part, expect), parse)).await?.0 {
                Ok(stored) => next = stored,
                Err(found) => {
                    ensure!(expect.is_some_and(|head| head != found), LOST);
                    return Ok(Some(found));
                }
            }
            if expect.is_some() {
                self.heartbeat.note_beat();
            }
        }
        Ok(None)
    }

    /// Does nothing while an earlier snapshot is on its way, or none might ever be finished.
    pub(super) fn begin_upload(&mut self, Snapshot { index, bytes }: Snapshot) -> Result<()> {
        if self.upload.is_none() {
            let (mut store, mut task) = (self.reopen()?, JoinSet::new());
            task.spawn(async move {
                let parts = Parts::of(index, bytes).await?;
                loop {
                    match store.store_parts(&parts, None, TIMEOUT).await {
                        Err(error) if error.is::<Silence>() => {}
                        stored => return stored.map(|_| Snapshot { index, bytes: parts.list.encode() }),
                    }
                }
            });
            self.upload = Some(Upload { task, stored: None });
        }
        Ok(())
    }

    /// Once all parts are stored, puts the snapshot in the place of the batches that it covers. This leader has written
    /// every head since it took the snapshot, so a log that has the head `expect` has those very batches.
    pub(super) async fn finish_upload(&mut self, expect: Head) -> Result<()> {
        let Some(upload) = &mut self.upload else { return Ok(()) };
        match upload.task.try_join_next().map(|ended| ended?) {
            Some(Ok(snapshot)) => upload.stored = Some(snapshot),
            Some(Err(error)) => {
                tracing::warn!("a snapshot is left out, so the log grows until the next: {error:#}");
                self.upload = None;
            }
            None => {}
        }
        if let Some(snapshot) = self.upload.as_ref().and_then(|upload| upload.stored.clone()) {
            self.race(schema::shorten(expect, snapshot)).await?;
            self.upload = None;
        }
        Ok(())
    }

    /// Replaces each of these that is a list of parts by the value that it stands for.
    pub(super) async fn fetch_parts(&mut self, values: Vec<&mut Vec<u8>>, limit: Duration) -> Result<()> {
        for value in values {
            let Some(list) = PartList::decode(value) else { continue };
            let mut compressed = Vec::new();
            for number in 0..list.count {
                compressed.extend(within(limit, self.ask(list.get(number), schema::part_reply)).await?.0);
            }
            value.clear();
            DeflateDecoder::new(&compressed[..]).read_to_end(value)?;
        }
        Ok(())
    }
}
