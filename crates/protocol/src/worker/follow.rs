//! What a worker does as the table changes: it takes up configurations, placements and inheritances.

use ferry_flows::{Slot, Start};
use ferry_wire::NodeId;
use ferry_wire::event::Event;
use ferry_wire::message::Cursor;
use ferry_wire::roster::Roster;
use ferry_wire::table::{Legacy, Placement, RoutingTable};

use super::{Handler, State};
use crate::membership::Changed;
use crate::timing::Timing;

impl Handler<'_> {
    pub fn follow(&mut self, changed: &Changed) {
        self.state.timing = Timing::new(self.membership.table());
        self.state.watermark.evidence.follow(self.now, self.membership.table(), changed);
        if changed.members {
            let State { directory, clocks, lease, rings, .. } = &mut *self.state;
            directory.follow(self.membership.table());
            rings.follow(directory);
            // Otherwise a switch's first packets here would wait a round trip for its clock.
            for (id, member) in self.membership.table().switches() {
                if !clocks.knows(id, member.incarnation) {
                    lease.ask_out_of_turn(id, member.incarnation);
                }
            }
            self.handle_roster(&Roster::of(self.membership.table()));
        }
        if changed.config {
            self.counts.accounting.follow(self.membership.incarnation(), self.membership.table());
            let (state, config) = (&mut *self.state, &self.membership.table().config);
            state.cx.policy.follow(self.membership.table());
            state.slots.configure(config, self.membership.threads());
            state.egress.configure(config, state.timing.payload_bytes);
            self.follow_hand_overs();
        }
        self.state.cx.policy.follow_verdicts(&changed.checked_vips, &self.membership.table().unhealthy);
        if changed.members || self.state.cx.policy.lacks_failovers_of(self.membership.table()) {
            self.state.cx.policy.follow_failovers(self.membership.table());
        }
        if changed.config || changed.members {
            self.state.fabric.follow(self.now, NodeId::Worker(self.state.me.worker), self.membership.table());
        }
        self.state.slots.releases.follow(self.membership.table());
        let mut legacies = Vec::new();
        for &slot in &changed.slots {
            let placement = self.membership.table().slots[slot.index()];
            if self.state.slots.placement(slot).is_none_or(|known| known.epoch >= placement.epoch) {
                continue;
            }
            if placement.lineage <= self.membership.table().aged_lineage {
                self.state.deaths.note_aged(slot, self.membership.table().deaths[slot.index()]);
            }
            self.state.deaths.note(self.now, slot, self.membership.table().deaths[slot.index()]);
            if placement.owner != self.state.me {
                self.state.slots.place(slot, placement);
            } else if let Some(legacy) = self.membership.table().legacy(slot, self.state.me) {
                legacies.push(legacy);
            } else {
                // The log has the flip, so there was a release, even if it never came.
                self.take_over(placement.epoch);
            }
        }
        self.inherit(legacies);
    }

    /// It may list a switch that this worker has yet to hear, and then the watermark falls back at once. That cannot wait
    /// for a tick: a spare's may have passed the packets of a switch that it did not know of, and a move takes less.
    pub fn handle_roster(&mut self, roster: &Roster) {
        let State { watermark, directory, timing, .. } = &mut *self.state;
        if watermark.take_roster(roster) {
            watermark.review(self.now, timing, directory);
        }
    }

    /// Starts these slots empty. The table and any switch may each tell of one, so only the first counts.
    pub fn inherit(&mut self, mut legacies: Vec<Legacy>) {
        let State { me, slots, cx, deaths, .. } = &mut *self.state;
        let switches = self.membership.table().fan_in().into();
        let longest = self.membership.table().longest;
        legacies.retain(|&Legacy { slot, epoch, deaths: count }| {
            let is_news = slots.placement(slot).is_some_and(|known| known.epoch < epoch);
            if is_news {
                let start = if epoch == RoutingTable::FIRST_EPOCH {
                    Start::Fresh
                } else {
                    deaths.note(self.now, slot, count);
                    Start::Inherited {
                        deaths: count,
                        longest,
                        order_unused_for: deaths.order_unused_for(self.now, slot),
                    }
                };
                let placement = Placement { owner: *me, epoch, lineage: epoch };
                let flows = Slot::new(slot, start, &cx.policy, self.now);
                slots.take(self.now, slot, placement, flows, vec![Cursor::default(); switches]);
            }
            is_news
        });
        for heritage in legacies.chunk_by(|a, b| a.epoch == b.epoch) {
            let slots = heritage.iter().map(|legacy| legacy.slot).collect();
            self.membership
                .note(self.now, Event::Serving { epoch: heritage[0].epoch, slots, inherited: true });
            self.state.lease.inherited = self.state.lease.inherited.max(heritage[0].epoch);
            if heritage[0].epoch != RoutingTable::FIRST_EPOCH {
                self.announce(heritage[0].epoch);
            }
        }
    }
}
