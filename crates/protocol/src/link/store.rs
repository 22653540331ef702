//! How much a switch may store for one worker, given what it stores for all.

use std::ops::Range;
use std::time::Duration;

use ferry_wire::Time;
use ferry_wire::config::Limits;

/// By then the leader has cut a move that keeps aborting down to one slot,
const LENDS_AFTER: Duration = Duration::from_secs(1);
/// and its next try comes within this.
const NEXT_TRY: Duration = Duration::from_secs(10);

pub struct RetransmitBuffer {
    /// By all links. It is counted afresh in each turn, and only rises in between.
    pub used_bytes: usize,
    /// The limits in force, which may still be above those that are configured.
    link_bytes: usize,
    total_bytes: usize,
    configured: [usize; 2],
    /// From the first to the last of the holds that have lately had to end for a link's sake.
    pressed: Option<Range<Time>>,
}

impl RetransmitBuffer {
    pub fn new(limits: &Limits) -> Self {
        let mut store =
            Self { used_bytes: 0, link_bytes: 0, total_bytes: 0, configured: [0; 2], pressed: None };
        store.configure(limits);
        store.recount(0, 0);
        store
    }

    /// It takes effect from the next count.
    pub fn configure(&mut self, limits: &Limits) {
        self.configured =
            [limits.switch_store, limits.switch_store_total].map(|limit| limit.as_u64() as usize);
    }

    /// A slot cannot be split, and one that overfills its link in every hold would never move. So if holds keep
    /// having to end, links may for a while borrow from the room for all.
    pub fn follow_holds(&mut self, now: Time, is_pressed: bool) {
        self.pressed.take_if(|pressed| now - pressed.end > NEXT_TRY);
        if is_pressed {
            self.pressed.get_or_insert(now..now).end = now;
        }
    }

    /// A link calls for relief from a quarter of its limit on, and needs the rest while that comes. So a limit that
    /// has been lowered comes down only as far as leaves every link within that quarter.
    pub fn recount(&mut self, used_bytes: usize, fullest_link_bytes: usize) {
        let [link_bytes, total_bytes] = self.configured;
        let lends = self.pressed.as_ref().is_some_and(|pressed| pressed.end - pressed.start >= LENDS_AFTER);
        let link_bytes = if lends { link_bytes.max(total_bytes) } else { link_bytes };
        self.used_bytes = used_bytes;
        self.link_bytes = self.link_bytes.min(fullest_link_bytes * 4).max(link_bytes);
        self.total_bytes = self.total_bytes.min(used_bytes * 8).max(total_bytes);
    }

    /// The limit of a link that stores this much.
    #[inline]
    pub fn limit(&self, own_bytes: usize) -> usize {
        self.link_bytes.min(self.share(own_bytes))
    }

    /// A link may take half of what the others leave, so however many workers are dead, there is room for those that
    /// live. Shared-memory switches call this a dynamic threshold.
    #[inline]
    pub fn share(&self, own_bytes: usize) -> usize {
        (self.total_bytes + own_bytes).saturating_sub(self.used_bytes) / 2
    }
}
