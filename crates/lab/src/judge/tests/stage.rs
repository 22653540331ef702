//! Writes recordings by hand. Times are in milliseconds from the start of the measured traffic.

use std::ops::RangeInclusive;
use std::time::Duration;

use ferry_node::local::Process;
use ferry_wire::api::{Goal, Outcome};
use ferry_wire::event::Event;
use ferry_wire::log::{Move, Record};
use ferry_wire::table::Version;
use ferry_wire::{
    Config, ConfigFile, CoordinatorId, Epoch, Incarnation, InstanceId, NodeId, Owner, SlotId, SwitchId, Time,
    WorkerId,
};

use crate::check::{Finding, Kind, Sample, Span};
use crate::hooks::protocol::Impairment;
use crate::recording::{Fault, Harm, Host, Links, Recording, Request};
use crate::report::Report;
use crate::scenario::tests::plain_with;
use crate::traffic;

/// Owns slots 0 to 2 at first.
pub const A: Owner = owner(0);
/// Owns slots 3 to 5 at first.
pub const B: Owner = owner(1);
/// A spare.
pub const C: Owner = owner(2);
/// The version of the table after [`Stage::rescale`]'s flips.
pub const FLIPPED: Version = 1030;

pub const fn owner(instance: u16) -> Owner {
    Owner { worker: WorkerId::new(InstanceId(instance), 0), incarnation: Incarnation(1) }
}

pub fn ms(millis: u64) -> Time {
    Time::ZERO + Duration::from_millis(millis)
}

pub fn logs(event: &Event, record: &Record) -> bool {
    matches!(event, Event::Logged { records, .. } if records.contains(record))
}

fn first_slots(owner: Owner) -> Vec<SlotId> {
    (0..3).map(|slot| SlotId(u32::from(owner.worker.instance().0) * 3 + slot)).collect()
}

#[derive(Clone)]
pub struct Stage {
    pub recording: Recording,
}

impl Stage {
    /// A good run in which nothing happens. `more` follows the scenario's `[expect]`.
    pub fn new(more: &str) -> Self {
        let totals = traffic::Totals {
            asked_packets: 20_000,
            offered_packets: 20_000,
            flows_at_start: 1000,
            ..Default::default()
        };
        let mut stage = Self {
            recording: Recording {
                scenario: plain_with(&format!("[expect]\nrescale_within = '2s'\nmax_pause = '50ms'\n{more}")),
                config: Config { slots: 6, switches: 2, ..ConfigFile::default().resolve([1, 2]).unwrap() },
                measured: Span::between(ms(0), ms(20_000)),
                trace: Default::default(),
                steps: Default::default(),
                faults: Vec::new(),
                censuses: Vec::new(),
                usage: Vec::new(),
                memory: Default::default(),
                hosts: Vec::new(),
                traffic: traffic::Outcome { totals, ..Default::default() },
            },
        };
        for owner in [A, B, C] {
            stage.says(
                owner,
                0,
                Event::Joined { identity: Default::default(), incarnation: owner.incarnation },
            );
        }
        let epoch = Epoch(1);
        stage.log(
            1,
            [A, B].map(|successor| Record::Inherited { epoch, successor, slots: first_slots(successor) }),
        );
        for successor in [A, B] {
            stage.says(
                successor,
                1,
                Event::Serving { epoch, slots: first_slots(successor), inherited: true },
            );
        }
        stage
    }

    /// A good run in which C takes slot 0 from A under epoch 2, and slot 3 from B under epoch 3.
    pub fn rescale() -> Self {
        let mut stage = Self::new("[[step]]\nat = '1s'\ndo = 'scale'\nto = 3");
        let span = Span::between(ms(1000), ms(1051));
        stage.recording.steps.fired.push((0, span.first));
        stage.recording.steps.requests.push(Request {
            step: Some(0),
            span,
            drained: None,
            answer: Some(Ok(1)),
            flows_by_slot: vec![1000; 6],
        });
        stage.log(1002, [Record::Began { goal: Goal::Scale(3), instances: 3, key: None }]);
        let moves = [(A, 2), (B, 3)].map(|(source, epoch)| Move {
            epoch: Epoch(epoch),
            source,
            destination: C,
            slots: first_slots(source)[..1].into(),
        });
        stage.log(1004, moves.clone().map(Record::Planned));
        stage.log(1010, moves.clone().map(|of| Record::Granted { epoch: of.epoch }));
        for Move { epoch, source, slots, .. } in moves.clone() {
            stage.says(source, 1020, Event::Held { epoch, slots: slots.clone() });
            stage.says(source, 1021, Event::Released { epoch });
            stage.says(C, 1022, Event::Serving { epoch, slots, inherited: false });
        }
        stage.log(
            FLIPPED,
            moves.map(|of| Record::Flipped { epoch: of.epoch, flows: 100, hold: Default::default() }),
        );
        stage.apply(1040, FLIPPED);
        stage.log(1050, [Record::Ended { operation: 1, outcome: Outcome::Complete, reason: None }]);
        (0..6).for_each(|slot| stage.prompt_packets(slot, 1000));
        stage
    }

    pub fn judge(&self) -> Report {
        crate::judge::judge(&self.recording)
    }

    pub fn says(&mut self, owner: Owner, at: u64, event: Event) {
        self.recording.trace.events.push((ms(at), NodeId::Worker(owner.worker), event));
    }

    /// The time serves as the index and the version too.
    pub fn log(&mut self, at: u64, records: impl Into<Vec<Record>>) {
        let logged = Event::Logged { index: at, version: at, records: records.into() };
        self.recording.trace.events.push((ms(at), NodeId::Coordinator(CoordinatorId(0)), logged));
    }

    fn apply(&mut self, at: u64, version: Version) {
        let applied = |id| (ms(at), NodeId::Switch(SwitchId(id)), Event::Applied { version });
        self.recording.trace.events.extend([0, 1].map(applied));
    }

    pub fn retime(&mut self, which: impl Fn(&Event) -> bool, at: u64) {
        self.recording.trace.events.iter_mut().find(|(.., event)| which(event)).unwrap().0 = ms(at);
    }

    pub fn inherit(&mut self, dead: Owner, successor: Owner, fenced_at: u64, at: u64) {
        let (epoch, slots) = (Epoch(9), first_slots(dead));
        self.log(fenced_at, [Record::Fenced { owner: dead }]);
        self.log(at, [Record::Inherited { epoch, successor, slots: slots.clone() }]);
        self.says(successor, at, Event::Serving { epoch, slots, inherited: true });
        self.apply(at + 10, at);
    }

    pub fn harm(&mut self, harm: Harm, from: u64, until: Option<u64>) {
        self.recording
            .faults
            .push(Fault { harm, span: Span::between(ms(from), until.map_or(Time::NEVER, ms)) });
    }

    pub fn impair(&mut self, one: Process, other: Process, how: Impairment, from: u64, until: u64) {
        self.harm(
            Harm::Links(Links { near: [one].into(), far: [other].into(), one_way: false, how }),
            from,
            Some(until),
        );
    }

    /// In packets that went in at switch 0, of a flow that was open from the start.
    pub fn finds(&mut self, kind: Kind, slot: u32, sent: RangeInclusive<u64>, count: u64) {
        let sent = Span::between(ms(*sent.start()), ms(*sent.end()));
        let finding = Finding {
            kind,
            slot: SlotId(slot),
            switch: SwitchId(0),
            sent,
            count,
            mapped: Span::at(ms(2)),
            protocol: crate::check::Protocol::Udp,
            follows_stray: false,
            was_shed: false,
        };
        self.recording.traffic.findings.listed.push(finding);
    }

    /// The flow of the last finding got its mapping by a packet that went in and came out at these times.
    pub fn mapped(&mut self, within: RangeInclusive<u64>) {
        let finding = self.recording.traffic.findings.listed.last_mut().unwrap();
        finding.mapped = Span::between(ms(*within.start()), ms(*within.end()));
    }

    /// At switch 0.
    pub fn slow_packet(&mut self, slot: u32, at: u64, delay_ms: u64) {
        let (scheduled, delay) = (Span::at(ms(at)), Duration::from_millis(delay_ms));
        let sample = Sample { slot: SlotId(slot), switch: Some(SwitchId(0)), scheduled, delay, count: 1 };
        self.recording.traffic.delays.samples.push(sample);
    }

    /// In the quiet after the rescale.
    pub fn prompt_packets(&mut self, slot: u32, count: u64) {
        let (scheduled, delay) = (Span::between(ms(1051), ms(20_000)), Duration::from_micros(100));
        let sample = Sample { slot: SlotId(slot), switch: None, scheduled, delay, count };
        self.recording.traffic.delays.samples.push(sample);
    }

    /// Puts the owner on a host of its own.
    pub fn host(&mut self, owner: Owner, clock_error_ms: u64) {
        self.recording.hosts.push(Host {
            name: owner.worker.to_string(),
            processes: [owner.into()].into(),
            clock_error: Duration::from_millis(clock_error_ms),
            slowest_echo: Span::at(ms(0)),
            probes_lost: 0,
            busy: None,
            outages: Vec::new(),
        });
    }

    pub fn overflows(&mut self, switch: SwitchId) {
        let drops = ("socket_drops_total".into(), Some("edge".into()), 9);
        self.recording.trace.counters.push((NodeId::Switch(switch), vec![drops]));
    }

    pub fn counts(&mut self, owner: Owner, name: &str, value: u64) {
        self.recording.trace.counters.push((NodeId::Worker(owner.worker), vec![(name.into(), None, value)]));
    }
}
