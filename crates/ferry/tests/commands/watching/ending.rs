//! `ferry flow list` and `ferry flow kill`, and the changes of configuration that end flows.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;
use std::process::Stdio;

use ferry_wire::Side;
use ferry_wire::survey::Survey;
use nix::sys::signal::Signal;

use super::flows::SYN;
use super::hosts::{SERVER, VIP, tenant};
use super::{Background, Scene};
use crate::rig::eventually;

const TENANTS_ROUTE: &str = "[[edge.routes]]\nside = 'tenants'\nprefix = '10.0.0.0/24'\nvia = ['127.0.0.1:9']\nmac = '02:00:00:00:00:01'\n";

impl Scene {
    #[track_caller]
    fn count(&self, selector: &str) -> u64 {
        let survey: Survey = self.shell.json(&format!("flow list {selector}"));
        assert!(survey.unseen.is_empty(), "{selector}: {survey:?}");
        survey.matched
    }

    /// Opens forty connections to the VIP, and gives the clients of this backend.
    fn clients_of(&self, backend: SocketAddrV4) -> BTreeSet<SocketAddrV4> {
        let clients = (2000..2040).map(|port| SocketAddrV4::new(*SERVER.ip(), port));
        clients.filter(|&client| self.hosts.pass(Side::Outside, client, VIP, SYN)[1] == backend).collect()
    }

    fn nat_log_has(&self, text: &str) -> usize {
        let files = std::fs::read_dir(self.file("nat")).unwrap().map(|file| file.unwrap().path());
        files.map(|file| std::fs::read_to_string(file).unwrap_or_default().matches(text).count()).sum()
    }
}

#[test]
fn a_kill_during_a_rescale_ends_all_that_it_selects_and_nothing_else() {
    let scene = Scene::new("");
    (0..300).for_each(|number| _ = scene.hosts.open(tenant(number)));
    let listed: Survey = scene.shell.json("flow list --host 10.0.0.0/24 --limit 7");
    assert_eq!((listed.matched, listed.flows.len()), (255, 7));
    assert!(scene.shell.ok("flow list --host 10.0.0.1 --port 443").contains("10.0.0.1:5000"));

    let viewer = std::fs::read_to_string(scene.file(".ferry/keys/viewer.token")).unwrap();
    scene.shell.ok(&format!("flow list --token {}", viewer.trim()));
    scene.shell.fails(&format!("flow kill --port 443 --token {}", viewer.trim()), 2, "operator.token");
    scene.shell.fails("flow kill --protocol udp", 2, "--host");
    scene.shell.fails("flow kill --host 10.0.0.1/24", 2, "10.0.0.0/24");

    let mut scaling = Background::start(scene.shell.command("scale 5").stdout(Stdio::null()));
    eventually("the rescale has begun", || {
        scene.folder.client().unwrap().history().unwrap().operations.len() > 1
    });
    let killed: Survey = scene.shell.json("flow kill --host 10.0.0.0/24");
    assert!(scaling.0.wait().unwrap().success());
    assert_eq!((killed.matched, scene.count("--host 10.0.0.0/24"), scene.count("--limit 0")), (255, 0, 45));
    eventually("the NAT log has every kill", || scene.nat_log_has(r#""cause":"killed""#) == 255);

    scene.signal("instance-0", Signal::SIGSTOP);
    scene.shell.fails("flow kill --port 443 --patience 100ms", 3, "");
    scene.signal("instance-0", Signal::SIGCONT);
}

#[test]
fn a_retired_backend_keeps_its_connections_until_it_is_removed() {
    let (scene, backend) = (Scene::new(""), "172.16.0.3:8080".parse().unwrap());
    let mut ends = scene.clients_of(backend);
    scene.shell.ok(&format!("config retire-backend {VIP} {backend}"));
    assert_eq!(scene.count(&format!("--backend {backend}")), ends.len() as u64);

    scene.shell.ok(&format!("config remove-backend {VIP} {backend}"));
    assert_eq!(scene.count(&format!("--vip {VIP}")), 40 - ends.len() as u64);
    ends.insert(backend);
    assert_eq!(scene.hosts.resets(ends.len()), ends);

    scene.shell.ok(&format!("config remove-vip {VIP}"));
    assert_eq!(scene.count("--limit 0"), 0);
}

#[test]
fn idle_flows_end_when_their_backend_is_gone_or_their_route_is_removed() {
    let (scene, backend) = (Scene::new(TENANTS_ROUTE), "172.16.0.3:8080".parse().unwrap());
    let mut ends = scene.clients_of(backend);
    let others = 40 - ends.len() as u64;
    scene.hosts.pass(Side::Tenants, tenant(1), SERVER, SYN);

    let client = scene.folder.client().unwrap().with_force(true);
    let old = client.config().unwrap();
    let mut new = old.clone();
    new.edge.routes.retain(|route| route.side != Side::Tenants);
    new.vips[0].backends[1].state = ferry_wire::config::BackendState::Gone;
    client.configure(&old, &new).unwrap();
    client.configure(&new, &old).unwrap();

    ends.extend([backend, SERVER]);
    assert_eq!(scene.hosts.resets(ends.len()), ends);
    assert_eq!(scene.count("--limit 0"), others);
    eventually("the NAT log says why", || scene.nat_log_has(r#""cause":"route_removed""#) == 1);
}

#[test]
fn every_flow_that_has_carried_a_packet_is_logged_though_its_instance_is_killed() {
    // Only flows that do not wait for the log can carry a packet before the disk has their lines.
    let scene = Scene::with_variables("", &[("FERRY_NAT_LOG_WAIT", "false")]);
    let signal_instances = |signal| {
        let names = scene.layout.processes().map(|process| process.to_string());
        names.filter(|name| name.starts_with("instance")).for_each(|name| scene.signal(&name, signal));
    };
    // Nothing can be written while a file is in the folder's place.
    let folder = scene.file("nat");
    while std::fs::remove_dir_all(&folder).and_then(|()| std::fs::write(&folder, "")).is_err() {}
    let ports = Vec::from_iter((0..50).map(|number| scene.hosts.open(tenant(number))));
    signal_instances(Signal::SIGSTOP);
    std::fs::remove_file(&folder).and_then(|()| std::fs::create_dir_all(&folder)).unwrap();
    signal_instances(Signal::SIGKILL);
    eventually("the NAT log has every flow", || {
        ports.iter().all(|port| scene.nat_log_has(&format!(r#""mapping":"{port}""#)) > 0)
    });
}
