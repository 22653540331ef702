"""The project's own judges fail a run that broke a promise, and the shipped program has none of their hooks."""

import os
import re
import signal
import subprocess
import tempfile
from pathlib import Path

from rig import *

SCENARIO = """
name = "quiet"
seed = 1
duration = "6s"
tier = { instances = 2, spares = 1, switches = 3, coordinators = 3, public_ips = 2, vips = 1, backends_per_vip = 4 }
step = [{ at = "1s", do = "scale", to = 3 }]
expect = { outcome = "complete" }

[traffic]
flows = 2000
new_per_second = 100
pps = 2000
nat_share = 0.5
udp_share = 0.1
reply_share = 0.5
flow_zipf = 1.0
clients = 200
client_zipf = 0.7
servers = 1000
server_zipf = 1.0
sizes = [[64, 1]]
"""


def processes(pattern):
    """Those of this case, which sees no others."""
    found = subprocess.run(["pgrep", "--runstates", "D,R,S,T", "-f", pattern], capture_output=True).stdout
    return [int(pid) for pid in found.split()]


def start_and_wait_for_instances(*words):
    judge = subprocess.Popen([*map(str, words)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    require(eventually(lambda: processes(" instance .*--id")), "no instance was started")
    return judge


def expect_no_node_left(after):
    eventually(lambda: not processes("etcd| --id "), 10)
    expect(not (left := processes("etcd| --id ")), f"after {after}, {len(left)} nodes still run")


@case("judges:lab", "D93", 45, load=ALONE)
def lab():
    """`ferry-lab run` passes a sound run, and none in which packets vanish or a node dies. It leaves nothing."""
    folder = Path(tempfile.gettempdir())
    (folder / "quiet.toml").write_text(SCENARIO)
    before = set(folder.iterdir())

    def lose_packets(_):
        # One in twenty of the datagrams that begin as VXLAN does.
        with dropping("meta l4proto udp @th,64,32 0x08000000 numgen inc mod 20 == 0"):
            sleep(1)

    for what, harm, codes in (
        ("nothing is done to it", lambda _: None, [0]),
        ("packets vanish", lose_packets, [1, 3]),
        ("an instance is killed", lambda _: os.kill(processes(" instance .*--id")[0], signal.SIGKILL), [1, 3]),
        ("it is killed itself", lambda judge: judge.kill(), [-signal.SIGKILL]),
    ):
        judge = start_and_wait_for_instances(
            Path(os.environ["FERRY"]).with_name("ferry-lab"), "run", folder / "quiet.toml"
        )
        sleep(4.5)
        require(judge.poll() is None, "the run ended too soon")
        harm(judge)
        said = judge.communicate()[0]
        expect(judge.returncode in codes, f"if {what}, it exits with {judge.returncode}: {said[-300:]}")
        expect_no_node_left("that")
        eventually(lambda: set(folder.iterdir()) == before, 5)
        expect(not (left := set(folder.iterdir()) - before), f"and these files are left: {sorted(map(str, left))}")


@case("judges:audit", "D93", 60)
def audit_fails():
    """The audit fails a run in which its instances die of no fault of its own."""
    options = f"local --dir {tempfile.gettempdir()}/harmed --ferry {os.environ['FERRY']} --duration 30s"
    judge = start_and_wait_for_instances(ROOT / "target/audit/audit", *options.split())
    sleep(15)
    for pid in processes(" instance .*--id"):
        os.kill(pid, signal.SIGKILL)
    said = judge.communicate()[0]
    found = re.findall(r"(?m)^BROKEN: (.*), \d+ times", said)
    expect(judge.returncode == 1 and "crashed" in found, f"it exits with {judge.returncode}, and finds {found}")
    expect_no_node_left("that")


@case("judges:no-hooks", "D93", 1, load=SLEEPS, cores=1)
def no_hooks():
    """No node of `ferry` takes the option by which a node of `ferry-lab` obeys the runner."""
    t = Nodes()
    for node in "switch", "instance", "coordinator":
        lab = t.ferry(f"{node} --help", program=Path(t.program).with_name("ferry-lab"))[1]
        require("--lab" in lab, "`ferry-lab` has no such option either")
        code, said = t.ferry(f"{node} --lab 127.0.0.1:1")
        expect(code == 2 and "unexpected argument '--lab'" in said, f"{node} --lab: {said.splitlines()[0]}")
