//! What a worker knows of whether the tier has lost packets. Idle time counts only while it knows that none was lost.
//!
//! That takes two kinds of evidence, which the switches give with each lease as a [`Continuity`]:
//!
//! - Each switch that the router may have used says that it was running, and dropped nothing for this worker. And it has answered
//!   the worker's requests of that time, if only later, which shows that its host was receiving.
//! - Some switch says that it had been ready and on the network for the router's hold time, so that the router had a route.
//!
//! A flow between a tenant and one of the tier's own VIPs passes two workers. For that, a drop or a delay on any link is a loss too.
//!
//! Any time for which either is missing becomes a [`Loss`], before the watermark can pass it. A move passes those on, since its
//! destination may be newer. While a listed switch is only silent there is no loss yet, for the watermark itself waits.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use ferry_flows::Context;
use ferry_flows::losses::{Loss, Losses, TCP_RETRANSMITS_WITHIN};
use ferry_wire::config::Connectionless;
use ferry_wire::datagram::{Continuity, Dropped};
use ferry_wire::format::FORMAT_10;
use ferry_wire::message::Holds;
use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::{Epoch, Incarnation, SwitchId, Time};
use litemap::LiteMap;

use super::clocks::{AGE_ERROR, FASTEST, Sample};
use crate::membership::Changed;
use crate::timing::{Timing, before};

/// A switch's renewal, as far as it bears on losses.
#[derive(Clone, Copy)]
pub struct Word {
    pub life: Incarnation,
    pub sample: Sample,
    pub is_ready: bool,
    /// None while format 9 is active.
    pub continuity: Option<Continuity>,
}

impl Word {
    /// The latest that it can have been here when the switch's clock had this reading.
    fn latest(&self, reading: Time) -> Time {
        let Sample { reading: clock, answered_at, .. } = self.sample;
        before(answered_at + (reading - clock).mul_f64(FASTEST), (clock - reading).div_f64(FASTEST))
    }

    fn earliest(&self, reading: Time) -> Time {
        before(self.sample.asked_at, (self.sample.reading - reading).mul_f64(FASTEST))
    }

    fn is_of_process_of(&self, earlier: &Self) -> bool {
        let began = |word: &Self| word.continuity.map(|it| it.joined_at);
        self.life == earlier.life && began(self).zip(began(earlier)).is_none_or(|(own, its)| own == its)
    }

    /// A paused virtual machine does not know that the router may have left it meanwhile.
    fn shows_pause_since(&self, earlier: &Self, timing: &Timing) -> bool {
        let counted = (self.sample.reading - earlier.sample.reading).mul_f64(FASTEST);
        counted + timing.lease_round() < self.sample.asked_at - earlier.sample.answered_at
    }
}

/// What the watermark knew of a switch before its latest word, or as it was dropped from the roster.
#[derive(Clone, Copy)]
pub struct Before {
    /// When it was last asked, and answered. If it never was, since when it is known to be silent.
    pub asked_at: Time,
    /// It had delivered all that came before this.
    pub watermark: Time,
    /// The router sends it nothing after this, unless it has been ready since.
    pub routed_until: Time,
}

#[derive(Clone, Copy)]
struct Heard {
    word: Word,
    /// The reading of its latest drop that has been noted.
    noted_drop: Time,
    /// The same on any link.
    noted_drop_elsewhere: Time,
    /// From when on the router must know that it is ready, and the same since it was last paused.
    used_from: Time,
    used_after_pause: Time,
}

#[derive(Default)]
pub struct Evidence {
    losses: Losses,
    heard: LiteMap<SwitchId, Heard>,
    /// Every time that a flow may take to send again, shortest first.
    timeouts: [Duration; 4],
    /// When this worker's first table came.
    began: Option<Time>,
    /// The table's unlisted route, as of the last change.
    unlisted_route: Version,
    /// While the router may be sending to a switch that this worker has not seen go: since when it has known that.
    unknown_route_since: Option<Time>,
    /// The switches that the table's latest changes show to have left in good order.
    have_left: Vec<SwitchId>,
    /// No slot has had an owner, so no flow can have lost a packet.
    awaits_first_owners: bool,
    /// The router's routes are accounted for up to this time.
    routed_until: Option<Time>,
    has_seen_a_route: bool,
    /// When a packet last reached some switch that was ready, as of the last time for which no route was known.
    reached_at: Time,
}

impl Evidence {
    pub fn follow(&mut self, now: Time, table: &RoutingTable, changed: &Changed) {
        if self.awaits_first_owners {
            self.losses.forget_the_past(now);
            // The margin is for the doubt about when a switch became ready.
            self.routed_until = Some(now + Timing::new(table).report());
        }
        self.awaits_first_owners = table.slots.iter().all(|it| it.epoch == Epoch(0));
        if changed.config {
            let vips =
                table.config.vips.iter().map(|it| it.address).chain(table.retired_vips.iter().copied());
            let pool = table.config.public.iter().map(|it| IpAddr::V4(it.address));
            self.losses.own_addresses = Arc::new(vips.map(|it| it.ip()).chain(pool).collect());
        }
        self.have_left.clone_from(&changed.left_switches);
        self.losses.router_leaves_within = table.config.timing.router_leaves_within();
        // A worker that has known the switch for long enough to find it silent can date its end better.
        let is_new = now - *self.began.get_or_insert(now) <= Timing::new(table).lease;
        let is_news =
            std::mem::replace(&mut self.unlisted_route, table.unlisted_route) != table.unlisted_route;
        self.allow_for_unknown_route(now);
        if table.unlisted_route == 0 {
            self.unknown_route_since = None;
        } else if is_news && (is_new || changed.unlisted_switch_in != Some(table.unlisted_route)) {
            self.unknown_route_since = Some(now);
        }
        let Connectionless { dns_ntp, icmp, udp } = table.config.timeouts.connectionless();
        let tcp = table.config.timeouts.tcp_established.min(TCP_RETRANSMITS_WITHIN);
        let longest = [table.longest.dns_ntp, table.longest.icmp, table.longest.udp];
        self.timeouts = [dns_ntp, icmp, udp, longest.into_iter().fold(tcp, Duration::max)];
        self.timeouts.sort();
    }

    fn allow_for_unknown_route(&mut self, now: Time) {
        if let Some(since) = self.unknown_route_since {
            let left_by = since + self.losses.router_leaves_within;
            self.note_short(since, left_by.min(now));
            self.unknown_route_since.take_if(|_| now >= left_by);
        }
    }

    /// Must go with each new reading of the watermark.
    #[inline]
    pub fn show(&self, cx: &mut Context) {
        if cx.losses != self.losses {
            cx.losses.clone_from(&self.losses);
        }
    }

    fn note(&mut self, began: Time, ended: Time) {
        if began < ended {
            self.losses.note(Loss { began, ended }, self.timeouts[0]);
        }
    }

    fn note_short(&mut self, began: Time, ended: Time) {
        if began < ended {
            self.losses.note_short(Loss { began, ended }, self.timeouts[0]);
        }
    }

    /// Packets for other workers have waited or been dropped in this time.
    pub fn note_elsewhere(&mut self, began: Time, ended: Time) {
        if began < ended {
            self.losses.note_elsewhere(Loss { began, ended }, self.timeouts[0]);
        }
    }

    /// `is_settled` unless packets on other workers' links may be for slots that are this worker's.
    pub fn handle_word(
        &mut self,
        from: SwitchId,
        word: Word,
        last: Before,
        is_settled: bool,
        timing: &Timing,
    ) {
        let Sample { asked_at, answered_at: now, .. } = word.sample;
        let earlier = self.heard.get(&from).copied();
        if earlier.is_some_and(|it| (word.life, asked_at) < (it.word.life, it.word.sample.asked_at)) {
            return;
        }
        let same = earlier.filter(|it| word.is_of_process_of(&it.word));
        let routed_until = self.routed_until(from).unwrap_or(Time::NEVER).min(last.routed_until);
        // A switch that has just been listed, and answers at once, is new to the router too.
        if same.is_none() && (earlier.is_some() || asked_at - last.asked_at > timing.silence()) {
            let joined_at = word.continuity.map_or(now, |it| word.latest(it.joined_at));
            self.note(last.watermark, joined_at.min(routed_until));
        }
        // It may have been unplugged or paused.
        if asked_at - last.asked_at > timing.two_lost_requests() {
            self.note(last.watermark, asked_at.min(routed_until));
        }
        if earlier.is_none() && asked_at - last.asked_at > timing.silence() {
            self.note_silence_before_start(last, routed_until, timing);
        }
        let used_again_at = asked_at + timing.router_leaves_within;
        let mut heard = Heard {
            word,
            ..same.unwrap_or(Heard {
                word,
                noted_drop: Time::ZERO,
                noted_drop_elsewhere: Time::ZERO,
                used_from: if earlier.is_some() { used_again_at } else { asked_at },
                used_after_pause: Time::ZERO,
            })
        };
        if same.is_some_and(|it| word.shows_pause_since(&it.word, timing)) {
            heard.used_after_pause = used_again_at;
        }
        if let Some(continuity) = word.continuity {
            // An earlier life may have ended so lately that the source of a move has yet to learn of it.
            let is_first_route = continuity.used_from - continuity.joined_at < timing.router_leaves_within;
            if earlier.is_none() && !is_first_route {
                let watermark = word.latest(continuity.joined_at);
                self.note_silence_before_start(Before { watermark, ..last }, routed_until, timing);
            }
            let is_recent = |at| word.latest(at) + AGE_ERROR > last.watermark;
            if continuity.any.at > heard.noted_drop_elsewhere && is_recent(continuity.any.at) {
                heard.noted_drop_elsewhere = continuity.any.at;
                let began = word.earliest(continuity.any.since).min(last.watermark);
                self.note_elsewhere(began, word.latest(continuity.any.at).min(now));
            }
            let Dropped { since, at } = if is_settled { continuity.own } else { continuity.any };
            // A drop from just before a move's offer may have been news to its source too.
            if at > heard.noted_drop && is_recent(at) {
                heard.noted_drop = at;
                let began = word.earliest(since).min(last.watermark);
                let has_returned = word.earliest(since) > routed_until;
                self.note(began, word.latest(at).min(if has_returned { now } else { routed_until }));
            }
            heard.used_from = word.latest(continuity.used_from);
        } else if let Some(same) = same {
            // All that it can show is that its answers have been regular, and its packets prompt.
            if now - last.watermark > timing.lease {
                self.note(last.watermark, now.min(routed_until));
            }
            if !same.word.is_ready && self.has_seen_a_route {
                heard.used_from = used_again_at;
            }
        }
        self.heard.insert(from, heard);
    }

    pub fn life_heard(&self, switch: SwitchId) -> Option<Incarnation> {
        self.heard.get(&switch).map(|it| it.word.life)
    }

    /// When the router must have left a switch that has said that it is leaving.
    fn routed_until(&self, switch: SwitchId) -> Option<Time> {
        let Heard { word, .. } = self.heard.get(&switch)?;
        Some(word.latest(word.continuity?.routed_until?))
    }

    /// A switch has left or been forgotten. However it ended, the router may go on using it for its hold time.
    /// Only one that left in good order, and could not tell this worker for how long it served, is taken to have served that long.
    pub fn note_unlisted(&mut self, now: Time, switch: SwitchId, last: Before, timing: &Timing) {
        let routed_until = self.routed_until(switch).unwrap_or(Time::NEVER).min(last.routed_until);
        let word = self.heard.remove(&switch).map(|it| it.word);
        let may_be_routed = match word {
            Some(word) => word.continuity.is_some() || now - last.asked_at > timing.silence(),
            None => !self.have_left.contains(&switch) && now - last.asked_at > timing.silence(),
        };
        if may_be_routed {
            self.note_short(last.watermark, routed_until);
            if word.is_none() {
                self.note_silence_before_start(last, routed_until, timing);
            }
        }
    }

    /// A switch that has been silent since this worker started may have been so for any time before, and a move may have brought
    /// flows of that time.
    fn note_silence_before_start(&mut self, last: Before, routed_until: Time, timing: &Timing) {
        if self.began.is_some_and(|began| last.asked_at <= began + timing.lease) {
            self.note_short(Time::ZERO, last.watermark.min(routed_until));
        }
    }

    /// Every switch that the router may still use has answered since `all_asked_at`, and those have this `lag`.
    pub fn review(&mut self, now: Time, all_asked_at: Time, lag: Duration) {
        self.allow_for_unknown_route(now);
        self.losses.forget(now, lag, self.timeouts[3]);
        let mut until = self.routed_until.unwrap_or(now);
        loop {
            let since = |it: &Heard| it.used_from.max(it.used_after_pause);
            let later = self.heard.values().filter(|it| it.word.is_ready && it.word.sample.asked_at > until);
            let goes_on = later.clone().filter(|it| since(it) <= until);
            let (furthest, resumes) = (
                goes_on.map(|it| it.word.sample.asked_at).max(),
                later.map(since).min().unwrap_or(Time::NEVER),
            );
            if let Some(furthest) = furthest {
                (until, self.has_seen_a_route) = (furthest, true);
            } else if all_asked_at <= until {
                break;
            } else {
                self.note_unrouted(until, resumes.min(now));
                if resumes >= now {
                    break;
                }
                until = resumes;
            }
        }
        self.routed_until = Some(until);
    }

    /// Some router may have had no route. But only a time in which no ready switch got any packet can have taken all of a flow's packets,
    /// so the rest is a short loss, and its flows give way to new ones.
    fn note_unrouted(&mut self, began: Time, ended: Time) {
        self.note_short(began, ended);
        self.note(began.max(self.reached_at), ended);
        let words = self.heard.values().map(|it| it.word).filter(|it| it.is_ready);
        let reached = words.filter_map(|word| Some(word.earliest(word.continuity?.reached_at)));
        self.reached_at = reached.fold(self.reached_at, Time::max);
    }

    /// For a move's offer. It adds the time that has yet to be accounted for: that of the router, and since these switches'
    /// lives ended.
    pub fn holds(&self, now: Time, ended_lives: impl Iterator<Item = Before>, table: &RoutingTable) -> Holds {
        let mut losses = self.losses.clone();
        let unaccounted_since = self.routed_until.filter(|&at| now - at > table.config.timing.lease);
        // The destination can ask the switches about that time, if they can say.
        let unaccounted = unaccounted_since.filter(|_| table.format >= FORMAT_10).map(|at| now - at);
        let unrouted = unaccounted_since.filter(|_| unaccounted.is_none()).map(|at| (at, now));
        for (began, ended) in ended_lives.map(|it| (it.watermark, it.routed_until.min(now))).chain(unrouted) {
            losses.note(Loss { began, ended }, self.timeouts[0]);
        }
        if table.format >= FORMAT_10 {
            return Holds { unaccounted, losses: losses.export(now), ..Holds::default() };
        }
        let [firm, lenient] = [losses.long, losses.all].map(|it| it.hold(now, self.timeouts[3]));
        Holds { firm, lenient, ..Holds::default() }
    }

    /// Takes in the same from the source of a move. A hold of format 9 lasts beyond its loss for the longest timeout that fits in it.
    pub fn note_holds_elsewhere(&mut self, now: Time, holds: &Holds) {
        // It has accounted for the time since its own start already.
        if let (Some(span), Some(began)) = (holds.unaccounted, self.began)
            && before(now, span) < began
        {
            self.routed_until = self.routed_until.min(Some(before(now, span)));
        }
        self.losses.import(now, &holds.losses);
        for (hold, is_long) in [(holds.firm, true), (holds.lenient, false)] {
            if let Some(hold @ (began_ago, lasts)) = hold {
                let fits = self.timeouts.into_iter().rfind(|&it| it <= began_ago.saturating_add(lasts));
                self.losses.note_hold(now, hold, fits.unwrap_or_default(), is_long);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::ConfigFile;

    use super::*;

    /// The guard of a stream needs a loss for two timeouts, and two losses that are far apart are not one long one.
    #[test]
    fn a_move_passes_each_loss_on_as_it_is_for_as_long_as_its_source_remembers_it() {
        let table = RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        let at = |seconds| Time::ZERO + Duration::from_secs(seconds);
        let [mut source, mut destination] = [(); 2].map(|()| Evidence::default());
        for evidence in [&mut source, &mut destination] {
            evidence.follow(at(1), &table, &Changed::default());
        }
        source.note(at(100), at(110));
        source.note(at(200), at(210));
        source.note_short(at(230), at(260));
        destination.note_holds_elsewhere(at(400), &source.holds(at(400), [].into_iter(), &table));
        assert_eq!(destination.losses, source.losses);
    }

    /// The only switch stood still at 100 s. A long loss would keep every flow, whoever needed its port.
    #[test]
    fn the_wait_for_the_router_is_a_long_loss_only_while_no_packet_comes() {
        let table = RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        let (timing, at) = (Timing::new(&table), |seconds| Time::ZERO + Duration::from_secs(seconds));
        let is_long = [(100, true), (115, true), (100, false)].map(|(packets_from, is_ready)| {
            let mut evidence = Evidence::default();
            evidence.follow(at(100), &table, &Changed::default());
            for (last, now) in (100..130).map(|second| (at(second), at(second + 1))) {
                let reached_at = if now > at(packets_from) { now } else { at(99) };
                let continuity = Continuity { used_from: at(133), reached_at, ..Continuity::default() };
                let sample = Sample { asked_at: now, reading: now, answered_at: now };
                let word = Word { life: Incarnation(1), sample, is_ready, continuity: Some(continuity) };
                let last = Before { asked_at: last, watermark: last, routed_until: Time::NEVER };
                evidence.handle_word(SwitchId(0), word, last, true, &timing);
                evidence.review(now, now, Duration::ZERO);
            }
            assert!(evidence.losses.is_any_within(at(130), Duration::ZERO));
            evidence.losses.long.hold(at(130), Duration::from_mins(1)).is_some()
        });
        assert_eq!(is_long, [false, true, true]);
    }

    #[test]
    fn a_new_worker_takes_the_time_before_a_switchs_present_life_for_a_loss() {
        let table = RoutingTable::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        let (timing, now) = (Timing::new(&table), Time::ZERO + Duration::from_secs(100));
        let is_lost = [Duration::ZERO, timing.router_leaves_within].map(|taken_up_after| {
            let mut evidence = Evidence::default();
            evidence.follow(now, &table, &Changed::default());
            let joined_at = before(now, timing.report());
            let continuity =
                Continuity { joined_at, used_from: joined_at + taken_up_after, ..Continuity::default() };
            let sample = Sample { asked_at: now, reading: now, answered_at: now };
            let word = Word { life: Incarnation(1), sample, is_ready: true, continuity: Some(continuity) };
            let last = Before { asked_at: now, watermark: now, routed_until: Time::NEVER };
            evidence.handle_word(SwitchId(0), word, last, true, &timing);
            evidence.losses.is_any_within(now, timing.lease)
        });
        assert_eq!(is_lost, [false, true]);
    }
}
