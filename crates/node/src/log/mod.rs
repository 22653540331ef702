//! The replicated log on etcd: the coordinator's [`Store`], and the supervisor of each [`member`].

mod access;
pub mod backup;
mod cluster;
mod heartbeat;
pub mod member;
mod migration;
mod parts;
pub mod replication;
pub mod rpc;
pub mod schema;
mod store;
mod trouble;
pub mod upkeep;

pub use self::access::{Access, Address, Credentials};
pub use self::cluster::leader;
pub use self::store::Store;
pub use self::trouble::Trouble;
