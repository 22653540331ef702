//! The edge's fast way in. `docs/design/edge.md#af_xdp` has the design.
//!
//! The UDP socket stays open beside it, for the datagrams that only the kernel can put together. A flow keeps its order
//! between the two because of three rules:
//!
//! 1. Once the socket has one of a peer's datagrams, it gets them all until the peer has paused for [`PEER_PAUSE`].
//! 2. A datagram from the socket is handled after every frame that arrived before it ([`XdpEdge::catch_up`]).
//! 3. A frame is handled before an older datagram from the socket only if they are less than that pause apart.

use std::convert::Infallible;
use std::net::IpAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ferry_protocol::{Found, Machine};
use ferry_wire::Time;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use tracing::{error, info, warn};

use super::batch::Batch;
use super::frame;
use crate::counters::Tally;
use crate::driver::reading::Budget;
use crate::privileges;
use crate::sys::xdp::{self, Device, Filters, PEER_PAUSE, Xdp};
use crate::sys::{self, Udp};

/// How far the frames may run ahead of the socket. It allows for the error in a socket's timestamp.
pub(super) const LEAD: Duration = PEER_PAUSE.checked_div(2).expect("2 is not 0");
/// How long a filter that is added to the host may be bypassed.
const LOOK_FOR_FILTERS_EVERY: Duration = Duration::from_millis(100);

/// Where a switch may use AF_XDP: the value of `--xdp`.
#[derive(Clone, Debug)]
pub enum XdpChoice {
    /// On the device that has the edge's address, if that is possible, and for as long as it bypasses no filter.
    Auto,
    Off,
    /// On these, or the switch does not start.
    Devices(Vec<String>),
}

impl FromStr for XdpChoice {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(match text {
            "auto" => Self::Auto,
            "off" => Self::Off,
            names => Self::Devices(names.split(',').map(|name| name.trim().into()).collect()),
        })
    }
}

pub(super) struct XdpEdge {
    pub xdp: Xdp,
    /// Readable when any queue is, or the UDP socket.
    ready: Epoll,
    /// The host's own addresses, sorted.
    local: Vec<IpAddr>,
    /// Only with [`XdpChoice::Auto`].
    filters: Option<Filters>,
    look_for_filters_at: Time,
    /// How many queues still have their frames redirected.
    pub queues: usize,
    /// The arrival of the last frame.
    read_to: Time,
    pub datagrams: u64,
    pub bytes: u64,
}

impl XdpEdge {
    /// Logs which way the edge will be read, and why.
    pub fn choose(choice: &XdpChoice, socket: &Udp) -> Result<Option<Self>> {
        let opened = match choice {
            XdpChoice::Auto => Self::open(socket, None).map_err(|error| format!("{error:#}")),
            XdpChoice::Off => Err("--xdp is off".into()),
            XdpChoice::Devices(names) => Ok(Self::open(socket, Some(names)).context("--xdp")?),
        };
        Ok(opened
            .inspect_err(|reason| info!(reason, "reads the edge from a UDP socket, without AF_XDP"))
            .ok())
    }

    fn open(socket: &Udp, names: Option<&[String]>) -> Result<Self> {
        let address = socket.local_addr()?;
        let host = address.ip();
        ensure!(!host.is_unspecified() && !host.is_loopback(), "--edge is a wildcard or a loopback address");
        privileges::check_for_xdp()?;
        let (devices, filters) = match names {
            Some(names) => (names.iter().map(|name| Device::named(name)).collect::<Result<_>>()?, None),
            None => {
                let device = Device::with_address(host)?;
                let filters = Filters::watch(&device).context("cannot watch the host's filters")?;
                if let Some(filter) = filters.present().context("cannot list the host's filters")? {
                    bail!("it would bypass this host's {filter}; to allow that, give --xdp {}", device.name);
                }
                (vec![device], Some(filters))
            }
        };
        let (xdp, ready) = (Xdp::attach(address, &devices)?, Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?);
        for descriptor in xdp.descriptors().chain([socket.as_fd()]) {
            ready.add(descriptor, EpollEvent::new(EpollFlags::EPOLLIN, 0))?;
        }
        let mut local = xdp::local_addresses()?;
        local.sort();
        let devices = Vec::from_iter(devices.into_iter().map(|device| device.name)).join(",");
        let queues = xdp.descriptors().len();
        info!(devices, queues, "reads the edge by AF_XDP");
        Ok(Self {
            xdp,
            ready,
            local,
            filters,
            look_for_filters_at: Time::ZERO,
            queues,
            read_to: Time::ZERO,
            datagrams: 0,
            bytes: 0,
        })
    }

    /// Gives the edge back to the socket, for good, if the host may have gained a filter. Rule 2 keeps the order.
    pub fn yield_to_filters(&mut self, now: Time) {
        let Some(filters) = self.filters.as_mut().filter(|_| now >= self.look_for_filters_at) else { return };
        self.look_for_filters_at = now + LOOK_FOR_FILTERS_EVERY;
        let reason = match filters.added() {
            Ok(None) => return,
            Ok(Some(filter)) => format!("it would bypass this host's new {filter}"),
            Err(error) => format!("cannot watch the host's filters: {error}"),
        };
        self.filters = None;
        match self.xdp.stop_redirecting() {
            Ok(()) => {
                self.queues = 0;
                warn!(reason, "reads the edge from a UDP socket from now on, without AF_XDP");
            }
            Err(error) => error!(reason, "cannot stop using AF_XDP, so restart this switch: {error:#}"),
        }
    }

    /// Handles every frame that may be older than a datagram which has just been read from the socket, and arrived within
    /// half of [`LEAD`] after this time.
    pub fn catch_up(&mut self, machine: &mut impl Machine, tally: &mut Tally, to: Time) {
        self.xdp.await_redirected();
        // Without the second limit, a flood would keep the turn from ending.
        let until_ns = boot_time_ns_at(to + LEAD).min(sys::boot_time_ns());
        while self.read_batch(machine, tally, until_ns, to).0 > 0 {}
    }

    /// Handles a turn's worth of frames. The socket has nothing that arrived before `socket_read_to`.
    pub fn drain(
        &mut self,
        machine: &mut impl Machine,
        tally: &mut Tally,
        socket_read_to: Time,
        until: Time,
    ) -> Found {
        let (mut found, mut budget) = (Found::Nothing, Budget::until(until));
        let until_ns = boot_time_ns_at(socket_read_to + LEAD);
        loop {
            match self.read_batch(machine, tally, until_ns, Time::NEVER) {
                (0, false) => return found,
                (_, false) => return Found::Emptied,
                (bytes, true) if bytes > 0 && budget.spend(bytes) => found = Found::Emptied,
                (_, true) => return Found::More,
            }
        }
    }

    /// Handles some frames that arrived by `until_ns`, and dates none later than `latest`. Returns their bytes, and whether
    /// others may be left.
    fn read_batch(
        &mut self,
        machine: &mut impl Machine,
        tally: &mut Tally,
        until_ns: u64,
        latest: Time,
    ) -> (usize, bool) {
        let mut bytes = 0;
        let has_more = self.xdp.receive(until_ns, |frames| {
            // In this order, a stall between the two readings makes the frames older, and not younger.
            let (now, boot_ns) = (sys::now(), sys::boot_time_ns());
            let mut batch = Batch::new(machine, tally, now);
            for frame in frames {
                let waited_ns = boot_ns.saturating_sub(frame.arrived_ns);
                let arrived_at = Time::from_nanos(now.as_nanos().saturating_sub(waited_ns));
                self.read_to = self.read_to.max(arrived_at.min(latest));
                bytes += frame.bytes.len();
                self.datagrams += 1;
                match frame::read(frame.bytes, &self.local) {
                    Ok((from, received)) => {
                        self.bytes += received.bytes.len() as u64;
                        batch.push(self.read_to, from, received);
                    }
                    Err(reason) => batch.tally.add("dropped_total", reason),
                }
            }
        });
        (bytes, has_more)
    }
}

/// What the frames' clock shows at this time. A stall between two readings makes the answer too small, so there are two tries.
fn boot_time_ns_at(time: Time) -> u64 {
    let once = || (sys::boot_time_ns() + time.as_nanos()).saturating_sub(sys::now().as_nanos());
    once().max(once())
}

impl AsFd for XdpEdge {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.ready.0.as_fd()
    }
}
