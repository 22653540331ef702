//! The page. Its files are in the binary and hold no data: all that it shows comes from `/v1/overview`.

use std::io;
use std::net::SocketAddr;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::middleware::Next;
use axum::response::Response;
use axum::routing::get;
use tokio::net::TcpStream;

use super::failure::Failure;

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 7] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/icon.svg", "image/svg+xml", include_str!("icon.svg")),
    ("/page.css", "text/css; charset=utf-8", include_str!("page.css")),
    ("/page.js", SCRIPT, include_str!("page.js")),
    ("/harbour.js", SCRIPT, include_str!("harbour.js")),
    ("/pauses.js", SCRIPT, include_str!("pauses.js")),
    ("/words.js", SCRIPT, include_str!("words.js")),
];
/// The browser itself then refuses to fetch anything from elsewhere.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; form-action 'none'";
/// The first byte that a TLS client sends.
const TLS_HANDSHAKE: u8 = 0x16;

/// Opens the page of the coordinator whose API is at `api`. A browser sends nobody what follows the `#`.
pub fn address(api: SocketAddr, token: &str) -> String {
    let scheme = if api.ip().is_loopback() { "http" } else { "https" };
    format!("{scheme}://{api}/#{token}")
}

pub fn router() -> Router {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        router.route(path, get(async move || (headers, text)))
    })
}

/// No browser trusts a tier's own authority unasked. So over loopback, where nobody can listen in, the
/// page is served without TLS too.
pub async fn is_plain_and_local(stream: &TcpStream) -> io::Result<bool> {
    let mut first = [TLS_HANDSHAKE];
    if stream.local_addr()?.ip().to_canonical().is_loopback() {
        stream.peek(&mut first).await?;
    }
    Ok(first != [TLS_HANDSHAKE])
}

pub async fn allow_only_the_page(request: Request, next: Next) -> Result<Response, Failure> {
    let path = request.uri().path();
    if path == "/v1/overview" || FILES.iter().any(|file| file.0 == path) {
        return Ok(next.run(request).await);
    }
    Err(Failure::refuse(request, StatusCode::FORBIDDEN, "only the page is served without TLS; use https")
        .await)
}
