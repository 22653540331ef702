//! A report, for people.

use std::fmt::{self, Display, Formatter};

use crate::recording;
use crate::report::{
    Cost, Death, Host, Operation, Outage, Outcome, Percentiles, Report, Verdict, Violations,
};

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.traffic.measured_s > 0.0 {
            self.write_traffic(f)?;
            write_operations(&self.operations, f)?;
            self.write_waits(f)?;
            self.write_hosts(f)?;
            self.deaths.iter().try_for_each(|death| writeln!(f, "{death}"))?;
            writeln!(f, "Cost        {}", self.cost)?;
            writeln!(f, "Violations  {}", self.violations)?;
            self.write_excused(f)?;
            writeln!(f)?;
        }
        writeln!(f, "{}  {}, seed {}", self.verdict, self.name, self.seed)?;
        self.reasons.iter().try_for_each(|reason| writeln!(f, "  - {reason}"))
    }
}

impl Report {
    fn write_traffic(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let traffic = self.traffic;
        let [flows, new, offered, delivered] =
            [traffic.flows, traffic.new_per_second, traffic.offered_pps, traffic.delivered_pps].map(grouped);
        writeln!(f, "Traffic     {flows} flows and {new} new a second, for {:.1} s", traffic.measured_s)?;
        writeln!(f, "            {offered} packets a second offered, and {delivered} delivered")?;
        writeln!(
            f,
            "            the runner itself sent them {:.1} ms late at worst\n",
            traffic.worst_lateness_ms
        )
    }

    fn write_waits(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{:<28}{:>10}{:>10}{:>10}{:>10}{:>14}",
            "Milliseconds", "p50", "p99", "p99.9", "max", "samples"
        )?;
        let rows = [
            ("pause of a slot", self.pause_ms),
            ("pause, on a faulted path", self.faulted_pause_ms),
            ("delay, quiet", self.delay_ms.quiet),
            ("delay, moved flows", self.delay_ms.moved),
            ("delay, unmoved flows", self.delay_ms.unmoved),
            ("delay, overloaded workers", self.delay_ms.overloaded),
            ("delay, on a faulted path", self.delay_ms.faulted),
        ];
        for (name, Percentiles { p50, p99, p999, max, samples }) in rows {
            if samples > 0 {
                writeln!(
                    f,
                    "  {name:<26}{p50:>10.3}{p99:>10.3}{p999:>10.3}{max:>10.3}{:>14}",
                    grouped(samples)
                )?;
            }
        }
        writeln!(f)
    }

    fn write_hosts(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let worst = |of: fn(&Host) -> f64| self.hosts.iter().map(of).reduce(f64::max);
        let Some((error, echo)) = worst(|host| host.clock_error_ms).zip(worst(|host| host.slowest_echo_ms))
        else {
            return Ok(());
        };
        let (count, unsure) = (self.hosts.len(), grouped(self.too_close_to_call));
        writeln!(
            f,
            "Hosts       {count}, with clocks known to {error:.3} ms: {unsure} changes of owner too close to call"
        )?;
        let lost = grouped(self.hosts.iter().map(|host| host.probes_lost).sum());
        writeln!(f, "            the slowest probe took {echo:.1} ms, and {lost} were lost")?;
        for Host { name, outages, .. } in &self.hosts {
            outages.iter().try_for_each(|outage| writeln!(f, "Outage      {name} {outage}"))?;
        }
        Ok(())
    }

    fn write_excused(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let excused = self.excused;
        let counts = [
            (excused.packets, "packets not delivered"),
            (excused.flows, "flows that died with their owner"),
            (excused.sent_on_waking, "packets sent on waking"),
        ];
        if let Some(list) = list(counts) {
            writeln!(f, "Excused     {list}")?;
        }
        if let Some((first_s, last_s)) = self.shed.first_s.zip(self.shed.last_s) {
            writeln!(
                f,
                "Shed        {} packets, from {first_s:.3} s to {last_s:.3} s",
                grouped(self.shed.packets)
            )?;
        }
        list([(self.refused, "new connections")]).map_or(Ok(()), |list| writeln!(f, "Refused     {list}"))
    }
}

fn write_operations(operations: &[Operation], f: &mut Formatter<'_>) -> fmt::Result {
    if operations.is_empty() {
        return Ok(());
    }
    writeln!(
        f,
        "Operations             outcome      serving  flows moved  aborts   settled  busiest: flows, load"
    )?;
    for operation in operations {
        let Operation { at_s, verb, outcome, instances, aborted_moves, settled_s, .. } = operation;
        let moved = grouped(operation.flows_moved);
        write!(f, "  {at_s:>7.3} s  {verb:<10}{outcome:<13}{instances:>7}{moved:>13}{aborted_moves:>8}")?;
        writeln!(
            f,
            "{settled_s:>8.3} s{:>15.2}×{:>5.2}×",
            operation.flow_imbalance, operation.load_imbalance
        )?;
    }
    writeln!(f)
}

impl Display for Outage {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let what = match self.kind {
            recording::Outage::PowerLoss => "lost power",
            recording::Outage::Partition => "was cut off",
        };
        let lasted = self.for_s.map_or("good".into(), |for_s| format!("{for_s:.1} s"));
        write!(f, "{what} at {:.3} s for {lasted}, with {} moves open", self.at_s, self.open_moves)
    }
}

impl Display for Death {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let after = |time: Option<f64>| time.map_or("never".into(), |time| format!("after {time:.2} s"));
        let Self { worker, at_s, slots, refused_for_s, .. } = self;
        let (reset, successors) = (after(self.first_reset_s), after(self.inherited_s));
        writeln!(
            f,
            "Death       worker {worker} at {at_s:.3} s, with {slots} slots: heirs {successors}, resets {reset}"
        )?;
        let (refused, percent) = (grouped(self.refused), self.refused_share_of_nat_and_udp * 100.0);
        write!(
            f,
            "            {refused} connections refused in {refused_for_s:.1} s, {percent:.1}% of new NAT and UDP"
        )
    }
}

impl Display for Cost {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (instance, switch) = (self.instance_cpu_ns_per_packet, self.switch_cpu_ns_per_packet);
        let (bundled, bytes) = (self.packets_per_datagram, self.instance_bytes_per_flow);
        writeln!(
            f,
            "{instance:.0} ns a packet in instances and {switch:.0} in switches, {bundled:.1} to a datagram"
        )?;
        let (coordinator, held) = (self.coordinator_peak_rss_mib, grouped(self.peak_held_bytes));
        write!(
            f,
            "            {bytes:.0} bytes a flow, {coordinator:.0} MiB in a coordinator, {held} bytes held at most"
        )
    }
}

impl Display for Violations {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let counts = [
            (self.lost, "lost"),
            (self.duplicated, "duplicated"),
            (self.reordered, "reordered"),
            (self.remapped, "remapped"),
            (self.port_conflicts, "port conflicts"),
            (self.wrongly_reset, "wrongly reset"),
            (self.corrupted, "corrupted"),
            (self.two_owners, "with two owners"),
        ];
        f.write_str(list(counts).as_deref().unwrap_or("none"))
    }
}

impl Display for Outcome {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Complete => "complete",
            Self::RolledBack => "rolled back",
            Self::Rejected => "rejected",
            Self::Replaced => "replaced",
            Self::Unfinished => "unfinished",
        })
    }
}

impl Display for Verdict {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Pass => "PASS",
            Self::Fail => "FAIL",
            Self::Invalid => "INVALID",
        })
    }
}

/// The counts that are not zero, if there are any.
fn list<const N: usize>(counts: [(u64, &str); N]) -> Option<String> {
    let parts = counts
        .iter()
        .filter(|(count, _)| *count > 0)
        .map(|(count, what)| format!("{} {what}", grouped(*count)));
    parts.reduce(|list, part| format!("{list}, {part}"))
}

/// With a comma between thousands.
pub fn grouped(number: u64) -> String {
    match number {
        0..1000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1000), number % 1000),
    }
}
