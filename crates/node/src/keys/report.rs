//! Which keys each node has, as the nodes tell the coordinators and the API tells an operator.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use ferry_wire::problems::{Problem, Severity};
use ferry_wire::{InstanceId, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Contents, NodeName, Role};

const DAY_S: u64 = 24 * 60 * 60;
/// `deploy/alerts.yml` has the same two.
const WARN_DAYS: u64 = 60;
const CRITICAL_DAYS: u64 = 7;

/// A root, with the fabric secret, the tokens and the certificates that go with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = KeyGeneration)]
pub struct Generation {
    pub number: u32,
    /// The first 16 hexadecimal digits of the root's SHA-256 fingerprint.
    pub fingerprint: String,
}

impl Generation {
    pub(super) fn of(root: &Contents) -> Self {
        Self { number: root.generation, fingerprint: root.fingerprint.clone() }
    }
}

/// How far a node, or a key directory, has got in a rotation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = KeyStage)]
pub struct Stage {
    /// What it accepts from others, oldest first.
    pub trusts: Vec<Generation>,
    /// The generation of its certificate, with whose secret it also seals.
    pub uses: u32,
}

impl Stage {
    /// Rises with each step.
    pub fn progress(&self) -> impl Ord + use<> {
        (self.trusts.first().map(|it| it.number), self.uses, self.trusts.len())
    }

    /// Such as `1 and 2`.
    pub fn trusted(&self) -> String {
        self.trusts.iter().map(|it| it.number.to_string()).collect::<Vec<_>>().join(" and ")
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "uses generation {}, trusts {}", self.uses, self.trusted())
    }
}

/// The keys with which a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyReport {
    pub stage: Stage,
    /// When its certificate expires.
    pub expires_unix_s: u64,
    /// Its certificate names only its role, so any node of that role could use it.
    pub shared: bool,
    /// The connections that it has yet to close, whose peers showed a certificate that it no longer trusts.
    pub old_connections: u32,
    /// Why it has not taken up the files that are now in its key directory.
    pub refusal: Option<String>,
}

/// One line of `ferry keys status`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeKeys {
    /// Such as `instance-3`.
    #[schema(value_type = String)]
    pub node: NodeName,
    /// None if the node does not answer.
    pub keys: Option<KeyReport>,
}

/// The last report of each switch and worker that is connected to this coordinator.
pub type Roster = Arc<Mutex<BTreeMap<NodeId, Arc<KeyReport>>>>;

/// The instances that do not trust the generation which most nodes have been given. The next step would cut them off.
pub(crate) fn left_behind(roster: &Roster) -> BTreeSet<InstanceId> {
    let mut newest = BTreeMap::<NodeName, u32>::new();
    for (&node, report) in &*roster.lock() {
        let known = newest.entry(node.into()).or_default();
        *known = report.stage.trusts.iter().map(|it| it.number).fold(*known, u32::max);
    }
    let mut generations = Vec::from_iter(newest.values().copied());
    generations.sort_unstable();
    let of_most = generations.get(generations.len().saturating_sub(1) / 2).copied().unwrap_or_default();
    newest.retain(|name, generation| name.role == Role::Instance && *generation < of_most);
    newest.into_keys().map(|name| InstanceId(name.id)).collect()
}

/// What `ferry status` should say of these nodes' keys.
pub(crate) fn problems(reports: &[(NodeName, Arc<KeyReport>)], now_unix_s: u64) -> Vec<Problem> {
    let problem = |severity, message| Problem { severity, topic: "keys".into(), message };
    let earliest = reports.iter().map(|(_, report)| report.expires_unix_s).min();
    let expiry = earliest.and_then(|expires| {
        let (severity, what) = match expires.checked_sub(now_unix_s).map(|left| left / DAY_S) {
            None => (Severity::Critical, "have expired, so nodes cannot reconnect".into()),
            Some(days @ ..CRITICAL_DAYS) => (Severity::Critical, format!("expire in {days} days")),
            Some(days @ CRITICAL_DAYS..WARN_DAYS) => (Severity::Warning, format!("expire in {days} days")),
            Some(_) => return None,
        };
        Some(problem(severity, format!("the certificates {what}; replace them with `ferry keys rotate`")))
    });
    let refusal = reports.iter().find(|(_, report)| report.refusal.is_some()).map(|(node, _)| {
        let harm = format!("{node} refuses the files in its key directory, and may not restart with them");
        problem(Severity::Warning, format!("{harm}; `ferry keys status` says why"))
    });
    let unfinished = reports.iter().any(|(_, report)| report.stage.trusts.len() > 1).then(|| {
        let harm =
            "a rotation is unfinished, so the old keys still work, and so do those of any revoked node";
        problem(Severity::Warning, format!("{harm}; carry on with `ferry keys rotate`"))
    });
    expiry.into_iter().chain(refusal).chain(unfinished).collect()
}
