//! The endpoints with which an operator lets a tier go on that waits for their word.

use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use axum::{Json, Router};
use ferry_wire::api::{Request, Response, Status};
use ferry_wire::confirmation::{Confirmation, Review};
use tokio::time::{Instant, sleep};
use utoipa::OpenApi;

use super::asker::Asker;
use super::failure::{Failure, NotLeading};
use super::handler::{Answer, Body, Keyed, ask, key, printable};

/// A script may ask straight after a restore. The leader gets this long to hear the survivors.
const LISTEN_FOR: Duration = Duration::from_secs(2);
const POLL_EVERY: Duration = Duration::from_millis(100);

pub fn router() -> Router<Asker> {
    Router::new().route("/v1/confirmation", get(review)).route("/v1/confirm", post(confirm))
}

/// Show whether the tier waits for a confirmation, and how a survivor's configuration differs from the log's.
#[utoipa::path(
    get, path = "/v1/confirmation",
    responses((status = 200, body = Review, description = "The leader's view")),
)]
async fn review(asker: Asker) -> Answer<Review> {
    let deadline = Instant::now() + LISTEN_FOR;
    loop {
        let review = ask!(asker, Request::Review => Review)?;
        if !review.is_listening || Instant::now() >= deadline {
            return Ok(Json(review));
        }
        sleep(POLL_EVERY).await;
    }
}

/// Let a tier go on that waits for the operator's word. If it does not wait, nothing changes.
#[utoipa::path(
    post, path = "/v1/confirm", request_body = Confirmation, params(Keyed),
    responses((status = 200, body = Status, description = "The log has it")),
)]
async fn confirm(asker: Asker, headers: HeaderMap, body: Body<Confirmation>) -> Answer<Status> {
    let (key, Json(mut confirmation)) = (key(&headers)?, body?);
    confirmation.author = confirmation.author.map(printable);
    _ = review(asker.clone()).await?;
    ask!(asker, Request::Confirm { confirmation, key } => Status).map(|status| Json(*status))
}

#[derive(OpenApi)]
#[openapi(paths(review, confirm))]
pub struct Document;
