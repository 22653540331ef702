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

use super::failure::Failure;
use super::server::Asker;
use super::survey::{Turn, survey_in};

/// After this long without a try, what a search has seen is too old.
const KEPT_FOR: Duration = Duration::from_secs(5);

/// Each network's ports that are left, with the slots that are left for them. None stands for all.
type Left = VecDeque<(Arc<TakenPorts>, Option<BTreeSet<SlotId>>)>;

/// A request's key, and all the ports that it takes. The log has no such key yet, so nothing refuses it for other ports.
type Search = (Option<String>, Vec<TakenPorts>);

/// The searches that ran out of time.
#[derive(Default)]
pub struct Unfinished(Mutex<Vec<(Search, Instant, Left)>>);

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
    let mut left = asker.port_searches.take(&search).unwrap_or_else(whole);
    while let Some((ports, slots)) = left.pop_front_if(|_| !turn.is_over()) {
        let purpose = Purpose::List(ports.selector(), Survey::MAX_FINDINGS as u32);
        let found = survey_in(&turn, asker, purpose, Some(&ports), slots).await?;
        if let Some(harm) = ports.harm(found.flows.iter().map(|it| &it.flow)) {
            return Ok(Some(harm));
        }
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
    asker.port_searches.0.lock().push((search, Instant::now(), left));
    Err(Failure::Unfinished(error))
}

impl Unfinished {
    fn take(&self, search: &Search) -> Option<Left> {
        let mut all = self.0.lock();
        all.retain(|(_, since, _)| since.elapsed() < KEPT_FOR);
        all.extract_if(.., |(of, ..)| of == search).last().map(|(.., left)| left)
    }
}
