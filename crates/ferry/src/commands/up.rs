//! `ferry up` starts a whole tier on this machine.

use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use ferry_node::config_file;
use ferry_node::local::{Folder, Options, Shape, Tier, stock_etcd_if_needed};
use ferry_wire::api::{Goal, Outcome};
use indicatif::ProgressBar;
use serde::Serialize;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::operation;
use crate::print::{self, Format};
use crate::target::Dir;

const START_PATIENCE: Duration = Duration::from_secs(45);

#[derive(clap::Args)]
pub struct Args {
    /// The configuration. Every key has a default: see deploy/ferry.toml.
    file: Option<PathBuf>,
    #[command(flatten)]
    local: Dir,
    /// The address to listen on. By default, a loopback address that no other tier has.
    #[arg(long)]
    host: Option<IpAddr>,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Started {
    dir: PathBuf,
    #[serde(flatten)]
    shape: Shape,
    /// Where each switch takes VXLAN.
    edges: Vec<SocketAddr>,
    apis: Vec<SocketAddr>,
    page: String,
    prometheus: PathBuf,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let file = config_file::read(args.file.as_deref())?;
    let (dir, shape) = (args.local.path().to_owned(), file.local);
    let signals = Signals::new([SIGINT, SIGTERM, SIGHUP])?;
    let config = config_file::founding(file)?;
    print::warnings(config.warnings());
    let options = Options::new(&dir, std::env::current_exe()?, config);
    let stock_etcd = stock_etcd_if_needed()?;
    let tier = Tier::lay_out(Options { shape, stock_etcd, host: args.host, detached: true, ..options })?;
    tier.start()?;
    std::thread::scope(|scope| {
        let watch = signals.handle();
        scope.spawn(|| stop_on_signal(signals, tier.folder()));
        let served = begin_serving(&tier);
        watch.close();
        served
    })?;

    let layout = tier.layout();
    let (page, prometheus) = (tier.folder().page()?, tier.folder().prometheus());
    let started = Started { dir, shape, edges: layout.edges(), apis: layout.apis(), page, prometheus };
    tier.leave_running();
    args.format.print(&started, print_started)
}

/// The processes are out of the terminal's reach, so a Ctrl-C before the tier is up would leave them behind.
fn stop_on_signal(mut signals: Signals, folder: &Folder) {
    if let Some(signal) = signals.forever().next() {
        if let Err(error) = folder.stop() {
            eprintln!("error: {error:#}");
        }
        std::process::exit(128 + signal);
    }
}

fn begin_serving(tier: &Tier) -> Result<()> {
    let spinner = ProgressBar::new_spinner().with_message("waiting for every node to join");
    spinner.enable_steady_tick(Duration::from_millis(100));
    let joined = tier.found(START_PATIENCE).and_then(|()| tier.wait_until_joined(START_PATIENCE));
    spinner.finish_and_clear();
    joined?;
    let client = tier.client()?;
    let scaled = operation::follow(&client, &client.begin(Goal::Scale(tier.layout().shape.instances))?)?;
    ensure!(scaled.outcome == Some(Outcome::Complete), "the first scale was {}", print::outcome(&scaled));
    Ok(())
}

fn print_started(out: &mut dyn Write, started: &Started) -> io::Result<()> {
    let Shape { instances, spares, .. } = started.shape;
    writeln!(out, "The tier is up. Try `ferry status` or `ferry scale N`; `ferry down` stops it.")?;
    writeln!(out, "  instances\t{instances} serving, {spares} spare")?;
    writeln!(out, "  VXLAN to\t{}", abridge(&started.edges))?;
    writeln!(out, "  API\t{}", abridge(&started.apis))?;
    writeln!(out, "  watch it at\t{}", started.page)?;
    writeln!(out, "  metrics\tprometheus --config.file={}", started.prometheus.display())?;
    writeln!(out, "  keys and logs\t{}", started.dir.display())
}

fn abridge(addresses: &[SocketAddr]) -> String {
    match addresses {
        [first, _, _, .., last] => format!("{first} to {last}"),
        few => few.iter().map(ToString::to_string).collect::<Vec<_>>().join(", "),
    }
}
