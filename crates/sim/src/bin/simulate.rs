//! Runs a range of seeds, or replays one.

use std::io::Write;
use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use ferry_sim::traffic::Class;
use ferry_sim::{Defect, Detail, run_sending, survey_sending};

/// Runs Ferry's state machines under seeded faults, and checks every promise.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Break something on purpose.
    #[arg(long, global = true)]
    defect: Option<Defect>,
    /// Send real lookups to port 53, in the seeds that have queries.
    #[arg(long, global = true)]
    lookups: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Run many seeds, and count the rare branches that they reach.
    Seeds {
        count: u64,
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// One for each core, unless given.
        #[arg(long)]
        threads: Option<usize>,
    },
    /// Print one seed's transcript.
    Replay {
        seed: u64,
        #[arg(long, default_value = "causes")]
        detail: Detail,
    },
}

fn main() -> ExitCode {
    let Arguments { command, defect, lookups } = Arguments::parse();
    let at_dns_port = if lookups { Class::Query } else { Class::AtDnsPort };
    let passed = match command {
        Command::Seeds { count, from, threads } => {
            let threads =
                threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
            let began = Instant::now();
            let survey = survey_sending(at_dns_port, from..from.saturating_add(count), defect, threads);
            print!("{}", survey.branches);
            survey.failures.iter().for_each(|(seed, violation)| println!("seed {seed}: {violation}"));
            let (failed, steps, simulated_s) =
                (survey.failures.len(), survey.steps, survey.simulated.as_secs());
            let took = began.elapsed();
            println!(
                "{failed} of {count} seeds failed; {steps} steps and {simulated_s} s simulated in {took:.1?}"
            );
            failed == 0
        }
        Command::Replay { seed, detail } => {
            let run = run_sending(at_dns_port, seed, defect, detail);
            let verdict = run.verdict.as_ref().map_or_else(ToString::to_string, |()| "passed".into());
            // A pager may stop reading.
            _ = writeln!(std::io::stdout(), "{}{verdict}", run.transcript);
            run.verdict.is_ok()
        }
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
