//! The `upgrade` step: the runbook's upgrade from the previous build to this one, with a rollback on the way.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use ferry_node::api::Error;
use ferry_node::local::{Disk, Process};
use ferry_wire::VERSION;

use super::supervisor::Supervisor;
use crate::scenario::Means;

impl Supervisor<'_> {
    /// Upgrades every node, rolls every node back, upgrades again and finalizes. Then it moves every flow once more.
    pub fn upgrade(&mut self) -> Result<()> {
        let (client, options) = (&self.0.client, self.0.options);
        let previous =
            options.previous.as_ref().context("there is no build to upgrade from; give --previous")?;
        let old = client.status()?.format;
        ensure!(old < VERSION, "--previous has format {old}, which is not older than this build's");

        for (program, is_new) in [(&options.binary, true), (previous, false), (&options.binary, true)] {
            self.install(program)?;
            let now = client.upgrade()?;
            let lacking = now.lacking(VERSION).len();
            ensure!(now.active == old && lacking == if is_new { 0 } else { now.nodes.len() }, "{now:?}");
            self.try_the_new_key(false)?;
        }
        ensure!(client.finalize(VERSION)?.active == VERSION, "the upgrade is not finalized");
        self.try_the_new_key(true)?;
        self.replace_all(Means::Command)
    }

    /// Restarts one node at a time with this program. While any has the previous build, finalizing must be refused.
    fn install(&mut self, program: &Path) -> Result<()> {
        let rig = self.0;
        (rig.options.say)(&format!("Installing {}", program.display()));
        rig.tier.install(program);
        for process in rig.tier.processes() {
            match process {
                Process::Instance(_) => continue,
                Process::Switch(_) => self.terminate(process, Some(Default::default()))?,
                Process::Log(_) | Process::Coordinator(_) => {
                    rig.tier.kill(process)?;
                    rig.restart(process, Disk::Kept)?;
                }
            }
            self.until(&format!("{process} is not ready"), |now| {
                let quorum = &now.quorum;
                self.is_ready(process) && quorum.reachable == quorum.voters && !quorum.changing
            })?;
        }
        let early = rig.client.finalize(VERSION);
        ensure!(matches!(early, Err(Error::Rejected(_))), "a mixed tier was finalized: {early:?}");
        self.replace_all(Means::Command)
    }

    fn is_ready(&self, process: Process) -> bool {
        let mut answer = String::new();
        let asked = TcpStream::connect(self.0.tier.layout().metrics(process)).and_then(|mut stream| {
            stream.write_all(b"GET /readyz HTTP/1.1\r\nHost: ferry\r\nConnection: close\r\n\r\n")?;
            stream.read_to_string(&mut answer)
        });
        asked.is_ok() && answer.split(' ').nth(1) == Some("200")
    }

    #[cfg(feature = "next-format")]
    fn try_the_new_key(&self, is_allowed: bool) -> Result<()> {
        let old = self.0.client.config()?;
        let mut new = old.clone();
        new.limits.rehearsal = 1;
        match self.0.client.configure(&old, &new) {
            Ok(config) if is_allowed && config == new => Ok(()),
            Err(Error::Rejected(why)) if !is_allowed && why.contains("rehearsal") => Ok(()),
            answer => anyhow::bail!("the new key got the wrong answer: {answer:?}"),
        }
    }

    /// Only the pretended next release has a key that is known to be new.
    #[cfg(not(feature = "next-format"))]
    fn try_the_new_key(&self, _is_allowed: bool) -> Result<()> {
        Ok(())
    }
}
