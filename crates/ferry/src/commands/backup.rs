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
    println!("It serves nothing until you confirm its configuration. Old nodes keep their flows meanwhile.");
    println!(
        "  ferry confirm --dry-run    shows what has changed since the backup, as far as any surviving node knows"
    );
    println!("  ferry confirm              lets it serve; add --survivor or --backup if the two differ");
    println!(
        "It then deals out its slots once these switches have joined: {}.",
        print::list(&Vec::from_iter(switches))
    );
    println!("Any other must be stopped, or in reach of the coordinators. See `ferry status`.");
    println!("The tier has format {}, so a node of an older build must be upgraded.", cluster.table.format);
    Ok(ExitCode::SUCCESS)
}
