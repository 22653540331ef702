//! `ferry autoscale` has a live tier size and balance itself, or stop doing so.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use ferry_wire::config::Autoscale;
use ferry_wire::{Config, ConfigError};

use crate::print::{self, Format};
use crate::target::Target;

/// What is left out stays as it is, so with no flag this only shows what the autoscaler wants.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    settings: Settings,
    /// Leave the tier's size to its operators. An operation that is running goes on.
    #[arg(long, conflicts_with = "Settings")]
    off: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args, Default, PartialEq)]
struct Settings {
    /// The fewest instances that serve. Turning it on takes this and --max.
    #[arg(long, value_name = "N")]
    min: Option<u16>,
    /// The most instances that serve.
    #[arg(long, value_name = "N")]
    max: Option<u16>,
    /// The share of a worker's time, and of its room for flows, to aim at. At first 0.7.
    #[arg(long, value_name = "SHARE")]
    target_busy: Option<f64>,
    /// For how long fewer instances must have been enough, before some are emptied. At first 10m.
    #[arg(long, value_name = "TIME", value_parser = ferry_wire::duration::parse)]
    shrink_after: Option<Duration>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let client = args.target.client()?;
    if args.off || args.settings != Settings::default() {
        client.edit_config(|old| {
            let autoscale =
                (!args.off).then(|| args.settings.applied_to(old.autoscale.clone())).transpose()?;
            let config = Config { autoscale, ..old.clone() };
            config.validate()?;
            Ok(config)
        })?;
    }
    let status = client.status()?;
    args.format.print(&status.autoscale, |out, _| print::autoscale(out, &status))
}

impl Settings {
    fn applied_to(&self, old: Option<Autoscale>) -> Result<Autoscale, ConfigError> {
        let old = old.or(self.min.zip(self.max).map(|(min, max)| Autoscale::between(min, max)));
        let old =
            old.ok_or_else(|| ConfigError::new("autoscale", "is off; give --min and --max to turn it on"))?;
        Ok(Autoscale {
            min: self.min.unwrap_or(old.min),
            max: self.max.unwrap_or(old.max),
            target_busy: self.target_busy.unwrap_or(old.target_busy),
            shrink_after: self.shrink_after.unwrap_or(old.shrink_after),
        })
    }
}
