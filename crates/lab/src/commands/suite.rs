//! `ferry-lab suite` runs many scenarios, each in a process of its own.

use std::fmt::{self, Display, Formatter};
use std::fs::{self, File};
use std::io::{self, Write};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use anyhow::{Context, Result};
use ferry_lab::report::Verdict;
use ferry_node::BadInput;
use serde_json::Value;

use super::input::read_scenario;
use super::run::{EXIT_CODES, exit_code};

#[derive(clap::Args)]
#[command(after_help = EXIT_CODES)]
pub struct Args {
    /// Scenario files, as crates/lab/README.md describes them.
    #[arg(required = true)]
    scenarios: Vec<PathBuf>,
    /// Run each scenario on this many fresh seeds, instead of once on its own.
    #[arg(long, value_name = "COUNT")]
    seeds: Option<NonZero<usize>>,
    /// Pass --fabric to each run.
    #[arg(long, value_name = "KIND")]
    fabric: Option<String>,
    /// How many runs share the machine.
    #[arg(long, value_name = "COUNT", default_value = "1")]
    jobs: NonZero<usize>,
    /// Each run leaves its report, its output and its processes' logs in a folder under this one.
    #[arg(long, value_name = "FOLDER", default_value = "target/suite")]
    out: PathBuf,
    /// Pass --real-time to each run. Real-time threads do not give way to one another, so runs cannot share cores.
    #[arg(long, conflicts_with = "jobs")]
    real_time: bool,
}

struct Run<'a> {
    scenario: &'a Path,
    name: String,
    seed: u64,
}

/// One run's line in the table.
struct Row<'a> {
    run: &'a Run<'a>,
    verdict: Verdict,
    report: Value,
}

const COLUMNS: [&str; 8] =
    ["pause ms", "delay ms", "late ms", "settled s", "aborts", "deaths", "excused", "refused"];

pub fn run(args: Args) -> Result<ExitCode> {
    let runs = list_runs(&args).map_err(BadInput)?;
    let columns = COLUMNS.map(|column| format!("{column:>10}")).concat();
    writeln!(io::stdout(), "{:<8}{:<50}{:>10}{columns}", "verdict", "scenario", "seed")?;
    let next = AtomicUsize::new(0);
    let work = || {
        let mut verdicts = Vec::new();
        while let Some(run) = runs.get(next.fetch_add(1, Ordering::Relaxed)) {
            let row = run.perform(&args)?;
            write!(io::stdout(), "{row}")?;
            verdicts.push(row.verdict);
        }
        anyhow::Ok(verdicts)
    };
    let verdicts = thread::scope(|scope| {
        let jobs: Vec<_> = (0..args.jobs.get()).map(|_| scope.spawn(work)).collect();
        jobs.into_iter().map(|job| job.join().expect("a job does not panic")).collect::<Result<Vec<_>>>()
    })?
    .concat();

    let [passed, failed, invalid] = [Verdict::Pass, Verdict::Fail, Verdict::Invalid]
        .map(|wanted| verdicts.iter().filter(|&&verdict| verdict == wanted).count());
    let out = args.out.display();
    writeln!(io::stdout(), "\n{passed} passed, {failed} failed, {invalid} invalid. Reports are in {out}")?;
    Ok(exit_code(match (failed, invalid) {
        (0, 0) => Verdict::Pass,
        (0, _) => Verdict::Invalid,
        _ => Verdict::Fail,
    }))
}

/// Reads every scenario, so that a bad one shows before any has run.
fn list_runs(args: &Args) -> Result<Vec<Run<'_>>> {
    let mut runs = Vec::new();
    for path in &args.scenarios {
        let scenario = read_scenario(path)?;
        let fresh = |_| u32::from_ne_bytes(ferry_node::keys::random()).into();
        let seeds = args.seeds.map_or(vec![scenario.seed], |count| (0..count.get()).map(fresh).collect());
        runs.extend(seeds.into_iter().map(|seed| Run { scenario: path, name: scenario.name.clone(), seed }));
    }
    Ok(runs)
}

impl Run<'_> {
    /// Each run is a process of its own, so that it is just what `ferry-lab run --seed` repeats.
    fn perform(&self, args: &Args) -> Result<Row<'_>> {
        let stem = self.scenario.file_stem().unwrap_or_default().display();
        let folder = args.out.join(format!("{stem}-{}", self.seed));
        let output = fs::create_dir_all(&folder).and_then(|()| File::create(folder.join("output.txt")));
        let output = output.with_context(|| format!("--out: cannot write to {}", folder.display()))?;
        let report = folder.join("report.json");

        let mut command = Command::new(std::env::current_exe()?);
        command.arg("run").arg(self.scenario).arg("--seed").arg(self.seed.to_string());
        command.arg("--report").arg(&report).arg("--logs").arg(&folder);
        command.args(args.real_time.then_some("--real-time"));
        command.args((args.jobs.get() > 1).then_some("--no-pinning"));
        command.args(args.fabric.iter().flat_map(|fabric| ["--fabric", fabric]));
        ferry_node::sys::die_with_parent(command.stdout(output.try_clone()?).stderr(output));
        let verdict = match command.status()?.code() {
            Some(0) => Verdict::Pass,
            Some(1) => Verdict::Fail,
            _ => Verdict::Invalid,
        };
        let report = serde_json::from_slice(&fs::read(report).unwrap_or_default()).unwrap_or_default();
        Ok(Row { run: self, verdict, report })
    }
}

impl Display for Row<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { run: Run { name, seed, .. }, verdict, report } = self;
        let figure = |pointer| report.pointer(pointer).and_then(Value::as_f64).unwrap_or_default();
        let list = |key: &str| report[key].as_array().into_iter().flatten();
        let each_operation = |key| list("operations").filter_map(move |it| Value::as_f64(&it[key]));
        let times = [
            figure("/pause_ms/max"),
            figure("/delay_ms/moved/max").max(figure("/delay_ms/unmoved/max")),
            figure("/traffic/worst_lateness_ms"),
            each_operation("settled_s").fold(0.0, f64::max),
        ];
        let counts = [
            each_operation("aborted_moves").sum(),
            list("deaths").count() as f64,
            figure("/excused/packets"),
            figure("/refused"),
        ];
        write!(f, "{verdict:<8}{name:<50}{seed:>10}")?;
        times.iter().try_for_each(|time| write!(f, "{time:>10.2}"))?;
        counts.iter().try_for_each(|&count| write!(f, "{:>10}", count as u64))?;
        writeln!(f)?;
        list("reasons").filter_map(Value::as_str).try_for_each(|reason| writeln!(f, "        - {reason}"))
    }
}
