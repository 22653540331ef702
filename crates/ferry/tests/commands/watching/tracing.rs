//! `ferry trace` says what a real packet then does, and `ferry traffic` counts that packet.

use std::net::SocketAddrV4;

use ferry_node::api::Trace;
use ferry_wire::Side;
use ferry_wire::packet::build::{Packet, Transport};
use ferry_wire::packet::tcp::Flags;
use ferry_wire::survey::Survey;
use ferry_wire::traffic::{AccountStatus, Traffic, Volume};

use super::Scene;
use super::hosts::{SERVER, VIP, tenant};
use crate::rig::eventually;

const GATEWAY: &str = "127.0.0.1:9,02:00:00:00:00:01";
const SYN: Transport =
    Transport::Tcp { flags: Flags::SYN, sequence: 7, acknowledgement: 0, window: 1000, window_scale: None };

impl Scene {
    fn trace(&self, arguments: &str) -> (Option<i32>, Trace) {
        let output = self.shell.command(&format!("trace {arguments} --json")).output().unwrap();
        let trace = serde_json::from_slice(&output.stdout);
        (output.status.code(), trace.unwrap_or_else(|_| panic!("{arguments}: {output:?}")))
    }

    fn account(&self, name: &str) -> Option<AccountStatus> {
        self.shell.json::<Traffic>("traffic").accounts.into_iter().find(|it| it.name() == name)
    }
}

#[test]
fn a_trace_gives_the_mapping_that_a_packet_then_gets_and_changes_nothing() {
    let scene = Scene::new("");
    let Scene { shell, hosts, .. } = &scene;
    shell.ok(&format!("tenant add acme --vni 1 --route 10.0.0.0/24,{GATEWAY} --public 203.0.113.77"));
    let client = "192.0.2.1:40000".parse().unwrap();
    let cases = [
        (Side::Tenants, tenant(1), SERVER, Transport::Udp, "udp", Some("acme")),
        (Side::Tenants, tenant(2), SERVER, SYN, "tcp", Some("acme")),
        (Side::Outside, client, VIP, SYN, "tcp", None),
    ];
    for (opened, (side, source, destination, transport, protocol, name)) in (0..).zip(cases) {
        let arguments = format!("{source} {destination} --protocol {protocol}");
        let (code, trace) = scene.trace(&arguments);
        assert_eq!(
            (code, trace.ingress.hop.side, trace.ingress.hop.tenant.as_deref()),
            (Some(0), side, name)
        );
        assert_eq!(shell.json::<Survey>("flow list").matched, opened);
        let mapping = trace.translation.unwrap().mapping.unwrap();
        let passed = hosts.pass(side, source, destination, transport).map(Into::into);
        assert_eq!(([mapping.source, mapping.destination], mapping.is_new), (passed, true));
        let found = &shell.json::<Survey>(&format!("flow {source}")).flows[0];
        assert_eq!(
            (trace.ingress.slot, trace.instance),
            (Some(found.slot), Some(found.owner.worker.instance()))
        );

        shell.ok(&format!("scale {}", 3 - opened));
        let mapping = scene.trace(&arguments).1.translation.unwrap().mapping.unwrap();
        assert_eq!(([mapping.source, mapping.destination], mapping.is_new), (passed, false));
    }
    let reply = shell.ok(&format!("trace {SERVER} {} --protocol udp", hosts.open(tenant(1))));
    assert!(reply.contains(&format!("to {}, by its open flow", tenant(1))), "{reply}");
    assert!(reply.contains("to tenant acme, VNI 1, route 10.0.0.0/24, next hop 127.0.0.1"), "{reply}");

    shell.fails("trace 10.0.0.1 192.0.2.1:443 --tenant nobody", 2, "there is no tenant");
    shell.fails("trace 10.0.0.1 192.0.2.1", 2, "give the destination's port");
    shell.fails("trace 10.0.0.1 [2001:db8::1]:443", 2, "must both be IPv4");
    shell.fails("traffic --tenant nobody", 2, "there is no tenant");
}

#[test]
fn a_trace_gives_the_reason_that_a_packet_is_then_counted_under() {
    let scene = Scene::new("");
    let Scene { shell, hosts, .. } = &scene;
    shell.ok(&format!("tenant add acme --vni 501 --route 10.0.0.0/24,{GATEWAY} --public 203.0.113.77"));
    shell.ok(&format!("tenant add full --vni 502 --route 10.0.0.0/24,{GATEWAY} --max-ports 0 --force"));
    shell.ok(&format!(
        "tenant add slow --vni 503 --route 10.0.0.0/24,{GATEWAY} --max-new-flows-per-s 0 --force"
    ));
    shell.ok("tenant add bare --vni 504");
    shell.ok("vip add 198.51.100.2:80/udp 10.0.0.9:80 --tenant acme");
    shell.ok("vip drain 198.51.100.2:80/udp 10.0.0.9:80 --force");
    for (vni, sender, source, destination, account, reason) in [
        (502, "--tenant full", "10.0.0.1:5000", "192.0.2.1:443", "tenant full", "port_quota"),
        (503, "--tenant slow", "10.0.0.1:5000", "192.0.2.1:443", "tenant slow", "rate_quota"),
        (501, "--tenant acme", "10.9.0.1:5000", "192.0.2.1:443", "tenant acme", "wrong_source"),
        (501, "--tenant acme", "10.0.0.1:5000", "169.254.0.1:443", "tenant acme", "martian"),
        (504, "--tenant bare", "10.0.0.1:5000", "192.0.2.1:443", "tenant bare", "unknown_vni"),
        (2, "--tenant acme", "192.0.2.1:5000", "198.51.100.2:80", "VIP 198.51.100.2:80/udp", "no_backend"),
        (2, "--tenant acme", "192.0.2.1:5001", "203.0.113.77:5000", "tenant acme", "no_flow"),
        (2, "--from outside", "192.0.2.1:5000", "198.51.100.1:81", "other", "no_vip"),
        (2, "--from outside", "192.0.2.1:5000", "198.51.100.99:80", "other", "foreign_address"),
    ] {
        let arguments = format!("{source} {destination} {sender} --protocol udp");
        let (code, trace) = scene.trace(&arguments);
        let said = trace.ingress.reason.or_else(|| trace.translation.clone()?.reason);
        assert_eq!((code, said.as_deref(), trace.recent.len()), (Some(1), Some(reason), 0), "{arguments}");

        let [source, destination] = [source, destination].map(|end| end.parse::<SocketAddrV4>().unwrap());
        hosts.send_in(vni, &Packet { source, destination, transport: Transport::Udp, payload: b"real" });
        eventually(&format!("{account} has one {reason}"), || {
            scene.account(account).is_some_and(|it| it.counts.discarded.get(reason) == Some(&1))
        });
        let sample = &scene.trace(&arguments).1.recent[0].packet;
        let is_answered = trace.translation.is_some_and(|it| it.answered);
        assert_eq!((&*sample.reason, sample.source, sample.refused), (reason, source.into(), is_answered));
    }
    assert!(shell.ok("traffic --tenant acme").contains("the VIP has no backend"));
    assert!(shell.ok("traffic --vip 198.51.100.2:80/udp").contains("VIP 198.51.100.2:80/udp"));
    assert!(!shell.ok("traffic --vip 198.51.100.2:80/tcp").contains("VIP 198.51.100.2:80/udp"));
    let (_, trace) = scene.trace("10.0.0.1 192.0.2.1:443 --tenant acme --peer 192.0.2.200");
    assert_eq!(trace.ingress.reason.as_deref(), Some("unknown_peer"));
}

#[test]
fn a_tenants_bytes_are_those_that_it_sent_while_its_flow_moved() {
    let scene = Scene::new("");
    let Scene { shell, hosts, .. } = &scene;
    shell.ok(&format!("tenant add acme --vni 1 --route 10.0.0.0/24,{GATEWAY}"));
    let scale = |sent: usize| {
        if sent.is_multiple_of(20) {
            shell.ok(&format!("scale {}", 1 + sent / 20 % 3));
        }
    };
    assert_eq!(hosts.count_passing(tenant(1), 100, scale), 100);
    let sent = Volume { packets: 100, bytes: 100 * (20 + 8 + "counted".len() as u64) };
    eventually("all are counted", || {
        scene.account("tenant acme").is_some_and(|it| it.counts.outbound == sent)
    });
    assert!(shell.ok("traffic").contains("3,500"));
}
