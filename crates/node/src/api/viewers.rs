//! Keeps viewers from taking the operator's time or the coordinator's memory. An answer can have tens of megabytes.

use std::sync::Arc;

use anyhow::Result;
use axum::body::{Bytes, to_bytes};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::failure::Failure;
use crate::keys::Token;

const AT_ONCE: usize = 16;
/// What the answers that viewers have yet to read may take together. One that is larger is sent alone.
const UNREAD_BYTES: u32 = 128 << 20;
/// Every connection may hold an answer of this size, so those who do not read keep nobody from the status.
const SMALL_BYTES: usize = 256 << 10;
/// The leader asks every coordinator for these while it answers another request, so they cannot wait for that.
const NESTED_PATHS: [&str; 2] = ["/v1/keys/own", "/v1/formats"];

#[derive(Clone)]
pub struct Viewers {
    thread: Handle,
    turns: Arc<Semaphore>,
    room: Arc<Semaphore>,
}

/// An answer, which gives its room back once it has been written or its connection has closed.
struct Unread {
    bytes: Bytes,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Unread {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Viewers {
    pub fn start() -> Result<Self> {
        let runtime = crate::one_thread_runtime()?;
        let thread = runtime.handle().clone();
        std::thread::Builder::new()
            .name("api viewers".into())
            .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        Ok(Self {
            thread,
            turns: Semaphore::new(AT_ONCE).into(),
            room: Semaphore::new(UNREAD_BYTES as usize).into(),
        })
    }
}

fn is_viewers(request: &Request) -> bool {
    request.extensions().get() != Some(&Token::Operator)
}

/// Makes a few of the viewers' answers at a time, on a thread that operators do not need.
pub async fn answer_apart(State(viewers): State<Viewers>, request: Request, next: Next) -> Response {
    if !is_viewers(&request) || NESTED_PATHS.contains(&request.uri().path()) {
        return next.run(request).await;
    }
    let turn = viewers.turns.acquire_owned().await;
    let answer = async move { (next.run(request).await, turn).0 };
    viewers
        .thread
        .spawn(answer)
        .await
        .unwrap_or_else(|error| Failure::new(StatusCode::INTERNAL_SERVER_ERROR, error).into_response())
}

/// Refuses a large answer while too many are unread.
pub async fn limit_unread(
    State(viewers): State<Viewers>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    if !is_viewers(&request) {
        return Ok(next.run(request).await);
    }
    let (head, body) = next.run(request).await.into_parts();
    let mut bytes = to_bytes(body, usize::MAX)
        .await
        .map_err(|error| Failure::new(StatusCode::INTERNAL_SERVER_ERROR, error))?;
    if bytes.len() > SMALL_BYTES {
        let room = viewers.room.try_acquire_many_owned(bytes.len().min(UNREAD_BYTES as usize) as u32);
        let error = "too many large answers to viewers are waiting to be read; ask again";
        let room = room.map_err(|_| Failure::new(StatusCode::SERVICE_UNAVAILABLE, error))?;
        bytes = Bytes::from_owner(Unread { bytes, _room: room });
    }
    Ok(Response::from_parts(head, bytes.into()))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use axum::middleware::from_fn_with_state;
    use axum::routing::get;
    use axum::{Extension, Router};
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;
    use parking_lot::Mutex;

    use super::*;

    async fn ask(router: &Router, token: Token, path: &str) -> Response {
        let request = Request::get(path).body(axum::body::Body::empty()).unwrap();
        TowerToHyperService::new(router.clone().layer(Extension(token))).call(request).await.unwrap()
    }

    #[test]
    fn unread_answers_keep_out_only_viewers_large_ones_and_only_until_they_go() {
        let router = Router::new()
            .route("/large", get(async || vec![0; UNREAD_BYTES as usize / 2]))
            .route("/small", get(async || "status"))
            .layer(from_fn_with_state(Viewers::start().unwrap(), limit_unread));
        crate::one_thread_runtime().unwrap().block_on(async {
            let unread =
                [ask(&router, Token::Viewer, "/large").await, ask(&router, Token::Viewer, "/large").await];
            assert_eq!(ask(&router, Token::Viewer, "/large").await.status(), 503);
            assert_eq!(ask(&router, Token::Viewer, "/small").await.status(), 200);
            assert_eq!(ask(&router, Token::Operator, "/large").await.status(), 200);
            drop(unread);
            assert_eq!(ask(&router, Token::Viewer, "/large").await.status(), 200);
        });
    }

    /// The viewer's answer keeps its thread until the operator has had one.
    #[test]
    fn an_operator_is_answered_while_a_viewers_answer_is_being_made() {
        let (answered, heard) = mpsc::channel();
        let heard = Arc::new(Mutex::new(heard));
        let router = Router::new()
            .route(
                "/slow",
                get(async move || {
                    heard.lock().recv_timeout(Duration::from_secs(20)).map_err(|_| StatusCode::GONE)
                }),
            )
            .route("/quick", get(async move || answered.send(()).unwrap()))
            .layer(from_fn_with_state(Viewers::start().unwrap(), answer_apart));
        let both = async {
            tokio::join!(biased; ask(&router, Token::Viewer, "/slow"), ask(&router, Token::Operator, "/quick"))
        };
        assert_eq!(crate::one_thread_runtime().unwrap().block_on(both).0.status(), 200);
    }
}
