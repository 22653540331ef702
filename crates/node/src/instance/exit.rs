//! When the process of an instance may exit.

use std::collections::BTreeSet;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use tracing::warn;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// What a worker's thread says as it ends.
pub enum Ending {
    /// It has left the tier, and may yet wait for its disk. `is_instance_empty` says whether its last table showed that
    /// no worker of this instance has a flow.
    Left {
        thread: usize,
        is_instance_empty: bool,
    },
    Done,
}

/// Returns once each of the workers has ended, or has hung with no flow to lose. It returns the first error at once.
pub fn await_workers(
    ends: &Receiver<Result<Ending>>,
    workers: usize,
    health: impl Fn(usize) -> Result<(), String>,
) -> Result<()> {
    let (mut running, mut undone, mut is_empty) = (BTreeSet::from_iter(0..workers), workers, false);
    loop {
        match ends.recv_timeout(LOOK_EVERY) {
            Ok(ending) => match ending? {
                Ending::Left { thread, is_instance_empty } => {
                    running.remove(&thread);
                    is_empty |= is_instance_empty;
                }
                Ending::Done => undone -= 1,
            },
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            Err(RecvTimeoutError::Timeout) => {
                let hung = Vec::from_iter(running.iter().filter_map(|&thread| health(thread).err()));
                if is_empty && hung.len() == undone {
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

    /// Worker 0 has left. If either is waited for, it ends with an error.
    fn exits_without_the_other(is_instance_empty: bool, is_done: bool, is_hung: bool) -> bool {
        let ((ended, ends), looks) = (mpsc::channel(), Cell::new(0));
        ended.send(Ok(Ending::Left { thread: 0, is_instance_empty })).unwrap();
        if is_done {
            ended.send(Ok(Ending::Done)).unwrap();
        }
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
        assert!(exits_without_the_other(true, true, true));
        assert!(!exits_without_the_other(true, true, false));
        assert!(!exits_without_the_other(false, true, true));
    }

    #[test]
    fn a_worker_that_waits_for_its_disk_as_it_ends_is_not_hung() {
        assert!(!exits_without_the_other(true, false, true));
    }
}
