//! How a switch that is [short of time](crate::overload::shortage) sheds an overloaded link's excess as it arrives.
//!
//! It begins only once the link has shown an overload, by packets that are overdue, and ends with that. Meanwhile a packet that finds the window
//! full may wait only as far as others should be shed before it. So the heaviest senders' packets are never copied, a light
//! sender's wait as usual, and the queue stays so short that the link is back to normal as soon as the excess has gone.

use std::time::Duration;

use ferry_wire::datagram::Demand;
use ferry_wire::{Network, Time};

use super::{Admission, Backlog, DEADLINE, LONGEST_DEADLINE, NEW, OPEN, SHORTEST_DEADLINE, grace_for};
use crate::overload::BUDGET;
use crate::overload::arrivals::Arrivals;
use crate::overload::queue::{Sender, Waiting};
use crate::overload::shortage::{Allowance, Shortage};
use crate::timing::{LONG_STALL, STALL};

/// It ends this long after the link has last shed this part of its packets. On a full host a switch may wait for a good part of
/// that time for its turn. A few packets must not prolong it, since with no queue any short delay sheds some.
pub const LASTS: Duration = LONG_STALL;
const LEAST_SHED_DIVISOR: u32 = 16;
/// A worker that has said that it is behind may take this long to come to one link's packets, if the switches leave it little
/// of a core. To take that for a stall, and queue its packets, would leave it less still. A dead one's successor begins later.
const LONGEST_SILENCE: Duration = Duration::from_millis(750);
/// A link counts as overloaded for this long after it has shed a packet from its queue.
const SHED_WITHIN: Duration = STALL.saturating_mul(2);
/// A turn sheds no more than so many of the packets that were already waiting.
pub const PACKETS_PER_TURN: u32 = 32_768;
/// The lightest sender's packets may wait there for this much longer than the heaviest one's.
const LEEWAY: Duration = Duration::from_millis(150);

/// A window is 30 ms of a whole core, and a worker on a full host gets a small part of one. So while its packets take longer than
/// this, the link gives up more and more of its window, down to a third. It takes that back more slowly.
const LONGEST_DELAY: Duration = Duration::from_millis(100);
const MOST_WITHHELD: f32 = 2.0 / 3.0;
const WITHHOLDS_PER_S: [f32; 2] = [-1.0, 3.0];

#[derive(Default)]
pub struct Early {
    /// For the stalls of either end.
    stalls: Allowance,
    reviewed_at: Time,
    began_at: Time,
    until: Time,
    /// How many packets have come since that was last put off, and how many have been shed.
    offered: u32,
    shed: u32,
    arrivals: Option<Box<Arrivals>>,
    /// The part of the window that it leaves unused, and when that was last changed.
    withheld: (f32, Time),
}

impl Early {
    pub(super) fn is_on(&self, now: Time) -> bool {
        now < self.until
    }

    /// Whether it knows anything that matters.
    pub(super) fn is_needed(&self, now: Time) -> bool {
        self.is_on(now) || now < self.reviewed_at + LASTS
    }
}

/// Decides, for one batch, which of a link's new packets go on.
pub struct Gate<'a> {
    arrivals: &'a mut Arrivals,
    offered: &'a mut u32,
    now: Time,
    window: f32,
    /// By how many the link's packets exceed its window.
    excess: i64,
    /// Whether packets from before still wait. Most will be shed, so they must not take the room of lighter senders.
    has_old_queue: bool,
}

impl Gate<'_> {
    /// Is shown the batch first: how many packets it has, and the sender of the one at any position.
    #[inline]
    pub fn note(&mut self, packets: u32, sender_at: impl FnMut(u32) -> (Sender, Network)) {
        *self.offered += packets;
        self.arrivals.note(self.now, packets, sender_at);
    }

    /// Whether so many packets all go on, since they fit the window or cannot be ranked yet.
    #[inline]
    pub fn passes_all(&self, packets: u32) -> bool {
        self.excess + i64::from(packets) <= 0 || !self.arrivals.is_counted()
    }

    /// False if the packet is to be shed.
    #[inline]
    pub fn passes(&mut self, network: Network, sender: impl FnOnce() -> Sender) -> bool {
        // A packet that half of the others should be shed before may wait behind a window's worth.
        let passes = self.excess < 0 || {
            let heavier = self.arrivals.heavier(sender(), network);
            heavier > 0.0
                && (self.has_old_queue || self.excess as f32 * (1.0 - heavier) < self.window * heavier)
        };
        self.excess += i64::from(passes);
        passes
    }
}

impl Backlog {
    /// What the link would say if it had kept all its packets until their deadlines.
    #[cold]
    pub(super) fn demand_of_full_queue(&self, outstanding: u32) -> Demand {
        let age_ms = (BUDGET + DEADLINE).as_millis() as u16;
        let shed = (self.shed_per_s as f32 * DEADLINE.as_secs_f32()) as u32;
        Demand {
            packets: outstanding + self.lanes.packets() + shed,
            age_ms,
            late_ms: age_ms.cast_signed(),
            shed_per_s: self.shed_per_s,
            is_waiting: true,
        }
    }
}

impl Admission {
    /// Whether a link with so many packets `outstanding` may have a backlog, and so needs a [review](Self::review).
    #[inline]
    pub fn may_lag(&self, now: Time, outstanding: u32) -> bool {
        self.waiting_bytes > 0 || outstanding > self.window || now >= self.heard_at + STALL
    }

    /// Begins to shed early if it should, and returns whether the link does. Its `oldest` packet, numbered or not, arrived then,
    /// and it last `took_over` another link's then. Its worker `shares_host` with the switch, or is on another.
    pub fn review(
        &mut self,
        now: Time,
        (shortage, shares_host): (&Shortage, bool),
        outstanding: u32,
        [oldest, took_over]: [Time; 2],
    ) -> bool {
        let (age, is_full) = (now - oldest, self.waiting_bytes > 0 || outstanding > self.window);
        if age < STALL && self.backlog.is_none() {
            return false;
        }
        let is_heard = now < self.heard_at + LONGEST_SILENCE;
        let is_starved = is_heard && self.is_behind() && shortage.is_short();
        // A worker that waits for this switch's core may run out of packets whenever it runs. If one on another host has
        // time to spare, old packets show only a slow path or a slow switch, and the window is stretched for those.
        let may_be_full = shares_host || self.is_behind();
        let silence = if is_starved { Duration::ZERO } else { now - self.heard_at.max(oldest) };
        let Backlog { lanes, early, .. } = &mut **self.backlog.get_or_insert_default();
        let mut allowed = early.stalls.left(now).max(shortage.allowance(now));
        allowed = allowed.max(grace_for(if silence >= LONG_STALL { age } else { silence }));
        if took_over >= std::mem::replace(&mut early.reviewed_at, now) {
            allowed = allowed.max(self.credit.grace);
        }
        early.stalls = Allowance::new(now, allowed.min(grace_for(age) + STALL));
        // The deadlines may never pass by themselves, since they take each long wait for a core for a stall.
        let is_overloaded = lanes.shed_at().is_some_and(|at| at >= early.until && now < at + SHED_WITHIN)
            || may_be_full && is_full && age > BUDGET + LONGEST_DEADLINE + allowed;
        if !early.is_on(now) && is_overloaded && is_heard && silence < STALL && shortage.is_short() {
            early.arrivals = Some(Arrivals::new(now).into());
            (early.began_at, early.until, early.offered, early.shed) = (now, now + LASTS, 0, 0);
        }
        early.is_on(now) && is_heard
    }

    /// For a link that sheds early, and still has a queue. Sheds so many of that at `most`, shows each to `shed` with its reason,
    /// and returns how many.
    pub fn shed_overdue(
        &mut self,
        now: Time,
        shortage: &Shortage,
        most: u32,
        mut shed: impl FnMut(&Waiting, &'static str),
    ) -> u32 {
        let Some(mut arrivals) =
            self.backlog.as_mut().and_then(|it| it.early.arrivals.take_if(|it| it.is_counted()))
        else {
            return 0;
        };
        let mut counts = [0, 0];
        self.give_up_oldest(|it| {
            let leeway_ns = LEEWAY.as_nanos() as f32 * arrivals.heavier(it.sender, it.side).sqrt();
            let deadline = it.unread_for + SHORTEST_DEADLINE + Duration::from_nanos(leeway_ns as u64);
            let is_shed = now - it.arrived_at >= deadline && counts[0] + counts[1] < most;
            if is_shed {
                shed(it, if it.sender.is_syn() { NEW } else { OPEN });
                counts[usize::from(!it.sender.is_syn())] += 1;
            }
            is_shed
        });
        self.backlog.get_or_insert_default().early.arrivals = Some(arrivals);
        self.note_shed_early(now, shortage, counts);
        counts[0] + counts[1]
    }

    /// None unless it sheds early. The link has so many packets `outstanding`, and the oldest that its worker has yet to process
    /// was `accepted` then.
    pub fn gate(&mut self, now: Time, outstanding: u32, accepted: Time) -> Option<Gate<'_>> {
        let is_heard = now < self.heard_at + LONGEST_SILENCE;
        let Backlog { lanes, early, .. } =
            self.backlog.as_deref_mut().filter(|it| is_heard && it.early.is_on(now))?;
        let (withheld, changed_at) = early.withheld;
        let change = WITHHOLDS_PER_S[usize::from(now - accepted > LONGEST_DELAY)]
            * (now - changed_at).min(STALL).as_secs_f32();
        early.withheld = ((withheld + change).clamp(0.0, MOST_WITHHELD), now);
        let window = (self.window as f32 * (1.0 - early.withheld.0)).ceil();
        let excess = i64::from(outstanding + self.held + lanes.packets()) - window as i64;
        let has_old_queue =
            lanes.front().is_some_and(|it| it.arrived_at + it.unread_for <= early.began_at + STALL);
        Some(Gate {
            arrivals: early.arrivals.as_mut()?,
            offered: &mut early.offered,
            now,
            window,
            excess,
            has_old_queue,
        })
    }

    /// It has shed so many SYNs and other packets. That it now has time to spare is no reason to go back to a queue.
    pub fn note_shed_early(&mut self, now: Time, shortage: &Shortage, [syns, others]: [u32; 2]) {
        let goes_on = shortage.is_short() || self.is_overloaded();
        self.measure(now);
        if let Some(backlog) = self.backlog.as_mut().filter(|_| syns + others > 0) {
            backlog.shed.0 += syns + others;
            backlog.lanes.note_shed(now, syns, others);
            let early = &mut backlog.early;
            early.shed += syns + others;
            if goes_on && early.shed >= early.offered / LEAST_SHED_DIVISOR {
                (early.until, early.offered, early.shed) = (now + LASTS, 0, 0);
            }
        }
    }
}
