//! How a path that has no socket of its own waits for its next hop's link address.
//!
//! A shared socket cannot tell whose datagrams the kernel still has. So the path asks the kernel's neighbour table, and keeps
//! its datagrams until that has the address. If nothing has made the kernel look for it, the path borrows a socket for that.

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

    /// Gives how many datagrams the path may offer in this turn.
    pub(super) fn follow_neighbour(&mut self, now: Time, shared: &S, via: SocketAddr) -> usize {
        self.give_back();
        let Sharing::AskAt(at) = self.sharing else { return usize::MAX };
        if now < at {
            return 0;
        }
        let (sharing, datagrams) = match shared.link_address(via) {
            LinkAddress::Known => (Sharing::Known, usize::MAX),
            LinkAddress::Sought => (Sharing::AskAt(now + ASK_EVERY), 0),
            LinkAddress::Missing => {
                self.socket = shared.lend_another();
                // With none to borrow, one datagram must take its chance.
                if self.socket.is_some() {
                    (Sharing::Borrowed, usize::MAX)
                } else {
                    (Sharing::AskAt(Time::ZERO), 1)
                }
            }
        };
        self.sharing = sharing;
        datagrams
    }

    /// That one datagram has left. If the kernel does not look for an address now, the device needs none, as a tunnel does not.
    pub(super) fn note_first_sent(&mut self, shared: &S, via: SocketAddr) {
        if shared.link_address(via) != LinkAddress::Sought {
            self.sharing = Sharing::Known;
        }
    }
}
