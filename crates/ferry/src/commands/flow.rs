//! `ferry flow` finds a connection in the live slots, by one of its addresses.

use std::io::{self, Write};
use std::net::SocketAddrV4;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use ferry_node::BadInput;
use ferry_wire::survey::{FoundFlow, Phase, Survey, Wanted};

use crate::print::{self, Format};
use crate::target::Target;

#[derive(clap::Args)]
#[command(
    after_help = "Exit codes:\n  0  found\n  1  no such flow\n  2  bad input\n  3  not found, but some slots could not be searched"
)]
pub struct Args {
    /// The flow's private or public address, or that of a VIP's client or backend.
    #[arg(value_name = "ADDRESS:PORT")]
    address: SocketAddrV4,
    /// The other end's, to leave out other flows.
    remote: Option<SocketAddrV4>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { address, remote, format, target }: Args) -> Result<ExitCode> {
    // Any other error would exit with 1, which is an answer here.
    let survey = target.client().map_err(BadInput)?.find(Wanted { address, remote })?;
    format.print(&survey, print_flows)?;
    Ok(ExitCode::from(match (survey.flows.is_empty(), survey.unseen.is_empty()) {
        (false, _) => 0,
        (true, true) => 1,
        (true, false) => 3,
    }))
}

fn print_flows(out: &mut dyn Write, survey: &Survey) -> io::Result<()> {
    if survey.flows.is_empty() {
        writeln!(out, "No such flow in the {} slots that were searched.", survey.slots_seen)?;
    } else {
        writeln!(out, "PROTOCOL\tCLIENT\tSERVER\tMAPPING\tSTATE\tEXPIRES IN\tSLOT\tWORKER")?;
    }
    for FoundFlow { owner, slot, flow } in &survey.flows {
        let (ends, state) = (flow.ends, state(flow.phase));
        let kind = if flow.balanced { "backend" } else { "public" };
        let left = humantime::format_duration(Duration::from_secs(flow.expires_in_ms.div_ceil(1000)));
        write!(out, "{}\t{}\t{}\t", ends.protocol, ends.client, ends.server)?;
        writeln!(out, "{kind} {}\t{state}\t{left}\t{slot}\t{}", ends.mapping, owner.worker)?;
    }
    if survey.flows.len() == Survey::MAX_FINDINGS {
        return writeln!(out, "There may be more. Give the other end's address too.");
    }
    print::unseen(out, survey)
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
    }
}
