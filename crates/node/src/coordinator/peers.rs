//! Which of the other coordinators and the log's members do not answer.
//!
//! The tier goes on without them, so its state machine does not notice. But the next loss may leave it with no leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use ferry_wire::problems::{Problem, Severity};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::api;
use crate::keys::{Keys, Role};
use crate::log::rpc::Connection;
use crate::log::{Access, schema};
use crate::streams::Target;

const ASK_EVERY: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(2);
/// A restart or an election takes less than this.
const LOST_AFTER: Duration = Duration::from_secs(3);
const LOG: &str = "log";

/// The problem of each that is lost, by its topic and its position. Clones share it.
#[derive(Clone, Default)]
pub struct Peers(Arc<Mutex<BTreeMap<(&'static str, usize), Problem>>>);

impl Peers {
    /// Call it within a Tokio runtime. A frozen process still accepts connections, so it must finish a handshake.
    /// `address` is where the nodes reach it.
    pub fn watch_coordinator(&self, id: usize, address: Target, keys: Keys) {
        self.watch(("coordinators", id), move || look_at_coordinator(id, address.clone(), keys.clone()));
    }

    /// The same for a member of the log, which must answer a read. One whose disk hangs goes on saying who leads.
    pub fn watch_log_member(&self, id: usize, log: Access, keys: Keys) {
        let address = log.members[id].clone();
        let message = format!(
            "log member {id} at {address} is down, cut off or stuck; start it, or mend its network or its disk"
        );
        self.watch((LOG, id), move || {
            // A new connection each time has the present certificates.
            let credentials =
                log.read_credentials().map(|own| own.unwrap_or_else(|| keys.current().log.clone()));
            let prefix = log.prefix.as_deref().unwrap_or_default();
            let member = credentials.and_then(|it| Connection::with(address.clone(), &it, prefix));
            let has_caught_up = async move { member?.txn(schema::read_head_at(0)).await.map(drop) };
            let trouble = (Severity::Critical, message.clone());
            async move { (!answers(has_caught_up).await).then_some(trouble) }
        });
    }

    /// `ask` gives what is wrong with the peer, if anything.
    fn watch<Answer>(&self, peer: (&'static str, usize), ask: impl Fn() -> Answer + Send + 'static)
    where
        Answer: Future<Output = Option<(Severity, String)>> + Send,
    {
        let lost = self.0.clone();
        tokio::spawn(async move {
            let mut answered_at = Instant::now();
            loop {
                let answer = ask();
                match answer.await {
                    None => {
                        answered_at = Instant::now();
                        lost.lock().remove(&peer);
                    }
                    Some((severity, message)) if answered_at.elapsed() >= LOST_AFTER => {
                        lost.lock().insert(peer, Problem { severity, topic: peer.0.into(), message });
                    }
                    Some(_) => {}
                }
                sleep(ASK_EVERY).await;
            }
        });
    }

    pub fn lost_log_members(&self) -> usize {
        self.0.lock().keys().filter(|&&(topic, _)| topic == LOG).count()
    }

    pub fn problems(&self) -> Vec<Problem> {
        self.0.lock().values().cloned().collect()
    }
}

async fn look_at_coordinator(id: usize, address: Target, keys: Keys) -> Option<(Severity, String)> {
    let api = address.with_port(api::port_of(address.port()));
    if answers(shake_hands(&api, &keys)).await {
        None
    } else if answers(shake_hands(&address, &keys)).await {
        let harm = "so a command that one passes on to the other fails";
        let remedy = "let the coordinators reach each other's API through the firewall";
        let message = format!(
            "coordinator {id} runs, but its API at {api} does not answer the leader, {harm}; {remedy}"
        );
        Some((Severity::Warning, message))
    } else {
        Some((
            Severity::Critical,
            format!("coordinator {id} is out of reach at {api}; start it, or mend its network"),
        ))
    }
}

async fn answers(question: impl Future<Output = Result<()>>) -> bool {
    matches!(timeout(TIMEOUT, question).await, Ok(Ok(())))
}

async fn shake_hands(coordinator: &Target, keys: &Keys) -> Result<()> {
    let (tls, addresses) = (TlsConnector::from(keys.current().client.clone()), coordinator.addresses());
    tls.connect(Role::Coordinator.server_name(), TcpStream::connect(&addresses[..]).await?).await?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::{SocketAddr, TcpListener};

    use ferry_wire::CoordinatorId;

    use super::*;
    use crate::api::{KeySources, Server};

    #[test]
    fn a_coordinator_whose_api_alone_is_out_of_reach_is_not_called_dead() {
        let dir = tempfile::tempdir().unwrap();
        Keys::generate(dir.path(), &[]).unwrap();
        let sources = KeySources::new(dir.path(), CoordinatorId(1)).unwrap();
        // The API's port takes connections and never answers, as if a firewall dropped them.
        let both_ports = || {
            let nodes = TcpListener::bind("127.0.0.1:0").ok()?;
            let address = nodes.local_addr().ok()?;
            Some((address, nodes, TcpListener::bind(api::address_of(address)).ok()?))
        };
        let (address, nodes, _api): (SocketAddr, _, _) = (0..100).find_map(|_| both_ports()).unwrap();
        let keys = sources.keys.clone();
        Server::new(sources, &[address], Default::default(), drop).unwrap().spawn(nodes).unwrap();
        let trouble =
            crate::one_thread_runtime().unwrap().block_on(look_at_coordinator(1, address.into(), keys));
        assert!(
            matches!(&trouble, Some((Severity::Warning, said)) if said.contains("firewall")),
            "{trouble:?}"
        );
    }
}
