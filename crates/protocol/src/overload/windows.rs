//! How a worker shares its time among the switches.
//!
//! All windows together are [`BUDGET`] of its speed. Half is split evenly, so that no switch can shut out another. The
//! other half goes to the packets whose deadlines come first, so that packets wait about as long at every switch.
//! What those leave is split by how much traffic each switch has.

use std::time::Duration;

use ferry_wire::datagram::{Demand, Load};
use ferry_wire::{SwitchId, Time};

use super::BUDGET;
use crate::timing::Timing;

/// How often the windows are worked out while the worker is behind or some link has used up its own, and otherwise.
const SHARE_OUT_EVERY: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(10)];
/// What a switch has said counts for this long. One that has packets for this worker speaks far more often.
const DEMAND_LASTS: Duration = Duration::from_millis(100);
/// Beyond its even share, a link gets no more than this many times what it has. It keeps its window when it falls idle.
const HEADROOM: f32 = 4.0;
/// A queue this long, with what is in the windows, is no passing burst.
const OVERDUE_MS: i16 = 50;
/// In an overload each window follows its share over about this long. A link learns its window only as its packets are served,
/// and looks the latest just then. Windows that followed at once would each be large in turn, and add up to several budgets.
const SETTLES_IN: Duration = Duration::from_millis(60);
/// The search for the deadline up to which there is room ends once it is this close.
const PRECISION_MS: f32 = 0.25;

#[derive(Default)]
pub struct Windows {
    /// Whether packets wait in some switch for its window.
    pub is_any_full: bool,
    /// How late the latest of those is, with the time in the windows, and beyond what its switch has given grace for.
    late_ms: i16,
    /// What all switches together have for this worker, and how many they shed.
    pub packets: f32,
    pub shed_per_s: u32,
    /// How many they have shed since the last [`Self::take_shed`], and for how much of that time.
    shed: (f64, Duration),
    /// By the id of the switch.
    links: Vec<Link>,
    /// Zero until the first sharing.
    even_share: u32,
    shared_at: Time,
    /// Room for the links that want more than the even share.
    claims: Vec<Claim>,
}

#[derive(Clone, Default)]
struct Link {
    /// What its switch last said, and when.
    demand: Demand,
    said_at: Time,
    /// About how many packets it has lately had.
    traffic: f32,
    /// Its window beyond the even share.
    extra: f32,
}

/// A link's packets, which are taken to have come at an even rate since the oldest.
struct Claim {
    link: usize,
    packets: f32,
    age_ms: f32,
    late_ms: f32,
}

impl Claim {
    /// How many of them are later than this, and do not fit in the even share.
    fn later_than(&self, late_ms: f32, even_share: f32) -> f32 {
        (((self.late_ms - late_ms) / self.age_ms).min(1.0) * self.packets - even_share).max(0.0)
    }
}

impl Windows {
    #[inline]
    pub fn are_shared_out(&self) -> bool {
        self.even_share > 0
    }

    /// Whether some packets have waited for [`OVERDUE_MS`].
    pub fn is_any_overdue(&self) -> bool {
        self.late_ms >= OVERDUE_MS
    }

    /// The longest that a packet has waited in a switch, beyond its grace.
    pub fn longest_wait(&self) -> Duration {
        Duration::from_millis(self.late_ms.unsigned_abs().into()).saturating_sub(BUDGET)
    }

    /// The window of one switch. None until the first sharing.
    #[inline]
    pub fn of(&self, switch: SwitchId) -> Option<u32> {
        let extra = self.links.get(switch.index()).map_or(0, |link| link.extra as u32);
        self.are_shared_out().then_some(self.even_share.saturating_add(extra))
    }

    #[inline]
    pub fn handle_demand(&mut self, now: Time, from: SwitchId, demand: Demand) {
        if self.links.len() <= from.index() {
            self.links.resize(from.index() + 1, Link::default());
        }
        let link = &mut self.links[from.index()];
        // Its packets are taken to have come at an even rate, and those from before its last word have been counted.
        let (since_ns, age_ns) =
            (now.as_nanos().saturating_sub(link.said_at.as_nanos()), u64::from(demand.age_ms) * 1_000_000);
        let new_share = if since_ns > age_ns { 1.0 } else { since_ns as f32 / age_ns.max(1) as f32 };
        link.traffic += demand.packets as f32 * new_share;
        (link.demand, link.said_at) = (demand, now);
        self.is_any_full |= demand.is_waiting;
    }

    /// About how many packets the switches have shed for this worker since the last call, and for how long.
    pub fn take_shed(&mut self) -> (f64, Duration) {
        std::mem::take(&mut self.shed)
    }

    /// Works out the windows afresh, if that is due. The worker could process `packets_per_s`, and does process `throughput`.
    pub fn share_out(&mut self, now: Time, packets_per_s: f32, throughput: f32, load: Load, timing: &Timing) {
        let (since, is_behind) = (now - self.shared_at, load > Load::Light);
        if self.even_share > 0 && since < SHARE_OUT_EVERY[usize::from(!is_behind && !self.is_any_full)] {
            return;
        }
        self.shared_at = now;
        self.gather_claims(now, is_behind);
        if self.shed_per_s > 0 {
            self.shed.0 += f64::from(self.shed_per_s) * since.min(DEMAND_LASTS).as_secs_f64();
            self.shed.1 += since.min(DEMAND_LASTS);
        }
        let half = BUDGET.as_secs_f32() * packets_per_s / 2.0;
        self.even_share = ((half / f32::from(timing.fan_in)) as u32).max(1);

        let even_share = self.even_share as f32;
        let late_ms = self.lateness_that_fits(half, even_share);
        let wanted = |claim: &Claim| claim.later_than(late_ms, even_share);
        let all_wanted = self.claims.iter().map(wanted).sum::<f32>().max(f32::MIN_POSITIVE);
        let claimed = half.min(all_wanted * HEADROOM);

        // What is left follows the traffic, so that a link with a heavy flow has room for as long a burst as the others.
        // A link keeps its window when it falls idle, so no more is given out than the traffic calls for.
        let left = (half - claimed).min(BUDGET.as_secs_f32() * throughput);
        let scale = left / self.links.iter().map(|link| link.traffic).sum::<f32>().max(1.0);
        let kept = DEMAND_LASTS.div_duration_f32(DEMAND_LASTS + since);
        let step = if load >= Load::Overloaded { since.div_duration_f32(SETTLES_IN).min(1.0) } else { 1.0 };
        for link in &mut self.links {
            link.extra = link.extra * (1.0 - step) + (link.traffic * scale).floor() * step;
            link.traffic *= kept;
        }
        for claim in &self.claims {
            self.links[claim.link].extra += (wanted(claim) / all_wanted * claimed).round() * step;
        }
        // A worker that has slowed down does not wait for that.
        let all = self.links.iter().map(|link| link.extra).sum::<f32>();
        if step < 1.0 && all > half {
            self.links.iter_mut().for_each(|link| link.extra *= half / all);
        }
    }

    /// A worker with time to spare gathers its acks, so what a switch has outstanding is no claim unless packets wait there.
    /// It has then served what that switch last sent, so one that has said no more within the [`BUDGET`] has shed the rest.
    fn gather_claims(&mut self, now: Time, is_behind: bool) {
        self.claims.clear();
        (self.is_any_full, self.late_ms, self.shed_per_s, self.packets) = (false, 0, 0, 0.0);
        for (link, Link { demand, said_at, traffic, .. }) in self.links.iter_mut().enumerate() {
            if now >= *said_at + DEMAND_LASTS {
                *traffic = 0.0;
                continue;
            }
            self.is_any_full |= demand.is_waiting;
            self.late_ms = self.late_ms.max(if demand.is_waiting { demand.late_ms } else { 0 });
            self.shed_per_s = self.shed_per_s.saturating_add(demand.shed_per_s);
            self.packets += demand.packets as f32;
            if is_behind || demand.is_waiting && now < *said_at + BUDGET {
                self.claims.push(Claim {
                    link,
                    packets: demand.packets as f32,
                    age_ms: f32::from(demand.age_ms.max(1)),
                    late_ms: f32::from(demand.late_ms),
                });
            }
        }
    }

    /// The lateness beyond which the claims just fill this room, or one that takes in all of them.
    fn lateness_that_fits(&mut self, room: f32, even_share: f32) -> f32 {
        self.claims.retain(|claim| claim.packets > even_share);
        // A flood that is a moment later than the rest would take all the room, and then be left with none for as long as
        // the worker needed for that. So a link must be twice the budget later than the others to take it all.
        let spread_ms = 2e3 * BUDGET.as_secs_f32();
        self.claims
            .iter_mut()
            .for_each(|it| it.packets = it.packets.min(room * (it.age_ms / spread_ms).max(1.0) + even_share));
        let overflows =
            |late_ms| self.claims.iter().map(|it| it.later_than(late_ms, even_share)).sum::<f32>() > room;
        let mut low = self.claims.iter().map(|it| it.late_ms - it.age_ms).fold(0.0, f32::min);
        let mut high = self.claims.iter().map(|it| it.late_ms).fold(low, f32::max);
        while high - low > PRECISION_MS && overflows(low) {
            let middle = (low + high) / 2.0;
            *(if overflows(middle) { &mut low } else { &mut high }) = middle;
        }
        low
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The windows of three switches, from a worker that is behind and processes 100 packets a millisecond.
    fn windows(demands: [Demand; 3]) -> [u32; 3] {
        let config = ferry_wire::ConfigFile::default().resolve([1, 2]).unwrap();
        let timing = Timing { fan_in: 3, ..Timing::new(&ferry_wire::table::RoutingTable::new(0, config)) };
        let (mut windows, now) = (Windows::default(), Time::ZERO + DEMAND_LASTS);
        (0..).zip(demands).for_each(|(id, demand)| windows.handle_demand(now, SwitchId(id), demand));
        windows.share_out(now, 100_001.0, 100_001.0, Load::Behind, &timing);
        [0, 1, 2].map(|id| windows.of(SwitchId(id)).unwrap())
    }

    fn waiting(packets: u32, age_ms: u16, late_ms: i16) -> Demand {
        Demand { packets, age_ms, late_ms, shed_per_s: 0, is_waiting: true }
    }

    #[test]
    fn half_of_the_budget_is_even_and_half_goes_to_the_earliest_deadlines() {
        let [late, early] = [waiting(10_000, 100, 100), waiting(10_000, 30, 30)];
        assert_eq!(windows([late, early, Demand::default()]), [2000, 500, 500]);
        assert_eq!(windows([late, late, early]), [1250, 1250, 500]);
    }

    #[test]
    fn the_backlog_of_a_stall_yields_to_fresh_packets_though_it_is_older() {
        let shared = windows([waiting(90_000, 1000, -200), waiting(2000, 20, 20), Demand::default()]);
        // The search stops a few packets short of the exact line.
        assert!(matches!(shared, [500..=507, 1993..=2000, 500]), "{shared:?}");
    }

    /// The others shed by their own clocks, and keep room for 5 ms each of the worker's time, however much the liar claims.
    #[test]
    fn one_switch_cannot_talk_a_busy_worker_into_shedding_for_the_others() {
        let honest = Demand { packets: 30, age_ms: 1, late_ms: 1, ..Demand::default() };
        assert_eq!(windows([waiting(1_000_000, 2000, 1000), honest, honest]), [2000, 500, 500]);
    }
}
