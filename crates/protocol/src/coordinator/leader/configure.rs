//! Deciding a request to replace the configuration.

use std::collections::BTreeMap;

use ferry_wire::api::{ChangeTerms, ConfigChange};
use ferry_wire::log::Record;
use ferry_wire::{Config, InstanceId};

use super::context::LeaderContext;
use super::rollout;

/// The history keeps this many lines of one change, and this many characters of each. It is part of every snapshot.
const KEPT_LINES: usize = 12;
const KEPT_CHARACTERS: usize = 200;

/// The records that carry out the change, if it needs any, or else why it is refused.
pub fn decide(context: &LeaderContext, config: &Config, terms: &ChangeTerms) -> Result<Vec<Record>, String> {
    let LeaderContext { cluster, unix_us, .. } = *context;
    let old = cluster.config();
    if config == old {
        return Ok(Vec::new());
    }
    let replaced = old.revision();
    if let Some(read) = terms.revision.as_ref().filter(|&read| *read != replaced) {
        return Err(ConfigChange::stale(read, &cluster.history.config_changes));
    }
    cluster.validate_change(config).map_err(|error| error.to_string())?;
    rollout::check_vnis(config, cluster, context.detector)?;
    if !terms.force {
        config.check_harmless(old, most_flows(context))?;
    }
    let differences = abridge(config.differences(old));
    let change = ConfigChange { unix_us, author: terms.author.clone(), replaced, differences };
    Ok(vec![Record::Configured { config: config.clone().into() }, Record::Revised(change)])
}

fn most_flows(LeaderContext { cluster, detector, .. }: &LeaderContext) -> u64 {
    let mut flows = BTreeMap::<InstanceId, u64>::new();
    for (slot, placement) in cluster.table.placements() {
        *flows.entry(placement.owner.worker.instance()).or_default() += u64::from(detector.load(slot).flows);
    }
    flows.into_values().max().unwrap_or(0)
}

fn abridge(lines: Vec<String>) -> Vec<String> {
    let more = (lines.len() > KEPT_LINES).then(|| format!("and {} more", lines.len() - KEPT_LINES));
    let shorten = |line: String| match line.char_indices().nth(KEPT_CHARACTERS) {
        Some((end, _)) => format!("{}...", &line[..end]),
        None => line,
    };
    lines.into_iter().take(KEPT_LINES).map(shorten).chain(more).collect()
}
