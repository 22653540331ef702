//! Sockets, threads, TLS, etcd and the API: runs the state machines.

mod address;
pub mod announce;
pub mod api;
pub mod config_file;
pub mod coordinator;
pub mod cores;
mod counters;
pub mod driver;
pub mod instance;
pub mod keys;
pub mod local;
pub mod log;
pub mod logging;
mod member;
mod metrics;
pub mod nat_log;
mod privileges;
pub mod program;
pub mod scheduler;
pub mod seal;
pub mod streams;
pub mod switch;
mod switch_state;
pub mod sys;
mod systemd;
mod tier_metrics;
mod vip_metrics;

/// Marks an error as the fault of a command's options or files. Nothing has been changed.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct BadInput(pub anyhow::Error);

/// For the parts that talk HTTP or gRPC. Nothing on the packet path is asynchronous.
pub fn one_thread_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}
