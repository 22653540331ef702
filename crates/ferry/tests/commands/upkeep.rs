//! Upgrades, live configuration and restoring, where they go wrong or must wait.

use std::fs;
use std::net::TcpListener;
use std::time::Duration;

use ferry_node::api::roll::{Attendant, Roll};
use ferry_node::api::{Question, Server};
use ferry_node::local::{Disk, Options, Process, Shape, Tier};
use ferry_wire::api::{Goal, History, InstanceStatus, Operation, Request, Response, Status};
use ferry_wire::{ConfigFile, FORMATS, InstanceId, SwitchId, VERSION};

use crate::rig::{FERRY, Shell, eventually, take_turn};

const TIMEOUT: Duration = Duration::from_secs(60);

/// A tier where the shell's commands find it, whose processes the test can stop and start.
fn start(shell: &Shell, instances: u16, spares: u16) -> Tier {
    let mut config = ConfigFile::default().resolve([1, 2]).unwrap();
    config.timing.back_off = Duration::from_secs(1);
    let options = Options::new(shell.dir().join(".ferry"), FERRY, config);
    let tier =
        Tier::lay_out(Options { shape: Shape { instances, spares, ..Shape::default() }, ..options }).unwrap();
    tier.start().unwrap();
    tier.found(TIMEOUT).unwrap();
    tier.wait_until_joined(TIMEOUT).unwrap();
    shell.ok(&format!("scale {instances}"));
    tier
}

fn instance(id: u16) -> Process {
    Process::Instance(InstanceId(id))
}

fn status(shell: &Shell) -> Status {
    shell.json("status")
}

#[test]
fn a_roll_stops_at_the_first_failure_and_resumes_there() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 2, 1);
    let before = status(&shell).version;
    shell.fails("roll --resume", 2, "no recent operation");
    shell.fails("roll --restart false", 1, "stopped at instance 2: the restart command failed");

    for (id, left) in [(2, "2 0 1"), (0, "0 1"), (1, "1")] {
        shell.fails(
            "roll --resume --join-within 50ms",
            1,
            &format!("stopped at instance {id}: no new process"),
        );
        tier.terminate(instance(id), TIMEOUT).unwrap();
        assert!(shell.ok("roll --resume --dry-run").ends_with(&format!(": {left}\n")));
        tier.restart(instance(id), Disk::Kept).unwrap();
        tier.wait_until_joined(TIMEOUT).unwrap();
    }
    shell.ok("roll --resume");
    let after = status(&shell);
    assert!(after.instances.iter().all(|it| u64::from(it.incarnation.0) > before));
    assert_eq!(after.serving(), 2);
}

/// Rolls three instances as far as the last one's fill.
fn roll_until_the_last_fill(shell: &Shell) -> Tier {
    let tier = start(shell, 3, 0);
    for id in 0..3 {
        let line = if id == 0 { "roll --restart false" } else { "roll --resume --restart false" };
        shell.fails(line, 1, &format!("stopped at instance {id}: the restart command failed"));
        tier.terminate(instance(id), TIMEOUT).unwrap();
        tier.restart(instance(id), Disk::Kept).unwrap();
        tier.wait_until_joined(TIMEOUT).unwrap();
    }
    tier
}

/// The first instance then crashes, and is left dead.
fn roll_until_one_is_lost(shell: &Shell) -> Tier {
    let tier = roll_until_the_last_fill(shell);
    tier.kill(instance(0)).unwrap();
    eventually("its slots have heirs", || {
        let status = status(shell);
        status.orphaned_slots == 0 && status.instances.iter().all(|it| it.id.0 != 0 || it.slots == 0)
    });
    tier
}

#[test]
fn a_roll_ends_with_as_many_serving_as_it_began_with() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = roll_until_one_is_lost(&shell);
    tier.restart(instance(0), Disk::Kept).unwrap();
    shell.ok("roll --resume");
    assert_eq!(status(&shell).serving(), 3);
    let last = shell.json::<History>("history").operations.pop().unwrap();
    assert_eq!(last.goal, Goal::Keep(3), "the fill was enough, so this shows nothing");
}

#[test]
fn a_roll_that_cannot_get_back_to_its_size_says_so() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = roll_until_one_is_lost(&shell);
    shell.fails(
        "roll --resume --join-within 50ms",
        1,
        "fewer instances serve than the 3 that the roll began with",
    );
    tier.restart(instance(0), Disk::Kept).unwrap();
    shell.ok("roll --resume");
    assert_eq!(status(&shell).serving(), 3);
}

#[test]
fn a_roll_does_not_scale_onto_an_instance_that_an_operator_has_drained_meanwhile() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let _tier = roll_until_the_last_fill(&shell);
    shell.ok("drain 0");
    shell.ok("roll --resume");
    let serves: Vec<_> = status(&shell).instances.iter().map(|it| it.slots > 0).collect();
    assert_eq!(serves, [false, true, true]);
}

#[test]
fn a_roll_does_not_wait_for_an_instance_that_the_autoscaler_has_given_up() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = roll_until_the_last_fill(&shell);
    shell.ok("autoscale --min 1 --max 1");
    eventually("one serves", || status(&shell).serving() == 1);
    let is_given_up = |it: &&InstanceStatus| it.slots == 0 && it.id.0 != 2;
    let given_up = status(&shell).instances.iter().find(is_given_up).unwrap().id;
    tier.terminate(Process::Instance(given_up), TIMEOUT).unwrap();
    shell.ok("roll --resume --join-within 5s");
}

#[test]
fn a_roll_leaves_an_instance_empty_that_an_operator_had_drained() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 3, 0);
    shell.ok("drain 2");
    roll_with(&tier, |_| ()).unwrap();
    assert_eq!((status(&shell).size.wanted, status(&shell).instances[2].slots), (2, 0));
}

/// With no spare the drained instance has to carry the flows for a moment.
#[test]
fn nor_does_that_instance_end_up_in_the_place_of_the_only_one_that_served() {
    for spares in [1, 0] {
        let (_turn, shell) = (take_turn(), Shell::new());
        let tier = start(&shell, 2, spares);
        shell.ok("drain 0");
        roll_with(&tier, |_| ()).unwrap();
        let Status { size, instances, .. } = status(&shell);
        assert_eq!((size.wanted, instances[0].slots, instances[0].cordoned), (1, 0, true), "{spares} spares");
    }
}

#[test]
fn a_roll_refills_an_instance_that_was_once_drained_and_serves_again() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 2, 0);
    for command in ["drain 1", "drain 0", "fill 0"] {
        shell.ok(command);
    }
    assert_eq!(status(&shell).serving(), 2);
    roll_with(&tier, |_| ()).unwrap();
    assert_eq!(status(&shell).serving(), 2, "the roll has shrunk the tier");
}

#[test]
fn nor_does_a_roll_grow_the_tier_if_that_instance_is_the_only_one_that_serves() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 2, 0);
    for command in ["drain 1", "drain 0"] {
        shell.ok(command);
    }
    roll_with(&tier, |_| ()).unwrap();
    let Status { size, instances, .. } = status(&shell);
    assert_eq!((size.wanted, instances[0].slots, instances[0].cordoned), (1, 0, true));
}

/// The first roll stops after the restart that has lifted the cordon.
#[test]
fn a_new_roll_puts_back_a_cordon_that_an_abandoned_one_has_lifted() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 3, 0);
    let restart = || {
        tier.terminate(instance(0), TIMEOUT).and_then(|_| tier.restart(instance(0), Disk::Kept)).unwrap();
        tier.wait_until_joined(TIMEOUT).unwrap();
    };
    shell.ok("drain 0");
    shell.fails("roll --restart false", 1, "stopped at instance 0");
    restart();
    roll_with(&tier, |_| ()).unwrap();
    assert!(status(&shell).instances[0].cordoned, "the cordon is lost");

    restart();
    roll_with(&tier, |_| ()).unwrap();
    assert!(!status(&shell).instances[0].cordoned, "the operator's own restart has lifted it");
    assert_eq!(status(&shell).serving(), 2);
}

#[test]
fn a_lost_host_is_replaced_by_the_spare_and_not_by_an_instance_that_an_operator_has_drained() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 3, 1);
    shell.ok("drain 0");
    for (id, flags) in [(0, ""), (3, " --resume"), (1, " --resume"), (2, " --resume --join-within 2s")] {
        shell.fails(
            &format!("roll --restart false{flags}"),
            1,
            &format!("instance {id}: the restart command failed"),
        );
        tier.terminate(instance(id), TIMEOUT).unwrap();
        if id != 1 {
            tier.restart(instance(id), Disk::Kept).unwrap();
        }
    }
    shell.fails("roll --resume", 3, "not replaced: 1.");
    let serving = status(&shell).instances.into_iter().filter(|it| it.slots > 0);
    assert_eq!(Vec::from_iter(serving.map(|it| it.id.0)), [2, 3]);
}

#[test]
fn a_roll_stops_once_a_new_process_has_crashed_although_the_tier_has_recovered() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 2, 1);
    let crash_the_spare = |id| {
        if id != 0 {
            return;
        }
        let before = status(&shell).instances[2].process;
        tier.kill(instance(2)).unwrap();
        tier.restart(instance(2), Disk::Kept).unwrap();
        eventually("it is back", || {
            status(&shell).instances.get(2).is_some_and(|it| it.ready && it.process != before)
        });
    };
    let error = roll_with(&tier, crash_the_spare).unwrap_err();
    assert!(error.to_string().contains("instance 2 has failed"), "{error}");
    assert!(
        shell.json::<History>("history").operations.iter().all(|it| it.goal != Goal::Drain(InstanceId(1)))
    );
}

/// A whole roll. `before_restart` is told of each instance once that is empty.
fn roll_with(tier: &Tier, before_restart: impl Fn(u16)) -> anyhow::Result<()> {
    struct Restarter<'a, F>(&'a Tier, F);
    impl<F: Fn(u16)> Attendant for Restarter<'_, F> {
        fn follow(&mut self, operation: &Operation) -> anyhow::Result<Operation> {
            Ok(self.0.client()?.wait(operation.id, |_| ())?)
        }

        fn restart(&mut self, old: &InstanceStatus) -> anyhow::Result<()> {
            self.1(old.id.0);
            self.0.terminate(Process::Instance(old.id), TIMEOUT)?;
            self.0.restart(Process::Instance(old.id), Disk::Kept)
        }
    }
    let client = tier.client()?;
    let (roll, mut restarter) = (Roll::begin(&client)?, Restarter(tier, before_restart));
    roll.left.iter().try_for_each(|&id| roll.replace(id, TIMEOUT, &mut restarter))
}

#[test]
fn a_resumed_roll_puts_a_spare_in_the_place_of_a_host_that_has_not_come_back() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 2, 1);
    for (id, flags) in [(2, ""), (0, " --resume"), (1, " --resume --join-within 2s")] {
        shell.fails(
            &format!("roll --restart false{flags}"),
            1,
            &format!("instance {id}: the restart command failed"),
        );
        tier.terminate(instance(id), TIMEOUT).unwrap();
        if id != 0 {
            tier.restart(instance(id), Disk::Kept).unwrap();
        }
    }
    shell.fails("roll --resume", 3, "not replaced: 0.");
    assert_eq!((status(&shell).size.wanted, status(&shell).serving()), (2, 2));
}

#[test]
fn a_resumed_roll_names_an_instance_that_was_out_of_the_tier() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 3, 0);
    for (id, flags) in [(0, ""), (1, " --resume")] {
        shell.fails(&format!("roll --restart false{flags}"), 1, &format!("stopped at instance {id}"));
        tier.terminate(instance(id), TIMEOUT).unwrap();
        tier.restart(instance(id), Disk::Kept).unwrap();
    }
    tier.wait_until_joined(TIMEOUT).unwrap();
    tier.freeze(instance(2)).unwrap();
    eventually("it has successors", || !status(&shell).failovers.is_empty());
    shell.ok("scale 2");
    shell.fails("roll --resume", 3, "not replaced: 2.");
    tier.thaw(instance(2)).unwrap();
    tier.wait_until_joined(TIMEOUT).unwrap();
    assert!(shell.ok("roll --resume --dry-run").ends_with(" 2\n"));
}

#[test]
fn a_roll_names_an_instance_that_failed_before_it_began() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 3, 0);
    tier.freeze(instance(2)).unwrap();
    let has_failed = |it: &ferry_wire::api::BackOff| it.instance.0 == 2 && it.failed_s_ago > 0;
    eventually("it has been out for a second", || status(&shell).size.back_off.iter().any(has_failed));
    let client = tier.client().unwrap();
    assert!(Roll::begin(&client).unwrap().finish().unwrap().contains(&InstanceId(2)));
}

/// A stand-in answers for a tier of another format, with what a real one said. `act` gets the flags that reach it.
fn with_a_tier_of_format(format: u8, act: impl FnOnce(&Shell, &str)) {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 2, 0);
    let listener = TcpListener::bind((tier.layout().host, 0)).unwrap();
    let (address, status) = (listener.local_addr().unwrap(), Status { format, ..status(&shell) });
    let answer = move |Question { request, answer, .. }| {
        _ = answer.send(match request {
            Request::Status => Response::Status(status.clone().into()),
            _ => Response::Rejected("the roll has begun".into()),
        })
    };
    let keys = ferry_node::api::KeySources::new(&tier.folder().keys(), ferry_wire::CoordinatorId(0)).unwrap();
    Server::new(keys, &[address], Default::default(), answer).unwrap().spawn(listener).unwrap();
    act(&shell, &format!("--api {address} --keys .ferry/keys"));
}

#[test]
fn a_roll_to_another_format_is_refused_before_anything_is_drained() {
    for (format, why) in [
        (6, "no upgrade keeps connections"),
        (7, "to keep its connections, upgrade it to release ad4df48b and then to 2c715550"),
        (8, "to keep its connections, run release 2c715550"),
        (VERSION + 1, "a finalized upgrade cannot be rolled back"),
    ] {
        let saying = format!("the tier has format {format}, and this build speaks {FORMATS}; {why}");
        with_a_tier_of_format(format, |shell, flags| {
            for how in ["--restart true", "--dry-run", "--resume"] {
                shell.fails(&format!("roll {how} {flags}"), 2, &saying);
            }
        });
    }
}

#[test]
fn a_roll_that_never_got_going_is_not_taken_for_the_one_before() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 1, 1);
    for id in [1, 0] {
        let line = if id == 1 { "roll --restart false" } else { "roll --resume --restart false" };
        shell.fails(line, 1, "`ferry roll --resume` carries on");
        tier.terminate(instance(id), TIMEOUT).unwrap();
        tier.restart(instance(id), Disk::Kept).unwrap();
        tier.wait_until_joined(TIMEOUT).unwrap();
    }
    shell.fails("roll --resume", 2, "the last roll has nothing left to do");

    // One instance cannot be drained.
    tier.terminate(instance(0), TIMEOUT).unwrap();
    shell.fails("roll --restart false", 1, "`ferry roll` begins again");
}

#[test]
fn an_instance_that_was_fenced_and_has_joined_again_is_not_taken_for_a_new_process() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 2, 1);
    let fence = |id| {
        tier.freeze(instance(id)).unwrap();
        eventually("it is fenced", || status(&shell).instances.iter().all(|it| it.id != InstanceId(id)));
        tier.thaw(instance(id)).unwrap();
        eventually("the tier is whole and at rest", || {
            let now = status(&shell);
            let at_rest = now.operation.is_some_and(|operation| operation.outcome.is_some());
            at_rest && now.orphaned_slots == 0 && now.instances.iter().filter(|it| it.ready).count() == 3
        });
    };
    shell.fails("roll --restart false", 1, "stopped at instance 2");
    fence(2);
    shell.fails("roll --resume --restart false", 1, "stopped at instance 2");
    tier.terminate(instance(2), TIMEOUT).unwrap();
    tier.restart(instance(2), Disk::Kept).unwrap();

    fence(0);
    shell.fails("roll --resume --restart false", 1, "stopped at instance 0");
}

#[test]
fn the_only_instance_says_why_it_does_not_exit() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 1, 1);
    tier.terminate(instance(1), TIMEOUT).unwrap();
    assert!(tier.terminate(instance(0), Duration::from_secs(1)).is_err());
    let said = || fs::read_to_string(tier.folder().output(instance(0))).unwrap();
    eventually("it says why", || said().contains("there is no instance to take the flows"));
    assert!(shell.ok("status").contains("leaving") && status(&shell).serving() == 1);

    tier.restart(instance(1), Disk::Kept).unwrap();
    eventually("it exits", || tier.pid(instance(0)).is_none());
    assert_eq!(status(&shell).instances[0].slots, status(&shell).slots);
}

#[test]
fn a_new_address_waits_for_a_dead_switch_and_nothing_else_does() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 2, 0);
    let ports = status(&shell).ports;
    tier.kill(Process::Switch(SwitchId(1))).unwrap();
    shell.ok("config add-vip 198.51.100.1:80 172.16.0.2:80");
    shell.fails("config add-public 192.0.2.7 --wait 2s", 1, "still waits for switches 1");
    shell.fails("config add-vip 192.0.2.7:8080 172.16.0.2:80 --wait 0s", 1, "still waits for switches");
    shell.fails("config retire-backend 198.51.100.1:80 172.16.0.9:80", 2, "has no 172.16.0.9:80");
    assert_eq!(status(&shell).ports, ports);

    shell.fails("forget 0", 2, "is running");
    shell.fails("forget 70", 2, "there is no switch 70");
    eventually("the switch is missed", || !status(&shell).switches[1].reachable);
    shell.ok("forget 1");
    shell.fails("forget 1 0", 1, "stopped at switch 0");
    shell.fails("status --dir .ferry --api 127.0.0.1:1 --keys .ferry/keys", 2, "name two tiers");
    shell.ok("config add-public 192.0.2.7");
    assert_eq!(status(&shell).ports, ports + 64_000);
}

#[test]
fn a_restored_log_takes_over_from_under_a_running_tier() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let tier = start(&shell, 2, 1);
    let log = format!("log.backup --keys .ferry/keys --log {}", tier.layout().log(0));
    shell.ok(&format!("backup {log}"));
    shell.ok("scale 3");
    tier.terminate(instance(0), TIMEOUT).unwrap();
    tier.restart(instance(0), Disk::Kept).unwrap();
    let lost = tier.wait_until_joined(TIMEOUT).unwrap();

    // Not even the coordinators are stopped.
    (0..3).for_each(|member| tier.kill(Process::Log(member)).unwrap());
    (0..3).for_each(|member| tier.restart(Process::Log(member), Disk::Empty).unwrap());
    shell.ok(&format!("restore {log}"));
    shell.ok("confirm");
    eventually("the tier serves as the backup has it", || {
        let now = status(&shell);
        let is_new = now.identity != lost.identity && now.foreign.is_empty();
        is_new && (now.instances.len(), now.serving(), now.orphaned_slots) == (3, 2, 0)
    });
    shell.ok("scale 3");
}
