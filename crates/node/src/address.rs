//! Addresses from the command line, and the errors that name their flag.

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result};

/// Of a name's addresses, an IPv4 one is preferred.
pub(crate) fn resolve(flag: &str, text: &str) -> Result<SocketAddr> {
    let advice = || format!("{flag}: cannot resolve `{text}`; write HOST:PORT");
    text.to_socket_addrs().with_context(advice)?.min_by_key(SocketAddr::is_ipv6).with_context(advice)
}

pub(crate) fn cannot_bind(flag: &str, address: SocketAddr) -> String {
    format!("{flag}: cannot listen on {address}; choose a free port on an address of this host")
}
