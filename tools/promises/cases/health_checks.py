"""A backend that answers every health check stays in service, though other traffic keeps its checks waiting."""

import contextlib
import socket
from collections.abc import Callable
from time import sleep, time

from rig.faults import bottleneck, cut_from_switches, narrow
from rig.hosts import Hop, own_process
from rig.packets import OUTSIDE, VIP, udp, vxlan
from rig.tier import BY_UDP, TO_OUTSIDE, Tier, route, until, vip
from rig.verdicts import case, expect, require

LINK_PORT, DATAGRAM_BITS = 4790, 10_000
BACKENDS = [f"172.16.0.{n}:8080" for n in range(1, 6)]


def checked_tier(instances: int) -> Tier:
    vips = vip("{}:{}".format(*VIP), *BACKENDS) + "health_check = true\n"
    routes = TO_OUTSIDE + route("backends", "172.16.0.0/12", LINK_PORT)
    t = Tier(routes=routes, vips=vips, env=BY_UDP, instances=instances, spares=0)
    Hop(t, LINK_PORT).health_checks[VIP[0]] = {8080}
    return t


def uploads(t: Tier, seconds: float, mbit_at: Callable[[float], float]) -> Callable[[socket.socket], None]:
    """200 clients send to the VIP at this rate, by the time since they began."""
    datagrams = [vxlan(OUTSIDE, udp((f"198.19.0.{n}", 4000), VIP, bytes(1172))) for n in range(200)]

    def send(edge: socket.socket) -> None:
        began, due, count = time(), 0.0, 0
        while due < seconds:
            until(began + due)
            edge.sendto(datagrams[count % len(datagrams)], t.edge(count % len(datagrams) % 3))
            due, count = due + DATAGRAM_BITS / 1e6 / mbit_at(due), count + 1

    return send


def expect_none_down(t: Tier, seconds: float) -> None:
    down, ends_at = set(), time() + seconds
    while time() < ends_at:
        down |= set(t.json("status")["down"])
        sleep(0.2)
    expect(not down, f"{len(down)} of {len(BACKENDS)} backends, which answer every check, were listed as down")


@case("health:full-link", "D17", 25, "checks-behind-queue")
def full_link() -> None:
    """Uploads come in bursts, at twice the rate of the link to the backends. In each pause the queue shrinks."""
    narrow(10, f"dport {LINK_PORT}", burst="16k")
    with checked_tier(1) as t, own_process(uploads(t, 15, lambda at: 40 if at % 1 < 0.5 else 0.1)):
        expect_none_down(t, 15)


@case("health:after-cut", "D17 P88", 40, "health-after-cut")
def after_cut() -> None:
    """Both instances are cut off for 12 s. The backlog then queues beyond the tier, at a link that has twice the usual rate."""
    bottleneck(20, 64 << 20, f"dport {LINK_PORT}")
    with checked_tier(2) as t, own_process(uploads(t, 30, lambda _: 10)):
        sleep(2)
        with contextlib.ExitStack() as cuts:
            for name in "instance-0", "instance-1":
                cuts.enter_context(cut_from_switches(t, name))
            sleep(12)
        expect_none_down(t, 16)
        longest = max(b.at - a.at for a, b in zip(t.seen, t.seen[1:]))
        require(longest > 10 and len(t.seen) > 25_000, f"no backlog came out: {len(t.seen)} packets, {longest:.0f} s")
