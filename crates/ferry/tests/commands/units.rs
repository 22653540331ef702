//! The units in `deploy/`, on hosts that the runbook has set up.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;

use crate::rig::Shell;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Stand-ins for the two commands that reach a host. They print "HOST FOLDER FILE" for each key, and "HOST: COMMAND".
const PRETEND: &str = r#"
scp() { local to=${!#} file; for file in "${@:1:$#-1}"; do [[ $file = keys/* ]] && echo "${to/:/ } ${file##*/}"; done; }
ssh() { echo "$1: ${*:2}"; }
"#;

/// The user that a role runs as, and the folder of its keys.
fn unit(role: &str) -> (String, String) {
    let text = fs::read_to_string(format!("{ROOT}/deploy/systemd/ferry-{role}@.service")).unwrap();
    let after = |start| text.split_once(start).unwrap().1.split_whitespace().next().unwrap().to_owned();
    (after("\nUser="), after("--keys "))
}

/// A process can read whatever another of its user can, through `/proc`, wherever the files are.
#[test]
fn no_role_can_read_the_keys_of_another_on_its_host() {
    let shell = Shell::new();
    shell.ok("keys keys --hosts 10.0.0.1");
    shell.ok("keys issue keys log-0 coordinator-0 switch-0");
    shell.write("ferry.env", "");
    let runbook = fs::read_to_string(format!("{ROOT}/docs/runbook.md")).unwrap();
    let script = runbook.split("```").find(|block| block.contains("provide() {")).unwrap();
    let mut bash = Command::new("bash");
    bash.args(["-c", &script.replacen("sh", PRETEND, 1)]).current_dir(shell.dir());
    let done = String::from_utf8(bash.output().unwrap().stdout).unwrap();

    let mut readable = BTreeMap::<_, BTreeSet<_>>::new();
    for role in ["log", "coordinator", "switch"] {
        let (user, folder) = unit(role);
        let copied = format!("root@10.0.0.1 {folder}/ ");
        readable.entry(user).or_default().extend(done.lines().filter_map(|line| line.strip_prefix(&copied)));
    }
    let own = [
        ("log", "ca.pem log.key log.pem"),
        ("coordinator", "ca.pem coordinator.key coordinator.pem operator.token viewer.token"),
        ("switch", "ca.pem fabric.secret switch.key switch.pem"),
    ];
    for (role, files) in own {
        let (user, folder) = unit(role);
        assert_eq!(readable[&user], files.split(' ').collect(), "{role}, which runs as {user}");
        assert!(done.contains(&format!("root@10.0.0.1: chown -R {user} {folder}; chmod 700 {folder}\n")));
    }
    // They share memory only if they have one user.
    assert_eq!(unit("instance"), unit("switch"));
}

/// A switch may stay until there is a leader, and there may be none until its host has rebooted.
#[test]
fn a_switch_holds_up_its_host_for_a_limited_time_and_never_the_log() {
    let text = fs::read_to_string(format!("{ROOT}/deploy/systemd/ferry-switch@.service")).unwrap();
    let values = |key| text.lines().filter_map(move |line| line.strip_prefix(key));
    assert!(values("TimeoutStopSec=").all(|limit| !["infinity", "0"].contains(&limit)));
    // systemd holds back the start of a unit that is ordered either way against one that is stopping.
    assert!(values("After=").chain(values("Before=")).all(|units| !units.contains("ferry-")));
}

#[test]
fn the_upgrade_restarts_every_unit_that_keeps_running() {
    let runbook = fs::read_to_string(format!("{ROOT}/docs/runbook.md")).unwrap();
    let section = runbook.split("\n## An upgrade\n").nth(1).unwrap().split("\n### ").next().unwrap();
    let commands = String::from_iter(section.split("```").skip(1).step_by(2));
    let stand_ins =
        format!(r#"{PRETEND} dpkg() {{ :; }}; ferry() {{ FERRY_HOST=a FERRY_INSTANCE=2 eval "$3"; }}"#);
    let script = format!("{stand_ins}\n{}", commands.replace("sh\n", "\n"));
    let done =
        String::from_utf8(Command::new("bash").args(["-c", &script]).output().unwrap().stdout).unwrap();
    let is_restarted = |unit: &str| done.lines().any(|line| line.contains("restart ") && line.contains(unit));

    for file in fs::read_dir(format!("{ROOT}/deploy/systemd")).unwrap().map(|it| it.unwrap().path()) {
        let (text, unit) = (fs::read_to_string(&file).unwrap(), file.file_stem().unwrap().to_str().unwrap());
        let whole = text.lines().find_map(|line| line.strip_prefix("PartOf=")?.strip_suffix(".service"));
        assert!(!text.contains("Restart=always") || is_restarted(whole.unwrap_or(unit)), "{unit}: {done}");
    }
    // A host with an automatic id has no unit of that number.
    assert!(is_restarted("ferry-instance@*"), "{done}");
}
