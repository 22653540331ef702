//! Word to a switch that has missed a move, from the move's source.
//!
//! A switch [sends nothing](crate::switch) to an owner that may have an heir, since it could not give the heir what
//! it had sent. A source that forwards would hide its destination's death. So ahead of each word by which it shows that it lives,
//! a request for a lease or the answer to a probe, it says where the slots have gone.
//!
//! It waits for the flip. A release that is not logged may yet roll back, if the source dies. The switch would then
//! be left sending to a destination that lives and will never serve, which would hide the source's death.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ferry_wire::datagram::{Header, Redirect};
use ferry_wire::table::{Placement, Table, Version};
use ferry_wire::{Peer, SlotId, SwitchId, Time};

use super::redirects::SLOTS_PER_DATAGRAM;
use crate::Datagrams;
use crate::pace::Pace;

const UNLISTED: Version = Version::MAX;

#[derive(Default)]
pub struct Releases {
    /// This worker's latest of each slot.
    of: BTreeMap<SlotId, Release>,
    /// A table of this version has them all.
    all_listed_in: Version,
    /// The version of each switch's table at its last renewal.
    shown: BTreeMap<SwitchId, Version>,
}

struct Release {
    at: Time,
    to: Placement,
    address: Option<SocketAddr>,
    /// The first version in which this worker saw the flip.
    listed_in: Version,
}

impl Releases {
    pub fn note(&mut self, now: Time, slot: SlotId, to: Placement, table: &Table) {
        self.of.insert(slot, Release { at: now, to, address: address_of(to, table), listed_in: UNLISTED });
        self.all_listed_in = UNLISTED;
    }

    pub fn follow(&mut self, table: &Table) {
        if self.all_listed_in == UNLISTED {
            let list = |(slot, release): (&SlotId, &mut Release)| {
                if table.slots[slot.index()].epoch >= release.to.epoch {
                    release.listed_in = release.listed_in.min(table.version);
                }
                release.listed_in
            };
            self.all_listed_in = self.of.iter_mut().map(list).max().unwrap_or(0);
        }
    }

    pub fn handle_version(&mut self, switch: SwitchId, version: Version) {
        let shown = self.shown.entry(switch).or_default();
        *shown = version.max(*shown);
    }

    /// Of those that a switch which is on time would have shown by now.
    pub fn tell(
        &self,
        now: Time,
        pace: &Pace,
        (switch, to): (SwitchId, (Peer, SocketAddr)),
        table: &Table,
        out: &mut Datagrams<(Peer, SocketAddr)>,
    ) {
        let has = self.shown.get(&switch).copied().unwrap_or(0).max(to.0.incarnation.listed_in());
        if has >= self.all_listed_in {
            return;
        }
        let is_missed = |it: &Release| {
            it.listed_in != UNLISTED
                && it.listed_in > has
                && now - it.at >= pace.flip_takes + pace.lease_round()
        };
        let mut news = BTreeMap::<_, Vec<_>>::new();
        for (&slot, release) in self.of.iter().filter(|(_, release)| is_missed(release)) {
            // The slot may have gone further. A fenced owner has no address.
            let listed = table.slots[slot.index()];
            let latest = address_of(listed, table).map(|address| (listed, address));
            if let Some((now_at, address)) = latest.or(release.address.map(|address| (release.to, address))) {
                news.entry((now_at.epoch, now_at.owner, address)).or_default().push((slot, now_at.lineage));
            }
        }
        for ((epoch, owner, address), slots) in news {
            for slots in slots.chunks(SLOTS_PER_DATAGRAM) {
                let redirect = Redirect { owner, address, epoch, slots: slots.into(), began: Time::ZERO };
                out.push(to, |out| Header::Redirect.write_with(&redirect, out));
            }
        }
    }
}

fn address_of(placement: Placement, table: &Table) -> Option<SocketAddr> {
    Some(table.member(placement.owner)?.applicant.address)
}
