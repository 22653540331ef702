//! The plan in the making: where each item is, and how far each bin is from its share.

use super::weight::{Weight, weigh};
use super::{Item, TOLERANCE, total};

/// A bin this far under its share of both flows and load is filled, even if no other is overfull.
const STARVED: f64 = 0.15;

pub struct Layout<'a> {
    pub items: &'a [Item],
    pub weights: Vec<Weight>,
    pub bins: Vec<Bin>,
    /// Each item's bin, and its position among that bin's members.
    places: Vec<Option<(usize, usize)>>,
}

#[derive(Default)]
pub struct Bin {
    pub members: Vec<usize>,
    /// What it holds, less its share.
    pub excess: Weight,
    /// Its heaviest giant, which would be no less of a burden anywhere else.
    pub anchor: Option<usize>,
    /// Flows that it may still take. Negative if it is over its capacity.
    pub room: i128,
}

impl Bin {
    pub fn is_starved(&self) -> bool {
        self.excess.greater() < -STARVED
    }
}

impl<'a> Layout<'a> {
    pub fn new(items: &'a [Item], capacities: &[u64]) -> Self {
        let (weights, giants) = weigh(items, capacities.len());
        let bins = (capacities.iter().zip(shares(items, capacities)))
            .map(|(&capacity, share)| Bin {
                excess: Weight::both(-share),
                room: capacity.into(),
                ..Bin::default()
            })
            .collect();
        let mut layout = Self { items, weights, bins, places: vec![None; items.len()] };
        for (index, item) in items.iter().enumerate() {
            if let Some(bin) = item.holder.filter(|&bin| bin < capacities.len()) {
                layout.put(index, bin);
            }
        }
        for giant in giants {
            if let Some((bin, _)) = layout.places[giant] {
                layout.bins[bin].anchor.get_or_insert(giant);
            }
        }
        layout
    }

    /// The items that have no bin, once those over a bin's capacity have been turned out.
    pub fn take_homeless(&mut self) -> Vec<usize> {
        for bin in 0..self.bins.len() {
            while self.bins[bin].room < 0
                && let Some(&item) = self.bins[bin].members.last()
            {
                self.lift(item);
            }
        }
        (0..self.items.len()).filter(|&item| self.places[item].is_none()).collect()
    }

    pub fn fits(&self, item: usize, bin: usize) -> bool {
        i128::from(self.items[item].flows) <= self.bins[bin].room
    }

    /// Takes `item` out of its bin, if it is in one.
    pub fn lift(&mut self, item: usize) {
        let Some((from, position)) = self.places[item].take() else { return };
        let bin = &mut self.bins[from];
        bin.members.swap_remove(position);
        bin.excess = bin.excess - self.weights[item];
        bin.room += i128::from(self.items[item].flows);
        if let Some(&shifted) = bin.members.get(position) {
            self.places[shifted] = Some((from, position));
        }
    }

    pub fn put(&mut self, item: usize, to: usize) {
        self.lift(item);
        let bin = &mut self.bins[to];
        self.places[item] = Some((to, bin.members.len()));
        bin.members.push(item);
        bin.excess = bin.excess + self.weights[item];
        bin.room -= i128::from(self.items[item].flows);
    }

    /// The members of `bin` that may leave it.
    pub fn movable(&self, bin: usize) -> impl DoubleEndedIterator<Item = usize> {
        let bin = &self.bins[bin];
        bin.members.iter().copied().filter(|&item| Some(item) != bin.anchor)
    }

    /// A bin with no slot, if there are enough for all.
    pub fn lacks_a_slot(&self) -> Option<usize> {
        let empty = self.bins.iter().position(|bin| bin.members.is_empty());
        empty.filter(|_| self.items.len() >= self.bins.len())
    }

    pub fn is_even(&self) -> bool {
        self.bins.iter().all(|bin| bin.excess.greater() <= TOLERANCE && !bin.is_starved())
    }

    /// How far the worst bin is from its share. A starved bin counts, but for less than an overfull one.
    pub fn unevenness(&self) -> f64 {
        let distance = |excess: f64| excess.max(-excess * TOLERANCE / STARVED);
        self.bins.iter().map(|bin| distance(bin.excess.greater())).fold(0.0, f64::max)
    }

    pub fn moves(&self) -> Vec<(usize, usize)> {
        let placed = self.places.iter().enumerate().filter_map(|(item, place)| Some((item, (*place)?.0)));
        placed.filter(|&(item, bin)| self.items[item].holder != Some(bin)).collect()
    }
}

/// Each bin's share. It is 1, unless some bins are too small for that and the others make up for them.
fn shares(items: &[Item], capacities: &[u64]) -> Vec<f64> {
    let mean_flows = total(items.iter().map(|item| item.flows)) as f64 / capacities.len() as f64;
    if mean_flows == 0.0 {
        return vec![1.0; capacities.len()];
    }
    let limits: Vec<f64> = capacities.iter().map(|&capacity| capacity as f64 / mean_flows).collect();
    let mut rising = limits.clone();
    rising.sort_by(f64::total_cmp);
    let (mut left, mut level) = (rising.len() as f64, 1.0);
    for (filled, &limit) in rising.iter().enumerate() {
        level = left / (rising.len() - filled) as f64;
        left -= limit.min(level);
    }
    limits.into_iter().map(|limit| limit.min(level)).collect()
}
