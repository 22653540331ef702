//! An instance's request for an id, on a connection of its own that carries one frame each way.
//!
//! A worker's connection would not do. It is named for the worker, and would take the place of that of the id's holder.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use ferry_wire::datagram::BASE_MTU;
use ferry_wire::id::request::{IdAnswer, IdRequest};
use parking_lot::Mutex;
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use socket2::{Domain, Socket, Type};

use super::connection::{Connection, max_segment_bytes};
use super::frame::{Deframer, Hello};
use super::{Failure, Target};
use crate::keys::Role;

/// Begins the frame that comes in place of a [`Hello`].
pub(super) const PREFIX: &[u8] = b"id?";
/// Any more are dropped, and their instances ask again.
const MOST_WAITING: usize = 256;
const TIMEOUT: Duration = Duration::from_secs(2);

/// The requests that a coordinator has yet to answer. Clones share them.
#[derive(Clone, Default)]
pub struct IdRequests(Arc<Mutex<Vec<(IdRequest, Connection)>>>);

impl IdRequests {
    pub(super) fn add(&self, request: IdRequest, connection: Connection) {
        let mut waiting = self.0.lock();
        if waiting.len() < MOST_WAITING {
            waiting.push((request, connection));
        }
    }

    /// Never blocks. An instance that misses its answer asks again, and gets the same.
    pub fn answer(&self, mut answer: impl FnMut(IdRequest) -> IdAnswer) {
        let waiting = std::mem::take(&mut *self.0.lock());
        for (request, mut connection) in waiting {
            connection.queue(&ferry_wire::encode(&answer(request))).and_then(|()| connection.flush()).ok();
        }
    }
}

/// Asks all the coordinators at once, and returns the leader's answer if that comes in time.
pub fn ask_for_id(
    request: IdRequest,
    tls: &Arc<ClientConfig>,
    coordinators: &[Target],
    patience: Duration,
) -> IdAnswer {
    let (deadline, (sender, answers)) = (Instant::now() + patience, mpsc::channel());
    for address in coordinators.iter().flat_map(Target::addresses) {
        let (tls, sender) = (tls.clone(), sender.clone());
        let ask = move || _ = sender.send((address, ask_one(request, tls, address)));
        thread::Builder::new().name("id".into()).spawn(ask).ok();
    }
    drop(sender);
    let mut failures = BTreeSet::new();
    while let Ok((address, answer)) = answers.recv_timeout(deadline.saturating_duration_since(Instant::now()))
    {
        match answer {
            Ok(IdAnswer::NotLeading) => {}
            Ok(answer) => return answer,
            Err(failure) => _ = failures.insert(format!("; {address}: {failure}")),
        }
    }
    IdAnswer::Later(format!("no leader has answered{}", String::from_iter(failures)))
}

fn ask_one(request: IdRequest, tls: Arc<ClientConfig>, address: SocketAddr) -> Result<IdAnswer, Failure> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    // As for any dial of a coordinator.
    socket.set_reuse_address(true)?;
    socket.set_tcp_mss(max_segment_bytes(BASE_MTU))?;
    socket.set_tcp_nodelay(true)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.connect_timeout(&address.into(), TIMEOUT)?;
    let mut stream = StreamOwned::new(ClientConnection::new(tls, Role::Coordinator.server_name())?, socket);
    let mut frames = Deframer::default();
    Hello::decode(&read_frame(&mut stream, &mut frames)?)?;
    let frame = [PREFIX, &ferry_wire::encode(&request)].concat();
    stream.write_all(&[&(frame.len() as u32).to_le_bytes()[..], &frame].concat())?;
    ferry_wire::decode(&read_frame(&mut stream, &mut frames)?).map_err(|_| Failure::Malformed)
}

fn read_frame(stream: &mut impl Read, frames: &mut Deframer) -> Result<Vec<u8>, Failure> {
    let mut bytes = [0; 512];
    loop {
        if let Some(frame) = frames.next_frame()? {
            return Ok(frame.to_vec());
        }
        match stream.read(&mut bytes) {
            Ok(0) => return Err(Failure::Closed),
            Ok(length) => frames.extend(&bytes[..length]),
            Err(error) => return Err(failure_of(error)),
        }
    }
}

fn failure_of(error: io::Error) -> Failure {
    match (error.kind(), error.downcast::<rustls::Error>()) {
        (_, Ok(tls)) => tls.into(),
        (io::ErrorKind::WouldBlock, _) => Failure::Timeout,
        (io::ErrorKind::UnexpectedEof, _) => Failure::Closed,
        (_, Err(error)) => error.into(),
    }
}
