//! Connections to the log's members, and the choice of the one to talk to.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::rpc::{Connection, Op, Status, Txn};
use super::{Access, Credentials, schema};
use crate::keys::{Keys, Role};

const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
const ASK_INTERVAL: Duration = Duration::from_millis(40);
/// How long a survey that has one usable answer waits for a better.
const GRACE: Duration = Duration::from_millis(100);

/// A member that knows of a leader. The greater of two is the better one to talk to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Contact {
    pub term: u64,
    pub leads: bool,
    pub member: usize,
}

pub struct Cluster {
    members: Vec<Connection>,
}

impl Cluster {
    /// As one member of the log sees them.
    fn of_members(members: &[SocketAddr], keys: &Path) -> Result<Self> {
        Self::new(&Access::to(members), &Keys::load(keys, Role::Log)?.current().log)
    }

    pub fn new(access: &Access, credentials: &Credentials) -> Result<Self> {
        ensure!(!access.members.is_empty(), "log: no member is given; list the address of each");
        let prefix = access.prefix.as_deref().unwrap_or_default();
        let members =
            access.members.iter().map(|member| Connection::with(member.clone(), credentials, prefix));
        Ok(Self { members: members.collect::<Result<_>>()? })
    }

    pub fn connection(&self, contact: Contact) -> Connection {
        self.members[contact.member].clone()
    }

    pub fn connections(&self) -> impl Iterator<Item = Connection> {
        self.members.iter().cloned()
    }

    /// What last went wrong with each member.
    pub fn complaints(&self) -> String {
        self.members.iter().map(Connection::complaint).collect::<Vec<_>>().join("; ")
    }

    /// Asks all members at once, and picks the leader. If that is out of reach, a follower can forward to it.
    pub async fn survey(&self) -> Option<Contact> {
        let mut asked: JoinSet<_> = self.members.iter().cloned().enumerate().map(ask).collect();
        let mut deadline = Instant::now() + SURVEY_TIMEOUT;
        let (mut best, mut answers) = (None, 0);
        while let Ok(Some(Ok(contact))) = timeout_at(deadline, asked.join_next()).await {
            best = best.max(Some(contact));
            answers += 1;
            deadline = deadline.min(Instant::now() + GRACE);
            // One voice is not enough: a deposed leader may not know it yet.
            if answers > self.members.len() / 2 && best.is_some_and(|best| best.leads) {
                break;
            }
        }
        best
    }
}

/// Returns once this member knows of a leader.
async fn ask((member, connection): (usize, Connection)) -> Contact {
    loop {
        match connection.clone().status().await {
            Ok(Status { leader: 0, .. }) => {}
            Ok(Status { leader, header, .. }) => {
                return Contact { term: header.raft_term, leads: leader == header.member_id, member };
            }
            // Some releases of etcd 3.6 tell only root who leads. A member that answers a read knows it too.
            Err(error)
                if error.downcast_ref().map(tonic::Status::code) == Some(tonic::Code::PermissionDenied) =>
            {
                if let Ok(response) = connection.clone().txn(schema::read_head_at(0)).await {
                    return Contact { term: response.header.raft_term, leads: false, member };
                }
            }
            Err(error) => tracing::debug!(member, "{error:#}"),
        }
        sleep(ASK_INTERVAL).await;
    }
}

/// Which of `members` leads the log, if one does and answers. `keys` must hold those of the log's role.
pub async fn leader(members: &[SocketAddr], keys: &Path) -> Result<Option<usize>> {
    let best = Cluster::of_members(members, keys)?.survey().await;
    Ok(best.filter(|contact| contact.leads).map(|contact| contact.member))
}

/// The same, but only if a majority answers that member now. One that has just woken may lead nobody.
pub async fn followed_leader(members: &[SocketAddr], keys: &Path) -> Result<Option<usize>> {
    let cluster = Cluster::of_members(members, keys)?;
    let Some(best) = cluster.survey().await.filter(|contact| contact.leads) else { return Ok(None) };
    let read = cluster.connection(best).txn(Txn { success: vec![Op::get(b"any")], ..Txn::default() });
    Ok(matches!(timeout(SURVEY_TIMEOUT, read).await, Ok(Ok(_))).then_some(best.member))
}
