//! How long a node lets packets gather before it takes its next turn.
//!
//! Every turn costs a wake-up, some system calls and a visit to each link, however few packets it has. So a node with traffic
//! waits a little between reads, as a network card does before it interrupts, and an idle one does not wait at all.
//!
//! A busy node goes further, and takes one turn a **tick**: its links' timers and its part-filled bundles wait too. Nothing needs
//! tuning. Both times follow the node's own packet rate, and the links that it visits in each turn.

use std::time::Duration;

use ferry_wire::Time;

/// The rate is measured over at least this.
const WINDOW: Duration = Duration::from_millis(10);
/// A worker's wait between reads grows in proportion to the rate, up to this wait at this rate. A switch waits an eighth as long.
const LONGEST_WAIT: Duration = Duration::from_millis(1);
const LONGEST_WAIT_PER_S: f64 = 500_000.0;
/// A worker's look at this many rings costs as much as all the rest of a turn.
const RINGS_PER_TURN: f64 = 40.0;
/// The tick grows from nothing at the first of these rates to its full length at the second. Below the first, a node can afford
/// a turn for every few packets.
const TICK_FROM_PER_S: f64 = 20_000.0;
const FULL_TICK_PER_S: f64 = 100_000.0;
/// The full tick of a node that sends its packets on as datagrams.
const TICK_FOR_DATAGRAMS: Duration = Duration::from_millis(1);
/// The full tick for each ring that a turn visits, if that makes it longer.
const TICK_PER_RING: Duration = Duration::from_micros(50);
/// A packet waits for up to one tick in its switch and one in its worker. A paused slot waits for one in a switch.
const LONGEST_TICK: Duration = Duration::from_millis(2);
/// A node counts as busy for this long after its last packet.
const BUSY_FOR: Duration = Duration::from_millis(50);

/// Whose turn it is, and the links that it visits.
#[derive(Clone, Copy)]
pub enum TurnOf {
    Switch { rings: usize, datagram_links: usize },
    Worker { rings: usize, is_moving: bool },
}

impl TurnOf {
    fn wait(self, per_s: f64) -> Duration {
        let at = |weight: f64| LONGEST_WAIT.mul_f64((weight * per_s / LONGEST_WAIT_PER_S).min(1.0));
        match self {
            Self::Switch { .. } => at(1.0) / 8,
            Self::Worker { rings, .. } => at(1.0 + rings as f64 / RINGS_PER_TURN),
        }
    }

    fn tick(self, per_s: f64) -> Duration {
        let (rings, sends_datagrams) = match self {
            Self::Switch { rings, datagram_links } => (rings, datagram_links > 0),
            // Between hosts, the round trips of a move may need all of the time that a packet is allowed.
            Self::Worker { rings, is_moving } => (rings, !is_moving),
        };
        let full = (TICK_PER_RING * rings as u32).max(TICK_FOR_DATAGRAMS * sends_datagrams.into());
        let share = (per_s - TICK_FROM_PER_S) / (FULL_TICK_PER_S - TICK_FROM_PER_S);
        full.mul_f64(share.clamp(0.0, 1.0)).min(LONGEST_TICK)
    }
}

#[derive(Default)]
pub struct Moderation {
    /// When the window began, and the count of packets then.
    window: (Time, u64),
    /// The rate in the window before.
    last_per_s: f64,
    /// How long after reading its packets the node reads them again. It is at least the tick.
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
            let (per_s, turn) = ((packets - before) as f64 / (now - since).as_secs_f64(), turn());
            // The backlog of a stall looks like a high rate, but only for one window.
            self.tick = turn.tick(per_s.min(std::mem::replace(&mut self.last_per_s, per_s)));
            self.delay = turn.wait(per_s).max(self.tick);
            self.window = (now, packets);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn worker(rings: usize) -> TurnOf {
        TurnOf::Worker { rings, is_moving: false }
    }

    /// The delay and the tick in microseconds, and whether the node counts as busy.
    fn at(per_s: u64, turn: TurnOf) -> (u128, u128, bool) {
        let (mut moderation, now) = (Moderation::default(), Time::ZERO + Duration::from_millis(100));
        moderation.measure(Time::ZERO + Duration::from_millis(50), per_s / 20, || turn);
        moderation.measure(now, per_s / 10, || turn);
        (moderation.delay.as_micros(), moderation.tick.as_micros(), now < moderation.busy_until)
    }

    #[test]
    fn a_node_with_little_traffic_has_no_tick_and_an_idle_one_does_not_wait() {
        assert_eq!(at(0, worker(200)), (0, 0, false));
        assert_eq!(at(100, worker(0)), (0, 0, true));
        assert_eq!(at(10_000, worker(0)), (20, 0, true));
        assert_eq!(at(10_000, worker(200)), (120, 0, true));
        assert_eq!(at(20_000, TurnOf::Switch { rings: 0, datagram_links: 64 }), (5, 0, true));
    }

    #[test]
    fn a_busy_nodes_tick_follows_its_rate_and_its_links() {
        assert_eq!(at(60_000, TurnOf::Switch { rings: 0, datagram_links: 64 }), (500, 500, true));
        assert_eq!(at(125_000, TurnOf::Switch { rings: 1, datagram_links: 63 }), (1000, 1000, true));
        assert_eq!(at(125_000, TurnOf::Switch { rings: 2, datagram_links: 0 }), (100, 100, true));
        assert_eq!(at(125_000, TurnOf::Switch { rings: 64, datagram_links: 0 }), (2000, 2000, true));
        assert_eq!(at(4_000_000, worker(0)), (1000, 1000, true));
        assert_eq!(at(100_000, TurnOf::Worker { rings: 0, is_moving: true }), (200, 0, true));
        assert_eq!(at(4_000_000, worker(200)), (2000, 2000, true));
    }

    #[test]
    fn one_burst_begins_no_tick_and_the_tick_ends_with_the_traffic() {
        let (mut moderation, turn) = (Moderation::default(), || worker(200));
        moderation.measure(Time::ZERO + WINDOW, 10_000, turn);
        assert_eq!(moderation.tick, Duration::ZERO);
        moderation.measure(Time::ZERO + WINDOW * 2, 20_000, turn);
        assert_eq!(moderation.tick, LONGEST_TICK);
        moderation.measure(Time::ZERO + WINDOW * 3, 20_000, turn);
        assert_eq!([moderation.delay, moderation.tick], [Duration::ZERO; 2]);
    }
}
