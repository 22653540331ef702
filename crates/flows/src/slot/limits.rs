//! What counts against a tenant's quota, a VIP's `max_flows` and the leader's plans: the flows that are live.
//!
//! A closed connection is kept for its late packets, and an idle flow for as long as a silent switch may have a packet for
//! it. Those take ports and room, for which [they give way](super::give_up). They are no reason to refuse their own tenant.
//!
//! A VIP with no `max_flows` has a [default share](default_share) of each worker's room, so that a flood leaves room for a drain.
//! Each slot enforces its part of a `max_flows`.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::Duration;

use ferry_wire::SlotId;
use ferry_wire::config::{VipId, VipProtocol};
use ferry_wire::packet::Protocol;

use super::Slot;
use super::shares::hurried_handshake_ns;
use crate::clock::Deadline;
use crate::context::before;
use crate::due::Stage;
use crate::key::{Key, Kind, Way};
use crate::record::Record;
use crate::table::Place;
use crate::vip_watch::VipRoom;
use crate::vips::Service;
use crate::{Context, Discard, Policy};

/// A packet that waits for no longer than this finds its flow still counted. With no silent switch, nothing has to lapse.
const LAPSES_AFTER: Duration = Duration::from_secs(1);
/// A search for dead handshakes may read the whole table, so a run of refusals starts no more than one in this time.
const SEARCH_GAP_NS: u64 = 500_000_000;
/// One call counts so many VIPs, and a search for the largest reads so many of the slots' counts.
const COUNTED_TOGETHER: usize = 16;
const SAMPLED_COUNTS: usize = 4096;
/// No worker's default share is smaller, since so few flows can come together by chance.
const LEAST_SHARE: u64 = 64;

/// How full a worker is.
#[derive(Clone, Copy)]
struct Filling {
    /// Its live flows.
    used: u64,
    /// How many slots it has, and among how many its room is divided.
    here: u64,
    among: u64,
}

impl Slot {
    /// [`Self::flows`], without those that have timed out.
    pub fn live_flows(&self) -> u32 {
        self.flows() - self.table.counts().lapsed
    }

    /// Stops counting the flows that have timed out, unless this worker is catching up with their packets.
    pub(super) fn lapse(&mut self, now_ns: u64, cx: &mut Context) {
        if (cx.lag > cx.usual_lag + LAPSES_AFTER || !cx.losses.is_empty()) && cx.timeout != Duration::MAX {
            self.lapse_by(before(now_ns, LAPSES_AFTER), cx);
        }
    }

    fn lapse_by(&mut self, by_ns: u64, cx: &mut Context) {
        self.table.lapse(by_ns, |record| cx.quotas.note_port(self.id, &record.flow, -1));
    }

    #[inline]
    pub(super) fn has_lapsed(&self, place: Place) -> bool {
        self.table.get(place).has_lapsed(self.table.lapsed_by_ns())
    }

    /// A packet that came in time makes a lapsed flow count again, whatever the limit. So does any for a flow whose packets
    /// may have been lost, and a server's datagram, of whose refusal the client would not hear. Any other does so only as a new flow would.
    #[cold]
    pub(super) fn check_revival(
        &mut self,
        place: Place,
        way: Way,
        now_ns: u64,
        cx: &mut Context,
    ) -> Result<(), Discard> {
        let record = self.table.get(place);
        if record.is_closed()
            || !record.has_lapsed(cx.earliest_ns(now_ns))
            || !way.is_from_client() && record.flow.kind.protocol() != Protocol::Tcp
            || cx.may_have_lost_renewal(record, now_ns)
        {
            return Ok(());
        }
        let key = record.flow.client_key();
        if cx.policy.routes.tenant(key.network).is_some_and(|named| cx.quotas.has_all_its_ports(named)) {
            Err(Discard::PortQuota)
        } else if key.way == Way::ToVip && self.is_at_limit(&key, cx) {
            Err(Discard::VipFull)
        } else {
            Ok(())
        }
    }

    /// Whether the VIP has all the flows that it may, even once dead handshakes have given way.
    pub(super) fn is_vip_full(&mut self, key: &Key, now_ns: u64, cx: &mut Context) -> bool {
        self.is_at_limit(key, cx) && {
            let service = cx.policy.vips.get(self.aliases().real(key.tuple.destination), key.kind);
            if service.is_some_and(|it| it.max_flows.is_some()) {
                self.cut_dead_handshakes_short(now_ns, cx);
            }
            self.is_at_limit(key, cx)
        }
    }

    /// If it is not, one more flow is counted against it.
    fn is_at_limit(&self, key: &Key, cx: &mut Context) -> bool {
        let Some(service) = cx.policy.vips.get(self.aliases().real(key.tuple.destination), key.kind) else {
            return false;
        };
        let (vip, room) = (counted_as(service, key.kind), &mut cx.vip_counts.room);
        let Some(part) = self.part_of(service, room, &cx.policy) else { return false };
        let held = self.held_by(vip, &cx.policy);
        if service.max_flows.is_some() {
            return held >= part;
        }
        match room.left.get_mut(&vip) {
            Some(Some(left)) => std::mem::replace(left, left.saturating_sub(1)) == 0,
            Some(None) => false,
            None => {
                if is_near(held, part) {
                    room.left.insert(vip, None);
                    room.turns.push_front(vip);
                }
                false
            }
        }
    }

    /// Its part of the VIP's `max_flows`, or else of its default share.
    fn part_of(&self, service: &Service, room: &VipRoom, policy: &Policy) -> Option<u64> {
        let home = policy.home_of(service.network);
        let of_default = || {
            let usual = default_share(room.per_slot?, self.live_flows().into());
            // A home slot says nothing of how full the others are, and one worker may have all of a tenant's.
            Some(home.map_or(usual, |it| least_share(room.of_worker) / u64::from(it.count(policy.slots()))))
        };
        let (slot, slots) = match home {
            Some(home) => {
                (SlotId(home.index_of(self.id, policy.slots()).unwrap_or(0)), home.count(policy.slots()))
            }
            None => (self.id, policy.slots()),
        };
        service.max_flows_in(slot, slots).or_else(of_default)
    }

    fn held_by(&self, vip: VipId, policy: &Policy) -> u64 {
        let address = self.aliases().of(vip.address, &policy.hasher);
        let held = |&protocol| self.table.live_at(address, Kind::new(protocol, Way::ToVip));
        vip.protocol.each().iter().map(held).sum::<u32>().into()
    }

    /// Works out, for a few of the VIPs that are near their limits, how many more flows a worker with these `slots` may open.
    /// Default shares are of its `room`, and with None there are none. `get` finds one of the same slots by its number.
    ///
    /// A worker with fewer slots than the `average` has that much less room for them. Otherwise a flood would fill the room
    /// of both ends of a drain again after every move, until the last slots no longer fitted.
    pub fn count_vips<'a>(
        slots: impl Iterator<Item = &'a Self> + Clone,
        get: impl Fn(SlotId) -> Option<&'a Self>,
        room: u64,
        average: u32,
        cx: &mut Context,
    ) {
        let Context { policy, vip_counts: counts, now, .. } = cx;
        counts.answers.retain(|_, bucket| !bucket.is_full(*now));
        let state = &mut counts.room;
        let here = slots.clone().count() as u32;
        let among = average.max(here);
        (state.of_worker, state.per_slot) = (room, room.checked_div(among.into()));
        let used = LazyCell::new(|| slots.clone().map(|slot| u64::from(slot.live_flows())).sum());
        for _ in 0..state.turns.len().min(COUNTED_TOGETHER) {
            let Some(vip) = state.turns.pop_front() else { break };
            let worker = Filling { used: *used, here: here.into(), among: among.into() };
            match Self::room_left_to(vip, slots.clone(), &get, worker, state, policy) {
                None => _ = state.left.remove(&vip),
                left => {
                    state.left.insert(vip, left);
                    state.turns.push_back(vip);
                }
            }
        }
    }

    /// None if it is near its limit in no slot, or is no longer counted in this way.
    fn room_left_to<'a>(
        vip: VipId,
        slots: impl Iterator<Item = &'a Self>,
        get: impl Fn(SlotId) -> Option<&'a Self>,
        Filling { used, here, among }: Filling,
        state: &VipRoom,
        policy: &Policy,
    ) -> Option<u64> {
        let kind = Kind::new(vip.protocol.each()[0], Way::ToVip);
        let service = policy.vips.get(vip.address, kind);
        let service = service.filter(|it| it.max_flows.is_none() && counted_as(it, kind) == vip)?;
        let (home, room) = (policy.home_of(service.network), state.of_worker);
        let home_slots = home.into_iter().flat_map(|it| it.slots(policy.slots())).filter_map(get);
        let (mut all_held, mut at_home, mut is_any_near) = (0, 0, false);
        for slot in home_slots.chain(home.is_none().then_some(slots).into_iter().flatten()) {
            let (held, part) = (slot.held_by(vip, policy), slot.part_of(service, state, policy)?);
            (all_held, at_home) = (all_held + held, at_home + 1);
            is_any_near |= is_near(held, part);
        }
        // It has half of what is free once it has a third of what the others leave.
        let of_others = (used.saturating_sub(all_held) * among).checked_div(here)?;
        let mut most = (room.saturating_sub(of_others) / 3).max(least_share(room));
        if among > here {
            // A folded tenant's VIP has all its flows in a few slots.
            let spread = home.map_or(1, |it| policy.slots() / it.count(policy.slots()));
            most = most.min(most * at_home * u64::from(spread) / among);
        }
        let most = most.max(LEAST_SHARE);
        is_any_near.then(|| most.saturating_sub(all_held))
    }

    /// How many flows these slots have of one protocol at the largest VIP that has no `max_flows`. A few slots tell which that is.
    pub fn flows_of_largest_vip<'a>(slots: impl Iterator<Item = &'a Self> + Clone, policy: &Policy) -> u64 {
        let counts = slots.clone().flat_map(|slot| {
            let real = |((vip, kind), held)| ((slot.aliases().real(vip), kind), held);
            slot.table.live_at_vips().map(real)
        });
        let mut sample = BTreeMap::<VipId, u32>::new();
        for ((vip, kind), held) in counts.take(SAMPLED_COUNTS) {
            if let Some(service) = policy.vips.get(vip, kind).filter(|it| it.max_flows.is_none()) {
                *sample.entry(counted_as(service, kind)).or_default() += held;
            }
        }
        let largest = sample.into_iter().max_by_key(|&(_, held)| held);
        largest.map_or(0, |(vip, _)| slots.map(|slot| slot.held_by(vip, policy)).sum())
    }

    /// At VIPs with a limit, gives each handshake that has been silent for as long the deadline that it would have had in a flood.
    #[cold]
    fn cut_dead_handshakes_short(&mut self, now_ns: u64, cx: &mut Context) {
        if now_ns < self.searches_handshakes_at_ns {
            return;
        }
        self.searches_handshakes_at_ns = now_ns + SEARCH_GAP_NS;
        let hurried_ns = hurried_handshake_ns(&cx.policy.waits);
        let cut_ns = cx.policy.waits.transitory_ns - hurried_ns;
        // One that is due sooner may have been hurried already.
        let is_wanted = |Record { flow, deadline, .. }: &Record| {
            deadline.as_ns() > Deadline::after(now_ns, hurried_ns).as_ns()
                && cx
                    .policy
                    .vips
                    .get(self.aliases().real(flow.server()), flow.kind)
                    .is_some_and(|it| it.max_flows.is_some())
        };
        for place in self.table.due_by(Stage::Handshake, now_ns + cut_ns, is_wanted) {
            self.table.update(place, |it| {
                it.deadline = Deadline::after(it.deadline.as_ns().saturating_sub(cut_ns), 0)
            });
        }
        self.lapse(now_ns, cx);
        self.lapse_by(cx.watermark_ns(now_ns), cx);
    }
}

/// A `max_flows` is for the whole VIP. With none, its TCP and its UDP each have a share, so a flood of one leaves the other.
fn counted_as(service: &Service, kind: Kind) -> VipId {
    let protocol = match (service.max_flows, kind) {
        (Some(_), _) => service.id.protocol,
        (None, Kind::BalancedTcp) => VipProtocol::Tcp,
        (None, _) => VipProtocol::Udp,
    };
    VipId { protocol, ..service.id }
}

/// Half of what is free. So one party alone has a third of the `whole`, and two together have half.
pub(super) fn default_share(whole: u64, used: u64) -> u64 {
    (whole.saturating_sub(used) / 2).max(least_share(whole))
}

/// A party that has less is no reason for a table to be full.
fn least_share(whole: u64) -> u64 {
    whole / 8
}

/// A slot has the VIP counted this early, so that the count is there when it is needed.
fn is_near(held: u64, part: u64) -> bool {
    held >= part / 2
}
