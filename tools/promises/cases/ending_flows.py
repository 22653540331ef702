"""Flows that an operator ends, by a command or by removing what they lead to."""

from time import sleep

from rig.hosts import Seen, passed
from rig.packets import (
    ACK,
    BACKENDS,
    ICMP,
    OUTSIDE,
    RST,
    SYN,
    TCP,
    TENANTS,
    UDP,
    VIP,
    tcp,
    tenant,
    udp,
)
from rig.tier import ROUTES, TO_BACKENDS, TO_OUTSIDE, Tier, route
from rig.verdicts import case, expect, require


def told(seen: list[Seen], side: int) -> int:
    """How many resets and ICMP errors went to one side."""
    return sum(s.proto == ICMP or s.proto == TCP and s.flags & RST > 0 for s in passed(seen, side))


@case("flow-kill", "D98", 10)
def flow_kill() -> None:
    """While the tier is rescaled, `ferry flow kill` ends just the flows that `ferry flow list` shows, at both ends."""
    doomed, spared = range(256, 456), range(1, 201)  # the first are 10.0.1.0/24
    with Tier() as t:
        connections, datagrams = t.connect(doomed), t.ask(doomed)
        other_connections, other_datagrams = t.connect(spared), t.ask(spared)
        first = len(t.seen)
        with t.rescaling():
            sleep(1)
            listed = t.json("flow list --host 10.0.1.0/24")["matched"]
            code, said = t.ferry("flow kill --host 10.0.1.0/24")
            sleep(1)
        expect(listed == 400 and code == 0, f"of 400 flows {listed} are listed, and kill exits with {code}: {said}")
        ends = told(t.seen[first:], TENANTS), told(t.seen[first:], OUTSIDE)
        expect(ends == (400, 400), f"{ends} of 400 clients and servers are told")
        left = t.alive(connections) + sum(t.answer(datagrams))
        expect(left == 0, f"{left} of their servers' packets still pass")
        kept = t.alive(other_connections) + t.answer(other_datagrams)[0]
        expect(kept == 400, f"{kept} of 400 other flows go on")


@case("removed:backend", "D99", 8)
def removed_backend() -> None:
    """A backend is removed. Its idle flows are ended, nothing more reaches its address, and the others' flows go on."""
    clients, gone = [(f"11.0.0.{n}", 999) for n in range(1, 201)], "172.16.0.1"

    def talk() -> list[Seen]:
        packets = [tcp(client, VIP, ACK, 1000, 5000) for client in clients] + [udp(client, VIP) for client in clients]
        return [s for s in passed(t.burst(OUTSIDE, packets, wait=0.5), BACKENDS) if not told([s], BACKENDS)]

    with Tier() as t:
        syns = passed(t.burst(OUTSIDE, (tcp(client, VIP, SYN, 999) for client in clients)), BACKENDS)
        t.burst(BACKENDS, (tcp(s.dst, s.src, SYN | ACK, 4999, 1000) for s in syns))
        before = {(s.proto, s.src): s.dst[0] for s in talk()}
        doomed, first = list(before.values()).count(gone), len(t.seen)
        require(len(before) == 400 and doomed, "flows did not open")
        t.must(f"config remove-backend 198.51.100.1:80 {gone}:8080")
        sleep(0.5)
        ended = told(t.seen[first:], OUTSIDE)
        expect(ended == doomed, f"{ended} clients are told, and the backend had {doomed}")
        after = {(s.proto, s.src): s.dst[0] for s in talk()}
        expect(gone not in after.values(), f"{list(after.values()).count(gone)} packets still reach it")
        kept = len(after.items() & before.items())
        expect(kept == 400 - doomed, f"{kept} of {400 - doomed} other flows keep their backends")


@case("removed:tenant", "B7 D99", 10)
def removed_tenant() -> None:
    """A tenant's range is removed, and given to another. Nothing that the first one's servers send reaches the second."""
    staying = route("tenants", "10.1.0.0/16") + TO_OUTSIDE + TO_BACKENDS
    with Tier(routes=staying + route("tenants", "10.0.0.0/16"), vips="") as t:
        require(tenant(70000)[0].startswith("10.1."), "the other tenant is not in its range")
        connections, streams, others = t.connect(range(1, 201)), t.ask(range(1, 201)), t.ask(range(70000, 70200))
        require(len(connections) == len(streams) == len(others) == 200, "flows did not open")
        for routes in staying, ROUTES:
            code, said = t.configure(f"public = ['203.0.113.1']\n{routes}", "--force")
            require(code == 0, said)
        first = len(t.seen)
        for _ in range(3):
            t.alive(connections, data=b"x")
            t.answer(streams, wait=0.5)
        leaked = sum(s.proto == UDP or s.data == b"x" for s in passed(t.seen[first:], TENANTS))
        expect(leaked == 0, f"{leaked} packets for the old tenant reach the new one")
        expect(t.answer(others) == (200, 0), "whether another tenant's flows go on", "D99")
