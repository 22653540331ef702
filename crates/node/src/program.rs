//! How a program that runs nodes begins and ends.

use std::process::ExitCode;

use anyhow::Result;
use ferry_wire::ConfigError;

use crate::{BadInput, api, local, logging};

/// Runs a command, and turns its error into a message and an exit code.
pub fn main(command: impl FnOnce() -> Result<ExitCode>) -> ExitCode {
    local::die_with_parent_if_asked().and_then(|()| command()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(exit_code(&error))
    })
}

/// Runs a node, until it has left the tier or cannot go on.
pub fn serve(node: impl FnOnce() -> Result<()>) -> Result<ExitCode> {
    let _logging = logging::init();
    node().map(|()| ExitCode::SUCCESS)
}

fn exit_code(error: &anyhow::Error) -> u8 {
    match error.downcast_ref() {
        Some(api::Error::Unreachable(_) | api::Error::Unconfirmed(_)) => 3,
        Some(api::Error::Rejected(_) | api::Error::Denied(_)) => 2,
        None if error.is::<ConfigError>() || error.is::<BadInput>() => 2,
        None => 1,
    }
}
