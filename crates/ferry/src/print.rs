//! Answers, for people or as JSON.

use std::io::{self, ErrorKind, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use ferry_wire::api::{AutoscaleStatus, Awaited, ForeignNode, Goal, Operation, Outcome, Status};
use ferry_wire::survey::Survey;
use indicatif::HumanCount;
use serde::Serialize;
use tabwriter::TabWriter;

#[derive(clap::Args)]
pub struct Format {
    /// Print JSON, as the API gives it.
    #[arg(long, global = true)]
    pub json: bool,
}

impl Format {
    /// Whatever `for_people` separates by tabs is lined up in columns.
    pub fn print<T: Serialize>(
        &self,
        value: &T,
        for_people: impl FnOnce(&mut dyn Write, &T) -> io::Result<()>,
    ) -> Result<ExitCode> {
        let mut out = TabWriter::new(io::stdout().lock()).padding(3);
        if self.json {
            writeln!(out, "{}", serde_json::to_string_pretty(value)?)
        } else {
            for_people(&mut out, value)
        }
        .and_then(|()| out.flush())
        // A reader such as `head` may stop when it likes.
        .or_else(|error| if error.kind() == ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })?;
        Ok(ExitCode::SUCCESS)
    }
}

/// A goal, as the command that asks for it.
pub fn goal(goal: &Goal) -> String {
    match goal {
        Goal::Scale(instances) => format!("scale {instances}"),
        Goal::Drain(id) => format!("drain {id}"),
        Goal::Fill(id) => format!("fill {id}"),
        Goal::Keep(instances) => format!("keep {instances}"),
        Goal::Autoscale { instances, .. } => format!("autoscale {instances}"),
        Goal::Rebalance => "rebalance".into(),
    }
}

/// Why the autoscaler began an operation.
pub fn why(goal: &Goal) -> Option<&str> {
    if let Goal::Autoscale { why, .. } = goal { Some(why) } else { None }
}

pub fn autoscale(out: &mut dyn Write, status: &Status) -> io::Result<()> {
    let Some(AutoscaleStatus { min, max, wanted, why, why_age_s, available, yielding, obstacle }) =
        &status.autoscale
    else {
        return writeln!(out, "autoscale\toff");
    };
    let age = humantime::format_duration(Duration::from_secs(*why_age_s));
    writeln!(
        out,
        "autoscale\t{min} to {max} instances; {} serve, and it wants {wanted}: {why} (that was {age} ago)",
        status.serving()
    )?;
    if *yielding {
        writeln!(out, "\tit yields to an operator's command for now")?;
    }
    if wanted > available {
        writeln!(out, "\tonly {available} can serve; start {} more", wanted - available)?;
    }
    obstacle.iter().try_for_each(|obstacle| writeln!(out, "\t{obstacle}"))
}

/// On standard error, so that what is printed can still be read by a program.
pub fn warnings(warnings: Vec<String>) {
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
}

pub fn list(items: &[impl ToString]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(" ")
}

/// Whom a configuration waits for.
pub fn awaited(awaited: &Awaited) -> String {
    match awaited.switches.is_empty() {
        _ if awaited.foreign => "the nodes of a lost log or of another tier to stop serving".into(),
        true => format!("instances {}", list(&awaited.instances)),
        false => format!("switches {}", list(&awaited.switches)),
    }
}

pub fn outcome(operation: &Operation) -> String {
    let word = match operation.outcome {
        None => "running",
        Some(Outcome::Complete) => "complete",
        Some(Outcome::RolledBack) => "rolled back",
        Some(Outcome::Replaced) => "replaced",
    };
    operation.reason.as_ref().map_or(word.into(), |reason| format!("{word} ({reason})"))
}

pub fn took(operation: &Operation) -> Option<String> {
    operation.ended_unix_us.map(|ended| millis(ended.saturating_sub(operation.began_unix_us)))
}

pub fn millis(micros: impl Into<u64>) -> String {
    format!("{:.1} ms", micros.into() as f64 / 1000.0)
}

pub fn operation(out: &mut dyn Write, operation: &Operation) -> io::Result<()> {
    let after = took(operation).map_or(String::new(), |time| format!(" after {time}"));
    writeln!(out, "operation {}, {}: {}{after}", operation.id, goal(&operation.goal), outcome(operation))?;
    why(&operation.goal).map_or(Ok(()), |why| writeln!(out, "  because {why}"))?;
    writeln!(
        out,
        "  moved {} flows in {} slots; longest hold {}; {} moves aborted",
        HumanCount(operation.flows_moved),
        HumanCount(operation.slots_moved.into()),
        millis(operation.longest_hold_us),
        operation.aborted_moves
    )?;
    if operation.unconfirmed_moves > 0 {
        let (moves, next_hops) = (operation.unconfirmed_moves, list(&operation.unconfirmed_by));
        writeln!(
            out,
            "  {moves} moves went unconfirmed: no echo came back in time from next hop {next_hops}"
        )?;
        writeln!(
            out,
            "  order was kept if one came within half a second, or the paths there differ by less than timing.hold_deadline"
        )?;
    }
    Ok(())
}

/// Says what a search or an audit could not look at, if anything.
pub fn unseen(out: &mut dyn Write, survey: &Survey) -> io::Result<()> {
    let silent: Vec<_> = survey.silent.iter().map(|owner| owner.worker.to_string()).collect();
    match (survey.unseen.len(), silent.is_empty()) {
        (0, _) => Ok(()),
        (count, true) => {
            writeln!(out, "{count} slots are left out: they are moving, or have no living owner.")
        }
        (count, false) => {
            writeln!(out, "{count} slots are left out. These workers did not answer: {}.", silent.join(", "))
        }
    }
}

pub fn foreign<'a>(out: &mut dyn Write, nodes: impl IntoIterator<Item = &'a ForeignNode>) -> io::Result<()> {
    nodes.into_iter().try_for_each(|ForeignNode { node, identity, address }| {
        let at = address.map(|address| format!(" at {address}")).unwrap_or_default();
        writeln!(out, "foreign\t{node}{at} is of {identity}")
    })
}
