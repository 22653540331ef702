//! The first pass: even out flows, in bulk.
//!
//! What the givers can spare is laid end to end, and the takers cut it into runs. That joins fewer pairs
//! than there are givers and takers. A run is blind to load, so it carries a fair sample of busy, idle and
//! empty slots.

use super::TOLERANCE;
use super::layout::{Bin, Layout};

/// Houses the homeless, and the surplus of the fuller bins. `None` if some item fits nowhere.
pub fn pour(layout: &mut Layout, mut stream: Vec<usize>) -> Option<()> {
    stream.extend(skim(layout));
    let volume = stream.iter().map(|&item| layout.weights[item].flows).sum();
    let level = level(&layout.bins, volume);

    let mut stream = stream.into_iter().peekable();
    let mut left_over = Vec::new();
    // Each bin's rounding error is carried to the next, so that they do not add up in the last.
    let mut wanted = 0.0;
    for bin in 0..layout.bins.len() {
        if layout.bins[bin].excess.flows >= level {
            continue;
        }
        wanted += level - layout.bins[bin].excess.flows;
        while let Some(item) = stream.next_if(|&item| layout.weights[item].flows / 2.0 < wanted) {
            wanted -= layout.weights[item].flows;
            if layout.fits(item, bin) {
                layout.put(item, bin);
            } else {
                left_over.push(item);
            }
        }
    }
    left_over.extend(stream);
    squeeze_in(layout, left_over)
}

/// Lifts the surplus out of the overfull bins, or out of all that have any if some bin is starved.
fn skim(layout: &mut Layout) -> Vec<usize> {
    let allowed = if layout.bins.iter().any(Bin::is_starved) { 0.0 } else { TOLERANCE };
    let mut skimmed = Vec::new();
    let mut owed = 0.0;
    for bin in 0..layout.bins.len() {
        if layout.bins[bin].excess.flows <= allowed {
            continue;
        }
        owed += layout.bins[bin].excess.flows;
        loop {
            let last = layout.movable(bin).next_back();
            let Some(item) = last.filter(|&item| layout.weights[item].flows / 2.0 < owed) else { break };
            owed -= layout.weights[item].flows;
            layout.lift(item);
            skimmed.push(item);
        }
    }
    skimmed
}

/// The excess of flows to which `volume` raises the emptiest bins.
fn level(bins: &[Bin], volume: f64) -> f64 {
    let mut rising: Vec<f64> = bins.iter().map(|bin| bin.excess.flows).collect();
    rising.sort_by(f64::total_cmp);
    let (mut sum, mut level) = (volume, f64::INFINITY);
    for (below, excess) in rising.into_iter().enumerate() {
        if excess >= level {
            break;
        }
        sum += excess;
        level = sum / (below + 1) as f64;
    }
    level
}

/// Puts each item, the largest first, in the emptiest bin that has room for it.
fn squeeze_in(layout: &mut Layout, mut items: Vec<usize>) -> Option<()> {
    items.sort_by_key(|&item| std::cmp::Reverse(layout.items[item].flows));
    for item in items {
        let with_room = (0..layout.bins.len()).filter(|&bin| layout.fits(item, bin));
        let excess = |bin: usize| layout.bins[bin].excess.flows;
        let emptiest = with_room.min_by(|&a, &b| excess(a).total_cmp(&excess(b)))?;
        layout.put(item, emptiest);
    }
    Some(())
}

/// Gives each bin that is still empty the smallest slot of the bin that has most.
pub fn seed_empty_bins(layout: &mut Layout) {
    while let Some(empty) = layout.lacks_a_slot() {
        let richest = (0..layout.bins.len()).max_by_key(|&bin| layout.bins[bin].members.len());
        let smallest = richest.and_then(|bin| layout.movable(bin).min_by_key(|&i| layout.items[i].flows));
        let Some(item) = smallest.filter(|&item| layout.fits(item, empty)) else { return };
        layout.put(item, empty);
    }
}
