//! `ferry config` loses nobody's change, and drops no traffic by accident.

use std::thread;

use ferry_wire::ConfigFile;
use ferry_wire::api::History;

use crate::rig::{Shell, take_turn};

const SETTINGS: &str = "
autoscale = { min = 2, max = 2 }
vips = [{ address = '198.51.100.1:80', backends = [{ address = '172.16.0.2:80' }, { address = '172.16.0.3:80' }] }]
edge.routes = [{ side = 'tenants', prefix = '10.0.0.0/8', via = ['127.0.0.1:9'], mac = '02:00:00:00:00:01' }]";

fn tier() -> Shell {
    let shell = Shell::new();
    shell.write("ferry.toml", SETTINGS);
    shell.ok("up ferry.toml");
    shell
}

#[test]
fn a_script_can_tell_by_the_exit_code_that_a_file_differs() {
    let (_turn, shell) = (take_turn(), tier());
    let live = shell.ok("config");
    for (mtu, code) in [("mtu = 8900", 0), ("mtu = 1500", 4), ("mtu = 'large'", 2)] {
        shell.write("live.toml", &live.replace("mtu = 8900", mtu));
        let output = shell.command("config --set live.toml --diff --exit-code").output().unwrap();
        assert_eq!((output.status.code(), output.stdout.is_empty()), (Some(code), code != 4));
    }
    shell.fails("config --exit-code", 2, "--diff");
    assert_eq!(shell.ok("config"), live);
}

#[test]
fn a_file_that_was_read_before_a_colleagues_change_does_not_undo_it() {
    let (_turn, shell) = (take_turn(), tier());
    shell.write("live.toml", &shell.ok("config").replace("mtu = 8900", "mtu = 1500"));
    assert_eq!(shell.ok("config --set live.toml --diff"), "~ mtu: 8900 -> 1500\n");
    let colleague = shell
        .command("config add-vip 198.51.100.9:80 172.16.0.2:80")
        .env("SUDO_USER", "second\tuser")
        .output();
    assert!(colleague.unwrap().status.success());

    let theirs = shell.ok("config");
    for flag in ["", " --dry-run", " --diff"] {
        shell.fails(
            &format!("config --set live.toml{flag}"),
            2,
            "would undo that:\n  + vips[198.51.100.9:80]",
        );
    }
    assert_eq!(shell.ok("config"), theirs);
    shell.fails("config --set live.toml --force", 0, "- vips[198.51.100.9:80]");
    shell.ok("config --set live.toml");

    let changes = shell.json::<History>("history").config_changes;
    assert_eq!((changes.len(), changes[0].author.as_deref()), (2, Some("second?user")));
    assert!(shell.ok("history").contains("~ mtu: 8900 -> 1500"));
}

#[test]
fn a_file_that_is_cut_short_anywhere_is_refused() {
    let (_turn, shell) = (take_turn(), tier());
    let whole = shell.ok("config");
    for (end, _) in [(0, "")].into_iter().chain(whole.match_indices('\n')) {
        shell.write("cut.toml", &whole[..end]);
        let status = shell.command("config --set cut.toml").output().unwrap().status;
        assert_eq!(shell.ok("config"), whole, "{status}, for:\n{}", &whole[..end]);
    }
    shell.write("cut.toml", whole.split("[[vips]]").next().unwrap());
    for flag in ["", " --dry-run"] {
        shell.fails(
            &format!("config --set cut.toml{flag}"),
            2,
            "198.51.100.1:80 would refuse every new connection",
        );
    }
    shell.fails("config --set cut.toml --force", 0, "warning: edge.routes: 10.0.0.0/8 loses its route");
}

#[test]
fn edits_that_are_made_at_once_all_succeed() {
    let (_turn, shell) = (take_turn(), tier());
    thread::scope(|scope| {
        for host in 101..=120 {
            let shell = &shell;
            scope.spawn(move || shell.ok(&format!("config add-vip 198.51.100.{host}:80 172.16.0.2:80")));
        }
        shell.ok("autoscale --max 3");
    });
    let config: ConfigFile = shell.json("config");
    assert_eq!((config.vips.len(), config.autoscale.unwrap().max), (21, 3));
}

#[test]
fn a_file_that_is_cut_within_its_last_routes_optional_keys_is_refused_and_one_that_is_added_to_is_not() {
    let (_turn, shell) = (take_turn(), Shell::new());
    shell.write("ferry.toml", &SETTINGS.replace("via =", "mtu = 1400, via ="));
    shell.ok("up ferry.toml");
    let whole = shell.ok("config");
    shell.write("cut.toml", whole.split("mtu = 1400").next().unwrap());
    shell.fails("config --set cut.toml", 2, "cut short");
    shell.write("longer.toml", &format!("{whole}gateway = '10.0.0.9'\n").replace('\n', "\r\n"));
    shell.fails("config --set longer.toml", 0, "gateway");
}

#[test]
fn a_coordinator_does_not_need_anothers_name_to_resolve() {
    // A name with an empty label fails with no query. The coordinator should get as far as its keys, which are missing.
    let line = "coordinator --id 0 --coordinators 127.0.0.1:7000,gone..invalid:7000 --log 127.0.0.1:2379 --keys missing";
    Shell::new().fails(line, 2, "--keys:");
}
