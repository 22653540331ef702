//! `ferry log-move` gives a lost member of the log a new address.

use std::process::ExitCode;

use anyhow::Result;
use ferry_node::log::member::{self, Moving};

pub fn run(moving: Moving) -> Result<ExitCode> {
    match member::move_member(&moving)? {
        Some(id) => println!(
            "Member {id} is now expected at {}. Start it there, on an empty disk.",
            moving.members[id]
        ),
        None => println!("The log has these addresses already."),
    }
    println!(
        "Once all three run, restart the other members and the coordinators with the new list, one at a time."
    );
    Ok(ExitCode::SUCCESS)
}
