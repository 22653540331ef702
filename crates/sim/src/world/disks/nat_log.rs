//! A worker's NAT log, and the check that no packet leaves with a public port before its line is on some disk.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::survey::Ends;
use ferry_wire::{Side, Time, edge};

use crate::check::Promise;
use crate::traffic::Seen;
use crate::transcript::Detail;
use crate::world::World;
use crate::world::node::Role;
use crate::world::streams::Stream;

#[derive(Default)]
pub struct NatLog {
    /// The public port and the remote end of each flow that is on the disk.
    synced: BTreeSet<[SocketAddr; 2]>,
    pending: Pending,
}

/// All that a crash destroys.
#[derive(Default)]
struct Pending {
    flows: Vec<Ends>,
    /// The sync that is under way: when it ends, when it began by the worker's clock, and how many of the flows it has.
    sync: Option<(Time, Time, usize)>,
}

impl NatLog {
    pub fn lose_power(&mut self) {
        self.pending = Pending::default();
    }
}

impl World {
    /// From now on this worker's disk syncs nothing for this long.
    pub fn stall_nat_log(&mut self, worker: ferry_wire::NodeId, lasts: Duration) {
        self.say(Detail::Causes, format_args!("the NAT log of {worker} stalls for {lasts:?}"));
        let at = self.position(worker);
        self.nodes[at].disk.stalled_until = self.now + lasts;
    }

    /// Does what an instance does after each poll of a worker.
    pub(super) fn keep_nat_log(&mut self, at: usize) {
        let Some(longest_sync) = self.setup.nat_log_sync else { return };
        self.check_nat_logs();
        let node = &mut self.nodes[at];
        let Some(process) = &mut node.process else { return };
        let Role::Worker(worker) = &mut process.role else { return };
        let (NatLog { synced, pending }, now) = (&mut node.disk.nat_log, process.clock.read(self.now));
        pending.flows.extend(worker.flows_taken_over().into_iter().map(|it| it.flow));
        pending.flows.extend(worker.port_notes().filter(|note| note.opened).map(|note| note.flow));
        if self.now < node.disk.stalled_until {
            return;
        }
        let mut synced_until = None;
        if let Some((_, began_at, flows)) = pending.sync.take_if(|(ends_at, ..)| *ends_at <= self.now) {
            synced.extend(pending.flows.drain(..flows).map(|flow| [flow.mapping, flow.server]));
            synced_until = Some(began_at);
        }
        if pending.flows.is_empty() {
            synced_until = Some(now);
        } else {
            let takes = |dice: &mut crate::Dice| longest_sync / 2 + dice.up_to(longest_sync / 2);
            let begin = || {
                (
                    self.now + takes(self.dice.of(Stream::Disk(at))),
                    now + Duration::from_nanos(1),
                    pending.flows.len(),
                )
            };
            node.due = node.due.min(pending.sync.get_or_insert_with(begin).0);
        }
        if synced_until.is_some_and(|until| worker.handle_nat_log_sync(until)) {
            node.due = node.due.min(self.now + crate::world::turn::TURN);
        }
    }

    /// Judges what the last poll has sent.
    fn check_nat_logs(&mut self) {
        let packets = self.out.egress.iter().flat_map(|(_, datagram)| edge::packets(datagram)).flatten();
        for seen in packets.filter_map(|(vni, packet)| self.traffic.read(vni, packet)) {
            if let Seen::Passed { side: Side::Outside, source, destination, .. } = seen
                && source != crate::setup::VIP
                && !self
                    .nodes
                    .iter()
                    .any(|it| it.disk.nat_log.synced.contains(&[source.into(), destination.into()]))
            {
                self.checker.fail(Promise::Stable, format!("{seen:?} left before its line was on a disk"));
            }
        }
    }
}
