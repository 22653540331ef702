//! The talk between supervisors: one dials and asks, and the other sends its member's standing, or its disk, and hangs up.
//! A coordinator may ask one thing too: which keys the member has. And `ferry log-move` tells it of a member's new address.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, ToSocketAddrs};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::etcd::Etcd;
use super::moving::Moved;
use super::plan::Standing;
use crate::keys::{KeyReport, Keys, Role};
use crate::log::Address;

const TIMEOUT: Duration = Duration::from_secs(2);
pub const DISK_TIMEOUT: Duration = Duration::from_secs(120);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
const MAX_CALLERS: usize = 256;
const MAX_STANDING_BYTES: u64 = 64 << 10;

/// The questions, of one byte each.
const STANDING: u8 = b's';
const DISK: u8 = b'd';
const KEYS: u8 = b'k';
/// The new list of members follows.
const MOVED: u8 = b'm';

/// None if the supervisor there is dead, or out of reach.
pub async fn ask(supervisor: SocketAddr, keys: Keys) -> Option<Standing> {
    let standing = timeout(TIMEOUT, hear(supervisor, keys, STANDING)).await;
    let standing = standing.inspect_err(|_| tracing::info!(%supervisor, "no answer in {TIMEOUT:?}")).ok()?;
    standing.inspect_err(|error| tracing::debug!(%supervisor, "{error:#}")).ok()
}

pub async fn borrow_disk(supervisor: SocketAddr, keys: Keys) -> Result<impl AsyncRead + Unpin> {
    timeout(TIMEOUT, dial(supervisor, keys, DISK)).await?
}

/// Which keys the member at this address has.
pub async fn ask_for_keys(member: Address, keys: Keys) -> Result<KeyReport> {
    hear((member.host, member.port.saturating_add(super::PORTS - 1)), keys, KEYS).await
}

pub async fn tell_of_move(supervisor: SocketAddr, keys: Keys, members: &[SocketAddr]) -> Result<()> {
    let tell = async {
        let mut stream = dial(supervisor, keys, MOVED).await?;
        stream.write_all(&ferry_wire::encode(&members.to_vec())).await?;
        stream.shutdown().await?;
        // Hanging up with the other end's bytes unread would reset the connection.
        Ok(stream.take(MAX_STANDING_BYTES).read_to_end(&mut Vec::new()).await.map(drop)?)
    };
    timeout(TIMEOUT, tell).await?
}

async fn dial(
    supervisor: impl ToSocketAddrs,
    keys: Keys,
    question: u8,
) -> Result<impl AsyncRead + AsyncWrite + Unpin> {
    let stream = TcpStream::connect(supervisor).await?;
    stream.set_nodelay(true)?;
    let mut stream =
        TlsConnector::from(keys.current().client.clone()).connect(Role::Log.server_name(), stream).await?;
    stream.write_all(&[question]).await?;
    stream.flush().await?;
    Ok(stream)
}

async fn hear<T: DeserializeOwned>(supervisor: impl ToSocketAddrs, keys: Keys, question: u8) -> Result<T> {
    read_value(dial(supervisor, keys, question).await?).await
}

async fn read_value<T: DeserializeOwned>(stream: impl AsyncRead + Unpin) -> Result<T> {
    let mut bytes = Vec::new();
    stream.take(MAX_STANDING_BYTES).read_to_end(&mut bytes).await?;
    Ok(ferry_wire::decode(&bytes)?)
}

/// Answers the other supervisors, for ever.
pub async fn answer(
    listener: TcpListener,
    keys: Keys,
    standing: watch::Receiver<Standing>,
    etcd: Arc<Etcd>,
    moved: Moved,
) {
    let mut callers = JoinSet::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        while callers.try_join_next().is_some() {}
        if callers.len() < MAX_CALLERS {
            callers.spawn(timeout(
                DISK_TIMEOUT,
                tell(stream, keys.clone(), standing.clone(), etcd.clone(), moved.clone()),
            ));
        }
    }
}

async fn tell(
    stream: TcpStream,
    keys: Keys,
    standing: watch::Receiver<Standing>,
    etcd: Arc<Etcd>,
    moved: Moved,
) -> Result<()> {
    stream.set_nodelay(true)?;
    let acceptor = TlsAcceptor::from(keys.current().server.clone());
    let mut stream = timeout(TIMEOUT, acceptor.accept(stream)).await??;
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let [is_member, is_coordinator] =
        [Role::Log, Role::Coordinator].map(|role| certificate.is_some_and(|it| role.holds(it)));
    ensure!(is_member || is_coordinator, "neither a member of the log nor a coordinator");
    let question = timeout(TIMEOUT, stream.read_u8()).await??;
    ensure!(is_member || question == KEYS, "not a member of the log");
    if question == KEYS {
        let mut report = keys.report(&keys.current());
        report.stage.trusts = etcd.roots.lock().clone();
        stream.write_all(&ferry_wire::encode(&report)).await?;
    } else if question == MOVED {
        moved.note(timeout(TIMEOUT, read_value(&mut stream)).await??);
    } else if question == DISK {
        etcd.lend_disk(&mut stream).await?;
    } else {
        let mut standing = standing.borrow().clone();
        if let Standing::Active { unused, .. } = &mut standing {
            *unused = timeout(TIMEOUT, etcd.is_unused()).await??;
        }
        stream.write_all(&ferry_wire::encode(&standing)).await?;
    }
    Ok(stream.shutdown().await?)
}
