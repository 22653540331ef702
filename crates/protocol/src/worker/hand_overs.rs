//! A worker serves a range or a VIP that has [changed hands](crate::holders) only for the holder that it and the packet's
//! switch agree on.
//!
//! A named tenant's packet has that tenant's number in its label, and no number is used twice. But the hosts of `edge.routes`
//! are one network whoever holds them, and a client's packet says nothing of whose its VIP was. So the worker drops:
//!
//! - a packet that reached its switch before both that switch and this worker had the change. Of a change that is
//!   older than this worker, only the switch can tell;
//! - every packet of the range or VIP, once any switch has told it of a change that its own table lacks.

mod state;

use std::time::Duration;

use ferry_wire::datagram::RenewalTrailer;
use ferry_wire::packet::ip;
use ferry_wire::removal::hand_over::HandOver;
use ferry_wire::table::Version;
use ferry_wire::tenant::Tenants;
use ferry_wire::{Incarnation, Network, SwitchId, Time};

pub use self::state::HandOvers;
use self::state::Switch;
use super::{Handler, State};
use crate::holders::CHANGED_HANDS;
use crate::timing::before;

/// Beyond this many of a switch's former tables, the oldest two count as one.
const MOST_FORMER_TABLES: usize = 64;
/// A switch that is not known to have a hand-over is asked again after this long, and then at twice the age each time.
const FIRST_RETRY: Duration = Duration::from_millis(20);

impl Handler<'_> {
    pub(super) fn follow_hand_overs(&mut self) {
        let State { hand_overs, egress, lease, directory, .. } = &mut *self.state;
        let (HandOvers { holders, latest, earlier_vips, switches, unsettled, missed, ask_again_at }, table) =
            (hand_overs, self.membership.table());
        // What its first table lists may have changed hands long ago.
        let heard_at = if holders.has_table() { self.now } else { Time::ZERO };
        for (version, removal) in table.removals.iter().take_while(|_| !holders.has_table()) {
            if let Some(HandOver::Vip { address, protocol, .. }) = HandOver::of(removal) {
                earlier_vips.extend(protocol.each().iter().map(|&it| ((address, it as u8), *version)));
            }
        }
        holders.follow(heard_at, table, &Tenants::default());
        missed.catch_up(table.version);
        let is_unnamed =
            |it| matches!(it, HandOver::Hosts { network, .. } if Network(network).named_tenant().is_none());
        let found = table.removals.iter().rfind(|(_, it)| HandOver::of(it).is_some_and(is_unnamed));
        *latest = earlier_vips.values().copied().chain(found.map(|it| it.0)).max().unwrap_or(0);
        if holders.changed_at < self.now || *latest == 0 && !holders.has_any_lost() {
            return;
        }
        unsettled.extend(switches.keys());
        lease.ask_everyone(directory);
        *ask_again_at = Some(self.now + FIRST_RETRY);
        // These have been translated, and would be routed only as they leave.
        let dropped = egress.held_for_order.drop_those(|to, packet| {
            ip::split_quoted(packet)
                .is_ok_and(|(ip, _)| holders.lost_at(to, ip.destination()) == Some(self.now))
        });
        dropped.into_iter().for_each(|charge| self.counts.count_unsent(charge, CHANGED_HANDS));
    }

    /// A request or its answer may be lost, and the next holder should not then wait for a whole round of leases. Returns when
    /// to call it again.
    pub(super) fn poll_hand_overs(&mut self) -> Time {
        let State {
            hand_overs: HandOvers { holders, latest, switches, ask_again_at, .. },
            lease,
            timing,
            ..
        } = &mut *self.state;
        if ask_again_at.is_none_or(|at| self.now < at) {
            return ask_again_at.unwrap_or(Time::NEVER);
        }
        let age = self.now - holders.changed_at;
        *ask_again_at = None;
        for (&id, switch) in switches.iter().filter(|(_, switch)| switch.version < *latest) {
            lease.ask_out_of_turn(id, switch.life);
            *ask_again_at = (age < timing.lease_round()).then(|| self.now + age.max(FIRST_RETRY));
        }
        self.now
    }

    /// Takes from a lease the `version` of the switch's table, the hand-overs that this worker's lacked when it asked, and a time
    /// before which no packet that the switch still keeps had arrived.
    pub(super) fn compare_tables(
        &mut self,
        (id, life): (SwitchId, Incarnation),
        version: Version,
        RenewalTrailer { missed, former_table, .. }: RenewalTrailer,
        earliest: Time,
    ) {
        let State { hand_overs, lease, .. } = &mut *self.state;
        for (made_in, hand_over) in missed.into_iter().filter(|it| it.0 > self.membership.version()) {
            hand_overs.note_missed(made_in, hand_over);
        }
        let former = former_table.map(|(version, ago)| (version, before(self.now, ago)));
        let new = || Switch { life, earliest, version, former: Vec::from_iter(former) };
        let switch = hand_overs.switches.entry(id).or_insert_with(new);
        if life < switch.life {
            return;
        } else if life > switch.life {
            *switch = new();
        }
        switch.earliest = earliest.max(switch.earliest);
        switch.former.retain(|&(_, until)| until > switch.earliest);
        if version > switch.version && switch.version < hand_overs.latest {
            if switch.former.len() == MOST_FORMER_TABLES {
                switch.former[0].1 = switch.former.remove(1).1;
            }
            switch.former.push((switch.version, self.now));
            // The next answer will show that the packets of that table are gone.
            lease.ask_out_of_turn(id, life);
        }
        switch.version = version.max(switch.version);
        let is_settled = switch.version >= hand_overs.latest
            && switch.former.is_empty()
            && switch.earliest >= hand_overs.holders.changed_at;
        if is_settled {
            hand_overs.unsettled.remove(&id)
        } else {
            hand_overs.unsettled.insert(id)
        };
    }
}
