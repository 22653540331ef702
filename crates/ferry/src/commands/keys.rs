//! `ferry keys` makes a tier's keys, shows which ones each node has, and replaces them under traffic.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ferry_node::BadInput;
use ferry_node::api::Client;
use ferry_node::keys::{self, Authority, NodeKeys, NodeName, Role, Rotation, Step, Token};

use crate::print::Format;
use crate::target::Target;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    /// Where to put a new tier's keys. It must not hold keys already.
    #[arg(required = true)]
    dir: Option<PathBuf>,
    /// The names and addresses of the coordinators and the members of the log.
    #[arg(long, value_name = "HOST", value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// How long the certificates last.
    #[arg(long, value_name = "TIME", default_value = keys::DEFAULT_VALIDITY, value_parser = keys::parse_validity)]
    valid_for: Duration,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Give nodes certificates that name them, each with its other files in DIR/nodes/NODE.
    Issue {
        /// The directory that `ferry keys` made.
        dir: PathBuf,
        /// Such as coordinator-0, log-0, switch-1 or instance-2.
        #[arg(value_name = "NODE", required_unless_present = "hosts")]
        nodes: Vec<NodeName>,
        /// Replace the list of the names and addresses of the coordinators and the members of the log.
        #[arg(long, value_name = "HOST", value_delimiter = ',')]
        hosts: Vec<String>,
    },
    /// Show which keys each node has, and when they expire.
    Status {
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
    /// Replace every key of a running tier, or carry on doing so. No connection ends.
    Rotate(Rotating),
    /// Shut nodes out, by a rotation in which they get no new keys.
    Revoke {
        /// Such as coordinator-0, switch-1 or instance-2.
        #[arg(value_name = "NODE", required = true)]
        nodes: Vec<NodeName>,
        #[command(flatten)]
        rotating: Rotating,
    },
}

#[derive(clap::Args)]
struct Rotating {
    /// A shell command that copies each node's files to it, from the directory in $FERRY_KEYS. It is run after each step.
    ///
    /// Without it, one step is taken, and you copy the files before you ask for the next.
    #[arg(long, value_name = "COMMAND")]
    install: Option<String>,
    /// Go on even if a revoked node carries traffic, which is then lost.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    rotation: Rotation,
    #[command(flatten)]
    target: Target,
}

const WHO_GETS_WHAT: &str = "\
Give every host ca.pem, the files of its role, and no others:
  log members    log.pem log.key
  coordinators   coordinator.pem coordinator.key operator.token viewer.token
  switches       switch.pem switch.key fabric.secret
  instances      instance.pem instance.key fabric.secret
  people         operator.token, or viewer.token to look only
Better still, give each node a certificate of its own, with `ferry keys issue`.
Keep authority.json off the nodes: it can sign for any of them.";

pub fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        None => {
            let dir = args.dir.context("give a directory")?;
            Authority::create(&dir, &args.hosts, args.valid_for)?;
            println!("The keys are in {}.\n{WHO_GETS_WHAT}", dir.display());
        }
        Some(Action::Issue { dir, nodes, hosts }) => {
            let mut authority = Authority::open(&dir).map_err(BadInput)?;
            authority.issue(&nodes, &hosts)?;
            for node in nodes {
                println!("The files of {node} are in {}.", authority.folder_of(node).display());
            }
            if !authority.can_sign() {
                println!(
                    "The root's key was not kept, so the certificates change at the next `ferry keys rotate`."
                );
            }
        }
        Some(Action::Status { format, target }) => {
            return format.print(&target.client()?.keys()?, |out, nodes| print_keys(out, nodes));
        }
        Some(Action::Rotate(rotating)) => {
            let (mut authority, client) = rotating.open()?;
            if rotating.force {
                authority.force(&authority.guarded());
            }
            rotating.run(authority, &client, &[])?;
        }
        Some(Action::Revoke { nodes, rotating }) => {
            let (mut authority, client) = rotating.open()?;
            rotating.rotation.check_tokens(nodes.iter().copied())?;
            let tier = Some(&client).filter(|_| !rotating.force && !rotating.rotation.unchecked);
            if let Some(why) = objection(&nodes, &authority, tier)? {
                bail!(BadInput(anyhow!(why)));
            }
            if rotating.force {
                authority.force(&nodes);
            }
            rotating.run(authority, &client, &nodes)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Why these nodes should not be revoked as things stand. Without a client, the tier is not asked.
fn objection(nodes: &[NodeName], authority: &Authority, tier: Option<&Client>) -> Result<Option<String>> {
    let (status, listed) = (tier.map(Client::status).transpose()?, tier.map(Client::keys).transpose()?);
    Ok(nodes.iter().find_map(|&node @ NodeName { role, id }| {
        let why = match role {
            Role::Log => {
                "is needed while the others take up new keys; replace it, and then `ferry keys rotate`"
            }
            _ if !authority.knows(node) && listed.as_ref()?.iter().all(|it| it.node != node) => {
                "is not a node of this tier; see `ferry keys status`, or give --force"
            }
            Role::Coordinator if listed.as_ref()?.iter().any(|it| it.node == node && it.keys.is_some()) => {
                "is running, and as the leader would refuse the new tokens; stop it first, or give --force"
            }
            Role::Instance if status.as_ref()?.instances.iter().any(|it| it.id.0 == id && it.slots > 0) => {
                "has flows, which would end; `ferry drain` it first, or give --force"
            }
            Role::Switch if status.as_ref()?.switches.iter().any(|it| it.id.0 == id && it.reachable) => {
                "is running, and would lose its packets; stop it first, or give --force"
            }
            _ => return None,
        };
        Some(format!("{node} {why}"))
    }))
}

impl Rotating {
    fn open(&self) -> Result<(Authority, Client)> {
        let dir = self.target.keys()?;
        let client = self.target.client()?.following(&dir, Token::Operator);
        Ok((Authority::open(&dir).map_err(BadInput)?, client))
    }

    fn run(&self, mut authority: Authority, client: &Client, revoked: &[NodeName]) -> Result<()> {
        let was_rotating = authority.is_rotating();
        authority.revoke(revoked);
        if was_rotating {
            // The last command may have been interrupted.
            authority.save()?;
            self.install(&authority)?;
        }
        let mut step =
            self.step(&mut authority, client).map_err(|error| match was_rotating && !revoked.is_empty() {
                true => anyhow!("the revocation is saved, but {error:#}"),
                false => error,
            })?;
        if !revoked.is_empty() && step != Step::Done {
            println!("They are shut out only once the rotation is complete.");
        }
        loop {
            println!("{step}");
            match step {
                Step::Done => return Ok(()),
                Step::Trust | Step::TrustAnother => {
                    println!("Whoever uses the API needs the new ca.pem from the next step on.")
                }
                Step::Use => println!("Whoever uses the API needs the present tokens from the next step on."),
                Step::Retire => {}
            }
            self.install(&authority)?;
            // The nodes of `ferry up` read this very directory. With no reports to wait for, the operator sets the pace.
            if self.rotation.unchecked || (self.install.is_none() && !self.target.is_local()) {
                println!(
                    "Once every node has its files from {}, run `ferry keys rotate` again.",
                    authority.dir().display()
                );
                return Ok(());
            }
            // Not a refusal, whatever the cause: the files have changed by now.
            step = self.step(&mut authority, client).map_err(|error| anyhow!("{error:#}"))?;
        }
    }

    /// A tier may stay at a step for days, in which a revoked node can be filled or started again.
    fn step(&self, authority: &mut Authority, client: &Client) -> Result<Step> {
        self.rotation.step(authority, client, |authority| {
            let nodes = authority.guarded();
            let tier = Some(client).filter(|_| !nodes.is_empty() && !self.rotation.unchecked);
            objection(&nodes, authority, tier)?
                .map_or(Ok(()), |why| bail!(BadInput(anyhow!("the revoked {why}"))))
        })
    }

    fn install(&self, authority: &Authority) -> Result<()> {
        let Some(command) = &self.install else { return Ok(()) };
        let exit = Command::new("sh").args(["-c", command]).env("FERRY_KEYS", authority.dir()).status();
        let exit = exit.context("--install: cannot run sh")?;
        ensure!(exit.success(), "the install command failed ({exit}); `ferry keys rotate` carries on");
        Ok(())
    }
}

fn print_keys(out: &mut dyn Write, nodes: &[NodeKeys]) -> io::Result<()> {
    const END_OF_9999_S: u64 = 253_402_300_799;
    writeln!(out, "NODE\tUSES\tTRUSTS\tCERTIFICATE\tEXPIRES\tNOTE")?;
    for NodeKeys { node, keys } in nodes {
        let Some(keys) = keys else {
            writeln!(out, "{node}\t-\t-\t-\t-\tdoes not answer")?;
            continue;
        };
        let expires = UNIX_EPOCH + Duration::from_secs(keys.expires_unix_s.min(END_OF_9999_S));
        let note = match (&keys.refusal, keys.old_connections) {
            (Some(why), _) => format!("refuses its files: {}", why.replace(char::is_control, "?")),
            (None, 0) => String::new(),
            (None, count) => format!("is closing {count} old connections"),
        };
        let (kind, expires) =
            (if keys.shared { "shared" } else { "own" }, humantime::format_rfc3339(expires));
        writeln!(out, "{node}\t{}\t{}\t{kind}\t{expires}\t{note}", keys.stage.uses, keys.stage.trusted())?;
    }
    Ok(())
}
