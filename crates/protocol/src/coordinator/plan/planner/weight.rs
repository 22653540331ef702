//! What a slot weighs, on a scale where an average bin holds 1 of flows and 1 of load.

use std::ops::{Add, Sub};

use super::Item;

/// With fewer than this to a bin, the flows of today say less about tomorrow than the number of slots does.
const ENOUGH_FLOWS: f64 = 1000.0;
/// With fewer packets than this to a bin, differences in load are mostly chance.
const ENOUGH_LOAD: f64 = 1000.0;
/// How many made-up units stand in for each one that is missing from enough.
const PADDING: f64 = 16.0;

#[derive(Clone, Copy, Default)]
pub struct Weight {
    pub flows: f64,
    pub load: f64,
}

impl Weight {
    pub fn both(value: f64) -> Self {
        Self { flows: value, load: value }
    }

    pub fn greater(self) -> f64 {
        self.flows.max(self.load)
    }

    /// The part that lies over `limit`.
    pub fn over(self, limit: f64) -> Self {
        Self { flows: (self.flows - limit).max(0.0), load: (self.load - limit).max(0.0) }
    }

    pub fn dot(self, other: Self) -> f64 {
        self.flows * other.flows + self.load * other.load
    }
}

impl Add for Weight {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self { flows: self.flows + other.flows, load: self.load + other.load }
    }
}

impl Sub for Weight {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self { flows: self.flows - other.flows, load: self.load - other.load }
    }
}

/// Each item's weight, and the giants: the items whose bins are not expected to be even.
pub fn weigh(items: &[Item], bins: usize) -> (Vec<Weight>, Vec<usize>) {
    let bins = bins as f64;
    let mut flows = expected_flows(items);
    let mut load: Vec<f64> = items.iter().map(|item| item.load as f64).collect();
    let mut giants = trim_giants(&mut load, bins);
    giants.extend(trim_giants(&mut flows, bins));
    // Today's load comes from today's flows, so the slots that are still filling are spread among the full ones.
    let mut present: Vec<f64> =
        items.iter().zip(&flows).map(|(item, flows)| flows.min(item.flows as f64)).collect();
    for values in [&mut flows, &mut present] {
        normalise(values, bins, ENOUGH_FLOWS, |_| bins / items.len() as f64);
    }
    normalise(&mut load, bins, ENOUGH_LOAD, |item| present[item]);
    (flows.into_iter().zip(load).map(|(flows, load)| Weight { flows, load }).collect(), giants)
}

/// A slot that a successor started empty will fill like any other. Weighed as it is, it would cost a bin too little,
/// and some would be left with far too many. After several failovers most slots are still filling, so only the fullest show how far.
fn expected_flows(items: &[Item]) -> Vec<f64> {
    let mut all: Vec<u64> = items.iter().map(|item| item.flows).collect();
    let usual = *all.select_nth_unstable(items.len() * 15 / 16).1;
    let expected = |item: &Item| if item.restarted { item.flows.max(usual) } else { item.flows };
    items.iter().map(|item| expected(item) as f64).collect()
}

/// Counts each giant as just heavy enough to fill a bin along with a fair number of light slots. The mean is
/// then one that the other bins can all reach. Returns the giants, heaviest first.
///
/// There are giants only if some item alone outweighs an average bin. The busiest bin is then past helping,
/// so no moves are spent on evening out the bins of items over half that weight either.
fn trim_giants(values: &mut [f64], bins: f64) -> Vec<usize> {
    let mut mean = values.iter().sum::<f64>() / bins;
    if values.iter().all(|&value| value <= mean) {
        return Vec::new();
    }
    let count = values.len();
    let light = *values.to_vec().select_nth_unstable_by(count / 4, f64::total_cmp).1;
    let company = light * (count as f64 / bins - 1.0).max(0.0);
    let trimmed = |value: f64, mean: f64| if value > mean / 2.0 { value.min(mean - company) } else { value };

    // Trimming lowers the mean, which may make more giants. A few rounds come near enough.
    for _ in 0..6 {
        mean = values.iter().map(|&value| trimmed(value, mean)).sum::<f64>() / bins;
        mean = mean.max(company + light);
    }
    let mut giants: Vec<usize> = (0..count).filter(|&i| trimmed(values[i], mean) < values[i]).collect();
    giants.sort_by(|&a, &b| values[b].total_cmp(&values[a]));
    for &giant in &giants {
        values[giant] = trimmed(values[giant], mean);
    }
    giants
}

/// Scales `values` to a mean of 1 a bin, leaning on `guess` (which is on that scale) where they are too few.
fn normalise(values: &mut [f64], bins: f64, enough: f64, guess: impl Fn(usize) -> f64) {
    let mean = values.iter().sum::<f64>() / bins;
    let padding = (enough - mean).max(0.0) * PADDING;
    for (item, value) in values.iter_mut().enumerate() {
        *value = (*value + padding * guess(item)) / (mean + padding);
    }
}
