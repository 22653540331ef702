//! `ferry traffic` shows what each tenant and VIP has sent and received, and what of theirs was discarded.

use std::cmp::Reverse;
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use ferry_wire::config::VipName;
use ferry_wire::reasons::explain;
use ferry_wire::tenant::DEFAULT_NAME;
use ferry_wire::traffic::{AccountStatus, Counts, Discarded, Recent};
use indicatif::HumanCount;

use crate::print::Format;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// Only this tenant, with its discards by reason and a sample of the recent ones.
    #[arg(long, conflicts_with = "vip")]
    tenant: Option<String>,
    /// The same for this VIP.
    #[arg(long, value_name = "ADDRESS:PORT[/tcp|/udp]")]
    vip: Option<VipName>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { tenant, vip, format, target }: Args) -> Result<ExitCode> {
    let client = target.client()?;
    // A name that is misspelt must not pass for a tenant that has sent nothing.
    if let Some(name) = tenant.as_deref().filter(|&name| name != DEFAULT_NAME) {
        client.tenant(name)?;
    }
    let mut traffic = client.traffic()?;
    let is_chosen = tenant.is_some() || vip.is_some();
    let protocols = vip.and_then(|it| it.protocol).unwrap_or_default().each();
    traffic.accounts.retain(|it| {
        let is_named = (&it.tenant, it.vip) == (&tenant, vip.map(|it| it.address));
        !is_chosen || is_named && it.protocol.is_none_or(|it| protocols.contains(&it))
    });
    format.print(&traffic, |out, traffic| {
        print_totals(out, &traffic.accounts)?;
        traffic.accounts.iter().filter(|_| is_chosen).try_for_each(|it| print_discards(out, it))
    })
}

/// The heaviest come first.
fn print_totals(out: &mut dyn Write, accounts: &[AccountStatus]) -> io::Result<()> {
    if accounts.is_empty() {
        return writeln!(out, "No packet has been counted yet.");
    }
    let mut accounts = Vec::from_iter(accounts);
    accounts.sort_by_key(|it| Reverse(it.counts.inbound.bytes.saturating_add(it.counts.outbound.bytes)));
    writeln!(out, "ACCOUNT\tBYTES IN\tBYTES OUT\tPACKETS IN\tPACKETS OUT\tDISCARDED\tMOSTLY AS")?;
    for account @ AccountStatus { counts: Counts { inbound, outbound, discarded, .. }, .. } in accounts {
        let counts =
            [inbound.bytes, outbound.bytes, inbound.packets, outbound.packets, discarded.values().sum()];
        let counts = counts.map(|count| HumanCount(count).to_string()).join("\t");
        let commonest =
            discarded.iter().max_by_key(|&(_, packets)| packets).map_or("-", |(reason, _)| reason);
        writeln!(out, "{}\t{counts}\t{commonest}", account.name())?;
    }
    Ok(())
}

fn print_discards(out: &mut dyn Write, account: &AccountStatus) -> io::Result<()> {
    if !account.counts.discarded.is_empty() {
        writeln!(out, "\nDiscarded for {}:", account.name())?;
    }
    for (reason, &packets) in &account.counts.discarded {
        writeln!(out, "{reason}\t{}\t{}", HumanCount(packets), explain(reason).unwrap_or_default())?;
    }
    if !account.recent.is_empty() {
        writeln!(out, "\nA sample of the last ten minutes:")?;
    }
    print_recent(out, &account.recent)
}

pub fn print_recent(out: &mut dyn Write, recent: &[Recent]) -> io::Result<()> {
    if !recent.is_empty() {
        writeln!(out, "TIME\tPROTOCOL\tSOURCE\tDESTINATION\tREASON\tSENDER TOLD\tBY")?;
    }
    for Recent { unix_us, node, packet: Discarded { reason, refused, protocol, source, destination } } in
        recent
    {
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(*unix_us));
        let told = if *refused { "yes" } else { "no" };
        writeln!(out, "{time}\t{protocol}\t{source}\t{destination}\t{reason}\t{told}\t{node}")?;
    }
    Ok(())
}
