//! UDP flows that consist of queries and their answers, such as DNS and NTP.
//!
//! A resolver uses a new port for each query, so such a flow must end soon. It is known by its packets being DNS or NTP
//! messages. A port number proves nothing, since VPNs use ports 53 and 123 too.
//!
//! At those two ports, a flow that begins with a query is a *lookup* for good, and lasts `timeouts.dns_ntp` from its client's
//! last packet. At any other port it is ordinary UDP, which ends early if all its queries have been answered.
//!
//! An answer repeats its query's [identifier](Id). That lets a slot which is short of ports use an answered query's port again
//! within its hold-down: the old identifiers stay held down, and the new flow gets only the answers to its own queries.

use ferry_wire::packet::udp;
use siphasher::sip::SipHasher13;

use crate::key::{Key, Kind};
use crate::timeouts::Class;

/// A flow that has had this many exchanges is a stream. One lookup can take two, for the A and the AAAA record.
const STREAM_FROM: u8 = 3;
/// How many identifiers a record has room for. A browser asks for A, AAAA and HTTPS records at once.
const MOST_IDS: usize = 3;

const DNS_HEADER_BYTES: usize = 12;
const NTP_HEADER_BYTES: usize = 48;
const NTP_PORT: u16 = 123;

/// What a query and its answer have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Id {
    pub value: u16,
    /// In NTP's interleaved mode the answer repeats the query's receive timestamp instead (RFC 9769). The server chooses.
    alternative: Option<u16>,
    /// [`DNS`] or [`NTP`].
    protocol: u8,
    is_query: bool,
}

impl Id {
    /// DNS's own identifier, or a hash of the client's timestamp in NTP. None if the datagram is neither.
    pub fn of(datagram: &[u8], server_port: u16) -> Option<Self> {
        let (_, data) = udp::split(datagram).ok()?;
        if is_dns(data) {
            return Some(Self {
                value: u16::from_be_bytes([data[0], data[1]]),
                alternative: None,
                protocol: DNS,
                is_query: data[2] >> 7 == 0,
            });
        }
        let header = data.first_chunk().filter(|header| server_port == NTP_PORT && is_ntp(header))?;
        // OpenVPN's data packets can begin just as a header of version 1 does. That version allows nothing after its header.
        (header[0] >> 3 & 7 > 1 || data.len() == NTP_HEADER_BYTES).then_some(())?;
        // A server gives the client's transmit timestamp as its origin timestamp (RFC 5905, section 8).
        let (repeated, is_query) = match header[0] & 7 {
            3 => (&header[40..48], true),
            4 => (&header[24..32], false),
            _ => return None,
        };
        let (hash, received) = (|timestamp| SipHasher13::new().hash(timestamp) as u16, &header[32..40]);
        let alternative = (is_query && received != [0; 8]).then(|| hash(received));
        Some(Self { value: hash(repeated), alternative, protocol: NTP, is_query })
    }

    /// For a backend's datagram, which does not show its VIP's port.
    pub fn of_backend(datagram: &[u8]) -> Option<Self> {
        Self::of(datagram, NTP_PORT)
    }
}

/// Whether the version and the stratum exist, and the root delay and dispersion are under 256 s.
fn is_ntp(&[first, stratum, _, _, delay, _, _, _, dispersion, ..]: &[u8; NTP_HEADER_BYTES]) -> bool {
    (1..=4).contains(&(first >> 3 & 7)) && stratum <= 16 && matches!(delay, 0 | 0xFF) && dispersion == 0
}

/// Whether this is a DNS query, NOTIFY or UPDATE, or the answer to one.
fn is_dns(data: &[u8]) -> bool {
    const QUERY: u8 = 0;
    const NOTIFY: u8 = 4;
    const UPDATE: u8 = 5;
    let Some((&[_, _, flags, code, 0, questions, ref counts @ ..], mut rest)) =
        data.split_first_chunk::<DNS_HEADER_BYTES>()
    else {
        return false;
    };
    let (is_answer, opcode @ (QUERY | NOTIFY | UPDATE)) = (flags >> 7 == 1, flags >> 3 & 0xF) else {
        return false;
    };
    if questions != 1 {
        // An error may be only a header, and so may any answer to an update (RFC 2136, section 3.8). A client asks for a
        // cookie with only an OPT record (RFC 7873, section 5.4).
        return is_answer && (code & 0xF != 0 || opcode == UPDATE) && rest.is_empty()
            || matches!((questions, counts, rest), (0, [0, 0, 0, 0, 0, 1], [0, 0, 41, ..]));
    }
    while let [length @ 1..=63, label @ ..] = rest {
        rest = label.get(usize::from(*length)..).unwrap_or_default();
    }
    // The classes are IN, CH, HS, NONE and ANY.
    matches!(rest, [0, _, _, 0, 1 | 3 | 4 | 254 | 255, ..])
}

/// What a flow of queries has done so far. All is zero for any other flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Queries {
    /// How many of the client's packets have had no answer.
    pub unanswered: u16,
    /// How many packets, from either end, came while none was unanswered or were queries after an answer, up to [`STREAM_FROM`].
    exchanges: u8,
    flags: u8,
    /// The first `id_count` are those of its queries.
    ids: [u16; MOST_IDS],
    id_count: u8,
}

/// Its server has port 53 or 123, so it is counted whatever it carries.
const WELL_KNOWN: u8 = 1;
/// Its first packet was a message of this protocol.
const DNS: u8 = 2;
const NTP: u8 = 64;
/// The server has sent more packets than the client. Then the count says nothing of what is still to come.
const SURPLUS: u8 = 4;
/// Some packet was no query or answer that an identifier accounts for.
const UNMATCHED: u8 = 8;
/// It has had more identifiers than are remembered.
const OVERFLOWED: u8 = 16;
/// It took its port while an earlier flow's server could still send to it.
const REUSED: u8 = 32;
/// Its latest packet was the server's.
const JUST_ANSWERED: u8 = 128;

impl Queries {
    /// Of other UDP at port 53 or 123, whose client's latest packet looked like a query and was refused. Any packet of its client's that passes clears it.
    pub const ONE_REFUSED: Self =
        Self { unanswered: 0, exchanges: 0, flags: WELL_KNOWN, ids: [0; MOST_IDS], id_count: 0 };

    /// For the flow that this datagram opens. The datagram has yet to be [counted](Self::after_packet).
    pub fn opening(key: &Key, datagram: &[u8]) -> Self {
        let is_well_known = key.class() == Class::DnsNtp;
        let may_be_counted = is_well_known || key.kind == Kind::NatUdp;
        let id = may_be_counted.then(|| Id::of(datagram, key.tuple.destination.port())).flatten();
        let Some(id) = id.filter(|id| id.is_query) else { return Self::default() };
        let flags = if is_well_known { WELL_KNOWN } else { 0 } | id.protocol;
        Self { flags, ids: [id.value, 0, 0], id_count: 1, ..Self::default() }
    }

    /// The same for a flow that has already carried other UDP, of which its server may send more.
    pub fn after_other_udp(self) -> Self {
        Self { flags: self.flags | UNMATCHED, ..self }
    }

    /// Unless it is a lookup, a flow that has had anything but a few queries and their answers is counted no more.
    pub fn after_packet(mut self, from_client: bool, id: Option<Id>) -> Self {
        if self == Self::ONE_REFUSED && !from_client {
            return self;
        }
        // After a loss, some query is unanswered for ever.
        if self.unanswered == 0 || from_client && self.has(JUST_ANSWERED) {
            self.exchanges = STREAM_FROM.min(self.exchanges + 1);
            self.flags |= if from_client { 0 } else { SURPLUS };
        }
        self.flags = self.flags & !JUST_ANSWERED | if from_client { 0 } else { JUST_ANSWERED };
        self.unanswered = self.unanswered.saturating_add_signed(if from_client { 1 } else { -1 });
        let id = id.filter(|id| self.has(id.protocol));
        match id {
            Some(id) => {
                [id.value].into_iter().chain(id.alternative).for_each(|it| self.note(from_client, it))
            }
            None => self.flags |= UNMATCHED,
        }
        let is_plain = !self.is_stream() && !self.has(UNMATCHED | OVERFLOWED);
        // On a reused port the identifiers keep out what was meant for an earlier flow.
        let is_counted = is_plain || self.has(REUSED) || self.is_lookup();
        if is_counted { self } else { Self::default() }
    }

    fn note(&mut self, from_client: bool, id: u16) {
        let is_new = !self.ids().contains(&id);
        if is_new && !from_client {
            self.flags |= UNMATCHED;
        }
        if is_new && from_client {
            match self.ids.get_mut(usize::from(self.id_count)) {
                Some(free) => (*free, self.id_count) = (id, self.id_count + 1),
                None => self.flags |= OVERFLOWED,
            }
        }
    }

    fn has(self, any_of: u8) -> bool {
        self.flags & any_of != 0
    }

    /// Those of its queries, in their order.
    pub fn ids(&self) -> &[u16] {
        &self.ids[..MOST_IDS.min(self.id_count.into())]
    }

    /// The same, if it is a lookup of which no other answer can come.
    pub fn all_ids(&self) -> Option<&[u16]> {
        (self.is_brief() && !self.has(OVERFLOWED)).then(|| self.ids())
    }

    /// Whether this is an answer, and surely to none of its queries.
    pub fn has_not_asked_for(self, id: Id) -> bool {
        self.has(id.protocol) && !id.is_query && !self.has(OVERFLOWED) && !self.ids().contains(&id.value)
    }

    /// Whether there have been as many answers as queries, so that neither end waits for anything.
    pub fn is_settled(self) -> bool {
        self.unanswered == 0 && !self.has(SURPLUS)
    }

    /// Whether it is settled, and its server has sent nothing but answers that repeat one of [`Self::ids`].
    pub fn is_matched(self) -> bool {
        self.is_dns_or_ntp()
            && self.exchanges > 0
            && self.is_settled()
            && !self.is_stream()
            && !self.has(UNMATCHED | OVERFLOWED)
    }

    /// Whether its server has nothing to send but answers. Away from the well-known ports, only matching answers prove that.
    pub fn is_brief(self) -> bool {
        if self.has(WELL_KNOWN) {
            self.is_dns_or_ntp() && !self.is_stream() && !self.has(UNMATCHED)
        } else {
            self.is_matched()
        }
    }

    fn is_stream(self) -> bool {
        self.exchanges >= STREAM_FROM
    }

    pub fn is_dns_or_ntp(self) -> bool {
        self.has(DNS | NTP)
    }

    pub fn is_lookup(self) -> bool {
        self.has(WELL_KNOWN) && self.is_dns_or_ntp()
    }

    pub fn on_reused_port(self) -> Self {
        Self { flags: self.flags | REUSED, ..self }
    }

    pub fn is_on_reused_port(self) -> bool {
        self.has(REUSED)
    }

    /// Whether an answer can only be this flow's. `is_held_down` says whether an earlier flow of its port had the same identifier.
    pub fn claims(self, Id { value: id, protocol, .. }: Id, is_held_down: impl FnOnce() -> bool) -> bool {
        // The port was chosen for the first query.
        self.has(protocol)
            && (id == self.ids[0] || (self.ids().contains(&id) || self.has(OVERFLOWED)) && !is_held_down())
    }

    #[inline]
    pub fn from_bits(bits: u32, ids: [u16; MOST_IDS]) -> Self {
        let [low, high, counts, flags] = bits.to_le_bytes();
        Self {
            unanswered: u16::from_le_bytes([low, high]),
            exchanges: counts & 0xF,
            flags,
            ids,
            id_count: counts >> 4,
        }
    }

    pub fn to_bits(self) -> (u32, [u16; MOST_IDS]) {
        let [low, high] = self.unanswered.to_le_bytes();
        (u32::from_le_bytes([low, high, self.exchanges | self.id_count << 4, self.flags]), self.ids)
    }
}
