//! When the process of an instance may exit.

use std::collections::BTreeSet;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use tracing::warn;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// What a worker's thread says once it has left the tier.
pub struct Ending {
    pub thread: usize,
    /// Whether its last table showed that no worker of this instance has a flow.
    pub is_instance_empty: bool,
}

/// Returns once each of the workers has ended, or has hung with no flow to lose. It returns the first error at once.
pub fn await_workers(
    ends: &Receiver<Result<Ending>>,
    workers: usize,
    health: impl Fn(usize) -> Result<(), String>,
) -> Result<()> {
    let (mut running, mut is_empty) = (BTreeSet::from_iter(0..workers), false);
    loop {
        match ends.recv_timeout(LOOK_EVERY) {
            Ok(ending) => {
                let Ending { thread, is_instance_empty } = ending?;
                running.remove(&thread);
                is_empty |= is_instance_empty;
            }
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            Err(RecvTimeoutError::Timeout) => {
                let hung = Vec::from_iter(running.iter().filter_map(|&thread| health(thread).err()));
                if is_empty && hung.len() == running.len() {
                    hung.iter()
                        .for_each(|why| warn!("{why}, and has no flows, so the instance exits without it"));
                    return Ok(());
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::mpsc;

    use anyhow::anyhow;

    use super::*;

    /// Worker 0 has ended. If worker 1 is waited for, it ends with an error.
    fn exits_without_the_other(is_instance_empty: bool, is_hung: bool) -> bool {
        let ((ended, ends), looks) = (mpsc::channel(), Cell::new(0));
        ended.send(Ok(Ending { thread: 0, is_instance_empty })).unwrap();
        let health = |_| {
            if looks.replace(looks.get() + 1) == 1 {
                ended.send(Err(anyhow!("waited"))).unwrap();
            }
            if is_hung { Err("hung".into()) } else { Ok(()) }
        };
        await_workers(&ends, 2, health).is_ok()
    }

    #[test]
    fn only_a_hung_worker_that_has_no_flows_is_not_waited_for() {
        assert!(exits_without_the_other(true, true));
        assert!(!exits_without_the_other(true, false));
        assert!(!exits_without_the_other(false, true));
    }
}
