//! How a local tier's processes start and end.

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::process::{Command, Stdio};
use std::time::Duration;

use ferry_node::config_file;
use ferry_node::local::{Disk, Folder, Options, Process, Tier, Transport};
use ferry_wire::ConfigFile;
use ferry_wire::api::{Goal, Outcome};

use crate::rig::{FERRY, Shell, eventually, take_turn};

#[test]
fn down_leaves_nothing_and_spares_the_tier_next_door() {
    let (_turn, shell, neighbour) = (take_turn(), Shell::new(), Shell::new());
    shell.ok("up");
    neighbour.ok("up");
    let listeners = Folder::new(&shell.dir().join(".ferry")).unwrap().layout().unwrap().listeners();
    let taken = || {
        let taken = listeners.iter().filter(|listener| match listener.transport {
            Transport::Tcp => TcpListener::bind(listener.address).is_err(),
            Transport::Udp => UdpSocket::bind(listener.address).is_err(),
        });
        taken.count()
    };
    eventually("every listed port is in use", || taken() == listeners.len());

    shell.ok("down");
    assert_eq!((shell.processes(), taken(), shell.files()), (0, 0, vec![]));
    neighbour.ok("scale 3");
}

#[test]
fn an_interrupted_up_leaves_nothing() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let mut up = shell.command("up").stderr(Stdio::null()).spawn().unwrap();
    eventually("a process starts", || shell.processes() > 0);
    assert!(Command::new("sh").args(["-c", &format!("kill -INT {}", up.id())]).status().unwrap().success());
    assert!(!up.wait().unwrap().success());
    assert_eq!((shell.processes(), shell.files()), (0, vec![]));
}

#[test]
fn files_that_are_not_a_tiers_are_left_alone() {
    let shell = Shell::new();
    fs::create_dir(shell.dir().join("keys")).unwrap();
    shell.fails("up --dir .", 1, "`keys` that is not a tier's");
    shell.ok("down --dir .");
    assert_eq!(shell.files(), ["keys"]);
}

#[test]
fn another_programs_layout_does_not_make_a_folder_a_tiers() {
    let shell = Shell::new();
    shell.ok("keys keys --hosts 10.0.0.1");
    shell.write("layout.json", "{}");
    shell.ok("down --dir .");
    assert!(shell.dir().join("keys/ca.pem").exists() && shell.files().len() == 2, "`down` removed them");
    shell.fails("up --dir .", 1, "`keys` that is not a tier's");
}

#[test]
fn commands_ride_out_a_frozen_leader_and_restarts() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let config = config_file::founding(ConfigFile::default()).unwrap();
    let tier = Tier::lay_out(Options::new(shell.dir(), FERRY, config)).unwrap();
    tier.start().unwrap();
    let timeout = Duration::from_secs(60);
    tier.found(timeout).unwrap();
    let leader = Process::Coordinator(tier.wait_until_joined(timeout).unwrap().leader);
    let client = tier.client().unwrap().with_timeout(timeout);
    let scale = |instances| {
        let begun = client.begin(Goal::Scale(instances)).unwrap();
        assert_eq!(client.wait(begun.id, |_| ()).unwrap().outcome, Some(Outcome::Complete));
    };
    tier.save_disk(Process::Log(0)).unwrap();
    scale(2);

    tier.freeze(leader).unwrap();
    scale(4);
    tier.thaw(leader).unwrap();
    for (process, disk) in [(leader, Disk::Kept), (Process::Log(0), Disk::Old)] {
        tier.kill(process).unwrap();
        tier.restart(process, disk).unwrap();
    }
    scale(1);
    assert_eq!(client.history().unwrap().operations.len(), 3);
    tier.check_alive().unwrap();

    drop(tier);
    assert_eq!(shell.processes(), 0);
}

/// It would also send Raft through any `HTTPS_PROXY`, but only between hosts.
#[test]
fn etcd_takes_no_setting_from_the_environment() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let output = shell.command("up").env("ETCD_QUOTA_BACKEND_BYTES", "not a number").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
