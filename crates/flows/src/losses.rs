//! The times in which the tier may have lost packets, which do not count as any flow's idle time.
//!
//! Nobody knows whose packets those were. But a flow that is live sends again within its timeout. So whatever would have
//! timed out after a loss began is kept until one of its own timeouts after that loss has ended.
//!
//! ```text
//!                   loss                       a DNS flow ends here   other UDP ends here
//! ──────────────├──────────┤──── 10 s ─────────┼───────── 110 s ──────┼──►
//! ```
//!
//! A flood can cause a small loss in every second, for as long as it likes. So only a *long* loss, in which all of a timeout's
//! packets may have gone, is always waited out. For any other, a flow gives way to new ones, and its ends are told. A quarantine
//! or the note of a stream has nobody to tell, and waits for up to the router's hold time and two more timeouts.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::message::{LossKind, PastLoss};

/// Beyond this many, the two oldest count as one.
const MOST_SPANS: usize = 8;
/// TCP sends a lost segment again within this long (RFC 1122, section 4.2.3.1, as Linux has it), whatever its idle timeout.
pub const TCP_RETRANSMITS_WITHIN: Duration = Duration::from_secs(120);

/// Times are kept this much later than they are, since a move may tell of a loss from before this host started.
const SHIFT: Duration = Duration::from_hours(24 * 365);

/// By a worker's clock. The end may be yet to come, if the router may still be sending to a switch that has gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loss {
    pub began: Time,
    pub ended: Time,
}

impl Loss {
    fn with(self, other: Self) -> Self {
        Self { began: self.began.min(other.began), ended: self.ended.max(other.ended) }
    }

    /// One that began at the start of this host's clock may have begun at any time before.
    fn shifted(self) -> Self {
        let began = if self.began == Time::ZERO { Time::ZERO } else { self.began + SHIFT };
        Self { began, ended: self.ended + SHIFT }
    }

    fn length(self) -> Duration {
        self.ended - self.began
    }
}

/// In order of time. No two overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Spans(Vec<Loss>);

impl Spans {
    /// It is joined with any that it is `near`.
    fn add(&mut self, loss: Loss, near: Duration) {
        let is_near = |it: &mut Loss| it.began <= loss.ended + near && loss.began <= it.ended + near;
        let joined = self.0.extract_if(.., is_near).fold(loss, Loss::with);
        self.0.insert(self.0.partition_point(|it| it.began < joined.began), joined);
        if self.0.len() > MOST_SPANS {
            let oldest = self.0.remove(0);
            self.0[0] = self.0[0].with(oldest);
        }
    }

    /// How long ago the first began, and how long it is until the last has been over for this `timeout`.
    pub fn hold(&self, now: Time, timeout: Duration) -> Option<(Duration, Duration)> {
        let (now, loss) = (now + SHIFT, self.extent()?);
        Some((now - loss.began, (loss.ended + timeout) - now)).filter(|(_, lasts)| !lasts.is_zero())
    }

    /// One that covers them all.
    fn extent(&self) -> Option<Loss> {
        self.0.iter().copied().reduce(Loss::with)
    }

    fn at_least(&self, length: Duration) -> impl DoubleEndedIterator<Item = Loss> {
        self.0.iter().copied().filter(move |it| it.length() >= length)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    pub all: Spans,
    /// Those that each lasted for some flow's whole timeout.
    pub long: Spans,
    /// Drops and delays of the packets for any worker. They concern only flows to or from the tier's `own_addresses`, whose
    /// packets pass another worker first.
    elsewhere: Spans,
    pub own_addresses: Arc<BTreeSet<IpAddr>>,
    pub router_leaves_within: Duration,
}

impl Losses {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.all.0.is_empty() && self.elsewhere.0.is_empty()
    }

    pub fn note(&mut self, loss: Loss, shortest_timeout: Duration) {
        self.note_short(loss, shortest_timeout);
        if loss.length() >= shortest_timeout {
            self.long.add(loss.shifted(), Duration::ZERO);
        }
    }

    /// For one that counts as short however long it is: a run of short ones, or a switch that an operator has ended.
    pub fn note_short(&mut self, loss: Loss, shortest_timeout: Duration) {
        self.all.add(loss.shifted(), shortest_timeout);
    }

    pub fn note_elsewhere(&mut self, loss: Loss, shortest_timeout: Duration) {
        self.elsewhere.add(loss.shifted(), shortest_timeout);
    }

    /// Whether a flow with this end passes another worker too, and may have lost packets on the way to that one.
    #[inline]
    pub(crate) fn may_lose_elsewhere(&self, far_end: SocketAddrV4) -> bool {
        !self.elsewhere.0.is_empty() && self.own_addresses.contains(&IpAddr::V4(*far_end.ip()))
    }

    /// The losses of such a flow.
    pub(crate) fn with_those_elsewhere(&self) -> Self {
        let mut losses = self.clone();
        self.elsewhere.0.iter().for_each(|&loss| losses.all.add(loss, Duration::ZERO));
        losses
    }

    /// For the destination of a move.
    pub fn export(&self, now: Time) -> Vec<PastLoss> {
        let kinds = [
            (&self.all, LossKind::Any),
            (&self.long, LossKind::Long),
            (&self.elsewhere, LossKind::Elsewhere),
        ];
        let each = kinds.into_iter().flat_map(|(spans, kind)| {
            spans.0.iter().map(move |it| PastLoss {
                began_ago: now + SHIFT - it.began,
                length: it.length(),
                kind,
            })
        });
        each.collect()
    }

    pub fn import(&mut self, now: Time, losses: &[PastLoss]) {
        let since_zero = now + SHIFT - Time::ZERO;
        for &PastLoss { began_ago, length, kind } in losses {
            let [began, ended] = [Duration::ZERO, length].map(|it| {
                Time::ZERO + since_zero.saturating_add(it).saturating_sub(began_ago).min(since_zero + SHIFT)
            });
            let spans = match kind {
                LossKind::Any => &mut self.all,
                LossKind::Long => &mut self.long,
                LossKind::Elsewhere => &mut self.elsewhere,
            };
            spans.add(Loss { began, ended }, Duration::ZERO);
        }
    }

    /// Takes another worker's [hold](Spans::hold) for this `timeout`.
    pub fn note_hold(
        &mut self,
        now: Time,
        (began_ago, lasts): (Duration, Duration),
        timeout: Duration,
        is_long: bool,
    ) {
        let back = |from: Time, span| Time::ZERO + (from + SHIFT - Time::ZERO).saturating_sub(span);
        let loss = Loss { began: back(now, began_ago), ended: back(now + lasts, timeout) };
        self.all.add(loss, Duration::ZERO);
        if is_long {
            self.long.add(loss, Duration::ZERO);
        }
    }

    /// Forgets those that can no longer matter, now that the watermark has `lag`. The flows that a loss has kept end after
    /// one timeout, and need it then for the guards of their streams.
    pub fn forget(&mut self, now: Time, lag: Duration, longest_timeout: Duration) {
        let needed_for = |losses: &Self| {
            let a_timeout_more =
                |lag| losses.lag_of_idle(now, lag, longest_timeout).saturating_add(longest_timeout);
            a_timeout_more(a_timeout_more(lag))
        };
        let (own, any) = (needed_for(self), needed_for(&self.with_those_elsewhere()));
        for (spans, lag) in [(&mut self.all, own), (&mut self.long, own), (&mut self.elsewhere, any)] {
            spans.0.retain(|it| now + SHIFT - it.ended < lag);
        }
    }

    /// For a tier that has had no flow until now.
    pub fn forget_the_past(&mut self, now: Time) {
        [&mut self.all, &mut self.long, &mut self.elsewhere]
            .into_iter()
            .for_each(|spans| spans.0.retain(|it| it.ended > now + SHIFT));
    }

    /// Whether a packet may have been lost within this `span` before now.
    pub fn is_any_within(&self, now: Time, span: Duration) -> bool {
        self.all.0.last().is_some_and(|it| now + SHIFT - it.ended <= span)
    }

    /// A flow with this timeout is known to have been idle if its deadline is at least this long ago.
    pub(crate) fn lag_of_idle(&self, now: Time, lag: Duration, timeout: Duration) -> Duration {
        held_back(self.all.at_least(Duration::ZERO), now, lag, timeout)
    }

    /// It may give way to a new flow if its deadline is at least this long ago.
    pub(crate) fn lag_of_giving_way(&self, now: Time, lag: Duration, timeout: Duration) -> Duration {
        held_back(self.long.at_least(timeout), now, lag, timeout)
    }

    /// The same for the end of a quarantine or a note.
    pub(crate) fn lag_of_notes(&self, now: Time, lag: Duration, timeout: Duration) -> Duration {
        // Short losses may lie on both sides of a long one.
        let (short, after_short) =
            (self.most_for_short(timeout), lag.saturating_add(self.most_for_short(timeout)));
        let held = Some(self.lag_of_giving_way(now, after_short, timeout)).filter(|&it| it > after_short);
        let most = held.unwrap_or_else(|| self.lag_of_giving_way(now, lag, timeout)).saturating_add(short);
        self.lag_of_idle(now, lag, timeout).min(most)
    }

    /// The same for the guard of a stream, whose note has the `lag` of [`Self::lag_of_notes`]. It lasts for a timeout after its
    /// flow would have ended, so it is over only if that flow was known to be idle a timeout earlier.
    pub(crate) fn lag_of_streams(
        &self,
        now: Time,
        [lag, usual_lag]: [Duration; 2],
        timeout: Duration,
    ) -> Duration {
        let earlier = lag.saturating_add(timeout);
        let most = self.lag_of_giving_way(now, usual_lag + timeout + self.most_for_short(timeout), timeout);
        let of_short = self.lag_of_idle(now, earlier, timeout).min(most);
        self.lag_of_giving_way(now, earlier, timeout).max(of_short) - timeout
    }

    /// The most that short losses add to a quarantine, or to the guard of a stream. A switch that has gone needs less.
    fn most_for_short(&self, timeout: Duration) -> Duration {
        self.router_leaves_within + timeout * 2
    }

    /// How long ago a flow that was last renewed `age` ago is taken to have had a packet, for the guard of its stream.
    pub(crate) fn age_of_last_packet(&self, now: Time, age: Duration, timeout: Duration) -> Duration {
        let since = |loss: Option<Loss>| loss.map_or(age, |it| age.min(now + SHIFT - it.ended));
        let least =
            since(self.long.at_least(timeout).next_back()).saturating_sub(self.most_for_short(timeout));
        since(self.all.extent()).max(least)
    }
}

/// Goes back from the watermark, to the beginning of each loss that has not been followed by a whole timeout without one.
fn held_back(
    losses: impl DoubleEndedIterator<Item = Loss>,
    now: Time,
    lag: Duration,
    timeout: Duration,
) -> Duration {
    let now = now + SHIFT;
    losses.rev().fold(lag, |lag, Loss { began, ended }| {
        if now - (ended + timeout) >= lag && now >= ended + timeout {
            lag
        } else if began == Time::ZERO {
            // It may have begun before this host did.
            Duration::MAX
        } else {
            // The slot may have spent that time with an owner whose clock is a tenth faster.
            lag.max((now - began) * 11 / 10)
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const DNS: Duration = Duration::from_secs(10);
    const UDP: Duration = Duration::from_secs(120);

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(1000 + seconds)
    }

    fn of(spans: impl IntoIterator<Item = (u64, u64)>) -> Losses {
        let mut losses = Losses::default();
        for (began, ended) in spans {
            losses.note(Loss { began: at(began), ended: at(ended) }, DNS);
        }
        losses
    }

    #[test]
    fn each_flow_waits_for_its_own_timeout_to_pass_the_watermark() {
        let losses = of([(0, 30)]);
        let is_held = |now, lag, timeout| {
            let lag = Duration::from_secs(lag);
            losses.lag_of_idle(at(now), lag, timeout) > lag
        };
        assert_eq!([is_held(39, 0, DNS), is_held(40, 0, DNS), is_held(42, 3, DNS)], [true, false, true]);
        assert_eq!([is_held(149, 0, UDP), is_held(150, 0, UDP)], [true, false]);
    }

    #[test]
    fn a_second_loss_within_the_timeout_goes_on_from_the_first() {
        let lags = [DNS, UDP].map(|it| of([(0, 1), (50, 51)]).lag_of_idle(at(60), Duration::ZERO, it));
        assert_eq!(lags.map(|it| it.as_secs()), [11, 66]);
    }

    #[test]
    fn short_losses_that_never_end_keep_no_new_flow_out_and_take_bounded_room() {
        for gap in [1, 15] {
            let (losses, now) = (of((0..3600).step_by(gap).map(|it| (it, it + 1))), at(3600));
            assert!(losses.lag_of_idle(now, Duration::ZERO, UDP) > Duration::from_hours(1));
            assert_eq!(losses.lag_of_giving_way(now, Duration::ZERO, UDP), Duration::ZERO);
            assert_eq!(losses.lag_of_notes(now, Duration::ZERO, UDP), UDP * 2);
            assert!(losses.all.0.len() <= MOST_SPANS);
        }
    }

    /// Such as an outage, and then the time that the router takes to come back.
    #[test]
    fn a_quarantine_and_a_guard_wait_for_a_short_loss_that_follows_a_long_one() {
        let mut losses = Losses { router_leaves_within: Duration::from_secs(33), ..of([(0, 500)]) };
        losses.note_short(Loss { began: at(500), ended: at(533) }, DNS);
        let is_held = |now| {
            let of_notes = losses.lag_of_notes(at(now), Duration::ZERO, DNS);
            let of_streams = losses.lag_of_streams(at(now), [of_notes, Duration::ZERO], DNS);
            [of_notes, of_streams].map(|lag| lag >= Duration::from_secs(now))
        };
        assert_eq!([542, 552, 553].map(is_held), [[true, true], [false, true], [false, false]]);
    }

    #[test]
    fn a_host_that_has_just_started_takes_a_loss_from_before_that_as_it_was() {
        let hold = of([(0, 200)]).long.hold(at(250), UDP).unwrap();
        let (mut losses, up_for) = (Losses::default(), |seconds| Time::ZERO + Duration::from_secs(seconds));
        losses.note_hold(up_for(5), hold, UDP, true);
        let is_held = |now| losses.lag_of_giving_way(up_for(now), Duration::ZERO, UDP) > Duration::ZERO;
        assert_eq!([74, 75].map(is_held), [true, false]);
    }

    #[test]
    fn a_loss_is_forgotten_only_once_it_holds_nothing() {
        let mut losses = of([(0, 20), (400, 401), (500, 501), (600, 601), (700, 701)]);
        losses.forget(at(710), Duration::ZERO, UDP);
        assert_eq!(
            (losses.all.extent().map(|it| it.began), losses.long.extent()),
            (Some(at(400) + SHIFT), None)
        );
        losses.forget(at(941), Duration::ZERO, UDP);
        assert!(losses.is_empty());
    }
}
