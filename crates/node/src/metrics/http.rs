//! Just enough HTTP to be scraped: one request a connection. It spares each instance an asynchronous runtime.

use std::io::{self, ErrorKind, Read, Write};
use std::thread;

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};

/// A new connection takes the place of the one that came this many before it, so idle ones lock nobody out.
const SEATS: usize = 64;
const LISTENER: Token = Token(SEATS);
const MAX_REQUEST_BYTES: usize = 4096;

pub struct Reply(Vec<u8>);

impl Reply {
    pub fn new(status: &str, body: impl AsRef<str>) -> Self {
        let (body, kind) = (body.as_ref(), "text/plain; version=0.0.4; charset=utf-8");
        let head = format!("HTTP/1.1 {status}\r\nContent-Type: {kind}\r\nContent-Length: {}\r\n", body.len());
        Self(format!("{head}Connection: close\r\n\r\n{body}").into_bytes())
    }

    fn without_body(mut self) -> Self {
        let head_bytes = self.0.windows(4).position(|it| it == b"\r\n\r\n").map_or(0, |at| at + 4);
        self.0.truncate(head_bytes);
        self
    }
}

struct Visit {
    stream: TcpStream,
    request: Vec<u8>,
    /// What is left of it to send.
    reply: Option<Reply>,
}

/// Answers each GET, HEAD or OPTIONS with what `answer` makes of its path, for as long as the process lives.
pub fn spawn(
    listener: std::net::TcpListener,
    answer: impl Fn(&str) -> Reply + Send + 'static,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let (mut listener, poll) = (TcpListener::from_std(listener), Poll::new()?);
    poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
    thread::Builder::new().name("metrics".into()).spawn(move || serve(&listener, poll, &answer)).map(drop)
}

fn serve(listener: &TcpListener, mut poll: Poll, answer: &dyn Fn(&str) -> Reply) {
    let mut visits: [Option<Visit>; SEATS] = [const { None }; SEATS];
    let (mut events, mut seat) = (Events::with_capacity(SEATS), 0);
    let advance = |visit: &mut Option<Visit>| {
        visit.take_if(|visit| {
            !visit.advance(answer).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        });
    };
    loop {
        // It fails only when a signal interrupts it.
        poll.poll(&mut events, None).ok();
        for event in events.iter().filter(|event| event.token() != LISTENER) {
            advance(&mut visits[event.token().0]);
        }
        while let Ok((mut stream, _)) = listener.accept() {
            seat = (seat + 1) % SEATS;
            let registered =
                poll.registry().register(&mut stream, Token(seat), Interest::READABLE | Interest::WRITABLE);
            visits[seat] = registered.ok().map(|()| Visit { stream, request: Vec::new(), reply: None });
            advance(&mut visits[seat]);
        }
    }
}

impl Visit {
    /// Goes on until the reply is out, or the socket would block.
    fn advance(&mut self, answer: &dyn Fn(&str) -> Reply) -> io::Result<()> {
        while self.reply.is_none() {
            let mut bytes = [0; 512];
            let length = self.stream.read(&mut bytes)?;
            if length == 0 || self.request.len() > MAX_REQUEST_BYTES {
                return Ok(());
            }
            self.request.extend_from_slice(&bytes[..length]);
            self.reply = self.request.ends_with(b"\r\n\r\n").then(|| match method_and_path(&self.request) {
                // Health checkers use all three. HAProxy's default is OPTIONS.
                Some(("GET" | "OPTIONS", path)) => answer(path),
                Some(("HEAD", path)) => answer(path).without_body(),
                _ => Reply::new("405 Method Not Allowed", "use GET\n"),
            });
        }
        while let Some(Reply(rest)) = self.reply.as_mut().filter(|reply| !reply.0.is_empty()) {
            let length = self.stream.write(rest)?;
            rest.drain(..length);
        }
        Ok(())
    }
}

fn method_and_path(request: &[u8]) -> Option<(&str, &str)> {
    let mut words = request.split(|byte| b" ?".contains(byte)).map(|word| str::from_utf8(word).ok());
    words.next()?.zip(words.next()?)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn head_gets_the_status_and_headers_of_get_and_no_body() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        spawn(listener, |path| Reply::new("503 Service Unavailable", path)).unwrap();
        let [get, head, options, post] = ["GET", "HEAD", "OPTIONS", "POST"].map(|method| {
            let mut stream = TcpStream::connect(address).unwrap();
            write!(stream, "{method} /readyz HTTP/1.1\r\n\r\n").unwrap();
            io::read_to_string(stream).unwrap()
        });
        assert_eq!([&format!("{head}/readyz"), &options], [&get; 2]);
        assert!(get.starts_with("HTTP/1.1 503") && post.starts_with("HTTP/1.1 405"));
    }

    #[test]
    fn idle_and_babbling_connections_keep_no_scrape_waiting() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        // More than a socket takes at once.
        let padding = "x".repeat(8 << 20);
        spawn(listener, move |path| Reply::new("200 OK", format!("{padding}{path}"))).unwrap();
        let connect = |request: &[u8]| {
            let mut stream = TcpStream::connect(address).unwrap();
            stream.write_all(request).ok();
            stream
        };
        let requests: [&[u8]; 4] = [b"", b"GET /", &[0xFF; 2 * MAX_REQUEST_BYTES], b"\r\n\r\n"];
        let _crowd: Vec<_> =
            requests.iter().cycle().take(2 * SEATS).map(|request| connect(request)).collect();
        let _never_reads = connect(b"GET / HTTP/1.1\r\n\r\n");

        let mut scrape = connect(b"GET /metrics?a=b HTTP/1.1\r\n");
        scrape.write_all(b"Host: here\r\n\r\n").unwrap();
        let reply = io::read_to_string(scrape).unwrap();
        assert!(reply.starts_with("HTTP/1.1 200 OK\r\n") && reply.ends_with("x/metrics"));
    }
}
