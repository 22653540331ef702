//! One file a command, with its `Args` and a `run` that gives the exit code.

pub mod host;
mod input;
pub mod run;
pub mod suite;
