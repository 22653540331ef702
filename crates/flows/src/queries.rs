//! How long a DNS or NTP flow lasts, by what it has done.
//!
//! RFC 4787 (REQ-5a) lets a NAT end UDP sooner than after two minutes only at a well-known port. So the port says that a flow
//! may end early, and its packets say whether it does. The tier counts them, and never reads their contents.

/// A flow that has had this many exchanges is a stream. One lookup can take two, for the A and the AAAA record.
const STREAM_FROM: u8 = 3;

/// What a flow to port 53 or 123 has done so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Queries {
    /// How many of the client's packets have had no answer.
    pub unanswered: u16,
    /// How many packets, from either end, came while none was unanswered.
    exchanges: u8,
    /// Whether the server has ever sent more packets than the client. Then the count says nothing of what is still to come.
    has_surplus: bool,
}

impl Queries {
    pub fn after_packet(self, from_client: bool) -> Self {
        let begins_exchange = self.unanswered == 0;
        Self {
            unanswered: self.unanswered.saturating_add_signed(if from_client { 1 } else { -1 }),
            exchanges: self.exchanges.saturating_add(begins_exchange.into()),
            has_surplus: self.has_surplus || begins_exchange && !from_client,
        }
    }

    /// Whether each query has had exactly one answer, so that neither end waits for anything.
    pub fn is_settled(self) -> bool {
        self.unanswered == 0 && !self.has_surplus
    }

    #[inline]
    pub fn is_stream(self) -> bool {
        self.exchanges >= STREAM_FROM
    }

    #[inline]
    pub fn from_bits(bits: u32) -> Self {
        Self { unanswered: bits as u16, exchanges: (bits >> 16) as u8, has_surplus: bits >> 24 != 0 }
    }

    pub fn to_bits(self) -> u32 {
        u32::from(self.unanswered) | u32::from(self.exchanges) << 16 | u32::from(self.has_surplus) << 24
    }
}
