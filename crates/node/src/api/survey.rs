//! Finding, listing and killing flows, and auditing: all walk through live slots, by way of their owners.
//!
//! Workers answer at different times, so a slot on the move may seem to have two owners, or none.
//! A survey therefore reads the log before and after, and speaks only of the slots that stood still.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::http::StatusCode;
use ferry_protocol::receipts::KILL_BEGUN;
use ferry_wire::api::{Killed, Request, Response};
use ferry_wire::config::TakenPorts;
use ferry_wire::selector::Selector;
use ferry_wire::survey::{Answer, Conflict, FlowState, FoundFlow, Purpose, Query, Sight, Survey};
use ferry_wire::table::Version;
use ferry_wire::view::SlotMap;
use ferry_wire::{NodeId, Owner, SlotId};
use tokio::sync::MutexGuard;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use super::asker::Asker;
use super::failure::{Failure, NotLeading};
use super::handler::ask;

/// After this a survey says what is left. With its last queries, it stays within a client's patience.
const SURVEY_TIME: Duration = Duration::from_millis(1200);
const QUERY_TIMEOUT: Duration = Duration::from_millis(300);

/// What each worker that answered takes for its own, and the version of its table.
type Claims = BTreeMap<Owner, (Version, BTreeSet<SlotId>)>;

/// What one slot's walk came to.
#[derive(Default)]
struct Walked {
    /// Whether it got to the slot's end.
    is_whole: bool,
    records: u64,
    findings: Survey,
}

/// Surveys the slots that are listed, or else all.
pub async fn survey(
    asker: &Asker,
    purpose: Purpose,
    slots: Option<BTreeSet<SlotId>>,
) -> Result<Survey, Failure> {
    survey_in(&Turn::wait(asker).await, asker, purpose, None, slots).await
}

/// Ends the selected flows, unless a request with this key has begun. Then it gives that one's answer, without the
/// flows' details. If that was cut short or left any slot unseen, it calls them all unseen.
///
/// The key is looked up and noted within the turn. So a second copy of the request cannot pass the first, and a leader that was
/// frozen in between is past its deadline, and ends nothing.
pub async fn kill_once(
    asker: &Asker,
    select: Selector,
    slots: Option<BTreeSet<SlotId>>,
    key: Option<String>,
) -> Result<Survey, Failure> {
    let request =
        |outcome| Request::Kill { select: select.into(), slots: slots.clone(), outcome, key: key.clone() };
    let mut turn = Turn::wait(asker).await;
    if let Some(Killed { flows: matched, is_complete }) = ask!(asker, request(None) => Killed)? {
        let slots = listed(&asker.slot_map().await?, slots.as_ref());
        return Ok(match is_complete {
            true => Survey { matched, slots_seen: slots.len() as u32, ..Survey::default() },
            false => Survey { matched, unseen: slots, ..Survey::default() },
        });
    }
    turn.renew();
    // The leader may die before it can note the outcome.
    ask!(asker, request(Some(KILL_BEGUN)) => Killed)?;
    turn.renew();
    let survey = survey_in(&turn, asker, Purpose::Kill(select), None, slots.clone()).await?;
    let outcome = Killed { flows: survey.matched, is_complete: survey.unseen.is_empty() };
    ask!(asker, request(Some(outcome)) => Killed).map(|_| survey)
}

/// The right to question the workers, until a deadline.
pub struct Turn<'a> {
    /// None if other surveys took all the time.
    guard: Option<MutexGuard<'a, ()>>,
    deadline: Instant,
}

impl<'a> Turn<'a> {
    pub async fn wait(asker: &'a Asker) -> Self {
        let deadline = Instant::now() + SURVEY_TIME;
        Self { guard: timeout_at(deadline, asker.turn().lock()).await.ok(), deadline }
    }

    /// Starts the time afresh, so that a wait for the log takes none from the walk. A turn that is over stays so.
    fn renew(&mut self) {
        let now = Instant::now();
        if now < self.deadline {
            self.deadline = now + SURVEY_TIME;
        }
    }

    pub fn is_over(&self) -> bool {
        Instant::now() >= self.deadline
    }
}

fn listed(map: &SlotMap, slots: Option<&BTreeSet<SlotId>>) -> Vec<SlotId> {
    (0..map.slots.len() as u32).map(SlotId).filter(|slot| slots.is_none_or(|it| it.contains(slot))).collect()
}

/// A [`survey`] in a turn that has been taken. It finds `only` the flows that have one of these ports.
pub async fn survey_in(
    turn: &Turn<'_>,
    asker: &Asker,
    purpose: Purpose,
    only: Option<&Arc<TakenPorts>>,
    slots: Option<BTreeSet<SlotId>>,
) -> Result<Survey, Failure> {
    let before = asker.slot_map().await?;
    let slots = listed(&before, slots.as_ref());
    if turn.guard.is_none() {
        return Ok(Survey { unseen: slots, ..Survey::default() });
    }

    let claims = gather_claims(asker, &before.workers).await;
    let mut walks = walk_all(asker, &before, &slots, purpose, only, turn.deadline).await;
    let after = asker.slot_map().await?;

    let silent =
        after.workers.iter().filter(|worker| before.workers.contains(worker) && !claims.contains_key(worker));
    let mut survey = Survey { silent: silent.copied().collect(), ..Survey::default() };
    let auditing = purpose == Purpose::CheckPorts;
    survey.foreign.extend(after.foreign.iter().filter(|_| auditing).cloned());
    for slot in slots {
        // What was killed stays so, even if the slot has to be gone through again.
        if let (Purpose::Kill(_), Some(Walked { findings, .. })) = (purpose, walks.get_mut(&slot)) {
            survey.matched += std::mem::take(&mut findings.matched);
            survey.add_findings(purpose, findings.flows.drain(..), []);
        }
        let Some(owner) = steady_owner(slot, &before, &after) else {
            survey.unseen.push(slot);
            continue;
        };
        let disputes = if auditing { disputes(slot, owner, &claims, &before, &after) } else { Vec::new() };
        let is_unserved = disputes.contains(&Conflict::Unserved { slot, owner });
        survey.add_findings(purpose, [], disputes);
        // A silent worker could be a second owner of any slot.
        let walked = walks.remove(&slot).filter(|it| it.is_whole).or(is_unserved.then(Walked::default));
        match walked.filter(|_| !auditing || survey.silent.is_empty()) {
            Some(Walked { records, findings, .. }) => {
                survey.slots_seen += 1;
                survey.records_seen += records;
                survey.matched += findings.matched;
                survey.add_findings(purpose, findings.flows, findings.conflicts);
            }
            None => survey.unseen.push(slot),
        }
    }
    Ok(survey)
}

/// The owner of a slot that no move can have released between the two readings: a release leaves
/// its move open until the epoch rises, or its source is fenced.
fn steady_owner(slot: SlotId, before: &SlotMap, after: &SlotMap) -> Option<Owner> {
    let (before, after) = (before.slots.get(slot.index())?, after.slots.get(slot.index())?);
    after.owner.filter(|_| before == after && after.moving_to.is_none())
}

/// Where the workers and the log disagree about a steady slot.
fn disputes(slot: SlotId, owner: Owner, claims: &Claims, before: &SlotMap, after: &SlotMap) -> Vec<Conflict> {
    let dispute = |(&claimant, (version, slots)): (&Owner, &(Version, BTreeSet<_>))| {
        match (claimant == owner, slots.contains(&slot)) {
            // An owner may only be late to hear of its slot. A worker that has since been fenced serves nothing.
            (true, false) if *version >= before.version => Some(Conflict::Unserved { slot, owner }),
            (false, true) if after.workers.contains(&claimant) => {
                Some(Conflict::SecondOwner { slot, owner, claimant })
            }
            _ => None,
        }
    };
    claims.iter().filter_map(dispute).collect()
}

async fn gather_claims(asker: &Asker, workers: &[Owner]) -> Claims {
    let ask = |&worker| {
        let asker = asker.clone();
        async move {
            let Answer { version, sight, .. } = query(&asker, worker, Query::Claims).await?;
            let Sight::Claims(slots) = sight else { return None };
            Some((worker, (version, slots.into_iter().collect())))
        }
    };
    workers.iter().map(ask).collect::<JoinSet<_>>().join_all().await.into_iter().flatten().collect()
}

/// All workers at once, each through its slots in turn.
async fn walk_all(
    asker: &Asker,
    map: &SlotMap,
    slots: &[SlotId],
    purpose: Purpose,
    only: Option<&Arc<TakenPorts>>,
    deadline: Instant,
) -> BTreeMap<SlotId, Walked> {
    let mut shares = BTreeMap::<Owner, Vec<SlotId>>::new();
    for (owner, slot) in slots.iter().filter_map(|&slot| Some((steady_owner(slot, map, map)?, slot))) {
        shares.entry(owner).or_default().push(slot);
    }
    // Once a listing has enough, the workers only count.
    let room = Arc::new(AtomicU32::new(purpose.most_flows() as u32));
    let walk_share = |(owner, slots): (Owner, Vec<SlotId>)| {
        let (asker, room, only) = (asker.clone(), room.clone(), only.cloned());
        async move {
            let (mut walks, mut findings) = (Vec::new(), 0);
            for slot in slots {
                let purpose = match purpose {
                    Purpose::List(selector, _) => Purpose::List(selector, room.load(Relaxed)),
                    other => other,
                };
                let walked = walk(&asker, owner, slot, purpose, only.as_ref(), deadline).await;
                let found = walked.findings.flows.len();
                room.fetch_update(Relaxed, Relaxed, |room| Some(room.saturating_sub(found as u32))).ok();
                findings += found + walked.findings.conflicts.len();
                walks.push((slot, walked));
                if Instant::now() >= deadline || findings >= Survey::MAX_FINDINGS && !purpose.is_exhaustive()
                {
                    break;
                }
            }
            walks
        }
    };
    shares
        .into_iter()
        .map(walk_share)
        .collect::<JoinSet<_>>()
        .join_all()
        .await
        .into_iter()
        .flatten()
        .collect()
}

async fn walk(
    asker: &Asker,
    owner: Owner,
    slot: SlotId,
    purpose: Purpose,
    only: Option<&Arc<TakenPorts>>,
    deadline: Instant,
) -> Walked {
    let (mut walked, mut next) = (Walked::default(), Some(0));
    while let Some(from) = next
        && Instant::now() < deadline
        && let Some(Answer { sight: Sight::Walked(step), .. }) =
            query(asker, owner, Query::Walk { slot, from, purpose, only: only.cloned() }).await
    {
        let is_wanted =
            |it: &FlowState| only.is_none_or(|ports| ports.used_by(&it.ends, it.balanced).is_some());
        let flows = step.flows.into_iter().filter(is_wanted).map(|flow| FoundFlow { owner, slot, flow });
        walked.findings.add_findings(purpose, flows, step.conflicts);
        walked.findings.matched += u64::from(step.matched);
        walked.records += u64::from(step.records);
        next = step.next;
    }
    Walked { is_whole: next.is_none(), ..walked }
}

async fn query(asker: &Asker, of: Owner, query: Query) -> Option<Answer> {
    match timeout(QUERY_TIMEOUT, asker.ask(Request::Query(NodeId::Worker(of.worker), query.into()))).await {
        Ok(Response::Answer(answer)) if answer.incarnation == of.incarnation => Some(answer),
        _ => None,
    }
}
