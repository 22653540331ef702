//! How a handler puts a request to the coordinator's state machine.

use std::convert::Infallible;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use ferry_wire::api::{Request, Response};
use tokio::sync::{Mutex, oneshot};

use crate::keys::Token;

/// A request for the state machine. Dropping it unanswered means "ask again".
pub struct Question {
    pub request: Request,
    pub shown: Token,
    pub answer: oneshot::Sender<Response>,
}

#[derive(Clone)]
pub struct Asker {
    deliver: Arc<dyn Fn(Question) + Send + Sync>,
    shown: Token,
    turns: Arc<[Mutex<()>; 2]>,
    pub(super) port_searches: Arc<super::port_search::Unfinished>,
}

/// Each handler asks in the name of its caller, whose token [`super::auth::check`] has noted.
impl FromRequestParts<Self> for Asker {
    type Rejection = Infallible;

    async fn from_request_parts(head: &mut Parts, asker: &Self) -> Result<Self, Infallible> {
        Ok(Self { shown: head.extensions.get().copied().unwrap_or(asker.shown), ..asker.clone() })
    }
}

impl Asker {
    pub fn new(deliver: impl Fn(Question) + Send + Sync + 'static) -> Self {
        Self {
            deliver: Arc::new(deliver),
            shown: Token::Viewer,
            turns: Arc::default(),
            port_searches: Arc::default(),
        }
    }

    /// Each token's surveys take turns, so that however many are asked for, a worker has two queries at a time at most.
    pub fn turn(&self) -> &Mutex<()> {
        &self.turns[usize::from(self.shown == Token::Viewer)]
    }

    pub async fn ask(&self, request: Request) -> Response {
        let (answer, answered) = oneshot::channel();
        (self.deliver)(Question { request, shown: self.shown, answer });
        answered.await.unwrap_or(Response::NotLeading(None))
    }
}
