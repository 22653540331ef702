//! What carries a node's output: datagrams, connections, the way to the log, and the way in from the edge.

use std::time::Duration;

use ferry_wire::datagram::Header;
use ferry_wire::log::{Reply, Request};
use ferry_wire::message::{Message, Order, Report};
use ferry_wire::{NodeId, Peer, Time};

use super::node::{Input, Output};
use super::streams::Stream;
use super::turn::TURN;
use super::{Happening, World};
use crate::check::Promise;
use crate::fault::{Connections, Medium, Site, Storm};
use crate::{Branch, ms, us};

/// How long a store waits before it answers that it does not know.
const LOG_TIMEOUT: Duration = ms(2000);
/// Only a busy node asks for a coalescing delay of this length.
const LONG_DELAY: Duration = ms(1);
const IPV4_UDP_AND_SEAL_BYTES: usize = 20 + 8 + 32;

impl World {
    /// Sends the first `most` of what a node has lined up.
    pub(super) fn send(&mut self, at: usize, most: usize) {
        let id = self.nodes[at].id;
        for _ in 0..most {
            let Some(process) = &mut self.nodes[at].process else { return };
            let Some(output) = process.unsent.pop_front() else { return };
            match (output, process.incarnation) {
                (Output::Egress(path, datagram, charges), _) => {
                    process.machine().handle_sent(&charges);
                    self.send_egress(at, path, datagram)
                }
                (Output::Message(to, message), _) => {
                    self.carry(at, to, Medium::Messages, Input::Message(id, message))
                }
                (Output::Datagram(to, payload), Some(incarnation)) => {
                    let identity = process.identity;
                    if !self.fits(id, to.node, payload.len() + IPV4_UDP_AND_SEAL_BYTES) {
                        continue;
                    }
                    let incarnation =
                        if to == Peer::any_life_of(to.node) { to.incarnation } else { incarnation };
                    let input = Input::Datagram {
                        identity,
                        from: Peer { node: id, incarnation },
                        to: to.incarnation,
                        payload,
                    };
                    self.carry(at, to.node, Medium::Datagrams, input);
                }
                (Output::Datagram(..), None) => {}
                (Output::Ring(offer), _) => self.offer_ring(at, offer),
                (Output::Save(save), _) => self.write_to_disk(at, save),
                (Output::Log(request), _) => self.send_to_log(at, request),
                (Output::Response(token, response), _) => {
                    self.checker.answered(&self.nodes[at], token, &response);
                    self.responses.insert(token, *response);
                }
            }
        }
    }

    fn fits(&mut self, from: NodeId, to: NodeId, bytes: usize) -> bool {
        self.checker.datagram(from, bytes);
        self.datagrams += 1;
        let narrows = self.narrows.iter().filter(|&&(until, _)| self.now < until);
        let mtu = narrows.filter_map(|(_, fault)| fault.mtu(from.into(), to.into())).min();
        mtu.is_none_or(|mtu| bytes <= mtu.into())
    }

    pub(super) fn cut(&self, from: Site, to: Site, medium: Medium) -> Option<Connections> {
        self.faults.iter().find_map(|(_, fault)| fault.cuts(from, to, medium))
    }

    pub(super) fn storm(&self, from: Site, to: Site, medium: Medium) -> Option<Storm> {
        self.faults.iter().find_map(|(_, fault)| fault.storm(from, to, medium))
    }

    fn straggle(&mut self, link: Stream, at: Time, storm: Storm, happening: Happening) {
        let at = at + self.dice.of(link).up_to(storm.lateness);
        self.stragglers_until = self.stragglers_until.max(at);
        self.schedule(at, happening);
    }

    fn carry(&mut self, at: usize, to: NodeId, medium: Medium, input: Input) {
        let (from, receiver) = (self.nodes[at].id, self.position(to));
        let link = match medium {
            Medium::Datagrams => Stream::Datagrams(at, receiver),
            _ => Stream::Messages(at, receiver),
        };
        let mut arrival =
            self.now + self.setup.latency / 4 + self.dice.of(link).up_to(self.setup.latency * 3 / 4);
        if let (Some(link), Input::Datagram { payload, .. }) = (self.setup.link, &input) {
            let clear_at = &mut self.nodes[receiver].link_clear_at;
            let wait = *clear_at - self.now + link.time_for(payload.len() + IPV4_UDP_AND_SEAL_BYTES);
            if wait > link.time_for(link.queue_bytes) {
                return self.checker.branches.reach(Branch::LinkOverflowed);
            }
            (*clear_at, arrival) = (self.now + wait, arrival + wait);
        }
        if medium == Medium::Datagrams {
            arrival = arrival + self.nodes[at].fabric_delay + self.nodes[receiver].fabric_delay;
        } else {
            arrival = arrival + self.nodes[at].message_delay + self.nodes[receiver].message_delay;
        }
        if medium == Medium::Messages || !self.setup.reorders {
            let last = &mut self.paths[at][receiver][usize::from(medium == Medium::Datagrams)];
            arrival = arrival.max(*last);
            *last = arrival;
        }
        let Some(storm) = self.storm(from.into(), to.into(), medium) else {
            return self.schedule(arrival, Happening::Arrive(to, input));
        };
        if self.dice.of(link).percent(storm.doubled_percent) {
            self.straggle(link, arrival, storm, Happening::Arrive(to, input.clone()));
        }
        if self.dice.of(link).percent(storm.late_percent) {
            self.straggle(link, arrival, storm, Happening::Arrive(to, input));
        } else if !self.dice.of(link).percent(storm.lost_percent) {
            self.schedule(arrival, Happening::Arrive(to, input));
        }
    }

    pub(super) fn arrive(&mut self, to: NodeId, input: Input) {
        let cut = match input {
            Input::Message(_, Message::Order(_, Order::Store(_)) | Message::Report(_, Report::Stored(_)))
                if self.cuts_spare_witnesses =>
            {
                None
            }
            Input::Message(from, _) => self.cut(from.into(), to.into(), Medium::Messages),
            Input::Datagram { from, .. } => self.cut(from.node.into(), to.into(), Medium::Datagrams),
            _ => None,
        };
        match (cut, input) {
            (Some(Connections::Stall), Input::Message(from, message)) => {
                self.stalled.push((from, to, message))
            }
            (Some(_), _) => {}
            (None, input) => {
                self.note_detour(to, &input);
                let at = self.position(to);
                let node = &mut self.nodes[at];
                let Some(process) = &mut node.process else { return };
                let coalescing_delay = match input {
                    Input::Datagram { .. } | Input::Edge(..) | Input::Answer(_) => {
                        process.machine().coalescing_delay()
                    }
                    _ => Duration::ZERO,
                };
                let waits_for_tick = self.now < process.reads_at
                    && (!coalescing_delay.is_zero() || process.machine().hears_only_at_tick());
                process.queue(input, self.setup.socket_datagrams);
                if !node.frozen && !waits_for_tick {
                    // Of many inputs, one would always draw a short wait. So a long one is waited out whole.
                    let whole =
                        if coalescing_delay >= LONG_DELAY { coalescing_delay } else { Duration::ZERO };
                    let woken = self.now
                        + whole
                        + self.dice.of(Stream::Turns(at)).up_to(coalescing_delay - whole + TURN * 4);
                    node.due = node.due.min(woken.max(process.busy_until));
                }
            }
        }
    }

    /// Notes a switch that tells a worker what no coordinator can.
    fn note_detour(&mut self, to: NodeId, input: &Input) {
        let Input::Datagram { payload, .. } = input else { return };
        let branch = match Header::read(payload) {
            Ok((Header::Question, _)) => Branch::AskedThroughSwitch,
            Ok((Header::Greeting, _)) => Branch::GreetedWhileStranded,
            Ok((Header::Inherit, _)) => Branch::InheritedThroughSwitch,
            _ => return,
        };
        let mut coordinators =
            self.nodes.iter().map(|node| Site::Node(node.id)).filter(|site| site.is_coordinator());
        if coordinators.all(|from| self.cut(from, to.into(), Medium::Messages).is_some()) {
            self.checker.branches.reach(branch);
        }
    }

    /// Ends the cuts and storms that last no longer than `until`.
    pub(super) fn end_faults(&mut self, until: Time) {
        self.faults.retain(|&(end, _)| end > until);
        for (from, to, message) in std::mem::take(&mut self.stalled) {
            self.arrive(to, Input::Message(from, message));
        }
    }

    fn send_to_log(&mut self, at: usize, request: Box<Request>) {
        let (from, ticket) = (self.nodes[at].id, self.next_serial());
        if self.nodes[at].process.as_mut().and_then(|process| process.ticket.replace(ticket)).is_some() {
            self.checker.fail(Promise::Log, format!("{from} has two requests out"));
        }
        let storm = self.storm(from.into(), Site::Log, Medium::Log).unwrap_or_default();
        let link = Stream::Log(at);
        let arrival = self.now + self.setup.commit / 4 + self.dice.of(link).up_to(self.setup.commit / 2);
        let land = |ticket| Happening::Land { from, ticket, request };
        if self.dice.of(link).percent(storm.doubled_percent) {
            self.give_up(from, ticket);
            self.straggle(link, arrival, storm, land(None));
        } else if self.dice.of(link).percent(storm.lost_percent) {
            self.give_up(from, ticket);
            if self.dice.of(link).percent(50) {
                self.schedule(arrival, land(None));
            }
        } else if self.dice.of(link).percent(storm.late_percent) {
            self.straggle(link, arrival, storm, land(Some(ticket)));
        } else {
            self.schedule(arrival, land(Some(ticket)));
        }
    }

    pub(super) fn give_up(&mut self, coordinator: NodeId, ticket: u64) {
        let link = Stream::Log(self.position(coordinator));
        let at = self.now + self.dice.of(link).spread(ms(1), LOG_TIMEOUT);
        self.stragglers_until = self.stragglers_until.max(at);
        self.schedule(at, Happening::Arrive(coordinator, Input::Log(ticket, Reply::Unknown.into())));
    }

    pub(super) fn land(&mut self, from: NodeId, ticket: Option<u64>, request: Box<Request>) {
        let link = Stream::Log(self.position(from));
        if let Some(fate) = self.cut(from.into(), Site::Log, Medium::Log) {
            if let Some(ticket) = ticket {
                self.give_up(from, ticket);
            }
            if fate == Connections::Stall {
                let storm = Storm { lateness: ms(300), ..Storm::default() };
                self.straggle(link, self.now, storm, Happening::Land { from, ticket: None, request });
            }
            return;
        }
        let known = self.store.batches.len();
        let reply = self.store.execute(*request);
        for record in self.store.batches[known..].iter().flat_map(|batch| &batch.records) {
            self.transcript.record(self.now, record);
            self.checker.record(self.now, record, &self.nodes);
            if ticket.is_none() {
                self.checker.branches.reach(Branch::LateCommit);
            }
        }
        if matches!(reply, Reply::Read { snapshot: Some(_), .. }) {
            self.checker.branches.reach(Branch::SnapshotRead);
        }
        match (ticket, self.cut(Site::Log, from.into(), Medium::Log)) {
            (None, _) => {}
            (Some(ticket), Some(_)) => self.give_up(from, ticket),
            (Some(ticket), None) => {
                let storm = self.storm(from.into(), Site::Log, Medium::Log).unwrap_or_default();
                let arrival = self.now + self.setup.commit / 4;
                let reply = Happening::Arrive(from, Input::Log(ticket, reply.into()));
                match self.dice.of(link).percent(storm.late_percent) {
                    true => self.straggle(link, arrival, storm, reply),
                    false => self.schedule(arrival, reply),
                }
            }
        }
    }

    pub(super) fn send_traffic(&mut self) {
        for (sent, datagram) in std::mem::take(&mut self.traffic.outgoing) {
            let Some(sent) = self.route(sent) else { continue };
            let arrival = self.now + us(20);
            let input = Input::Edge(sent.into(), arrival, datagram);
            self.schedule(arrival, Happening::Arrive(NodeId::Switch(sent.switch), input));
        }
    }
}
