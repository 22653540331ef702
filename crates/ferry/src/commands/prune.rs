//! `ferry prune` compresses finished NAT logs, and deletes old ones.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ferry_node::BadInput;
use ferry_node::nat_log::{Pruned, Pruning};
use serde::Serialize;

use crate::print::Format;

#[derive(clap::Args)]
pub struct Args {
    /// A folder with NAT logs, in folders of their own or not.
    #[arg(long, env = "FERRY_NAT_LOG", value_name = "DIR")]
    nat_log: PathBuf,
    /// Delete the files that were last written longer ago than this, like 180d. Without it, none is deleted.
    #[arg(long, env = "FERRY_NAT_LOG_KEEP", value_name = "DURATION", value_parser = parse_retention)]
    keep: Option<Duration>,
    /// List what would be done, and change nothing.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    format: Format,
}

fn parse_retention(text: &str) -> Result<Duration> {
    let keep = ferry_wire::duration::parse(text)?;
    ensure!(keep >= Duration::from_hours(24), "give a day at least, like 180d or 6months; `m` means minutes");
    Ok(keep)
}

#[derive(Default, Serialize)]
struct Report {
    compressed: Vec<String>,
    deleted: Vec<String>,
    failed: Vec<String>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut report = Report::default();
    let note = |path: PathBuf, outcome| {
        let path = path.display().to_string();
        match outcome {
            Ok(Pruned::Compressed) => report.compressed.push(path),
            Ok(Pruned::Deleted) => report.deleted.push(path),
            Err(error) => {
                eprintln!("error: cannot prune {path}: {error}");
                report.failed.push(path);
            }
        }
    };
    let pruning = Pruning { keep: args.keep, dry_run: args.dry_run };
    pruning.run(&args.nat_log, note).context("--nat-log").map_err(BadInput)?;
    let [deleted, compressed] =
        if args.dry_run { ["would delete", "would compress"] } else { ["deleted", "compressed"] };
    args.format.print(&report, |out, report| {
        report.deleted.iter().try_for_each(|path| writeln!(out, "{deleted}\t{path}"))?;
        report.compressed.iter().try_for_each(|path| writeln!(out, "{compressed}\t{path}"))
    })?;
    Ok(if report.failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
