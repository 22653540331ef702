//! `ferry confirm` lets a tier go on that waits for its operator's word.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use ferry_node::api::Error;
use ferry_wire::confirmation::{Confirmation, FormerBackend, Question, Review, Take};

use crate::print::Format;
use crate::target::Target;

/// A table of 10 MB takes this long at 3 Mbit/s.
const WAIT_FOR_A_SURVIVOR: Duration = Duration::from_secs(30);
const POLL_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// Only show whether the tier waits and for what, and how a surviving node's configuration differs from the backup's.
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
    let mut review = client.review()?;
    if let Some(node) = review.sending.as_ref().filter(|_| !args.backup) {
        eprintln!("Waiting for the configuration of {node}, which has outlived the lost log.");
        let deadline = Instant::now() + WAIT_FOR_A_SURVIVOR;
        while review.sending.is_some() && Instant::now() < deadline {
            std::thread::sleep(POLL_EVERY);
            review = client.review()?;
        }
    }
    if args.dry_run {
        return args.format.print(&review, |out, review| {
            print_question(out, review)?;
            writeln!(out, "{}", if review.is_awaited { WAITS } else { DOES_NOT_WAIT })
        });
    }
    print_question(&mut io::stderr(), &review)?;
    let take = args.backup.then_some(Take::Backup).or(args.survivor.then_some(Take::Survivor));
    // An option shows that the operator has a configuration in mind, and the leader then refuses.
    let is_plain = take.is_none() && args.former_backend.is_empty();
    let unheard = if is_plain { review.unheard.clone() } else { Vec::new() };
    let status = client
        .confirm(Confirmation { take, former_backends: args.former_backend, unheard, author: None })
        .inspect_err(|error| {
            if matches!(error, Error::Unreachable(_)) && review.question == Some(Question::Restarted) {
                eprintln!("It is answered once most witnesses have stored it. {LOOK}");
            }
        })?;
    args.format.print(&status, |out, _| match review.question {
        None => writeln!(out, "{DOES_NOT_WAIT}"),
        Some(Question::Restarted) => {
            writeln!(out, "Confirmed that the log goes on without {}. {LOOK}", review.unheard.join(", "))
        }
        Some(_) => writeln!(out, "Confirmed the configuration. {LOOK}"),
    })
}

const WAITS: &str = "The tier waits for `ferry confirm`.";
const DOES_NOT_WAIT: &str = "The tier does not wait for a confirmation.";
const LOOK: &str = "`ferry status` shows whether the tier waits for anything else.";

fn print_question(out: &mut dyn Write, review: &Review) -> io::Result<()> {
    match review.question {
        None => {}
        Some(Question::Restored) => writeln!(
            out,
            "The log was restored from a backup. To confirm is to say that its configuration is still right."
        )?,
        Some(Question::Refounded) => writeln!(
            out,
            "This tier takes the place of one whose log was lost. To confirm is to say that its configuration is right."
        )?,
        Some(Question::Restarted) => writeln!(
            out,
            "The log has restarted with most of its witnesses, and has not heard from {}.\n\
             To confirm is to say that those have stopped, or that no disk was put back to an old copy.",
            review.unheard.join(", ")
        )?,
    }
    if let Some(node) = &review.sending {
        writeln!(
            out,
            "The configuration of {node} has yet to arrive, and may have changes that are not shown here."
        )?;
    }
    for step in &review.further_steps {
        writeln!(out, "A confirmation will not be enough: {step}.")?;
    }
    let Some(survivor) = &review.survivor else { return Ok(()) };
    let node = &survivor.node;
    if survivor.differences.is_empty() {
        return writeln!(out, "The newest survivor, {node}, knows of no change that the backup lacks.");
    }
    writeln!(out, "The newest survivor, {node}, differs from the backup in this:")?;
    survivor.differences.iter().try_for_each(|line| writeln!(out, "  {line}"))
}
