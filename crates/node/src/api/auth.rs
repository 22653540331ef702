//! Bearer tokens. They are checked before any of a request's body is kept.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::crowding::{Caller, Standing};
use super::failure::Failure;
use crate::keys::{Keys, Token};

fn shown_by(request: &Request, known: &[(Token, String)]) -> Option<Token> {
    let (scheme, shown) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let matches = |token: &str| verify_slices_are_equal(shown.as_bytes(), token.as_bytes()).is_ok();
    let &(token, _) = known.iter().find(|(_, secret)| matches(secret))?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}

/// A change needs the operator's token. So does reading the configuration, as it holds the hash key.
fn open_to_viewers(request: &Request) -> bool {
    only_looks(request) && !matches!(request.uri().path(), "/v1/config" | "/v1/config/check")
}

/// Whether the request changes nothing.
pub fn only_looks(request: &Request) -> bool {
    request.method() == Method::GET
        || matches!(
            request.uri().path(),
            "/v1/plans" | "/v1/config/check" | "/v1/flows" | "/v1/flows/list" | "/v1/audit" | "/v1/trace"
        )
}

pub async fn check(State(keys): State<Keys>, mut request: Request, next: Next) -> Response {
    let shown = shown_by(&request, &keys.current().tokens);
    if let Some(caller) = request.extensions().get::<Caller>() {
        caller.note(if shown == Some(Token::Operator) { Standing::Operator } else { Standing::Other });
    }
    match shown {
        Some(token) if token == Token::Operator || open_to_viewers(&request) => {
            request.extensions_mut().insert(token);
            next.run(request).await
        }
        Some(_) => {
            let error = "this token may only look; use operator.token";
            Failure::refuse(request, StatusCode::FORBIDDEN, error).await.into_response()
        }
        None => {
            let error = "the token is missing or wrong; send the tier's operator.token or viewer.token";
            let failure = Failure::refuse(request, StatusCode::UNAUTHORIZED, error).await;
            ([(WWW_AUTHENTICATE, "Bearer")], failure).into_response()
        }
    }
}
