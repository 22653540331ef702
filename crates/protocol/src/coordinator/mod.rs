//! A coordinator: follows the log and listens to the tier, and if it leads, orders and records every step.

mod autoscale;
mod course;
mod departures;
mod expiry;
mod feed;
mod fleet;
mod health;
mod leader;
pub(crate) mod ledger;
mod paths;
mod receipts;
mod replica;
mod requests;
mod restore;
mod rollout;
mod view;
mod voters;
pub(crate) mod watch;

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use ferry_wire::api::{Request, Response};
use ferry_wire::event::Event;
use ferry_wire::log::{Record, Reply};
use ferry_wire::message::{Message, Report};
use ferry_wire::view::Overview;
use ferry_wire::{Config, CoordinatorId, Identity, NodeId, Peer, Time};

pub use self::health::Probe;
use self::leader::{Leader, Office};
pub use self::ledger::Ledger;
use self::replica::{Learned, Replica};
use self::watch::Watch;
use crate::{Counter, Machine, Outbox};

pub struct Coordinator {
    /// What this coordinator writes first, if it finds the log empty.
    founding: Record,
    /// The wall clock at one reading of the monotonic one.
    started: (Time, u64),
    replica: Replica,
    watch: Watch,
    leader: Option<Leader>,
    events: Vec<(Time, Event)>,
    responses: Vec<(u64, Response)>,
    queries: Vec<(NodeId, Message)>,
}

impl Coordinator {
    /// `seed` must be random, and new for each process.
    pub fn new(id: CoordinatorId, founding: Config, seed: u64, now: Time, unix_us: u64) -> Self {
        Self {
            founding: Record::Founded { tier: seed, config: Box::new(founding) },
            started: (now, unix_us),
            replica: Replica::new(id, seed, now),
            watch: Watch::default(),
            leader: None,
            events: Vec::new(),
            responses: Vec::new(),
            queries: Vec::new(),
        }
    }

    /// The state of the log, as far as this coordinator has read it.
    pub fn ledger(&self) -> Option<&Ledger> {
        self.replica.ledger.as_ref()
    }

    fn identity(&self) -> Identity {
        self.ledger().map(|ledger| ledger.table.identity).unwrap_or_default()
    }

    pub fn handle_log(&mut self, now: Time, reply: Reply) {
        match self.replica.handle_reply(now, reply, &mut self.events) {
            Learned::Nothing => {}
            Learned::Elected(earlier_writes_by) => {
                self.leader = Some(Leader::default());
                self.watch.expiry.note_election(now, earlier_writes_by);
                self.events.push((now, Event::Leading { term: self.replica.head().term }));
            }
            Learned::Committed(records) => {
                if let Some((leader, mut office)) = self.in_office(now) {
                    leader.handle_commit(&mut office, &records);
                }
            }
            Learned::Deposed => {
                self.leader.take().iter_mut().for_each(|leader| leader.drop_requests(&mut self.responses));
                self.events.push((now, Event::Deposed));
            }
        }
    }

    /// The answer appears in the outbox, under `token`.
    pub fn handle_request(&mut self, now: Time, token: u64, request: Request) {
        if let Request::Query(worker, query) = request {
            return self
                .queries
                .push((NodeId::Worker(worker), Message::Query(self.identity(), token, query)));
        }
        match self.in_office(now) {
            Some((leader, mut office)) => leader.queue_request(&mut office, token, request),
            None => self.responses.push((token, Response::NotLeading(self.replica.other_leader(now)))),
        }
    }

    /// The tier as its leader sees it, or else who leads. It is for metrics, and does not wait for the
    /// log, so it can come from a leader that has just been replaced.
    pub fn overview(&mut self, now: Time) -> Result<Box<Overview>, Option<CoordinatorId>> {
        let other = self.replica.other_leader(now);
        let (leader, office) = self.in_office(now).ok_or(other)?;
        Ok(Box::new(view::overview(&office, leader.course.as_ref())))
    }

    fn unix_us(&self, now: Time) -> u64 {
        self.started.1 + (now - self.started.0).as_micros() as u64
    }

    /// The configuration in force, if this coordinator leads and so is the one to probe the backends.
    pub fn config_to_probe(&self) -> Option<&Config> {
        self.leader.as_ref().and(self.ledger()).map(|ledger| &ledger.table.config)
    }

    /// Takes one probe of each of [`Config::checked_backends`].
    pub fn handle_probes(&mut self, now: Time, round: &BTreeMap<SocketAddrV4, Probe>) {
        if let Some((leader, office)) = self.in_office(now) {
            leader.health.handle_round(round, &office.ledger.table);
        }
    }

    fn in_office(&mut self, now: Time) -> Option<(&mut Leader, Office<'_>)> {
        let unix_us = self.unix_us(now);
        let Self { replica, watch, leader, events, responses, .. } = self;
        let ledger = replica.ledger.as_ref().filter(|_| replica.is_sure(now))?;
        Some((
            leader.as_mut()?,
            Office { now, unix_us, head: replica.head(), ledger, watch, events, responses },
        ))
    }

    fn write(&mut self, now: Time) {
        let records = match self.in_office(now) {
            Some((leader, mut office)) => leader.decide(&mut office),
            None => self.replica.ledger.is_none().then(|| self.founding.clone()).into_iter().collect(),
        };
        let is_needed = !records.is_empty() || self.leader.as_ref().is_some_and(Leader::needs_a_write);
        if is_needed || self.replica.beat_is_due(now) {
            self.leader.iter_mut().for_each(|leader| leader.begin_write(now));
            self.replica.write(now, self.unix_us(now), records);
        }
    }
}

impl Machine for Coordinator {
    fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        match message {
            Message::Report(_, Report::Join(applicant, version)) => {
                if let Some((leader, office)) = self.in_office(now) {
                    leader.handle_join(&office, from, applicant, version);
                }
            }
            Message::Report(of, Report::Member(..)) if of != self.identity() => {}
            Message::Report(_, Report::Member(incarnation, news)) => {
                let from = Peer { node: from, incarnation };
                if let Some(ledger) =
                    self.replica.ledger.as_ref().filter(|ledger| ledger.table.member(from).is_some())
                {
                    self.watch.handle_news(now, from, &news, ledger);
                }
                if let Some((leader, mut office)) = self.in_office(now) {
                    leader.handle_news(&mut office, from, &news);
                }
            }
            Message::Answer(token, answer) => self.responses.push((token, Response::Answer(answer))),
            Message::Order(..) | Message::Transfer { .. } | Message::Query(..) => {}
        }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        let mut wake =
            self.replica.ledger.as_ref().map_or(Time::NEVER, |ledger| self.watch.poll(now, ledger));
        // Switches that do not hear the leader are of no more use to it than if it did not hear them.
        let unheard = self.leader.is_some()
            && self.ledger().is_some_and(|ledger| self.watch.expiry.is_stuck(now, ledger));
        self.replica.note_hearing(now, self.watch.hears_switches && !unheard);
        if let Some((leader, office)) = self.in_office(now) {
            wake = wake.min(leader.poll(&office));
            let identity = office.ledger.table.identity;
            out.messages.extend(
                leader.feed.orders.drain(..).map(|(to, order)| (to, None, Message::Order(identity, order))),
            );
        } else if let Some(leader) = &mut self.leader {
            leader.drop_requests(&mut self.responses);
        }
        if self.replica.can_write() {
            self.write(now);
        }
        let (request, log_wake) = self.replica.poll(now);
        out.log = request.or(out.log.take());
        out.messages.extend(self.queries.drain(..).map(|(to, query)| (to, None, query)));
        out.events.append(&mut self.events);
        out.responses.append(&mut self.responses);
        wake.min(log_wake)
    }

    fn counters(&self) -> Vec<Counter> {
        let gauge = |name, read: fn(&Ledger) -> u64| Counter::new(name, self.ledger().map_or(0, read));
        vec![
            Counter::new("leading", self.leader.is_some().into()),
            Counter::new("term", self.replica.head().term),
            Counter::new("log_index", self.replica.head().index),
            gauge("table_version", |ledger| ledger.table.version),
            gauge("open_moves", |ledger| ledger.moves.len() as u64),
            gauge("leaving_workers", |ledger| ledger.leaving.len() as u64),
            gauge("backends_down", |ledger| ledger.table.down.len() as u64),
            gauge("unbound_peers", |ledger| ledger.table.config.edge.unbound_peers().count() as u64),
            gauge("configuration_pending", |ledger| ledger.rollout.is_some().into()),
            gauge("fenced_workers", |ledger| ledger.fenced.len() as u64),
        ]
    }
}
