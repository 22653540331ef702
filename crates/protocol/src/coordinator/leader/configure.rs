//! Deciding a request to replace the configuration.

use std::collections::BTreeMap;

use ferry_wire::api::{ChangeTerms, ConfigChange};
use ferry_wire::config_change::refuse_harms;
use ferry_wire::log::Record;
use ferry_wire::removal::new_holders;
use ferry_wire::{Config, InstanceId};

use super::context::LeaderContext;
use super::rollout;

/// The history keeps this many lines of one change, and this many characters of each. It is part of every snapshot.
const KEPT_LINES: usize = 12;
const KEPT_CHARACTERS: usize = 200;

/// The records that carry out the change, if it needs any, or else why it is refused.
pub fn decide(context: &LeaderContext, config: &Config, terms: &ChangeTerms) -> Result<Vec<Record>, String> {
    let cluster = context.cluster;
    let old = cluster.config();
    let (mut config, format) = (config.clone(), cluster.table.format);
    let settled = config.validate_format(format).and_then(|()| config.settle_homes(Some(old), format));
    settled.map_err(|error| error.to_string())?;
    // The tier numbers the tenants. Those that do not change become the very ones that it has, which are quick to compare.
    let tenants = config.tenants.changes_since(&old.tenants);
    let mut with_new_tenants = old.clone();
    with_new_tenants.change_tenants(&tenants);
    let config = &Config { tenants: with_new_tenants.tenants.clone(), ..config };
    let changes_the_rest = *config != with_new_tenants;
    if config == old {
        return Ok(Vec::new());
    }
    let replaced = old.revision();
    if let Some(read) = terms.revision.as_ref().filter(|&read| *read != replaced) {
        return Err(ConfigChange::stale(read, &cluster.history.config_changes));
    }
    cluster.validate_change(config).map_err(|error| error.to_string())?;
    config.check_flow_limits(Some(old))?;
    rollout::check_vnis(config, cluster, context.detector)?;
    rollout::check_removals(context.now, config, cluster, context.detector)?;
    if !terms.force {
        config.check_harmless(old, most_flows(context))?;
        refuse_harms(&terms.harms)?;
    }
    let without_last_holders = remove_last_holders(context, config)?;
    // The tenants come before the rest, so that an address which is added for one of them is never shared.
    let records = [
        without_last_holders,
        (!tenants.is_empty()).then(|| match config.prefixes_beside_tenants(old) {
            Some(prefixes) => Record::TenantsBeside { changes: tenants, prefixes },
            None => Record::Tenants(tenants),
        }),
        changes_the_rest.then(|| Record::Configured { config: config.without_tenants().into() }),
        Some(revised_from(replaced, context, old, config, terms)),
    ];
    Ok(records.into_iter().flatten().collect())
}

/// Nodes end a range's flows only if they see that its hosts have changed. Where they would not, the range first loses its route.
fn remove_last_holders(context: &LeaderContext, wanted: &Config) -> Result<Option<Record>, String> {
    let cluster = context.cluster;
    let Some(step) = new_holders::step_between(cluster.config(), wanted)? else { return Ok(None) };
    cluster.validate_change(&step).map_err(|error| error.to_string())?;
    let (record, mut next) = (Record::Configured { config: step.without_tenants().into() }, cluster.clone());
    next.apply(&record, context.unix_us);
    next.validate_change(wanted).map_err(|error| error.to_string())?;
    rollout::check_next_table(context.now, cluster, context.detector, || next.table.clone())?;
    Ok(Some(record))
}

/// The history's entry for a change.
pub fn revised(context: &LeaderContext, old: &Config, new: &Config, terms: &ChangeTerms) -> Record {
    revised_from(old.revision(), context, old, new, terms)
}

fn revised_from(
    replaced: String,
    context: &LeaderContext,
    old: &Config,
    new: &Config,
    terms: &ChangeTerms,
) -> Record {
    let differences = abridge(new.first_differences(old, KEPT_LINES));
    Record::Revised(ConfigChange {
        unix_us: context.unix_us,
        author: terms.author.clone(),
        replaced,
        differences,
    })
}

fn most_flows(LeaderContext { cluster, detector, .. }: &LeaderContext) -> u64 {
    let mut flows = BTreeMap::<InstanceId, u64>::new();
    for (slot, placement) in cluster.table.placements() {
        *flows.entry(placement.owner.worker.instance()).or_default() += u64::from(detector.load(slot).flows);
    }
    flows.into_values().max().unwrap_or(0)
}

/// Each tenant that was not described counts as one line.
fn abridge((lines, other_tenants): (Vec<String>, usize)) -> Vec<String> {
    let left_out = lines.len().saturating_sub(KEPT_LINES) + other_tenants;
    let more = (left_out > 0).then(|| format!("and {left_out} more"));
    let shorten = |line: String| match line.char_indices().nth(KEPT_CHARACTERS) {
        Some((end, _)) => format!("{}...", &line[..end]),
        None => line,
    };
    lines.into_iter().take(KEPT_LINES).map(shorten).chain(more).collect()
}
