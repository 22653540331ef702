//! The second pass: even out flows and load together, a slot at a time.
//!
//! A bin's *strain* is the square of what it holds over its share. The most strained bin trades with the
//! bins that best complement it, and each step lessens the strain of the two together.

use super::layout::Layout;
use super::weight::Weight;

/// A bin further over its share than this trades. The gap to the tolerance is what absorbs noise.
const AIM: f64 = 0.03;
/// Strain starts here, below the aim, so that a bin does not creep up on the aim in ever smaller steps.
const SLACK: f64 = 0.015;
/// Partners that a bin tries before it gives up.
const PARTNERS: usize = 8;
/// Trades allowed for each bin. This bounds the time.
const TRADES_PER_BIN: usize = 12;
/// Members on each side that are tried for a swap. Only bins of few, coarse slots need swaps.
const SWAP_CANDIDATES: usize = 24;
/// How much an item that is moving anyway is preferred to one that would have stayed.
const MOVING_ANYWAY: f64 = 4.0;
/// A gain smaller than this is rounding error.
const NO_GAIN: f64 = 1e-9;

pub fn trade(layout: &mut Layout) {
    let mut stuck = vec![false; layout.bins.len()];
    for _ in 0..TRADES_PER_BIN * layout.bins.len() {
        let excess = |bin: usize| layout.bins[bin].excess.greater();
        let strained = (0..layout.bins.len()).filter(|&bin| !stuck[bin] && excess(bin) > AIM);
        let Some(worst) = strained.max_by(|&a, &b| excess(a).total_cmp(&excess(b))) else { return };
        let partners = partners(layout, worst);
        let traded = partners.iter().any(|&partner| exchange(layout, worst, partner))
            || partners.iter().any(|&partner| swap(layout, worst, partner));
        stuck[worst] = !traded;
    }
}

/// The bins with most room for what `bin` has too much of.
fn partners(layout: &Layout, bin: usize) -> Vec<usize> {
    let burden = layout.bins[bin].excess.over(SLACK);
    let others = (0..layout.bins.len()).filter(|&other| other != bin);
    let others = others.map(|other| (layout.bins[other].excess.dot(burden), other));
    let mut ranked: Vec<(f64, usize)> = others.collect();
    let order = |a: &(f64, usize), b: &(f64, usize)| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1));
    if ranked.len() > PARTNERS {
        ranked.select_nth_unstable_by(PARTNERS, order);
        ranked.truncate(PARTNERS);
    }
    ranked.sort_by(order);
    ranked.into_iter().map(|(_, other)| other).collect()
}

/// Sheds to `partner`, and takes back whatever that leaves it too much of. Says whether anything moved.
fn exchange(layout: &mut Layout, bin: usize, partner: usize) -> bool {
    let mut traded = false;
    while shed(layout, bin, partner) {
        traded = true;
        if !shed(layout, partner, bin) {
            break;
        }
    }
    traded
}

/// Moves the items that help most, until `from` is within the aim. Says whether any moved.
fn shed(layout: &mut Layout, from: usize, to: usize) -> bool {
    let worth = |layout: &Layout, item: usize| {
        let moving = layout.items[item].holder != Some(from);
        gain(layout, from, to, layout.weights[item]) * if moving { MOVING_ANYWAY } else { 1.0 }
    };
    let offers = layout.movable(from).map(|item| (worth(layout, item), item));
    let mut offers: Vec<(f64, usize)> = offers.filter(|&(worth, _)| worth > NO_GAIN).collect();
    offers.sort_by(|a, b| b.0.total_cmp(&a.0));

    let mut moved = false;
    for (promised, item) in offers {
        if layout.bins[from].excess.greater() <= AIM {
            break;
        }
        // Earlier moves have changed what this one is worth. If by much, another partner will do better.
        if layout.fits(item, to) && worth(layout, item) > promised / 4.0 {
            layout.put(item, to);
            moved = true;
        }
    }
    moved
}

/// Makes the best swap of one item for another, if any helps.
fn swap(layout: &mut Layout, bin: usize, partner: usize) -> bool {
    let candidates = |bin| layout.movable(bin).rev().take(SWAP_CANDIDATES);
    let fits = |&(out, back): &(usize, usize)| {
        let net = i128::from(layout.items[out].flows) - i128::from(layout.items[back].flows);
        net <= layout.bins[partner].room && -net <= layout.bins[bin].room
    };
    let best = candidates(bin)
        .flat_map(|out| candidates(partner).map(move |back| (out, back)))
        .filter(fits)
        .map(|(out, back)| {
            (gain(layout, bin, partner, layout.weights[out] - layout.weights[back]), out, back)
        })
        .max_by(|a, b| a.0.total_cmp(&b.0));
    // A swap moves two slots, so it must do real good.
    let enough = strain(layout.bins[bin].excess) / 4.0;
    let Some((_, out, back)) = best.filter(|&(gain, ..)| gain > enough) else { return false };
    layout.put(out, partner);
    layout.put(back, bin);
    true
}

/// The strain that moving `weight` would take off the two bins together.
fn gain(layout: &Layout, from: usize, to: usize, weight: Weight) -> f64 {
    let (from, to) = (layout.bins[from].excess, layout.bins[to].excess);
    strain(from) + strain(to) - strain(from - weight) - strain(to + weight)
}

fn strain(excess: Weight) -> f64 {
    let over = excess.over(SLACK);
    over.dot(over)
}
