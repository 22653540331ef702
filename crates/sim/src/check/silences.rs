//! When a worker may not have heard from every switch, or not know of them all. No quarantine has to end in such a time,
//! but a switch that is dead or frozen excuses one only until the router has left it, and a timeout more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferry_wire::config::TimingConfig;
use ferry_wire::log::Record;
use ferry_wire::{NodeId, Time};

use crate::fault::{Fault, Harm, Site};
use crate::ms;

pub struct Silences {
    /// How long after one it may take until a leader is elected, and all have been heard.
    recovery: Duration,
    /// How long a worker may wait for the router, by the slowest clock.
    router_leaves_within: Duration,
    spans: Vec<Span>,
    /// When the latest unbroken freeze of each switch began, and when it ends.
    freezes: BTreeMap<NodeId, (Time, Time)>,
    overflows: Vec<Overflow>,
    /// Each that UDP or echoes have had.
    pub timeouts: BTreeSet<Duration>,
    /// A worker counts that from its own start at the earliest.
    worker_joined_at: Time,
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
    fn prolong(&self, time: Time, recovery: Duration) -> Time {
        if self.from <= time { time.max(self.to.max(self.backlog_until) + recovery) } else { time }
    }
}

/// A frozen switch's socket has dropped packets, whose clients may be owed a refusal. Each will send again within its timeout.
struct Overflow {
    froze_at: Time,
    /// The router's hold time may be counted from this.
    known_from: Time,
    /// By then the workers must have been told that the switch has stopped waiting for those.
    over_at: Time,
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
            recovery: lease * 3 + ms(500),
            router_leaves_within: (router_hold_time * 11 / 10).max(router_hold_time + lease * 3 / 2) * 100
                / 95,
            spans: Vec::new(),
            freezes: BTreeMap::new(),
            overflows: Vec::new(),
            timeouts: BTreeSet::new(),
            worker_joined_at: Time::ZERO,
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
        let frozen = victims.iter().filter(|it| it.is_switch() && matches!(harm, Harm::Freeze | Harm::Pause));
        for victim in frozen.filter_map(|it| it.node()) {
            let (from, to) = self.freezes.entry(victim).or_insert((now, now));
            (*from, *to) = (if *to < now { now } else { *from }, (now + *lasts).max(*to));
        }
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
        } else if site.is_worker() {
            self.worker_joined_at = now;
            self.spans.iter_mut().filter(|it| it.to > now).for_each(|span| span.worker_joined_at = now);
        }
        self.end(now, End::Return(site));
    }

    pub fn end(&mut self, now: Time, by: End) {
        self.spans.iter_mut().filter(|span| span.ends == by).for_each(|span| span.to = span.to.min(now));
    }

    /// A packet has come out. If it was part of a silence's backlog, that has lasted until now.
    pub fn came_out(&mut self, now: Time, arrived_at: Time) {
        let caught = self.spans.iter_mut().filter(|span| (span.from..span.to).contains(&arrived_at));
        caught.for_each(|span| span.backlog_until = now);
    }

    /// The switch waits for the longest timeout that fits in its freeze.
    pub fn overflowed(&mut self, now: Time, switch: NodeId, timeouts: &[Duration], lease: Duration) {
        let Some((froze_at, _)) = self.freezes.remove(&switch) else { return };
        // It got no packets once the router had left it.
        let lasted = (now - froze_at).min(self.router_leaves_within);
        // It counts from its last report, by its own clock, and allows a tenth for drift.
        let fits = |timeout: &Duration| *timeout <= (lasted + lease / 4) * 6 / 5;
        if let Some(timeout) = timeouts.iter().copied().filter(fits).max() {
            // Each worker asks again within a quarter of a lease.
            self.overflows.push(Overflow {
                froze_at,
                known_from: froze_at,
                over_at: froze_at + lasted + timeout * 6 / 5 + lease / 2,
            });
        }
    }

    pub fn clear(&mut self) {
        self.spans.clear();
        self.overflows.clear();
    }

    /// When the earliest silence began that may have kept a switch's clock from a worker at `time`. With none, that time itself.
    pub fn unheard_since(&self, time: Time) -> Time {
        let spans =
            self.spans.iter().filter(|span| !span.is_of_control && span.prolong(time, self.recovery) > time);
        spans.map(|span| span.from).fold(time, Time::min)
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
        // An overflow excuses no more than that switch's silence could have: the router's hold time and the flow's own timeout.
        let after_overflow = |time: Time, it: &Overflow| match it.froze_at <= heard_by(time) {
            true => time.max(it.over_at.min(it.known_from + longest_wait)),
            false => time,
        };
        let time = self.overflows.iter().fold(time, after_overflow);
        // A switch that was dead for a whole timeout has lost packets just as one whose socket overflowed.
        let deaths = self.spans.iter().filter(|it| matches!(it.ends, End::Return(site) if site.is_switch()));
        let losses = deaths.filter(|it| it.to != Time::NEVER && !it.is_forgotten).filter_map(|span| {
            let (froze_at, known_by) = (self.unheard_since(span.from), heard_by(span.to).min(now));
            let timeout =
                self.timeouts.range(..=(known_by - froze_at + self.recovery / 4) * 6 / 5).next_back()?;
            let known_from = froze_at.max(span.worker_joined_at);
            Some(Overflow { froze_at, known_from, over_at: known_by + *timeout * 6 / 5 })
        });
        let time = losses.fold(time, |time, it| after_overflow(time, &it));
        heard_by(time).min(time.max(waits_from + longest_wait))
    }
}
