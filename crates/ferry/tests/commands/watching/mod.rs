//! All that an operator can see of a live tier.

mod addresses;
mod api;
mod audit;
mod browser;
mod editing;
mod ending;
mod flows;
mod hosts;
mod keys;
mod lost_log;
mod metrics;
mod names;
mod page;
mod switches;
mod tenants;
mod tracing;

use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::MutexGuard;

use ferry_node::local::{Folder, Layout};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

use self::hosts::Hosts;
use crate::rig::{Shell, take_turn};

/// A tier from `ferry up` with a NAT log and log lines in JSON, and hosts on all its sides.
struct Scene {
    shell: Shell,
    hosts: Hosts,
    folder: Folder,
    layout: Layout,
    /// What `ferry up` printed.
    greeting: String,
    _turn: MutexGuard<'static, ()>,
}

impl Scene {
    fn new(settings: &str) -> Self {
        Self::with_variables(settings, &[])
    }

    fn with_variables(settings: &str, variables: &[(&str, &str)]) -> Self {
        let (_turn, shell, socket) = (take_turn(), Shell::new(), hosts::bind());
        shell.write("ferry.toml", &format!("{settings}\n{}", hosts::settings(&socket)));
        let greeting = output(
            shell
                .command("up ferry.toml")
                .envs([("FERRY_NAT_LOG", "nat"), ("FERRY_LOG_FORMAT", "json")])
                .envs(variables.iter().copied()),
        );
        let folder = Folder::new(&shell.dir().join(".ferry")).unwrap();
        let layout = folder.layout().unwrap();
        Self { hosts: Hosts::new(socket, &layout), shell, folder, layout, greeting, _turn }
    }

    fn file(&self, name: &str) -> PathBuf {
        self.shell.dir().join(name)
    }

    fn signal(&self, process: &str, signal: Signal) {
        let list = std::fs::read_to_string(self.file(".ferry/processes")).unwrap();
        let line = list.lines().find_map(|line| line.strip_prefix(process)?.strip_prefix(' ')).unwrap();
        let pid = line.split(' ').next().unwrap().parse().unwrap();
        killpg(Pid::from_raw(pid), signal).unwrap();
    }
}

/// A program that ends with the test, however that ends.
struct Background(Child);

impl Background {
    fn start(command: &mut Command) -> Self {
        ferry_node::sys::die_with_parent(command);
        Self(command.spawn().unwrap_or_else(|error| panic!("{command:?}: {error}; run `make test`")))
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

#[track_caller]
fn output(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}; run `make test`"));
    let [out, errors] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    assert!(output.status.success(), "{command:?}: {}\n{out}{errors}", output.status);
    out
}

/// The status and the body of an answer. The status is 0 if none came.
fn curl(arguments: &[&str]) -> (u16, String) {
    let mut command = Command::new("curl");
    command.args(["--silent", "--noproxy", "*", "--max-time", "60", "--write-out", "%{http_code}"]);
    let mut body = String::from_utf8(command.args(arguments).output().unwrap().stdout).unwrap();
    (body.split_off(body.len() - 3).parse().unwrap(), body)
}
