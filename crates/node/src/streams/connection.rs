//! One TLS connection that carries frames and never blocks.

use std::io::{self, BufRead, IoSlice, Read, Write};
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use socket2::{SockRef, TcpKeepalive};

use super::Failure;
use super::frame::{Deframer, MAX_FRAME_BYTES};
use super::older_builds::Call;

pub(super) const SEND_QUEUE_BYTES: usize = 2 * MAX_FRAME_BYTES;
const PIECE_BYTES: usize = 64 << 10;
const KEEP_ALIVE: Duration = Duration::from_secs(1);
/// Past this, TCP's own back-off would keep a connection silent long after the network had healed.
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_millis(2500);

/// What TCP may put in a segment on a path with this MTU, whichever the family. Linux can be told no more than 32,767.
pub(super) fn max_segment_bytes(mtu: u16) -> u32 {
    const IPV6_AND_TCP_BYTES: u16 = 40 + 20;
    (mtu - IPV6_AND_TCP_BYTES).min(32_767).into()
}

pub(super) struct Connection {
    pub socket: TcpStream,
    pub tls: rustls::Connection,
    pub frames: Deframer,
    pub bytes_read: usize,
    pub bytes_queued: usize,
    /// That of the peer's certificate, once the handshake has checked it.
    pub generation: u32,
    /// If the peer runs an earlier release.
    pub older_build: Option<Call>,
}

impl Connection {
    pub fn new(socket: TcpStream, mut tls: rustls::Connection) -> io::Result<Self> {
        let options = SockRef::from(&socket);
        options.set_tcp_nodelay(true)?;
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEP_ALIVE).with_interval(KEEP_ALIVE))?;
        options.set_tcp_user_timeout(Some(UNACKNOWLEDGED_LIMIT))?;
        tls.set_buffer_limit(Some(SEND_QUEUE_BYTES));
        Ok(Self {
            socket,
            tls,
            frames: Deframer::default(),
            bytes_read: 0,
            bytes_queued: 0,
            generation: 0,
            older_build: None,
        })
    }

    pub fn segment_bytes(&self) -> u32 {
        SockRef::from(&self.socket).tcp_mss().unwrap_or(0)
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Reads from the socket once, by way of `scratch`, into `frames`. Returns how many bytes it read.
    pub fn read(&mut self, scratch: &mut [u8]) -> Result<usize, Failure> {
        let length = match self.socket.read(scratch) {
            Ok(0) => return Err(Failure::Closed),
            Ok(length) => length,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(0),
            Err(error) => return Err(error.into()),
        };
        self.bytes_read += length;
        self.frames.reserve(length);
        let mut rest = &scratch[..length];
        while !rest.is_empty() {
            // It takes nothing more once the peer has said goodbye.
            if self.tls.read_tls(&mut rest).map_err(|_| Failure::Tls)? == 0 {
                return Err(Failure::Closed);
            }
            self.tls.process_new_packets()?;
            let mut reader = self.tls.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                let length = plain.len();
                self.frames.extend(plain);
                reader.consume(length);
            }
        }
        Ok(length)
    }

    pub fn queue(&mut self, frame: &[u8]) -> Result<(), Failure> {
        if frame.len() > MAX_FRAME_BYTES {
            return Err(Failure::Oversized);
        }
        let length = (frame.len() as u32).to_le_bytes();
        let taken = self.tls.writer().write_vectored(&[IoSlice::new(&length), IoSlice::new(frame)])?;
        self.bytes_queued += taken;
        if taken == length.len() + frame.len() { Ok(()) } else { Err(Failure::Overflow) }
    }

    /// Writes some bytes of a frame, if the socket has taken all before them. Says how many.
    pub fn write_piece(&mut self, bytes: &[u8]) -> Result<usize, Failure> {
        self.flush()?;
        let piece = if self.tls.wants_write() { &[] } else { &bytes[..bytes.len().min(PIECE_BYTES)] };
        self.tls.writer().write_all(piece)?;
        self.bytes_queued += piece.len();
        Ok(piece.len())
    }

    /// Keeps the kernel from taking megabytes ahead of the link. What it has taken has then all but arrived.
    pub fn keep_send_queue_short(&self) -> io::Result<()> {
        SockRef::from(&self.socket).set_tcp_notsent_lowat(PIECE_BYTES as u32)
    }

    /// Writes as much of what is queued as the socket will take.
    pub fn flush(&mut self) -> Result<(), Failure> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                written => written?,
            };
        }
        Ok(())
    }
}
