//! `ferry tenant` lists the named tenants, or shows, adds, changes or removes one.

use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ferry_node::api::{Client, Error};
use ferry_wire::config_change::STALE;
use ferry_wire::tenant::{Tenant, TenantRoute, TenantStatus};
use indicatif::HumanCount;
use ipnet::IpNet;

use super::config::wait_until_in_force;
use crate::print::Format;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// Make the change even if it ends flows, or leaves a tenant unable to open any.
    #[arg(long, global = true)]
    force: bool,
    /// How long to wait until the change is in force everywhere. It goes on spreading after that.
    #[arg(long, global = true, default_value = "60s", value_parser = ferry_wire::duration::parse)]
    wait: Duration,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the tenants, with the ports that each uses.
    List,
    /// Show one tenant's settings.
    Show { name: String },
    /// Add a tenant.
    Add {
        name: String,
        /// The VNI of its hosts. Tenants whose addresses do not overlap may share one.
        #[arg(long)]
        vni: u32,
        #[command(flatten)]
        settings: Settings,
    },
    /// Change the settings that are given, and keep the others.
    Set {
        name: String,
        #[command(flatten)]
        settings: Settings,
        /// Remove this route. If that ends flows, it takes --force.
        #[arg(long, value_name = "PREFIX")]
        remove_route: Vec<IpNet>,
        /// Give up this public address, which is then retired.
        #[arg(long, value_name = "ADDRESS")]
        remove_public: Vec<Ipv4Addr>,
    },
    /// Remove a tenant, end its flows, and retire its own public addresses.
    Remove { name: String },
}

#[derive(clap::Args)]
struct Settings {
    /// Add a route, or replace the one to that prefix: 10.0.0.0/24,192.0.2.7:4789,02:00:00:00:00:07. It may have several next hops.
    #[arg(long, value_name = "PREFIX,VIA,MAC", value_parser = parse_route)]
    route: Vec<TenantRoute>,
    /// Add a public address that only this tenant uses. It joins the pool if it is new.
    #[arg(long, value_name = "ADDRESS")]
    public: Vec<Ipv4Addr>,
    /// On how many slots a new tenant's flows lie, if its addresses are new to the pool: 0 for all, or `none` to let the tier choose.
    #[arg(long, value_name = "COUNT", value_parser = parse_quota)]
    home_slots: Option<Quota>,
    /// How many public ports it may hold at once, or `none`.
    #[arg(long, value_name = "COUNT", value_parser = parse_quota)]
    max_ports: Option<Quota>,
    /// How many flows it may try to open in a second, or `none`.
    #[arg(long, value_name = "COUNT", value_parser = parse_quota)]
    max_new_flows_per_s: Option<Quota>,
}

#[derive(Clone, Copy)]
struct Quota(Option<u32>);

fn parse_quota(text: &str) -> Result<Quota> {
    (text != "none").then(|| text.parse()).transpose().map(Quota).context("give a number, or `none`")
}

fn parse_route(text: &str) -> Result<TenantRoute> {
    let parts: Vec<_> = text.split(',').map(str::trim).collect();
    let [prefix, via @ .., mac] = &parts[..] else {
        bail!("write it like 10.0.0.0/24,192.0.2.7:4789,02:00:00:00:00:07")
    };
    Ok(serde_json::from_value(serde_json::json!({ "prefix": prefix, "via": via, "mac": mac }))?)
}

pub fn run(Args { action, force, wait, format, target }: Args) -> Result<ExitCode> {
    let client = target.client()?.with_force(force);
    let tenant = match action {
        Action::List => return format.print(&client.tenants()?, |out, all| print_tenants(out, all)),
        Action::Show { name } => {
            return format.print(&client.tenant(&name)?, |out, it| {
                write!(out, "{}", toml::to_string(it).map_err(io::Error::other)?)
            });
        }
        Action::Add { name, vni, settings } => {
            let tenant = settings.applied_to(Tenant { vni, ..Tenant::default() });
            client.set_tenant(&name, None, tenant.clone()).map(|_| Some(tenant))?
        }
        Action::Set { name, settings, remove_route, remove_public } => {
            Some(edit(&client, &name, |mut tenant| {
                let lacks =
                    |what| Error::Rejected(format!("{name} has no {what}; see `ferry tenant show {name}`"));
                for prefix in &remove_route {
                    let removed =
                        tenant.routes.extract_if(.., |route| route.prefix.trunc() == prefix.trunc()).count();
                    ensure!(removed > 0, lacks(format!("route to {prefix}")));
                }
                for address in &remove_public {
                    ensure!(
                        tenant.public.extract_if(.., |it| it == address).count() > 0,
                        lacks(format!("address {address}"))
                    );
                }
                Ok(settings.applied_to(tenant))
            })?)
        }
        Action::Remove { name } => client.remove_tenant(&name).map(|_| None)?,
    };
    wait_until_in_force(&client, wait)?;
    format.print(&tenant, |out, _| writeln!(out, "The change is in force everywhere."))
}

/// If somebody else changes the tenant meanwhile, this starts again from theirs.
fn edit(client: &Client, name: &str, change: impl Fn(Tenant) -> Result<Tenant>) -> Result<Tenant> {
    loop {
        let old = client.tenant(name)?;
        let new = change(old.clone())?;
        match client.set_tenant(name, Some(old), new.clone()) {
            Err(Error::Rejected(why)) if why.starts_with(STALE) => {}
            outcome => return Ok(outcome.map(|_| new)?),
        }
    }
}

impl Settings {
    fn applied_to(&self, mut tenant: Tenant) -> Tenant {
        tenant.routes.retain(|old| self.route.iter().all(|new| new.prefix.trunc() != old.prefix.trunc()));
        tenant.routes.extend_from_slice(&self.route);
        let new: Vec<_> = self.public.iter().filter(|it| !tenant.public.contains(it)).collect();
        tenant.public.extend(new);
        tenant.home_slots = self.home_slots.map_or(tenant.home_slots, |count| count.0);
        tenant.max_ports = self.max_ports.map_or(tenant.max_ports, |quota| quota.0);
        tenant.max_new_flows_per_s =
            self.max_new_flows_per_s.map_or(tenant.max_new_flows_per_s, |quota| quota.0);
        tenant
    }
}

pub fn print_tenants(out: &mut dyn Write, tenants: &[TenantStatus]) -> io::Result<()> {
    writeln!(out, "TENANT\tVNI\tROUTES\tPORTS\tQUOTA\tREFUSED\tPUBLIC")?;
    for TenantStatus { name, vni, routes, public, ports_used, max_ports, refused, .. } in tenants {
        let quota = max_ports.map_or("none".into(), |it| HumanCount(it.into()).to_string());
        let public = match &public[..] {
            [] => "shared".into(),
            [only] => only.to_string(),
            [first, more @ ..] => format!("{first} and {} more", more.len()),
        };
        writeln!(
            out,
            "{name}\t{vni}\t{routes}\t{}\t{quota}\t{}\t{public}",
            HumanCount(*ports_used),
            HumanCount(*refused)
        )?;
    }
    Ok(())
}
