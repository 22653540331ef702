//! `ferry config` shows a live tier's configuration, replaces it, or edits one part of it.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use ferry_node::api::{Client, Error};
use ferry_node::config_file::{self, LAST_LINE, Replacement};
use ferry_wire::api::ConfigChange;
use ferry_wire::config::{Backend, Vip, VipName};
use ferry_wire::{Config, ConfigError, ConfigFile};

use super::vip::check_format;
use crate::print::{self, Format};
use crate::target::Target;

const POLL_EVERY: Duration = Duration::from_millis(25);
/// The lower exit codes stand for failures.
const DIFFERS: u8 = 4;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    edit: Option<Edit>,
    /// Replace the configuration with this file. Keys that it leaves out go back to their defaults.
    #[arg(long, value_name = "FILE")]
    set: Option<PathBuf>,
    /// Check the change against the tier, and change nothing.
    #[arg(long, global = true)]
    dry_run: bool,
    /// Likewise, but print only what would change.
    #[arg(long, global = true, conflicts_with = "dry_run")]
    diff: bool,
    /// With --diff, exit with 4 if anything would change.
    #[arg(long, global = true, requires = "diff")]
    exit_code: bool,
    /// Make the change even if it would drop live traffic, or undo what was changed since the file was read.
    #[arg(long, global = true)]
    force: bool,
    /// How long to wait until the change is in force everywhere. It goes on spreading after that.
    /// A switch that has just died holds it up for `timing.router_hold_time`.
    #[arg(long, global = true, default_value = "60s", value_parser = ferry_wire::duration::parse)]
    wait: Duration,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

/// Only those that remove something end open connections.
#[derive(Clone, clap::Subcommand)]
enum Edit {
    /// Add public addresses, prefixes or ranges to the pool, or put retired ones back to use.
    AddPublic {
        #[arg(required = true)]
        addresses: Vec<String>,
    },
    /// Open no more flows on these public addresses.
    RetirePublic {
        #[arg(required = true)]
        addresses: Vec<String>,
    },
    /// Add a VIP with these backends.
    AddVip {
        vip: SocketAddr,
        #[arg(required = true)]
        backends: Vec<SocketAddr>,
        /// Have new connections avoid the backends that accept none through the tunnel.
        #[arg(long)]
        health_check: bool,
    },
    /// Refuse new connections to a VIP.
    RetireVip { vip: SocketAddr },
    /// Add backends to a VIP, or change their weight.
    AddBackend {
        vip: SocketAddr,
        #[arg(required = true)]
        backends: Vec<SocketAddr>,
        #[arg(long, default_value_t = 1)]
        weight: u16,
    },
    /// Send no new connections to these backends.
    RetireBackend {
        vip: SocketAddr,
        #[arg(required = true)]
        backends: Vec<SocketAddr>,
    },
    /// Take these backends out, retired or not, and end their open connections.
    RemoveBackend {
        vip: SocketAddr,
        #[arg(required = true)]
        backends: Vec<SocketAddr>,
    },
    /// Take a VIP out, retired or not, and end its open connections.
    RemoveVip { vip: SocketAddr },
}

pub fn run(args: Args) -> Result<ExitCode> {
    // A subcommand names the one thing that it changes, so it cannot do more than was meant, as a file can.
    let is_forced = args.force || args.set.is_none();
    let client = args.target.client()?.with_force(is_forced);
    let file = args.set.as_deref().map(config_file::read_change).transpose()?;
    let change = |old: &Config| {
        let mut config = old.clone();
        if let Some(Replacement { file, is_cut_short }) = &file {
            let mut file = file.clone();
            // To say what a tenant has anyway is no change.
            for (name, count) in unusual_home_slots(&client, old)? {
                file.tenants.get_mut(&name).and_then(|it| it.home_slots.take_if(|it| *it == count));
            }
            config = file.clone().resolve_change(old)?;
            let stale = file.revision.as_ref().filter(|&read| *read != old.revision());
            if let Some(read) = stale.filter(|_| !args.force && config != *old) {
                bail!(Error::Rejected(ConfigChange::stale(read, &client.history()?.config_changes)));
            }
            if *is_cut_short && !args.force && config != *old {
                let harms =
                    config.check_harmless(old, 0).err().map(|it| format!("\n{it}")).unwrap_or_default();
                bail!(Error::Rejected(format!(
                    "--set: the file seems to be cut short, since it lacks the line `{LAST_LINE}`; \
                     if it is whole, put that line back, or give --force{harms}"
                )));
            }
        }
        args.edit.clone().map(|edit| edit.apply(&mut config)).transpose()?;
        config.validate_change(old)?;
        if !args.force {
            config.ports_taken_since(old).iter().try_for_each(|port| client.check_unused(port))?;
        }
        Ok(config)
    };

    let applies = (args.edit.is_some() || file.is_some()) && !args.dry_run && !args.diff;
    let preview = || client.config().map_err(Into::into).and_then(|old| change(&old).map(|new| (old, new)));
    let removed = args.edit.as_ref().and_then(Edit::removed).filter(|_| applies);
    let (old, config) = if applies && removed.is_none() { client.edit_config(change) } else { preview() }?;
    if let Some((address, backends)) = removed {
        check_format(&client)?;
        client.remove_vip(VipName { address, protocol: None }, backends, true)?;
    }
    let differences = config.differences(&old);
    if args.diff {
        args.format
            .print(&differences, |out, lines| lines.iter().try_for_each(|it| writeln!(out, "{it}")))?;
    } else {
        differences.iter().for_each(|line| eprintln!("{line}"));
    }
    print::warnings(config.warnings_after(&old));
    if !differences.is_empty() {
        let most_flows = client.status()?.instances.iter().map(|instance| instance.flows).max().unwrap_or(0);
        if !applies && !is_forced {
            config.check_harmless(&old, most_flows).map_err(Error::Rejected)?;
        }
        // A removal is a request of its own, to which the rules for a whole configuration do not apply.
        if !applies
            && args.edit.as_ref().and_then(Edit::removed).is_none()
            && !client.check_config(&config)?
        {
            print::warnings(vec!["the leader runs an older build, and may yet refuse this change".into()]);
        }
        print::warnings(config.harms(&old, most_flows));
    }
    if applies {
        wait_until_in_force(&client, args.wait)?;
    }
    if args.diff {
        return Ok(ExitCode::from(if args.exit_code && !differences.is_empty() { DIFFERS } else { 0 }));
    } else if applies && !args.format.json {
        println!("The configuration is in force everywhere.");
        return Ok(ExitCode::SUCCESS);
    }
    let home_slots = unusual_home_slots(&client, &old)?;
    args.format.print(&ConfigFile::from(&config), |out, file| {
        // What a dry run prints is a change to the revision that is in force, so that too can be given to --set.
        let mut file = ConfigFile { revision: Some(old.revision()), ..file.clone() };
        for (name, count) in &home_slots {
            file.tenants.get_mut(name).map(|it| it.home_slots.get_or_insert(*count));
        }
        write!(out, "{}", config_file::to_text(&file).map_err(io::Error::other)?)
    })
}

/// The tenants that a tier which was founded on this configuration would fold otherwise, with their home slots here. The file
/// must say those, or in such a tier a lost flow's server and its client would reach different slots.
fn unusual_home_slots(client: &Client, config: &Config) -> Result<Vec<(String, u32)>> {
    if config.tenants.iter().all(|it| it.tenant.public.is_empty()) {
        return Ok(Vec::new());
    }
    let counts = client.tenants()?.into_iter().map(|it| (it.name, it.home_slots.unwrap_or(0)));
    let is_unusual = |(name, count): &(String, u32)| {
        let tenant = config.tenants.get(name).map(|it| &it.tenant);
        tenant.is_some_and(|it| it.home_slots.is_none() && it.home_slots_if_new(config.slots) != *count)
    };
    Ok(counts.filter(is_unusual).collect())
}

pub fn wait_until_in_force(client: &Client, patience: Duration) -> Result<()> {
    let deadline = Instant::now() + patience;
    loop {
        let awaited = client.status()?.awaited;
        if awaited.is_empty() {
            let note = |id| format!("switch {id} is dead, and gets the change when it returns");
            print::warnings(awaited.dead_switches.iter().map(note).collect());
            return Ok(());
        }
        ensure!(
            !(awaited.foreign && client.review()?.is_awaited),
            "the log has the change, which is not in force until you have run `ferry confirm`; \
             any nodes of the lost log go on serving by their old configuration"
        );
        let whom = print::awaited(&awaited);
        ensure!(
            Instant::now() < deadline,
            "the log has the change, which still waits for {whom}; see `ferry status`"
        );
        std::thread::sleep(POLL_EVERY);
    }
}

impl Edit {
    fn apply(self, config: &mut Config) -> Result<(), ConfigError> {
        let weighing = |weight| move |address| Backend::new(address, weight);
        match self {
            Self::AddPublic { addresses } => config.add_public(&addresses)?,
            Self::RetirePublic { addresses } => config.retire_public(&addresses)?,
            Self::AddVip { vip, backends, health_check } => {
                let vip =
                    Vip { health_check, ..Vip::new(vip, backends.into_iter().map(weighing(1)).collect()) };
                let vip = config.place_vip(vip);
                if !config.vips.contains(&vip) {
                    config.vips.push(vip);
                }
            }
            Self::RetireVip { vip } => _ = config.vips.remove(position(config, vip)?),
            Self::AddBackend { vip, backends, weight } => {
                let known = backends_of(config, vip)?;
                known.retain(|backend| !backends.contains(&backend.address));
                known.extend(backends.into_iter().map(weighing(weight)));
            }
            Self::RetireBackend { vip, backends } => {
                let known = backends_of(config, vip)?;
                if let Some(stray) =
                    backends.iter().find(|&&it| known.iter().all(|backend| backend.address != it))
                {
                    return Err(ConfigError::new(
                        "backends",
                        format!("{vip} has no {stray}; `ferry config` lists them"),
                    ));
                }
                known.retain(|backend| !backends.contains(&backend.address));
            }
            Self::RemoveBackend { vip, backends } => {
                let vips = config.vips.iter_mut().filter(|known| known.address == vip);
                vips.for_each(|vip| vip.backends.retain(|backend| !backends.contains(&backend.address)));
            }
            Self::RemoveVip { vip } => config.vips.retain(|known| known.address != vip),
        }
        Ok(())
    }

    /// The VIP and the backends whose flows are to end. No backends stand for all.
    fn removed(&self) -> Option<(SocketAddr, &[SocketAddr])> {
        match self {
            Self::RemoveBackend { vip, backends } => Some((*vip, backends)),
            Self::RemoveVip { vip } => Some((*vip, &[])),
            _ => None,
        }
    }
}

fn position(config: &Config, vip: SocketAddr) -> Result<usize, ConfigError> {
    let found = VipName { address: vip, protocol: None }.find(config.vips.iter().map(Vip::id))?;
    found.ok_or_else(|| ConfigError::new("vip", format!("there is no {vip}; `ferry config` lists them")))
}

fn backends_of(config: &mut Config, vip: SocketAddr) -> Result<&mut Vec<Backend>, ConfigError> {
    position(config, vip).map(|position| &mut config.vips[position].backends)
}
