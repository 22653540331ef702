//! Switches that are stopped, added and missed, as an operator and a router see it.

use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use ferry_node::local::Process;
use ferry_wire::SwitchId;
use ferry_wire::api::Status;
use nix::sys::signal::Signal;

use super::hosts::tenant;
use super::{Background, Scene, curl};
use crate::rig::eventually;

impl Scene {
    fn await_voters(&self, ids: &[u16]) {
        eventually("just these switches vote", || {
            let Status { switches, quorum, .. } = self.shell.json("status");
            let listed: Vec<_> = switches.iter().map(|switch| switch.id.0).collect();
            listed == ids && !quorum.changing && usize::from(quorum.reachable) == ids.len()
        });
    }

    /// At an address that no switch has had.
    fn start_switch(&self, id: u16) -> Background {
        let (host, coordinators) = (self.layout.host, self.layout.coordinators());
        let coordinators: Vec<_> = coordinators.map(|id| self.layout.coordinator(id).to_string()).collect();
        let (edge, coordinators) = (13_000 + id, coordinators.join(","));
        let line = format!(
            "switch --id {id} --listen {host}:0 --edge {host}:{edge} --coordinators {coordinators} --keys .ferry/keys"
        );
        Background::start(self.shell.command(&line).stderr(Stdio::null()))
    }
}

#[test]
fn a_switch_leaves_with_nothing_in_its_store_and_any_other_may_come() {
    let mut scene = Scene::new(
        "switches = 2\ntiming.router_hold_time = \"1s\"\n[local]\ninstances = 1\nspares = 0\ncoordinators = 1",
    );
    let readiness = format!("http://{}/readyz", scene.layout.metrics(Process::Switch(SwitchId(0))));
    let public = scene.hosts.open(tenant(1));

    scene.signal("instance-0", Signal::SIGSTOP);
    let passed = scene.hosts.count_passing(tenant(1), 100, |sent| match sent {
        50 => {
            scene.signal("switch-0", Signal::SIGTERM);
            eventually("it is not ready", || curl(&[&readiness]) == (503, "switch 0 is leaving\n".into()));
        }
        100 => scene.signal("instance-0", Signal::SIGCONT),
        _ => {}
    });
    assert_eq!(passed, 100);
    assert!(scene.shell.ok("status").contains("is leaving"));
    scene.await_voters(&[1]);
    eventually("it has exited", || curl(&[&readiness]).0 == 0);
    assert!(scene.shell.ok("status").contains("the configuration expects 2"));

    let added = [0, 7].map(|id| scene.start_switch(id));
    scene.await_voters(&[0, 1, 7]);
    scene.signal("switch-1", Signal::SIGKILL);
    scene.signal("coordinator-0", Signal::SIGSTOP);
    sleep(Duration::from_millis(2500));
    scene.hosts.edge = (scene.layout.host, 13_007).into();
    assert_eq!(scene.hosts.open(tenant(1)), public);

    drop(added);
    scene.signal("coordinator-0", Signal::SIGCONT);
    eventually("the status warns", || {
        let status = scene.shell.ok("status");
        status.contains("0 of 3 voters in reach, and 2 needed") && status.contains("traffic may stop")
    });
}

#[test]
fn a_switch_that_hears_no_worker_says_why_it_is_not_ready() {
    let scene = Scene::new("[local]\ninstances = 1\nspares = 0\ncoordinators = 1");
    let readiness = format!("http://{}/readyz", scene.layout.metrics(Process::Switch(SwitchId(0))));
    eventually("it is ready", || curl(&[&readiness]).0 == 200);

    // With the coordinator running the worker would be fenced, and the switch would have none to miss.
    let stopped = ["coordinator-0", "instance-0"];
    stopped.iter().for_each(|process| scene.signal(process, Signal::SIGSTOP));
    let reason = "the tier has no voters yet, or this switch hears no worker\n";
    eventually("it is not ready", || curl(&[&readiness]) == (503, reason.into()));

    stopped.iter().rev().for_each(|process| scene.signal(process, Signal::SIGCONT));
    eventually("it is ready again", || curl(&[&readiness]).0 == 200);
}

#[test]
fn the_status_says_what_a_silent_switch_will_cause_until_it_is_forgotten() {
    let scene = Scene::new("switches = 3\n[local]\ninstances = 1\nspares = 0\ncoordinators = 1");
    let warning = "idle flows are kept for a silent switch until their ports or their room are needed";
    scene.await_voters(&[0, 1, 2]);
    scene.signal("switch-2", Signal::SIGKILL);
    eventually("the status warns", || {
        let status = scene.shell.ok("status");
        let names_it =
            status.lines().any(|line| line.contains("switch 2 at") && line.contains("is unreachable"));
        names_it && status.contains(warning) && status.contains("start it, or `ferry forget` it")
    });
    scene.shell.ok("forget 2");
    eventually("it warns no more", || !scene.shell.ok("status").contains(warning));
}
