//! Instances that are started with no id, or with one that is taken.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::{Child, Command};

use ferry_node::local::Folder;
use ferry_wire::api::{InstanceStatus, Status};

use crate::rig::{Shell, eventually, take_turn};

/// Instance 0 serves, and there is no spare.
struct Tier {
    shell: Shell,
    folder: Folder,
    host: IpAddr,
    coordinators: String,
}

struct Instance {
    child: Child,
    output: PathBuf,
}

impl Tier {
    fn up() -> Self {
        let shell = Shell::new();
        shell.write("ferry.toml", "switches = 1\nlocal = { instances = 1, spares = 0 }");
        shell.ok("up ferry.toml");
        let folder = Folder::new(&shell.dir().join(".ferry")).unwrap();
        let layout = folder.layout().unwrap();
        let coordinators = Vec::from_iter(layout.coordinators().map(|id| layout.coordinator(id).to_string()));
        Self { shell, folder, host: layout.host, coordinators: coordinators.join(",") }
    }

    fn start(&self, options: &str) -> Instance {
        let keys = if options.contains("--keys") { "" } else { " --keys .ferry/keys" };
        let mut command =
            self.shell.command(&format!("instance {options}{keys} --coordinators {}", self.coordinators));
        let output = self.shell.dir().join(format!("output-{}", self.shell.files().len()));
        ferry_node::sys::die_with_parent(&mut command);
        Instance { child: command.stderr(File::create(&output).unwrap()).spawn().unwrap(), output }
    }

    fn start_at(&self, port: u16, options: &str) -> Instance {
        self.start(format!("--listen {} {options}", self.address(port)).trim_end())
    }

    fn address(&self, port: u16) -> SocketAddr {
        (self.host, port).into()
    }

    fn status(&self) -> Status {
        self.folder.client().unwrap().status().unwrap()
    }

    fn instance_at(&self, port: u16) -> Option<InstanceStatus> {
        self.status().instances.into_iter().find(|it| it.address == self.address(port))
    }

    /// Waits for an instance to be ready there, in a process other than `old`.
    fn ready_at(&self, port: u16, old: Option<&InstanceStatus>) -> InstanceStatus {
        let is_new = |it: InstanceStatus| it.ready && old.is_none_or(|old| old.process != it.process);
        eventually(&format!("an instance is ready at port {port}"), || {
            self.instance_at(port).is_some_and(is_new)
        });
        self.instance_at(port).unwrap()
    }
}

impl Instance {
    fn says(&self, words: &str) {
        eventually(&format!("it says `{words}`"), || {
            fs::read_to_string(&self.output).unwrap().contains(words)
        });
    }

    fn signal(&self, name: &str) {
        let kill = format!("kill -{name} {}", self.child.id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    }

    fn exit_code(mut self) -> Option<i32> {
        eventually("it exits", || self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap().code()
    }

    fn terminate(self) {
        self.signal("TERM");
        assert_eq!(self.exit_code(), Some(0));
    }
}

impl Drop for Instance {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}

#[test]
fn twenty_four_instances_with_one_command_line_all_join_and_a_scale_fills_them() {
    let (_turn, tier) = (take_turn(), Tier::up());
    let _instances = [(); 24].map(|()| tier.start("--listen :0 --workers 2 --metrics :0"));
    eventually("all are ready", || tier.status().instances.iter().filter(|it| it.ready).count() == 25);
    tier.shell.ok("scale 25");

    let Status { instances, problems, .. } = tier.status();
    assert_eq!(BTreeSet::from_iter(instances.iter().map(|it| it.id.0)), (0..25).collect());
    assert!(instances.iter().all(|it| it.slots > 0), "{instances:?}");
    assert!(problems.iter().all(|it| it.topic != "id taken"), "{problems:?}");
}

#[test]
fn an_instance_gets_its_id_again_after_an_exit_and_after_a_death() {
    let (_turn, tier) = (take_turn(), Tier::up());
    let instance = tier.start_at(7200, "");
    let first = tier.ready_at(7200, None);
    tier.shell.ok("scale 2");
    instance.terminate();
    let _newcomer = tier.start_at(7210, "--id auto");
    assert_eq!((first.id.0, tier.ready_at(7210, None).id.0), (1, 2));

    let instance = tier.start_at(7200, "");
    let second = tier.ready_at(7200, Some(&first));
    tier.shell.ok("scale 3");
    drop(instance);
    eventually("it is fenced", || tier.instance_at(7200).is_none());
    let _instance = tier.start_at(7200, "");
    let third = tier.ready_at(7200, Some(&second));
    assert_eq!([second.id, third.id], [first.id; 2]);
    assert_eq!(Vec::from_iter(tier.status().size.back_off.iter().map(|it| it.instance)), [first.id]);
}

#[test]
fn a_certificate_that_names_an_instance_gives_it_that_id() {
    let (_turn, tier) = (take_turn(), Tier::up());
    tier.shell.ok("keys issue .ferry/keys instance-7");
    let _instance = tier.start_at(7200, "--keys .ferry/keys/nodes/instance-7");
    assert_eq!(tier.ready_at(7200, None).id.0, 7);
}

#[test]
fn an_instance_whose_id_is_taken_says_so_and_takes_over_once_the_holder_has_left() {
    let (_turn, tier) = (take_turn(), Tier::up());
    let holder = tier.start_at(7200, "--id 1");
    let held = tier.ready_at(7200, None);
    let (second, third) = (tier.start_at(7210, "--id 1"), tier.start_at(7220, "--id 1"));
    for waiting in [&second, &third] {
        waiting.says(&format!("id 1 is taken by the instance at {}", held.address));
    }
    third.terminate();
    let problem = format!(
        "the instance at {} waits for id 1, which the one at {} has",
        tier.address(7210),
        held.address
    );
    eventually("the status names both", || tier.shell.ok("status").contains(&problem));
    tier.shell.ok("scale 2");
    assert_eq!(tier.ready_at(7200, None).incarnation, held.incarnation);

    holder.terminate();
    assert_eq!(tier.ready_at(7210, None).id, held.id);
    assert!(!tier.shell.ok("status").contains("id taken"));
}

#[test]
fn an_instance_that_wakes_to_find_its_id_with_another_exits_unless_it_was_given_that_id() {
    let (_turn, tier) = (take_turn(), Tier::up());
    let chosen = tier.start_at(7200, "");
    assert_eq!(tier.ready_at(7200, None).id.0, 1);
    let given = tier.start_at(7210, "--id 2");
    tier.ready_at(7210, None);
    [&chosen, &given].into_iter().for_each(|it| it.signal("STOP"));
    let _replacements = [(7220, "--id 1"), (7230, "--id 2")].map(|(port, id)| tier.start_at(port, id));
    let replacements = [7220, 7230].map(|port| tier.ready_at(port, None));

    [&chosen, &given].into_iter().for_each(|it| it.signal("CONT"));
    chosen.says(&format!("id 1 has gone to the instance at {}", tier.address(7220)));
    assert_eq!(chosen.exit_code(), Some(1));
    given.says(&format!("id 2 is taken by the instance at {}", tier.address(7230)));
    for (port, before) in [7220, 7230].into_iter().zip(replacements) {
        assert_eq!(tier.ready_at(port, None).incarnation, before.incarnation);
    }
}

#[test]
fn an_instance_that_reaches_no_leader_says_why_it_has_no_id() {
    let shell = Shell::new();
    shell.ok("keys keys --hosts 127.0.0.1");
    let folder = Folder::new(shell.dir()).unwrap();
    let tier = Tier { shell, folder, host: [127, 0, 0, 1].into(), coordinators: "127.0.0.1:9".into() };
    let instance = tier.start_at(0, "--keys keys");
    instance.says("waits for an id: no leader has answered; 127.0.0.1:9: nothing answers there");
    instance.terminate();
    tier.shell.fails("instance --id 4096", 2, "write `auto`, or a number below 4096");
}
