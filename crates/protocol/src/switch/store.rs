//! How much a switch may store for one worker, given what it stores for all.

use ferry_wire::Time;
use ferry_wire::config::Limits;

use crate::pace::STALL;

pub struct Store {
    /// By all links. It is counted afresh in each turn, and only rises in between.
    pub used_bytes: usize,
    link_bytes: usize,
    total_bytes: usize,
    /// The former `link_bytes`, which still admits packets until then. A hold may have stored more than the new one
    /// allows, and needs the time to abort.
    former: (usize, Time),
}

impl Store {
    pub fn new(limits: &Limits) -> Self {
        let [link_bytes, total_bytes] =
            [limits.switch_store, limits.switch_store_total].map(|limit| limit.as_u64() as usize);
        Self { used_bytes: 0, link_bytes, total_bytes, former: (0, Time::ZERO) }
    }

    pub fn configure(&mut self, now: Time, limits: &Limits) {
        *self = Self { former: (self.link_bytes, now + STALL), ..Self::new(limits) };
    }

    #[inline]
    pub fn has_room(&self, now: Time, own_bytes: usize) -> bool {
        own_bytes < self.limit(own_bytes)
            || now < self.former.1 && own_bytes < self.share(own_bytes).min(self.former.0)
    }

    /// The limit of a link that stores this much. It may take half of what the others leave, so however many
    /// workers are dead, there is room for those that live. Shared-memory switches call this a dynamic threshold.
    #[inline]
    pub fn limit(&self, own_bytes: usize) -> usize {
        self.link_bytes.min(self.share(own_bytes))
    }

    #[inline]
    fn share(&self, own_bytes: usize) -> usize {
        (self.total_bytes + own_bytes).saturating_sub(self.used_bytes) / 2
    }
}
