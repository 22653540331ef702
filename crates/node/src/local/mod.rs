//! A whole tier on this machine, or this machine's share of one, as child processes of the `ferry` binary.

mod arguments;
mod folder;
mod layout;
mod name;
mod process;
mod prometheus;
mod stock_etcd;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::net::{IpAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ferry_wire::Config;
use ferry_wire::api::{OldTier, Status};
pub use ferry_wire::config_file::Shape;
use nix::sys::signal::Signal;
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid};
use nix::unistd::Pid;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::folder::Folder;
pub use self::layout::{LOG_MEMBERS, Layout, Listener, Placement, Relay, Transport};
pub use self::name::Process;
pub use self::process::die_with_parent_if_asked;
use self::process::{Identity, Spawner};
pub use self::stock_etcd::stock_etcd_if_needed;
use crate::api::Client;
use crate::cores::Cores;
use crate::keys;

/// What tier to start, and where.
#[derive(Clone, Debug)]
pub struct Options {
    /// Holds the keys, the log's disks and each process's output. Made if it is missing.
    pub dir: PathBuf,
    /// `ferry`, or a program with the same commands for nodes.
    pub binary: PathBuf,
    pub config: Config,
    pub shape: Shape,
    /// How many switches have addresses beyond the configuration's, and are not started with the rest.
    pub spare_switches: u16,
    /// Where everything listens. By default, a loopback address that no other tier has.
    pub host: Option<IpAddr>,
    /// Whether the processes may outlive this one, after [`Tier::leave_running`]. If not, they die
    /// with it, however it dies.
    pub detached: bool,
    /// Further flags for each switch, instance and coordinator, by name and value.
    pub node_flags: Vec<(&'static str, OsString)>,
    /// For the packet threads of the switches and instances.
    pub cores: Option<Cores>,
    /// The name of a scheduler for them, in place of that.
    pub scheduler: Option<String>,
    /// The folder of the instances' NAT log.
    pub nat_log: Option<PathBuf>,
    /// For a caller whose router leaves a switch much sooner than `timing.router_hold_time`.
    pub drain_timeout: Option<Duration>,
    /// The switches and instances that use UDP even with their neighbours.
    pub keep_to_udp: fn(Process) -> bool,
    /// Whether the log is reached through [`Layout::relays`], which the caller then serves.
    pub log_relays: bool,
    /// Runs the log on this unmodified etcd. It then has one member, and not three.
    pub stock_etcd: Option<PathBuf>,
    pub share: Option<Share>,
}

impl Options {
    /// A whole tier of the default shape, which dies with this process.
    pub fn new(dir: impl Into<PathBuf>, binary: impl Into<PathBuf>, config: Config) -> Self {
        Self {
            dir: dir.into(),
            binary: binary.into(),
            config,
            shape: Shape::default(),
            spare_switches: 0,
            host: None,
            detached: false,
            node_flags: Vec::new(),
            cores: None,
            scheduler: None,
            nat_log: None,
            drain_timeout: None,
            keep_to_udp: |_| false,
            log_relays: false,
            stock_etcd: None,
            share: None,
        }
    }
}

/// Makes a tier one of many hosts, of which this machine runs only what falls to `host`.
#[derive(Clone, Debug)]
pub struct Share {
    pub placement: Placement,
    /// The keys that all the hosts have. An absolute path, as is the next.
    pub keys: PathBuf,
    /// Where the log's disks are, if they must outlast the tier's folder. Made if it is missing.
    pub disks: Option<PathBuf>,
}

/// What a member of the log finds on its disk when it starts again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    #[default]
    Kept,
    /// What it held at [`Tier::save_disk`].
    Old,
    Empty,
}

/// A tier's processes. Dropping this kills them, and leaves their folder.
pub struct Tier {
    options: Options,
    layout: Layout,
    folder: Folder,
    children: Mutex<BTreeMap<Process, Child>>,
    /// Those that have had SIGTERM since they last started. No others may exit, even with success.
    terminating: Mutex<BTreeSet<Process>>,
    spawner: Spawner,
    /// What the next process to start will run.
    program: Mutex<PathBuf>,
    /// Every child has it as its standard input, so the address stays claimed until the last is gone.
    claim: UdpSocket,
    _folder_lock: File,
}

impl Tier {
    /// Claims an address and writes the keys and the configuration. Starts nothing.
    pub fn lay_out(options: Options) -> Result<Self> {
        options.config.validate()?;
        let switches = options.config.switches.saturating_add(options.spare_switches);
        let (mut layout, claim) = Layout::claim(options.host, options.shape, switches)?;
        layout.placement = options.share.as_ref().map(|share| share.placement.clone()).unwrap_or_default();
        if options.stock_etcd.is_some() {
            layout.log_members = 1;
        }
        let folder = Folder::new(&options.dir)?;
        let _folder_lock = folder.create(&layout, &options.config, options.share.as_ref())?;
        let (children, terminating, spawner) = (Mutex::default(), Mutex::default(), Spawner::new()?);
        let program = options.binary.clone().into();
        Ok(Self { options, layout, folder, children, terminating, spawner, program, claim, _folder_lock })
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    pub fn client(&self) -> Result<Client> {
        self.folder.client()
    }

    /// Those that run on this machine.
    pub fn processes(&self) -> impl Iterator<Item = Process> {
        self.layout.processes().filter(|&process| self.layout.host_of(process) == self.layout.host)
    }

    /// Starts every process but the spare switches, and waits for none.
    pub fn start(&self) -> Result<()> {
        self.processes()
            .filter(|&process| !self.is_spare(process))
            .try_for_each(|process| self.spawn(process))
    }

    fn is_spare(&self, process: Process) -> bool {
        matches!(process, Process::Switch(id) if id.0 >= self.options.config.switches)
    }

    /// Founds the tier as a new one, once its log and a coordinator are up.
    pub fn found(&self, timeout: Duration) -> Result<()> {
        let client = self.client()?.with_timeout(Duration::ZERO);
        let deadline = Instant::now() + timeout;
        loop {
            self.check_alive()?;
            // An earlier try may have landed unanswered.
            match client
                .init((&self.options.config).into(), OldTier::None, Default::default())
                .or_else(|_| client.status())
            {
                // A share's keys are not this tier's alone.
                Ok(_) if self.options.share.is_some() => return Ok(()),
                Ok(status) => return keys::note_founding(&self.folder.keys(), status.identity),
                Err(error) if Instant::now() >= deadline => {
                    bail!(
                        "no tier is founded after {timeout:?}: {error}. {}",
                        self.last_words(Process::Log(0))
                    )
                }
                Err(_) => std::thread::sleep(Duration::from_millis(25)),
            }
        }
    }

    /// Waits until every switch and instance has joined. The tier serves nothing until it is first scaled.
    pub fn wait_until_joined(&self, timeout: Duration) -> Result<Status> {
        let client = self.client()?.with_timeout(Duration::ZERO);
        let deadline = Instant::now() + timeout;
        loop {
            self.check_alive()?;
            let (obstacle, suspect) = match client.status() {
                Ok(status) => match self.absentee(&status) {
                    None => return Ok(status),
                    Some(process) => (format!("{process} has not joined"), process),
                },
                Err(error) => (error.to_string(), Process::Log(0)),
            };
            if Instant::now() >= deadline {
                bail!("the tier is not up after {timeout:?}: {obstacle}. {}", self.last_words(suspect));
            }
            std::thread::sleep(Duration::from_millis(25));
        }
    }

    /// Lets go of a detached tier. [`Folder::stop`] ends it.
    pub fn leave_running(self) {
        self.children.lock().clear();
    }

    /// None unless it is running or frozen.
    pub fn pid(&self, process: Process) -> Option<u32> {
        let mut children = self.children.lock();
        let child = children.get_mut(&process)?;
        matches!(child.try_wait(), Ok(None)).then(|| child.id())
    }

    /// Fails, with the end of its output, if a process has exited that was neither killed nor asked to.
    pub fn check_alive(&self) -> Result<()> {
        for (&process, child) in self.children.lock().iter_mut() {
            if let Some(exit) = child.try_wait()?
                && !(exit.success() && self.terminating.lock().contains(&process))
            {
                bail!("{process} ended ({exit}). {}", self.last_words(process));
            }
        }
        Ok(())
    }

    /// Sends SIGKILL, and returns once the process is gone.
    pub fn kill(&self, process: Process) -> Result<()> {
        Ok(self.shoot(process)?.wait().map(drop)?)
    }

    /// Sends SIGKILL, and leaves it to the caller to wait until the process is gone.
    pub fn shoot(&self, process: Process) -> Result<Child> {
        self.pid(process).with_context(|| format!("{process} is not running"))?;
        let child = self.children.lock().remove(&process).context("it was killed twice at once")?;
        process::signal(child.id(), Signal::SIGKILL)?;
        Ok(child)
    }

    /// Sends SIGTERM. [`Self::check_alive`] then allows the process to exit with success.
    pub fn ask_to_exit(&self, process: Process) -> Result<()> {
        self.terminating.lock().insert(process);
        self.signal(process, Signal::SIGTERM).map(drop)
    }

    /// Whether the process has exited with success, and has not been started since.
    pub fn has_exited(&self, process: Process) -> bool {
        let exit = self.children.lock().get_mut(&process).and_then(|child| child.try_wait().ok()?);
        exit.is_some_and(|exit| exit.success())
    }

    /// Sends SIGTERM, and returns once the process has exited, which it must do with success.
    pub fn terminate(&self, process: Process, timeout: Duration) -> Result<()> {
        self.ask_to_exit(process)?;
        let deadline = Instant::now() + timeout;
        loop {
            let mut children = self.children.lock();
            if let Some(exit) = children.get_mut(&process).context("it was killed meanwhile")?.try_wait()? {
                children.remove(&process);
                ensure!(exit.success(), "{process} ended ({exit})");
                return Ok(());
            }
            drop(children);
            ensure!(Instant::now() < deadline, "{process} has not exited after {timeout:?}");
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    /// Sends SIGSTOP, and returns once every thread of the process stands still.
    pub fn freeze(&self, process: Process) -> Result<()> {
        let pid = self.signal(process, Signal::SIGSTOP)?;
        waitid(pid, WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT)?;
        Ok(())
    }

    pub fn thaw(&self, process: Process) -> Result<()> {
        self.signal(process, Signal::SIGCONT).map(drop)
    }

    /// Copies a log member's disk as it is now, for [`Disk::Old`]. Other processes have no disk.
    /// A running member is frozen meanwhile, so that the copy is one that a crash could have left.
    pub fn save_disk(&self, process: Process) -> Result<()> {
        let Process::Log(member) = process else { return Ok(()) };
        let disk = self.folder.disk(member);
        let copy = || folder::copy_tree(&disk, &disk.with_extension("old"));
        if self.pid(process).is_none_or(is_frozen) {
            return copy();
        }
        self.freeze(process)?;
        copy().and(self.thaw(process))
    }

    /// Has each process run this program from its next start on.
    pub fn install(&self, program: &Path) {
        *self.program.lock() = program.into();
    }

    /// Starts a killed process again, at the same addresses, or a spare switch.
    pub fn restart(&self, process: Process, disk: Disk) -> Result<()> {
        ensure!(self.pid(process).is_none(), "{process} is still running");
        if let Process::Log(member) = process {
            let path = self.folder.disk(member);
            match disk {
                Disk::Kept => {}
                Disk::Old => folder::copy_tree(&path.with_extension("old"), &path)
                    .with_context(|| format!("{process} has no saved disk"))?,
                Disk::Empty => folder::remove(&path)?,
            }
        }
        self.spawn(process)
    }

    fn spawn(&self, process: Process) -> Result<()> {
        self.terminating.lock().remove(&process);
        let output = folder::append_to(&self.folder.output(process))?;
        let mut command = Command::new(&*self.program.lock());
        command.args(self.arguments(process)).process_group(0);
        // A node of an older release would refuse the flag.
        command.envs(self.options.scheduler.iter().map(|name| ("FERRY_SCHEDULER", name)));
        command.envs(
            self.options.drain_timeout.map(|it| ("FERRY_DRAIN_TIMEOUT", format!("{}ms", it.as_millis()))),
        );
        command.stdin(OwnedFd::from(self.claim.try_clone()?)).stdout(output.try_clone()?).stderr(output);
        if self.options.detached {
            command.env_remove(process::PARENT_VARIABLE);
        } else {
            command.env(process::PARENT_VARIABLE, std::process::id().to_string());
        }
        let child = self.spawner.spawn(command)?;
        let identity = Identity::of(child.id());
        self.children.lock().insert(process, child);
        Ok(identity.map_or(Ok(()), |identity| self.folder.record(process, &identity))?)
    }

    fn signal(&self, process: Process, signal: Signal) -> Result<Id<'static>> {
        let pid = self.pid(process).with_context(|| format!("{process} is not running"))?;
        process::signal(pid, signal)?;
        Ok(Id::Pid(Pid::from_raw(pid.cast_signed())))
    }

    fn last_words(&self, process: Process) -> String {
        if self.processes().all(|ours| ours != process) {
            return format!("{process} runs on {}", self.layout.host_of(process));
        }
        let path = self.folder.output(process);
        let output = fs::read_to_string(&path).unwrap_or_default();
        let lines: Vec<_> = output.lines().collect();
        format!("{} ends with:\n{}", path.display(), lines[lines.len().saturating_sub(10)..].join("\n"))
    }

    /// A switch that the log lists takes no packets until it has heard so, and reported a table.
    fn absentee(&self, status: &Status) -> Option<Process> {
        self.layout.processes().filter(|&process| !self.is_spare(process)).find(|&process| match process {
            Process::Switch(id) => {
                !status.switches.iter().any(|it| it.id == id && it.reachable && it.version > 0 && it.voter)
                    || status.quorum.voters == 0
            }
            Process::Instance(id) => !(status.instances.iter())
                .any(|it| it.id == id && it.reachable && it.workers == self.layout.shape.workers),
            Process::Log(_) | Process::Coordinator(_) => false,
        })
    }
}

impl Drop for Tier {
    fn drop(&mut self) {
        let running: Vec<_> = self.layout.processes().filter_map(|process| self.pid(process)).collect();
        if let Err(error) = process::kill_all(&running) {
            tracing::warn!("{error:#}");
        }
        for child in self.children.lock().values_mut() {
            child.try_wait().ok();
        }
    }
}

fn is_frozen(pid: u32) -> bool {
    let peek = WaitPidFlag::WSTOPPED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
    matches!(waitid(Id::Pid(Pid::from_raw(pid.cast_signed())), peek), Ok(WaitStatus::Stopped(..)))
}
