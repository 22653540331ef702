//! `ferry down` stops the tier that `ferry up` started.

use std::process::ExitCode;

use anyhow::Result;
use ferry_node::local::Folder;

use crate::target::Dir;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    local: Dir,
}

pub fn run(args: Args) -> Result<ExitCode> {
    match Folder::new(args.local.path())?.stop()? {
        0 => println!("No tier was running in {}.", args.local.path().display()),
        stopped => println!("Stopped {stopped} processes."),
    }
    Ok(ExitCode::SUCCESS)
}
