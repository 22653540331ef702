//! Holds back the answer to a change until [no single old disk](crate::log::replication) of an operator's own etcd can undo it.
//!
//! Only the answer waits. The tier acts on the change at once, and its own decisions, such as failovers, never come this way.

use std::sync::Arc;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;

use super::auth;
use super::failure::Failure;
use crate::log::{Access, replication};

/// The change is in the log, but too few members are known to have it.
pub const STATUS: StatusCode = StatusCode::GATEWAY_TIMEOUT;

pub async fn check(request: Request, next: Next) -> Result<Response, Failure> {
    let log = request.extensions().get::<Arc<Access>>().filter(|_| !auth::only_looks(&request)).cloned();
    let response = next.run(request).await;
    if let Some(log) = log.filter(|_| response.status().is_success())
        && let Err(why) = replication::confirm(&log).await
    {
        let next = "run `ferry confirm`. That also answers any question that `ferry confirm --dry-run` shows, so look first";
        return Err(Failure::new(STATUS, replication::unconfirmed("change", &why, next)));
    }
    Ok(response)
}
