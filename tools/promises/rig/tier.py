"""A tier from `ferry up`, with every node a process of its own, and the clients that talk through it."""

import contextlib
import http.client
import itertools
import json
import os
import re
import signal
import ssl
import subprocess
import tempfile
import time
from pathlib import Path

from .hosts import Hop, background, passed
from .packets import *
from .verdicts import require

ROOT = Path(__file__).resolve().parents[3]
EDGE_PORT, HOP_PORT, API_PORT = 14100, 4789, 14021
LOGS, COORDINATORS, SWITCHES = ([f"{kind}-{n}" for n in range(3)] for kind in ("log", "coordinator", "switch"))
BY_UDP = {"FERRY_FABRIC": "udp"}
_hosts = (f"127.9.{n}.1" for n in itertools.count(1))


def route(side, prefix, *ports, more="", host="HOST"):
    via = json.dumps([f"{host}:{port}" for port in ports or [HOP_PORT]])
    return f'[[edge.routes]]\nside = "{side}"\nprefix = "{prefix}"\nvia = {via}\nmac = "02:00:00:00:00:01"\n{more}\n'


def vip(address, *backends):
    listed = ", ".join(f'{{ address = "{backend}" }}' for backend in backends)
    return f'[[vips]]\naddress = "{address}"\nbackends = [{listed}]\n'


TO_TENANTS, TO_OUTSIDE = route("tenants", "10.0.0.0/8"), route("outside", "0.0.0.0/0")
TO_BACKENDS = route("backends", "172.16.0.0/12")
ROUTES = TO_TENANTS + TO_OUTSIDE + TO_BACKENDS
ONE_VIP = vip("%s:%d" % VIP, "172.16.0.1:8080", "172.16.0.2:8080", "172.16.0.3:8080")


def until(moment):
    time.sleep(max(0, moment - time.time()))


def eventually(holds, limit=30):
    deadline = time.time() + limit
    while not holds():
        if time.time() > deadline:
            return False
        time.sleep(0.1)
    return True


def megabytes(pid):
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1024


def compiled(name, *flags):
    """Builds one of the C files beside this one."""
    program = f"{tempfile.gettempdir()}/{name}"
    subprocess.run(["cc", "-O2", *flags, "-o", program, Path(__file__).with_name(name + ".c")], check=True)
    return program


class Nodes:
    """The processes, and what an operator can do with them. HOST in the configuration is the tier's address."""

    def __init__(
        self, settings="", public=(PUBLIC,), routes=ROUTES, vips=ONE_VIP, env={}, program=None, host=None, **local
    ):
        self.dir, self.host = Path(tempfile.mkdtemp(prefix="tier-")), host or next(_hosts)
        self.keys, self.program, self.env = self.dir / ".ferry/keys", program or os.environ["FERRY"], os.environ | env
        self.pids, self.lines, self.children = {}, {}, []
        local = {"instances": 2, "spares": 1} | local
        text = f"public = {json.dumps(public)}\n" if public else ""
        if len(public or ()) == 1 and "slots" not in settings:
            text += "slots = 64\n"  # the cases count on that many, of 1,000 ports each
        text += "".join(f"local.{key} = {value}\n" for key, value in local.items() if value is not None)
        (self.dir / "ferry.toml").write_text(f"{text}{settings}\n{routes}{vips}".replace("HOST", self.host))

    def __enter__(self):
        code, self.banner = self.ferry(f"up ferry.toml --host {self.host}")
        require(code == 0, self.banner)
        for line in (self.dir / ".ferry/processes").read_text().splitlines():
            name, pid = line.split()[:2]
            self.pids[name], self.lines[name] = int(pid), Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
        time.sleep(1.5)  # until every worker has heard from every switch
        return self

    def __exit__(self, *_):
        """Ends the nodes, and leaves their files for the runner."""
        for pid in [*self.pids.values(), *(child.pid for child in self.children)]:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGKILL)

    # Commands

    def ferry(self, line, *more, limit=120, program=None):
        """The exit code, which is None if it still ran at the limit, and all that it said."""
        words = [program or self.program, *line.split(), *more]
        try:
            done = subprocess.run(
                words, cwd=self.dir, env=self.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=limit
            )
        except subprocess.TimeoutExpired as late:
            return None, (late.stdout or b"").decode().strip()
        return done.returncode, done.stdout.decode().strip()

    def must(self, line):
        """A command that only sets the scene."""
        code, said = self.ferry(line)
        require(code == 0, f"ferry {line}: {code} {said}")
        return said

    def json(self, line):
        return json.loads(self.ferry(line + " --json")[1])

    def config(self):
        """What `ferry config > FILE` writes, which leaves out its warnings."""
        return subprocess.check_output([self.program, "config"], cwd=self.dir, env=self.env, text=True).strip()

    def configure(self, text, flags=""):
        (self.dir / "live.toml").write_text(text.replace("HOST", self.host))
        return self.ferry(f"config --set live.toml {flags}")

    def on_log(self, command, shift=0, **how):
        """`backup FILE` or `restore FILE`, at ports that are `shift` above the log's."""
        members = ",".join(f"{self.host}:{port + shift}" for port in self.ports("coordinator-0", "--log"))
        return self.ferry(f"{command} --keys {self.keys} --log {members}", **how)

    def serving(self):
        return [instance["id"] for instance in self.json("status")["instances"] if instance["slots"]]

    # HTTP

    def token(self, role):
        return (self.keys / f"{role}.token").read_text().strip()

    def tls(self):
        context = ssl.create_default_context(cafile=self.keys / "ca.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        return context

    def api(self, method, path, body=None, token="operator", key=None, coordinator=0):
        link = http.client.HTTPSConnection(self.host, API_PORT + 2 * coordinator, timeout=20, context=self.tls())
        headers = {"Content-Type": "application/json"}
        if key:
            headers["Idempotency-Key"] = key
        if token:
            headers["Authorization"] = "Bearer " + self.token(token)
        link.request(method, path, body if body is None or isinstance(body, bytes) else json.dumps(body), headers)
        answer = link.getresponse()
        text = answer.read().decode()
        return answer.status, json.loads(text) if text[:1] in ("{", "[") else text

    def page(self, name, path="/metrics"):
        """The status, which is None if the node does not answer, and the text."""
        link = http.client.HTTPConnection(self.flag(name, "--metrics"), timeout=5)
        try:
            link.request("GET", path)
            answer = link.getresponse()
            return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException):
            return None, ""

    def is_ready(self, name):
        return self.page(name, "/readyz")[0] == 200

    def readings(self, kind, pattern):
        pages = "".join(self.page(name)[1] for name in self.pids if name.startswith(kind))
        return [float(value) for value in re.findall(rf"(?m)^{pattern}\S* (\S+)$", pages)]

    def metric(self, kind, pattern):
        """The sum over the nodes of one kind that answer."""
        return int(sum(self.readings(kind, pattern)))

    # Processes

    def flag(self, name, flag):
        return self.lines[name][self.lines[name].index(flag) + 1]

    def set_flag(self, name, flag, value):
        """For its next start."""
        self.lines[name][self.lines[name].index(flag) + 1] = str(value)

    def ports(self, name, flag):
        return [int(address.split(":")[1]) for address in self.flag(name, flag).split(",")]

    def source_ports(self, name):
        """Those by which an instance sends to next hops."""
        return {int(port) for port in re.findall(r"(?m)^ferry_\w*source_port\S* (\d+)", self.page(name)[1])}

    def fabric_ports(self):
        return [self.ports(name, "--listen")[0] for name in self.pids if name.startswith(("switch", "instance"))]

    def disk(self, name):
        return self.dir / self.flag(name, "--disk")

    def output(self, name):
        return self.dir / f".ferry/output/{name}.log"

    def family(self, name):
        """A node's process, and its children."""
        pid = self.pids[name]
        children = subprocess.run(["pgrep", "-P", str(pid)], capture_output=True).stdout
        return [pid, *map(int, children.split())]

    def sockets(self, name, kind):
        """The own port, far port and inode of each of a node's sockets, of kind `udp` or `tcp`."""
        own = set()
        for descriptor in Path(f"/proc/{self.pids[name]}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                own.add(os.readlink(descriptor))
        rows = [line.split() for line in Path("/proc/net", kind).read_text().splitlines()[1:]]
        return [(int(row[1][-4:], 16), int(row[2][-4:], 16), row[9]) for row in rows if f"socket:[{row[9]}]" in own]

    def is_alive(self, name):
        """A process shows as a zombie once its first thread has ended, but keeps its sockets until the last has."""
        try:
            fields = Path(f"/proc/{self.pids[name]}/stat").read_text().rpartition(") ")[2].split()
        except OSError:
            return False
        state, threads = fields[0], fields[17]
        return (state, threads) != ("Z", "1")

    def dead(self):
        return [name for name in self.pids if not self.is_alive(name)]

    def signal(self, how, *names):
        for name in names:
            os.kill(self.pids[name], getattr(signal, "SIG" + how))

    def kill(self, *names):
        """All at one moment, as in a loss of power."""
        for how in signal.SIGSTOP, signal.SIGKILL:
            for name in names:
                os.killpg(self.pids[name], how)
        require(eventually(lambda: not any(map(self.is_alive, names))), f"{names} outlive SIGKILL")
        time.sleep(0.2)

    def spawn(self, words, env={}, **how):
        """Another process, which ends with the tier."""
        how = {"cwd": self.dir, "stdin": subprocess.DEVNULL, "start_new_session": True} | how
        self.children.append(subprocess.Popen([*map(str, words)], env=self.env | env, **how))
        return self.children[-1]

    def start(self, *names, env={}, program=None):
        for name in names:
            with open(self.output(name), "a") as output:
                words = [program or self.program, *self.lines[name][1:]]
                self.pids[name] = self.spawn(words, env, stdout=output, stderr=output).pid

    def pin(self, cores_of):
        """Puts each node, and this process as `us`, on `cores_of(name)`."""
        for name in [*self.pids, "us"]:
            for pid in [os.getpid()] if name == "us" else self.family(name):
                for thread in os.listdir(f"/proc/{pid}/task"):
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(int(thread), cores_of(name))


class Tier(Nodes):
    """The nodes, and one host that is every client, server and next hop. `seen` is all that it got."""

    def __init__(self, *arguments, **settings):
        super().__init__(*arguments, **settings)
        self.seen = []
        self.hop = Hop(self, HOP_PORT)

    def edge(self, switch=0):
        return self.host, EDGE_PORT + switch

    def send(self, vni, packet, switch=None, through=None):
        (through or self.hop.socket).sendto(vxlan(vni, packet), self.edge(switch or 0))

    def burst(self, vni, packets, switch=None, wait=0.15, through=None):
        """Sends them at about 20,000 a second, and returns all that came out meanwhile."""
        first = len(self.seen)
        for n, packet in enumerate(packets):
            self.send(vni, packet, switch, through)
            if n % 25 == 24:
                time.sleep(0.001)
        time.sleep(wait)
        return self.seen[first:]

    def ask(self, numbers, remote=SERVER, plain=False, **how):
        """Each of these tenants sends its number by UDP. Returns their public addresses.

        They speak DNS to port 53 and NTP to port 123, unless it is to be `plain`."""
        packets = (udp(tenant(n), remote, n if plain else message(remote[1], n)) for n in numbers)
        out = self.burst(TENANTS, packets, **how)
        return {s.number: s.src for s in passed(out, OUTSIDE, UDP)}

    def answer(self, mappings, remote=SERVER, plain=False, **how):
        """The server sends each tenant's number back. Returns how many reached that tenant, and how many another."""
        packets = (udp(remote, public, n if plain else message(remote[1], n, True)) for n, public in mappings.items())
        out = self.burst(OUTSIDE, packets, **how)
        right = [s.dst == tenant(s.number) for s in passed(out, TENANTS, UDP)]
        return right.count(True), right.count(False)

    def syn(self, numbers, remote=SERVER, **how):
        out = self.burst(TENANTS, (tcp(tenant(n), remote, SYN, 999, n) for n in numbers), **how)
        return {s.ack: s.src for s in out if s.proto == TCP and s.flags == SYN}

    def connect(self, numbers, remote=SERVER, **how):
        """Opens TCP connections, with 1000 and 5000 as the first numbers. Returns their public addresses."""
        mappings = self.syn(numbers, remote, **how)
        self.burst(OUTSIDE, (tcp(remote, public, SYN | ACK, 4999, 1000) for public in mappings.values()), **how)
        self.burst(TENANTS, (tcp(tenant(n), remote, ACK, 1000, 5000) for n in mappings), **how)
        return mappings

    def alive(self, connections, seq=5000, data=b"", **how):
        """The server sends a segment on each. Returns how many pass."""
        segments = (tcp(SERVER, public, ACK, seq, 1000, data) for public in connections.values())
        return len(passed(self.burst(OUTSIDE, segments, **how), TENANTS))

    @contextlib.contextmanager
    def meanwhile(self, step, pause):
        """Calls `step(0)`, `step(1)` and so on in the background. Gives the list of the results."""
        results, going = [], True

        def run():
            while going:
                results.append(step(len(results)))
                time.sleep(pause)

        thread = background(run)
        try:
            yield results
        finally:
            going = False
            thread.join()

    @contextlib.contextmanager
    def rescaling(self, sizes=(3, 1, 2), pause=0.1):
        with self.meanwhile(lambda n: self.ferry(f"scale {sizes[n % len(sizes)]} --force"), pause) as results:
            yield results
        require(any(code == 0 for code, _ in results), f"no rescale succeeded: {results[:3]}")
