//! `ferry log-move`: tells the log that a member which has stopped for good will be started at another address.
//!
//! The member keeps its id, so to Raft this is the same as a member that has lost its disk, and the quorum never changes.
//! The old member may only be cut off, so two rules keep the id from having two votes:
//!
//! - A member that has applied the move takes no message from the old address (`tools/etcd/replaced-members.patch`).
//! - The new member copies the log, and so votes, only once both others have applied the move.
//!
//! The old member exits when it learns of the move, but nothing depends on that.
//!
//! After a power cut the other two wait for the third before they vote, and the move needs their votes. So the command
//! tells their supervisors too. If the old member does not answer them, they go on as if it had come back on an empty disk.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::{Supervisor, check_members, peer_address, supervisor_address, talk};
use crate::BadInput;
use crate::keys::{Keys, Role, hex};
use crate::log::backup::{explain, patiently};
use crate::log::rpc::Member;
use crate::log::{Access, Store};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a member asks the others whether it has been replaced, and how long it waits for them.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// The command repeats itself for as long as it waits, and its word counts for no longer.
const MOVED_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, clap::Args)]
pub struct Moving {
    /// The members in the order of their ids, with the new address in place of the old.
    #[arg(long, value_name = "ADDRESS:PORT,...", value_delimiter = ',', required = true)]
    pub members: Vec<SocketAddr>,
    /// Holds ca.pem, log.pem and log.key.
    #[arg(long, value_name = "DIR")]
    pub keys: PathBuf,
}

/// Gives the id of the member that has moved, or None if the log has these addresses already.
#[tokio::main(flavor = "current_thread")]
pub async fn move_member(Moving { members, keys }: &Moving) -> Result<Option<usize>> {
    check_members(members).map_err(BadInput)?;
    let keys = Keys::load(keys, Role::Log).context("--keys").map_err(BadInput)?;
    let mut store = Store::open(Access::to(members), keys.clone())?;
    let log = tokio::select! {
        log = patiently(store.best_member()) => log,
        never = tell_supervisors(members, &keys) => match never {},
    };
    let log = log.map_err(|silence| explain(silence, &store))?;
    let listed = patiently(log.clone().members()).await??;
    let Some((id, old)) = difference(members, listed).map_err(BadInput)? else { return Ok(None) };

    let host = members[id].ip();
    if !keys.current().certificate.names.contains(&host.to_string()) {
        bail!(BadInput(anyhow!(
            "the log's certificate is not for {host}; add it with `ferry keys issue --hosts`"
        )));
    }
    // etcd's port for peers, and the supervisor's.
    let was = address_of(&old)?;
    for address in [was, SocketAddr::new(was.ip(), was.port() + 1)] {
        if let Ok(Ok(_)) = timeout(PROBE_TIMEOUT, TcpStream::connect(address)).await {
            bail!(BadInput(anyhow!("member {id} still runs on {}; stop it for good first", was.ip())));
        }
    }
    let updated = patiently(log.update_member(old.id, checked_url(old.id, peer_address(members[id])))).await;
    updated.flatten().context("the member may or may not have moved; run this again")?;
    Ok(Some(id))
}

async fn tell_supervisors(members: &[SocketAddr], keys: &Keys) -> Infallible {
    loop {
        sleep(ASK_EVERY).await;
        for &member in members {
            // As a rule nothing answers at the new address yet.
            talk::tell_of_move(supervisor_address(member), keys.clone(), members).await.ok();
        }
    }
}

/// The list of members that `ferry log-move` last gave this supervisor, and when. Clones share it.
#[derive(Clone, Default)]
pub(super) struct Moved(Arc<Mutex<Option<Told>>>);

type Told = (Vec<SocketAddr>, Instant);

impl Moved {
    pub fn note(&self, members: Vec<SocketAddr>) {
        *self.0.lock() = Some((members, Instant::now()));
    }

    /// Whether this member of `listed`, and no other, is being given a new address.
    pub fn is(&self, id: u8, listed: &[SocketAddr]) -> bool {
        let moved = self.0.lock();
        moved
            .as_ref()
            .filter(|(wanted, at)| wanted.len() == listed.len() && at.elapsed() < MOVED_FOR)
            .is_some_and(|(wanted, _)| {
                (0..listed.len()).filter(|&it| wanted[it] != listed[it]).eq([usize::from(id)])
            })
    }
}

impl Supervisor {
    /// Fails if another member knows this one's id at a new address.
    pub(super) async fn check_not_replaced(&self) -> Result<()> {
        let others = self.options.others().filter_map(|(_, member)| self.connect(member).ok());
        let mut lists: JoinSet<_> = others.map(|member| timeout(ASK_EVERY, member.members())).collect();
        // The read is linearizable, so the first answer settles it.
        while let Some(answer) = lists.join_next().await {
            let Ok(Ok(Ok(listed))) = answer else { continue };
            let (name, here) = (format!("log-{}", self.options.id), peer_address(self.options.advertised()));
            for member in listed.iter().filter(|member| member.name == name) {
                let address = address_of(member)?;
                ensure!(
                    address == here || member.peer_urls != [checked_url(member.id, address)],
                    "{name} has moved to {}; stop this one for good, and erase its disk",
                    address.ip()
                );
            }
            // etcd logs a warning if a caller hangs up.
            lists.detach_all();
            break;
        }
        Ok(())
    }

    /// Whether each of the others lists this member here, and so refuses any that it has replaced.
    pub(super) async fn is_listed_by_all(&self) -> Result<bool> {
        let here = peer_address(self.options.advertised());
        for (_, other) in self.options.others() {
            let Ok(Ok(listed)) = timeout(PROBE_TIMEOUT, self.connect(other)?.members()).await else {
                return Ok(false);
            };
            if !listed.iter().any(|member| address_of(member).is_ok_and(|at| at == here)) {
                warn!(
                    "{other} lists no member at {here}: give every member the same --members, or see `ferry log-move`"
                );
                sleep(ASK_EVERY).await;
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// For a member that was cut off while it was replaced.
    pub(super) async fn until_replaced(&self) -> Result<()> {
        loop {
            sleep(ASK_EVERY).await;
            self.check_not_replaced().await?;
        }
    }
}

/// The one member whose address is not the wanted one, with its position.
fn difference(wanted: &[SocketAddr], listed: Vec<Member>) -> Result<Option<(usize, Member)>> {
    ensure!(listed.len() == wanted.len(), "--members: the log has {} members; list them all", listed.len());
    let mut moved = Vec::new();
    for (id, &address) in wanted.iter().enumerate() {
        let member = listed.iter().find(|member| member.name == format!("log-{id}"));
        let member = member.context("this log is not run by `ferry log-member`; use etcdctl")?;
        if address_of(member)? != peer_address(address) {
            moved.push((id, member.clone()));
        }
    }
    ensure!(moved.len() <= 1, "--members: change one address, and keep the others in their order");
    Ok(moved.pop())
}

pub(super) fn address_in_url(url: &str) -> Option<SocketAddr> {
    url.rsplit(['/', '@']).next()?.parse().ok()
}

fn address_of(member: &Member) -> Result<SocketAddr> {
    let address = member.peer_urls.first().and_then(|url| address_in_url(url));
    address.with_context(|| format!("{} has no address", member.name))
}

/// A founding member's id is a hash of its URL, by which `tools/etcd/records.go` finds damage to either. That of a
/// member which has moved is not, so its URL carries a checksum of both, as a user name that etcd ignores.
fn checked_url(id: u64, address: SocketAddr) -> String {
    let sum = digest(&SHA256, format!("{id:x} {address}").as_bytes());
    format!("https://{}@{address}", hex(&sum.as_ref()[..8]))
}
