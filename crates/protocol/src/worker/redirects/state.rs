//! The redirects that a worker has sent, and has yet to send.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use ferry_wire::{Epoch, Peer, SwitchId, Time};

use crate::Datagrams;

/// Which switches have been told of which moves, since when.
#[derive(Default)]
pub struct Redirects {
    pub(super) told: BTreeSet<(SwitchId, Epoch)>,
    pub(super) since: Time,
    /// Copies of announcements, each with when it is to be sent.
    pub(super) repeats: Vec<(Time, Datagrams<(Peer, SocketAddr)>)>,
}

impl Redirects {
    /// Sends the copies that are due, and returns when the next is.
    #[inline]
    pub fn poll(&mut self, now: Time, out: &mut Datagrams<(Peer, SocketAddr)>) -> Time {
        for (_, mut copy) in self.repeats.extract_if(.., |(at, _)| *at <= now) {
            out.append(&mut copy);
        }
        self.repeats.iter().map(|&(at, _)| at).min().unwrap_or(Time::NEVER)
    }
}
