//! Recovery from a full database.
//!
//! When its database reaches the quota, etcd raises the NOSPACE alarm and refuses every write until somebody clears it.
//! The alarm is replicated, so it outlasts a restart and a larger quota. Ferry's log is small, so a full database is
//! nearly all old revisions and free pages.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{sleep, timeout};
use tracing::{debug, error, warn};

use crate::log::rpc::Connection;

const CHECK_EVERY: Duration = Duration::from_secs(2);
/// Defragmenting copies the live keys, of which there are some megabytes at most.
const RECLAIM_TIMEOUT: Duration = Duration::from_secs(60);

/// Watches the supervisor's own etcd for as long as that runs.
pub async fn keep_free(etcd: &Connection) -> Infallible {
    loop {
        sleep(CHECK_EVERY).await;
        match etcd.clone().status().await {
            Ok(status) if status.is_full() => {
                warn!(
                    bytes = status.database_bytes,
                    "the log's database is full (NOSPACE); compacting and defragmenting it"
                );
                let reclaimed = timeout(RECLAIM_TIMEOUT, reclaim(etcd, status.header.revision)).await;
                if let Err(error) = reclaimed.map_err(Into::into).flatten() {
                    error!("cannot clear etcd's NOSPACE alarm: {error:#}");
                }
            }
            Ok(_) => {}
            // The coordinators report a member that does not answer.
            Err(error) => debug!("etcd gave no status: {error:#}"),
        }
    }
}

/// Any member clears every alarm, since the one that raised it may be down. One that is still full raises it again.
async fn reclaim(etcd: &Connection, revision: i64) -> Result<()> {
    // This fails if another member has just compacted as far, which is as good.
    if let Err(error) = etcd.clone().compact(revision).await {
        debug!("etcd did not compact: {error:#}");
    }
    etcd.clone().defragment().await?;
    etcd.clone().clear_space_alarms().await
}
