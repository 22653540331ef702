//! Which worker of an instance takes a switch's bundles for all of them.
//!
//! Each worker has a link of its own, so an instance with four workers would get four times the datagrams, each a quarter as
//! full. In a large tier the switch's driver therefore joins them, and sends them to one of the workers, the **relay**, whose driver
//! passes them on in memory. Each keeps its own seal and mark, so to a link the relay is only a part of the network.
//!
//! A link that is in trouble bypasses the relay for a while. Its retransmits must show what size the path carries, and the trouble
//! may be the relay itself. For the same reasons it bypasses its host's multiplexer, which joins the bundles of many switches.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ferry_wire::table::RoutingTable;
use ferry_wire::{Incarnation, Owner, SwitchId, Time, WorkerId};

use crate::timing::Timing;

/// Where to send the bundles for several workers together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Relay {
    pub address: SocketAddr,
    /// The most that the path carries in one datagram, besides a seal.
    pub payload_bytes: usize,
    /// The worker at that address, for which each piece is to be sealed.
    pub worker: Owner,
}

/// The choices of one switch.
#[derive(Default)]
pub struct Relays {
    /// A worker that is alone in its instance, or in a small tier, is not listed.
    choices: BTreeMap<WorkerId, Choice>,
    bypassed_until: BTreeMap<WorkerId, Time>,
}

struct Choice {
    /// The life that the table lists. A redirect may name a later one, in another process.
    incarnation: Incarnation,
    relay: WorkerId,
    address: SocketAddr,
}

impl Relays {
    /// Different switches choose different workers, so that all have the same work.
    pub fn follow(&mut self, now: Time, me: SwitchId, table: &RoutingTable) {
        self.bypassed_until.retain(|_, &mut until| now < until);
        self.choices.clear();
        if !Timing::new(table).is_large {
            return;
        }
        // While an instance restarts, the table lists workers of two processes.
        let mut processes = BTreeMap::<_, Vec<_>>::new();
        for (owner, member) in table.workers() {
            let process = (owner.worker.instance(), member.applicant.process);
            processes.entry(process).or_default().push((owner, member.applicant.address));
        }
        for workers in processes.values().filter(|workers| workers.len() > 1) {
            let (Owner { worker: relay, .. }, address) = workers[me.index() % workers.len()];
            for &(Owner { worker, incarnation }, _) in workers {
                self.choices.insert(worker, Choice { incarnation, relay, address });
            }
        }
    }

    /// Until then this worker is sent its own bundles directly, and nobody else's.
    pub fn bypass(&mut self, worker: WorkerId, until: Time) {
        let bypassed_until = self.bypassed_until.entry(worker).or_default();
        *bypassed_until = until.max(*bypassed_until);
    }

    #[inline]
    pub fn is_bypassed(&self, now: Time, worker: WorkerId) -> bool {
        self.bypassed_until.get(&worker).is_some_and(|&until| now < until)
    }

    /// This worker's relay, and its address. None if either of them is bypassed, or has a path that `is_narrow`.
    pub fn of(
        &self,
        now: Time,
        to: Owner,
        is_narrow: impl Fn(WorkerId) -> bool,
    ) -> Option<(Owner, SocketAddr)> {
        let sound = |worker| self.choices.get(&worker).filter(|_| !self.is_bypassed(now, worker) && !is_narrow(worker));
        let own = sound(to.worker).filter(|it| it.incarnation == to.incarnation)?;
        sound(own.relay).map(|it| (Owner { worker: own.relay, incarnation: it.incarnation }, it.address))
    }
}
