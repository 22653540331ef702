//! A coordinator's large messages: the routing table of a tier with very many tenants, or a change to most of them.
//!
//! Hundreds of nodes may need one at once, and on a slow link each takes seconds. So a few connections at a time get
//! theirs, from one shared copy and only as fast as the link takes it. The others wait, with all that follows on them.
//! A node repeats its request until it has a table, and those repeats draw no more copies.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use ferry_wire::Identity;
use ferry_wire::message::{Message, Order};
use ferry_wire::table::{Digest, Version};

use super::connection::{Connection, SEND_QUEUE_BYTES};
use super::frame::MAX_FRAME_BYTES;
use super::link::{Name, Open};
use super::{Failure, Streams, find};

const LARGE_BYTES: usize = 256 << 10;
/// Enough to fill a link, and to leave room when some nodes are slow to read.
const AT_ONCE: usize = 8;
/// A node's requests from before it had read its table come in for about this long after the last byte has left.
const REPEATS_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LargeMessages {
    /// The connections that have a backlog, in the order of their turns.
    line: VecDeque<Name>,
    /// The frames that some backlog still has.
    frames: Vec<(Content, Weak<Vec<u8>>)>,
}

/// Which table an order brings a node to, and from which version, unless it has the whole table.
type Content = (Identity, Option<Version>, Version, Digest);

/// What waits to be sent on one connection.
#[derive(Default)]
pub(super) struct Backlog {
    waiting: VecDeque<Waiting>,
    /// Of all the frames there,
    bytes: usize,
    /// and how many of the first one's have been sent.
    sent_bytes: usize,
    table: Table,
}

enum Waiting {
    /// With its length before it.
    Frame { bytes: Arc<Vec<u8>>, is_table: bool },
    /// Until its turn it shares most of its memory with the leader's own.
    Table(Box<Message>),
}

/// How far the last large table has got on a connection.
#[derive(Clone, Copy, Default)]
enum Table {
    #[default]
    None,
    InBacklog,
    Sent(Instant),
}

impl Streams {
    /// Sends a coordinator's message at once, unless it is large or follows one that is. `frame` is empty room.
    pub(super) fn send_in_turn(&mut self, name: Name, message: Message, frame: &mut Vec<u8>, flush: bool) {
        let Some(Open { backlog, .. }) = find(&mut self.links, name) else { return };
        let is_table = matches!(message, Message::Order(_, Order::RoutingTable(_)));
        let waiting = match backlog.table {
            Table::InBacklog if is_table => return backlog.renew_table(message),
            Table::Sent(at) if is_table && at.elapsed() < REPEATS_FOR => return self.flush(name),
            _ if is_table && self.large.line.len() >= AT_ONCE => Waiting::Table(message.into()),
            _ => match self.large.encode(&message, frame) {
                Some(bytes) => Waiting::Frame { bytes, is_table },
                None if backlog.waiting.is_empty() => return self.write(name, frame, flush),
                None => Waiting::Frame { bytes: with_length(frame), is_table },
            },
        };
        if !self.large.line.contains(&name) {
            self.large.line.push_back(name);
        }
        match backlog.push(waiting) {
            Ok(()) => self.sent += 1,
            Err(failure) => self.close(name, failure),
        }
        self.flush(name);
    }

    fn flush(&mut self, name: Name) {
        if let Some(Err(failure)) = find(&mut self.links, name).map(|open| open.connection.flush()) {
            self.close(name, failure);
        }
    }

    /// Gives the connections whose turn it is as much as they take. Each announces it when it has room for more.
    pub(super) fn send_backlogs(&mut self) {
        let mut place = 0;
        while let Some(&name) = self.large.line.get(place).filter(|_| place < AT_ONCE) {
            let open = find(&mut self.links, name);
            let sent = open.map_or(Ok(true), |it| it.backlog.send(&mut it.connection, &mut self.large));
            match sent {
                Ok(false) => place += 1,
                Ok(true) => _ = self.large.line.remove(place),
                Err(failure) => self.close(name, failure),
            }
        }
    }
}

impl LargeMessages {
    /// Gives a large message as a frame that can be shared, and leaves any other in `frame`.
    fn encode(&mut self, message: &Message, frame: &mut Vec<u8>) -> Option<Arc<Vec<u8>>> {
        let content = content(message);
        self.frames.retain(|(_, frame)| frame.strong_count() > 0);
        if let Some((_, shared)) = self.frames.iter().find(|(known, _)| Some(*known) == content) {
            return shared.upgrade();
        }
        ferry_wire::encoding::append(message, frame);
        let shared = (frame.len() >= LARGE_BYTES).then(|| with_length(frame))?;
        self.frames.extend(content.map(|content| (content, Arc::downgrade(&shared))));
        Some(shared)
    }
}

fn content(message: &Message) -> Option<Content> {
    match *message {
        Message::Order(of, Order::RoutingTable(ref table)) => Some((of, None, table.version, table.digest)),
        Message::Order(of, Order::Changes { after, ref changes }) => {
            changes.last().map(|&(_, digest)| (of, Some(after), after + changes.len() as Version, digest))
        }
        _ => None,
    }
}

fn with_length(frame: &[u8]) -> Arc<Vec<u8>> {
    [&(frame.len() as u32).to_le_bytes(), frame].concat().into()
}

impl Backlog {
    fn push(&mut self, waiting: Waiting) -> Result<(), Failure> {
        if matches!(waiting, Waiting::Table(_) | Waiting::Frame { is_table: true, .. }) {
            self.table = Table::InBacklog;
        }
        if let Waiting::Frame { bytes, .. } = &waiting {
            self.count(bytes)?;
        }
        self.waiting.push_back(waiting);
        Ok(())
    }

    fn count(&mut self, frame: &[u8]) -> Result<(), Failure> {
        self.bytes += frame.len();
        match (frame.len() > size_of::<u32>() + MAX_FRAME_BYTES, self.bytes > SEND_QUEUE_BYTES) {
            (true, _) => Err(Failure::Oversized),
            (_, true) => Err(Failure::Overflow),
            _ => Ok(()),
        }
    }

    /// If the earlier table is on its way already, this one is dropped. A node that needs it asks again.
    fn renew_table(&mut self, later: Message) {
        if let Some(earlier) = self.waiting.iter_mut().find(|it| matches!(it, Waiting::Table(_))) {
            *earlier = Waiting::Table(later.into());
        }
    }

    /// Whether all has been sent.
    fn send(&mut self, connection: &mut Connection, large: &mut LargeMessages) -> Result<bool, Failure> {
        loop {
            let (bytes, is_table) = match self.waiting.front() {
                None => return connection.flush().map(|()| true),
                Some(Waiting::Frame { bytes, is_table }) => (bytes.clone(), *is_table),
                Some(Waiting::Table(message)) => {
                    let mut frame = Vec::new();
                    let bytes = large.encode(message, &mut frame).unwrap_or_else(|| with_length(&frame));
                    self.count(&bytes)?;
                    self.waiting[0] = Waiting::Frame { bytes, is_table: true };
                    continue;
                }
            };
            if self.sent_bytes == 0 && bytes.len() >= LARGE_BYTES {
                connection.keep_send_queue_short()?;
            }
            while self.sent_bytes < bytes.len() {
                match connection.write_piece(&bytes[self.sent_bytes..])? {
                    0 => return Ok(false),
                    written => self.sent_bytes += written,
                }
            }
            self.bytes -= std::mem::take(&mut self.sent_bytes);
            self.waiting.pop_front();
            if is_table {
                self.table = Table::Sent(Instant::now());
            }
        }
    }
}

#[cfg(test)]
mod tests;
