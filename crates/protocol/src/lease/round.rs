//! When a worker asks each switch for a lease.
//!
//! It goes round the switches in steps, so that no packet waits behind a whole round. In a large tier most of the cost of
//! a request is in waking its switch, whose caches are then cold. So all workers keep in phase, and a switch gets their
//! requests together. They take the phase from the clock of the first switch that answers, which comes with its renewals.
//!
//! Safety does not depend on any of this, since a lease is counted from its request whenever that is sent.
//!
//! # Invariant
//!
//! Whatever that clock says, a step takes at least half of its share of the round, and at most a sixteenth more than its share.

use std::time::Duration;

use ferry_wire::{SwitchId, Time};

use crate::membership::directory::Directory;
use crate::timing::Timing;

const STEPS_PER_ROUND: usize = 16;
/// A worker that is early by less than this part of a round waits for the others, and stretches its steps by this part at most.
const LONGEST_STRETCH: u64 = 16;

#[derive(Default)]
pub struct Round {
    next_switch: SwitchId,
    /// When the next step is due.
    pub step_at: Time,
    reference: Option<Reference>,
    /// The fewest switches that there have been since all were last asked at once.
    fewest_switches: usize,
}

/// A reading of the clock that gives the phase.
#[derive(Clone, Copy)]
struct Reference {
    switch: SwitchId,
    reading: Time,
    heard_at: Time,
}

impl Round {
    pub fn handle_clock(&mut self, now: Time, switch: SwitchId, reading: Time, timing: &Timing) {
        if self.reference.is_none_or(|it| switch <= it.switch || now - it.heard_at > timing.silence()) {
            self.reference = Some(Reference { switch, reading, heard_at: now });
        }
    }

    /// Gives the next few switches to ask.
    pub fn step(&mut self, now: Time, timing: &Timing, directory: &Directory) -> Vec<SwitchId> {
        let (all, switches) = (|| directory.switches(), directory.len().max(1));
        // A step ends with the round, so that all workers divide the switches alike.
        let first = all().take_while(|&switch| switch < self.next_switch).count() % switches;
        let step = Vec::from_iter(all().skip(first).take(switches.div_ceil(STEPS_PER_ROUND)));
        self.next_switch = step.last().map_or(self.next_switch, |last| SwitchId(last.0.wrapping_add(1)));
        let share = |count: usize| timing.lease_round() * count as u32 / switches as u32;
        let (length, next_phase) = (share(step.len().max(1)), share(first + step.len()));
        // A small tier has too few requests for their cost to matter.
        let reference = self.reference.filter(|_| switches > STEPS_PER_ROUND);
        self.step_at =
            now + reference.map_or(length, |it| it.adjust(now, length, next_phase, timing.lease_round()));
        debug_assert!((length / 2..=length + length / 16).contains(&(self.step_at - now)));
        // A step that was shared among fewer switches took longer, so the round that has it would end late.
        if self.fewest_switches > 0 && switches > self.fewest_switches + self.fewest_switches / 8 {
            self.fewest_switches = switches;
            return all().collect();
        }
        self.fewest_switches =
            if self.fewest_switches == 0 { directory.len() } else { self.fewest_switches.min(switches) };
        step
    }
}

impl Reference {
    /// Changes the `length` of a step that begins now, so that it ends nearer to this `phase` of a round.
    fn adjust(self, now: Time, length: Duration, phase: Duration, round: Duration) -> Duration {
        let end_ns = (self.reading + (now - self.heard_at) + length).as_nanos();
        let [length_ns, phase_ns, round_ns] = [length, phase, round].map(|it| it.as_nanos() as u64);
        let late_ns = (end_ns % round_ns + round_ns - phase_ns) % round_ns;
        Duration::from_nanos(match round_ns - late_ns {
            early_ns if early_ns < round_ns / LONGEST_STRETCH => {
                length_ns + early_ns.min(length_ns / LONGEST_STRETCH)
            }
            _ => length_ns - late_ns.min(length_ns / 2),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use ferry_wire::table::RoutingTable;
    use ferry_wire::{ConfigFile, Incarnation};

    use super::*;

    /// When a worker that starts then asks each of 200 switches, up to the tenth second. Switch 0 never answers.
    fn requests(start_ms: u64, clock: impl Fn(SwitchId, Time) -> u64) -> BTreeMap<SwitchId, Vec<Time>> {
        let table = RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        let (timing, mut directory, mut round) =
            (Timing::new(&table), Directory::default(), Round::default());
        for id in 0..200 {
            directory.handle_greeting(
                SwitchId(id),
                Incarnation::after(table.version),
                ([10, 0, 0, 1], id).into(),
                &table,
            );
        }
        let (mut now, mut requests) =
            (Time::ZERO + Duration::from_millis(start_ms), BTreeMap::<_, Vec<_>>::new());
        while now - Time::ZERO < Duration::from_secs(10) {
            for switch in round.step(now, &timing, &directory) {
                requests.entry(switch).or_default().push(now);
                if switch != SwitchId(0) {
                    round.handle_clock(now, switch, Time::from_nanos(clock(switch, now)), &timing);
                }
            }
            now = round.step_at;
        }
        assert_eq!(requests.len(), 200);
        requests
    }

    #[test]
    fn workers_that_start_apart_come_to_ask_each_switch_together() {
        let last_requests = |start_ms| {
            let requests =
                requests(start_ms, |switch, now| now.as_nanos() + u64::from(switch.0) * 77_777_777);
            Vec::from_iter(requests.values().map(|times| times[times.len() - 1]))
        };
        assert!((1..500).step_by(37).all(|start_ms| last_requests(start_ms) == last_requests(0)));
    }

    #[test]
    fn switches_that_join_do_not_put_off_the_next_request_to_another() {
        let table = RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        let (timing, mut directory, mut round) =
            (Timing::new(&table), Directory::default(), Round::default());
        let join = |directory: &mut Directory, id| {
            directory.handle_greeting(
                SwitchId(id),
                Incarnation::after(table.version),
                ([10, 0, 0, 1], id).into(),
                &table,
            );
        };
        join(&mut directory, 0);
        round.step(Time::ZERO, &timing, &directory);
        (1..3).for_each(|id| join(&mut directory, id));
        let mut now = round.step_at;
        while !round.step(now, &timing, &directory).contains(&SwitchId(0)) {
            now = round.step_at;
        }
        let counts_for = timing.lease_round() + timing.report() / 2;
        assert!(now - Time::ZERO < counts_for, "its last answer no longer counts");
    }

    #[test]
    fn every_switch_is_asked_in_time_whatever_the_clocks_say() {
        let clocks: [fn(SwitchId, Time) -> u64; 4] = [
            |_, _| 0,
            |_, _| u64::MAX,
            |_, now| now.as_nanos() / 20 * 19,
            |_, now| now.as_nanos().wrapping_mul(0x9E37_79B9_7F4A_7C15),
        ];
        for requests in clocks.map(|clock| requests(0, clock)) {
            assert_eq!(requests.values().filter(|times| times.len() >= 18).count(), 200);
            let mut gaps = requests.values().flat_map(|times| times.windows(2)).map(|pair| pair[1] - pair[0]);
            assert!(gaps.all(|gap| (249..=531).contains(&gap.as_millis())));
        }
    }
}
