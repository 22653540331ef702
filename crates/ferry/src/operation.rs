//! `ferry scale`, `drain`, `fill` and `rebalance`: plan an operation, or begin it and follow it to its end.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use ferry_node::api::{Client, Error};
use ferry_wire::api::{Goal, Operation, Outcome, Plan};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};

use crate::print::{self, Format};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// Say what would move, and move nothing.
    #[arg(long)]
    dry_run: bool,
    /// Return once the log has the operation. It runs on either way, even after Ctrl-C.
    #[arg(long, conflicts_with = "dry_run")]
    no_wait: bool,
    /// Go ahead even if the instances that are left cannot carry the load, or a next hop does not answer one that
    /// would get flows.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

pub fn run(goal: Goal, args: Args) -> Result<ExitCode> {
    let client = args.target.client()?.with_force(args.force);
    if args.dry_run {
        return args.format.print(&client.dry_run(goal)?, print_plan);
    }
    let mut operation = client.begin(goal)?;
    if let Some(warning) = &operation.warning {
        eprintln!("warning: {warning}");
    }
    if !args.no_wait {
        operation = follow(&client, &operation)?;
    }
    args.format.print(&operation, print::operation)?;
    let fell_short = operation.outcome.is_some_and(|outcome| outcome != Outcome::Complete);
    Ok(if fell_short { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

/// Waits for the outcome, and shows progress if standard error is a terminal.
pub fn follow(client: &Client, operation: &Operation) -> Result<Operation> {
    let style = ProgressStyle::with_template("{prefix} {bar:30} {pos}/{len} slots, {msg} flows, {elapsed}")?;
    let bar = ProgressBar::no_length().with_style(style).with_prefix(print::goal(&operation.goal));
    let ended = client.wait(operation.id, |now| {
        bar.set_length(u64::from(now.slots_moved) + u64::from(now.slots_left));
        bar.set_position(now.slots_moved.into());
        bar.set_message(HumanCount(now.flows_moved).to_string());
    });
    bar.finish_and_clear();
    let lost = || format!("lost sight of operation {}; see `ferry status`", operation.id);
    match ended {
        // Not a refusal: it has begun.
        Err(Error::Rejected(why) | Error::Denied(why)) => bail!("{}: {why}", lost()),
        ended => ended.with_context(lost),
    }
}

fn print_plan(out: &mut dyn Write, plan: &Plan) -> io::Result<()> {
    writeln!(out, "These instances would serve: {}", print::list(&plan.serving))?;
    for harm in plan.ignored.iter().chain(&plan.overload) {
        writeln!(out, "This needs --force: {harm}.")?;
    }
    if let Some(warning) = &plan.warning {
        writeln!(out, "Warning: {warning}.")?;
    }
    if plan.transfers.is_empty() {
        return writeln!(out, "Nothing would move.");
    }
    writeln!(out, "\nFROM\tTO\tSLOTS\tFLOWS\tPACKETS/S")?;
    for transfer in &plan.transfers {
        let (flows, load) = (HumanCount(transfer.flows), HumanCount(transfer.packets_per_s));
        writeln!(out, "{}\t{}\t{}\t{flows}\t{load}", transfer.from, transfer.to, transfer.slots)?;
    }
    Ok(())
}
