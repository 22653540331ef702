//! `ferry forget` takes dead switches out of the table, and confirms that failed instances are dead.

use std::process::ExitCode;

use anyhow::{Result, bail};
use ferry_node::api::Error;
use ferry_wire::{InstanceId, SwitchId};

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// Be sure that they are not running. One that is only cut off would lose packets, and could keep a
    /// fenced instance serving beside its successor.
    #[arg(required_unless_present = "instance")]
    switches: Vec<u16>,
    /// Forget an instance that has failed, so that its successors may use all their ports for UDP. Be sure that its
    /// process is gone. One that is only paused could wake, and send from a port that has another flow by then.
    #[arg(long, value_name = "ID", conflicts_with = "switches")]
    instance: Option<u16>,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let client = args.target.client()?;
    if let Some(id) = args.instance {
        client.forget_instance(InstanceId(id))?;
        println!("No ports are kept for instance {id} beyond their hold-down.");
    }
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
