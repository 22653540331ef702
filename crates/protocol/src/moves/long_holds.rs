//! When a source aborts a hold that could still end in a release, because it would delay some packet by over 50 ms.
//!
//! That takes a surge, a stall or a destination that is slow to confirm, and the next try is unlikely to meet it again. If
//! several tries in a row do, the cause is a lasting one, and the slots must move all the same.

use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::config::LONGEST_HOLD;
use ferry_wire::log::Move;

use super::Party;
use crate::pause::{TIME_FOR_SURGE, TIME_TO_SEND, USUAL_HOLD};

/// How many tries in a row are aborted for being too long. Holds that were open together count as one try.
const MOST_TRIES: u8 = 3;
/// Tries are in a row while they come closer together than this.
const FORGET_AFTER: Duration = Duration::from_secs(10);

/// The holds of one source that have lately been too long.
#[derive(Default)]
pub struct LongHolds {
    tries: u8,
    last_try_at: Time,
}

impl LongHolds {
    /// Whether a hold that began then, and has turned out to be too long, is to be aborted.
    pub fn aborts(&mut self, party: &Party, held_since: Time) -> bool {
        // Its packets wait for longer than a pause in any case, until its slots have moved.
        if party.is_overloaded || party.is_urgent {
            return false;
        }
        self.count_try(party.now, held_since) <= MOST_TRIES
    }

    fn count_try(&mut self, now: Time, held_since: Time) -> u8 {
        if now - self.last_try_at >= FORGET_AFTER {
            self.tries = 0;
        }
        if self.tries == 0 || held_since > self.last_try_at {
            (self.tries, self.last_try_at) = (self.tries.saturating_add(1), now);
        }
        self.tries
    }
}

/// The work that a hold gathers beyond what the leader expects of it.
///
/// The leader grants only as many moves at once as their destination can work off, by the load that each source has reported.
/// Whatever comes on top of that adds to the wait of the last packet.
#[derive(Default)]
pub struct Surge {
    /// The share of a core that the slots took, as the leader was told.
    pub reported_share: f32,
    /// The most that it has been at any time in the hold.
    work: Duration,
}

impl Surge {
    pub fn measure(&mut self, party: &Party, of: &Move, held_since: Time) {
        let slots = of.slots.iter().filter_map(|&slot| party.slots.get(slot));
        let gathered_s = slots.map(|owned| owned.waiting.len()).sum::<usize>() as f32 * party.packet_cost_s;
        let expected_s = (party.now - held_since).as_secs_f32() * self.reported_share.min(1.0);
        self.work = self.work.max(Duration::try_from_secs_f32(gathered_s - expected_s).unwrap_or_default());
    }

    /// How long the hold may last.
    pub fn longest_hold(&self) -> Duration {
        let longest = LONGEST_HOLD + TIME_TO_SEND;
        if self.work > TIME_FOR_SURGE { longest.saturating_sub(self.work).max(USUAL_HOLD) } else { longest }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_that_are_open_together_are_one_try_and_only_a_quiet_spell_starts_the_count_afresh() {
        let (mut holds, at) = (LongHolds::default(), |ms| Time::ZERO + Duration::from_millis(ms));
        let tries = [(0, 20), (5, 25), (50, 70), (9000, 9020), (18_000, 18_020), (30_000, 30_020)]
            .map(|(held_since, now)| holds.count_try(at(now), at(held_since)));
        assert_eq!(tries, [1, 1, 2, 3, 4, 1]);
    }
}
