//! Accepts connections, and bounds what a slow or hostile client can take.

use std::collections::VecDeque;
use std::mem::MaybeUninit;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::middleware::{from_fn, from_fn_with_state};
use axum::routing::get;
use axum::{Extension, Json, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, yield_now};
use tokio::time::{sleep, timeout};
use tokio_rustls::LazyConfigAcceptor;

use super::asker::{Asker, Question};
use super::bounds::{MAX_BODY_BYTES, READ_TIMEOUT};
use super::crowding::{Caller, Standing, announcement, first_to_go};
use super::failure::Failure;
use super::looking::Coordinators;
use super::viewers::{self, Viewers};
use super::{Endpoint, KeySources, auth, page, relay, routes, unconfirmed};
use crate::keys::{KeySet, Keys, Token};
use crate::log::{Access, Trouble};
use crate::streams::Target;

const MAX_HEAD_BYTES: usize = 16 << 10;
const UNREAD_TIMEOUT: Duration = Duration::from_secs(30);
pub const MAX_CONNECTIONS: usize = 256;

pub struct Server {
    keys: Keys,
    router: Router,
}

impl Server {
    /// `coordinators` are the addresses of all their APIs, in order. `deliver` must not block.
    pub fn new(
        sources: KeySources,
        coordinators: &[impl Clone + Into<Target>],
        log: Trouble,
        deliver: impl Fn(Question) + Send + Sync + 'static,
    ) -> Result<Self> {
        let keys = sources.keys.clone();
        let coordinators: Arc<[Target]> = coordinators.iter().cloned().map(Into::into).collect();
        let endpoints = coordinators.iter().cloned().map(|address| {
            let keys = keys.clone();
            Endpoint::trusting(address, move || {
                let keys = keys.current();
                Ok((keys.log.roots.clone(), announcements(&keys).last()))
            })
        });
        let endpoints: Arc<[_]> = endpoints.collect::<Result<_>>()?;
        let viewers = Viewers::start()?;
        let router = routes::router(Asker::new(deliver))
            .route_layer(Extension(Coordinators(coordinators)))
            .route_layer(Extension(endpoints.clone()))
            .route_layer(Extension(sources))
            .route_layer(from_fn(unconfirmed::check))
            .route_layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
            .route_layer(from_fn_with_state(viewers.clone(), viewers::answer_apart))
            .route_layer(from_fn_with_state((endpoints, log), relay::to_leader))
            .route_layer(from_fn_with_state(viewers, viewers::limit_unread))
            .route_layer(from_fn_with_state(keys.clone(), auth::check))
            .route("/openapi.json", get(async || Json(routes::document())))
            .merge(page::router())
            .fallback(|request| Failure::refuse(request, StatusCode::NOT_FOUND, super::NO_SUCH_PATH))
            .method_not_allowed_fallback(|request| {
                Failure::refuse(
                    request,
                    StatusCode::METHOD_NOT_ALLOWED,
                    "no such method here; see /openapi.json",
                )
            });
        Ok(Self { keys, router })
    }

    /// If this log is on an operator's own etcd, a change is confirmed only once no single old disk can undo it.
    pub fn confirming_changes_in(self, log: Access) -> Self {
        Self { router: self.router.layer(Extension(Arc::new(log))), ..self }
    }

    /// Serves on a thread of its own, for as long as the process lives.
    pub fn spawn(self, listener: std::net::TcpListener) -> Result<()> {
        let runtime = crate::one_thread_runtime()?;
        listener.set_nonblocking(true)?;
        crate::sys::defer_accept(&listener, READ_TIMEOUT)?;
        let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
        std::thread::Builder::new()
            .name("api".into())
            .spawn(move || runtime.block_on(self.serve(listener)))?;
        Ok(())
    }

    async fn serve(self, listener: TcpListener) {
        let mut connections = VecDeque::<(JoinHandle<_>, Caller)>::new();
        loop {
            let Ok((stream, peer)) = listener.accept().await else {
                // Out of descriptors, most likely, which takes a while to pass.
                sleep(Duration::from_millis(50)).await;
                continue;
            };
            connections.retain(|(connection, _)| !connection.is_finished());
            if connections.len() >= MAX_CONNECTIONS {
                let position = first_to_go(connections.iter().map(|(_, caller)| caller));
                connections.remove(position).inspect(|(connection, _)| connection.abort());
            }
            let caller = Caller::new(peer.ip());
            // The runtime would learn of its first bytes only after the next newcomer had taken its place.
            if SockRef::from(&stream).peek(&mut [MaybeUninit::uninit()]).is_ok() {
                caller.note(Standing::Unknown);
            }
            let talk = converse(stream, self.keys.current(), self.router.clone(), caller.clone());
            connections.push_back((tokio::spawn(talk), caller));
            // However fast newcomers arrive, what each has sent is read before its place is at stake.
            yield_now().await;
        }
    }
}

/// Of the operator's tokens, with the one in use last.
fn announcements(keys: &KeySet) -> impl Iterator<Item = Vec<u8>> {
    keys.tokens.iter().filter(|(kind, _)| *kind == Token::Operator).map(|(_, token)| announcement(token))
}

async fn converse(stream: TcpStream, keys: Arc<KeySet>, router: Router, caller: Caller) -> Result<()> {
    stream.set_nodelay(true)?;
    // A client that reads nothing for so long is cut off, and its answer is dropped.
    SockRef::from(&stream).set_tcp_user_timeout(Some(UNREAD_TIMEOUT))?;
    timeout(READ_TIMEOUT, stream.peek(&mut [0])).await??;
    caller.note(Standing::Unknown);
    if page::is_plain_and_local(&stream).await? {
        caller.note(Standing::Other);
        return speak_http(stream, router.layer(from_fn(page::allow_only_the_page))).await;
    }
    let handshake = async {
        let begun = LazyConfigAcceptor::new(Default::default(), stream).await?;
        let is_offered =
            |ours: Vec<u8>| begun.client_hello().alpn().into_iter().flatten().any(|it| it == ours);
        if announcements(&keys).any(is_offered) {
            caller.note(Standing::Announced);
        }
        begun.into_stream(keys.api.clone()).await
    };
    let stream = timeout(READ_TIMEOUT, handshake).await??;
    speak_http(stream, router.layer(Extension(caller))).await
}

async fn speak_http(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router) -> Result<()> {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(READ_TIMEOUT).max_buf_size(MAX_HEAD_BYTES);
    // Otherwise an answer would be copied, and would seem to have been written.
    http.writev(true);
    Ok(http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)).await?)
}
