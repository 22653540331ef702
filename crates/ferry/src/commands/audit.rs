//! `ferry audit` checks a live tier for a slot with two owners, or a public port with two flows.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use ferry_node::BadInput;
use ferry_wire::survey::{Conflict, Survey};
use indicatif::HumanCount;

use crate::print::{self, Format};
use crate::target::Target;

#[derive(clap::Args)]
#[command(
    after_help = "Exit codes:\n  0  no conflict\n  1  a conflict, or a node of another tier or history\n  2  bad input\n  3  none found, but some slots could not be checked"
)]
pub struct Args {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    // Any other error would exit with 1, which is an answer here.
    let survey = args.target.client().map_err(BadInput)?.audit()?;
    args.format.print(&survey, print_audit)?;
    Ok(ExitCode::from(
        match (survey.conflicts.is_empty() && survey.foreign.is_empty(), survey.unseen.is_empty()) {
            (false, _) => 1,
            (true, true) => 0,
            (true, false) => 3,
        },
    ))
}

fn print_audit(out: &mut dyn Write, survey: &Survey) -> io::Result<()> {
    for conflict in &survey.conflicts {
        writeln!(out, "slot {}: {}", conflict.slot(), explain(conflict))?;
    }
    print::foreign(out, &survey.foreign)?;
    let verdict = match survey.conflicts.len() {
        0 if !survey.foreign.is_empty() => "nodes of another tier or history may be serving too".into(),
        0 if survey.unseen.is_empty() => "each slot has one owner, and each public port one flow".into(),
        0 => "no conflict among those".into(),
        count => format!("conflicts found: {count}"),
    };
    let (slots, records) = (HumanCount(survey.slots_seen.into()), HumanCount(survey.records_seen));
    writeln!(out, "Checked {slots} slots and {records} flows: {verdict}.")?;
    print::unseen(out, survey)
}

fn explain(conflict: &Conflict) -> String {
    match conflict {
        Conflict::SecondOwner { owner, claimant, .. } => {
            format!("worker {} serves it, but the log gives it to worker {}", claimant.worker, owner.worker)
        }
        Conflict::Unserved { owner, .. } => {
            format!("the log gives it to worker {}, which does not have it", owner.worker)
        }
        Conflict::SharedPort { flow, other: Some(other), .. } => {
            format!("{} belongs to two flows: {flow}, and {other}", flow.mapping)
        }
        Conflict::SharedPort { flow, other: None, .. } => {
            format!("{} is taken for free, but {flow} has it", flow.mapping)
        }
        Conflict::ForeignPort { flow, belongs_to, .. } => {
            format!("{flow} has {}, which slot {belongs_to} may hand out", flow.mapping)
        }
    }
}
