//! Two processes that have one instance's id. A coordinator keeps one connection for each worker's name, so each would take
//! the other's place again and again, and the one that serves would miss its renewals and orders.
//!
//! So once a process has shown that it only asks to join, it does not displace one that reports as a member. If that falls
//! silent, the other is let in, since it may be its replacement.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ferry_wire::message::{Message, Report};

/// A member reports four times a second, with the default lease.
const SILENT_AFTER: Duration = Duration::from_secs(1);
const MOST_APPLICANTS: usize = 16;

/// What a coordinator knows of the processes that have called under one worker's name.
#[derive(Default)]
pub(super) struct Namesakes {
    /// The addresses of those whose last word was a request to join.
    applicants: VecDeque<SocketAddr>,
    /// The last that reported as a member, and when.
    member: Option<(SocketAddr, Instant)>,
}

impl Namesakes {
    pub fn note(&mut self, from: SocketAddr, message: &Message) {
        match message {
            Message::Report(_, Report::Member(..)) => {
                self.applicants.retain(|&it| it != from);
                self.member = Some((from, Instant::now()));
            }
            Message::Report(_, Report::Join(..)) if !self.applicants.contains(&from) => {
                self.member.take_if(|(member, _)| *member == from);
                self.applicants.truncate(MOST_APPLICANTS - 1);
                self.applicants.push_front(from);
            }
            _ => {}
        }
    }

    pub fn keeps_out(&self, caller: SocketAddr) -> bool {
        self.applicants.contains(&caller) && self.member.is_some_and(|(_, at)| at.elapsed() < SILENT_AFTER)
    }
}
