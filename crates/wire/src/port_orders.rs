//! Whether a slot's successor has ports that no earlier owner's UDP can still be using.
//!
//! Each order of ports begins with an eighth that no owner of another order gives to UDP. But an order comes round again, and a
//! server may go on sending to a dead flow's port for any length of time. Only a later owner can tell that it has stopped.
//! So an owner reports when its slot is *clean*: nothing uses the first eighth of another order, and no backend sends for a
//! VIP that the table does not know it to have served. The next three successors can rely on that.

use serde::{Deserialize, Serialize};

use crate::SlotId;

/// A slot's successive owners hand out its ports in this many orders, by the count of its deaths. That count wraps to
/// this and not to zero, so a lower one means that no owner has had the order before.
pub const PORT_ORDERS: u8 = 4;

/// A slot that has fewer ports gives UDP all of them, and so is never clean.
pub const EIGHTHS: usize = 8;

/// In place of a count, for a slot whose log may be an old copy, and so lack any number of deaths.
const UNCOUNTED: u8 = PORT_ORDERS + 1;

/// How far each slot's count of deaths has risen since it was last clean, up to [`PORT_ORDERS`]. It is empty while all are clean.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct DeathsSinceClean(Vec<u8>);

impl DeathsSinceClean {
    /// For a log that may have been rewound. An owner that outlives that can still report its slot clean.
    pub(crate) fn uncounted(slots: usize) -> Self {
        Self(vec![UNCOUNTED; slots])
    }

    /// Whether the slot may have had owners that the log does not know of, and has had no successor since.
    pub(crate) fn is_uncounted(&self, slot: SlotId) -> bool {
        self.of(slot) == UNCOUNTED
    }

    /// For a tier in which any owner may have used any port.
    pub(crate) fn doubt_all(&mut self, slots: usize) {
        self.0.resize(slots, 0);
        self.0.iter_mut().for_each(|count| *count = PORT_ORDERS.max(*count));
    }

    pub fn are_all_clean(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&self, slot: SlotId) -> u8 {
        self.0.get(slot.index()).copied().unwrap_or(0)
    }

    pub(crate) fn add(&mut self, slot: SlotId, deaths: u8, slots: usize) {
        self.0.resize(slots, 0);
        if let Some(count) = self.0.get_mut(slot.index()) {
            *count = count.saturating_add(deaths).min(PORT_ORDERS);
        }
    }

    pub(crate) fn clear(&mut self, slots: &[SlotId]) {
        for slot in slots {
            self.0.get_mut(slot.index()).into_iter().for_each(|count| *count = 0);
        }
        if self.0.iter().all(|&count| count == 0) {
            self.0 = Vec::new();
        }
    }
}
