//! What the handlers of all routes have in common.

use axum::Json;
use axum::extract::rejection::JsonRejection;
use axum::http::{HeaderMap, StatusCode};
use utoipa::IntoParams;

use super::IDEMPOTENCY_KEY;
use super::failure::Failure;

const MAX_KEY_BYTES: usize = 128;
const MAX_AUTHOR_CHARACTERS: usize = 64;

pub type Answer<T> = Result<Json<T>, Failure>;
pub type Body<T> = Result<Json<T>, JsonRejection>;

/// Asks the state machine, and takes the one kind of response that answers the question.
macro_rules! ask {
    ($asker:expr, $request:expr => $kind:ident) => {
        match $asker.ask($request).await {
            Response::$kind(answer) => Ok(answer),
            Response::Rejected(reason) => Err(Failure::new(StatusCode::CONFLICT, reason)),
            Response::NotLeading(leader) => Err(Failure::NotLeading(NotLeading(leader))),
            _ => Err(Failure::new(StatusCode::INTERNAL_SERVER_ERROR, "the answer does not fit the question")),
        }
    };
}
pub(super) use ask;

/// The header of every request for a change, for the document.
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "it is only described")]
pub struct Keyed {
    /// A request that comes again with this key gets the same verdict, even a refusal, and changes nothing
    /// more. Any other request with this key gets 409.
    #[param(rename = "Idempotency-Key", min_length = 1, max_length = 128, nullable = false)]
    key: Option<String>,
}

pub fn key(headers: &HeaderMap) -> Result<Option<String>, Failure> {
    let key = headers.get(IDEMPOTENCY_KEY).and_then(|key| key.to_str().ok());
    key.filter(|key| (1..=MAX_KEY_BYTES).contains(&key.len())).map(|key| Some(key.to_owned())).ok_or_else(
        || {
            Failure::new(
                StatusCode::BAD_REQUEST,
                format!("Idempotency-Key: use 1 to {MAX_KEY_BYTES} ASCII characters"),
            )
        },
    )
}

/// A name that can be shown in a terminal, and is short enough to keep.
pub fn printable(name: String) -> String {
    name.chars().take(MAX_AUTHOR_CHARACTERS).map(|it| if it.is_control() { '?' } else { it }).collect()
}
