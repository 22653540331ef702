//! `ferry status` shows the instances, the switches and the last operation.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use ferry_wire::api::{Discarded, Fate, InstanceStatus, Quorum, Status, SwitchStatus};
use ferry_wire::problems::Problem;
use indicatif::HumanCount;

use crate::print::{self, Format};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.format.print(&args.target.client()?.status()?, print_status)
}

fn print_status(out: &mut dyn Write, status: &Status) -> io::Result<()> {
    writeln!(out, "identity\t{}", status.identity)?;
    writeln!(out, "leader\tcoordinator {}, term {}", status.leader, status.term)?;
    writeln!(
        out,
        "slots\t{}, {} with no owner, {} moves open",
        status.slots,
        status.orphaned_slots,
        status.moves.len()
    )?;
    writeln!(out, "ports\t{} of {} in use", HumanCount(status.ports_used), HumanCount(status.ports))?;
    print_discarded(out, &status.discarded)?;
    print_switches(out, status)?;
    writeln!(out, "size\t{} wanted, {} serve", status.size.wanted, status.serving())?;
    print::autoscale(out, status)?;
    if !status.awaited.is_empty() {
        writeln!(out, "configuration\twaits for {}", print::awaited(&status.awaited))?;
    }
    for Problem { topic, message, .. } in &status.problems {
        writeln!(out, "{topic}\t{message}")?;
    }
    writeln!(out, "\nINSTANCE\tSTATE\tSLOTS\tFLOWS\tPACKETS/S\tBUSY\tADDRESS")?;
    for instance in &status.instances {
        let InstanceStatus { id, slots, address, .. } = instance;
        let flows = HumanCount(instance.flows);
        let load = match instance.reachable {
            true => format!("{}\t{:.0}%", HumanCount(instance.packets_per_s), instance.busy * 100.0),
            false => "-\t-".into(),
        };
        writeln!(
            out,
            "{id}\t{}\t{slots}\t{flows}\t{load}\t{address}",
            state(instance, status.autoscale.is_some())
        )?;
    }
    if !status.tenants.is_empty() {
        writeln!(out)?;
        super::tenant::print_tenants(out, &status.tenants)?;
    }
    if let Some(operation) = &status.operation {
        writeln!(out)?;
        print::operation(out, operation)?;
    }
    Ok(())
}

fn print_discarded(out: &mut dyn Write, discarded: &[Discarded]) -> io::Result<()> {
    let heading = |it: &Discarded| match it.fate {
        _ if it.stray => "strays",
        Fate::Shed => "SHED",
        Fate::Refused => "REFUSED",
        Fate::Dropped => "DROPPED",
    };
    let mut lines = BTreeMap::<_, BTreeMap<_, u64>>::new();
    for it in discarded {
        *lines.entry(heading(it)).or_default().entry(&it.reason).or_default() += it.per_s;
    }
    lines.iter().try_for_each(|(heading, reasons)| {
        let total = HumanCount(reasons.values().sum());
        let reasons: Vec<_> =
            reasons.iter().map(|(why, &rate)| format!("{why} {}", HumanCount(rate))).collect();
        writeln!(out, "{heading}\t{total} packets a second: {}", reasons.join(", "))
    })
}

/// There may be hundreds, so only those that need attention get a line.
fn print_switches(out: &mut dyn Write, status: &Status) -> io::Result<()> {
    let is_current = |switch: &&SwitchStatus| switch.reachable && switch.version >= status.version;
    let (current, listed) = (status.switches.iter().filter(is_current).count(), status.switches.len());
    writeln!(out, "switches\t{current} of {listed} have table {}", status.version)?;
    for switch in &status.switches {
        let state = match switch {
            SwitchStatus { reachable: false, .. } => "unreachable",
            SwitchStatus { leaving: true, .. } => "leaving",
            _ if !is_current(&switch) => "late",
            SwitchStatus { voter: false, .. } => "not yet a voter",
            _ => continue,
        };
        writeln!(
            out,
            "\tswitch {} at {} is {state}, with table {}",
            switch.id, switch.address, switch.version
        )?;
    }
    let Quorum { voters, majority, reachable, changing, .. } = status.quorum;
    let change = if changing { "; the voters are changing" } else { "" };
    writeln!(out, "quorum\t{reachable} of {voters} voters in reach, and {majority} needed{change}")
}

fn state(instance: &InstanceStatus, autoscales: bool) -> &'static str {
    match instance {
        InstanceStatus { reachable: false, .. } => "unreachable",
        InstanceStatus { cut_off: Some(_), .. } => "cut off",
        InstanceStatus { stalled_at, .. } if !stalled_at.is_empty() => "stalled",
        InstanceStatus { nat_log_stalled: true, .. } => "NAT log stalled",
        InstanceStatus { leaving: true, .. } => "leaving",
        InstanceStatus { ready: false, .. } => "joining",
        InstanceStatus { cordoned: true, .. } if autoscales => "cordoned",
        InstanceStatus { slots: 0, .. } => "spare",
        _ => "serving",
    }
}
