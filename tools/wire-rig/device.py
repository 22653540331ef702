"""Sets up one device under test between the generator and the sink, and reads their counters."""

import argparse
import ipaddress
import itertools
import os
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from hosts import Hosts, shell

SOURCES = Path(__file__).resolve().parent
BUILT = Path(os.environ.get("RIG_BUILD", "target/wire-rig")).resolve()
ETCD = Path(os.environ.get("FERRY_ETCD", "target/etcd/etcd")).resolve()
# In the order in which traffic.c prints them.
WRONG = ["header", "checksum", "translation", "remapped", "reordered"]
DELAY_STEP_MS = 0.05


@dataclass
class Sample:
    """Totals since the rig started, or the difference of two such."""

    seconds: float
    busy_seconds: float
    sent: int
    good: int
    fabric_datagrams: int
    # The CPU time of each part of the box.
    ran_ns: dict[str, int]
    wrong: dict[str, int]
    delays: list[int]

    def since(self, before: "Sample") -> "Sample":
        return Sample(
            self.seconds - before.seconds,
            self.busy_seconds - before.busy_seconds,
            self.sent - before.sent,
            self.good - before.good,
            self.fabric_datagrams - before.fabric_datagrams,
            {name: ns - before.ran_ns[name] for name, ns in self.ran_ns.items()},
            {name: count - before.wrong[name] for name, count in self.wrong.items()},
            [count - earlier for count, earlier in zip(self.delays, before.delays)],
        )

    def cost_ns(self) -> float:
        return self.busy_seconds * 1e9 / max(self.good, 1)

    def delay_ms(self, share: float) -> float:
        totals = list(itertools.accumulate(self.delays))
        return next(at + 1 for at, total in enumerate(totals) if total >= share * totals[-1]) * DELAY_STEP_MS


def threads(pid: int) -> list[int]:
    return [int(name) for name in os.listdir(f"/proc/{pid}/task")]


def ran_ns(thread: int) -> int:
    return int(Path(f"/proc/{thread}/task/{thread}/schedstat").read_text().split()[0])


def device_count(pid: int, device: str, column: int) -> int:
    rows = [line.split() for line in Path(f"/proc/{pid}/net/dev").read_text().splitlines()]
    return sum(int(row[column]) for row in rows if row[0] == f"{device}:")


class Rig:
    def __init__(self, options: argparse.Namespace) -> None:
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        self.options, self.flows = options, options.flows
        self.way, _, self.direction = options.box.partition(":")
        self.is_ferry = self.way.startswith("ferry")
        self.first, generator, second, *self.rest = map(int, options.cores.split(","))
        self.generator = generator if options.apart else self.first
        is_spread = self.is_ferry and (options.apart or options.switches + options.instances > 2)
        self.second = second if is_spread else self.first
        # With many switches or instances, those get the rest of the cores, and only the single one is measured.
        self.measured = {self.first, self.second}
        if options.switches + options.instances > 2:
            self.measured = {self.second if options.switches > 1 else self.first}
        os.sched_setaffinity(0, self.rest)
        self.hosts = Hosts(2 if self.way == "ferry-udp" else 1, options.mtu)
        # The process or kernel thread of each part of the box.
        self.parts: dict[str, int] = {}

    def start(self) -> None:
        options, translates = self.options, self.is_ferry or self.way in ("kernel", "xdp-nat")
        Path("count").write_bytes(bytes(8))
        if self.way == "kernel":
            self.start_kernel()
        sink = "xdp" if self.way == "xdp-nat" else "tc"
        arguments = [self.flows, options.zipf, int(translates), options.switches, options.burst, self.generator, options.each, sink]
        command = [f"{BUILT}/traffic", *map(str, arguments)]
        self.traffic = self.hosts.start(None, self.rest, command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.traffic.stdout and self.traffic.stdout.readline() == "ready\n"
        if self.is_ferry:
            self.start_ferry()
        elif self.way != "kernel":
            command = [f"{BUILT}/floors", self.way, self.direction or "both", "count", options.sizes]
            self.parts["program"] = self.hosts.start("box", [self.first], command).pid
            time.sleep(1)
        if self.direction != "tx" and self.way != "xdp-busy" and not options.apart and self.first in self.measured:
            for thread in itertools.chain(*map(threads, self.parts.values())):
                if os.sched_getaffinity(thread) == {self.first}:
                    os.sched_setscheduler(thread, os.SCHED_FIFO, os.sched_param(1))
        self.parts["receive"] = self.hosts.pin_napi("box", "in", self.first)
        if self.way == "ferry-udp":
            self.parts["acks"] = self.hosts.pin_napi("box", "fabric", self.first)
            self.parts["fabric"] = self.hosts.pin_napi("box2", "fabric", self.second)
        if translates:
            mapped, shared = self.ask("open")
            assert (mapped, shared) == (self.flows, 0), f"{mapped} of {self.flows} flows were opened, and {shared} share a port"

    def start_kernel(self) -> None:
        for name, vni, hop, route in ("tenants", 1, 11, "10.0.0.0/8"), ("outside", 2, 12, "default"):
            tunnel = f"""
                ip link add {name} address 02:fe:00:00:00:01 type vxlan id {vni} remote 192.0.2.{hop} dstport 4789 nolearning noudpcsum
                ip link set {name} up; ip neighbour add 100.64.0.{hop} lladdr 02:00:00:00:00:{hop} dev {name}
                ip route add {route} via 100.64.0.{hop} dev {name} onlink"""
            shell(tunnel, "box")
        nat = """
            nft 'table ip t {
                chain r { type filter hook prerouting priority raw; ip daddr 192.0.2.1 notrack; }
                chain o { type filter hook output priority raw; notrack; }
                chain n { type nat hook postrouting priority srcnat; ip saddr 10.0.0.0/8 snat to 203.0.113.0-203.0.113.15; }; }'
            sysctl -qw net.ipv4.ip_forward=1 net.netfilter.nf_conntrack_{checksum=0,udp_timeout=600,udp_timeout_stream=600}"""
        shell(nat, "box")
        # That limit is the whole machine's.
        self.flows = min(self.flows, int(Path("/proc/sys/net/netfilter/nf_conntrack_max").read_text()) - 2144)

    def configuration(self) -> str:
        def route(side: str, prefix: str, hop: int, ports: int) -> str:
            via = [f"192.0.2.{hop}:{4789 + port}" for port in range(ports)]
            return f'{{ side = "{side}", prefix = "{prefix}", via = {via}, mac = "02:00:00:00:00:{hop}" }}'

        options = self.options
        idle = [("outside", str(ipaddress.ip_address("198.51.0.1") + 2 * number)) for number in range(options.peers)]
        peers = [("tenants", "192.0.2.11"), ("outside", "192.0.2.12"), *idle]
        entries = ", ".join(f'{{ side = "{side}", prefix = "{address}/32" }}' for side, address in peers)
        return f"""
            public = ["203.0.113.0/{28 if options.instances == 1 else 24}"]
            switches = {options.switches + options.idle_switches}
            mtu = {options.mtu}
            timeouts.udp = "10m"
            edge.peers = [{entries}]
            edge.routes = [{route("tenants", "10.0.0.0/8", 11, options.hops)}, {route("outside", "0.0.0.0/0", 12, 1)}]
            {options.config}"""

    def start_ferry(self) -> None:
        options, last = self.options, self.hosts.last
        os.environ.update(FERRY_ETCD=str(ETCD), FERRY_XDP=options.xdp, FERRY_API="192.0.2.1:7001", FERRY_KEYS="/run/keys")
        Path("ferry.toml").write_text(self.configuration())
        shell(f"{options.ferry} keys keys --hosts 192.0.2.1")
        if options.idle_switches:
            self.hosts.add_idle_host(options.mtu)
        if not options.no_sysctl:
            shell("sysctl -qew net.core.txq_reselection_ms=0", last)

        def node(host: str, cores: list[int], line: str) -> int:
            with open("log", "a") as log:
                return self.hosts.start(host, cores, [options.ferry, *line.split(), "--keys", "keys"], stdout=log, stderr=log).pid

        node("box", self.rest, "log-member --id 0 --members 192.0.2.1:7100 --disk disk")
        node("box", self.rest, "coordinator --id 0 --coordinators 192.0.2.1:7000 --log 192.0.2.1:7100")
        common = f"--coordinators 192.0.2.1:7000 --fabric {self.way.removeprefix('ferry-')}"
        for number in range(options.switches + options.idle_switches):
            os.environ["FERRY_STATE_DIR"] = f"/run/switch-{number}"
            host = "192.0.2.1" if number < options.switches else "192.0.2.3"
            line = f"switch --id {number} --edge {host}:{4789 + number} --listen {host}:{8000 + number} {common}"
            line += f" --metrics {host}:{10000 + number}"
            if number >= options.switches:
                os.environ["FERRY_XDP"] = "off"
                node("idle", self.rest, line)
                continue
            self.parts["switch"] = node("box", self.rest if options.switches > 1 else [self.first], line)
        for number in range(options.instances):
            listen = f"192.0.2.{1 if last == 'box' else 2}:{9000 + number * options.workers}"
            line = f"instance --id {number} --workers {options.workers} --listen {listen} --metrics 192.0.2.2:{11000 + number} {common}"
            self.parts["instance"] = node(last, [self.second, *self.rest] if options.instances > 1 else [self.second], line)
        found = f"""
            {options.ferry} init ferry.toml --new; sleep 3
            for try in $(seq 30); do {options.ferry} scale {options.instances} && exit; sleep 1; done; tail log >&2; false"""
        shell(found, "box")

    def ask(self, line: str) -> list[int]:
        """Gives traffic.c a command."""
        assert self.traffic.stdout
        print(line, file=self.traffic.stdin, flush=True)
        return list(map(int, self.traffic.stdout.readline().split()))

    def set_rate(self, per_second: float) -> None:
        self.ask(f"rate {0 if self.direction == 'tx' else per_second}")

    def set_checks(self, are_on: bool) -> None:
        """The sink can check only single packets, so the last link takes runs whole only while it does not."""
        self.ask("checks 0")
        if self.options.uso:
            shell(f"ethtool -K out tx-udp-segmentation {'off' if are_on else 'on'}", self.hosts.last)
        self.ask(f"checks {int(are_on)}")

    def sample(self) -> Sample:
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        names = [f"cpu{core}" for core in self.measured]
        unused = sum(int(row[4]) + int(row[5]) for row in rows if row[0] in names) / 100
        if self.generator in self.measured:
            unused += sum(ran_ns(thread) for thread in threads(self.traffic.pid) if thread != self.traffic.pid) / 1e9
        sent, good, *rest = self.ask("read")
        now = time.monotonic()
        return Sample(
            seconds=now,
            busy_seconds=now * len(self.measured) - unused,
            ran_ns={name: sum(map(ran_ns, threads(pid))) for name, pid in self.parts.items()},
            # Some never reach the box, because the veth is full.
            sent=sent - device_count(os.getpid(), "gen", 12),
            good=int.from_bytes(Path("count").read_bytes(), "little") if self.direction == "rx" else good,
            fabric_datagrams=device_count(self.parts.get("switch", os.getpid()), "fabric", 10),
            wrong=dict(zip(WRONG, rest)),
            delays=rest[len(WRONG) :],
        )

    def measure(self, seconds: float) -> Sample:
        before = self.sample()
        time.sleep(seconds)
        return self.sample().since(before)
