//! Every process of a tier is killed at once, and starts again on the disks that it had.

use std::time::Duration;

use ferry_node::config_file;
use ferry_node::local::{Disk, Options, Process, Tier};
use ferry_wire::api::Status;
use ferry_wire::confirmation::{Question, Review};
use ferry_wire::{ConfigFile, InstanceId};

use crate::rig::{FERRY, Shell, eventually, take_turn};

/// It owns slots.
const MISSING: Process = Process::Instance(InstanceId(0));

fn serving_tier(shell: &Shell) -> Tier {
    let config = config_file::founding(ConfigFile::default()).unwrap();
    let tier = Tier::lay_out(Options::new(shell.dir().join(".ferry"), FERRY, config)).unwrap();
    let timeout = Duration::from_secs(60);
    tier.start().unwrap();
    tier.found(timeout).unwrap();
    tier.wait_until_joined(timeout).unwrap();
    shell.ok("scale 2");
    tier
}

/// Kills the processes that are `struck`, and starts again all of them that are not `dead`.
fn cut_the_power(tier: &Tier, struck: fn(&Process) -> bool, dead: Option<Process>) {
    let struck = Vec::from_iter(tier.processes().filter(struck));
    let shot = Vec::from_iter(struck.iter().map(|&process| tier.shoot(process).unwrap()));
    shot.into_iter().for_each(|mut child| _ = child.wait().unwrap());
    for process in struck.into_iter().filter(|&process| Some(process) != dead) {
        tier.restart(process, Disk::Kept).unwrap();
    }
}

fn status(tier: &Tier) -> Option<Status> {
    tier.client().unwrap().status().ok()
}

/// The owners have lost their flows, so their slots are failed over. A scale then needs leases, joins and witnesses.
fn goes_on(shell: &Shell, tier: &Tier) {
    eventually("the slots have new owners", || {
        status(tier).is_some_and(|it| {
            !it.failovers.is_empty() && it.orphaned_slots == 0 && it.instances.iter().all(|it| it.reachable)
        })
    });
    eventually("the tier scales", || shell.command("scale 3").output().unwrap().status.success());
    assert!(shell.ok("confirm --dry-run").contains("does not wait"));
    tier.check_alive().unwrap();
}

#[test]
fn a_tier_whose_hosts_all_return_needs_nobody() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = serving_tier(&shell);
    cut_the_power(&tier, |_| true, None);
    goes_on(&shell, &tier);
}

#[test]
fn nor_does_one_whose_log_has_run_on_though_a_host_is_missing() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = serving_tier(&shell);
    cut_the_power(&tier, |process| !matches!(process, Process::Log(_)), Some(MISSING));
    goes_on(&shell, &tier);
}

#[test]
fn a_host_that_does_not_return_is_named_and_the_tier_goes_on_once_that_is_confirmed() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = serving_tier(&shell);
    cut_the_power(&tier, |_| true, Some(MISSING));
    eventually("the status names the missing instance", || {
        let said = shell.command("status").output().unwrap().stdout;
        Vec::from_iter(String::from_utf8_lossy(&said).split_whitespace())
            .join(" ")
            .contains("hear from instance 0;")
    });
    let review: Review = shell.json("confirm --dry-run");
    assert_eq!((review.question, review.unheard), (Some(Question::Restarted), vec!["instance 0".into()]));
    assert!(shell.ok("confirm --dry-run").contains("has not heard from instance 0"));
    shell.fails("confirm --backup", 2, "waits to hear from instance 0");
    assert!(status(&tier).unwrap().failovers.is_empty(), "it has acted unconfirmed");

    assert!(shell.ok("confirm").contains("goes on without instance 0"));
    goes_on(&shell, &tier);
}
