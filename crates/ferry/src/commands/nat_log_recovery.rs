//! `ferry nat-log-recovery` runs beside an instance, and writes its last NAT log lines if the instance is killed.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitCode, Stdio};

use anyhow::{Context, Result};

#[derive(clap::Args)]
pub struct Args {
    /// The instance's process, which holds the other end of the standard input.
    instance: u32,
    /// Its --nat-log.
    dir: PathBuf,
}

/// The child acts once its handle is dropped, or this process has ended.
pub fn start(dir: &Path) -> Result<Child> {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("ferry").args(["nat-log-recovery", "--", &std::process::id().to_string()]).arg(dir);
    // It has a process group of its own, so that it outlives a signal to the instance's.
    let child = command.stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0).spawn();
    child.context("--nat-log: cannot start the process that recovers the log after a kill")
}

pub fn run(Args { instance, dir }: Args) -> Result<ExitCode> {
    ferry_node::nat_log::recover_after(&dir, instance)
        .context("cannot write the NAT log's last lines; the next instance on this host will try again")?;
    Ok(ExitCode::SUCCESS)
}
