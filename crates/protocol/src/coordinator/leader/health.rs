//! Which backends are down, judged from rounds of probes that something else makes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;

use ferry_wire::log::Record;
use ferry_wire::table::RoutingTable;

/// How many probes in a row must contradict what the table says of a backend.
const FAILURES: u8 = 3;
const SUCCESSES: u8 = 2;

/// What came of one try to connect to a backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Probe {
    Accepted,
    /// Its host answered, so the fault is not on the way there.
    Refused,
    Unanswered,
}

#[derive(Default)]
pub struct Health {
    streaks: BTreeMap<SocketAddrV4, u8>,
    verdict: Option<BTreeSet<SocketAddrV4>>,
}

impl Health {
    pub fn handle_round(&mut self, round: &BTreeMap<SocketAddrV4, Probe>, table: &RoutingTable) {
        let mut streaks = BTreeMap::new();
        let mut down = table.down.clone();
        for (backend, up) in evidence(round, table) {
            if up == table.down.contains(&backend) {
                let streak = self.streaks.get(&backend).map_or(1, |streak| streak.saturating_add(1));
                streaks.insert(backend, streak);
                match up {
                    true if streak >= SUCCESSES => _ = down.remove(&backend),
                    false if streak >= FAILURES => _ = down.insert(backend),
                    _ => {}
                }
            }
        }
        // A backend whose verdict has just changed starts afresh.
        streaks.retain(|backend, _| down.contains(backend) == table.down.contains(backend));
        (self.streaks, self.verdict) = (streaks, Some(down));
    }

    pub fn decide(&mut self, table: &RoutingTable, records: &mut Vec<Record>) {
        records.extend(
            self.verdict.take().filter(|down| *down != table.down).map(|down| Record::Health { down }),
        );
    }
}

/// Whether each backend is up, where the round shows it. If most of a VIP's backends are silent, it is
/// likelier that the checker is cut off from them, and then their silence shows nothing.
fn evidence(round: &BTreeMap<SocketAddrV4, Probe>, table: &RoutingTable) -> BTreeMap<SocketAddrV4, bool> {
    let mut evidence = BTreeMap::new();
    for vip in table.config.vips.iter().filter(|vip| vip.health_check) {
        let probes = || vip.backends.iter().filter_map(|backend| round.get_key_value(&backend.address));
        let silent = probes().filter(|&(_, &probe)| probe == Probe::Unanswered).count();
        let cut_off = 2 * silent > probes().count();
        let telling = probes().filter(|&(_, &probe)| !(cut_off && probe == Probe::Unanswered));
        evidence.extend(telling.map(|(&backend, &probe)| (backend, probe == Probe::Accepted)));
    }
    evidence
}

#[cfg(test)]
mod tests {
    use ferry_wire::ConfigFile;
    use ferry_wire::config::{Backend, Vip};
    use ferry_wire::table::Change;

    use super::Probe::{Accepted, Refused, Unanswered};
    use super::*;

    fn backend(port: u16) -> SocketAddrV4 {
        SocketAddrV4::new([172, 16, 0, 1].into(), port)
    }

    /// The ports of those of four backends that are down after these rounds.
    fn down_after(rounds: &[[Probe; 4]]) -> Vec<u16> {
        let backends = (1..=4).map(|port| Backend::new(backend(port), 1)).collect();
        let vips = vec![Vip { health_check: true, ..Vip::new(backend(80), backends) }];
        let mut table =
            RoutingTable::new(0, ConfigFile { vips, ..ConfigFile::default() }.resolve([0; 2]).unwrap());
        let (mut health, mut records) = (Health::default(), Vec::new());
        for round in rounds {
            health.handle_round(&(1..).map(backend).zip(*round).collect(), &table);
            health.decide(&table, &mut records);
            if let Some(Record::Health { down }) = records.pop() {
                table.apply(&Change::Health { down });
            }
        }
        table.down.iter().map(SocketAddrV4::port).collect()
    }

    #[test]
    fn it_takes_three_failures_running_to_go_down_and_two_successes_to_come_back() {
        let (bad, good) = ([Refused, Unanswered, Accepted, Accepted], [Accepted; 4]);
        assert_eq!(down_after(&[bad, bad, good, bad, bad]), [0; 0]);
        assert_eq!(down_after(&[bad, bad, bad, good]), [1, 2]);
        assert_eq!(down_after(&[bad, bad, bad, good, good]), [0; 0]);
    }

    #[test]
    fn a_checker_that_is_cut_off_changes_no_verdict() {
        let (bad, cut) = ([Refused, Accepted, Accepted, Accepted], [Unanswered; 4]);
        assert_eq!(down_after(&[bad, bad, bad, cut, cut, cut, cut]), [1]);
        assert_eq!(down_after(&[[Unanswered, Unanswered, Unanswered, Refused]; 3]), [4]);
    }
}
