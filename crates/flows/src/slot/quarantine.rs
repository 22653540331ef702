//! What an heir does about the dead owner's flows, of which it knows nothing.
//!
//! UDP and echoes have no SYN, so an old flow would pass for a new one, and be remapped. The heir refuses them until
//! all would have timed out. But a server can keep a flow alive for ever while its client is silent. The heir sees
//! that server's packets, and so knows half of such an *orphan*: its public port and remote end, or its client.
//!
//! These waits end as flows do, by [`Context::due_ns`]: a packet that was accepted in time may come late.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_wire::config::Connectionless;
use serde::{Deserialize, Serialize};

use crate::clock::Deadline;
use crate::expiring::Expiring;
use crate::hash::Hasher;
use crate::record::{Key, Tuple, Way};
use crate::timeouts::{Class, IdleTimeouts, idle_timeouts};
use crate::{Context, Policy};

/// The room for what is known of orphans, beside four entries for each of the slot's ports.
const SPARE_ENTRIES: usize = 1 << 14;

#[derive(Clone, Debug)]
pub struct Quarantine {
    pub terms: Terms,
    pub facts: Expiring<8>,
}

/// All zero in a slot that has had no heir.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Terms {
    /// The longest that the dead owner's flows may have had.
    timeouts: IdleTimeouts,
    /// Until when each class is refused.
    refuses: [Deadline; 4],
    /// A new TCP connection may have the port and the remote end of an old one.
    wants_proof: Deadline,
    /// An old TCP connection may be silent until then, and still be owed its reset.
    owes_resets: Deadline,
}

#[derive(Clone, Copy)]
enum Fact {
    /// An orphan's server sends these packets.
    Stream(Tuple),
    /// An orphan's client will come this way, and its packets will have this end.
    Awaited(Way, SocketAddrV4),
    /// Whoever sends these has been refused once.
    Told(Tuple),
}

impl Fact {
    fn digest(self, hasher: &Hasher) -> u64 {
        match self {
            Self::Awaited(way, end) => hasher.digest(way as u8, end, end),
            Self::Stream(tuple) => hasher.digest(4, tuple.source, tuple.destination),
            Self::Told(tuple) => hasher.digest(5, tuple.source, tuple.destination),
        }
    }

    /// A remote end is all that a tenant's packets share with the answers, and a client all that a VIP's do.
    fn awaited(way: Way, Tuple { source, destination }: Tuple) -> Self {
        Self::Awaited(way, if way == Way::FromTenant { destination } else { source })
    }
}

impl Terms {
    /// For a slot whose clock starts now.
    pub fn of_heir(longest: Connectionless, policy: &Policy) -> Self {
        let timeouts = idle_timeouts(Duration::ZERO, longest);
        Self {
            timeouts,
            refuses: timeouts.map(|timeout| Deadline::after(0, timeout.as_ns())),
            wants_proof: Deadline::after(0, policy.waits.inherited_ports_ns),
            owes_resets: Deadline::after(0, policy.waits.idle[Class::Tcp as usize].as_ns()),
        }
    }
}

impl Quarantine {
    pub fn new(terms: Terms) -> Self {
        Self { terms, facts: Expiring::new() }
    }

    /// Whether a segment from outside gets no benefit of the doubt.
    pub fn wants_proof(&self, now_ns: u64) -> bool {
        !self.terms.wants_proof.has_passed(now_ns)
    }

    /// Whether any flow of this packet's class may still be an old one.
    pub fn is_in_force(&self, key: &Key, due_ns: u64) -> bool {
        !self.terms.refuses[key.class() as usize].has_passed(due_ns)
    }

    /// Whether a packet that has no flow is likely to belong to one of the dead owner's.
    pub fn expects_old_flows(&self, key: &Key, due_ns: u64) -> bool {
        self.is_in_force(key, due_ns)
            || key.class() == Class::Tcp && !self.terms.owes_resets.has_passed(due_ns)
    }

    /// Whether a flow of the dead owner's may be live by a longer timeout than these.
    pub fn allows_for_longer(&self, idle: &IdleTimeouts, due_ns: u64) -> bool {
        let Terms { timeouts, refuses, .. } = self.terms;
        [Class::Udp, Class::DnsNtp, Class::Echo].into_iter().any(|class| {
            let has_orphans = class == Class::Udp && self.facts.len() > 0;
            timeouts[class as usize] > idle[class as usize]
                && (has_orphans || !refuses[class as usize].has_passed(due_ns))
        })
    }

    /// Takes note of a server's packet that has no flow. The slot has so many `ports`.
    pub fn note_stray(&mut self, key: &Key, ports: usize, now_ns: u64, cx: &Context) {
        let (stream, due_ns, policy) = (Fact::Stream(key.tuple), cx.due_ns(now_ns), &cx.policy);
        let is_known = self.knows(stream, due_ns, policy);
        if key.class() != Class::Udp || !is_known && !self.is_in_force(key, due_ns) {
            return;
        }
        let deadline = self.deadline(now_ns, policy);
        if is_known || self.facts.len() < room(ports) {
            for fact in [stream, Fact::awaited(key.way.opposite(), key.tuple.reversed())] {
                self.facts.insert(fact.digest(&policy.hasher), deadline);
            }
        } else {
            // It cannot be told from other flows, so all of them wait for it.
            self.terms.refuses[Class::Udp as usize] = deadline;
        }
    }

    /// Whether this client's packet must be refused instead of opening a flow. One that could be an orphan's is
    /// refused only once: anyone can send in a server's name, and must not bar that server for everyone.
    pub fn refuses(&mut self, key: &Key, ports: usize, now_ns: u64, cx: &Context) -> bool {
        let (due_ns, policy) = (cx.due_ns(now_ns), &cx.policy);
        if self.is_in_force(key, due_ns) {
            return true;
        }
        let told = Fact::Told(key.tuple);
        let is_suspect = key.class() == Class::Udp
            && self.knows(Fact::awaited(key.way, key.tuple), due_ns, policy)
            && !self.knows(told, due_ns, policy);
        if is_suspect && self.facts.len() < 2 * room(ports) {
            self.facts.insert(told.digest(&policy.hasher), self.deadline(now_ns, policy));
        }
        is_suspect
    }

    /// Whether an orphan's server is still sending from `remote` to `port`.
    pub fn has_stream(&self, remote: SocketAddrV4, port: SocketAddrV4, due_ns: u64, policy: &Policy) -> bool {
        self.knows(Fact::Stream(Tuple { source: remote, destination: port }), due_ns, policy)
    }

    fn knows(&self, fact: Fact, due_ns: u64, policy: &Policy) -> bool {
        self.facts.contains(fact.digest(&policy.hasher), due_ns)
    }

    /// Until when a packet would have kept its flow alive.
    fn deadline(&self, now_ns: u64, policy: &Policy) -> Deadline {
        let [then, now] = [self.terms.timeouts, policy.waits.idle].map(|all| all[Class::Udp as usize]);
        Deadline::after(now_ns, then.max(now).as_ns())
    }
}

fn room(ports: usize) -> usize {
    4 * ports + SPARE_ENTRIES
}
