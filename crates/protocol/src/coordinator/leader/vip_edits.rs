//! Deciding a request for one VIP. All its records share a batch, so it takes effect wholly or not at all.

use std::net::SocketAddr;

use ferry_wire::api::ChangeTerms;
use ferry_wire::config::{Vip, VipEdit, VipName, VipRemoval};
use ferry_wire::config_change::refuse_harms;
use ferry_wire::log::Record;

use super::context::LeaderContext;
use super::{configure, rollout};

/// The records of a change and the differences that they make, or else why it is refused.
type Decision = Result<(Vec<Record>, Vec<String>), String>;

pub fn edit(context: &LeaderContext, name: VipName, edit: &VipEdit, terms: &ChangeTerms) -> Decision {
    let old = context.cluster.config();
    let new = edit.applied_to(old, name).map_err(|error| error.to_string())?;
    let records = configure::decide(context, &new, &ChangeTerms { force: true, ..terms.clone() })?;
    if !terms.force && !records.is_empty() {
        refuse_harms(&[&terms.harms[..], &edit.harms(old, &new)].concat())?;
    }
    Ok((records, new.differences(old)))
}

/// Unless `all`, the name must fit no more than one VIP, and exactly one if `backends` are given.
pub fn remove(
    context: &LeaderContext,
    mut name: VipName,
    backends: &[SocketAddr],
    all: bool,
    author: Option<String>,
) -> Decision {
    let (cluster, terms) = (context.cluster, &ChangeTerms { author, ..ChangeTerms::forced() });
    let (old, table) = (cluster.config(), &cluster.table);
    if !all {
        let listed = old.vips.iter().map(Vip::id);
        let found = if backends.is_empty() { name.find(listed) } else { name.position(listed).map(Some) };
        if let Some(position) = found.map_err(|error| error.to_string())? {
            name.protocol = Some(old.vips[position].protocol);
        }
    }
    let may_have_flows = table.retired_vips.contains(&name.address)
        || old.vips.iter().chain(&table.config.vips).any(|vip| vip.address == name.address);
    let Some(removal) = VipRemoval::new(table, old, name, backends.into()).filter(|_| may_have_flows) else {
        return Ok(Default::default());
    };
    if removal.splits_a_vip(&table.config) {
        return Err(format!(
            "vip: {name} cannot lose a backend while an earlier change waits for a switch; see `ferry status`"
        ));
    }
    let ([_, new], record) = (removal.steps(old), Record::VipRemoved(removal));
    rollout::check_next_table(context.now, cluster, context.detector, || {
        let mut next = cluster.clone();
        next.apply(&record, context.unix_us);
        next.table
    })?;
    let mut records = vec![record];
    records.extend((new.vips != old.vips).then(|| configure::revised(context, old, &new, terms)));
    Ok((records, new.differences(old)))
}
