//! The MTU of one path, found without ICMP (RFC 8899).
//!
//! A *round* sends probes of several sizes at once. The smallest fits any path, so its answer tells a path
//! that is narrow from a peer that is slow, far away or dead, and there is no round trip to estimate.
//!
//! A full queue also drops large datagrams and lets small ones by, and probes would only keep it full. But there a
//! datagram that was lost gets through when it is sent again. Such a *repair* vouches for its size, and slows the search.
//!
//! If a size is given up all the same, the pieces take more room than the whole did, and keep the queue full. So before any
//! search, the *usual* size is tried alone, again and again. A try that a full queue drops takes nothing from its link.
//!
//! A false repair would keep a black hole in use. So none counts that may have left in a *run*, which the kernel is given
//! in one piece: a virtual link passes that whole, whatever its MTU.

use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::datagram::BASE_MTU;

/// How often a path is probed when nothing seems wrong. This finds one that has widened.
const CHECK_EVERY: Duration = Duration::from_secs(8);
/// And how often at most when packets seem to be lost on it.
const RECHECK_AFTER: Duration = Duration::from_millis(100);
/// A round that has had no answer at all is sent again after this.
const REPEAT_AFTER: Duration = Duration::from_millis(500);
/// How long a repair vouches for its size, at least.
const REPAIR_LASTS: Duration = Duration::from_secs(1);
/// On a slow link it lasts until the link has carried this much, or [`CHECK_EVERY`], so that probes take a small part of it.
pub const REPAIR_LASTS_BYTES: u64 = 128 << 10;
/// Or until so many tries at another have failed, each after the last. With fewer, more full links stay jammed.
const MAX_FAILED_REPAIRS: u8 = 5;
/// How long a round waits for more answers after its first.
const REORDERING: Duration = Duration::from_millis(2);
/// The size in use is given up once its probe is lost in this many rounds running: RFC 8899's `MAX_PROBES`.
const MAX_LOSSES: u8 = 3;
/// A search ends after this many rounds that found nothing wider, so that loss does not pass for narrowness.
const FRUITLESS_ROUNDS: u8 = 16;
/// What carries an ordinary packet whole, and how often that is tried after a size has been given up for less.
const USUAL_MTU: u16 = 1500;
const USUAL_TRIES: u8 = 32;
/// How much wider than the size in use a round tries, besides the configured size.
const STEPS: [u16; 5] = [1, 8, 64, 512, 4096];

pub struct Discovery {
    /// The configured MTU. Nothing wider is tried.
    ceiling: u16,
    /// The size in use, which changes in the course of a search.
    pub mtu: u16,
    /// What the last search came to.
    pub found: u16,
    round: u32,
    /// The largest probe of this round that has been answered.
    answered: Option<u16>,
    losses: u8,
    fruitless_rounds: u8,
    usual_tries_left: u8,
    /// The largest of the latest repairs, and until when it counts.
    repair: (u16, Time),
    repair_lasts: Duration,
    /// How many have failed since, and when the last was found to.
    failed_repairs: (u8, Time),
    /// When the last datagram that was watched left, and its size; and when one last may have left in a run.
    last_sent: (Time, u16),
    run_at: Time,
    period: Duration,
    /// What the first wait is shorter by.
    head_start: Duration,
    /// Between the rounds of a search. It grows with the number of switches, which may all be searching at once.
    pub gap: Duration,
    sent_at: Time,
    /// How far a loss may bring the next round forward.
    soonest: Time,
    /// When to end this round if it has had an answer, and else when to send it.
    pub due: Time,
}

impl Discovery {
    /// Takes the operator's word until it knows better. `stagger` keeps many paths from falling due together.
    pub fn new(now: Time, ceiling: u16, stagger: u8) -> Self {
        Self {
            ceiling,
            mtu: ceiling,
            found: ceiling,
            round: 0,
            answered: None,
            losses: 0,
            fruitless_rounds: 0,
            usual_tries_left: 0,
            repair: (0, now),
            repair_lasts: REPAIR_LASTS,
            failed_repairs: (0, now),
            last_sent: (now, 0),
            run_at: Time::ZERO,
            gap: Duration::ZERO,
            period: CHECK_EVERY + CHECK_EVERY / 1024 * stagger.into(),
            head_start: Duration::ZERO,
            sent_at: now,
            soonest: now + RECHECK_AFTER,
            due: now,
        }
    }

    /// The thousands of paths of a large tier begin together. This spreads their checks over the whole period.
    pub fn spread_out(&mut self, stagger: u8) {
        self.head_start = CHECK_EVERY / 256 * stagger.reverse_bits().into();
    }

    pub fn configure(&mut self, now: Time, ceiling: u16) {
        if ceiling != self.ceiling {
            let found = if self.is_narrow() { self.found.min(ceiling) } else { ceiling };
            (self.ceiling, self.mtu, self.found) = (ceiling, self.mtu.min(ceiling), found);
            (self.round, self.answered, self.due) = (self.round.wrapping_add(1), None, now);
        }
    }

    pub fn is_narrow(&self) -> bool {
        self.found < self.ceiling
    }

    /// Brings the next round forward, because something large may have been lost.
    pub fn check_soon(&mut self) {
        if self.answered.is_none() {
            self.due = self.due.min(self.soonest);
        }
    }

    pub fn handle_retransmit(&mut self, now: Time, mtu: u16) {
        if mtu > self.vouched(now).unwrap_or(0).max(BASE_MTU) {
            self.check_soon();
        }
    }

    /// A datagram joins the run of the one before it, unless it is larger.
    pub fn handle_sent(&mut self, now: Time, mtu: u16) {
        let (at, before) = std::mem::replace(&mut self.last_sent, (now, mtu));
        if at == now && before > BASE_MTU && mtu <= before {
            self.run_at = now;
        }
    }

    /// One that is larger than the size in use may have been split as it left.
    pub fn handle_repair(&mut self, now: Time, mtu: u16, sent_at: Time, lasts: Duration) {
        self.repair_lasts = lasts.clamp(REPAIR_LASTS, CHECK_EVERY);
        if sent_at > self.run_at {
            self.vouch(now, mtu.min(self.mtu));
        }
    }

    pub fn handle_failed_repair(&mut self, now: Time, mtu: u16, sent_at: Time) {
        let (count, since) = self.failed_repairs;
        if mtu > BASE_MTU && sent_at >= since {
            self.failed_repairs = (count.saturating_add(1), now);
        }
    }

    fn vouch(&mut self, now: Time, mtu: u16) {
        if Some(mtu) >= self.vouched(now) {
            self.repair = (mtu.min(self.ceiling), now + self.repair_lasts);
            self.failed_repairs = (0, now);
        }
    }

    fn vouched(&self, now: Time) -> Option<u16> {
        let (mtu, until) = self.repair;
        (now < until && self.failed_repairs.0 < MAX_FAILED_REPAIRS).then_some(mtu)
    }

    pub fn handle_ack(&mut self, now: Time, round: u32, mtu: u16) {
        if round == self.round && (BASE_MTU..=self.ceiling).contains(&mtu) {
            if mtu == self.ceiling {
                self.due = now;
            } else if self.answered.is_none() {
                self.due = now + REORDERING;
            }
            self.answered = self.answered.max(Some(mtu));
        } else if (1..=MAX_LOSSES.into()).contains(&self.round.wrapping_sub(round))
            && (mtu > self.mtu || mtu == self.mtu && self.losses > 0)
        {
            // It was taken for lost, and only took a slow link longer to carry than the small one.
            self.vouch(now, mtu);
        }
    }

    /// Calls `probe` with the round and the size of each probe that is due, smallest first.
    pub fn poll(&mut self, now: Time, mut probe: impl FnMut(u32, u16)) {
        if now < self.due {
            return;
        }
        if let Some(answered) = self.answered.take() {
            self.conclude(answered.max(self.vouched(now).unwrap_or(0)));
            if self.mtu == self.found && self.losses == 0 {
                self.due = now + (self.period - std::mem::take(&mut self.head_start));
                return;
            }
            if self.losses > 0 {
                // A small repair says nothing against a black hole, so larger losses restore the search's pace.
                self.soonest = self.soonest.min(self.sent_at + self.gap);
            }
            self.due = self.sent_at + if self.vouched(now).is_some() { self.repair_lasts } else { self.gap };
            if now < self.due && self.usual_to_try().is_none() {
                return;
            }
        }
        if let Some(usual) = self.usual_to_try() {
            self.usual_tries_left -= 1;
            (self.sent_at, self.soonest, self.due) = (now, now + RECHECK_AFTER, now + self.gap / 2);
            return probe(self.round, usual);
        }
        if self.mtu < self.found && self.losses == 0 && now - self.sent_at >= REPAIR_LASTS {
            // A full queue drops the last probe of a round first. So a slowed search also tries the old size alone.
            (self.sent_at, self.due) = (now, now + REPEAT_AFTER);
            return probe(self.round, self.found);
        }
        (self.sent_at, self.soonest, self.due) = (now, now + RECHECK_AFTER, now + REPEAT_AFTER);
        let wider = STEPS.map(|step| self.mtu.saturating_add(step).min(self.ceiling));
        let mut sizes = [&[BASE_MTU, self.mtu], &wider[..], &[self.ceiling]].concat();
        sizes.dedup();
        sizes.into_iter().for_each(|mtu| probe(self.round, mtu));
    }

    fn usual_to_try(&self) -> Option<u16> {
        Some(self.found.min(USUAL_MTU)).filter(|&usual| self.mtu < usual && self.usual_tries_left > 0)
    }

    fn conclude(&mut self, answered: u16) {
        self.round = self.round.wrapping_add(1);
        self.losses = if answered < self.mtu { self.losses + 1 } else { 0 };
        if self.losses == MAX_LOSSES {
            self.usual_tries_left = USUAL_TRIES;
        }
        if answered > self.mtu || self.losses == MAX_LOSSES {
            (self.mtu, self.losses, self.fruitless_rounds) = (answered, 0, 0);
        } else if answered == self.mtu {
            self.fruitless_rounds = self.fruitless_rounds.saturating_add(1);
        }
        if self.mtu == self.ceiling || self.fruitless_rounds >= FRUITLESS_ROUNDS {
            self.found = self.mtu;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs the next search over a path that `passes` some probes, and returns how many rounds it took.
    fn search(path: &mut Discovery, mut passes: impl FnMut(u16) -> bool) -> u32 {
        let first = path.round;
        loop {
            let (now, mut probes) = (path.due, Vec::new());
            path.poll(now, |round, mtu| probes.push((round, mtu)));
            if probes.is_empty() {
                return path.round - first;
            }
            probes.retain(|&(_, mtu)| passes(mtu));
            probes.into_iter().for_each(|(round, mtu)| path.handle_ack(now, round, mtu));
        }
    }

    #[test]
    fn every_mtu_is_found_exactly_as_a_path_narrows_and_widens() {
        let path = &mut Discovery::new(Time::ZERO, 8900, 0);
        for mtu in (BASE_MTU..=8900).flat_map(|mtu| [mtu, 8900 - (mtu - BASE_MTU)]) {
            assert!(search(path, |probe| probe <= mtu) < 50);
            assert_eq!((path.mtu, path.found, path.is_narrow()), (mtu, mtu, mtu < 8900));
            assert_eq!(search(path, |probe| probe <= mtu), 1, "a path that is as it was takes one round");
        }
    }

    #[test]
    fn the_checks_of_a_large_tiers_paths_fall_in_every_second() {
        let mut checks = [0; 24];
        for stagger in 0..=u8::MAX {
            let path = &mut Discovery::new(Time::ZERO, 8900, stagger);
            path.spread_out(stagger);
            for _ in 0..4 {
                search(path, |_| true);
                checks
                    .get_mut((path.due - Time::ZERO).as_secs() as usize)
                    .into_iter()
                    .for_each(|it| *it += 1);
            }
        }
        assert!(checks.iter().all(|&count| (1..=40).contains(&count)), "{checks:?}");
    }

    #[test]
    fn loss_does_not_pass_for_narrowness() {
        let (path, mut state) = (&mut Discovery::new(Time::ZERO, 8900, 0), 1_u64);
        for _ in 0..10_000 {
            search(path, |_| {
                state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                (state >> 33) % 100 >= 40
            });
            assert_eq!((path.mtu, path.found), (8900, 8900));
        }
    }

    /// A full queue drops every large probe for ten seconds, as a narrow path would.
    #[test]
    fn a_size_is_kept_for_as_long_as_retransmits_of_that_size_arrive() {
        let mtu_after = |has_repairs: bool| {
            let mut path = Discovery::new(Time::ZERO, 8900, 0);
            for now in (1..10_000).map(|ms| Time::ZERO + Duration::from_millis(ms)) {
                if has_repairs {
                    path.handle_repair(now, 8900, now, REPAIR_LASTS);
                }
                let mut round = None;
                path.poll(now, |of, _| round = Some(of));
                round.inspect(|&round| path.handle_ack(now, round, BASE_MTU));
            }
            path.mtu
        };
        assert_eq!([false, true].map(mtu_after), [BASE_MTU, 8900]);
    }

    #[test]
    fn silence_changes_nothing() {
        let mut path = Discovery::new(Time::ZERO, 8900, 0);
        (0..100).for_each(|_| path.poll(path.due, |round, _| assert_eq!(round, 0)));
        assert_eq!((path.mtu, path.found), (8900, 8900));
    }
}
