//! A moment as people and programs write it, such as `2030-01-01T13:00:00+01:00`. This is a module for serde's `with`.

use std::time::SystemTime;

use humantime_serde::re::humantime;
pub use humantime_serde::serialize;
use jiff::fmt::temporal::Pieces;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// One with no offset is in UTC.
fn parse(text: &str) -> Result<SystemTime, Box<dyn std::error::Error>> {
    let pieces = Pieces::parse(text)?;
    let time = pieces.time().ok_or("it has no time of day")?;
    let offset_s = pieces.to_numeric_offset().map_or(0, |it| it.seconds());
    let utc =
        pieces.date().to_datetime(time).checked_sub(jiff::SignedDuration::from_secs(offset_s.into()))?;
    // That has the range of years which can be written back.
    Ok(humantime::parse_rfc3339(&format!("{utc}Z"))?)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<SystemTime>, D::Error> {
    let text = Option::<String>::deserialize(deserializer)?;
    let read = text.as_deref().map(parse).transpose();
    read.map_err(|error| D::Error::custom(format!("expected a time like \"2030-01-01T12:00:00Z\": {error}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_counts_with_or_without_a_fraction() {
        for (text, utc) in [
            ("2030-01-01T13:00:00.656430+01:00", "2030-01-01T12:00:00.656430Z"),
            ("2030-01-01T00:30:00+01:00", "2029-12-31T23:30:00Z"),
            ("2030-01-01T07:00:00-05:00", "2030-01-01T12:00:00Z"),
            ("2030-01-01 12:00:00", "2030-01-01T12:00:00Z"),
            ("9999-12-31T23:59:59Z", "9999-12-31T23:59:59Z"),
        ] {
            assert_eq!(parse(text).unwrap(), humantime::parse_rfc3339(utc).unwrap(), "{text}");
        }
    }

    #[test]
    fn a_time_that_could_not_be_written_back_is_refused() {
        for text in ["1970-01-01T00:00:00+01:00", "9999-12-31T23:59:59-01:00", "2030-01-01", "soon"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }
}
