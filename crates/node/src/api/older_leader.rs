//! During an upgrade, the operator's `ferry` is newer than the coordinators. Those that speak only format 7 take one backend of
//! one VIP in each request. They refuse more and change nothing, so the client then sends the parts one by one.

use std::net::SocketAddr;

use ferry_wire::config::{VipName, VipProtocol};

use super::client::Error;
use super::vips::VipChange;

type Answer = Result<VipChange, Error>;

pub fn for_backends(backends: &[SocketAddr], send: impl Fn(&[SocketAddr]) -> Answer) -> Answer {
    match send(backends) {
        Err(Error::Rejected(why)) if backends.len() > 1 && why.contains("Cannot parse `backend`") => {
            sum(backends.chunks(1).map(send))
        }
        answer => answer,
    }
}

pub fn for_protocols(name: VipName, send: impl Fn(VipName) -> Answer) -> Answer {
    let each = [VipProtocol::Tcp, VipProtocol::Udp].map(|it| VipName { protocol: Some(it), ..name });
    match send(name) {
        Err(Error::Rejected(why)) if why.contains("is two VIPs") => sum(each.into_iter().map(send)),
        answer => answer,
    }
}

/// It stops at the first failure.
fn sum(parts: impl Iterator<Item = Answer>) -> Answer {
    let mut whole = VipChange::default();
    for part in parts {
        let part = part.map_err(|error| match error {
            Error::Rejected(why) if whole.changed => Error::Rejected(format!(
                "{why}; this much was changed first: {}",
                whole.differences.join("; ")
            )),
            error => error,
        })?;
        whole.changed |= part.changed || !part.differences.is_empty();
        whole.differences.extend(part.differences);
        whole.in_force = part.in_force;
    }
    Ok(whole)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_of_format_7_is_sent_each_backend_of_each_vip() {
        let leader = |name: VipName, backends: &[SocketAddr]| match (backends, name.protocol) {
            ([one], Some(_)) => {
                Ok(VipChange { differences: vec![format!("{name} {one}")], ..VipChange::default() })
            }
            ([_], None) => {
                Err(Error::Rejected(format!("vip: {name} is two VIPs; write {name}/tcp or {name}/udp")))
            }
            _ => Err(Error::Rejected(
                "Invalid URL: Cannot parse `backend` with value `10.0.0.1:53,10.0.0.2:53`".into(),
            )),
        };
        let backends = [1, 2].map(|host| ([10, 0, 0, host], 53).into());
        let remove = |name| for_backends(&backends, |some| leader(name, some));
        let change = for_protocols("192.0.2.1:53".parse().unwrap(), remove).unwrap();
        let parts = ["tcp 10.0.0.1", "tcp 10.0.0.2", "udp 10.0.0.1", "udp 10.0.0.2"];
        assert_eq!(change.differences, parts.map(|it| format!("192.0.2.1:53/{it}:53")));
    }
}
