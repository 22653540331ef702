//! Backends that send UDP again after a balanced flow has timed out.
//!
//! A backend's packet names its client and no VIP. If that client had by then reached the same backend through another
//! VIP, the stream would pass in that one's name. So the pair serves no other VIP until it has been silent for a timeout.

use std::net::SocketAddr;
use std::time::Duration;

use super::Slot;
use crate::aliases::Aliases;
use crate::clock::Deadline;
use crate::ports::Ports;
use crate::record::{Flow, Key, Record, Tuple};
use crate::timeouts::Class;
use crate::{Context, Policy};

/// These lie among the streams, and so move with the slot. A chance match would refuse a stranger, so a pair has two.
const PAIR: [u8; 2] = [10, 11];

impl Slot {
    /// Whether a backend's packet that has no flow may be of one that has ended.
    pub(super) fn has_backends_stream(&self, key: &Key, now_ns: u64, cx: &Context) -> bool {
        let Tuple { source: backend, destination: client } = self.aliases().real_tuple(key.tuple);
        let settled_ns = self.settled_ns(Class::Udp, now_ns, cx);
        of_pair(client, backend, &cx.policy)
            .iter()
            .all(|&digest| self.ports.streams.contains(digest, settled_ns))
    }

    /// For a backend's packet that has no flow.
    pub(super) fn follow_backends_stream(&mut self, key: &Key, now_ns: u64, cx: &Context) {
        let Tuple { source: backend, destination: client } = self.aliases().real_tuple(key.tuple);
        let (policy, settled_ns) = (&cx.policy, self.settled_ns(Class::Udp, now_ns, cx));
        let until = Deadline::after(now_ns, self.quarantine.timeout_ns(Class::Udp, policy));
        if self.has_backends_stream(key, now_ns, cx) {
            let (streams, pair) = (&mut self.ports.streams, of_pair(client, backend, policy));
            for digest in policy.vips.addresses().map(|vip| of_vip(client, vip, backend, policy)).chain(pair)
            {
                if streams.contains(digest, settled_ns) {
                    streams.insert(digest, until);
                }
            }
        }
    }

    /// Whether a new flow's backend may still send to its client for another VIP.
    pub(super) fn meets_other_vips_stream(
        &self,
        flow: &Flow,
        backend: SocketAddr,
        now_ns: u64,
        cx: &Context,
    ) -> bool {
        let [client, vip] = [flow.client_at_backend(), flow.server()].map(|end| self.aliases().real(end));
        let (policy, settled_ns) = (&cx.policy, self.settled_ns(Class::Udp, now_ns, cx));
        let is_noted = |digest| self.ports.streams.contains(digest, settled_ns);
        // A flow that is due may not have been removed yet.
        let is_unnoted = |old: &Record| {
            old.flow != *flow
                && may_send_until(old, self.aliases(), policy).is_some_and(|it| !it.has_passed(settled_ns))
        };
        flow.client_key().class() != Class::Tcp
            && (self.table.find(&flow.server_key()).is_some_and(|old| is_unnoted(self.table.get(old)))
                || of_pair(client, backend, policy).into_iter().all(is_noted)
                    && (flow.is_renumbered() || !is_noted(of_vip(client, vip, backend, policy))))
    }
}

/// For a balanced flow that has ended.
pub(super) fn note(ports: &mut Ports, record: &Record, policy: &Policy) {
    super::former_backends::note(ports, record, policy);
    let Some(until) = may_send_until(record, &ports.aliases, policy) else { return };
    let flow = &record.flow;
    let [client, vip, backend] =
        [flow.client_at_backend(), flow.server(), flow.mapping()].map(|end| ports.aliases.real(end));
    // The stream to a renumbered port is not for whoever has that port at the client.
    let owner = (!flow.is_renumbered()).then(|| of_vip(client, vip, backend, policy));
    for digest in of_pair(client, backend, policy).into_iter().chain(owner) {
        ports.streams.insert(digest, until);
    }
}

/// A lookup leaves no stream, but its answer may be late. Lookups are many, so that is noted only if it could be misdelivered.
fn may_send_until(record: &Record, aliases: &Aliases, policy: &Policy) -> Option<Deadline> {
    record.may_stream_until(&policy.waits).or_else(|| {
        let [vip, backend] = [record.flow.server(), record.flow.mapping()].map(|end| aliases.real(end));
        (record.counts_queries() && !policy.vips.is_only_vip_of(vip, backend))
            .then(|| record.held_down_until(&policy.waits, Duration::ZERO))
    })
}

fn of_pair(client: SocketAddr, backend: SocketAddr, policy: &Policy) -> [u64; 2] {
    PAIR.map(|purpose| policy.hasher.digest(purpose, client, backend))
}

/// Says whose stream a pair's is.
fn of_vip(client: SocketAddr, vip: SocketAddr, backend: SocketAddr, policy: &Policy) -> u64 {
    policy.hasher.draw(Tuple { source: vip, destination: client }, backend)
}
