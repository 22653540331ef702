//! Where to dial: an address, or a name that may come to mean another.

use std::fmt;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tracing::warn;

const RESOLVE_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub enum Target {
    Address(SocketAddr),
    /// The addresses are kept fresh by a thread of their own, because a look-up can block for seconds.
    Name {
        host: String,
        port: u16,
        addresses: Arc<Mutex<Vec<IpAddr>>>,
    },
}

impl From<SocketAddr> for Target {
    fn from(address: SocketAddr) -> Self {
        Self::Address(address)
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Address(address) => address.fmt(f),
            Self::Name { host, port, .. } => write!(f, "{host}:{port}"),
        }
    }
}

impl Target {
    /// A name need not resolve yet: its host may still be starting.
    pub fn parse(text: &str) -> Result<Self> {
        if let Ok(address) = text.parse() {
            return Ok(Self::Address(address));
        }
        let parts = text.rsplit_once(':').and_then(|(host, port)| Some((host.into(), port.parse().ok()?)));
        let (host, port) = parts.with_context(|| format!("`{text}` has no port; write HOST:PORT"))?;
        let addresses = Arc::new(Mutex::new(Vec::new()));
        let (name, shared) = (text.to_owned(), Arc::downgrade(&addresses));
        thread::Builder::new().name("resolver".into()).spawn(move || {
            while let Some(addresses) = shared.upgrade() {
                match name.to_socket_addrs() {
                    Ok(found) => *addresses.lock() = found.map(|it| it.ip()).collect(),
                    Err(error) => warn!(name, %error, "cannot resolve"),
                }
                thread::sleep(RESOLVE_EVERY);
            }
        })?;
        Ok(Self::Name { host, port, addresses })
    }

    pub fn port(&self) -> u16 {
        match self {
            Self::Address(address) => address.port(),
            Self::Name { port, .. } => *port,
        }
    }

    pub fn with_port(&self, port: u16) -> Self {
        match self.clone() {
            Self::Address(address) => Self::Address(SocketAddr::new(address.ip(), port)),
            Self::Name { host, addresses, .. } => Self::Name { host, port, addresses },
        }
    }

    /// There are none while a name has never resolved.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        match self {
            Self::Address(address) => vec![*address],
            Self::Name { port, addresses, .. } => {
                addresses.lock().iter().map(|&ip| (ip, *port).into()).collect()
            }
        }
    }

    /// Successive attempts try a name's addresses in turn.
    pub fn address(&self, attempt: usize) -> Option<SocketAddr> {
        let addresses = self.addresses();
        attempt.checked_rem(addresses.len()).map(|position| addresses[position])
    }
}
