//! Decides the operator's word that a restored or refounded tier may serve.
//!
//! A backup may give a range to a customer who has since left, and a new tier's file may lack a backend that still answers
//! its clients. Once every copy is lost nothing shows that, and a survivor may itself be stale. So the tier always asks.

use std::collections::BTreeSet;

use ferry_wire::Config;
use ferry_wire::api::ChangeTerms;
use ferry_wire::confirmation::{Confirmation, FormerBackend, Question, Replacement, Review, Survivor, Take};
use ferry_wire::log::{Predecessor, Record};
use ferry_wire::tenant::DEFAULT_NAME;

use super::configure::revised;
use super::context::LeaderContext;
use super::takeover::Evidence;
use crate::coordinator::state::ClusterState;

/// As many as one node reports.
const MOST_FORMER_BACKENDS: usize = 4096;

const NOT_AWAITED: &str =
    "the tier does not wait for a confirmation; change its configuration with `ferry config`";
const CHOOSE: &str = "a surviving node has another configuration than the backup; `ferry confirm --dry-run` shows how they \
    differ. Choose with --survivor or --backup, or with `take` in the API";
const NO_SURVIVOR: &str = "no surviving node has been heard, so there is only the configuration that `ferry config` shows; \
    check it, and confirm without --survivor";

pub fn review(
    &LeaderContext { now, cluster, ref detector, .. }: &LeaderContext,
    evidence: &Evidence,
) -> Review {
    let survivors = &detector.survivors;
    let later =
        survivors.in_order().pop().map(|it| (it.node, it.table.identity, cluster.differences_of(&it.table)));
    let survivor = later.or(survivors.agreeing.map(|(node, identity)| (node, identity, Vec::new())));
    let is_awaited = survivors.await_confirmation(cluster);
    let question = if cluster.restored.is_some() { Question::Restored } else { Question::Refounded };
    Review {
        is_awaited,
        question: is_awaited.then_some(question),
        unheard: Vec::new(),
        sending: survivors.awaited(cluster).map(|node| node.to_string()),
        further_steps: cluster.takeover.iter().flat_map(|it| it.moved_switches(&cluster.table)).collect(),
        is_listening: is_awaited && evidence.is_listening(now),
        survivor: survivor.filter(|_| is_awaited).map(|(node, identity, differences)| Survivor {
            node: node.to_string(),
            identity,
            differences,
        }),
    }
}

/// The records that confirm the tier's configuration. There are none if it does not wait for that.
pub fn decide(context: &LeaderContext, confirmation: &Confirmation) -> Result<Vec<Record>, String> {
    let (cluster, survivors) = (context.cluster, &context.detector.survivors);
    let Confirmation { take, former_backends, author, .. } = confirmation;
    if !survivors.await_confirmation(cluster) {
        let asks_for_nothing = *take != Some(Take::Survivor) && former_backends.is_empty();
        return if asks_for_nothing { Ok(Vec::new()) } else { Err(NOT_AWAITED.into()) };
    }
    if let Some(node) = survivors.awaited(cluster) {
        return Err(format!(
            "{node} has outlived the lost log, and its configuration has yet to arrive; try again once `ferry confirm \
             --dry-run` shows it, or do without it with --backup"
        ));
    }
    let (old, later) = (cluster.config(), survivors.in_order());
    let mut wanted = match (take, later.last()) {
        (Some(Take::Survivor), Some(newest)) => cluster.config_of(&newest.table),
        (Some(Take::Survivor), None) if survivors.agreeing.is_none() => return Err(NO_SURVIVOR.into()),
        (None, Some(newest)) if !cluster.differences_of(&newest.table).is_empty() => {
            return Err(CHOOSE.into());
        }
        _ => old.clone(),
    };
    // Servers may still be sending to any address that the lost tier had, and the first owners must see that.
    later.iter().for_each(|it| wanted.add_as_retired(&it.table.config.public));
    let replacement = Replacement::between(old, &wanted);
    if replacement.is_some() {
        check(cluster, &wanted)?;
    }
    let backend_ports = named_ports(former_backends, &wanted)?;

    let terms = ChangeTerms { author: author.clone(), ..ChangeTerms::default() };
    let mut entry = revised(context, old, &wanted, &terms);
    if let Record::Revised(change) = &mut entry {
        let which = if *take == Some(Take::Survivor) { "the newest survivor's" } else { "the" };
        change.differences.insert(0, format!("confirmed {which} configuration"));
    }
    let seen = later.iter().map(|it| (it.table.identity.history, it.table.configured)).collect();
    let mut records = vec![Record::Confirmed { seen, replacement }, entry];
    if !backend_ports.is_empty() {
        records.push(Record::Preceded(Predecessor { backend_ports, ..Predecessor::default() }));
    }
    Ok(records)
}

/// No flow is open yet, so the rules for changing a live tier do not apply.
fn check(cluster: &ClusterState, wanted: &Config) -> Result<(), String> {
    let checked = wanted.validate().and(wanted.validate_format(cluster.table.format));
    checked.map_err(|error| format!("that configuration cannot be taken as it is: {error}"))
}

fn named_ports(
    backends: &[FormerBackend],
    config: &Config,
) -> Result<BTreeSet<(Option<String>, std::net::SocketAddr)>, String> {
    if backends.len() > MOST_FORMER_BACKENDS {
        return Err(format!("name at most {MOST_FORMER_BACKENDS} former backends"));
    }
    let named = backends.iter().map(|FormerBackend { tenant, address }| {
        let name = tenant.as_deref().unwrap_or(DEFAULT_NAME);
        if name != DEFAULT_NAME && config.tenants.get(name).is_none() {
            return Err(format!("former backend {address}: there is no tenant {name:?}; add it first"));
        }
        let host = address.ip().to_canonical();
        if address.port() == 0 || host.is_unspecified() || host.is_multicast() {
            return Err(format!("former backend {address}: give one host, and the port at which it served"));
        }
        Ok((Some(name.into()), (host, address.port()).into()))
    });
    named.collect()
}
