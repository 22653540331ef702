//! Writes a line as JSON.
//!
//! Nearly every line is about one IPv4 flow, and is written twice: for the spool and for the file. `serde_json` takes a
//! microsecond for each, so those are put together here, byte for byte as it would.

use std::io::Write;
use std::net::{SocketAddr, SocketAddrV4};
use std::time::SystemTime;

use ferry_wire::packet::Protocol;
use ferry_wire::survey::Ends;

use super::{Entry, Line};

/// No line about a flow is longer, with the eight bytes that its last number may spill.
const LONGEST_LINE: usize = 320;
const EIGHT_DIGITS: u64 = 100_000_000;

#[derive(Default)]
pub struct Text {
    /// The lines of one batch of packets have the same time.
    time: Option<SystemTime>,
    /// How a line with that time begins.
    opening: Vec<u8>,
}

impl Text {
    pub fn write(&mut self, time: SystemTime, entry: &Entry, out: &mut Vec<u8>) {
        if self.write_flow(time, entry, out).is_none() {
            let line = Line { time, entry: entry.clone() };
            serde_json::to_writer(out, &line).expect("our own types always serialize");
        }
    }

    /// Writes nothing unless the line is of the usual kind.
    fn write_flow(&mut self, time: SystemTime, entry: &Entry, out: &mut Vec<u8>) -> Option<()> {
        let (event, slot, flow): (&[u8], _, _) = match entry {
            Entry::Opened { slot, flow } => (b"opened", slot, flow),
            Entry::StillOpen { slot, flow } => (b"still_open", slot, flow),
            Entry::Freed { slot, flow, cause: None } => (b"freed", slot, flow),
            _ => return None,
        };
        let Ends {
            protocol,
            client: SocketAddr::V4(client),
            server: SocketAddr::V4(server),
            mapping: SocketAddr::V4(mapping),
            tenant,
            from_backend: false,
        } = flow
        else {
            return None;
        };
        let needs_no_escape = |byte| byte >= b' ' && byte != b'"' && byte != b'\\';
        tenant.iter().all(|name| name.bytes().all(needs_no_escape)).then_some(())?;
        if self.time.replace(time) != Some(time) {
            self.opening.clear();
            write!(self.opening, r#"{{"time":"{}","event":""#, humantime::format_rfc3339(time))
                .expect("the clock is before the year 10000");
        }
        out.reserve(LONGEST_LINE);
        out.extend_from_slice(&self.opening);
        out.extend_from_slice(event);
        out.extend_from_slice(br#"","slot":"#);
        write_number(slot.0.into(), out);
        match protocol {
            Protocol::Tcp => out.extend_from_slice(br#","flow":{"protocol":"tcp","client":""#),
            Protocol::Udp => out.extend_from_slice(br#","flow":{"protocol":"udp","client":""#),
            Protocol::Icmp => out.extend_from_slice(br#","flow":{"protocol":"icmp","client":""#),
        }
        write_end(client, out);
        out.extend_from_slice(br#"","server":""#);
        write_end(server, out);
        out.extend_from_slice(br#"","mapping":""#);
        write_end(mapping, out);
        if let Some(name) = tenant {
            out.extend_from_slice(br#"","tenant":""#);
            out.extend_from_slice(name.as_bytes());
        }
        out.extend_from_slice(br#""}}"#);
        Some(())
    }
}

fn write_end(end: &SocketAddrV4, out: &mut Vec<u8>) {
    for (octet, after) in end.ip().octets().into_iter().zip(*b"...:") {
        write_number(octet.into(), out);
        out.push(after);
    }
    write_number(end.port().into(), out);
}

/// A line has sixteen numbers of unpredictable lengths, so this takes no branch on the length of one that has up to eight digits.
#[inline(always)]
pub fn write_number(number: u64, out: &mut Vec<u8>) {
    if number >= EIGHT_DIGITS {
        return write!(out, "{number}").expect("a vector has room");
    }
    // Each step splits every number in the word in two, with the higher digits first, until each byte has one digit.
    let fours = (number / 10_000) | (number % 10_000) << 32;
    let high = (fours * 10_486) >> 20 & 0x7f_0000_007f;
    let twos = high | (fours - high * 100) << 16;
    let high = (twos * 103) >> 10 & 0x000f_000f_000f_000f;
    let digits = high | (twos - high * 10) << 8;
    let leading_zeros = (digits | 1 << 56).trailing_zeros() / 8;
    out.extend_from_slice(&((digits | u64::from_le_bytes([b'0'; 8])) >> (8 * leading_zeros)).to_le_bytes());
    out.truncate(out.len() - leading_zeros as usize);
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ferry_wire::SlotId;
    use ferry_wire::survey::Cause;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_number_has_its_decimal_digits() {
        let powers = (0..20).flat_map(|power| [10_u64.pow(power) - 1, 10_u64.pow(power)]);
        for number in (0..100_000).chain((0..EIGHT_DIGITS).step_by(9_973)).chain(powers) {
            let mut out = Vec::new();
            write_number(number, &mut out);
            assert_eq!(out, number.to_string().as_bytes());
        }
    }

    fn entry() -> impl Strategy<Value = Entry> {
        let end = prop_oneof![9 => any::<SocketAddrV4>().prop_map(Into::into), 1 => any::<SocketAddr>()];
        let protocol = prop::sample::select(&[Protocol::Tcp, Protocol::Udp, Protocol::Icmp][..]);
        let tenant = prop::option::of(prop_oneof!["[a-z0-9()-]{0,63}", "[a\"\\\\\n\x7fé]{1,3}"]);
        let parts = (0..4, any::<u32>(), 0..32_u32, protocol, prop::array::uniform3(end), tenant, 0..9);
        parts.prop_map(|(kind, slot, shift, protocol, [client, server, mapping], tenant, network)| {
            let (slot, tenant) = (SlotId(slot >> shift), tenant.map(|name| name.parse().unwrap()));
            let flow = Ends { protocol, client, server, mapping, tenant, from_backend: network == 0 };
            match kind {
                0 => Entry::Opened { slot, flow },
                1 => Entry::StillOpen { slot, flow },
                _ => Entry::Freed { slot, flow, cause: (kind == 3).then_some(Cause::Killed) },
            }
        })
    }

    proptest! {
        #[test]
        fn every_line_is_as_serde_writes_it(lines in prop::collection::vec((0..2_u64, 0..3_u32, entry()), 1..20)) {
            let (mut text, mut ours, mut serdes) = (Text::default(), Vec::new(), Vec::new());
            for (seconds, nanos, entry) in lines {
                let time = SystemTime::UNIX_EPOCH + Duration::new(1_800_000_000 + seconds, nanos);
                text.write(time, &entry, &mut ours);
                serde_json::to_writer(&mut serdes, &Line { time, entry }).unwrap();
            }
            prop_assert_eq!(String::from_utf8(ours), String::from_utf8(serdes));
        }
    }
}
