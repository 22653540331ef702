//! When a worker may not have heard from every switch, or not know of them all. No quarantine has to end in such a time,
//! but a switch that is dead or frozen excuses one only until the router has left it, and a timeout more.

use std::time::Duration;

use ferry_wire::config::TimingConfig;
use ferry_wire::log::Record;
use ferry_wire::table::RoutingTable;
use ferry_wire::{NodeId, Time};

use super::losses::{Loss, Losses};
use crate::fault::{Fault, Harm, Site};
use crate::ms;

pub struct Silences {
    lease: Duration,
    /// How long after one it may take until a leader is elected, and all have been heard.
    recovery: Duration,
    /// How long a worker may wait for the router, by the slowest clock.
    pub router_leaves_within: Duration,
    spans: Vec<Span>,
    pub losses: Losses,
    /// Until then the switches could not say that they had lost nothing, since format 9 was active.
    pub unreported_until: Time,
    /// A worker counts the router's hold time from its own start at the earliest.
    worker_joined_at: Time,
    switch_joined_at: Time,
    /// When a switch last joined or went, or a move began. Only of those does a worker need a leader's word.
    changed_at: Option<Time>,
}

struct Span {
    from: Time,
    to: Time,
    backlog_until: Time,
    ends: End,
    /// It struck nobody but coordinators and the log.
    is_of_control: bool,
    /// It is the death or the freeze of switches, and of nothing else that silences.
    stops_switches: bool,
    /// It ended as the log dropped its switch.
    is_forgotten: bool,
    /// The last time before its end. A worker cannot know for how long a switch was silent before that.
    worker_joined_at: Time,
}

impl Span {
    /// Whether it can look like an unplugged switch to some worker. A switch that was only frozen answers all that came meanwhile,
    /// but that says nothing of the time before a worker joined.
    fn may_hide_loss(&self) -> bool {
        !self.is_of_control
            && !matches!(self.ends, End::Return(_))
            && (!self.stops_switches || self.worker_joined_at > self.from)
    }

    fn prolong(&self, time: Time, recovery: Duration) -> Time {
        if self.from <= time { time.max(self.to.max(self.backlog_until) + recovery) } else { time }
    }
}

/// What may end a span early.
#[derive(Clone, Copy, PartialEq)]
pub enum End {
    Healing,
    /// A dead switch, or a lost log, is silent until a record says otherwise.
    Return(Site),
    Nothing,
}

impl Silences {
    pub fn new(&TimingConfig { lease, router_hold_time, .. }: &TimingConfig) -> Self {
        Self {
            lease,
            recovery: lease * 3 + ms(500),
            router_leaves_within: (router_hold_time * 11 / 10).max(router_hold_time + lease * 3 / 2) * 100
                / 95,
            spans: Vec::new(),
            losses: Losses::default(),
            unreported_until: Time::ZERO,
            worker_joined_at: Time::ZERO,
            switch_joined_at: Time::ZERO,
            changed_at: None,
        }
    }

    /// The death of an instance silences nobody.
    pub fn struck(&mut self, now: Time, Fault { victims, harm, lasts }: &Fault) {
        let is_crash = matches!(harm, Harm::Crash);
        if !(is_crash && victims.iter().all(|victim| victim.is_worker())) {
            let (to, ends) = match harm {
                // One that never ends has to be found out.
                Harm::Narrow(_) if *lasts == Duration::MAX => (now, End::Nothing),
                Harm::Narrow(_) => (now + *lasts, End::Nothing),
                _ => (now + *lasts, End::Healing),
            };
            let is_of_control = victims.iter().all(|&victim| victim.is_coordinator() || victim == Site::Log);
            let stops_switches = matches!(harm, Harm::Crash | Harm::Freeze)
                && victims.iter().all(|victim| victim.is_switch() || is_crash && victim.is_worker());
            self.spans.push(Span {
                from: now,
                to,
                backlog_until: now,
                ends,
                is_of_control,
                stops_switches,
                is_forgotten: false,
                worker_joined_at: self.worker_joined_at,
            });
        }
        victims.iter().filter(|victim| is_crash && victim.is_switch()).for_each(|&it| self.lose(now, it));
    }

    pub fn lose(&mut self, now: Time, site: Site) {
        self.spans.push(Span {
            from: now,
            to: Time::NEVER,
            backlog_until: now,
            ends: End::Return(site),
            is_of_control: false,
            stops_switches: site.is_switch(),
            is_forgotten: false,
            worker_joined_at: self.worker_joined_at,
        });
    }

    pub fn record(&mut self, now: Time, record: &Record) {
        let site: Site = match *record {
            Record::Granted { .. } => return self.changed_at = Some(now),
            Record::Joined { node, .. } => node.into(),
            Record::Stopped { switch } | Record::SwitchLeft { switch } | Record::Forgot { switch } => {
                NodeId::Switch(switch).into()
            }
            Record::Inherited { .. } => Site::Log,
            _ => return,
        };
        if !matches!(record, Record::Joined { .. }) {
            let gone = self.spans.iter_mut().filter(|it| it.ends == End::Return(site) && it.to > now);
            gone.for_each(|span| span.is_forgotten = true);
        }
        if site.is_switch() {
            self.changed_at = Some(now);
            if matches!(record, Record::Joined { .. }) {
                self.switch_joined_at = now;
            }
        } else if site.is_worker() {
            self.worker_joined_at = now;
        }
        // A new worker cannot know what was lost before a switch's present life.
        if matches!(record, Record::Joined { .. })
            && self.switch_joined_at - self.worker_joined_at < self.recovery
        {
            self.losses.note(self.switch_joined_at, self.switch_joined_at);
        }
        if site.is_worker() {
            self.spans.iter_mut().filter(|it| it.to > now).for_each(|span| span.worker_joined_at = now);
        }
        self.end(now, End::Return(site));
    }

    /// A worker that has not seen a switch go counts on the log to say when the router has left that.
    pub fn follow_unlisted_route(&mut self, now: Time, record: &Record, table: &RoutingTable) {
        let is_unseen = match record {
            Record::Joined { node, .. } => matches!(node, NodeId::Worker(_)),
            Record::Inherited { .. } => table.unlisted_route + 1 == table.version,
            _ => table.unlisted_route == table.version && now - self.worker_joined_at < self.recovery,
        };
        if table.unlisted_route == 0 {
            self.losses.end_unlisted_route(self.all_are_told_by(now + self.recovery / 4));
        } else if is_unseen {
            self.losses.note_unlisted_route(now, now + self.router_leaves_within + self.recovery);
        }
    }

    pub fn end(&mut self, now: Time, by: End) {
        self.spans.iter_mut().filter(|span| span.ends == by).for_each(|span| span.to = span.to.min(now));
    }

    /// A packet has come out. If it was part of a silence's backlog, that has lasted until now.
    pub fn came_out(&mut self, now: Time, arrived_at: Time) {
        let caught = self.spans.iter_mut().filter(|span| (span.from..span.to).contains(&arrived_at));
        caught.for_each(|span| span.backlog_until = now);
    }

    pub fn forgotten_ones_left_at(&self) -> Time {
        let forgotten =
            self.spans.iter().filter(|it| it.is_forgotten).map(|it| it.to + self.router_leaves_within);
        forgotten.max().unwrap_or(Time::ZERO)
    }

    pub fn clear(&mut self) {
        self.spans.clear();
        self.losses.spans.clear();
    }

    /// When the earliest silence began that may have kept a switch's clock from a worker at `time`. With none, that time itself.
    pub fn unheard_since(&self, time: Time) -> Time {
        let spans =
            self.spans.iter().filter(|span| !span.is_of_control && span.prolong(time, self.recovery) > time);
        spans.map(|span| span.from).fold(time, Time::min)
    }

    /// A worker asks four times in a lease, and allows for one missing answer. Two short faults may take one each.
    fn may_cost_two_requests(&self, span: &Span) -> bool {
        let is_near = |it: &&Span| {
            !it.is_of_control && it.from - span.to < self.lease && span.from - it.to < self.lease
        };
        span.to - span.from > self.lease / 5
            || span.ends == End::Nothing
            || self.spans.iter().filter(is_near).count() > 1
    }

    /// When every worker must have a table that was due at `time`. It needs no switch for that.
    pub fn all_are_told_by(&self, time: Time) -> Time {
        let spans = self.spans.iter().filter(|span| !span.stops_switches);
        spans.fold(time, |time, span| span.prolong(time, self.recovery))
    }

    /// The first moment from `time` on at which everyone must have been heard, or given up on for flows with this timeout.
    pub fn outlast(&self, now: Time, time: Time, timeout: Duration) -> Time {
        let is_news = |at: Time| self.spans.first().is_some_and(|first| at + ms(500) > first.from);
        let needs_leader = self.changed_at.is_some_and(is_news);
        let spans = || self.spans.iter().filter(|span| needs_leader || !span.is_of_control);
        // Any other fault may have kept the worker from hearing the rest, and so have begun its wait afresh. So does a
        // switch that wakes, or joins again.
        let began = |span: &Span| match span.stops_switches && span.to > now {
            true => span.from,
            false => span.to.max(span.backlog_until),
        };
        let waits_from = spans().map(began).fold(self.worker_joined_at, Time::max);
        let longest_wait = self.router_leaves_within + timeout * 6 / 5 + self.recovery;
        let heard_by = |time| spans().fold(time, |time, span| span.prolong(time, self.recovery));
        // A switch's death is a loss until the switch is back, or the router has left it.
        let lost_in = |span: &Span| {
            let is_death =
                matches!(span.ends, End::Return(site) if site.is_switch()) && span.to != Time::NEVER;
            let left_at = spans().filter(|it| it.ends != span.ends && it.from < span.to).map(began);
            let left_at =
                left_at.fold(span.from.max(span.worker_joined_at), Time::max) + self.router_leaves_within;
            let ended = match (is_death, span.is_forgotten) {
                (true, true) => left_at,
                (true, false) => left_at.min(span.to + self.recovery),
                _ if span.from < self.unreported_until
                    || span.may_hide_loss() && self.may_cost_two_requests(span) =>
                {
                    heard_by(span.to).min(now)
                }
                _ => return None,
            };
            Some(Loss { began: self.unheard_since(span.from), ended })
        };
        let mut losses = Vec::from_iter(self.spans.iter().filter_map(lost_in).chain(self.losses.all(now)));
        losses.sort_by_key(|it| it.began);
        let after_loss = |time: Time, it: Loss| match it.began <= heard_by(time) + self.recovery {
            true => time.max(it.ended + timeout * 6 / 5 + self.recovery / 4),
            false => time,
        };
        let time = losses.into_iter().fold(time, after_loss);
        heard_by(time).min(time.max(waits_from + longest_wait))
    }
}
