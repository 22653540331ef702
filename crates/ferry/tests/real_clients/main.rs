//! The kernel's own TCP, UDP and ICMP through a tier that is rescaled, upgraded and reconfigured.
//!
//! `tools/real-clients` runs the clients and checks what they can see. This judges its captures.

mod capture;

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::{Mutex, MutexGuard, PoisonError};

use ferry_wire::api::{Goal, History, Operation, Outcome};

use self::capture::{Capture, Flow, Packet};

const FERRY: &str = env!("CARGO_BIN_EXE_ferry");
const IPERF3_PORTS: [u16; 2] = [5201, 5203];

#[test]
fn real_clients_do_not_notice_a_rescale_even_from_instances_that_are_further_away() {
    let done: Vec<_> = judge("rescale", "0 1", &[])
        .into_iter()
        .map(|it| (it.goal, it.outcome, it.flows_moved > 0))
        .collect();
    let expected = [(2, false), (5, true), (1, true)];
    assert_eq!(
        done,
        expected.map(|(instances, moved)| (Goal::Scale(instances), Some(Outcome::Complete), moved))
    );
}

#[test]
fn real_clients_do_not_notice_upgrades_or_a_new_configuration() {
    let done = judge("upkeep", "", &[]);
    let count = |of: fn(&Goal) -> bool| {
        done.iter().filter(|it| of(&it.goal) && it.outcome == Some(Outcome::Complete)).count()
    };
    assert_eq!(count(|goal| matches!(goal, Goal::Drain(_) | Goal::Fill(_))), 10);
    assert!(count(|goal| *goal == Goal::Keep(5)) >= 10, "{done:#?}");
}

#[test]
fn real_clients_do_not_notice_a_new_format_its_rollback_or_new_keys() {
    let build = "build --quiet --locked --workspace --features ferry-lab/next-format --example ferry-next";
    let turn = take_turn();
    assert!(Command::new(env!("CARGO")).args(build.split(' ')).status().unwrap().success());
    drop(turn);
    upgrade(FERRY.as_ref(), &Path::new(env!("CARGO_TARGET_TMPDIR")).join("../debug/examples/ferry-next"));
}

#[test]
#[ignore = "needs the last release's program in OLD_FERRY"]
fn real_clients_do_not_notice_an_upgrade_from_the_last_release() {
    upgrade(std::env::var("OLD_FERRY").expect("OLD_FERRY").as_ref(), FERRY.as_ref());
}

fn upgrade(from: &Path, to: &Path) {
    let done = judge("upgrade", "", &[("FERRY", from), ("NEXT", to)]);
    let drains = done.iter().filter(|it| matches!(it.goal, Goal::Drain(_)));
    assert!(drains.filter(|it| it.flows_moved > 0).count() >= 3, "{done:#?}");
    assert!(done.iter().all(|it| it.outcome == Some(Outcome::Complete)), "{done:#?}");
}

/// A tier shares its cores with neither another tier nor the compiler.
fn take_turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Runs the script, compares what came out with what went in, and returns the tier's operations.
fn judge(during: &str, far: &str, programs: &[(&str, &Path)]) -> Vec<Operation> {
    let _turn = take_turn();
    let dir = tempfile::tempdir().unwrap().keep();
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/real-clients"));
    let run = script
        .arg(&dir)
        .env("FERRY", FERRY)
        .envs(programs.iter().copied())
        .envs([("DURING", during), ("FAR", far)])
        .output()
        .unwrap();
    println!("{}{}", String::from_utf8_lossy(&run.stdout), String::from_utf8_lossy(&run.stderr));
    assert!(run.status.success(), "the script failed; it needs root, or unprivileged user namespaces");

    let history: History = serde_json::from_slice(&fs::read(dir.join("history.json")).unwrap()).unwrap();
    let capture = read_whole_captures(&dir);
    assert_eq!(capture.differences(), [""; 0]);
    nothing_was_reset(&capture);
    the_comparison_sees_planted_defects(&capture);
    fs::remove_dir_all(dir).unwrap();
    history.operations
}

fn read_whole_captures(dir: &Path) -> Capture {
    let mut capture = Capture::default();
    for link in ["tenant", "router", "backend"] {
        let summary = fs::read_to_string(dir.join(format!("{link}.tcpdump"))).unwrap();
        let count = |of| summary.lines().find_map(|line| line.strip_suffix(of)).expect(of);
        assert_eq!(count(" packets captured"), count(" packets received by filter"), "tcpdump missed some");
        let answers = capture.answers;
        capture.read(&dir.join(format!("{link}.pcap")));
        assert!(capture.answers > answers, "{link} answered no marker");
    }
    let packets: usize = capture.entered.values().map(Vec::len).sum();
    println!("{packets} packets went in, in {} flows and directions", capture.entered.len());
    assert!(packets > 30_000, "the downloads alone take more packets than that");
    assert!(capture.entered.keys().any(|flow| flow.errors), "no ICMP error was captured");
    capture
}

/// When it is stopped iperf3 closes its streams unread, and the hosts reset those themselves. It would
/// have failed on an earlier reset, and one from the tier would be a packet that only came out.
fn nothing_was_reset(capture: &Capture) {
    let of_iperf3 = |flow: &Flow| IPERF3_PORTS.contains(&flow.from.1) || IPERF3_PORTS.contains(&flow.to.1);
    for (flow, packets) in capture.left.iter().filter(|(flow, _)| !of_iperf3(flow)) {
        assert!(!packets.iter().any(|packet| packet.reset), "{flow:?} was reset");
    }
}

fn the_comparison_sees_planted_defects(capture: &Capture) {
    let defects: [fn(&mut Vec<Packet>); 4] = [
        |packets| _ = packets.remove(100),
        |packets| packets.insert(100, packets[100]),
        |packets| packets.swap(100, 101),
        |packets| packets[100].digest ^= 1,
    ];
    for plant in defects {
        let mut capture = capture.clone();
        plant(capture.left.values_mut().max_by_key(|packets| packets.len()).unwrap());
        assert_eq!(capture.differences().len(), 1);
    }
}
