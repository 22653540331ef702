//! Corrects a worker's counts by tenant, so that a packet which waits for the NAT log counts only once it has left.
//!
//! Every packet is counted as it is translated. One that then waits may be refused, or leave from another worker. So it is
//! taken off the count when it begins to wait, before any report has it, and counted again by the worker that sends it.

use ferry_flows::{Meter, Owners};
use ferry_wire::survey::Ends;
use ferry_wire::tenant::{Name, Tenants};
use ferry_wire::traffic::{Ledger, Volume};
use ferry_wire::{Network, TenantId};
use foldhash::HashMap;

/// A flow's [`Ends::tenant`] and [`Ends::from_backend`].
type Sender = (Option<Name>, bool);

/// For each sender, the packets that have begun to wait and those that have left, since the last correction.
#[derive(Default)]
pub struct Volumes(HashMap<Sender, [Volume; 2]>);

impl Volumes {
    pub(super) fn note_waiting(&mut self, flow: &Ends, packet: &[u8]) {
        self.of(flow)[0].add(Volume { packets: 1, bytes: packet.len() as u64 });
    }

    pub fn note_leaving(&mut self, flow: &Ends, packet: &[u8]) {
        self.of(flow)[1].add(Volume { packets: 1, bytes: packet.len() as u64 });
    }

    fn of(&mut self, flow: &Ends) -> &mut [Volume; 2] {
        self.0.entry((flow.tenant, flow.from_backend)).or_default()
    }

    /// Moves the meter's counts to the ledger, and corrects them.
    pub fn collect(&mut self, meter: &mut Meter, tenants: &Tenants, ledger: &mut Ledger) {
        meter.empty_into(ledger);
        for (sender, [waiting, leaving]) in self.0.drain() {
            for account in owners(sender, tenants).accounts() {
                let outbound = &mut ledger.of(account).outbound;
                outbound.add(leaving);
                // A packet that was counted whole may wait as several fragments.
                outbound.packets = outbound.packets.saturating_sub(waiting.packets);
                outbound.bytes = outbound.bytes.saturating_sub(waiting.bytes);
            }
        }
    }
}

/// A tenant that has been removed has no account.
pub fn owners(sender: Sender, tenants: &Tenants) -> Owners {
    let inside = match sender {
        (_, true) => Some(Network::BACKENDS),
        (None, false) => Some(TenantId::DEFAULT.into()),
        (Some(name), false) => tenants.get(name.as_str()).map(|named| named.id.into()),
    };
    Owners::new(inside, None)
}
