//! Commands and requests that change a VIP or end flows do what they say, once.

use std::net::SocketAddrV4;

use ferry_wire::Side;
use ferry_wire::config::{HealthCheck, VipStatus};
use ferry_wire::packet::build::Transport;
use ferry_wire::survey::Survey;
use nix::sys::signal::Signal;
use serde_json::json;

use super::flows::SYN;
use super::hosts::{SERVER, VIP, tenant};
use super::{Scene, curl};

impl Scene {
    fn send_with_key(&self, key: &str, method: &str, path: &str, body: &str) -> (u16, serde_json::Value) {
        let token = std::fs::read_to_string(self.file(".ferry/keys/operator.token")).unwrap();
        let (status, answer) = curl(&[
            "--cacert",
            self.file(".ferry/keys/ca.pem").to_str().unwrap(),
            &format!("-HAuthorization: Bearer {}", token.trim()),
            &format!("-HIdempotency-Key: {key}"),
            "-HContent-Type: application/json",
            &format!("-X{method}"),
            &format!("-d{body}"),
            &format!("https://{}{path}", self.layout.apis()[0]),
        ]);
        (status, serde_json::from_str(&answer).unwrap())
    }

    fn vip(&self) -> ferry_wire::config::Vip {
        self.shell.json::<VipStatus>(&format!("vip show {VIP}")).config
    }
}

#[test]
fn a_kill_or_a_removal_that_comes_again_with_its_key_changes_nothing_more() {
    let scene = Scene::new("");
    for host in [1, 2] {
        scene.hosts.open(tenant(host));
        let (status, answer) =
            scene.send_with_key("kill", "POST", "/v1/flows/kill", r#"{"select":{"port":443}}"#);
        assert_eq!((status, answer["matched"].as_u64()), (200, Some(1)));

        let path = format!("/v1/vips/{VIP}/backends/172.16.0.3:8080");
        assert_eq!(scene.send_with_key("kill", "DELETE", &path, "{}").0, 409);
        assert_eq!(scene.send_with_key("remove", "DELETE", &path, "{}").0, 200);
        assert_eq!(scene.vip().backends.len(), host as usize);
        scene.shell.ok(&format!("vip add-backend {VIP} 172.16.0.3:8080"));
    }
    assert_eq!(scene.shell.json::<Survey>("flow list").matched, 1);
}

#[test]
fn a_vip_command_changes_no_more_than_it_says() {
    let scene = Scene::new("");
    let before = scene.vip();
    scene.shell.fails(&format!("vip add-backend {VIP} 172.16.0.9:80 224.0.0.1:80"), 2, "224.0.0.1");
    assert_eq!(scene.vip(), before);

    scene.shell.ok(&format!("vip set {VIP} --health-http /healthz"));
    scene.shell.ok(&format!("vip set {VIP} --health-port 81"));
    assert_eq!(scene.vip().health, Some(HealthCheck { port: Some(81), http: Some("/healthz".into()) }));
    scene.shell.ok(&format!("vip set {VIP} --health-check --health-port 82"));
    assert_eq!(scene.vip().health, Some(HealthCheck { port: Some(82), http: None }));
}

#[test]
fn a_port_that_has_a_translated_flow_becomes_a_backends_only_by_force() {
    let (scene, host) = (Scene::new(""), tenant(1));
    scene.hosts.pass(Side::Tenants, host, SERVER, SYN);
    let forward = |protocol| format!("vip add 198.51.100.9:22/{protocol} {host} --tenant default");
    scene.shell.fails(&forward("tcp"), 2, "would be ended");
    scene.shell.ok(&forward("udp"));
    scene.shell.ok(&format!("{} --force", forward("tcp")));
}

#[test]
fn so_it_does_if_a_request_replaces_the_whole_configuration() {
    let (scene, host) = (Scene::new(""), tenant(1));
    scene.hosts.pass(Side::Tenants, host, SERVER, SYN);
    let mut config = scene.shell.json::<serde_json::Value>("config");
    let vip = json!({ "address": "198.51.100.9:22", "tenant": "default", "backends": [{ "address": host }] });
    config["vips"].as_array_mut().unwrap().push(vip);
    let put = |force: bool| {
        let body = json!({ "config": config, "force": force }).to_string();
        let mut answers =
            (0..20).map(|_| scene.send_with_key(&force.to_string(), "PUT", "/v1/config", &body));
        answers.find(|&(status, _)| status != 503).unwrap()
    };
    let (status, answer) = put(false);
    assert!(status == 409 && answer.to_string().contains("would be ended"), "{status}: {answer}");
    assert!([200, 202].contains(&put(true).0));
}

#[test]
fn a_port_is_not_taken_for_free_while_its_slot_cannot_be_searched() {
    let scene = Scene::new("timing.lease = '10s'");
    let [port, _] = scene.hosts.pass(Side::Tenants, tenant(1), SERVER, SYN);
    let forward = format!("vip add {port} 172.16.0.9:22");
    let signal_all = |signal| ["instance-0", "instance-1"].map(|it| scene.signal(it, signal));
    signal_all(Signal::SIGSTOP);
    let refused = scene.shell.command(&format!("{forward} --patience 1ms")).output().unwrap();
    signal_all(Signal::SIGCONT);
    assert!(!refused.status.success());
    scene.shell.fails(&forward, 2, "would be ended");
}

#[test]
fn a_port_that_has_a_translated_flow_becomes_a_health_port_only_by_force() {
    let (scene, host) = (Scene::new(""), tenant(1));
    scene.shell.ok(&format!("vip add 198.51.100.9:99/udp {}:99 --tenant default", host.ip()));
    scene.hosts.pass(Side::Tenants, host, SERVER, SYN);
    let line = format!("vip set 198.51.100.9:99 --health-port {}", host.port());
    assert!(!scene.shell.command(&line).output().unwrap().status.success(), "the health check took the port");
}

/// The search keeps the findings of the first slots, so it misses most of these flows, and one is enough.
#[test]
fn many_balanced_flows_do_not_hide_the_translated_one_that_a_new_backend_would_end() {
    let (scene, host) = (Scene::new(""), tenant(1));
    let busy = "198.51.100.8:99";
    scene.shell.ok(&format!("vip add {busy}/udp {host}"));
    for number in 0..10_000 {
        let client = SocketAddrV4::new(*SERVER.ip(), 2000 + number);
        scene.hosts.pass(Side::Outside, client, busy.parse().unwrap(), Transport::Udp);
    }
    for port in 7000..7020 {
        scene.hosts.pass(Side::Tenants, host, SocketAddrV4::new(*SERVER.ip(), port), SYN);
        let mut add = scene.shell.command(&format!("vip add 198.51.100.9:99/tcp {host} --tenant default"));
        assert!(!add.output().unwrap().status.success(), "the search missed the flow");
        let select = format!(r#"{{"select":{{"port":{port}}}}}"#);
        assert_eq!(scene.send_with_key(&port.to_string(), "POST", "/v1/flows/kill", &select).0, 200);
    }
}

/// A search for each backend takes four million queries, which no machine answers in time.
#[test]
fn a_tenants_vip_with_many_backends_needs_no_force() {
    let scene = Scene::new("slots = 4096");
    scene.hosts.open(tenant(2000));
    let backends = String::from_iter((0..1000).map(|number| format!(" {}", tenant(number))));
    scene.shell.ok(&format!("vip add 198.51.100.9:99/udp --tenant default --patience 3s{backends}"));
}
