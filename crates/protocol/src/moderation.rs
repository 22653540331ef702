//! How long a node lets packets gather before it takes its next turn.
//!
//! Every turn costs a wake-up and some system calls, however few packets it has. So a busy node waits a little, as a
//! network card does before it interrupts, and a quiet one does not wait at all. Nothing needs tuning: the delay
//! follows the node's own packet rate, and how many rings it must look at in each turn.

use std::time::Duration;

use ferry_wire::Time;

/// The rate is measured over at least this.
const WINDOW: Duration = Duration::from_millis(10);
/// The delay grows in proportion to the rate, up to this delay at this rate.
const LONGEST_DELAY: Duration = Duration::from_millis(1);
const FULL_RATE_PER_S: f64 = 500_000.0;
/// A look at this many rings costs as much as all the rest of a turn.
const RINGS_PER_TURN: f64 = 40.0;
/// A node counts as busy for this long after its last packet.
const BUSY_FOR: Duration = Duration::from_millis(50);

/// Whose turn it is, and the links that it visits.
#[derive(Clone, Copy)]
pub enum TurnOf {
    Switch { rings: usize, datagram_links: usize },
    Worker { rings: usize },
}

#[derive(Default)]
pub struct Moderation {
    /// When the window began, and the count of packets then.
    window: (Time, u64),
    /// How long after reading its packets the node reads them again.
    pub delay: Duration,
    /// How long its other work on packets may wait for the next turn.
    pub tick: Duration,
    pub busy_until: Time,
}

impl Moderation {
    /// `packets` counts all that the node has ever had.
    pub fn measure(&mut self, now: Time, packets: u64, turn: impl FnOnce() -> TurnOf) {
        let (since, before) = self.window;
        if packets > before {
            self.busy_until = now + BUSY_FOR;
        }
        if now - since >= WINDOW {
            let per_s = (packets - before) as f64 / (now - since).as_secs_f64();
            let (rings, divisor) = match turn() {
                TurnOf::Switch { rings: _rings, datagram_links: _datagram_links } => (0, 8),
                TurnOf::Worker { rings } => (rings, 1),
            };
            let turn_costs = 1.0 + rings as f64 / RINGS_PER_TURN;
            self.delay = LONGEST_DELAY.mul_f64((turn_costs * per_s / FULL_RATE_PER_S).min(1.0)) / divisor;
            self.window = (now, packets);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_follows_the_rate_and_an_idle_node_is_not_busy() {
        let (mut moderation, mut now, mut packets) = (Moderation::default(), Time::ZERO, 0);
        let steps = [(100, 0), (40_000, 0), (40_000, 200), (4_000_000, 0), (0, 200)].map(|(more, rings)| {
            (now, packets) = (now + Duration::from_millis(100), packets + more / 10);
            moderation.measure(now, packets, || TurnOf::Worker { rings });
            (moderation.delay.as_micros(), now < moderation.busy_until)
        });
        assert_eq!(steps, [(0, true), (80, true), (480, true), (1000, true), (0, false)]);
    }
}
