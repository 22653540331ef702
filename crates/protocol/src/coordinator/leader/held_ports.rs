//! Opens a port that a VIP has taken from the pool for UDP, once the port's slot expects nothing more for earlier flows.
//! If some senders never fall silent, it is opened for all others.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::log::Record;
use ferry_wire::table::RoutingTable;

/// How long a change of configuration waits to hear from a port's slot.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// So that a snapshot stays inside one write to the log.
const MOST_HELD_SENDERS: usize = 2048;

#[derive(Default)]
pub struct HeldPorts(BTreeMap<SocketAddrV4, Report>);

#[derive(PartialEq)]
enum Report {
    AwaitedUntil(Time),
    Held,
    HeldFor(Vec<SocketAddrV4>),
    Free,
}

impl HeldPorts {
    pub fn handle_news(&mut self, ports: &[(SocketAddrV4, bool)]) {
        self.0.extend(
            ports.iter().map(|&(port, is_free)| (port, if is_free { Report::Free } else { Report::Held })),
        );
    }

    pub fn handle_senders(&mut self, port: SocketAddrV4, senders: &[SocketAddrV4]) {
        self.0.insert(port, Report::HeldFor(senders.to_vec()));
    }

    /// Returns whether the second step of a change should wait. It does so for each slot's first report, so that a port
    /// which was not in use takes UDP as soon as the change is in force.
    pub fn decide(&mut self, now: Time, table: &RoutingTable, records: &mut Vec<Record>) -> bool {
        self.0.retain(|port, _| table.held_ports.contains(port));
        for &port in &table.held_ports {
            self.0.entry(port).or_insert(Report::AwaitedUntil(now + LONGEST_WAIT));
        }
        let mut pairs = Vec::new();
        for (&port, report) in &self.0 {
            if let Report::HeldFor(senders) = report
                && table.held_senders.len() + pairs.len() + senders.len() <= MOST_HELD_SENDERS
            {
                pairs.extend(
                    senders.iter().map(|&it| [port, it]).filter(|it| !table.held_senders.contains(it)),
                );
            }
        }
        records.extend((!pairs.is_empty()).then_some(Record::SendersHeld(pairs)));
        let free: Vec<_> =
            self.0.iter().filter(|(_, it)| **it == Report::Free).map(|(&port, _)| port).collect();
        records.extend((!free.is_empty()).then_some(Record::PortsReleased(free)));
        self.0.values().any(|it| matches!(*it, Report::AwaitedUntil(until) if now < until))
    }
}
