//! A folded tenant's flows lie in a few slots, and a tenant's own ports are not the pool's. The limits allow for both.

use std::cell::Cell;
use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Discard, Slot, Verdict};
use ferry_wire::Side::Outside;
use ferry_wire::tenant::Tenant;
use ferry_wire::{Config, SlotId};

use crate::homes::{and_vip, pass, with_own};
use crate::tenants::{NOISY, opened, syn};
use crate::tier::*;

const SLOTS: u32 = 16_384;
const FOLDED_VIP: SocketAddrV4 = end([192, 0, 2, 9], 80);

fn with_a_folded_vip() -> Config {
    and_vip(with_own(SLOTS, &[2], Tenant::default()), FOLDED_VIP)
}

fn silence_a_switch(tier: &mut Tier) {
    (tier.cx.lag, tier.cx.timeout) = (Duration::from_secs(3600), Duration::from_secs(3));
}

#[test]
fn while_a_switch_is_silent_a_folded_vip_keeps_as_many_handshakes_as_its_slots_stand_for() {
    for (is_crowded, expected) in [(false, 5000..5001), (true, 10_000..11_500)] {
        let mut tier = Tier::new(&with_a_folded_vip());
        silence_a_switch(&mut tier);
        (tier.cx.flows_per_slot, tier.cx.is_crowded) = (if is_crowded { 976 } else { 8 }, is_crowded);
        let count = if is_crowded { 20_000 } else { 5000 };
        let passed =
            (0..count).filter(|&n| pass(&mut tier, Outside, syn(nth(CLIENT, n), FOLDED_VIP)).is_ok());
        let passed = passed.count();
        assert!(expected.contains(&passed), "{passed}");
    }
}

#[test]
fn a_successor_resets_as_many_of_a_folded_vips_connections_as_a_home_slot_can_have_had() {
    let mut tier = Tier::successor(&with_a_folded_vip());
    tier.cx.flows_per_slot = 100;
    let is_reset = |&n: &u32| {
        matches!(tier.send(Outside, &tcp(nth(CLIENT, n), FOLDED_VIP, ACK, 0, 0)).0, Verdict::Reply(..))
    };
    assert_eq!((0..16_000).filter(is_reset).count(), 16_000);
}

/// Gives how many slots were read by their numbers.
fn count_vips(tier: &mut Tier, room: u64) -> u32 {
    let (looked_up, walked) = (Cell::new(0), Cell::new(0));
    let get = |id: SlotId| tier.slots.get(id.index()).inspect(|_| looked_up.update(|it| it + 1));
    Slot::count_vips(
        tier.slots.iter().inspect(|_| walked.update(|it| it + 1)),
        get,
        room,
        SLOTS,
        &mut tier.cx,
    );
    assert!(walked.get() <= 2 * SLOTS, "all slots are read for each VIP");
    looked_up.get()
}

#[test]
fn a_folded_vip_is_counted_only_near_its_share_and_only_in_its_home_slots() {
    let fill = |room: u64, count| {
        let mut tier = Tier::new(&with_a_folded_vip());
        let passes = |&n: &u32| {
            if n % 500 == 0 {
                count_vips(&mut tier, room);
            }
            pass(&mut tier, Outside, udp(nth(CLIENT, n), FOLDED_VIP))
                .inspect_err(|&why| assert_eq!(why, Discard::VipFull))
                .is_ok()
        };
        ((0..count).filter(passes).count(), count_vips(&mut tier, room))
    };
    assert_eq!(fill(8_000_000, 8000), (8000, 0));
    assert_eq!(fill(30_000, 15_000), (10_000, 16));
}

#[test]
fn udp_that_cannot_end_leaves_tcp_the_last_quarter_of_a_tenants_own_ports() {
    for slots in [64, SLOTS] {
        let mut tier = Tier::new(&with_own(slots, &[2], Tenant::default()));
        silence_a_switch(&mut tier);
        for n in 0..70_000 {
            tier.wait(MILLISECOND * 10);
            _ = pass(&mut tier, NOISY, udp(nth_of_many(TENANT, n), nth(SERVER, n)));
        }
        assert!(tier.counts().0 > 47_000);
        assert_eq!(
            opened(&mut tier, NOISY, (0..10_000).map(|n| syn(nth_of_many(TENANT, n), CLIENT))),
            10_000
        );
    }
}
