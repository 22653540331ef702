//! The client's side of one health check: just enough TCP to connect, send a request, and read a status line.
//!
//! The request goes one segment at a time, within the backend's window, and again while it is unacknowledged. The SYN goes
//! once: if it is lost, one check fails, and it takes three in a row to take a backend out.
//! Every connection ends with a reset, so a backend keeps no state for it.

use std::net::SocketAddr;

use ferry_wire::config::CheckResult;
use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::tcp::{Flags, Header};

const STATUS_LINE_START: &[u8] = b"HTTP/1.1 200";
/// Nothing is acknowledged, so a backend sends no more than this.
const WINDOW: u16 = 8192;
/// Every TCP takes a segment of this size (RFC 9293, section 3.7.1).
const SEGMENT_BYTES: usize = 536;

pub struct Connection {
    source: SocketAddr,
    target: SocketAddr,
    /// The sequence number after all that has been sent.
    sequence: u32,
    /// That of the first byte of `request`.
    unacknowledged: u32,
    /// The backend's, which is not scaled.
    window: u16,
    /// The next one to come from the backend, once it has accepted.
    expected: Option<u32>,
    /// What the backend has yet to acknowledge. It begins empty for a check that only connects.
    request: Vec<u8>,
    response: Vec<u8>,
    pub result: Option<CheckResult>,
}

impl Connection {
    pub fn new(source: SocketAddr, target: SocketAddr, sequence: u32, path: Option<&str>) -> Self {
        let get = |path| {
            format!(
                "GET {path} HTTP/1.1\r\nHost: {target}\r\nUser-Agent: ferry-health-check\r\nConnection: close\r\n\r\n"
            )
        };
        let request = path.map(get).unwrap_or_default().into_bytes();
        let (unacknowledged, response) = (sequence.wrapping_add(1), Vec::new());
        Self {
            source,
            target,
            sequence,
            unacknowledged,
            window: 0,
            expected: None,
            request,
            response,
            result: None,
        }
    }

    pub fn syn(&mut self) -> Vec<u8> {
        let syn = self.segment(Flags::SYN, self.sequence, &[]);
        self.sequence = self.unacknowledged;
        syn
    }

    /// Takes a segment from the backend, and gives the packet to answer it with.
    pub fn handle(&mut self, header: &Header, data: &[u8]) -> Option<Vec<u8>> {
        let (flags, sequence) = (header.flags, header.sequence.get());
        let is_next = match self.expected {
            None => flags.any(Flags::ACK) && header.acknowledgement.get() == self.sequence,
            Some(expected) => sequence == expected,
        };
        if self.result.is_some() || !is_next {
            return None;
        }
        if flags.any(Flags::RST) {
            self.result = Some(CheckResult::Reset);
            return None;
        }
        if self.expected.is_none() {
            self.expected = Some(flags.any(Flags::SYN).then_some(sequence.wrapping_add(1))?);
            self.window = header.window.get();
            // A SYN proxy offers no window until it has this ACK, and has made its own connection to the backend.
            return if self.request.is_empty() {
                self.end(CheckResult::Passed)
            } else {
                Some(self.send(self.window))
            };
        }
        let may_send = self.note_acknowledgement(header);
        self.expected = Some(sequence.wrapping_add(data.len() as u32));
        self.response.extend(data.iter().take(usize::from(WINDOW) - self.response.len()));
        let has_ended = flags.any(Flags::FIN) || self.response.len() == usize::from(WINDOW);
        match judge(&self.response).or(has_ended.then_some(CheckResult::NotHttp)) {
            Some(result) => self.end(result),
            None if may_send => Some(self.send(self.window)),
            // By Nagle's algorithm, the backend sends no second small segment until the first is acknowledged.
            None => (!data.is_empty()).then(|| self.segment(Flags::ACK, self.sequence, &[])),
        }
    }

    /// Whether the segment makes room for more of the request.
    fn note_acknowledgement(&mut self, header: &Header) -> bool {
        let gained = header.acknowledgement.get().wrapping_sub(self.unacknowledged);
        if !header.flags.any(Flags::ACK) || gained > self.sequence.wrapping_sub(self.unacknowledged) {
            return false;
        }
        self.request.drain(..gained as usize);
        self.unacknowledged = header.acknowledgement.get();
        let was_closed = std::mem::replace(&mut self.window, header.window.get()) == 0;
        (gained > 0 || was_closed) && self.window > 0 && !self.request.is_empty()
    }

    /// The start of what the backend has not acknowledged, if any. One byte probes a window that is closed.
    pub fn retransmit(&mut self) -> Option<Vec<u8>> {
        let is_waiting = self.result.is_none() && self.expected.is_some() && !self.request.is_empty();
        is_waiting.then(|| self.send(self.window.max(1)))
    }

    fn send(&mut self, most_bytes: u16) -> Vec<u8> {
        let bytes = self.request.len().min(most_bytes.into()).min(SEGMENT_BYTES);
        let in_flight = self.sequence.wrapping_sub(self.unacknowledged).max(bytes as u32);
        self.sequence = self.unacknowledged.wrapping_add(in_flight);
        // A backend may keep data from its server until it is pushed (RFC 9293, section 3.9.1.2).
        let flags =
            if bytes > 0 && bytes == self.request.len() { Flags::ACK | Flags::PSH } else { Flags::ACK };
        self.segment(flags, self.unacknowledged, &self.request[..bytes])
    }

    /// Settles the result, and gives the reset that the backend needs if it has accepted.
    pub fn end(&mut self, result: CheckResult) -> Option<Vec<u8>> {
        self.result = Some(result);
        self.expected.is_some().then(|| self.segment(Flags::RST | Flags::ACK, self.sequence, &[]))
    }

    fn segment(&self, flags: Flags, sequence: u32, payload: &[u8]) -> Vec<u8> {
        let acknowledgement = self.expected.unwrap_or(0);
        let transport =
            Transport::Tcp { flags, sequence, acknowledgement, window: WINDOW, window_scale: None };
        IpPacket { source: self.source, destination: self.target, transport, payload }.to_vec()
    }
}

/// None until the final status has come. Interim responses, such as `103 Early Hints`, may precede it (RFC 9110, section 15.2).
fn judge(mut response: &[u8]) -> Option<CheckResult> {
    loop {
        let start = response.get(..STATUS_LINE_START.len())?;
        let status = || str::from_utf8(start.strip_prefix(b"HTTP/1.")?.get(2..5)?).ok()?.parse().ok();
        match status() {
            Some(100 | 102..200) => {
                response = &response[response.windows(4).position(|it| it == b"\r\n\r\n")? + 4..]
            }
            Some(200..400) => return Some(CheckResult::Passed),
            Some(status) => return Some(CheckResult::Status(status)),
            None => return Some(CheckResult::NotHttp),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn header(flags: Flags, sequence: u32, acknowledgement: u32) -> Header {
        Header {
            flags,
            sequence: sequence.into(),
            acknowledgement: acknowledgement.into(),
            window: 1000.into(),
            ..Header::default()
        }
    }

    fn dial(path: Option<&str>) -> Connection {
        let end = "172.16.0.2:80".parse().unwrap();
        let mut connection = Connection::new(end, end, u32::MAX, path);
        connection.syn();
        connection
    }

    #[test]
    fn a_tcp_check_goes_by_the_answer_to_its_own_syn() {
        for (flags, result) in [(Flags::SYN, CheckResult::Passed), (Flags::RST, CheckResult::Reset)] {
            let mut connection = dial(None);
            connection.handle(&header(flags | Flags::ACK, 7, 1), &[]);
            assert_eq!(connection.result, None);
            let reset = connection.handle(&header(flags | Flags::ACK, 7, 0), &[]);
            assert_eq!((connection.result, reset.is_some()), (Some(result), result == CheckResult::Passed));
        }
    }

    /// The sequence number and the data of what the check sends.
    fn sent(packet: Option<Vec<u8>>) -> Option<(u32, Vec<u8>)> {
        packet.map(|it| (u32::from_be_bytes(*it[24..].first_chunk().unwrap()), it[40..].to_vec()))
    }

    fn offer(
        connection: &mut Connection,
        flags: Flags,
        acknowledgement: u32,
        window: u16,
    ) -> Option<(u32, Vec<u8>)> {
        let sequence = if flags.any(Flags::SYN) { 7 } else { 8 };
        let header =
            Header { window: window.into(), ..header(flags | Flags::ACK, sequence, acknowledgement) };
        sent(connection.handle(&header, &[]))
    }

    #[test]
    fn the_last_segment_of_a_request_is_pushed() {
        let packet = dial(Some("/")).handle(&header(Flags::SYN | Flags::ACK, 7, 0), &[]).unwrap();
        assert_eq!(packet[33], (Flags::ACK | Flags::PSH).0);
    }

    #[test]
    fn an_http_check_waits_for_room_and_sends_again_what_is_not_acknowledged() {
        let mut connection = dial(Some("/"));
        let request = connection.request.clone();
        assert_eq!(connection.retransmit(), None);
        assert_eq!(offer(&mut connection, Flags::SYN, 0, 0), Some((0, vec![])));
        assert_eq!(sent(connection.retransmit()), Some((0, b"G".into())));
        assert_eq!(offer(&mut connection, Flags::ACK, 0, 0), None);
        assert_eq!(offer(&mut connection, Flags::ACK, 0, 3), Some((0, b"GET".into())));
        assert_eq!(offer(&mut connection, Flags::ACK, 0, 3), None);
        assert_eq!(offer(&mut connection, Flags::ACK, 4, 999), None, "it has not sent so much");
        assert_eq!(offer(&mut connection, Flags::ACK, 3, 999), Some((3, request[3..].into())));
        assert_eq!(sent(connection.retransmit()), Some((3, request[3..].into())));
        assert_eq!(offer(&mut connection, Flags::ACK, request.len() as u32, 999), None);
        assert_eq!(connection.retransmit(), None);
        assert_eq!(sent(connection.end(CheckResult::TimedOut)), Some((request.len() as u32, vec![])));
    }

    #[test]
    fn an_http_check_acknowledges_a_response_that_is_not_whole_yet() {
        let (mut connection, hints) = (dial(Some("/")), b"HTTP/1.1 103 Early Hints\r\n\r\n");
        connection.handle(&header(Flags::SYN | Flags::ACK, 7, 0), &[]);
        assert_eq!(connection.handle(&header(Flags::ACK, 8, 0), &[]), None);
        let answer = connection.handle(&header(Flags::ACK, 8, 0), hints).expect("it is not acknowledged");
        assert_eq!((&answer[28..32], connection.result), (&(8 + hints.len() as u32).to_be_bytes()[..], None));
    }

    #[test]
    fn an_http_check_goes_by_the_status_however_it_is_cut_into_segments() {
        for (response, result) in [
            ("HTTP/1.1 200 OK\r\n", CheckResult::Passed),
            ("HTTP/1.0 302 Found\r\n", CheckResult::Passed),
            ("HTTP/1.1 503 Busy\r\n", CheckResult::Status(503)),
            ("HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\nHTTP/1.1 200 OK\r\n", CheckResult::Passed),
            ("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 503 Busy\r\n", CheckResult::Status(503)),
            ("SSH-2.0-OpenSSH_9.2\r\n", CheckResult::NotHttp),
            ("HTTP/1.1 2", CheckResult::NotHttp),
        ] {
            for size in [1, 5, 100] {
                let mut connection = dial(Some("/healthz"));
                let request = connection.handle(&header(Flags::SYN | Flags::ACK, 7, 0), &[]).unwrap();
                assert!(request[40..].starts_with(b"GET /healthz HTTP/1.1\r\nHost: 172.16.0.2:80\r\n"));
                for (sequence, data) in (8..).step_by(size).zip(response.as_bytes().chunks(size)) {
                    (0..2).for_each(|_| _ = connection.handle(&header(Flags::ACK, sequence, 0), data));
                }
                connection.handle(&header(Flags::FIN | Flags::ACK, 8 + response.len() as u32, 0), &[]);
                assert_eq!(connection.result, Some(result), "{response}");
            }
        }
    }
}
