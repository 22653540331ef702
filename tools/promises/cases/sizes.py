"""The shortest datagrams, and backlogs of the longest, through moves and an upgrade."""

import collections
import os
import struct
from time import sleep

from rig.faults import frozen
from rig.hosts import passed
from rig.packets import (
    BACKENDS,
    OUTSIDE,
    SERVER,
    TCP,
    TENANTS,
    UDP,
    VIP,
    ip,
    tenant,
    udp,
)
from rig.tier import BY_UDP, COORDINATORS, SWITCHES, Tier, eventually
from rig.verdicts import case, expect, require

from .medley import INSTANCES, add_tenant, tier


def replace(t: Tier, name: str) -> None:
    t.signal("TERM", name)
    require(eventually(lambda: not t.is_alive(name), 60), f"{name} does not leave")
    t.start(name, program=os.environ["FERRY"])
    require(eventually(lambda: t.is_ready(name)), f"{name} does not join")
    sleep(0.5)


def wait_for(t: Tier, packets: int) -> None:
    eventually(lambda: len(t.seen) >= packets, 5)


@case("sizes:short", "B6 B8 D104", 60, needs_old=True, env={})
@case("sizes:short-by-udp", "B6 B8 D104", 60, needs_old=True, env=BY_UDP)
def short(env: dict[str, str]) -> None:
    """Flows send 0 to 13 bytes through old and new switches, beside packets that are cut short. Slots move at each step."""
    clients = [(TENANTS, tenant(n), SERVER) for n in range(1, 21)] + [(OUTSIDE, (f"100.64.{n}.1", 5000), VIP) for n in range(20)]
    ways, wrong = dict[tuple[int, tuple[str, int]], tuple[int, tuple[str, int], tuple[str, int]]](), collections.Counter[str]()

    def talk(step: str) -> None:
        sizes = [bytes(range(n)) for n in range(14)]
        for vni, client, target in clients:
            first = len(t.seen)
            for switch in range(3):
                head = struct.pack("!HH", client[1], target[1])
                bad = [ip(UDP, client[0], target[0], head + struct.pack("!HH", n, 0) + b"ab") for n in (0, 7, 11, 65535)]
                bad += [ip(TCP, client[0], target[0], (head + bytes(8) + b"\x50\2" + bytes(6))[:n]) for n in (8, 12, 14, 19)]
                t.burst(vni, [*bad, udp(client, target, b"abc")[:-1], *(udp(client, target, it) for it in sizes)], switch, wait=0)
            wait_for(t, first + 3 * len(sizes))
            out = t.seen[first:]
            way = ways.setdefault((vni, client), (out[0].vni, out[0].src, out[0].dst))
            wrong[f"{step}: remapped"] += sum((it.vni, it.src, it.dst) != way for it in out)
            wrong[f"{step}: not as sent"] += sorted(it.data for it in out) != sorted(sizes * 3)
        for switch in range(3):
            first = len(t.seen)
            for side, src, dst in ways.values():
                t.burst(side, (udp(dst, src, it) for it in sizes), switch, wait=0.002)
            wait_for(t, first + len(sizes) * len(clients))
            got = [(it.vni, it.dst, it.src, it.data) for it in t.seen[first:]]
            wrong[f"{step}: answers"] += sorted(got) != sorted((*it, data) for it in clients for data in sizes)

    with tier(env, program=os.environ["OLD_FERRY"]) as t:
        talk("old")
        require({way[0] for way in ways.values()} == {OUTSIDE, BACKENDS}, "the flows did not open")
        for names in ["switch-0"], INSTANCES[:2], [*INSTANCES[2:], *COORDINATORS], SWITCHES[1:]:
            for name in names:
                replace(t, name)
            t.must("scale 2 --force")
            talk(f"after {names}")
            t.must("scale 3 --force")
        t.program = os.environ["FERRY"]
        require(eventually(lambda: t.ferry("upgrade finalize")[0] == 0), "it is not finalized")
        with t.rescaling((4, 2, 3)):
            talk("finalized")
            add_tenant(t, "folded", 12, "--public 203.0.113.12")
            clients += [(12, tenant(n), SERVER) for n in range(1, 21)]
            talk("with a folded tenant")
        expect(not +wrong, f"what differed: {dict(+wrong)}")


@case("sizes:backlog", "B8 B9 D104", 70, needs_old=True)
def backlog() -> None:
    """At each step of an upgrade, a frozen instance's rings from seven switches overflow while its slots are about to move."""
    with tier({}, program=os.environ["OLD_FERRY"], settings="switches = 7") as t:
        t.must("scale 1 --force")

        def overflow(step: object) -> None:
            owner, first, count = f"instance-{t.serving()[0]}", len(t.seen), 5000
            with frozen(t, owner):
                for n in range(count):
                    t.send(TENANTS, udp(tenant(1 + n % 100), SERVER, struct.pack("!I", n) * 330), n % 2 * 6)
                    if n % 50 == 0:
                        sleep(0.001)
            t.must("scale 2 --force")
            wait_for(t, first + count)
            out = passed(t.seen[first:], OUTSIDE, UDP)
            by_flow = sorted((it.number for it in out if it.data == it.data[:4] * 330), key=lambda n: n % 100)
            ports = {(it.number % 100, it.src) for it in out}
            is_right = by_flow == sorted(range(count), key=lambda n: n % 100) and len(ports) == 100
            expect(is_right, f"after {step}, {len(out)} of {count} came out, from {len(ports)} ports")
            t.must("scale 1 --force")

        for names in ["switch-0"], INSTANCES, [*COORDINATORS, *(f"switch-{n}" for n in range(1, 7))]:
            for name in names:
                replace(t, name)
            overflow(names)
        t.program = os.environ["FERRY"]
        require(eventually(lambda: t.ferry("upgrade finalize")[0] == 0), "it is not finalized")
        for _ in range(3):
            overflow("the finalization")
        expect(not t.dead(), f"nodes that have exited: {t.dead()}")
