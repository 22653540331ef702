//! Packets that the tier sends of its own accord: the resets and ICMP errors that tell both ends that it has ended their flow.
//!
//! One command can end millions of flows. So these wait in a queue, from which the worker takes a few at a time.

use std::collections::VecDeque;
use std::net::SocketAddr;

use ferry_wire::packet::build::{IpPacket, Transport};
use ferry_wire::packet::{Protocol, icmp};
use ferry_wire::survey::Cause;
use ferry_wire::{Network, Side, SlotId};

use crate::Context;
use crate::aliases::Aliases;
use crate::key::{Tuple, Way};
use crate::record::Record;

/// About 100 MB. An end that finds no room is told when it next sends.
const MOST_NOTICES: usize = 1 << 20;

#[derive(Clone, Debug, Default)]
pub struct Notices {
    waiting: VecDeque<Notice>,
    /// How many flows have opened that may have taken the place of a lost one, whose client could not be told.
    pub(crate) opened_in_doubt: u64,
}

#[derive(Clone, Copy, Debug)]
struct Notice {
    slot: SlotId,
    /// The way and the addresses of the packets that its receiver sends.
    way: Way,
    network: Network,
    sent: Tuple<SocketAddr>,
    /// A TCP segment, or else the protocol of the packet that an ICMP error quotes.
    transport: Transport,
}

impl Context {
    /// How many flows a successor has let in though a silent switch may hold their earlier packets.
    pub fn opened_in_doubt(&self) -> u64 {
        self.notices.opened_in_doubt
    }

    /// Tells both ends of a flow that it is over.
    pub(crate) fn announce_end(&mut self, slot: SlotId, record: &Record, aliases: &Aliases, cause: Cause) {
        if record.is_closed() {
            return;
        }
        self.count_ended(cause);
        for key in [record.flow.client_key(), record.flow.server_key()] {
            // Whoever has that address next must learn nothing of its last holder's connections.
            if cause == Cause::RouteRemoved && key.way.entry() != Side::Outside {
                continue;
            }
            let notice = |transport| Notice {
                slot,
                way: key.way,
                network: key.network,
                sent: aliases.real_tuple(key.tuple),
                transport,
            };
            match key.kind.protocol() {
                _ if self.notices.waiting.len() >= MOST_NOTICES => {}
                Protocol::Tcp => {
                    self.notices.waiting.extend(record.tcp.resets(key.way.is_from_client()).map(notice))
                }
                Protocol::Udp => self.notices.waiting.push_back(notice(Transport::Udp)),
                Protocol::Icmp if key.way.is_from_client() => {
                    self.notices.waiting.push_back(notice(Transport::EchoRequest))
                }
                Protocol::Icmp => self.notices.waiting.push_back(notice(Transport::EchoReply)),
            }
        }
    }

    pub(crate) fn count_ended(&mut self, cause: Cause) {
        self.ended[cause as usize] += 1;
    }

    /// Has a client that is opening a connection send its SYN again now, because the tier has kept the answer from it.
    pub(crate) fn prompt_client(&mut self, slot: SlotId, record: &Record, aliases: &Aliases) {
        let key = record.flow.client_key();
        if self.notices.waiting.len() < MOST_NOTICES {
            self.notices.waiting.push_front(Notice {
                slot,
                way: key.way,
                network: key.network,
                sent: aliases.real_tuple(key.tuple),
                transport: record.tcp.keep_alive(true),
            });
        }
    }

    /// Of how many more UDP flows or echoes both ends can be told.
    pub(crate) fn room_to_announce(&self) -> usize {
        MOST_NOTICES.saturating_sub(self.notices.waiting.len()) / 2
    }

    pub fn has_notices(&self) -> bool {
        !self.notices.waiting.is_empty()
    }

    /// The next packet that the tier sends of its own accord, with its flow's slot and the network that it is for.
    pub fn take_notice(&mut self) -> Option<(SlotId, Network, Vec<u8>)> {
        loop {
            let Some(Notice { slot, way, network, sent, transport }) = self.notices.waiting.pop_front()
            else {
                self.notices.waiting.shrink_to(64);
                return None;
            };
            let Tuple { source, destination } = sent.reversed();
            if matches!(transport, Transport::Tcp { .. }) {
                return Some((
                    slot,
                    network,
                    IpPacket { source, destination, transport, payload: &[] }.to_vec(),
                ));
            }
            let Some(ours) = self.policy.error_source(way, sent) else { continue };
            let quoted =
                IpPacket { source: destination, destination: source, transport, payload: &[] }.to_vec();
            let transport = Transport::IcmpError { kind: icmp::UNREACHABLE, code: icmp::PORT_UNREACHABLE };
            let error =
                IpPacket { source: SocketAddr::new(ours, 0), destination, transport, payload: &quoted };
            return Some((slot, network, error.to_vec()));
        }
    }
}
