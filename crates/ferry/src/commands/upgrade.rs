//! `ferry upgrade` shows how far an upgrade has got, and `ferry upgrade finalize` ends it.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use ferry_wire::VERSION;
use ferry_wire::format::Upgrade;

use crate::print::Format;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Make this build's format the active one, once every node speaks it. There is no rolling back afterwards.
    Finalize {
        /// Go on without a coordinator that does not answer. If it returns with the old build, it cannot lead.
        #[arg(long)]
        force: bool,
    },
}

pub fn run(args: Args) -> Result<ExitCode> {
    let client = args.target.client()?;
    let upgrade = match args.step {
        None => client.upgrade()?,
        Some(Step::Finalize { force }) => client.with_force(force).finalize(VERSION)?,
    };
    args.format.print(&upgrade, print_upgrade)
}

fn print_upgrade(out: &mut dyn Write, upgrade: &Upgrade) -> io::Result<()> {
    writeln!(out, "The active format is {}.", upgrade.active)?;
    let next = upgrade.active.saturating_add(1);
    match upgrade.lacking(next) {
        lacking if lacking.is_empty() => writeln!(
            out,
            "Every node speaks format {next}. The tier can be rolled back until you run `ferry upgrade finalize`."
        ),
        lacking if lacking.len() == upgrade.nodes.len() => writeln!(out, "No node speaks a newer one."),
        lacking => writeln!(out, "Format {next} is not yet spoken by {}.", lacking.join(", ")),
    }
}
