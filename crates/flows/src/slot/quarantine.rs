//! What an heir does about the dead owner's flows, of which it knows nothing.

use ferry_wire::config::Connectionless;
use ferry_wire::packet::Protocol;
use serde::{Deserialize, Serialize};

use crate::clock::Deadline;
use crate::policy::Waits;

/// Until when an heir must allow for them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Quarantine {
    /// UDP and echoes have no SYN, so an old flow would pass for a new one, and be remapped.
    udp: Deadline,
    echo: Deadline,
    /// A new TCP connection may have the port and the remote end of an old one.
    ports: Deadline,
    /// An old TCP connection may be silent until then, and still be owed its reset.
    resets: Deadline,
}

impl Quarantine {
    /// For a slot whose clock starts now.
    pub fn of_heir(longest: Connectionless, waits: &Waits) -> Self {
        let [udp, echo] = [longest.udp, longest.icmp].map(|wait| Deadline::after(0, wait.as_nanos() as u64));
        let [ports, resets] =
            [waits.inherited_ports_ns, waits.established_ns].map(|ns| Deadline::after(0, ns));
        Self { udp, echo, ports, resets }
    }

    pub fn bars(&self, protocol: Protocol, now_ns: u64) -> bool {
        match protocol {
            Protocol::Tcp => false,
            Protocol::Udp => !self.udp.has_passed(now_ns),
            Protocol::Icmp => !self.echo.has_passed(now_ns),
        }
    }

    /// Whether a packet that has no flow may belong to one of the dead owner's.
    pub fn expects_orphans(&self, protocol: Protocol, now_ns: u64) -> bool {
        self.bars(protocol, now_ns) || protocol == Protocol::Tcp && !self.resets.has_passed(now_ns)
    }

    /// Whether a segment from outside gets no benefit of the doubt.
    pub fn wants_proof(&self, now_ns: u64) -> bool {
        !self.ports.has_passed(now_ns)
    }
}
