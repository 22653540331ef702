//! What a switch remembers of the leases that it has renewed.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ferry_wire::config::Connectionless;
use ferry_wire::removal::hand_over::HandOver;
use ferry_wire::roster::{Roster, SwitchSet};
use ferry_wire::table::{RoutingTable, Version};
use ferry_wire::voters::{Vote, Voters};
use ferry_wire::{Owner, Time, WorkerId};

use super::drops::Drops;
use super::held_watermark::HeldWatermark;
use crate::readiness::gossip::LatelyReady;

#[derive(Default)]
pub struct Renewals {
    pub(super) granted: Vec<Grant>,
    /// Of the table by which the last was granted.
    pub(super) version: Version,
    /// Of the latest table that any asker has had.
    pub newest: Version,
    /// As of the last change of the members.
    pub(super) roster: Roster,
    /// When the last datagram that this turn read from the edge had arrived. Any that it left came later.
    pub unread_since: Option<Time>,
    /// Where each worker that has no link last asked from. It may have joined since this switch heard a leader.
    pub unlisted: BTreeMap<WorkerId, SocketAddr>,
    pub(super) gossip: LatelyReady,
    pub drops: Drops,
    /// When the latest packet for some slot came, and how many had then. A stranger's datagram may have come by any way.
    pub(super) reached_at: Time,
    steered: u64,
    /// The latest request that seemed to come from another host, and when.
    pub(super) remote_ask: Option<(Owner, Time)>,
    /// Once it is leaving, when the router must have left it.
    pub routed_until: Option<Time>,
    /// The timeouts while format 9 is active, which has no room for those two.
    pub(super) in_format_9: Option<Connectionless>,
    pub(super) held_watermark: HeldWatermark,
    /// Until then it revives no lease that has lapsed.
    pub revives_from: Time,
    /// Since its last report it has declined to revive a lease, while it had heard no leader.
    pub has_put_off_revival: bool,
    /// It has recovered from the file of a process that was leaving.
    pub may_have_resigned: bool,
}

pub(super) struct Grant {
    pub(super) to: (Owner, SocketAddr),
    pub(super) asked_at: Time,
    pub(super) votes: Vec<Vote>,
    /// The asker's table is newer, so packets for its slots may still be on other workers' links.
    pub(super) is_ahead: bool,
    pub(super) roster: Option<Roster>,
    pub(super) knows_no_newcomer: bool,
    pub(super) ready_elsewhere: SwitchSet,
    /// Some of the hand-overs that the asker's table lacks.
    pub(super) missed: Vec<(Version, HandOver)>,
}

impl Renewals {
    pub fn note_steered(&mut self, steered: u64, read_until: Time) {
        if std::mem::replace(&mut self.steered, steered) != steered {
            self.reached_at = read_until;
        }
    }

    pub fn follow(&mut self, table: &RoutingTable) {
        self.roster = Roster::of(table);
        self.drops.is_first_route |= table.voters == Voters::default();
    }
}
