//! `ferry manual` writes a man page for each command.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::CommandFactory;

#[derive(clap::Args)]
pub struct Args {
    /// Where to write them, such as ~/.local/share/man/man1. Made if it is missing.
    dir: PathBuf,
}

pub fn run(Args { dir }: Args) -> Result<ExitCode> {
    fs::create_dir_all(&dir)
        .and_then(|()| clap_mangen::generate_to(crate::Cli::command(), &dir))
        .with_context(|| format!("cannot write in {}", dir.display()))?;
    Ok(ExitCode::SUCCESS)
}
