//! Which keys each node has. Switches and workers report to every coordinator. Coordinators and log members are asked.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use axum::routing::get;
use axum::{Extension, Json, Router};
use ferry_wire::api::{Request, Response, Status};
use ferry_wire::problems::Problem;
use ferry_wire::{CoordinatorId, NodeId, WorkerId};
use tokio::task::JoinSet;
use tokio::time::timeout;
use utoipa::OpenApi;

use super::asker::Asker;
use super::failure::{Failure, NotLeading};
use super::handler::{Answer, ask};
use super::{Endpoint, endpoint};
use crate::keys::{self, Holder, KeyReport, Keys, NodeKeys, NodeName, Role, Roster};
use crate::log::{Address, member};

const MEMBER_TIMEOUT: Duration = Duration::from_secs(1);

/// A coordinator's own keys, and its ways to learn of the others'.
#[derive(Clone)]
pub struct KeySources {
    pub node: NodeId,
    pub keys: Keys,
    /// It has this coordinator's report too.
    pub roster: Roster,
    /// Those that have the tier's certificates.
    pub log_members: Vec<Address>,
}

impl KeySources {
    /// Those of a coordinator that has this key directory, and knows of no other node.
    pub fn new(dir: &Path, id: CoordinatorId) -> anyhow::Result<Self> {
        let node = NodeId::Coordinator(id);
        let keys = Keys::follow(dir, Holder { name: node.into(), host: None })?;
        Ok(Self { node, keys, roster: Roster::default(), log_members: Vec::new() })
    }

    fn own(&self) -> KeyReport {
        let listed = self.roster.lock().get(&self.node).cloned();
        listed.map_or_else(|| self.keys.report(&self.keys.current()), Arc::unwrap_or_clone)
    }

    /// What is wrong with the nodes' keys.
    pub(crate) fn problems(&self) -> Vec<Problem> {
        let reports: Vec<_> =
            self.roster.lock().iter().map(|(&node, it)| (node.into(), it.clone())).collect();
        keys::problems(&reports, rustls::pki_types::UnixTime::now().as_secs())
    }

    /// An instance has got as far as its slowest worker, and is silent if any of them is. One that is no member has no flows to
    /// lose, and may be hung. It takes up the files that its process has when it next runs.
    fn of_members(&self, status: &Status) -> BTreeMap<NodeName, Option<KeyReport>> {
        let roster = self.roster.lock().clone();
        let switches = status.switches.iter().map(|switch| NodeId::Switch(switch.id));
        let workers = status.instances.iter().flat_map(|it| {
            let threads = 0..it.workers + it.absent_workers.len() as u16;
            threads.map(|thread| NodeId::Worker(WorkerId::new(it.id, thread)))
        });
        let absent = status.instances.iter().flat_map(|it| {
            it.absent_workers.iter().map(|&thread| NodeId::Worker(WorkerId::new(it.id, thread)))
        });
        let absent = BTreeSet::from_iter(absent);
        let mut reports = BTreeMap::<NodeName, Vec<_>>::new();
        for node in switches.chain(workers).chain(roster.keys().copied()).filter(|it| !absent.contains(it)) {
            reports.entry(node.into()).or_default().push(roster.get(&node).map(Arc::as_ref));
        }
        let progress =
            |report: &Option<&KeyReport>| report.map(|it| (it.stage.progress(), it.old_connections == 0));
        reports
            .into_iter()
            .map(|(name, all)| (name, all.into_iter().min_by_key(progress).flatten().cloned()))
            .collect()
    }

    async fn of_log(&self) -> Vec<(NodeName, Option<KeyReport>)> {
        let ask = |(id, address): (u16, Address)| {
            let report = timeout(MEMBER_TIMEOUT, member::ask_for_keys(address, self.keys.clone()));
            async move { (NodeName { role: Role::Log, id }, report.await.ok().and_then(Result::ok)) }
        };
        (0..).zip(self.log_members.clone()).map(ask).collect::<JoinSet<_>>().join_all().await
    }
}

pub fn router() -> Router<Asker> {
    Router::new().route("/v1/keys", get(all_keys)).route("/v1/keys/own", get(own_keys))
}

/// Show which keys this coordinator has, whether or not it leads.
#[utoipa::path(get, path = "/v1/keys/own", responses((status = 200, body = KeyReport, description = "Its own")))]
async fn own_keys(Extension(sources): Extension<KeySources>) -> Json<KeyReport> {
    Json(sources.own())
}

/// Show which keys each node has, and when they expire. No secret is shown.
#[utoipa::path(get, path = "/v1/keys", responses((status = 200, body = Vec<NodeKeys>, description = "The leader's view")))]
async fn all_keys(
    asker: Asker,
    Extension(sources): Extension<KeySources>,
    Extension(coordinators): Extension<Arc<[Endpoint]>>,
    headers: HeaderMap,
) -> Answer<Vec<NodeKeys>> {
    let mut nodes = sources.of_members(&*ask!(asker, Request::Status => Status)?);
    let (coordinators, log) =
        tokio::join!(endpoint::ask_each(&coordinators, "/v1/keys/own", &headers), sources.of_log());
    nodes.extend((0..).map(|id| NodeName { role: Role::Coordinator, id }).zip(coordinators).chain(log));
    Ok(Json(nodes.into_iter().map(|(node, keys)| NodeKeys { node, keys }).collect()))
}

#[derive(OpenApi)]
#[openapi(paths(all_keys, own_keys))]
pub struct Document;
