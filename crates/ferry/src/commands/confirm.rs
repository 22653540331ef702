//! `ferry confirm` lets a tier go on that waits for its operator's word.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use ferry_wire::confirmation::{Confirmation, FormerBackend, Review, Take};

use crate::print::Format;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// Only show whether the tier waits, and how a surviving node's configuration differs from the backup's.
    #[arg(long, conflicts_with_all = ["backup", "survivor", "former_backend"])]
    dry_run: bool,
    /// Serve with the configuration that `ferry config` shows, although a surviving node has another.
    #[arg(long, conflicts_with = "survivor")]
    backup: bool,
    /// Serve with the configuration of the newest surviving node.
    #[arg(long)]
    survivor: bool,
    /// A UDP backend of the lost tier that the configuration lacks. Its answers to old clients are then refused, and do not
    /// leave by the NAT. Leave TENANT out for a host of the default tenant.
    #[arg(long, value_name = "[TENANT/]ADDRESS:PORT", value_delimiter = ',', value_parser = former_backend)]
    former_backend: Vec<FormerBackend>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

fn former_backend(text: &str) -> Result<FormerBackend, &'static str> {
    let (tenant, address) =
        text.split_once('/').map_or((None, text), |(name, rest)| (Some(name.into()), rest));
    Ok(FormerBackend { tenant, address: address.parse().or(Err("write it like acme/10.1.0.9:53"))? })
}

pub fn run(args: Args) -> Result<ExitCode> {
    let client = args.target.client()?;
    let review = client.review()?;
    if args.dry_run {
        return args.format.print(&review, |out, review| {
            print_survivor(out, review)?;
            writeln!(out, "{}", if review.is_awaited { WAITS } else { DOES_NOT_WAIT })
        });
    }
    print_survivor(&mut io::stderr(), &review)?;
    let take = args.backup.then_some(Take::Backup).or(args.survivor.then_some(Take::Survivor));
    let status = client.confirm(Confirmation { take, former_backends: args.former_backend, author: None })?;
    args.format.print(&status, |out, _| {
        writeln!(out, "{}", if review.is_awaited { CONFIRMED } else { DOES_NOT_WAIT })
    })
}

const WAITS: &str = "The tier waits for `ferry confirm`.";
const DOES_NOT_WAIT: &str = "The tier does not wait for a confirmation.";
const CONFIRMED: &str = "Confirmed. `ferry status` shows whether the tier waits for anything else.";

fn print_survivor(out: &mut dyn Write, review: &Review) -> io::Result<()> {
    let Some(survivor) = &review.survivor else { return Ok(()) };
    let node = &survivor.node;
    if survivor.differences.is_empty() {
        return writeln!(out, "The newest survivor, {node}, knows of no change that the backup lacks.");
    }
    writeln!(out, "The newest survivor, {node}, differs from the backup in this:")?;
    survivor.differences.iter().try_for_each(|line| writeln!(out, "  {line}"))
}
