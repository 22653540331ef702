//! etcd reads its roots only when it starts, so a member restarts it when they change. That also closes every connection
//! that was made under a retired root.
//!
//! Members take turns, so that the log keeps its quorum. If two do stop together, [`plan`](super::plan) brings them back
//! as after a loss of power, and only time is lost.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::Supervisor;
use crate::log::rpc::{Op, Txn};

/// Members that get their files at the same moment look at different times.
const LOOK_EVERY: [Duration; 3] =
    [Duration::from_millis(230), Duration::from_millis(370), Duration::from_millis(530)];
const TIMEOUT: Duration = Duration::from_secs(2);

impl Supervisor {
    /// Returns once etcd has other roots than the supervisor, and the log can do without this member.
    pub(super) async fn until_restart_for_roots(&self) {
        loop {
            sleep(LOOK_EVERY[usize::from(self.options.id)]).await;
            let (roots, stage) = (self.etcd.roots.lock().clone(), self.keys.current().stage());
            // After an unchecked step, etcd may not trust even its own certificate. Then nobody can connect to it, and
            // the others may be in the same state.
            let is_cut_off = roots.iter().all(|root| root.number != stage.uses);
            let can_be_spared =
                async || matches!(timeout(TIMEOUT, self.read_from_others()).await, Ok(Ok(())));
            if is_cut_off || roots != stage.trusts && can_be_spared().await {
                return;
            }
        }
    }

    /// A member answers a read only if it has a leader, and has caught up with it.
    async fn read_from_others(&self) -> anyhow::Result<()> {
        for (_, member) in self.options.others() {
            self.connect(member)?.txn(Txn { success: vec![Op::get(b"any")], ..Txn::default() }).await?;
        }
        Ok(())
    }
}
