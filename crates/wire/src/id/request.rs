//! What an instance asks the coordinators before its workers connect: which id it may have.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::InstanceId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdRequest {
    /// None if any will do.
    pub wanted: Option<InstanceId>,
    /// That of its first worker. It has bound this already, so no earlier process runs there.
    pub address: SocketAddr,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IdAnswer {
    /// Its workers may ask to join under this id.
    Granted(InstanceId),
    /// The instance at this address has the id that was wanted, and is running.
    Taken(SocketAddr),
    /// The leader cannot give it one yet, for this reason.
    Later(String),
    NotLeading,
}
