//! Whom a switch gives a lease, and what it says of them once they are fenced.

use std::time::Duration;

use ferry_protocol::{ClusterState, Machine, Outbox, Switch};
use ferry_wire::datagram::{HEADER_BYTES, Header, Renewal, Standing, read_value};
use ferry_wire::log::Record;
use ferry_wire::message::{Fence, Message, News, Order, Report};
use ferry_wire::table::Applicant;
use ferry_wire::{ConfigFile, CoordinatorId, NodeId, Owner, SwitchId, Time, WorkerId};

const SECOND: Duration = Duration::from_secs(1);

/// A switch, and a worker that has joined since the switch's table.
struct Bench {
    cluster: ClusterState,
    switch: Switch,
    applicant: Applicant,
    worker: Owner,
    now: Time,
}

impl Bench {
    fn new() -> Self {
        let address = "127.0.0.1:1".parse().unwrap();
        let applicant =
            Applicant { nonce: 0, process: 0, address, threads: 1, formats: ferry_flows::FORMATS };
        let cluster = ClusterState::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        let switch = Switch::new(SwitchId(0), applicant, 1);
        let mut bench = Self { cluster, switch, applicant, worker: Owner::default(), now: Time::ZERO };
        bench.cluster.apply(&Record::Joined { node: NodeId::Switch(SwitchId(0)), applicant }, 0);
        // Another switch votes, so that this one is free to leave.
        bench.cluster.apply(&Record::VotersProposed { switches: [SwitchId(1)].into() }, 0);
        bench.cluster.apply(&Record::VotersAdopted, 0);
        bench.send_table();
        bench.cluster.apply(&Record::Joined { node: NodeId::Worker(WorkerId(0)), applicant }, 0);
        bench.worker = bench.cluster.table.workers().next().unwrap().0;
        bench
    }

    /// What the switch sends, a second after its last input.
    fn turn(&mut self, input: impl FnOnce(&mut Switch, Time)) -> Outbox {
        let mut out = Outbox::default();
        self.now = self.now + SECOND;
        input(&mut self.switch, self.now);
        self.switch.poll(self.now, &mut out);
        while let Some(save) = out.saves.pop() {
            self.switch.handle_saved(self.now, &save);
            self.switch.poll(self.now, &mut out);
        }
        out
    }

    fn send_table(&mut self) -> Outbox {
        let order = Message::Order(
            self.cluster.table.identity,
            Order::RoutingTable(Box::new(self.cluster.table.clone())),
        );
        self.turn(|switch, now| switch.handle_message(now, NodeId::Coordinator(CoordinatorId(0)), order))
    }

    /// Whether the request that the worker made in this second is granted.
    fn ask(&mut self, second: u32) -> bool {
        let (at, worker, mut ask) = (Time::ZERO + SECOND * second, self.worker.into(), Vec::new());
        let asker = (
            self.cluster.table.version,
            self.applicant.address,
            ferry_wire::Epoch(0),
            Standing::default(),
            Duration::MAX,
            Time::ZERO,
        );
        Header::Ask { at, leased: true, releases: 0, admit: None }.write_with(&asker, &mut ask);
        let out = self.turn(|switch, now| switch.handle_datagram(now, worker, &ask));
        out.datagrams.iter().any(|(to, answer)| {
            to == (worker, asker.1)
                && Header::read(answer).unwrap().0 == Header::Lease { asked_at: at }
                && read_value::<Renewal>(&answer[HEADER_BYTES..]).unwrap().waited.any.is_zero()
        })
    }

    /// Returns what the switch reports of the fence.
    fn fence(&mut self) -> Option<Fence> {
        self.cluster.apply(&Record::Fenced { owner: self.worker }, 0);
        self.send_table().messages.into_iter().find_map(|(.., message)| match message {
            Message::Report(_, Report::Member(_, News::Switch { mut fences, .. })) => fences.pop(),
            _ => None,
        })
    }
}

#[test]
fn a_worker_that_is_too_new_for_the_table_is_renewed_until_the_table_has_its_fence() {
    let mut bench = Bench::new();
    assert!(bench.ask(1));
    assert!(bench.fence().is_none(), "with no age given, the leader waits a whole lease");
    assert!(!bench.ask(2));
}

#[test]
fn a_switch_that_has_said_that_it_is_done_renews_nobody() {
    let mut bench = Bench::new();
    assert!(bench.ask(1));
    bench.turn(|switch, now| switch.leave(now, Some(Duration::ZERO)));
    assert!(!bench.ask(2));
}

/// Each turn takes a second. A VXLAN network floods ARP and the like to every switch, wherever the routes lead.
#[test]
fn a_switch_serves_for_the_routers_hold_time_whether_or_not_anything_comes() {
    for has_chatter in [false, true] {
        let mut bench = Bench::new();
        let peer = bench.applicant.address;
        bench.turn(|switch, now| switch.leave(now, None));
        for second in 1..=31 {
            bench.turn(|switch, now| {
                (0..u8::from(has_chatter)).for_each(|_| switch.handle_edge(now, now, peer, b"chatter"))
            });
            assert!(second < 31 || bench.ask(1), "it has stopped too soon");
        }
        bench.turn(|_, _| {});
        assert!(!bench.ask(2), "it is not done");
    }
}

#[test]
fn such_a_renewal_is_dated_when_the_worker_was_listed() {
    let mut bench = Bench::new();
    assert!(bench.ask(1));
    bench.send_table();
    assert_eq!(bench.fence().unwrap().unrenewed_for, SECOND);
    assert!(!bench.ask(2));
}
