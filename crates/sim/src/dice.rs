//! Chance, drawn from a seed.

use std::time::Duration;

pub struct Dice(fastrand::Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed))
    }

    /// Dice of its own for one part of a run, so that a change to another part leaves its draws alone.
    pub fn fork(&mut self) -> Self {
        Self(self.0.fork())
    }

    pub fn any(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.u64(..bound as u64) as usize
    }

    pub fn percent(&mut self, percent: u8) -> bool {
        self.0.u8(..100) < percent
    }

    pub fn pick<T: Clone>(&mut self, from: &[T]) -> T {
        from[self.below(from.len())].clone()
    }

    /// Each with even odds, and at least one.
    pub fn some<T: Clone>(&mut self, from: &[T]) -> Vec<T> {
        let surely = self.below(from.len());
        let chosen = from.iter().enumerate().filter(|&(index, _)| index == surely || self.percent(50));
        chosen.map(|(_, item)| item.clone()).collect()
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.0.u64(..=most.as_nanos() as u64))
    }

    /// Every order of magnitude between the two is as likely as any other.
    pub fn spread(&mut self, least: Duration, most: Duration) -> Duration {
        let doublings = (most.as_nanos() / least.as_nanos()).ilog2();
        let floor = least * (1 << self.0.u32(..=doublings));
        floor + self.up_to(floor.min(most - floor))
    }
}
