//! x
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferry_wire::log::Move;
use ferry_wire::{Epoch, Owner, Time};

use super::loads::Loads;
use crate::x::x;

pub struct Backlogs {
    sources: BTreeSet<Owner>,
    clear_at: BTreeMap<Owner, Time>,
    granted: BTreeMap<Owner, (Epoch, Duration)>,
}

impl Backlogs {
    pub fn new(sources: impl Iterator<Item = Owner>, loads: &Loads) -> Self {
        Self { sources: sources.filter(|&it| loads.of_worker(it) >= 1.0).collect(), clear_at: BTreeMap::new(), granted: BTreeMap::new() }
    }

    pub fn most_busy(&self, source: Owner) -> f64 {
        if self.sources.contains(&source) && x("BUSY") > 0 { f64::from(x("BUSY")) / 1000.0 } else { super::MOVE_BUSY }
    }

    pub fn take_turn(&mut self, now: Time, of: &Move, loads: &Loads) -> bool {
        if !self.sources.contains(&of.source) || x("PACE") == 0 || loads.is_full(of.destination) {
            return true;
        }
        if self.clear_at.get(&of.destination).is_some_and(|&at| now < at) || self.granted.contains_key(&of.destination) {
            return false;
        }
        let spare = (1.0 - loads.of_worker(of.destination)).max(0.25);
        let rest = Duration::from_millis(x("PACE").into()).mul_f64(loads.of_slots(&of.slots) / spare);
        self.clear_at.insert(of.destination, now + rest);
        if x("ONE") > 0 {
            self.granted.insert(of.destination, (of.epoch, rest));
        }
        if x("TRACE") > 0 {
            eprintln!("G {} {:?} {:?}->{:?} slots {} b {:.3} spare {spare:.2} rest {rest:?}", now.as_nanos() / 1000, of.epoch, of.source.worker, of.destination.worker, of.slots.len(), loads.of_slots(&of.slots));
        }
        true
    }

    pub fn close(&mut self, now: Time, epoch: Epoch) {
        if x("TRACE") > 0 {
            eprintln!("F {} {epoch:?}", now.as_nanos() / 1000);
        }
        for (to, (_, rest)) in self.granted.extract_if(.., |_, it| it.0 == epoch) {
            if x("ONE") > 1 {
                self.clear_at.insert(to, now + rest.saturating_sub(Duration::from_millis(3)));
            }
        }
    }

    pub fn wake_at(&self, now: Time) -> Time {
        self.clear_at.values().copied().filter(|&at| at > now).min().unwrap_or(Time::NEVER)
    }
}
