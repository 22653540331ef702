//! A member that has had SIGTERM stays while the log would lose its quorum without it.
//!
//! A restarted member votes again only once both others are up. So if a second host shut down before the first one's
//! member was back, the log would be down until that host had booted. And its shutdown waits for its switch, which may be
//! waiting for a leader.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use signal_hook::consts::SIGTERM;
use tokio::time::{Instant, sleep, timeout};
use tracing::info;

use super::Supervisor;
use crate::log::rpc::{Connection, Txn};
use crate::log::schema;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(1);
/// A coordinator that leads writes the head five times a second, and is replaced within about one.
const UNUSED_AFTER: Duration = Duration::from_secs(3);
/// Longer than a host takes from answering ssh to starting its units, and than a switch beside this member takes to leave.
/// An operator who means to stop the log waits for all of it.
const LONGEST_STAY: Duration = Duration::from_secs(40);

impl Supervisor {
    /// Returns once this member has had SIGTERM, and may exit.
    pub(super) async fn until_free_to_leave(&self) -> Result<()> {
        let is_asked = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register(SIGTERM, is_asked.clone())?;
        while !is_asked.load(Ordering::Relaxed) {
            sleep(LOOK_EVERY).await;
        }
        let own = self.connect(self.options.listening())?;
        let others = self
            .other_members(&own)
            .await
            .into_iter()
            .map(|member| self.connect(member))
            .collect::<Result<Vec<_>>>()?;
        if !all_vote(&others).await && read_head(&own, schema::read_own_head()).await.is_some() {
            info!(
                "asked to exit; staying until both other members vote, or no coordinator uses the log. SIGINT ends it at once"
            );
            tokio::select! {
                () = async { while !all_vote(&others).await { sleep(LOOK_EVERY).await } } => {}
                () = until_unused(&own) => {}
                () = sleep(LONGEST_STAY) => {}
            }
        }
        Ok(())
    }

    /// One may have moved since this member was started with its list, so the log's own list comes first.
    async fn other_members(&self, own: &Connection) -> Vec<SocketAddr> {
        let listed =
            timeout(TIMEOUT, own.clone().members()).await.ok().and_then(Result::ok).unwrap_or_default();
        let address = |(id, configured): (u8, SocketAddr)| {
            let url =
                listed.iter().find(|it| it.name == format!("log-{id}")).and_then(|it| it.client_urls.first());
            url.and_then(|it| it.strip_prefix("https://")?.parse().ok()).unwrap_or(configured)
        };
        self.options.others().map(address).collect()
    }
}

/// A member answers this read only if it has caught up with a leader.
async fn all_vote(members: &[Connection]) -> bool {
    for member in members {
        if read_head(member, schema::read_head_at(0)).await.is_none() {
            return false;
        }
    }
    true
}

/// That is so too if the log has no quorum even with this member.
async fn until_unused(own: &Connection) {
    let (mut last, mut moved_at) = (None, Instant::now());
    while moved_at.elapsed() < UNUSED_AFTER {
        let head = read_head(own, schema::read_own_head()).await;
        if head.is_some() && head != last {
            (last, moved_at) = (head, Instant::now());
        }
        sleep(LOOK_EVERY).await;
    }
}

/// As it is stored. It is empty if there is none.
async fn read_head(member: &Connection, read: Txn) -> Option<Vec<u8>> {
    let response = timeout(TIMEOUT, member.clone().txn(read)).await.ok()?.ok()?;
    Some(response.found().flat_map(|head| head.value).collect())
}
