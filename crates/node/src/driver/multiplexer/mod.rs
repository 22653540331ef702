//! One stream of datagrams from a host's switches to each worker, in place of one from each switch.
//!
//! A trip through the kernel costs as much as dozens of packets, and in a large tier a link has only a few for each trip. So on a
//! host whose switches [take their turns together](ferry_protocol::Machine::handle_host_tick), each hands all the bundles of its
//! turn to the host's **multiplexer**, which sorts them by worker. They stay sealed, so it needs no keys, and to a link it is only
//! a part of the network.
//!
//! ```text
//! switch ──┐                  ┌──► worker
//! switch ──┼──► multiplexer ──┼──► worker
//! switch ──┘                  └──► worker
//! ```
//!
//! | file | job |
//! | --- | --- |
//! | `client` | a switch's side |
//! | `format` | what a switch hands over, and what a worker gets |
//! | `group` | one thread of the multiplexer, and the switches that it serves |
//!
//! No packet depends on it. A switch hands its bundles over in a UDP socket that both can read, and takes back what stays there.

mod client;
mod format;
mod group;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{IpAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use socket2::{Domain, Socket, Type};
use tracing::warn;

pub(super) use self::client::Client;
pub(super) use self::format::parts;
use self::group::{Group, Member};
use super::rings::check_user;
use crate::sys::{Udp, shared};

const BACKLOG: i32 = 1024;
/// A switch that has connected, and stands still, keeps the others waiting for no longer than this.
const JOIN_TIMEOUT: Duration = Duration::from_millis(50);

/// Serves the switches that have the scheduler of this name, on threads that last as long as the process.
pub fn start_multiplexer(name: &str) -> Result<()> {
    let listener = listen(name).with_context(|| format!("--name: is `{name}` running already?"))?;
    let mut groups = Groups { scheduler: name.into(), groups: Vec::new() };
    thread::Builder::new().name("multiplexer".into()).spawn(move || {
        loop {
            if let Err(error) = accept(&listener).and_then(|(source, member)| groups.add(source, member)) {
                warn!(%error, "the multiplexer could not take a switch, which will send by itself");
                thread::sleep(JOIN_TIMEOUT);
            }
        }
    })?;
    Ok(())
}

struct Groups {
    scheduler: String,
    /// Each with the address that it sends from, and a count that its members share.
    groups: Vec<(IpAddr, Sender<Member>, Arc<()>)>,
}

impl Groups {
    /// A group is filled before the next begins, since a full one saves the most datagrams.
    fn add(&mut self, source: IpAddr, mut member: Member) -> io::Result<()> {
        let most = std::env::var("X_MEMBERS").map_or(25, |it| it.parse().unwrap());
        let has_room = |(of, _, seats): &(IpAddr, _, Arc<()>)| *of == source && Arc::strong_count(seats) <= most;
        if !self.groups.iter().any(has_room) {
            let (group, (sender, newcomers)) = (Group::new(source)?, mpsc::channel());
            let (name, scheduler) = (format!("multiplexer-{}", self.groups.len()), self.scheduler.clone());
            thread::Builder::new().name(name).spawn(move || group.run(&scheduler, &newcomers))?;
            self.groups.push((source, sender, Arc::default()));
        }
        let (_, sender, seats) = self.groups.iter().find(|it| has_room(it)).expect("only this thread takes seats");
        member.seat = seats.clone();
        sender.send(member).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

fn listen(name: &str) -> io::Result<Socket> {
    let listener = Socket::new(Domain::UNIX, Type::SEQPACKET, None)?;
    listener.bind(&client::address(name)?)?;
    listener.listen(BACKLOG)?;
    Ok(listener)
}

/// A switch, and the address from which its datagrams are to leave.
fn accept(listener: &Socket) -> io::Result<(IpAddr, Member)> {
    let (connection, _) = listener.accept()?;
    check_user(&connection)?;
    connection.set_read_timeout(Some(JOIN_TIMEOUT))?;
    let (bytes, mut files) = shared::receive_files(connection.as_fd())?;
    let (Ok(source), Some(queue)) = (ferry_wire::decode(&bytes), files.pop()) else {
        return Err(io::ErrorKind::InvalidData.into());
    };
    Ok((source, Member { connection, queue: Udp::new(UdpSocket::from(queue))?, seat: Arc::default() }))
}
