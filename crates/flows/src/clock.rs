//! A slot's own time. Nodes' clocks are unrelated, so a slot brings its clock along when it moves,
//! and the deadlines in its records need no rewriting.

use std::time::Duration;

use ferry_wire::Time;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

const NANOS_PER_MILLI: u64 = 1_000_000;

/// Counts from when the slot started empty, and stands still while the slot is in transit.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    set_at: Time,
    set_to_ns: u64,
}

impl Clock {
    pub fn set(reading_ns: u64, now: Time) -> Self {
        Self { set_at: now, set_to_ns: reading_ns }
    }

    #[inline]
    pub fn set_at(&self) -> Time {
        self.set_at
    }

    #[inline]
    pub fn read_ns(&self, now: Time) -> u64 {
        self.set_to_ns.saturating_add(now.as_nanos().saturating_sub(self.set_at.as_nanos()))
    }
}

/// A reading of a slot's clock, rounded up to a millisecond so that five bytes last 34 years.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    FromBytes,
    Immutable,
    IntoBytes,
    KnownLayout,
    Unaligned,
)]
#[repr(transparent)]
pub struct Deadline([u8; 5]);

impl Deadline {
    pub const LAST_NS: u64 = ((1 << 40) - 1) * NANOS_PER_MILLI;

    #[inline]
    pub fn after(now_ns: u64, wait_ns: u64) -> Self {
        let rounded_up_ns = now_ns.saturating_add(wait_ns).min(Self::LAST_NS) + (NANOS_PER_MILLI - 1);
        let [low @ .., _, _, _] = (rounded_up_ns / NANOS_PER_MILLI).to_le_bytes();
        Self(low)
    }

    #[inline]
    pub fn as_ns(self) -> u64 {
        let [low @ .., high] = self.0;
        (u64::from(high) << 32 | u64::from(u32::from_le_bytes(low))) * NANOS_PER_MILLI
    }

    #[inline]
    pub fn has_passed(self, now_ns: u64) -> bool {
        self.as_ns() <= now_ns
    }
}

/// An idle timeout in two bytes: a count, under the position of its unit. A longer one is a larger number.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    FromBytes,
    Immutable,
    IntoBytes,
)]
#[repr(transparent)]
pub struct Timeout(u16);

impl Timeout {
    const COUNT_BITS: usize = 14;
    const MAX_COUNT: u16 = (1 << Self::COUNT_BITS) - 1;
    const UNITS_MS: [u64; 4] = [1, 100, 1000, 60_000];

    /// Round figures are exact, and none up to eleven days is longer by more than 1%.
    pub fn at_least(wait: Duration) -> Self {
        let in_unit = |(position, unit_ms): (u16, u64)| {
            let count = u16::try_from(wait.as_nanos().div_ceil((unit_ms * NANOS_PER_MILLI).into())).ok()?;
            (count <= Self::MAX_COUNT).then_some(position << Self::COUNT_BITS | count)
        };
        Self((0..).zip(Self::UNITS_MS).find_map(in_unit).unwrap_or(u16::MAX))
    }

    #[inline]
    pub fn as_ns(self) -> u64 {
        let unit_ms = Self::UNITS_MS[usize::from(self.0 >> Self::COUNT_BITS)];
        u64::from(self.0 & Self::MAX_COUNT) * unit_ms * NANOS_PER_MILLI
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timeout_is_never_short_nor_much_too_long_and_keeps_its_order() {
        let waits =
            std::iter::successors(Some(Duration::from_millis(100)), |wait| Some(wait.mul_f64(1.0003)));
        let mut last = Timeout::default();
        for wait in waits.take_while(|&wait| wait <= Duration::from_hours(7 * 24)) {
            let timeout = Timeout::at_least(wait);
            assert!((wait..=wait.mul_f64(1.01)).contains(&Duration::from_nanos(timeout.as_ns())), "{wait:?}");
            assert!(std::mem::replace(&mut last, timeout) <= timeout);
        }
    }
}
