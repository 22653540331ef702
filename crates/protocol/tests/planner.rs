//! The planner, judged only by the layouts that its plans lead to.

use std::collections::BTreeSet;

use ferry_protocol::planner::{Item, plan};
use proptest::collection::vec;
use proptest::prelude::*;

const ROOMY: u64 = u64::MAX;

/// Makes a plan and carries it out.
fn replan(items: &mut [Item], capacities: &[u64]) -> Vec<(usize, usize)> {
    let moves = plan(items, capacities).unwrap();
    for &(item, bin) in &moves {
        items[item].holder = Some(bin);
    }
    moves
}

fn sums(items: &[Item], bins: usize, of: fn(&Item) -> u64) -> Vec<u64> {
    let mut sums = vec![0; bins];
    for item in items {
        sums[item.holder.unwrap()] += of(item);
    }
    sums
}

/// The busiest bin over the mean.
fn imbalance(sums: &[u64]) -> f64 {
    *sums.iter().max().unwrap() as f64 * sums.len() as f64 / sums.iter().sum::<u64>() as f64
}

/// Slots with these flows and an even load on each flow, in equal runs over `bins`.
fn tier(flows: &[u64], bins: usize) -> Vec<Item> {
    let item = |(slot, &count)| Item {
        holder: Some(slot * bins / flows.len()),
        flows: count,
        load: count * 50,
        restarted: false,
    };
    flows.iter().enumerate().map(item).collect()
}

fn keep_bins(items: &mut [Item], bins: usize) {
    for item in items {
        item.holder = item.holder.filter(|&bin| bin < bins);
    }
}

proptest! {
    #[test]
    fn any_plan_houses_every_item_within_capacity(
        items in vec((proptest::option::of(0..6usize), 0..20u64, 0..5000u64), 0..40),
        capacities in vec(0..200u64, 0..6),
    ) {
        let mut items: Vec<Item> =
            items.into_iter().map(|(holder, flows, load)| Item { holder, flows, load, restarted: load % 2 == 0 }).collect();
        let bins = capacities.len();
        keep_bins(&mut items, bins);
        let Ok(moves) = plan(&items, &capacities) else {
            let flows: u64 = items.iter().map(|item| item.flows).sum();
            prop_assert!(capacities.iter().sum::<u64>() <= flows + 20 * bins as u64, "there was room");
            return Ok(());
        };
        prop_assert!(moves.iter().all(|&(item, bin)| items[item].holder != Some(bin)));
        prop_assert!(moves.is_sorted_by(|a, b| a.0 < b.0));
        prop_assert_eq!(replan(&mut items, &capacities), moves);
        let flows = sums(&items, bins, |item| item.flows);
        prop_assert!(flows.iter().zip(&capacities).all(|(flows, capacity)| flows <= capacity));
    }

    #[test]
    fn no_figure_is_too_large(items in vec((0..4usize, any::<u64>(), 0..3u32), 1..12), bins in 1..5usize) {
        let item = |(bin, flows, scale): (usize, u64, u32)| {
            Item { holder: Some(bin), flows: flows >> 4, load: u64::MAX >> (scale * 31), restarted: scale == 0 }
        };
        let items: Vec<Item> = items.into_iter().map(item).collect();
        prop_assert!(plan(&items, &vec![ROOMY; bins]).is_ok());
    }

    #[test]
    fn rescaling_moves_the_least_between_few_pairs(
        flows in vec(650..800u64, 2048), old in 1..16usize, new in 1..16usize,
    ) {
        let before = tier(&flows, old);
        let mut items = before.clone();
        keep_bins(&mut items, new);
        let moves = replan(&mut items, &vec![ROOMY; new]);

        let moved: u64 = moves.iter().map(|&(item, _)| flows[item]).sum();
        let least = 1.0 - old.min(new) as f64 / old.max(new) as f64;
        prop_assert!(moved as f64 / flows.iter().sum::<u64>() as f64 <= least + 0.01);
        prop_assert!(imbalance(&sums(&items, new, |item| item.flows)) <= 1.05);
        let pairs: BTreeSet<_> = moves.iter().map(|&(item, bin)| (before[item].holder, bin)).collect();
        prop_assert!(pairs.len() <= old + new);
    }

    #[test]
    fn skewed_load_is_evened_out_and_then_left_alone(
        flows in vec(650..800u64, 2048), heavy in vec(0..2048usize, 200), old in 1..9usize, new in 2..9usize,
    ) {
        let mut items = tier(&flows, old);
        for (rank, slot) in heavy.into_iter().enumerate() {
            items[slot].load += 2_500_000 / (rank as u64 + 1);
        }
        keep_bins(&mut items, new);
        let moves = replan(&mut items, &vec![ROOMY; new]);
        prop_assert!(imbalance(&sums(&items, new, |item| item.flows)) <= 1.05);
        prop_assert!(imbalance(&sums(&items, new, |item| item.load)) <= 1.05);

        // A tier that was left alone may lie so near the tolerance that this noise can tip it over.
        let worst_after_noise = imbalance(&sums(&items, new, |item| item.load)) * 1.0075 / 0.9925;
        prop_assume!(!moves.is_empty() || worst_after_noise <= 1.05);
        for (item, noise) in items.iter_mut().zip(flows.iter().rev()) {
            item.load = item.load * (9275 + noise) / 10_000;
        }
        prop_assert_eq!(replan(&mut items, &vec![ROOMY; new]), []);
    }

    #[test]
    fn an_idle_tier_evens_out_slots(slots in 64..600usize, old in 1..9usize, more in 1..9usize) {
        let mut items = tier(&vec![0; slots], old);
        replan(&mut items, &vec![ROOMY; old + more]);
        let counts = sums(&items, old + more, |_| 1);
        let fair = slots.div_ceil(old + more) as f64;
        prop_assert!(counts.iter().all(|&count| count > 0 && count as f64 <= fair * 1.05), "{counts:?}");
    }
}

#[test]
fn a_tier_is_left_alone_inside_the_tolerance_and_not_outside() {
    for (percent_over_the_mean, is_left_alone) in [(4, true), (6, false)] {
        let mut items = tier(&[700; 2048], 2);
        items[..1024].iter_mut().for_each(|item| item.load = item.load * (100 + percent_over_the_mean) / 100);
        items[1024..].iter_mut().for_each(|item| item.load = item.load * (100 - percent_over_the_mean) / 100);
        assert_eq!(replan(&mut items, &[ROOMY; 2]).is_empty(), is_left_alone);
    }
}

#[test]
fn a_handful_of_flows_does_not_skew_the_slots() {
    let mut items = tier(&[0; 1024], 1);
    items[..10].iter_mut().for_each(|item| (item.flows, item.load) = (1, 3));
    replan(&mut items, &[ROOMY; 4]);
    assert!(imbalance(&sums(&items, 4, |_| 1)) <= 1.05);
}

#[test]
fn a_giant_stays_put_and_the_rest_is_even() {
    let mut items = tier(&[700; 2048], 5);
    items[400].load = 30_000_000;
    replan(&mut items, &[ROOMY; 8]);
    assert_eq!(items[400].holder, Some(0));
    assert!(imbalance(&sums(&items, 8, |item| item.flows)) <= 1.05);
    assert!(imbalance(&sums(&items, 8, |item| item.load)[1..]) <= 1.05);
    assert_eq!(replan(&mut items, &[ROOMY; 8]), []);
}

#[test]
fn one_more_bin_among_many_gets_its_share() {
    let mut items = tier(&[700; 6400], 64);
    assert!(replan(&mut items, &[ROOMY; 65]).len() <= 100);
    assert!(sums(&items, 65, |_| 1)[64] >= 95);
}

#[test]
fn a_small_bin_takes_what_it_can_and_the_others_share_the_rest() {
    let mut items = tier(&[100; 210], 1);
    replan(&mut items, &[ROOMY, 1000, ROOMY]);
    assert_eq!(sums(&items, 3, |item| item.flows), [10_000, 1000, 10_000]);
}

#[test]
fn a_shortfall_gives_the_figures() {
    let error = plan(&tier(&[100; 64], 2), &[3000; 2]).unwrap_err().to_string();
    assert!(error.contains("6400 flows") && error.contains("room for 6000"), "{error}");
}

#[test]
fn slots_that_have_partly_filled_again_are_spread_like_full_ones() {
    let mut items = tier(&[400; 2048], 8);
    for item in &mut items[..1024] {
        *item = Item { flows: 220, load: 220, restarted: true, ..*item };
    }
    replan(&mut items, &[ROOMY; 12]);
    assert!(imbalance(&sums(&items, 12, |_| 1)) < 1.06);
}

#[test]
fn slots_that_successors_started_empty_are_spread_like_full_ones() {
    let mut items = tier(&[400; 2048], 8);
    for item in &mut items[..512] {
        *item = Item { flows: 0, load: 0, restarted: true, ..*item };
    }
    replan(&mut items, &[ROOMY; 12]);
    assert!(imbalance(&sums(&items, 12, |_| 1)) < 1.06);
    assert!(imbalance(&sums(&items, 12, |item| item.load)) < 1.06);
}

/// Racks have failed one after another, so only a fifth of the slots still have their long-lived flows.
#[test]
fn slots_and_flows_are_spread_evenly_though_most_slots_are_still_filling() {
    for load_per_flow in [0, 1] {
        let mut items = tier(&[200; 128], 3);
        for (index, item) in items.iter_mut().enumerate() {
            let flows = [200, 110, 50][usize::from(index >= 26) + usize::from(index >= 64)];
            *item = Item { flows, load: flows * load_per_flow, restarted: index >= 26, ..*item };
        }
        replan(&mut items, &[ROOMY; 6]);
        let (slots, flows) = (sums(&items, 6, |_| 1), sums(&items, 6, |item| item.flows));
        assert!(imbalance(&slots) < 1.06 && imbalance(&flows) < 1.06, "{slots:?}, {flows:?}");
    }
}
