//! How the ports of a [folded](ferry_wire::tenant::Home) address are striped over its home slots.

use std::ops::Range;

use ferry_wire::SlotId;
use ferry_wire::config::{PORTS_PER_ADDRESS, PublicAddress};
use ferry_wire::tenant::Home;

/// A slot numbers the ports of folded addresses from here, which is beyond those of any pool. So the others keep their numbers.
pub const FIRST_NUMBER: usize = 1 << 30;

#[derive(Clone, Copy, Debug)]
pub struct Folded {
    home: Home,
    tier_slots: u32,
    /// In each of its slots. It is a multiple of eight, and past those of every earlier address that is at home in any of them.
    first_number: usize,
}

impl Folded {
    /// One for each position in the pool, or none at all if no address is folded.
    pub fn all(addresses: &[PublicAddress], tier_slots: u32) -> Vec<Option<Self>> {
        if addresses.iter().all(|it| it.home.is_none()) {
            return Vec::new();
        }
        let mut next = vec![FIRST_NUMBER; tier_slots as usize];
        let number = |address: &PublicAddress| {
            let home = address.home?;
            let first_number = home.slots(tier_slots).map(|slot| next[slot.index()]).max()?;
            let ports = PORTS_PER_ADDRESS.div_ceil(home.count(tier_slots)).next_multiple_of(8);
            home.slots(tier_slots).for_each(|slot| next[slot.index()] = first_number + ports as usize);
            Some(Self { home, tier_slots, first_number })
        };
        addresses.iter().map(number).collect()
    }

    /// The slot of the address's `nth` port, and that port's number there.
    #[inline(never)]
    pub fn locate(&self, nth: u32) -> (SlotId, usize) {
        (self.home.slot(nth, self.tier_slots), self.first_number + (nth / self.count()) as usize)
    }

    pub fn numbers(&self, slot: SlotId) -> Range<usize> {
        let index = self.home.index_of(slot, self.tier_slots);
        let ports = index.map_or(0, |index| (PORTS_PER_ADDRESS - index).div_ceil(self.count()));
        self.first_number..self.first_number + ports as usize
    }

    /// Which of the address's ports has one of those numbers.
    pub fn nth_port(&self, slot: SlotId, number: usize) -> u32 {
        let index = self.home.index_of(slot, self.tier_slots).expect("no other slot has any");
        (number - self.first_number) as u32 * self.count() + index
    }

    fn count(&self) -> u32 {
        self.home.count(self.tier_slots)
    }
}

/// A small number for a slot's port, which none of its other ports has.
pub fn compact(number: usize) -> usize {
    number.checked_sub(FIRST_NUMBER).map_or(2 * number, |folded| 2 * folded + 1)
}
