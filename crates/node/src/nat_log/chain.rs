//! A running checksum in each line of a file, by which a reader notices one that was changed or is missing.
//!
//! A line begins `{"sum":"1a2b3c4d",`. That is a hash of the rest of it and of the sum in the line before.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Line;
use super::text::Text;

const BEFORE_SUM: &[u8] = br#"{"sum":""#;
const SUM_DIGITS: usize = 8;
const AFTER_SUM: &[u8] = br#"""#;
/// How a line began before there were sums.
const WITHOUT_SUM: &[u8] = br#"{"time":"#;

/// The last sum of one file, if it has had any.
#[derive(Default)]
pub struct Chain(Option<u32>, Text);

impl Chain {
    pub fn write(&mut self, line: &Line, out: &mut Vec<u8>) {
        let digits = out.len() + BEFORE_SUM.len();
        [BEFORE_SUM, &[0; SUM_DIGITS], AFTER_SUM].into_iter().for_each(|part| out.extend_from_slice(part));
        let rest = out.len();
        self.1.write(line.time, &line.entry, out);
        // The object has been opened already.
        out[rest] = b',';
        let sum = self.next(&out[rest..]);
        self.0 = Some(sum);
        for (place, digit) in out[digits..][..SUM_DIGITS].iter_mut().rev().enumerate() {
            *digit = b"0123456789abcdef"[(sum >> (4 * place)) as usize % 16];
        }
        out.push(b'\n');
    }

    /// Whether this line is as it was written, and is the one that followed the last.
    /// In a file from before there were sums, only torn lines and zeros can be told.
    pub fn admits(&mut self, line: &[u8]) -> bool {
        let Some((sum, rest)) = split(line) else {
            return self.0.is_none() && line.starts_with(WITHOUT_SUM) && !line.contains(&0);
        };
        let expected = self.next(rest);
        *self.0.insert(sum) == expected
    }

    pub fn has_sums(&self) -> bool {
        self.0.is_some()
    }

    fn next(&self, rest: &[u8]) -> u32 {
        xxh3_64_with_seed(rest, self.0.unwrap_or(0).into()) as u32
    }
}

fn split(line: &[u8]) -> Option<(u32, &[u8])> {
    let (digits, rest) = line.strip_prefix(BEFORE_SUM)?.split_at_checked(SUM_DIGITS)?;
    Some((u32::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?, rest.strip_prefix(AFTER_SUM)?))
}
