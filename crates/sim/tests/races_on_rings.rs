//! The races of `races/`, with shared memory between every switch and every worker.

#[path = "races/main.rs"]
mod races;

use races::script;
