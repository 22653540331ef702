//! A stretch of time, by which findings are matched with the faults that may excuse them.

use std::time::Duration;

use ferry_wire::Time;
use serde::{Deserialize, Serialize};

/// The first and the last of some moments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub first: Time,
    pub last: Time,
}

impl Span {
    pub fn at(time: Time) -> Self {
        Self { first: time, last: time }
    }

    pub fn between(first: Time, last: Time) -> Self {
        Self { first, last }
    }

    /// The time of this length that leads up to `last`.
    pub fn before(last: Time, length: Duration) -> Self {
        Self::at(last).widened(length, Duration::ZERO)
    }

    /// A span that has begun and not yet ended.
    pub fn since(first: Time) -> Self {
        Self { first, last: Time::NEVER }
    }

    pub fn is_open(self) -> bool {
        self.last == Time::NEVER
    }

    pub fn length(self) -> Duration {
        self.last - self.first
    }

    pub fn middle(self) -> Time {
        self.first + self.length() / 2
    }

    pub fn includes(self, time: Time) -> bool {
        self.first <= time && time <= self.last
    }

    /// The moments that are in both, if there are any.
    pub fn shared(self, other: Self) -> Option<Self> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(Self { first, last })
    }

    /// The shortest span that covers both.
    pub fn joined(self, other: Self) -> Self {
        Self { first: self.first.min(other.first), last: self.last.max(other.last) }
    }

    pub fn meets(self, other: Self) -> bool {
        self.shared(other).is_some()
    }

    pub fn widened(self, before: Duration, after: Duration) -> Self {
        let first = self.first.as_nanos().saturating_sub(before.as_nanos().try_into().unwrap_or(u64::MAX));
        Self { first: Time::from_nanos(first), last: self.last + after }
    }

    pub fn shifted(self, ahead_ns: i64) -> Self {
        Self { first: self.first.shifted(ahead_ns), last: self.last.shifted(ahead_ns) }
    }
}
