//! `ferry history` lists recent operations, failovers, changes of configuration and moves.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use ferry_wire::api::{ConfigChange, Failover, History, PastMove};
use humantime::format_rfc3339_millis;
use indicatif::HumanCount;

use crate::print::{self, Format};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// List the moves, in place of the operations.
    #[arg(long)]
    moves: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let history = args.target.client()?.history()?;
    args.format.print(&history, if args.moves { print_moves } else { print_events })
}

fn print_events(out: &mut dyn Write, history: &History) -> io::Result<()> {
    print_operations(out, history)?;
    if !history.failovers.is_empty() {
        writeln!(out, "\nFAILED OVER\tINSTANCE\tSLOTS\tSUCCESSORS")?;
    }
    for Failover { instance, unix_us, slots, successors } in &history.failovers {
        writeln!(
            out,
            "{}\t{instance}\t{slots}\t{}",
            date(*unix_us),
            print::list(&Vec::from_iter(successors))
        )?;
    }
    if !history.config_changes.is_empty() {
        writeln!(out, "\nCONFIGURED\tBY\tCHANGE")?;
    }
    for ConfigChange { unix_us, author, differences, .. } in &history.config_changes {
        let author = author.as_deref().unwrap_or("-");
        writeln!(out, "{}\t{author}\t{}", date(*unix_us), differences.join("\n\t\t"))?;
    }
    Ok(())
}

fn print_operations(out: &mut dyn Write, history: &History) -> io::Result<()> {
    writeln!(out, "ID\tBEGAN\tGOAL\tTOOK\tFLOWS\tLONGEST HOLD\tABORTED MOVES\tUNCONFIRMED\tOUTCOME\tWHY")?;
    history.operations.iter().try_for_each(|operation| {
        let cells = [
            operation.id.to_string(),
            date(operation.began_unix_us),
            print::goal(&operation.goal),
            print::took(operation).unwrap_or_default(),
            HumanCount(operation.flows_moved).to_string(),
            print::millis(operation.longest_hold_us),
            operation.aborted_moves.to_string(),
            match operation.unconfirmed_moves {
                0 => "0".into(),
                moves => format!("{moves}, by {}", print::list(&operation.unconfirmed_by)),
            },
            print::outcome(operation),
            print::why(&operation.goal).unwrap_or_default().into(),
        ];
        writeln!(out, "{}", cells.join("\t"))
    })
}

fn print_moves(out: &mut dyn Write, history: &History) -> io::Result<()> {
    writeln!(out, "EPOCH\tCLOSED\tSOURCE\tDESTINATION\tSLOTS\tFLOWS\tHOLD\tOUTCOME")?;
    history.moves.iter().try_for_each(
        |PastMove { of, closed_unix_us, aborted, flows, held_us, unconfirmed_by }| {
            let cells = [
                of.epoch.to_string(),
                date(*closed_unix_us),
                of.source.worker.to_string(),
                of.destination.worker.to_string(),
                of.slots.len().to_string(),
                HumanCount(*flows).to_string(),
                print::millis(*held_us),
                match (aborted, unconfirmed_by) {
                    (Some(why), _) => format!("rolled back ({why:?})"),
                    (None, Some(via)) => format!("flipped, unconfirmed by {via}"),
                    (None, None) => "flipped".into(),
                },
            ];
            writeln!(out, "{}", cells.join("\t"))
        },
    )
}

fn date(unix_us: u64) -> String {
    format_rfc3339_millis(UNIX_EPOCH + Duration::from_micros(unix_us)).to_string()
}
