//! Opens a log of formats 4 to 6, which no coordinator of this build can lead as it is.
//!
//! The old nodes cannot talk to the new ones, so their flows end in any case, and some may still be running out of
//! sight. That is the situation after a restore. The migration is therefore a backup and a restore in one transaction:
//! it begins a new history, which keeps the configuration and the size, and waits until the old switches have stopped.

use std::time::Duration;

use anyhow::{Result, ensure};
use ferry_wire::log::{Head, Predecessor, Snapshot};
use tokio::time::sleep;

use super::backup::{head_of, patiently, random};
use super::{Store, schema};
use crate::sys::unix_us;

/// A leader writes the head five times a second, and is replaced within about one. If the head stands still for
/// this long, no old coordinator is running.
const QUIET: Duration = Duration::from_secs(3);

/// Changes nothing while an old coordinator leads, or if another new one is quicker.
pub async fn migrate(store: &mut Store) -> Result<()> {
    let read = patiently(store.read_old()).await?;
    sleep(QUIET).await;
    let (old_head, backup) = read?;
    let cluster = backup.cluster()?;
    let (head, snapshot) = match cluster {
        Some(cluster) => {
            let cluster = cluster.restore(random(), &Predecessor::default(), unix_us()?);
            let head = head_of(&cluster, backup.head.index + 1);
            (head, Some(Snapshot { index: head.index, bytes: ferry_wire::encode(&cluster) }))
        }
        None => (Head { nonce: random(), ..Head::default() }, None),
    };
    let (response, _) = patiently(store.race(schema::replace(old_head, head, snapshot))).await??;
    ensure!(
        schema::write_reply(response).is_ok(),
        "an old coordinator still leads it; stop them all, or put the old program back on this host"
    );
    tracing::info!("the log has been migrated to format {}", ferry_wire::FORMATS.oldest);
    Ok(())
}
