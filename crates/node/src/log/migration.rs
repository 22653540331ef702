//! Opens a log whose format this build no longer speaks, once its tier has been stopped.
//!
//! Old nodes may still be running out of sight. That is the situation after a restore. The migration is therefore a backup
//! and a restore in one transaction: it begins a new history, which keeps the configuration and the size, and waits until
//! the old switches have stopped. That ends every flow, so a tier that shows any sign of life is left as it is.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use ferry_wire::log::{Head, Snapshot};
use tokio::time::sleep;

use super::backup::{head_of, patiently, random};
use super::{Store, schema};
use crate::sys::unix_us;

/// A leader writes the head five times a second, and is replaced within about one. Switches and workers dial three times
/// a second. If neither happens for this long, the old tier has stopped.
const QUIET: Duration = Duration::from_secs(3);

/// Changes nothing while an old coordinator leads or an old node calls, or if another new coordinator is quicker.
pub async fn migrate(store: &mut Store) -> Result<()> {
    let read = patiently(store.read_old()).await?;
    sleep(QUIET).await;
    let (old_head, backup) = read?;
    let step = ferry_wire::format::step_from(backup.head.format.unwrap_or_default());
    if let Some(host) = store.older_builds.heard_within(QUIET).iter().min() {
        bail!(
            "a switch or an instance of the old build still runs on {host}, so nothing was changed; {step}"
        );
    }
    let cluster = backup.cluster()?;
    let (head, snapshot) = match cluster {
        Some(cluster) => {
            let cluster = cluster.migrate(random(), unix_us()?);
            let head = head_of(&cluster, backup.head.index + 1);
            (head, Some(Snapshot { index: head.index, bytes: ferry_wire::encode(&cluster) }))
        }
        None => (Head { nonce: random(), ..Head::default() }, None),
    };
    let (response, _) = patiently(store.race(schema::replace(old_head, head, snapshot))).await??;
    ensure!(
        schema::write_reply(response).is_ok(),
        "an old coordinator still leads it, so nothing was changed; {step}"
    );
    tracing::info!("the log has been migrated to format {}", ferry_wire::FORMATS.oldest);
    Ok(())
}
