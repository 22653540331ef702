//! The ports that a change of VIPs takes away from the NAT, so that a flow which has one would end.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use super::service_ports::must_be_listed;
use super::{BackendState, VipProtocol};
use crate::Config;
use crate::survey::FlowState;
use crate::tenant::DEFAULT_NAME;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TakenPort {
    pub address: SocketAddr,
    /// The protocol and the tenant of the VIP whose backend it is. None for a port of the pool.
    backend_of: Option<(VipProtocol, Option<String>)>,
}

impl TakenPort {
    /// Says so if one of these flows would end.
    pub fn harm<'a>(&self, flows: impl IntoIterator<Item = &'a FlowState>) -> Option<String> {
        let address = self.address;
        let mut translated = flows.into_iter().filter(|flow| !flow.balanced).map(|flow| flow.ends);
        let is_in_use = translated.any(|ends| match &self.backend_of {
            None => ends.mapping == address,
            Some((protocol, tenant)) => {
                ends.client == address
                    && protocol.each().contains(&ends.protocol)
                    && ends.tenant.as_deref() == tenant.as_deref().filter(|&name| name != DEFAULT_NAME)
            }
        });
        is_in_use.then(|| format!("vips: a tenant's flow has {address}, and would be ended"))
    }
}

impl Config {
    /// Those that this takes, and `old` did not.
    pub fn ports_taken_since(&self, old: &Self) -> Vec<TakenPort> {
        self.taken_ports().difference(&old.taken_ports()).cloned().collect()
    }

    fn taken_ports(&self) -> BTreeSet<TakenPort> {
        let of_pool = self.vips_in_pool().into_iter().map(|address| TakenPort { address, backend_of: None });
        let mut ports: BTreeSet<_> = of_pool.collect();
        for vip in self.vips.iter().filter(|vip| vip.address.is_ipv4()) {
            let present =
                vip.backends.iter().filter(|it| it.state != BackendState::Gone).map(|it| it.address);
            let listed = present.filter(|&address| must_be_listed(vip, address));
            ports.extend(
                listed.map(|address| TakenPort {
                    address,
                    backend_of: Some((vip.protocol, vip.tenant.clone())),
                }),
            );
        }
        ports
    }
}
