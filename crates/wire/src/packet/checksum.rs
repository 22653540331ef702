//! The internet checksum (RFC 1071), and its incremental update (RFC 1624).
//!
//! The sum comes out the same in either byte order, so fields are added as they lie in memory.

use std::ops::Add;

/// As it lies in a header.
pub type Checksum = [u8; 2];

/// A ones' complement sum whose carries are not yet folded in.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sum(u64);

impl Sum {
    /// The sum of bytes that begin at an even offset of whatever is being checked.
    #[inline]
    pub fn of(bytes: &[u8]) -> Self {
        let (words, rest) = bytes.as_chunks();
        let mut last = [0; 4];
        last[..rest.len()].copy_from_slice(rest);
        let value = |&word| u64::from(u32::from_ne_bytes(word));
        Self(words.iter().map(value).sum::<u64>() + value(&last))
    }

    /// What a sum gains when a field at an even offset goes from `old` to `new`.
    #[inline]
    pub fn change<const BYTES: usize>(old: [u8; BYTES], new: [u8; BYTES]) -> Self {
        const { assert!(BYTES == 2 || BYTES.is_multiple_of(4)) };
        Self(BYTES.div_ceil(4) as u64 * u64::from(u32::MAX) - Self::of(&old).0 + Self::of(&new).0)
    }

    /// The checksum of what was summed.
    #[inline]
    pub fn checksum(self) -> Checksum {
        let (sum, carry) = (self.0 as u32).overflowing_add((self.0 >> 32) as u32);
        let sum = sum + u32::from(carry);
        (!((sum.wrapping_add(sum.rotate_left(16)) >> 16) as u16)).to_ne_bytes()
    }

    /// Whether what was summed included its own right checksum.
    #[inline]
    pub fn is_right(self) -> bool {
        self.checksum() == [0; 2]
    }

    /// What `checksum` becomes once the sum behind it has gained this much. A wrong one stays wrong.
    #[inline]
    pub fn update(self, checksum: Checksum) -> Checksum {
        Self(self.0 + u64::from(!u16::from_ne_bytes(checksum))).checksum()
    }
}

impl Add for Sum {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_the_example_of_rfc_1071() {
        assert_eq!(Sum::of(&[0x00, 0x01, 0xf2, 0x03, 0xf4, 0xf5, 0xf6, 0xf7]).checksum(), [!0xdd, !0xf2]);
    }

    #[test]
    fn pads_an_odd_byte_on_the_right() {
        assert_eq!(Sum::of(&[0x12, 0x34, 0x56]).checksum(), [!0x68, !0x34]);
    }

    #[test]
    fn updates_the_corner_case_of_rfc_1624() {
        assert_eq!(Sum::change([0x55, 0x55], [0x32, 0x85]).update([0xdd, 0x2f]), [0, 0]);
    }
}
