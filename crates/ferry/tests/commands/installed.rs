//! The program away from the checkout, as `cargo install` leaves it, and as systemd sees it.

use std::fs;
use std::os::unix::net::UnixDatagram;
use std::process::{Command, Stdio};
use std::time::Duration;

use ferry_node::local::Folder;

use crate::rig::{FERRY, Shell, eventually, take_turn};

/// A copy of the program with no `ferry-etcd` near it, which finds other programs only on `path`.
fn installed(shell: &Shell, path: &str) -> Command {
    let dir = shell.dir().join("home/user/.cargo/bin");
    fs::create_dir_all(&dir).unwrap();
    // Another process makes the copy: a file that this one had open could be busy in a child of another test.
    assert!(Command::new("cp").arg(FERRY).arg(&dir).status().unwrap().success());
    let mut command = Command::new(dir.join("ferry"));
    command.env_clear().env("PATH", path).current_dir(shell.dir());
    command
}

#[test]
fn up_runs_on_the_distributions_etcd() {
    let (_turn, shell) = (take_turn(), Shell::new());
    fs::create_dir(shell.dir().join("bin")).unwrap();
    std::os::unix::fs::symlink("/usr/bin/etcd", shell.dir().join("bin/etcd")).unwrap();
    let up = installed(&shell, shell.dir().join("bin").to_str().unwrap()).arg("up").output().unwrap();
    assert!(up.status.success(), "{}", String::from_utf8_lossy(&up.stderr));
    let layout = Folder::new(&shell.dir().join(".ferry")).unwrap().layout().unwrap();
    assert_eq!(layout.log_members, 1);
    assert!(shell.ok("scale 4").contains("complete"));
    shell.ok("audit");
    shell.ok(&format!("backup saved --log {} --keys .ferry/keys", layout.log(0)));
    shell.ok("down");
    assert_eq!(shell.processes(), 0);
}

#[test]
fn with_no_etcd_up_says_what_to_install_and_starts_nothing() {
    let shell = Shell::new();
    let up = installed(&shell, "/nonexistent").arg("up").output().unwrap();
    assert!(String::from_utf8_lossy(&up.stderr).contains("apt install etcd-server"));
    assert_eq!((up.status.code(), shell.files()), (Some(1), vec!["home".into()]));
}

#[test]
fn a_stock_etcd_is_refused_for_a_log_of_three() {
    let members = "127.0.0.1:2379,127.0.0.2:2379,127.0.0.3:2379";
    let line = format!("log-member --id 0 --members {members} --disk disk --keys keys --stock-etcd etcd");
    Shell::new().fails(&line, 2, "give one member");
}

#[test]
fn systemd_hears_that_an_instance_is_ready_only_once_it_has_joined() {
    let (_turn, shell) = (take_turn(), Shell::new());
    shell.write("ferry.toml", "switches = 1\nlocal = { instances = 1, spares = 0, coordinators = 1 }");
    shell.ok("up ferry.toml");
    let layout = Folder::new(&shell.dir().join(".ferry")).unwrap().layout().unwrap();
    let (host, coordinator) = (layout.host, layout.coordinator(layout.coordinators().next().unwrap()));
    for (id, port, is_ready) in [(1, 9, false), (2, coordinator.port(), true)] {
        let path = shell.dir().join(format!("notify-{id}"));
        let systemd = UnixDatagram::bind(&path).unwrap();
        systemd.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let mut command = shell.command(&format!(
            "instance --id {id} --listen {host}:720{id} --keys .ferry/keys --coordinators {host}:{port}"
        ));
        ferry_node::sys::die_with_parent(&mut command);
        let mut instance = command.env("NOTIFY_SOCKET", path).stderr(Stdio::null()).spawn().unwrap();
        let report = || {
            let mut bytes = [0; 512];
            let length = systemd.recv(&mut bytes).unwrap();
            String::from_utf8_lossy(&bytes[..length]).into_owned()
        };
        if is_ready {
            eventually("it is ready", || report() == "STATUS=ready\nREADY=1\nWATCHDOG=1\n");
        } else {
            let waiting = "STATUS=not ready: worker 1.0 has not joined the tier\nWATCHDOG=1\n";
            assert_eq!([(); 3].map(|()| report()), [waiting; 3]);
        }
        instance.kill().and_then(|()| instance.wait()).unwrap();
    }
}

#[test]
fn a_roll_does_not_wait_for_ever_for_a_unit_that_never_starts() {
    let (_turn, shell) = (take_turn(), Shell::new());
    shell.write("ferry.toml", "switches = 1\nlocal = { instances = 1, spares = 1, coordinators = 1 }");
    shell.ok("up ferry.toml");
    let hang = "while kill -0 $PPID 2> /dev/null; do sleep 0.1; done";
    let errors = fs::File::create(shell.dir().join("errors")).unwrap();
    let exit = shell.command("roll --join-within 1s --restart").arg(hang).stderr(errors).status().unwrap();
    let said = fs::read_to_string(shell.dir().join("errors")).unwrap();
    assert!(exit.code() == Some(1) && said.contains("still runs after 1s"), "{exit}: {said}");
}
