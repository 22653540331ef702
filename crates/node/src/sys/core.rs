//! Keeps a thread on one core for a moment. The kernel may otherwise move it at any instruction, or within a system call.

use std::cell::Cell;
use std::marker::PhantomData;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::cores::THIS_THREAD;

thread_local! {
    static IS_STAYING: Cell<bool> = const { Cell::new(false) };
    static WISH: Cell<Wish> = Cell::new(Wish::any_core());
}

/// The kernel remembers which cores were asked for, and tells only those that the thread's cpuset has now. To ask for
/// just those again would keep the thread from every core that its cpuset gains, or gets back.
#[derive(Clone, Copy)]
struct Wish {
    asked: CpuSet,
    got: CpuSet,
}

impl Wish {
    fn any_core() -> Self {
        let mut asked = CpuSet::new();
        (0..CpuSet::count()).for_each(|core| _ = asked.set(core));
        Self { asked, got: CpuSet::new() }
    }

    /// The thread has these cores now. Unless to `ask` as before gives the same, somebody has asked for them.
    fn given(self, got: CpuSet, ask: impl FnOnce(&CpuSet) -> Option<CpuSet>) -> Self {
        let is_unchanged = got == self.got || ask(&self.asked) == Some(got);
        Self { asked: if is_unchanged { self.asked } else { got }, got }
    }
}

/// The thread that made this keeps to one core until it is dropped.
pub struct Stay {
    /// That core, unless the thread had no other before.
    only: Option<CpuSet>,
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
        if only != before {
            WISH.set(WISH.get().given(before, |cores| {
                sched_setaffinity(THIS_THREAD, cores).and_then(|()| sched_getaffinity(THIS_THREAD)).ok()
            }));
            if sched_setaffinity(THIS_THREAD, &only).is_err() {
                sched_setaffinity(THIS_THREAD, &WISH.get().asked).ok();
                return None;
            }
        }
        IS_STAYING.set(true);
        Some(Self { only: (only != before).then_some(only), of_this_thread: PhantomData })
    }
}

impl Drop for Stay {
    fn drop(&mut self) {
        IS_STAYING.set(false);
        // An operator may have given the thread other cores meanwhile.
        if self.only.is_some_and(|only| sched_getaffinity(THIS_THREAD) == Ok(only)) {
            sched_setaffinity(THIS_THREAD, &WISH.get().asked).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cores::Cores;

    fn set_of(cores: impl IntoIterator<Item = usize>) -> CpuSet {
        let mut set = CpuSet::new();
        cores.into_iter().for_each(|core| set.set(core).unwrap());
        set
    }

    /// The kernel is a model here, since only root can make a cpuset.
    #[test]
    fn a_thread_follows_its_cpuset_as_far_as_its_operator_allows() {
        for allowed in [0..CpuSet::count(), 1..6] {
            let (mut asked, mut wish) = (set_of(allowed.clone()), Wish::any_core());
            for cpuset in [0..8, 0..4, 2..7, 0..3, 0..16] {
                let grant = |asked: &CpuSet| set_of(cpuset.clone().filter(|&it| asked.is_set(it).unwrap()));
                wish = wish.given(grant(&asked), |cores| Some(grant(cores)));
                asked = wish.asked;
                assert_eq!(
                    grant(&asked),
                    grant(&set_of(allowed.clone())),
                    "it has lost cores, or gained some"
                );
            }
        }
    }

    #[test]
    fn it_keeps_the_cores_that_it_is_given_between_stays_or_during_one() {
        let all = Cores::allowed().unwrap();
        let few = Cores::new(&all.list()[..all.list().len().min(2)]).unwrap();
        for cores in [&all, &few, &all.deal(1), &few, &all] {
            cores.confine(THIS_THREAD).unwrap();
            for _ in 0..2 {
                let stay = Stay::on(all.list()[0]);
                assert!(stay.is_some() && Cores::allowed().unwrap().list().len() == 1);
                drop(stay);
                assert_eq!(&Cores::allowed().unwrap(), cores);
            }
        }
        let stay = Stay::on(all.list()[0]);
        all.deal(1).confine(THIS_THREAD).unwrap();
        drop(stay);
        assert_eq!(Cores::allowed().unwrap(), all.deal(1));
    }
}
