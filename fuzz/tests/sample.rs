//! What can be done without libFuzzer: blind changes to the seeds, and the inputs that once failed.

use std::fs;
use std::panic::catch_unwind;
use std::path::Path;

use ferry_fuzz::{TARGETS, Target};
use rand::prelude::*;

const INPUTS_PER_TARGET: usize = 20_000;
/// The ends of a number's range, as a field, as a varint and in MessagePack, its longest list, and nothing at all.
const EXTREMES: [&[u8]; 8] = [
    &[],
    &[0],
    &[0xFF; 4],
    &[0xFF, 0xFF, 0xFF, 0xFF, 15],
    b"\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\x01",
    b"\xCE\xFF\xFF\xFF\xFF",
    b"\xCF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF",
    b"\xDD\xFF\xFF\xFF\xFF",
];

fn survives(target: &Target, input: &[u8]) -> bool {
    catch_unwind(|| target.feed(input)).is_ok()
}

fn change(input: &mut Vec<u8>, seeds: &[Vec<u8>], random: &mut StdRng) {
    let start = random.random_range(0..=input.len());
    let one = start..input.len().min(start + 1);
    let other = seeds.choose(random).unwrap();
    let (old, new) = match random.random_range(0..6) {
        0 | 1 => (one, vec![random.random()]),
        2 => (one, vec![random.random_range(0..8)]),
        3 | 4 => (one, EXTREMES.choose(random).unwrap().to_vec()),
        _ => (start..input.len(), other[random.random_range(0..=other.len())..].to_vec()),
    };
    input.splice(old, new);
}

#[test]
fn no_changed_seed_fails() {
    for target in TARGETS {
        let (seeds, mut random) = ((target.seeds)(), StdRng::seed_from_u64(1));
        for (number, mut input) in seeds.iter().cycle().take(INPUTS_PER_TARGET).cloned().enumerate() {
            // The first round leaves the seeds as they are.
            for _ in 0..number / seeds.len() % 4 {
                change(&mut input, &seeds, &mut random);
            }
            assert!(survives(&target, &input), "{}: {}", target.name, input.escape_ascii());
        }
    }
}

#[test]
fn no_input_fails_again() {
    for folder in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("failures")).unwrap() {
        let folder = folder.unwrap().path();
        let target = TARGETS.iter().find(|target| folder.ends_with(target.name)).unwrap();
        for file in fs::read_dir(folder).unwrap() {
            let path = file.unwrap().path();
            assert!(survives(target, &fs::read(&path).unwrap()), "{}", path.display());
        }
    }
}
