"""Tenants, folded tenants, VIPs and the NAT log all at once, through moves, faults and an upgrade."""

import collections
import dataclasses
import itertools
import math
import os
import random
import re
import shutil
import socket
from time import sleep
from time import time as now

from rig.bundles import BundledTier
from rig.crowd import Crowd, Kind
from rig.faults import cut_from_coordinators, cut_from_switches, frozen
from rig.hosts import own_process, socket_drops, udp_socket
from rig.packets import (
    BACKENDS,
    OUTSIDE,
    PUBLIC,
    SERVER,
    TCP,
    TENANTS,
    UDP,
    VIP,
    bundle,
    udp,
)
from rig.tier import (
    BY_UDP,
    COORDINATORS,
    EDGE_PORT,
    HOP_PORT,
    LOGS,
    ROUTES,
    SWITCHES,
    Tier,
    compiled,
    eventually,
    route,
)
from rig.verdicts import case, expect, note, require

NAT_LOG = {"FERRY_NAT_LOG": "nat", "FERRY_CLOCK_ERROR": "0s"}
SEED = int(os.environ.get("MEDLEY_SEED", "1"))
INSTANCES = [f"instance-{n}" for n in range(4)]
Span = tuple[float, float]
# Ports come round within a case, and yet later than any late segment.
SHORT_HOLD_DOWN = 'timeouts.port_hold_down = "15s"'


def tier(env: dict[str, str], slots: int = 1024, program: str | None = None, settings: str = "") -> Tier:
    return Tier(f"slots = {slots}\n{settings}", instances=3, spares=1, env=env, program=program)


def add_tenant(t: Tier, name: str, vni: int, flags: str = "") -> None:
    t.must(f"tenant add {name} --vni {vni} --route 10.0.0.0/8,{t.host}:{HOP_PORT},02:00:00:00:00:01 {flags}")


def plain_kinds(t: Tier) -> list[Kind]:
    add_tenant(t, "shared", 11)
    return [
        Kind("default", TENANTS, SERVER, (PUBLIC,)),
        Kind("shared", 11, SERVER, (PUBLIC,)),
        Kind("vip", OUTSIDE, VIP, exit=BACKENDS),
    ]


def folded_kinds(t: Tier) -> list[Kind]:
    """A folded tenant, with a VIP on its own address."""
    add_tenant(t, "folded", 12, "--public 203.0.113.12")
    require('"home_slots": 16' in t.must("tenant list --json"), "the tenant is not folded")
    t.must("vip add 203.0.113.12:8443 10.9.0.1:8080 10.9.0.2:8080 --tenant folded")
    return [Kind("folded", 12, SERVER, ("203.0.113.12",)), Kind("folded-vip", OUTSIDE, ("203.0.113.12", 8443), exit=12)]


def say(crowd: Crowd, what: object) -> None:
    note(f"{now() - crowd.began:5.1f} s: {what}")


def restart(t: Tier, crowd: Crowd, name: str, program: str | None = None) -> None:
    """In good order. The router leaves a switch first."""
    say(crowd, f"restarting {name}")
    if name in SWITCHES:
        crowd.switches = [n for n in range(3) if SWITCHES[n] != name]
        sleep(0.5)
    t.signal("TERM", name)
    require(eventually(lambda: not t.is_alive(name), 60), f"{name} does not leave")
    t.start(name, program=program)
    require(eventually(lambda: t.is_ready(name)), f"{name} does not join")
    sleep(1)
    crowd.switches = [0, 1, 2]


def judge(t: Tier, crowd: Crowd, lossy: list[Span], deadly: list[Span], refusing: list[Span]) -> None:
    crowd.expect_right_answers()
    for kind in "switch", "worker":
        pages = "".join(t.page(name)[1] for name in t.pids if name.startswith(kind.replace("worker", "instance")))
        note(" ".join(re.findall(r"(?m)^ferry_(\w*(?:dropped|refused|shed)\S* [1-9]\d*)$", pages)))
    crowd.expect_none("packets lost", crowd.losses(), lossy)
    crowd.expect_none("open flows ended", crowd.ended(), deadly)
    crowd.expect_none("new flows refused", crowd.refusals(), refusing)
    expect(not t.dead(), f"nodes that have exited: {t.dead()}")
    if "FERRY_NAT_LOG" in t.env:
        text = "".join(path.read_text() for path in (t.dir / "nat").iterdir())
        logged = set(re.findall(r'"client":"([^"]*):(\d+)".*?"mapping":"([^"]*):(\d+)"', text))
        used = {tuple(map(str, it.client + way[1])) for it in crowd.flows if it.kind.public for way, *_ in it.ways}
        expect(used <= logged, f"of {len(used)} mappings that left, the NAT log lacks {len(used - logged)}")


@case("medley:moves", "B1 B6 B7 B8 B9 D87", 30, env=NAT_LOG)
@case("medley:moves-by-udp", "B1 B6 B7 B8 B9 D87", 30, env=NAT_LOG | BY_UDP)
def moves(env: dict[str, str]) -> None:
    """The tier keeps changing its size, while coordinators are killed and the log is frozen."""
    with tier(env) as t:
        with Crowd(t, plain_kinds(t) + folded_kinds(t), seed=SEED) as crowd, t.rescaling((4, 1, 3, 2)):
            for name in COORDINATORS:
                sleep(2)
                t.kill(name)
                t.start(name)
                with frozen(t, *LOGS):
                    sleep(1)
                sleep(2)
        judge(t, crowd, [], [], [])


@case("medley:deaths", "B6 B7 B11 B12 B13 D87", 60, env=NAT_LOG)
@case("medley:deaths-by-udp", "B6 B7 B11 B12 B13 D87", 60, env=NAT_LOG | BY_UDP)
def deaths(env: dict[str, str]) -> None:
    """Amid rescales an instance is killed, another is frozen until it has a successor, and a third is cut off."""
    dice, lossy = random.Random(SEED), []
    with tier(env) as t:
        with Crowd(t, plain_kinds(t) + folded_kinds(t), seed=SEED) as crowd, t.rescaling((4, 3), pause=0.5):
            sleep(3)
            first = now()
            for fault in dice.sample(["kill", "freeze", "cut"], 3):
                name, began = f"instance-{dice.choice(t.serving())}", now()
                say(crowd, f"{fault} {name}")
                if fault == "cut" and "FERRY_FABRIC" in env:
                    with cut_from_switches(t, name), cut_from_coordinators(t, name):
                        sleep(6)
                elif fault == "freeze":
                    with frozen(t, name):
                        sleep(6)
                else:
                    t.kill(name)
                    sleep(4)
                    t.start(name)
                lossy.append((began - 1, began + 5))
                sleep(8 + dice.random())
        judge(t, crowd, lossy, [(first, math.inf)], [(first - 1, math.inf)])


@case("medley:power", "B4 B6 B7 B11 N138", 50)
def power() -> None:
    """In mid-move the log, the coordinators and the switches lose power, twice. They return in any order, with no operator."""
    dice, lossy = random.Random(SEED), []
    with tier(NAT_LOG) as t:
        with Crowd(t, plain_kinds(t) + folded_kinds(t), seed=SEED) as crowd, t.rescaling((4, 2, 3)):
            for _ in range(2):
                sleep(4 + dice.random())
                names, began = dice.sample([*LOGS, *COORDINATORS, *SWITCHES], 9), now()
                say(crowd, f"power cut, and then {names}")
                t.kill(*names)
                for name in names:
                    sleep(dice.random() / 2)
                    t.start(name)
                expect(eventually(lambda: all(map(t.is_ready, SWITCHES + INSTANCES))), "whether all are ready again")
                say(crowd, "ready")
                lossy.append((began - 1, now() + 1))
                sleep(3)
        code, said = t.ferry("scale 4")
        expect(code == 0 or "already" in said, f"afterwards a scale says: {said}")
        judge(t, crowd, lossy, [], [])


@case("medley:restore", "B6 B7 B13 N21", 45)
def restore() -> None:
    """The log is lost, and restored from a backup that lacks the folded tenant. The operator takes the survivors' word."""
    with tier(NAT_LOG) as t:
        kinds = plain_kinds(t)
        require(t.on_log("backup old")[0] == 0, "no backup")
        with Crowd(t, kinds + folded_kinds(t), seed=SEED) as crowd:
            sleep(3)
            t.ferry("scale 4 --no-wait")
            t.kill(*LOGS)
            for name in LOGS:
                shutil.rmtree(t.disk(name))
            t.start(*LOGS)
            say(crowd, t.on_log("restore old"))
            sleep(6)
            confirmed = now()
            say(crowd, t.must("confirm --survivor"))
            require(eventually(t.serving), "the restored tier does not serve")
            served = now()
            with t.rescaling((4, 2, 3)):
                sleep(12)
        judge(t, crowd, [(confirmed - 1, served + 4)], [(confirmed, math.inf)], [(confirmed - 1, math.inf)])
        late = [(at, flow) for at, flow in crowd.refusals() if flow.proto == TCP]
        crowd.expect_none("connections refused", late, [(confirmed - 1, served + 4)])


@case("medley:scheduler", "B1 B6 B8 B9 N134", 40)
def scheduler() -> None:
    """The nodes share their cores through `ferry scheduler`, which is frozen, killed and started again."""
    t = tier(NAT_LOG | {"FERRY_SCHEDULER": "medley"})
    words = [t.program, "scheduler", "--name", "medley", "--cores", ",".join(map(str, os.sched_getaffinity(0)))]
    process = t.spawn(words)
    with t:
        with Crowd(t, plain_kinds(t) + folded_kinds(t), rate=400, seed=SEED) as crowd, t.rescaling((4, 1, 3, 2)):
            for _ in range(2):
                sleep(3)
                require(process.poll() is None, "the scheduler has exited")
                t.pids["scheduler"] = process.pid
                with frozen(t, "scheduler"):
                    sleep(3)
                sleep(2)
                t.kill("scheduler")
                del t.pids["scheduler"]
                sleep(2)
                process = t.spawn(words)
        require("scheduler" in t.output("instance-0").read_text(), "no instance joined the scheduler")
        judge(t, crowd, [], [], [])


@case("medley:short", "B6 B7 D11", 60, dies=False)
@case("medley:short-with-a-death", "B6 B7 B13 D11", 60, dies=True)
def short(dies: bool) -> None:
    """Two tenants' short connections wear out an address of four ports a slot, and their server sends late segments."""
    with tier(NAT_LOG, slots=16384, settings=SHORT_HOLD_DOWN) as t:
        add_tenant(t, "shared", 11)
        kinds = [Kind(f"vni-{vni}", vni, SERVER, (PUBLIC,), protocols=(TCP,), lives=(0,)) for vni in (TENANTS, 11)]
        died = math.inf
        with Crowd(t, kinds, rate=800, seed=SEED, replays=True) as crowd, t.rescaling((4, 3), pause=2):
            sleep(25)
            if dies:
                name, died = f"instance-{t.serving()[0]}", now()
                t.kill(name)
                sleep(4)
                t.start(name)
            sleep(15)
        require(crowd.shared_ports()[1] > 100, "too few ports were reused")
        judge(t, crowd, [(died - 1, died + 5)], [(died, math.inf)], [(0, math.inf)])


@case("medley:upgrade", "B1 B6 B8 D87 D104", 70, needs_old=True, env={}, stalls=False)
@case("medley:upgrade-by-udp", "B1 B6 B8 D87 D104", 70, needs_old=True, env=BY_UDP, stalls=False)
@case("medley:upgrade-with-stalls", "B1 B6 B8 D87 D104", 80, needs_old=True, env={}, stalls=True)
def upgrade(env: dict[str, str], stalls: bool) -> None:
    """The runbook's upgrade, with moves at each step, and then a folded tenant. The NAT log's disk may stall meanwhile."""
    new, dice, stalled = os.environ["FERRY"], random.Random(SEED), []
    t = tier(NAT_LOG | env | {"FERRY_ETCD": os.environ["OLD_FERRY_ETCD"]}, program=os.environ["OLD_FERRY"])
    t.env |= {"LD_PRELOAD": compiled("stall", "-shared", "-fPIC"), "STALL": str(t.dir / "stall")}

    def stall(_: int) -> None:
        if stalls:
            began = now()
            (t.dir / "stall").touch()
            sleep(dice.choice([0.3, 0.9, 1.1, 1.3, 2]))
            (t.dir / "stall").unlink()
            stalled.append((began - 0.3, now() + 0.5))
            say(crowd, f"the disk stalled for {now() - began:.1f} s")

    def move_slots() -> None:
        for size in 4, 2, 3:
            code, said = t.ferry(f"scale {size} --force")
            require(code == 0 or stalls or "already" in said, said)

    with t:
        with Crowd(t, plain_kinds(t), seed=SEED) as crowd, t.meanwhile(stall, 3):
            for name in *INSTANCES, *COORDINATORS, *SWITCHES:
                restart(t, crowd, name, new)
                if name not in COORDINATORS[:2]:
                    move_slots()
            t.program = new
            require(eventually(lambda: t.ferry("upgrade finalize")[0] == 0), "it is not finalized")
            say(crowd, "finalized")
            crowd.kinds = crowd.kinds + folded_kinds(t)
            for _ in range(4):
                move_slots()
                sleep(1)
        judge(t, crowd, [], [], stalled)


@case("medley:bundles", "B1 B8 B9 D104", 75, needs_old=True)
def bundles() -> None:
    """The next hop pads its bundles beside old instances, and stops for a switch's rollback. At last all are new."""
    new, old = os.environ["FERRY"], os.environ["OLD_FERRY"]
    env = BY_UDP | {"FERRY_ETCD": os.environ["OLD_FERRY_ETCD"]}
    with BundledTier("slots = 1024", instances=3, spares=1, env=env, program=old) as t:
        with Crowd(t, plain_kinds(t), seed=SEED) as crowd:
            for name in *INSTANCES[:2], *SWITCHES:
                restart(t, crowd, name, new)
            with t.rescaling((4, 2, 3)):
                sleep(3)
                expect(not t.padded, f"{len(t.padded)} bundles are padded for a next hop of version 1")
                t.version = 2
                sleep(6)
                t.version = 1
                sleep(3)
                restart(t, crowd, "switch-0", old)
                sleep(2)
            for name in "switch-0", *INSTANCES[2:], *COORDINATORS:
                restart(t, crowd, name, new)
            t.program = new
            require(eventually(lambda: t.ferry("upgrade finalize")[0] == 0), "it is not finalized")
            t.version, finalized = 2, now()
            with t.rescaling((4, 2, 3)):
                sleep(6)
        require(t.padded and t.padded[-1] > finalized, "no bundle was padded")
        note(f"{len(t.padded)} bundles were padded, {sum(at < finalized for at in t.padded)} before the finalization")
        judge(t, crowd, [], [], [])


@case("medley:ids", "B1 B4 B8 N135", 40)
def ids() -> None:
    """Eight instances with no id start while the coordinators are killed in turn. They are filled, and two restart."""
    with tier(NAT_LOG) as t:
        names = [f"instance-auto-{n}" for n in range(8)]
        for n, name in enumerate(names):
            words = f"--listen {t.host}:{7200 + 10 * n} --metrics {t.host}:{7300 + n} --workers {1 + n % 2}".split()
            t.lines[name] = [t.program, "instance", *words, "--keys", str(t.keys), "--coordinators"]
            t.lines[name].append(t.flag("instance-0", "--coordinators"))

        def listed() -> dict[str, int]:
            return {it["address"]: it["id"] for it in t.json("status --patience 30s")["instances"] if it["ready"]}

        with Crowd(t, plain_kinds(t) + folded_kinds(t), seed=SEED) as crowd:
            for n, coordinator in enumerate(COORDINATORS):
                t.start(*names[n::3])
                sleep(random.Random(SEED + n).random() / 5)
                t.kill(coordinator)
                t.start(coordinator)
                sleep(1)
            expect(eventually(lambda: len(listed()) == 12), f"the instances that have joined: {listed()}")
            before = listed()
            t.must("scale 12")
            for name in names[:2]:
                restart(t, crowd, name)
            expect(listed() == before, f"after two restarts: {listed()}")
            t.must("scale 5 --force")
        judge(t, crowd, [], [], [])


@case("medley:streams", "B7 B13 D49", 70, deaths=5, is_old=False)
@case("medley:streams-after-an-upgrade", "B7 B13 D49 D104", 75, needs_old=True, deaths=2, is_old=True)
def streams(deaths: int, is_old: bool) -> None:
    """Owners keep dying. Their UDP clients try again and their servers send on, while new flows want the same few ports."""
    new, dice, lossy = os.environ["FERRY"], random.Random(SEED), []
    settings = 'timeouts = { udp = "8s", dns_ntp = "8s", icmp = "8s", port_hold_down = "8s" }'
    with tier({}, 2048, os.environ["OLD_FERRY"] if is_old else new, settings) as t:
        kinds = plain_kinds(t) + ([] if is_old else folded_kinds(t))
        kinds = [dataclasses.replace(kind, protocols=(UDP,), lives=(0,) * 16 + (3, 12)) for kind in kinds]
        with Crowd(t, kinds, seed=SEED, replays=True) as crowd:
            if is_old:
                for name in *INSTANCES, *COORDINATORS, *SWITCHES:
                    restart(t, crowd, name, new)
                t.program = new
                require(eventually(lambda: t.ferry("upgrade finalize")[0] == 0), "it is not finalized")
            sleep(12 if is_old else 6)
            first = now()
            with t.rescaling((3, 2), pause=1):
                for _ in range(deaths):
                    name, began = f"instance-{dice.choice(t.serving())}", now()
                    say(crowd, f"kill {name}")
                    t.kill(name)
                    sleep(3)
                    t.start(name)
                    lossy.append((began - 1, began + 5))
                    sleep(dice.choice([2, 4, 12]))
        waits = crowd.waits()
        require(waits, "no client was let in after a refusal")
        note(f"{len(waits)} refused clients were let in, after {[round(waits[len(waits) * n // 10], 1) for n in range(10)]} s")
        judge(t, crowd, lossy, [(first, math.inf)], [(0, math.inf)])


def carried(crowd: Crowd) -> collections.Counter[tuple[str, str, str]]:
    """What came out, as `ferry traffic` should count it."""
    tenants, counts = {TENANTS: "default", 11: "shared", 12: "folded"}, collections.Counter[tuple[str, str, str]]()
    for flow in crowd.flows:
        kind, is_balanced = flow.kind, flow.kind.vni == OUTSIDE
        vip = f"{kind.target[0]}:{kind.target[1]}/{'tcp' if flow.proto == TCP else 'udp'}" if is_balanced else None
        for account in filter(None, [tenants.get(kind.exit if is_balanced else kind.vni), vip]):
            for sent in flow.sent:
                way = "outbound" if sent.is_answer == is_balanced else "inbound"
                counts.update({(account, way, "packets"): int(bool(sent.came)), (account, way, "bytes"): sent.bytes})
    return counts


def counted(t: Tier) -> collections.Counter[tuple[str, str, str]]:
    counts = collections.Counter[tuple[str, str, str]]()
    for it in t.json("traffic --patience 30s")["accounts"]:
        for way in "inbound", "outbound":
            name = it["tenant"] or f"{it['vip']}/{it['protocol']}"
            counts.update({(name, way, unit): count for unit, count in it["counts"][way].items()})
    return counts


@case("medley:accounts", "B6 B8 N132 N133", 45)
def accounts() -> None:
    """Every node restarts in turn amid rescales. The totals never fall and end exact, and traces are right and harmless."""

    def trace(_: int) -> bool | None:
        """Whether the trace of an open flow gives its mapping."""
        flow = next((it for it in reversed(crowd.flows) if it.ways and it.ends > now() + 8), None)
        if not flow:
            return None
        tenant = f"--tenant {flow.kind.name}" if flow.kind.public else ""
        ends = " ".join(f"{host}:{port}" for host, port in (flow.client, flow.kind.target))
        code, said = t.ferry(f"trace {tenant} --protocol {'tcp' if flow.proto == TCP else 'udp'} {ends}", limit=5)
        wanted = "from {}:{} to {}:{}, by its open flow".format(*flow.ways[0][0][1], *flow.ways[0][0][2])
        if wanted not in said:
            say(crowd, f"{code} {said}")
        return None if code in (3, None) else wanted in said

    with tier(NAT_LOG) as t:
        crowd = Crowd(t, plain_kinds(t) + folded_kinds(t), seed=SEED)
        with crowd, t.rescaling((3, 1, 2)), t.meanwhile(trace, 0.1) as traces, t.meanwhile(lambda _: counted(t), 0.3) as totals:
            for name in random.Random(SEED).sample([*INSTANCES, *COORDINATORS, *SWITCHES], 10):
                if name in COORDINATORS:
                    t.kill(name)
                    t.start(name)
                    sleep(2)
                else:
                    restart(t, crowd, name)
        judge(t, crowd, [], [], [])
        falls = [earlier - later for earlier, later in itertools.pairwise(totals) if earlier - later]
        expect(not falls, f"in {len(totals)} readings, totals fell: {falls[:2]}")
        seen, said = carried(crowd), counted(t)
        expect(seen == said, f"of {seen.total()}, not counted: {dict(seen - said)}; counted too often: {dict(said - seen)}")
        require(traces.count(True) > 20, "too few traces were answered")
        expect(False not in traces, f"{traces.count(False)} of {len(traces)} traces are wrong, {traces.count(None)} unanswered")


@case("medley:flood", "B6 B8 B9 D40", 40, cores=3, env={})
@case("medley:flood-by-udp", "B6 B8 B9 D40", 40, cores=3, env=BY_UDP)
def flood(env: dict[str, str]) -> None:
    """Amid rescales, a flood at another port of the VIP's address comes and goes. Packets may be shed, but none is wrong."""
    core, *others = sorted(os.sched_getaffinity(0))
    sources = [(f"11.0.{n >> 8}.{n & 255}", 9) for n in range(1200)]
    load = [bundle(OUTSIDE, [udp(source, (VIP[0], 9)) for source in sources[n::20]]) for n in range(20)]

    def offer(edge: socket.socket) -> None:
        for _ in range(8):
            end = now() + 2
            while now() < end:
                for n, datagram in enumerate(load):
                    edge.sendto(datagram, t.edge(n % 2))
                sleep(0.0003)
            sleep(0.7)

    routes = ROUTES + route("backends", "172.31.0.0/16", 4790)
    with Tier("slots = 1024", routes=routes, instances=2, spares=1, env=env) as t, udp_socket((t.host, 4790)):
        t.must(f"vip add {VIP[0]}:9 172.31.0.1:9")
        t.pin(lambda name: [core] if name.startswith("instance") else others)
        with Crowd(t, plain_kinds(t) + folded_kinds(t), seed=SEED) as crowd, t.rescaling((3, 1, 2), 0.5), own_process(offer):
            pass
        shed, unread = t.metric("switch", "ferry_switch_shed_total"), socket_drops(EDGE_PORT, EDGE_PORT + 1)
        require(shed, "no worker was overloaded")
        note(f"{shed} packets were shed, and {unread} datagrams met a switch's full socket")
        judge(t, crowd, [(0, math.inf)], [], [])
