//! All that was seen of one run. [`run`](crate::run) makes it, and [`judge`](crate::judge) needs nothing else.

use std::collections::BTreeSet;
use std::time::Duration;

use ferry_node::local::Process;
use ferry_wire::api::{InstanceStatus, OperationId};
use ferry_wire::event::Event;
use ferry_wire::{Config, InstanceId, NodeId, Time, WorkerId};
use serde::{Deserialize, Serialize};

use crate::check::Span;
use crate::hooks::protocol::{Busy, Impairment};
use crate::scenario::Scenario;
use crate::series::Series;
use crate::traffic::Outcome;

#[derive(Clone, Debug)]
pub struct Recording {
    pub scenario: Scenario,
    pub config: Config,
    /// When traffic was measured. Steps count their times from its beginning.
    pub measured: Span,
    pub trace: Trace,
    pub steps: Steps,
    pub faults: Vec<Fault>,
    pub censuses: Vec<Census>,
    pub usage: Vec<Usage>,
    /// The bytes that all the instances had in memory.
    pub memory: Series,
    pub traffic: Outcome,
    /// None on one machine. Every time in the recording is by the director's clock.
    pub hosts: Vec<Host>,
}

impl Recording {
    /// The most by which the time between an event of one process and an event of the other can be wrong,
    /// around this moment.
    pub fn clock_error(&self, one: Process, other: Process, at: Time) -> Duration {
        let has_just_one = |host: &&Host| host.processes.contains(&one) != host.processes.contains(&other);
        self.hosts.iter().filter(has_just_one).map(|host| host.clock_error_at(at)).sum()
    }
}

/// One of many hosts, as the director's probes found it.
#[derive(Clone, Debug)]
pub struct Host {
    pub name: String,
    pub processes: BTreeSet<Process>,
    /// The most by which the time of one of its events can be wrong, while it answers.
    pub clock_error: Duration,
    pub slowest_echo: Span,
    /// Outages apart.
    pub probes_lost: u64,
    /// The share of its processor time that was not idle, if it lived to say so.
    pub busy: Option<f64>,
    /// In order. They are among the recording's faults too.
    pub outages: Vec<(Outage, Span)>,
}

impl Host {
    /// Two clocks are taken to drift apart by at most one part in this many, the most that NTP will slew one.
    pub const DRIFT_ONE_IN: u32 = 2000;

    fn clock_error_at(&self, at: Time) -> Duration {
        let cuts =
            self.outages.iter().filter(|&&(outage, span)| outage == Outage::Partition && span.includes(at));
        let unchecked: Duration = cuts.map(|(_, span)| (at - span.first).min(span.last - at)).sum();
        self.clock_error + unchecked / Self::DRIFT_ONE_IN
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outage {
    PowerLoss,
    Partition,
}

/// What the nodes said of themselves.
#[derive(Clone, Debug, Default)]
pub struct Trace {
    /// In order for each node, and in no order between them.
    pub events: Vec<(Time, NodeId, Event)>,
    /// The last counters of each node of each process that ever ran: name, reason and value.
    pub counters: Vec<(NodeId, Counters)>,
    /// How many flows each worker said that it had in memory, about once a second.
    pub flows_in_memory: Vec<(Time, WorkerId, u64)>,
    /// In order for each worker. Stretches in which it did little, and nothing for a move, are missing.
    pub busy: Vec<(WorkerId, Busy)>,
    /// Processor time that went on polling, and when the runner heard of it. The scheduler's is of no node's process.
    pub polling: Vec<(Time, Option<Process>, Duration)>,
}

pub type Counters = Vec<(String, Option<String>, u64)>;

/// What became of the scenario's steps.
#[derive(Clone, Debug, Default)]
pub struct Steps {
    /// Indexes of steps, in the order in which they took effect.
    pub fired: Vec<(usize, Time)>,
    pub requests: Vec<Request>,
    /// The steps that stopped and started instances or switches, each from its beginning until it was over.
    pub upkeep: Vec<(usize, Span)>,
    /// What kept the scenario from running as written, such as a crash. Each fails the run.
    pub troubles: Vec<String>,
}

/// An operation that a step asked for, or that the tier's autoscaler began.
#[derive(Clone, Debug)]
pub struct Request {
    /// None for the autoscaler's.
    pub step: Option<usize>,
    /// From the command until the runner knew that it was over.
    pub span: Span,
    pub drained: Option<InstanceId>,
    /// The operation that began, or why none did. None if no leader ever answered.
    pub answer: Option<Result<OperationId, String>>,
    /// How many flows the endpoints had open in each slot when it was over.
    pub flows_by_slot: Vec<u64>,
}

impl Request {
    pub fn verb(&self, scenario: &Scenario) -> &'static str {
        self.step.map_or("autoscale", |step| scenario.steps[step].action.verb())
    }
}

/// Something that a step did to the tier. One that was never undone lasts until [`Time::NEVER`].
#[derive(Clone, Debug)]
pub struct Fault {
    pub harm: Harm,
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Harm {
    Killed(Process),
    Frozen(Process),
    Links(Links),
    /// An instance's packets take up to this much longer to reach their next hops.
    Detour {
        from: Process,
        longest: Duration,
    },
}

/// The links between two sets of processes.
#[derive(Clone, Debug, PartialEq)]
pub struct Links {
    pub near: BTreeSet<Process>,
    pub far: BTreeSet<Process>,
    /// Whether only what the near ones send is impaired.
    pub one_way: bool,
    pub how: Impairment,
}

impl Links {
    /// Those to whom what this process sends is impaired.
    pub fn receivers(&self, from: Process) -> BTreeSet<Process> {
        let outwards = self.near.contains(&from).then_some(&self.far);
        let inwards = self.far.contains(&from).then_some(&self.near);
        outwards.into_iter().chain(inwards).flatten().copied().filter(|&to| self.carry(from, to)).collect()
    }

    fn carry(&self, from: Process, to: Process) -> bool {
        let outwards = |from, to| self.near.contains(&from) && self.far.contains(&to);
        from != to && (outwards(from, to) || !self.one_way && outwards(to, from))
    }

    /// Whether either direction between the two is impaired.
    pub fn join(&self, one: Process, other: Process) -> bool {
        self.carry(one, other) || self.carry(other, one)
    }

    pub fn cut(&self, one: Process, other: Process) -> bool {
        self.how.is_cut() && self.join(one, other)
    }
}

/// The leader's view of the instances at one moment.
#[derive(Clone, Debug)]
pub struct Census {
    pub at: Time,
    pub instances: Vec<InstanceStatus>,
    /// The share of the public ports that is taken.
    pub pool_use: f64,
}

/// What one process cost, as the operating system counts it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub process: Process,
    /// User and kernel time, while traffic was measured.
    pub cpu: Duration,
    pub peak_rss_bytes: u64,
}
