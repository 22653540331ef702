//! `ferry tenant`, and a tenant's name wherever its flows are shown.

use std::time::SystemTime;

use ferry_wire::survey::Survey;
use ferry_wire::tenant::{Tenant, TenantStatus};

use super::Scene;
use super::hosts::tenant;
use crate::rig::eventually;

const GATEWAY: &str = "127.0.0.1:9,02:00:00:00:00:01";

#[test]
fn a_tenant_is_added_named_beside_its_flows_held_to_its_quota_and_removed() {
    // Beside a named tenant in its VNI, the default tenant's hosts need a route too.
    let scene = Scene::new(
        "[[edge.routes]]\nside = 'tenants'\nprefix = '10.0.1.0/24'\nvia = ['127.0.0.1:9']\nmac = '02:00:00:00:00:02'",
    );
    let Scene { shell, hosts, .. } = &scene;
    shell.ok(&format!("tenant add acme --vni 1 --route 10.0.0.0/24,{GATEWAY} --public 203.0.113.77"));
    let [own, shared] = [1, 300].map(|host| hosts.open(tenant(host)));
    assert!(own.ip().octets()[3] == 77 && shared.ip().octets()[3] < 16);

    assert!(shell.ok(&format!("flow {own}")).contains("acme"));
    assert_eq!(
        ["acme", "default", "other"]
            .map(|it| shell.json::<Survey>(&format!("flow list --tenant {it}")).matched),
        [1, 1, 0]
    );
    let who = format!("who {own} --nat-log nat --at {}", humantime::format_rfc3339_nanos(SystemTime::now()));
    eventually("the NAT log names it", || {
        String::from_utf8(shell.command(&who).output().unwrap().stdout)
            .unwrap()
            .contains("of the tenant acme")
    });

    shell.ok("tenant set acme --max-ports 0");
    assert_eq!(hosts.count_passing(tenant(2), 3, drop), 0);
    shell.ok("scale 3");
    assert_eq!(hosts.open(tenant(1)), own);
    eventually("its port and its refusals are counted", || {
        matches!(
            shell.json::<Vec<TenantStatus>>("tenant list")[..],
            [TenantStatus { ports_used: 1, refused: 3, .. }]
        )
    });
    assert!(shell.ok("status").contains("acme"));

    shell.write("live.toml", &shell.ok("config").replace("max_ports = 0", "max_ports = 9"));
    assert_eq!(shell.ok("config --set live.toml --diff").trim(), "~ tenants.acme.max_ports: 0 -> 9");
    shell.ok("config --set live.toml");
    assert_eq!(hosts.open(tenant(1)), own);

    shell.ok("tenant remove acme");
    eventually("its flow has ended", || shell.json::<Survey>("flow list").matched == 1);
    assert!(shell.ok("config").contains("retired = [\"203.0.113.77\"]"));
}

/// A tier that is founded on that file must steer each lost flow's two ends to one slot, as this one does.
#[test]
fn the_printed_configuration_keeps_the_folding_that_a_tenant_has_come_to_have() {
    let scene = Scene::new("slots = 2048");
    let shell = &scene.shell;
    shell.ok("tenant add late --vni 5001");
    shell.ok("tenant set late --public 203.0.113.77");
    for (name, vni, host) in [("grown", 5002, 78), ("plain", 5003, 79)] {
        shell.ok(&format!("tenant add {name} --vni {vni} --public 203.0.113.{host}"));
    }
    shell.ok("tenant set grown --public 203.0.113.80");
    let text = shell.ok("config");
    let mut anew = toml::from_str::<ferry_wire::ConfigFile>(&text).unwrap().resolve([0; 2]).unwrap();
    anew.settle_homes(None, ferry_wire::VERSION).unwrap();
    let count = |name| anew.tenants.get(name).unwrap().tenant.home.map(|it| it.count(2048));
    assert_eq!(["late", "grown", "plain"].map(count), [None, Some(16), Some(16)]);
    shell.write("live.toml", &text);
    assert_eq!(shell.ok("config --set live.toml --diff --exit-code").trim(), "");
}

#[test]
fn changes_to_tenants_that_are_made_at_once_all_succeed_and_bad_ones_change_nothing() {
    let scene = Scene::new("");
    let shell = &scene.shell;
    shell.ok("tenant add acme --vni 5001");
    std::thread::scope(|scope| {
        for n in 0..6 {
            scope.spawn(move || {
                shell.ok(&format!("tenant add t{n} --vni 600{n} --route 10.0.0.0/8,{GATEWAY}"))
            });
            scope.spawn(move || shell.ok(&format!("tenant set acme --route 10.{n}.0.0/16,{GATEWAY}")));
        }
    });
    assert_eq!(shell.json::<Vec<TenantStatus>>("tenant list").len(), 7);
    assert_eq!(shell.json::<Tenant>("tenant show acme").routes.len(), 6);

    let before = shell.ok("config");
    for (line, words) in [
        ("add acme --vni 7", "already a tenant"),
        ("add new --vni 2", "tenants.new.vni: 2 is edge.outside_vni"),
        ("add default --vni 7", "cannot be a name"),
        ("add ../config --vni 7", "cannot be a name"),
        (&format!("add new --vni 5001 --route 10.1.0.0/16,{GATEWAY}"), "acme already routes 10.1.0.0/16"),
        (&format!("add new --vni 5001 --route 10.1.2.0/24,{GATEWAY}"), "acme would lose 10.1.2.0/24"),
        ("add new --vni 7 --route 10.0.0.0/8,192.0.2.9:4789,02:00:00:00:00:01", "list it in edge.peers"),
        ("set acme --remove-route 10.1.0.0/16", "--force"),
        ("show nobody", "no tenant"),
        ("remove nobody", "no tenant"),
    ] {
        shell.fails(&format!("tenant {line}"), 2, words);
    }
    assert_eq!(shell.ok("config"), before);
}
