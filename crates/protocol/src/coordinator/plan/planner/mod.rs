//! Which slots go where. Pure and deterministic.
//!
//! A plan is made in two passes. The first *pours* runs of slots from the bins with too many flows into
//! those with too few, which moves the least and joins few pairs. The second *trades* single slots between
//! bins until packet load is even too; under even traffic it finds nothing to do. On a tier that is
//! nearly idle, they even out slots.

mod layout;
mod pour;
mod trade;
mod weight;

use layout::Layout;

/// A tier is left alone while its busiest bin is within this share of the mean.
const TOLERANCE: f64 = 0.05;
/// A plan that nothing forces must lessen [`Layout::unevenness`] by this much. Where slots are too coarse to
/// reach the tolerance, less would be chasing noise.
const LEAST_GAIN: f64 = 0.02;

/// A slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Item {
    /// The index of its bin, or `None` if it must go somewhere: its worker is being emptied, or is dead.
    pub holder: Option<usize>,
    pub flows: u64,
    /// Packets, over the same stretch of time for every item.
    pub load: u64,
    /// Whether it has ever started empty after an owner's death.
    pub restarted: bool,
}

/// Why the items do not fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{flows} flows do not fit, slot by slot, on {workers} workers with room for {capacity} in all: \
     keep more instances, or let each hold more flows"
)]
pub struct Shortfall {
    pub flows: u64,
    pub workers: usize,
    pub capacity: u64,
}

/// The items to move, each with its new bin. `capacities[b]` is the most flows that bin `b` may hold.
///
/// Items without a holder go out in runs, so listing those of one worker together keeps the pairs few.
/// Packing is not exact: with less than a slot's worth of room to spare in each bin, a fit may be missed.
pub fn plan(items: &[Item], capacities: &[u64]) -> Result<Vec<(usize, usize)>, Shortfall> {
    let flows = total(items.iter().map(|item| item.flows));
    let capacity = total(capacities.iter().copied());
    let shortfall = Shortfall { flows, workers: capacities.len(), capacity };
    if items.is_empty() {
        return Ok(Vec::new());
    }
    if capacities.is_empty() || flows > capacity {
        return Err(shortfall);
    }

    let mut layout = Layout::new(items, capacities);
    let homeless = layout.take_homeless();
    let forced = !homeless.is_empty() || layout.lacks_a_slot().is_some();
    if !forced && layout.is_even() {
        return Ok(Vec::new());
    }
    let before = layout.unevenness();
    pour::pour(&mut layout, homeless).ok_or(shortfall)?;
    trade::trade(&mut layout);
    pour::seed_empty_bins(&mut layout);
    let worthwhile = forced || layout.unevenness() <= before - LEAST_GAIN;
    Ok(if worthwhile { layout.moves() } else { Vec::new() })
}

fn total(counts: impl Iterator<Item = u64>) -> u64 {
    counts.fold(0, u64::saturating_add)
}
