//! `ferry-lab run`, as a user calls it.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;

const SCENARIOS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");

/// Not by `env!`: a compiler's wrapper that is a shell script loses a variable with a hyphen in its name.
fn program() -> String {
    std::env::var("CARGO_BIN_EXE_ferry-lab").expect("run this by `cargo test`")
}

/// A run is judged by the clock too, so it has the machine to itself.
static MACHINE: Mutex<()> = Mutex::new(());

struct Bench {
    /// The reports and the processes' logs. They are kept if the test fails.
    files: TempDir,
    /// The runner's `TMPDIR`. Every process of its tier has this path in its arguments.
    scratch: TempDir,
    _turn: MutexGuard<'static, ()>,
}

impl Bench {
    fn new() -> Self {
        let _turn = MACHINE.lock().unwrap_or_else(PoisonError::into_inner);
        Self { files: TempDir::new().unwrap(), scratch: TempDir::new().unwrap(), _turn }
    }

    fn report(&self) -> PathBuf {
        self.files.path().join("report.json")
    }

    fn command(&self, scenario: &str) -> Command {
        let mut command = Command::new(program());
        command.arg("run").arg(PathBuf::from(SCENARIOS).join(scenario)).arg("--report").arg(self.report());
        command.arg("--logs").arg(self.files.path()).env("TMPDIR", self.scratch.path());
        command
    }

    /// Runs to the end, which must come with this exit code and leave nothing behind.
    fn run(&self, scenario: &str, flags: &[&str], code: i32) -> Value {
        self.finish(self.command(scenario).args(flags), code)
    }

    /// For a scenario that counts on a worker having a whole core. Its processes go before the machine's other work, if
    /// this user may raise priorities. By `nice` alone, a busy machine leaves two workers on one core.
    fn run_with_priority(&self, scenario: &str) -> Value {
        let (lab, mut nice) = (self.command(scenario), Command::new("nice"));
        nice.arg("--adjustment=-40").arg(lab.get_program()).args(lab.get_args()).arg("--real-time");
        self.finish(nice.env("TMPDIR", self.scratch.path()), 0)
    }

    fn finish(&self, command: &mut Command, code: i32) -> Value {
        let output = command.output().unwrap();
        let said = [output.stderr, output.stdout].concat();
        assert_eq!(output.status.code(), Some(code), "{}", String::from_utf8_lossy(&said));
        assert_eq!(self.left_behind(), Vec::<String>::new());
        serde_json::from_slice(&fs::read(self.report()).unwrap()).unwrap()
    }

    /// Writes a list and makes keys. Returns the flags that name them, and the hosts.
    fn three_hosts(&self) -> ([String; 2], [String; 3]) {
        let [x, y] = [(); 2].map(|()| rand::random_range(1..255));
        let hosts = [1, 2, 3].map(|last| format!("127.{x}.{y}.{last}"));
        let (list, keys) = (self.files.path().join("hosts.toml"), self.files.path().join("keys"));
        let (all, two) = (&hosts, &hosts[..2]);
        let text = format!(
            "director = {:?}\nlog = {all:?}\ncoordinators = {all:?}\nswitches = {all:?}\n\
             instances = {all:?}\ntraffic = {two:?}",
            hosts[0]
        );
        fs::write(&list, text).unwrap();
        ferry_node::keys::Keys::generate(&keys, &hosts).unwrap();
        ([format!("--hosts={}", list.display()), format!("--keys={}", keys.display())], hosts)
    }

    fn processes(&self) -> Vec<String> {
        let scratch = self.scratch.path().to_str().unwrap();
        let commands = paths("/proc").filter_map(|process| fs::read_to_string(process.join("cmdline")).ok());
        commands.filter(|command| command.contains(scratch)).collect()
    }

    fn left_behind(&self) -> Vec<String> {
        let files = paths(self.scratch.path()).map(|path| path.display().to_string());
        self.processes().into_iter().chain(files).collect()
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.files.disable_cleanup(true);
            eprintln!("The reports and logs are kept in {}", self.files.path().display());
        }
    }
}

fn paths(folder: impl AsRef<Path>) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).unwrap().flatten().map(|entry| entry.path())
}

#[test]
fn smoke_passes() {
    let report = Bench::new().run("smoke.toml", &[], 0);
    let operations = report["operations"].as_array().unwrap();
    let served: Vec<_> = operations.iter().map(|operation| &operation["instances"]).collect();
    assert_eq!(served, [4, 4, 3, 2]);
    assert!(operations[0]["flows_moved"].as_u64() > Some(5000));
    for measured in ["/pause_ms/max", "/delay_ms/moved/p50", "/cost/instance_cpu_ns_per_packet"] {
        assert!(report.pointer(measured).unwrap().as_f64() > Some(0.0), "{measured}");
    }
}

#[test]
fn smoke_passes_when_some_of_its_clients_belong_to_named_tenants() {
    let bench = Bench::new();
    let (smoke, named) = (Path::new(SCENARIOS).join("smoke.toml"), bench.files.path().join("named.toml"));
    fs::write(&named, fs::read_to_string(smoke).unwrap().replace("[tier]", "[tier]\ntenants = 1")).unwrap();
    let report = bench.run(named.to_str().unwrap(), &[], 0);
    assert_eq!(report["verdict"], "pass");
}

#[test]
fn smoke_passes_with_the_nat_log_and_leaves_no_spool_behind() {
    let bench = Bench::new();
    let (smoke, logged) = (Path::new(SCENARIOS).join("smoke.toml"), bench.files.path().join("logged.toml"));
    fs::write(&logged, fs::read_to_string(smoke).unwrap().replace("[tier]", "[tier]\nnat_log = true"))
        .unwrap();
    let mut run = bench.command(logged.to_str().unwrap()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(progress.any(|line| line.contains("Opening")));
    let folder = paths(bench.scratch.path()).next().unwrap().join("nat-log");
    let spools = ferry_node::nat_log::spools_of(&folder).unwrap().display().to_string();
    let has_spools = || paths("/dev/shm").any(|path| path.display().to_string().starts_with(&spools));
    assert!(paths(&folder).next().is_some() && has_spools());
    progress.for_each(drop);
    assert!(run.wait().unwrap().success());
    assert!(bench.left_behind().is_empty() && !has_spools());
}

#[test]
fn a_tier_that_flips_slots_and_moves_no_flows_fails() {
    let report = Bench::new().run("smoke.toml", &["--forget-state"], 1);
    assert!(report["violations"]["wrongly_reset"].as_u64() > Some(1000), "{}", report["violations"]);
}

#[test]
fn moves_keep_order_as_far_as_the_next_hop_though_their_sources_are_further_from_it() {
    for edge in ["vxlan", "bundled"] {
        let report = Bench::new().run("uneven-smoke.toml", &["--edge", edge], 0);
        assert!(report["pause_ms"]["max"].as_f64() >= Some(10.0), "{}", report["pause_ms"]);
    }
}

#[test]
fn a_large_tier_reaches_all_of_an_instances_workers_through_one() {
    let report = Bench::new().run(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/relays.toml"), &[], 0);
    let count = |name: &str| report["counters"]["instances"][name].as_u64().unwrap();
    // Two in three are for another worker, but for the links that bypass their relays.
    assert!(count("datagrams_sent_total.relay") > count("bundles_received_total") / 10);
}

#[test]
fn every_kind_of_step_works() {
    let report = Bench::new().run("every-step.toml", &[], 0);
    assert!(report["excused"]["flows"].as_u64() > Some(0));
}

#[test]
fn a_network_outage_ends_no_flow() {
    let report = Bench::new().run("faults/network-outage.toml", &[], 0);
    assert_eq!((&report["deaths"], &report["excused"]["flows"]), (&Value::Array(Vec::new()), &0.into()));
}

/// Runs a tier that sizes itself, which must keep every promise, and act for each of these causes.
fn assert_acts_for(scenario: &str, expected: &[&str]) {
    let report = Bench::new().run(scenario, &[], 0);
    let operations = report["operations"].as_array().unwrap();
    let causes: Vec<_> = operations.iter().map(|it| it["why"].as_str().unwrap_or("a step")).collect();
    for cause in expected {
        assert!(causes.iter().any(|it| it.contains(cause)), "{causes:?}");
    }
}

/// Which sizes it takes, and when, depends on the machine. So the death may be made good by a growth or a shrink that
/// load set off, and then no operation names it. The next test has the causes that load can hide, and
/// the simulator's races have them under load.
#[test]
fn a_tier_that_sizes_itself_keeps_every_promise() {
    assert_acts_for("faults/autoscaler.toml", &["slot", "a step"]);
}

#[test]
fn a_tier_that_sizes_itself_replaces_the_dead_and_shrinks_after_an_operator() {
    assert_acts_for("faults/autoscaler-idle.toml", &["instance 0 died", "a step", "fewer would have done"]);
}

/// One cell for each party and each moment, with every fault among them. `make matrix` runs all hundred.
#[test]
fn a_sample_of_the_fault_matrix_passes() {
    let bench = Bench::new();
    let folder = bench.files.path();
    let write = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/scenarios/matrix");
    assert!(Command::new(write).arg(folder).status().unwrap().success());
    assert_eq!(fs::read_dir(folder).unwrap().count(), 100);

    let cells = [
        "source-freeze-granted",
        "destination-kill-released",
        "leader-one-way-installed_not_logged",
        "log_leader-partition-state_in_transit",
        "switch-kill-logged_not_on_all_switches",
    ];
    let mut suite = Command::new(program());
    suite.arg("suite").arg("--out").arg(folder).args(cells.map(|cell| folder.join(format!("{cell}.toml"))));
    let output = suite.output().unwrap();
    let table = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && table.contains("5 passed, 0 failed, 0 invalid"), "{table}");
}

/// Three loopback addresses stand for the hosts, and a time namespace gives one a clock of its own.
#[test]
fn hosts_with_unrelated_clocks_give_one_report_and_one_may_lose_power() {
    let bench = Bench::new();
    let (flags, [a, b, c]) = bench.three_hosts();
    let host = |name: &str, wrapper: &[&str]| {
        let mut command = Command::new(wrapper[0]);
        command.args(&wrapper[1..]).args([&program(), "host", &format!("{SCENARIOS}/host-smoke.toml")]);
        command.args(&flags).args(["--as", name, "--disk"]).arg(bench.files.path());
        command.env("TMPDIR", bench.scratch.path()).spawn().unwrap()
    };
    let mut director = bench.command("host-smoke.toml").args(&flags).stderr(Stdio::piped()).spawn().unwrap();
    let mut hosts =
        [host(&a, &["env"]), host(&b, &["unshare", "-UrTf", "--boottime=86400"]), host(&c, &["env"])];
    let mut progress = BufReader::new(director.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(progress.any(|line| line.contains("reroute")));
    hosts[2].kill().unwrap();
    progress.for_each(drop);

    assert!(director.wait().unwrap().success());
    assert_eq!(hosts.map(|mut host| host.wait().unwrap().success()), [true, true, false]);
    let report: Value = serde_json::from_slice(&fs::read(bench.report()).unwrap()).unwrap();
    assert_eq!(report["hosts"][2]["outages"][0]["kind"], "power_loss");
    assert!(report["traffic"]["flows"].as_u64() > Some(9900));
    assert!(report["excused"]["flows"].as_u64() > Some(0));
    assert!(report["pause_ms"]["max"].as_f64() < Some(10_000.0));
}

#[test]
fn a_step_that_needs_one_machine_is_refused_on_many() {
    let bench = Bench::new();
    let output = bench.command("owner-faults.toml").args(bench.three_hosts().0).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("works only on one machine"));
}

#[test]
fn instances_are_replaced_and_the_configuration_changes_under_load() {
    let report = Bench::new().run("upkeep.toml", &[], 0);
    assert_eq!(report["excused"]["packets"], 0);
}

/// The run is directed by a pretended next release, and begins with this build's nodes.
#[test]
fn every_node_is_upgraded_rolled_back_and_upgraded_again_under_load() {
    let bench = Bench::new();
    // With the same profile and workspace, only Ferry's own crates are compiled again.
    let build = "build --quiet --locked --workspace --features ferry-lab/next-format --example next";
    assert!(Command::new(env!("CARGO")).args(build.split(' ')).status().unwrap().success());

    let mut next = Command::new(Path::new(env!("CARGO_TARGET_TMPDIR")).join("../debug/examples/next"));
    next.args(["run", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrade.toml"), "--previous", &program()]);
    next.arg("--report").arg(bench.report()).env("TMPDIR", bench.scratch.path());
    let report = bench.finish(&mut next, 0);
    assert_eq!(report["excused"]["packets"], 0);
}

#[test]
fn switches_are_terminated_added_and_removed_during_a_rescale() {
    let report = Bench::new().run("switch-smoke.toml", &[], 0);
    assert_eq!(report["excused"]["packets"], 0);
}

#[test]
fn a_bad_scenario_is_named_and_starts_nothing() {
    let bench = Bench::new();
    let path = bench.files.path().join("bad.toml");
    fs::write(&path, "name = 'bad'\nsede = 1\n").unwrap();
    let output = bench.command(path.to_str().unwrap()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2));
    assert!(said.contains("bad.toml") && said.contains("line 2") && said.contains("`sede`"), "{said}");
    assert!(!bench.report().exists());
}

#[test]
fn nothing_outlives_the_runner() {
    for signal in [Signal::SIGINT, Signal::SIGKILL] {
        let bench = Bench::new();
        let mut runner =
            bench.command("smoke.toml").stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let mut progress = BufReader::new(runner.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(progress.any(|line| line.contains("scale to 4")));
        assert!(bench.left_behind().len() > 10);

        kill(Pid::from_raw(runner.id().cast_signed()), signal).unwrap();
        assert!(!runner.wait().unwrap().success());
        let deadline = Instant::now() + Duration::from_secs(if signal == Signal::SIGKILL { 20 } else { 0 });
        while !bench.left_behind().is_empty() {
            assert!(Instant::now() < deadline, "after {signal}: {:?}", bench.left_behind());
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

#[test]
fn a_runner_that_is_killed_as_its_tier_starts_takes_the_tier_with_it() {
    let bench = Bench::new();
    let await_processes = |count| {
        let deadline = Instant::now() + Duration::from_secs(60);
        while bench.processes().len() != count {
            assert!(Instant::now() < deadline, "not {count}: {:?}", bench.processes());
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    let mut runner = bench.command("demo.toml").stderr(Stdio::null()).spawn().unwrap();
    // Eleven nodes, three members of the log with an etcd each, and the shell that removes the folder.
    await_processes(18);
    runner.kill().unwrap();
    runner.wait().unwrap();
    await_processes(0);
}

#[test]
fn an_overloaded_worker_sheds_until_it_is_scaled_out() {
    let report = Bench::new().run_with_priority("rescue-small.toml");
    let (scale, shed) = (&report["operations"][0], &report["shed"]);
    let settled_at = scale["at_s"].as_f64().unwrap() + scale["settled_s"].as_f64().unwrap();
    assert!(
        shed["packets"].as_u64() > Some(10_000) && shed["last_s"].as_f64() < Some(settled_at + 1.0),
        "{shed}"
    );
    assert!(report["refused"].as_u64() > Some(0) && scale["cpu_s"].as_f64() > Some(0.0));
}

#[test]
fn a_rescale_does_not_overload_a_worker_that_is_70_percent_busy() {
    let report = Bench::new().run_with_priority("rescale-at-70.toml");
    assert!(report["operations"][0]["flows_moved"].as_u64() > Some(50_000));
}
