//! How a path that has no socket of its own waits for its next hop's link address.
//!
//! A shared socket cannot tell whose datagrams the kernel still has. So the path asks the kernel's neighbour table, and keeps
//! its datagrams until that has the address. If nothing has made the kernel look for it, the path borrows a socket for that.
//! With none to borrow, it sends a datagram that carries no packet, and that the kernel may therefore discard.

use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::Time;

use super::Path;
use super::socket::Socket;
use crate::sys::LinkAddress;

const ASK_EVERY: Duration = Duration::from_millis(25);

#[derive(Clone, Copy, PartialEq)]
pub enum Sharing {
    /// The path has a socket for good.
    No,
    /// The kernel had the link address when it was last asked.
    Known,
    /// The path sends nothing before it has asked again, at this time.
    AskAt(Time),
    Borrowed,
}

impl<S: Socket> Path<S> {
    pub(super) fn doubt_neighbour(&mut self) {
        self.socket.iter_mut().for_each(S::doubt_neighbour);
        if self.sharing == Sharing::Known {
            self.sharing = Sharing::AskAt(Time::ZERO);
        }
    }

    pub(super) fn awaits_neighbour(&self) -> bool {
        matches!(self.sharing, Sharing::AskAt(at) if at > Time::ZERO)
            || self.socket.as_ref().is_some_and(S::awaits_neighbour)
    }

    /// Closes a borrowed socket once all that it was given has left, so that the shared one overtakes nothing.
    pub(super) fn give_back(&mut self) {
        let is_done = |socket: &mut S| socket.knows_neighbour() && socket.queued_bytes() == 0;
        if self.sharing == Sharing::Borrowed && self.socket.take_if(is_done).is_some() {
            self.sharing = Sharing::Known;
        }
    }

    /// Whether the path may offer its datagrams in this turn.
    pub(super) fn follow_neighbour(&mut self, now: Time, shared: &mut S, via: SocketAddr) -> bool {
        self.give_back();
        if matches!(self.sharing, Sharing::AskAt(at) if now >= at) {
            self.sharing = match shared.link_address(via) {
                LinkAddress::Known => Sharing::Known,
                LinkAddress::Sought => Sharing::AskAt(now + ASK_EVERY),
                LinkAddress::Missing => self.seek_neighbour(now, shared, via),
            };
        }
        !matches!(self.sharing, Sharing::AskAt(_))
    }

    fn seek_neighbour(&mut self, now: Time, shared: &mut S, via: SocketAddr) -> Sharing {
        self.socket = shared.lend_another();
        if self.socket.is_some() {
            return Sharing::Borrowed;
        }
        // If the kernel does not look for an address even then, the device needs none, as a tunnel does not.
        match shared.solicit(via) && shared.link_address(via) != LinkAddress::Sought {
            true => Sharing::Known,
            false => Sharing::AskAt(now + ASK_EVERY),
        }
    }
}
