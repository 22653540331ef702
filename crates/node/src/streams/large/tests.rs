use ferry_wire::table::RoutingTable;
use ferry_wire::{Config, ConfigFile, NodeId, SwitchId, Time};

use super::*;
use crate::keys::Role;
use crate::streams::frame::Hello;
use crate::streams::tests::Coordinator;

/// A coordinator, and more switches than it sends large messages to at once.
struct Bench {
    leader: Coordinator,
    switches: Vec<Streams>,
    /// The version of each table that each switch has read, and None for each other order.
    read: Vec<Vec<Option<Version>>>,
}

impl Bench {
    fn new() -> Self {
        let leader = Coordinator::start();
        let switches =
            Vec::from_iter(nodes().map(|node| leader.caller(Hello::new(node, None), Role::Switch)));
        let mut bench = Self { leader, read: vec![Vec::new(); switches.len()], switches };
        bench.run_until(|it| it.leader.streams.links.len() == it.switches.len());
        bench
    }

    fn send(&mut self, order: &Order) {
        let messages = nodes().map(|to| (to, None, Message::Order(Identity::default(), order.clone())));
        self.leader.streams.send(messages, |_| 1500);
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let began = Instant::now();
        while !is_done(self) {
            assert!(began.elapsed() < Duration::from_secs(60), "it is stuck at {:?}", self.read);
            self.leader.streams.receive(Time::NEVER, |_, _| {}).unwrap();
            for (switch, read) in self.switches.iter_mut().zip(&mut self.read) {
                let note = |_, message| read.push(content(&message).map(|(_, _, version, _)| version));
                switch.receive(Time::NEVER, note).unwrap();
            }
        }
    }
}

fn nodes() -> impl Iterator<Item = NodeId> {
    (0..AT_ONCE as u16 + 2).map(|id| NodeId::Switch(SwitchId(id)))
}

/// It has some megabytes, which is more than the sockets hold.
fn table(version: Version) -> Order {
    let config = Config { slots: 1 << 18, ..ConfigFile::default().resolve([1, 2]).unwrap() };
    Order::RoutingTable(RoutingTable { version, ..RoutingTable::new(0, config) }.into())
}

#[test]
fn requests_for_a_table_that_is_on_its_way_draw_no_more_copies() {
    let mut bench = Bench::new();
    (1..=3).for_each(|version| bench.send(&table(version)));
    bench.send(&Order::Introduce);
    let copies =
        bench.leader.streams.large.frames.iter().filter(|(_, frame)| frame.strong_count() > 0).count();
    bench.run_until(|it| it.read.iter().all(|read| read.last() == Some(&None)));

    let (first, waited) = bench.read.split_at(AT_ONCE);
    assert!(first.iter().all(|read| *read == [Some(1), None]), "{first:?}");
    assert!(waited.iter().all(|read| *read == [Some(3), None]), "{waited:?}");
    assert_eq!(copies, 1);
}

#[test]
fn a_node_that_dies_gives_up_its_turn() {
    let mut bench = Bench::new();
    bench.send(&table(1));
    bench.switches.drain(..AT_ONCE);
    bench.read.drain(..AT_ONCE);
    bench.run_until(|it| it.read.iter().all(|read| *read == [Some(1)]));
}
