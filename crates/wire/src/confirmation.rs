//! The operator's word that a tier may go on, where nothing that the tier knows can say so.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Identity;

/// The default says that the configuration in the log is right, as long as no survivor has another.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Confirmation {
    /// It is needed if the two differ.
    pub take: Option<Take>,
    /// UDP backends of the lost tier that the configuration lacks, and that may still send to their old clients.
    pub former_backends: Vec<FormerBackend>,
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
    /// That of the newest node which has outlived the lost log.
    Survivor,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FormerBackend {
    /// The tenant in whose network it is. Without one, it is in that of `edge.backends_vni`.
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
    /// The leader has only just begun to listen for survivors, or is fetching the table of one.
    pub is_listening: bool,
    /// None unless a node has been heard whose configuration changed after the backup.
    pub survivor: Option<Survivor>,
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
