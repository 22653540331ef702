//! How long a request may take to arrive, and how large it may be.

use std::time::Duration;

use anyhow::anyhow;

/// For each of a handshake, a request's head, and its body.
pub const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Only the operator sends a configuration.
pub const MAX_BODY_BYTES: usize = 32 << 20;
/// Every connection may hold one of these at once.
pub const MAX_VIEWERS_BODY_BYTES: usize = 64 << 10;

/// How much longer an answer may take because the request has a body of this size, which must be carried, read and logged.
pub fn time_for_body(bytes: usize) -> Duration {
    Duration::from_secs((bytes >> 20) as u64)
}

/// Sends a request, whose answer must begin within `limit` and the time for the request's body.
pub async fn send(request: reqwest::RequestBuilder, limit: Duration) -> anyhow::Result<reqwest::Response> {
    let (client, request) = request.build_split();
    let request = request?;
    let bytes = request.body().and_then(reqwest::Body::as_bytes).map_or(0, <[u8]>::len);
    in_time(limit + time_for_body(bytes), client.execute(request)).await
}

async fn in_time<T>(limit: Duration, step: impl Future<Output = reqwest::Result<T>>) -> anyhow::Result<T> {
    Ok(tokio::time::timeout(limit, step).await.map_err(|_| anyhow!("operation timed out"))??)
}

/// Reads an answer's body, which may take any time so long as it never stands still for `limit`.
pub async fn read_answer(mut answer: reqwest::Response, limit: Duration) -> anyhow::Result<Vec<u8>> {
    let mut body = Vec::new();
    while let Some(piece) = in_time(limit, answer.chunk()).await? {
        body.extend(piece);
    }
    Ok(body)
}
