//! Who had a port in a stretch of time, and whether the logs leave any doubt of that.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use ferry_wire::SlotId;
use ferry_wire::survey::Ends;
use ferry_wire::tenant::FORGOTTEN_NAME;
use serde::{Deserialize, Serialize};

use super::forwards::Forwarding;
use super::history::{Change, History, SlotHistory};
use super::window::Window;

/// How far on each side of the time asked about we look for candidates, if nobody has vouched for a host's clock.
const UNKNOWN_CLOCK_MARGIN: Duration = Duration::from_secs(5);
/// For how long after an inheritance a dead owner's flow is named too, if its log does not say when it woke.
const DOUBT: Duration = Duration::from_secs(120);
/// A worker that can send keeps a translated packet no longer than this: six seconds for a move's order, and five for a slow link.
const LONGEST_QUEUED: Duration = Duration::from_secs(11);
/// A clock may be wrong for so long before its time service notices. systemd-timesyncd asks every 2,048 s at the least.
const LONGEST_POLL: Duration = Duration::from_secs(2100);
/// A flow whose first packet a move takes along is logged again by then.
const REPEATED_WITHIN: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// The flow that had the port for the longest part of the time, if the clocks were right.
    pub holding: Option<Holding>,
    /// Every flow that may have had it, given how wrong the clocks may have been. The likeliest is first.
    #[serde(default)]
    pub candidates: Vec<Holding>,
    /// Flows that had died with their owner, and to which a packet of that time may yet belong. A successor hands out a
    /// port at once, while its old server may still be sending, and an owner that was only frozen may send once more.
    /// So may a worker that has just ended a flow whose packets wait for a link.
    pub dead: Vec<Holding>,
    /// If the port was a VIP or a forward, the backends that it had led to by then. The latest is first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forwards: Vec<Forwarding>,
    /// If there are any, the port may have changed hands in them, and `holding` is only the last that is known.
    pub gaps: Vec<Gap>,
    /// Why some of those are gaps, though a log has lines for them.
    pub doubts: BTreeSet<Doubt>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// The file has no sums, so any digit in it may have changed.
    NoSums,
    /// Nobody has said how wrong its host's clock may have been.
    UnknownClock,
    /// That clock was stepped, and nobody can say on which side of the step it was right.
    SteppedClock,
    /// The answer turns on less time than the clocks may have been wrong by.
    CloseCall,
    /// More than one flow had the port in the time asked about.
    SeveralFlows,
    /// The port was a VIP or a forward, whose connections are not logged.
    Forwarded,
    /// The logs are of several tiers, and do not show which of them has the port.
    SeveralTiers,
}

impl Verdict {
    /// Whether `holding` is the whole answer, whatever the logs lack and however wrong the clocks were.
    pub fn is_certain(&self) -> bool {
        self.gaps.is_empty() && self.dead.is_empty() && self.doubts.is_empty()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holding {
    pub flow: Ends,
    /// None if the logs do not have its opening.
    #[serde(with = "humantime_serde")]
    pub from: Option<SystemTime>,
    #[serde(with = "humantime_serde")]
    pub until: Option<SystemTime>,
    pub ending: Ending,
}

impl Holding {
    /// For how many nanoseconds of the window it had the port. It is negative, by their distance, if they do not meet.
    fn overlap_ns(&self, window: Window) -> i128 {
        let nanos = |time: SystemTime| {
            time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos() as i128
        };
        let from = self.from.map_or(window.from, |from| from.max(window.from));
        // It no longer has the port at `until`.
        let until =
            self.until.map_or(nanos(window.until), |until| (nanos(until) - 1).min(nanos(window.until)));
        until - nanos(from)
    }

    fn surely_meets(&self, window: Window, clock_error: Duration) -> bool {
        self.from.is_none_or(|from| from + clock_error <= window.until)
            && self.until.is_none_or(|until| window.from + clock_error < until)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// The flow had ended, and the port was free.
    Freed,
    /// `until` is when a successor took the slot.
    OwnerDied,
    /// The flow lives on, or the logs do not have its end.
    Unknown,
}

/// A stretch of time for which no log speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap {
    #[serde(with = "humantime_serde")]
    pub from: SystemTime,
    #[serde(with = "humantime_serde")]
    pub until: SystemTime,
}

impl History {
    /// The last line about the port, or else the first: its time, and the slot that it names.
    fn home_at(&self, time: SystemTime) -> Option<(SystemTime, SlotId)> {
        self.homes.range(..=time).next_back().or(self.homes.first_key_value()).map(|(&at, &slot)| (at, slot))
    }

    fn slot_at(&self, time: SystemTime) -> Option<&SlotHistory> {
        self.slots.get(&self.home_at(time)?.1)
    }

    /// The slots that the port may be in. Once another history has begun, that is any of them.
    fn suspects(&self, time: SystemTime) -> Range<u32> {
        let is_current = |&(named, _): &(SystemTime, SlotId)| {
            let between = |at| named.min(time) < at && at <= named.max(time);
            !self.firsts.values().any(|&(at, empty)| empty && between(at))
        };
        let home = self.home_at(time).filter(is_current);
        home.map_or(0..self.slots_in_tier, |(_, slot)| slot.0..slot.0.saturating_add(1))
    }

    /// Who had the port in this window.
    pub fn during(&self, window: Window) -> Verdict {
        let unheard_of = SlotHistory::default();
        let suspects: BTreeSet<_> = self.suspects(window.from).chain(self.suspects(window.until)).collect();
        let suspects = suspects.iter().map(|&slot| self.slots.get(&SlotId(slot)).unwrap_or(&unheard_of));
        let stepped_by = self.largest_step_near(window);
        let clock_error =
            suspects.clone().map(|slot| slot.clock_error).max().unwrap_or_default() + stepped_by;
        // The owners' clocks may have shown any of these times during the window.
        let shown = window.widened(clock_error);
        let mut candidates = self.holdings(shown, window);
        let is_sure = matches!(candidates[..], [only] if only.surely_meets(window, clock_error));

        let (mut gaps, mut doubts) = (Vec::new(), BTreeSet::new());
        for slot in suspects {
            let (known, until) = match self.first_listed_after(shown.from) {
                Some(listed) => (shown.from, listed.max(shown.until)),
                None => (slot.known_at(self.last_known(shown), shown.from), shown.until),
            };
            gaps.extend(slot.gaps(known, until));
            let deaths = slot.succeeded.iter().filter(|&&at| slot.has_late_packets(at, window));
            gaps.extend(deaths.flat_map(|&at| self.gaps_before_death(slot, at)));
            let changes = self.changes.iter().map(|(at, _)| at).chain(&slot.emptied);
            let changed = changes.clone().any(|&at| shown.from < at && at <= shown.until);
            let why = if candidates.iter().filter(|it| it.overlap_ns(window) >= 0).count() > 1 {
                Doubt::SeveralFlows
            } else {
                Doubt::CloseCall
            };
            let unsure = (changed && !is_sure).then_some((Gap { from: shown.from, until: shown.until }, why));
            for (gap, why) in slot.doubts(known, until).chain(unsure).chain(self.unordered(
                slot,
                shown,
                slot.clock_error + stepped_by,
            )) {
                gaps.push(gap);
                doubts.insert(why);
            }
        }
        // Any worker may have served it as a forward, before the owner of its slot had heard of that.
        let is_covered = |slot| self.slots.get(&SlotId(slot)).is_some_and(|it| it.covers(shown));
        if candidates.is_empty() && gaps.is_empty() && !(0..self.slots_in_tier).all(is_covered) {
            gaps.push(Gap { from: shown.from, until: shown.until });
        }
        if doubts.contains(&Doubt::UnknownClock) {
            candidates = self.holdings(shown.widened(UNKNOWN_CLOCK_MARGIN), window);
        }
        if self.mixed.iter().any(|it| it.from <= shown.until && shown.from <= it.until) {
            gaps.push(Gap { from: shown.from, until: shown.until });
            doubts.insert(Doubt::SeveralTiers);
        }
        if self.slots_in_tier == 0 {
            gaps.push(Gap { from: SystemTime::UNIX_EPOCH, until: shown.until });
        }
        let forwards =
            self.forwardings(shown).inspect(|_| _ = doubts.insert(Doubt::Forwarded)).unwrap_or_default();
        let holding = candidates.first().copied().filter(|likeliest| likeliest.overlap_ns(window) >= 0);
        Verdict { holding, candidates, dead: self.dead_during(window), forwards, gaps: merge(gaps), doubts }
    }

    /// A step shows that a clock was wrong by its size on one side of it, whatever its time service said. That host may have had
    /// the port's slot by another of its files, so any host's step counts.
    fn largest_step_near(&self, window: Window) -> Duration {
        let near = window.widened(LONGEST_POLL);
        let steps = self.steps.iter().filter(|step| step.from <= near.until && near.from <= step.until);
        steps.filter_map(|step| step.until.duration_since(step.from).ok()).max().unwrap_or_default()
    }

    /// All that had the port at some moment of `within`, in the order of how well they fit `asked`.
    fn holdings(&self, within: Window, asked: Window) -> Vec<Holding> {
        let changes =
            self.changes.iter().map(|&(at, _)| at).filter(|&at| within.from < at && at <= within.until);
        let mut holdings: Vec<_> =
            [within.from].into_iter().chain(changes).filter_map(|at| self.holding_at(at)).collect();
        holdings.dedup();
        holdings.sort_by_key(|holding| -holding.overlap_ns(asked));
        holdings
    }

    /// The moment from which the logs must be whole, to show who had the port as this window began.
    fn last_known(&self, window: Window) -> Option<SystemTime> {
        let (earlier, later) =
            self.changes.split_at(self.changes.partition_point(|&(at, _)| at <= window.from));
        match (self.holding_at(window.from), later.first()) {
            // A holder is known only as of its own opening or listing. If another flow has freed the port since, lines are missing.
            (Some(_), _) => {
                let named =
                    earlier.iter().rfind(|(_, it)| matches!(it, Change::Opened(_) | Change::StillOpen(_)));
                named.map(|&(at, _)| at)
            }
            // Whoever had it before this opening would have freed it in between.
            (None, Some(&(at, Change::Opened(_)))) if at <= window.until && !self.is_emptied(window) => {
                Some(window.from)
            }
            (None, _) => earlier.last().map(|&(at, _)| at),
        }
    }

    /// When a flow that is older than the logs is first listed, if that is after this time. It has had the port for as
    /// long as the logs are whole before then, or they would have its opening.
    fn first_listed_after(&self, time: SystemTime) -> Option<SystemTime> {
        let &(listed, Change::StillOpen(flow)) = self.changes.first()? else { return None };
        // By a wrong clock, its opening may seem to come later.
        let is_opened =
            self.changes.iter().any(|&(_, it)| matches!(it, Change::Opened(it) if is_about(flow, it)));
        (time < listed && !is_opened && self.holding_at(time).is_some()).then_some(listed)
    }

    /// What the logs lack to show which flow died with the slot's owner. A file that ends before the failover may be a copy that
    /// was taken too early. So the time between is a gap, unless some line says that the owner's life or its file ended there.
    fn gaps_before_death(&self, slot: &SlotHistory, succeeded: SystemTime) -> Vec<Gap> {
        let before = Window::instant(succeeded - Duration::from_nanos(1));
        let ends = slot.covered.iter().filter(|&&(from, _)| from < succeeded).map(|&(_, until)| until);
        let is_last = |&end: &SystemTime| {
            slot.unaware.iter().any(|&(lease_ended, _)| lease_ended == end)
                || slot
                    .file_ends
                    .iter()
                    .any(|(at, last_line)| *at == end && self.last_lines.contains(last_line))
        };
        let died = ends.max().filter(is_last).map_or(succeeded, |end| end.min(succeeded));
        slot.gaps(slot.known_at(self.last_known(before), before.from), died)
    }

    fn is_emptied(&self, Window { from, until }: Window) -> bool {
        self.slot_at(until).is_some_and(|slot| slot.emptied.iter().any(|&at| from < at && at <= until))
    }

    /// Whether a change that matters came so soon after a move that it may have been before one that the source wrote.
    fn unordered(&self, slot: &SlotHistory, window: Window, clock_error: Duration) -> Option<(Gap, Doubt)> {
        // A new owner that repeats the last one's line about a flow changes nothing.
        let is_repeat = |position: usize, at: SystemTime, flow| {
            let last = position.checked_sub(1).map(|it| self.changes[it]);
            last.is_some_and(|(opened_at, it)| it == Change::Opened(flow) && at < opened_at + REPEATED_WITHIN)
        };
        let changes = self.changes.iter().enumerate().filter_map(|(position, &(at, change))| {
            (!matches!(change, Change::StillOpen(flow) if is_repeat(position, at, flow))).then_some(at)
        });
        let first = changes.clone().rfind(|&at| at <= window.from).unwrap_or(window.from);
        let changes = changes.filter(|&at| first <= at && at <= window.until);
        let mut moves = slot.taken.iter().map(|&from| Gap { from, until: from + clock_error * 2 });
        let gap = moves.find(|gap| changes.clone().any(|at| gap.from <= at && at < gap.until))?;
        Some((gap, Doubt::CloseCall))
    }

    fn dead_during(&self, window: Window) -> Vec<Holding> {
        let Some(slot) = self.slot_at(window.until) else { return Vec::new() };
        let in_doubt = |&&emptied: &&SystemTime| slot.has_late_packets(emptied, window);
        let just_before = |&emptied: &SystemTime| self.holding_at(emptied - Duration::from_nanos(1));
        let cut_short =
            self.cut_short.iter().filter(|&&at| at <= window.until && window.from < at + LONGEST_QUEUED);
        slot.emptied.iter().filter(in_doubt).chain(cut_short).filter_map(just_before).collect()
    }

    fn holding_at(&self, time: SystemTime) -> Option<Holding> {
        let emptied = self.slot_at(time).into_iter().flat_map(|slot| &slot.emptied);
        let mut changes: Vec<_> =
            emptied.map(|&at| (at, Change::Emptied)).chain(self.changes.iter().copied()).collect();
        changes.sort_by_key(|&(at, _)| at);
        let (earlier, later) = changes.split_at(changes.partition_point(|&(at, _)| at <= time));

        let mut holder = None;
        for &(at, change) in earlier {
            match change {
                Change::Opened(flow) => holder = Some((flow, Some(at))),
                Change::StillOpen(flow) => {
                    holder = holder.filter(|holder| is_about(flow, holder.0)).or(Some((flow, None)))
                }
                Change::Freed(flow) => _ = holder.take_if(|holder| is_about(flow, holder.0)),
                Change::Emptied => holder = None,
            }
        }
        let (flow, from) = match (holder, later.first()) {
            (Some(holder), _) => holder,
            // It is older than the logs.
            (None, Some(&(_, Change::Freed(flow) | Change::StillOpen(flow)))) if earlier.is_empty() => {
                (flow, None)
            }
            (None, _) => return None,
        };
        let end = later.iter().find_map(|&(at, change)| match change {
            Change::Freed(freed) => is_about(freed, flow).then_some((Some(at), Ending::Freed)),
            Change::Emptied => Some((Some(at), Ending::OwnerDied)),
            Change::StillOpen(listed) if is_about(listed, flow) => None,
            Change::Opened(_) | Change::StillOpen(_) => Some((None, Ending::Unknown)),
        });
        let (until, ending) = end.unwrap_or((None, Ending::Unknown));
        Some(Holding { flow, from, until, ending })
    }
}

impl SlotHistory {
    /// Whether the flows that died when it was `emptied` may have had packets in this window.
    fn has_late_packets(&self, emptied: SystemTime, window: Window) -> bool {
        let was_unaware = |&(from, until): &(SystemTime, SystemTime)| from <= emptied && window.from <= until;
        emptied <= window.until && (window.from < emptied + DOUBT || self.unaware.iter().any(was_unaware))
    }

    /// The last moment at which the port's state is known.
    fn known_at(&self, changed: Option<SystemTime>, time: SystemTime) -> SystemTime {
        let emptied = self.emptied.iter().copied().filter(|&at| at <= time).max();
        changed.max(emptied).unwrap_or(SystemTime::UNIX_EPOCH)
    }

    fn doubts(&self, known: SystemTime, time: SystemTime) -> impl Iterator<Item = (Gap, Doubt)> {
        let matters = self.doubted.iter().filter(move |(gap, _)| gap.from <= time && known < gap.until);
        matters.map(move |&(Gap { from, until }, why)| (Gap { from, until: until.min(time) }, why))
    }

    fn covers(&self, window: Window) -> bool {
        self.covered.iter().any(|&(from, until)| from <= window.from && window.from <= until)
            && self.gaps(window.from, window.until).is_empty()
    }

    /// What is not covered between the two.
    fn gaps(&self, mut known: SystemTime, time: SystemTime) -> Vec<Gap> {
        let mut covered: Vec<_> = self.covered.iter().copied().filter(|&(from, _)| from <= time).collect();
        covered.sort_unstable();
        let mut gaps = Vec::new();
        for (from, until) in covered.into_iter().chain([(time, time)]) {
            gaps.extend((known < from).then_some(Gap { from: known, until: from }));
            known = known.max(until);
        }
        gaps
    }
}

/// Whether a `later` line is about this flow. A flow may outlive the memory of its tenant's name, and a worker of
/// format 7 does not say that a flow is from a backend.
fn is_about(later: Ends, flow: Ends) -> bool {
    let is_forgotten = later.tenant.as_deref() == Some(FORGOTTEN_NAME) && flow.tenant.is_some();
    flow == Ends {
        tenant: if is_forgotten { flow.tenant } else { later.tenant },
        from_backend: flow.from_backend,
        ..later
    }
}

fn merge(mut gaps: Vec<Gap>) -> Vec<Gap> {
    gaps.sort_unstable();
    gaps.dedup_by(|next, last| {
        let overlaps = next.from <= last.until;
        last.until = if overlaps { last.until.max(next.until) } else { last.until };
        overlaps
    });
    gaps
}
