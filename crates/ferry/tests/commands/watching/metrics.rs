//! Metrics and rules, as Prometheus's own tools see them; and health, readiness and log lines.

use std::process::{Command, Stdio};

use ferry_node::local::Process;
use ferry_wire::api::History;
use ferry_wire::{CoordinatorId, InstanceId, SwitchId};
use nix::sys::signal::Signal;
use serde_json::Value;

use super::{Background, Scene, curl, output};
use crate::rig::eventually;

impl Scene {
    fn get(&self, process: Process, path: &str) -> (u16, String) {
        curl(&[&format!("http://{}{path}", self.layout.metrics(process))])
    }
}

#[test]
fn the_rules_fire_when_they_should() {
    output(Command::new("promtool").args([
        "test",
        "rules",
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts-test.yml"),
    ]));
}

#[test]
fn prometheus_scrapes_a_tier_and_sees_what_happens_to_it() {
    // The load is of DNS flows. They must still be open when their ports are counted, however late that is.
    let scene = Scene::new("local.workers = 2\ntimeouts.dns_ntp = '600s'");
    let (config, address) = (scene.folder.prometheus(), format!("{}:9090", scene.layout.host));
    output(Command::new("promtool").args(["check", "config"]).arg(&config));
    let mut command = Command::new("prometheus");
    command.arg("--config.file").arg(config).args(["--web.listen-address", &address]);
    let _prometheus =
        Background::start(command.arg("--storage.tsdb.path").arg(scene.file("data")).stderr(Stdio::null()));
    let shows = |query: &str| {
        eventually(query, || {
            let (_, body) = curl(&[
                &format!("http://{address}/api/v1/query"),
                "--data-urlencode",
                &format!("query={query}"),
            ]);
            serde_json::from_str::<Value>(&body).is_ok_and(|answer| answer["data"]["result"][0].is_object())
        });
    };

    scene.hosts.under_load(|| {
        scene.shell.ok("scale 4");
        shows(&format!("sum(up) == {}", scene.layout.processes().count()));
        shows(
            "sum(rate(ferry_switch_packets_total[1m])) > 0 and sum(rate(ferry_worker_packets_total[1m])) > 0",
        );
    });
    shows(
        "sum(ferry_worker_flows) == sum(ferry_tier_ports_used) > 0 and sum(ferry_tier_fullest_slot_ratio) > 0",
    );
    let flips =
        scene.shell.json::<History>("history").moves.iter().filter(|past| past.aborted.is_none()).count();
    shows(&format!(
        "sum(ferry_worker_pause_seconds_count) - sum(ferry_worker_aborted_holds_total) == {flips}"
    ));

    scene.signal("switch-1", Signal::SIGSTOP);
    scene.shell.ok("scale 3");
    shows(
        r#"ALERTS{alertname="FerrySwitchLagging", switch="1"} and on () count(ALERTS{alertname="FerrySwitchLagging"}) == 1"#,
    );
    scene.signal("switch-1", Signal::SIGCONT);

    scene.shell.ok("autoscale --min 3 --max 3");
    for process in scene.layout.processes().filter(|process| !matches!(process, Process::Log(_))) {
        scene.shell.write("scrape", &scene.get(process, "/metrics").1);
        let scrape = std::fs::File::open(scene.file("scrape")).unwrap();
        output(Command::new("promtool").args(["check", "metrics"]).stdin(scrape));
    }

    scene.shell.ok("tenant add acme --vni 5001 --route 10.1.0.0/16,127.0.0.9:4789,02:00:00:00:00:09");
    let dashboard: Value =
        serde_json::from_str(include_str!("../../../../../deploy/dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter().filter(|panel| panel["type"] != "row");
    for target in panels.flat_map(|panel| panel["targets"].as_array().unwrap()) {
        shows(&target["expr"].as_str().unwrap().replace("$__rate_interval", "1m"));
    }

    // A rule on a series that does not exist would never fire, and one that begins with its first event would miss that.
    let rules = include_str!("../../../../../deploy/alerts.yml");
    eventually("Prometheus evaluates every rule", || {
        let (_, body) = curl(&[&format!("http://{address}/api/v1/rules")]);
        body.matches(r#""health":"ok""#).count() == rules.matches("- alert:").count()
    });
    for (at, _) in rules.match_indices("ferry_").chain(rules.match_indices("etcd_")) {
        let (name, rest) =
            rules[at..].split_at(rules[at..].find(|c: char| !c.is_alphanumeric() && c != '_').unwrap());
        let reasons = rest.strip_prefix("{reason=").and_then(|rest| rest.split('"').nth(1));
        match reasons {
            Some(reasons) => {
                reasons.split('|').for_each(|reason| shows(&format!(r#"{name}{{reason="{reason}"}}"#)))
            }
            None => shows(name),
        }
    }
}

#[test]
fn a_node_that_is_cut_off_is_healthy_but_not_ready() {
    let scene = Scene::new("");
    let nodes = [
        Process::Coordinator(CoordinatorId(0)),
        Process::Instance(InstanceId(0)),
        Process::Switch(SwitchId(0)),
    ];
    let statuses = |path| nodes.map(|node| scene.get(node, path).0);
    eventually("all are ready", || {
        statuses("/readyz") == [200; 3] && scene.get(Process::Log(0), "/readyz").0 == 200
    });

    let others = ["coordinator-1", "coordinator-2", "switch-1", "switch-2", "log-0", "log-1"];
    others.iter().for_each(|process| scene.signal(process, Signal::SIGSTOP));
    eventually("there is no leader, and no lease", || statuses("/readyz") == [503, 503, 200]);
    assert_eq!(scene.get(nodes[1], "/readyz").1, "worker 0.0 has no lease\n");
    assert_eq!((statuses("/healthz"), statuses("/other")), ([200; 3], [404; 3]));

    others.iter().for_each(|process| scene.signal(process, Signal::SIGCONT));
    eventually("all are ready again", || statuses("/readyz") == [200; 3]);
}

#[test]
fn log_lines_are_objects_with_fields() {
    let scene = Scene::new("");
    eventually("a worker says that it joined", || {
        let text = std::fs::read_to_string(scene.folder.output(Process::Instance(InstanceId(1)))).unwrap();
        let mut lines = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        lines.any(|line| {
            line["message"] == "joined" && line["node"] == "worker 1.0" && line["level"] == "INFO"
        })
    });
}
