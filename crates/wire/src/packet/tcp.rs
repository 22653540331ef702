//! TCP (RFC 9293).

use std::ops::BitOr;

use zerocopy::network_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::checksum::{Checksum, Sum};
use super::{Error, ipv4};

/// RFC 7323, section 2.3.
pub const MAX_WINDOW_SCALE: u8 = 14;

const OPTION_PADDING: u8 = 1;
const OPTION_MSS: u8 = 2;
const OPTION_WINDOW_SCALE: u8 = 3;
/// MD5 (RFC 2385) and TCP-AO (RFC 5925).
const OPTIONS_OF_SIGNATURES: [u8; 2] = [19, 29];
const OPTIONS_OF_ACCURATE_ECN: [u8; 2] = [172, 174];
/// The flag AE, which shares a byte with the header's length.
const ACCURATE_ECN: u8 = 1;

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Header {
    pub source_port: U16,
    pub destination_port: U16,
    pub sequence: U32,
    pub acknowledgement: U32,
    /// The header's length in words, in the high four bits.
    pub data_offset: u8,
    pub flags: Flags,
    pub window: U16,
    pub checksum: Checksum,
    pub urgent: U16,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(transparent)]
pub struct Flags(pub u8);

impl Flags {
    pub const FIN: Self = Self(0x01);
    pub const SYN: Self = Self(0x02);
    pub const RST: Self = Self(0x04);
    pub const PSH: Self = Self(0x08);
    pub const ACK: Self = Self(0x10);
    pub const URG: Self = Self(0x20);
    pub const CWR: Self = Self(0x80);

    /// Whether any of `flags` is set.
    #[inline]
    pub fn any(self, flags: Self) -> bool {
        self.0 & flags.0 != 0
    }
}

impl BitOr for Flags {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// The header, its options and the data.
#[inline]
pub fn split(segment: &[u8]) -> Result<(&Header, &[u8], &[u8]), Error> {
    let (header, rest) = Header::ref_from_prefix(segment).map_err(|_| Error::Truncated)?;
    let option_bytes = (usize::from(header.data_offset >> 4) * 4).checked_sub(size_of::<Header>());
    let (options, data) = option_bytes.and_then(|bytes| rest.split_at_checked(bytes)).ok_or(Error::Length)?;
    Ok((header, options, data))
}

impl Header {
    /// The sequence number after this segment. A SYN and a FIN each take up one.
    #[inline]
    pub fn end(&self, data: &[u8]) -> u32 {
        let flags = u32::from(self.flags.any(Flags::SYN)) + u32::from(self.flags.any(Flags::FIN));
        self.sequence.get().wrapping_add(data.len() as u32).wrapping_add(flags)
    }

    /// Whether its data means the same in several segments. A SYN's does not, and a signature covers all of it.
    pub fn may_be_cut(&self, options: &[u8]) -> bool {
        !self.flags.any(Flags::SYN | Flags::RST) && !has_any_option(options, OPTIONS_OF_SIGNATURES)
    }

    /// Whether it shows that its sender uses accurate ECN, in which CWR is a bit of a counter.
    pub fn has_accurate_ecn(&self, options: &[u8]) -> bool {
        self.data_offset & ACCURATE_ECN != 0 || has_any_option(options, OPTIONS_OF_ACCURATE_ECN)
    }
}

fn has_any_option(options: &[u8], kinds: [u8; 2]) -> bool {
    ipv4::options(options).any(|(kind, _)| kinds.contains(&kind))
}

/// The window scale that a SYN's options offer.
pub fn window_scale(options: &[u8]) -> Option<u8> {
    option_value(options, OPTION_WINDOW_SCALE, 1).map(|at| options[at].min(MAX_WINDOW_SCALE))
}

/// Where the value is of the first option of this kind and size.
fn option_value(options: &[u8], kind: u8, bytes: usize) -> Option<usize> {
    let mut found = ipv4::options(options).filter(|(it, place)| *it == kind && place.len() == 2 + bytes);
    found.next().map(|(_, place)| place.start + 2)
}

/// Where in a SYN its maximum segment size is.
#[inline]
fn mss_offset(segment: &[u8]) -> Option<usize> {
    let (_, options, _) = split(segment).ok().filter(|(header, ..)| header.flags.any(Flags::SYN))?;
    Some(size_of::<Header>() + option_value(options, OPTION_MSS, 2)?)
}

/// The maximum segment size that a SYN announces.
#[inline]
pub fn mss(segment: &[u8]) -> Option<u16> {
    mss_offset(segment).map(|at| u16::from_be_bytes([segment[at], segment[at + 1]]))
}

/// Makes a SYN announce no larger segments than `most`.
pub fn lower_mss(segment: &mut [u8], most: u16) {
    let (Some(at), Some(old)) = (mss_offset(segment), mss(segment).filter(|&old| old > most)) else { return };
    segment[at..][..2].copy_from_slice(&most.to_be_bytes());
    // At an odd offset, each byte counts in the other half of the sum.
    let [old, new] = [old, most].map(|it| if at % 2 == 0 { it.to_be_bytes() } else { it.to_le_bytes() });
    if let Ok((header, _)) = Header::mut_from_prefix(segment) {
        header.checksum = Sum::change(old, new).update(header.checksum);
    }
}

/// The options that offer a window scale.
pub const fn window_scale_option(scale: u8) -> [u8; 4] {
    [OPTION_PADDING, OPTION_WINDOW_SCALE, 3, scale]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowering_the_segment_size_keeps_the_checksum_right_at_odd_and_even_offsets() {
        for options in [[2, 4, 5, 180, 1, 1, 1, 1], [1, 2, 4, 5, 180, 1, 1, 1]] {
            let mut header = Header { data_offset: 7 << 4, flags: Flags::SYN, ..Default::default() };
            header.checksum = (Sum::of(header.as_bytes()) + Sum::of(&options)).checksum();
            let mut segment = [header.as_bytes(), &options].concat();
            for (most, expected) in [(9000, 1460), (1410, 1410)] {
                lower_mss(&mut segment, most);
                assert!(mss(&segment) == Some(expected) && Sum::of(&segment).is_right());
            }
        }
    }

    #[test]
    fn finds_the_scale_among_the_options_of_a_linux_syn() {
        let options = [2, 4, 5, 180, 4, 2, 8, 10, 3, 3, 3, 3, 0, 0, 0, 0, 1, 3, 3, 7];
        assert_eq!(window_scale(&options), Some(7));
    }

    #[test]
    fn stops_at_broken_or_ended_options() {
        for options in [&[8, 0, 3, 3, 7][..], &[8, 200, 3, 3, 7], &[0, 2, 3, 3, 7], &[3, 3]] {
            assert_eq!(window_scale(options), None);
        }
    }
}
