//! Keeps lookups and other UDP apart at the ports of DNS and NTP.
//!
//! A successor admits a query once `timeouts.dns_ntp` has passed, and cannot tell it from a new socket's first. So no query
//! may pass on a flow that lasts longer, and nothing else may use a lookup to get round its own, longer quarantine.

use super::Slot;
use super::refusals::Orphans;
use crate::key::Key;
use crate::queries::Queries;
use crate::record::Flow;
use crate::table::Place;
use crate::timeouts::Class;
use crate::{Context, Discard};

impl Slot {
    /// For a datagram or an echo that the flow at `place` is about to carry.
    pub(super) fn check_kind(
        &mut self,
        place: Place,
        key: &Key,
        datagram: &[u8],
        now_ns: u64,
        cx: &Context,
    ) -> Result<(), Discard> {
        if !key.way.is_from_client() || key.class() != Class::DnsNtp {
            return Ok(());
        }
        let (record, opening) = (self.table.get(place), Queries::opening(key, datagram));
        match (record.is_lookup(), opening.is_lookup()) {
            (true, false) => {
                let class = self.quarantine.class_of(key, false, &cx.policy);
                let heard_ns = self.heard_before_ns(class, now_ns, cx);
                // The lookup's port was not chosen to avoid unknown orphans or streams.
                match self.admit(key, class, heard_ns, now_ns, cx)? {
                    Orphans::None | Orphans::Noted if !self.may_have_stream(&record.flow, now_ns, cx) => {
                        Ok(())
                    }
                    _ => Err(Discard::Quarantine),
                }
            }
            // Any packet of a VPN may look like a query by chance. Two in a row show a resolver.
            (false, true) if record.tcp.queries() == Queries::ONE_REFUSED => {
                self.table.update(place, |record| record.tcp.set_queries(opening.after_other_udp()));
                Ok(())
            }
            (false, true) => {
                self.table.update(place, |record| record.tcp.set_queries(Queries::ONE_REFUSED));
                Err(Discard::NoFlow)
            }
            _ => Ok(()),
        }
    }

    /// Whether a dead owner's stream may resume at this lookup's port, or from its backend.
    fn may_have_stream(&self, flow: &Flow, now_ns: u64, cx: &Context) -> bool {
        let policy = &cx.policy;
        let is_out_of_reach = || {
            if flow.kind.is_nat() {
                let order = policy.port_order(self.id, flow.kind, flow.server(), self.deaths);
                let steps = self.eighths_for(Class::DnsNtp, Orphans::None, true, now_ns, policy);
                steps.iter().any(|&step| order[step].has(flow.mapping(), &policy.pool))
            } else {
                !self.has_shared_backend(flow, policy)
            }
        };
        self.expects_streams(Class::DnsNtp, now_ns, cx) && !is_out_of_reach()
    }
}
