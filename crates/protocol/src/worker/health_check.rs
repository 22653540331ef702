//! The client's side of one health check: just enough TCP to connect, send one segment, and read a status line.
//!
//! Nothing is retransmitted. A lost packet fails one check, and it takes three in a row to take a backend out.
//! Every connection ends with a reset, so a backend keeps no state for it.

use std::net::SocketAddr;

use ferry_wire::config::CheckResult;
use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::tcp::{Flags, Header};

const STATUS_LINE_START: &[u8] = b"HTTP/1.1 200";
/// Nothing is acknowledged, so a backend sends no more than this.
const WINDOW: u16 = 8192;

pub struct Connection {
    source: SocketAddr,
    target: SocketAddr,
    /// The next sequence number to send.
    sequence: u32,
    /// The next one to come from the backend, once it has accepted.
    expected: Option<u32>,
    /// Empty for a check that only connects.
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
        Self { source, target, sequence, expected: None, request, response: Vec::new(), result: None }
    }

    pub fn syn(&mut self) -> Vec<u8> {
        self.segment(Flags::SYN, &[])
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
            return match std::mem::take(&mut self.request) {
                request if request.is_empty() => self.end(CheckResult::Passed),
                request => Some(self.segment(Flags::ACK, &request)),
            };
        }
        self.expected = Some(sequence.wrapping_add(data.len() as u32));
        self.response.extend(data.iter().take(usize::from(WINDOW) - self.response.len()));
        let has_ended = flags.any(Flags::FIN) || self.response.len() == usize::from(WINDOW);
        match judge(&self.response).or(has_ended.then_some(CheckResult::NotHttp)) {
            Some(result) => self.end(result),
            // By Nagle's algorithm, the backend sends no second small segment until the first is acknowledged.
            None => (!data.is_empty()).then(|| self.segment(Flags::ACK, &[])),
        }
    }

    /// Settles the result, and gives the reset that the backend needs if it has accepted.
    pub fn end(&mut self, result: CheckResult) -> Option<Vec<u8>> {
        self.result = Some(result);
        self.expected.is_some().then(|| self.segment(Flags::RST | Flags::ACK, &[]))
    }

    fn segment(&mut self, flags: Flags, payload: &[u8]) -> Vec<u8> {
        let (sequence, acknowledgement) = (self.sequence, self.expected.unwrap_or(0));
        self.sequence = sequence.wrapping_add(payload.len() as u32 + u32::from(flags.any(Flags::SYN)));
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
