//! The law, against a tier that is modelled as a fluid: late and noisy reports, operations that take time,
//! and a cost that falls with load.

use std::f64::consts::TAU;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const TICK_S: f64 = 0.05;
/// The share of a worker's spare time that its figures still put down to packets.
const OVERHEAD: f64 = 0.05;
/// Each report is wrong by up to this share, and so is the load of each second.
const REPORT_NOISE: f64 = 0.08;
const LOAD_NOISE: f64 = 0.03;

struct Case {
    name: &'static str,
    /// In workers that are full, by the second.
    load: fn(f64) -> f64,
    lasts_s: f64,
    operation_s: f64,
    size: u16,
    config: Autoscale,
}

#[derive(Debug, Default)]
struct Run {
    /// Each size that the tier went to.
    sizes: Vec<u16>,
    overloaded_s: f64,
    mean_size: f64,
}

impl Run {
    /// How often growing and shrinking took turns.
    fn reversals(&self) -> usize {
        self.sizes.windows(3).filter(|three| (three[0] < three[1]) != (three[1] < three[2])).count()
    }
}

fn ramp(at: f64, points: &[(f64, f64)]) -> f64 {
    let next = points.iter().position(|&(time, _)| time > at).unwrap_or(points.len());
    let ((t0, from), (t1, to)) = (points[next.max(1) - 1], points[next.min(points.len() - 1)]);
    if t1 > t0 { from + (to - from) * (at - t0) / (t1 - t0) } else { to }
}

fn case(name: &'static str, size: u16, lasts_s: f64, load: fn(f64) -> f64) -> Case {
    Case { name, load, lasts_s, operation_s: 1.0, size, config: Autoscale::between(2, 200) }
}

fn hasty(case: Case) -> Case {
    let config = Autoscale { shrink_after: Duration::from_secs(5), ..Autoscale::between(3, 10) };
    Case { config, operation_s: 0.4, ..case }
}

fn surge() -> Case {
    hasty(case("surge", 3, 45.0, |at| ramp(at, &[(3.0, 1.95), (13.0, 6.3), (24.0, 6.3), (29.0, 1.45)])))
}

fn evening() -> Case {
    let load = |at| ramp(at / 3600.0, &[(0.5, 22.0), (1.5, 44.0), (2.5, 44.0), (4.0, 22.0)]);
    Case { operation_s: 5.0, ..case("evening", 40, 5.0 * 3600.0, load) }
}

fn flash_crowd() -> Case {
    case("flash crowd", 10, 3600.0, |at| ramp(at, &[(60.0, 5.0), (80.0, 20.0), (600.0, 20.0), (900.0, 5.0)]))
}

fn slow_moves() -> Case {
    Case { name: "flash crowd, slow moves", operation_s: 4.0, ..flash_crowd() }
}

fn failover() -> Case {
    case("failover", 10, 1800.0, |at| if at < 60.0 { 5.0 } else { 15.0 })
}

fn waves() -> Case {
    case("waves", 10, 7200.0, |at| 6.0 + 2.0 * (at / 240.0 * TAU).sin())
}

fn spikes() -> Case {
    case("spikes", 10, 3600.0, |at| if at % 97.0 > 96.7 { 8.8 } else { 5.5 })
}

fn steady() -> Case {
    hasty(case("steady", 3, 600.0, |_| 3.4))
}

fn run(case: &Case, seed: u64) -> Run {
    let (mut dice, mut sizing) = (SmallRng::seed_from_u64(seed), Sizing::default());
    let (mut wanted, mut size, mut operation) = (case.size, case.size, None);
    let (mut run, mut jitter) = (Run { sizes: vec![size], ..Run::default() }, 1.0);
    // The tier's busy time over each of the last ticks, and what ten groups of workers last said of it.
    let (mut busy, mut reports) = (VecDeque::new(), [None; 10]);
    let ticks = (case.lasts_s / TICK_S) as usize;
    for tick in 0..ticks {
        let at = tick as f64 * TICK_S;
        if tick % 20 == 0 {
            jitter = 1.0 + dice.random_range(-LOAD_NOISE..LOAD_NOISE);
        }
        let each = (case.load)(at) * jitter / f64::from(size);
        run.overloaded_s += if each > 0.95 { TICK_S } else { 0.0 };
        run.mean_size += f64::from(size) / ticks as f64;
        busy.truncate(9);
        busy.push_front((each + OVERHEAD * (1.0 - each).max(0.0)) * f64::from(size));
        let noise = REPORT_NOISE * (10.0 / f64::from(size)).sqrt();
        let mean = busy.iter().sum::<f64>() / busy.len() as f64;
        reports[tick % 10] = Some(mean * (1.0 + dice.random_range(-noise..noise)));
        if tick % 5 == 0 && tick >= 10 {
            let demand = Demand { busy: reports.iter().flatten().sum::<f64>() / 10.0, ..Demand::default() };
            sizing.note(Time::ZERO + Duration::from_millis(tick as u64 * 50), demand);
            wanted = sizing.decide(wanted, &case.config).map_or(wanted, |(size, _)| size);
        }
        match operation {
            None if wanted != size => operation = Some((at, wanted)),
            Some((began, to)) if at >= began + case.operation_s => {
                run.sizes.extend((to != size).then_some(to));
                size = to;
                operation.take_if(|_| at >= began + 1.0);
            }
            _ => {}
        }
    }
    run
}

fn runs(case: &Case) -> impl Iterator<Item = Run> {
    (0..10).map(|seed| run(case, seed))
}

#[test]
fn it_keeps_ahead_of_a_surge_in_a_few_operations_and_goes_back() {
    for run in runs(&surge()) {
        assert!(run.overloaded_s == 0.0 && run.sizes.len() <= 9 && run.sizes.last() <= Some(&4), "{run:?}");
    }
}

#[test]
fn it_keeps_ahead_of_a_flash_crowd_and_of_an_evening_with_little_to_spare() {
    for (case, most) in [(flash_crowd(), 23.0), (evening(), 55.0)] {
        for run in runs(&case) {
            assert!(run.overloaded_s == 0.0 && run.reversals() <= 2 && run.mean_size < most, "{run:?}");
        }
    }
}

#[test]
fn it_catches_up_with_a_flash_crowd_even_if_its_moves_are_slow() {
    for run in runs(&slow_moves()) {
        assert!(run.overloaded_s < 7.0 && run.reversals() <= 1, "{run:?}");
    }
}

#[test]
fn a_load_that_triples_at_once_is_carried_within_three_seconds() {
    for run in runs(&failover()) {
        assert!(run.overloaded_s < 3.0 && run.sizes.last() < Some(&28), "{run:?}");
    }
}

#[test]
fn it_does_not_flap_for_noise_spikes_or_waves() {
    for (case, most) in [(steady(), 3), (spikes(), 0), (waves(), 2)] {
        for run in runs(&case) {
            assert!(run.sizes.len() - 1 <= most, "{}: {run:?}", case.name);
        }
    }
}

/// The sizes that it goes to from `size`, each with its second, under a load that does not change.
fn under(demand: Demand, mut size: u16) -> Vec<(u64, u16)> {
    let config = Autoscale { shrink_after: Duration::from_secs(10), ..Autoscale::between(2, 20) };
    let mut sizing = Sizing::default();
    let change = |reading: u32| {
        sizing.note(Time::ZERO + READ_EVERY * reading, demand);
        (size, _) = sizing.decide(size, &config)?;
        Some(((READ_EVERY * reading).as_secs(), size))
    };
    (0..200).filter_map(change).collect()
}

#[test]
fn it_keeps_between_its_bounds_and_shrinks_by_half_at_most() {
    let busy = |busy| Demand { busy, ..Demand::default() };
    assert_eq!(under(busy(0.0), 1), [(0, 2)]);
    assert_eq!(under(busy(99.0), 5), [(0, 20)]);
    assert_eq!(under(busy(99.0), 30), [(10, 20)]);
    assert_eq!(under(busy(0.0), 16), [(10, 8), (20, 4), (31, 2)]);
}

#[test]
fn a_hot_slot_takes_a_whole_worker_and_leaves_the_others_their_margin() {
    assert_eq!(under(Demand { busy: 0.7, dedicated: 5.0, ..Demand::default() }, 6), []);
    assert_eq!(under(Demand { busy: 0.8, dedicated: 5.0, ..Demand::default() }, 6), [(0, 7)]);
}
