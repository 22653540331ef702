//! `ferry trace` says where a packet would go, or why it would not.

use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow};
use ferry_node::BadInput;
use ferry_node::api::Trace;
use ferry_wire::Side;
use ferry_wire::packet::Protocol;
use ferry_wire::reasons::explain;
use ferry_wire::trace::{Hop, Mapping, Probe};

use super::traffic::print_recent;
use crate::print::Format;
use crate::target::Target;
use crate::words::one_of;

/// For a source that is given without one.
const ANY_CLIENT_PORT: u16 = 50_000;

#[derive(clap::Args)]
#[command(
    after_help = "Exit codes:\n  0  it would be forwarded\n  1  it would be refused or dropped\n  2  bad input\n  3  no leader, or no owner of its slot, answered"
)]
pub struct Args {
    /// Its source. The port chooses the slot, and is 50000 if none is given.
    #[arg(value_name = "SOURCE[:PORT]", value_parser = parse_end)]
    source: (IpAddr, Option<u16>),
    /// Its destination: a server, a VIP or a public address.
    #[arg(value_name = "DESTINATION:PORT", value_parser = parse_end)]
    destination: (IpAddr, Option<u16>),
    /// The tenant that sends it.
    #[arg(long)]
    tenant: Option<String>,
    /// With icmp it is a ping, which needs no ports.
    #[arg(long, default_value = "tcp", value_parser = one_of::<Protocol>(&["tcp", "udp", "icmp"]))]
    protocol: Protocol,
    /// The side that it comes from. By default the routes to its source tell.
    #[arg(long, value_parser = one_of::<Side>(&["tenants", "outside", "backends"]))]
    from: Option<Side>,
    /// The host that sends it to a switch. By default, one that may.
    #[arg(long, value_name = "ADDRESS")]
    peer: Option<IpAddr>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

fn parse_end(text: &str) -> Result<(IpAddr, Option<u16>)> {
    let with_port = text.parse().map(|end: SocketAddr| (end.ip(), Some(end.port())));
    with_port.or_else(|_| text.parse().map(|ip| (ip, None))).context("write it like 192.0.2.1:443")
}

pub fn run(
    Args { source, destination, tenant, protocol, from, peer, format, target }: Args,
) -> Result<ExitCode> {
    // Any other error would exit with 1, which is an answer here.
    let client = target.client().map_err(BadInput)?;
    let port = if protocol == Protocol::Icmp { Some(0) } else { destination.1 };
    let port = port.ok_or_else(|| BadInput(anyhow!("give the destination's port, or --protocol icmp")))?;
    let (source, destination) =
        ((source.0, source.1.unwrap_or(ANY_CLIENT_PORT)).into(), (destination.0, port).into());
    let probe = Probe { tenant, from, peer, protocol, source, destination };
    let trace = client.trace(&probe)?;
    format.print(&trace, |out, trace| print(out, &probe, trace))?;
    Ok(ExitCode::from(match &trace.translation {
        Some(translation) => u8::from(translation.reason.is_some()),
        None if trace.ingress.reason.is_some() => 1,
        None => 3,
    }))
}

fn print(out: &mut dyn Write, probe: &Probe, trace: &Trace) -> io::Result<()> {
    let Trace { switch, ingress, instance, translation, recent } = trace;
    writeln!(out, "packet\t{} from {} to {}", probe.protocol, probe.source, probe.destination)?;
    writeln!(out, "enters\tfrom {}", hop(&ingress.hop, "peer"))?;
    if let Some(slot) = ingress.slot {
        let owner = instance.map_or("has no living owner".into(), |id| format!("is instance {id}'s"));
        writeln!(out, "slot\t{slot}, which {owner}")?;
    }
    if let Some(Mapping { source, destination, is_new }) = translation.as_ref().and_then(|it| it.mapping) {
        let flow = if is_new { "a new flow" } else { "its open flow" };
        writeln!(out, "mapping\tfrom {source} to {destination}, by {flow}")?;
    }
    if let Some(egress) = translation.as_ref().and_then(|it| it.egress.as_ref()) {
        writeln!(out, "leaves\tto {}", hop(egress, "next hop"))?;
    }
    let (result, reason) = match translation {
        None if ingress.reason.is_some() => (format!("dropped by switch {switch}"), &ingress.reason),
        None => ("kept waiting in the switches, since no owner serves the slot now".into(), &None),
        Some(it) if it.reason.is_none() => ("forwarded".into(), &None),
        Some(it) if it.answered => ("answered by the instance, and not forwarded".into(), &it.reason),
        Some(it) => ("dropped by the instance".into(), &it.reason),
    };
    writeln!(out, "result\t{result}")?;
    if let Some(reason) = reason {
        writeln!(out, "reason\t{reason}: {}", explain(reason).unwrap_or("this version does not know it"))?;
    }
    if !recent.is_empty() {
        writeln!(out, "\nLately discarded between these hosts:")?;
    }
    print_recent(out, recent)
}

fn hop(Hop { side, tenant, vni, route, via }: &Hop, role: &str) -> String {
    let network = tenant.as_ref().map_or_else(|| format!("the {side}"), |name| format!("tenant {name}"));
    let route = route.map_or("no route".into(), |prefix| format!("route {prefix}"));
    let via = via.map(|address| format!(", {role} {address}")).unwrap_or_default();
    format!("{network}, VNI {vni}, {route}{via}")
}
