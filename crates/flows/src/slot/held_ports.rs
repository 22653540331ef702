//! When a VIP may have the UDP of a port that it has taken from the pool.
//!
//! The server of an earlier flow may still send to that port, and after a failover any early sender may be one. Some never
//! stop. A slot has only digests of them, so it learns who they are by watching the port until all that it has noted would have run out.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use super::Slot;
use crate::Context;
use crate::clock::Deadline;
use crate::key::Kind;
use crate::old_senders::{MOST_SENDERS, OldSenders, Watch};
use crate::timeouts::Class;

impl Slot {
    /// Whether a VIP may take this port's UDP, because none can come any more for a flow of this owner's or of a dead one's.
    pub fn can_release(&self, port: SocketAddrV4, cx: &Context) -> bool {
        let unguarded_ns = self.unguarded_ns(Class::Udp, self.clock.read_ns(cx.now), cx);
        !self.has_udp_flow(port)
            && !self.ports.expects_udp(port, unguarded_ns, &cx.policy)
            && !self.quarantine.expects_udp(unguarded_ns)
    }

    /// All the senders that keep a port from being released, once they are known. The first call begins a watch.
    pub fn held_for(&self, port: SocketAddrV4, cx: &mut Context) -> Option<Vec<SocketAddrV4>> {
        let (now_ns, taken_at) = (self.clock.read_ns(cx.now), self.clock.set_at());
        let unguarded_ns = self.unguarded_ns(Class::Udp, now_ns, cx);
        let Context { policy, old_senders: OldSenders(watches), .. } = cx;
        if !policy.pool.is_held_for_all(port) || self.has_udp_flow(port) {
            return None;
        }
        if let Some(watch) = watches.get(&port).filter(|it| it.taken_at == taken_at) {
            if !watch.until.has_passed(unguarded_ns) || self.quarantine.expects_udp(unguarded_ns) {
                return None;
            }
            if (1..=MOST_SENDERS).contains(&watch.senders.len()) {
                return Some(watch.senders.iter().copied().collect());
            }
        }
        let timeout_ns = |class| self.quarantine.timeout_ns(class, policy);
        let until = Deadline::after(now_ns, timeout_ns(Class::Udp).max(timeout_ns(Class::DnsNtp)));
        let until = std::cmp::max_by_key(until, self.ports.expects_udp_until(port, policy), |it| it.as_ns());
        watches.insert(port, Watch { taken_at, until, senders: BTreeSet::new() });
        if watches.len() > policy.pool.held.len() {
            watches.retain(|port, _| policy.pool.held.contains(port));
        }
        None
    }

    fn has_udp_flow(&self, port: SocketAddrV4) -> bool {
        self.table.find_port(port).is_some_and(|place| self.table.get(place).flow.kind == Kind::NatUdp)
    }
}
