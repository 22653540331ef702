//! `ferry vip` lists, adds, changes and removes VIPs and their backends.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use ferry_node::api::{Client, Error, Method};
use ferry_wire::config::{
    Affinity, Backend, BackendState, HealthCheck, Vip, VipName, VipProtocol, VipStatus,
};
use ferry_wire::{ConfigError, FORMATS};
use serde_json::{Value, json};

use super::config::wait_until_in_force;
use crate::print::Format;
use crate::target::Target;

const LONGEST_DRAIN: Duration = Duration::from_hours(365 * 24);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// Make the change even if it ends a translated flow that has the VIP's port or a backend's.
    #[arg(long, global = true)]
    force: bool,
    /// How long to wait until a change is in force everywhere. It goes on spreading after that.
    #[arg(long, global = true, default_value = "60s", value_parser = ferry_wire::duration::parse)]
    wait: Duration,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the VIPs, with the state and the health of their backends.
    List,
    /// The same for one VIP.
    Show { vip: VipName },
    /// Add a VIP, or forward a port to a tenant's host.
    Add {
        /// Like 198.51.100.1:443/tcp. With no protocol it takes both TCP and UDP.
        vip: VipName,
        #[arg(required = true)]
        backends: Vec<SocketAddr>,
        /// The tenant whose hosts the backends are.
        #[arg(long)]
        tenant: Option<String>,
        #[command(flatten)]
        settings: Settings,
    },
    /// Change a VIP's settings. Open connections are not affected.
    Set {
        vip: VipName,
        /// tcp, udp or both.
        #[arg(long)]
        protocol: Option<VipProtocol>,
        #[command(flatten)]
        settings: Settings,
        /// Stop checking the backends' health.
        #[arg(long, conflicts_with_all = ["health_check", "health_http", "health_port"])]
        no_health_check: bool,
        /// Lift the limit of flows.
        #[arg(long, conflicts_with = "max_flows")]
        no_max_flows: bool,
    },
    /// Remove a VIP, and end its connections.
    Remove { vip: VipName },
    /// Add backends, change their weight, or put drained ones back to use.
    AddBackend {
        #[command(flatten)]
        of: Backends,
        #[arg(long, default_value_t = 1)]
        weight: u16,
    },
    /// Send no new connections to these backends.
    Drain {
        #[command(flatten)]
        of: Backends,
        /// End the connections that are left after this long. Without it, they may go on for ever.
        #[arg(long, value_parser = ferry_wire::duration::parse)]
        timeout: Option<Duration>,
    },
    /// Remove backends, and end their connections.
    RemoveBackend(Backends),
}

#[derive(clap::Args)]
struct Backends {
    vip: VipName,
    #[arg(required = true)]
    backends: Vec<SocketAddr>,
}

#[derive(clap::Args)]
struct Settings {
    /// With client-ip, all connections from one address get the same backend. The default is none.
    #[arg(long)]
    affinity: Option<Affinity>,
    /// Have new connections avoid the backends that accept no TCP connection through the tunnel.
    #[arg(long)]
    health_check: bool,
    /// Likewise, but they must answer a GET of this path with a status from 200 to 399.
    #[arg(long, value_name = "PATH")]
    health_http: Option<String>,
    /// Check this port, and not each backend's own.
    #[arg(long, value_name = "PORT")]
    health_port: Option<u16>,
    /// Refuse new flows beyond about this many.
    #[arg(long)]
    max_flows: Option<u64>,
}

impl Settings {
    fn health(&self) -> Option<HealthCheck> {
        let check = HealthCheck { port: self.health_port, http: self.health_http.clone() };
        (check != HealthCheck::default()).then_some(check)
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let client = args.target.client()?.with_force(args.force);
    let change = match args.action {
        Action::List => return args.format.print(&client.vips()?, |out, vips| print(out, vips)),
        Action::Show { vip } => {
            return args.format.print(&client.vip(vip)?, |out, vip| print(out, std::slice::from_ref(vip)));
        }
        Action::Add { vip: name, backends, tenant, settings } => {
            let vip = Vip {
                protocol: name.protocol.unwrap_or_default(),
                tenant,
                affinity: settings.affinity.unwrap_or_default(),
                max_flows: settings.max_flows,
                health_check: settings.health_check,
                health: settings.health(),
                ..Vip::new(name.address, backends.into_iter().map(|it| Backend::new(it, 1)).collect())
            };
            client.add_vip(name, &vip)?
        }
        Action::Set { vip, protocol, settings, no_health_check, no_max_flows } => {
            let sets_health = no_health_check || settings.health_check || settings.health().is_some();
            // `--health-check` asks for a plain check. Otherwise the part of the present one that is not given stays.
            let health = match settings.health() {
                Some(HealthCheck { port, http }) if settings.health_check => {
                    json!({ "port": port, "http": http })
                }
                given => json!(given),
            };
            let keys = [
                ("protocol", json!(protocol), protocol.is_some()),
                ("affinity", json!(settings.affinity), settings.affinity.is_some()),
                ("max_flows", json!(settings.max_flows), settings.max_flows.is_some() || no_max_flows),
                ("health_check", json!(settings.health_check), sets_health),
                ("health", health, sets_health),
            ];
            let given =
                keys.into_iter().filter_map(|(key, value, is_given)| is_given.then_some((key, value)));
            client.change_vip(Method::PATCH, vip, &[], &Value::from_iter(given))?
        }
        Action::Remove { vip } => {
            check_format(&client)?;
            // The API takes a VIP that is not listed, but here it is more likely mistyped.
            client.vip(vip)?;
            client.remove_vip(vip, &[], false)?
        }
        Action::AddBackend { of, weight } => {
            client.change_vip(Method::PUT, of.vip, &of.backends, &json!({ "weight": weight }))?
        }
        Action::Drain { of, timeout } => {
            ensure!(
                timeout <= Some(LONGEST_DRAIN),
                ConfigError::new("--timeout", "give a year at most, or leave it out")
            );
            // The leader's clock ends the drain, and this host's may differ.
            let now = UNIX_EPOCH + Duration::from_micros(client.status()?.unix_us);
            let until = timeout.map(|it| humantime::format_rfc3339_millis(now + it).to_string());
            let keys = json!({ "state": BackendState::Draining, "drain_until": until });
            client.change_vip(Method::PATCH, of.vip, &of.backends, &keys)?
        }
        Action::RemoveBackend(Backends { vip, backends }) => {
            // The API takes a backend that is not listed, but here it is more likely mistyped.
            let listed = client.vip(vip)?.backends;
            for address in &backends {
                let fix = format!("{vip} has no {address}; `ferry vip show {vip}` lists them");
                ensure!(listed.iter().any(|it| it.address == *address), ConfigError::new("backends", fix));
            }
            check_format(&client)?;
            client.remove_vip(vip, &backends, false)?
        }
    };
    change.differences.iter().for_each(|line| eprintln!("{line}"));
    wait_until_in_force(&client, args.wait)?;
    args.format.print(&change.differences, |out, differences| {
        match change.changed || !differences.is_empty() {
            true => writeln!(out, "The change is in force everywhere."),
            false => writeln!(out, "Nothing needed to change."),
        }
    })
}

/// A tier of a format that this build no longer speaks would take a removal, and leave some of its flows open.
pub fn check_format(client: &Client) -> Result<(), Error> {
    match client.status()?.format {
        format if format < FORMATS.oldest => FORMATS.check(format).map_err(Error::Rejected),
        _ => Ok(()),
    }
}

fn print(out: &mut dyn Write, vips: &[VipStatus]) -> io::Result<()> {
    if vips.is_empty() {
        return writeln!(out, "There are no VIPs. `ferry vip add` adds one.");
    }
    for status in vips {
        let vip = &status.config;
        write!(
            out,
            "{}: {} of {} backends in service",
            vip.id(),
            status.healthy_backends(),
            vip.backends.len()
        )?;
        let notes = [
            vip.tenant.as_ref().map(|tenant| format!("tenant {tenant}")),
            (vip.affinity != Affinity::None).then(|| format!("affinity {}", vip.affinity)),
            vip.max_flows.map(|most| format!("at most {most} flows")),
            status.udp_held_down.then(|| "UDP waits for the port's hold-down".into()),
            (status.refused_total > 0).then(|| format!("{} packets refused", status.refused_total)),
        ];
        notes.iter().flatten().try_for_each(|note| write!(out, ", {note}"))?;
        writeln!(
            out,
            "\n  {:<21}  {:>6}  {:>11}  {:<8}  health",
            "backend", "weight", "connections", "state"
        )?;
        for (backend, seen) in vip.backends.iter().zip(&status.backends) {
            let health = match (seen.up, &seen.last_check) {
                (true, None) => "not checked".into(),
                (false, None) => "down".into(),
                (up, Some(last)) => format!("{} (last check: {last})", if up { "up" } else { "down" }),
            };
            let (Backend { address, weight, .. }, state) = (backend, backend.state.to_string());
            write!(
                out,
                "  {address:<21}  {weight:>6}  {:>11}  {state:<8}  {health}",
                seen.connections_total
            )?;
            match backend.drain_until {
                Some(until) => writeln!(out, ", drains until {}", humantime::format_rfc3339_seconds(until))?,
                None => writeln!(out)?,
            }
        }
    }
    Ok(())
}
