//! Which of the other coordinators and the log's members do not answer.
//!
//! The tier goes on without them, so its state machine does not notice. But the next loss may leave it with no leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ferry_wire::problems::{Problem, Severity};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::keys::{Keys, Role};
use crate::log::Access;
use crate::log::rpc::Connection;
use crate::streams::Target;

const ASK_EVERY: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(2);
/// A restart or an election takes less than this.
const LOST_AFTER: Duration = Duration::from_secs(3);

/// The message for each that is lost, by its topic and its position. Clones share it.
#[derive(Clone, Default)]
pub struct Peers(Arc<Mutex<BTreeMap<(&'static str, usize), String>>>);

impl Peers {
    /// Call it within a Tokio runtime. A frozen process still accepts connections, so it must finish a handshake.
    pub fn watch_coordinator(&self, id: usize, api: Target, keys: Keys) {
        let message = format!("coordinator {id} is out of reach at {api}; start it, or mend its network");
        self.watch(("coordinators", id), message, move || {
            let tls = TlsConnector::from(keys.current().client.clone());
            let addresses = api.addresses();
            async move {
                tls.connect(Role::Coordinator.server_name(), TcpStream::connect(&addresses[..]).await?)
                    .await?;
                Ok(())
            }
        });
    }

    /// The same for a member of the log, which must know of the log's leader.
    pub fn watch_log_member(&self, id: usize, log: Access, keys: Keys) {
        let address = log.members[id].clone();
        let message =
            format!("log member {id} at {address} is down or cut off; start it, or mend its network");
        self.watch(("log", id), message, move || {
            // A new connection each time has the present certificates.
            let credentials =
                log.read_credentials().map(|own| own.unwrap_or_else(|| keys.current().log.clone()));
            let member = credentials.and_then(|it| Connection::with(address.clone(), &it, ""));
            async move {
                ensure!(member?.status().await?.leader != 0, "it knows of no leader");
                Ok(())
            }
        });
    }

    fn watch<Answer>(
        &self,
        peer: (&'static str, usize),
        message: String,
        ask: impl Fn() -> Answer + Send + 'static,
    ) where
        Answer: Future<Output = Result<()>> + Send,
    {
        let lost = self.0.clone();
        tokio::spawn(async move {
            let mut answered_at = Instant::now();
            loop {
                let answer = ask();
                if matches!(timeout(TIMEOUT, answer).await, Ok(Ok(()))) {
                    answered_at = Instant::now();
                    lost.lock().remove(&peer);
                } else if answered_at.elapsed() >= LOST_AFTER {
                    lost.lock().insert(peer, message.clone());
                }
                sleep(ASK_EVERY).await;
            }
        });
    }

    pub fn problems(&self) -> Vec<Problem> {
        let problem = |(&(topic, _), message): (&(&str, usize), &String)| Problem {
            severity: Severity::Critical,
            topic: topic.into(),
            message: message.clone(),
        };
        self.0.lock().iter().map(problem).collect()
    }
}
