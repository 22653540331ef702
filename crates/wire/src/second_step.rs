//! What the table says of a change of configuration that still waits for the switches.
//!
//! The configuration in such a table is only a first step, which no operator wrote: a range may have neither its old route nor
//! its new one. Nodes act on that alone. They keep the rest in case the log is lost, so that a restore can take the change whole.

use serde::{Deserialize, Serialize};

use crate::Config;
use crate::config::{Edge, PublicAddress, Vip};
use crate::tenant::Changes;

/// The parts of the configuration that the second step replaces.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SecondStep {
    public: Option<Vec<PublicAddress>>,
    edge: Option<Edge>,
    vips: Option<Vec<Vip>>,
    tenants: Changes,
}

impl SecondStep {
    pub fn between(first: &Config, wanted: &Config) -> Self {
        Self {
            public: (wanted.public != first.public).then(|| wanted.public.clone()),
            edge: (wanted.edge != first.edge).then(|| wanted.edge.clone()),
            vips: (wanted.vips != first.vips).then(|| wanted.vips.clone()),
            tenants: wanted.tenants.changes_since(&first.tenants),
        }
    }

    pub fn applied_to(&self, first: &Config) -> Config {
        let (Self { public, edge, vips, tenants }, mut config) = (self.clone(), first.clone());
        config.public = public.unwrap_or(config.public);
        config.edge = edge.unwrap_or(config.edge);
        config.vips = vips.unwrap_or(config.vips);
        config.change_tenants(&tenants);
        config
    }
}
