//! The pings on one path: when one is repeated, and when the lack of an answer means that the next hop is silent.
//!
//! A probe may wait for seconds behind a backlog. Then *liveness probes* go down a path that carries nothing else, until there
//! is an answer. They overtake packets, so an answer to one shows only that the next hop is alive.

use std::ops::Range;
use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::barrier_ping::BarrierPing;

use crate::pause::LAST_TRY;

/// How often each next hop is probed,
pub const PROBE_EVERY: Duration = Duration::from_secs(1);
/// One in so many probes is a pair. A next hop that answers both has answers to spare for other workers.
const PAIR_EVERY: u32 = 4;
pub const MIN_RETRANSMIT: Duration = Duration::from_millis(2);
pub const MAX_RETRANSMIT: Duration = Duration::from_millis(100);
/// Many paths may share a link or a host, where each barrier ping waits for the others. So none is repeated sooner than this
/// for each path that awaits an answer.
const RETRANSMIT_EACH: Duration = Duration::from_micros(100);
/// During a move, an answer that was slower than others puts off the first repeat by no more than this,
const MAX_URGENT_RETRANSMIT: Duration = Duration::from_millis(10);
/// unless more paths than this await an answer, which may then be late for their very number.
pub const FEW_PATHS: u32 = 32;
/// A barrier ping that has waited this long in the worker's own queue is held up, and is repeated no more often.
const HELD_UP_AFTER: Duration = Duration::from_millis(50);
/// A next hop that answers no barrier ping for this long is silent.
pub const SILENT_AFTER: Duration = Duration::from_millis(500);
/// With a health check, flows must leave a dead one within 1.5 s, though it may have died just after a probe.
/// So this is enough if its last answer is a whole [`PROBE_EVERY`] older. On a short path the last repeat that could
/// save it goes sooner in any case.
const OVERDUE_AFTER: Duration = Duration::from_millis(450);
/// But copies may have used up all the echoes that it allows in a second. So it is not silent for this
/// long after them, or after its last answer if that was earlier: a dead one must still be found within 1.5 s.
const SPENT_FOR: Duration = Duration::from_millis(1300);
/// The first copies may have been lost. The waits double, so one repeat falls in here: the last that can keep the 50 ms.
/// It is brought forward to the [`LAST_TRY`], which leaves time for its answer and for the message to the destination.
pub const LAST_CHANCE: Range<Duration> = Duration::from_millis(24)..Duration::from_millis(48);
/// In a barrier ping's `source`: it is one of the retired addresses. Those may no longer be routed, so they are tried only with
/// the last copies, and left at the first barrier ping that gets no answer.
pub const RETIRED: u32 = 1 << 31;

#[derive(Default)]
pub struct Path {
    /// The highest barrier ping to be sent, and to be answered.
    pub sent: u64,
    pub answered: u64,
    /// The first two to be sent since the last answer.
    first_two: [Option<u64>; 2],
    /// The last two of those that seem to have been dropped, and the later one that was answered instead.
    dropped: Option<([u64; 2], u64)>,
    /// Whether to send one at once.
    pub wanted: bool,
    pub wants_pair: bool,
    probes: u32,
    /// The second barrier ping of a pair, until both have been answered or the next probe is due.
    twin: Option<u64>,
    /// Whether the last pair got fewer than two answers.
    rations: bool,
    pub retransmit_at: Option<Time>,
    /// The sum of the timeouts since the last answer. A stall of this worker adds nothing to it.
    pub unanswered_for: Duration,
    pub silent: bool,
    /// Of a next hop's first path: whether it had a health check when it was last probed.
    is_checked: bool,
    /// Which of the tier's addresses barrier pings come from. A retransmission tries the next, whose answer
    /// the network may route differently.
    pub source: u32,
    /// Whether an answer has come to that address since the last barrier ping was sent. If so, a retransmission keeps to it.
    is_source_proven: bool,
    /// Whether a move was waiting, and for few paths, when the last barrier ping was sent.
    is_urgent: bool,
    /// Of a next hop's first path: when the last copies were sent down any of its paths.
    pub copied_at: Option<Time>,
    /// When the last barrier ping that its next hop has answered was sent.
    pub alive_at: Option<Time>,
    /// Of the last answer.
    pub round_trip: Duration,
    /// The shortest, from the last answer before the last probe on.
    quickest: Duration,
    /// How many paths awaited an answer when the last barrier ping was sent.
    crowd: u32,
    /// When the oldest barrier ping that is still on this host was sent.
    pub unsent_since: Option<Time>,
    /// Likewise for the worker's own queue.
    pub queued_since: Option<Time>,
    /// What that was when the last barrier ping was sent.
    was_queued_since: Option<Time>,
    /// Whether that barrier ping was held up then, and none had left since the one before.
    pub is_held_up: bool,
    /// Whether its next hop has been probed since its last answer.
    pub is_in_doubt: bool,
    /// Of a liveness probe's path: whether it is among the calls.
    pub is_called: bool,
    /// When the last barrier ping to be answered was sent, and the last two that were sent together and both answered.
    answered_at: Option<Time>,
    pub pair_answered_at: Option<Time>,
    /// If that last barrier ping had a liveness probe.
    pub liveness_probe: Option<LivenessProbe>,
}

pub struct LivenessProbe {
    /// The `unsent_since` of its path as it was sent.
    pub behind: Option<Time>,
}

impl LivenessProbe {
    /// Whether it or an earlier one has left the host since. One that waits in the kernel says nothing of the next hop.
    pub fn has_one_left(&self, unsent_since: Option<Time>) -> bool {
        unsent_since.is_none() || self.behind.is_some() && self.behind != unsent_since
    }
}

impl Path {
    pub fn due_at(&self) -> Time {
        if self.wanted { Time::ZERO } else { self.retransmit_at.unwrap_or(Time::NEVER) }
    }

    pub fn is_sparing(&self) -> bool {
        self.silent || self.rations
    }

    /// Whether this barrier ping is known to be no more than late. A path may lose one ping by chance, but a next hop that is
    /// over its limit drops the repeat too.
    pub fn was_only_late(&self, number: u64) -> bool {
        let is_repeated = self.first_two[1].is_some();
        self.dropped.is_none_or(|(_, answered)| answered < number)
            && (self.answered >= number || !is_repeated)
    }

    /// Answers come by different switches, so those that a stall has kept back may come in any order.
    pub fn note_overtaken_answer(&mut self, number: u64) {
        self.dropped.take_if(|(two, _)| two.contains(&number));
    }

    /// Has a probe sent.
    pub fn probe(&mut self, is_checked: bool) {
        self.probes = (self.probes + 1) % PAIR_EVERY;
        self.rations |= self.twin.take().is_some();
        (self.wanted, self.wants_pair) = (true, self.probes == 0);
        (self.is_in_doubt, self.is_checked) = (true, is_checked);
    }

    /// Has a probe sent to a further router, which is as far away as the first of its next hop.
    pub fn probe_router(&mut self, first_round_trip: Duration) {
        (self.wanted, self.is_checked) = (true, true);
        if self.alive_at.is_none() {
            self.round_trip = first_round_trip;
        }
    }

    /// The limit on repeats has put off this path's. That time counts as unanswered too, or next hops that die together
    /// would be found late. It is capped, so that silence still takes three unanswered pings.
    pub fn note_put_off(&mut self, by: Duration) {
        if self.queued_since.is_none() {
            self.unanswered_for += by.min(MAX_RETRANSMIT);
        }
    }

    pub fn repeat_though_silent(&mut self, now: Time) {
        self.retransmit_at = self.retransmit_at.or(Some(now + self.timeout()));
    }

    pub fn forget_old_round_trips(&mut self) {
        self.quickest = self.round_trip;
    }

    /// It doubles with each retransmission.
    pub fn timeout(&self) -> Duration {
        let longest = if self.is_urgent { MAX_URGENT_RETRANSMIT } else { MAX_RETRANSMIT };
        // To ask a next hop that is always far before it can have answered would only use up its ration of echoes.
        let longest = longest.max(self.quickest * 3 / 2);
        let expected = (self.round_trip * 3 / 2).min(longest).max(RETRANSMIT_EACH * self.crowd);
        let least = if self.is_held_up { HELD_UP_AFTER } else { MIN_RETRANSMIT };
        let doubled = match self.is_urgent && self.unanswered_for < LAST_CHANCE.start {
            true => self.unanswered_for.min(LAST_TRY - self.unanswered_for),
            false => self.unanswered_for,
        };
        expected.max(doubled).clamp(least, MAX_RETRANSMIT)
    }

    /// Whether the barrier ping that has just been sent should go from other addresses too.
    pub fn wants_copies(&self, are_copies_unanswered: bool) -> bool {
        let is_their_turn = !are_copies_unanswered || LAST_CHANCE.contains(&self.unanswered_for);
        self.is_urgent && !self.silent && !self.unanswered_for.is_zero() && is_their_turn
    }

    pub fn note_sent(
        &mut self,
        now: Time,
        number: u64,
        crowd: u32,
        is_urgent: bool,
        has_probed_liveness: bool,
        grace: Duration,
    ) {
        // A next hop cannot answer what waits here behind a backlog. A link that is full keeps nothing for so long.
        // But it could have answered a barrier ping or a liveness probe that has left since the last one was sent.
        let none_has_left =
            std::mem::replace(&mut self.was_queued_since, self.queued_since) == self.queued_since;
        let waited = self.queued_since.filter(|_| none_has_left).map_or(Duration::ZERO, |since| now - since);
        let is_behind_backlog = waited >= MAX_RETRANSMIT && !has_probed_liveness;
        if self.retransmit_at.take_if(|at| now >= *at).is_some() || self.silent {
            self.source = if self.is_source_proven { self.source } else { after(self.source, 1) };
            self.unanswered_for += if is_behind_backlog { Duration::ZERO } else { self.timeout() };
        }
        (self.crowd, self.is_urgent, self.is_source_proven) = (crowd, is_urgent, false);
        self.is_held_up = waited >= HELD_UP_AFTER;
        if std::mem::take(&mut self.wants_pair) {
            self.twin = Some(number);
        }
        (self.sent, self.wanted) = (number, false);
        if let Some(free) = self.first_two.iter_mut().find(|it| it.is_none()) {
            *free = Some(number);
        }
        let alive_at = self.alive_at.unwrap_or(Time::ZERO);
        let may_be_spent = self.copied_at.is_some_and(|at| now < at.min(alive_at) + SPENT_FOR);
        let has_grace = !self.is_checked && self.alive_at.is_some() && self.unanswered_for < grace;
        self.silent |= self.unanswered_for >= SILENT_AFTER && !may_be_spent && !has_grace;
        let overdue_at = self.overdue_at(now);
        self.silent |= now >= overdue_at;
        if !self.silent {
            // Behind a backlog no time counts, so to cut the waits short would only add barrier pings.
            let judge_at = if !is_behind_backlog { overdue_at } else { Time::NEVER };
            self.retransmit_at = Some(self.due_at().min(now + self.timeout()).min(judge_at));
        }
    }

    /// When its next hop will be [overdue](OVERDUE_AFTER), if no answer comes.
    fn overdue_at(&self, now: Time) -> Time {
        let alive_at = self.alive_at.filter(|_| self.is_checked);
        let by_last_answer = alive_at.map_or(Time::NEVER, |at| at + PROBE_EVERY + OVERDUE_AFTER);
        by_last_answer.max(now + OVERDUE_AFTER.saturating_sub(self.unanswered_for))
    }

    pub fn note_answer(&mut self, now: Time, barrier_ping: &BarrierPing) {
        if self.twin.take_if(|twin| *twin == barrier_ping.number && *twin == self.answered + 1).is_some() {
            self.rations = false;
        }
        if self.answered_at.replace(barrier_ping.sent_at) == Some(barrier_ping.sent_at) {
            self.pair_answered_at = self.answered_at;
        }
        self.answered = barrier_ping.number;
        if let [Some(first), Some(second)] = std::mem::take(&mut self.first_two)
            && second < self.answered
        {
            self.dropped = Some(([first, second], self.answered));
        }
        self.is_held_up = false;
        self.note_next_hop_answers(now, barrier_ping);
        self.retransmit_at = (self.answered < self.sent).then(|| now + self.timeout());
    }

    /// An answer on any path shows that the next hop is alive, and by which address and how soon it can answer.
    pub fn note_next_hop_answers(&mut self, now: Time, barrier_ping: &BarrierPing) {
        (self.source, self.round_trip) = (barrier_ping.source, now - barrier_ping.sent_at);
        self.quickest = self.quickest.min(self.round_trip);
        (self.silent, self.unanswered_for, self.is_source_proven) = (false, Duration::ZERO, true);
        (self.is_in_doubt, self.liveness_probe) = (false, None);
        self.alive_at = self.alive_at.max(Some(barrier_ping.sent_at));
    }
}

/// The address in use that comes so many steps after this one.
pub fn after(source: u32, steps: usize) -> u32 {
    source.wrapping_add(steps as u32) & !RETIRED
}

#[cfg(test)]
mod tests {
    use ferry_wire::Owner;

    use super::*;

    #[test]
    fn a_repeat_keeps_to_the_address_at_which_another_path_has_just_been_answered() {
        let (mut path, via) = (Path::default(), "192.0.2.11:4789".parse().unwrap());
        path.note_sent(Time::ZERO, 1, 2, true, false, Duration::ZERO);
        let barrier_ping =
            BarrierPing { from: Owner::default(), via, port: 1, number: 2, sent_at: Time::ZERO, source: 7 };
        path.note_next_hop_answers(Time::ZERO, &barrier_ping);
        let sources = [3, 4].map(|number| {
            path.note_sent(path.due_at(), number, 1, true, false, Duration::ZERO);
            path.source
        });
        assert_eq!(sources, [7, 8]);
    }

    #[test]
    fn a_holds_last_repeat_leaves_time_for_its_answer_at_any_distance() {
        for round_trip in (100..4000).step_by(50).map(Duration::from_micros) {
            let mut path = Path { round_trip, quickest: round_trip, is_urgent: true, ..Path::default() };
            while path.unanswered_for < LAST_CHANCE.start {
                path.unanswered_for += path.timeout();
            }
            assert!(path.unanswered_for <= LAST_TRY, "with a round trip of {round_trip:?}");
        }
    }

    #[test]
    fn a_move_repeats_no_barrier_ping_before_a_next_hop_that_is_always_far_can_have_answered() {
        let far = Duration::from_millis(25);
        let path = Path { round_trip: far, quickest: far, is_urgent: true, ..Path::default() };
        assert!(path.timeout() > far);
    }
}
