//! Three members of the log, behind relays, with none of the rest of a tier.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use ferry_lab::hooks::protocol::Impairment;
use ferry_lab::relay::Relays;
use ferry_node::local::{Disk, Options, Process, Tier};
use ferry_node::log::{self, Store};
use ferry_wire::CoordinatorId;
use ferry_wire::config_file::ConfigFile;
use ferry_wire::log::{Reply, Request};
use tempfile::TempDir;
use tokio::time::sleep;

pub const FERRY: &str = env!("CARGO_BIN_EXE_ferry");
pub const ALL: [u8; 3] = [0, 1, 2];
/// The test's own process, as the relays know it.
pub const CLIENT: Process = Process::Coordinator(CoordinatorId(0));
/// Far more than anything takes, even on a loaded machine.
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Members {
    pub tier: Tier,
    relays: Relays,
    dir: TempDir,
}

impl Members {
    pub fn start() -> Self {
        log::member::find_etcd().unwrap();
        let dir = tempfile::tempdir().unwrap();
        let config = ConfigFile::default().resolve([1, 2]).unwrap();
        let options = Options::new(dir.path(), FERRY, config);
        let tier = Tier::lay_out(Options { log_relays: true, ..options }).unwrap();
        let relays = Relays::start(&tier.layout().relays(), 1).unwrap();
        relays.admit(CLIENT, std::process::id());
        let members = Self { tier, relays, dir };
        ALL.into_iter().for_each(|member| members.restart(member, Disk::Empty));
        members
    }

    pub fn keys(&self) -> PathBuf {
        self.tier.folder().keys()
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.tier.layout().relays().iter().map(|route| route.listen).collect()
    }

    pub fn store(&self) -> Store {
        Store::new(&self.addresses(), &self.keys()).unwrap()
    }

    pub fn kill(&self, members: &[u8]) {
        // Frozen first, so that none outlives another by even one commit.
        members.iter().for_each(|&member| self.tier.freeze(Process::Log(member)).unwrap());
        members.iter().for_each(|&member| self.tier.kill(Process::Log(member)).unwrap());
    }

    pub fn save_disk(&self, member: u8) {
        self.tier.save_disk(Process::Log(member)).unwrap();
    }

    pub fn restart(&self, member: u8, disk: Disk) {
        let process = Process::Log(member);
        self.tier.restart(process, disk).unwrap();
        self.admit(member, self.tier.pid(process).unwrap());
    }

    /// Tells the relays which process this member now is.
    pub fn admit(&self, member: u8, pid: u32) {
        self.relays.admit(Process::Log(member), pid);
    }

    /// Loses all that the first of each pair sends to the second, and heals every other link.
    pub fn cut(&self, links: impl IntoIterator<Item = (Process, Process)>) {
        self.impair(links, Impairment::CUT);
    }

    pub fn impair(&self, links: impl IntoIterator<Item = (Process, Process)>, how: Impairment) {
        self.relays.impair(links.into_iter().map(|(from, to)| (from, to, how)));
    }

    /// Cuts a member off so that even a TCP handshake with it fails. It can dial out again once it is admitted.
    pub async fn unplug(&mut self, member: u8) {
        let mut routes = self.tier.layout().relays();
        routes.retain(|route| route.member != member);
        // The old relays free their ports a moment after they are dropped.
        self.relays = Relays::start(&[], 1).unwrap();
        self.relays = eventually("the relays' ports", async || Relays::start(&routes, 1).ok()).await;
        self.relays.admit(CLIENT, std::process::id());
        for other in besides(member) {
            self.admit(other, self.tier.pid(Process::Log(other)).unwrap());
        }
    }

    /// Leaves every open connection silent, as TCP's back-off does after a partition. New ones work.
    pub fn strand(&self) {
        self.relays.strand();
    }

    pub async fn leader(&self) -> u8 {
        let (addresses, keys) = (self.addresses(), self.keys());
        let leader = eventually("a leader", async || log::leader(&addresses, &keys).await.unwrap()).await;
        ALL[leader]
    }

    /// The whole log, as this member gives it. It answers only once it votes and has caught up.
    pub async fn read_from(&self, member: u8) -> Reply {
        let mut store = Store::new(&[self.addresses()[usize::from(member)]], &self.keys()).unwrap();
        settle(&mut store, Request::Read { after: 0 }).await
    }
}

impl Drop for Members {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the members' disks and output are kept in {}", self.dir.path().display());
        }
    }
}

/// The two members that are not this one.
pub fn besides(member: u8) -> [u8; 2] {
    [(member + 1) % 3, (member + 2) % 3]
}

/// Both directions of every link of this member.
pub fn links_of(member: u8) -> impl Iterator<Item = (Process, Process)> {
    let others = besides(member).map(Process::Log).into_iter().chain([CLIENT]);
    others.flat_map(move |other| [(Process::Log(member), other), (other, Process::Log(member))])
}

/// Repeats a request until it has an answer. A write that meets itself has been written.
pub async fn settle(store: &mut Store, request: Request) -> Reply {
    eventually("an answer", async || match (store.call(request.clone()).await, &request) {
        (Reply::Unknown, _) => None,
        (Reply::Conflict { head: found }, Request::Write { head, .. }) if found == *head => {
            Some(Reply::Written)
        }
        (reply, _) => Some(reply),
    })
    .await
}

pub async fn eventually<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(found) = look().await {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        sleep(Duration::from_millis(10)).await;
    }
}
