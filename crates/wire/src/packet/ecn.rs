//! Explicit congestion notification (RFC 3168), and how it crosses a tunnel (RFC 6040).

use super::ip;

/// The two low bits of an IP header's traffic class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(u8)]
pub enum Ecn {
    #[default]
    NotCapable = 0,
    Capable1 = 1,
    Capable0 = 2,
    Congested = 3,
}

impl Ecn {
    #[inline]
    pub fn of(traffic_class: u8) -> Self {
        [Self::NotCapable, Self::Capable1, Self::Capable0, Self::Congested][usize::from(traffic_class & 3)]
    }

    /// Whether an outer header with this codepoint can change the packet inside.
    #[inline]
    pub fn concerns_inner(self) -> bool {
        matches!(self, Self::Capable1 | Self::Congested)
    }

    /// Carries this outer codepoint over to the inner packet (RFC 6040, section 4.2). False if the packet must be
    /// dropped, because loss is the only sign of congestion that its sender understands.
    pub fn decapsulate(self, packet: &mut [u8]) -> bool {
        let Ok((header, _)) = ip::split_quoted(packet) else { return true };
        match (header.ecn(), self) {
            (Self::NotCapable, Self::Congested) => return false,
            (_, Self::Congested) | (Self::Capable0, Self::Capable1) => {
                if let Ok((mut header, _)) = ip::split_mut(packet) {
                    header.set_ecn(self);
                }
            }
            _ => {}
        }
        true
    }
}
