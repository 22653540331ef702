//! What the commands do to a live tier, and what they must not.

use std::fs;

use ferry_node::local::Folder;
use ferry_wire::api::{History, Operation, Outcome, Plan, Status};

use crate::rig::{Shell, eventually, take_turn};

fn serving(shell: &Shell) -> Vec<u16> {
    let status: Status = shell.json("status");
    assert_eq!(status.instances.iter().map(|instance| instance.slots).sum::<u32>(), status.slots);
    status.instances.iter().filter(|instance| instance.slots > 0).map(|instance| instance.id.0).collect()
}

fn operations(shell: &Shell) -> usize {
    shell.json::<History>("history").operations.len()
}

#[test]
fn a_tier_grows_drains_and_shrinks() {
    let (_turn, shell) = (take_turn(), Shell::new());
    shell.write("ferry.toml", "local.workers = 2");
    shell.ok("up ferry.toml");
    assert_eq!(serving(&shell).len(), 2);

    let plan: Plan = shell.json("scale 4 --dry-run");
    assert!(plan.serving.len() == 4 && !plan.transfers.is_empty());
    assert_eq!((serving(&shell).len(), operations(&shell)), (2, 1));

    assert_eq!(shell.json::<Operation>("scale 4").outcome, Some(Outcome::Complete));
    let four = serving(&shell);
    assert_eq!(four, plan.serving.iter().map(|id| id.0).collect::<Vec<_>>());
    shell.ok(&format!("drain {}", four[0]));
    assert!(!serving(&shell).contains(&four[0]));
    shell.ok(&format!("fill {}", four[0]));
    assert!(serving(&shell).contains(&four[0]));
    shell.ok("rebalance");
    assert!(shell.ok("scale 1").contains("scale 1: complete"));
    assert_eq!((serving(&shell).len(), operations(&shell)), (1, 6));
    assert!(shell.ok("history --moves").contains("flipped"));

    shell.write("ferry.toml", "public = ['203.0.113.0/27']\nretired = ['203.0.113.16/28']");
    shell.ok("config --set ferry.toml");
    assert!(shell.ok("config").contains("203.0.113.0-203.0.113.31"));

    assert!(!shell.ok("status").contains("unbound"));
    shell.write("unbound.toml", "public = [\"203.0.113.0/27\"]\nedge.peers = [\"127.0.0.0/8\"]");
    shell.fails("config --set unbound.toml", 0, "warning: edge.peers: 127.0.0.0/8 may use any VNI");
    assert!(shell.ok("status").contains("127.0.0.0/8 may use any VNI"));
}

#[test]
fn a_tier_is_left_to_size_itself_says_why_and_is_taken_back() {
    let (_turn, shell) = (take_turn(), Shell::new());
    let reaches = |size: &[u16]| {
        eventually("it has its size", || {
            let is_at_rest = shell.json::<Status>("status").operation.unwrap().outcome.is_some();
            is_at_rest && serving(&shell) == size
        })
    };
    shell.ok("up");
    assert!(shell.ok("autoscale").contains("off"));
    shell.fails("autoscale --max 3", 2, "give --min and --max");
    shell.fails("autoscale --min 4 --max 3", 2, "autoscale.max");

    shell.ok("drain 2");
    shell.ok("autoscale --min 5 --max 8");
    reaches(&[0, 1, 3, 4]);
    let status = shell.ok("status");
    assert!(
        ["wants 5: the minimum is 5", "start 1 more", "cordoned"].iter().all(|it| status.contains(it)),
        "{status}"
    );
    assert!(
        shell.ok("history").lines().any(|it| it.contains("autoscale 4") && it.ends_with("the minimum is 5"))
    );

    shell.ok("scale 1");
    assert!(shell.ok("autoscale").contains("yields"));
    shell.ok("autoscale --min 2");
    reaches(&[0, 1]);
    assert!(shell.ok("config").contains("max = 8"));
    shell.ok("autoscale --off");
    assert_eq!(shell.json::<Status>("status").autoscale, None);
}

#[test]
fn bad_commands_and_strangers_change_nothing() {
    let (_turn, shell) = (take_turn(), Shell::new());
    shell.ok("up");
    let state = || (serving(&shell), operations(&shell), shell.ok("config"));
    let before = state();

    shell.fails("scale many", 2, "<INSTANCES>");
    shell.fails("scale 0", 2, "at least one instance");
    shell.fails("scale 6", 2, "5");
    shell.fails("drain 77", 2, "77");
    shell.fails("drain 65535", 2, "65535");
    shell.fails("cancel", 2, "operation");
    shell.write("fixed.toml", "slots = 4");
    shell.fails("config --set fixed.toml", 2, "slots: is fixed");
    shell.fails("up", 1, "already runs");

    // A viewer's own folder, and each coordinator in turn: two of the three are followers.
    shell.fails("scale 3 --token guess", 2, "token");
    for file in ["ca.pem", "viewer.token"] {
        fs::copy(shell.dir().join(".ferry/keys").join(file), shell.dir().join(file)).unwrap();
    }
    for api in Folder::new(&shell.dir().join(".ferry")).unwrap().layout().unwrap().apis() {
        shell.ok(&format!("status --keys . --api {api}"));
        shell.fails(&format!("scale 3 --keys . --api {api}"), 2, "may only look");
    }
    assert_eq!(state(), before);
}

#[test]
fn the_keys_of_another_tier_are_not_taken_for_those_of_the_local_one() {
    let (_turn, shell) = (take_turn(), Shell::new());
    shell.ok("up");
    shell.ok("keys other --hosts 127.0.0.1");
    let roots =
        || [".ferry/keys", "other"].map(|dir| fs::read(shell.dir().join(dir).join("ca.pem")).unwrap());
    let before = (roots(), operations(&shell));
    for line in ["keys rotate --unchecked", "scale 3", "status"] {
        shell.fails(&format!("{line} --keys other"), 2, "name that tier's coordinators with --api");
    }
    assert!((roots(), operations(&shell)) == before, "one of the tiers was changed");
    shell.ok("status --keys ./.ferry/keys/");
}

#[test]
fn a_node_with_a_bad_option_says_which() {
    let (shell, rest) = (Shell::new(), "--id 0 --coordinators 127.0.0.1:1 --keys .");
    shell.fails(&format!("switch --edge nowhere --listen 127.0.0.1:0 {rest}"), 2, "--edge: cannot resolve");
    shell.fails(&format!("instance --listen 0.0.0.0:0 {rest}"), 2, "--advertise");
    shell.fails(&format!("instance --listen 127.0.0.1:0 {rest}"), 2, "--keys");
    shell.fails("log-member --id 1 --members 127.0.0.1:1 --disk . --keys .", 2, "--id");
}

#[test]
fn a_tier_that_was_never_asked_is_not_said_to_lack_a_flow_or_to_have_a_conflict() {
    let shell = Shell::new();
    shell.fails("flow 10.0.0.1:5000", 2, "ferry up");
    shell.fails("audit --api 127.0.0.1:1 --keys .", 2, "viewer.token");
}

#[test]
fn a_bad_file_starts_nothing() {
    let shell = Shell::new();
    for (text, saying) in [
        ("[timing]\nleese = \"1s\"", "line 2"),
        ("switches = 0", "switches: is 0"),
        ("local.workers = 17", "local.workers: is 17"),
    ] {
        shell.write("ferry.toml", text);
        shell.fails("up ferry.toml", 2, saying);
    }
    shell.fails("up missing.toml", 2, "missing.toml");
    shell.fails("status", 1, "ferry up");
    assert_eq!((shell.files(), shell.processes()), (vec!["ferry.toml".into()], 0));
}
