//! A folder that is removed however its maker dies.

use std::env;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use ferry_node::nat_log;

/// Waits for its input to close, which SIGKILL does too. A dying tier may still write for a moment.
const JANITOR: &str =
    r#"trap '' HUP INT TERM; read -r _; for _ in 1 2 3 4 5; do rm -rf -- "$0" "$1"* && break; sleep 1; done"#;
/// Many hosts keep `/tmp` in memory, where a sync costs nothing.
const ON_A_DISK: &str = "/var/tmp";
const NAT_LOG: &str = "nat-log";

pub struct Scratch {
    path: PathBuf,
    janitor: Child,
}

impl Scratch {
    pub fn new(has_nat_log: bool) -> Result<Self> {
        let is_chosen = env::var_os("TMPDIR").is_some();
        let parent = if has_nat_log && !is_chosen { ON_A_DISK.into() } else { env::temp_dir() };
        let folder = tempfile::Builder::new().prefix("ferry-run-").tempdir_in(parent);
        let folder =
            folder.context("cannot make a temporary folder; set TMPDIR to one that can be written")?;
        let mut command = Command::new("/bin/sh");
        // A run ends by killing its instances, which leaves their spools behind.
        let spools = nat_log::spools_of(&folder.path().join(NAT_LOG))?;
        command.arg("-c").arg(JANITOR).arg(folder.path()).arg(spools).process_group(0);
        let janitor = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        Ok(Self { path: folder.keep(), janitor })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn nat_log(&self) -> PathBuf {
        self.path.join(NAT_LOG)
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Waiting closes its input first.
        self.janitor.wait().ok();
    }
}
