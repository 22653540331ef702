//! `ferry backup` saves the replicated log, and `ferry restore` fills an empty one from that.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::Result;
use ferry_node::log::backup::{self, Options, Restored, Restoring};

use crate::print;

pub fn save(options: Options) -> Result<ExitCode> {
    let index = backup::save(&options)?;
    println!("Saved the log, up to batch {index}, in {}.", options.file.display());
    Ok(ExitCode::SUCCESS)
}

pub fn restore(restoring: Restoring) -> Result<ExitCode> {
    let Restored { index, cluster } = backup::restore(&restoring)?;
    println!("Restored the log, up to batch {index}, as {}.", cluster.table.identity);
    let known = cluster.takeover.iter().flat_map(|takeover| &takeover.from.switches);
    let switches: BTreeSet<_> = known.map(|&(id, _)| id).collect();
    println!(
        "It deals out its slots once these switches have joined: {}.",
        print::list(&Vec::from_iter(switches))
    );
    println!("Any other must be stopped, or in reach of the coordinators. See `ferry status`.");
    Ok(ExitCode::SUCCESS)
}
