//! The names that certificates carry: a role, and perhaps one node of it.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::Context;
use ferry_wire::NodeId;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use serde::{Deserialize, Serialize};

/// What a certificate entitles its holder to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Coordinator,
    Switch,
    Instance,
    Log,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Coordinator, Self::Switch, Self::Instance, Self::Log];

    /// The DNS name that only this role's certificate has. No real host can have it (RFC 6761).
    pub const fn dns_name(self) -> &'static str {
        match self {
            Self::Coordinator => "coordinator.ferry.invalid",
            Self::Switch => "switch.ferry.invalid",
            Self::Instance => "instance.ferry.invalid",
            Self::Log => "log.ferry.invalid",
        }
    }

    pub fn server_name(self) -> ServerName<'static> {
        ServerName::try_from(self.dns_name()).expect("the roles' names are well formed")
    }

    /// Whether a certificate, whose signature has been checked, is of this role.
    pub fn holds(self, certificate: &CertificateDer<'_>) -> bool {
        ParsedCertificate::try_from(certificate)
            .and_then(|parsed| rustls::client::verify_server_name(&parsed, &self.server_name()))
            .is_ok()
    }

    pub fn certificate_path(self, dir: &Path) -> PathBuf {
        dir.join(format!("{self}.pem"))
    }

    pub fn key_path(self, dir: &Path) -> PathBuf {
        dir.join(format!("{self}.key"))
    }
}

impl From<NodeId> for Role {
    fn from(node: NodeId) -> Self {
        match node {
            NodeId::Coordinator(_) => Self::Coordinator,
            NodeId::Switch(_) => Self::Switch,
            NodeId::Worker(_) => Self::Instance,
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.dns_name().trim_end_matches(".ferry.invalid"))
    }
}

/// One process of a tier, written as `instance-3`. All the workers of an instance share its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct NodeName {
    pub role: Role,
    pub id: u16,
}

impl NodeName {
    /// What its certificate has besides the role's name.
    pub(super) fn dns_name(self) -> String {
        format!("{self}.ferry.invalid")
    }

    pub(super) fn from_dns_name(name: &str) -> Option<Self> {
        name.strip_suffix(".ferry.invalid")?.parse().ok()
    }
}

impl From<NodeId> for NodeName {
    fn from(node: NodeId) -> Self {
        let id = match node {
            NodeId::Coordinator(id) => id.0.into(),
            NodeId::Switch(id) => id.0,
            NodeId::Worker(id) => id.instance().0,
        };
        Self { role: node.into(), id }
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.role, self.id)
    }
}

impl FromStr for NodeName {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let parsed = text.split_once('-').and_then(|(role, id)| {
            Some(Self {
                role: Role::ALL.into_iter().find(|it| it.to_string() == role)?,
                id: id.parse().ok()?,
            })
        });
        parsed.context("name a node by its role and id: coordinator-0, switch-1, instance-2 or log-0")
    }
}

impl From<NodeName> for String {
    fn from(name: NodeName) -> Self {
        name.to_string()
    }
}

impl TryFrom<String> for NodeName {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        text.parse()
    }
}
