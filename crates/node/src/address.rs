//! Addresses from the command line, and the errors that name their flag.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};

use anyhow::{Context, Result};

/// Of a name's addresses, an IPv4 one is preferred.
pub(crate) fn resolve(flag: &str, text: &str) -> Result<SocketAddr> {
    let advice = || format!("{flag}: cannot resolve `{text}`; write HOST:PORT");
    text.to_socket_addrs().with_context(advice)?.min_by_key(SocketAddr::is_ipv6).with_context(advice)
}

/// Completes `:PORT` with the address from which this host reaches the first of `peers` that it has a route to.
pub(crate) fn add_own_host(flag: &str, text: &mut String, peers: &[String]) -> Result<()> {
    let Some(port) = text.strip_prefix(':').and_then(|port| port.parse().ok()) else { return Ok(()) };
    let towards = |peer: &String| {
        let peer = resolve(flag, peer).ok()?;
        let any = if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        // This only looks the route up, and sends nothing.
        let socket = UdpSocket::bind(SocketAddr::new(any, 0)).ok()?;
        socket.connect(peer).and_then(|()| socket.local_addr()).ok()
    };
    let advice = || format!("{flag}: this host has no route to a coordinator; write HOST:PORT");
    *text = SocketAddr::new(peers.iter().find_map(towards).with_context(advice)?.ip(), port).to_string();
    Ok(())
}

pub(crate) fn cannot_bind(flag: &str, address: SocketAddr) -> String {
    format!("{flag}: cannot listen on {address}; choose a free port on an address of this host")
}
