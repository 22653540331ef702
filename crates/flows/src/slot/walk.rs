//! Looking through a slot's records a few at a time, while it serves.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_wire::SlotId;
use ferry_wire::config::TakenPorts;
use ferry_wire::packet::Protocol;
use ferry_wire::selector::Selector;
use ferry_wire::survey::{Cause, Conflict, Ends, FlowState, Purpose, Step, Wanted};

use super::Slot;
use super::eighths::would_surprise_successor;
use crate::aliases::Aliases;
use crate::pool::Pool;
use crate::record::Record;
use crate::table::Place;
use crate::timeouts::Class;
use crate::{Context, Policy};

/// How many chunks of 32 records one step looks at. A search reads them in order. A check also looks
/// each port up, which misses the cache.
const SEARCH_CHUNKS: u32 = 64;
const CHECK_CHUNKS: u32 = 16;
/// About how many flows one step describes or kills.
const MOST_PER_STEP: u32 = 256;

impl Slot {
    /// Takes one step of a walk that began `from` 0. A record never changes its place, so a walk sees
    /// every flow that lasts as long as it does.
    pub fn walk(&mut self, from: u32, purpose: Purpose, cx: &mut Context) -> Step {
        self.walk_among(from, purpose, None, cx)
    }

    /// The same, where a selector takes `only` the flows that have one of these ports.
    pub fn walk_among(
        &mut self,
        from: u32,
        purpose: Purpose,
        only: Option<&TakenPorts>,
        cx: &mut Context,
    ) -> Step {
        let chunks = if purpose == Purpose::CheckPorts { CHECK_CHUNKS } else { SEARCH_CHUNKS };
        let (places, next) = self.table.places(from, chunks);
        let (mut step, now_ns) = (Step { next, ..Step::default() }, self.clock.read_ns(cx.now));
        let (mut killed, mut last_chunk) = (Vec::new(), 0);
        for place in places {
            // A step ends early once it has a lot to do or to say.
            if step.matched.min(purpose.most_flows() as u32) >= MOST_PER_STEP && last_chunk != place.chunk() {
                step.next = Some(place.chunk() as u32);
                break;
            }
            (step.records, last_chunk) = (step.records + 1, place.chunk());
            let record = self.table.get(place);
            // A flow that is past its timeout still passes the packets that were waiting for it.
            let is_selected = |selector: Selector| {
                let ends = cx.policy.ends(&record.flow, self.aliases());
                selector.selects(&ends, !record.flow.kind.is_nat(), record.flow.inside())
                    && only.is_none_or(|ports| ports.used_by(&ends, !record.flow.kind.is_nat()).is_some())
                    && self.is_open(place, now_ns, cx)
            };
            let is_there = || !record.deadline.has_passed(now_ns) || self.is_open(place, now_ns, cx);
            match purpose {
                Purpose::Find(wanted) if is_wanted(record, self.aliases(), wanted) && is_there() => {}
                Purpose::List(selector, _) if is_selected(selector) => {}
                Purpose::Kill(selector) if is_selected(selector) => killed.push(place),
                Purpose::CheckPorts => {
                    step.conflicts.extend(self.check_port(place, &cx.policy.pool));
                    continue;
                }
                _ => continue,
            }
            step.matched += 1;
            if step.flows.len() < purpose.most_flows() {
                step.flows.push(describe(record, self.aliases(), now_ns, cx));
            }
        }
        killed.into_iter().for_each(|place| self.end(place, Cause::Killed, now_ns, cx));
        step
    }

    /// Takes one step of a listing, begun `from` 0, of the open flows that have public ports. Gives where to go on too.
    pub fn list_ports(&self, from: u32, cx: &Context) -> (Vec<Ends>, Option<u32>) {
        let (places, next) = self.table.places(from, CHECK_CHUNKS);
        let records = places.map(|place| self.table.get(place));
        let with_ports = records.filter(|record| record.flow.kind.is_nat() && !record.is_closed());
        (with_ports.map(|record| cx.policy.ends(&record.flow, self.aliases())).collect(), next)
    }

    /// Takes one step of a search, begun `from` 0, for what still has a longer timeout than a new UDP flow or echo would
    /// get, or a port or a backend that a successor would take too early. Gives where to go on, unless there is nothing. It does not go past what it finds.
    pub fn seek_lowered_timeouts(&self, from: u32, cx: &Context) -> Option<u32> {
        let (idle, now_ns) = (&cx.policy.waits.idle, self.clock.read_ns(cx.now));
        let due_ns = |class| self.notes_due_ns(class, now_ns, cx.lag, cx);
        // A successor would guard streams for two of the present timeouts.
        let guarded_ns = now_ns + 2 * idle[Class::Udp as usize].max(idle[Class::DnsNtp as usize]).as_ns();
        if self.quarantine.allows_for_longer(idle, due_ns)
            || self.quarantine.guards_for_longer(idle, guarded_ns)
            || self.ports.expects_some_stream(guarded_ns, &cx.policy)
            || self.quarantine.holds_down_successors_port(due_ns(Class::Udp))
        {
            return Some(from);
        }
        let (mut places, next) = self.table.places(from, SEARCH_CHUNKS);
        let is_longer = |record: &Record| {
            let class = record.flow.client_key().class();
            class != Class::Tcp && { record.timeout }
                > record.idle_timeout(record.flow.kind.protocol(), &cx.policy.waits)
                || would_surprise_successor(&record.flow, self.aliases(), self.id, self.deaths, &cx.policy)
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
                Some(Conflict::ForeignPort { slot, flow: flow.ends(self.aliases()), belongs_to })
            }
            _ if holder == Some(place) => None,
            _ => {
                let other = holder.map(|holder| self.table.get(holder).flow.ends(self.aliases()));
                Some(Conflict::SharedPort { slot, flow: flow.ends(self.aliases()), other })
            }
        }
    }
}

impl Policy {
    /// The slot whose owner tells the NAT log about this port, which need not be one of the pool's.
    pub fn slot_that_lists(&self, port: SocketAddrV4) -> SlotId {
        self.pool.locate(port).map_or_else(|| self.slot_of_client(port.into(), None), |(slot, _)| slot)
    }
}

fn is_wanted(record: &Record, aliases: &Aliases, Wanted { address, remote }: Wanted) -> bool {
    let ends = record.flow.ends(aliases);
    let all = [ends.client, ends.server, ends.mapping];
    (all.contains(&address) || address == aliases.real(record.flow.client_at_backend()))
        && remote.is_none_or(|remote| all.contains(&remote))
}

fn describe(record: &Record, aliases: &Aliases, now_ns: u64, cx: &Context) -> FlowState {
    let kind = record.flow.kind;
    FlowState {
        ends: cx.policy.ends(&record.flow, aliases),
        balanced: !kind.is_nat(),
        phase: (kind.protocol() == Protocol::Tcp).then(|| record.tcp.phase()),
        expires_in_ms: Duration::from_nanos(record.deadline.as_ns().saturating_sub(now_ns)).as_millis()
            as u64,
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::{ConfigFile, Time};

    use super::*;
    use crate::Start;
    use crate::key::{Kind, Tuple};
    use crate::record::Flow;

    /// No packet and no patch can bring this about, so the records are put in by hand.
    #[test]
    fn a_check_finds_two_flows_on_one_port_however_far_apart_they_are() {
        let mut cx = Context::new(Policy::new(&ConfigFile::default().resolve([1, 2]).unwrap()), [0; 32]);
        let (id, pool) = (SlotId(0), cx.policy.pool.clone());
        let mut slot = Slot::new(id, Start::Fresh, &cx.policy, Time::ZERO);
        let flow = |client, port| {
            let source = SocketAddrV4::new([10, 0, 0, 1].into(), client);
            let opening = Tuple { source, destination: "192.0.2.1:53".parse().unwrap() };
            Flow::new(Kind::NatUdp, opening, pool.offer(id, crate::pool::Among::Shared, port).unwrap())
        };
        let mut check = |slot: &mut Slot| {
            let mut walk = |from| slot.walk(from, Purpose::CheckPorts, &mut cx);
            let steps: Vec<_> =
                std::iter::successors(Some(walk(0)), |last| last.next.map(&mut walk)).collect();
            assert!(steps.len() > 1);
            steps.into_iter().flat_map(|step| step.conflicts).collect::<Vec<_>>()
        };
        for number in 0..900 {
            slot.table.insert(&Record::new(flow(number, number.into()), Default::default()));
        }
        assert_eq!(check(&mut slot), []);

        slot.table.insert(&Record::new(flow(5000, 7), Default::default()));
        let [Conflict::SharedPort { flow, other: Some(other), .. }] = check(&mut slot)[..] else { panic!() };
        assert!(flow.mapping == other.mapping && flow.client.port() + other.client.port() == 5007);
    }

    #[test]
    fn a_listing_has_each_flow_with_a_port_once() {
        let cx = Context::new(Policy::new(&ConfigFile::default().resolve([1, 2]).unwrap()), [0; 32]);
        let mut slot = Slot::new(SlotId(0), Start::Fresh, &cx.policy, Time::ZERO);
        for number in 0..900 {
            let source = SocketAddrV4::new([10, 0, 0, 1].into(), number);
            let opening = Tuple { source, destination: "192.0.2.1:53".parse().unwrap() };
            let port = cx.policy.pool.offer(SlotId(0), crate::pool::Among::Shared, number.into()).unwrap();
            slot.table.insert(&Record::new(Flow::new(Kind::NatUdp, opening, port), Default::default()));
        }
        let (first, next) = slot.list_ports(0, &cx);
        let (rest, end) = slot.list_ports(next.unwrap(), &cx);
        let mut clients: Vec<_> = first.iter().chain(&rest).map(|flow| flow.client.port()).collect();
        clients.sort_unstable();
        assert_eq!((clients, end), (Vec::from_iter(0..900), None));
    }
}
