//! How large a connection's segments may be, for those that the tier cuts in a network card's place.

use ferry_wire::packet::ipv6;

use super::Slot;
use crate::Context;
use crate::lookup::Lookup;
use crate::record::Key;

impl Slot {
    /// The MSS of the connection that a segment belongs to, if that is known. `lookup` was read from the segment.
    pub fn mss(&self, lookup: &Lookup, packet: &[u8], cx: &Context) -> Option<u16> {
        let key = if ipv6::is_ipv6(packet) {
            let tuple = crate::ipv6::read(packet).ok()?.tuple;
            Key { tuple: tuple.map(|end| self.aliases().of(end, &cx.policy.hasher)), ..lookup.key }
        } else {
            self.calling_out(lookup, packet, cx).unwrap_or(*lookup).key
        };
        self.table.get(self.table.find(&key)?).tcp.mss()
    }
}
