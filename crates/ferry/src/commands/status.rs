//! `ferry status` shows the instances, the switches and the last operation.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use ferry_wire::api::{Discarded, Fate, InstanceStatus, NarrowPaths, Quorum, Status, SwitchStatus};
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
    print::autoscale(out, status)?;
    if !status.awaited.is_empty() {
        writeln!(out, "configuration\twaits for {}", print::awaited(&status.awaited))?;
    }
    if !status.unbound_peers.is_empty() {
        let peers = print::list(&status.unbound_peers);
        writeln!(out, "unbound peers\t{peers} may use any VNI; give each a side in edge.peers")?;
    }
    if !status.down.is_empty() {
        writeln!(out, "backends down\t{}", print::list(&status.down))?;
    }
    status.instances.iter().try_for_each(|instance| print_paths(out, instance))?;
    print_silent_next_hops(out, status)?;
    for InstanceStatus { id, full_links, .. } in
        status.instances.iter().filter(|it| !it.full_links.is_empty())
    {
        let next_hops = print::list(full_links);
        writeln!(
            out,
            "full link\tinstance {id} drops packets for {next_hops}: its host's link is the limit, and not its workers"
        )?;
    }
    if let Some(hold) = &status.failover_held {
        writeln!(out, "waiting\t{hold}")?;
    }
    if let Some(obstacle) = &status.obstacle {
        writeln!(out, "waiting\t{obstacle}")?;
    }
    print::foreign(out, &status.foreign)?;
    writeln!(out, "\nINSTANCE\tSTATE\tSLOTS\tFLOWS\tPACKETS/S\tBUSY\tADDRESS")?;
    for instance in &status.instances {
        let InstanceStatus { id, slots, address, .. } = instance;
        let (flows, load) = (HumanCount(instance.flows), HumanCount(instance.packets_per_s));
        writeln!(
            out,
            "{id}\t{}\t{slots}\t{flows}\t{load}\t{:.0}%\t{address}",
            state(instance, status.autoscale.is_some()),
            instance.busy * 100.0
        )?;
    }
    if let Some(operation) = &status.operation {
        writeln!(out)?;
        print::operation(out, operation)?;
    }
    for [a, b] in &status.failing_pairs {
        writeln!(
            out,
            "  moves between instances {a} and {b} kept aborting; check the round trip between them"
        )?;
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
    write!(out, "switches\t{current} of {listed} have table {}", status.version)?;
    if listed < status.expected_switches.into() {
        write!(out, "; the configuration expects {}", status.expected_switches)?;
    }
    writeln!(out)?;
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
    if status.switches.iter().any(|switch| !switch.reachable) {
        writeln!(
            out,
            "\tWARNING: while a switch is silent no UDP flow ends, so new UDP and DNS will be refused, and in time TCP"
        )?;
        writeln!(out, "\tstart it, or `ferry forget` it if it is surely not running")?;
    }
    print_quorum(out, &status.quorum)
}

fn print_quorum(out: &mut dyn Write, quorum: &Quorum) -> io::Result<()> {
    let Quorum { voters, majority, reachable, changing, can_fail_over } = *quorum;
    let change = if changing { "; the voters are changing" } else { "" };
    writeln!(out, "quorum\t{reachable} of {voters} voters in reach, and {majority} needed{change}")?;
    if reachable < majority {
        writeln!(out, "\tWARNING: traffic may stop if the coordinators or the log do")?;
    }
    if !can_fail_over {
        writeln!(
            out,
            "\tWARNING: a dead instance would get no heirs, and one whose lease lapses would stay stopped"
        )?;
    }
    if reachable < voters && (reachable < majority || !can_fail_over) {
        writeln!(out, "\tstart the dead switches, or `ferry forget` them")?;
    }
    Ok(())
}

fn print_paths(out: &mut dyn Write, instance: &InstanceStatus) -> io::Result<()> {
    let InstanceStatus { id, narrow_paths, stalled_at, .. } = instance;
    if let Some(cut_off) = instance.cut_off {
        let advice = if instance.slots > 0 { format!(", or `ferry drain {id}`") } else { String::new() };
        writeln!(out, "not ready\tinstance {id} is {cut_off}, and gets no slots; mend its network{advice}")?;
    }
    for NarrowPaths { mtu, from_switches, from_instances } in narrow_paths {
        let from = [("switches", print::list(from_switches)), ("instances", print::list(from_instances))];
        let from = from.iter().filter(|(_, ids)| !ids.is_empty()).map(|(role, ids)| format!("{role} {ids}"));
        let from = from.collect::<Vec<_>>().join(" and ");
        writeln!(out, "narrow path\tMTU {mtu} to instance {id} from {from}")?;
    }
    if !stalled_at.is_empty() {
        writeln!(
            out,
            "stalled\tpackets for instance {id} are stuck at switches {}",
            print::list(stalled_at)
        )?;
    }
    Ok(())
}

fn print_silent_next_hops(out: &mut dyn Write, status: &Status) -> io::Result<()> {
    let mut unanswered = BTreeMap::<_, Vec<_>>::new();
    for instance in &status.instances {
        instance.silent_next_hops.iter().for_each(|via| unanswered.entry(via).or_default().push(instance.id));
    }
    unanswered.iter().try_for_each(|(via, instances)| match &instances[..] {
        all if all.len() == status.instances.len() => writeln!(out, "next hop\t{via} answers no instance"),
        [one] => writeln!(out, "next hop\t{via} does not answer instance {one}"),
        some => writeln!(out, "next hop\t{via} does not answer instances {}", print::list(some)),
    })
}

fn state(instance: &InstanceStatus, autoscales: bool) -> &'static str {
    match instance {
        InstanceStatus { reachable: false, .. } => "unreachable",
        InstanceStatus { cut_off: Some(_), .. } => "cut off",
        InstanceStatus { stalled_at, .. } if !stalled_at.is_empty() => "stalled",
        InstanceStatus { leaving: true, .. } => "leaving",
        InstanceStatus { cordoned: true, .. } if autoscales => "cordoned",
        InstanceStatus { slots: 0, .. } => "spare",
        _ => "serving",
    }
}
