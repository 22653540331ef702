//! An input as a series of steps, since most faults need some state first.
//!
//! Steps are parted by a mark and not by lengths, so that changing one leaves the others whole.

use std::time::Duration;

const MARK: [u8; 2] = [0xA5, 0xC3];
const MAX_STEPS: usize = 32;
/// One on each side of every timer.
const WAITS_MS: [u64; 8] = [0, 1, 10, 30, 300, 3000, 200_000, 10_000_000];
/// With this in its choice, a step of a [`script`] waits.
pub const AFTER_10_MS: u8 = 2 << 5;

pub struct Step<'a> {
    /// Five bits, whose meaning is the target's.
    pub choice: u8,
    /// The time that passes first.
    pub wait: Duration,
    pub bytes: &'a [u8],
}

impl Step<'_> {
    /// Of what passes between machines, the lowest four bits of the choice are the positions of its two ends.
    pub fn sender(&self) -> usize {
        usize::from(self.choice >> 2 & 3)
    }

    pub fn receiver(&self) -> usize {
        usize::from(self.choice & 3)
    }
}

pub fn steps(mut input: &[u8]) -> impl Iterator<Item = Step<'_>> {
    let next = move || {
        let (&control, rest) = input.split_first()?;
        let end = rest.array_windows().position(|pair| *pair == MARK).unwrap_or(rest.len());
        input = rest.get(end + MARK.len()..).unwrap_or_default();
        let wait = Duration::from_millis(WAITS_MS[usize::from(control >> 5)]);
        Some(Step { choice: control & 31, wait, bytes: &rest[..end] })
    };
    std::iter::from_fn(next).take(MAX_STEPS)
}

/// The input with these choices and bytes.
pub fn script(steps: impl IntoIterator<Item = (u8, Vec<u8>)>) -> Vec<u8> {
    let steps = steps.into_iter().map(|(choice, bytes)| [vec![choice], bytes].concat());
    steps.collect::<Vec<_>>().join(&MARK[..])
}
