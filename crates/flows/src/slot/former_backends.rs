//! Packets from a port whose backend has left its VIP.
//!
//! Switches [still steer them like answers](ferry_wire::config::FormerPort), so they come to the slot that has, or had, any
//! flow between that backend and their destination. If they are for no such flow, their host is calling out.

use ferry_wire::config::PortRole;
use ferry_wire::packet::{Protocol, ip};

use super::Slot;
use crate::record::{Key, Kind, Way};
use crate::tcp::Segment;
use crate::timeouts::Class;
use crate::{Context, Lookup};

impl Slot {
    /// The packet's lookup as a translated one, if it seems to be a backend's answer and is not.
    #[inline]
    pub(super) fn calling_out(&self, lookup: &Lookup, packet: &[u8], cx: &Context) -> Option<Lookup> {
        let (answer, protocol) = (&lookup.key, lookup.key.kind.protocol());
        if answer.way != Way::FromBackend {
            return None;
        }
        let role = cx.policy.service_ports.role(answer.network, protocol, answer.tuple.source);
        let key = Key { way: Way::FromTenant, kind: Kind::new(protocol, Way::FromTenant), ..*answer };
        (role != PortRole::Listed
            && (self.table.find(&key).is_some() || !self.is_for_client(lookup, packet, role, cx)))
        .then(|| Lookup { hash: cx.policy.hasher.key(&key), key, ..*lookup })
    }

    /// Whether the packet may be of a balanced flow: one that is open, has ended, or was lost in a failover.
    fn is_for_client(&self, lookup: &Lookup, packet: &[u8], role: PortRole, cx: &Context) -> bool {
        let (key, now_ns) = (&lookup.key, self.clock.read_ns(cx.now));
        let has_flow = self.table.find(key).is_some();
        if key.kind.protocol() == Protocol::Tcp {
            let segment =
                ip::split(packet).ok().filter(|_| !lookup.is_error).map(|(_, it)| Segment::read(it));
            return has_flow && !matches!(segment, Some(Ok(segment)) if segment.opens());
        }
        has_flow
            || self.has_backends_stream(key, now_ns, cx)
            || role == PortRole::LeftOut
                && self.may_be_orphan(key, Class::Udp, cx.earliest_ns(now_ns), &cx.policy)
    }
}
