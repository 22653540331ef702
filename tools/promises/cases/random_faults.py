"""The medley under faults that are drawn at random, and overlap. `MEDLEY_SEED` draws others."""

import contextlib
import dataclasses
import math
import os
import random
import shutil
from collections.abc import Iterator
from time import sleep
from time import time as now

from rig.crowd import Crowd, Kind
from rig.faults import cut_from_switches, frozen, lossy_fabric
from rig.hosts import passed
from rig.packets import ACK, OUTSIDE, PUBLIC, SERVER, SYN, TCP, TENANTS, tcp, tenant
from rig.tier import BY_UDP, COORDINATORS, LOGS, SWITCHES, Tier, compiled, eventually
from rig.verdicts import case, expect, require

from .accounts import expect_exact, start_again
from .medley import (
    INSTANCES,
    NAT_LOG,
    SEED,
    SHORT_HOLD_DOWN,
    Span,
    add_tenant,
    carried,
    counted,
    folded_kinds,
    judge,
    plain_kinds,
    restart,
    say,
    tier,
)
from .shared_host import shared_host, upset

LASTS = 35


class Faults:
    """Each method is a step for `Tier.meanwhile`. No two strike the same kind of node."""

    def __init__(self, t: Tier, crowd: Crowd, has_deaths: bool) -> None:
        self.t, self.crowd, self.has_deaths, self.dice = t, crowd, has_deaths, random.Random(SEED)
        self.lossy, self.stalled, self.died = list[Span](), list[Span](), math.inf

    def any(self, kind: str) -> str:
        sleep(self.dice.uniform(0, 2))
        name: str = self.dice.choice([name for name in self.t.pids if name.startswith(kind)])
        return name

    def restart(self, name: str) -> None:
        say(self.crowd, f"restart {name}")
        self.t.signal("TERM", name)
        start_again(self.t, name)

    def control(self, _: int) -> None:
        name = self.any(self.dice.choice(["coordinator", "log"]))
        if self.dice.random() < 0.5:
            with frozen(self.t, *self.dice.choice([[name], LOGS, COORDINATORS])):
                sleep(self.dice.choice([0.1, 0.5, 2]))
        else:
            self.t.kill(name)
            self.t.start(name)
        sleep(1)

    def switch(self, _: int) -> None:
        name, all_of_them = self.any("switch"), self.crowd.switches
        if self.dice.random() < 0.7:
            with frozen(self.t, name):
                sleep(self.dice.choice([0.02, 0.1, 0.5]))
        else:
            self.crowd.switches = [n for n in all_of_them if f"switch-{n}" != name]
            sleep(0.5)
            self.restart(name)
            self.crowd.switches = all_of_them

    def instance(self, _: int) -> None:
        t, name, draw = self.t, self.any("instance"), self.dice.random()
        is_deadly = self.has_deaths and draw < 0.3 and now() > self.crowd.began + 8
        began, lasts = now(), 5 if is_deadly else self.dice.choice([0.02, 0.1, 0.5])
        fault = self.dice.choice(["freeze", "kill" if is_deadly else "restart", "cut" if "FERRY_FABRIC" in t.env else "freeze"])
        if is_deadly:
            say(self.crowd, f"{fault} {name}, for good")
        if fault == "restart":
            self.restart(name)
        elif fault == "kill":
            t.kill(name)
            sleep(self.dice.choice([0, 3]))
            t.start(name)
        else:
            with frozen(t, name) if fault == "freeze" else cut_from_switches(t, name):
                sleep(lasts)
        if is_deadly:
            sleep(1)
            if not t.is_alive(name):  # its automatic id has gone to another
                t.start(name)
            require(eventually(lambda: t.is_ready(name)), f"{name} does not join")
            self.lossy.append((began - 2, now() + 2))
            self.died = min(self.died, began - 2)

    def disk(self, _: int) -> None:
        sleep(self.dice.uniform(1, 6))
        began = now()
        (self.t.dir / "stall").touch()
        sleep(self.dice.choice([0.1, 0.5, 0.9, 1.3]))
        (self.t.dir / "stall").unlink()
        self.stalled.append((began - 1, now() + 1))

    def network(self, _: int) -> None:
        sleep(self.dice.uniform(1, 3))
        with lossy_fabric(self.t, self.dice.choice([1, 5])):
            sleep(2)

    @contextlib.contextmanager
    def all(self) -> Iterator[None]:
        steps = [self.control, self.switch, self.instance, self.disk, self.network]
        steps += [lambda _: upset(self.t, self.dice)] if "scheduler" in self.t.pids else []
        with contextlib.ExitStack() as stack:
            for step in steps:
                stack.enter_context(self.t.meanwhile(step, 0.2))
            yield


def give_up_ids(t: Tier) -> None:
    """From its next start, each instance asks the leader for its id."""
    for name in t.pids:
        if name.startswith("instance"):
            t.set_flag(name, "--id", "auto")


@case("random:small", "B6 B8 B9 D87 N132 N135", 65, env={}, is_large=False, has_deaths=False)
@case("random:small-by-udp", "B6 B8 B9 D87 N132 N135", 65, env=BY_UDP, is_large=False, has_deaths=False)
@case("random:large", "B6 B8 B9 D87 N132 N134 N135", 75, cores=4, env={}, is_large=True, has_deaths=False)
@case("random:large-by-udp", "B6 B8 B9 D87 N132 N134 N135", 75, cores=4, env=BY_UDP, is_large=True, has_deaths=False)
@case("random:small-deaths", "B6 B9 B13 D87 N132 N135", 65, env={}, is_large=False, has_deaths=True)
@case("random:small-deaths-by-udp", "B6 B9 B13 D87 N132 N135", 65, env=BY_UDP, is_large=False, has_deaths=True)
@case("random:large-deaths", "B6 B9 B13 D87 N132 N134 N135", 75, cores=4, env={}, is_large=True, has_deaths=True)
@case("random:large-deaths-by-udp", "B6 B9 B13 D87 N132 N134 N135", 75, cores=4, env=BY_UDP, is_large=True, has_deaths=True)
def random_faults(env: dict[str, str], is_large: bool, has_deaths: bool) -> None:
    """Amid rescales every kind of node stalls and restarts, links lose datagrams, and the NAT log's disk stalls."""
    env = env | {"LD_PRELOAD": compiled("stall", "-shared", "-fPIC"), "STALL": "stall"}
    with shared_host(env) if is_large else tier(NAT_LOG | env) as t:
        give_up_ids(t)
        kinds = plain_kinds(t) + folded_kinds(t)
        kinds += [dataclasses.replace(it, lives=(0,) * 40 + (4,), gap=0.01) for it in kinds]
        crowd = Crowd(t, kinds, rate=150, seed=SEED)
        crowd.switches = list(range(sum(name.startswith("switch") for name in t.pids)))
        faults = Faults(t, crowd, has_deaths)
        with crowd, t.rescaling((4, 2, 3)), faults.all():
            sleep(LASTS)
        after = [(faults.died, math.inf)]
        judge(t, crowd, faults.lossy, after, after + faults.stalled)
        if has_deaths:
            excess = counted(t) - carried(crowd)
            expect(not excess, f"counted too often: {dict(excess)}")
        else:
            expect_exact(t, crowd)


@case("random:restore", "B6 B7 B13 N21", 60, is_large=False)
@case("random:large-restore", "B6 B7 B13 N21", 70, cores=4, is_large=True)
def restore(is_large: bool) -> None:
    """The log is restored while an instance is frozen. Coordinators and another instance are killed as it is confirmed."""
    dice = random.Random(SEED)
    with shared_host(BY_UDP) if is_large else tier(NAT_LOG) as t:
        give_up_ids(t)
        kinds = plain_kinds(t)
        require(t.on_log("backup old")[0] == 0, "no backup")
        with Crowd(t, kinds + folded_kinds(t), seed=SEED) as crowd:
            sleep(4)
            sleeper, victim = (f"instance-{n}" for n in dice.sample(t.serving(), 2))
            t.ferry("scale 4 --no-wait")
            t.kill(*LOGS)
            for name in LOGS:
                shutil.rmtree(t.disk(name))
            t.start(*LOGS)
            began = now()
            with frozen(t, sleeper):
                require(t.on_log("restore old")[0] == 0, "no restore")
                sleep(6)
                t.kill(victim)
                t.start(victim)
                say(crowd, t.must("confirm --survivor"))
                sleep(dice.random())
                t.kill(*COORDINATORS)
                t.start(*COORDINATORS)
                require(eventually(t.serving), "the restored tier does not serve")
                served = now()
                sleep(2)
            with t.rescaling((4, 2, 3)):
                sleep(10)
        judge(t, crowd, [(began - 1, served + 4)], [(began, math.inf)], [(began - 1, math.inf)])
        late = [(at, flow) for at, flow in crowd.refusals() if flow.proto == TCP]
        crowd.expect_none("connections refused", late, [(began - 1, served + 4)])
        expect(eventually(lambda: all(map(t.is_ready, (sleeper, victim)))), "whether both instances have joined again")


@case("random:short", "B6 B7 D11 D104", 120, needs_old=True)
def short() -> None:
    """Short connections wear out their ports all through an upgrade, and then a folded tenant's do, through a death."""
    new, died = os.environ["FERRY"], math.inf
    with tier(NAT_LOG | {"FERRY_ETCD": os.environ["OLD_FERRY_ETCD"]}, 16384, os.environ["OLD_FERRY"], SHORT_HOLD_DOWN) as t:
        add_tenant(t, "shared", 11)
        kinds = [Kind(f"vni-{vni}", vni, SERVER, (PUBLIC,), protocols=(TCP,), lives=(0,)) for vni in (TENANTS, 11)]
        with Crowd(t, kinds, rate=700, seed=SEED, replays=True) as crowd:
            sleep(15)
            for name in *INSTANCES, *COORDINATORS, *SWITCHES:
                restart(t, crowd, name, new)
                for size in (4, 3) if name in INSTANCES else ():
                    t.ferry(f"scale {size} --force")
            t.program = new
            require(eventually(lambda: t.ferry("upgrade finalize")[0] == 0), "it is not finalized")
            add_tenant(t, "folded", 12, "--public 203.0.113.12")
            crowd.kinds = [*kinds, dataclasses.replace(kinds[0], name="folded", vni=12, public=("203.0.113.12",))]
            with t.rescaling((4, 3), pause=1):
                sleep(12)
                name, died = f"instance-{t.serving()[0]}", now()
                with frozen(t, name):
                    sleep(5)
                sleep(8)
        require(crowd.shared_ports()[1] > 100, "too few ports were reused")
        judge(t, crowd, [(died - 1, died + 6)], [(died, math.inf)], [(0, math.inf)])


@case("random:folded", "B6 B7 N137", 40)
def folded() -> None:
    """Amid rescales a folded tenant fills its address. Its flows outlive the leader, and its home slots cannot be changed."""
    with tier({}, slots=4096) as t:
        folded_kinds(t)
        first, ports = len(t.seen), 64_000
        with t.rescaling((4, 2, 3)):
            for begin in range(1, ports, 2000):
                t.burst(12, (tcp(tenant(n), SERVER, SYN, 999, n) for n in range(begin, begin + 2000)), wait=0.05)
            t.kill(*COORDINATORS)
            t.start(*COORDINATORS)
            sleep(3)
        mappings = {it.ack: it.src for it in t.seen[first:] if it.proto == TCP and it.flags == SYN}
        refused = min(set(range(1, ports + 2)) - set(mappings))
        expect(refused > 0.94 * ports, f"the first connection to be refused was number {refused} of {ports}")
        expect(len(set(mappings.values())) == len(mappings), f"{len(mappings)} flows have {len(set(mappings.values()))} ports")
        code, said = t.ferry("tenant set folded --home-slots 32 --force")
        expect(code == 2, f"a change of its home slots says: {code} {said}", "N137")
        first = len(t.seen)
        t.burst(OUTSIDE, (tcp(SERVER, public, SYN | ACK, n, 1000) for n, public in mappings.items()), wait=3)
        right = sum(it.dst == tenant(it.seq) for it in passed(t.seen[first:], 12))
        expect(right == len(mappings), f"of {len(mappings)} answers, {right} reach their clients")
