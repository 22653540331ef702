//! Keys are replaced under traffic, in a tier whose nodes each have a key directory of their own.
//!
//! `released-keys/` is what `ferry keys --hosts 127.40.0.1` wrote in the first release. It protects nothing.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::{SocketAddr, SocketAddrV4};
use std::process::Command;
use std::sync::{MutexGuard, mpsc};
use std::thread;

use ferry_node::keys::{NodeKeys, NodeName, Role};
use ferry_node::local::Layout;
use ferry_wire::SwitchId;
use ferry_wire::api::Status;
use ferry_wire::config_file::Shape;

use super::hosts::{self, Hosts, tenant};
use super::{Background, output};
use crate::rig::{Shell, eventually, take_turn};

const RELEASED_KEYS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/watching/released-keys");
pub(super) const INSTALL: &str = r#"cp -r "$FERRY_KEYS"/nodes/. hosts/"#;

/// A tier that is started node by node, as the runbook does it.
pub(super) struct Fleet {
    running: BTreeMap<String, Background>,
    pub shell: Shell,
    pub layout: Layout,
    hosts: Hosts,
    _turn: MutexGuard<'static, ()>,
}

pub(super) fn list(addresses: impl Iterator<Item = SocketAddr>) -> String {
    addresses.map(|address| address.to_string()).collect::<Vec<_>>().join(",")
}

impl Fleet {
    /// `make_keys` fills the folder `keys`.
    pub fn start(make_keys: impl FnOnce(&Self)) -> Self {
        let (_turn, shell, socket) = (take_turn(), Shell::new(), hosts::bind());
        let shape = Shape { instances: 2, spares: 1, workers: 2, coordinators: 2 };
        let (host, placement) = ([127, 40, 0, 1].into(), Default::default());
        let layout = Layout { host, shape, switches: 3, log_members: 3, placement };
        shell.write("ferry.toml", &hosts::settings(&socket));
        let mut fleet = Self { running: [].into(), hosts: Hosts::new(socket, &layout), shell, layout, _turn };
        let nodes: Vec<_> = fleet.layout.processes().map(|process| process.to_string()).collect();
        make_keys(&fleet);
        fleet.shell.ok(&format!("keys issue keys {}", nodes.join(" ")));
        fleet.sh(INSTALL);
        nodes.iter().for_each(|node| fleet.run(node));
        fleet.ok("init --new ferry.toml");
        eventually("all have joined", || fleet.status().instances.iter().filter(|it| it.ready).count() == 3);
        eventually("all vote", || fleet.status().quorum.voters == 3);
        fleet.ok("scale 2");
        fleet
    }

    /// At the address that the layout now gives it.
    pub fn line_of(&self, node: &str) -> String {
        let (layout, NodeName { role, id }) = (&self.layout, node.parse().unwrap());
        let log = list((0..3).map(|member| layout.log(member)));
        let tier = format!("--coordinators {}", list(layout.coordinators().map(|id| layout.coordinator(id))));
        let line = match role {
            Role::Log => format!("log-member --members {log} --disk {node}.disk"),
            Role::Coordinator => format!("coordinator {tier} --log {log}"),
            Role::Switch => {
                let edge = layout.edge(SwitchId(id));
                let listen = SocketAddr::new(edge.ip(), 15_000 + id);
                format!("switch {tier} --fabric udp --listen {listen} --edge {edge} --state-dir {node}.disk")
            }
            Role::Instance => {
                format!(
                    "instance {tier} --workers 2 --listen {}",
                    SocketAddr::new(layout.host, 15_100 + 2 * id)
                )
            }
        };
        format!("{line} --id {id} --keys hosts/{node}")
    }

    pub fn run(&mut self, node: &str) {
        let log = File::create(self.shell.dir().join(format!("{node}.log"))).unwrap();
        self.running
            .insert(node.into(), Background::start(self.shell.command(&self.line_of(node)).stderr(log)));
    }

    pub fn kill(&mut self, node: &str) {
        self.running.remove(node);
    }

    /// Waits until the node has exited by itself, and gives what it has logged.
    pub fn await_exit(&mut self, node: &str) -> String {
        let mut running = self.running.remove(node).unwrap();
        eventually(&format!("{node} exits"), || running.0.try_wait().unwrap().is_some());
        std::fs::read_to_string(self.shell.dir().join(format!("{node}.log"))).unwrap()
    }

    pub fn sh(&self, script: &str) {
        output(
            Command::new("sh").args(["-ec", script]).env("FERRY_KEYS", "keys").current_dir(self.shell.dir()),
        );
    }

    /// Adds the options that name the tier.
    pub fn to(&self, line: &str) -> String {
        format!("{line} --api {} --keys keys", list(self.layout.apis().into_iter()))
    }

    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        self.shell.ok(&self.to(line))
    }

    pub fn status(&self) -> Status {
        self.shell.json(&self.to("status"))
    }

    pub fn keys(&self) -> Vec<NodeKeys> {
        self.shell.json(&self.to("keys status"))
    }

    /// Some flows through the NAT, each with its public port.
    pub fn mappings(&self) -> Vec<(SocketAddrV4, SocketAddrV4)> {
        (0..16).map(|number| (tenant(number), self.hosts.open(tenant(number)))).collect()
    }

    /// Fails if a packet is lost meanwhile, or a flow's mapping changes.
    fn under_traffic(&self, work: impl FnOnce()) {
        let (hosts, (working, has_ended)) = (&self.hosts, mpsc::channel::<()>());
        let flows = self.mappings();
        thread::scope(|scope| {
            scope.spawn(move || {
                let goes_on = |_: &_| has_ended.try_recv() == Err(mpsc::TryRecvError::Empty);
                for &(flow, public) in flows.iter().cycle().take_while(goes_on).chain(&flows) {
                    assert_eq!((hosts.count_passing(flow, 5, |_| {}), hosts.open(flow)), (5, public));
                }
            });
            let _working = working;
            work();
        });
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        if thread::panicking() {
            _ = Command::new("sh").args(["-c", "tail -n 8 *.log"]).current_dir(self.shell.dir()).status();
        }
    }
}

#[test]
fn the_first_releases_keys_are_rotated_away_and_no_step_can_be_taken_early() {
    let mut fleet = Fleet::start(|fleet| fleet.sh(&format!("cp -r '{RELEASED_KEYS}' keys")));
    let incarnations = |status: Status| Vec::from_iter(status.instances.iter().map(|it| it.incarnation));
    let before = incarnations(fleet.status());
    assert!(fleet.keys().into_iter().all(|it| it.keys.unwrap().shared));

    fleet.under_traffic(|| {
        for (step, forgotten) in [(1, "log-1"), (2, "instance-1"), (3, "coordinator-1")] {
            assert!(fleet.ok("keys rotate --valid-for 30days").contains(&format!("Step {step} of 3")));
            fleet.sh(&format!("cd keys/nodes; cp -r $(ls | grep -vx {forgotten}) ../../hosts"));
            eventually("the refusal names that node alone", || {
                let refused = fleet.shell.command(&fleet.to("keys rotate --wait 0s")).output().unwrap();
                let said = String::from_utf8(refused.stderr).unwrap();
                assert_eq!(refused.status.code(), Some(2), "{said}");
                said.contains(&format!("\n  {forgotten}: uses")) && said.lines().count() == 3
            });
            fleet.sh(INSTALL);
        }
        assert!(fleet.ok("keys rotate").contains("complete"));
        fleet.ok("scale 3");
    });
    assert_eq!(incarnations(fleet.status()), before);
    let reports: Vec<_> = fleet.keys().into_iter().map(|it| it.keys.unwrap()).collect();
    assert_eq!(reports.len(), fleet.layout.processes().count());
    assert!(reports.iter().all(|it| !it.shared && it.stage.to_string() == "uses generation 2, trusts 2"));
    assert!(fleet.ok("status").contains("the certificates expire in 29 days"));
    let old_token = std::fs::read_to_string(format!("{RELEASED_KEYS}/operator.token")).unwrap();
    fleet.shell.fails(&fleet.to(&format!("status --token {}", old_token.trim())), 2, "missing or wrong");

    fleet.sh(&format!("cp '{RELEASED_KEYS}'/* hosts/switch-0"));
    fleet.under_traffic(|| eventually("it is noticed", || fleet.ok("status").contains("switch-0 refuses")));
    fleet.kill("instance-2");
    let as_another = fleet.line_of("instance-2").replace("hosts/instance-2", "hosts/instance-1");
    fleet.shell.fails(&as_another, 2, "is the certificate of instance-1");
}

#[test]
fn a_revoked_instance_that_keeps_running_is_shut_out() {
    let fleet = Fleet::start(|fleet| _ = fleet.shell.ok("keys keys --hosts 127.40.0.1"));
    fleet.shell.fails(&fleet.to("keys revoke instance-1"), 2, "`ferry drain` it first");
    fleet.under_traffic(|| {
        fleet.ok("drain 1");
        output(fleet.shell.command(&fleet.to("keys revoke instance-1")).args(["--install", INSTALL]));
    });
    let heard = fleet.keys().into_iter().filter(|it| it.keys.is_some()).map(|it| it.node.to_string());
    let heard: Vec<_> = heard.collect();
    assert!(
        heard.len() == fleet.layout.processes().count() - 1 && !heard.contains(&"instance-1".into()),
        "{heard:?}"
    );
    eventually("it is out of reach", || {
        !fleet.status().instances.iter().any(|it| it.id.0 == 1 && it.reachable)
    });
}

#[test]
fn a_revoked_instance_that_has_been_filled_again_is_not_cut_off_without_force() {
    let fleet = Fleet::start(|fleet| _ = fleet.shell.ok("keys keys --hosts 127.40.0.1"));
    for line in ["drain 1", "keys revoke instance-1", "fill 1"] {
        fleet.ok(line);
    }
    let rotate = |line| fleet.shell.command(&fleet.to(line)).args(["--install", INSTALL]).output().unwrap();
    let refused = rotate("keys rotate");
    assert!(
        String::from_utf8_lossy(&refused.stderr).contains("the revoked instance-1 has flows"),
        "{refused:?}"
    );
    assert!(fleet.ok("keys rotate --force").contains("Step 2 of 3"));
}

#[test]
fn nor_is_it_filled_once_the_files_that_cut_it_off_have_been_written() {
    let fleet = Fleet::start(|fleet| _ = fleet.shell.ok("keys keys --hosts 127.40.0.1"));
    for line in ["drain 1", "keys revoke instance-1"] {
        fleet.ok(line);
    }
    fleet.sh(INSTALL);
    assert!(fleet.ok("keys rotate").contains("Step 2 of 3"));
    let filled = fleet.shell.command(&fleet.to("fill 1")).output().unwrap();
    assert!(!filled.status.success(), "it is given slots just before it is cut off");
}

#[test]
fn a_coordinator_and_a_switch_are_revoked_while_an_instance_is_down() {
    let mut fleet = Fleet::start(|fleet| _ = fleet.shell.ok("keys keys --hosts 127.40.0.1"));
    for (line, why) in [
        ("coordinator-0", "stop it first"),
        ("switch-2", "stop it first"),
        ("switch-22", "is not a node of this tier"),
        ("coordinator-0 --force --keep-tokens", "knows the tokens"),
    ] {
        fleet.shell.fails(&fleet.to(&format!("keys revoke {line}")), 2, why);
    }
    let spare = fleet.status().instances.into_iter().find(|it| it.slots == 0).unwrap().id;
    let skipped = format!("instance-{}", spare.0);
    ["coordinator-0", "switch-2", &skipped].into_iter().for_each(|node| fleet.kill(node));
    eventually("the switch is missed", || {
        fleet.status().switches.iter().map(|it| it.reachable).eq([true, true, false])
    });

    let revoke = fleet.to("keys revoke coordinator-0 switch-2 --wait 0s");
    fleet.sh("cp keys/authority.json before.json");
    fleet.shell.fails(&revoke, 2, &format!("{skipped}: does not answer"));
    fleet.sh("cmp keys/authority.json before.json");
    assert!(
        fleet.ok(&format!("keys revoke coordinator-0 switch-2 --skip {skipped}")).contains("Step 1 of 3")
    );
    fleet.shell.fails(
        &fleet.to(&format!("keys rotate --skip {skipped} --keep-tokens")),
        2,
        "knows the tokens",
    );
    // One that answers may have flows, whatever the operator believes.
    let hasty = fleet.to(&format!("keys rotate --skip {skipped},switch-0 --wait 0s"));
    fleet.shell.fails(&hasty, 2, "switch-0");
    fleet.run(&skipped);
    eventually("it reports", || {
        fleet.keys().iter().any(|it| it.node.to_string() == skipped && it.keys.is_some())
    });
    fleet.sh(&format!("kill -STOP {}", fleet.running[&skipped].0.id()));
    output(
        fleet.shell.command(&fleet.to(&format!("keys rotate --skip {skipped}"))).args(["--install", INSTALL]),
    );

    fleet.kill(&skipped);
    ["coordinator-0", "switch-2", &skipped].into_iter().for_each(|node| fleet.run(node));
    let silent = || {
        let nodes = fleet.keys().into_iter().filter(|it| it.keys.is_none());
        Vec::from_iter(nodes.map(|it| it.node.to_string()))
    };
    eventually("the skipped instance is back", || !silent().contains(&skipped));
    let is_refused_by_the_log = || {
        let said = std::fs::read_to_string(fleet.shell.dir().join("coordinator-0.log")).unwrap();
        said.contains("the log gave no reply")
    };
    eventually("the coordinator has tried the log", is_refused_by_the_log);
    assert_eq!(silent(), ["coordinator-0", "switch-2"]);
    let stolen =
        std::fs::read_to_string(fleet.shell.dir().join("hosts/coordinator-0/operator.token")).unwrap();
    fleet.shell.fails(&fleet.to(&format!("status --token {}", stolen.trim())), 2, "missing or wrong");
    // Other hosts may take these names, with their role's certificate, so the next rotation waits for them again.
    fleet.shell.fails(&fleet.to("keys rotate --wait 0s"), 2, "switch-2");
}

#[test]
fn a_tier_recovers_from_steps_that_waited_for_nobody() {
    let fleet = Fleet::start(|fleet| _ = fleet.shell.ok("keys keys --hosts 127.40.0.1"));
    for step in [1, 2] {
        assert!(fleet.ok("keys rotate --unchecked").contains(&format!("Step {step} of 3")));
    }
    fleet.sh(INSTALL);
    eventually("every node has the files", || {
        let shown = fleet.shell.command(&fleet.to("keys status")).output().unwrap().stdout;
        String::from_utf8(shown).unwrap().matches("1 and 2").count() == fleet.layout.processes().count()
    });
}
