//! One file a command, as a rule with its `Args` and a `run` that gives the exit code. Those that only
//! begin an operation share [`crate::operation`].

pub mod audit;
pub mod autoscale;
pub mod backup;
pub mod cancel;
pub mod completions;
pub mod config;
pub mod confirm;
pub mod down;
pub mod flow;
pub mod forget;
pub mod history;
pub mod init;
pub mod keys;
pub mod log_move;
pub mod manual;
pub mod nat_log_recovery;
pub mod prune;
pub mod roll;
pub mod status;
pub mod tenant;
pub mod trace;
pub mod traffic;
pub mod up;
pub mod upgrade;
pub mod vip;
pub mod who;
