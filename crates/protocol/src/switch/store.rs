//! How much a switch may store for one worker, given what it stores for all.

use ferry_wire::config::Limits;

pub struct Store {
    /// By all links. It is counted afresh in each turn, and only rises in between.
    pub used_bytes: usize,
    link_bytes: usize,
    total_bytes: usize,
}

impl Store {
    pub fn new(limits: &Limits) -> Self {
        let [link_bytes, total_bytes] =
            [limits.switch_store, limits.switch_store_total].map(|limit| limit.as_u64() as usize);
        Self { used_bytes: 0, link_bytes, total_bytes }
    }

    /// The limit of a link that stores this much. It may take half of what the others leave, so however many
    /// workers are dead, there is room for those that live. Shared-memory switches call this a dynamic threshold.
    #[inline]
    pub fn limit(&self, own_bytes: usize) -> usize {
        self.link_bytes.min((self.total_bytes + own_bytes).saturating_sub(self.used_bytes) / 2)
    }
}
