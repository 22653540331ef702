//! What makes a list of VIPs valid, and which changes to it would harm live traffic.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use super::{Backend, Vip};
use crate::Config;
use crate::validate::{Checked, at_most, require, unicast};

const MAX_VIPS: usize = 4096;
/// Over all VIPs. With the other bounds, it keeps a configuration inside one write to the log.
const MAX_BACKENDS: usize = 32_768;

impl Config {
    pub(crate) fn validate_vips(&self) -> Checked {
        let pool: BTreeSet<_> = self.public.iter().map(|public| public.address).collect();
        at_most("vips", self.vips.len(), MAX_VIPS, "VIPs")?;
        at_most("vips", self.vips.iter().map(|vip| vip.backends.len()).sum(), MAX_BACKENDS, "backends")?;
        let mut seen = BTreeSet::new();
        for (index, vip) in self.vips.iter().enumerate() {
            let field = format!("vips[{index}].address");
            require(
                seen.insert(vip.address),
                &field,
                format!("{} is listed twice; merge them", vip.address),
            )?;
            let fix = format!("{} is in the public pool; give the VIP another address", vip.address.ip());
            require(!pool.contains(vip.address.ip()), field, fix)?;
            vip.validate().map_err(|error| error.inside(format!("vips[{index}]")))?;
        }
        Ok(())
    }

    pub(crate) fn validate_vip_change(&self, old: &Self) -> Checked {
        // A change may come into force in two steps, and the first has the new pool beside the old VIPs.
        let pool: BTreeSet<_> = self.public.iter().map(|public| public.address).collect();
        for address in old.vips.iter().map(|vip| vip.address.ip()) {
            let fix = format!("{address} is a VIP; retire that first, in a change of its own");
            require(!pool.contains(address), "public", fix)?;
        }
        Ok(())
    }

    pub(crate) fn vip_harms(&self, old: &Self) -> Vec<String> {
        let serves = |vip: &&Vip| vip.backends.iter().any(Backend::takes_new_connections);
        let serving: BTreeSet<_> = self.vips.iter().filter(serves).map(|vip| vip.address).collect();
        let lost = old.vips.iter().filter(serves).filter(|vip| !serving.contains(&vip.address));
        lost.map(|vip| format!("vips: {} would refuse every new connection", vip.address)).collect()
    }
}

impl Vip {
    fn validate(&self) -> Checked {
        service("address", self.address)?;
        let mut seen = BTreeSet::new();
        for (index, backend) in self.backends.iter().enumerate() {
            let field = format!("backends[{index}]");
            service(&field, backend.address)?;
            let fix = format!("{} is listed twice; list it once, with more weight", backend.address);
            require(seen.insert(backend.address), field, fix)?;
        }
        Ok(())
    }
}

fn service(field: &str, address: SocketAddrV4) -> Checked {
    unicast(field, *address.ip())?;
    require(address.port() != 0, field, format!("{address} has port 0; give the service's port"))
}
