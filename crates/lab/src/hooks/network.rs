//! A bad network, played inside the node: it drops, doubles and holds back what passes.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::time::Duration;

use ferry_node::local::Process;
use ferry_protocol::ring::Memory;
use ferry_wire::message::Message;
use ferry_wire::{NodeId, Time};
use foldhash::quality::FixedState;
use rand::prelude::*;

use super::protocol::{Faults, Impairment};

/// The most losses of one segment that are played. Each doubles the stall.
const RETRANSMISSIONS: u32 = 4;
/// Longer than a switch lingers, so that a reordered datagram can really be overtaken.
const REORDER_DELAY: Duration = Duration::from_millis(10);
/// Each line drops what comes beyond this many, as a real link would.
const LINE_ITEMS: usize = 1 << 16;

type Addressed = (NodeId, Option<SocketAddr>, Message);

pub(super) struct Network {
    node: NodeId,
    seed: Option<u64>,
    random: SmallRng,
    links: BTreeMap<Process, Impairment>,
    update_lag: (Duration, Duration),
    datagrams: Line<(SocketAddr, Vec<u8>)>,
    messages: Line<Addressed>,
    /// When the latest message to each peer is due: none after it may overtake it.
    last_due: BTreeMap<NodeId, Time>,
    orders: Line<(NodeId, Message)>,
    /// This node's end of each of its rings.
    rings: BTreeMap<NodeId, Memory>,
}

impl Network {
    pub(super) fn new(node: NodeId) -> Self {
        Self {
            node,
            seed: None,
            random: SmallRng::seed_from_u64(0),
            links: BTreeMap::new(),
            update_lag: Default::default(),
            datagrams: Line::new(),
            messages: Line::new(),
            last_due: BTreeMap::new(),
            orders: Line::new(),
            rings: BTreeMap::new(),
        }
    }

    pub(super) fn set_faults(&mut self, faults: &Faults) {
        if self.seed.replace(faults.seed) != Some(faults.seed) {
            self.random = SmallRng::seed_from_u64(FixedState::with_seed(faults.seed).hash_one(self.node));
        }
        self.links = faults.links.iter().copied().collect();
        self.update_lag = faults.update_lag;
        std::mem::take(&mut self.rings).into_iter().for_each(|(with, own)| self.share(with, own));
    }

    /// Shared memory cannot lose or delay a packet. So a ring on a bad link is closed, and its packets go by datagram.
    pub fn share(&mut self, with: NodeId, own: Memory) {
        if self.impairs(with) {
            own.close();
        } else {
            self.rings.insert(with, own);
        }
    }

    /// When something that is held back is due.
    pub fn deadline(&self) -> Time {
        self.datagrams.first_due().min(self.messages.first_due()).min(self.orders.first_due())
    }

    pub fn impairs(&self, to: NodeId) -> bool {
        self.links.contains_key(&to.into())
    }

    /// Whether a sealed datagram goes out untouched. If not, it is lost or comes from [`Self::due_datagrams`].
    pub fn passes(&mut self, now: Time, to: NodeId, address: SocketAddr, parts: [&[u8]; 2]) -> bool {
        let Some(&link) = self.links.get(&to.into()) else { return true };
        if !self.chance(link.loss) {
            for _ in 0..=u8::from(self.chance(link.duplicate)) {
                let overtaken = if self.chance(link.reorder) { REORDER_DELAY } else { Duration::ZERO };
                self.datagrams.push(now + link.delay + overtaken, (address, parts.concat()));
            }
        }
        false
    }

    pub fn due_datagrams(&mut self, now: Time) -> Vec<(SocketAddr, Vec<u8>)> {
        std::iter::from_fn(|| self.datagrams.pop(now)).collect()
    }

    /// Replaces the messages that the node wants to send with those that get through by now.
    pub fn impair_messages(&mut self, now: Time, messages: &mut Vec<Addressed>) {
        if self.links.is_empty() && self.messages.first_due() == Time::NEVER {
            return;
        }
        for message in messages.drain(..) {
            let link = self.links.get(&message.0.into()).copied().unwrap_or_default();
            if !link.is_cut() {
                let losses = (0..RETRANSMISSIONS).take_while(|_| self.chance(link.loss)).count();
                let due = self.last_due.entry(message.0).or_default();
                *due = (now + link.delay + Impairment::RETRANSMISSION * ((1 << losses) - 1)).max(*due);
                self.messages.push(*due, message);
            }
        }
        messages.extend(std::iter::from_fn(|| self.messages.pop(now)));
    }

    /// Takes a message that has come. The node hears it through [`Self::next_heard`], a switch maybe late.
    pub fn hear(&mut self, now: Time, from: NodeId, message: Message) {
        let (least, most) =
            if matches!(self.node, NodeId::Switch(_)) { self.update_lag } else { Default::default() };
        let lag = self.random.random_range(least..=most.max(least));
        self.orders.push((now + lag).max(self.orders.last_due()), (from, message));
    }

    pub fn next_heard(&mut self, now: Time) -> Option<(NodeId, Message)> {
        self.orders.pop(now)
    }

    fn chance(&mut self, share: f64) -> bool {
        self.random.random::<f64>() < share
    }
}

/// Things that are due at some time. Those due together keep their order.
struct Line<T> {
    items: BTreeMap<(Time, u64), T>,
    pushed: u64,
}

impl<T> Line<T> {
    fn new() -> Self {
        Self { items: BTreeMap::new(), pushed: 0 }
    }

    fn push(&mut self, due: Time, item: T) {
        if self.items.len() < LINE_ITEMS {
            self.pushed += 1;
            self.items.insert((due, self.pushed), item);
        }
    }

    fn pop(&mut self, now: Time) -> Option<T> {
        self.items.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }

    fn first_due(&self) -> Time {
        self.items.keys().next().map_or(Time::NEVER, |key| key.0)
    }

    fn last_due(&self) -> Time {
        self.items.keys().next_back().map_or(Time::ZERO, |key| key.0)
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::message::Order;
    use ferry_wire::{CoordinatorId, Epoch, SwitchId, WorkerId};

    use super::*;

    const SWITCH: NodeId = NodeId::Switch(SwitchId(0));
    const WORKER: NodeId = NodeId::Worker(WorkerId(0));
    const COORDINATOR: NodeId = NodeId::Coordinator(CoordinatorId(0));

    fn at_ms(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    fn numbered(number: u32) -> Message {
        Message::Order(Default::default(), Order::Grant(Epoch(number), 0))
    }

    fn impaired_towards_worker(link: Impairment) -> Network {
        let mut network = Network::new(SWITCH);
        network.set_faults(&Faults { links: vec![(WORKER.into(), link)], ..Faults::default() });
        network
    }

    fn send(network: &mut Network, now: Time, to: NodeId, numbers: std::ops::Range<u32>) -> Vec<Message> {
        let mut messages = numbers.map(|number| (to, None, numbered(number))).collect();
        network.impair_messages(now, &mut messages);
        messages.into_iter().map(|(_, _, message)| message).collect()
    }

    #[test]
    fn datagrams_are_lost_doubled_and_overtaken_in_their_shares() {
        let delay = Duration::from_millis(5);
        let mut network =
            impaired_towards_worker(Impairment { loss: 0.2, duplicate: 0.5, reorder: 0.25, delay });
        let address = "127.0.0.1:1".parse().unwrap();
        assert!(network.passes(Time::ZERO, SWITCH, address, [b"a", b"b"]));
        assert!((0..10_000).all(|_| !network.passes(Time::ZERO, WORKER, address, [b"a", b"b"])));
        assert_eq!((network.due_datagrams(at_ms(4)).len(), network.deadline()), (0, at_ms(5)));
        assert!(network.due_datagrams(at_ms(5)).len().abs_diff(9000) < 300);
        assert!(network.due_datagrams(at_ms(15)).len().abs_diff(3000) < 300);
    }

    #[test]
    fn a_partition_drops_messages_and_only_on_its_link() {
        let mut network = impaired_towards_worker(Impairment::CUT);
        assert_eq!(send(&mut network, Time::ZERO, WORKER, 0..9), []);
        assert_eq!(send(&mut network, Time::ZERO, COORDINATOR, 0..1), [numbered(0)]);
        assert_eq!(network.deadline(), Time::NEVER);
    }

    #[test]
    fn loss_stalls_a_stream_and_keeps_its_order_past_the_healing() {
        let mut network = impaired_towards_worker(Impairment { loss: 0.1, ..Impairment::default() });
        let mut arrived = send(&mut network, Time::ZERO, WORKER, 0..100);
        assert!(network.deadline() >= at_ms(200) && arrived.len() < 100);
        network.set_faults(&Faults::default());
        assert_eq!(send(&mut network, at_ms(1), WORKER, 100..101), []);
        arrived.extend(send(&mut network, at_ms(10_000), WORKER, 101..102));
        assert_eq!(arrived, (0..102).map(numbered).collect::<Vec<_>>());
    }

    #[test]
    fn a_lagging_switch_hears_orders_late_and_in_order() {
        let mut network = Network::new(SWITCH);
        let update_lag = (Duration::from_millis(10), Duration::from_millis(20));
        network.set_faults(&Faults { update_lag, ..Faults::default() });
        (0..50).for_each(|number| network.hear(Time::ZERO, COORDINATOR, numbered(number)));
        assert_eq!(network.next_heard(at_ms(9)), None);
        assert!((0..50).all(|number| network.next_heard(at_ms(20)) == Some((COORDINATOR, numbered(number)))));
    }
}
