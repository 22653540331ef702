//! Gives instances their ids, as a DHCP server gives out addresses. An instance is known by its address, so it gets the
//! same id when it restarts, and with that its back-off and its place in a roll.
//!
//! No promise rests on this, and none of it is logged: only a logged join makes a member, and two processes never join under
//! one id. Every coordinator follows the table and hears the requests to join, so a new leader knows what the last one gave out.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use ferry_wire::id::request::{IdAnswer, IdRequest};
use ferry_wire::problems::{Problem, Severity};
use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::{Identity, InstanceId, NodeId, Time, WorkerId};

use super::detector::FailureDetector;
use super::state::ClusterState;

/// How long an id is kept for an instance that has left the table. That covers a reboot or a repair, and yet a fleet that
/// has new addresses every evening keeps to small ids.
const KEPT_FOR: Duration = Duration::from_hours(24);
/// How long after its last request an instance is taken to be still waiting. It asks at least once a second.
const ASKING_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Ids {
    /// The instances that the table has listed, each with when it ceased to.
    listed: BTreeMap<InstanceId, (SocketAddr, Option<Time>)>,
    /// The table that those are from.
    as_of: (Identity, Version),
    /// The instances that have been given an id or have asked to join, and when they last asked.
    joining: BTreeMap<InstanceId, (SocketAddr, Time)>,
    /// For each id that a second instance wants: its holder, the other, and when that last asked.
    clashes: BTreeMap<InstanceId, (SocketAddr, SocketAddr, Time)>,
}

impl Ids {
    pub fn follow(&mut self, now: Time, table: &RoutingTable) {
        let version = (table.identity, table.version);
        if std::mem::replace(&mut self.as_of, version) == version {
            return;
        }
        self.listed.values_mut().for_each(|(_, left_at)| _ = left_at.get_or_insert(now));
        for (owner, member) in table.workers().filter(|(owner, _)| owner.worker.thread() == 0) {
            self.listed.insert(owner.worker.instance(), (member.applicant.address, None));
            self.joining.remove(&owner.worker.instance());
        }
    }

    pub fn note_join(&mut self, now: Time, from: NodeId, address: SocketAddr) {
        if let NodeId::Worker(worker) = from
            && worker.thread() == 0
            && self.joiner(now, worker.instance()).is_none_or(|first| first == address)
        {
            self.joining.insert(worker.instance(), (address, now));
        }
    }

    pub fn answer(
        &mut self,
        now: Time,
        IdRequest { wanted, address }: IdRequest,
        cluster: &ClusterState,
        detector: &FailureDetector,
    ) -> IdAnswer {
        self.follow(now, &cluster.table);
        let id = match wanted {
            Some(id) if id.0 < WorkerId::MAX_INSTANCES => id,
            Some(_) => return IdAnswer::Later(format!("an id must be below {}", WorkerId::MAX_INSTANCES)),
            None => match self.id_of(now, address).or_else(|| self.free_id(now, cluster, detector)) {
                Some(id) => id,
                None => return IdAnswer::Later("every id is in use".into()),
            },
        };
        let first = NodeId::Worker(WorkerId::new(id, 0));
        // One that has fallen silent is being replaced. The new process's requests to join then hasten its fence.
        let holder = match cluster.table.members.get(&first) {
            Some(member) => {
                detector.is_reachable(now, first, &cluster.timing()).then_some(member.applicant.address)
            }
            None => self.joiner(now, id),
        };
        match holder.filter(|&holder| holder != address) {
            Some(holder) => {
                self.clashes.insert(id, (holder, address, now));
                IdAnswer::Taken(holder)
            }
            None => {
                self.clashes.retain(|_, &mut (_, other, _)| other != address);
                self.note_join(now, first, address);
                IdAnswer::Granted(id)
            }
        }
    }

    pub fn problems(&self, now: Time) -> impl Iterator<Item = Problem> {
        let lasting = self.clashes.iter().filter(move |(_, (.., asked_at))| now - *asked_at < ASKING_FOR);
        lasting.map(|(id, (holder, other, _))| Problem {
            severity: Severity::Warning,
            topic: "id taken".into(),
            message: format!(
                "the instance at {other} waits for id {id}, which the one at {holder} has; start it with `--id auto`"
            ),
        })
    }

    fn joiner(&self, now: Time, id: InstanceId) -> Option<SocketAddr> {
        self.joining.get(&id).filter(|(_, asked_at)| now - *asked_at < ASKING_FOR).map(|it| it.0)
    }

    /// The id that this address has, or had last, unless another has come for it since.
    fn id_of(&self, now: Time, address: SocketAddr) -> Option<InstanceId> {
        let kept = self.listed.iter().filter(|&(&id, &(at, left_at))| {
            at == address && (left_at.is_none() || self.joiner(now, id).is_none_or(|it| it == address))
        });
        let last = kept.max_by_key(|(_, (_, left_at))| left_at.unwrap_or(Time::NEVER)).map(|(&id, _)| id);
        last.or_else(|| self.joining.keys().copied().find(|&id| self.joiner(now, id) == Some(address)))
    }

    /// The lowest that nobody is likely to come back for. One with a past is given out only if there is no other.
    fn free_id(&self, now: Time, cluster: &ClusterState, detector: &FailureDetector) -> Option<InstanceId> {
        // The instances of a lost log join again, under the ids that they have.
        let foreign = detector.foreign.confirmed().map(|(node, ..)| node);
        let running = cluster.table.members.keys().copied().chain(foreign);
        let running = BTreeSet::from_iter(running.filter_map(|node| match node {
            NodeId::Worker(worker) => Some(worker.instance()),
            _ => None,
        }));
        let may_wake = cluster.table.instances_that_may_wake();
        let is_kept = |id| {
            self.listed.get(&id).is_some_and(|(_, left_at)| left_at.is_none_or(|at| now - at < KEPT_FOR))
        };
        let all = (0..WorkerId::MAX_INSTANCES).map(InstanceId);
        all.filter(|id| !running.contains(id) && self.joiner(now, *id).is_none())
            .min_by_key(|&id| (may_wake.contains(&id), is_kept(id), cluster.is_backed_off(id)))
    }
}
