//! Every answer that is not a success: a status, and `{"error": "..."}`.

use std::future::poll_fn;
use std::pin::Pin;

use axum::Json;
use axum::body::HttpBody;
use axum::extract::Request;
use axum::extract::rejection::{JsonRejection, PathRejection};
use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::response::{IntoResponse, Response};
use ferry_wire::{ConfigError, CoordinatorId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use utoipa::ToSchema;

use super::bounds::READ_TIMEOUT;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// What is wrong, and how to put it right.
    pub error: String,
    /// With `Retry-After`: how many slots the leader has searched for this request so far, once for each network.
    #[serde(default, skip_serializing_if = "ferry_wire::format::is_default")]
    pub slots_searched: u64,
}

pub enum Failure {
    Plain(StatusCode, String),
    NotLeading(NotLeading),
    /// The leader has changed nothing, and goes on if it is asked again. `Retry-After` tells this 503 from the others.
    Unfinished(Problem),
}

/// Rides on a response, to tell the relay where to try next.
#[derive(Clone, Copy)]
pub struct NotLeading(pub Option<CoordinatorId>);

impl Failure {
    pub fn new(status: StatusCode, error: impl ToString) -> Self {
        Self::Plain(status, error.to_string())
    }

    /// Refuses a request that has not been read. Its body is thrown away first: left unread, it would
    /// reset the connection, and the client might never see why.
    pub async fn refuse(request: Request, status: StatusCode, error: &str) -> Self {
        let mut body = request.into_body();
        let discard =
            async { while let Some(Ok(_)) = poll_fn(|cx| Pin::new(&mut body).poll_frame(cx)).await {} };
        timeout(READ_TIMEOUT, discard).await.ok();
        Self::new(status, error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        match self {
            Self::Plain(status, error) => {
                (status, Json(Problem { error, slots_searched: 0 })).into_response()
            }
            Self::Unfinished(problem) => {
                (StatusCode::SERVICE_UNAVAILABLE, [(RETRY_AFTER, "0")], Json(problem)).into_response()
            }
            Self::NotLeading(hint) => {
                let error = "no coordinator leads; check that a majority of the log is up, and ask again";
                (axum::Extension(hint), Self::new(StatusCode::SERVICE_UNAVAILABLE, error)).into_response()
            }
        }
    }
}

impl From<JsonRejection> for Failure {
    fn from(rejection: JsonRejection) -> Self {
        Self::new(StatusCode::BAD_REQUEST, rejection.body_text())
    }
}

impl From<PathRejection> for Failure {
    fn from(rejection: PathRejection) -> Self {
        Self::new(StatusCode::BAD_REQUEST, rejection.body_text())
    }
}

impl From<ConfigError> for Failure {
    fn from(error: ConfigError) -> Self {
        Self::new(StatusCode::BAD_REQUEST, error)
    }
}
