//! Lets any coordinator answer: a follower passes the request to the leader, and waits out an election.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Request, State};
use axum::http::header::{self, AUTHORIZATION, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tokio::time::{sleep, timeout};

use super::bounds::{MAX_BODY_BYTES, MAX_VIEWERS_BODY_BYTES, READ_TIMEOUT, read_answer, send, time_for_body};
use super::failure::{Failure, NotLeading, Problem};
use super::{ELECTION_TIMEOUT, Endpoint, IDEMPOTENCY_KEY, fresh_key};
use crate::keys::Token;
use crate::log::Trouble;

/// Marks a request that has been passed on once, so that two followers cannot bounce it between them.
const RELAYED: &str = "ferry-relayed";
const RETRY_AFTER: Duration = Duration::from_millis(25);
/// A leader that takes longer is probably frozen, and about to be replaced.
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
/// If the log is failing, no election is about to end. The caller is told why before `ferry` would try the next coordinator.
const EXPLAIN_AFTER: Duration = Duration::from_millis(1500);

pub async fn to_leader(
    State((coordinators, log)): State<(Arc<[Endpoint]>, Trouble)>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let (mut head, body) = request.into_parts();
    let body = read(body, head.extensions.get()).await?;
    // Without a key, trying again below could begin one operation twice.
    let key = HeaderValue::try_from(fresh_key()).expect("hexadecimal digits are a valid header");
    head.headers.entry(IDEMPOTENCY_KEY).or_insert(key);

    let attempts = async {
        loop {
            let ours = next.clone().run(Request::from_parts(head.clone(), body.clone().into())).await;
            let hint = ours.extensions().get().filter(|_| !head.headers.contains_key(RELAYED));
            let Some(&NotLeading(leader)) = hint else { return ours };
            if let Some(leader) = leader.and_then(|id| coordinators.get(id.index()))
                && let Some(theirs) = pass_on(leader, &head, body.clone()).await
            {
                return theirs;
            }
            sleep(RETRY_AFTER).await;
        }
    };
    let give_up = async {
        sleep(EXPLAIN_AFTER).await;
        if log.current().is_none() {
            sleep(ELECTION_TIMEOUT - EXPLAIN_AFTER + time_for_body(body.len())).await;
        }
    };
    tokio::select! {
        answer = attempts => Ok(answer),
        () = give_up => Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, log.no_leader())),
    }
}

async fn read(body: Body, token: Option<&Token>) -> Result<Bytes, Failure> {
    let most = if token == Some(&Token::Operator) { MAX_BODY_BYTES } else { MAX_VIEWERS_BODY_BYTES };
    let read = timeout(READ_TIMEOUT, to_bytes(body, most)).await;
    read.map_err(|_| Failure::new(StatusCode::REQUEST_TIMEOUT, "the body came too slowly"))?
        .map_err(|error| Failure::new(StatusCode::BAD_REQUEST, format!("cannot read the body: {error}")))
}

/// None if that coordinator does not answer, or does not lead either.
async fn pass_on(leader: &Endpoint, head: &Parts, body: Bytes) -> Option<Response> {
    let target = head.uri.path_and_query().map_or("/", |target| target.as_str());
    let mut request = leader.request(head.method.clone(), target).header(RELAYED, "1");
    for name in [AUTHORIZATION.as_str(), CONTENT_TYPE.as_str(), IDEMPOTENCY_KEY] {
        if let Some(value) = head.headers.get(name) {
            request = request.header(name, value);
        }
    }
    let response = send(request.body(body), LEADER_TIMEOUT).await.ok()?;
    let (status, is_unfinished) = (response.status(), response.headers().contains_key(header::RETRY_AFTER));
    let body = read_answer(response, LEADER_TIMEOUT).await.ok()?;
    if is_unfinished {
        return Some(Failure::Unfinished(serde_json::from_slice::<Problem>(&body).ok()?).into_response());
    }
    (status != StatusCode::SERVICE_UNAVAILABLE)
        .then(|| (status, [(CONTENT_TYPE, "application/json")], body).into_response())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_operator_may_send_a_large_body() {
        let runtime = crate::one_thread_runtime().unwrap();
        let is_read = |(token, bytes)| runtime.block_on(read(vec![0; bytes].into(), Some(&token))).is_ok();
        let tries = [(Token::Operator, 1 << 20), (Token::Viewer, 1 << 10), (Token::Viewer, 1 << 20)];
        assert_eq!(tries.map(is_read), [true, true, false]);
    }
}
