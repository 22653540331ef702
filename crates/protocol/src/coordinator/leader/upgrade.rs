//! Raising the active format. Every member of the table speaks the active format: the leader raises it only when they
//! all speak the next, and lets no node join that does not speak it.

use ferry_wire::NodeId;
use ferry_wire::format::{NodeFormats, Upgrade};
use ferry_wire::log::Record;
use ferry_wire::table::Member;

use super::context::LeaderContext;

/// The formats of the switches and the instances. The API adds those of the coordinators.
pub fn progress(context: &LeaderContext) -> Upgrade {
    let table = &context.cluster.table;
    let formats = |(node, member): (&NodeId, &Member)| {
        let formats = Some(context.detector.formats(*node, member, context.cluster));
        let node = match node {
            NodeId::Worker(worker) => format!("instance {}", worker.instance()),
            other => other.to_string(),
        };
        NodeFormats { node, formats }
    };
    let mut nodes: Vec<_> = table.members.iter().map(formats).collect();
    nodes.dedup();
    Upgrade { active: table.format, nodes }
}

/// The record that makes `format` the active one, unless it is already.
pub fn finalize(context: &LeaderContext, format: u8) -> Result<Vec<Record>, String> {
    let table = &context.cluster.table;
    if format == table.format {
        return Ok(Vec::new());
    }
    if format < table.format {
        return Err(format!("the tier has format {}, and cannot go back to {format}", table.format));
    }
    let mut upgrade = progress(context);
    upgrade.nodes.push(NodeFormats { node: "the leader".into(), formats: Some(ferry_wire::FORMATS) });
    upgrade.check(format)?;
    let limits = table.config.limits.validate_store_total();
    limits.map_err(|error| format!("{error}; raise it with `ferry config`, and finalize again"))?;
    // It may have been rolled back, and have recovered from its disk where only the workers hear it.
    let timing = context.cluster.timing();
    if let Some((id, _)) =
        table.switches().find(|&(id, _)| context.detector.may_have_restarted(context.now, id, &timing))
    {
        return Err(format!(
            "the leader does not hear switch {id}, so it cannot tell which build that runs; try again once it is back, \
             or `ferry forget {id}` if it has surely stopped"
        ));
    }
    Ok(vec![Record::Finalized { format }])
}
