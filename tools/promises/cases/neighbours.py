"""Viewers, other users of a host, and strangers at the nodes' own ports."""

import asyncio
import collections
import contextlib
import http.client
import json
import os
import random
import re
import resource
import socket
import subprocess
from pathlib import Path

from rig import *

from .floods import FLOODED, count_out, one_hosts_flows


@case("squat", "B8", 20, "squatted-ports", SLEEPS)
def squat():
    """The user `nobody` binds the workers' source ports, which the metrics show."""
    with Tier(instances=1) as t:
        flows, held = one_hosts_flows(2000), []
        require(count_out(t, TENANTS, flows, OUTSIDE) == 2000, "flows did not open")
        ports = t.readings("instance", r"ferry_\w*source_port")
        require(ports and os.geteuid() == 0, "it needs the ports, and root")
        os.seteuid(65534)
        for port in ports:
            with contextlib.suppress(OSError):
                squatter = udp_socket()
                squatter.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                squatter.bind((t.host, int(port)))
                squatter.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
                held.append(squatter)
        os.seteuid(0)
        sleep(7)
        got = [count_out(t, TENANTS, flows, OUTSIDE) for _ in range(4)]
        t.must("drain 0")
        got.append(count_out(t, TENANTS, flows, OUTSIDE))
        expect(
            set(got) == {2000},
            f"it holds {len(held)} of {len(ports)} ports; after a lull and a drain, {got} of 2,000 pass",
        )


@case("descriptors", "B8", 12, "no-descriptors", SLEEPS)
def descriptors():
    """An instance of three workers may have 1,024 descriptors. A stranger keeps 1,500 idle connections to it."""
    with Tier(instances=1, spares=0, workers=3) as t:
        resource.prlimit(t.pids["instance-0"], resource.RLIMIT_NOFILE, (1024, 1024))
        flows, [port] = t.ask(range(1, 201)), t.ports("instance-0", "--listen")
        sleep(7)
        idle = [socket.create_connection((t.host, port + n % 3)) for n in range(1500)]
        sleep(0.3)
        got = len(t.ask(flows, wait=0.6))
        expect(got == 200, f"beside {len(idle)} connections, {got} of 200 flows pass")


@case("hoard", "D92", 75, "log-metrics-port", SLEEPS)
def hoard():
    """A stranger begins 2,000 requests with headers of 1 MB at a metrics port, and ends none."""
    with Tier(instances=1, spares=0, coordinators=1) as t:
        for name in "log-0", "switch-0":
            held = []
            for _ in range(2000):
                with contextlib.suppress(OSError):
                    held.append(socket.create_connection((t.host, *t.ports(name, "--metrics")), 5))
                    held[-1].sendall(b"GET /metrics HTTP/1.1\r\nX: " + b"x" * 1_000_000)
            peak = max(sleep(1) or sum(map(megabytes, t.family(name))) for _ in range(30))
            expect(peak < 100, f"{name} had {peak:.0f} MB, after {len(held)} connections")
            for connection in held:
                connection.close()
            expect(eventually(lambda: t.is_ready(name), 10), "it answers again")


@case("viewer", "D26 D43", 60, "viewer-stalls-leader", ALONE, 3)
def viewer():
    """A viewer asks for plans on 250 connections, of 40 instances and 16,384 slots. A dead one still gets heirs."""
    answers, going = collections.Counter(), True

    async def ask(port, tls, request):
        while going:
            with contextlib.suppress(OSError, EOFError):
                reader, writer = await asyncio.open_connection(t.host, port, ssl=tls)
                while going:
                    writer.write(request)
                    head = await reader.readuntil(b"\r\n\r\n")
                    await reader.readexactly(int(re.search(rb"content-length: (\d+)", head)[1]))
                    answers[int(head[9:12])] += 1

    async def crowd(*arguments):
        await asyncio.gather(*(ask(*arguments) for _ in range(250)))

    def inheritances():
        return t.output("instance-0").read_text().count(" inherited")

    tier = Tier("slots = 16384", instances=40, spares=24, **FLOODED | {"public": ["203.0.112.0/24", "203.0.113.0/28"]})
    with tier as t, udp_socket((t.host, 4790)):
        body, flood = json.dumps({"scale": 64}), [compiled("flood"), t.host, "vip", "tcp"]
        headers = f"Authorization: Bearer {t.token('viewer')}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
        request = f"POST /v1/plans HTTP/1.1\r\nHost: x\r\n{headers}\r\n\r\n{body}".encode()
        t.spawn([*flood, 30000, 10]).wait()
        t.spawn([*flood, 3000, 120])
        sleep(3)
        background(asyncio.run, crowd(API_PORT + 2 * t.json("status")["leader"], t.tls(), request))
        sleep(4)
        began, (code, said) = now(), t.ferry("scale 41", limit=55)
        expect(code == 0, f"`ferry scale` took {now() - began:.1f} s: {said[-200:]}", "D26")
        before, began = inheritances(), now()
        t.signal("KILL", "instance-1")
        eventually(lambda: inheritances() > before, 40)
        took, going = now() - began, False
        require(answers[200] > 250, f"the viewer got only {dict(answers)}")
        expect(took < 5, f"a killed instance waited {took:.1f} s for its first heir; the viewer got {dict(answers)}")


@case("doors", "D25 D26 D27", 15)
def doors():
    """Who gets into the log and the API, and where secrets show."""
    paths = "init operations operations/1 plans cancel status history config config/ %63onfig ../v1/config"
    paths += " status/../config /config switches/0/forget slots overview flows audit"
    may_look = "operations operations/1 status history slots overview".split()
    viewers = {f"{method} {path}" for method in ("GET", "HEAD") for path in may_look} | {
        "POST plans",
        "POST flows",
        "POST audit",
    }
    shown = []

    def call(port, method, path, plain=False, role=None, token=None, body=None):
        tls, headers = t.tls(), {"Content-Type": "application/json"}
        if role:
            tls.load_cert_chain(t.keys / f"{role}.pem", t.keys / f"{role}.key")
        if token:
            headers["Authorization"] = "Bearer " + t.token(token)
        where = {"host": t.host, "port": port, "timeout": 3}
        link = http.client.HTTPConnection(**where) if plain else http.client.HTTPSConnection(**where, context=tls)
        with contextlib.suppress(OSError, http.client.HTTPException):
            link.request(method, path, body, headers)
            answer = link.getresponse()
            shown.append(answer.read().decode(errors="replace"))
            return answer.status

    def admitted(**how):
        for path in paths.split():
            for method in "GET", "HEAD", "POST", "PUT", "OPTIONS":
                body = None if method in ("GET", "HEAD") else '{"scale":2}' if path in ("plans", "operations") else "{}"
                if call(API_PORT, method, "/v1/" + path, body=body, **how) not in (401, 403, 404, 405):
                    yield f"{method} {path}"

    with Tier() as t:
        clients = t.ports("coordinator-0", "--log")[0]
        for port, allowed in (clients, ["coordinator", "log"]), (clients + 1, ["log"]):
            roles = [
                role
                for role in (None, "switch", "instance", "coordinator", "log")
                if call(port, "GET", "/version", role=role)
            ]
            expect(
                roles == allowed and call(port, "GET", "/version", plain=True) != 200,
                f"etcd's {port} admits {roles}",
                "D25",
            )
        [metrics], hidden = (
            t.ports("log-0", "--metrics"),
            "/debug/pprof/ /debug/vars /v3/kv/range /members /raft".split(),
        )
        expect(
            all(call(metrics, "GET", path, plain=True) != 200 for path in hidden),
            "its metrics port shows no more",
            "D27",
        )

        t.must("scale 3")
        t.must("config add-public 203.0.114.1")
        page = {"GET overview", "HEAD overview"}
        for token, plain, allowed in (
            (None, False, set()),
            (None, True, page),
            ("viewer", False, viewers),
            ("viewer", True, page),
        ):
            got = set(admitted(token=token, plain=plain))
            expect(
                got <= allowed,
                f"with token {token}, {'plainly' if plain else 'by TLS'}, these get in: {sorted(got)}",
                "D26",
            )
        goals = [json.dumps({goal: n}) for goal in ("scale", "keep", "drain", "fill") for n in (0, 65535)]
        goals += [json.dumps({"autoscale": {"instances": n, "why": ""}}) for n in (0, 65535)] + ["[" * 100000]
        codes = [call(API_PORT, "POST", "/v1/plans", token="viewer", body=goal) for goal in goals]
        expect(not t.dead() and 500 not in codes, f"a viewer's extreme plans get {codes}, and end no node", "D26")

        key = re.search(r'hash_key = "(\w+)"', t.config())[1]
        secrets = [text for half in (key[:16], key[16:]) for text in (half, str(int(half, 16)))]
        secrets += [t.token("operator"), *re.findall(r"\w{32,}", (t.keys / "fabric.secret").read_text())]
        shown += [subprocess.getoutput(f"cd {t.dir}/.ferry; cat output/* layout.json prometheus/*; ps -eo args")]
        shown += [t.page(name)[1] for name in t.pids]
        expect(
            not any(secret in text for secret in secrets for text in shown),
            "no secret is in an answer, log or metric",
            "D27",
        )
        require(t.on_log("backup saved")[0] == 0, "no backup")
        private = [
            t.dir / "saved",
            t.disk("log-0"),
            *t.keys.glob("*.key"),
            *t.keys.glob("*.token"),
            t.keys / "fabric.secret",
        ]
        exposed = [path.name for path in private if path.stat().st_mode & 0o077]
        expect(not exposed, f"other users can read {exposed}", "D27")


@case("ring-nonsense:switch", "D35", 15, liar="switch-0")
@case("ring-nonsense:worker", "D35", 15, liar="instance-0")
def ring_nonsense(liar):
    """One node's halves of its rings are filled with nonsense, again and again. The other ends carry on."""

    def scribble(_):
        halves = []
        with contextlib.suppress(OSError), open(f"/proc/{t.pids[liar]}/mem", "r+b", buffering=0) as memory:
            maps = [line.split() for line in Path(f"/proc/{t.pids[liar]}/maps").read_text().splitlines()]
            halves = [int(words[0].split("-")[0], 16) for words in maps if words[1] == "rw-s" and "memfd" in words[5]]
            for start in halves:
                memory.seek(start)
                memory.write(random.randbytes(4096))
        return len(halves)

    with Tier() as t:
        traffic = Traffic(t)
        traffic.run(0.5)
        its_own = traffic.flows_of(liar)
        with t.meanwhile(scribble, 0.5) as halves:
            traffic.run(5)
        require(any(halves), "it has no ring")
        if has_died := not t.is_alive(liar):  # a node may trust its own half
            note(f"{liar} has died of it, and is started again")
            t.start(liar)
        traffic.run(5)
        expect(not t.dead(), f"these other nodes died: {t.dead()}")
        traffic.judge(dead=its_own if has_died else set(), lossy_switch=0 if liar == "switch-0" else None)


@case("growth", "D92", 310)
def growth():
    """Through five minutes of new flows, rescales, requests and restarts of a switch, no node grows."""

    def usage(name):
        pids = t.family(name)
        return sum(map(megabytes, pids)), sum(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids)

    def medians(readings):
        return [sorted(column)[len(column) // 2] for column in zip(*readings)]

    with Tier('timeouts = { udp = "2s", dns_ntp = "2s", port_hold_down = "2s" }') as t, t.rescaling(pause=0):
        readings = {name: [] for name in t.pids if name != "switch-2"}
        for turn in range(150):
            began = now()
            t.ask(range(1 + 2000 * turn, 2001 + 2000 * turn))
            t.seen.clear()
            t.ferry("flow 10.9.9.9:1")
            if turn % 5 == 0:
                t.kill("switch-2")
                t.start("switch-2")
            for name, own in readings.items():
                t.page(name)
                own.append(usage(name))
            until(began + 2)
        for name, own in readings.items():
            (memory, files), (later_memory, later_files) = medians(own[50:100]), medians(own[100:])
            grew = later_memory > max(1.1 * memory, memory + 2) or later_files > files + 4
            expect(not grew, f"{name}: {memory:.0f} to {later_memory:.0f} MB, {files} to {later_files} descriptors")
