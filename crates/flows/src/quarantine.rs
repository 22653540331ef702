//! What a successor does about the dead owner's flows, of which it knows nothing.
//!
//! UDP and echoes have no SYN, so an old flow would pass for a new one, and be remapped. Until all would have timed out,
//! the successor opens one only for a client that it has refused.
//!
//! A UDP server may send again for one timeout more. Until then the successor refuses nobody for that, but gives out only
//! the ports and backends that no such stream can have.
//!
//! Each packet is judged by when it reached the tier, since one that came in time may then have waited. And this lasts
//! until the watermark has passed too, since only then has every such packet had its refusal.

use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::config::{Connectionless, ServicePort};
use serde::{Deserialize, Serialize};

use crate::Policy;
use crate::clock::Deadline;
use crate::earlier_owners::PortsInDoubt;
use crate::key::Key;
use crate::timeouts::{Class, IdleTimeouts, idle_timeouts, stream_may_resume_until};

/// What a slot needs in order to let the clients of one class in beside its orphans.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Notes {
    /// How many ports of orphans have been held down.
    pub ports: u32,
    /// Until then, an orphan may send to a port that is not held down.
    pub unknown_ports: Deadline,
    /// How many refusals have been noted in the timeout that ends then.
    pub refusals: u32,
    pub counted_until: Deadline,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Quarantine {
    /// The longest that the dead owner's flows may have had.
    timeouts: IdleTimeouts,
    /// Until when each class is refused.
    refuses: [Deadline; 4],
    /// A new TCP connection may have the port and the remote end of an old one.
    wants_proof: Deadline,
    /// An old TCP connection may be silent until then, and still be owed its reset.
    owes_resets: Deadline,
    /// Earlier owners' ports are held down until then,
    held_down: Deadline,
    /// and until this, even those in this owner's first eighth.
    first_eighth_held_down: Deadline,
    /// Until then a successor must allow for the longest timeouts: a flow that has ended here would surprise
    /// it, or the slot may have what a worker of format 8 has left.
    successors_port_held_down: Deadline,
    /// How many orphans have been told apart.
    pub orphans: u32,
    /// For each class. Few slots ever have any.
    pub notes: Option<[Notes; 4]>,
}

impl Quarantine {
    /// For a slot whose clock starts now.
    pub fn of_successor(longest: Connectionless, order_unused_for: Duration, policy: &Policy) -> Self {
        let hold_down = Duration::from_nanos(policy.waits.hold_down_ns);
        let timeouts = idle_timeouts(Duration::ZERO, longest);
        Self {
            timeouts,
            refuses: timeouts.map(|timeout| Deadline::after(0, timeout.as_ns())),
            wants_proof: Deadline::after(0, policy.waits.inherited_ports_ns),
            owes_resets: Deadline::after(0, policy.waits.idle[Class::Tcp as usize].as_ns()),
            held_down: Deadline::after(0, policy.waits.hold_down_ns),
            first_eighth_held_down: Deadline::after(
                0,
                hold_down.saturating_sub(order_unused_for).as_nanos() as u64,
            ),
            ..Self::default()
        }
    }

    /// An old flow may have had a packet as late as this, and no word of the death.
    pub fn restart(&mut self, arrived_ns: u64) {
        for class in [Class::Udp, Class::DnsNtp, Class::Echo] {
            self.refuse_until(class, Deadline::after(arrived_ns, self.timeouts[class as usize].as_ns()));
        }
    }

    fn refuse_until(&mut self, class: Class, until: Deadline) {
        let refuses = &mut self.refuses[class as usize];
        *refuses = std::cmp::max_by_key(*refuses, until, |it| it.as_ns());
    }

    pub fn next_end_ns(&self, now_ns: u64) -> Option<u64> {
        self.refuses.iter().map(|end| end.as_ns()).filter(|&end_ns| end_ns > now_ns).min()
    }

    /// Whether a dead owner's stream may resume then in a flow of this class, at a port or from a backend that has not been noted.
    pub fn expects_streams(&self, class: Class, at_ns: u64) -> bool {
        let streaming: &[Class] = match class {
            Class::Udp => &[Class::Udp],
            Class::DnsNtp => &[Class::Udp, Class::DnsNtp],
            Class::Tcp | Class::Echo => &[],
        };
        let unnoted_ns = |class| self.notes.map_or(0, |it| it[class as usize].unknown_ports.as_ns());
        streaming.iter().any(|&class| self.may_resume(class, unnoted_ns(class), at_ns))
    }

    /// Whether a stream may resume whose flow lasted to the end of the quarantine, or until `lasted_ns`.
    fn may_resume(&self, class: Class, lasted_ns: u64, at_ns: u64) -> bool {
        let (refuses, timeout_ns) = (self.refuses[class as usize], self.timeouts[class as usize].as_ns());
        // An orphan that was heard in the quarantine has outlived it. Later ones, which anyone can forge, do not count.
        let ended = Deadline::after(lasted_ns.clamp(refuses.as_ns(), refuses.as_ns() + timeout_ns), 0);
        !stream_may_resume_until(ended, timeout_ns).has_passed(at_ns)
    }

    /// Which ports earlier owners still hold down, though this one does not know which they had.
    pub fn ports_in_doubt(&self, now_ns: u64) -> PortsInDoubt {
        if !self.first_eighth_held_down.has_passed(now_ns) {
            PortsInDoubt::All
        } else if !self.held_down.has_passed(now_ns) {
            PortsInDoubt::AllButFirstEighth
        } else {
            PortsInDoubt::None
        }
    }

    /// Whether a backend's UDP for a new flow to this VIP cannot be its late answer to a dead owner's flow to another.
    pub fn trusts(&self, backend: ServicePort, vip: SocketAddr, heard_ns: u64, policy: &Policy) -> bool {
        // A lost log counts as a death in every order of ports, so this is the hold-down since then.
        let may_be_unknown =
            policy.udp_backends.follows_lost_log && !self.first_eighth_held_down.has_passed(heard_ns);
        self.held_down.has_passed(heard_ns)
            || !may_be_unknown && !policy.udp_backends.has_other_vip(backend, vip)
    }

    pub fn hold_down_successors_port(&mut self, until: Deadline) {
        self.successors_port_held_down =
            std::cmp::max_by_key(self.successors_port_held_down, until, |it| it.as_ns());
    }

    pub fn holds_down_successors_port(&self, now_ns: u64) -> bool {
        !self.successors_port_held_down.has_passed(now_ns)
    }

    /// The class by whose timeout a packet's flow may have lived. Other UDP at port 53 or 123 lasts as long as at any port.
    pub fn class_of(&self, key: &Key, is_dns_or_ntp: bool, policy: &Policy) -> Class {
        let is_shorter = || self.timeout_ns(Class::DnsNtp, policy) < self.timeout_ns(Class::Udp, policy);
        match key.class() {
            Class::DnsNtp if !is_dns_or_ntp && is_shorter() => Class::Udp,
            class => class,
        }
    }

    /// Whether a segment from outside gets no benefit of the doubt.
    pub fn wants_proof(&self, now_ns: u64) -> bool {
        !self.wants_proof.has_passed(now_ns)
    }

    /// Whether a packet that reached the tier then may be of an old flow.
    pub fn is_in_force(&self, class: Class, arrived_ns: u64) -> bool {
        !self.refuses[class as usize].has_passed(arrived_ns)
    }

    /// Whether UDP for a dead owner's flow may still come to a port at which none has been seen. Each port at which some
    /// has been seen is noted, even if its sender is not.
    pub fn expects_udp(&self, at_ns: u64) -> bool {
        !self.held_down.has_passed(at_ns)
            || [Class::Udp, Class::DnsNtp].into_iter().any(|class| self.may_resume(class, 0, at_ns))
    }

    /// Whether a packet that has no flow is likely to belong to one of the dead owner's.
    pub fn expects_old_flows(&self, key: &Key, arrived_ns: u64, policy: &Policy) -> bool {
        self.is_in_force(self.class_of(key, false, policy), arrived_ns)
            || key.class() == Class::Tcp && !self.owes_resets.has_passed(arrived_ns)
    }

    /// Whether a flow of the dead owner's may be live by a longer timeout than these.
    pub fn allows_for_longer(&self, idle: &IdleTimeouts, due_ns: impl Fn(Class) -> u64) -> bool {
        [Class::Udp, Class::DnsNtp, Class::Echo].into_iter().any(|class| {
            self.timeouts[class as usize] > idle[class as usize]
                && !self.refuses[class as usize].has_passed(due_ns(class))
        })
    }

    /// Whether a dead owner's stream may resume as late as `at_ns`, by a longer timeout than these.
    pub fn guards_for_longer(&self, idle: &IdleTimeouts, at_ns: u64) -> bool {
        self.timeouts[Class::Udp as usize] > idle[Class::Udp as usize]
            && self.expects_streams(Class::Udp, at_ns)
    }

    /// The longest timeout that a flow may have had, whether the dead owner's or a new one.
    pub fn timeout_ns(&self, class: Class, policy: &Policy) -> u64 {
        self.timeouts[class as usize].max(policy.waits.idle[class as usize]).as_ns()
    }
}
