//! What `ferry-lab run` and `ferry-lab host` have in common.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, ensure};
use ferry_lab::run::{Hosts, Options};
use ferry_lab::scenario::{Edge, FabricKind, Scenario};
use ferry_node::keys::Keys;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

#[derive(clap::Args)]
#[group(id = "input")]
pub struct Args {
    /// A scenario file, as crates/lab/README.md describes it.
    scenario: PathBuf,
    /// Use this seed instead of the scenario's.
    #[arg(long)]
    seed: Option<u64>,
    /// Use this edge instead of the scenario's.
    #[arg(long)]
    edge: Option<Edge>,
    /// Use this fabric instead of the scenario's.
    #[arg(long)]
    fabric: Option<FabricKind>,
    /// Leave each process's log lines in this folder.
    #[arg(long, value_name = "FOLDER")]
    logs: Option<PathBuf>,
    /// Spread the tier and the traffic over the hosts that this file lists.
    #[arg(long, value_name = "FILE", requires = "keys")]
    hosts: Option<PathBuf>,
    /// With --hosts: this host's copy of what `ferry keys` made.
    #[arg(long, value_name = "DIR", requires = "hosts")]
    keys: Option<PathBuf>,
}

impl Args {
    pub fn read(&self) -> Result<(Scenario, Option<Hosts>)> {
        let mut scenario = read_scenario(&self.scenario)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        scenario.traffic.edge = self.edge.unwrap_or(scenario.traffic.edge);
        scenario.tier.fabric = self.fabric.unwrap_or(scenario.tier.fabric);
        let Some((list, keys)) = self.hosts.as_ref().zip(self.keys.as_ref()) else {
            ensure!(
                (scenario.expect.power_losses, scenario.expect.partitions) == (0, 0),
                "`expect.power_losses` and `expect.partitions` count hosts; give --hosts, or remove them"
            );
            return Ok((scenario, None));
        };
        ensure!(
            Keys::authority_path(keys).exists(),
            "--keys: {keys:?} has none; make them with `ferry keys`"
        );
        let hosts = Hosts::parse(&read(list)?, &scenario, keys).context(list.display().to_string())?;
        Ok((scenario, Some(hosts)))
    }

    pub fn options(self, interrupted: &AtomicBool) -> Result<Options<'_>> {
        Ok(Options {
            binary: std::env::current_exe()?,
            previous: None,
            logs: self.logs,
            forget_state: false,
            start_at: None,
            placement: None,
            interrupted,
            say: &|line| _ = writeln!(io::stderr(), "{line}"),
        })
    }
}

pub fn read_scenario(path: &Path) -> Result<Scenario> {
    Scenario::parse(&read(path)?).context(path.display().to_string())
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// A flag that the first signal sets. A second ends this process at once, and the kernel then ends the tier.
pub fn catch_signals() -> Result<Arc<AtomicBool>> {
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, interrupted.clone())?;
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    Ok(interrupted)
}
