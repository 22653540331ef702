//! Counts by reason, and their report to the coordinators.

use std::collections::BTreeMap;

use ferry_wire::Time;
use ferry_wire::api::Fate;
use ferry_wire::message::{DISCARD_WINDOW, News};

use crate::Counter;

#[derive(Default)]
pub struct Tally(BTreeMap<&'static str, u64>);

impl Tally {
    #[cold]
    pub fn count(&mut self, reason: &'static str) {
        self.add(reason, 1);
    }

    pub fn add(&mut self, reason: &'static str, count: u64) {
        *self.0.entry(reason).or_default() += count;
    }

    pub fn get(&self, reason: &str) -> u64 {
        self.0.get(reason).copied().unwrap_or(0)
    }

    pub fn counters(&self, name: &'static str) -> impl Iterator<Item = Counter> {
        self.0.iter().map(move |(&reason, &value)| Counter { name, reason: Some(reason), value })
    }
}

/// Turns a node's tallies into rates for the coordinators. A node that discards nothing says nothing.
#[derive(Default)]
pub struct Reporter {
    /// None until the first poll.
    counted_at: Option<Time>,
    counted: BTreeMap<(Fate, &'static str), u64>,
    had_news: bool,
}

impl Reporter {
    /// For a chore that comes round several times in a [`DISCARD_WINDOW`].
    pub fn poll(&mut self, now: Time, tallies: [(Fate, &Tally); 2]) -> Option<News> {
        let window = now - *self.counted_at.get_or_insert(now);
        if window < DISCARD_WINDOW {
            return None;
        }
        self.counted_at = Some(now);
        let mut rates = Vec::new();
        for (fate, tally) in tallies {
            for (&reason, &total) in &tally.0 {
                let more = total - self.counted.insert((fate, reason), total).unwrap_or(0);
                let per_s = (more as f64 / window.as_secs_f64()).ceil() as u32;
                rates.extend((more > 0).then(|| (fate, reason.to_owned(), per_s)));
            }
        }
        let had_news = std::mem::replace(&mut self.had_news, !rates.is_empty());
        (had_news || self.had_news).then_some(News::Discards(rates))
    }
}
