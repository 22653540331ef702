//! One seat for each flow that should be open. A seat's position says how busy its flow is and how
//! soon it ends, and a new flow takes over the seat of the one that it replaces.

use std::collections::VecDeque;
use std::ops::Range;

use rand::Rng;

use super::zipf::Zipf;
use crate::check::{Expected, FlowId, ShardId};

const NOBODY: u32 = u32::MAX;
/// The flows in the quietest seat end this many times as often as those in the busiest. In between,
/// rates fall as one over the distance, which gives lifetimes a heavy tail.
const CHURN_RANGE: f64 = 1000.0;

/// The elephants' seats come first, then the idle flows', then the rest from the busiest down.
pub struct Seats {
    shard: ShardId,
    elephants: u32,
    first_busy: u32,
    flows: Vec<u32>,
    /// By flow.
    seats: Vec<u32>,
    /// May list seats that have since been taken, or removed.
    vacated: VecDeque<u32>,
    busy: Zipf,
    /// The number of ranks and the skew that `busy` was made for.
    shape: (u32, f64),
    share: f64,
    /// Seats from here on are still to be shuffled.
    unshuffled: u32,
}

impl Seats {
    /// Has no seats yet.
    pub fn new(elephants: u32, idle: u32, expected: &Expected, shard: ShardId) -> Self {
        Self {
            shard,
            elephants,
            first_busy: elephants + idle,
            flows: expected.for_each_flow(),
            seats: expected.for_each_flow(),
            vacated: VecDeque::new(),
            busy: Zipf::new(1, 0.0),
            shape: (0, 0.0),
            share: 0.0,
            unshuffled: NOBODY,
        }
    }

    pub fn len(&self) -> u32 {
        self.flows.len() as u32
    }

    pub fn elephants(&self) -> Range<u32> {
        0..self.elephants
    }

    /// How many seats there must be for `flows`: one at least is neither an elephant's nor idle.
    pub fn needed(&self, flows: u32) -> u32 {
        flows.max(self.first_busy + 1)
    }

    /// This shard's share of the packets of all flows but the elephants.
    pub fn share(&self) -> f64 {
        self.share
    }

    /// Spreads packets over the seats. All shards give the same `busy_in_all`.
    pub fn shape(&mut self, busy_in_all: f64, skew: f64) {
        let shape = (self.len().saturating_sub(self.first_busy).max(1), skew);
        if shape != self.shape {
            let ranks_each = (busy_in_all / f64::from(self.shard.count)).ceil() as u32;
            (self.busy, self.shape) = (Zipf::dealt(shape.0, skew, self.shard), shape);
            self.share = Zipf::share(ranks_each, skew, self.shard);
        }
    }

    #[inline]
    pub fn flow(&self, seat: u32) -> Option<FlowId> {
        self.flows.get(seat as usize).filter(|&&flow| flow != NOBODY).map(|&flow| FlowId(flow))
    }

    #[inline]
    pub fn prefetch(&self, seat: u32) {
        ferry_flows::prefetch::distant(&self.flows, seat as usize);
    }

    #[inline]
    pub fn prefetch_seat_of(&self, flow: FlowId) {
        ferry_flows::prefetch::distant(&self.seats, flow.0 as usize);
    }

    #[inline]
    pub fn draw_busy(&self, rng: &mut impl Rng) -> u32 {
        self.first_busy + self.busy.draw(rng)
    }

    pub fn draw_evenly(&self, rng: &mut impl Rng) -> u32 {
        rng.random_range(self.first_busy..self.needed(self.len()))
    }

    /// A seat whose flow should end.
    pub fn draw_ending(&self, rng: &mut impl Rng) -> u32 {
        let busy = self.needed(self.len()) - self.first_busy;
        let rate = (CHURN_RANGE.log2() * rng.random::<f64>()).exp2();
        let from_the_end = (rate - 1.0) / (CHURN_RANGE - 1.0) * f64::from(busy);
        self.first_busy + (busy - 1).saturating_sub(from_the_end as u32)
    }

    /// Adds an empty seat, which the caller fills.
    pub fn add(&mut self) -> u32 {
        self.flows.push(NOBODY);
        self.len() - 1
    }

    /// Removes the last seat, and returns the flow that had it.
    pub fn remove(&mut self) -> Option<FlowId> {
        let flow = self.flow(self.len() - 1).inspect(|&flow| _ = self.unseat(flow));
        self.flows.pop();
        flow
    }

    pub fn seat(&mut self, seat: u32, flow: FlowId) {
        if self.seats.len() <= flow.0 as usize {
            self.seats.resize(flow.0 as usize + 1, NOBODY);
        }
        (self.flows[seat as usize], self.seats[flow.0 as usize]) = (flow.0, seat);
    }

    /// Returns the seat that the flow had. The caller fills it, or leaves it vacant.
    pub fn unseat(&mut self, flow: FlowId) -> Option<u32> {
        let seat = std::mem::replace(self.seats.get_mut(flow.0 as usize)?, NOBODY);
        *self.flows.get_mut(seat as usize)? = NOBODY;
        Some(seat)
    }

    pub fn leave_vacant(&mut self, seat: u32) {
        self.vacated.push_back(seat);
    }

    pub fn has_vacancy(&self) -> bool {
        !self.vacated.is_empty()
    }

    pub fn take_vacant(&mut self) -> Option<u32> {
        std::iter::from_fn(|| self.vacated.pop_front())
            .find(|&seat| self.flows.get(seat as usize) == Some(&NOBODY))
    }

    pub fn begin_shuffle(&mut self) {
        self.unshuffled = self.first_busy;
    }

    /// Goes on with a shuffle. It starts from the busiest seat, so most packets move at once.
    pub fn shuffle(&mut self, steps: u32, rng: &mut impl Rng) {
        let end = self.unshuffled.saturating_add(steps);
        for seat in self.unshuffled..end.min(self.len()) {
            let other = rng.random_range(seat..self.len());
            if let (Some(ours), Some(theirs)) = (self.flow(seat), self.flow(other)) {
                self.seat(seat, theirs);
                self.seat(other, ours);
            }
        }
        self.unshuffled = if end < self.len() { end } else { NOBODY };
    }
}
