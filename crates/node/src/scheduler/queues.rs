//! Which thread waits for which core, and which of them to move.

use std::time::Duration;

use ferry_wire::Time;

use super::page::{LONGEST_WAIT_FOR_CALL, Turn};

/// A thread leaves a warm cache behind, so an idle core takes it only once it is this late.
pub const LATE: Duration = Duration::from_micros(200);
/// A core is not idle if one of its own threads is due this soon.
const SOON: Duration = Duration::from_micros(100);
/// When no core is idle, a thread goes to one whose own have waited this much less. Otherwise a few would bear the whole shortage.
const UNEVEN: Duration = Duration::from_millis(4);

#[derive(Debug, PartialEq, Eq)]
pub enum Look {
    /// The position and the turn of the thread that has waited longest.
    Overdue(usize, Turn),
    Nothing,
    NoTraffic,
}

/// What an idle core should do. It takes the thread that has waited longest, and prefers its own by [`LATE`].
pub fn next_for(turns: impl Iterator<Item = Turn> + Clone, core: usize, now: Time) -> Look {
    let (mut oldest, mut is_taken) = ((Turn::NONE, 0), false);
    let mut oldest_own = oldest;
    let gate = Duration::from_micros(crate::knob!("X_GATE", 0));
    let is_urgent = crate::knob!("X_URGENT", 0) > 0;
    let is_gated = !gate.is_zero() && turns.clone().any(|it| it.stage() == super::FIRST && it.is_busy() && it.due() + gate > now + Duration::from_millis(if it.awaits_call() { 0 } else { 4 }));
    for (index, turn) in turns.enumerate() {
        if is_gated && turn.stage() == super::SECOND && turn.awaits_call() && turn.due() <= now && now < turn.due() + 4 * gate {
            continue;
        }
        if is_urgent && turn.stage() == super::URGENT && turn.awaits_call() && turn.due() + if turn.core() == core { Duration::ZERO } else { LATE / 4 } <= now {
            return Look::Overdue(index, turn);
        }
        if turn.core() != core {
            oldest = oldest.min((turn, index));
        } else if turn.awaits_call() {
            oldest_own = oldest_own.min((turn, index));
        } else {
            // Its timer is about to wake it here.
            is_taken |= turn.due() <= now + SOON;
            oldest = oldest.min((turn, index));
        }
    }
    let (here_at, elsewhere_at) = (oldest_own.0.due(), oldest.0.due() + LATE);
    let (turn, index) = if here_at <= elsewhere_at { oldest_own } else { oldest };
    match turn {
        Turn::NONE => Look::NoTraffic,
        _ if is_taken || now < here_at.min(elsewhere_at) => Look::Nothing,
        _ => Look::Overdue(index, turn),
    }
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

    /// True if any thread has traffic.
    pub fn count(&mut self, turns: impl Iterator<Item = Turn>, now: Time) -> bool {
        let mut has_traffic = false;
        self.cores.iter().for_each(|&core| self.oldest[core] = Some((Turn::new(now, core), usize::MAX)));
        for (index, turn) in turns.enumerate().filter(|&(_, turn)| turn != Turn::NONE) {
            has_traffic = true;
            // The next core that is free will call it.
            if turn.awaits_call() && now < turn.due() + LONGEST_WAIT_FOR_CALL {
                continue;
            }
            if let Some(Some(oldest)) = self.oldest.get_mut(turn.core()) {
                *oldest = (turn, index).min(*oldest);
            }
        }
        has_traffic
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

    #[test]
    fn an_idle_core_takes_the_latest_thread_unless_one_of_its_own_is_due() {
        let taken = |threads| match next_for(turns(threads), 0, NOW) {
            Look::Overdue(index, _) => Some(index),
            Look::Nothing | Look::NoTraffic => None,
        };
        assert_eq!(taken(&[(1, 300), (2, 900), (0, -2000)]), Some(1));
        assert_eq!(taken(&[(1, 300), (2, 900), (0, -50)]), None);
        assert_eq!(taken(&[(1, 100)]), None);
        assert_eq!(next_for([Turn::NONE].into_iter(), 0, NOW), Look::NoTraffic);
    }

    #[test]
    fn a_free_core_calls_threads_in_the_order_of_their_turns_and_its_own_a_little_sooner() {
        let called = |threads| match next_for(turns(threads).map(|it| it.awaiting_call(true)), 0, NOW) {
            Look::Overdue(index, _) => Some(index),
            Look::Nothing | Look::NoTraffic => None,
        };
        assert_eq!(called(&[(0, 100), (1, 3000), (0, 900)]), Some(1));
        assert_eq!(called(&[(1, 1000), (0, 900)]), Some(1));
        assert_eq!(called(&[(1, 100), (0, 0)]), Some(1));
        assert_eq!(called(&[(1, 100), (0, -50)]), None);
    }

    #[test]
    fn a_thread_that_awaits_a_call_is_put_on_a_busy_core_only_once_it_has_given_up() {
        let is_moved = |late_us| {
            let mut queues = Queues::new(&[1, 2]);
            assert!(queues.count(turns(&[(1, late_us)]).map(|it| it.awaiting_call(true)), NOW));
            queues.even_out().is_some()
        };
        assert_eq!([7000, 9000].map(is_moved), [false, true]);
    }

    #[test]
    fn busy_cores_are_evened_out_only_if_they_differ_by_much_and_only_among_those_given() {
        let moves = |threads| {
            let mut queues = Queues::new(&[1, 2, 3]);
            assert!(queues.count(turns(threads), NOW));
            Vec::from_iter(std::iter::from_fn(|| queues.even_out()).map(|(index, _, core)| (index, core)))
        };
        assert_eq!(moves(&[(1, 8000), (1, 9000), (2, 7000), (3, 1000)]), [(1, 3)]);
        assert_eq!(moves(&[(1, 9000), (2, 7000), (3, 6000)]), []);
        assert_eq!(moves(&[(0, 9000), (700, 9000), (2, 1000)]), []);
    }
}
