"""The medley in a tier of 26 switches on one host, which has a scheduler, a tick and a multiplexer."""

import contextlib
import dataclasses
import math
import os
import random
from collections.abc import Iterator
from time import sleep
from time import time as now

from rig.crowd import Crowd
from rig.faults import dropping, frozen
from rig.hosts import passed
from rig.packets import ACK, OUTSIDE, PUBLIC, SERVER, TENANTS, tcp, tenant
from rig.tier import BY_UDP, COORDINATORS, Tier, eventually
from rig.verdicts import case, expect, note, require

from .accounts import expect_exact
from .medley import (
    INSTANCES,
    NAT_LOG,
    SEED,
    Span,
    carried,
    counted,
    folded_kinds,
    judge,
    plain_kinds,
    say,
    tier,
)

SWITCHES = [f"switch-{n}" for n in range(26)]
POOL = (PUBLIC, *(f"203.0.113.{n}" for n in range(100, 104)))
SERVICES = ["scheduler", "multiplexer"]


@contextlib.contextmanager
def shared_host(env: dict[str, str], program: str | None = None) -> Iterator[Tier]:
    """Loops of the lowest priority take the cores' spare time, so the scheduler sets a tick at a rate that Python can send."""
    t = tier(NAT_LOG | env | {"FERRY_SCHEDULER": "host"}, program=program, settings=f"switches = {len(SWITCHES)}")
    cores = sorted(os.sched_getaffinity(0))[:-1]
    t.lines["scheduler"] = [t.program, "scheduler", "--cores", ",".join(map(str, cores))]
    t.lines["multiplexer"] = [t.program, "multiplexer"]
    with t:
        start(t, *SERVICES)
        for core in cores:
            beside(t, "taskset", "-c", str(core), "chrt", "--idle", "0", "sh", "-c", "while :; do :; done")
        yield t


def beside(t: Tier, *words: str) -> int:
    """In the session of the nodes, since the kernel compares priorities only within one."""
    pid: int = t.spawn(words, start_new_session=False, process_group=0).pid
    return pid


def start(t: Tier, *names: str) -> None:
    for name in names:
        t.pids[name] = beside(t, os.environ["FERRY"], *t.lines[name][1:])


def crowd_at(t: Tier, is_folded: bool = True) -> Crowd:
    kinds = [dataclasses.replace(it, public=it.public and POOL) for it in plain_kinds(t)]
    crowd = Crowd(t, kinds + (folded_kinds(t) if is_folded else []), rate=300, seed=SEED)
    crowd.switches = list(range(len(SWITCHES)))
    return crowd


def sent(t: Tier, reason: str) -> int:
    count: int = t.metric("switch", f'ferry_switch_datagrams_sent_total.*"{reason}"')
    return count


def upset(t: Tier, dice: random.Random) -> None:
    """Freezes or kills some of the host's services, for a moment or for seconds."""
    names, lasts = dice.sample(SERVICES, dice.randint(1, 2)), dice.choice([0.005, 0.015, 0.05, 0.3, 1.5])
    if dice.random() < 0.6:
        with frozen(t, *names):
            sleep(lasts)
    else:
        t.kill(*names)
        sleep(lasts)
        start(t, *names)
    sleep(dice.uniform(0.3, 1))


def require_multiplexer(t: Tier) -> None:
    note(f"{sent(t, 'multiplexer')} bundles went to the multiplexer, and {sent(t, 'taken_back')} were taken back")
    require(sent(t, "taken_back"), "the multiplexer was not in use")


@case("host:services", "B1 B6 B8 B9 N132 N134", 60, cores=4, env=BY_UDP)
@case("host:services-by-rings", "B1 B6 B8 B9 N132 N134", 60, cores=4, env={})
def services(env: dict[str, str]) -> None:
    """Amid rescales the scheduler and the multiplexer keep being frozen and killed. Nothing is lost, and the totals are exact."""
    dice = random.Random(SEED)
    with shared_host(env) as t:
        with crowd_at(t) as crowd, t.rescaling((4, 2, 3)) as scales:
            while now() < crowd.began + 30:
                upset(t, dice)
        judge(t, crowd, [], [], [])
        expect(all(code == 0 for code, _ in scales), f"of {len(scales)} scales, these failed: {[it for it in scales if it[0]]}")
        expect_exact(t, crowd)
        if env:
            require_multiplexer(t)


@case("host:cut-multiplexer", "B6 B8 B9 N134", 50, cores=4)
def cut_multiplexer() -> None:
    """A firewall drops what the multiplexer sends, and nothing else. No packet may depend on it."""
    with shared_host(BY_UDP) as t:
        with crowd_at(t) as crowd:
            sleep(5)
            ports = ", ".join(str(own) for own, far, _ in t.sockets("multiplexer", "udp") if not far)
            require(ports and sent(t, "multiplexer"), "the multiplexer was not in use")
            with dropping(f"udp sport {{ {ports} }}"):
                sleep(12)
            sleep(3)
        judge(t, crowd, [], [], [])
        delays = sorted(it.came - it.at for flow in crowd.flows for it in flow.sent if it.came)
        expect(delays[-1] < 2, f"the median delay is {delays[len(delays) // 2]:.3f} s, and the longest {delays[-1]:.3f} s")


@case("host:deaths", "B6 B7 B11 B12 B13 D87 N134", 70, cores=4)
def deaths() -> None:
    """Meanwhile an instance is killed, another is frozen until it has a successor, and switches and leaders are killed."""
    dice, lossy = random.Random(SEED), list[Span]()
    with shared_host(BY_UDP) as t:
        crowd = crowd_at(t)
        with crowd, t.rescaling((4, 3), pause=0.5), t.meanwhile(lambda _: upset(t, dice), 1):
            sleep(3)
            first = now()
            for fault in dice.sample(["kill", "freeze", "switch"], 3):
                name = dice.choice(SWITCHES) if fault == "switch" else f"instance-{dice.choice(t.serving())}"
                began, coordinator = now(), dice.choice(COORDINATORS)
                say(crowd, f"{fault} {name}")
                if fault == "freeze":
                    with frozen(t, name):
                        sleep(6)
                else:
                    t.kill(name, coordinator)
                    sleep(3)
                    t.start(name, coordinator)
                lossy.append((began - 1, began + 6))
                sleep(7 + dice.random())
        judge(t, crowd, lossy, [(first, math.inf)], [(first - 1, math.inf)])
        said = counted(t) - carried(crowd)
        expect(not said, f"counted too often: {dict(said)}")
        require_multiplexer(t)


@case("host:upgrade", "B1 B6 B8 D87 D104 N134", 100, cores=4, needs_old=True)
def upgrade() -> None:
    """The scheduler and the multiplexer run from the start of an upgrade, and are upset once it is finalized."""
    new, dice = os.environ["FERRY"], random.Random(SEED)

    def restart(*names: str) -> None:
        crowd.switches = [n for n, name in enumerate(SWITCHES) if name not in names]
        sleep(0.5)
        t.signal("TERM", *names)
        require(eventually(lambda: not any(map(t.is_alive, names)), 60), f"{names} do not leave")
        t.start(*names, program=new)
        require(eventually(lambda: all(map(t.is_ready, names))), f"{names} do not join")

    with shared_host(BY_UDP | {"FERRY_ETCD": os.environ["OLD_FERRY_ETCD"]}, os.environ["OLD_FERRY"]) as t:
        with crowd_at(t, is_folded=False) as crowd:
            for name in *INSTANCES, *COORDINATORS:
                restart(name)
            with t.rescaling((4, 2, 3)):
                for n in range(0, len(SWITCHES), 2):
                    restart(*SWITCHES[n : n + 2])
            crowd.switches, t.program = list(range(len(SWITCHES))), new
            require(eventually(lambda: t.ferry("upgrade finalize")[0] == 0), "it is not finalized")
            say(crowd, "finalized")
            with t.rescaling((4, 2, 3)):
                for _ in range(8):
                    upset(t, dice)
        judge(t, crowd, [], [], [])
        require_multiplexer(t)


@case("host:full-tables", "B1 B6 B8 B11", 90, cores=4, env={})
@case("host:full-tables-by-udp", "B1 B6 B8 B11", 90, cores=4, env=BY_UDP)
def full_tables(env: dict[str, str]) -> None:
    """100,000 flows move while the ends of the moves stall and leaders are killed. Each keeps its mapping."""
    dice = random.Random(SEED)
    with shared_host(env) as t:
        t.must("config add-public " + " ".join(POOL[1:]))
        mappings = dict[int, tuple[str, int]]()
        for first in range(1, 100_001, 2000):
            mappings |= t.connect(range(first, first + 2000), switch=first % len(SWITCHES))
        require(len(mappings) > 95_000, f"only {len(mappings)} flows opened")
        with crowd_at(t) as crowd, t.rescaling((4, 1, 3, 2), 0) as scales:
            while now() < crowd.began + 25:
                with frozen(t, dice.choice(INSTANCES)):
                    sleep(dice.choice([0.01, 0.04, 0.2]))
                if dice.random() < 0.1:
                    t.kill(name := dice.choice(COORDINATORS))
                    t.start(name)
                sleep(dice.random() / 3)
        judge(t, crowd, [], [], [])
        note(f"{sum(code == 0 for code, _ in scales)} of {len(scales)} scales completed")
        right, flows = 0, list(mappings.items())
        for first in range(0, len(flows), 2000):
            some = flows[first : first + 2000]
            out = t.burst(OUTSIDE, (tcp(SERVER, public, ACK, 5000, 1000, n.to_bytes(4)) for n, public in some))
            right += sum(it.dst == tenant(it.number) for it in passed(out, TENANTS))
        expect(right == len(mappings), f"of {len(mappings)} connections, {right} still reach their clients")
