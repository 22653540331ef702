//! Keeps a thread on one core for a moment. The kernel may otherwise move it at any instruction, or within a system call.

use std::cell::Cell;
use std::marker::PhantomData;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::cores::THIS_THREAD;

thread_local!(static IS_STAYING: Cell<bool> = const { Cell::new(false) });

/// The thread that made this keeps to one core until it is dropped.
pub struct Stay {
    /// That core, and those that the thread had before, unless they are the same.
    change: Option<[CpuSet; 2]>,
    of_this_thread: PhantomData<*const ()>,
}

pub fn current_core() -> usize {
    // SAFETY: it takes no arguments, and touches no memory of ours.
    unsafe { libc::sched_getcpu() as usize }
}

impl Stay {
    /// On this core, or where the thread is if it may not run there. None if it is staying already, or cannot.
    pub fn on(core: usize) -> Option<Self> {
        if IS_STAYING.get() {
            return None;
        }
        let (before, mut only) = (sched_getaffinity(THIS_THREAD).ok()?, CpuSet::new());
        only.set(if before.is_set(core) == Ok(true) { core } else { current_core() }).ok()?;
        let change = (only != before).then_some([only, before]);
        if change.is_some() {
            sched_setaffinity(THIS_THREAD, &only).ok()?;
        }
        IS_STAYING.set(true);
        Some(Self { change, of_this_thread: PhantomData })
    }
}

impl Drop for Stay {
    fn drop(&mut self) {
        IS_STAYING.set(false);
        // An operator may have given the thread other cores meanwhile.
        if let Some([_, before]) = self.change.filter(|[only, _]| sched_getaffinity(THIS_THREAD) == Ok(*only))
        {
            sched_setaffinity(THIS_THREAD, &before).ok();
        }
    }
}
