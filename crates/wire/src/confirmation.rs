//! The operator's word that a tier may go on, where nothing that the tier knows can say so.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::config::PublicAddress;
use crate::table::{Change, RoutingTable};
use crate::tenant::{Changes, Tenant};
use crate::validate::MAX_PUBLIC_ADDRESSES;
use crate::{Config, Identity};

/// The default says that the configuration in the log is right, as long as no survivor has another.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Confirmation {
    /// It is needed if the two differ.
    pub take: Option<Take>,
    /// UDP backends of the lost tier that the configuration lacks, and that may still send to their old clients.
    pub former_backends: Vec<FormerBackend>,
    /// The nodes without which a restarted log may go on, as the review names them. A confirmation that has any says
    /// nothing about the configuration.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unheard: Vec<String>,
    /// Who confirms, for the history. It is not checked.
    #[schema(max_length = 64)]
    pub author: Option<String>,
}

/// The configuration with which a restored tier is to serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Take {
    /// The one in the log: the backup's, with any changes that were made after the restore.
    Backup,
    /// That of the newest node which has outlived the lost log, with any change that was still waiting for a switch.
    Survivor,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FormerBackend {
    /// The tenant in whose network it is. Without one, it is the default tenant.
    #[serde(default)]
    pub tenant: Option<String>,
    #[schema(value_type = String)]
    pub address: SocketAddr,
}

/// What an operator should know before confirming.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Review {
    /// Whether the tier waits for a confirmation.
    pub is_awaited: bool,
    /// What a confirmation would answer, if it does.
    #[serde(default)]
    pub question: Option<Question>,
    /// The nodes that a restarted log waits to hear, such as `instance 7`.
    #[serde(default)]
    pub unheard: Vec<String>,
    /// The leader has only just begun to listen for nodes, or is fetching the table of a survivor.
    pub is_listening: bool,
    /// None unless the tier waits, and a node of the lost log has been heard.
    pub survivor: Option<Survivor>,
    /// A survivor whose configuration has yet to arrive. Until it has, only the backup's can be taken.
    #[serde(default)]
    pub sending: Option<String>,
    /// What else the operator will have to do before the tier serves, one sentence for each thing.
    #[serde(default)]
    pub further_steps: Vec<String>,
}

/// What the tier asks its operator. It asks one thing at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Question {
    /// The log was restored from a backup. Is its configuration still right?
    Restored,
    /// The tier was founded in the place of one whose log is lost. Is its configuration right?
    Refounded,
    /// The log has restarted with most of its witnesses. May it go on without the nodes that it has not heard?
    Restarted,
}

/// The newest configuration that has outlived the lost log, in a running node or on a switch's disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Survivor {
    /// Such as `switch 2`.
    pub node: String,
    pub identity: Identity,
    /// One line for each thing that it adds to the log's configuration (`+`), lacks (`-`) or has otherwise (`~`).
    pub differences: Vec<String>,
}

/// What puts one whole configuration in the place of another, in a tier that has no flows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replacement {
    pub tenants: Changes,
    /// All but the named tenants.
    pub rest: Box<Config>,
}

impl Replacement {
    /// None if the two are the same.
    pub fn between(old: &Config, new: &Config) -> Option<Self> {
        let (tenants, rest) = (new.tenants.changes_since(&old.tenants), new.without_tenants());
        (!tenants.is_empty() || rest != old.without_tenants()).then(|| Self { tenants, rest: rest.into() })
    }

    /// The first of its two changes of the table. The second is [`Change::Configured`].
    pub fn change_of_tenants(&self, old: &Config) -> Change {
        let removals = old.hosts_lost_beside(&self.tenants, &self.rest.edge.tenants_prefixes());
        Change::Tenants { changes: self.tenants.clone().into(), removals }
    }
}

impl Config {
    /// Adds those of these addresses that the pool lacks, as far as it has room. No flow will be opened on them.
    pub fn add_as_retired(&mut self, others: &[PublicAddress]) {
        let known = BTreeSet::from_iter(self.public.iter().map(|it| it.address));
        let added = others.iter().filter(|it| !known.contains(&it.address));
        let room = MAX_PUBLIC_ADDRESSES.saturating_sub(self.public.len());
        self.public.extend(added.take(room).map(|it| PublicAddress { retired: true, ..*it }));
    }
}

impl RoutingTable {
    /// The configuration that an operator last asked for.
    pub fn wanted_config(&self) -> Config {
        match &self.second_step {
            Some(step) => step.applied_to(&self.config),
            None => self.config_without_announcements(),
        }
    }

    /// Before format 10 a table lacks the second step, and this is as near as it can tell. Hosts keep the next hops that they
    /// have, and those whose route is gone get the one that was announced for them.
    fn config_without_announcements(&self) -> Config {
        let mut config = self.config.clone();
        let routed = BTreeSet::from_iter(config.edge.routes.iter().map(|it| (it.side, it.prefix.trunc())));
        let lacking = self.announced.iter().filter(|it| !routed.contains(&(it.side, it.prefix.trunc())));
        config.edge.routes.extend(lacking.cloned());
        let waiting = self.config.tenants.iter().filter(|it| !it.tenant.announced.is_empty());
        let as_it_was = |it: &Tenant| Some(Tenant { announced: Vec::new(), ..it.clone() });
        config.change_tenants(&waiting.map(|it| (it.name.clone(), as_it_was(&it.tenant))).collect());
        config
    }
}
