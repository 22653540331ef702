//! A quantity over the course of the measured traffic. Those of several threads or hosts add up, on no common clock.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A value for each step since the start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Series(pub Vec<u64>);

impl Series {
    pub const STEP: Duration = Duration::from_millis(100);

    /// Whether this step has no value yet.
    pub fn lacks(&self, elapsed: Duration) -> bool {
        self.0.len() <= step(elapsed)
    }

    /// Steps that were missed get the same value.
    pub fn note(&mut self, elapsed: Duration, value: u64) {
        self.0.resize(self.0.len().max(step(elapsed) + 1), value);
    }

    pub fn add(&mut self, other: &Self) {
        self.0 = (0..self.0.len().max(other.0.len())).map(|step| self.at(step) + other.at(step)).collect();
    }

    /// After its end, its last value.
    pub fn at(&self, step: usize) -> u64 {
        self.0.get(step).or(self.0.last()).copied().unwrap_or(0)
    }

    /// The first step with the highest value.
    pub fn peak(&self) -> usize {
        (0..self.0.len()).rev().max_by_key(|&step| self.0[step]).unwrap_or(0)
    }
}

fn step(elapsed: Duration) -> usize {
    (elapsed.as_nanos() / Series::STEP.as_nanos()) as usize
}
