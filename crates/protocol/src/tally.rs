//! Counts by reason.

use std::collections::BTreeMap;

use crate::Counter;

#[derive(Default)]
pub struct Tally(BTreeMap<&'static str, u64>);

impl Tally {
    #[cold]
    pub fn count(&mut self, reason: &'static str) {
        *self.0.entry(reason).or_default() += 1;
    }

    pub fn get(&self, reason: &str) -> u64 {
        self.0.get(reason).copied().unwrap_or(0)
    }

    pub fn counters(&self, name: &'static str) -> impl Iterator<Item = Counter> {
        self.0.iter().map(move |(&reason, &value)| Counter { name, reason: Some(reason), value })
    }
}
