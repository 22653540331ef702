//! `ferry roll` replaces every instance in turn.

use std::process::{Command, ExitCode};
use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result, anyhow, ensure};
use ferry_node::api::Client;
use ferry_node::api::roll::{Attendant, Roll};
use ferry_wire::api::{InstanceStatus, Operation};

use crate::target::Target;
use crate::{operation, print};

/// The exit code of a roll that has not replaced every instance.
const PASSED_OVER: u8 = 3;

#[derive(clap::Args)]
pub struct Args {
    /// A shell command that restarts the instance in $FERRY_INSTANCE, on the host in $FERRY_HOST.
    ///
    /// Without it, each instance is drained and then waits for you to restart it.
    #[arg(long, value_name = "COMMAND")]
    restart: Option<String>,
    /// Carry on the last roll, and leave alone the instances that it has replaced.
    #[arg(long)]
    resume: bool,
    /// How long a new process has to join, or an instance that has dropped out to come back.
    #[arg(long, default_value = "10m", value_parser = ferry_wire::duration::parse)]
    join_within: Duration,
    /// List the instances that would be replaced, in order.
    #[arg(long)]
    dry_run: bool,
    /// Drain each instance even if the others cannot carry the load meanwhile.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let client = args.target.client()?.with_force(args.force);
    let roll = if args.resume { Roll::resume(&client) } else { Roll::begin(&client) }?;
    if args.dry_run {
        println!("These instances would be replaced: {}", print::list(&roll.left));
        return Ok(ExitCode::SUCCESS);
    }
    let mut terminal = Terminal {
        client: &client,
        restart: args.restart,
        join_within: args.join_within,
        resumable: args.resume,
    };
    for (done, &id) in (1..).zip(&roll.left) {
        // Not a refusal, whatever the cause: things may have changed by now.
        roll.replace(id, args.join_within, &mut terminal).map_err(|error| {
            let advice = if terminal.resumable {
                "`ferry roll --resume` carries on"
            } else {
                "`ferry roll` begins again"
            };
            anyhow!("stopped at instance {id}: {error:#}; {advice}")
        })?;
        match roll.has_replaced(id) {
            true => println!("Instance {id} is replaced: {done} of {}.", roll.left.len()),
            false => println!("Instance {id} has not come back, so the roll goes on without it."),
        }
    }
    let missed = Vec::from_iter(roll.finish()?);
    if missed.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    eprintln!(
        "These instances were out of the tier, and are not replaced: {}. If one comes back, run `ferry roll --resume`.",
        print::list(&missed)
    );
    Ok(PASSED_OVER.into())
}

struct Terminal<'a> {
    client: &'a Client,
    restart: Option<String>,
    join_within: Duration,
    /// Whether the log has an operation of this roll. Until then, `--resume` would find an earlier roll.
    resumable: bool,
}

impl Attendant for Terminal<'_> {
    fn follow(&mut self, operation: &Operation) -> Result<Operation> {
        self.resumable = true;
        let ended = operation::follow(self.client, operation)?;
        print::operation(&mut io::stdout(), &ended)?;
        Ok(ended)
    }

    fn restart(&mut self, instance: &InstanceStatus) -> Result<()> {
        let (id, host) = (instance.id.to_string(), instance.address.ip().to_string());
        let Some(command) = &self.restart else {
            println!("Instance {id}, on {host}, is empty. Restart it now.");
            return Ok(());
        };
        let mut shell = Command::new("sh");
        shell.args(["-c", command]).env("FERRY_INSTANCE", id).env("FERRY_HOST", host);
        // `systemctl restart` waits until the instance has joined, which may be never. It is left to finish.
        let (ended, end) = mpsc::channel();
        thread::spawn(move || ended.send(shell.status()));
        let limit = humantime::format_duration(self.join_within);
        let exit = (end.recv_timeout(self.join_within))
            .map_err(|_| anyhow!("the restart command still runs after {limit}"))?
            .context("--restart: cannot run sh")?;
        ensure!(exit.success(), "the restart command failed ({exit})");
        Ok(())
    }
}
