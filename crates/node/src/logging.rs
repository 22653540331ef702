//! Log lines on standard error, written by a thread of their own so that a slow reader stalls no packet.

use std::io::{self, IsTerminal};

use ferry_wire::NodeId;
use ferry_wire::event::Event;
use ferry_wire::message::{Delay, Departure};
use tracing::{Level, debug, error, info, trace, warn};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Lines beyond this many are dropped.
const QUEUED_LINES: usize = 1024;

/// Starts logging at the level `info`, or as `FERRY_LOG` says (`debug`, or `info,ferry_node::streams=debug`).
/// With `FERRY_LOG_FORMAT=json` each line is an object.
/// Dropping the result writes out what is queued, and ends the logging.
pub fn init() -> WorkerGuard {
    let asked = std::env::var("FERRY_LOG").ok().and_then(|filter| filter.parse().ok());
    let filter = asked.unwrap_or_else(|| Targets::new().with_default(Level::INFO));
    // The writer's thread is started by one that has no privileges, since it cannot be made to give them up later.
    let start = || {
        crate::privileges::give_up().ok();
        NonBlockingBuilder::default().buffered_lines_limit(QUEUED_LINES).finish(io::stderr())
    };
    let (writer, guard) = std::thread::spawn(start).join().expect("the writer's thread could not be started");
    let lines = tracing_subscriber::fmt::layer().with_writer(writer).with_target(false);
    let lines = match std::env::var("FERRY_LOG_FORMAT").as_deref() {
        Ok("json") => lines.json().flatten_event(true).boxed(),
        _ => lines.with_ansi(io::stderr().is_terminal()).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(filter).try_init().ok();
    guard
}

pub(crate) fn event(node: NodeId, event: &Event) {
    match event {
        Event::Joined { identity, incarnation } => info!(%node, %identity, %incarnation, "joined"),
        Event::Recovering { incarnation, .. } => {
            debug!(%node, %incarnation, "recovers from its disk, unless a leader answers")
        }
        Event::Rerouted { epochs } => debug!(%node, ?epochs, "took new routes"),
        Event::Applied { version } => debug!(%node, version, "applied the table"),
        Event::Fenced if matches!(node, NodeId::Switch(_)) => info!(%node, "out of the table"),
        Event::Fenced => warn!(%node, "out of the table: any flows here are dropped"),
        Event::Refused { reason } => error!(%node, reason, "refused"),
        Event::Foreign { node: foreign, identity } if *foreign == node => {
            error!(%node, %identity, "the coordinators do not have this tier or history")
        }
        Event::Foreign { node: foreign, identity } => {
            error!(%node, %identity, "{foreign} is of another tier or history; no slot is dealt out while it is heard")
        }
        Event::LogRewound { witness } => {
            error!(%node, %witness, "the log is behind its nodes; back it up, empty its disks, and restore it")
        }
        Event::AwaitsWitnesses { switches } if switches.is_empty() => {
            info!(%node, "the witnesses have caught up")
        }
        Event::AwaitsWitnesses { switches } => warn!(
            %node, switches = ?Vec::from_iter(switches.iter().map(|id| id.0)),
            "moves, failovers and joins wait for these switches to store the log's position; mend them, or run `ferry forget`"
        ),
        Event::LogLost { identity } => error!(%node, %identity, "the log no longer holds this history"),
        Event::Staying(Delay::Draining) => info!(%node, "draining, in order to exit"),
        Event::Staying(Delay::Forwarding) => info!(%node, "forwarding until the switches have moved on"),
        Event::Staying(Delay::Stuck(reason)) => warn!(%node, reason, "cannot drain yet, and keeps serving"),
        Event::Ready(ready) => info!(%node, ready, "readiness has changed"),
        Event::Departing(Departure::Draining) => {
            info!(%node, "not ready; serving until the router must have left")
        }
        Event::Departing(Departure::Resigning) => info!(%node, "giving up its vote, and emptying its store"),
        Event::Departing(Departure::Done) => info!(%node, "takes no more packets"),
        Event::GaveUp { stored_bytes } => warn!(
            %node, stored_bytes,
            "out of time, and exits while the table lists it; start it again, or run `ferry forget`"
        ),
        Event::PathMtu { to, mtu, configured } if mtu < configured => {
            warn!(%node, worker = %to, mtu, configured, "the path is narrower than `mtu`; widen it, or lower that")
        }
        Event::PathMtu { to, mtu, .. } => info!(%node, worker = %to, mtu, "the path carries `mtu` again"),
        Event::Link { to, stalled: true } => warn!(%node, worker = %to, "the link is stalled"),
        Event::Link { to, stalled: false } => info!(%node, worker = %to, "the link is no longer stalled"),
        Event::Leased { until } => trace!(%node, until_ns = until.as_nanos(), "leased"),
        Event::Serving { epoch, slots, inherited: true } => {
            info!(%node, %epoch, slots = slots.len(), "inherited")
        }
        Event::Serving { epoch, slots, .. } => debug!(%node, %epoch, slots = slots.len(), "serving"),
        Event::Held { epoch, slots } => debug!(%node, %epoch, slots = slots.len(), "held"),
        Event::Resumed { epoch, why } => info!(%node, %epoch, ?why, "aborted a move and resumed"),
        Event::Released { epoch } => debug!(%node, %epoch, "released"),
        Event::Unconfirmed { epoch, next_hops } => warn!(
            %node, %epoch, ?next_hops,
            "released a move with no answer from a next hop; the destination keeps that one's packets back until it answers or is silent"
        ),
        Event::NextHop { via, answers: false } => warn!(%node, %via, "a next hop answers no marker"),
        Event::NextHop { via, answers: true } => info!(%node, %via, "a next hop answers again"),
        Event::Router { via, vni, answers: false } => {
            warn!(%node, %via, vni, "a next hop answers no ping in a VNI")
        }
        Event::Router { via, vni, answers: true } => {
            info!(%node, %via, vni, "a next hop answers in a VNI again")
        }
        Event::Leading { term } => info!(%node, term, "leading"),
        Event::Deposed => warn!(%node, "deposed"),
        Event::Logged { index, version, records } => {
            debug!(%node, index, version, records = records.len(), "logged");
        }
        Event::Reached(moment, of) => trace!(%node, epoch = %of.epoch, ?moment, "reached"),
    }
}
