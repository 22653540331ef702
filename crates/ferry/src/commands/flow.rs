//! `ferry flow` finds a connection in the live slots by one of its addresses, lists flows, or kills them.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use ferry_node::BadInput;
use ferry_node::api::Client;
use ferry_wire::packet::Protocol;
use ferry_wire::selector::{Endpoint, Selector};
use ferry_wire::survey::{FoundFlow, Phase, Survey, Wanted};
use ferry_wire::tenant::Name;

use crate::print::{self, Format};
use crate::target::Target;
use crate::words::one_of;

/// The exit code if some slots were not reached.
const INCOMPLETE: u8 = 3;

#[derive(clap::Args)]
#[command(
    subcommand_negates_reqs = true,
    after_help = "Exit codes:\n  0  found\n  1  no such flow\n  2  bad input\n  3  not found, but some slots could not be searched"
)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    /// Any of the flow's addresses: private, public or remote, or a VIP, its client or its backend.
    #[arg(value_name = "ADDRESS:PORT", required = true)]
    address: Option<SocketAddr>,
    /// The other end's, to leave out other flows.
    remote: Option<SocketAddr>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Count and list the open flows that meet every condition given.
    #[command(
        after_help = "Exit codes:\n  0  every slot was searched\n  2  bad input\n  3  some slots could not be searched"
    )]
    List {
        #[command(flatten)]
        select: Select,
        /// How many flows to show. All are counted.
        #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(..=i64::from(Survey::MAX_LISTED)))]
        limit: u32,
    },
    /// End the open flows that meet every condition given, with a reset or an ICMP error to both ends.
    #[command(
        group = clap::ArgGroup::new("which").args(["tenant", "host", "port", "vip", "backend"]).required(true).multiple(true),
        after_help = "Exit codes:\n  0  no such flow is left\n  2  bad input\n  3  some slots were not reached, so run it again"
    )]
    Kill {
        #[command(flatten)]
        select: Select,
    },
}

#[derive(clap::Args)]
struct Select {
    /// A tenant's name, or `default`. Without it, --host selects that address in every tenant.
    #[arg(long)]
    tenant: Option<Name>,
    /// An address, ADDRESS:PORT or a prefix that is any end of the flow: client, server, VIP, public address or backend.
    #[arg(long)]
    host: Option<Endpoint>,
    /// A port of any of those ends.
    #[arg(long)]
    port: Option<u16>,
    /// A VIP, with or without its port.
    #[arg(long)]
    vip: Option<Endpoint>,
    /// A backend, with or without its port.
    #[arg(long)]
    backend: Option<Endpoint>,
    /// Only flows of this protocol.
    #[arg(long, value_parser = one_of::<Protocol>(&["tcp", "udp", "icmp"]))]
    protocol: Option<Protocol>,
}

impl From<Select> for Selector {
    fn from(Select { tenant, host, port, vip, backend, protocol }: Select) -> Self {
        Self { tenant, host, port, vip, backend, protocol }
    }
}

pub fn run(Args { action, address, remote, format, target }: Args) -> Result<ExitCode> {
    // Any other error would exit with 1, which is an answer here.
    let client = target.client().map_err(BadInput)?;
    match (action, address) {
        (None, Some(address)) => find(&client, Wanted { address, remote }, &format),
        (Some(Action::List { select, limit }), None) => list(&client, select.into(), limit, &format),
        (Some(Action::Kill { select }), None) => {
            let survey = client.kill_flows(select.into())?;
            format.print(&survey, print_killed)?;
            Ok(exit_code(&survey))
        }
        _ => Err(BadInput(anyhow::anyhow!("give either an address, or `list` or `kill` with --host")).into()),
    }
}

fn find(client: &Client, wanted: Wanted, format: &Format) -> Result<ExitCode> {
    let survey = client.find(wanted)?;
    format.print(&survey, |out, survey| {
        if survey.flows.is_empty() {
            writeln!(out, "No such flow in the {} slots that were searched.", survey.slots_seen)?;
        }
        print_flows(out, &survey.flows)?;
        if survey.flows.len() == Survey::MAX_FINDINGS {
            return writeln!(out, "There may be more. Give the other end's address too.");
        }
        print::unseen(out, survey)
    })?;
    Ok(ExitCode::from(match (survey.flows.is_empty(), survey.unseen.is_empty()) {
        (false, _) => 0,
        (true, true) => 1,
        (true, false) => INCOMPLETE,
    }))
}

fn list(client: &Client, select: Selector, limit: u32, format: &Format) -> Result<ExitCode> {
    let mut survey = client.list_flows(select, limit)?;
    survey.flows.sort_by_key(|found| found.flow.ends);
    format.print(&survey, |out, survey| {
        print_flows(out, &survey.flows)?;
        match survey.flows.len() as u64 {
            shown if shown == survey.matched => writeln!(out, "{}.", flows(shown))?,
            shown => {
                writeln!(out, "{shown} of {} are shown. Raise --limit for more.", flows(survey.matched))?
            }
        }
        print::unseen(out, survey)
    })?;
    Ok(exit_code(&survey))
}

fn exit_code(survey: &Survey) -> ExitCode {
    if survey.unseen.is_empty() { ExitCode::SUCCESS } else { INCOMPLETE.into() }
}

fn print_killed(out: &mut dyn Write, survey: &Survey) -> io::Result<()> {
    writeln!(out, "Ended {}.", flows(survey.matched))?;
    print::unseen(out, survey)?;
    if survey.unseen.is_empty() {
        Ok(())
    } else {
        writeln!(out, "Some flows may be left there. Run the command again.")
    }
}

fn flows(count: u64) -> String {
    format!("{count} {}", if count == 1 { "flow" } else { "flows" })
}

fn print_flows(out: &mut dyn Write, flows: &[FoundFlow]) -> io::Result<()> {
    if !flows.is_empty() {
        let tenant = if flows.iter().any(|it| it.flow.ends.tenant.is_some()) { "\tTENANT" } else { "" };
        writeln!(out, "PROTOCOL\tCLIENT\tSERVER\tMAPPING\tSTATE\tEXPIRES IN\tSLOT\tWORKER{tenant}")?;
    }
    for FoundFlow { owner, slot, flow } in flows {
        let (ends, state) = (flow.ends, state(flow.phase));
        let kind = if flow.balanced { "backend" } else { "public" };
        let left = humantime::format_duration(Duration::from_secs(flow.expires_in_ms.div_ceil(1000)));
        write!(out, "{}\t{}\t{}\t", ends.protocol, ends.client, ends.server)?;
        let tenant = ends.tenant.map(|name| format!("\t{name}")).unwrap_or_default();
        writeln!(out, "{kind} {}\t{state}\t{left}\t{slot}\t{}{tenant}", ends.mapping, owner.worker)?;
    }
    Ok(())
}

fn state(phase: Option<Phase>) -> &'static str {
    match phase {
        None => "open",
        Some(Phase::SynSent) => "SYN sent",
        Some(Phase::SynReceived) => "SYN answered",
        Some(Phase::Established) => "established",
        Some(Phase::ClientFinished) => "client finished",
        Some(Phase::ServerFinished) => "server finished",
        Some(Phase::Closing) => "both finished",
        Some(Phase::Closed) => "closed",
        Some(Phase::ClientReset) => "client reset",
        Some(Phase::ServerReset) => "server reset",
    }
}
