//! Which thread waits for which core, and which of them to move.

use std::time::Duration;

use ferry_wire::Time;

use super::page::{LONGEST_TURN, LONGEST_WAIT_FOR_CALL, Turn};

/// A thread leaves a warm cache behind, so an idle core takes it only once it is this late.
pub const LATE: Duration = Duration::from_micros(200);
/// For the same reason a core prefers its own threads by this much.
const OWN_LEAD: Duration = Duration::from_micros(500);
/// A core is not idle if one of its own threads is due this soon.
const SOON: Duration = Duration::from_micros(100);
/// When no core is idle, a thread goes to one whose own have waited this much less. Otherwise a few would bear the whole shortage.
const UNEVEN: Duration = Duration::from_millis(4);

#[derive(Debug, PartialEq, Eq)]
pub enum Look {
    /// The position and the turn of the thread to take.
    Overdue(usize, Turn),
    Nothing,
    NoTraffic,
}

/// What an idle core should do. Of the threads that are due it takes one that [goes first](Turn::goes_first), or else the one
/// whose turn is `wanted_by` the earliest time.
///
/// Hundreds are due at the same moment. If they went in any order, one that was early in the last tick and is late in this one
/// would wait far longer than a tick. And on a full host, one that was so late that it skipped a tick would queue all over again.
pub fn next_for(
    turns: impl Iterator<Item = Turn>,
    wanted_by: impl Fn(usize) -> Time,
    core: usize,
    now: Time,
) -> Look {
    let (mut best, mut has_traffic, mut is_taken) = (None, false, false);
    for (index, turn) in turns.enumerate().filter(|&(_, turn)| turn != Turn::NONE) {
        let is_own = turn.core() == core;
        has_traffic = true;
        // Its timer is about to wake it here.
        is_taken |= is_own && !turn.awaits_call() && !turn.is_under_way() && turn.due() <= now + SOON;
        let at = match (is_own, turn.awaits_call()) {
            (true, true) => turn.due(),
            (true, false) => Time::NEVER,
            (false, _) => turn.due() + if turn.goes_first() { LATE / 4 } else { LATE },
        };
        if at <= now {
            let by = if turn.awaits_call() { turn.due().max(wanted_by(index)) } else { turn.due() };
            let rank = (!turn.goes_first(), if is_own { by } else { by + OWN_LEAD }, index, turn);
            best = best.filter(|best| *best < rank).or(Some(rank));
        }
    }
    match best.filter(|_| !is_taken) {
        Some((.., index, turn)) => Look::Overdue(index, turn),
        None if has_traffic => Look::Nothing,
        None => Look::NoTraffic,
    }
}

/// The positions of threads that were in the middle of a turn when another began one on their core, over [`LATE`] ago.
pub fn interrupted(turns: impl Iterator<Item = Turn>, now: Time) -> Vec<usize> {
    let under_way = turns.enumerate().filter(|(_, turn)| turn.is_under_way() && !turn.awaits_call());
    let mut settled = Vec::from_iter(under_way.filter(|(_, turn)| turn.due() + LATE < now + LONGEST_TURN));
    settled.sort_by_key(|&(_, turn)| (turn.core(), turn));
    settled.windows(2).filter(|pair| pair[0].1.core() == pair[1].1.core()).map(|pair| pair[0].0).collect()
}

/// For each core, the thread that has waited for it longest.
pub struct Queues {
    cores: Vec<usize>,
    /// By the core's number.
    oldest: Vec<Option<(Turn, usize)>>,
}

impl Queues {
    pub fn new(cores: &[usize]) -> Self {
        Self { cores: cores.into(), oldest: vec![None; cores.iter().max().map_or(0, |last| last + 1)] }
    }

    /// Returns how many threads have traffic. While cores are often free, and so the queue `is_moving`, they take the late
    /// threads themselves. One that was put on a busy core would only halve the speed of another.
    pub fn count(&mut self, turns: impl Iterator<Item = Turn>, now: Time, is_moving: bool) -> usize {
        let mut with_traffic = 0;
        self.cores.iter().for_each(|&core| self.oldest[core] = Some((Turn::new(now, core), usize::MAX)));
        for (index, turn) in turns.enumerate().filter(|&(_, turn)| turn != Turn::NONE) {
            with_traffic += 1;
            // The next core that is free will call it.
            if is_moving || turn.awaits_call() && now < turn.due() + LONGEST_WAIT_FOR_CALL {
                continue;
            }
            if let Some(Some(oldest)) = self.oldest.get_mut(turn.core()) {
                *oldest = (turn, index).min(*oldest);
            }
        }
        with_traffic
    }

    /// A thread to move, its turn, and the core for it. Each core takes part in one move for each count.
    pub fn even_out(&mut self) -> Option<(usize, Turn, usize)> {
        let (&(late, index), &(prompt, _)) =
            self.oldest.iter().flatten().min().zip(self.oldest.iter().flatten().max())?;
        if prompt.due() - late.due() < UNEVEN {
            return None;
        }
        (self.oldest[late.core()], self.oldest[prompt.core()]) = (None, None);
        Some((index, late, prompt.core()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = Time::from_nanos(1_000_000_000);

    /// From each thread's core, and how many microseconds late it is.
    fn turns(threads: &[(usize, i64)]) -> impl Iterator<Item = Turn> {
        let due = |late_us: i64| Time::from_nanos(NOW.as_nanos().wrapping_add_signed(-1000 * late_us));
        threads.iter().map(move |&(core, late_us)| Turn::new(due(late_us), core))
    }

    /// On core 0, if every thread wants its turn when that is due.
    fn look(turns: impl Iterator<Item = Turn>) -> Look {
        next_for(turns, |_| Time::ZERO, 0, NOW)
    }

    #[test]
    fn of_threads_that_are_due_the_one_whose_packets_have_waited_longest_goes_first() {
        // The second was so late for the last tick that it skipped one, and the last is not due yet.
        let due = turns(&[(1, 3000), (1, 1000), (1, 1000), (1, -1000)]).map(|it| it.awaiting_call(true));
        let wanted_by = |index: usize| NOW + Duration::from_millis([4, 1, 6, 0][index]);
        assert!(matches!(next_for(due, wanted_by, 0, NOW), Look::Overdue(1, _)));
    }

    #[test]
    fn an_idle_core_takes_the_latest_thread_unless_one_of_its_own_is_due() {
        let taken = |threads| match look(turns(threads)) {
            Look::Overdue(index, _) => Some(index),
            Look::Nothing | Look::NoTraffic => None,
        };
        assert_eq!(taken(&[(1, 300), (2, 900), (0, -2000)]), Some(1));
        assert_eq!(taken(&[(1, 300), (2, 900), (0, -50)]), None);
        assert_eq!(taken(&[(1, 100)]), None);
        assert_eq!(look([Turn::NONE].into_iter()), Look::NoTraffic);
    }

    #[test]
    fn a_free_core_calls_threads_in_the_order_of_their_turns_and_its_own_a_little_sooner() {
        let called = |threads| match look(turns(threads).map(|it| it.awaiting_call(true))) {
            Look::Overdue(index, _) => Some(index),
            Look::Nothing | Look::NoTraffic => None,
        };
        assert_eq!(called(&[(0, 100), (1, 3000), (0, 900)]), Some(1));
        assert_eq!(called(&[(1, 1000), (0, 900)]), Some(1));
        assert_eq!(called(&[(1, 100), (0, 0)]), Some(1));
        assert_eq!(called(&[(1, 100), (0, -50)]), None);
    }

    #[test]
    fn a_thread_that_goes_first_or_has_lost_its_core_passes_the_queue_once_it_is_due() {
        for mark in [|turn: Turn| turn.awaiting_call(true).going_first(true), Turn::under_way] {
            let called = |late_us| {
                let waiting = turns(&[(0, 3000)]).map(|it| it.awaiting_call(true));
                match look(waiting.chain(turns(&[(1, late_us)]).map(mark))) {
                    Look::Overdue(index, _) => Some(index),
                    Look::Nothing | Look::NoTraffic => None,
                }
            };
            assert_eq!([-100, 100].map(called), [Some(0), Some(1)]);
        }
    }

    #[test]
    fn of_two_turns_on_one_core_the_older_is_interrupted_unless_the_other_has_only_just_begun() {
        let began = [(1, 500), (2, 900), (1, 2000), (3, 2000), (3, 100)].map(|(core, us)| (core, us - 4000));
        let asleep = turns(&[(2, 700)]);
        assert_eq!(interrupted(turns(&began).map(Turn::under_way).chain(asleep), NOW), [2]);
    }

    #[test]
    fn a_thread_that_awaits_a_call_is_put_on_a_busy_core_only_once_it_has_given_up() {
        let is_moved = |(late_us, is_moving)| {
            let mut queues = Queues::new(&[1, 2]);
            assert_eq!(
                queues.count(turns(&[(1, late_us)]).map(|it| it.awaiting_call(true)), NOW, is_moving),
                1
            );
            queues.even_out().is_some()
        };
        assert_eq!([(7000, false), (9000, false), (9000, true)].map(is_moved), [false, true, false]);
    }

    #[test]
    fn busy_cores_are_evened_out_only_if_they_differ_by_much_and_only_among_those_given() {
        let moves = |threads| {
            let mut queues = Queues::new(&[1, 2, 3]);
            assert_eq!(queues.count(turns(threads), NOW, false), threads.len());
            Vec::from_iter(std::iter::from_fn(|| queues.even_out()).map(|(index, _, core)| (index, core)))
        };
        assert_eq!(moves(&[(1, 8000), (1, 9000), (2, 7000), (3, 1000)]), [(1, 3)]);
        assert_eq!(moves(&[(1, 9000), (2, 7000), (3, 6000)]), []);
        assert_eq!(moves(&[(0, 9000), (700, 9000), (2, 1000)]), []);
    }
}
