//! `ferry-lab run` runs one scenario, and reports on the promises.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, anyhow, bail};
use ferry_lab::judge::judge;
use ferry_lab::placement::Placement;
use ferry_lab::priority::RealTime;
use ferry_lab::report::{Report, Verdict};
use ferry_lab::run::Options;
use ferry_lab::scenario::Action;
use ferry_node::BadInput;

use super::input;

/// What a shell reports for Ctrl-C.
const INTERRUPTED: u8 = 130;
pub(super) const EXIT_CODES: &str =
    "Exit codes:\n  0  pass\n  1  fail\n  2  bad input\n  3  invalid run: it says nothing of the tier";

#[derive(clap::Args)]
#[command(after_help = EXIT_CODES)]
pub struct Args {
    #[command(flatten)]
    input: input::Args,
    /// Write the report here, as JSON.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Begin the measured traffic at this time (2030-01-31T18:00:00.5Z), so that faults from outside can be timed.
    #[arg(long, value_name = "TIME")]
    start_at: Option<humantime::Timestamp>,
    /// Run the tier and the traffic at real-time priority, where that is allowed. A saturated worker can then stall the log.
    #[arg(long, overrides_with = "no_real_time")]
    real_time: bool,
    /// Run them at ordinary priority, as the systemd units do. This is the default.
    #[arg(long)]
    no_real_time: bool,
    /// Leave the packet threads to the kernel, as on a machine that the run must share. They then sleep, and do not poll.
    #[arg(long)]
    no_pinning: bool,
    /// Start the tier with this `ferry-lab` of the last release, for a scenario that has an `upgrade` step.
    #[arg(long, value_name = "PROGRAM")]
    previous: Option<PathBuf>,
    /// Have destinations throw away the flows that they are sent, to show that a run can fail.
    #[arg(long, hide = true)]
    forget_state: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (scenario, hosts) = args.input.read().map_err(BadInput)?;
    if args.previous.is_none() && scenario.steps.iter().any(|step| step.action == Action::Upgrade) {
        bail!(BadInput(anyhow!("--previous: an `upgrade` step needs the `ferry-lab` of the last release")));
    }
    // The report's file is opened now, so that a wrong path shows before the run and not after it.
    let create = |path| File::create(path).with_context(|| format!("--report: cannot write {path:?}"));
    let file = args.report.as_ref().map(create).transpose().map_err(BadInput)?;
    let interrupted = input::catch_signals()?;
    let (forget_state, start_at) = (args.forget_state, args.start_at.map(Into::into));
    let placement = if args.no_pinning || hosts.is_some() { None } else { Placement::begin(&scenario.tier)? };
    let cores = placement.as_ref().map(|placement| placement.cores.to_string());
    let options = Options {
        forget_state,
        start_at,
        placement,
        previous: args.previous,
        ..args.input.options(&interrupted)?
    };
    // Spread over hosts, this only directs, and each host's own set-up decides its priorities.
    let real_time = (args.real_time && hosts.is_none()).then(RealTime::ask);
    let report = match ferry_lab::run::run(&scenario, hosts.as_ref(), &options) {
        Ok(recording) => {
            Report { real_time: real_time.is_some_and(|it| it.is_held()), cores, ..judge(&recording) }
        }
        Err(error) => {
            let reasons = vec![format!("the run broke off: {error:#}")];
            Report { name: scenario.name, seed: scenario.seed, reasons, ..Report::default() }
        }
    };
    if let Some(mut file) = file.map(BufWriter::new) {
        serde_json::to_writer_pretty(&mut file, &report)?;
        writeln!(file).and_then(|()| file.flush())?;
    }
    write!(io::stdout(), "\n{report}").ok();
    let cut_short = report.verdict == Verdict::Invalid && interrupted.load(Ordering::Relaxed);
    Ok(if cut_short { INTERRUPTED.into() } else { exit_code(report.verdict) })
}

pub(super) fn exit_code(verdict: Verdict) -> ExitCode {
    ExitCode::from(match verdict {
        Verdict::Pass => 0,
        Verdict::Fail => 1,
        Verdict::Invalid => 3,
    })
}
