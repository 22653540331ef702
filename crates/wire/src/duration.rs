//! Durations as people write them, such as `2m 30s`. This is also a module for serde's `with`.

use std::time::Duration;

use humantime_serde::re::humantime::{self, DurationError};
pub use humantime_serde::serialize;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// A few of these can be added to any clock's reading. A longer duration means "for ever", and is cut to this.
const LONGEST: Duration = Duration::from_hours(200 * 365 * 24);

/// `humantime` can panic while it adds up the terms, so it is given one at a time.
pub fn parse(text: &str) -> Result<Duration, DurationError> {
    let characters: Vec<_> = text.trim().chars().collect();
    let terms = characters.chunk_by(|this, next| !this.is_alphabetic() || next.is_alphabetic());
    let terms = terms.map(|term| humantime::parse_duration(&String::from_iter(term)));
    let sum = terms.reduce(|sum, term| sum?.checked_add(term?).ok_or(DurationError::NumberOverflow));
    Ok(sum.ok_or(DurationError::Empty)??.min(LONGEST))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    read(&String::deserialize(deserializer)?)
}

fn read<E: Error>(text: &str) -> Result<Duration, E> {
    parse(text).map_err(|error| E::custom(format!("expected a duration like \"2m 30s\": {error}")))
}

/// The same for a key that may be left out.
pub mod optional {
    pub use super::serialize;
    use super::{Deserialize, Deserializer, Duration, read};

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Duration>, D::Error> {
        Option::<String>::deserialize(deserializer)?.as_deref().map(read).transpose()
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_duration_of_many_centuries_is_taken_for_the_longest() {
        assert_eq!(super::parse("999y"), Ok(super::LONGEST));
    }
}
