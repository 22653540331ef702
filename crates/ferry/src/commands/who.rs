//! `ferry who` says from the NAT logs who had a public port.

use std::io::{self, Write};
use std::net::SocketAddrV4;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use ferry_node::BadInput;
use ferry_node::nat_log::{Doubt, Ending, Forwarding, Gap, History, Holding, Verdict, Window};
use humantime::format_rfc3339_millis;

use crate::print::Format;

#[derive(clap::Args)]
#[command(
    after_help = "Exit codes:\n  0  one flow had it, and no other\n  1  nobody had it\n  2  bad input\n  3  it is not certain: the candidates are listed, with the reason"
)]
pub struct Args {
    /// A public address and port.
    #[arg(value_name = "ADDRESS:PORT")]
    port: SocketAddrV4,
    /// Like 2027-01-31T18:04:05Z, which stands for that whole second. With no offset it is in UTC.
    #[arg(long, value_name = "TIME")]
    at: Window,
    /// Also look this long before and after, as when the reporter's clock may have been wrong.
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_margin)]
    within: Duration,
    /// A folder with the NAT logs of all the instances, in folders of their own or not.
    #[arg(long, env = "FERRY_NAT_LOG", value_name = "DIR")]
    nat_log: PathBuf,
    /// The most that any host's clock was wrong by, in place of what its time service told its logs.
    #[arg(long, env = "FERRY_CLOCK_ERROR", value_name = "DURATION", value_parser = parse_margin)]
    clock_error: Option<Duration>,
    #[command(flatten)]
    format: Format,
}

fn parse_margin(text: &str) -> Result<Duration> {
    let margin = ferry_wire::duration::parse(text)?;
    ensure!(margin <= Duration::from_hours(24), "give a day at most");
    Ok(margin)
}

pub fn run(args: Args) -> Result<ExitCode> {
    let history =
        History::read(&args.nat_log, args.port, args.clock_error).context("--nat-log").map_err(BadInput)?;
    let verdict = history.during(args.at.widened(args.within));
    args.format.print(&verdict, print_verdict)?;
    Ok(ExitCode::from(if verdict.is_certain() { u8::from(verdict.holding.is_none()) } else { 3 }))
}

fn print_verdict(out: &mut dyn Write, verdict: &Verdict) -> io::Result<()> {
    verdict.candidates.iter().try_for_each(|&holding| print_holding(out, holding))?;
    verdict.forwards.iter().try_for_each(|forwarding| print_forwarding(out, forwarding))?;
    match verdict.candidates[..] {
        _ if verdict.doubts.contains(&Doubt::Forwarded) => {}
        [] if verdict.gaps.is_empty() => writeln!(out, "Nobody had it.")?,
        [] => writeln!(out, "Nobody is known to have had it.")?,
        _ => {}
    }
    for &holding in verdict.dead.iter().filter(|dead| !verdict.candidates.contains(dead)) {
        writeln!(out, "A packet of that time may instead be of this flow. Its remote end may tell:")?;
        print_holding(out, holding)?;
    }
    if !verdict.dead.is_empty() {
        writeln!(
            out,
            "This is not certain: the port's owner had just died, or had just ended its flow, whose packets may have been late."
        )?;
    }
    let trouble = if verdict.doubts.is_empty() { "no log speaks for" } else { "the logs do not settle" };
    for &Gap { from, until } in &verdict.gaps {
        let from = if from == SystemTime::UNIX_EPOCH { "the beginning".into() } else { text(from) };
        writeln!(out, "This is not certain: {trouble} the time from {from} to {}.", text(until))?;
    }
    verdict.doubts.iter().try_for_each(|&doubt| writeln!(out, "{}", explain(doubt)))
}

fn explain(doubt: Doubt) -> &'static str {
    match doubt {
        Doubt::NoSums => {
            "A file of that time is from before there were checksums; compare it with another copy."
        }
        Doubt::UnknownClock => {
            "This goes by a clock that no time service vouched for; give --clock-error, as the most that any host's clock was wrong by."
        }
        Doubt::SteppedClock => "A host's clock was stepped.",
        Doubt::CloseCall => {
            "The port or its slot changed hands within what the clocks may have been wrong by."
        }
        Doubt::Forwarded => {
            "The port was a VIP or a forward, whose connections are not logged. One may outlast the forward that it was opened through."
        }
        Doubt::SeveralTiers => {
            "The folder has the logs of several tiers; give it only those of the tier that has this address."
        }
        Doubt::SeveralFlows => {
            "Several flows had the port in that time. Compare their remote ends with the report."
        }
    }
}

fn print_holding(out: &mut dyn Write, Holding { flow, from, until, ending }: Holding) -> io::Result<()> {
    writeln!(out, "{flow}")?;
    writeln!(out, "  from\t{}", from.map_or("before the logs begin".into(), text))?;
    let until = until.map(text).unwrap_or_default();
    match ending {
        Ending::Freed => writeln!(out, "  until\t{until}, when the port was free again"),
        Ending::OwnerDied => writeln!(out, "  until\tits owner died; a successor took the slot at {until}"),
        Ending::Unknown => writeln!(out, "  until\tthe logs do not say; it may still be open"),
    }
}

fn print_forwarding(out: &mut dyn Write, Forwarding { to, from, until }: &Forwarding) -> io::Result<()> {
    let protocols: Vec<_> = to.protocol.each().iter().map(ToString::to_string).collect();
    let tenant = to.tenant.as_ref().map(|name| format!(", of the tenant {name}")).unwrap_or_default();
    writeln!(out, "{} forwarded to {}{tenant}", protocols.join(" and "), to.backend)?;
    writeln!(out, "  from\t{}", from.map_or("the logs do not say".into(), text))?;
    writeln!(out, "  until\t{}", until.map_or("the logs do not say".into(), text))
}

fn text(time: SystemTime) -> String {
    format_rfc3339_millis(time).to_string()
}
