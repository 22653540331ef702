//! Looking through a slot's records a few at a time, while it serves.

use std::time::Duration;

use ferry_wire::packet::Protocol;
use ferry_wire::survey::{Conflict, FlowState, Purpose, Step, Wanted};

use super::{Slot, has_successors_port};
use crate::Context;
use crate::pool::Pool;
use crate::record::Record;
use crate::table::Place;
use crate::timeouts::Class;

/// How many chunks of 32 records one step looks at. A search reads them in order. A check also looks
/// each port up, which misses the cache.
const SEARCH_CHUNKS: u32 = 64;
const CHECK_CHUNKS: u32 = 16;

impl Slot {
    /// Takes one step of a walk that began `from` 0. A record never changes its place, so a walk sees
    /// every flow that lasts as long as it does.
    pub fn walk(&self, from: u32, purpose: Purpose, cx: &Context) -> Step {
        let chunks = if purpose == Purpose::CheckPorts { CHECK_CHUNKS } else { SEARCH_CHUNKS };
        let (places, next) = self.table.places(from, chunks);
        let (mut step, now_ns) = (Step { next, ..Step::default() }, self.clock.read_ns(cx.now));
        for place in places {
            step.records += 1;
            match purpose {
                Purpose::Find(wanted) => step.flows.extend(describe(self.table.get(place), wanted, now_ns)),
                Purpose::CheckPorts => step.conflicts.extend(self.check_port(place, &cx.policy.pool)),
            }
        }
        step
    }

    /// Takes one step of a search, begun `from` 0, for what still has a longer timeout than a new UDP flow or echo would
    /// get, or a port that a successor would take too early. Gives where to go on, unless there is nothing. It does not go past what it finds.
    pub fn seek_lowered_timeouts(&self, from: u32, cx: &Context) -> Option<u32> {
        let (idle, watermark_ns) = (&cx.policy.waits.idle, cx.watermark_ns(self.clock.read_ns(cx.now)));
        if self.quarantine.allows_for_longer(idle, watermark_ns)
            || self.quarantine.holds_down_successors_port(watermark_ns)
        {
            return Some(from);
        }
        let (mut places, next) = self.table.places(from, SEARCH_CHUNKS);
        let is_longer = |record: &Record| {
            let class = record.flow.client_key().class();
            class != Class::Tcp && { record.timeout } > idle[class as usize]
                || has_successors_port(&record.flow, self.id, self.deaths, &cx.policy)
        };
        places.find(|&place| is_longer(self.table.get(place))).map(|place| place.chunk() as u32).or(next)
    }

    /// If every port in use is its slot's own, and leads back to its record, then no two records of the
    /// tier have one port. So no record has to leave its worker.
    fn check_port(&self, place: Place, pool: &Pool) -> Option<Conflict> {
        let flow = Some(self.table.get(place).flow).filter(|flow| flow.kind.is_nat())?;
        let (slot, holder) = (self.id, self.table.find_port(flow.mapping()));
        match pool.locate(flow.mapping()) {
            Some((belongs_to, _)) if belongs_to != slot => {
                Some(Conflict::ForeignPort { slot, flow: flow.ends(), belongs_to })
            }
            _ if holder == Some(place) => None,
            _ => {
                let other = holder.map(|holder| self.table.get(holder).flow.ends());
                Some(Conflict::SharedPort { slot, flow: flow.ends(), other })
            }
        }
    }
}

fn describe(record: &Record, Wanted { address, remote }: Wanted, now_ns: u64) -> Option<FlowState> {
    let (ends, kind) = (record.flow.ends(), record.flow.kind);
    let is_wanted = (address == ends.client || address == ends.mapping)
        && remote.is_none_or(|remote| [ends.server, ends.client, ends.mapping].contains(&remote));
    (is_wanted && !record.deadline.has_passed(now_ns)).then(|| FlowState {
        ends,
        balanced: !kind.is_nat(),
        phase: (kind.protocol() == Protocol::Tcp).then(|| record.tcp.phase()),
        expires_in_ms: Duration::from_nanos(record.deadline.as_ns() - now_ns).as_millis() as u64,
    })
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use ferry_wire::{ConfigFile, SlotId, Time};

    use super::*;
    use crate::record::{Flow, Kind, Tuple};
    use crate::{Policy, Start};

    /// No packet and no patch can bring this about, so the records are put in by hand.
    #[test]
    fn a_check_finds_two_flows_on_one_port_however_far_apart_they_are() {
        let cx = Context::new(Policy::new(&ConfigFile::default().resolve([1, 2]).unwrap()), [0; 32]);
        let (id, pool) = (SlotId(0), &cx.policy.pool);
        let mut slot = Slot::new(id, Start::Fresh, &cx.policy, Time::ZERO);
        let flow = |client, port| {
            let source = SocketAddrV4::new([10, 0, 0, 1].into(), client);
            let opening = Tuple { source, destination: "192.0.2.1:53".parse().unwrap() };
            Flow::new(Kind::NatUdp, opening, pool.offer(id, port).unwrap())
        };
        let check = |slot: &Slot| {
            let walk = |from| slot.walk(from, Purpose::CheckPorts, &cx);
            let steps: Vec<_> = std::iter::successors(Some(walk(0)), |last| last.next.map(walk)).collect();
            assert!(steps.len() > 1);
            steps.into_iter().flat_map(|step| step.conflicts).collect::<Vec<_>>()
        };
        for number in 0..900 {
            slot.table.insert(&Record::new(flow(number, number.into()), Default::default()));
        }
        assert_eq!(check(&slot), []);

        slot.table.insert(&Record::new(flow(5000, 7), Default::default()));
        let [Conflict::SharedPort { flow, other: Some(other), .. }] = check(&slot)[..] else { panic!() };
        assert!(flow.mapping == other.mapping && flow.client.port() + other.client.port() == 5007);
    }
}
