//! Copying a slot while it serves.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Context, Discard, FORMATS, PatchError, Policy, Slot, Start, Verdict};
use ferry_wire::Side::{Backends, Outside, Tenants};
use ferry_wire::packet::build::Transport;
use ferry_wire::packet::tcp::Flags;
use ferry_wire::{Config, Side, SlotId, Time};
use proptest::prelude::*;

use crate::tier::*;

/// How far the destination's clock is ahead of the source's.
const SKEW: Duration = Duration::from_nanos(987_654_321_012);

fn export(slot: &mut Slot, now: Time, max_records: usize) -> Vec<u8> {
    let mut patch = Vec::new();
    slot.export(now, max_records, &mut patch);
    patch
}

/// Moves every slot to a node with another clock, and perhaps another configuration.
pub fn moved(mut from: Tier, config: &Config, transit: Duration) -> Tier {
    let mut to = Tier::new(config);
    to.cx.now = from.cx.now + SKEW + transit;
    for (original, copy) in from.slots.iter_mut().zip(&mut to.slots) {
        original.begin_export();
        copy.import(&export(original, from.cx.now, usize::MAX), &to.cx.policy, to.cx.now).unwrap();
        assert_eq!(copy.digest(to.cx.now), original.digest(from.cx.now));
    }
    to
}

/// A tier whose flows have ports in every eighth, as those that opened in format 8 may. They are opened under another key,
/// which orders the eighths differently. The tier must have one slot.
pub fn with_ports_in_any_eighth<T>(config: &Config, open: impl FnOnce(&mut Tier) -> T) -> (Tier, T) {
    let mut other = Tier::new(&Config { hash_key: config.hash_key.map(|half| !half), ..config.clone() });
    let (opened, mut tier) = (open(&mut other), Tier::new(config));
    other.slots[0].begin_export();
    let patch = export(&mut other.slots[0], other.cx.now, usize::MAX);
    tier.slots[0].import(&patch, &tier.cx.policy, tier.cx.now).unwrap();
    (tier, opened)
}

#[test]
fn a_lifetime_is_never_shortened_and_a_quarantine_moves_along() {
    let config = config(4);
    let mut tier = Tier::successor(&config);
    tier.balances(&tcp(CLIENT, VIP, SYN, 0, 0));
    tier.wait(config.timeouts.udp - MILLISECOND);
    let mut tier = moved(tier, &config, HOLD_DOWN);
    tier.answers(Outside, &udp(CLIENT, VIP), Discard::Quarantine);
    tier.wait(MILLISECOND);
    tier.maps(&udp(TENANT, SERVER));

    tier.wait(config.timeouts.tcp_transitory - config.timeouts.udp - MILLISECOND);
    tier.expire();
    assert_eq!(tier.counts().0, 2);
    tier.wait(MILLISECOND);
    tier.expire();
    assert_eq!(tier.counts().0, 0);
}

#[test]
fn flows_on_an_address_that_the_destination_has_not_heard_of_keep_their_ports() {
    let (mut old, mut new) = (config(1), config(1));
    old.public[0].retired = true;
    new.public = vec![old.public[0], public(2)];
    let mut tier = Tier::new(&new);
    // UDP to one server cannot have every port.
    let opening = |n| match nth_of_many(TENANT, n) {
        client if n < 30_000 => udp(client, SERVER),
        client => tcp(client, SERVER, SYN, 0, 0),
    };
    let mappings: Vec<_> = (0..63_999).map(|n| tier.maps(&opening(n))).collect();
    let mut tier = moved(tier, &old, Duration::ZERO);
    // It takes no final copy until it has heard, but the pre-copy may come first.
    tier.configure(&new);
    assert_eq!(
        tier.forwards(Outside, &udp(SERVER, mappings[5]), Tenants).destination,
        nth_of_many(TENANT, 5)
    );
    assert!(!mappings.contains(&tier.maps(&tcp(TENANT, CLIENT, SYN, 0, 0))));
    tier.answers(Tenants, &tcp(TENANT, VIP, SYN, 0, 0), Discard::PortsFull);
}

#[test]
fn a_final_copy_carries_only_what_changed() {
    let mut tier = Tier::new(&config(1));
    (0..10_000).for_each(|n| _ = tier.maps(&udp(nth(TENANT, n), SERVER)));
    tier.slots[0].begin_export();
    export(&mut tier.slots[0], Time::ZERO, 9_000);
    assert_eq!(tier.slots[0].unexported(), 1_000);
    export(&mut tier.slots[0], Time::ZERO, 9_000);
    (0..100).for_each(|n| _ = tier.maps(&udp(nth(TENANT, n % 3), SERVER)));
    assert_eq!(tier.slots[0].unexported(), 3);
    assert!(export(&mut tier.slots[0], Time::ZERO, 9_000).len() < 4 * 59 + 40);
    tier.slots[0].end_export();
    tier.maps(&udp(TENANT, SERVER));
    assert_eq!(tier.slots[0].unexported(), 0);
}

/// A patch with one translated flow, and the empty slot that it is for.
fn patch_of_one(seed: u8) -> (Vec<u8>, Slot, Context) {
    let mut tier = Tier::new(&config(1));
    tier.cx = Context::new(tier.cx.policy, [seed; 32]);
    let empty = tier.slots[0].clone();
    tier.maps(&tcp(TENANT, SERVER, SYN, 0, 0));
    tier.slots[0].begin_export();
    (export(&mut tier.slots[0], Time::ZERO, 9), empty, tier.cx)
}

/// `PIN_FORMAT=1` writes the file of this build's format afresh, which is only right until that is released.
#[test]
fn the_pinned_patch_of_each_format_is_read_and_written_back_byte_for_byte() {
    let path = |format| format!("{}/tests/slot/{format}.patch.golden", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("PIN_FORMAT").is_some() {
        std::fs::write(path(FORMATS.newest), patch_of_one(0).0).unwrap();
    }
    for format in FORMATS.oldest..=FORMATS.newest {
        let advice =
            format!("format {format} has changed; if it is unreleased, run this test with PIN_FORMAT=1");
        let (pinned, (_, mut slot, mut cx)) = (std::fs::read(path(format)).expect(&advice), patch_of_one(0));
        slot.import(&pinned, &cx.policy, cx.now).expect(&advice);
        let mut again = Vec::new();
        slot.begin_export();
        slot.export_as(format, cx.now, usize::MAX, &mut again);
        assert_eq!(again, pinned, "{advice}");
        // The client's repeated SYN finds its flow.
        process(&mut slot, &mut cx, Tenants, &tcp(TENANT, SERVER, SYN, 0, 0));
        assert_eq!((slot.flows(), slot.ports_used()), (1, 1), "{advice}");
    }
}

#[test]
fn a_wrong_patch_is_refused_with_its_reason() {
    let (patch, mut slot, cx) = patch_of_one(0);
    let mut import = |patch: &[u8]| slot.import(patch, &cx.policy, cx.now);
    assert_eq!(import(&[&[9], &patch[1..]].concat()), Err(PatchError::Version(9)));
    assert_eq!(import(&[&patch[..], &[0]].concat()), Err(PatchError::Malformed));
    assert!((0..patch.len()).all(|bytes| import(&patch[..bytes]) == Err(PatchError::Malformed)));
    assert_eq!([import(&patch), import(&patch)], [Ok(()); 2]);
    assert_eq!(import(&patch_of_one(1).0), Err(PatchError::Conflict(TENANT)));

    let mut other = Slot::new(SlotId(1), Start::Fresh, &cx.policy, cx.now);
    assert_eq!(other.import(&patch, &cx.policy, cx.now), Err(PatchError::WrongSlot(SlotId(0))));
    assert_eq!(
        slot.import(&patch, &Policy::new(&config(64_000)), cx.now),
        Err(PatchError::BadRecord(TENANT))
    );
}

/// Slot 0 has four ports, and everything times out within a few steps.
fn narrow_config() -> Config {
    let mut config = config(16_000);
    config.vips[1].backends.push(backend(2, 1));
    // The rate of answers is a worker's, and does not move with a slot. So every refusal is answered, and is compared.
    config.limits.stray_replies_per_s = 1_000_000;
    let timeouts = &mut config.timeouts;
    [timeouts.port_hold_down, timeouts.inherited_ports] = [MILLISECOND * 9, MILLISECOND * 3];
    [timeouts.udp, timeouts.icmp] = [MILLISECOND * 6; 2];
    [timeouts.tcp_transitory, timeouts.tcp_established] = [MILLISECOND * 12, MILLISECOND * 24];
    config
}

#[derive(Clone, Debug)]
enum Step {
    Send(Side, Vec<u8>),
    /// Opens enough flows to grow the table, and to reuse its places once they time out.
    Crowd(u32),
    Wait(Duration),
    Expire,
    Export(usize),
}

fn any_packet() -> impl Strategy<Value = Step> {
    let flags = prop::sample::select(vec![SYN, SYN, SYN_ACK, ACK, FIN_ACK, RST]);
    let transport = prop_oneof![
        4 => (flags, 0..3_u32, 0..3_u32).prop_map(|(flags, seq, ack): (Flags, _, _)| segment(flags, seq, ack)),
        1 => prop::sample::select(vec![Transport::Udp, Transport::EchoRequest, Transport::EchoReply]),
    ];
    (0..4, 0..4_u32, 0..2_usize, transport).prop_map(|(way, n, choice, transport)| {
        let (side, from, to) = match way {
            0 => (Tenants, nth(TENANT, n), SERVER),
            1 => (Outside, SERVER, SocketAddrV4::new(public(1).address, 1536 + 16_000 * n as u16)),
            2 => (Outside, nth(CLIENT, n / 2), [VIP, OTHER_VIP][choice]),
            _ => (Backends, v4(backend(1 + choice as u8, 1).address), nth(CLIENT, n / 2)),
        };
        Step::Send(side, packet(from, to, transport, &[]))
    })
}

fn any_steps() -> impl Strategy<Value = Vec<Step>> {
    let step = prop_oneof![
        24 => any_packet(),
        1 => (0..200_u32).prop_map(Step::Crowd),
        4 => (0..4000_u64).prop_map(|micros| Step::Wait(Duration::from_micros(micros))),
        2 => Just(Step::Expire),
        4 => prop_oneof![0..4_usize, 0..60_usize].prop_map(Step::Export),
    ];
    prop::collection::vec(step, 0..150)
}

struct Node {
    slot: Slot,
    cx: Context,
}

impl Node {
    fn new(start: Start, now: Time) -> Self {
        let mut cx = Context::new(Policy::new(&narrow_config()), [0; 32]);
        cx.now = now;
        Self { slot: Slot::new(SlotId(0), start, &cx.policy, now), cx }
    }

    fn step(&mut self, step: &Step) -> Vec<(Verdict, Vec<u8>)> {
        let mut send = |side, packet: &[u8]| process(&mut self.slot, &mut self.cx, side, packet);
        match *step {
            Step::Send(side, ref packet) => return vec![send(side, packet)],
            Step::Crowd(first) => {
                return (first..first + 50).map(|n| send(Outside, &udp(nth(SERVER, n), VIP))).collect();
            }
            Step::Wait(time) => self.cx.now = self.cx.now + time,
            Step::Expire => while !self.slot.expire(&mut self.cx, 1) {},
            Step::Export(_) => {}
        }
        Vec::new()
    }

    fn patch(&mut self, copy: &mut Self, max_records: usize) {
        let left = self.slot.unexported().saturating_sub(max_records);
        let patch = export(&mut self.slot, self.cx.now, max_records);
        assert_eq!(self.slot.unexported(), left);
        copy.cx.now = self.cx.now + SKEW;
        copy.slot.import(&patch, &copy.cx.policy, copy.cx.now).unwrap();
    }

    fn state(&self) -> (u64, u32, u32) {
        (self.slot.digest(self.cx.now), self.slot.flows(), self.slot.ports_used())
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn a_finished_copy_behaves_as_the_original(
        start in prop::sample::select(vec![Start::Fresh, after_deaths(1, &narrow_config())]),
        (before, during, after) in (any_steps(), any_steps(), any_steps()),
    ) {
        let (mut original, mut copy) = (Node::new(start, Time::ZERO), Node::new(Start::Fresh, Time::ZERO));
        before.iter().for_each(|step| _ = original.step(step));
        original.slot.begin_export();
        for step in &during {
            original.step(step);
            if let Step::Export(max_records) = *step {
                original.patch(&mut copy, max_records);
                prop_assert!(original.slot.unexported() > 0 || copy.state() == original.state());
            }
        }
        original.patch(&mut copy, usize::MAX);
        original.slot.end_export();

        // Both draw the same ports from here on.
        copy.cx = original.cx.clone();
        copy.cx.now = original.cx.now + SKEW;
        for step in &after {
            prop_assert_eq!(copy.step(step), original.step(step));
            prop_assert_eq!(copy.state(), original.state());
        }
    }

    #[test]
    fn no_damage_to_a_patch_causes_a_panic(
        damage in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
    ) {
        let (mut patch, mut slot, mut cx) = patch_of_one(0);
        for (at, byte) in damage {
            *at.get_mut(&mut patch) = byte;
        }
        if slot.import(&patch, &cx.policy, cx.now).is_ok() {
            process(&mut slot, &mut cx, Tenants, &tcp(TENANT, SERVER, ACK, 1, 1));
            cx.now = Time::NEVER;
            slot.expire(&mut cx, usize::MAX);
            prop_assert_eq!(slot.ports_used(), 0);
        }
    }
}
