//! Two tenants have a backend at the same address. What a worker notes of one says nothing of the other.

use std::net::SocketAddrV4;
use std::time::Duration;

use ferry_flows::{Discard, Policy};
use ferry_wire::Side::Outside;
use ferry_wire::config::{Backend, Timeouts, Vip};
use ferry_wire::format::FORMAT_9;
use ferry_wire::packet::build::Transport::IcmpError;
use ferry_wire::tenant::Tenant;
use ferry_wire::{Config, VERSION};

use crate::homes::{WEB, pass};
use crate::tenants::{NOISY, QUIET, with_tenants};
use crate::tier::*;

const THIRD_VIP: SocketAddrV4 = end([192, 0, 2, 3], 80);

/// Each of these VIPs leads to its tenant's [`WEB`].
fn forwards(vips: impl IntoIterator<Item = (SocketAddrV4, &'static str)>) -> Config {
    let vip = |(address, tenant): (SocketAddrV4, &str)| Vip {
        tenant: Some(tenant.into()),
        ..Vip::new(address.into(), vec![Backend::new(WEB.into(), 1)])
    };
    with_tenants(Config { vips: vips.into_iter().map(vip).collect(), ..config(1) }, Tenant::default())
}

fn let_flows_end(tier: &mut Tier) {
    tier.wait(Timeouts::default().udp + Duration::from_secs(1));
    tier.expire();
}

/// Whether the backend is shown the client's own port.
fn keeps_its_port(tier: &mut Tier, vip: SocketAddrV4) -> bool {
    pass(tier, Outside, udp(CLIENT, vip)).unwrap().source == CLIENT
}

#[test]
fn one_tenants_closed_port_refuses_no_client_of_the_other() {
    let mut tier = Tier::new(&forwards([(VIP, "noisy"), (OTHER_VIP, "quiet")]));
    tier.cx.flows_per_slot = 4000;
    pass(&mut tier, Outside, udp(CLIENT, VIP)).unwrap();
    pass(&mut tier, NOISY, packet(WEB, CLIENT, IcmpError { kind: 3, code: 3 }, &udp(CLIENT, WEB))).unwrap();
    let passed = [OTHER_VIP, VIP]
        .map(|vip| (0..1500).filter(|&n| pass(&mut tier, Outside, udp(nth(SERVER, n), vip)).is_ok()).count());
    assert!(passed[0] == 1500 && passed[1] < 200, "{passed:?}");
}

#[test]
fn a_stream_keeps_a_client_from_its_own_tenants_backend_and_not_from_the_others() {
    let config = forwards([(VIP, "noisy"), (OTHER_VIP, "quiet"), (THIRD_VIP, "noisy")]);
    // The note is made in the first format, and is read after the finalization.
    for (format, expected) in [(VERSION, [true, false]), (FORMAT_9, [false, false])] {
        let mut tier = Tier::new(&config);
        tier.cx.policy = Policy::of(&table_after(format, &[&config]));
        pass(&mut tier, Outside, udp(CLIENT, VIP)).unwrap();
        let_flows_end(&mut tier);
        tier.follow(&[&config]);
        assert_eq!([OTHER_VIP, THIRD_VIP].map(|vip| keeps_its_port(&mut tier, vip)), expected);
    }
}

#[test]
fn a_former_backend_may_call_a_host_that_was_only_the_other_tenants_client() {
    let mut history = [forwards([(VIP, "noisy"), (OTHER_VIP, "quiet")]), forwards([])];
    history.iter_mut().for_each(|config| config.timeouts.udp = Duration::from_secs(5));
    let mut tier = Tier::new(&history[0]);
    pass(&mut tier, Outside, udp(CLIENT, VIP)).unwrap();
    tier.follow(&history.each_ref());
    tier.wait(Duration::from_secs(60));
    tier.expire();
    assert_eq!(
        [QUIET, NOISY].map(|it| pass(&mut tier, it, udp(WEB, CLIENT)).err()),
        [None, Some(Discard::NoFlow)]
    );
}

/// The work shows by its effect: a VIP that a packet has not tried loses its claim to the stream.
#[test]
fn a_streams_packet_tries_only_its_backends_vips_and_a_flood_of_them_only_the_first_few() {
    let vip = |n: u16| SocketAddrV4::new(*VIP.ip(), 2000 + n);
    for (others, flood, is_tried) in [("quiet", 200, true), ("noisy", 1, true), ("noisy", 200, false)] {
        let mut tier =
            Tier::new(&forwards((0..4000).map(|n| (vip(n), others)).chain([(vip(4000), "noisy")])));
        for client in [CLIENT, SERVER] {
            pass(&mut tier, Outside, udp(client, vip(4000))).unwrap();
        }
        let_flows_end(&mut tier);
        tier.wait(Timeouts::default().udp / 2);
        for client in std::iter::repeat_n(SERVER, flood).chain([CLIENT]) {
            assert_eq!(pass(&mut tier, NOISY, udp(WEB, client)).err(), Some(Discard::NoFlow));
        }
        tier.wait(Timeouts::default().udp * 3 / 4);
        assert_eq!(keeps_its_port(&mut tier, vip(4000)), is_tried, "{others}, {flood}");
    }
}

#[test]
fn a_successors_orphan_does_not_keep_a_client_from_the_other_tenants_backend() {
    // Each backend has two VIPs, so a successor cannot tell for which of them it sends.
    let fourth = end([192, 0, 2, 4], 80);
    let config = forwards([(VIP, "noisy"), (THIRD_VIP, "noisy"), (OTHER_VIP, "quiet"), (fourth, "quiet")]);
    let passes = [false, true].map(|streams| {
        let mut tier = Tier::successor(&config);
        for _ in 0..1000 {
            tier.wait(Duration::from_secs(1));
            _ = streams.then(|| pass(&mut tier, NOISY, udp(WEB, CLIENT)));
        }
        (0..3).any(|_| {
            tier.wait(Duration::from_secs(1));
            pass(&mut tier, Outside, udp(CLIENT, OTHER_VIP)).is_ok()
        })
    });
    assert!(passes[0]);
    assert!(passes[1], "another tenant's orphan keeps the client out");
}
