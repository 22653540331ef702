//! Why the log does not answer, kept where the API and the readiness probe can read it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Longer than one request takes to fail. A full log fails only writes, so a read that succeeds proves nothing.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

/// What etcd says of a request that is over its limit, and what its transport says.
const TOO_LARGE: &[&str] = &["request is too large", "larger than max"];

pub(super) fn is_too_large(error: &anyhow::Error) -> bool {
    let error = format!("{error:#}");
    TOO_LARGE.iter().any(|sign| error.contains(sign))
}

/// Words in what etcd or TLS says, and what an operator should make of them.
const ADVICE: &[(&[&str], &str)] = &[
    (
        &["UnknownIssuer", "BadSignature"],
        "another authority signed its certificate: check --log-ca, or --keys",
    ),
    (&["not valid for name"], "give a name that its certificate has in --log-server-name"),
    (
        &["BadCertificate", "CertificateRequired", "UnknownCA", "CertificateExpired"],
        "it wants a current client certificate from an authority that it trusts: check --log-cert, or --keys",
    ),
    (
        &["handshake eof", "InvalidContentType"],
        "it may not speak TLS on this port: give etcd an https:// client URL",
    ),
    (
        &["permission denied", "user name is empty", "user name not found"],
        "the etcd user that --log-cert names needs readwrite on --log-prefix",
    ),
    (TOO_LARGE, "give every member --max-request-bytes=33554432"),
    (&["database space exceeded"], "compact and defragment etcd, and disarm its NOSPACE alarm"),
];

/// Adds the likely fix to a cause, if one is known.
pub(super) fn with_advice(cause: String) -> String {
    match ADVICE.iter().find(|(signs, _)| signs.iter().any(|sign| cause.contains(sign))) {
        Some((_, advice)) => format!("{cause} ({advice})"),
        None => cause,
    }
}

/// The last failure of a member or of the whole log. Clones share it.
#[derive(Clone, Default)]
pub struct Trouble(Arc<Mutex<Option<(Instant, String)>>>);

impl Trouble {
    pub(super) fn note(&self, what: String) {
        *self.0.lock() = Some((Instant::now(), what));
    }

    /// The failure, if it is recent.
    pub fn current(&self) -> Option<String> {
        self.0.lock().clone().filter(|(at, _)| at.elapsed() < REMEMBERED_FOR).map(|(_, what)| what)
    }

    /// Says that no coordinator leads, and why as far as this one knows.
    pub fn no_leader(&self) -> String {
        match self.current() {
            Some(what) => format!("no coordinator leads, and the log gives no reply: {what}"),
            None => "no coordinator leads; check that a majority of the log is up".into(),
        }
    }
}
