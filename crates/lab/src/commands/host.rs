//! `ferry-lab host` runs one host's share of a scenario.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use ferry_lab::run::share;
use ferry_node::BadInput;

use super::input;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    input: input::Args,
    /// This host, as the list names it.
    #[arg(long = "as", value_name = "HOST")]
    name: String,
    /// Keep the log's disks under this folder, where they outlast a power loss.
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    disk: PathBuf,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (scenario, hosts) = args.input.read().map_err(BadInput)?;
    let hosts = hosts.context("--hosts is missing; give the list that the director has").map_err(BadInput)?;
    let host = hosts.find(&args.name).map_err(BadInput)?;
    let interrupted = input::catch_signals()?;
    share::run(&scenario, &hosts, host, &args.disk, &args.input.options(&interrupted)?)?;
    Ok(ExitCode::SUCCESS)
}
