"""A tier as it is deployed: each host has a network namespace, each setting its default, and a node that ends is restarted.

The program in edge/ plays the clients, the servers and the router. Nodes are named as in `switch-2`."""

import contextlib
import dataclasses
import functools
import http.client
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .faults import shell
from .record import Record
from .tier import eventually
from .verdicts import expect, note, require

EDGE = "192.168.255.1"
CONTROL = [f"log-{n} coordinator-{n}" for n in range(3)]
METRICS_PORTS = {"coordinator": 9700, "switch": 9701, "instance": 9702, "log": 9703}
RESTART_SECONDS = 1
EVERY_CASE = "B4 B6 B7 B8 B9 B13 D1 D13 D92"  # the rows that `Fleet.finish` judges

# `broken` drops between the tier's hosts only. The links to the edge lose nothing unless a host is cut off.
FIREWALL = """table ip fleet {
    set cut { type ipv4_addr; }
    set interrupted { type ipv4_addr; flags timeout; }
    chain broken { }
    chain briefly { type filter hook forward priority 1; ip saddr @interrupted drop; ip daddr @interrupted drop; }
    chain between { type filter hook forward priority 0; ip saddr @cut drop; ip daddr @cut drop; iifname != "line" jump broken; }
    chain to_edge { type filter hook input priority 0; ip saddr @cut drop; }
    chain from_edge { type filter hook postrouting priority 0; ip daddr @cut drop; }
}"""
CONFIGURATION = """
edge.peers = [
  { side = "tenants", prefix = "EDGE/32" }, { side = "outside", prefix = "EDGE/32" }, { side = "backends", prefix = "EDGE/32" },
]
edge.routes = [
  { side = "tenants", prefix = "10.0.0.0/8", via = ["EDGE:4789"], mac = "02:00:00:00:00:01" },
  { side = "outside", prefix = "0.0.0.0/0", via = ["EDGE:4789"], mac = "02:00:00:00:00:02" },
  { side = "backends", prefix = "172.16.0.0/12", via = ["EDGE:4789"], mac = "02:00:00:00:00:03" },
]
[[vips]]
address = "198.51.100.1:80"
backends = [{ address = "172.16.0.1:8080" }, { address = "172.16.0.2:8080" }, { address = "172.16.0.3:8080" }]
""".replace("EDGE", EDGE)


def numbered(kind: str, count: int) -> list[str]:
    return [f"{kind}-{n}" for n in range(count)]


@dataclasses.dataclass
class Load:
    long_flows: int
    packets_per_s: int  # on the long flows
    new_flows_per_s: int  # short ones


class Fleet:
    """Each of `hosts` names the nodes of one host, with spaces between them."""

    def __init__(
        self, hosts: list[str], public: str = "203.0.113.0/30", workers: int = 1, instance_flags: str = ""
    ) -> None:
        self.host_of = {name: number for number, names in enumerate(hosts, 1) for name in names.split()}
        self.public, self.instance_flags = public, f"--workers {workers} {instance_flags}"
        self.dir = Path(tempfile.mkdtemp(prefix="fleet-"))
        self.output = self.dir / ".ferry/output"  # the runner keeps this folder if the case does not hold
        self.output.mkdir(parents=True)
        self.program = os.environ["FERRY"]
        self.env = os.environ | {"FERRY_API": self.addresses("coordinator", 7001), "FERRY_KEYS": f"{self.dir}/keys"}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.held_down: set[str] = set()
        self.signalled: set[int] = set()
        self.crashes: list[str] = []
        self.lock = threading.Lock()
        self.began = time.time()
        # An older build, which shows that the cases can fail, has no such option.
        self.switches_keep_state = "--state-dir" in self.ferry("switch --help", quiet=True)[1]
        self.build_network(len(hosts))

    def nodes(self, kind: str = "") -> list[str]:
        return [name for name in self.host_of if name.startswith(kind)]

    def address(self, name: str) -> str:
        return f"192.168.{self.host_of[name]}.2"

    def addresses(self, kind: str, port: int) -> str:
        return ",".join(f"{self.address(name)}:{port}" for name in self.nodes(kind))

    def mark(self, what: str) -> float:
        """Notes an event in the case's log, and returns its time."""
        note(f"{time.time() - self.began:6.1f} s: {what}")
        return time.time()

    # The network

    def build_network(self, hosts: int) -> None:
        shell(f"mount -t tmpfs none /run; ip addr add {EDGE}/32 dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward")
        shell(f"nft '{FIREWALL}'")
        for n in range(1, hosts + 1):
            shell(f"""
                ip netns add h{n}; ip link add v{n} mtu 9000 type veth peer name eth0 mtu 9000 netns h{n}
                ip addr add 192.168.{n}.1/24 dev v{n}; ip link set v{n} up
                ip -n h{n} link set lo up; ip -n h{n} addr add 192.168.{n}.2/24 dev eth0; ip -n h{n} link set eth0 up
                ip -n h{n} route add default via 192.168.{n}.1
                ip netns exec h{n} sysctl -qew net.ipv4.tcp_mtu_probing=1 net.core.txq_reselection_ms=0
            """)

    def set_of(self, names: Iterable[str]) -> str:
        return "{ " + ", ".join({self.address(name) for name in names}) + " }"

    def cut_off(self, *names: str) -> None:
        """Takes the links of these nodes' hosts down, all at one moment."""
        shell(f"nft 'add element ip fleet cut {self.set_of(names)}'")

    def heal(self, *names: str) -> None:
        shell(f"nft 'delete element ip fleet cut {self.set_of(names)}'")

    def interrupt(self, milliseconds: int, *names: str) -> None:
        """Cuts these nodes off from the tier's other hosts. The kernel ends it, so a busy machine cannot make it longer."""
        hosts = ", ".join(f"{address} timeout {milliseconds}ms" for address in set(map(self.address, names)))
        shell(f"nft 'add element ip fleet interrupted {{ {hosts} }}'")

    def break_path(self, one: str, other: str) -> None:
        pair = self.set_of([one, other])
        shell(f"nft 'add rule ip fleet broken ip saddr {pair} ip daddr {pair} drop'")

    def lose(self, per_thousand: int) -> None:
        """Drops packets at random on every path between the tier's hosts."""
        shell(f"nft 'add rule ip fleet broken numgen random mod 1000 < {per_thousand} drop'")

    def mend_paths(self) -> None:
        shell("nft flush chain ip fleet broken")

    def delay_paths(self, delay: str) -> None:
        """Delays all that the tier's hosts send to each other, by a time such as `1ms`."""
        subprocess.Popen([self.dir / "edge", "-delay-line", delay])
        require(eventually(Path("/proc/sys/net/ipv4/conf/line").exists), "there is no delay line")
        shell("ip link set line mtu 9000 txqueuelen 10000 up; ip route add default dev line table 9")
        shell("sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.line.rp_filter=0")
        shell("\n".join(f"ip rule add iif v{n} lookup 9" for n in set(self.host_of.values())))

    # The processes

    def command_line(self, name: str) -> list[str]:
        """That of its unit in deploy/systemd."""
        (kind, number), host = name.split("-"), self.address(name)
        log, coordinators = self.addresses("log", 2379), f"--coordinators {self.addresses('coordinator', 7000)}"
        state = f"--state-dir {name}" if self.switches_keep_state else ""
        own = {
            "log": f"log-member --members {log} --disk {name}/log",
            "coordinator": f"coordinator {coordinators} --log {log}",
            "switch": f"switch --listen {host}:7100 --edge {host}:4789 {coordinators} {state}",
            "instance": f"instance --listen {host}:7200 {coordinators} {self.instance_flags}",
        }[kind]
        common = f"--id {number} --keys keys --metrics {host}:{METRICS_PORTS[kind]}"
        return ["nsenter", f"--net=/run/netns/h{self.host_of[name]}", self.program, *own.split(), *common.split()]

    def start(self, *names: str) -> None:
        for name in names:
            self.held_down.discard(name)
            self.spawn(name, after=self.processes.get(name))

    def spawn(self, name: str, after: subprocess.Popen[bytes] | None) -> None:
        """Starts the process that follows `after`, unless the node is held down or has another by now."""
        with self.lock, open(self.output / f"{name}.log", "a") as log:
            if name not in self.held_down and self.processes.get(name) is after:
                process = self.processes[name] = subprocess.Popen(
                    self.command_line(name), cwd=self.dir, env=self.env, stdout=log, stderr=log, start_new_session=True
                )
                threading.Thread(target=self.supervise, args=(name, process), daemon=True).start()

    def supervise(self, name: str, process: subprocess.Popen[bytes]) -> None:
        code = process.wait()
        if process.pid not in self.signalled:
            self.crashes.append(f"{name} with {code}")
            self.mark(f"{name} has exited by itself with {code}")
        time.sleep(RESTART_SECONDS)
        self.spawn(name, after=process)

    def send(self, how: signal.Signals, *names: str) -> None:
        """As systemd does, it sends SIGTERM to the main process only. A node that ends of it is restarted."""
        for process in (self.processes[name] for name in names):
            self.signalled.add(process.pid)
            with contextlib.suppress(ProcessLookupError):
                (os.kill if how == signal.SIGTERM else os.killpg)(process.pid, how)

    def stop(self, *names: str, patience: float = 60) -> bool:
        """Sends SIGTERM, and SIGKILL to those that outlast the patience. Returns whether all left in good order.

        Only switches and instances have anything to finish. The others may simply die of the signal."""
        self.held_down.update(names)
        self.send(signal.SIGTERM, *names)
        if not eventually(lambda: all(self.processes[name].returncode is not None for name in names), patience):
            self.send(signal.SIGKILL, *names)
        codes = {name: self.processes[name].wait() for name in names}
        return all(
            code == 0 or code == -signal.SIGTERM and name.startswith(("log", "coordinator"))
            for name, code in codes.items()
        )

    def kill(self, *names: str) -> None:
        """They stay down."""
        self.held_down.update(names)
        self.send(signal.SIGKILL, *names)

    def power_off(self, *names: str) -> None:
        self.cut_off(*names)
        self.kill(*names)

    def power_on(self, *names: str) -> None:
        self.heal(*names)
        self.start(*names)

    def is_ready(self, name: str) -> bool:
        link = http.client.HTTPConnection(self.address(name), METRICS_PORTS[name.split("-")[0]], timeout=1)
        with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException):
            link.request("GET", "/readyz")
            return link.getresponse().status == 200
        return False

    def become_ready(self, *names: str) -> bool:
        return all(eventually(functools.partial(self.is_ready, name), 60) for name in names)

    # The operator

    def ferry(self, line: str, quiet: bool = False) -> tuple[int, str]:
        """The exit code, which is 124 if it still ran after 150 s, and all that it said."""
        words, began = ["timeout", "150", self.program, *line.split()], time.time()
        done = subprocess.run(
            words, cwd=self.dir, env=self.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
        )
        if not quiet:
            self.mark(f"ferry {line} exits with {done.returncode} after {time.time() - began:.1f} s\n{done.stdout}")
        return done.returncode, done.stdout.strip()

    def must(self, line: str) -> str:
        """A command that only sets the scene."""
        code, said = self.ferry(line, quiet=True)
        require(code == 0, f"ferry {line}: {code} {said}")
        return said

    def status(self) -> dict[str, Any]:
        return json.loads(self.must("status --json"))

    def slots(self) -> dict[int, int]:
        """How many each serving instance has."""
        return {each["id"]: each["slots"] for each in self.status()["instances"] if each["slots"]}

    def up(self, serving: int, load: Load, edge_flags: str = "") -> None:
        """Founds the tier as the runbook does, and starts the traffic."""
        source = Path(__file__).with_name("edge")
        subprocess.run(["go", "build", "-C", source, "-buildvcs=false", "-o", self.dir / "edge", "."], check=True)
        self.must(f"keys keys --hosts {','.join(map(self.address, self.nodes('log')))}")
        head = f'switches = {len(self.nodes("switch"))}\npublic = ["{self.public}"]'
        (self.dir / "ferry.toml").write_text(head + CONFIGURATION)
        flags = f"-switches {self.addresses('switch', 4789)} -long {load.long_flows}"
        flags += f" -pps {load.packets_per_s} -churn {load.new_flows_per_s} {edge_flags}"
        self.began = time.time()
        self.edge = subprocess.Popen([self.dir / "edge", *flags.split()], stdout=subprocess.PIPE)
        self.start(*self.nodes())
        require(self.become_ready(*self.nodes("log")), "the log is not ready")
        time.sleep(1)
        self.must("init ferry.toml --new")
        require(self.become_ready(*self.nodes("switch"), *self.nodes("instance")), "some node is not ready")
        time.sleep(1.5)
        self.must(f"scale {serving}")
        time.sleep(1)
        self.edge.send_signal(signal.SIGUSR1)
        self.mark("traffic begins")

    def finish(self) -> Record:
        """Stops the traffic, and gives the verdicts that every case shares."""
        code, said = self.ferry("audit", quiet=True)
        self.edge.terminate()
        record = Record(json.loads(self.edge.communicate()[0]), self.host_of)
        (self.output / "seconds").write_text(record.table())
        record.expect_right_answers()
        expect(code == 0, f"ferry audit exits with {code}: {said}", "B4")
        expect(not self.crashes, f"these exited by themselves: {self.crashes}", "D92")
        return record
