//! Probes the backends by TCP, from the leading coordinator's own host. The state machine judges them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::net::SocketAddrV4;
use std::thread;
use std::time::Duration;

use ferry_protocol::{Coordinator, Probe};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::driver::Remote;

/// Each takes a descriptor, which the tier's own connections need more.
const PROBES_AT_ONCE: usize = 512;
/// How often a coordinator that does not lead looks whether it does.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

pub fn start(remote: Remote<Coordinator>) -> io::Result<()> {
    let runtime = crate::one_thread_runtime()?;
    thread::Builder::new().name("health".into()).spawn(move || runtime.block_on(check(&remote))).map(drop)
}

/// Ends with the coordinator.
async fn check(remote: &Remote<Coordinator>) -> Option<()> {
    loop {
        let (began, (answer, answered)) = (Instant::now(), oneshot::channel());
        remote.call(move |machine, _| {
            let config = machine.config_to_probe();
            _ = answer.send(config.map(|it| (it.checked_backends().collect(), it.timing.health_interval)));
        });
        let (backends, interval) = answered.await.ok()?.unwrap_or((BTreeSet::new(), IDLE_INTERVAL));
        if !backends.is_empty() {
            let round = probe_all(backends, interval).await;
            remote.call(move |machine, now| machine.handle_probes(now, &round));
        }
        sleep_until(began + interval).await;
    }
}

async fn probe_all(backends: BTreeSet<SocketAddrV4>, timeout: Duration) -> BTreeMap<SocketAddrV4, Probe> {
    let (mut round, mut probes) = (BTreeMap::new(), JoinSet::new());
    for backend in backends {
        if probes.len() == PROBES_AT_ONCE {
            round.extend(probes.join_next().await.and_then(Result::ok));
        }
        probes.spawn(async move { (backend, probe(backend, timeout).await) });
    }
    round.extend(probes.join_all().await);
    round
}

async fn probe(backend: SocketAddrV4, timeout: Duration) -> Probe {
    match tokio::time::timeout(timeout, TcpStream::connect(backend)).await {
        Ok(Ok(_)) => Probe::Accepted,
        Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => Probe::Refused,
        _ => Probe::Unanswered,
    }
}
