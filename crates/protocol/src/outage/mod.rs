//! Tells a network outage from the death of a few hosts, so that a short outage ends no connection.
//!
//! To its peers, a host behind a broken link looks just like a dead one. What differs is how many fall silent together.
//! The switches and the coordinators each take a [`Census`] of the instances that they hear. When it shows an outage, a
//! switch asks the leader to wait for the workers that it lost then ([`Missing`]). The leader's part is in
//! `coordinator/detector/fences.rs`.
//!
//! All of this only delays a fence, and a fence is safe at any time. So no promise about ownership depends on it.
//!
//! # Timers
//! | timer | default | runs | effect |
//! | --- | --- | --- | --- |
//! | [`LONGEST_HOLD_LEASES`] | 30 s | for each missing worker, while the switch hears some other worker | The switch stops waiting for it. |
//! | [`GRACE_LEASES`] | 10 s | from the end of the outage, or from the last return of a missing worker | The switch stops waiting for the rest. |
//!
//! # Invariants
//! - A missing worker is listed in the table, and has been silent at every review since the outage.
//! - No worker is waited for longer than [`LONGEST_HOLD_LEASES`] while another is heard, however often outages recur.

mod missing;

use std::collections::BTreeMap;

use ferry_wire::{InstanceId, Owner};

pub use self::missing::Missing;

/// If most instances really are dead, their slots go to the survivors after this.
const LONGEST_HOLD_LEASES: u32 = 15;
/// Links do not all come back at once.
const GRACE_LEASES: u32 = 5;
/// So many instances may share a rack, however small the tier.
const RACK_INSTANCES: usize = 2;

/// One worker, as a switch or a coordinator sees it.
#[derive(Clone, Copy)]
pub struct Sighting {
    pub worker: Owner,
    pub has_slots: bool,
    pub is_silent: bool,
}

/// The instances as one node sees them. An instance serves if any of its workers does, and is silent if all of them are.
pub struct Census(BTreeMap<InstanceId, Instance>);

struct Instance {
    serves: bool,
    is_silent: bool,
}

impl Census {
    pub fn new(workers: impl IntoIterator<Item = Sighting>) -> Self {
        let mut instances = BTreeMap::new();
        for Sighting { worker, has_slots, is_silent } in workers {
            let instance =
                instances.entry(worker.worker.instance()).or_insert(Instance { serves: false, is_silent });
            instance.serves |= has_slots;
            instance.is_silent &= is_silent;
        }
        Self(instances)
    }

    fn hears_any(&self) -> bool {
        self.0.values().any(|instance| !instance.is_silent)
    }

    /// Whether the network is a likelier cause of the silence than the hosts: several instances are silent and no other is
    /// heard, or more than a rack's worth are silent and they are a majority. Idle spares do not dilute that majority.
    pub fn shows_outage(&self) -> bool {
        let is_mostly_silent = |counts: fn(&&Instance) -> bool| {
            let group = self.0.values().filter(counts);
            group.clone().filter(|it| it.is_silent).count() > RACK_INSTANCES.max(group.count() / 2)
        };
        self.0.len() > 1 && !self.hears_any()
            || is_mostly_silent(|_| true)
            || is_mostly_silent(|it| it.serves)
    }
}

#[cfg(test)]
mod tests {
    use ferry_wire::WorkerId;

    use super::*;

    /// A letter for each instance: `s` serves and `i` is an idle spare. Capitals are silent.
    pub fn tier(letters: &str) -> Vec<Sighting> {
        let sighting = |(id, letter): (u16, char)| Sighting {
            worker: Owner { worker: WorkerId::new(InstanceId(id), 0), ..Owner::default() },
            has_slots: letter.eq_ignore_ascii_case(&'s'),
            is_silent: letter.is_uppercase(),
        };
        (0..).zip(letters.chars()).map(sighting).collect()
    }

    #[test]
    fn a_host_a_rack_or_half_of_the_tier_is_no_outage() {
        for letters in ["", "S", "Si", "Ss", "SSs", "SSi", "SSss", "SSSsss", "SSssiiii"] {
            assert!(!Census::new(tier(letters)).shows_outage(), "{letters}");
        }
    }

    #[test]
    fn all_instances_most_of_them_or_most_that_serve_are_an_outage() {
        for letters in ["SI", "SS", "SSS", "SSSs", "SIIi", "SSSSsss", "SSSsiiiiii"] {
            assert!(Census::new(tier(letters)).shows_outage(), "{letters}");
        }
    }
}
