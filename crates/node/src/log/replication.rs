//! Whether so many members of an operator's own etcd have the log that no single old disk can undo any of it.
//!
//! An unmodified member votes on whatever disk it has. If it is put back to before a write, it can make a quorum with the
//! members that missed the write. So a write is safe only once those are too few for that: all of three members must
//! have it, or four of five.
//!
//! A member answers a linearizable read only after it has applied every write that was committed before the read
//! began. So one such read through each member shows who has the log.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::rpc::{Connection, Member};
use super::{Access, Address, schema};

/// It must end before a client, or a coordinator that relays for one, gives up on the leader.
const TIMEOUT: Duration = Duration::from_secs(1);
pub(super) const RETRY_AFTER: Duration = Duration::from_millis(50);
/// A member that lags for longer is taken to be down.
pub const UNCONFIRMED_AFTER: Duration = Duration::from_secs(3);

enum Answer {
    /// The member with this id has the log.
    HasLog(u64),
    Members(Vec<Member>),
    /// The cluster does not tell this client its members, so `--log` must list them all.
    MembersDenied,
}

/// Waits until enough members have all that the log has now. The error names those that do not.
pub async fn confirm(access: &Access) -> Result<()> {
    let Some(credentials) = access.read_credentials()? else { return Ok(()) };
    let prefix = access.prefix.as_deref().unwrap_or_default();
    let connect = |address: &Address| Connection::with(address.clone(), &credentials, prefix);
    let (deadline, mut asked) = (Instant::now() + TIMEOUT, JoinSet::new());
    for address in &access.members {
        let member = connect(address)?;
        asked.spawn(read(member.clone()));
        asked.spawn(list_members(member));
    }
    // The voting members that have not answered, by id, and how many there are in all.
    let (mut missing, mut voters) = (BTreeMap::new(), None);
    let (mut holders, mut is_denied) = (Vec::new(), false);
    while let Ok(Some(Ok(answer))) = timeout_at(deadline, asked.join_next()).await {
        match answer {
            Answer::HasLog(id) if !holders.contains(&id) => holders.push(id),
            Answer::Members(members) if voters.is_none() => {
                for member in members.into_iter().filter(|it| !it.is_learner) {
                    // `--log` may leave a member out, or name a load balancer.
                    let advertised = member.client_urls.iter().filter_map(|url| url.parse().ok());
                    for address in advertised.filter(|it| !access.members.contains(it)) {
                        asked.spawn(read(connect(&address)?));
                    }
                    missing.insert(member.id, member.name);
                }
                voters = Some(missing.len());
            }
            Answer::MembersDenied => is_denied = true,
            _ => {}
        }
        missing.retain(|id, _| !holders.contains(id));
        let is_safe = match voters {
            Some(voters) => voters - missing.len() >= needed(voters),
            None => is_denied && holders.len() >= needed(access.members.len()),
        };
        if is_safe {
            return Ok(());
        }
    }
    let named = |(id, name): (u64, String)| if name.is_empty() { format!("{id:x}") } else { name };
    match Vec::from_iter(missing.into_iter().map(named)).join(", ") {
        names if names.is_empty() => bail!("only {} of etcd's members answered", holders.len()),
        names => bail!("these members of etcd did not answer: {names}"),
    }
}

/// What an operator is told when [`confirm`] has failed.
pub fn unconfirmed(what: &str, why: &anyhow::Error, next_step: &str) -> String {
    format!(
        "unconfirmed: the {what} is logged and takes effect, but one member's old disk could still undo it, \
         because {why:#}. Bring each back, or remove it with `etcdctl member remove`, and then {next_step}"
    )
}

/// How many of so many members must have a write, so that every quorum includes two of them.
fn needed(members: usize) -> usize {
    let quorum = members / 2 + 1;
    (members + 2 - quorum).min(members)
}

async fn read(member: Connection) -> Answer {
    loop {
        match member.clone().txn(schema::read_head_at(0)).await {
            Ok(response) => return Answer::HasLog(response.header.member_id),
            Err(_) => sleep(RETRY_AFTER).await,
        }
    }
}

async fn list_members(member: Connection) -> Answer {
    loop {
        match member.clone().members().await {
            Ok(members) => return Answer::Members(members),
            Err(error)
                if error.downcast_ref().map(tonic::Status::code) == Some(tonic::Code::PermissionDenied) =>
            {
                return Answer::MembersDenied;
            }
            Err(_) => sleep(RETRY_AFTER).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_that_lack_a_write_are_no_quorum_even_with_one_old_disk() {
        assert_eq!([1, 2, 3, 4, 5, 7].map(needed), [1, 2, 3, 3, 4, 5]);
    }
}
