//! Looks for open flows on the ports that a change of VIPs would take from the NAT. Only the workers know of those.
//!
//! A slot that is moving, or whose owner does not answer, may have such a flow. So the search is not over until it has seen
//! every slot that has an owner. If that takes longer than a request may, it goes on when the request is sent again.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use ferry_wire::SlotId;
use ferry_wire::config::TakenPorts;
use ferry_wire::survey::{Purpose, Survey};
use parking_lot::Mutex;
use tokio::time::{Duration, Instant};

use super::asker::Asker;
use super::failure::{Failure, Problem};
use super::survey::{Turn, survey_in};

/// After this long without a try, what a search has seen is too old.
const KEPT_FOR: Duration = Duration::from_secs(5);

#[derive(Clone)]
struct Progress {
    /// Each network's ports that are left, with the slots that are left for them. None stands for all.
    left: VecDeque<(Arc<TakenPorts>, Option<BTreeSet<SlotId>>)>,
    slots_searched: u64,
}

/// A request's key, and all the ports that it takes. The log has no such key yet, so nothing refuses it for other ports.
type Search = (Option<String>, Vec<TakenPorts>);

/// The searches that ran out of time. Each stays here during its next try, which its client may hang up on.
#[derive(Default)]
pub struct Unfinished(Mutex<Vec<(Search, Instant, Progress)>>);

/// A line for the first of these ports that a flow has, if any has one.
pub async fn harm(
    asker: &Asker,
    ports: Vec<TakenPorts>,
    key: &Option<String>,
) -> Result<Option<String>, Failure> {
    if ports.is_empty() {
        return Ok(None);
    }
    let turn = Turn::wait(asker).await;
    let search = (key.clone(), ports);
    let whole = || search.1.iter().map(|it| (it.clone().into(), None)).collect();
    let Progress { mut left, mut slots_searched } =
        asker.port_searches.resume(&search).unwrap_or_else(|| Progress { left: whole(), slots_searched: 0 });
    while let Some((ports, slots)) = left.pop_front_if(|_| !turn.is_over()) {
        let purpose = Purpose::List(ports.selector(), Survey::MAX_FINDINGS as u32);
        let found = survey_in(&turn, asker, purpose, Some(&ports), slots).await?;
        if let Some(harm) = ports.harm(found.flows.iter().map(|it| &it.flow)) {
            return Ok(Some(harm));
        }
        slots_searched += u64::from(found.slots_seen);
        if !found.unseen.is_empty() {
            let unseen = &asker.slot_map().await?.served() & &found.unseen.into_iter().collect();
            if !unseen.is_empty() {
                left.push_front((ports, Some(unseen)));
            }
        }
    }
    let Some((ports, _)) = left.front() else { return Ok(None) };
    let error = format!(
        "not every slot could be searched for a flow that has {ports}, so nothing was changed; ask again, or give --force"
    );
    asker.port_searches.keep(search, Progress { left, slots_searched });
    Err(Failure::Unfinished(Problem { error, slots_searched }))
}

impl Unfinished {
    fn keep(&self, search: Search, progress: Progress) {
        let mut all = self.0.lock();
        all.retain(|(of, ..)| *of != search);
        all.push((search, Instant::now(), progress));
    }

    fn resume(&self, search: &Search) -> Option<Progress> {
        let mut all = self.0.lock();
        all.retain(|(_, tried_at, _)| tried_at.elapsed() < KEPT_FOR);
        let (_, tried_at, progress) = all.iter_mut().find(|(of, ..)| of == search)?;
        *tried_at = Instant::now();
        Some(progress.clone())
    }
}
