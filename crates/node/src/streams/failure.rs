//! Why a connection was not made or did not last, or a message was not taken.

use std::io;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Failure {
    #[error("nothing answers there")]
    Unreachable,
    #[error("the peer hung up")]
    Closed,
    #[error("the peer fell silent")]
    Timeout,
    #[error("too many callers were shaking hands at once")]
    Crowded,
    #[error("the peer broke off TLS, or does not speak it")]
    Tls,
    #[error("the peer's certificate is not the right one of this tier; give all nodes keys from one set")]
    Certificate,
    #[error("the peer's certificate names a role or a node that may not do that")]
    Role,
    #[error("another node answers there; list the coordinators in the order of their ids")]
    WrongNode,
    #[error(
        "the peer has format {0}, and this build speaks {ours}; see \"An upgrade\" in docs/runbook.md",
        ours = ferry_wire::FORMATS
    )]
    Version(u8),
    #[error("another process has this instance's id, and is a member")]
    NameTaken,
    #[error("a frame could not be read")]
    Malformed,
    #[error("a frame or a handshake is too long")]
    Oversized,
    #[error("the peer does not keep up with what it is sent")]
    Overflow,
    #[error("the peer's certificate is of a generation that has been retired")]
    OldKeys,
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::TimedOut => Self::Timeout,
            io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe => Self::Closed,
            _ => Self::Unreachable,
        }
    }
}

impl From<rustls::Error> for Failure {
    fn from(error: rustls::Error) -> Self {
        match error {
            rustls::Error::InvalidCertificate(_) | rustls::Error::NoCertificatesPresented => {
                Self::Certificate
            }
            _ => Self::Tls,
        }
    }
}
