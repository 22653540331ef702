//! How long a node lets packets gather before it takes its next turn.
//!
//! Every turn costs a wake-up, some system calls and a look at each link, however few packets it has. So a node waits a
//! little, as a network card does before it interrupts. Nothing needs tuning: the wait is a multiple of what its turns
//! have lately cost. That is next to nothing on a quiet node, and more on one with many links or a slow host.

use std::time::Duration;

use ferry_wire::Time;

use crate::Work;

const MULTIPLE: u32 = 8;
const LONGEST_DELAY: Duration = Duration::from_millis(1);
/// The cost is an average over about this many turns.
const TURNS: u32 = 32;
/// A node counts as busy for this long after its last packet.
const BUSY_FOR: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Moderation {
    packets: u64,
    turn_costs: Duration,
    pub busy_until: Time,
}

impl Moderation {
    /// `packets` counts all that the node has ever had.
    pub fn note_packets(&mut self, now: Time, packets: u64) {
        if packets > std::mem::replace(&mut self.packets, packets) {
            self.busy_until = now + BUSY_FOR;
        }
    }

    pub fn note_turn(&mut self, work: Work) {
        let cost = work.on_core.saturating_sub(work.on_moves).min(LONGEST_DELAY);
        self.turn_costs = (self.turn_costs * (TURNS - 1) + cost) / TURNS;
    }

    pub fn delay(&self) -> Duration {
        (self.turn_costs * MULTIPLE).min(LONGEST_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_follows_what_a_turn_costs() {
        let mut moderation = Moderation::default();
        let delays = [5, 50, 500, 5].map(Duration::from_micros).map(|on_core| {
            let (began, none) = (Time::ZERO, Duration::ZERO);
            let work = Work { began, ended: began + on_core, on_core, on_moves: none, neighbours: none };
            (0..1000).for_each(|_| moderation.note_turn(work));
            (moderation.delay().as_secs_f64() * 1e6).round() as u32
        });
        assert_eq!(delays, [40, 400, 1000, 40]);
    }

    #[test]
    fn a_node_is_busy_for_a_while_after_its_last_packet() {
        let mut moderation = Moderation::default();
        let is_busy = [(0, 1), (40, 1), (60, 1), (100, 2)].map(|(ms, packets)| {
            let now = Time::ZERO + Duration::from_millis(ms);
            moderation.note_packets(now, packets);
            now < moderation.busy_until
        });
        assert_eq!(is_busy, [true, true, false, true]);
    }
}
