//! `ferry init` founds a tier on an empty log. Nothing else does.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, anyhow, bail};
use ferry_node::config_file::OldTimeouts;
use ferry_node::{BadInput, config_file, keys};
use ferry_wire::api::OldTier;

use crate::print::{self, Format};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The configuration. Every key has a default: see deploy/ferry.toml.
    file: Option<PathBuf>,
    /// No tier has served these public addresses and VIPs before. This one takes connections at once.
    #[arg(long, conflicts_with = "old_tier_stopped")]
    new: bool,
    /// One has, or may have, and each of its switches and instances has been stopped or restarted since its
    /// log was lost. This one waits for `ferry confirm`, and then waits out the old flows, as after an instance's death.
    #[arg(long)]
    old_tier_stopped: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    old_timeouts: OldTimeouts,
    #[command(flatten)]
    target: Target,
}

/// Nodes that are cut off look just like nodes that are not there, so only the operator can say.
const WHICH: &str = "an empty log may be a lost one, so say which this is: --new if no tier has served these \
                     addresses, or else stop every old switch and instance, and use --old-tier-stopped";

const CONFIRM: &str = "It serves nothing until you run `ferry confirm`. Give that --former-backend for each UDP backend \
                       that the old tier had, and that this configuration lacks.\n";

pub fn run(args: Args) -> Result<ExitCode> {
    let (file, keys) = (config_file::read_whole(args.file.as_deref())?, args.target.keys()?);
    let old_tier = match (args.new, args.old_tier_stopped) {
        (true, _) => OldTier::None,
        (_, true) => OldTier::Stopped,
        _ => bail!(BadInput(anyhow!(WHICH))),
    };
    // A script that sets a tier up says --new every time that it runs.
    if let Some(note) = keys::note_of_founding(&keys).filter(|_| args.new) {
        let fix = "if its log is lost, restore a backup, or stop every old node and use --old-tier-stopped";
        bail!(BadInput(anyhow!("--new: these keys have founded a tier, says {}; {fix}", note.display())));
    }
    print::warnings(config_file::founding(file.clone())?.warnings());
    let client = args.target.client()?;
    let (status, unconfirmed) = match client.init(file, old_tier, args.old_timeouts.resolve()?) {
        // The tier has been founded all the same.
        Err(error @ ferry_node::api::Error::Unconfirmed(_)) => (client.status()?, Some(error)),
        founded => (founded?, None),
    };
    if let Err(error) = keys::note_founding(&keys, status.identity) {
        eprintln!("warning: {error:#}");
    }
    unconfirmed.map_or(Ok(()), Err)?;
    args.format.print(&status, |out, status| {
        let first = match old_tier {
            OldTier::None => "",
            OldTier::Stopped => CONFIRM,
        };
        writeln!(
            out,
            "Founded {}. {first}Once `ferry status` lists the instances, `ferry scale`.",
            status.identity
        )?;
        print::foreign(out, &status.foreign)
    })
}
