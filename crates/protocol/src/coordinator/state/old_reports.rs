//! How a record `Preceded` that a build of format 7 logged changes the configuration.
//!
//! Nodes have the table that came of it, so it must be read as it was then, faults and all. A leader now leaves these
//! parts of the record empty, and logs a [comparison](super::comparison).

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use ferry_wire::config::PublicAddress;
use ferry_wire::log::Predecessor;
use ferry_wire::removal;
use ferry_wire::tenant::{Changes, TenantRoute};

use super::ClusterState;
use super::takeover::Takeover;

impl ClusterState {
    pub(super) fn replay_old_report(&mut self, more: &Predecessor) {
        self.adopt_addresses(&more.public);
        self.repeat_losses(more);
    }

    fn adopt_addresses(&mut self, addresses: &[Ipv4Addr]) {
        let mut wanted = self.config().clone();
        let vips = wanted.vips.iter().map(|vip| vip.address.ip());
        let known: BTreeSet<_> =
            wanted.public.iter().map(|public| public.address.into()).chain(vips).collect();
        let added = addresses.iter().filter(|address| !known.contains(&(**address).into()));
        wanted.public.extend(added.map(|&address| PublicAddress::new(address, true)));
        if wanted != *self.config() && self.validate_change(&wanted).is_ok() {
            self.configure(&wanted);
        }
    }

    fn repeat_losses(&mut self, more: &Predecessor) {
        let Some(Takeover { from, backup_version: Some(backup), .. }) = &self.takeover else { return };
        let mut changes = Changes::new();
        for &(_, name, lost) in more.lost_hosts.difference(&from.lost_hosts).filter(|it| it.0 > *backup) {
            let Some(named) = self.config().tenants.get(&name) else { continue };
            let tenant =
                changes.entry(named.name.clone()).or_default().get_or_insert_with(|| named.tenant.clone());
            let cut_down = |route: TenantRoute| {
                let parts = removal::without(route.prefix, &[lost]).into_iter();
                parts.map(move |prefix| TenantRoute { prefix, ..route.clone() })
            };
            tenant.routes = std::mem::take(&mut tenant.routes).into_iter().flat_map(cut_down).collect();
        }
        if changes.is_empty() {
            return;
        }
        let mut wanted = self.config().clone();
        wanted.change_tenants(&changes);
        // The parts may be too many, or be the same as some narrower route.
        if wanted.validate().is_err() {
            changes.values_mut().flatten().for_each(|tenant| tenant.routes.clear());
        }
        self.change_tenants(&changes, None);
    }
}
