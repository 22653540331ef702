//! A change to one tenant by itself. The leader applies it to the configuration as it then is, so it undoes no other change.

use serde::Serialize;

use super::Tenant;
use crate::Config;
use crate::config_change::STALE;

/// What is asked for.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TenantEdit {
    pub name: String,
    /// None removes it.
    pub tenant: Option<Tenant>,
    /// What it must be now, if that matters. The inner None is for a tenant that must not exist yet.
    pub expect: Option<Option<Tenant>>,
}

impl TenantEdit {
    /// The configuration that this makes of `old`, or why it is refused.
    ///
    /// An address that the tenant is given joins the pool. One that it gives up is retired, and not shared: its partners may
    /// still admit whoever comes from there.
    pub fn applied_to(&self, old: &Config) -> Result<Config, String> {
        let Self { name, tenant, expect } = self;
        let settings = old.tenants.get(name).map(|named| named.tenant.settings());
        let (was, is) = (settings.as_deref(), tenant.as_ref());
        match expect {
            _ if was.is_none() && is.is_none() => {
                return Err(format!("there is no tenant {name:?}; `ferry tenant list` has them"));
            }
            _ if was == is => {}
            Some(None) if was.is_some() => {
                return Err(format!("there is already a tenant {name:?}; `ferry tenant set` changes it"));
            }
            Some(Some(expected)) if was != Some(expected) => {
                return Err(format!("{STALE}; read the tenant again"));
            }
            _ => {}
        }
        let mut config = old.clone();
        config.tenants.apply(&[(name.clone(), tenant.clone())].into());
        let only_in = |this: Option<&Tenant>, other: Option<&Tenant>| {
            let [this, other] = [this, other]
                .map(|it| std::collections::BTreeSet::from_iter(it.into_iter().flat_map(|it| &it.public)));
            Vec::from_iter(this.difference(&other).map(ToString::to_string))
        };
        let pool =
            config.retire_public(&only_in(was, is)).and_then(|()| config.add_public(&only_in(is, was)));
        pool.map(|()| config).map_err(|error| error.to_string())
    }
}
