//! `ferry forget` takes dead switches out of the table.

use std::process::ExitCode;

use anyhow::{Result, bail};
use ferry_node::api::Error;
use ferry_wire::SwitchId;

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// Be sure that they are not running. One that is only cut off would lose packets, and could keep a
    /// fenced instance serving beside its successor.
    #[arg(required = true)]
    switches: Vec<u16>,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let client = args.target.client()?;
    for (done, id) in args.switches.into_iter().enumerate() {
        match client.forget(SwitchId(id)) {
            // A refusal would say that nothing was changed.
            Err(Error::Rejected(why)) if done > 0 => bail!("stopped at switch {id}: {why}"),
            answer => answer?,
        };
        println!("Switch {id} is forgotten. It may join again, from any address.");
    }
    Ok(ExitCode::SUCCESS)
}
