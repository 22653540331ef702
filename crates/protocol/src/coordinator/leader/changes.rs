//! Turns an operator's request for a change into records, or refuses it.

use ferry_wire::api::Request;
use ferry_wire::fenced::FencedNews;
use ferry_wire::log::{Record, Verdict};
use ferry_wire::witness::Memory;
use ferry_wire::{InstanceId, NodeId, SwitchId};

use super::admission::begin;
use super::context::LeaderContext;
use super::{configure, upgrade, vip_edits};
use crate::coordinator::state::ClusterState;

/// The records that carry out a change, if it needs any, or else why it is refused.
type Decision = Result<Vec<Record>, String>;

/// The log keeps a thousand refusals in every snapshot, and some quote what was asked for.
const MAX_REASON_BYTES: usize = 4096;

/// Decides a request for a change, and adds its records to a batch. For a VIP it also gives the differences.
pub fn decide(
    context: &LeaderContext,
    memory_of: impl Fn(SwitchId) -> Option<Memory>,
    request: &Request,
    records: &mut Vec<Record>,
) -> (Verdict, Vec<String>) {
    let (cluster, mut differences) = (context.cluster, Vec::new());
    let note_differences = |(records, lines)| {
        differences = lines;
        records
    };
    let decision = match request {
        Request::Init { .. } => Err(format!("the log already holds {}", cluster.table.identity)),
        Request::Begin { goal, force, key } => begin(context, goal, *force, key.clone()),
        Request::Finalize { format, .. } => upgrade::finalize(context, *format),
        Request::Cancel { .. } => cancel(cluster),
        Request::Configure { config, terms, .. } => configure::decide(context, config, terms),
        Request::SetTenant { edit, terms, .. } => {
            edit.applied_to(cluster.config()).and_then(|config| configure::decide(context, &config, terms))
        }
        Request::EditVip { name, edit, terms, .. } => {
            vip_edits::edit(context, **name, edit, terms).map(note_differences)
        }
        Request::RemoveVip { name, backends, all, author, .. } => {
            vip_edits::remove(context, *name, backends, *all, author.clone()).map(note_differences)
        }
        &Request::Kill { outcome: Some(killed), .. } => {
            return (Verdict::Killed(killed), Vec::new());
        }
        Request::Confirm { confirmation, .. } => super::confirmation::decide(context, confirmation),
        Request::Forget { switch, .. } => {
            forget(context, *switch, matches!(memory_of(*switch), Some(Memory::Blank(_))))
        }
        Request::ForgetInstance { instance, .. } => forget_instance(cluster, *instance),
        _ => unreachable!("what changes nothing has been answered"),
    };
    let verdict = match decision.as_deref() {
        Ok([Record::Began { .. }, ..]) => Verdict::Operation(cluster.last_operation() + 1),
        Ok([Record::Cancelled]) => Verdict::Operation(cluster.last_operation()),
        Ok([]) => Verdict::Needless,
        Ok(_) => Verdict::Done,
        Err(reason) => Verdict::Refused(reason[..reason.floor_char_boundary(MAX_REASON_BYTES)].into()),
    };
    records.extend(decision.unwrap_or_default());
    (verdict, differences)
}

fn cancel(cluster: &ClusterState) -> Decision {
    cluster.running().ok_or("no operation is running")?;
    Ok(vec![Record::Cancelled])
}

/// A process that has since joined under its id is not the one that is meant.
fn forget_instance(cluster: &ClusterState, instance: InstanceId) -> Decision {
    if cluster.table.may_wake_beside_a_member(instance) {
        return Err(format!(
            "instance {instance} is running, and its failed worker may wake; stop it, and then try again"
        ));
    }
    let may_wake = cluster.table.instances_that_may_wake().contains(&instance);
    let mut records = Vec::from_iter(may_wake.then_some(Record::FencedNews(FencedNews::Stopped(instance))));
    if !cluster.table.workers().any(|(owner, _)| owner.worker.instance() == instance) {
        records.extend(cluster.forget_failures(instance));
    } else if !may_wake {
        return Err(format!(
            "instance {instance} is a member; if it is dead, try again once it has failed over"
        ));
    }
    Ok(records)
}

/// Ends a takeover's wait for the switch, and takes it out of the table. One that died as it joined needs both.
/// One that runs may be forgotten only if it has restarted and `has_lost_its_disk`, with all that it had promised.
fn forget(context: &LeaderContext, switch: SwitchId, has_lost_its_disk: bool) -> Decision {
    let LeaderContext { now, cluster, ref detector, .. } = *context;
    let (node, mut records) = (NodeId::Switch(switch), Vec::new());
    let is_awaited = detector.awaited_switches(cluster).contains(&switch);
    let last = cluster.last_switch.0.max(cluster.table.config.switches - 1);
    if is_awaited {
        if detector.foreign.confirmed().any(|(foreign, ..)| foreign == node) {
            return Err(format!("{node} is running in another history, or was a moment ago; stop it first"));
        }
        records.push(Record::Stopped { switch });
    } else if switch.0 > last {
        return Err(format!("there is no switch {switch}; this tier's are numbered from 0 to {last}"));
    }
    if cluster.table.members.contains_key(&node) {
        // If it has spoken here and is awaited all the same, the operator means the one at its old address.
        let has_moved = is_awaited && detector.has_heard(node, cluster);
        let timing = cluster.timing();
        if !detector.is_running(now, node, &timing)
            || has_lost_its_disk && !detector.is_reachable(now, node, &timing)
        {
            records.push(Record::Forgot { switch });
        } else if !has_moved {
            return Err(format!("{node} is running, or was a moment ago; stop it, and then try again"));
        }
    }
    Ok(records)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ferry_wire::log::{Head, Predecessor};
    use ferry_wire::message::News;
    use ferry_wire::table::Applicant;
    use ferry_wire::{ConfigFile, Peer, Time};

    use super::*;
    use crate::coordinator::detector::FailureDetector;

    #[test]
    fn a_switch_that_runs_at_a_new_address_stays_listed_when_its_old_one_is_forgotten() {
        let (switch, formats) = (SwitchId(0), ferry_flows::FORMATS);
        let node = NodeId::Switch(switch);
        let joined = |port| {
            let address = ([10, 0, 0, 1], port).into();
            Record::Joined {
                node,
                applicant: Applicant { nonce: 0, process: 0, address, threads: 1, formats },
            }
        };
        let mut backup = ClusterState::new(0, ConfigFile::default().resolve([1, 2]).unwrap());
        backup.apply(&joined(1), 0);
        let (mut cluster, mut detector) =
            (backup.restore(1, &Predecessor::default(), 0), FailureDetector::default());
        cluster.apply(&joined(2), 0);
        let news = News::Switch {
            formats: None,
            is_disk_stalled: false,
            version: cluster.table.version,
            digest: cluster.table.digest,
            awaited: Vec::new(),
            silent: vec![],
            fences: vec![],
            departure: None,
            saved: 0,
            life: Default::default(),
        };
        let from = Peer { node, incarnation: cluster.table.members[&node].incarnation };
        detector.handle_news(Time::ZERO, from, &news, &cluster);
        let mut after = |silence| {
            let (now, head, cluster, detector) =
                (Time::ZERO + silence, Head::default(), &cluster, &mut detector);
            let (events, responses) = (&mut Vec::new(), &mut Vec::new());
            forget(
                &LeaderContext { now, unix_us: 0, head, cluster, detector, events, responses },
                switch,
                false,
            )
        };
        assert_eq!(after(Duration::ZERO), Ok(vec![Record::Stopped { switch }]));
        assert_eq!(
            after(cluster.timing().lease),
            Ok(vec![Record::Stopped { switch }, Record::Forgot { switch }])
        );
    }
}
