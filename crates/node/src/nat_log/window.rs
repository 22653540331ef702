//! The time that a question to the NAT log is about.

use std::str::FromStr;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use jiff::fmt::rfc2822;
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;

/// A stretch of time. Both ends belong to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    pub from: SystemTime,
    pub until: SystemTime,
}

impl Window {
    pub fn instant(time: SystemTime) -> Self {
        Self { from: time, until: time }
    }

    pub fn widened(self, margin: Duration) -> Self {
        Self { from: (self.from - margin).max(SystemTime::UNIX_EPOCH), until: self.until + margin }
    }
}

/// A time stands for all that it could have been cut short from: `18:04:05` for that second, and `18:04` for that minute.
impl FromStr for Window {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        let start = match Pieces::parse(text) {
            Ok(pieces) => {
                let is_placed = pieces.offset().is_some() || pieces.time_zone_annotation().is_none();
                ensure!(is_placed, "give the offset from UTC too, like +01:00");
                let time = pieces.date().to_datetime(pieces.time().unwrap_or_default());
                pieces.to_numeric_offset().unwrap_or(Offset::UTC).to_timestamp(time)?
            }
            Err(_) => {
                let start = rfc2822::parse(text).ok().context(FORMS)?.timestamp();
                check_mail_zone(text)?;
                start
            }
        };
        ensure!(start >= Timestamp::UNIX_EPOCH, "give a time since 1970");
        let from = SystemTime::UNIX_EPOCH + start.as_duration().unsigned_abs();
        Ok(Self { from, until: from + precision(text).context(FORMS)? - Duration::from_nanos(1) })
    }
}

const FORMS: &str =
    "write it like 2027-01-31T18:04:05Z, 2027-01-31T19:04:05+01:00 or \"Sun, 31 Jan 2027 18:04:05 GMT\"";

/// The date of a mail defines only these names, and its parser takes any other, such as `CET`, for UTC.
const MAIL_ZONES: [&str; 12] =
    ["GMT", "UT", "UTC", "Z", "EST", "EDT", "CST", "CDT", "MST", "MDT", "PST", "PDT"];

fn check_mail_zone(text: &str) -> Result<()> {
    let before_comment = text.split_once('(').map_or(text, |(before, _)| before);
    let zone = before_comment.split_whitespace().next_back().unwrap_or_default();
    ensure!(
        zone.starts_with(['+', '-']) || MAIL_ZONES.iter().any(|known| known.eq_ignore_ascii_case(zone)),
        "the zone {zone} is not known; give its offset from UTC in its place, like +0100"
    );
    Ok(())
}

/// What the last digit of the time of day stands for.
fn precision(text: &str) -> Option<Duration> {
    // An offset, which comes later, may have a colon too.
    let (before, after_hour) = text.split_once(':')?;
    let clock = after_hour.split(|it: char| !it.is_ascii_digit() && !":.,".contains(it)).next()?;
    let is_offset = before.trim_end_matches(|it: char| it.is_ascii_digit()).ends_with(['+', '-']);
    match clock.split_once(['.', ',']) {
        _ if is_offset => None,
        Some((_, fraction)) => Some(Duration::from_secs(1) / 10u32.checked_pow(fraction.len() as u32)?),
        None if clock.contains(':') => Some(Duration::from_secs(1)),
        None => Some(Duration::from_mins(1)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_covers_its_whole_precision_in_any_zone() {
        for (text, from, nanos) in [
            ("2027-01-31T18:04:05Z", "18:04:05", 1_000_000_000),
            ("2027-01-31 18:04:05", "18:04:05", 1_000_000_000),
            ("2027-01-31T19:04:05+01:00", "18:04:05", 1_000_000_000),
            ("2027-01-31T13:04-05:00", "18:04:00", 60_000_000_000),
            ("2027-01-31T18:04:05.25Z", "18:04:05.25", 10_000_000),
            ("2027-01-31T18:04:05.123456789Z", "18:04:05.123456789", 1),
            ("Sun, 31 Jan 2027 18:04:05 GMT", "18:04:05", 1_000_000_000),
            ("Sun, 31 Jan 2027 19:04:05 +0100 (CET)", "18:04:05", 1_000_000_000),
            ("Sun, 31 Jan 2027 13:04:05 EST", "18:04:05", 1_000_000_000),
            ("31 Jan 2027 10:04:05 -0800", "18:04:05", 1_000_000_000),
        ] {
            let from = humantime::parse_rfc3339(&format!("2027-01-31T{from}Z")).unwrap();
            let until = from + Duration::from_nanos(nanos - 1);
            assert_eq!(text.parse::<Window>().unwrap(), Window { from, until }, "{text}");
        }
    }

    #[test]
    fn a_time_that_could_be_misread_is_refused() {
        for text in [
            "2027-01-31",
            "18:04:05",
            "2027-01-31T18+01:00",
            "2027-01-31T18:04[Europe/Paris]",
            "Sun, 31 Jan 2027 19:04:05 CET",
            "Sun, 31 Jan 2027 19:04:05 A",
            "1969-01-01T00:00Z",
            "",
        ] {
            assert!(text.parse::<Window>().is_err(), "{text}");
        }
    }
}
