//! How long a node lets packets gather before it takes its next turn. That time is its **tick**.
//!
//! Every turn costs a wake-up, some system calls and a visit to each link, however few packets it has. So a busy node waits a
//! little, as a network card does before it interrupts, and a quiet one does not wait at all. Nothing needs tuning. The tick
//! is the product of how busy the node is and how costly its turn is, up to [`LONGEST_TICK`].

use std::time::Duration;

use ferry_wire::Time;

/// The rate is measured over at least this.
const WINDOW: Duration = Duration::from_millis(10);
/// The tick grows in proportion to the packet rate, up to this rate.
const FULL_RATE_PER_S: f64 = 100_000.0;
/// The tick, at the full rate, of a node that sends its packets on as datagrams.
const TICK_FOR_DATAGRAMS: Duration = Duration::from_millis(1);
/// The tick, at the full rate, for each ring that a turn visits.
const TICK_PER_RING: Duration = Duration::from_micros(50);
/// A packet waits for one tick in its switch and one in its worker. A paused slot waits for one in a switch.
const LONGEST_TICK: Duration = Duration::from_millis(2);
/// A tick that would gather fewer packets than this delays them and saves nothing, so the node does not wait.
const LEAST_PACKETS: f64 = 2.0;
/// A node counts as busy for this long after its last packet.
const BUSY_FOR: Duration = Duration::from_millis(50);

/// What makes a node's turn costly.
#[derive(Clone, Copy, Default)]
pub struct TurnCost {
    pub rings: usize,
    pub sends_datagrams: bool,
}

#[derive(Default)]
pub struct Moderation {
    /// When the window began, and the count of packets then.
    window: (Time, u64),
    pub tick: Duration,
    pub busy_until: Time,
}

impl Moderation {
    /// `packets` counts all that the node has ever had.
    pub fn measure(&mut self, now: Time, packets: u64, cost: impl FnOnce() -> TurnCost) {
        let (since, before) = self.window;
        if packets > before {
            self.busy_until = now + BUSY_FOR;
        }
        if now - since >= WINDOW {
            let per_s = (packets - before) as f64 / (now - since).as_secs_f64();
            let TurnCost { rings, sends_datagrams } = cost();
            let at_full_rate =
                (TICK_PER_RING * rings as u32).max(TICK_FOR_DATAGRAMS * sends_datagrams.into());
            let tick = at_full_rate.mul_f64((per_s / FULL_RATE_PER_S).min(1.0)).min(LONGEST_TICK);
            self.tick = if tick.as_secs_f64() * per_s < LEAST_PACKETS { Duration::ZERO } else { tick };
            self.window = (now, packets);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tick_follows_the_rate_and_the_cost_of_a_turn_and_an_idle_node_is_not_busy() {
        let (mut moderation, mut now, mut packets) = (Moderation::default(), Time::ZERO, 0);
        let mut step = |per_s: u64, rings, sends_datagrams| {
            (now, packets) = (now + Duration::from_millis(100), packets + per_s / 10);
            moderation.measure(now, packets, || TurnCost { rings, sends_datagrams });
            (moderation.tick.as_micros(), now < moderation.busy_until)
        };
        assert_eq!(step(10_000, 0, true), (0, true));
        assert_eq!(step(40_000, 0, true), (400, true));
        assert_eq!(step(4_000_000, 0, true), (1000, true));
        assert_eq!(step(4_000_000, 2, false), (100, true));
        assert_eq!(step(10_000, 64, false), (320, true));
        assert_eq!(step(40_000, 200, true), (2000, true));
        assert_eq!(step(0, 200, true), (0, false));
    }
}
