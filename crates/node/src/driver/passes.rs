//! How many passes over its rings a worker makes in one turn.

use ferry_protocol::{Found, Machine};

use crate::sys;

/// What a late switch writes during a worker's pass would wait for the host's next tick, so a second pass takes that along.
pub(super) fn read_rings(machine: &mut impl Machine) -> Found {
    let found = machine.read_rings(sys::now());
    if found != Found::Emptied {
        return found;
    }
    let now = sys::now();
    let has_more = machine.next_tick(now).is_some() && machine.has_ring_input(now);
    if has_more { found.max(machine.read_rings(now)) } else { found }
}

#[cfg(test)]
mod tests {
    use ferry_protocol::{Counter, Outbox};
    use ferry_wire::message::Message;
    use ferry_wire::{NodeId, Time};

    use super::*;

    /// Its switches write for as long as it reads.
    struct Worker {
        has_tick: bool,
        finds: Found,
        passes: usize,
    }

    impl Machine for Worker {
        fn handle_message(&mut self, _: Time, _: NodeId, _: Message) {}

        fn has_ring_input(&self, _: Time) -> bool {
            true
        }

        fn read_rings(&mut self, _: Time) -> Found {
            self.passes += 1;
            self.finds
        }

        fn poll(&mut self, _: Time, _: &mut Outbox) -> Time {
            Time::NEVER
        }

        fn next_tick(&self, _: Time) -> Option<Time> {
            self.has_tick.then_some(Time::NEVER)
        }

        fn counters(&self) -> Vec<Counter> {
            Vec::new()
        }
    }

    #[test]
    fn only_a_worker_that_would_sleep_for_a_tick_makes_a_second_pass_and_it_makes_no_third() {
        let passes = |(has_tick, finds)| {
            let mut worker = Worker { has_tick, finds, passes: 0 };
            assert_eq!(read_rings(&mut worker), finds);
            worker.passes
        };
        assert_eq!(
            [(true, Found::Emptied), (true, Found::More), (false, Found::Emptied)].map(passes),
            [2, 1, 1]
        );
    }
}
