//! How long a request may take to arrive, and how large it may be.

use std::time::Duration;

/// For each of a handshake, a request's head, and its body.
pub const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Only the operator sends a configuration.
pub const MAX_BODY_BYTES: usize = 32 << 20;
/// Every connection may hold one of these at once.
pub const MAX_VIEWERS_BODY_BYTES: usize = 64 << 10;
